//! Runs asynchronous commands.

use selex_client::build_runtime;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

/// Runs a short asynchronous command on the calling thread. It starts without another thread.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    Builder::new_current_thread().enable_all().build()?.block_on(end_command(command))
}

/// Runs a command whose tasks use one thread per core, up to `max_thread_count`.
pub(crate) fn block_on_threads(
    max_thread_count: usize,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let thread_count = std::thread::available_parallelism()?.get().min(max_thread_count);
    let mut builder = Builder::new_multi_thread();
    build_runtime(builder.worker_threads(thread_count).enable_all())?.block_on(end_command(command))
}

/// Runs a command that may block the calling thread, with other threads for its tasks. On SIGINT or
/// SIGTERM it drops the command, so that its temporary files are removed, and returns `None`.
pub fn block_on_until_signal<T>(
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    build_runtime(Builder::new_multi_thread().enable_all())?.block_on(end_command(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = command => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    }))
}

/// Runs `command`, and then lets the replicas learn that it no longer reads any checkpoint.
async fn end_command<T>(command: impl Future<Output = T>) -> T {
    let output = command.await;
    selex_operations::wait_for_lease_releases().await;
    output
}

/// Makes SIGINT and SIGTERM call `clean_up` on another thread, and then end the process with status 1.
/// It is for blocking commands, which cannot be dropped.
pub(crate) fn exit_on_signal(clean_up: fn()) -> anyhow::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let _context = runtime.enter();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
        clean_up();
        crate::eprintln!("error: interrupted by a signal");
        std::process::exit(1);
    })?;
    Ok(())
}
