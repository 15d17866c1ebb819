//! Collects the requests of a proposal, and derives its bytes and hints from them.
//!
//! A long block's requests do not fit into the CPU cache, so it handles each group directly after the
//! proposer has visited it.

use std::sync::Arc;

use selex_types::{EncodedValue, ObjectId, SelectionHints, append_encoded};

use super::PlannedRequest;
use super::chains::Chains;
use super::voting::MAX_BLOCK_CHAIN_US;
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::GROUP_LENGTH;

#[derive(Default)]
pub(super) struct BlockBuilder {
    pub requests: Vec<Arc<PlannedRequest>>,
    /// The sum of their charged costs.
    pub cost_us: u64,
    /// The encodings of the handled requests, and the length of each.
    bytes: Vec<u8>,
    lengths: Vec<usize>,
    size_classes: Vec<u8>,
    full_nodes: Vec<ObjectId>,
    chain_segments: Vec<u8>,
    /// Those of the first `chained_count` requests.
    chains: Chains,
    chained_count: usize,
}

impl BlockBuilder {
    /// Appends `request`, unless its chain would make the block invalid, which ends the block.
    pub fn try_push_request(&mut self, context: &Context, request: &Arc<PlannedRequest>) -> bool {
        // This limit does not follow a chain's speed, since all voters must agree on it. No chain costs
        // more than the whole block.
        let cost_us = request.get_charged_cost_us();
        if self.cost_us + cost_us > MAX_BLOCK_CHAIN_US {
            for earlier in &self.requests[self.chained_count..] {
                self.chains.add_request(&earlier.plan, earlier.get_charged_cost_us());
            }
            self.chained_count = self.requests.len() + 1;
            if self.chains.add_request(&request.plan, cost_us).0 > MAX_BLOCK_CHAIN_US {
                return false;
            }
        }
        if self.requests.len() == self.lengths.len() + GROUP_LENGTH {
            self.handle_group(context);
        }
        request.prefetch_payload();
        self.cost_us += cost_us;
        self.requests.push(request.clone());
        true
    }

    /// Sets the entry of [`SelectionHints::chain_segments`] for the last request.
    pub fn push_segment(&mut self, segment: u8) {
        self.chain_segments.push(segment);
    }

    fn handle_group(&mut self, context: &Context) {
        let (state, group) = (&context.state, &self.requests[self.lengths.len()..]);
        self.size_classes.extend(state.list_size_classes(group));
        let common_checkpoint = context.conditions.common_checkpoint.as_deref();
        self.full_nodes.extend(state.list_full_nodes(group, common_checkpoint));
        for planned in group {
            let start = self.bytes.len();
            append_encoded(&mut self.bytes, &planned.request);
            self.lengths.push(self.bytes.len() - start);
        }
    }

    /// Returns the encodings of the requests, and the hints for them.
    pub fn finish_block(
        &mut self,
        context: &Context,
        load_corrections_us: &[i32],
    ) -> (Vec<EncodedValue<'_>>, SelectionHints) {
        if self.requests.is_empty() {
            let thread_count = context.state.needs_running_time().into();
            return (Vec::new(), SelectionHints { thread_count, ..SelectionHints::default() });
        }
        self.handle_group(context);
        self.full_nodes.sort_unstable();
        self.full_nodes.dedup();
        while self.chain_segments.pop_if(|segment| *segment == 0).is_some() {}
        let hints = SelectionHints {
            load_corrections_us: load_corrections_us.to_vec(),
            thread_count: context.conditions.median_thread_count.min(u16::MAX.into()) as u16,
            size_classes: std::mem::take(&mut self.size_classes).into(),
            full_nodes: std::mem::take(&mut self.full_nodes),
            chain_segments: std::mem::take(&mut self.chain_segments).into(),
        };
        let mut bytes = self.bytes.as_slice();
        let encodings = self.lengths.iter().filter_map(|&length| bytes.split_off(..length));
        (encodings.map(EncodedValue).collect(), hints)
    }
}
