//! A separate worker process. It stays connected to its coordinator, and starts each connection
//! with a fresh state machine over the same store.
//!
//! One thread runs the state machine and all connections, so no message waits for a second wake-up.

use std::task::{Context, Poll, ready};

use selex_config::{ProcessId, WorkerSettings};
use selex_service::ServiceFactory;
use selex_transport::{Connection, Endpoint, FrameReceiver, FrameSender, Priority, Purpose};
use selex_types::{Member, WorkerCommand, WorkerCounters, WorkerEvent, decode, encode};
use tokio::sync::watch;
use tokio::time::Interval;

use crate::WorkerArguments;
use crate::earlier_outcomes::check_separate_worker;
use crate::monitoring::{MonitoringServer, Report};
use crate::process::{Process, run_on_threads};
use crate::worker::{CoordinatorLink, WorkerDriver};
use crate::worker_link::{HEARTBEAT_INTERVAL, LIMITS, create_timer, send_batch};

/// Runs a worker until a local error.
pub fn run_worker(arguments: WorkerArguments, factory: ServiceFactory) -> anyhow::Result<()> {
    let (replica, worker) = (arguments.process.replica, arguments.worker);
    let directory = arguments.process.get_directory();
    let cluster = directory.load_cluster_for_replica(replica)?;
    let coordinator = cluster.get_member(replica)?.clone();
    let mut settings = directory.load_worker(replica, worker)?;
    arguments.process.override_worker_settings(&mut settings)?;
    let id = ProcessId::worker(replica, worker);
    check_separate_worker(&directory.resolve_path(id, &settings.data_directory))?;
    let process = Process::prepare(&arguments.process, id, cluster, factory)?;
    run_on_threads(1, serve_coordinator(process, settings, coordinator))
}

#[derive(Clone)]
struct LinkStatus {
    /// Why the worker is not connected.
    failure: Option<String>,
    counters: WorkerCounters,
}

async fn serve_coordinator(
    process: Process,
    settings: WorkerSettings,
    coordinator: Member,
) -> anyhow::Result<()> {
    let failure = Some("the worker is starting".into());
    let status = watch::Sender::new(LinkStatus { failure, counters: WorkerCounters::default() });
    if let Some(server) =
        MonitoringServer::bind(&settings.metrics_listen_address, &settings.metrics_address).await?
    {
        let status = status.subscribe();
        let get_report = move || {
            let LinkStatus { failure, counters } = status.borrow().clone();
            std::future::ready(Some(Report::for_worker(failure, counters)))
        };
        server.start(process.faults.clone(), get_report);
    }
    let mut driver = process.open_worker(settings).await?;
    let endpoint = Endpoint::new(process.cluster.id, Some(&process.key));
    let address = &coordinator.peer_address;
    loop {
        let error = match endpoint.connect(address, coordinator.key, Purpose::Worker).await {
            Ok(connection) => serve_connection(&mut driver, connection, &status).await?,
            Err(error) => error.into(),
        };
        let failure = format!("not connected to the coordinator at {address}: {error:#}");
        if status.borrow().failure.as_ref() != Some(&failure) {
            tracing::warn!("{failure}");
            status.send_modify(|status| status.failure = Some(failure));
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Returns why the connection ended, or fails with an error of the worker itself.
async fn serve_connection(
    driver: &mut WorkerDriver,
    connection: Connection,
    status: &watch::Sender<LinkStatus>,
) -> anyhow::Result<anyhow::Error> {
    tracing::info!("connected to the coordinator");
    status.send_modify(|status| status.failure = None);
    let (sender, receiver) = connection.split(LIMITS);
    if let Err(error) = sender.send(encode(&driver.get_info()), Priority::Immediate) {
        return Ok(error.into());
    }
    let heartbeat_timer = create_timer(HEARTBEAT_INTERVAL);
    let mut link = RemoteLink { sender, receiver, heartbeat_timer, status, failure: None };
    driver.run(&mut link).await?;
    Ok(link.failure.expect("a worker runs until its link fails"))
}

struct RemoteLink<'a> {
    sender: FrameSender,
    receiver: FrameReceiver,
    heartbeat_timer: Interval,
    status: &'a watch::Sender<LinkStatus>,
    failure: Option<anyhow::Error>,
}

impl CoordinatorLink for RemoteLink<'_> {
    fn poll_commands(&mut self, context: &mut Context) -> Poll<Option<Vec<WorkerCommand>>> {
        while self.heartbeat_timer.poll_tick(context).is_ready() {
            _ = self.sender.send(encode::<[WorkerEvent]>(&[]), Priority::Immediate);
        }
        let frame = ready!(self.receiver.poll_receive(context));
        let commands = frame.map_err(anyhow::Error::from).and_then(|frame| Ok(decode(&frame)?));
        Poll::Ready(commands.map_err(|error| self.failure = Some(error)).ok())
    }

    fn send_events(&mut self, events: Vec<WorkerEvent>) {
        _ = send_batch(&self.sender, &events, Priority::Immediate);
        for event in events {
            if let WorkerEvent::Counters(counters) = event {
                self.status.send_modify(|status| status.counters = counters);
            }
        }
    }
}
