//! The worker: it executes tasks, keeps object versions, and exchanges them with other workers.
//!
//! | Module | Job |
//! |---|---|
//! | `scheduler` | collects each task's inputs, and executes the oldest ready task first |
//! | `missing_inputs` | the versions that those tasks wait for |
//! | `speculation` | keeps the outputs of tasks whose block is not final |
//! | `prediction` | executes chained tasks early, on predicted inputs |
//! | `prediction_depth` | bounds the executions that wrong predictions waste |
//! | `key_lookup` | keeps the repeat of an idempotency key from an early execution |
//! | `tentative` | the jobs of `prediction` for the execution threads |
//! | `result_batch` | reports the results of such tasks together |
//! | `persistence` | puts the versions of persist jobs on disk, within the budgets for background work |
//! | `patching` | fetches and verifies changed pages for `persistence`, without loading their base |
//! | `serving` | answers fetches |
//! | `memory` | own outputs and the cache |
//! | `acquisition` | gets a version from disk or from a peer, and verifies it |
//! | `sent_requests` | the unanswered requests of `acquisition` |
//! | `source_window` | limits the unanswered requests at each source |
//! | `sources` | which worker to ask next, and how long to wait for it |
//!
//! Bytes reach a task or the disk only from an own execution or through `acquisition` or `patching`.

mod acquisition;
mod budget;
mod interface;
mod key_lookup;
mod memory;
mod missing_inputs;
mod outbox;
mod patching;
mod persistence;
mod prediction;
mod prediction_depth;
mod result_batch;
mod scheduler;
mod sent_requests;
mod serving;
mod source_window;
mod sources;
mod speculation;
mod store_queue;
mod superseded;
mod tentative;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::{
    FetchMessage, LocalTime, Object, ObjectDelta, ObjectVersion, Sequence, SpeculationId, Task,
    WorkerAddress, WorkerCommand, WorkerCounters, WorkerEvent,
};

use acquisition::{ObjectFetcher, Progress};
pub(crate) use budget::MAX_WINDOW_BYTES;
pub use interface::*;
use memory::Memory;
use outbox::Outbox;
use patching::PatchFetcher;
pub(crate) use persistence::MIN_ENTRY_BYTES;
use persistence::Persister;
use prediction::Predictor;
use result_batch::{ResultBatch, SpeculativeResult};
pub use scheduler::Rank;
use scheduler::Scheduler;
use serving::Server;
use speculation::{Outputs, Speculations};
use tentative::TentativeResult;
pub use tentative::{TentativeJob, TentativeOutput};

/// Give it any number of inputs with [`Worker::handle`], then call [`Worker::poll_actions`]. Also
/// call that at [`Worker::get_deadline`]. The time must not decrease.
pub struct Worker {
    /// Only for the calls that must not crash or hang, such as a plan.
    service: Arc<dyn Service>,
    scheduler: Scheduler,
    predictor: Predictor,
    allows_prediction: bool,
    speculations: Speculations,
    result_batch: ResultBatch,
    persister: Persister,
    server: Server,
    /// The fetches for [`WorkerCommand::Probe`].
    probes: PatchFetcher,
    fetcher: ObjectFetcher,
    context: Context,
}

/// What every part of the worker uses.
struct Context {
    now: LocalTime,
    /// How long ready tasks wait for a thread at present.
    queue_wait: Duration,
    memory: Memory,
    outbox: Outbox,
    /// The versions that no replica has.
    lost: BTreeSet<ObjectVersion>,
    datasets: LoadedDatasets,
}

impl Worker {
    /// Unless `allows_prediction`, no [`Action::RunTentative`] occurs.
    pub fn new(config: WorkerConfig, service: Arc<dyn Service>, allows_prediction: bool) -> Self {
        let memory = Memory::new(config.cache_bytes);
        Self {
            service,
            scheduler: Scheduler::new(config.thread_count),
            predictor: Predictor::default(),
            allows_prediction,
            speculations: Speculations::default(),
            result_batch: ResultBatch::default(),
            persister: Persister::new(config.repair_bytes_per_second),
            server: Server::default(),
            probes: PatchFetcher::default(),
            fetcher: ObjectFetcher::new(config.address),
            context: Context {
                now: LocalTime(0),
                queue_wait: Duration::ZERO,
                memory,
                outbox: Outbox::default(),
                lost: BTreeSet::new(),
                datasets: LoadedDatasets::default(),
            },
        }
    }

