//! Builds the index from the journal when a store is opened.
//!
//! Frames are decoded in parallel, and then ranges of buckets apply their records in parallel.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use selex_types::{ObjectId, get_bucket};

use super::index::{Bucket, Index, VersionList};
use super::segments::{EXTENSION, SegmentId};
use super::version::{Record, StoredVersion, decode_record};
use crate::directory::Directory;
use crate::error::Result;
use crate::journal::Journal;

const SHARD_COUNT: usize = 128;
/// Bounds the memory for decoded records.
const BATCH_BYTES: usize = if cfg!(test) { 1 << 10 } else { 256 << 20 };

/// Returns the index, and the first segment number that neither a file nor a record uses.
///
/// A record is appended only after its pages are durable, so each version that the intact records
/// describe is valid. If other records were lost, it may refer to a removed segment; such versions are left out.
pub(super) fn recover_index(
    directory: &Directory,
    journal: &mut Journal,
    bucket_count: u16,
) -> Result<(Index, SegmentId)> {
    let files: BTreeMap<SegmentId, u64> = directory.list_files(EXTENSION)?.into_iter().collect();
    journal.replay_frames(|frames, skipped_count| {
        let mut buckets = vec![Bucket::default(); bucket_count.into()];
        let mut batch_bytes = 0;
        let is_batch_end = |frame: &Bytes| {
            batch_bytes = batch_bytes % BATCH_BYTES + frame.len();
            batch_bytes >= BATCH_BYTES
        };
        frames.split_inclusive(is_batch_end).for_each(|batch| apply_frames(&mut buckets, batch));
        drop(frames);
        let summary = Mutex::new((0, files.keys().copied().max()));
        let index = Index::new(&files, buckets, |bucket| {
            let (incomplete_count, last_segment) = remove_incomplete(bucket, &files);
            let summary = &mut *summary.lock();
            *summary = (summary.0 + incomplete_count, summary.1.max(last_segment));
        });
        let (incomplete_count, last_segment) = summary.into_inner();
        if skipped_count + incomplete_count > 0 {
            tracing::warn!(
                "{}: skipped {skipped_count} torn or damaged journal frames, and {incomplete_count} \
                 versions with missing pages",
                directory.path().display()
            );
        }
        let next_segment = last_segment.map_or(0, |segment| segment.saturating_add(1));
        (index, next_segment)
    })
}

fn apply_frames(buckets: &mut [Bucket], frames: &[Bytes]) {
    let (bucket_count, shard_length) = (buckets.len() as u16, buckets.len().div_ceil(SHARD_COUNT));
    let decode_frame = |mut shards: Vec<Vec<(usize, ObjectId, Record)>>, frame: &Bytes| {
        let mut rest = &frame[..];
        while let Ok((object, record)) = decode_record(&mut rest) {
            let index = get_bucket(object, bucket_count).index();
            shards[index / shard_length].push((index % shard_length, object, record));
        }
        shards
    };
    let create_shards = || Vec::from_iter((0..SHARD_COUNT).map(|_| Vec::new()));
    let runs: Vec<_> = frames.par_iter().fold(create_shards, decode_frame).collect();
    // For each shard, its records of each run of frames, in order.
    let mut shards = Vec::from_iter((0..SHARD_COUNT).map(|_| Vec::new()));
    for run in runs {
        shards.iter_mut().zip(run).for_each(|(shard, records)| shard.push(records));
    }
    buckets.par_chunks_mut(shard_length).zip(shards).for_each(|(buckets, runs)| {
        // Growing a table step by step would touch its memory twice.
        let mut counts = vec![0; buckets.len()];
        let is_whole = |(.., record): &&(_, _, Record)| matches!(record, Record::Versions(_));
        runs.iter().flatten().filter(is_whole).for_each(|&(index, ..)| counts[index] += 1);
        let empty_buckets = buckets.iter_mut().zip(counts).filter(|(bucket, _)| bucket.is_empty());
        empty_buckets.for_each(|(bucket, count)| bucket.reserve(count));
        for (index, object, record) in runs.into_iter().flatten() {
            apply_record(buckets[index].entry(object).or_default(), record);
        }
    });
}

fn apply_record(versions: &mut VersionList, record: Record) {
    match record {
        Record::Versions(all) => *versions = VersionList::from_iter(all),
        Record::Addition(addition) => {
            versions.extend(versions.last().and_then(|base| addition.apply_to(base)));
        }
        Record::Pruning(oldest) => {
            // If the record with that version was lost, the older ones are still of use.
            let count = versions.iter().position(|stored| stored.sequence == oldest);
            versions.drain(..count.unwrap_or(0));
            versions.shrink_to_fit();
        }
    }
}

/// Removes the versions with a page outside `files`, and the objects without a version. Returns the
/// number of such versions, and the last segment that any version has named.
fn remove_incomplete(
    bucket: &mut Bucket,
    files: &BTreeMap<SegmentId, u64>,
) -> (usize, Option<SegmentId>) {
    let (mut incomplete_count, mut last_segment) = (0, None);
    let mut is_whole = |version: &StoredVersion| {
        version.iter_extents().fold(true, |is_whole, extent| {
            last_segment = last_segment.max(Some(extent.segment));
            is_whole & (files.get(&extent.segment) >= Some(&extent.get_end()))
        })
    };
    bucket.retain(|_, versions| {
        let version_count = versions.len();
        versions.retain(|version| is_whole(version));
        incomplete_count += version_count - versions.len();
        !versions.is_empty()
    });
    (incomplete_count, last_segment)
}
