//! The coordinator's links to its embedded worker and to separate worker processes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use selex_config::{ClusterDirectory, EMBEDDED_WORKER, ReplicaSettings, WorkerSettings};
use selex_protocol::coordinator::{Input, TaskBatch};
use selex_transport::{Connection, FrameReceiver, FrameSender, Priority};
use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{LocalTime, PublicKey, ReplicaId, WorkerCommand, WorkerId, WorkerInfo, decode};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{oneshot, watch};

use super::events::{ControlEvent, EventSender, WorkerLinkEvent, WorkerLinkId};
use super::worker_timeout::WorkerTimeout;
use crate::process::{CriticalTasks, Process, run_on_threads};
use crate::worker::{EmbeddedLink, WorkerDriver};
use crate::worker_link::{HEARTBEAT_INTERVAL, LIMITS, create_timer, send_batch};

/// The driver's table of connected workers.
#[derive(Default)]
pub(super) struct WorkerTable(BTreeMap<WorkerId, ConnectedWorker>);

/// Dropping it closes the link.
pub(super) type CommandSender = UnboundedSender<CommandBatch>;

pub(super) enum QueuedCommand {
    Single(WorkerCommand),
    Tasks(TaskBatch),
}

/// The thread of the worker or of its link turns it into commands.
pub(super) struct CommandBatch(Vec<QueuedCommand>);

impl From<CommandBatch> for Vec<WorkerCommand> {
    fn from(batch: CommandBatch) -> Self {
        let mut commands = Vec::with_capacity(batch.0.len());
        for queued in batch.0 {
            match queued {
                QueuedCommand::Single(command) => commands.push(command),
                QueuedCommand::Tasks(tasks) => tasks.append_commands(&mut commands),
            }
        }
        commands
    }
}

struct ConnectedWorker {
    link: WorkerLinkId,
    commands: CommandSender,
    unsent_commands: Vec<QueuedCommand>,
}

impl WorkerTable {
    pub fn is_current(&self, link: WorkerLinkId) -> bool {
        self.0.get(&link.worker).is_some_and(|connected| connected.link == link)
    }

    /// Closes the worker's link, if it has one.
    pub fn remove_worker(&mut self, worker: WorkerId) -> Option<Input> {
        self.0.remove(&worker).map(|_| Input::WorkerLeft(worker))
    }

    pub fn add_worker(&mut self, link: WorkerLinkId, commands: CommandSender) {
        self.0.insert(link.worker, ConnectedWorker { link, commands, unsent_commands: Vec::new() });
    }

    pub fn queue_command(&mut self, worker: WorkerId, command: QueuedCommand) {
        if let Some(connected) = self.0.get_mut(&worker) {
            connected.unsent_commands.push(command);
        }
    }

    pub fn flush_commands(&mut self) {
        for connected in self.0.values_mut().filter(|worker| !worker.unsent_commands.is_empty()) {
            let batch = std::mem::take(&mut connected.unsent_commands);
            // A link that has ended is about to report it.
            _ = connected.commands.send(CommandBatch(batch));
        }
    }
}

/// Opens the worker, and runs it on its own thread. On the coordinator's thread, every execution
/// and fetch would wait while a block is checked or applied.
pub(super) async fn start_embedded_worker(
    process: &Process,
    settings: WorkerSettings,
    events: &EventSender,
    tasks: &mut CriticalTasks<ControlEvent>,
) -> anyhow::Result<()> {
    let (process, events) = (process.clone(), events.clone());
    let (opened_sender, opened) = oneshot::channel();
    let (result_sender, result) = oneshot::channel();
    let main = async move {
        let worker = process.open_worker(settings).await?;
        let _ = opened_sender.send(());
        run_embedded_worker(worker, events).await
    };
    let run_thread = move || drop(result_sender.send(run_on_threads(1, main)));
    std::thread::Builder::new().name("worker".into()).spawn(run_thread)?;
    let stopped = async {
        result.await??;
        bail!("the embedded worker has stopped")
    };
    if opened.await.is_err() {
        return stopped.await.map(drop);
    }
    tasks.spawn(stopped);
    Ok(())
}

async fn run_embedded_worker(mut worker: WorkerDriver, events: EventSender) -> anyhow::Result<()> {
    let link = WorkerLinkId { worker: EMBEDDED_WORKER, generation: 0 };
    let (commands, command_receiver) = mpsc::unbounded_channel();
    events.send_worker_event(link, WorkerLinkEvent::Joined { info: worker.get_info(), commands });
    let send_events = |batch| events.send_worker_event(link, WorkerLinkEvent::Events(batch));
    worker.run(&mut EmbeddedLink { commands: command_receiver, send_events }).await
}

#[derive(Clone)]
pub(super) struct WorkerAcceptor {
    directory: ClusterDirectory,
    replica: ReplicaId,
    min_timeout: Duration,
    timeouts: Arc<Mutex<BTreeMap<WorkerId, WorkerTimeout>>>,
    /// The keys in the settings, sent at each reading that equals the previous one.
    configured_keys: watch::Sender<Vec<PublicKey>>,
    events: EventSender,
    generation: u64,
}

impl WorkerAcceptor {
    pub fn new(process: &Process, min_timeout: Duration, events: EventSender) -> Self {
        let (directory, replica) = (process.directory.clone(), process.id.replica);
        let (timeouts, configured_keys) = Default::default();
        Self { directory, replica, min_timeout, timeouts, configured_keys, events, generation: 0 }
    }

