//! Moves checkpoints between the checkpointer, the replicator and state sync.

use selex_types::{ClientTable, PersistJobId, ReplicaId, StableCheckpoint, SyncResponse, WorkerId};

use crate::PeerError;
use crate::coordinator::exchange::TrackingEvent;
use crate::coordinator::job::{Changes, Output, PreparedCheckpoint};
use crate::coordinator::{Action, Job, JobOutput, TrackedState, TrackingHalf};

impl TrackingHalf {
    pub(crate) fn advance_checkpoints(&mut self) {
        let Self { context, outbox, checkpointer, replicator, tracker, .. } = self;
        let log = tracker.get_log();
        checkpointer.build_next_snapshot(outbox, log);
        for (height, claims) in
            replicator.advance_flushes(context, outbox, log, checkpointer.get_pending())
        {
            checkpointer.set_claims(height, claims);
        }
        checkpointer.send_due_votes(context, outbox, self.history.get_synced_sequence());
        let certified = checkpointer.take_certified(context);
        context.checkpoint_backlog =
            replicator.compute_backlog(context, log, checkpointer.sum_session_bytes());
        if let Some(header) = certified {
            self.history.set_certified(header);
        }
        self.save_next_checkpoint();
    }

    pub(crate) fn advance_transfer(&mut self) {
        let local = self.checkpointer.get_latest_snapshot();
        self.state_sync.advance_transfer(&self.context, &mut self.outbox, local);
    }

    pub(crate) fn queue_repairs(&mut self) {
        self.route_events();
        self.replicator.queue_repairs(&self.context, self.detector.find_refilling(&self.context));
    }

    pub(crate) fn handle_job_output(&mut self, output: JobOutput) {
        let Self { context, outbox, checkpointer, replicator, .. } = self;
        match output.0 {
            Output::Extended(interval) => {
                let chunks = checkpointer.return_interval(*interval);
                if !chunks.is_empty() {
                    self.history.append_chunks(outbox, chunks);
                }
                checkpointer.build_next_snapshot(outbox, self.tracker.get_log());
            }
            Output::Built(built, history) => {
                if let Some(checkpoint) = checkpointer.add_snapshot(context, outbox, built) {
                    self.history.charge_interval(&history, &checkpoint.snapshot);
                    self.history.append_chunks(outbox, history.chunks);
                    replicator.start_flush(context, checkpoint);
                    self.advance_checkpoints();
                }
            }
            Output::Prepared(prepared) => checkpointer.write_checkpoint(outbox, prepared),
            Output::Assembled(Ok(fetched)) => {
                self.state_sync.finish_assembly(fetched);
                self.save_next_checkpoint();
            }
            Output::Assembled(Err(reason)) => {
                outbox
                    .push(Action::Halt(format!("cannot install the peers' checkpoint: {reason}")));
            }
            Output::HistoryFetched(fetched) => {
                self.history.handle_fetched(outbox, fetched, context.now)
            }
            Output::Dropped => {}
        }
    }

    pub(crate) fn handle_checkpoint_saved(&mut self) {
        let PreparedCheckpoint { checkpoint, changes, client_tables } =
            self.checkpointer.finish_save();
        // Installing a checkpoint that this replica has built would discard every outcome after it.
        let built_height = self.checkpointer.get_latest_snapshot().position().height;
        match client_tables.filter(|_| checkpoint.certificate.height > built_height) {
            None => self.stabilize_checkpoint(checkpoint, changes),
            Some(client_tables) => self.install_checkpoint(checkpoint, changes, client_tables),
        }
        self.save_next_checkpoint();
    }

    pub(super) fn handle_persisted(&mut self, worker: WorkerId, jobs: &[PersistJobId]) {
        jobs.iter().for_each(|&id| self.replicator.finish_job(self.context.now, worker, id));
        self.replicator.start_repairs(&self.context, &mut self.outbox);
        self.advance_checkpoints();
    }

    pub(super) fn handle_sync_response(
        &mut self,
        sender: ReplicaId,
        response: SyncResponse,
    ) -> Result<(), PeerError> {
        let Self { context, outbox, checkpointer, state_sync, tracker, .. } = self;
        match response {
            SyncResponse::Checkpoint { certificate, manifest } => {
                let mut pending = checkpointer.get_pending().iter();
                let is_built = pending.any(|pending| pending.snapshot.root() == certificate.root);
                if let Some(target) = state_sync.verify_checkpoint(
                    context,
                    sender,
                    certificate,
                    *manifest,
                    is_built,
                )? && let Some(target) =
                    checkpointer.merge_certificate(context, tracker.get_log(), target)
                {
                    state_sync.set_candidate(sender, target, context.now);
                }
            }
            SyncResponse::Chunk { id, bytes } => {
                state_sync.handle_chunk(context, outbox, sender, id, bytes)
            }
        }
        self.advance_transfer();
        Ok(())
    }

