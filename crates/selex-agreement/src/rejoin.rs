//! The restart rule.
//!
//! A replica cannot tell a current disk from an old or an empty one, so after every start it may
//! have cast votes that it has forgotten. It probes its peers until it holds certificates for the
//! views that 2f of them report. If those are truthful, a forgotten vote is at most in the first view
//! of the next term or within the lookahead from there, because any later vote needs a quorum in that
//! term. The replica votes again after a finalization at or past the last of those views.
//!
//! If nothing is finalized for the rejoin timeout, the quorum needs this replica, and it votes on
//! the basis of its disk.
//!
//! The rule is a second line of defense: a replica whose disk is not current counts among the f faulty.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use selex_types::{Quorums, ReplicaId, ReplicaSet};

use crate::engine::{VIEW_LOOKAHEAD, get_next_term_start};
use crate::wire::Position;

/// How often a replica asks its peers while it does not know their views, or their clocks.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(50);

pub enum Rejoin {
    Probing { nonce: u64, answers: BTreeMap<ReplicaId, Position>, next_probe_at: Instant },
    Abstaining { until: Position, finalized: Position, deadline: Instant },
    Complete,
}

impl Rejoin {
    pub fn new(nonce: u64, now: Instant) -> Self {
        Self::Probing { nonce, answers: BTreeMap::new(), next_probe_at: now }
    }

    pub fn handle_answer(&mut self, sender: ReplicaId, answered_nonce: u64, position: Position) {
        if let Self::Probing { nonce, answers, .. } = self
            && *nonce == answered_nonce
        {
            // A peer's view may rest on its own unsynced vote. If a restart loses that, the view
            // never gets a certificate, and the peer answers with a lower one.
            let lowest = answers.entry(sender).or_insert(position);
            *lowest = position.min(*lowest);
        }
    }

    /// Returns the peers to probe now, and the nonce.
    pub fn poll_probe(&mut self, peers: ReplicaSet, now: Instant) -> Option<(ReplicaSet, u64)> {
        let Self::Probing { nonce, next_probe_at, .. } = self else { return None };
        (now >= *next_probe_at).then(|| {
            *next_probe_at = now + PROBE_INTERVAL;
            (peers, *nonce)
        })
    }

    /// `observed` and `latest_finalized` come from verified certificates.
    pub fn update_state(
        &mut self,
        quorums: Quorums,
        observed: Position,
        latest_finalized: Position,
        timeout: Duration,
        now: Instant,
    ) {
        match self {
            Self::Probing { answers, .. } => {
                let confirmed_count = answers.values().filter(|&&view| view <= observed).count();
                if confirmed_count + 1 >= quorums.strong() {
                    let until = Position {
                        view: get_next_term_start(observed.view) + VIEW_LOOKAHEAD,
                        ..observed
                    };
                    let deadline = now + timeout;
                    *self = Self::Abstaining { until, finalized: latest_finalized, deadline };
                }
            }
            Self::Abstaining { until, finalized, deadline } => {
                if latest_finalized > *finalized && latest_finalized.view > 0 {
                    (*finalized, *deadline) = (latest_finalized, now + timeout);
                }
                if *finalized >= *until || now >= *deadline {
                    *self = Self::Complete;
                }
            }
            Self::Complete => {}
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self, Self::Complete)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match *self {
            Self::Probing { next_probe_at, .. } => Some(next_probe_at),
            Self::Abstaining { deadline, .. } => Some(deadline),
            Self::Complete => None,
        }
    }
}
