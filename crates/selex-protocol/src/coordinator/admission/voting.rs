//! Which blocks a replica votes for.
//!
//! A voter allows several times a correct proposer's limits, which bounds the harm of a faulty one.
//! It uses declared costs, since measured ones differ between replicas.

use std::sync::Arc;

use selex_types::limits::MAX_REQUEST_COST_US;
use selex_types::{Block, Command, Digest, Revision, Sequence};

use super::chains::Chains;
use super::planning::{DecodedBlock, PlannedBlock};
use super::requests::find_new_request_client;
use super::{Admission, PlannedRequest, UnverifiedRequest};
use crate::RandomHashMap;
use crate::coordinator::{BlockVerdict, Context, RequestLog};

const WINDOW_TOLERANCE: u32 = 8;
/// The longest chain of dependent requests in a valid block.
const MAX_BLOCK_CHAIN_US: u64 = 1_000_000;
/// A block may have this many bytes of requests that would get no sequence number, which no other
/// limit counts. A correct proposer includes some after a revocation.
const MAX_INEFFECTIVE_BYTES: usize = 96 << 10;

impl Admission {
    /// Decides whether to vote for `block`, which follows `ancestors`.
    pub fn check_block(
        &mut self,
        context: &Context,
        log: &RequestLog,
        block: &DecodedBlock,
        ancestors: &[Block],
    ) -> BlockVerdict {
        let planned = self.plan_decoded_block(context, block);
        let planned = match planned.and_then(|planned| validate_block(context, planned)) {
            Ok(planned) => planned,
            Err(reason) => return BlockVerdict::Invalid(reason),
        };
        if !planned.requests.iter().all(|request| context.is_logic_version_supported(request)) {
            return BlockVerdict::Abstain;
        }
        // Without state, the replica has no backlog of its own, and the other voters bound the block.
        if context.has_state && !planned.requests.is_empty() {
            let ancestors = self.plan_ancestors(context, ancestors);
            let is_urgent =
                planned.requests.iter().all(|request| is_administration(context, request));
            if self.is_padded(context, &planned, &ancestors)
                || !(is_urgent || self.has_capacity_for(context, log, &planned, &ancestors))
            {
                return BlockVerdict::Abstain;
            }
        }
        let unverified = (planned.requests.iter())
            .filter(|planned| self.pool.find_attempt(planned.digest, &planned.request).is_none());
        BlockVerdict::Valid { unverified: unverified.cloned().map(UnverifiedRequest).collect() }
    }

    fn is_padded(
        &self,
        context: &Context,
        block: &PlannedBlock,
        ancestors: &[Arc<PlannedBlock>],
    ) -> bool {
        let get_bytes = |request: &Arc<PlannedRequest>| request.byte_count;
        if block.requests.iter().map(get_bytes).sum::<usize>() <= MAX_INEFFECTIVE_BYTES {
            return false;
        }
        let earlier = ancestors.iter().flat_map(|ancestor| &ancestor.requests);
        let mut seen: RandomHashMap<Digest, ()> =
            earlier.map(|request| (request.digest, ())).collect();
        let ineffective = block.requests.iter().filter(|request| {
            seen.insert(request.digest, ()).is_some()
                || (self.pool.find_attempt(request.digest, &request.request).is_none()
                    && find_new_request_client(context, &self.recent_reads, request).is_err())
        });
        ineffective.map(get_bytes).sum::<usize>() > MAX_INEFFECTIVE_BYTES
    }

    fn has_capacity_for(
        &self,
        context: &Context,
        log: &RequestLog,
        block: &PlannedBlock,
        ancestors: &[Arc<PlannedBlock>],
    ) -> bool {
        let limit = WINDOW_TOLERANCE * self.get_nominal_window(context);
        let slack_us = 2 * u64::from(MAX_REQUEST_COST_US);
        let earlier = ancestors.iter().flat_map(|ancestor| &ancestor.requests);
        let unapplied = earlier.clone().chain(&block.requests);
        let cost_us: u64 = unapplied.clone().map(|request| request.get_charged_cost_us()).sum();
        if log.uncertified_cost_us + cost_us > self.costs.compute_capacity_us(limit) + slack_us
            || context.checkpoint_backlog >= 2.0
        {
            return false;
        }
        // Few uncertified requests precede the blocks' own, so a vote takes time in proportion to its
        // block, and not to the backlog.
        let accesses = unapplied.flat_map(|request| &request.plan.accesses);
        let inputs = accesses.filter_map(|access| context.state.find_recent_version(access.object));
        let oldest_open = log.find_oldest_open().unwrap_or(Sequence(u64::MAX));
        let is_uncertified = |version| version >= oldest_open && !log[version].tally.is_certified();
        let producers = log.find_producers(inputs, is_uncertified);
        let mut chains = Chains::default();
        extend_chains(&mut chains, producers.iter().map(|&producer| &log[producer].request));
        extend_chains(&mut chains, earlier);
        extend_chains(&mut chains, block.requests.iter()) <= limit.as_micros() as u64 + slack_us
    }
}

/// Applies the rules on which all correct replicas agree. They do not apply to final blocks, some of
/// which release 0.1 has ordered.
fn validate_block(
    context: &Context,
    block: Arc<PlannedBlock>,
) -> Result<Arc<PlannedBlock>, String> {
    let limit = context.quorums.replica_count;
    for (name, count) in [
        ("load corrections", block.load_corrections_us.len()),
        ("start nonces", block.start_nonces.len()),
    ] {
        if count > limit {
            return Err(format!("the block has {count} {name}; the limit is {limit}"));
        }
    }
    if block.requests.iter().any(|planned| planned.request.body.get_revision() != Revision::CURRENT)
    {
        return Err("a request has the format of an earlier release".into());
    }
    let chain_us = extend_chains(&mut Chains::default(), block.requests.iter());
    if chain_us > MAX_BLOCK_CHAIN_US {
        return Err(format!(
            "dependent requests take {chain_us} µs; the limit is {MAX_BLOCK_CHAIN_US}"
        ));
    }
    Ok(block)
}

/// Appends `requests`, and returns when the last of them finishes.
fn extend_chains<'a>(
    chains: &mut Chains,
    requests: impl Iterator<Item = &'a Arc<PlannedRequest>>,
) -> u64 {
    let finishes =
        requests.map(|request| chains.add_request(&request.plan, request.get_charged_cost_us()));
    finishes.max().unwrap_or(0)
}

/// Returns whether `request` is a command with an administrator's key, which no overload delays.
pub(super) fn is_administration(context: &Context, request: &PlannedRequest) -> bool {
    let body = &request.request.body;
    matches!(body.command, Command::Admin(_))
        && context.state.registry.get_administrator_keys().contains(&body.key)
}
