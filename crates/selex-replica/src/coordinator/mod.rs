//! A coordinator's process.
//!
//! Each half of the state machine has a task that drives it. Agreement, the mesh and each worker
//! connection and each shard of client connections are further tasks, which decode their input and queue it as [`events`]. With one
//! thread, none of these hand-offs needs a system call. With several, each half and agreement have a
//! thread to themselves, and the connections and the signature checks share the rest.
//! An embedded worker has its own thread and runtime.

mod agreement;
mod batch_codec;
mod client_shard;
mod client_table;
mod clients;
mod deferred_polls;
mod draining;
mod events;
mod forwarding;
mod ingress;
mod ordering;
mod outputs;
mod peers;
mod rounds;
mod scrubber;
mod stores;
mod tracking;
mod verifier;
mod vote_file;
mod worker_timeout;
mod workers;

use std::time::Duration;

use anyhow::{Context, ensure};
use selex_config::{ClusterConfig, ProcessId, ReplicaSettings};
use selex_protocol::Tuning;
use selex_protocol::coordinator::{
    CoordinatorConfig, HistoryRetention, OrderingHalf, TrackingHalf,
};
use selex_service::ServiceFactory;
use selex_transport::{Endpoint, Listener, ListenerCapacity};
use selex_types::{Activity, ActivityRecorder};

use crate::ReplicaArguments;
use crate::agreement_directory::link_log;
use crate::earlier_outcomes::check_data;
use crate::layout::AGREEMENT_DIRECTORY;
use crate::listening::select_listen_address;
use crate::monitoring::MonitoringServer;
use crate::process::{CriticalTasks, Process, run_on_threads, spawn_critical_task};
use crate::threads;
use agreement::AgreementLink;
pub use batch_codec::BatchEncoder;
use client_table::ClientTable;
use ordering::OrderingDriver;
use outputs::Outputs;
use rounds::run_rounds;
use scrubber::StoreScrubber;
use stores::CoordinatorStores;
pub(crate) use stores::check_cluster;
use tracking::TrackingDriver;
use verifier::Verifier;
use vote_file::VoteFile;
pub(crate) use vote_file::has_votes_of_release_0_4;

/// How many cores of execution one protocol thread serves in a process that embeds its worker.
const CORES_PER_PROTOCOL_THREAD: u16 = 16;

/// Runs a replica's coordinator, and its embedded worker if it has one, until a local error.
pub fn run_replica(arguments: ReplicaArguments, factory: ServiceFactory) -> anyhow::Result<()> {
    let replica = arguments.process.replica;
    let directory = arguments.process.get_directory();
    let mut cluster = directory.load_cluster_for_replica(replica)?;
    // An unknown slot is reported as such, and not as a missing settings file.
    cluster.get_member(replica)?;
    let mut settings = directory.load_replica(replica)?;
    arguments.override_settings(&mut settings)?;
    let id = ProcessId::coordinator(replica);
    let data_directory = directory.resolve_path(id, &settings.data_directory);
    selex_config::adopt_stored_membership(&data_directory, &mut cluster)?;
    let member_key = cluster.get_member(replica)?.key;
    let process = Process::prepare(&arguments.process, id, cluster, factory)?;
    ensure!(
        process.key.public_key() == member_key,
        "{} is not the key of replica {replica} in epoch {}, which is {member_key}",
        directory.get_key_path(id).display(),
        process.cluster.membership.epoch,
    );
    let core_count = arguments.process.get_core_count();
    let thread_count = settings.protocol_thread_count.unwrap_or(match settings.embedded_worker {
        Some(_) => core_count.div_ceil(CORES_PER_PROTOCOL_THREAD),
        None => core_count,
    });
    if settings.embedded_worker.is_none() {
        threads::assign_cores(thread_count)?;
    } else if let Err(error) = crate::worker::priority::shorten_time_slice() {
        tracing::warn!(%error, "cannot shorten the time slice of the protocol threads");
    }
    run_on_threads(thread_count, async move {
        let mut drivers = start_drivers(process, settings, thread_count).await?;
        drivers.join_next().await.expect("the drivers were started")?
    })
}