    /// Rereads the settings, so that a worker can be removed without a restart. It never returns.
    pub async fn poll_configured_workers(self) -> anyhow::Result<ControlEvent> {
        let mut previous = None;
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let workers = self.load_settings().await.ok().map(|settings| {
                let keys = Vec::from_iter(settings.workers.iter().map(|worker| worker.key));
                (settings.list_worker_ids(), keys)
            });
            // A file that is being written may lack workers, so a list counts at its second reading.
            let is_unchanged = std::mem::replace(&mut previous, workers.clone()) == workers;
            if let Some((workers, keys)) = workers.filter(|_| is_unchanged) {
                self.configured_keys.send_replace(keys);
                self.events
                    .send_control_event(ControlEvent::Input(Input::WorkersConfigured(workers)));
            }
        }
    }

    async fn load_settings(&self) -> anyhow::Result<ReplicaSettings> {
        let (directory, replica) = (self.directory.clone(), self.replica);
        Ok(tokio::task::spawn_blocking(move || directory.load_replica(replica)).await??)
    }

    pub fn accept_connection(&mut self, connection: Connection) {
        self.generation += 1;
        tokio::spawn(self.clone().serve_connection(connection));
    }

    async fn serve_connection(self, connection: Connection) {
        let (worker, key) = match self.authorize_key(connection.peer_key()).await {
            Ok(authorized) => authorized,
            Err(error) => return connection.refuse(format!("{error:#}")),
        };
        let link = WorkerLinkId { worker, generation: self.generation };
        let Err(error) = self.run_link(link, key, connection).await;
        tracing::warn!(%worker, "worker left: {error:#}");
        self.events.send_worker_event(link, WorkerLinkEvent::Left);
    }

    /// Rereads the settings, so that a worker can be added without a restart.
    async fn authorize_key(&self, key: Option<PublicKey>) -> anyhow::Result<(WorkerId, PublicKey)> {
        let settings = self.load_settings().await.map_err(|error| {
            tracing::warn!("cannot authorize a worker: {error}");
            anyhow::anyhow!("the coordinator cannot read its settings; see its log")
        })?;
        let worker = settings.workers.into_iter().find(|worker| Some(worker.key) == key);
        let worker = worker.context("the key is not among the `workers` of replica.toml")?;
        Ok((worker.id, worker.key))
    }

    async fn run_link(
        &self,
        link: WorkerLinkId,
        key: PublicKey,
        connection: Connection,
    ) -> anyhow::Result<Infallible> {
        let (sender, mut receiver) = connection.split(LIMITS);
        let info: WorkerInfo = decode(&receiver.receive().await?)?;
        ensure!((info.id, info.key) == (link.worker, key), "it runs as worker {}", info.id);
        tracing::info!(worker = %info.id, thread_count = info.thread_count, "worker joined");
        let (commands, batches) = mpsc::unbounded_channel();
        self.events.send_worker_event(link, WorkerLinkEvent::Joined { info, commands });
        tokio::select! {
            result = send_commands(sender, batches) => result,
            result = self.receive_events(link, receiver) => result,
            error = self.wait_for_removal(key) => Err(error),
        }
    }

    /// Returns once the settings no longer have `key`. No vote may then count on that worker's disk.
    async fn wait_for_removal(&self, key: PublicKey) -> anyhow::Error {
        let mut keys = self.configured_keys.subscribe();
        loop {
            keys.changed().await.expect("this has the sender");
            // The reading may have preceded the worker's addition.
            let is_absent = !keys.borrow_and_update().contains(&key);
            if is_absent && let Err(error) = self.authorize_key(Some(key)).await {
                return error;
            }
        }
    }

    async fn receive_events(
        &self,
        link: WorkerLinkId,
        mut receiver: FrameReceiver,
    ) -> anyhow::Result<Infallible> {
        // Ticks are counted instead of time, so a pause of this process does not look like silence.
        let (mut timer, mut silence) = (create_timer(HEARTBEAT_INTERVAL), Duration::ZERO);
        let mut timeout = self.update_timeout(link.worker, silence);
        while silence < timeout {
            tokio::select! {
                frame = receiver.receive() => {
                    if !silence.is_zero() {
                        timeout = self.update_timeout(link.worker, std::mem::take(&mut silence));
                    }
                    let batch = WorkerLinkEvent::Events(decode(&frame?)?);
                    self.events.send_worker_event(link, batch);
                }
                _ = timer.tick() => silence += HEARTBEAT_INTERVAL,
            }
        }
        self.update_timeout(link.worker, silence);
        bail!("it sent nothing for {silence:?}")
    }

    /// Records a `silence` of `worker`, and returns the timeout for its next one.
    fn update_timeout(&self, worker: WorkerId, silence: Duration) -> Duration {
        let mut timeouts = self.timeouts.lock().expect("no holder panics");
        let (timeout, now) = (timeouts.entry(worker).or_default(), LocalTime::now());
        timeout.record_silence(silence, now);
        timeout.compute_timeout(self.min_timeout, now)
    }
}

async fn send_commands(
    sender: FrameSender,
    mut batches: UnboundedReceiver<CommandBatch>,
) -> anyhow::Result<Infallible> {
    while let Some(batch) = batches.recv().await {
        let commands = Vec::from(batch);
        // Tasks come once per block, so they are not paced.
        let is_task = |command: &_| {
            matches!(command, WorkerCommand::Execute(_) | WorkerCommand::Speculate { .. })
        };
        let priority =
            if commands.iter().any(is_task) { Priority::Urgent } else { Priority::Immediate };
        // The receiver reports why a link has ended.
        _ = send_batch(&sender, &commands, priority);
    }
    bail!("the coordinator has closed the link")
}
