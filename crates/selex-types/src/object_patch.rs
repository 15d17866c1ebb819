//! A version that is verified without the bytes of its unchanged pages.

use crate::object::compute_object_digest;
use crate::{Digest, Object, ObjectDelta, Page};

#[derive(Clone, Debug)]
pub enum PatchPage {
    /// The base's page at the same index, which has this digest.
    Unchanged(Digest),
    Changed(Page),
}

impl PatchPage {
    pub fn digest(&self) -> Digest {
        match self {
            Self::Unchanged(digest) => *digest,
            Self::Changed(page) => page.digest(),
        }
    }

    pub fn as_changed(&self) -> Option<&Page> {
        match self {
            Self::Unchanged(_) => None,
            Self::Changed(page) => Some(page),
        }
    }
}

/// The pages that differ from a base, and the digests of the others. Together they have the digest
/// of the object.
#[derive(Clone, Debug)]
pub struct ObjectPatch {
    digest: Digest,
    pages: Vec<PatchPage>,
}

impl ObjectPatch {
    /// Returns the patch if `delta`, applied to pages with the digests `base`, gives an object with
    /// the digest `expected`.
    pub fn verify(base: &[Digest], delta: ObjectDelta, expected: Digest) -> Option<Self> {
        let pages = delta.pages.into_iter().enumerate().map(|(index, page)| match page {
            Some(page) => Some(PatchPage::Changed(Page::new(page.apply_to(None)?))),
            None => base.get(index).copied().map(PatchPage::Unchanged),
        });
        let pages: Vec<PatchPage> = pages.collect::<Option<_>>()?;
        let page_digests: Vec<Digest> = pages.iter().map(PatchPage::digest).collect();
        (compute_object_digest(&page_digests) == expected)
            .then_some(Self { digest: expected, pages })
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn pages(&self) -> &[PatchPage] {
        &self.pages
    }

    /// Returns the whole object, or `None` if `base` lacks one of the unchanged pages.
    pub fn apply_to(&self, base: &Object) -> Option<Object> {
        let pages = self.pages.iter().enumerate();
        let pages =
            pages.map(|(index, page)| page.as_changed().or(base.pages().get(index)).cloned());
        let object = Object::from_pages(pages.collect::<Option<Vec<_>>>()?).ok()?;
        (object.digest() == self.digest).then_some(object)
    }

    pub fn count_changed_bytes(&self) -> usize {
        self.pages.iter().filter_map(PatchPage::as_changed).map(|page| page.bytes().len()).sum()
    }
}
