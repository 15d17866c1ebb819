//! The messages on a connection to a worker with [`Purpose::Dataset`], and the dialer's side of it.
//! The worker answers each request once, in order.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_transport::{
    Endpoint, FrameReceiver, FrameSender, Limits, Priority, Purpose, TransportError,
};
use selex_types::{DatasetContent, DatasetVersion, Digest, WorkerInfo, decode, encode};

use crate::hashing::{are_digests_of, hash_whole_chunk};
use crate::{CHUNK_BYTES, DatasetError, DatasetFile, run_blocking};

/// A transfer moves to another worker after this long, which bounds the delay by a slow or faulty one.
pub const TRANSFER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);
/// The unanswered requests on one connection.
const WINDOW_CHUNK_COUNT: usize = 8;
const MAX_MESSAGE_BYTES: usize = CHUNK_BYTES + 1024;
/// The limits of both ends.
pub const CONNECTION_LIMITS: Limits =
    Limits::new(MAX_MESSAGE_BYTES, (WINDOW_CHUNK_COUNT + 1) * MAX_MESSAGE_BYTES);

type Result<T> = std::result::Result<T, DatasetError>;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum DatasetRequest {
    GetChunkDigests(DatasetContent),
    GetChunk(DatasetContent, u32),
    /// Only an administrator may send this and the next, and only for a version in the replicated state.
    BeginUpload(DatasetVersion, Arc<[Digest]>),
    PutChunk(DatasetVersion, u32, Bytes),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum DatasetResponse {
    /// With the indexes of the chunks that the worker lacks, in ascending order.
    ChunkDigests(Arc<[Digest]>, Vec<u32>),
    Chunk(Bytes),
    MissingChunks(Vec<u32>),
    ChunkWritten,
    Refused(String),
}

/// Its transfers have no timeout. One that is cancelled keeps its progress for the next.
pub struct DatasetConnection {
    sender: FrameSender,
    receiver: FrameReceiver,
}

impl DatasetConnection {
    pub async fn connect(endpoint: &Endpoint, worker: &WorkerInfo) -> Result<Self> {
        let connection = endpoint.connect(&worker.address, worker.key, Purpose::Dataset).await?;
        let (sender, receiver) = connection.split(CONNECTION_LIMITS);
        Ok(Self { sender, receiver })
    }

    /// Writes the chunks that `file` lacks and the worker has. `report_progress` is called after each.
    pub async fn download_file(
        mut self,
        file: &Arc<DatasetFile>,
        mut report_progress: impl FnMut(),
    ) -> Result<()> {
        let content = file.content();
        self.send_request(&DatasetRequest::GetChunkDigests(content))?;
        let DatasetResponse::ChunkDigests(digests, unavailable) = self.receive_response().await?
        else {
            return Err(DatasetError::UnexpectedResponse);
        };
        let target = file.clone();
        let mut missing = run_blocking(move || target.begin_transfer(digests)).await?;
        missing.retain(|index| unavailable.binary_search(index).is_err());
        let mut requests = missing.iter().map(|&index| DatasetRequest::GetChunk(content, index));
        for request in requests.by_ref().take(WINDOW_CHUNK_COUNT - 1) {
            self.send_request(&request)?;
        }
        for index in missing.clone() {
            requests.next().map_or(Ok(()), |request| self.send_request(&request))?;
            let DatasetResponse::Chunk(chunk) = self.receive_response().await? else {
                return Err(DatasetError::UnexpectedResponse);
            };
            let target = file.clone();
            run_blocking(move || target.write_chunk(index, &chunk)).await?;
            report_progress();
        }
        Ok(())
    }

    /// Returns the verified first chunk of `content`.
    pub async fn fetch_first_chunk(mut self, content: DatasetContent) -> Result<Bytes> {
        self.send_request(&DatasetRequest::GetChunkDigests(content))?;
        self.send_request(&DatasetRequest::GetChunk(content, 0))?;
        let (DatasetResponse::ChunkDigests(digests, _), DatasetResponse::Chunk(chunk)) =
            (self.receive_response().await?, self.receive_response().await?)
        else {
            return Err(DatasetError::UnexpectedResponse);
        };
        let is_valid = are_digests_of(content, &digests)
            && hash_whole_chunk(content.byte_count, 0, &chunk) == digests.first().copied();
        is_valid.then_some(chunk).ok_or(DatasetError::WrongBytes)
    }

    /// Sends the chunks of `file` that the worker lacks for the version `number`.
    pub async fn upload_file(mut self, file: &Arc<DatasetFile>, number: u32) -> Result<()> {
        let version = DatasetVersion { number, content: file.content() };
        let digests = file.get_chunk_digests().expect("a source has its digests");
        self.send_request(&DatasetRequest::BeginUpload(version, digests.clone()))?;
        let DatasetResponse::MissingChunks(missing) = self.receive_response().await? else {
            return Err(DatasetError::UnexpectedResponse);
        };
        let mut unanswered_count = 0;
        for index in (0..digests.len() as u32).filter(|index| missing.binary_search(index).is_ok())
        {
            let source = file.clone();
            let chunk = run_blocking(move || source.read_chunk(index)).await?;
            self.send_request(&DatasetRequest::PutChunk(version, index, chunk))?;
            match unanswered_count + 1 < WINDOW_CHUNK_COUNT {
                true => unanswered_count += 1,
                false => drop(self.receive_response().await?),
            }
        }
        for _ in 0..unanswered_count {
            self.receive_response().await?;
        }
        Ok(())
    }

    fn send_request(&self, request: &DatasetRequest) -> Result<()> {
        let result = self.sender.send(encode(request), Priority::Immediate);
        result.map_err(|_| TransportError::Closed.into())
    }

    async fn receive_response(&mut self) -> Result<DatasetResponse> {
        match decode(&self.receiver.receive().await?) {
            Ok(DatasetResponse::Refused(cause)) => {
                let characters = cause.chars().filter(|character| !character.is_control());
                Err(DatasetError::Refused(characters.take(512).collect()))
            }
            response => response.map_err(|_| DatasetError::UnexpectedResponse),
        }
    }
}
