//! Reads the idempotency keys that a gateway of release 0.1 stored (format `gateway keys 1`).
//!
//! The cluster has no evidence of those keys, so only these files prevent their second effect. A
//! file is a sequence of batches, each with a checksum, a length, a version and records. A crash
//! can have damaged only its last batch, whose requests were never sent. Zeros follow that batch.
//!
//! A request without a stored response has its outcome only in its session, until that is evicted.
//! So the gateway adds a file with each [`Resolution`] that it learns.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use borsh::BorshDeserialize;
use selex_client::{Accepted, CallError, CallResult, Client, PreparedRequest, Rejection};
use selex_config::SourceCluster;
use selex_types::{
    ClientId, ClusterId, Digest, IdempotencyKey, Request, RequestResult, Sequence, Timestamp,
    decode, encode,
};

use crate::StartError;
use crate::gateway::decode_key;
use crate::response::JsonResponse;

const VERSION: u8 = 1;
/// The longest header value that release 0.1 accepted.
const MAX_KEY_BYTES: usize = 255;
/// Marks the start of a batch, so that intact batches can be found behind a damaged one.
const MAGIC: &[u8; 4] = b"sxik";

/// The outcome of a [`Progress::Prepared`] request. `None` if it never takes effect.
type Resolution = Option<(Sequence, RequestResult)>;

/// All that is known about one key.
#[derive(BorshDeserialize)]
pub(crate) struct Record {
    key: Digest,
    pub payload_digest: Digest,
    created_at: Timestamp,
    pub progress: Progress,
    #[borsh(skip)]
    resolution: OnceLock<Box<Resolution>>,
}

#[derive(BorshDeserialize)]
pub(crate) enum Progress {
    /// The request may have been sent.
    Prepared(Box<Request>),
    Settled(JsonResponse),
}

impl Record {
    fn get_resolution_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{}-{}.outcome", self.key, self.created_at.0))
    }

    fn load_resolution(&mut self, directory: &Path) -> Result<(), StartError> {
        let path = self.get_resolution_path(directory);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(StartError::from_io(&path))?,
        };
        let Some(Ok((VERSION, resolution))) =
            split_batch(&bytes).map(|(body, _)| decode::<(u8, Resolution)>(body))
        else {
            return Err(StartError::DamagedLog { path, offset: 0 });
        };
        self.resolution = Box::new(resolution).into();
        Ok(())
    }

    fn store_resolution(&self, directory: &Path, resolution: Resolution) -> &Resolution {
        self.resolution.get_or_init(|| {
            let (path, body) = (self.get_resolution_path(directory), encode(&(VERSION, &resolution)));
            let batch = encode(&(MAGIC, Digest::of_bytes(&body), body));
            if let Err(error) = selex_filesystem::replace_durable_file(&path, &batch) {
                tracing::warn!(%error, ?path, "a stored key's outcome is known only until the next start");
            }
            Box::new(resolution)
        })
    }

    /// Returns the request's sequence number, if it is known.
    fn get_sequence(&self) -> Option<Sequence> {
        let Progress::Settled(response) = &self.progress else {
            return Option::as_ref(self.resolution.get()?).map(|(sequence, _)| *sequence);
        };
        let body: serde_json::Value = serde_json::from_slice(&response.body).ok()?;
        body["sequence"].as_u64().map(Sequence)
    }
}

pub(crate) struct StoredKeys {
    directory: PathBuf,
    scope: (ClusterId, ClientId),
    /// A record's digest covers the cluster of its time, which may since have been restored.
    source_clusters: Vec<SourceCluster>,
    retention: Duration,
    records: BTreeMap<Digest, Record>,
}

impl StoredKeys {
    /// Reads `directory`, which may be absent, and changes nothing in it.
    pub fn load(
        directory: &Path,
        scope: (ClusterId, ClientId),
        source_clusters: &[SourceCluster],
        retention: Duration,
    ) -> Result<Self, StartError> {
        let mut records = BTreeMap::<Digest, Record>::new();
        for path in list_files(directory).map_err(StartError::from_io(directory))? {
            let bytes = std::fs::read(&path).map_err(StartError::from_io(&path))?;
            let in_file =
                decode_file(&bytes).map_err(|offset| StartError::DamagedLog { path, offset })?;
            for record in in_file {
                // A late record of an expired use of a key must not replace a newer use.
                if records.get(&record.key).is_none_or(|old| old.created_at <= record.created_at) {
                    records.insert(record.key, record);
                }
            }
        }
        for record in
            records.values_mut().filter(|record| matches!(record.progress, Progress::Prepared(_)))
        {
            record.load_resolution(directory)?;
        }
        Ok(Self {
            directory: directory.into(),
            scope,
            source_clusters: source_clusters.into(),
            retention,
            records,
        })
    }

