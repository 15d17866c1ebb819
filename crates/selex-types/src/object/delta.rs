//! An object relative to another version of it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::delta_encoding::trim_page;
use crate::limits::{MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use crate::{Digest, Object, ObjectError, Page};

/// An object as the pages that differ from a base. `None` is the base's page at the same index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectDelta {
    pub pages: Vec<Option<ChangedPage>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangedPage {
    Whole(Bytes),
    /// The start of a full page whose other bytes are zeros. Only applying it allocates those.
    Trimmed(Bytes),
    /// The first `kept_bytes` of the base's page, then `suffix`, then zeros if it `is_full`.
    Appended {
        kept_bytes: u16,
        suffix: Bytes,
        is_full: bool,
    },
}

/// What the sender of a delta knows of one page of the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BasePage {
    pub digest: Digest,
    /// [`Page::get_used_bytes`], or 0 to exclude [`ChangedPage::Appended`], or `UNSTATED_BYTES`.
    pub used_bytes: u16,
}

impl BasePage {
    /// The receiver has the page's bytes, but the sender need not hash anything to find a common prefix.
    const UNSTATED_BYTES: u16 = u16::MAX;

    /// Describes a base of which the receiver has only the `page_digests`.
    pub fn from_digests(page_digests: &[Digest]) -> Vec<Self> {
        page_digests.iter().map(|&digest| Self { digest, used_bytes: 0 }).collect()
    }
}

impl<T: Into<Bytes>> From<T> for ChangedPage {
    fn from(bytes: T) -> Self {
        let bytes = bytes.into();
        match trim_page(&bytes) {
            Some(start) => Self::Trimmed(bytes.slice_ref(start)),
            None => Self::Whole(bytes),
        }
    }
}

impl ChangedPage {
    /// Returns the bytes that the delta has.
    pub fn get_bytes(&self) -> &Bytes {
        let (Self::Whole(bytes) | Self::Trimmed(bytes) | Self::Appended { suffix: bytes, .. }) =
            self;
        bytes
    }

    /// Returns how many bytes of the base's page it uses.
    pub fn get_kept_bytes(&self) -> usize {
        match *self {
            Self::Whole(_) | Self::Trimmed(_) => 0,
            Self::Appended { kept_bytes, .. } => kept_bytes.into(),
        }
    }

    /// Unless `base` is the predecessor of `page`, the start of `page` is hashed to find out whether it is `base`.
    fn compute(page: &Page, base: Option<&BasePage>) -> Self {
        let (bytes, is_full) = (page.bytes(), page.bytes().len() == PAGE_BYTES);
        let is_start = |base: &&BasePage| {
            let start = &bytes[..base.used_bytes.into()];
            let digest = if is_full {
                let mut padded = [0; PAGE_BYTES];
                padded[..start.len()].copy_from_slice(start);
                Digest::of_bytes(&padded)
            } else {
                Digest::of_bytes(start)
            };
            digest == base.digest
        };
        let is_shorter = |base: &&BasePage| (1..page.get_used_bytes()).contains(&base.used_bytes);
        let base = base.filter(|base| base.used_bytes > 0);
        let kept_bytes = base.and_then(|base| page.find_kept_bytes(base.digest));
        match kept_bytes.or_else(|| Some(base.filter(is_shorter).filter(is_start)?.used_bytes)) {
            Some(kept_bytes) => {
                let suffix = bytes.slice(usize::from(kept_bytes)..page.get_used_bytes().into());
                Self::Appended { kept_bytes, suffix, is_full }
            }
            None => bytes.clone().into(),
        }
    }

    /// Returns the page's contents, or `None` if `base` is too short for them.
    pub(crate) fn apply_to(self, base: Option<&Page>) -> Option<Bytes> {
        let (start, suffix, is_full) = match self {
            Self::Whole(bytes) => return Some(bytes),
            Self::Trimmed(bytes) => (&[][..], bytes, true),
            Self::Appended { kept_bytes, suffix, is_full } => {
                (base?.bytes().get(..kept_bytes.into())?, suffix, is_full)
            }
        };
        let byte_count = if is_full { PAGE_BYTES } else { start.len() + suffix.len() };
        let mut bytes = Vec::with_capacity(byte_count);
        bytes.extend_from_slice(start);
        bytes.extend_from_slice(&suffix);
        bytes.resize(byte_count, 0);
        Some(bytes.into())
    }
}

impl ObjectDelta {
    pub fn iter_changed_pages(&self) -> impl Iterator<Item = &ChangedPage> {
        self.pages.iter().flatten()
    }

    /// Returns how many bytes of pages it has, with the zeros of the trimmed ones.
    pub fn count_bytes(&self) -> usize {
        let count_page_bytes = |page: &ChangedPage| match page {
            ChangedPage::Trimmed(_) => PAGE_BYTES,
            page => page.get_bytes().len(),
        };
        self.iter_changed_pages().map(count_page_bytes).sum()
    }
}

impl Object {
    /// Describes this object as the base of a delta. With `is_appended`, the sender hashes each page
    /// that has grown, which is only worthwhile if writes append to pages.
    pub fn list_base_pages(&self, is_appended: bool) -> Vec<BasePage> {
        let describe_page = |page: &Page| BasePage {
            digest: page.digest(),
            used_bytes: if is_appended { page.get_used_bytes() } else { BasePage::UNSTATED_BYTES },
        };
        self.pages().iter().map(describe_page).collect()
    }

    /// Returns this object relative to a base with the pages `base`.
    pub fn compute_delta(&self, base: &[BasePage]) -> ObjectDelta {
        let pages = self.pages().iter().enumerate().map(|(index, page)| {
            let base = base.get(index);
            (base.is_none_or(|base| base.digest != page.digest()))
                .then(|| ChangedPage::compute(page, base))
        });
        ObjectDelta { pages: pages.collect() }
    }

    /// Applies `delta` to this base. The caller compares the result's digest with a trusted one.
    pub fn apply_delta(&self, delta: ObjectDelta) -> Result<Self, ObjectError> {
        if delta.pages.len() > MAX_SHARED_OBJECT_BYTES / PAGE_BYTES {
            return Err(ObjectError::TooLarge { byte_count: delta.pages.len() * PAGE_BYTES });
        }
        let (page_count, mut indexes, mut contents) = (delta.pages.len(), Vec::new(), Vec::new());
        for (index, page) in delta.pages.into_iter().enumerate() {
            let (base, error) = (self.pages.get(index), ObjectError::MissingBasePage { index });
            match page {
                Some(page) => {
                    contents.push(page.apply_to(base).ok_or(error)?);
                    indexes.push(index);
                }
                None => _ = base.ok_or(error)?,
            }
        }
        self.replace_pages(page_count, indexes.into_iter().zip(Page::hash_all(contents)))
    }
}
