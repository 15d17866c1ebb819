//! Turns a block's payload into planned requests, once for voting, for the block's descendants and
//! for applying it. A request that is in the pool keeps the plan that it got on arrival.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use selex_types::limits::MAX_BLOCK_BYTES;
use selex_types::{Block, BlockPayload, Digest, Report, Request, Signed, StartNonce, Timestamp};

use super::proposing::get_max_report_count;
use super::{Admission, PlannedRequest};
use crate::coordinator::Context;
use crate::coordinator::prefetching::GROUP_LENGTH;

const MAX_CACHED_BLOCK_COUNT: usize = 16;

/// A block's payload, decoded and hashed. That needs no state, so any thread can do it.
pub struct DecodedBlock {
    pub(crate) time: Timestamp,
    pub(crate) payload: Bytes,
    /// The entries and each request's digest, or why the payload is malformed.
    contents: Result<(BlockPayload, Vec<Digest>), String>,
}

impl DecodedBlock {
    pub fn new(block: &Block) -> Self {
        let (payload, byte_count) = (block.payload.clone(), block.payload.len());
        let entries = if byte_count > MAX_BLOCK_BYTES {
            Err(format!("the block has {byte_count} bytes; the limit is {MAX_BLOCK_BYTES}"))
        } else {
            BlockPayload::decode(&payload).map_err(|error| error.to_string())
        };
        let add_digests = |entries: BlockPayload| {
            let digests = entries.requests.iter().map(Request::compute_digest).collect();
            (entries, digests)
        };
        Self { time: block.time, payload, contents: entries.map(add_digests) }
    }
}

/// A well-formed block payload.
#[derive(Clone, Default)]
pub(crate) struct PlannedBlock {
    pub reports: Vec<Signed<Report>>,
    pub requests: Vec<Arc<PlannedRequest>>,
    pub load_corrections_us: Vec<i32>,
    pub start_nonces: Vec<StartNonce>,
}

impl PlannedBlock {
    pub fn sum_cost_us(&self) -> u64 {
        self.requests.iter().map(|request| request.get_charged_cost_us()).sum()
    }
}

/// The most recently planned payloads that are not yet applied.
#[derive(Default)]
pub(super) struct BlockCache(VecDeque<(Bytes, Arc<PlannedBlock>)>);

impl BlockCache {
    fn find_block(&self, payload: &Bytes) -> Option<Arc<PlannedBlock>> {
        self.0.iter().rfind(|(cached, _)| cached == payload).map(|(_, planned)| planned.clone())
    }

    fn insert(&mut self, payload: Bytes, planned: PlannedBlock) -> Arc<PlannedBlock> {
        if self.0.len() == MAX_CACHED_BLOCK_COUNT {
            self.0.pop_front();
        }
        let planned = Arc::new(planned);
        self.0.push_back((payload, planned.clone()));
        planned
    }

    /// Returns the payload of this replica's proposal, and keeps its plan.
    pub fn encode_block(&mut self, planned: PlannedBlock) -> Bytes {
        let entries = BlockPayload {
            reports: planned.reports.clone(),
            requests: planned.requests.iter().map(|planned| &planned.request).collect(),
            load_corrections_us: planned.load_corrections_us.clone(),
            start_nonces: planned.start_nonces.clone(),
        };
        let payload = entries.encode();
        self.insert(payload.clone(), planned);
        payload
    }
}

impl Admission {
    /// Returns the plan of a final block, and forgets it. f + 1 correct replicas have planned the
    /// block, so an error means that this replica's build of the service differs from theirs.
    pub fn take_planned_block(
        &mut self,
        context: &Context,
        block: &Block,
    ) -> Result<PlannedBlock, String> {
        let planned = self.plan_block(context, block).map_err(|cause| {
            format!("this build of the service cannot plan final block {}: {cause}", block.height)
        })?;
        self.planned_blocks.0.retain(|(_, cached)| !Arc::ptr_eq(cached, &planned));
        Ok(Arc::unwrap_or_clone(planned))
    }

    pub(super) fn plan_ancestors(
        &mut self,
        context: &Context,
        ancestors: &[Block],
    ) -> Vec<Arc<PlannedBlock>> {
        let applied_height = context.state.position.height;
        let unapplied = ancestors.iter().filter(|ancestor| ancestor.height > applied_height);
        unapplied.filter_map(|ancestor| self.plan_block(context, ancestor).ok()).collect()
    }

    /// Returns the plan of a payload that was recently proposed or checked.
    pub fn find_planned_block(&self, payload: &Bytes) -> Option<Arc<PlannedBlock>> {
        self.planned_blocks.find_block(payload)
    }

    /// Returns whether this very attempt is in the pool, so that its signature is verified.
    pub fn is_pooled(&self, request: &PlannedRequest) -> bool {
        self.pool.find_attempt(request.digest, &request.request).is_some()
    }

    pub fn plan_block(
        &mut self,
        context: &Context,
        block: &Block,
    ) -> Result<Arc<PlannedBlock>, String> {
        let cached = self.planned_blocks.find_block(&block.payload);
        cached.map_or_else(|| self.plan_decoded_block(context, &DecodedBlock::new(block)), Ok)
    }

    pub(super) fn plan_decoded_block(
        &mut self,
        context: &Context,
        block: &DecodedBlock,
    ) -> Result<Arc<PlannedBlock>, String> {
        if let Some(planned) = self.planned_blocks.find_block(&block.payload) {
            return Ok(planned);
        }
        let (entries, digests) = block.contents.as_ref()?;
        let (count, limit) = (entries.reports.len(), get_max_report_count(context));
        if count > limit {
            return Err(format!("the block has {count} reports; the limit is {limit}"));
        }
        let mut requests = Vec::with_capacity(digests.len());
        for (group, digests) in
            entries.requests.chunks(GROUP_LENGTH).zip(digests.chunks(GROUP_LENGTH))
        {
            self.prefetch_pooled_requests(digests);
            for (request, &digest) in group.iter().zip(digests) {
                requests.push(self.plan_request(request, digest)?);
            }
        }
        let (reports, load_corrections_us) =
            (entries.reports.clone(), entries.load_corrections_us.clone());
        let start_nonces = entries.start_nonces.clone();
        let planned = PlannedBlock { reports, requests, load_corrections_us, start_nonces };
        Ok(self.planned_blocks.insert(block.payload.clone(), planned))
    }

    fn plan_request(
        &self,
        request: &Request,
        digest: Digest,
    ) -> Result<Arc<PlannedRequest>, String> {
        if let Some(pooled) = self.pool.find_attempt(digest, request) {
            return Ok(pooled.clone());
        }
        let planned = PlannedRequest::new(self.service.as_ref(), request.clone());
        planned.map(Arc::new).map_err(|error| error.to_string())
    }
}