    pub fn iter_prepared(&self) -> impl Iterator<Item = (&Record, &Request)> {
        self.records.values().filter_map(|record| match &record.progress {
            Progress::Prepared(request) => Some((record, &**request)),
            Progress::Settled(_) => None,
        })
    }

    /// Returns the outcome of the `request` of `record`, or `None` if it never takes effect.
    pub async fn resolve_request(
        &self,
        record: &Record,
        request: &Request,
        client: &Client,
        timeout: Duration,
    ) -> Option<CallResult> {
        let resolution = match record.resolution.get() {
            Some(resolution) => resolution,
            None => {
                let request = PreparedRequest::restore(request.clone());
                let resolution = match client.resolve_request(&request, timeout).await {
                    Ok(Accepted { sequence, reply, .. }) => Some((sequence, Ok(reply))),
                    Err(CallError::Rejected(Rejection::Failed { sequence, failure })) => {
                        Some((sequence, Err(failure)))
                    }
                    // A request in the old format can no longer be ordered.
                    Err(CallError::Expired { .. }) => None,
                    result => return Some(result),
                };
                record.store_resolution(&self.directory, resolution)
            }
        };
        let (sequence, result) = Resolution::clone(resolution)?;
        Some(match result {
            Ok(reply) => {
                Ok(Accepted { sequence, reply, was_refused: false, quorum_wait: Duration::ZERO })
            }
            Err(failure) => Err(Rejection::Failed { sequence, failure }.into()),
        })
    }

    /// Returns the records of the header value `key`, and then those of the other values that name
    /// the same key now. Release 0.1 compared their bytes.
    pub fn list_records(&self, key: &[u8], cluster_time: Option<Timestamp>) -> Vec<&Record> {
        if self.records.is_empty() {
            return Vec::new();
        }
        // The Latin-1 encodings of these texts include the UTF-8 encoding of each.
        let texts = IdempotencyKey::list_equivalent_texts(&decode_key(key), MAX_KEY_BYTES);
        let encode_latin1 = |text: &String| -> Option<Vec<u8>> {
            text.chars().map(|character| character.try_into().ok()).collect()
        };
        let other_values = texts.iter().filter_map(encode_latin1).filter(|value| value != key);
        let values = std::iter::once(key.to_vec()).chain(other_values);
        values.filter_map(|value| self.find_record(&value, cluster_time)).collect()
    }

    /// Returns the record of `key`, unless its retention has passed at `cluster_time`. That time is
    /// immune to steps of this machine's clock. A key whose effect a restore has lost has no record.
    fn find_record(&self, key: &[u8], cluster_time: Option<Timestamp>) -> Option<&Record> {
        let (cluster, client) = self.scope;
        let find_in_cluster = |cluster: ClusterId| {
            self.records.get(&Digest::of_value("selex idempotency key", &(cluster, client, key)))
        };
        let find_in_source = |source: &SourceCluster| {
            find_in_cluster(source.id)
                .filter(|record| record.get_sequence() <= Some(source.sequence))
        };
        let record = find_in_cluster(cluster)
            .or_else(|| self.source_clusters.iter().find_map(find_in_source))?;
        let age = cluster_time.unwrap_or_default().duration_since(record.created_at);
        (age <= self.retention).then_some(record)
    }
}

/// Lists the files, oldest first. Their names are numbers of equal length.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match directory.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "keys"));
    paths.sort_unstable();
    Ok(paths)
}

