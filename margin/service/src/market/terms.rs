//! What distinguishes an option or an expiring contract from other instruments.

use std::fmt::{self, Display};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::ToSpan;
use jiff::civil::{Date, date};
use selex_service::{Revision, Timestamp};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_SYMBOL_BYTES;
use crate::revision::MarginRevision;
use crate::{Decimal, MarginError, Name};

/// The names and usual abbreviations of instruments whose value is linear in their price.
pub(crate) const LINEAR_TYPES: [&str; 11] = [
    "future", "futures", "fut", "forward", "fwd", "stock", "stk", "equity", "spot", "cfd", "linear",
];
/// What each of [`LINEAR_TYPES`] is a synonym of.
const CANONICAL_LINEAR_TYPES: [&str; 10] = [
    "future", "future", "future", "forward", "forward", SPOT_TYPE, SPOT_TYPE, SPOT_TYPE, SPOT_TYPE,
    "cfd",
];
/// The result of [`find_linear_type`] for an instrument that is the asset itself.
pub const SPOT_TYPE: &str = "stock or spot";
const OPTION_TYPES: [&str; 6] = ["option", "options", "opt", "fop", "call", "put"];
const EPOCH: Date = date(1970, 1, 1);
const MICROSECONDS_PER_DAY: u64 = 86_400_000_000;

/// Returns whether the type `name` is an option. Fails for a type that the service cannot value.
pub fn is_option_type(name: &str) -> Result<bool, MarginError> {
    let is_among = |types: &[&str]| types.iter().any(|other| other.eq_ignore_ascii_case(name));
    if !is_among(&LINEAR_TYPES) && !is_among(&OPTION_TYPES) {
        return Err(MarginError::UnsupportedType(name.chars().take(MAX_SYMBOL_BYTES).collect()));
    }
    Ok(is_among(&OPTION_TYPES))
}

/// Returns one name for all synonyms of the linear type `name`. `linear` itself has none.
#[inline]
pub fn find_linear_type(name: &[u8]) -> Option<&'static str> {
    let index =
        LINEAR_TYPES.iter().position(|other| other.as_bytes().eq_ignore_ascii_case(name))?;
    CANONICAL_LINEAR_TYPES.get(index).copied()
}

/// The default is a linear instrument without an expiry. Its encoding has only zeros.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ContractTerms {
    /// Only a risk array can margin it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_option: bool,
    /// Its price is final, and it has no positions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_expired: bool,
    /// The last day, in UTC, on which firms may trade it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>, format = Date))]
    pub expiry: Option<ExpiryDate>,
}

impl ContractTerms {
    /// Fails for a negative `price` of an option. `get_name` returns the instrument's name.
    pub(crate) fn check_price_sign(
        self,
        price: Decimal,
        revision: Revision,
        get_name: impl FnOnce() -> Name,
    ) -> Result<(), MarginError> {
        if self.is_option && price.get_mantissa() < 0 && revision.refuses_negative_option_prices() {
            return Err(MarginError::NegativeOptionPrice { instrument: get_name(), price });
        }
        Ok(())
    }
}

/// The days since 1970-01-01. In JSON it is a string such as `2027-03-19`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct ExpiryDate(u16);

impl ExpiryDate {
    pub(crate) fn is_past(self, now: Timestamp) -> bool {
        now.0 / MICROSECONDS_PER_DAY > self.0.into()
    }

    pub(crate) fn is_future(self, now: Timestamp) -> bool {
        now.0 / MICROSECONDS_PER_DAY < self.0.into()
    }
}

impl FromStr for ExpiryDate {
    type Err = MarginError;

    fn from_str(text: &str) -> Result<Self, MarginError> {
        let date = Date::strptime("%Y-%m-%d", text).ok();
        let day_count = date.and_then(|date| (date - EPOCH).get_days().try_into().ok());
        let error = || MarginError::InvalidExpiry(text.chars().take(MAX_SYMBOL_BYTES).collect());
        day_count.map(Self).ok_or_else(error)
    }
}

impl Display for ExpiryDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (EPOCH + i32::from(self.0).days()).fmt(formatter)
    }
}

impl TryFrom<String> for ExpiryDate {
    type Error = MarginError;

    fn try_from(text: String) -> Result<Self, MarginError> {
        text.parse()
    }
}

impl From<ExpiryDate> for String {
    fn from(date: ExpiryDate) -> Self {
        date.to_string()
    }
}
