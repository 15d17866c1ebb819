//! The status page: static files, and the JSON that they display.

mod events;
mod overview;
mod pauses;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router, middleware};
use parking_lot::Mutex;
use selex_client::Client;
use selex_types::LocalTime;
use selex_types::timing::REFRESH_INTERVAL;
use tokio::time::MissedTickBehavior;

use self::events::EventLog;
use self::overview::Overview;
use self::pauses::PauseDetector;
use crate::access::{Access, check_access};
use crate::{Server, StartError};

const QUERY_TIMEOUT: Duration = Duration::from_millis(800);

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
        tokio::spawn(sample_cluster(client, Arc::downgrade(&dashboard), event_path));
        let mut router = Router::new()
            .route("/", serve_file("text/html; charset=utf-8", include_str!("index.html")))
            .route("/page.css", serve_file("text/css", include_str!("page.css")))
            .route("/page.js", serve_file("text/javascript", include_str!("page.js")))
            .route("/overview.json", get(get_overview))
            .with_state(dashboard);
        if address.ip().is_loopback() {
            router = router.layer(middleware::from_fn_with_state(Access::Local, check_access));
        }
        Server::bind(address, router).await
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

async fn sample_cluster(client: Client, dashboard: Weak<Dashboard>, event_path: Option<PathBuf>) {
    let mut saved_events = EventLog::default();
    let mut timer = tokio::time::interval(REFRESH_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut pauses = PauseDetector::new();
    loop {
        pauses.monitor_future(timer.tick()).await;
        // Replicas that respond do so at once, however long the others take.
        let sampled_at = LocalTime::now();
        let status = pauses.monitor_future(client.get_cluster_status(QUERY_TIMEOUT)).await;
        let was_paused = pauses.has_affected_query(sampled_at.to_instant().into());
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
            if let Ok(Err(error)) = pauses.monitor_future(saving).await {
                tracing::warn!(%error, path = %event_path.display(), "cannot save the events");
            }
        }
    }
}
