//! Performs the tracking half's actions.

use std::sync::Arc;

use selex_protocol::coordinator::{Action, Input, ScrubRequest, TrackingEvents};
use selex_store::{CheckpointStore, HistoryStore, StoreError};
use selex_transport::Endpoint;
use selex_types::{
    AbortVoteState, ActivityRecorder, QueryResponse, ReplicaStatus, ServerMessage,
    StableCheckpoint, WallTime,
};
use tokio::runtime::{Builder, Handle};

use super::agreement::HandleSlot;
use super::client_table::ClientTable;
use super::events::ControlEvent;
use super::peers::PeerLinks;
use super::vote_file::VoteFile;
use super::workers::{QueuedCommand, WorkerTable};
use crate::process::{CriticalTasks, Process};
use crate::revision_file::record_revision;

pub(super) struct Outputs {
    pub peers: PeerLinks,
    pub agreement: HandleSlot,
    pub clients: ClientTable,
    pub workers: WorkerTable,
    /// A task that succeeds yields an event for the driver.
    pub tasks: CriticalTasks<ControlEvent>,
    /// Its blocking threads build and save checkpoints.
    pub job_runtime: Handle,
    pub ordering: std::sync::mpsc::Sender<TrackingEvents>,
    pub process: Process,
    pub endpoint: Endpoint,
    pub store: Arc<CheckpointStore>,
    pub history_store: Arc<HistoryStore>,
    pub scrub_requests: crossbeam_channel::Sender<ScrubRequest>,
    pub vote_file: VoteFile,
    pub data_directory: std::path::PathBuf,
    /// One for each half, so that their threads do not contend for a lock.
    pub step_recorders: [ActivityRecorder; 2],
}

/// Returns a runtime whose blocking threads have the priority of a worker's executions. All replicas
/// build a checkpoint at the same moment, and no request waits for it.
pub(super) fn start_background_runtime() -> std::io::Result<Handle> {
    let lower_priority = || {
        if let Err(error) = crate::worker::priority::lower_thread_priority() {
            tracing::debug!(%error, "cannot lower the priority of a job's thread");
        }
    };
    let mut builder = Builder::new_current_thread();
    let runtime = selex_transport::build_runtime(
        builder.thread_name(crate::threads::JOB).on_thread_start(lower_priority),
    )?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

impl Outputs {
    pub fn perform_actions(&mut self, actions: &mut Vec<Action>) -> anyhow::Result<()> {
        actions.drain(..).try_for_each(|action| self.perform_action(action))?;
        self.clients.flush();
        crate::worker::execution_cores::record_coordinator_core();
        self.workers.flush_commands();
        Ok(())
    }

    fn perform_action(&mut self, action: Action) -> anyhow::Result<()> {
        match action {
            Action::SendToPeers { recipients, message, is_urgent } => {
                self.peers.send_message(recipients, message, is_urgent);
            }
            Action::FlushPeers(recipients) => self.peers.mesh.flush(recipients),
            Action::SendToClient { connection, mut message } => {
                if let ServerMessage::QueryResponse {
                    response: QueryResponse::Status(status),
                    ..
                } = &mut message
                {
                    self.complete_status(status);
                }
                self.clients.send_message(connection, message)
            }
            Action::SendToWorker { worker, command } => {
                self.workers.queue_command(worker, QueuedCommand::Single(command))
            }
            Action::SendTasks { worker, tasks } => {
                self.workers.queue_command(worker, QueuedCommand::Tasks(tasks))
            }
            Action::SendToOrdering(events) => drop(self.ordering.send(events)),
            Action::SetMembership(membership) => {
                tracing::info!(epoch = membership.epoch, "adopted a membership");
                self.peers.mesh.set_membership(&membership);
                // This is rare, and must be durable before a replaced replica halts.
                let Process { directory, id, cluster, .. } = &self.process;
                if let Err(error) =
                    directory.save_membership_copy(id.replica, cluster.id, &membership)
                {
                    tracing::warn!(%error, "only the data directory has the new membership; update cluster.toml before you empty it");
                }
                selex_config::save_membership(&self.data_directory, cluster.id, &membership)?;
            }
            Action::RunJob(job) => {
                let run_job = || Ok(ControlEvent::Input(Input::JobFinished(job.run())));
                self.tasks.spawn_blocking_on(run_job, &self.job_runtime);
            }
            Action::SaveCheckpoint(checkpoint) => self.save_checkpoint(checkpoint),
            Action::SaveAbortVotes(state) => {
                let file = self.vote_file.clone();
                let event = ControlEvent::Input(Input::AbortVotesSaved);
                self.tasks.spawn_blocking(move || file.save_state(&state).map(|()| event));
            }
            Action::SaveFinalAbortVotes(state) => self.save_final_abort_votes(&state),
            Action::WriteHistory(write) => {
                self.use_history_store(move |store| store.write(&write).map(Input::HistoryWritten));
            }
            Action::ReadHistory(read) => self.use_history_store(|store| {
                let read_item = match read.bypasses_cache() {
                    true => HistoryStore::scrub_item,
                    false => HistoryStore::read_item,
                };
                read.run(
                    |location| read_item(store, location),
                    |location| store.is_item_lost(location),
                )
                .map(Input::HistoryRead)
            }),
            Action::ScrubStores(request) => drop(self.scrub_requests.send(request)),
            Action::Restart(reason) => crate::worker::abort_with_message(&reason),
            Action::Halt(reason) => anyhow::bail!(reason),
        }
        Ok(())
    }

    /// The process ends even if the write fails.
    pub fn save_final_abort_votes(&self, state: &AbortVoteState) {
        if let Err(error) = self.vote_file.save_final_state(state) {
            tracing::warn!("{error:#}");
        }
    }

    fn save_checkpoint(&mut self, checkpoint: StableCheckpoint) {
        let (store, data_directory) = (self.store.clone(), self.data_directory.clone());
        let save = move || {
            record_revision(&data_directory, checkpoint.snapshot.control().rules.revision)?;
            store.save(&checkpoint)?;
            Ok(ControlEvent::Input(Input::CheckpointSaved(checkpoint.snapshot.position().height)))
        };
        self.tasks.spawn_blocking_on(save, &self.job_runtime);
    }

    fn use_history_store(
        &mut self,
        operation: impl FnOnce(&HistoryStore) -> Result<Input, StoreError> + Send + 'static,
    ) {
        let store = self.history_store.clone();
        self.tasks.spawn_blocking(move || Ok(ControlEvent::Input(operation(&store)?)));
    }

    /// Fills in what the state machine cannot know.
    pub fn complete_status(&self, status: &mut ReplicaStatus) {
        status.versions.oldest_client_version = self.endpoint.find_oldest_client_version();
        status.progress.voters = self.agreement.get_status().voters;
        let block_clock = self.agreement.read_clocks().block;
        status.progress.clock_difference_s = block_clock.0.abs_diff(WallTime::now().0) / 1_000_000;
        let agreement_recorder = self.agreement.get().map(|handle| handle.get_activities());
        for recorder in self.step_recorders.iter().chain(agreement_recorder) {
            recorder.add_durations_to(&mut status.activities);
        }
        let counters = &mut status.counters;
        counters.network_sent_bytes = self.endpoint.get_sent_bytes();
        counters.disk_written_bytes = self.store.get_written_bytes()
            + self.history_store.get_written_bytes()
            + self.agreement.get_status().written_bytes;
    }
}
