//! A separate worker process. It stays connected to its coordinator, and starts each connection
//! with a fresh state machine over the same store.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use selex_config::{ProcessId, WorkerSettings};
use selex_service::ServiceFactory;
use selex_transport::{Connection, Endpoint, Priority, Purpose};
use selex_types::{Member, WorkerCommand, WorkerCounters, WorkerEvent, WorkerInfo, decode, encode};
use tokio::sync::{mpsc, watch};

use crate::WorkerArguments;
use crate::monitoring::{MonitoringServer, Report};
use crate::process::{Process, run_on_threads};
use crate::worker::WorkerDriver;
use crate::worker_link::{HEARTBEAT_INTERVAL, LIMITS, create_timer, send_batch};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// The main thread runs the worker's state machine, and the others its connections.
const PROTOCOL_THREAD_COUNT: u16 = 3;

/// Runs a worker until a local error.
pub fn run_worker(arguments: WorkerArguments, factory: ServiceFactory) -> anyhow::Result<()> {
    let (replica, worker) = (arguments.process.replica, arguments.worker);
    let directory = arguments.process.get_directory();
    let cluster = directory.load_cluster_for_replica(replica)?;
    let coordinator = cluster.get_member(replica)?.clone();
    let mut settings = directory.load_worker(replica, worker)?;
    arguments.process.override_worker_settings(&mut settings)?;
    let id = ProcessId::worker(replica, worker);
    let process = Process::prepare(&arguments.process, id, cluster, factory)?;
    run_on_threads(PROTOCOL_THREAD_COUNT, serve_coordinator(process, settings, coordinator))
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
        tokio::time::sleep(RECONNECT_DELAY).await;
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
    let (command_sender, commands) = mpsc::unbounded_channel();
    let (event_sender, events) = mpsc::unbounded_channel();
    let link = run_link(connection, driver.get_info(), command_sender, events, status.clone());
    let link = tokio::spawn(link);
    driver.run(commands, event_sender).await?;
    let Err(error) = link.await?;
    Ok(error)
}

async fn run_link(
    connection: Connection,
    info: WorkerInfo,
    commands: mpsc::UnboundedSender<Vec<WorkerCommand>>,
    mut events: mpsc::UnboundedReceiver<Vec<WorkerEvent>>,
    status: watch::Sender<LinkStatus>,
) -> anyhow::Result<Infallible> {
    let (sender, mut receiver) = connection.split(LIMITS);
    sender.send(encode(&info), Priority::Immediate)?;
    let mut heartbeat_timer = create_timer(HEARTBEAT_INTERVAL);
    loop {
        tokio::select! {
            frame = receiver.receive() => commands.send(decode(&frame?)?)?,
            batch = events.recv() => {
                let batch = batch.context("the worker has stopped")?;
                send_batch(&sender, &batch)?;
                for event in batch {
                    if let WorkerEvent::Counters(counters) = event {
                        status.send_modify(|status| status.counters = counters);
                    }
                }
            }
            _ = heartbeat_timer.tick() => {
                sender.send(encode::<[WorkerEvent]>(&[]), Priority::Immediate)?;
            }
        }
    }
}
