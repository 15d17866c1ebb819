//! Answers the downloads of workers and administrators, and the uploads of administrators.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use selex_dataset::{
    CONNECTION_LIMITS, DatasetRequest, DatasetResponse, get_chunk_range, run_blocking,
};
use selex_transport::{Connection, Priority};
use selex_types::timing::IDLE_TIMEOUT;
use selex_types::{DatasetContent, DatasetVersion, ReplicaId, decode, encode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Shared;
use super::copy::LocalCopy;

const MAX_CONNECTION_COUNT_PER_REPLICA: usize = 2;
const MAX_ADMINISTRATOR_CONNECTION_COUNT: usize = 8;
/// The least that a request counts for against a connection's rate.
const MIN_REQUEST_BYTES: usize = 64 << 10;

/// The replica of a worker, or `None` for an administrator.
type Requester = Option<ReplicaId>;

#[derive(Default)]
pub struct ConnectionLimits(HashMap<Requester, Arc<Semaphore>>);

impl ConnectionLimits {
    pub fn acquire_permit(&mut self, requester: Requester) -> Option<OwnedSemaphorePermit> {
        let limit = match requester {
            Some(_) => MAX_CONNECTION_COUNT_PER_REPLICA,
            None => MAX_ADMINISTRATOR_CONNECTION_COUNT,
        };
        let permits = self.0.entry(requester).or_insert_with(|| Semaphore::new(limit).into());
        permits.clone().try_acquire_owned().ok()
    }
}

pub async fn serve_connection(shared: &Shared, mut connection: Connection, requester: Requester) {
    let exchange = async {
        connection.move_to_current_runtime().ok()?;
        let (sender, mut receiver) = connection.split(CONNECTION_LIMITS);
        let mut due_at = Instant::now();
        while let Ok(frame) = receiver.receive().await {
            let response = answer_request(shared, requester, decode(&frame).ok()?).await;
            let response = encode(&response.unwrap_or_else(DatasetResponse::Refused));
            let byte_count = (frame.len() + response.len()).max(MIN_REQUEST_BYTES);
            sender.wait_for_capacity().await;
            sender.send(response, Priority::Immediate).ok()?;
            let cost = Duration::from_secs_f64(byte_count as f64 / shared.bytes_per_second as f64);
            due_at = (due_at + cost).max(Instant::now());
            sleep_until(due_at).await;
        }
        Some(())
    };
    // A longer transfer connects again, so a revoked key loses its access.
    drop(timeout(IDLE_TIMEOUT, exchange).await);
}

async fn answer_request(
    shared: &Shared,
    requester: Requester,
    request: DatasetRequest,
) -> Result<DatasetResponse, String> {
    let result = match request {
        DatasetRequest::GetChunkDigests(content) => {
            let copy = find_source(shared, content)?;
            let digests = copy.file.get_chunk_digests().ok_or("it has no part of the dataset")?;
            Ok(DatasetResponse::ChunkDigests(digests, copy.list_unavailable_chunks()))
        }
        DatasetRequest::GetChunk(content, index) => {
            let copy = find_source(shared, content)?;
            let range = get_chunk_range(content.byte_count, index as usize);
            let range = range.ok_or_else(|| format!("the dataset has no chunk {index}"))?;
            let chunk = match copy.get_dataset() {
                Some(dataset) => dataset.bytes.slice(range),
                None => (run_blocking(move || copy.file.read_chunk(index)).await)
                    .map_err(|error| error.to_string())?,
            };
            let (chunk, delay) = shared.faults.rewrite_chunk(requester, chunk);
            if !delay.is_zero() {
                sleep(delay).await;
            }
            Ok(DatasetResponse::Chunk(chunk))
        }
        DatasetRequest::BeginUpload(version, digests) => {
            let copy = find_target(shared, requester, version)?;
            copy.wait_for_active_reservations(shared).await;
            let missing = run_blocking(move || copy.file.begin_transfer(digests)).await;
            missing.map(DatasetResponse::MissingChunks)
        }
        DatasetRequest::PutChunk(version, index, chunk) => {
            let copy = find_target(shared, requester, version)?;
            let result = run_blocking(move || copy.file.write_chunk(index, &chunk)).await;
            result.map(|()| DatasetResponse::ChunkWritten)
        }
    };
    result.map_err(|error| error.to_string())
}

fn find_source(shared: &Shared, content: DatasetContent) -> Result<Arc<LocalCopy>, String> {
    let copies = shared.list_copies().into_iter().filter(|copy| copy.version.content == content);
    let copy = copies.min_by_key(|copy| copy.list_unavailable_chunks().len());
    copy.ok_or_else(|| format!("it has no dataset with the digest {}", content.digest))
}

fn find_target(
    shared: &Shared,
    requester: Requester,
    version: DatasetVersion,
) -> Result<Arc<LocalCopy>, String> {
    if requester.is_some() {
        return Err("only an administrator may upload a dataset".into());
    }
    let copy = shared.lock_copies().get(&version).map(|(copy, _)| copy.clone());
    copy.ok_or_else(|| format!("version {} is not staged there", version.number))
}
