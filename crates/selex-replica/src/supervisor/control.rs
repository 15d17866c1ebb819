//! Calls the HTTP endpoints of a process, on this machine or another.

use anyhow::{Context, ensure};
use selex_config::ClusterDirectory;
use selex_faults::Faults;
use selex_types::ReplicaId;
use ureq::http::Response;
use ureq::{Agent, Body};

use crate::monitoring::PROCESS_ID_HEADER;

/// Fails with the reasons unless `/readyz` succeeds at `metrics_address`.
pub fn check_readiness(metrics_address: &str) -> anyhow::Result<()> {
    check_process_readiness(metrics_address, None)
}

/// Like [`check_readiness`], but also fails if another process than `process_id` responds.
pub(super) fn check_process_readiness(
    metrics_address: &str,
    process_id: Option<u32>,
) -> anyhow::Result<()> {
    let response = create_agent().get(format!("http://{metrics_address}/readyz")).call()?;
    let responder_id = response.headers().get(PROCESS_ID_HEADER);
    ensure!(
        process_id.is_none_or(|expected| responder_id == Some(&expected.into())),
        "another process listens on its metrics_address {metrics_address}"
    );
    check_response(Ok(response)).map(drop)
}

/// Returns the text of `/metrics`.
pub fn get_metrics(metrics_address: &str) -> anyhow::Result<String> {
    check_response(create_agent().get(format!("http://{metrics_address}/metrics")).call())
}

/// Replaces the faults of every process of `replica`, which must run with
/// `--enable-fault-injection`. Returns the first error after trying all processes.
pub fn set_faults(
    directory: &ClusterDirectory,
    replica: ReplicaId,
    faults: Faults,
) -> anyhow::Result<()> {
    let body = serde_json::to_string(&faults)?;
    let send_faults = |process| {
        let address = directory.load_metrics_address(process)?;
        let address = address.with_context(|| format!("{process} has no metrics_address"))?;
        let request = create_agent().put(format!("http://{address}/faults"));
        check_response(request.content_type("application/json").send(&body))
            .map(drop)
            .with_context(|| format!("cannot set the faults of {process} at {address}"))
    };
    let processes = directory.list_processes(replica)?;
    processes.into_iter().map(send_faults).collect::<Vec<_>>().into_iter().collect()
}

fn create_agent() -> Agent {
    let config =
        Agent::config_builder().timeout_global(Some(crate::monitoring::CONNECTION_TIMEOUT));
    config.proxy(None).http_status_as_error(false).build().into()
}

fn check_response(response: Result<Response<Body>, ureq::Error>) -> anyhow::Result<String> {
    let mut response = response?;
    let text = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "{}", text.trim_end());
    Ok(text)
}
