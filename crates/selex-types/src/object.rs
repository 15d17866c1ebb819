//! Immutable, paged object contents.
//!
//! An object's digest covers the digests of its pages, so a small write rehashes little, and
//! versions share their unchanged pages in memory, on disk and on the wire.

mod delta;
mod delta_encoding;
mod page_list;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use smallvec::SmallVec;

pub use self::delta::*;
pub use self::page_list::PageList;
use crate::limits::{MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use crate::{Dataset, Digest, Page};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    #[error("object has {byte_count} bytes; the limit is {MAX_SHARED_OBJECT_BYTES}")]
    TooLarge { byte_count: usize },
    #[error("page {index} has {byte_count} bytes; only the last may have fewer than {PAGE_BYTES}")]
    InvalidPageLength { index: usize, byte_count: usize },
    #[error("delta refers to page {index}, which its base lacks or has too little of")]
    MissingBasePage { index: usize },
}

/// The contents of one object version. Cloning is cheap.
#[derive(Clone)]
pub struct Object {
    pages: PageList,
    byte_count: usize,
    digest: Digest,
    dataset: Option<Arc<Dataset>>,
}

/// Returns the digest of an object whose pages have `page_digests`.
pub fn compute_object_digest(page_digests: &[Digest]) -> Digest {
    Digest::of_value("selex object", &page_digests)
}

impl Object {
    pub fn from_pages(pages: Vec<Page>) -> Result<Self, ObjectError> {
        Self::from_list(
            PageList::default().replace_pages(pages.len(), pages.into_iter().enumerate()),
        )
    }

    /// Returns an object of `page_count` pages: `changes`, whose indexes ascend, and elsewhere those
    /// of this one.
    ///
    /// # Panics
    ///
    /// If neither has one of the pages.
    pub fn replace_pages(
        &self,
        page_count: usize,
        changes: impl Iterator<Item = (usize, Page)>,
    ) -> Result<Self, ObjectError> {
        Self::from_list(self.pages.replace_pages(page_count, changes))
    }

    fn from_list(pages: PageList) -> Result<Self, ObjectError> {
        let page_count = pages.len();
        let mut page_digests = SmallVec::<[Digest; 4]>::with_capacity(page_count);
        let mut byte_count = 0;
        for (index, page) in pages.iter().enumerate() {
            let minimum = if index + 1 == page_count { 1 } else { PAGE_BYTES };
            if !(minimum..=PAGE_BYTES).contains(&page.bytes().len()) {
                return Err(ObjectError::InvalidPageLength {
                    index,
                    byte_count: page.bytes().len(),
                });
            }
            byte_count += page.bytes().len();
            page_digests.push(page.digest());
        }
        if byte_count > MAX_SHARED_OBJECT_BYTES {
            return Err(ObjectError::TooLarge { byte_count });
        }
        Ok(Self { pages, byte_count, digest: compute_object_digest(&page_digests), dataset: None })
    }

    /// Splits `bytes` into pages without copying them.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, ObjectError> {
        let pages = bytes.chunks(PAGE_BYTES).map(|chunk| bytes.slice_ref(chunk));
        Self::from_pages(Page::hash_all(pages.collect()))
    }

    /// Returns the input that gives a task `dataset`. It has no pages, and is never stored or sent.
    pub fn from_dataset(dataset: Arc<Dataset>) -> Self {
        Self { digest: dataset.version.content.digest, dataset: Some(dataset), ..Self::default() }
    }

    pub fn dataset(&self) -> Option<&Dataset> {
        self.dataset.as_deref()
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn pages(&self) -> &PageList {
        &self.pages
    }

    pub fn len(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.byte_count == 0
    }

    pub fn to_vec(&self) -> Vec<u8> {
        self.pages().iter().map(|page| &page.bytes()[..]).collect::<Vec<_>>().concat()
    }

    pub fn get_page_digests(&self) -> Vec<Digest> {
        self.pages().iter().map(Page::digest).collect()
    }
}

impl Default for Object {
    fn default() -> Self {
        static EMPTY: LazyLock<Object> =
            LazyLock::new(|| Object::from_pages(Vec::new()).expect("the empty object is valid"));
        EMPTY.clone()
    }
}

impl PartialEq for Object {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Object {}

impl std::fmt::Debug for Object {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Object({:?}, {} bytes)", self.digest, self.len())
    }
}
