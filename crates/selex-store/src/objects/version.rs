//! The description of a stored version, and its encoding in the index journal.
//!
//! A journal frame is a series of records. A record lists all stored versions of one object and
//! replaces the object's earlier records, or it adds a version to them, or removes the oldest.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{Digest, ObjectId, Sequence, compute_object_digest};
use smallvec::SmallVec;

use super::segments::Extent;
use crate::diff::apply_page_diff;

/// In place of a record's version count: the sequence number of the oldest remaining version follows.
const PRUNING_MARKER: u32 = u32::MAX;
/// In place of a record's version count: an [`Addition`] follows.
const ADDITION_MARKER: u32 = u32::MAX - 1;
/// Added to a record's version count. Without it, as up to release 0.4, each version has its digest.
const NO_DIGESTS_FLAG: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StoredPage {
    pub digest: Digest,
    /// The page itself, or the base of `diff`.
    pub extent: Extent,
    pub diff: Option<Extent>,
}

impl StoredPage {
    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> + Clone + use<> {
        [self.extent].into_iter().chain(self.diff)
    }

    /// Returns the page's unverified bytes. It takes those of each of its extents from `contents`.
    pub fn assemble_bytes(&self, contents: &mut impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
        let mut take_bytes = || contents.next().expect("each extent has been read");
        let bytes = take_bytes();
        if self.diff.is_some() { apply_page_diff(&bytes, &take_bytes()) } else { bytes }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedPage {
    /// The page of the record's preceding version.
    Shared,
    Whole(Digest, Extent),
    Diff(Digest, Extent, Extent),
}

impl EncodedPage {
    fn new(page: &StoredPage) -> Self {
        match page.diff {
            None => Self::Whole(page.digest, page.extent),
            Some(diff) => Self::Diff(page.digest, page.extent, diff),
        }
    }

    fn into_page(self) -> Option<StoredPage> {
        match self {
            Self::Shared => None,
            Self::Whole(digest, extent) => Some(StoredPage { digest, extent, diff: None }),
            Self::Diff(digest, extent, diff) => {
                Some(StoredPage { digest, extent, diff: Some(diff) })
            }
        }
    }
}

/// A version as its difference from the newest earlier one, so that its record does not grow with
/// the object.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Addition {
    base_sequence: Sequence,
    sequence: Sequence,
    page_count: u16,
    /// With their indexes, in ascending order.
    changed_pages: Vec<(u16, EncodedPage)>,
}

impl Addition {
    /// Returns `None` if `base` is another version than the record's, as after a lost frame.
    pub fn apply_to(self, base: &StoredVersion) -> Option<StoredVersion> {
        if base.sequence != self.base_sequence || self.sequence <= base.sequence {
            return None;
        }
        let mut changed_pages = self.changed_pages.into_iter().peekable();
        let find_page = |index: u16| {
            let changed = changed_pages.next_if(|&(changed_index, _)| changed_index == index);
            changed
                .map_or(base.pages.get(usize::from(index)).copied(), |(_, page)| page.into_page())
        };
        let mut pages: PageList = (0..self.page_count).map(find_page).collect::<Option<_>>()?;
        pages.shrink_to_fit();
        Some(StoredVersion::from_pages(self.sequence, pages))
    }
}

pub(super) type PageList = SmallVec<[StoredPage; 1]>;

/// Versions of an object share an extent only at the same page index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct StoredVersion {
    pub sequence: Sequence,
    pub digest: Digest,
    pub pages: PageList,
}

impl StoredVersion {
    fn from_pages(sequence: Sequence, pages: PageList) -> Self {
        let digest = compute_object_digest(&SmallVec::<[_; 4]>::from_iter(
            pages.iter().map(|page| page.digest),
        ));
        Self { sequence, digest, pages }
    }

