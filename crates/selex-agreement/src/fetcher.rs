//! Fetching absent blocks from peers, and answering their requests.
//!
//! Each request goes to the next peer in rotation, so no peer can slow a catch-up by more than its
//! share. A block is identified by its digest, so a response needs no trust.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{Digest, ReplicaId, ReplicaSet};

use crate::block::BlockBody;
use crate::block_store::BlockStore;

/// A block and its ancestors, `block_count` in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub digest: Digest,
    pub block_count: u64,
}

#[derive(Default)]
pub struct Fetcher {
    requests: BTreeMap<Digest, Request>,
    last_peer: ReplicaId,
    /// Peers that let a request time out during the current catch-up.
    unresponsive: ReplicaSet,
}

struct Request {
    /// The peer whose response is outstanding.
    peer: Option<ReplicaId>,
    asked: ReplicaSet,
    deadline: Instant,
    /// Every peer was asked at least once, and none supplied the block.
    is_exhausted: bool,
}

impl Fetcher {
    /// Makes `fetches` the set of needed blocks, and returns the requests to send.
    /// The peers in `suspects` are asked last.
    pub fn update_requests(
        &mut self,
        fetches: &[Fetch],
        peers: ReplicaSet,
        suspects: ReplicaSet,
        timeout: Duration,
        now: Instant,
    ) -> Vec<(ReplicaId, Fetch)> {
        self.requests.retain(|&digest, _| fetches.iter().any(|fetch| fetch.digest == digest));
        if self.requests.is_empty() && fetches.is_empty() {
            self.unresponsive = ReplicaSet::EMPTY;
        }
        let mut outputs = Vec::new();
        for &fetch in fetches {
            // A single block is probably still on its way from the leader.
            let deadline = if fetch.block_count == 1 { now + timeout / 16 } else { now };
            let new =
                Request { peer: None, asked: ReplicaSet::EMPTY, deadline, is_exhausted: false };
            let request = self.requests.entry(fetch.digest).or_insert(new);
            if now < request.deadline {
                continue;
            }
            if let Some(peer) = request.peer {
                self.unresponsive.insert(peer);
            }
            let remaining = peers.difference(request.asked);
            let preferred = remaining.difference(suspects.union(self.unresponsive));
            let choices = if preferred.is_empty() { remaining } else { preferred };
            request.peer =
                choices.iter().find(|&peer| peer > self.last_peer).or(choices.iter().next());
            request.deadline = now + timeout;
            if let Some(peer) = request.peer {
                self.last_peer = peer;
                request.asked.insert(peer);
                outputs.push((peer, fetch));
            } else {
                (request.asked, request.is_exhausted) = (ReplicaSet::EMPTY, true);
            }
        }
        outputs
    }

    /// Lets the next peer be asked at once, if the response leaves the block absent.
    pub fn handle_response(&mut self, sender: ReplicaId, digest: Digest, now: Instant) {
        if let Some(request) = self.requests.get_mut(&digest)
            && request.peer == Some(sender)
        {
            (request.peer, request.deadline) = (None, now);
        }
    }

    pub fn is_exhausted(&self, digest: Digest) -> bool {
        self.requests.get(&digest).is_some_and(|request| request.is_exhausted)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.requests.values().map(|request| request.deadline).min()
    }
}

/// Returns the blocks that answer `fetch`, up to the first that reaches `SYNC_CHUNK_BYTES`.
pub fn collect_response(store: &BlockStore, fetch: Fetch) -> Vec<BlockBody> {
    let mut blocks = Vec::new();
    let mut byte_count = 0;
    for (_, block) in store.iterate_ancestry(fetch.digest) {
        if blocks.len() as u64 >= fetch.block_count || byte_count >= SYNC_CHUNK_BYTES {
            break;
        }
        byte_count += block.get_memory_bytes();
        blocks.push(block.clone());
    }
    blocks
}
