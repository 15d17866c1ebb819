//! The gateway's `/livez`, `/readyz` and `/metrics`.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use selex_client::Client;
use selex_types::timing::REFRESH_INTERVAL;
use tokio::sync::Mutex;

use crate::credentials::CurrentKey;
use crate::socket::Caller;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The error says why calls fail.
type Readiness = Result<(), &'static str>;

pub(crate) struct Monitoring {
    client: Client,
    key: CurrentKey,
    /// When the cluster was last asked, and the result.
    readiness: Mutex<Option<(Instant, Readiness)>>,
    registry: Registry,
    responses: Family<[(&'static str, u16); 1], Counter>,
    durations: Histogram,
    abandoned_calls: Counter,
    active_calls: Gauge,
    is_ready: Gauge,
    key_info: Family<[(&'static str, String); 1], Gauge>,
}

impl Monitoring {
    pub fn new(client: Client, key: CurrentKey) -> Arc<Self> {
        let mut monitoring = Self {
            client,
            key,
            readiness: Mutex::default(),
            registry: Registry::with_prefix("selex_gateway"),
            responses: Family::default(),
            durations: Histogram::new(exponential_buckets(0.001, 2.0, 16)),
            abandoned_calls: Counter::default(),
            active_calls: Gauge::default(),
            is_ready: Gauge::default(),
            key_info: Family::default(),
        };
        let Self {
            registry,
            responses,
            durations,
            abandoned_calls,
            active_calls,
            is_ready,
            key_info,
            ..
        } = &mut monitoring;
        registry.register("responses", "Answered calls, by HTTP status", responses.clone());
        registry.register("call_duration_seconds", "The time to answer a call", durations.clone());
        registry.register(
            "abandoned_calls",
            "Calls whose caller disconnected",
            abandoned_calls.clone(),
        );
        registry.register("active_calls", "Calls in progress", active_calls.clone());
        registry.register("ready", "1 if /readyz succeeds", is_ready.clone());
        registry.register("key_info", "1 for the key that signs new calls", key_info.clone());
        Arc::new(monitoring)
    }

    /// Returns the routes of the probes, which reveal too little to need a token.
    pub fn create_probe_routes(self: &Arc<Self>) -> Router {
        let router = Router::new().route("/livez", get(get_liveness));
        router.route("/readyz", get(get_readiness)).with_state(self.clone())
    }

    pub fn start_call(self: &Arc<Self>) -> ActiveCall {
        self.active_calls.inc();
        ActiveCall { monitoring: self.clone(), started_at: Instant::now(), status: None }
    }

    async fn check_readiness(&self) -> Readiness {
        // A result is reused, so that probes cannot load the cluster.
        let mut latest = self.readiness.lock().await;
        if let Some((checked_at, readiness)) = *latest
            && checked_at.elapsed() <= REFRESH_INTERVAL
        {
            return readiness;
        }
        let credentials = self.key.get_credentials();
        let (status, is_key_accepted) =
            tokio::join!(self.client.get_cluster_status(REFRESH_INTERVAL), credentials.check_key());
        let readiness = match is_key_accepted {
            Some(true) if status.health.is_serving() => Ok(()),
            Some(false) => Err(
                "the cluster refuses the gateway's key, which is revoked, replaced or not registered; check --key-file\n",
            ),
            _ => Err("the cluster is unreachable, or does not serve requests\n"),
        };
        *latest = Some((Instant::now(), readiness));
        readiness
    }
}

/// Reports that the gateway runs. It needs no token.
#[utoipa::path(get, path = "/livez", security(()), responses((status = 200, description = "It runs.")))]
async fn get_liveness() -> &'static str {
    "ok\n"
}

/// Reports whether calls can succeed. It needs no token.
#[utoipa::path(
    get,
    path = "/readyz",
    security(()),
    responses(
        (status = 200, description = "The cluster serves requests, and accepts the gateway's key."),
        (status = 503, description = "The text names the cause."),
    )
)]
async fn get_readiness(State(monitoring): State<Arc<Monitoring>>) -> (StatusCode, &'static str) {
    match monitoring.check_readiness().await {
        Ok(()) => (StatusCode::OK, "ok\n"),
        Err(cause) => (StatusCode::SERVICE_UNAVAILABLE, cause),
    }
}

/// Returns the gateway's metrics.
#[utoipa::path(
    get,
    path = "/metrics",
    responses((status = 200, content_type = "application/openmetrics-text", description = "The responses by status, and the calls' durations."))
)]
pub(crate) async fn get_metrics(State(monitoring): State<Arc<Monitoring>>) -> Response {
    monitoring.is_ready.set(monitoring.check_readiness().await.is_ok().into());
    let key = monitoring.key.get_credentials().get_public_key();
    monitoring.key_info.clear();
    monitoring.key_info.get_or_create(&[("public_key", key.to_string())]).set(1);
    let mut text = String::new();
    encode(&mut text, &monitoring.registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, OPENMETRICS_TYPE)], text).into_response()
}

/// Records a call's end when it is dropped. One that a disconnect has ended has no status.
pub(crate) struct ActiveCall {
    monitoring: Arc<Monitoring>,
    started_at: Instant,
    pub status: Option<u16>,
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        self.monitoring.active_calls.dec();
        let Some(status) = self.status else {
            self.monitoring.abandoned_calls.inc();
            return;
        };
        self.monitoring.responses.get_or_create(&[("status", status)]).inc();
        self.monitoring.durations.observe(self.started_at.elapsed().as_secs_f64());
    }
}

pub(crate) async fn measure_call(
    State(monitoring): State<Arc<Monitoring>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    let mut call = monitoring.start_call();
    let response = next.run(request).await;
    let is_abandoned = response.status().is_server_error() && caller.is_disconnected();
    call.status = (!is_abandoned).then(|| response.status().as_u16());
    drop(call);
    response
}
