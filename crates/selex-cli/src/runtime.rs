//! Runs asynchronous commands.

use tokio::signal::unix::{SignalKind, signal};

/// Runs an asynchronous command on the calling thread.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// Runs a command that may block the calling thread, with other threads for its tasks. On SIGINT or
/// SIGTERM it drops the command, so that its temporary files are removed, and returns `None`.
pub fn block_on_until_signal<T>(
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = command => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    })
}
