//! The upload of the margin service's command line, gateway and Python client. It compares risk arrays
//! with the cluster's state before it orders any change, so it needs nothing new from the replicas.

mod review;

use std::env::temp_dir;
use std::fmt::Display;
use std::io::Read;
use std::path::Path;

use futures::TryStreamExt;
use review::{check_findings, find_kept_count};
use selex_client::{DatasetCallError, DatasetUpload, UploadReport, run_upload_step};
use selex_dataset::run_blocking;
use selex_filesystem::TemporaryFile;
use selex_margin::{MARKET_OBJECT, MarketData, RISK_ARRAYS_DATASET, RiskArrays, TailSetting};
use selex_margin_csv::ConvertedArrays;
use selex_operations::{CheckpointReader, OperationError, RemoteCluster};
use selex_types::limits::MAX_DATASET_BYTES;
use selex_types::{DatasetVersion, Digest, Revision, Sequence};

/// More than the header of converted arrays.
const PREFIX_BYTES: u64 = 4_096;

type Result<T> = std::result::Result<T, DatasetCallError>;

struct Review {
    summary: String,
    warnings: Vec<String>,
    /// The arrays with the `tail_count` in force, if they need it.
    copy: Option<TemporaryFile>,
    /// The version that the arrays were compared with.
    active_version: Option<DatasetVersion>,
    /// That of the bytes to upload.
    digest: Digest,
}

/// Refuses risk arrays that would have no effect, or that contradict the market data. Arrays that name no
/// `tail_count` get the one in force.
pub async fn upload_dataset(upload: DatasetUpload<'_>) -> Result<UploadReport> {
    if upload.name != RISK_ARRAYS_DATASET {
        return upload_unused_dataset(upload).await;
    }
    let Review { summary, warnings, copy, active_version, digest } =
        run_upload_step(&upload.context, review_arrays(&upload)).await??;
    let path = copy.as_ref().map_or(upload.path, TemporaryFile::path);
    let active = DatasetUpload { path, ..upload }.replace_version(active_version, digest).await?;
    Ok(UploadReport { active, summary: Some(summary), warnings })
}

async fn review_arrays(upload: &DatasetUpload<'_>) -> Result<Review> {
    let &DatasetUpload { client, identity, idle_timeout, is_confirmed, .. } = upload;
    let path = upload.path.to_owned();
    let (bytes, digest) = run_blocking(move || read_arrays(&path)).await?;
    let state = client.fetch_dataset_state(identity, idle_timeout).await?;
    let entry = state.entries.iter().find(|entry| entry.name == RISK_ARRAYS_DATASET);
    let active_version = entry.and_then(|entry| entry.active);
    let active = active_version.map(|version| version.content);
    let similar = active.filter(|content| content.byte_count == bytes.len() as u64);
    let (mut tail_count, mut bytes) = run_blocking(move || {
        (similar.and_then(|content| find_kept_count(&bytes, content.digest)), bytes)
    })
    .await;
    let (mut market, mut scenario_doubt) = (None, None);
    // The active file repairs a lost version, which no replica can deliver, and which stops checkpoints.
    if tail_count.is_none() && active.is_none_or(|content| content.digest != digest) {
        let membership = client.watch_membership().borrow().clone();
        let cluster =
            RemoteCluster::connect_to_members(client.cluster_id(), membership, &identity.get_key());
        let cluster = cluster.with_timeout(idle_timeout);
        // A confirmed file must only have the book's unit, which never changes.
        let min_sequence = if is_confirmed { Sequence(0) } else { state.sequence };
        let (market_data, has_had_dataset) = read_checkpoint(&cluster, min_sequence).await?;
        market = Some(market_data);
        let new = TailSetting::read(&bytes).map_err(refuse_file)?;
        if let Some(content) = active.filter(|_| new.named_count.is_none() || !is_confirmed) {
            let chunk = cluster.fetch_first_dataset_chunk(content).await.map_err(|error| {
                convert_error(error, "the active risk arrays", "name a tail_count and confirm it")
            })?;
            let active = TailSetting::read(&chunk).map_err(refuse_file)?;
            tail_count = new.select_kept_count(Some(active)).map_err(refuse_file)?;
            scenario_doubt = new.check_scenario_count(Some(active)).err();
        } else if active.is_none() && has_had_dataset {
            // The workers delete a removed version, and the state does not have its header.
            tail_count = new
                .select_kept_count(None)
                .map_err(|cause| refuse_file(format_args!("a dataset was removed, so {cause}")))?;
        }
    }
    let review = run_blocking(move || {
        tail_count
            .map(|count| TailSetting::write_count(&mut bytes, count))
            .transpose()
            .map_err(refuse_file)?;
        let arrays = RiskArrays::new(&bytes).map_err(refuse_file)?;
        let warnings = check_findings(
            &arrays,
            market.as_ref(),
            scenario_doubt,
            state.logic_version,
            is_confirmed,
        );
        let warnings = warnings.map_err(refuse_file)?;
        let copy = tail_count.map(|_| TemporaryFile::create(&temp_dir(), &bytes)).transpose();
        let copy = copy
            .map_err(|error| refuse_file(format_args!("cannot write a temporary file: {error}")))?;
        let digest = tail_count.map_or(digest, |_| Digest::of_bytes(&bytes));
        Result::Ok(Review { summary: arrays.to_string(), warnings, copy, active_version, digest })
    });
    review.await
}

