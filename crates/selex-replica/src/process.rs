//! What coordinator and worker processes have in common.
//!
//! Processes are crash-only: any signal may end one, and any local I/O error does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, ensure};
use rustix::process::{self, Resource, Signal};
use selex_config::{ClusterConfig, ClusterDirectory, ProcessId, WorkerSettings};
use selex_faults::FaultSwitch;
use selex_service::ServiceFactory;
use selex_transport::build_runtime;
use selex_types::{SecretKey, WorkerAddress};
use tokio::runtime::{Builder, Handle, RuntimeFlavor};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::arguments::ProcessArguments;
use crate::layout::OBJECT_DIRECTORY;
use crate::threads;
use crate::worker::{WorkerDriver, WorkerOptions};

const MIN_OPEN_FILE_COUNT: u64 = 256;
/// From this limit on, a coordinator accepts over 10,000 clients.
const RECOMMENDED_OPEN_FILE_COUNT: u64 = 20_000;

/// The identity and surroundings of this process.
#[derive(Clone)]
pub(crate) struct Process {
    pub id: ProcessId,
    pub directory: ClusterDirectory,
    /// As it was at the start.
    pub cluster: Arc<ClusterConfig>,
    pub key: SecretKey,
    pub service_factory: ServiceFactory,
    pub faults: FaultSwitch,
}

impl Process {
    pub fn prepare(
        arguments: &ProcessArguments,
        id: ProcessId,
        cluster: ClusterConfig,
        service_factory: ServiceFactory,
    ) -> anyhow::Result<Self> {
        if let Some(parent) = arguments.parent_process_id {
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            let is_running = process::Pid::as_raw(process::getppid()) == parent;
            ensure!(is_running, "the parent process {parent} has exited");
        }
        if let Err(error) = selex_filesystem::raise_open_file_limit() {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        let file_count = process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        ensure!(
            file_count >= MIN_OPEN_FILE_COUNT,
            "the limit on open files is {file_count}; at least {MIN_OPEN_FILE_COUNT} are required"
        );
        if file_count < RECOMMENDED_OPEN_FILE_COUNT {
            tracing::warn!(
                "the limit on open files is {file_count}, so fewer connections are accepted; \
                 raise it to {RECOMMENDED_OPEN_FILE_COUNT}"
            );
        }
        ensure!(
            arguments.enable_fault_injection || !arguments.sleeping_executions,
            "--sleeping-executions is for tests only, and needs --enable-fault-injection"
        );
        if arguments.enable_fault_injection {
            tracing::warn!("fault injection is enabled");
        }
        let directory = arguments.get_directory();
        let key = directory.load_process_key(id)?;
        let faults = FaultSwitch::new(arguments.enable_fault_injection)
            .with_sleeping_executions(arguments.sleeping_executions);
        Ok(Self { id, directory, cluster: Arc::new(cluster), key, service_factory, faults })
    }

    /// Opens the store and the fetch listener of this process's worker.
    pub async fn open_worker(&self, settings: WorkerSettings) -> anyhow::Result<WorkerDriver> {
        let data_directory = self.directory.resolve_path(self.id, &settings.data_directory);
        let worker = self.id.worker.unwrap_or(selex_config::EMBEDDED_WORKER);
        WorkerDriver::open(WorkerOptions {
            cluster: ClusterConfig::clone(&self.cluster),
            address: WorkerAddress { replica: self.id.replica, worker },
            key: self.key.clone(),
            settings,
            store_directory: data_directory.join(OBJECT_DIRECTORY),
            service_factory: self.service_factory,
            faults: self.faults.clone(),
        })
        .await
    }
}

/// Runs `main` on the calling thread. Other tasks share that thread if `thread_count` is 1, and
/// otherwise run on a pool.
pub(crate) fn run_on_threads(
    thread_count: u16,
    main: impl Future<Output = anyhow::Result<()>> + Send + 'static,
) -> anyhow::Result<()> {
    let mut builder = match thread_count {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    // The runtime starts its own threads first, and then those for blocking work.
    let pool_size =
        if thread_count == 1 { 0 } else { threads::count_connection_threads(thread_count) };
    let started_count = AtomicUsize::new(0);
    builder.worker_threads(pool_size.max(1)).on_thread_start(threads::pin_thread);
    builder.thread_name_fn(move || match started_count.fetch_add(1, Ordering::Relaxed) {
        index if index < pool_size => threads::name_connection_thread(index),
        _ => threads::JOB.into(),
    });
    if thread_count == 1 {
        builder.on_thread_park(|| {
            crate::worker::execution_cores::leave_busy_core();
            crate::coalescing::delay_next_wake();
        });
    }
    let runtime = build_runtime(builder.enable_all()).context("cannot start the runtime")?;
    let result = match thread_count {
        // Waking a spawned task from the same thread needs no system call.
        1 => runtime.block_on(async { tokio::spawn(main).await? }),
        _ => runtime.block_on(main),
    };
    // A blocked disk operation must not delay the exit.
    runtime.shutdown_background();
    result
}

/// In a runtime with several threads, starts another on one thread with `name`. Its tasks reach each
/// other, their sockets and their timers without a wake-up. Otherwise returns the current runtime.
pub(crate) fn start_event_loop(name: &str) -> anyhow::Result<Handle> {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return Ok(Handle::current());
    }
    spawn_event_loop(name, name, || {})
}

/// Starts a runtime on a new thread with `name`, on the core of the thread with `core_name`. It calls
/// `before_wait` whenever it has no more work.
pub(crate) fn spawn_event_loop(
    name: &str,
    core_name: &str,
    before_wait: fn(),
) -> anyhow::Result<Handle> {
    let mut builder = Builder::new_current_thread();
    builder.thread_name(threads::JOB).on_thread_start(threads::pin_thread);
    let runtime = build_runtime(builder.on_thread_park(before_wait).enable_all())?;
    let (handle, core_name) = (runtime.handle().clone(), core_name.to_owned());
    let run_tasks = move || {
        threads::pin_thread_as(&core_name);
        runtime.block_on(std::future::pending::<()>())
    };
    std::thread::Builder::new().name(name.into()).spawn(run_tasks)?;
    Ok(handle)
}

/// Tasks whose error or panic ends the process.
pub(crate) type CriticalTasks<T> = JoinSet<anyhow::Result<T>>;

/// Adds `task` to `tasks`. In a runtime with several threads it gets a thread of its own with `name`,
/// so that it neither queues behind the connections nor moves between their threads.
pub(crate) fn spawn_critical_task<T: Send + 'static>(
    tasks: &mut CriticalTasks<T>,
    name: &'static str,
    task: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<()> {
    let runtime = Handle::current();
    if runtime.runtime_flavor() == RuntimeFlavor::CurrentThread {
        tasks.spawn(task);
        return Ok(());
    }
    let (sender, result) = oneshot::channel();
    let run_task = move || {
        threads::pin_thread();
        drop(sender.send(runtime.block_on(task)))
    };
    std::thread::Builder::new().name(name.into()).spawn(run_task)?;
    tasks
        .spawn(async move { result.await.with_context(|| format!("the {name} thread panicked"))? });
    Ok(())
}
