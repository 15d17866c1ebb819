//! Turns a block's payload into planned requests, once for voting, for the block's descendants and
//! for applying it. An admitted request keeps the plan that it got on arrival.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use selex_types::{
    AbortVote, BatchOffset, Block, ClientId, LocalTime, Report, Request, Revision, SelectionHints,
    Signed, StartNonce, Timestamp, decode, encode, prefetch,
};

use super::arrivals::ArrivalNumber;
use super::decoded_block::BlockEntry;
use super::proposing::get_max_report_count;
use super::requests::find_new_request_client;
use super::{Admission, DecodedBlock, PlannedBatch, PlannedRequest, SharedRequest};
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};

/// The account of all unregistered clients, and of replayed reads.
pub(super) const ANONYMOUS_ACCOUNT: ClientId = ClientId(u32::MAX);

/// Where this replica has found a request of a block.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    /// It may since have moved to the pool.
    Arrival(ArrivalNumber),
    Pool,
    /// Only the block has it, so its signature is unchecked.
    Block,
}

/// What a voter limits in a block.
pub(super) struct BlockLoad {
    /// The time of the longest chain that ends in the block.
    pub chain_us: u64,
    /// The bytes of its requests that would have no effect.
    pub ineffective_bytes: usize,
    /// It repeats a read that no session retains, which a correct proposer would know.
    pub has_replay: bool,
}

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
            let (planned, origins) = self.plan_block(context, &DecodedBlock::new(block, &[]))?;
            self.truncate_unapplied_blocks(index);
            self.add_to_backlog(context, &planned, &origins);
            self.unapplied_blocks.push_back(Arc::new(planned));
        }
        Ok(())
    }

    pub(super) fn truncate_unapplied_blocks(&mut self, block_count: usize) {
        if block_count < self.unapplied_blocks.len() {
            let blocks = self.unapplied_blocks.split_off(block_count);
            self.remove_from_backlog(blocks.iter().flat_map(|block| &block.requests));
        }
    }

    /// Appends the requests of `block`, which have `origins`, to the proposed ones.
    pub(super) fn add_to_backlog(
        &mut self,
        context: &Context,
        block: &PlannedBlock,
        origins: &[Origin],
    ) -> BlockLoad {
        let (mut chain_us, mut ineffective_bytes, mut has_replay) = (0, 0, false);
        self.backlog.begin_block();
        for (index, (request, &origin)) in block.requests.iter().zip(origins).enumerate() {
            if let Some(&Origin::Arrival(later)) = origins.get(index + GROUP_LENGTH / 2) {
                self.arrivals
                    .get(later)
                    .inspect(|later| self.backlog.prefetch_account(later.account));
            }
            let body = &request.request.body;
            let arrival = match origin {
                Origin::Arrival(number) => {
                    self.arrivals.get(number).map(|arrival| (number, arrival))
                }
                Origin::Pool | Origin::Block => None,
            };
            let (number, account, time_ns) = match arrival {
                Some((number, arrival)) if !arrival.is_proposed => {
                    (Some(number), arrival.account, arrival.load.time_ns)
                }
                _ => {
                    if origin != Origin::Pool {
                        self.prepare_pool_lookup(context, body.id, request.digest);
                    }
                    let is_proposed = self.backlog.is_marked_proposed(request.digest);
                    has_replay |= is_proposed && context.state.is_unretained_read(request)
                        || self.recent_reads.is_repeated(request.digest, block.time);
                    let is_ineffective = is_proposed
                        || (origin == Origin::Block
                            && find_new_request_client(context, &self.recent_reads, request)
                                .is_err());
                    ineffective_bytes += usize::from(is_ineffective) * request.byte_count;
                    let registry = &context.state.registry;
                    let is_registered =
                        origin != Origin::Block || registry.get(body.id.client).is_some();
                    let account = if is_registered && !is_ineffective {
                        registry.get_account(body)
                    } else {
                        ANONYMOUS_ACCOUNT
                    };
                    (
                        None,
                        self.backlog.get_account_index(account),
                        self.costs.estimate_time_ns(account, request),
                    )
                }
            };
            number.inspect(|&number| self.arrivals.set_proposed(number, true));
            chain_us = chain_us.max(self.backlog.push_proposed(request, number, account, time_ns));
        }
        BlockLoad { chain_us, ineffective_bytes, has_replay }
    }

    /// Removes `requests`, which are the last proposed ones, so that they can be proposed again.
    pub(super) fn remove_from_backlog<'a>(
        &mut self,
        requests: impl Iterator<Item = &'a SharedRequest> + Clone,
    ) {
        for (number, request) in
            self.backlog.discard_proposed(requests.clone().count()).into_iter().zip(requests)
        {
            if let Some(number) = number.filter(|&number| self.arrivals.get(number).is_some()) {
                self.arrivals.set_proposed(number, false);
            } else {
                self.backlog.unmark_proposed(request.digest);
                self.pool.restore_request(request.digest);
            }
        }
    }

    /// Returns whether this very attempt is in the pool, so that its signature is verified.
    pub fn is_pooled(&self, request: &PlannedRequest) -> bool {
        self.pool.find_attempt(request.digest, &request.request).is_some()
    }

    /// Returns whether an attempt of each request of `block` is probably admitted.
    pub fn has_all_requests(&self, block: &DecodedBlock) -> bool {
        let entries = block.contents.iter().flat_map(|contents| &contents.requests).rev();
        let is_admitted = |entry: &BlockEntry| match entry {
            BlockEntry::Decoded(decoded) => {
                let id = decoded.0.body.id;
                self.pool.get(decoded.1).is_some()
                    || self.sessions.get(id).is_some_and(|it| !it.numbers.is_new(id.number))
            }
            &BlockEntry::Copied(_, source) => {
                self.arrivals.has_batch(source.batch) || self.pool.find_by_source(source).is_some()
            }
        };
        // A run of copies from one batch needs one lookup.
        let mut previous = None;
        let mut is_repeat = |entry: &BlockEntry| {
            let batch = entry.get_source().map(|source| source.batch);
            batch.is_some() && std::mem::replace(&mut previous, batch) == batch
        };
        entries.filter(|entry| !is_repeat(entry)).all(is_admitted)
    }

    /// Returns the plan of `block`, and the origin of each of its requests.
    pub(super) fn plan_block(
        &mut self,
        context: &Context,
        block: &DecodedBlock,
    ) -> Result<(PlannedBlock, Vec<Origin>), String> {
        let entries = block.contents.as_ref()?;
        let (count, limit) = (entries.reports.len(), get_max_report_count(context));
        if count > limit {
            return Err(format!("the block has {count} reports; the limit is {limit}"));
        }
        let (mut found, mut unknown) = (self.find_copies(block, &entries.requests), Vec::new());
        for (entry, found) in
            entries.requests.iter().zip(&mut found).filter(|(_, found)| found.is_none())
        {
            let (request, digest) = match entry {
                BlockEntry::Decoded(decoded) => (Cow::Borrowed(&decoded.0), decoded.1),
                BlockEntry::Copied(range, _) => {
                    let Ok(request) = decode::<Request>(&block.payload[range.clone()]) else {
                        return self.plan_block(context, &block.decode_without_copies());
                    };
                    let digest = request.compute_digest();
                    (Cow::Owned(request), digest)
                }
            };
            if let Some((number, arrival)) = self.find_recent_arrival(request.body.id, digest)
                && arrival.is_same_attempt(&request)
            {
                *found = Some((arrival.clone(), Origin::Arrival(number)));
                continue;
            }
            self.prepare_pool_lookup(context, request.body.id, digest);
            *found = self
                .pool
                .find_attempt(digest, &request)
                .map(|pooled| (pooled.clone(), Origin::Pool));
            unknown.extend(found.is_none().then(|| (request.into_owned(), digest)));
        }
        let plan_request = |(request, digest): (Request, _)| {
            let encoding = encode(&request);
            PlannedRequest::from_parts(self.service.as_ref(), request, digest, encoding)
        };
        let unknown: Result<Vec<_>, _> = unknown.into_iter().map(plan_request).collect();
        let batch = PlannedBatch::from_requests(
            &context.state.base,
            unknown.map_err(|error| error.to_string())?,
            0,
        );
        let mut unknown = (0..).map(|index| (batch.share_request(index), Origin::Block));
        let (mut requests, origins): (Vec<_>, _) =
            found.into_iter().filter_map(|found| found.or_else(|| unknown.next())).unzip();
        SharedRequest::detach_short_runs(&mut requests);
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
        Ok((planned, origins))
    }

    /// Returns for each of the `entries` of `block` the admitted request that has its source and its bytes.
    fn find_copies(
        &self,
        block: &DecodedBlock,
        entries: &[BlockEntry],
    ) -> Vec<Option<(SharedRequest, Origin)>> {
        let mut numbers = self.arrivals.find_by_sources(entries.iter().map(BlockEntry::get_source));
        let mut found = Vec::with_capacity(entries.len());
        for group in entries.chunks(GROUP_LENGTH) {
            let find_candidate = |(entry, number): (&BlockEntry, Option<ArrivalNumber>)| {
                let arrival = number.and_then(|number| {
                    Some((&self.arrivals.get(number)?.request, Origin::Arrival(number)))
                });
                arrival.or_else(|| {
                    Some((&self.pool.find_by_source(entry.get_source()?)?.request, Origin::Pool))
                })
            };
            let candidates: Group<_> = group.iter().zip(&mut numbers).map(find_candidate).collect();
            candidates
                .iter()
                .flatten()
                .for_each(|(request, _)| prefetch::<PlannedRequest>(request));
            candidates.iter().flatten().for_each(|(request, _)| request.prefetch_contents());
            for entry in group {
                if let BlockEntry::Copied(range, _) = entry {
                    prefetch(&block.payload[range.clone()]);
                }
            }
            found.extend(group.iter().zip(candidates).map(|(entry, candidate)| {
                let ((request, origin), BlockEntry::Copied(range, _)) = (candidate?, entry) else {
                    return None;
                };
                (request.encoding == block.payload[range.clone()])
                    .then(|| (request.clone(), origin))
            }));
        }
        found
    }
}
