//! Connects the history to the checkpointer and the request tracker.

use selex_types::{CheckpointHeader, HistoryWritten};

use crate::coordinator::TrackingHalf;

impl TrackingHalf {
    /// Tells the history about the stable checkpoint, from which this replica would restart.
    pub(crate) fn anchor_history(&mut self) {
        let stable = self.checkpointer.get_stable();
        self.history.set_restart_sequence(stable.snapshot.position().sequence);
        self.history.set_certified(CheckpointHeader::from_checkpoint(stable));
    }

    pub(crate) fn advance_history(&mut self) {
        self.history.append_fingerprints(self.tracker.take_fingerprints());
        self.history.handle_tick(&mut self.outbox, self.context.now);
        let (datasets, retention) = (&mut self.replicator.datasets, &self.replicator.retention);
        datasets.assign_versions(&self.context, &mut self.outbox, retention, &self.history);
        self.history.missing_datasets = datasets.list_missing_versions(&self.context);
    }

    pub(crate) fn handle_history_written(&mut self, written: HistoryWritten) {
        let previous_sequence = self.history.get_synced_sequence();
        self.history.handle_written(&mut self.outbox, written);
        if self.history.get_synced_sequence() != previous_sequence {
            self.advance_checkpoints();
        }
    }
}
