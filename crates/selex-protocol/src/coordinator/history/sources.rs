//! Chooses the peer from which to fetch, one request at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{LocalTime, ReplicaId, ReplicaSet};

pub(super) const INVENTORY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default)]
struct Source {
    requested_at: LocalTime,
    /// The peer gets no request before this time.
    ready_at: LocalTime,
    /// The peer with the lowest value is next.
    turn_at: LocalTime,
}

/// Gives each peer an equal share of the time, so that f slow ones cost at most a third of the rate.
pub(super) struct SourceSelector {
    peer_count: u32,
    sources: BTreeMap<ReplicaId, Source>,
    /// Peers whose response is accepted, also after its timeout, so that a slow link makes progress.
    requested: ReplicaSet,
    awaited: Option<ReplicaId>,
}

impl SourceSelector {
    pub fn new(peers: ReplicaSet) -> Self {
        let peer_count = peers.len() as u32;
        Self { peer_count, sources: BTreeMap::new(), requested: ReplicaSet::EMPTY, awaited: None }
    }

    /// Returns the one of `candidates` to send a request to now, if any.
    pub fn select_source(&mut self, candidates: ReplicaSet, now: LocalTime) -> Option<ReplicaId> {
        let get_source = |peer| self.sources.get(&peer).copied().unwrap_or_default();
        if self.awaited.is_some_and(|peer| now < get_source(peer).requested_at + PROGRESS_TIMEOUT) {
            return None;
        }
        let peer = candidates.iter().min_by_key(|&peer| get_source(peer).turn_at);
        let peer = peer.filter(|&peer| get_source(peer).ready_at <= now)?;
        // The request counts as failed until `record_success`. A retry waits for a new inventory.
        let (ready_at, turn_at) =
            (now + INVENTORY_INTERVAL, now + PROGRESS_TIMEOUT * self.peer_count);
        self.sources.insert(peer, Source { requested_at: now, ready_at, turn_at });
        self.requested.insert(peer);
        self.awaited = Some(peer);
        Some(peer)
    }

    /// Returns whether `sender` had a request to answer.
    pub fn accept_response(&mut self, sender: ReplicaId) -> bool {
        let was_requested = self.requested.contains(sender);
        self.requested.remove(sender);
        self.awaited.take_if(|peer| *peer == sender);
        was_requested
    }

    /// Records that the response of `sender` was valid, and took `read_cost` of that peer's rate
    /// limit. Returns the time since the request.
    pub fn record_success(
        &mut self,
        sender: ReplicaId,
        read_cost: Duration,
        now: LocalTime,
    ) -> Duration {
        let source = self.sources.entry(sender).or_default();
        let elapsed = now.duration_since(source.requested_at);
        source.ready_at = source.requested_at + read_cost;
        source.turn_at = source.ready_at.max(source.requested_at + elapsed * self.peer_count);
        elapsed
    }
}
