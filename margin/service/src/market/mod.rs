//! The market data: instruments, prices and scenarios, in one shared object.

mod compact;
mod layout;
mod settlement;
mod slots;
mod terms;
mod view;

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub(crate) use layout::{Details, Header, Quote, StoredMarket, iter_symbol_slots};
use selex_service::limits::MAX_SHARED_OBJECT_BYTES;
use selex_service::{Object, ObjectId, Timestamp};
use serde::{Deserialize, Serialize};
pub use settlement::Settlement;
pub(crate) use settlement::{SavedValues, encode_saved_values};
pub use slots::{get_instrument_slot, restore_expiry_states};
pub(crate) use terms::LINEAR_TYPES;
pub use terms::{ContractTerms, ExpiryDate, SPOT_TYPE, find_linear_type, is_option_type};
pub use view::MarketView;
pub(crate) use view::RiskSource;

use crate::error::check_range;
use crate::limits::{
    MAX_MULTIPLIER, MAX_MULTIPLIER_SCALE, MAX_SYMBOL_BYTES, RISK_CLASS_COUNT, SCENARIO_COUNT,
};
use crate::unit::Unit;
use crate::{Currency, Decimal, MarginError, Name};

pub const MARKET_OBJECT: ObjectId = ObjectId::shared(0);

/// Instruments whose prices move together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RiskClass {
    #[serde(rename = "risk_class")]
    pub name: Name,
    /// The relative price change in each scenario, in basis points.
    #[serde(rename = "shocks_bp")]
    pub shocks: [i16; SCENARIO_COUNT],
    /// A gain in this class offsets a loss only in the classes of the same group.
    pub offset_group: Option<Name>,
    /// A larger change of a price, in basis points, needs confirmation.
    pub price_band_bp: Option<u32>,
}

impl RiskClass {
    pub fn validate(&self) -> Result<(), MarginError> {
        self.validate_names()?;
        if !self.has_scenarios() {
            return Err(MarginError::MissingScenarios(self.name.clone()));
        }
        self.price_band_bp.map_or(Ok(()), |band| check_range("price_band_bp", band, 1..=1_000_000))
    }

    /// Counts up to the last nonzero shock, since the zeros after it may be padding.
    pub fn count_scenarios(&self) -> usize {
        self.shocks.iter().rposition(|&shock| shock != 0).map_or(0, |index| index + 1)
    }

    fn validate_names(&self) -> Result<(), MarginError> {
        self.name.check_length("risk_class", MAX_SYMBOL_BYTES)?;
        let mut group = self.offset_group.iter();
        group.try_for_each(|group| group.check_length("offset_group", MAX_SYMBOL_BYTES))
    }

    /// Without both a rise and a fall, a long or a short position would need no margin.
    fn has_scenarios(&self) -> bool {
        self.shocks.iter().any(|&shock| shock > 0) && self.shocks.iter().any(|&shock| shock < 0)
    }
}

/// A contract that is worth `price * multiplier`, in the book's unit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instrument {
    pub name: Name,
    pub price: Decimal,
    pub multiplier: Decimal,
    /// Shocks apply to the absolute price or to this, whichever is larger.
    pub price_floor: Decimal,
    /// An index into [`MarketData::risk_classes`].
    pub risk_class: u8,
    pub terms: ContractTerms,
}

impl Instrument {
    /// Returns an instrument with a multiplier of 1, whose floor is half its absolute price, rounded
    /// up to the price's last digit that is not 0. The floor of a price of 0 is 1.
    pub fn new(name: Name, price: Decimal, risk_class: u8) -> Self {
        let normalized = price.normalize();
        let half = normalized.get_mantissa().unsigned_abs().div_ceil(2).max(1);
        let price_floor = Decimal::new(half.cast_signed(), normalized.get_scale());
        Self {
            name,
            price,
            multiplier: Decimal::ONE,
            price_floor,
            risk_class,
            terms: ContractTerms::default(),
        }
    }

    /// `currency` is that of the book.
    pub fn validate(&self, currency: Option<&Currency>) -> Result<(), MarginError> {
        self.compute_quote(Unit::new(currency)).map(|_| ())
    }