/// Splits off the body of the batch at the start of `bytes`, if that is intact.
fn split_batch(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (checksum, bytes) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (length, bytes) = bytes.split_first_chunk()?;
    let (body, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (Digest::of_bytes(body).0 == *checksum).then_some((body, rest))
}

/// The error is the offset of any damage that a crash does not explain.
fn decode_file(bytes: &[u8]) -> Result<Vec<Record>, usize> {
    let (mut records, mut unread) = (Vec::new(), bytes);
    while let Some((body, rest)) = split_batch(unread) {
        let Ok((VERSION, batch)) = decode::<(u8, Vec<Record>)>(body) else {
            return Err(bytes.len() - unread.len());
        };
        records.extend(batch);
        unread = rest;
    }
    let has_later_batch = (1..unread.len()).any(|offset| split_batch(&unread[offset..]).is_some());
    if has_later_batch { Err(bytes.len() - unread.len()) } else { Ok(records) }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use selex_types::encode;

    use super::*;

    const SCOPE: (ClusterId, ClientId) = (ClusterId([1; 16]), ClientId(2));

    fn encode_batch(key: &[u8], created_at_us: u64) -> Bytes {
        let key = Digest::of_value("selex idempotency key", &(SCOPE, key));
        let settled = (1_u8, 200_u16, r#"{"sequence":7}"#);
        let body = encode(&(VERSION, vec![(key, Digest::ZERO, created_at_us, settled)]));
        encode(&(MAGIC, Digest::of_bytes(&body), body))
    }

    #[test]
    fn torn_last_batch_is_ignored_and_earlier_damage_is_an_error() {
        let count_records = |bytes: &[u8]| decode_file(bytes).map(|records| records.len());
        let batch = encode_batch(b"a", 1);
        let file = batch.repeat(2);
        for length in 0..=file.len() {
            assert_eq!(count_records(&file[..length]), Ok(length / batch.len()));
        }
        for offset in 0..file.len() {
            let mut damaged = file.clone();
            damaged[offset] ^= 0x80;
            assert_eq!(count_records(&damaged), if offset < batch.len() { Err(0) } else { Ok(1) });
        }
    }

    #[test]
    fn key_survives_a_restore_that_keeps_its_effect() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("0000000000.keys"), encode_batch(b"a", 1)).unwrap();
        for (sequence, is_found) in [(6, false), (7, true)] {
            let sources = [SourceCluster { id: SCOPE.0, sequence: Sequence(sequence) }];
            let scope = (ClusterId([2; 16]), SCOPE.1);
            let keys = StoredKeys::load(directory.path(), scope, &sources, Duration::MAX).unwrap();
            assert_eq!(keys.find_record(b"a", None).is_some(), is_found);
        }
    }

    #[test]
    fn key_is_found_in_other_quotes_and_encodings() {
        let values: [&[u8]; 6] = [
            b"\\\xe9",
            "\\é".as_bytes(),
            "\\Ã©".as_bytes(),
            b"\"\\\\\xe9\"",
            r#""\\é""#.as_bytes(),
            r#""\"\\\\é\"""#.as_bytes(),
        ];
        for stored in values {
            let directory = tempfile::tempdir().unwrap();
            std::fs::write(directory.path().join("0.keys"), encode_batch(stored, 1)).unwrap();
            let keys = StoredKeys::load(directory.path(), SCOPE, &[], Duration::MAX).unwrap();
            assert_eq!(values.map(|value| keys.list_records(value, None).len()), [1; 6]);
            assert!(keys.list_records(b"\\e", None).is_empty());
        }
    }

    #[test]
    fn learned_outcome_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let identity =
            selex_client::Identity::new(SCOPE.0, SCOPE.1, selex_types::SecretKey::generate());
        let request = identity.prepare_request(Bytes::new());
        request.sign_attempt(Timestamp(0), Duration::MAX);
        let record = (Digest::ZERO, Digest::ZERO, 1_u64, 0_u8, request.get_attempt().unwrap());
        let body = encode(&(VERSION, vec![record]));
        let batch = encode(&(MAGIC, Digest::of_bytes(&body), body));
        std::fs::write(directory.path().join("0000000000.keys"), batch).unwrap();
        let load_record = || {
            let keys = StoredKeys::load(directory.path(), SCOPE, &[], Duration::MAX).unwrap();
            keys.records.into_values().next().unwrap()
        };
        assert_eq!(load_record().resolution.get(), None);
        let resolution = Some((Sequence(7), Ok("reply".into())));
        load_record().store_resolution(directory.path(), resolution.clone());
        assert_eq!(load_record().resolution.get(), Some(&Box::new(resolution)));
        assert_eq!(load_record().get_sequence(), Some(Sequence(7)));
    }

    #[test]
    fn newest_use_of_a_key_is_found_until_its_retention_has_passed() {
        let directory = tempfile::tempdir().unwrap();
        let batches = [100, 120, 100].map(|created_at_us| encode_batch(b"a", created_at_us));
        std::fs::write(directory.path().join("0000000000.keys"), batches.concat()).unwrap();
        let keys =
            StoredKeys::load(directory.path(), SCOPE, &[], Duration::from_micros(100)).unwrap();
        let is_found =
            |key, time_us: Option<u64>| keys.find_record(key, time_us.map(Timestamp)).is_some();
        assert!(is_found(b"a", Some(220)) && is_found(b"a", None));
        assert!(!is_found(b"a", Some(221)) && !is_found(b"b", None));
    }
}