async fn start_drivers(
    process: Process,
    settings: ReplicaSettings,
    thread_count: u16,
) -> anyhow::Result<CriticalTasks<()>> {
    let (replica, cluster) = (process.id.replica, process.cluster.clone());
    let endpoint = Endpoint::new(cluster.id, Some(&process.key));
    let listeners = Listeners::bind(&endpoint, &cluster, &settings, process.id).await?;
    let data_directory = process.directory.resolve_path(process.id, &settings.data_directory);
    let worker_path = (settings.embedded_worker.as_ref())
        .map(|worker| process.directory.resolve_path(process.id, &worker.data_directory));
    let agreement_directory = (settings.agreement_directory.as_ref())
        .map(|path| process.directory.resolve_path(process.id, path));
    crate::revision_file::load_revision(&data_directory)?;
    link_log(&data_directory, agreement_directory.as_deref())?;
    check_data(
        &process.directory,
        process.id,
        Some(&data_directory),
        worker_path,
        process.service_factory,
    )?;
    let CoordinatorStores { checkpoint_store, stable, history_store, history } =
        CoordinatorStores::open(&data_directory, &process)?;
    let (vote_file, abort_votes) = VoteFile::open(&data_directory, cluster.id)?;
    let position = stable.as_ref().map(|stable| stable.snapshot.position());
    let checkpoint_height = position.map(|position| position.height.0);
    tracing::info!(%replica, thread_count, checkpoint_height, "starting");
    let service = (process.service_factory)(&cluster.parameters.service)
        .map_err(anyhow::Error::msg)
        .context("the service's settings in cluster.toml are invalid")?;
    let config = create_coordinator_config(&process, &settings);
    // Peers would need this long to notice a stop without a drain.
    let drain_time = config.tuning.suspicion_silence;
    let now = agreement::HandleSlot::default().read_clocks();
    let snapshot = stable.as_ref().map(|stable| stable.snapshot.clone());
    let mut ordering = OrderingHalf::new(config.clone(), service.clone(), snapshot, now)?;
    let tracking = TrackingHalf::new(config, service.clone(), stable, history, now)
        .with_abort_votes(abort_votes);

    let (ordering_sender, tracking_events) = std::sync::mpsc::channel();
    let (events, ordering_inbox, tracking_inbox) = events::create_queues(tracking_events);
    let mut tasks = CriticalTasks::new();
    if let Some(worker_settings) = settings.embedded_worker.clone() {
        workers::start_embedded_worker(&process, worker_settings, &events, &mut tasks).await?;
    }
    let (peers, mesh_receiver) = peers::PeerLinks::start(&process, &endpoint)?;
    let agreement_directory = data_directory.join(AGREEMENT_DIRECTORY);
    let mut agreement = AgreementLink::new(&process, agreement_directory, &peers, &events);
    if let Some(position) = position {
        agreement.start_agreement(position, ordering.list_memberships())?;
    }
    peers.start_receiving(mesh_receiver, agreement.slot.clone(), &events, &mut tasks);
    let worker_timeout = Duration::from_millis(settings.worker_timeout_ms.into());
    let acceptor = workers::WorkerAcceptor::new(&process, worker_timeout, events.clone());
    tasks.spawn(acceptor.clone().poll_configured_workers());
    tasks.spawn(peers::accept_connections(listeners.peer, peers.mesh.clone(), acceptor));
    let shards = clients::start_shards(
        listeners.client,
        &endpoint,
        service.clone(),
        &events,
        thread_count,
        &mut tasks,
    )?;
    let (scrub_requests, requests) = crossbeam_channel::unbounded();
    let scrubber = StoreScrubber {
        checkpoint_store: checkpoint_store.clone(),
        history_store: history_store.clone(),
        agreement: agreement.slot.clone(),
        requests,
        events: events.clone(),
    };
    tasks.spawn_blocking(|| scrubber.serve_requests());
    let batch_context = ordering.get_batch_context(agreement.slot.read_clocks());
    let verifier = Verifier::new(cluster.id, service, batch_context, thread_count)?;
    let (slot, clients) = (agreement.slot.clone(), ClientTable::new(shards.clone(), peers.clone()));
    let driver =
        OrderingDriver::new(ordering, ordering_inbox, verifier, agreement, clients, events.clone());
    let mut drivers = CriticalTasks::new();
    let step_recorders = <[ActivityRecorder; 2]>::default();
    let [ordering_steps, tracking_steps] = step_recorders.clone();
    spawn_critical_task(
        &mut drivers,
        threads::ORDERING,
        run_rounds(driver, Activity::OrderingStep, ordering_steps),
    )?;
    draining::drain_on_signal(events.clone(), drain_time)?;
    if checkpoint_height > Some(0) {
        // The replica is not healthy before then, since that takes two new checkpoints.
        let interval = Duration::from_millis(cluster.parameters.checkpoint_interval_ms.into());
        draining::drain_after_restart(events.clone(), interval);
    }
    if let Some(server) = listeners.monitoring {
        server.start(process.faults.clone(), move || events.clone().request_report());
    }
    let outputs = Outputs {
        clients: ClientTable::new(shards.clone(), peers.clone()),
        peers,
        agreement: slot,
        workers: Default::default(),
        tasks,
        job_runtime: match settings.embedded_worker {
            Some(_) => outputs::start_background_runtime()?,
            None => tokio::runtime::Handle::current(),
        },
        ordering: ordering_sender,
        process,
        endpoint,
        store: checkpoint_store,
        history_store,
        scrub_requests,
        vote_file,
        data_directory,
        step_recorders,
    };
    let driver = TrackingDriver::new(tracking, tracking_inbox, outputs);
    spawn_critical_task(
        &mut drivers,
        threads::TRACKING,
        run_rounds(driver, Activity::TrackingStep, tracking_steps),
    )?;
    Ok(drivers)
}

