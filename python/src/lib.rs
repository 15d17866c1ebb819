//! The native part of the `selex` Python package. Operations and outcomes cross as JSON.
//!
//! The client runs on its own thread, which never takes the interpreter's lock. Python waits for
//! outcomes on a socket, so signals and event loops work as they do for any other I/O.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use selex_client::{Accepted, CallError, Client, ClientOptions, Identity, Rejection};
use selex_margin::{Operation, Reply};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

#[pyclass(frozen, module = "selex._native")]
struct Connection {
    /// `None` once closed.
    session: Mutex<Option<Session>>,
    process_id: u32,
}

struct Session {
    client: Client,
    identity: Identity,
    runtime: Runtime,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(cluster_directory: PathBuf, key_file: PathBuf) -> PyResult<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("selex")
            .enable_all()
            .build()?;
        let _context = runtime.enter();
        let client =
            Client::open(&cluster_directory, ClientOptions::default()).map_err(convert_error)?;
        let identity = client.load_identity(&key_file).map_err(convert_error)?;
        let session = Mutex::new(Some(Session { client, identity, runtime }));
        Ok(Self { session, process_id: std::process::id() })
    }

    fn prepare_request(&self, operation: &str) -> PyResult<Request> {
        let operation: Operation = serde_json::from_str(operation).map_err(convert_error)?;
        self.use_session(|session| Request(session.identity.prepare_request(operation.encode())))
    }

    /// Sends `request` in the background, and adds its outcome to `completions` under `call_id`.
    fn start_call(
        &self,
        request: &Request,
        timeout: f64,
        completions: &Completions,
        call_id: u64,
    ) -> PyResult<Call> {
        if timeout.is_nan() || timeout <= 0.0 {
            return Err(convert_error(format!("timeout is {timeout}; expected a positive number")));
        }
        let timeout = Duration::try_from_secs_f64(timeout).unwrap_or(Duration::MAX);
        let (request, queue) = (request.0.clone(), completions.0.clone());
        self.use_session(|session| {
            let client = session.client.clone();
            // Reports the call as stopped if the runtime drops it.
            let mut completion = Completion { queue, call_id, result: None };
            let task = session.runtime.spawn(async move {
                let result = client.send_request(&request, timeout).await;
                drop(request);
                completion.set_result(result);
            });
            Call(task.abort_handle())
        })
    }

    fn close(&self) {
        let session = self.session.try_lock().ok().and_then(|mut session| session.take());
        if self.process_id == std::process::id() {
            drop(session);
        } else {
            // A forked process has no runtime thread to wait for.
            std::mem::forget(session);
        }
    }
}

impl Connection {
    fn use_session<T>(&self, action: impl FnOnce(&Session) -> T) -> PyResult<T> {
        if self.process_id != std::process::id() {
            return Err(PyRuntimeError::new_err(
                "a client does not survive a fork; create a new one",
            ));
        }
        let session = self.session.lock().expect("no holder of the lock panics");
        session.as_ref().map(action).ok_or_else(|| PyRuntimeError::new_err("the client is closed"))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close();
    }
}

#[pyclass(frozen, module = "selex._native")]
struct Request(selex_client::PreparedRequest);

#[pyclass(frozen, module = "selex._native")]
struct Call(AbortHandle);

#[pymethods]
impl Call {
    fn cancel(&self) {
        self.0.abort();
    }
}

/// A queue of outcomes, with a socket that is readable while it is not empty.
#[pyclass(frozen, module = "selex._native")]
struct Completions(Arc<Queue>);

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
struct Completion {
    queue: Arc<Queue>,
    call_id: u64,
    result: Option<Result<Accepted, CallError>>,
}

impl Completion {
    fn set_result(&mut self, result: Result<Accepted, CallError>) {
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

/// Returns a reply, or an object with `error`, `message` and `sequence`.
fn encode_outcome(result: Result<Accepted, CallError>) -> String {
    let error = match result.map(|accepted| Reply::decode(&accepted.reply)) {
        Ok(Ok(reply)) => {
            return serde_json::to_string(&reply).expect("a reply has only string keys");
        }
        Ok(Err(error)) => {
            return json!({"error": "unreadable", "message": error.to_string()}).to_string();
        }
        Err(error) => error,
    };
    let (kind, sequence) = match error {
        CallError::Rejected(Rejection::Failed { sequence, .. }) => ("rejected", Some(sequence)),
        CallError::Rejected(_) => ("rejected", None),
        CallError::Unauthorized { .. } => ("unauthorized", None),
        CallError::Overloaded { .. } => ("overloaded", None),
        CallError::OutcomeUnknown(_) => ("outcome_unknown", None),
    };
    json!({"error": kind, "message": error.to_string(), "sequence": sequence}).to_string()
}

fn convert_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Call, Completions, Connection, Request};
}
