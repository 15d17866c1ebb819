//! Why the service fails a request or refuses its settings or state.

use std::fmt::Display;
use std::ops::RangeInclusive;

use selex_types::{ClientId, DecodeError};

use crate::limits::MAX_LOT_COUNT;

/// No message has data of a portfolio that the caller may not access.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MarginError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the {format} has format version {actual}; this build supports version {supported}")]
    UnsupportedVersion { format: &'static str, actual: u32, supported: u32 },
    #[error("an object of {byte_count} bytes is not a valid {format}")]
    InvalidObject { format: &'static str, byte_count: usize },
    #[error("{parameter} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { parameter: &'static str, value: String, minimum: String, maximum: String },
    #[error("quantity must not be 0")]
    ZeroQuantity,
    #[error("the request names portfolio {0} twice")]
    RepeatedPortfolio(u64),
    #[error("portfolio {0} does not exist")]
    UnknownPortfolio(u64),
    #[error("portfolio {0} already exists; choose another identifier")]
    PortfolioExists(u64),
    #[error("client {client} may not access portfolio {portfolio}")]
    AccessDenied { client: ClientId, portfolio: u64 },
    #[error("client {client} does not have the {role} role, which this request requires")]
    MissingRole { client: ClientId, role: &'static str },
    #[error("portfolio {0} has {MAX_LOT_COUNT} lots after netting; use another portfolio")]
    PortfolioFull(u64),
    #[error("the margin requirement exceeds {}", i64::MAX)]
    RequirementOverflow,
}

pub(crate) fn check_range<T: PartialOrd + Display>(
    parameter: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), MarginError> {
    if range.contains(&value) {
        return Ok(());
    }
    let [value, minimum, maximum] = [&value, range.start(), range.end()].map(T::to_string);
    Err(MarginError::OutOfRange { parameter, value, minimum, maximum })
}

pub(crate) fn check_version(
    format: &'static str,
    actual: u32,
    supported: u32,
) -> Result<(), MarginError> {
    if actual != supported {
        return Err(MarginError::UnsupportedVersion { format, actual, supported });
    }
    Ok(())
}
