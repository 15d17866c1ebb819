//! What a history contains.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_service::{Service, add_key_tables, plan_request};
use selex_types::{
    Caller, Digest, IdempotencyKey, LogicVersion, ObjectId, Plan, ReplicaId, RequestId,
    RequestResult, Revision, Sequence, Timestamp, WallTime,
};

/// Histories can be merged if they have the same `settings` and `state`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The settings of the service.
    pub settings: Bytes,
    /// The parameters of the state that the cluster was created with.
    pub state: String,
    /// The last sequence number before the recorded traffic. If it is not 0, either the histories
    /// of the earlier traffic or [`Record::InitialObject`]s supply the state at that point.
    pub start_sequence: Sequence,
    /// The version of the service's logic during the recorded traffic.
    pub logic_version: LogicVersion,
    /// Names the clock of the timestamps. Histories with the same name have no clock skew.
    pub machine: String,
}

impl Header {
    /// Returns the header for this machine and a cluster that has served no request.
    pub fn new(settings: Bytes, state: String) -> Self {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        Self {
            settings,
            state,
            start_sequence: Sequence(0),
            logic_version: LogicVersion::INITIAL,
            machine,
        }
    }
}

/// Records may be written in any order.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Request(RequestRecord),
    /// An object's contents at the header's `start_sequence`, in place of the generated ones.
    InitialObject {
        object: ObjectId,
        bytes: Bytes,
    },
    FinalState(FinalState),
    ClockSample(ClockSample),
    /// All failed requests of a run that the cluster's history contains.
    LateRequests(Vec<LateRequest>),
    /// The times of each block of a run, with the sequence number of its first request.
    BlockTimes(Vec<(Sequence, RequestTimes)>),
    /// According to the cluster, the administrative commands and the requests that failed on a full table
    /// node, which clients repeat with new numbers. The replay verifies that they changed no object.
    RetriedSequences(Vec<Sequence>),
    /// The revision in force up to this request, since the previous such record. The last one also holds
    /// after it. Release 0.5 wrote none, and had [`Revision::CURRENT`] in force.
    RevisionUntil(Sequence, Revision),
}

/// The values of [`selex_service::Context::time`] and [`selex_service::Context::running_time`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestTimes {
    pub block: Timestamp,
    pub running: Timestamp,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RequestRecord {
    /// Identifies the request within its file. A request that is sent again after its acceptance
    /// has a second record with the same identifier.
    pub request_id: u64,
    pub caller: Caller,
    pub action: Action,
    /// No later than the request's first transmission.
    pub sent_at: WallTime,
    /// `None` if the request was never answered, so it may or may not have taken effect.
    pub acceptance: Option<Acceptance>,
    /// Present if the caller had a timeout, and got no answer within it.
    pub failure: Option<CallFailure>,
}

/// A call that was refused, expired or timed out.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CallFailure {
    /// The end of the caller's timeout, by the caller's clock.
    pub timeout_at: WallTime,
    /// The request's identifier and its latest deadline in block time, unless it was never signed.
    pub attempt: Option<(RequestId, Timestamp)>,
    /// The client reported that the request never takes effect.
    pub is_final: bool,
}

/// A failed request that took effect, according to the cluster. The replay verifies that claim:
/// the request's result, and all later replies and objects, must follow from it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LateRequest {
    pub id: RequestId,
    pub sequence: Sequence,
    /// The time of its block.
    pub time: Timestamp,
    pub result: RequestResult,
}

impl RequestRecord {
    /// Returns the plan of a request to the service, with the tables of its idempotency key.
    pub(crate) fn plan_request(&self, service: &dyn Service) -> Option<Result<Plan, String>> {
        Some(plan_request(service, self.action.get_payload()?).and_then(|mut plan| {
            if let Some(key) = self.action.get_idempotency_key() {
                add_key_tables(&mut plan, self.caller.client, key, Revision::CURRENT)?;
            }
            Ok(plan)
        }))
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// The payload of a request to the service.
    Service(Bytes),
    /// An administrative command, which takes a sequence number and changes no object.
    Admin,
    /// A request to the service that writes, and is the first use of its idempotency key.
    KeyedWrite { payload: Bytes, key: IdempotencyKey },
    /// A new request with the payload and the key of the accepted [`Self::KeyedWrite`] that has the
    /// same `request_id`. It takes a sequence number and changes no object.
    KeyRepeat,
    /// The payload of a request that reads the final state, and is not part of the workload.
    ReadBack(Bytes),
}

impl Action {
    pub fn get_payload(&self) -> Option<&Bytes> {
        match self {
            Self::Service(payload) | Self::ReadBack(payload) | Self::KeyedWrite { payload, .. } => {
                Some(payload)
            }
            Self::Admin | Self::KeyRepeat => None,
        }
    }

    pub fn get_idempotency_key(&self) -> Option<IdempotencyKey> {
        match self {
            Self::KeyedWrite { key, .. } => Some(*key),
            _ => None,
        }
    }
}

/// The answer for which the client had f + 1 matching replies.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    /// No earlier than the arrival of the last of those replies.
    pub accepted_at: WallTime,
    pub sequence: Sequence,
    pub result: RequestResult,
}

/// The whole object table of a stable checkpoint.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FinalState {
    /// The last request that the checkpoint covers. Later requests may be recorded too.
    pub sequence: Sequence,
    pub digests: Vec<(ObjectId, Digest)>,
}

/// The clock of `replica` read `replica_time` at some moment from `sent_at` to `received_at`.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClockSample {
    pub replica: ReplicaId,
    pub sent_at: WallTime,
    pub replica_time: Timestamp,
    pub received_at: WallTime,
}
