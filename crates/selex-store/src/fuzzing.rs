//! The properties of recovery from an arbitrary journal file, for property tests and fuzz targets.
//! Each function takes an empty `directory`.

use std::path::Path;

use selex_types::{BucketId, Object, ObjectId, ObjectVersion, Sequence};

use crate::frame::{HEADER_BYTES, encode_header};
use crate::{CheckpointStore, Loaded, ObjectStore, StoreError};

const BUCKET_COUNT: u16 = 2;

/// Adds two journal files: `bytes`, and `bytes` as one frame with a corrected header.
fn write_journals(directory: &Path, bytes: &[u8]) {
    let payload = bytes.get(HEADER_BYTES..).unwrap_or_default();
    let header = encode_header(payload.len() as u64, crc32fast::hash(payload));
    std::fs::write(directory.join("0000000001.journal"), bytes).unwrap();
    std::fs::write(directory.join("0000000002.journal"), [&header, payload].concat()).unwrap();
}

/// Panics unless the store opens, accepts a write, and can free all of its pages.
pub fn check_object_journal(directory: &Path, bytes: &[u8]) {
    write_journals(directory, bytes);
    std::fs::write(directory.join("0000000000.pages"), [1; 16 << 10]).unwrap();
    let store = ObjectStore::open(directory, BUCKET_COUNT).unwrap();
    store.scrub_versions(&mut None, u64::MAX).unwrap();
    let key = ObjectVersion { object: ObjectId(7), version: Sequence(9) };
    let object = Object::from_bytes("contents".into()).unwrap();
    store.write_version(key, &object).unwrap();
    assert_eq!(store.load_version(key).unwrap(), Loaded::Found { version: key.version, object });
    for bucket in (0..BUCKET_COUNT).map(BucketId) {
        store.release_bucket(bucket, Sequence(u64::MAX)).unwrap();
    }
    assert_eq!(store.get_statistics().live_bytes, 0);
}

/// Panics unless loading reports damage, or yields no checkpoint other than a certified one.
pub fn check_checkpoint_journal(directory: &Path, bytes: &[u8]) {
    write_journals(directory, bytes);
    match CheckpointStore::open(directory).unwrap().load() {
        Ok(Some(checkpoint)) => assert_eq!(checkpoint.snapshot.root(), checkpoint.certificate.root),
        Ok(None) | Err(StoreError::DamagedCheckpoint { .. }) => {}
        Err(error) => panic!("unexpected error: {error}"),
    }
}
