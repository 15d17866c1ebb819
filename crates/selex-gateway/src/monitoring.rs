//! The gateway's `/livez`, `/readyz` and `/metrics`.

use std::sync::Arc;
use std::time::{Duration, Instant};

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
use tokio::sync::Mutex;

use crate::socket::Caller;

/// Also how long a result is reused, so that probes cannot load the cluster.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) struct Monitoring {
    client: Client,
    /// When the cluster was last asked, and whether it served.
    readiness: Mutex<Option<(Instant, bool)>>,
    registry: Registry,
    responses: Family<[(&'static str, u16); 1], Counter>,
    durations: Histogram,
    abandoned_calls: Counter,
    active_calls: Gauge,
    is_ready: Gauge,
}

impl Monitoring {
    pub fn new(client: Client) -> Arc<Self> {
        let mut monitoring = Self {
            client,
            readiness: Mutex::default(),
            registry: Registry::with_prefix("selex_gateway"),
            responses: Family::default(),
            durations: Histogram::new(exponential_buckets(0.001, 2.0, 16)),
            abandoned_calls: Counter::default(),
            active_calls: Gauge::default(),
            is_ready: Gauge::default(),
        };
        let Self {
            registry, responses, durations, abandoned_calls, active_calls, is_ready, ..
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
        Arc::new(monitoring)
    }

    /// Returns the routes of the probes, which reveal too little to need a token.
    pub fn create_probe_routes(self: &Arc<Self>) -> Router {
        let get_readiness =
            async |State(monitoring): State<Arc<Self>>| match monitoring.check_cluster().await {
                true => (StatusCode::OK, "ok\n"),
                false => (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "the cluster is unreachable, or does not serve requests\n",
                ),
            };
        let router = Router::new().route("/livez", get(async || "ok\n"));
        router.route("/readyz", get(get_readiness)).with_state(self.clone())
    }

    async fn check_cluster(&self) -> bool {
        let mut readiness = self.readiness.lock().await;
        if readiness.is_none_or(|(checked_at, _)| checked_at.elapsed() > STATUS_TIMEOUT) {
            let status = self.client.get_cluster_status(STATUS_TIMEOUT).await;
            *readiness = Some((Instant::now(), status.health.is_serving()));
        }
        readiness.is_some_and(|(_, is_ready)| is_ready)
    }
}

pub(crate) async fn get_metrics(State(monitoring): State<Arc<Monitoring>>) -> Response {
    monitoring.is_ready.set(monitoring.check_cluster().await.into());
    let mut text = String::new();
    encode(&mut text, &monitoring.registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, OPENMETRICS_TYPE)], text).into_response()
}

/// Records a call's end when it is dropped. One that a disconnect has ended has no status.
struct ActiveCall {
    monitoring: Arc<Monitoring>,
    started_at: Instant,
    status: Option<StatusCode>,
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        self.monitoring.active_calls.dec();
        let Some(status) = self.status else {
            self.monitoring.abandoned_calls.inc();
            return;
        };
        self.monitoring.responses.get_or_create(&[("status", status.as_u16())]).inc();
        self.monitoring.durations.observe(self.started_at.elapsed().as_secs_f64());
    }
}

pub(crate) async fn measure_call(
    State(monitoring): State<Arc<Monitoring>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    monitoring.active_calls.inc();
    let mut call = ActiveCall { monitoring, started_at: Instant::now(), status: None };
    let response = next.run(request).await;
    let is_abandoned = response.status().is_server_error() && caller.is_disconnected();
    call.status = (!is_abandoned).then(|| response.status());
    drop(call);
    response
}
