//! Turns a block's payload into planned requests, once for voting, for the block's descendants and
//! for applying it. A request that is in the pool keeps the plan that it got on arrival.

use std::sync::Arc;

use bytes::Bytes;
use selex_types::limits::MAX_BLOCK_BYTES;
use selex_types::{
    AbortVote, Block, BlockPayload, Digest, LocalTime, Report, Request, Revision, SelectionHints,
    Signed, StartNonce, Timestamp,
};

use super::proposing::get_max_report_count;
use super::stored_inputs::look_up_inputs;
use super::{Admission, PlannedRequest};
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::GROUP_LENGTH;

/// A block's payload, decoded and hashed. That needs no state, so any thread can do it.
pub struct DecodedBlock {
    pub(crate) digest: Digest,
    time: Timestamp,
    payload: Bytes,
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
        Self { digest: block.digest, time: block.time, payload, contents: entries.map(add_digests) }
    }
}

/// A well-formed block payload.
pub(crate) struct PlannedBlock {
    pub time: Timestamp,
    pub payload: Bytes,
    /// Present if this replica proposed the block.
    pub proposed_at: Option<LocalTime>,
    pub reports: Vec<Signed<Report>>,
    pub requests: Vec<Arc<PlannedRequest>>,
    /// The sum of the requests' charged costs.
    pub cost_us: u64,
    pub hints: SelectionHints,
    pub start_nonces: Vec<StartNonce>,
    pub abort_votes: Vec<Signed<AbortVote>>,
}

impl PlannedBlock {
    /// Returns the revision of the release that proposed the block, if the block shows it.
    pub fn find_revision(&self) -> Option<Revision> {
        let revision = self.requests.first().map(|planned| planned.request.body.get_revision());
        revision.or((self.hints.thread_count > 0).then_some(Revision::R3))
    }
}

impl Admission {
    /// Iterates over the blocks after the applied ones, through the latest valid proposal.
    pub fn iter_unapplied_blocks(&self) -> impl DoubleEndedIterator<Item = &Arc<PlannedBlock>> {
        self.unapplied_blocks.iter()
    }

    /// Returns the plan of a final block, each of whose requests must then be handled as ordered or
    /// skipped. f + 1 correct replicas have planned the block, so an error means that this replica's
    /// build of the service differs from theirs.
    pub fn begin_final_block(
        &mut self,
        context: &Context,
        block: &Block,
    ) -> Result<Arc<PlannedBlock>, String> {
        self.set_unapplied_block(context, 0, block).map_err(|cause| {
            format!("this build of the service cannot plan final block {}: {cause}", block.height)
        })?;
        self.review_heavy_clients(context);
        let delay = context.block_clock.duration_since(block.time);
        self.byte_window.record_final_block(
            block.payload.len(),
            delay,
            context.ordering_delay,
            context.now,
        );
        Ok(self.unapplied_blocks.pop_front().expect("the block was just set"))
    }

    /// Makes the unapplied blocks, and so the backlog, those of `ancestors`.
    pub(super) fn follow_ancestors(&mut self, context: &Context, ancestors: &[Block]) {
        let applied_height = context.state.position.height;
        let mut block_count = 0;
        for ancestor in ancestors.iter().filter(|ancestor| ancestor.height > applied_height) {
            block_count +=
                usize::from(self.set_unapplied_block(context, block_count, ancestor).is_ok());
        }
        self.truncate_unapplied_blocks(block_count);
    }

    /// Unless `block` is at `index` already, puts it there in place of the blocks from `index` on.
    fn set_unapplied_block(
        &mut self,
        context: &Context,
        index: usize,
        block: &Block,
    ) -> Result<(), String> {
        let known = self.unapplied_blocks.get(index);
        if known.is_none_or(|known| known.time != block.time || known.payload != block.payload) {
            let (planned, _) = self.plan_block(context, &DecodedBlock::new(block))?;
            self.truncate_unapplied_blocks(index);
            planned.requests.iter().for_each(|request| _ = self.add_to_backlog(context, request));
            self.unapplied_blocks.push_back(Arc::new(planned));
        }
        Ok(())
    }

    pub(super) fn truncate_unapplied_blocks(&mut self, block_count: usize) {
        let mut request_count = 0;
        for block in self.unapplied_blocks.drain(block_count..) {
            request_count += block.requests.len();
            block.requests.iter().for_each(|request| self.pool.restore_request(request.digest));
        }
        self.backlog.discard_proposed(request_count);
    }

    /// See [`super::backlog::Backlog::push_proposed`].
    pub(super) fn add_to_backlog(&mut self, context: &Context, request: &PlannedRequest) -> u64 {
        let account = context.state.registry.get_account(&request.request.body);
        self.backlog.push_proposed(account, request, self.costs.estimate_time_ns(account, request))
    }

    /// Returns whether this very attempt is in the pool, so that its signature is verified.
    pub fn is_pooled(&self, request: &PlannedRequest) -> bool {
        self.pool.find_attempt(request.digest, &request.request).is_some()
    }

    /// Returns whether an attempt of each request of `block` is in the pool.
    pub fn has_all_requests(&self, block: &DecodedBlock) -> bool {
        let digests = block.contents.iter().flat_map(|(_, digests)| digests);
        digests.rev().all(|&digest| self.pool.get(digest).is_some())
    }

    /// Returns the plan of `block`, and the indexes of its requests that are not pooled.
    pub(super) fn plan_block(
        &self,
        context: &Context,
        block: &DecodedBlock,
    ) -> Result<(PlannedBlock, Vec<usize>), String> {
        let (entries, digests) = block.contents.as_ref()?;
        let (count, limit) = (entries.reports.len(), get_max_report_count(context));
        if count > limit {
            return Err(format!("the block has {count} reports; the limit is {limit}"));
        }
        let (mut unpooled_indexes, mut cost_us) = (Vec::new(), 0);
        let mut requests = Vec::with_capacity(digests.len());
        for (group, digests) in
            entries.requests.chunks(GROUP_LENGTH).zip(digests.chunks(GROUP_LENGTH))
        {
            self.prefetch_pooled_requests(digests);
            for (request, &digest) in group.iter().zip(digests) {
                let planned = match self.pool.find_attempt(digest, request) {
                    Some(pooled) => pooled.clone(),
                    None => {
                        unpooled_indexes.push(requests.len());
                        let planned = PlannedRequest::new(self.service.as_ref(), request.clone());
                        Arc::new(planned.map_err(|error| error.to_string())?)
                    }
                };
                cost_us += planned.get_charged_cost_us();
                requests.push(planned);
            }
        }
        let unpooled = requests.iter_mut().enumerate().filter_map(|(index, request)| {
            unpooled_indexes.binary_search(&index).is_ok().then_some(request)
        });
        look_up_inputs(&context.state.base, unpooled);
        let planned = PlannedBlock {
            time: block.time,
            payload: block.payload.clone(),
            proposed_at: None,
            reports: entries.reports.clone(),
            requests,
            cost_us,
            hints: entries.hints.clone(),
            start_nonces: entries.start_nonces.clone(),
            abort_votes: entries.abort_votes.clone(),
        };
        Ok((planned, unpooled_indexes))
    }
}
