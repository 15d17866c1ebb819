//! The description of a stored version, and its encoding in the index journal.
//!
//! A journal frame is a series of records. A record lists all stored versions of one object, and
//! replaces the object's earlier records.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{Digest, ObjectId, Sequence};

use super::segments::Extent;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredPage {
    pub digest: Digest,
    pub extent: Extent,
}

/// Versions of an object share a page only at the same index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct StoredVersion {
    pub sequence: Sequence,
    pub digest: Digest,
    pub pages: Box<[StoredPage]>,
}

impl StoredVersion {
    /// Iterates over the extents of the pages that none of `others` shares.
    pub fn iter_exclusive_extents<'a>(
        &'a self,
        others: &'a [Self],
    ) -> impl Iterator<Item = Extent> + 'a {
        let extents = self.pages.iter().map(|page| page.extent).enumerate();
        extents
            .filter(|&(index, extent)| !others.iter().any(|other| other.has_extent(index, extent)))
            .map(|(_, extent)| extent)
    }

    pub fn list_extents(&self) -> Vec<Extent> {
        self.pages.iter().map(|page| page.extent).collect()
    }

    pub fn has_extent(&self, index: usize, extent: Extent) -> bool {
        self.pages.get(index).is_some_and(|page| page.extent == extent)
    }

    /// Returns about how many bytes the version adds to a record.
    pub fn estimate_record_bytes(&self) -> u64 {
        (56 + size_of_val(&*self.pages)) as u64
    }
}

/// Appends a record to `frame`. A page that the preceding version shares is encoded as `None`.
pub(super) fn encode_record(frame: &mut Vec<u8>, object: ObjectId, versions: &[StoredVersion]) {
    append_value(frame, (object, versions.len() as u32));
    let mut preceding: &[StoredPage] = &[];
    for version in versions {
        append_value(frame, (version.sequence, version.digest, version.pages.len() as u16));
        for (index, page) in version.pages.iter().enumerate() {
            append_value(frame, (preceding.get(index) != Some(page)).then_some(page));
        }
        preceding = &version.pages;
    }
}

fn append_value(frame: &mut Vec<u8>, value: impl BorshSerialize) {
    value.serialize(frame).expect("encoding to memory cannot fail");
}

/// Decodes the record at the start of `frame`, and advances `frame` past it.
pub(super) fn decode_record(frame: &mut &[u8]) -> io::Result<(ObjectId, Vec<StoredVersion>)> {
    let (object, version_count) = <(ObjectId, u32)>::deserialize(frame)?;
    let mut versions: Vec<StoredVersion> = Vec::with_capacity(version_count.min(4) as usize);
    for _ in 0..version_count {
        let (sequence, digest, page_count) = <(Sequence, Digest, u16)>::deserialize(frame)?;
        let mut pages = Vec::with_capacity(page_count.into());
        for index in 0..page_count.into() {
            let page = Option::<StoredPage>::deserialize(frame)?
                .or_else(|| versions.last()?.pages.get(index).copied());
            pages.push(page.ok_or(io::ErrorKind::InvalidData)?);
        }
        versions.push(StoredVersion { sequence, digest, pages: pages.into() });
    }
    Ok((object, versions))
}
