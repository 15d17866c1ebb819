//! The exit statuses that describe a request's outcome.

use std::fmt::Display;

use selex_client::CallError;

use crate::StatusError;

/// What became of a call that had no effect, or may have had none.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outcome {
    Rejected = 3,
    NeverTakesEffect = 4,
    Unknown = 5,
}

impl Outcome {
    pub fn with_message(self, message: impl Display) -> anyhow::Error {
        StatusError { status: self as u8, message: message.to_string() }.into()
    }
}

/// Gives the error of an administrative request the status of an unknown outcome, unless it is final.
pub(crate) fn convert_admin_error(error: CallError) -> anyhow::Error {
    if error.is_final() { error.into() } else { Outcome::Unknown.with_message(error) }
}