    pub(crate) fn compute_quote(&self, unit: Unit) -> Result<Quote, MarginError> {
        self.name.check_length("instrument", MAX_SYMBOL_BYTES)?;
        let multiplier = self.multiplier.normalize();
        let scaled = multiplier.rescale(MAX_MULTIPLIER_SCALE).map(Decimal::get_mantissa);
        let max_scaled = i128::from(MAX_MULTIPLIER) * 10i128.pow(MAX_MULTIPLIER_SCALE.into());
        if !scaled.is_some_and(|scaled| (1..=max_scaled).contains(&scaled)) {
            return Err(MarginError::InvalidMultiplier(self.multiplier));
        }
        let value = unit.convert_price("price", self.price, multiplier)?;
        let floor = unit.convert_price("price_floor", self.price_floor, multiplier)?;
        if floor <= 0 {
            return Err(MarginError::InvalidPriceFloor(self.price_floor));
        }
        check_range("risk_class", self.risk_class.into(), 0..=RISK_CLASS_COUNT - 1)?;
        Ok(Quote { value, floor, risk_class: self.risk_class })
    }
}

/// The decoded market-data object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MarketData {
    /// Counts the changes of prices, instruments and scenarios.
    pub price_version: u64,
    /// The time of the last price update, or 0.
    pub price_time: Timestamp,
    /// Without one, all numbers are integers in a minor unit.
    pub currency: Option<Currency>,
    pub risk_classes: Vec<RiskClass>,
    pub instruments: Vec<Instrument>,
}

impl MarketData {
    /// Validates and encodes the market data. A risk class needs scenarios only if it is in use.
    pub fn encode(&self) -> Result<Bytes, MarginError> {
        let bytes = self.encode_with_any_shocks()?;
        let mut classes = self.instruments.iter().map(|it| usize::from(it.risk_class));
        classes.try_for_each(|class| self.risk_classes[class].validate()).map(|()| bytes)
    }

    /// As [`Self::encode`], but a class in use may lack a rise or a fall, as in release 0.1.
    pub fn encode_with_any_shocks(&self) -> Result<Bytes, MarginError> {
        // As for `list_instrument`, the object's size is the limit.
        check_range("the number of instruments", self.instruments.len(), 1..=u32::MAX as usize)?;
        check_range("the number of risk classes", self.risk_classes.len(), 1..=RISK_CLASS_COUNT)?;
        self.currency.iter().try_for_each(Currency::validate)?;
        self.risk_classes.iter().try_for_each(RiskClass::validate_names)?;
        check_unique("risk class", self.risk_classes.iter().map(|class| &class.name))?;
        check_unique("instrument", self.instruments.iter().map(|instrument| &instrument.name))?;
        let mut market = StoredMarket {
            header: Header::new(self.price_version, self.price_time, self.currency.as_ref()),
            risk_classes: self.risk_classes.clone(),
            quotes: Vec::with_capacity(self.instruments.len()),
            marks: Vec::new(),
            details: Vec::new(),
            saved_values: SavedValues::new(),
            snapshot: Vec::new(),
            earlier_price_versions: Vec::new(),
        };
        self.instruments
            .iter()
            .try_for_each(|instrument| market.add_with_any_shocks(instrument))?;
        market.encode(MAX_SHARED_OBJECT_BYTES).map(Bytes::from)
    }

    pub fn decode(object: &Object) -> Result<Self, MarginError> {
        let view = MarketView::new(object)?;
        Ok(Self {
            price_version: view.header.price_version,
            price_time: view.header.price_time,
            currency: view.get_currency(),
            risk_classes: view.list_risk_classes()?,
            instruments: view.iter_instruments().map(|index| view.get_instrument(index)).collect(),
        })
    }
}

pub(crate) fn check_unique<'a>(
    kind: &'static str,
    mut names: impl Iterator<Item = &'a Name>,
) -> Result<(), MarginError> {
    let mut seen = HashSet::new();
    let repeated = names.find(|&name| !seen.insert(name));
    repeated.map_or(Ok(()), |name| Err(MarginError::RepeatedName { kind, name: name.clone() }))
}
