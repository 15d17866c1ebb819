//! Passes the outcomes of background calls to an event loop, which waits on a socket.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use selex_client::{Accepted, CallError};

use crate::outcome::encode_outcome;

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
    result: Option<Result<Accepted, CallError>>,
}

impl Completion {
    pub fn new(completions: &Completions, call_id: u64) -> Self {
        Self { queue: completions.0.clone(), call_id, result: None }
    }

    pub fn set_result(&mut self, result: Result<Accepted, CallError>) {
        self.result = Some(result);
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        let stopped = Err(selex_client::Uncertainty::Stopped.into());
        let outcome = encode_outcome(self.result.take().unwrap_or(stopped));
        let mut outcomes = self.queue.outcomes.lock().expect("no holder of the lock panics");
        if outcomes.is_empty() {
            (&self.queue.writer).write_all(&[0]).expect("an empty socket pair accepts one byte");
        }
        outcomes.push((self.call_id, outcome));
    }
}
