//! Turns a block's payload into planned requests, once for voting, for the block's descendants and
//! for applying it. A request that is in the pool keeps the plan that it got on arrival.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use selex_types::{
    AbortVote, BatchOffset, Block, LocalTime, Report, Request, Revision, SelectionHints, Signed,
    StartNonce, Timestamp, decode,
};

use super::decoded_block::BlockEntry;
use super::proposing::get_max_report_count;
use super::{Admission, DecodedBlock, PlannedBatch, PlannedRequest, SharedRequest};
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};

/// A well-formed block payload.
pub(crate) struct PlannedBlock {
    pub time: Timestamp,
    pub payload: Bytes,
    /// Present if this replica proposed the block.
    pub proposed_at: Option<LocalTime>,
    /// See [`selex_types::ProposedPayload`]. Empty unless this replica proposed the block.
    pub copies: Vec<(Range<usize>, BatchOffset)>,
    pub reports: Vec<Signed<Report>>,
    pub requests: Vec<SharedRequest>,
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
        let is_same = |known: &Arc<PlannedBlock>| {
            let (own, other) = (&known.payload[..], &block.payload[..]);
            known.time == block.time && (std::ptr::eq(own, other) || own == other)
        };
        if !known.is_some_and(is_same) {
            let (planned, _) = self.plan_block(context, &DecodedBlock::new(block, &[]))?;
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
        let mut entries = block.contents.iter().flat_map(|contents| &contents.requests).rev();
        entries.all(|entry| match entry {
            BlockEntry::Decoded(decoded) => self.pool.get(decoded.1).is_some(),
            BlockEntry::Copied(_, source) => self.pool.find_by_source(*source).is_some(),
        })
    }

    /// Returns the plan of `block`, and the indexes of its requests that are not pooled.
    pub(super) fn plan_block(
        &self,
        context: &Context,
        block: &DecodedBlock,
    ) -> Result<(PlannedBlock, Vec<usize>), String> {
        let entries = block.contents.as_ref()?;
        let (count, limit) = (entries.reports.len(), get_max_report_count(context));
        if count > limit {
            return Err(format!("the block has {count} reports; the limit is {limit}"));
        }
        let Some((mut found, unpooled)) = self.find_pooled_attempts(block, &entries.requests)
        else {
            return self.plan_block(context, &block.decode_without_copies());
        };
        let plan_request = |request| PlannedRequest::new(self.service.as_ref(), request);
        let unpooled: Result<Vec<_>, _> = unpooled.into_iter().map(plan_request).collect();
        let unpooled = unpooled.map_err(|error| error.to_string())?;
        let (batch, mut unpooled_indexes) =
            (PlannedBatch::from_requests(&context.state.base, unpooled, 0), Vec::new());
        for (index, request) in
            found.iter_mut().enumerate().filter(|(_, request)| request.is_none())
        {
            *request = Some(batch.share_request(unpooled_indexes.len()));
            unpooled_indexes.push(index);
        }
        let requests: Vec<_> =
            found.into_iter().map(|request| request.expect("each request is planned")).collect();
        let planned = PlannedBlock {
            time: block.time,
            payload: block.payload.clone(),
            proposed_at: None,
            copies: Vec::new(),
            reports: entries.reports.clone(),
            cost_us: requests.iter().map(|request| request.get_charged_cost_us()).sum(),
            requests,
            hints: entries.hints.clone(),
            start_nonces: entries.start_nonces.clone(),
            abort_votes: entries.abort_votes.clone(),
        };
        Ok((planned, unpooled_indexes))
    }

    /// Returns the pooled attempt of each of the `entries` of `block`, and the requests that have none.
    /// Returns `None` if a copy is not one request.
    fn find_pooled_attempts(
        &self,
        block: &DecodedBlock,
        entries: &[BlockEntry],
    ) -> Option<(Vec<Option<SharedRequest>>, Vec<Request>)> {
        let (mut found, mut unpooled) = (Vec::with_capacity(entries.len()), Vec::new());
        for group in entries.chunks(GROUP_LENGTH) {
            let find_candidate = |entry: &BlockEntry| match entry {
                BlockEntry::Decoded(decoded) => self.pool.get(decoded.1),
                BlockEntry::Copied(_, source) => self.pool.find_by_source(*source),
            };
            let candidates: Group<_> =
                group.iter().map(|entry| Some(&find_candidate(entry)?.request)).collect();
            candidates.iter().flatten().for_each(|request| selex_types::prefetch(&***request));
            candidates.iter().flatten().for_each(|request| request.prefetch_contents());
            for (entry, candidate) in group.iter().zip(candidates) {
                let attempt = match entry {
                    BlockEntry::Decoded(decoded) => candidate
                        .filter(|pooled| pooled.is_same_attempt(&decoded.0))
                        .ok_or_else(|| decoded.0.clone()),
                    BlockEntry::Copied(range, _) => {
                        let bytes = &block.payload[range.clone()];
                        match candidate.filter(|pooled| pooled.encoding == bytes) {
                            Some(pooled) => Ok(pooled),
                            None => {
                                let request: Request = decode(bytes).ok()?;
                                self.pool
                                    .find_attempt(request.compute_digest(), &request)
                                    .ok_or(request)
                            }
                        }
                    }
                };
                found.push(attempt.map_err(|request| unpooled.push(request)).ok().cloned());
            }
        }
        Some((found, unpooled))
    }
}
