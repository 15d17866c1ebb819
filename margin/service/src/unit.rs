//! Conversions between the numbers that users see and the integers of the calculation.
//!
//! An *amount* is an integer of minor units, such as cents. A *value* is an integer of millionths
//! of a minor unit, because one contract can be worth a fraction of a cent: 110.515625 x 1,000.

use crate::decimal::get_power_of_ten;
use crate::limits::{MAX_COLLATERAL, MAX_CONTRACT_AMOUNT, MAX_PRICE_SCALE};
use crate::{Decimal, MarginError};

const VALUE_DIGIT_COUNT: u8 = 6;
pub(crate) const VALUE_PER_AMOUNT: i64 = 10i64.pow(VALUE_DIGIT_COUNT as u32);
/// Far above any real profit, and far enough below 2^127 that sums of them cannot overflow.
const MAX_PROFIT_VALUE: u128 = 1 << 120;

/// The currencies of ISO 4217 whose minor unit is not a hundredth.
const CURRENCY_DECIMALS: [(u8, &str); 3] = [
    (0, "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF"),
    (3, "BHD IQD JOD KWD LYD OMR TND"),
    (4, "CLF UYW"),
];

/// The currency in which a book counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Currency {
    /// Three capital letters, such as `USD`.
    pub code: String,
    /// The digits of the minor unit, at most 4.
    pub decimals: u8,
}

impl Currency {
    /// Returns the currency with the minor unit that ISO 4217 gives it.
    pub fn from_code(code: &str) -> Result<Self, MarginError> {
        let has_code = |(_, codes): &&(u8, &str)| codes.split(' ').any(|other| other == code);
        let decimals = CURRENCY_DECIMALS.iter().find(has_code).map_or(2, |entry| entry.0);
        let currency = Self { code: code.into(), decimals };
        currency.validate().map(|()| currency)
    }

    /// # Panics
    ///
    /// If the code is invalid.
    pub fn encode_code(&self) -> [u8; 3] {
        self.code.as_bytes().try_into().expect("a code has 3 bytes")
    }

    pub(crate) fn validate(&self) -> Result<(), MarginError> {
        if self.code.len() != 3 || !self.code.bytes().all(|byte| byte.is_ascii_uppercase()) {
            return Err(MarginError::InvalidCurrency(self.code.chars().take(20).collect()));
        }
        crate::error::check_range("the decimals of the currency", self.decimals, 0..=4)
    }
}

/// The unit of all numbers in one book: a currency with this many decimals, or else a minor unit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Unit(pub Option<u8>);

impl Unit {
    pub fn new(currency: Option<&Currency>) -> Self {
        Self(currency.map(|currency| currency.decimals))
    }

    fn get_amount_scale(self) -> u8 {
        self.0.unwrap_or(0)
    }

    fn get_value_scale(self) -> u8 {
        self.get_amount_scale() + VALUE_DIGIT_COUNT
    }

    /// `150.00` in a book of cents more likely means 150 dollars than 150 cents.
    #[inline]
    fn check_notation(self, parameter: &'static str, number: Decimal) -> Result<(), MarginError> {
        if self.0.is_none() && number.get_scale() > 0 {
            return Err(MarginError::DecimalInMinorUnits { parameter, number });
        }
        Ok(())
    }

    /// Converts the amount of a request, whose notation must show that its sender knows the unit.
    pub fn convert_requested_amount(self, number: Decimal) -> Result<i128, MarginError> {
        self.check_notation("amount", number)?;
        if self.get_amount_scale() > 0 && number.get_scale() == 0 && number != Decimal::ZERO {
            return Err(MarginError::AmbiguousAmount(number));
        }
        self.convert_amount("amount", number)
    }

    pub fn convert_amount(
        self,
        parameter: &'static str,
        number: Decimal,
    ) -> Result<i128, MarginError> {
        convert_number(parameter, number, self.get_amount_scale(), MAX_COLLATERAL as u128)
    }

