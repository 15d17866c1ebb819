//! What the order has decided for each request of a final block.
//!
//! The ordering half writes one array per block. The request log refers to its elements instead of
//! copying them, and a job later encodes the history from the same array.

use std::ops::Deref;
use std::sync::Arc;

use selex_types::{
    Caller, ClientId, Digest, LogicVersion, ObjectVersion, Position, RequestResult, ResultSlot,
    Revision, Sequence, Timestamp,
};

use super::SharedRequest;
use super::admission::Charge;
use super::request_summary::RequestSummary;
use super::state::{Assignment, OrderedRequest};

/// What receipts need comes first.
#[repr(C)]
pub(crate) struct RequestDescriptor {
    pub summary: RequestSummary,
    pub request: SharedRequest,
    pub result_slot: ResultSlot,
    /// Present if the order has decided it, and so `assignment` has no executors.
    pub decided_result: Option<Box<RequestResult>>,
    pub assignment: Assignment,
    pub block_time: Timestamp,
    pub running_time: Timestamp,
    pub caller: Caller,
    /// See [`super::state::Registry::get_account`].
    pub account: ClientId,
    pub logic_version: LogicVersion,
    pub revision: Revision,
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
            revision,
            running_time,
            result_slot,
            decision,
            ..
        } = ordered;
        let (assignment, decided_result) = match decision {
            Ok(assignment) => (assignment, None),
            Err(result) => (Assignment::default(), Some(Box::new(result))),
        };
        Self {
            summary: RequestSummary::new(&request),
            charge: request.get_charge(assignment.input_bytes),
            has_low_priority: request.request.body.has_low_priority(),
            request,
            result_slot,
            decided_result,
            assignment,
            block_time,
            running_time,
            caller,
            account,
            logic_version,
            revision,
        }
    }

    /// Iterates over the versions that the request reads or overwrites.
    pub fn iter_inputs(&self) -> impl Iterator<Item = ObjectVersion> + '_ {
        let pairs = self.request.plan.accesses.iter().zip(&self.assignment.inputs);
        pairs.filter_map(|(access, &input)| {
            Some(ObjectVersion { object: access.object, version: input? })
        })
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

    /// Returns the sequence number of the request at `index`, and a reference to its descriptor.
    pub fn share_descriptor(self: &Arc<Self>, index: usize) -> (Sequence, SharedDescriptor) {
        let sequence = Sequence(self.get_first_sequence().0 + index as u64);
        (sequence, SharedDescriptor { block: self.clone(), index })
    }
}

/// One element of [`BlockDescriptors::requests`].
#[derive(Clone)]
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