    pub fn handle(&mut self, now: LocalTime, input: Input) {
        self.context.now = now;
        let context = &mut self.context;
        match input {
            Input::Command(command) => self.handle_command(command),
            Input::Message { sender, message } => self.handle_message(sender, message),
            Input::Unreachable(source) => self.fetcher.handle_unreachable(context, source),
            Input::Executed { output, cpu_us } => self.handle_execution(output, cpu_us),
            Input::TentativeFinished { output, cpu_us } => {
                let is_execution = matches!(output.result, TentativeResult::Execution(..));
                self.scheduler.early_count -= usize::from(is_execution);
                self.predictor.handle_output(context, output, cpu_us);
            }
            Input::Loaded { id, result } => self.handle_load(id, result),
            Input::Stored(result) => self.persister.handle_store_result(context, result),
            Input::Damaged(object) => context.outbox.report_damage(object),
            Input::Datasets(datasets) => {
                context.datasets = datasets;
                self.scheduler.supply_datasets();
            }
        }
        self.handle_progress();
    }

    /// Handles the timeouts up to `now`, starts the work that can start, and appends all actions.
    pub fn poll_actions(&mut self, now: LocalTime, actions: &mut Vec<Action>) {
        self.context.now = now;
        self.fetcher.handle_timeouts(&mut self.context);
        loop {
            self.handle_progress();
            self.start_tasks();
            self.persister.start_work(&mut self.context, &mut self.fetcher);
            if !self.fetcher.has_progress() {
                break;
            }
        }
        if let Some(percent) = self.context.memory.take_output_percent() {
            self.context.outbox.report_event(WorkerEvent::OutputMemory { percent });
        }
        self.result_batch.report_if_due(&mut self.context, &self.scheduler, &self.speculations);
        self.context.outbox.drain_into(actions);
    }

