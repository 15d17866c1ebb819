//! The HTTP endpoints of a process. They are not authenticated.
//!
//! | Endpoint | Response |
//! |---|---|
//! | `GET /livez` | 200 if the process's state machine responds |
//! | `GET /readyz` | 200, or 503 with one reason per line |
//! | `GET /metrics` | OpenMetrics text |
//! | `PUT /faults` | replaces the injected faults; 403 without `--enable-fault-injection` |

mod histograms;
mod report;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use selex_faults::{FaultSwitch, Faults};
use selex_types::timing::GRACE_PERIOD;
use tokio::net::TcpListener;
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

pub(crate) use report::Report;

/// A further connection evicts the oldest that has sent no request.
const MAX_CONNECTION_COUNT: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
pub(crate) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Lets a supervisor distinguish its child from another process that has the address.
pub(crate) const PROCESS_ID_HEADER: &str = "selex-process-id";
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A process's readiness and metrics at one moment.
pub trait HealthReport: Send + 'static {
    /// Returns nothing if the process is ready.
    fn list_unready_reasons(&self) -> Vec<String>;
    /// Returns OpenMetrics text.
    fn encode_metrics(&self) -> String;
}

impl HealthReport for Report {
    fn list_unready_reasons(&self) -> Vec<String> {
        self.unready_reasons.clone()
    }

    fn encode_metrics(&self) -> String {
        Report::encode_metrics(self)
    }
}

/// Serves the health and metrics endpoints of a process.
pub struct MonitoringServer(TcpListener);

struct Handler<R> {
    faults: FaultSwitch,
    get_report: Box<dyn Fn() -> BoxFuture<'static, Option<R>> + Send + Sync>,
}

impl MonitoringServer {
    /// Returns `None` if neither address is configured.
    pub async fn bind(
        listen_address: &Option<String>,
        address: &Option<String>,
    ) -> anyhow::Result<Option<Self>> {
        let Some(address) = selex_config::select_metrics_listen_address(listen_address, address)
        else {
            return Ok(None);
        };
        let listener = selex_transport::bind_socket(&address).await.with_context(|| {
            format!("cannot listen on the metrics_address {address}; free it, or choose another")
        })?;
        Ok(Some(Self(listener)))
    }

    /// Answers from `get_report` in the background. `None` means that the process is not alive.
    pub fn start<R: HealthReport, F>(
        self,
        faults: FaultSwitch,
        get_report: impl Fn() -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Option<R>> + Send + 'static,
    {
        let handler = Handler { faults, get_report: Box::new(move || get_report().boxed()) };
        tokio::spawn(self.accept_connections(Arc::new(handler)));
    }

    async fn accept_connections(self, handler: Arc<Handler<impl HealthReport>>) {
        let permits = Arc::new(Semaphore::new(selex_filesystem::limit_by_open_files(
            MAX_CONNECTION_COUNT,
            32,
        )));
        let eviction = Arc::new(Notify::new());
        loop {
            let socket = selex_transport::accept_socket(&self.0).await;
            if permits.available_permits() == 0 {
                eviction.notify_one();
            }
            let permit = permits.clone().acquire_owned().await;
            let (handler, eviction) = (handler.clone(), eviction.clone());
            tokio::spawn(async move {
                let request_received = Notify::new();
                let service = service_fn(|request| {
                    request_received.notify_one();
                    handler.respond(request).never_error()
                });
                let mut builder = http1::Builder::new();
                builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
                let connection = builder.serve_connection(TokioIo::new(socket), service);
                let mut connection = std::pin::pin!(timeout(CONNECTION_TIMEOUT, connection));
                tokio::select! {
                    biased;
                    _ = &mut connection => {}
                    () = request_received.notified() => drop(connection.await),
                    () = eviction.notified() => {}
                }
                drop(permit);
            });
        }
    }
}

impl<R: HealthReport> Handler<R> {
    async fn respond(&self, request: Request<Incoming>) -> Response<String> {
        let path = match (request.method(), request.uri().path()) {
            (&Method::PUT, "/faults") => return self.set_faults(request.into_body()).await,
            (&Method::GET, path @ ("/livez" | "/readyz" | "/metrics")) => path,
            _ => return create_response(StatusCode::NOT_FOUND, "use /livez, /readyz or /metrics"),
        };
        let Ok(Some(report)) = timeout(GRACE_PERIOD, (self.get_report)()).await else {
            let reason = format!("the state machine did not respond within {GRACE_PERIOD:?}");
            return create_response(StatusCode::SERVICE_UNAVAILABLE, &reason);
        };
        let unready_reasons = report.list_unready_reasons();
        match path {
            "/metrics" => {
                let mut response = Response::new(report.encode_metrics());
                let content_type = HeaderValue::from_static(METRICS_CONTENT_TYPE);
                response.headers_mut().insert(CONTENT_TYPE, content_type);
                response
            }
            "/readyz" if !unready_reasons.is_empty() => {
                create_response(StatusCode::SERVICE_UNAVAILABLE, &unready_reasons.join("\n"))
            }
            _ => create_response(StatusCode::OK, "ok"),
        }
    }

    async fn set_faults(&self, body: Incoming) -> Response<String> {
        if !self.faults.is_enabled() {
            let reason = "the process was started without --enable-fault-injection";
            return create_response(StatusCode::FORBIDDEN, reason);
        }
        let body = Limited::new(body, MAX_REQUEST_BYTES).collect().await;
        match body.and_then(|body| Ok(serde_json::from_slice::<Faults>(&body.to_bytes())?)) {
            Ok(faults) => {
                tracing::warn!(?faults, "injected faults changed");
                self.faults.set_faults(faults);
                create_response(StatusCode::OK, "ok")
            }
            Err(error) => create_response(StatusCode::BAD_REQUEST, &error.to_string()),
        }
    }
}

fn create_response(status: StatusCode, text: &str) -> Response<String> {
    let mut response = Response::new(format!("{text}\n"));
    *response.status_mut() = status;
    response.headers_mut().insert(PROCESS_ID_HEADER, std::process::id().into());
    response
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn idle_connections_do_not_delay_a_probe() {
        // A blocking task keeps the paused clock still, so no connection reaches its timeout.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(20)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, started_at) = (listener.local_addr().unwrap(), tokio::time::Instant::now());
        MonitoringServer(listener).start(FaultSwitch::default(), || async { None::<Report> });
        let mut sockets = Vec::new();
        for _ in 0..=MAX_CONNECTION_COUNT {
            sockets.push(TcpStream::connect(address).await.unwrap());
        }
        let probe = sockets.last_mut().unwrap();
        probe.write_all(b"GET /livez HTTP/1.1\r\n\r\n").await.unwrap();
        probe.read_u8().await.unwrap();
        assert!(started_at.elapsed() < CONNECTION_TIMEOUT);
    }
}
