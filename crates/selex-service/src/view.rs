//! A service's copy-on-write view of one object.

use std::convert::identity;
use std::sync::Mutex;

use selex_types::limits::{MAX_OBJECT_BYTES, MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{Access, Dataset, Digest, Object, ObjectId, Page, Revision};

use crate::early_execution::TableCall;

/// One object during one execution.
///
/// Like slice indexing, a method panics on a range past the end, on a size past the limit, and on a
/// write to an object that the plan only reads. The panic fails the request and nothing else.
/// Only [`crate::RetentionTable`] may write an [`ObjectId::table`], which also holds idempotency keys.
pub struct ObjectView {
    access: Access,
    input: Object,
    byte_count: usize,
    /// Every page whose bytes or length may differ from the input's, in the order of their indexes.
    written_pages: Vec<(usize, Vec<u8>)>,
    /// Decides how [`crate::RetentionTable`] arranges its entries.
    pub(crate) revision: Revision,
    /// For a node of a growing table, the nodes above it. The root is the last.
    pub(crate) ancestors: Vec<ObjectView>,
    /// The encoded entries that [`crate::RetentionTable`] has inserted into a planned table.
    pub(crate) insertions: Vec<Vec<u8>>,
    /// For a table whose contents are not known yet, what the service has done with it.
    pub(crate) table_calls: Option<Mutex<Vec<TableCall>>>,
}

impl ObjectView {
    /// Returns a view of `input`, which may be written if `access` allows it.
    pub fn new(access: Access, input: Object) -> Self {
        Self::for_revision(access, input, Revision::CURRENT)
    }

    pub(crate) fn for_revision(access: Access, input: Object, revision: Revision) -> Self {
        Self {
            revision,
            access,
            byte_count: input.len(),
            input,
            written_pages: Vec::new(),
            ancestors: Vec::new(),
            insertions: Vec::new(),
            table_calls: None,
        }
    }

    /// Returns the object's identifier.
    pub fn id(&self) -> ObjectId {
        self.access.object
    }

    /// For an [`ObjectId::dataset`], returns the version that is active at the request's position in
    /// the order, if there is one. The other methods see no bytes.
    pub fn dataset(&self) -> Option<&Dataset> {
        self.input.dataset()
    }

    /// Returns the digest of the object as it was before this execution.
    pub fn input_digest(&self) -> Digest {
        self.record_call(|| TableCall::ReadBytes);
        self.input.digest()
    }

    /// Returns the current size in bytes.
    pub fn len(&self) -> usize {
        self.record_call(|| TableCall::ReadBytes);
        self.byte_count
    }

    /// Returns whether the object has no bytes, as a newly created one has.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Iterates over the contents without copying. All pages but the last have `PAGE_BYTES` bytes.
    pub fn iter_pages(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len().div_ceil(PAGE_BYTES)).map(|index| self.get_page(index))
    }

    /// Fills `buffer` with the bytes at `offset`.
    pub fn read_at(&self, offset: usize, buffer: &mut [u8]) {
        for (index, in_page, in_buffer) in self.split_range(offset, buffer.len()) {
            buffer[in_buffer].copy_from_slice(&self.get_page(index)[in_page]);
        }
    }

    /// Overwrites existing bytes at `offset`.
    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        self.assert_not_table_node();
        self.overwrite_bytes(offset, bytes);
    }

    pub(crate) fn overwrite_bytes(&mut self, offset: usize, bytes: &[u8]) {
        for (index, in_page, in_bytes) in self.split_range(offset, bytes.len()) {
            self.get_page_mut(index, 0)[in_page].copy_from_slice(&bytes[in_bytes]);
        }
    }

    /// Adds `bytes` at the end.
    pub fn append(&mut self, bytes: &[u8]) {
        let offset = self.byte_count;
        self.resize(offset + bytes.len());
        self.write_at(offset, bytes);
    }

    /// Truncates the object, or extends it with zeros.
    pub fn resize(&mut self, byte_count: usize) {
        self.assert_not_table_node();
        self.set_length(byte_count);
    }

    pub(crate) fn set_length(&mut self, byte_count: usize) {
        self.assert_writable();
        let limit = if self.id().is_shared() { MAX_SHARED_OBJECT_BYTES } else { MAX_OBJECT_BYTES };
        assert!(
            byte_count <= limit,
            "object {} would have {byte_count} bytes; the limit is {limit}",
            self.id()
        );
        let page_count = byte_count.div_ceil(PAGE_BYTES);
        self.written_pages.truncate(self.find_written_page(page_count).unwrap_or_else(identity));
        for index in self.byte_count.min(byte_count) / PAGE_BYTES..page_count {
            let page_length = PAGE_BYTES.min(byte_count - index * PAGE_BYTES);
            self.get_page_mut(index, page_length).resize(page_length, 0);
        }
        self.byte_count = byte_count;
    }

    /// Returns the object with all writes applied.
    pub fn into_object(self) -> Object {
        if self.written_pages.is_empty() && self.byte_count == self.input.len() {
            return self.input;
        }
        let changes = self.written_pages.into_iter().map(|(index, bytes)| {
            let page = Page::new(bytes.into_boxed_slice().into());
            (index, self.input.pages().get(index).into_iter().fold(page, Page::with_predecessor))
        });
        let object = self.input.replace_pages(self.byte_count.div_ceil(PAGE_BYTES), changes);
        object.expect("resize keeps page lengths and the size valid")
    }

    /// Returns whether the contents are not known yet, in which case it records the call.
    pub(crate) fn record_call(&self, create_call: impl FnOnce() -> TableCall) -> bool {
        let Some(calls) = &self.table_calls else { return false };
        let call = create_call();
        calls.lock().expect("a push does not panic").push(call);
        true
    }

    /// Makes `object` the result of [`Self::into_object`].
    pub(crate) fn replace_contents(&mut self, object: Object) {
        *self = Self::for_revision(self.access, object, self.revision);
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.access.is_write()
    }

    pub(crate) fn is_resized(&self) -> bool {
        self.byte_count != self.input.len()
    }

    pub(crate) fn get_page(&self, index: usize) -> &[u8] {
        match self.find_written_page(index) {
            Ok(position) => &self.written_pages[position].1,
            Err(_) => self.input.pages()[index].bytes(),
        }
    }

    /// A page that was not written yet is copied into an allocation of at least `capacity` bytes.
    fn get_page_mut(&mut self, index: usize, capacity: usize) -> &mut Vec<u8> {
        self.assert_writable();
        let position = self.find_written_page(index).unwrap_or_else(|position| {
            // A page past the current end starts empty, even if the input had one there.
            let exists = index * PAGE_BYTES < self.byte_count;
            let input: &[u8] = if exists { self.input.pages()[index].bytes() } else { &[] };
            let mut bytes = Vec::with_capacity(capacity.max(input.len()));
            bytes.extend_from_slice(input);
            self.written_pages.insert(position, (index, bytes));
            position
        });
        &mut self.written_pages[position].1
    }

    fn find_written_page(&self, index: usize) -> Result<usize, usize> {
        self.written_pages.binary_search_by_key(&index, |(written_index, _)| *written_index)
    }

    fn assert_not_table_node(&self) {
        assert!(!self.id().is_table_node(), "only RetentionTable may write table {}", self.id());
    }

    fn assert_writable(&self) {
        assert!(self.is_writable(), "the plan declares object {} as read-only", self.id());
    }

    /// Splits a byte range into its page indexes, ranges within those pages, and ranges within it.
    fn split_range(
        &self,
        offset: usize,
        length: usize,
    ) -> impl Iterator<Item = (usize, std::ops::Range<usize>, std::ops::Range<usize>)> + use<> {
        let end = offset.saturating_add(length);
        assert!(
            end <= self.len(),
            "range {offset}..{end} is past the {} bytes of object {}",
            self.byte_count,
            self.id()
        );
        (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |index| {
            let page_start = index * PAGE_BYTES;
            let (first, last) = (offset.max(page_start), end.min(page_start + PAGE_BYTES));
            (index, first - page_start..last - page_start, first - offset..last - offset)
        })
    }
}
