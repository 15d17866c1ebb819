use std::time::Duration;

use selex_types::{ClientId, ClusterId, Failure, ObjectId, ReplicaId, Sequence};

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request changed nothing, and never will.
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// The cluster refused the key until the request expired. It has not taken effect, and cannot
    /// unless it is sent again.
    #[error(
        "unauthorized: client {client} is unregistered or revoked, or this key is not one of its \
         keys or may not send the request; a read-only key allows no write and no idempotency key"
    )]
    Unauthorized {
        /// The client that signed the request.
        client: ClientId,
    },
    /// The request has not taken effect, and cannot unless it is sent again.
    #[error("expired: the request had no effect within {timeout:?}, and never will; {cause}")]
    Expired {
        /// The call's timeout.
        timeout: Duration,
        /// Why the request was not ordered, as far as the client knows.
        cause: String,
    },
    /// The cluster refuses the request, but a replica may order it until the call's timeout. Send
    /// the same [`PreparedRequest`](crate::PreparedRequest) again, or learn its outcome with
    /// [`Client::resolve_request`](crate::Client::resolve_request).
    #[error(
        "overloaded: the cluster cannot order the request within {timeout:?}; it may still take \
         effect in that time, so repeat the same request later"
    )]
    Overloaded {
        /// The call's timeout.
        timeout: Duration,
    },
    /// The request may have taken effect, or not. It is not ordered after the call's timeout.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(Uncertainty),
}

impl CallError {
    /// Turns the error of one request with an idempotency key into that of the key. That it was not
    /// ordered says nothing about an earlier request with the same key, which may have taken effect.
    pub fn widen_to_key(self) -> Self {
        match self {
            Self::Expired { cause, .. } => Uncertainty::KeyNotLookedUp { cause }.into(),
            Self::Unauthorized { .. } => {
                Uncertainty::KeyNotLookedUp { cause: self.to_string() }.into()
            }
            error => error,
        }
    }

    /// Returns the name of the outcome, for interfaces in other languages.
    pub fn get_code(&self) -> &'static str {
        match self {
            // The key has no outcome yet, so a later call with it may take effect.
            Self::Rejected(Rejection::Failed {
                failure: Failure::IdempotencyKeyQuotaExceeded,
                ..
            })
            | Self::Overloaded { .. } => "overloaded",
            Self::Rejected(_) => "rejected",
            Self::Unauthorized { .. } => "unauthorized",
            Self::Expired { .. } => "expired",
            Self::OutcomeUnknown(_) => "outcome_unknown",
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

/// Why the cluster rejected a request. A rejected request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The request is malformed, exceeds a limit, or was refused by the service before ordering.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// Another request was ordered with the same session and number.
    #[error("another process with this key used the same request number; make a new request")]
    NumberReused,
    /// The request was ordered at `sequence`, and failed.
    #[error("{failure}")]
    Failed {
        /// The request's position in the total order.
        sequence: Sequence,
        /// The outcome that f + 1 replicas sent.
        failure: Failure,
    },
}

/// Why the client cannot tell whether a request took effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Uncertainty {
    /// Sending the same [`PreparedRequest`](crate::PreparedRequest) again resolves this.
    #[error("no f + 1 matching replies within {timeout:?}; {connectivity}")]
    Timeout {
        /// The call's timeout.
        timeout: Duration,
        /// Describes the client's connections to the replicas.
        connectivity: String,
    },
    /// The request no longer executes. Read the state to learn whether it did.
    #[error(
        "the cluster no longer has the request's session, and will not execute it from now on; \
         read the state to learn whether it did earlier"
    )]
    SessionExpired,
    /// The request was sent to another cluster. A restore keeps its effect, but not its session.
    #[error(
        "the request was sent to another cluster than {cluster}; if this one was restored from it,          read the state to learn whether it took effect"
    )]
    ClusterMismatch {
        /// The client's cluster.
        cluster: ClusterId,
    },
    /// See [`Failure::OutcomeLost`]. It takes more than f faults.
    #[error("{}", Failure::OutcomeLost)]
    OutcomeLost {
        /// The request's position in the total order.
        sequence: Sequence,
    },
    /// See [`CallError::widen_to_key`].
    #[error(
        "the request was not ordered ({cause}), but an earlier one with its idempotency key may \
         have taken effect; repeat it with that key once that cause is resolved"
    )]
    KeyNotLookedUp {
        /// Why the request was not ordered.
        cause: String,
    },
    /// The request changed nothing, but the cluster cannot look up its idempotency key.
    #[error(
        "every copy of object {table} is lost, so an earlier request with the idempotency key may \
         have taken effect; restore the cluster from a backup and its archive"
    )]
    KeyTableLost {
        /// The object that retains the key.
        table: ObjectId,
    },
    /// See [`Failure::IdempotencyKeyUnresolved`].
    #[error("{}", Failure::IdempotencyKeyUnresolved { sequence: *sequence })]
    KeyUnresolved {
        /// The position of the key's first use.
        sequence: Sequence,
    },
    /// See [`Failure::EarlierCallsUnresolved`].
    #[error("{}", Failure::EarlierCallsUnresolved)]
    EarlierCallsUnresolved,
    /// Resolve the request once that call has ended.
    #[error("this call did not get the request ordered, but a concurrent call sends it too")]
    ConcurrentCall,
    /// See [`PreparedRequest::restore`](crate::PreparedRequest::restore).
    #[error(
        "the restored attempt was not ordered, but its process may have signed a later one; \
         read the state to learn whether the request took effect"
    )]
    AttemptNotOrdered,
    /// The Tokio runtime of the [`Client`](crate::Client) shut down during the call.
    #[error("the client's runtime has shut down")]
    Stopped,
}

/// Why one replica gave no response to a query.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// The connection could not be opened, or was closed.
    #[error("replica {replica} is unreachable: {cause}")]
    Unreachable {
        /// The replica that was queried.
        replica: ReplicaId,
        /// Describes the connection's failure.
        cause: String,
    },
    /// No response arrived within the timeout.
    #[error("replica {replica} did not respond within {timeout:?}")]
    Timeout {
        /// The replica that was queried.
        replica: ReplicaId,
        /// The query's timeout.
        timeout: Duration,
    },
    /// The query needs [`ClientOptions::administrator_key`](crate::ClientOptions).
    #[error("replica {replica} requires an administrator's key for this query")]
    Unauthorized {
        /// The replica that was queried.
        replica: ReplicaId,
    },
    /// The response does not belong to this kind of query, so the replica is faulty.
    #[error("replica {replica} sent a response of the wrong kind")]
    UnexpectedResponse {
        /// The replica that was queried.
        replica: ReplicaId,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_past_the_quota_is_not_reported_as_rejected() {
        let get_code = |failure| {
            CallError::from(Rejection::Failed { sequence: Sequence(1), failure }).get_code()
        };
        let codes = [Failure::IdempotencyKeyQuotaExceeded, Failure::Aborted].map(get_code);
        assert_eq!(codes, ["overloaded", "rejected"]);
    }
}
