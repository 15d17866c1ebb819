//! The native part of the `selex` Python package. Operations and outcomes cross as JSON.
//!
//! The client runs on its own thread, which never takes the interpreter's lock. It wakes a blocking
//! caller's thread directly, and an event loop through a socket.

mod blocking;
mod changes;
mod codec;
mod completions;
mod datasets;
mod proofs;
mod request;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use selex_client::{CallContext, CallGuard, ChangeFeed, Client, ClientOptions, Identity};
use selex_types::{IdempotencyKey, RequestOptions};
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

use crate::blocking::wait_for_future;
use crate::changes::fetch_changes;
use crate::codec::Codec;
use crate::completions::{Completion, Completions};
use crate::datasets::{UploadedFile, call_dataset_operation};
use crate::request::Request;

#[pyclass(frozen, module = "selex._native")]
struct Connection {
    /// `None` once closed.
    session: Mutex<Option<Session>>,
    process_id: u32,
}

/// How long `close` waits for the replicas to discard the last replies.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

struct Session {
    client: Client,
    identity: Identity,
    codec: Arc<Codec>,
    feed: OnceLock<ChangeFeed>,
    runtime: Runtime,
}

impl Session {
    /// Adds the output of `future` to `completions` under `call_id`.
    fn start_task(
        &self,
        future: impl Future<Output = String> + Send + 'static,
        completions: &Completions,
        call_id: u64,
    ) -> Call {
        let mut completion = Completion::new(completions, call_id);
        let task = self.runtime.spawn(async move { completion.set_outcome(future.await) });
        Call { task: task.abort_handle(), is_cancelled: Arc::default(), guard: Mutex::default() }
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        cluster_directory: PathBuf,
        key_file: PathBuf,
        program: Option<PathBuf>,
    ) -> PyResult<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("selex").enable_all();
        let runtime = selex_client::build_runtime(&mut builder)?;
        let _context = runtime.enter();
        let client =
            Client::open(&cluster_directory, ClientOptions::default()).map_err(convert_error)?;
        let identity = client.load_identity(&key_file).map_err(convert_error)?;
        // A cancelled call must not leave its request queued for the rest of its timeout.
        identity.shorten_attempts();
        let codec = Arc::new(Codec::open(program.as_deref()).map_err(convert_error)?);
        let session =
            Mutex::new(Some(Session { client, identity, codec, feed: OnceLock::new(), runtime }));
        Ok(Self { session, process_id: std::process::id() })
    }

    fn prepare_request(&self, operation: &str, idempotency_key: Option<&str>) -> PyResult<Request> {
        let idempotency_key =
            idempotency_key.map(IdempotencyKey::parse).transpose().map_err(convert_error)?;
        self.use_session(|Session { identity, codec, .. }| {
            let payload = bytes::Bytes::from(codec.encode_operation(operation)?);
            let options = RequestOptions { idempotency_key, ..Default::default() };
            let prepared = match codec.is_write(&payload) {
                true => identity.prepare_write(payload.clone(), options, std::time::Instant::now()),
                false => identity
                    .prepare_request_with(payload.clone(), options)
                    .with_max_reply_bytes(codec.get_max_reply_bytes(&payload)),
            };
            Ok(Request { prepared, payload, codec: codec.clone() })
        })?
    }

    /// Sends `request`, and returns its outcome.
    fn call(&self, python: Python<'_>, request: &Request, deadline: &Deadline) -> PyResult<String> {
        let client = self.use_session(|session| session.client.clone())?;
        wait_for_future(python, request.send(&client, deadline.0.clone()))
    }

    /// Sends `request` in the background, and adds its outcome to `completions` under `call_id`.
    fn start_call(
        &self,
        request: &Request,
        deadline: &Deadline,
        completions: &Completions,
        call_id: u64,
    ) -> PyResult<Call> {
        let (request, is_cancelled) = (request.clone(), Arc::<AtomicBool>::default());
        let guard = request.prepared.start_call();
        let (mut context, flag) = (deadline.0.clone(), is_cancelled.clone());
        context.is_cancelled = Some(Arc::new(move || flag.load(Ordering::Relaxed)));
        self.use_session(|session| {
            let client = session.client.clone();
            // Reports the call as stopped if the runtime drops it.
            let mut completion = Completion::new(completions, call_id);
            let task = session.runtime.spawn(async move {
                let outcome = request.send(&client, context).await;
                drop(request);
                completion.set_outcome(outcome);
            });
            Call { task: task.abort_handle(), is_cancelled, guard: Mutex::new(guard) }
        })
    }

    /// Fetches changes in the background, and adds them to `completions` under `call_id`.
    fn start_fetch(
        &self,
        position: Option<&str>,
        timeout: f64,
        completions: &Completions,
        call_id: u64,
    ) -> PyResult<Call> {
        let timeout = convert_timeout(timeout)?;
        let position = position.map(str::parse::<selex_types::FeedPosition>).transpose();
        let position = position.map_err(|error| PyValueError::new_err(error.to_string()))?;
        self.use_session(|session| {
            let _context = session.runtime.enter();
            let feed = session
                .feed
                .get_or_init(|| ChangeFeed::connect(&session.client, &session.identity));
            let fetch = fetch_changes(feed.clone(), position, timeout);
            session.start_task(fetch, completions, call_id)
        })
    }

    /// Runs [`call_dataset_operation`] in the background, like [`Self::start_fetch`].
    fn start_dataset_call(
        &self,
        name: Option<String>,
        upload: Option<(PathBuf, bool)>,
        timeout: f64,
        completions: &Completions,
        call_id: u64,
    ) -> PyResult<Call> {
        let timeout = convert_timeout(timeout)?;
        self.use_session(|session| {
            let (client, identity) = (session.client.clone(), session.identity.clone());
            let is_margin = matches!(*session.codec, Codec::Margin);
            let file =
                upload.map(|(path, is_confirmed)| UploadedFile { path, is_confirmed, is_margin });
            let call = call_dataset_operation(client, identity, name, file, timeout);
            session.start_task(call, completions, call_id)
        })
    }

    /// Fetches the proof of the request `sequence` in the background, like [`Self::start_fetch`].
    fn start_proof_fetch(
        &self,
        sequence: u64,
        timeout: f64,
        completions: &Completions,
        call_id: u64,
    ) -> PyResult<Call> {
        let timeout = convert_timeout(timeout)?;
        self.use_session(|session @ Session { client, identity, .. }| {
            let fetch = proofs::fetch_proof(client.clone(), identity.clone(), sequence, timeout);
            session.start_task(fetch, completions, call_id)
        })
    }

    /// Lists the demotions for wrong results in the background, like [`Self::start_fetch`].
    fn start_evidence_fetch(
        &self,
        timeout: f64,
        completions: &Completions,
        call_id: u64,
    ) -> PyResult<Call> {
        let timeout = convert_timeout(timeout)?;
        self.use_session(|session| {
            session.start_task(
                proofs::list_wrong_results(session.client.clone(), timeout),
                completions,
                call_id,
            )
        })
    }

    fn close(&self) {
        let session = self.session.try_lock().ok().and_then(|mut session| session.take());
        if self.process_id == std::process::id() {
            if let Some(Session { client, identity, runtime, .. }) = &session {
                runtime.block_on(client.close_sessions(identity, CLOSE_TIMEOUT));
            }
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
struct Call {
    task: AbortHandle,
    /// The runtime aborts `task` only after all tasks that are queued before it.
    is_cancelled: Arc<AtomicBool>,
    /// The call lasts until a busy event loop has taken its outcome.
    guard: Mutex<Option<CallGuard>>,
}

#[pymethods]
impl Call {
    fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.task.abort();
        self.guard.lock().expect("no holder of the lock panics").take();
    }
}

/// A timeout that has started.
#[pyclass(frozen, module = "selex._native")]
struct Deadline(CallContext);

#[pymethods]
impl Deadline {
    #[new]
    fn new(timeout: f64) -> PyResult<Self> {
        Ok(Self(CallContext::new(convert_timeout(timeout)?)))
    }
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    if seconds.is_nan() || seconds <= 0.0 {
        return Err(convert_error(format!("timeout is {seconds}; expected a positive number")));
    }
    Ok(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
}

fn convert_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Call, Completions, Connection, Deadline, Request};
    #[pymodule_export]
    use crate::{datasets::convert_risk_arrays, proofs::verify_proof};
}
