//! Passes the outcomes of background calls to an event loop, which waits on a socket.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use selex_client::Uncertainty;

use crate::request::encode_error;

/// A queue of outcomes, with a socket that is readable while it is not empty.
#[pyclass(frozen, module = "selex._native")]
pub struct Completions(Arc<Queue>);

struct Queue {
    outcomes: Mutex<Vec<(u64, String)>>,
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl Completions {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(Queue { outcomes: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn take_outcomes(&self) -> PyResult<Vec<(u64, String)>> {
        let mut outcomes = self.0.outcomes.lock().expect("no holder of the lock panics");
        if !outcomes.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut outcomes))
    }
}

/// Adds a call's outcome to the queue when it is dropped.
pub struct Completion {
    queue: Arc<Queue>,
    call_id: u64,
    outcome: Option<String>,
}

impl Completion {
    pub fn new(completions: &Completions, call_id: u64) -> Self {
        Self { queue: completions.0.clone(), call_id, outcome: None }
    }

    pub fn set_outcome(&mut self, outcome: String) {
        self.outcome = Some(outcome);
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        let outcome =
            self.outcome.take().unwrap_or_else(|| encode_error(&Uncertainty::Stopped.into()));
        let mut outcomes = self.queue.outcomes.lock().expect("no holder of the lock panics");
        if outcomes.is_empty() {
            (&self.queue.writer).write_all(&[0]).expect("an empty socket pair accepts one byte");
        }
        outcomes.push((self.call_id, outcome));
    }
}