fn create_coordinator_config(process: &Process, settings: &ReplicaSettings) -> CoordinatorConfig {
    CoordinatorConfig {
        cluster: process.cluster.id,
        replica: process.id.replica,
        key: process.key.clone(),
        parameters: process.cluster.parameters.clone(),
        membership: process.cluster.membership.clone(),
        history_retention: HistoryRetention {
            max_age: Duration::from_secs(settings.history_retention_s.into()),
            max_bytes: settings.history_max_bytes,
        },
        nonce_seed: rand::random(),
        expected_workers: settings.list_worker_ids(),
        tuning: Tuning {
            shares_cores_with_worker: settings.embedded_worker.is_some(),
            min_receipt_timeout: Duration::from_millis(settings.receipt_timeout_ms.into()),
            history_repair_bytes_per_second: settings
                .embedded_worker
                .clone()
                .unwrap_or_default()
                .repair_bytes_per_second,
            max_stored_request_bytes: (settings.stored_request_bytes)
                .map_or(Tuning::default().max_stored_request_bytes, |bytes| bytes as usize),
            ..Tuning::default()
        },
    }
}

struct Listeners {
    peer: Listener,
    client: Listener,
    monitoring: Option<MonitoringServer>,
}

impl Listeners {
    async fn bind(
        endpoint: &Endpoint,
        cluster: &ClusterConfig,
        settings: &ReplicaSettings,
        process: ProcessId,
    ) -> anyhow::Result<Self> {
        let member = cluster.get_member(process.replica)?;
        let peer =
            select_listen_address(settings.peer_listen_address.as_deref(), &member.peer_address);
        let client = select_listen_address(
            settings.client_listen_address.as_deref(),
            &member.client_address,
        );
        Ok(Self {
            peer: Listener::bind_with_capacity(
                endpoint,
                &peer.await,
                ListenerCapacity::for_peers(),
            )
            .await?,
            client: Listener::bind_with_capacity(
                endpoint,
                &client.await,
                ListenerCapacity::for_clients(),
            )
            .await?,
            monitoring: MonitoringServer::bind(
                &settings.metrics_listen_address,
                &settings.metrics_address,
            )
            .await?,
        })
    }
}
