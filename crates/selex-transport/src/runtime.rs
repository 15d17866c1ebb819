//! Tokio runtimes that outlast a limit on threads.

use std::io;

use selex_types::timing::MAX_TIMEOUT;
use tokio::runtime::{Builder, Runtime};

/// Builds a runtime whose pool for blocking work always has a thread.
///
/// If no thread can be created, `spawn_blocking` queues its operation for an existing one, and panics
/// if there is none. So do `tokio::fs` and `lookup_host`. That panic would end only the calling task,
/// and leave the process running without it.
///
/// # Panics
///
/// If the first threads cannot be created, as [`Builder::build`] does.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(MAX_TIMEOUT).build()?;
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}
