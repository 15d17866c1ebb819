//! Which blocks a replica votes for.
//!
//! A voter allows several times a correct proposer's limits, which bounds the harm of a faulty one.
//! It uses declared costs, since measured ones differ between replicas.

use std::sync::Arc;

use selex_types::limits::{MAX_ACCESS_COUNT, MAX_REQUEST_COST_US};
use selex_types::{AbortVote, Block, Command, Revision};

use super::chains::Chains;
use super::planning::{BlockLoad, Origin, PlannedBlock};
use super::shedding::is_history_limited;
use super::{Admission, DecodedBlock, PlannedRequest, SharedRequest, UnverifiedRequest};
use crate::coordinator::BlockVerdict;
use crate::coordinator::ordering::Context;

const WINDOW_TOLERANCE: u32 = 8;
/// The longest chain of dependent requests in a valid block.
pub(super) const MAX_BLOCK_CHAIN_US: u64 = 1_000_000;
/// A block may have this many bytes of requests that would get no sequence number, which no other
/// limit counts. A correct proposer includes some after a revocation.
const MAX_INEFFECTIVE_BYTES: usize = 96 << 10;

impl Admission {
    /// Decides whether to vote for `block`, which follows `ancestors`. A valid one becomes the last
    /// unapplied block.
    pub fn check_block(
        &mut self,
        context: &Context,
        block: &DecodedBlock,
        ancestors: &[Block],
    ) -> BlockVerdict {
        let planned = self.plan_block(context, block);
        let (planned, origins) = match planned
            .and_then(|planned| validate_block(context, &planned.0).map(|()| planned))
        {
            Ok(planned) => planned,
            Err(reason) => return BlockVerdict::Invalid(reason),
        };
        let is_acceptable = |request: &SharedRequest| {
            context.is_logic_version_supported(request)
                && !is_history_limited(context, &context.conditions.history.enforced, request)
        };
        if !planned.requests.iter().all(is_acceptable) {
            return BlockVerdict::Abstain;
        }
        self.follow_ancestors(context, ancestors);
        let BlockLoad { chain_us, ineffective_bytes, has_replay } =
            self.add_to_backlog(context, &planned, &origins);
        let is_urgent = planned.requests.iter().all(|request| is_administration(context, request));
        // The proposer's stable checkpoint may be newer than this replica's.
        let is_nearly_full = |&node| {
            context.state.is_node_nearly_full(node) || self.backlog.tables.is_certified_full(node)
        };
        let is_within_limits = ineffective_bytes <= MAX_INEFFECTIVE_BYTES
            && !has_replay
            && planned.hints.full_nodes.iter().all(is_nearly_full)
            && (is_urgent || self.is_backlog_within_limit(context, chain_us));
        // Without state, the replica has no backlog of its own, and the other voters bound the block.
        if context.has_state && !is_within_limits {
            self.remove_from_backlog(planned.requests.iter());
            return BlockVerdict::Abstain;
        }
        let unverified =
            planned.requests.iter().zip(origins).filter(|(_, origin)| *origin == Origin::Block);
        let copy_request = |(request, _): (&SharedRequest, _)| {
            UnverifiedRequest(Box::new(PlannedRequest::clone(request)))
        };
        let unverified = unverified.map(copy_request).collect();
        self.unapplied_blocks.push_back(Arc::new(planned));
        BlockVerdict::Valid { unverified }
    }

    /// Returns the declared cost of the backlog at which a proposer stops, however fast the cluster
    /// is. It is half of the voters' limit, since their measurements of the window differ.
    pub(super) fn get_max_proposed_cost_us(&self, context: &Context) -> u64 {
        self.costs.compute_capacity_us(WINDOW_TOLERANCE / 2 * self.get_nominal_window(context))
    }

    /// `chain_us` is the cost of the longest chain that ends in the block.
    fn is_backlog_within_limit(&self, context: &Context, chain_us: u64) -> bool {
        let limit = WINDOW_TOLERANCE * self.get_nominal_window(context);
        let slack_us = 2 * u64::from(MAX_REQUEST_COST_US);
        self.backlog.get_cost_us() <= self.costs.compute_capacity_us(limit) + slack_us
            && chain_us <= limit.as_micros() as u64 + slack_us
            && context.conditions.checkpoint_backlog < 2.0
    }
}

/// Applies the rules on which all correct replicas agree. They do not apply to final blocks, some of
/// which release 0.1 has ordered.
fn validate_block(context: &Context, block: &PlannedBlock) -> Result<(), String> {
    let (replica_count, request_count) = (context.quorums.replica_count, block.requests.len());
    for (name, count, limit) in [
        ("load corrections", block.hints.load_corrections_us.len(), replica_count),
        ("size classes", block.hints.size_classes.len(), request_count * MAX_ACCESS_COUNT),
        ("chain segments", block.hints.chain_segments.len(), request_count),
        ("start nonces", block.start_nonces.len(), replica_count),
        ("abort votes", block.abort_votes.len(), replica_count * AbortVote::MAX_COUNT_PER_VOTER),
    ] {
        if count > limit {
            return Err(format!("the block has {count} {name}; the limit is {limit}"));
        }
    }
    if !block.abort_votes.iter().all(|vote| vote.body.is_within_limits()) {
        return Err("an abort vote of the block has more statements than its limit".into());
    }
    if !block.hints.full_nodes.is_sorted_by(|left, right| left < right) {
        return Err("the block's full table nodes are not in ascending order".into());
    }
    if block.requests.iter().any(|planned| planned.request.body.get_revision() != Revision::CURRENT)
    {
        return Err("a request has the format of an earlier release".into());
    }
    // No chain costs more than the whole block.
    if block.cost_us <= MAX_BLOCK_CHAIN_US {
        return Ok(());
    }
    let mut chains = Chains::default();
    let add_request = |request: &SharedRequest| {
        chains.add_request(request.get_declared_plan(), request.get_charged_cost_us()).0
    };
    let chain_us = block.requests.iter().map(add_request).max().unwrap_or(0);
    if chain_us > MAX_BLOCK_CHAIN_US {
        return Err(format!(
            "dependent requests take {chain_us} µs; the limit is {MAX_BLOCK_CHAIN_US}"
        ));
    }
    Ok(())
}

/// Returns whether `request` is a command with an administrator's key, which no overload delays.
pub(super) fn is_administration(context: &Context, request: &PlannedRequest) -> bool {
    let body = &request.request.body;
    matches!(body.command, Command::Admin(_) | Command::Barrier)
        && context.state.registry.get_administrator_keys().contains(&body.key)
}
