//! Replaces damaged periodic checkpoints, which limit how much an archiver downloads before it verifies.
//!
//! Peers store theirs at other positions, so a replacement is a peer's first one that covers the same
//! records. If none arrives, it is this replica's latest certified checkpoint.

use std::collections::VecDeque;

use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{CheckpointHeader, LocalTime, PeerMessage, Sequence};

use crate::coordinator::Outbox;

#[derive(Default)]
pub(super) struct CheckpointReplacer {
    /// The last record of each damaged checkpoint.
    damaged: VecDeque<Sequence>,
    /// For the first of `damaged`: the end of the wait for peers, and the nearest replacement so far.
    /// A faulty peer can be the first to answer, with a distant one.
    candidate: Option<(LocalTime, Box<CheckpointHeader>)>,
}

impl CheckpointReplacer {
    pub fn add_damaged(&mut self, last: Sequence) {
        self.damaged.push_back(last);
    }

    pub fn is_complete(&self) -> bool {
        self.damaged.is_empty()
    }

    /// Returns whether `header` would be a nearer replacement than the candidate.
    pub fn is_nearer(&self, header: &CheckpointHeader) -> bool {
        let bounds = self.damaged.front().zip(self.candidate.as_ref());
        bounds
            .is_some_and(|(&last, (_, best))| (last..best.sequence()).contains(&header.sequence()))
    }

    /// Takes a verified `header` for which [`Self::is_nearer`] holds.
    pub fn set_candidate(&mut self, header: Box<CheckpointHeader>) {
        self.candidate.as_mut().expect("a replacement is running").1 = header;
    }

    /// Returns a replacement to store, once one is chosen.
    pub fn advance_replacement(
        &mut self,
        outbox: &mut Outbox,
        latest: &CheckpointHeader,
        now: LocalTime,
    ) -> Option<Box<CheckpointHeader>> {
        let last = *self.damaged.front()?;
        if self.candidate.is_none() {
            let after = Sequence(last.0.saturating_sub(1));
            outbox.broadcast(PeerMessage::PeriodicCheckpointRequest { after }, false);
            self.candidate = Some((now + PROGRESS_TIMEOUT, Box::new(latest.clone())));
        }
        let (_, header) = self
            .candidate
            .take_if(|(deadline, best)| now >= *deadline || best.sequence() == last)?;
        self.damaged.pop_front();
        Some(header)
    }
}