    /// Returns when to call [`Worker::poll_actions`] if no input arrives first.
    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.fetcher
            .get_deadline()
            .into_iter()
            .chain(self.persister.get_deadline())
            .chain(self.result_batch.get_deadline())
            .min()
    }

    /// Returns the counters, except the bytes sent and written, which the driver knows.
    pub fn get_counters(&self) -> WorkerCounters {
        self.context.outbox.counters
    }

    fn handle_command(&mut self, command: WorkerCommand) {
        let context = &mut self.context;
        match command {
            WorkerCommand::Directory(directory) => {
                self.persister.set_directory(&directory);
                self.fetcher.set_directory(*directory);
            }
            WorkerCommand::Execute(task) => self.handle_final_task(task),
            WorkerCommand::Speculate { id, task } => {
                self.speculations.insert(id, task.sequence);
                self.add_task(task);
            }
            WorkerCommand::Predict(task) if self.allows_prediction => {
                self.predictor.add_foreign_request(context, task);
            }
            WorkerCommand::Confirm(sequences) => {
                for sequence in sequences {
                    let outputs = self.speculations.remove(sequence);
                    self.publish_outputs(outputs.unwrap_or_default());
                }
            }
            WorkerCommand::Resolve { key, location } => {
                self.scheduler.resolve_input(key, &location);
                if let Some(object) = self.predictor.resolve_version(context, key, &location) {
                    self.scheduler.supply_version(context.now, key, &object, 0);
                    context.memory.insert_cached(key, object);
                }
            }
            WorkerCommand::Cancel(sequence) => {
                self.predictor.remove_request(context, sequence);
                match self.speculations.remove(sequence) {
                    Some(_) => self.scheduler.abandon_task(sequence),
                    None => self.scheduler.cancel_task(sequence),
                }
            }
            WorkerCommand::Ping => context.outbox.report_event(WorkerEvent::Pong),
            WorkerCommand::Probe { source, entry } => {
                while self.probes.pop_expired(context.now, &mut self.fetcher).is_some() {}
                self.probes.send_request(context, &mut self.fetcher, source, entry, Vec::new());
            }
            WorkerCommand::Persist(job) => self.persister.add_job(context.now, job),
            WorkerCommand::Stabilize { sequence, changes } => {
                self.scheduler.cancel_tasks_through(sequence);
                self.predictor.remove_requests_through(context, sequence);
                if self.persister.supersede_versions(context, &changes)
                    && self.fetcher.record_superseded_acquisition(context.now)
                {
                    context.outbox.report_event(WorkerEvent::Congested);
                }
                let has_losses = !context.lost.is_empty();
                for &key in changes.iter().filter(|_| has_losses) {
                    let superseded = ObjectVersion { version: Sequence(0), ..key }..key;
                    context.lost.extract_if(superseded, |_| true).for_each(drop);
                }
                context.memory.set_stable_sequence(sequence);
            }
            WorkerCommand::ReleaseOutputs(sequence) => {
                context.memory.release_outputs_through(sequence)
            }
            WorkerCommand::FindVersion(search) => self.persister.find_version(context, search),
            WorkerCommand::DeclareLost(key) => {
                context.lost.insert(key);
                self.scheduler.request_inputs_again(key.object);
                self.persister.skip_lost_versions(context);
            }
            WorkerCommand::ClearLoss(object) => {
                let [first, last] =
                    [0, u64::MAX].map(|number| ObjectVersion { object, version: Sequence(number) });
                context.lost.extract_if(first..=last, |_| true).for_each(drop);
                self.scheduler.request_inputs_again(object);
            }
            WorkerCommand::Predict(_)
            | WorkerCommand::Scrub { .. }
            | WorkerCommand::Datasets(_)
            | WorkerCommand::Interrupt(_)
            | WorkerCommand::QueryAttempts(_) => {}
            WorkerCommand::Prune(sequence) => self.persister.prune_versions(context, sequence),
            WorkerCommand::Release { bucket, sequence } => {
                self.persister.release_bucket(context, bucket, sequence);
            }
        }
    }

    fn handle_message(&mut self, sender: Peer, message: FetchMessage) {
        match (message, sender) {
            (FetchMessage::Request { fetch_id, key, base }, requester) => {
                let request = serving::Request { requester, fetch_id, key, digest: None, base };
                self.server.handle_request(&mut self.context, request);
            }
            (FetchMessage::RequestWithDigest { fetch_id, key, digest, base }, requester) => {
                let digest = Some(digest);
                let request = serving::Request { requester, fetch_id, key, digest, base };
                self.server.handle_request(&mut self.context, request);
            }
            (FetchMessage::Response { fetch_id, delta }, Peer::Worker(source)) => {
                self.handle_response(source, fetch_id, delta);
            }
            (FetchMessage::Busy { fetch_id, resource }, Peer::Worker(source)) => {
                tracing::trace!(?source, ?resource, "a source is busy");
                self.fetcher.record_refusal(source, fetch_id);
                self.handle_response(source, fetch_id, None);
            }
            (_, Peer::Connection(_)) => {}
        }
    }

    fn handle_response(
        &mut self,
        source: WorkerAddress,
        fetch_id: u64,
        delta: Option<ObjectDelta>,
    ) {
        let context = &mut self.context;
        if self.persister.has_request(source, fetch_id) {
            self.persister.handle_response(context, &mut self.fetcher, source, fetch_id, delta);
        } else if self.probes.has_request(source, fetch_id) {
            self.probes.verify_response(context, &mut self.fetcher, fetch_id, delta);
        } else {
            self.fetcher.handle_response(context, source, fetch_id, delta);
            while let Some((unsent_id, key)) = self.fetcher.pop_waiting_request(source) {
                let is_needed = self.is_needed(key);
                self.fetcher.resume_request(&mut self.context, unsent_id, is_needed);
            }
        }
    }

    fn handle_final_task(&mut self, task: Task) {
        if self.speculations.remove(task.sequence).is_some() {
            self.scheduler.abandon_task(task.sequence);
        }
        self.add_task(task);
    }

    fn add_task(&mut self, task: Task) {
        if !self.scheduler.is_pending(task.sequence) {
            let is_chained =
                self.allows_prediction && self.predictor.add_task(&mut self.context, &task);
            self.scheduler.add_task(&mut self.context, &self.fetcher, task, is_chained);
        }
    }

    /// Finishing or starting a task frees bytes, which may admit more tasks.
    fn start_tasks(&mut self) {
        loop {
            self.scheduler.collect_inputs(&mut self.context, &mut self.fetcher);
            let (context, predictor) = (&mut self.context, &mut self.predictor);
            // Validation is the serial part of a chain, so it does not wait for an execution thread.
            if let Some((execution, early, cpu_us)) =
                self.scheduler.pop_early_execution(context, predictor)
            {
                match execution.validate_early_execution(&*self.service, &early) {
                    Some(output) => self.handle_execution(output, cpu_us),
                    None => {
                        context.outbox.counters.discarded_early_execution_count += 1;
                        context.outbox.push(Action::Execute(execution));
                    }
                }
            } else if !self.scheduler.start_next(context, predictor) {
                return predictor.start_predictions(context, &mut self.fetcher);
            }
        }
    }

    fn handle_execution(&mut self, output: ExecutionOutput, cpu_us: u32) {
        let ExecutionOutput { sequence, outcome, versions, omitted_objects, is_imposed } = output;
        let is_abandoned = self.scheduler.is_abandoned(sequence);
        let received_at = self.scheduler.get_received_at(sequence);
        let usage = self.scheduler.finish_task(self.context.now, sequence, cpu_us);
        if !is_abandoned {
            self.predictor.remove_request(&mut self.context, sequence);
        }
        // Tasks that waited for these outputs must get them from elsewhere.
        omitted_objects.into_iter().for_each(|object| self.scheduler.request_inputs_again(object));
        let kept = if is_abandoned {
            Ok(SpeculationId::default())
        } else {
            self.speculations.keep_outputs(sequence, versions)
        };
        match kept {
            Ok(id) => self.result_batch.push(SpeculativeResult {
                sequence,
                received_at,
                finished_at: self.context.now,
                event: WorkerEvent::Speculated { id, sequence, outcome, usage },
            }),
            Err(outputs) => {
                self.context.outbox.report_event(WorkerEvent::Executed {
                    sequence,
                    outcome,
                    usage,
                    is_imposed,
                });
                self.publish_outputs(outputs);
            }
        }
    }

    /// Makes the outputs of a final task versions.
    fn publish_outputs(&mut self, outputs: Outputs) {
        for (key, object) in outputs {
            self.fetcher.accept_output(key, &object);
            self.supply_version(key, &object, 0);
            self.context.memory.insert_output(key, object);
        }
    }

    fn handle_load(&mut self, id: LoadId, result: LoadResult) {
        let context = &mut self.context;
        let Some(key) = context.outbox.finish_load(id) else { return };
        let found = match result {
            LoadResult::Found { version, object } => {
                context.outbox.counters.disk_read_count += 1;
                Some((version, object))
            }
            LoadResult::Absent => None,
            LoadResult::Damaged => {
                context.outbox.report_damage(key.object);
                None
            }
        };
        self.server.handle_load(context, id, found.as_ref());
        self.persister.handle_load(context, id, key, found.as_ref());
        self.fetcher.handle_load(context, id, key, found);
    }

    fn handle_progress(&mut self) {
        while let Some(progress) = self.fetcher.pop_progress() {
            match progress {
                Progress::Verified { key, object, byte_count, source, is_repair } => {
                    if let Some(source) = source {
                        self.persister.record_fetch(self.context.now, key, source);
                    }
                    self.supply_version(key, &object, byte_count);
                    // Repair touches every object once, and would evict the ones in use.
                    if !is_repair {
                        self.context.memory.insert_cached(key, object);
                    }
                }
                Progress::NewBase(key, object) => {
                    self.persister.store_base(&mut self.context, key, object)
                }
                Progress::Unavailable(key) if !self.is_needed(key) => {
                    self.fetcher.cancel_acquisition(key)
                }
                // Its maintainers have it on disk, and a rebuild would need its released inputs too.
                Progress::Unavailable(key)
                    if self.context.memory.is_released_early(key.version) => {}
                Progress::Unavailable(key) => {
                    self.report_unavailable(key, self.scheduler.is_waiting_for(key))
                }
                Progress::RetryDue(key) => {
                    // A postponed entry starts again with a first round, which does not broadcast,
                    // and ignores the responses to its earlier requests.
                    if !self.fetcher.has_remaining_sources(self.context.now, key) {
                        if self.context.memory.is_released_early(key.version) && self.is_needed(key)
                        {
                            let is_urgent = self.scheduler.is_waiting_for(key)
                                && !self.fetcher.has_unanswered_request(key);
                            self.report_unavailable(key, is_urgent);
                        }
                        self.persister.postpone_entries(key);
                    }
                    if self.is_needed(key) {
                        self.fetcher.retry_acquisition(&mut self.context, key);
                    } else {
                        self.fetcher.cancel_acquisition(key);
                    }
                }
            }
        }
    }

    /// The coordinator rebuilds the version at once if that `is_urgent`, and else after a later report.
    fn report_unavailable(&mut self, key: ObjectVersion, is_urgent: bool) {
        self.context.outbox.report_event(match is_urgent {
            true => WorkerEvent::Unavailable(key),
            false => WorkerEvent::UnavailableForJobs(key),
        });
    }

    fn supply_version(&mut self, key: ObjectVersion, object: &Object, acquired_bytes: usize) {
        self.scheduler.supply_version(self.context.now, key, object, acquired_bytes);
        self.predictor.supply_version(&mut self.context, key, object);
        self.persister.supply_version(&mut self.context, key, object);
    }

    fn is_needed(&self, key: ObjectVersion) -> bool {
        self.scheduler.is_waiting_for(key) || self.persister.is_waiting_for(key)
    }
}
