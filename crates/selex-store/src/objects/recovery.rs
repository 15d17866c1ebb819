//! Builds the index from the journal when a store is opened.

use std::collections::{BTreeMap, HashMap};

use super::index::Index;
use super::segments::{EXTENSION, SegmentId};
use super::version::{Record, StoredVersion, decode_record};
use crate::directory::Directory;
use crate::error::Result;
use crate::journal::Journal;

/// Returns the index, and the first segment number that neither a file nor a record uses.
///
/// A record is appended only after its pages are durable, so each version that the intact records
/// describe is valid. If other records were lost, it may refer to a removed segment; such versions are left out.
pub(super) fn recover_index(
    directory: &Directory,
    journal: &mut Journal,
    bucket_count: u16,
) -> Result<(Index, SegmentId)> {
    let mut objects = HashMap::<_, Vec<StoredVersion>>::new();
    let skipped_count = journal.replay_frames(|mut frame| {
        while let Ok((object, record)) = decode_record(&mut frame) {
            match record {
                Record::Versions(versions) => drop(objects.insert(object, versions)),
                Record::Addition(addition) => {
                    let versions = objects.entry(object).or_default();
                    versions.extend(versions.last().and_then(|base| addition.apply_to(base)));
                }
                Record::Pruning(oldest) => {
                    // If the record with that version was lost, the older ones are still of use.
                    let versions = objects.entry(object).or_default();
                    let count = versions.iter().position(|stored| stored.sequence == oldest);
                    versions.drain(..count.unwrap_or(0));
                }
            }
        }
    })?;
    let files: BTreeMap<SegmentId, u64> = directory.list_files(EXTENSION)?.into_iter().collect();
    let mut last_segment = files.keys().copied().max();
    let mut is_whole = |version: &StoredVersion| {
        let extents = version.iter_extents();
        last_segment = last_segment.max(extents.clone().map(|extent| extent.segment).max());
        { extents }.all(|extent| files.get(&extent.segment) >= Some(&extent.get_end()))
    };
    let mut incomplete_count = 0;
    for versions in objects.values_mut() {
        incomplete_count += versions.extract_if(.., |version| !is_whole(version)).count();
    }
    if skipped_count + incomplete_count > 0 {
        tracing::warn!(
            "{}: skipped {skipped_count} torn or damaged journal frames, and {incomplete_count} \
             versions with missing pages",
            directory.path().display()
        );
    }
    let next_segment = last_segment.map_or(0, |segment| segment.saturating_add(1));
    Ok((Index::new(bucket_count, files, objects), next_segment))
}