    fn save_next_checkpoint(&mut self) {
        if !self.checkpointer.is_saving() {
            self.checkpointer
                .save_next_checkpoint(&mut self.outbox, self.state_sync.take_fetched());
        }
    }

    /// Discards what a checkpoint that this replica built and saved makes unnecessary.
    fn stabilize_checkpoint(&mut self, checkpoint: StableCheckpoint, changes: Changes) {
        let Self { context, outbox, checkpointer, replicator, tracker, .. } = self;
        let (snapshot, position) = (checkpoint.snapshot.clone(), checkpoint.snapshot.position());
        let (previous, superseded) = checkpointer.stabilize(checkpoint);
        if let Some(votes) =
            superseded.first().filter(|first| first.get_height() == previous.certificate.height)
        {
            self.vote_reviewer.schedule_review(context, votes);
            replicator.review_holders(context, outbox, votes);
            context.maintained_sequence = replicator.compute_maintained_sequence(context, votes);
            replicator.confirm_redundancy(context, votes, self.recovery.get_start_height());
        }
        outbox.push(Action::RunJob(Job::drop_value(superseded)));
        tracker.discard_through(context, outbox, position.sequence);
        context.state.base = snapshot.clone();
        outbox.send_to_ordering(TrackingEvent::Stabilized(snapshot));
        outbox.counters.stable_checkpoint_count += 1;
        self.announce_stable_checkpoint(previous, changes);
    }

    /// Replaces the replica's state with a checkpoint from peers, which is now on disk.
    fn install_checkpoint(
        &mut self,
        checkpoint: StableCheckpoint,
        changes: Changes,
        client_tables: Vec<ClientTable>,
    ) {
        let Self { context, outbox, checkpointer, tracker, .. } = self;
        let (position, demoted) =
            (checkpoint.snapshot.position(), context.state.control.get_demoted());
        tracing::info!(height = %position.height, "installing the peers' stable checkpoint");
        tracker.reset(context, outbox, position.sequence);
        context.is_caught_up &= context.state.position.height >= position.height;
        context.state = TrackedState::new(checkpoint.snapshot.clone());
        outbox
            .send_to_ordering(TrackingEvent::Installed(checkpoint.snapshot.clone(), client_tables));
        // The ordering half counts the requests after the checkpoint as unfinished again.
        outbox.progress.finished.clear();
        self.unconfirmed_install_count += 1;
        context.has_state = true;
        checkpointer.reset(checkpoint.clone());
        outbox.counters.state_sync_count += 1;

        self.update_membership();
        self.handle_demotion_changes(demoted);
        self.announce_stable_checkpoint(checkpoint, changes);
    }

    fn announce_stable_checkpoint(&mut self, previous: StableCheckpoint, changes: Changes) {
        self.replicator.handle_new_stable_checkpoint(
            &self.context,
            &mut self.outbox,
            previous,
            changes,
        );
        self.anchor_history();
        self.state_sync.handle_progress(self.checkpointer.get_stable_height());
        self.queue_repairs();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selex_testing::IncrementService;
    use selex_types::{Now, Sequence, StoredHistory};

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn requests_that_finished_before_an_install_are_not_reported_after_it() {
        let context = create_context(1);
        let now = Now { local: context.now, block: context.block_clock };
        let service = Arc::new(IncrementService { object_bytes: 8 });
        let snapshot = context.config.create_empty_snapshot();
        let job = Job::prepare_checkpoint(StableCheckpoint::from_genesis(snapshot), Sequence(0));
        let Output::Prepared(PreparedCheckpoint { checkpoint, changes, .. }) = job.run().0 else {
            panic!("expected a prepared checkpoint");
        };
        let (stable, history) = (Some(checkpoint.clone()), StoredHistory::default());
        let mut half = TrackingHalf::new(context.config, service, stable, history, now);
        half.outbox.progress.finished.push(Sequence(1));
        half.install_checkpoint(checkpoint, changes, Vec::new());
        let events = half.drain_actions().into_iter().find_map(|action| match action {
            Action::SendToOrdering(events) => Some(events.0),
            _ => None,
        });
        assert!(matches!(events.as_deref(), Some([TrackingEvent::Installed(..)])));
    }
}
