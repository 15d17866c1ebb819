use std::time::Duration;

use selex_types::{ClientId, Failure, ReplicaId, Sequence};

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request changed nothing, and never will.
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// The cluster refused the key until the request expired. It has not taken effect, and cannot
    /// unless it is sent again.
    #[error(
        "unauthorized: client {client} is unregistered or revoked, or this is not its current key"
    )]
    Unauthorized { client: ClientId },
    /// The request has not taken effect, and cannot unless it is sent again.
    #[error("expired: the request had no effect within {timeout:?}, and never will; {cause}")]
    Expired { timeout: Duration, cause: String },
    /// The cluster refuses the request, but a replica may order it until the call's timeout. Send
    /// the same [`PreparedRequest`](crate::PreparedRequest) again, or learn its outcome with
    /// [`Client::resolve_request`](crate::Client::resolve_request).
    #[error(
        "overloaded: the cluster cannot order the request within {timeout:?}; it may still take \
         effect in that time, so repeat the same request later"
    )]
    Overloaded { timeout: Duration },
    /// The request may have taken effect, or not. It is not ordered after the call's timeout.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(Uncertainty),
}

impl CallError {
    /// Turns the error of one request with an idempotency key into that of the key. The request's
    /// expiry says nothing about an earlier request with the same key, which may have taken effect.
    pub fn widen_to_key(self) -> Self {
        match self {
            Self::Expired { cause, .. } => Uncertainty::KeyNotLookedUp { cause }.into(),
            error => error,
        }
    }

    /// Returns whether the error proves that the request changed nothing.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Overloaded { .. } | Self::OutcomeUnknown(_))
    }
}

// Not `#[from]`, which would repeat the message as the error's source.
impl From<Rejection> for CallError {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl From<Uncertainty> for CallError {
    fn from(uncertainty: Uncertainty) -> Self {
        Self::OutcomeUnknown(uncertainty)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("invalid request: {0}")]
    Invalid(String),
    #[error("another process with this key used the same request number; make a new request")]
    NumberReused,
    /// The request was ordered at `sequence`, and failed.
    #[error("{failure}")]
    Failed { sequence: Sequence, failure: Failure },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Uncertainty {
    /// Sending the same [`PreparedRequest`](crate::PreparedRequest) again resolves this.
    #[error("no f + 1 matching replies within {timeout:?}; {connectivity}")]
    Timeout { timeout: Duration, connectivity: String },
    /// The request no longer executes. Read the state to learn whether it did.
    #[error(
        "the cluster no longer has the request's session, and will not execute it from now on; \
         read the state to learn whether it did earlier"
    )]
    SessionExpired,
    /// See [`CallError::widen_to_key`].
    #[error(
        "the request expired, but an earlier one with its idempotency key may have taken effect, so \
         repeat it with that key; {cause}"
    )]
    KeyNotLookedUp { cause: String },
    #[error("the client's runtime has shut down")]
    Stopped,
}

/// Why one replica gave no response to a query.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    #[error("replica {replica} is unreachable: {cause}")]
    Unreachable { replica: ReplicaId, cause: String },
    #[error("replica {replica} did not respond within {timeout:?}")]
    Timeout { replica: ReplicaId, timeout: Duration },
    #[error("replica {replica} requires an administrator's key for this query")]
    Unauthorized { replica: ReplicaId },
    #[error("replica {replica} sent a response of the wrong kind")]
    UnexpectedResponse { replica: ReplicaId },
}