    /// Iterates over the extents that none of `others` shares.
    pub fn iter_exclusive_extents<'a>(
        &'a self,
        others: &'a [Self],
    ) -> impl Iterator<Item = Extent> + 'a {
        self.pages.iter().enumerate().flat_map(move |(index, page)| {
            let is_shared = move |extent| others.iter().any(|it| it.has_extent(index, extent));
            page.iter_extents().filter(move |&extent| !is_shared(extent))
        })
    }

    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> + Clone {
        self.pages.iter().flat_map(StoredPage::iter_extents)
    }

    pub fn list_extents(&self) -> Vec<Extent> {
        self.iter_extents().collect()
    }

    pub fn has_extent(&self, index: usize, extent: Extent) -> bool {
        self.pages.get(index).is_some_and(|page| page.iter_extents().any(|own| own == extent))
    }

    /// Returns about how many bytes the version adds to a record.
    pub fn estimate_record_bytes(&self) -> u64 {
        22 + 48 * self.pages.len() as u64
    }
}

pub(super) enum Record {
    Versions(Vec<StoredVersion>),
    Addition(Addition),
    /// The versions before this one are removed.
    Pruning(Sequence),
}

/// Appends a [`Record::Versions`] to `frame`.
pub(super) fn encode_record(frame: &mut Vec<u8>, object: ObjectId, versions: &[StoredVersion]) {
    append_value(frame, (object, versions.len() as u32 | NO_DIGESTS_FLAG));
    let mut preceding: &[StoredPage] = &[];
    for version in versions {
        append_value(frame, (version.sequence, version.pages.len() as u16));
        for (index, page) in version.pages.iter().enumerate() {
            let is_shared = preceding.get(index) == Some(page);
            append_value(
                frame,
                if is_shared { EncodedPage::Shared } else { EncodedPage::new(page) },
            );
        }
        preceding = &version.pages;
    }
}

/// Appends a [`Record::Addition`] to `frame`.
pub(super) fn encode_addition(
    frame: &mut Vec<u8>,
    object: ObjectId,
    base: &StoredVersion,
    version: &StoredVersion,
) {
    let pages = (0..).zip(&version.pages);
    let changed =
        pages.filter(|&(index, page): &(u16, _)| base.pages.get(usize::from(index)) != Some(page));
    let addition = Addition {
        base_sequence: base.sequence,
        sequence: version.sequence,
        page_count: version.pages.len() as u16,
        changed_pages: changed.map(|(index, page)| (index, EncodedPage::new(page))).collect(),
    };
    append_value(frame, (object, ADDITION_MARKER, addition));
}

/// Appends a [`Record::Pruning`] to `frame`.
pub(super) fn encode_pruning(frame: &mut Vec<u8>, object: ObjectId, oldest: Sequence) {
    append_value(frame, (object, PRUNING_MARKER, oldest));
}

fn append_value(frame: &mut Vec<u8>, value: impl BorshSerialize) {
    value.serialize(frame).expect("encoding to memory cannot fail");
}

/// Decodes the record at the start of `frame`, and advances `frame` past it.
pub(super) fn decode_record(frame: &mut &[u8]) -> io::Result<(ObjectId, Record)> {
    let (object, count_field) = <(ObjectId, u32)>::deserialize(frame)?;
    match count_field {
        PRUNING_MARKER => return Ok((object, Record::Pruning(Sequence::deserialize(frame)?))),
        ADDITION_MARKER => return Ok((object, Record::Addition(Addition::deserialize(frame)?))),
        _ => {}
    }
    let version_count = count_field & !NO_DIGESTS_FLAG;
    let mut versions: Vec<StoredVersion> = Vec::with_capacity(version_count.min(4) as usize);
    for _ in 0..version_count {
        let sequence = Sequence::deserialize(frame)?;
        if count_field == version_count {
            Digest::deserialize(frame)?;
        }
        let page_count = u16::deserialize(frame)?.into();
        let mut pages = PageList::with_capacity(page_count);
        for index in 0..page_count {
            let page = (EncodedPage::deserialize(frame)?.into_page())
                .or_else(|| versions.last()?.pages.get(index).copied());
            pages.push(page.ok_or(io::ErrorKind::InvalidData)?);
        }
        versions.push(StoredVersion::from_pages(sequence, pages));
    }
    Ok((object, Record::Versions(versions)))
}
