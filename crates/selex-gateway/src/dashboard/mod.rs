//! The status page: static files, and the JSON that they display.

mod events;
mod overview;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Instant;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router, middleware};
use parking_lot::Mutex;
use selex_client::Client;
use selex_types::LocalTime;
use selex_types::timing::{GRACE_PERIOD, REFRESH_INTERVAL};
use tokio::time::MissedTickBehavior;

use self::events::EventLog;
use self::overview::Overview;
use crate::access::{Access, check_access};
use crate::stalls::StallDetector;
use crate::{Server, StartError};

/// The status page of one cluster.
pub struct Dashboard {
    overview: Mutex<Overview>,
}

impl Dashboard {
    /// Starts to sample the cluster, and to listen. The page is read-only and shows only what any
    /// replica tells anyone, so it has no authentication.
    /// It keeps its list of events in the file `event_path`, if any.
    pub async fn bind(
        client: Client,
        address: SocketAddr,
        event_path: Option<PathBuf>,
    ) -> Result<Server, StartError> {
        let load_events = |path: &PathBuf| EventLog::load(path).map_err(StartError::from_io(path));
        let events = event_path.as_ref().map(load_events).transpose()?.unwrap_or_default();
        let dashboard = Arc::new(Self { overview: Mutex::new(Overview::new(events)) });
        let mut router = Router::new()
            .route("/", serve_file("text/html; charset=utf-8", include_str!("index.html")))
            .route("/page.css", serve_file("text/css", include_str!("page.css")))
            .route("/page.js", serve_file("text/javascript", include_str!("page.js")))
            .route("/overview.json", get(get_overview))
            .with_state(dashboard.clone());
        if address.ip().is_loopback() {
            router = router.layer(middleware::from_fn_with_state(Access::Local, check_access));
        }
        let server = Server::bind(address, router).await?;
        let stalls = server.stall_detector.clone();
        tokio::spawn(sample_cluster(client, Arc::downgrade(&dashboard), stalls, event_path));
        Ok(server)
    }
}

fn serve_file(content_type: &'static str, body: &'static str) -> MethodRouter<Arc<Dashboard>> {
    let policy = "default-src 'self'; img-src data:";
    let headers = [(header::CONTENT_TYPE, content_type), (header::CONTENT_SECURITY_POLICY, policy)];
    get((headers, body))
}

async fn get_overview(State(dashboard): State<Arc<Dashboard>>) -> Response {
    let body = Json(dashboard.overview.lock().to_json(LocalTime::now()));
    ([(header::CACHE_CONTROL, "no-store")], body).into_response()
}

async fn sample_cluster(
    client: Client,
    dashboard: Weak<Dashboard>,
    stalls: StallDetector,
    event_path: Option<PathBuf>,
) {
    let mut saved_events = EventLog::default();
    let mut timer = tokio::time::interval(REFRESH_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let started_at = Instant::now();
    loop {
        timer.tick().await;
        // Replicas that respond do so at once, however long the others take. Those have until the next sample.
        let sampled_at = LocalTime::now();
        let status = client.get_cluster_status(REFRESH_INTERVAL).await;
        // A shorter stall leaves a query half of its timeout. After a longer one, as after the start,
        // the client may first have to connect.
        let resumed_at = stalls.find_last_stall_end(REFRESH_INTERVAL / 2).unwrap_or(started_at);
        let was_paused = sampled_at.to_instant() < resumed_at + GRACE_PERIOD;
        let Some(dashboard) = dashboard.upgrade() else { return };
        dashboard.overview.lock().add_sample(status, sampled_at, was_paused);
        let events = dashboard.overview.lock().events.clone();
        if let Some(event_path) = &event_path
            && events.is_newer_than(&saved_events)
        {
            saved_events = events.clone();
            let path = event_path.clone();
            let saving = tokio::task::spawn_blocking(move || events.save(path));
            // The page is needed most when something is wrong, so a full disk must not end it.
            if let Ok(Err(error)) = saving.await {
                tracing::warn!(%error, path = %event_path.display(), "cannot save the events");
            }
        }
    }
}