    /// Settlements can take a portfolio's collateral past the limit of [`Self::convert_amount`].
    pub fn convert_collateral(
        self,
        parameter: &'static str,
        number: Decimal,
    ) -> Result<i128, MarginError> {
        let max_amount = MAX_PROFIT_VALUE / VALUE_PER_AMOUNT as u128;
        convert_number(parameter, number, self.get_amount_scale(), max_amount)
    }

    /// Converts a profit, which may be a fraction of the minor unit, to a value.
    pub fn convert_profit(
        self,
        parameter: &'static str,
        number: Decimal,
    ) -> Result<i128, MarginError> {
        convert_number(parameter, number, self.get_value_scale(), MAX_PROFIT_VALUE)
    }

    /// Returns the value of one contract at `price`. `multiplier` is valid and normalized.
    #[inline]
    pub fn convert_price(
        self,
        parameter: &'static str,
        price: Decimal,
        multiplier: Decimal,
    ) -> Result<i64, MarginError> {
        self.check_notation(parameter, price)?;
        let compute_value = || {
            let price = price.normalize();
            let mantissa = i64::try_from(price.get_mantissa()).ok()?;
            let product = i128::from(mantissa).wrapping_mul(multiplier.get_mantissa());
            let scale = price.get_scale() + multiplier.get_scale();
            let value = match self.get_value_scale().checked_sub(scale) {
                _ if price.get_scale() > MAX_PRICE_SCALE => return None,
                Some(exponent) => {
                    i64::try_from(product).ok()?.checked_mul(get_power_of_ten(exponent) as i64)?
                }
                None => {
                    let value = Decimal::new(product, scale).rescale(self.get_value_scale())?;
                    value.get_mantissa().try_into().ok()?
                }
            };
            let max_value = MAX_CONTRACT_AMOUNT * VALUE_PER_AMOUNT;
            (-max_value..=max_value).contains(&value).then_some(value)
        };
        compute_value().ok_or_else(|| MarginError::InvalidPrice {
            parameter,
            price,
            maximum: self.format_amount(MAX_CONTRACT_AMOUNT.into()).to_string(),
            max_scale: self.get_value_scale(),
        })
    }

    /// Inverts [`Self::convert_price`], and returns a normalized price.
    pub fn compute_price(self, value: i64, multiplier: Decimal) -> Decimal {
        if multiplier == Decimal::ONE {
            return Decimal::new(value.into(), self.get_value_scale()).normalize();
        }
        let exponent = MAX_PRICE_SCALE + multiplier.get_scale() - self.get_value_scale();
        let mantissa = i128::from(value) * get_power_of_ten(exponent) / multiplier.get_mantissa();
        Decimal::new(mantissa, MAX_PRICE_SCALE).normalize()
    }

    pub fn format_amount(self, amount: i128) -> Decimal {
        Decimal::new(amount, self.get_amount_scale())
    }

    pub fn format_value(self, value: i128) -> Decimal {
        self.format_number(Decimal::new(value, self.get_value_scale()))
    }

    /// Returns `number` with the currency's decimals, or as many more as it needs.
    #[inline]
    pub fn format_number(self, number: Decimal) -> Decimal {
        let number = number.normalize();
        number.rescale(number.get_scale().max(self.get_amount_scale())).unwrap_or(number)
    }
}

fn convert_number(
    parameter: &'static str,
    number: Decimal,
    scale: u8,
    max_magnitude: u128,
) -> Result<i128, MarginError> {
    if number.normalize().get_scale() > scale {
        return Err(MarginError::TooManyDecimals { parameter, number, max_scale: scale });
    }
    let mantissa = number.rescale(scale).map(Decimal::get_mantissa);
    mantissa.filter(|mantissa| mantissa.unsigned_abs() <= max_magnitude).ok_or_else(|| {
        let maximum = Decimal::new(max_magnitude as i128, scale).to_string();
        let (value, minimum) = (number.to_string(), format!("-{maximum}"));
        MarginError::OutOfRange { parameter, value, minimum, maximum }
    })
}
