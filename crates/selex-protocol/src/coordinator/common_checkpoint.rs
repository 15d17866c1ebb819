//! Finds a stable checkpoint that the voters have too. Each replica saves one at its own time, and
//! checks a block's full table nodes against its own (journal/bugs/quota-1-hints-ahead-of-the-voters.md).

use std::sync::Arc;

use selex_types::timing::GRACE_PERIOD;
use selex_types::{LocalTime, Snapshot};

use super::Context;

#[derive(Default)]
pub(super) struct CommonCheckpoint {
    common: Option<Arc<Snapshot>>,
    /// A newer stable checkpoint, and the end of its wait.
    candidate: Option<(Arc<Snapshot>, LocalTime)>,
}

impl CommonCheckpoint {
    pub fn get_snapshot(&self) -> Option<Arc<Snapshot>> {
        self.common.clone()
    }

    pub fn handle_tick(&mut self, context: &Context) {
        let stable = &context.state.base;
        if self.common.as_ref().is_some_and(|common| Arc::ptr_eq(common, stable)) {
            return;
        }
        // Without a deadline, a faulty peer could keep tables from growing.
        let deadline = context.now + GRACE_PERIOD + context.quorum_delay;
        let (candidate, deadline) = self.candidate.take().unwrap_or((stable.clone(), deadline));
        if context.now < deadline
            && context.peers.is_any_stable_below(candidate.position().height, context.now)
        {
            self.candidate = Some((candidate, deadline));
        } else {
            self.common = Some(candidate);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selex_types::{Digest, Heartbeat, Height, Position, ReplicaId};

    use super::*;
    use crate::coordinator::testing::create_context;

    /// Each second has one more stable checkpoint, and a heartbeat with the next of `peer_heights`.
    fn list_common_heights<const N: usize>(peer_heights: [Option<u64>; N]) -> [Option<u64>; N] {
        let (mut context, mut checkpoint) = (create_context(1), CommonCheckpoint::default());
        peer_heights.map(|peer_height| {
            context.now = context.now + Duration::from_secs(1);
            let base = &context.state.base;
            let position = Position { height: base.position().height.next(), ..base.position() };
            let stable =
                base.create_successor(position, Digest::ZERO, base.control().clone(), [], []);
            context.state.base = Arc::new(stable);
            if let Some(stable_height) = peer_height.map(Height) {
                let heartbeat = Heartbeat { stable_height, ..Heartbeat::default() };
                context.peers.set_heartbeat(ReplicaId(1), heartbeat, context.now);
            }
            checkpoint.handle_tick(&context);
            checkpoint.get_snapshot().map(|common| common.position().height.0)
        })
    }

    #[test]
    fn checkpoint_is_common_once_all_running_peers_have_it() {
        assert_eq!(list_common_heights([None; 2]), [Some(1), Some(2)]);
        assert_eq!(list_common_heights([0, 1, 2, 3].map(Some)), [None, Some(1), Some(1), Some(3)]);
    }

    #[test]
    fn false_stable_height_delays_a_common_checkpoint_only_by_the_timeout() {
        let expected = [None, None, Some(1), Some(1), Some(1), Some(4)];
        assert_eq!(list_common_heights([Some(0); 6]), expected);
    }
}