/// Refuses risk arrays under a name that no margin reads.
async fn upload_unused_dataset(upload: DatasetUpload<'_>) -> Result<UploadReport> {
    let (name, path) = (upload.name, upload.path.to_owned());
    let has_arrays = run_blocking(move || {
        read_prefix(&path, PREFIX_BYTES).is_ok_and(|bytes| {
            TailSetting::read(&bytes).is_ok() || ConvertedArrays::is_convertible(&path)
        })
    });
    let message = format!("margins use only the dataset {RISK_ARRAYS_DATASET}, and not {name:?}");
    if has_arrays.await {
        return Err(refuse_file(format_args!("the file has risk arrays, but {message}")));
    }
    Ok(UploadReport { warnings: vec![message], ..upload.send().await? })
}

fn read_arrays(path: &Path) -> Result<(Vec<u8>, Digest)> {
    let describe_error =
        |error| refuse_file(format_args!("cannot read {}: {error}", path.display()));
    // A file of another kind is refused before it is in memory.
    TailSetting::read(&read_prefix(path, PREFIX_BYTES).map_err(describe_error)?)
        .map_err(refuse_file)?;
    let bytes = read_prefix(path, MAX_DATASET_BYTES + 1).map_err(describe_error)?;
    RiskArrays::new(&bytes).and_then(|arrays| arrays.check_index()).map_err(refuse_file)?;
    let digest = Digest::of_bytes(&bytes);
    Ok((bytes, digest))
}

fn read_prefix(path: &Path, byte_count: u64) -> std::io::Result<Vec<u8>> {
    let metadata = path.metadata()?;
    if !metadata.is_file() {
        return Err(std::io::Error::other("it is not a regular file"));
    }
    let mut bytes = Vec::with_capacity(metadata.len().min(byte_count) as usize);
    std::fs::File::open(path)?.take(byte_count).read_to_end(&mut bytes).map(|_| bytes)
}

/// Returns the market data and the revision of a stable checkpoint that covers `min_sequence`, and whether risk arrays
/// may have been active. The state does not keep the name of a former version.
async fn read_checkpoint(
    cluster: &RemoteCluster,
    min_sequence: Sequence,
) -> Result<((MarketData, Revision), bool)> {
    let describe_error = |error| {
        convert_error(error, "the market data", "confirm the upload, which accepts older data")
    };
    let reader = CheckpointReader::open(cluster, min_sequence).await.map_err(describe_error)?;
    let entry = reader.checkpoint().snapshot.find_object(MARKET_OBJECT);
    let objects = reader.read_objects(entry.into_iter()).try_collect::<Vec<_>>().await;
    let (_, object) = objects
        .map_err(describe_error)?
        .pop()
        .ok_or_else(|| refuse_file("the cluster is not one of the margin service"))?;
    let rules = &reader.checkpoint().snapshot.control().rules;
    let datasets = &rules.datasets;
    let has_had_dataset = !datasets.former_versions.is_empty()
        || datasets.entries.iter().any(|it| it.name == RISK_ARRAYS_DATASET && it.active.is_some());
    Ok(((MarketData::decode(&object).map_err(refuse_file)?, rules.revision), has_had_dataset))
}

fn convert_error(error: OperationError, subject: &str, alternative: &str) -> DatasetCallError {
    match error {
        OperationError::Unauthorized => refuse_file(error),
        error => DatasetCallError::Unavailable(format!(
            "cannot read {subject}: {error}. The active version is unchanged; repeat the upload, or \
             {alternative}"
        )),
    }
}

fn refuse_file(cause: impl Display) -> DatasetCallError {
    DatasetCallError::Invalid(format!("{cause}. The active version is unchanged"))
}
