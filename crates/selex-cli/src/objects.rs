//! Lists and reads the ordinary objects of a verified checkpoint.

use std::pin::pin;

use futures::TryStreamExt;
use selex_operations::CheckpointReader;
use selex_types::{Object, ObjectEntry, ObjectId, Snapshot};

use crate::progress::Progress;

/// Omits the empty objects, which a failed creation leaves.
pub fn list_ordinary_objects(snapshot: &Snapshot) -> Vec<ObjectEntry> {
    let empty_digest = Object::default().digest();
    let is_listed =
        |entry: &ObjectEntry| entry.object.is_ordinary() && entry.digest != empty_digest;
    let mut entries: Vec<_> = snapshot.iter_objects().filter(is_listed).collect();
    // In the order of the buckets, one set of replicas at a time would serve them.
    entries.sort_unstable_by_key(|entry| entry.object);
    entries
}

/// Passes each of [`list_ordinary_objects`] to `handle_object`, and shows a progress bar.
pub async fn read_ordinary_objects(
    reader: &CheckpointReader,
    mut handle_object: impl FnMut(ObjectId, Object) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let entries = list_ordinary_objects(&reader.checkpoint().snapshot);
    let (progress, total_count) = (Progress::new("objects"), entries.len() as u64);
    let (mut objects, mut read_count) = (pin!(reader.read_objects(entries.into_iter())), 0);
    while let Some((entry, object)) = objects.try_next().await? {
        handle_object(entry.object, object)?;
        read_count += 1;
        progress.set_counts(read_count, total_count);
    }
    Ok(())
}
