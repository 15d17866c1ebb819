//! Collects the requests of a proposal, and derives its hints from them.
//!
//! A long block's requests do not fit into the CPU cache, so it handles each group directly after the
//! proposer has visited it.

use selex_types::{BatchOffset, ObjectId, SelectionHints};

use super::SharedRequest;
use super::chains::Chains;
use super::voting::MAX_BLOCK_CHAIN_US;
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::GROUP_LENGTH;

#[derive(Default)]
pub(super) struct BlockBuilder {
    pub requests: Vec<SharedRequest>,
    /// The sum of their charged costs.
    pub cost_us: u64,
    /// The location of each in an entry replica's batch.
    sources: Vec<Option<BatchOffset>>,
    /// How many of them have their hints.
    handled_count: usize,
    size_classes: Vec<u8>,
    full_nodes: Vec<ObjectId>,
    chain_segments: Vec<u8>,
    /// Those of the first `chained_count` requests.
    chains: Chains,
    chained_count: usize,
}

impl BlockBuilder {
    /// Appends a request, unless its chain would make the block invalid, which ends the block.
    pub fn try_push_request(
        &mut self,
        context: &Context,
        request: &SharedRequest,
        source: Option<BatchOffset>,
    ) -> bool {
        // This limit does not follow a chain's speed, since all voters must agree on it. No chain costs
        // more than the whole block.
        let cost_us = request.get_charged_cost_us();
        if self.cost_us + cost_us > MAX_BLOCK_CHAIN_US {
            for earlier in &self.requests[self.chained_count..] {
                self.chains.add_request(earlier.get_declared_plan(), earlier.get_charged_cost_us());
            }
            self.chained_count = self.requests.len() + 1;
            if self.chains.add_request(request.get_declared_plan(), cost_us).0 > MAX_BLOCK_CHAIN_US
            {
                return false;
            }
        }
        if self.requests.len() == self.handled_count + GROUP_LENGTH {
            self.handle_group(context);
        }
        self.sources.push(source);
        self.cost_us += cost_us;
        self.requests.push(request.clone());
        true
    }

    /// Sets the entry of [`SelectionHints::chain_segments`] for the last request.
    pub fn push_segment(&mut self, segment: u8) {
        self.chain_segments.push(segment);
    }

    fn handle_group(&mut self, context: &Context) {
        let (state, group) = (&context.state, &self.requests[self.handled_count..]);
        self.size_classes.extend(state.list_size_classes(group));
        let common_checkpoint = context.conditions.common_checkpoint.as_deref();
        self.full_nodes.extend(state.list_full_nodes(group, common_checkpoint));
        self.handled_count = self.requests.len();
    }

    /// Returns the hints for the requests.
    pub fn take_hints(&mut self, context: &Context, load_corrections_us: &[i32]) -> SelectionHints {
        if self.requests.is_empty() {
            let thread_count = context.state.needs_running_time().into();
            return SelectionHints { thread_count, ..SelectionHints::default() };
        }
        self.handle_group(context);
        self.full_nodes.sort_unstable();
        self.full_nodes.dedup();
        while self.chain_segments.pop_if(|segment| *segment == 0).is_some() {}
        SelectionHints {
            load_corrections_us: load_corrections_us.to_vec(),
            thread_count: context.conditions.median_thread_count.min(u16::MAX.into()) as u16,
            size_classes: std::mem::take(&mut self.size_classes).into(),
            full_nodes: std::mem::take(&mut self.full_nodes),
            chain_segments: std::mem::take(&mut self.chain_segments).into(),
        }
    }

    /// Returns [`selex_types::ProposedPayload::copies`] for a payload whose requests start at `offset`.
    pub fn list_copies(&self, mut offset: usize) -> Vec<(std::ops::Range<usize>, BatchOffset)> {
        let copies = self.requests.iter().zip(&self.sources).filter_map(|(request, source)| {
            offset += request.encoding.len();
            Some((offset - request.encoding.len()..offset, (*source)?))
        });
        copies.collect()
    }
}
