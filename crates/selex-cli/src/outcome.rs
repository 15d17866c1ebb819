//! The exit statuses that describe a request's outcome.

use std::fmt::Display;
use std::sync::atomic::{AtomicBool, Ordering};

use selex_client::CallError;

use crate::StatusError;

static HAS_CHANGED_CLUSTER: AtomicBool = AtomicBool::new(false);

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

/// Records that this process has changed the cluster. Exit status 1 would deny that.
pub(crate) fn record_change() {
    HAS_CHANGED_CLUSTER.store(true, Ordering::Relaxed);
}

/// Records an accepted administrative request, or applies [`convert_admin_error`].
pub(crate) fn record_admin_result<T>(result: Result<T, CallError>) -> anyhow::Result<T> {
    result.inspect(|_| record_change()).map_err(convert_admin_error)
}

/// Gives an error that follows a change the status of an unknown outcome, unless it has a status.
pub(crate) fn widen_to_changes(error: anyhow::Error) -> anyhow::Error {
    match HAS_CHANGED_CLUSTER.load(Ordering::Relaxed) && !error.is::<StatusError>() {
        true => Outcome::Unknown
            .with_message(format_args!("the command has changed the cluster, but: {error:#}")),
        false => error,
    }
}
