//! What the order has decided for each request of a final block.
//!
//! The ordering half writes one array per block. The request log refers to its elements instead of
//! copying them, and a job later encodes the history from the same array.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use selex_types::{
    Caller, ClientId, Digest, LogicVersion, Outcome, Position, ResultSlot, Sequence, Timestamp,
};

use super::SharedRequest;
use super::admission::Charge;
use super::state::{Assignment, OrderedRequest};

pub(crate) struct RequestDescriptor {
    pub request: SharedRequest,
    pub result_slot: ResultSlot,
    /// Set once this replica trusts it. If `assignment` has no executors, the order has set it.
    pub outcome: OnceLock<Arc<Outcome>>,
    pub assignment: Assignment,
    pub block_time: Timestamp,
    pub running_time: Timestamp,
    pub caller: Caller,
    /// See [`super::state::Registry::get_account`].
    pub account: ClientId,
    pub logic_version: LogicVersion,
    /// These two derive from `request`, which the tracking half then need not load.
    pub charge: Charge,
    pub has_low_priority: bool,
}

impl RequestDescriptor {
    pub fn new(request: SharedRequest, ordered: OrderedRequest, block_time: Timestamp) -> Self {
        let OrderedRequest {
            caller,
            account,
            logic_version,
            running_time,
            result_slot,
            decision,
            ..
        } = ordered;
        let (assignment, outcome) = match decision {
            Ok(assignment) => (assignment, OnceLock::new()),
            Err(result) => (Assignment::default(), Arc::new(Outcome::from_result(result)).into()),
        };
        Self {
            charge: request.get_charge(assignment.input_bytes),
            has_low_priority: request.request.body.has_low_priority(),
            request,
            result_slot,
            outcome,
            assignment,
            block_time,
            running_time,
            caller,
            account,
            logic_version,
        }
    }
}

/// The requests of one block, in order.
pub(crate) struct BlockDescriptors {
    /// The position after the block.
    pub position: Position,
    pub requests: Vec<RequestDescriptor>,
}

impl BlockDescriptors {
    pub fn get_first_sequence(&self) -> Sequence {
        Sequence(self.position.sequence.0 + 1 - self.requests.len() as u64)
    }

    /// Iterates over each request's sequence number and a reference to its descriptor.
    pub fn iter_shared(self: &Arc<Self>) -> impl Iterator<Item = (Sequence, SharedDescriptor)> {
        let first = self.get_first_sequence();
        (0..self.requests.len()).map(move |index| {
            (Sequence(first.0 + index as u64), SharedDescriptor { block: self.clone(), index })
        })
    }
}

/// One element of [`BlockDescriptors::requests`].
pub(crate) struct SharedDescriptor {
    block: Arc<BlockDescriptors>,
    index: usize,
}

impl SharedDescriptor {
    pub fn get_block_digest(&self) -> &Digest {
        &self.block.position.block_digest
    }
}

impl Deref for SharedDescriptor {
    type Target = RequestDescriptor;

    fn deref(&self) -> &RequestDescriptor {
        &self.block.requests[self.index]
    }
}
