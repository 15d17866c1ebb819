//! Tests whether a replica that is demoted for a proven fault still lies.
//!
//! A demoted replica executes and serves nothing, so it would give no further proof, and be restored
//! after each backoff. The answers to a probe are verified like any others, and a wrong one renews
//! the proof (journal/probing-demoted-replicas.md).

use std::time::Duration;

use selex_types::{
    BucketId, FaultKind, LocalTime, PeerMessage, ReplicaId, ReplicaSet, Sequence, WorkerAddress,
    WorkerCommand, find_bucket_owner,
};

use crate::coordinator::{Context, Outbox, RequestLog};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Each of a replica's workers is probed about once in this many intervals.
const INTERVALS_PER_WORKER: usize = 4;

#[derive(Default)]
pub(crate) struct Prober {
    next_probe_at: LocalTime,
    /// Selects the next bucket.
    visited_bucket_count: usize,
}

impl Prober {
    pub fn handle_tick(&mut self, context: &Context, outbox: &mut Outbox, log: &RequestLog) {
        if context.now < self.next_probe_at {
            return;
        }
        self.next_probe_at = context.now + PROBE_INTERVAL;
        for peer in context.get_peer_ids().iter() {
            let demotion = context.state.control.replicas[peer.index()].demotion;
            if !matches!(demotion, Some(FaultKind::WrongOutcome | FaultKind::WrongBytes)) {
                continue;
            }
            // The peer probably trusts this request's outcome, and no checkpoint covers it yet.
            let sequence = Sequence(context.state.position.sequence.0 - log.len() as u64 / 2);
            if log.get(sequence).is_some() {
                outbox.send_to_peer(peer, PeerMessage::ReceiptQuery(vec![sequence]));
            }
            for _ in 0..context.peers.get_workers(peer).len().div_ceil(INTERVALS_PER_WORKER) {
                self.probe_next_bucket(context, outbox, peer);
            }
        }
    }

    /// Has a worker fetch an object from the next bucket that `peer` stores.
    fn probe_next_bucket(&mut self, context: &Context, outbox: &mut Outbox, peer: ReplicaId) {
        let placement = &context.state.placement;
        let bucket_count = usize::from(placement.bucket_count());
        for _ in 0..bucket_count {
            self.visited_bucket_count += 1;
            let bucket = BucketId((self.visited_bucket_count % bucket_count) as u16);
            if placement.get_maintainers(bucket, ReplicaSet::EMPTY).contains(peer)
                && let Some(entry) = context.state.base.iter_bucket(bucket).next()
                && let Some(worker) =
                    find_bucket_owner(peer, bucket, context.peers.get_workers(peer))
                && let Some(own_worker) = context.workers.get_owner(bucket)
            {
                let source = WorkerAddress { replica: peer, worker };
                return outbox.send_to_worker(own_worker, WorkerCommand::Probe { source, entry });
            }
        }
    }
}
