//! Exact decimal numbers, as users write and read them. Calculations use integers instead.

use std::fmt::{self, Display};
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::MarginError;
use crate::varint::{read_varint, write_varint};

pub(crate) const MAX_SCALE: u8 = 18;
/// Every decimal of this many significant digits survives a conversion to `f64` and back.
pub(crate) const MAX_FLOAT_DIGIT_COUNT: u32 = 15;

/// `mantissa / 10^scale`. Equality is numeric, and formatting keeps trailing zeros.
///
/// In JSON it is an integer if its scale is 0, and a string otherwise.
#[derive(Clone, Copy, Default)]
pub struct Decimal {
    mantissa: i128,
    scale: u8,
}

/// Returns `10^exponent` for an `exponent` of at most 38.
#[inline]
pub(crate) fn get_power_of_ten(exponent: u8) -> i128 {
    const POWERS: [i128; 39] = {
        let (mut powers, mut index) = ([1; 39], 1);
        while index < powers.len() {
            powers[index] = powers[index - 1] * 10;
            index += 1;
        }
        powers
    };
    POWERS[usize::from(exponent)]
}

impl Decimal {
    pub const ZERO: Self = Self::new(0, 0);
    pub const ONE: Self = Self::new(1, 0);

    /// # Panics
    ///
    /// If `scale` exceeds 38.
    pub const fn new(mantissa: i128, scale: u8) -> Self {
        assert!(scale <= 38, "the scale of a decimal exceeds 38");
        Self { mantissa, scale }
    }

    pub fn get_mantissa(self) -> i128 {
        self.mantissa
    }

    /// Returns the number of digits after the decimal point.
    pub fn get_scale(self) -> u8 {
        self.scale
    }

    /// Returns the same value without trailing zeros after the decimal point.
    #[inline]
    pub fn normalize(mut self) -> Self {
        while self.scale > 0 {
            // A division of 128 bits is a call, and one of 64 bits by a constant is a multiplication.
            let quotient = i64::try_from(self.mantissa)
                .map_or_else(|_| self.mantissa / 10, |mantissa| (mantissa / 10).into());
            if quotient.wrapping_mul(10) != self.mantissa {
                break;
            }
            self = Self { mantissa: quotient, scale: self.scale - 1 };
        }
        self
    }

    /// Returns the same value with `scale` decimals, unless that drops a digit or overflows.
    #[inline]
    pub fn rescale(self, scale: u8) -> Option<Self> {
        let factor = get_power_of_ten(scale.abs_diff(self.scale));
        let mantissa = if scale >= self.scale {
            self.mantissa.checked_mul(factor)?
        } else {
            (self.mantissa % factor == 0).then(|| self.mantissa / factor)?
        };
        Some(Self { mantissa, scale })
    }
}

impl PartialEq for Decimal {
    fn eq(&self, other: &Self) -> bool {
        let (left, right) = (self.normalize(), other.normalize());
        left.mantissa == right.mantissa && left.scale == right.scale
    }
}

impl Eq for Decimal {}

impl From<i64> for Decimal {
    fn from(value: i64) -> Self {
        Self::new(value.into(), 0)
    }
}

impl FromStr for Decimal {
    type Err = MarginError;

    fn from_str(text: &str) -> Result<Self, MarginError> {
        let parse_parts = || {
            let digits = text.strip_prefix(['-', '+']).unwrap_or(text);
            let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
            let (fraction, excess) =
                fraction.split_at_checked(fraction.len().min(MAX_SCALE.into()))?;
            if whole.is_empty() || digits.ends_with('.') || excess.contains(|digit| digit != '0') {
                return None;
            }
            let magnitude =
                whole.chars().chain(fraction.chars()).try_fold(0i128, |sum, digit| {
                    sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into())
                })?;
            let mantissa = if text.starts_with('-') { -magnitude } else { magnitude };
            Some(Self::new(mantissa, fraction.len() as u8))
        };
        parse_parts().ok_or_else(|| MarginError::InvalidDecimal(text.chars().take(50).collect()))
    }
}

impl Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.scale == 0 {
            return write!(formatter, "{}", self.mantissa);
        }
        let sign = if self.mantissa < 0 { "-" } else { "" };
        let (magnitude, width) = (self.mantissa.unsigned_abs(), usize::from(self.scale));
        let divisor = get_power_of_ten(self.scale).unsigned_abs();
        write!(formatter, "{sign}{}.{:0width$}", magnitude / divisor, magnitude % divisor)
    }
}

impl fmt::Debug for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl BorshSerialize for Decimal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.scale])?;
        write_varint(&self.mantissa, writer)
    }
}

impl BorshDeserialize for Decimal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            scale @ ..=MAX_SCALE => Ok(Self::new(read_varint(reader)?, scale)),
            scale => Err(io::Error::other(format!("a number has {scale} decimals"))),
        }
    }
}

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match i64::try_from(self.mantissa) {
            Ok(integer) if self.scale == 0 => serializer.serialize_i64(integer),
            _ => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DecimalVisitor)
    }
}

struct DecimalVisitor;

impl de::Visitor<'_> for DecimalVisitor {
    type Value = Decimal;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a number, or a decimal in a string such as \"110.515625\"")
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Decimal, E> {
        Ok(value.into())
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Decimal, E> {
        Ok(Decimal::new(value.into(), 0))
    }

    /// Recovers the digits that the sender wrote, which is possible only if there are few enough.
    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Decimal, E> {
        let decimal: Decimal = self.visit_str(&value.to_string())?;
        if decimal.mantissa.abs() >= 10i128.pow(MAX_FLOAT_DIGIT_COUNT) {
            return Err(E::custom(MarginError::InexactNumber(value.to_string())));
        }
        // The sender wrote a decimal point, which states the unit of an amount.
        Ok(decimal.rescale(decimal.scale.max(1)).expect("the mantissa is small"))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Decimal, E> {
        text.parse().map_err(E::custom)
    }
}
