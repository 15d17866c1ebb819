//! Reads the objects of a backup from releases up to 0.4, which are all in one file.

use std::path::Path;

use selex_types::limits::MAX_SHARED_OBJECT_BYTES;
use selex_types::{BucketId, Digest, ObjectId, Snapshot};

use super::bucket::{BucketIndex, Extent};
use crate::error::Result;
use crate::file::ValueReader;

const FILE_NAME: &str = "objects.bin";
/// Version 2 adds [`LOST_LENGTH`].
const FORMATS: [&str; 2] = ["selex backup objects 2", "selex backup objects 1"];
/// The length of an object that no replica had.
const LOST_LENGTH: u32 = u32::MAX;

/// Returns each bucket's index, in which an object is one extent without a digest, and the lost objects.
pub(super) fn index_objects(
    backup: &Path,
    snapshot: &Snapshot,
) -> Result<(Vec<BucketIndex>, Vec<ObjectId>)> {
    let path = backup.join(FILE_NAME);
    let mut file = ValueReader::open(&path, &FORMATS)?;
    let (mut indexes, mut lost_objects) = (Vec::new(), Vec::new());
    for bucket in (0..snapshot.bucket_count()).map(BucketId) {
        let mut index = BucketIndex { path: path.clone(), ..BucketIndex::default() };
        for entry in snapshot.iter_bucket(bucket) {
            match file.read_value()? {
                LOST_LENGTH => lost_objects.push(entry.object),
                length if length as usize <= MAX_SHARED_OBJECT_BYTES => {
                    let extent =
                        Extent { digest: Digest::ZERO, offset: file.skip_bytes(length)?, length };
                    index.objects.insert(entry.object, vec![extent]);
                }
                length => {
                    return Err(file.reject_file(format!(
                        "an object has {length} bytes; the limit is {MAX_SHARED_OBJECT_BYTES}"
                    )));
                }
            }
        }
        indexes.push(index);
    }
    file.check_end().map(|()| (indexes, lost_objects))
}
