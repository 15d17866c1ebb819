//! A table in one object that retains each entry for a stated time.
//!
//! It is a B+ tree of at most two levels, with one node per page. A table of at most one page is a
//! single leaf. Otherwise page 0 is the root, which has the first key prefix and the page index of
//! each leaf, in key order. A leaf is a series of entries:
//!
//! | Bytes | Field |
//! |---|---|
//! | 12 | the start of the key's digest |
//! | 4 | the expiry, in minutes of running time; 0 ends the leaf |
//! | 2 | the value's length, plus the entry's [`Namespace`] |
//! | | the value |
//!
//! An insertion usually appends its entry, so that a fetch needs only the end of the leaf
//! (journal/appended-entries.md). Otherwise it rewrites the leaf in key order without the expired
//! entries, as every insertion did before [`crate::Revision::R4`].

use std::time::Duration;

use selex_types::IdempotencyKey;
use selex_types::limits::{MAX_KEY_INDEX_CHILD_BYTES, PAGE_BYTES};

use crate::early_execution::TableCall;
use crate::key_slots::accepts_replies;
use crate::{Access, AccessMode, Digest, Object, ObjectId, ObjectView, Revision, Timestamp};

const KEY_BYTES: usize = IdempotencyKey::IDENTITY_BYTES;
const HEADER_BYTES: usize = KEY_BYTES + 4 + 2;
const MAX_ENTRY_BYTES: usize = HEADER_BYTES + RetentionTable::MAX_VALUE_BYTES;
/// An insertion rewrites a leaf if more than one of this many of its bytes has expired.
const EXPIRED_SHARE_DIVISOR: usize = 4;
/// A root entry is a big-endian word: 48 bits of key prefix, then a page index, which is never 0.
const PAGE_INDEX_MASK: u64 = 0xFFFF;
const MICROSECONDS_PER_MINUTE: u64 = 60_000_000;

type Key = [u8; KEY_BYTES];

/// Who has inserted an entry. Neither can find or replace the other's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Namespace {
    /// The service, or the engine in a table that holds only idempotency keys.
    Default = 0,
    /// The engine in a growing table.
    IdempotencyKeys = 0x8000,
}

impl Namespace {
    const MASK: u16 = Self::IdempotencyKeys as u16;

    /// See [`RetentionTable::find_value`].
    pub fn find_value(self, object: &ObjectView, key: Digest, now: Timestamp) -> Option<Vec<u8>> {
        self.iter_values(object, key, now).next().map(<[u8]>::to_vec)
    }

    /// Iterates over the value of `key` in each node on the path to `object`, from the last to the root.
    pub fn iter_values(
        self,
        object: &ObjectView,
        key: Digest,
        now: Timestamp,
    ) -> impl Iterator<Item = &[u8]> {
        let is_known = !object.record_call(|| TableCall::Find { namespace: self, key, now });
        let key = truncate_key(key);
        let nodes = is_known.then_some(object).into_iter().chain(&object.ancestors);
        nodes
            .filter_map(move |node| {
                iter_leaf(node, find_leaf(node, key).page_index, now)
                    .find(|entry| get_key(entry) == key && get_namespace(entry) == self)
            })
            .map(|entry| &entry[HEADER_BYTES..])
    }

    /// See [`RetentionTable::insert_value`].
    pub fn insert_value(
        self,
        object: &mut ObjectView,
        key: Digest,
        value: &[u8],
        now: Timestamp,
        retention: Duration,
    ) -> Result<(), TableFull> {
        assert!(
            value.len() <= RetentionTable::MAX_VALUE_BYTES,
            "a value has {} bytes",
            value.len()
        );
        let entry = self.create_entry(key, value, now + retention);
        let create_call =
            || TableCall::Insert { namespace: self, key, value: value.into(), now, retention };
        if object.record_call(create_call) { Ok(()) } else { insert_entry(object, entry, now) }
    }

    /// Returns whether [`Self::insert_value`] succeeds for `key` with any value.
    pub fn has_capacity(self, object: &ObjectView, key: Digest, now: Timestamp) -> bool {
        let leaf = find_leaf(object, truncate_key(key));
        if object.len() + MAX_ENTRY_BYTES <= PAGE_BYTES
            || (object.len() < object.id().get_max_table_bytes() && is_splittable(object, leaf))
        {
            return true;
        }
        let entry = self.create_entry(key, &[0; RetentionTable::MAX_VALUE_BYTES], now);
        let entries = merge_entry(object, leaf, &entry, now);
        entries.iter().map(|entry| entry.len()).sum::<usize>() <= PAGE_BYTES
            || (find_split_offset(&entries).is_ok() && find_page_source(object, leaf, now).is_ok())
    }

    fn create_entry(self, key: Digest, value: &[u8], retained_until: Timestamp) -> Vec<u8> {
        let expiry = convert_to_minutes(retained_until).saturating_add(1).to_le_bytes();
        let length_field = (value.len() as u16 | self as u16).to_le_bytes();
        [&truncate_key(key)[..], &expiry, &length_field, value].concat()
    }
}

/// The table has no room for an entry until others expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableFull;

/// Maps digests to short values, in one object that starts empty or in an [`ObjectId::table`],
/// which grows by further objects.
///
/// A lookup reads two pages per object, and an insertion writes one, or three when a leaf splits. An entry is
/// never dropped before its expiry: a full table refuses the insertion instead. An entry takes 18
/// bytes plus its value, and an object holds at least 5 MB of entries whose keys are uniform.
///
/// Pass [`crate::Context::running_time`] as `now`, so that no clock or stop expires an entry early.
pub struct RetentionTable;

impl RetentionTable {
    /// The longest value.
    pub const MAX_VALUE_BYTES: usize = PAGE_BYTES / 4;

    /// Returns the value of `key`, unless it is absent or has expired by `now`.
    pub fn find_value(object: &ObjectView, key: Digest, now: Timestamp) -> Option<Vec<u8>> {
        assert_planned_key(object, key);
        Namespace::Default.find_value(object, key, now)
    }

    /// Iterates over one object's entries that have not expired by `now`, unordered. Each is a key
    /// that finds it, the last time at which it is retained, and its value. Inserting them with the
    /// retention that remains until that time copies a table.
    pub fn iter_entries(
        object: &ObjectView,
        now: Timestamp,
    ) -> impl Iterator<Item = (Digest, Timestamp, &[u8])> {
        let entries = iter_leaves(object, now);
        entries.filter(|entry| get_namespace(entry) == Namespace::Default).map(|entry| {
            let mut key = Digest::ZERO;
            key.0[..KEY_BYTES].copy_from_slice(&entry[..KEY_BYTES]);
            let retained_until = u64::from(get_expiry(entry)) * MICROSECONDS_PER_MINUTE - 1;
            (key, Timestamp(retained_until), &entry[HEADER_BYTES..])
        })
    }

    /// Inserts or replaces the value of `key`, and retains it for at least `retention` from `now`.
    /// After an error the object is unchanged. In a growing table, a replaced value may be found again
    /// if it outlasts its replacement, so use one `retention` per key.
    ///
    /// # Panics
    ///
    /// If `value` is longer than [`Self::MAX_VALUE_BYTES`], or the plan names the table for another key.
    pub fn insert_value(
        object: &mut ObjectView,
        key: Digest,
        value: &[u8],
        now: Timestamp,
        retention: Duration,
    ) -> Result<(), TableFull> {
        assert_planned_key(object, key);
        Namespace::Default.insert_value(object, key, value, now, retention)
    }
}

/// Makes `output` have the writes of `view`. Several accesses of a plan may resolve to one table node.
pub(crate) fn merge_view(
    output: &mut ObjectView,
    view: ObjectView,
    now: Timestamp,
) -> Result<(), TableFull> {
    if output.insertions.is_empty() {
        *output = view;
        return Ok(());
    }
    view.insertions.into_iter().try_for_each(|entry| insert_entry(output, entry, now))
}

/// Returns `node`, which has the identifier `id`, with the entries that a request of `revision` at the
/// running time `now` has inserted into another node. That one was `input` before the request, and is
/// `output`. If `node` is too large for the request's reply, that moves to `moved_reply`. From there it
/// replaces the value of the request's entry in a key index.
pub fn copy_new_entries(
    (id, node): (ObjectId, Object),
    [input, output]: [&Object; 2],
    now: Timestamp,
    revision: Revision,
    moved_reply: &mut Option<Vec<u8>>,
) -> Result<Object, TableFull> {
    let access = Access { object: id, mode: AccessMode::Write };
    let [mut node, input, output] = [node, input.clone(), output.clone()]
        .map(|object| ObjectView::for_revision(access, object, revision));
    let is_new = |entry: &&[u8]| iter_leaves(&input, now).all(|other| other != *entry);
    for entry in iter_leaves(&output, now).filter(is_new) {
        let (mut entry, is_key) = (entry.to_vec(), get_namespace(entry) != Namespace::Default);
        if is_key && !id.is_key_index_node() && !accepts_replies(&node) {
            *moved_reply = Some(entry.split_off(KEY_BYTES));
            continue;
        }
        if let Some(reply) = moved_reply.take_if(|_| id.is_key_index_node()) {
            entry.splice(KEY_BYTES.., reply);
        }
        insert_entry(&mut node, entry, now)?;
    }
    Ok(node.into_object())
}

/// Rewrites `node` without the entries that have expired by `now`, if that at least halves its size.
pub(crate) fn compact_node(node: &mut ObjectView, now: Timestamp) {
    let mut entries = Vec::from_iter(iter_leaves(node, now));
    entries.sort_by_key(|entry| get_key(entry));
    let mut leaves = vec![Vec::new()];
    for group in entries.chunk_by(|left, right| get_prefix(left) == get_prefix(right)) {
        let (bytes, last) = (group.concat(), leaves.last_mut().expect("there is a leaf"));
        match last.len() + bytes.len() <= PAGE_BYTES {
            true => last.extend(bytes),
            false => leaves.push(bytes),
        }
    }
    let byte_count = match &mut leaves[..] {
        [leaf] => {
            // An outcome cannot state the size 0, so an empty node has the header that ends a leaf.
            leaf.resize(leaf.len().max(HEADER_BYTES), 0);
            leaf.len()
        }
        _ => (1 + leaves.len()) * PAGE_BYTES,
    };
    if 2 * byte_count > node.len() {
        return;
    }
    node.set_length(0);
    node.set_length(byte_count);
    if let [leaf] = &leaves[..] {
        return node.overwrite_bytes(0, leaf);
    }
    for (index, leaf) in leaves.iter().enumerate() {
        let root_entry = if index == 0 { 0 } else { get_prefix(leaf) } | (index as u64 + 1);
        node.overwrite_bytes(index * size_of_val(&root_entry), &root_entry.to_be_bytes());
        node.overwrite_bytes((index + 1) * PAGE_BYTES, leaf);
    }
}

/// Another key's entry would be missed once the table has grown.
fn assert_planned_key(object: &ObjectView, key: Digest) {
    let table = object.id();
    assert!(
        !table.is_deepest_node() || ObjectId::table(table, key) == table,
        "the plan names table {table} for another key than {key:?}"
    );
}

/// Returns the unexpired entries of `leaf` in key order with `entry`, which replaces that of its key.
fn merge_entry<'a>(
    object: &'a ObjectView,
    leaf: Leaf,
    entry: &'a [u8],
    now: Timestamp,
) -> Vec<&'a [u8]> {
    let others =
        iter_leaf(object, leaf.page_index, now).filter(|other| !has_same_key(other, entry));
    let mut entries = Vec::from_iter([entry].into_iter().chain(others));
    entries.sort_by_key(|entry| get_key(entry));
    entries
}

fn insert_entry(object: &mut ObjectView, entry: Vec<u8>, now: Timestamp) -> Result<(), TableFull> {
    let leaf = find_leaf(object, get_key(&entry));
    if !object.revision.appends_table_entries() || !try_append_entry(object, leaf, &entry, now) {
        rewrite_leaf(object, leaf, &entry, now)?;
    }
    if object.id().is_deepest_node() {
        object.insertions.push(entry);
    }
    Ok(())
}

/// Returns whether `leaf` has `entry` afterwards. If not, it is unchanged.
fn try_append_entry(object: &mut ObjectView, leaf: Leaf, entry: &[u8], now: Timestamp) -> bool {
    let (minute, mut used_bytes, mut expired_bytes) = (convert_to_minutes(now), 0, 0);
    for other in iter_stored_entries(object, leaf.page_index) {
        if has_same_key(other, entry) {
            return other == entry;
        }
        used_bytes += other.len();
        expired_bytes += if get_expiry(other) > minute { 0 } else { other.len() };
    }
    if used_bytes + entry.len() > PAGE_BYTES || expired_bytes * EXPIRED_SHARE_DIVISOR > used_bytes {
        return false;
    }
    if !has_root(object) {
        object.set_length(used_bytes + entry.len());
    }
    object.overwrite_bytes(leaf.page_index * PAGE_BYTES + used_bytes, entry);
    true
}

fn rewrite_leaf(
    object: &mut ObjectView,
    leaf: Leaf,
    entry: &[u8],
    now: Timestamp,
) -> Result<(), TableFull> {
    let entries = merge_entry(object, leaf, entry, now);
    let bytes = entries.concat();
    if bytes.len() > PAGE_BYTES {
        let offset = find_split_offset(&entries)?;
        split_leaf(object, leaf, bytes.split_at(offset), now)?;
    } else if has_root(object) {
        write_page(object, leaf.page_index, &bytes);
    } else {
        object.set_length(0);
        object.set_length(bytes.len());
        object.overwrite_bytes(0, &bytes);
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Leaf {
    root_index: usize,
    page_index: usize,
}

fn has_root(object: &ObjectView) -> bool {
    object.len() > PAGE_BYTES
}

fn truncate_key(key: Digest) -> Key {
    *key.0.first_chunk().expect("a digest is longer than a key")
}

fn get_key(entry: &[u8]) -> Key {
    *entry.first_chunk().expect("an entry starts with its key")
}

fn has_same_key(left: &[u8], right: &[u8]) -> bool {
    get_key(left) == get_key(right) && get_namespace(left) == get_namespace(right)
}

fn get_prefix(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key has 12 bytes")) & !PAGE_INDEX_MASK
}

fn convert_to_minutes(time: Timestamp) -> u32 {
    (time.0 / MICROSECONDS_PER_MINUTE).try_into().unwrap_or(u32::MAX)
}

fn get_root_entries(object: &ObjectView) -> &[[u8; 8]] {
    &object.get_page(0).as_chunks().0[..object.len() / PAGE_BYTES - 1]
}

fn find_leaf(object: &ObjectView, key: Key) -> Leaf {
    if !has_root(object) {
        return Leaf { root_index: 0, page_index: 0 };
    }
    let (entries, prefix) = (get_root_entries(object), get_prefix(&key));
    // The first leaf has the prefix 0.
    let root_index = entries.partition_point(|entry| get_prefix(entry) <= prefix) - 1;
    Leaf { root_index, page_index: get_page_index(entries[root_index]) }
}

fn get_page_index(root_entry: [u8; 8]) -> usize {
    (u64::from_be_bytes(root_entry) & PAGE_INDEX_MASK) as usize
}

fn get_expiry(entry: &[u8]) -> u32 {
    u32::from_le_bytes(*entry[KEY_BYTES..].first_chunk().expect("an entry has a header"))
}

fn get_length_field(entry: &[u8]) -> u16 {
    u16::from_le_bytes([entry[HEADER_BYTES - 2], entry[HEADER_BYTES - 1]])
}

fn get_namespace(entry: &[u8]) -> Namespace {
    match get_length_field(entry) & Namespace::MASK {
        0 => Namespace::Default,
        _ => Namespace::IdempotencyKeys,
    }
}

fn iter_leaves(object: &ObjectView, now: Timestamp) -> impl Iterator<Item = &[u8]> {
    let leaves = usize::from(has_root(object))..object.len().div_ceil(PAGE_BYTES);
    leaves.flat_map(move |page_index| iter_leaf(object, page_index, now))
}

/// Iterates over the encoded entries of a leaf that have not expired by `now`.
fn iter_leaf(
    object: &ObjectView,
    page_index: usize,
    now: Timestamp,
) -> impl Iterator<Item = &[u8]> {
    let minute = convert_to_minutes(now);
    iter_stored_entries(object, page_index).filter(move |entry| get_expiry(entry) > minute)
}

fn iter_stored_entries(object: &ObjectView, page_index: usize) -> impl Iterator<Item = &[u8]> {
    let mut remaining = if object.is_empty() { &[] } else { object.get_page(page_index) };
    let entries = std::iter::from_fn(move || {
        let length_field = get_length_field(remaining.get(..HEADER_BYTES)?);
        remaining.split_off(..HEADER_BYTES + usize::from(length_field & !Namespace::MASK))
    });
    entries.take_while(|entry| get_expiry(entry) != 0)
}

/// Returns true only if [`find_split_offset`] succeeds for `leaf` with any further entry, and needs no
/// sort. That fails only if the entries of one prefix leave less than the further entry's bytes of a page.
fn is_splittable(object: &ObjectView, leaf: Leaf) -> bool {
    let mut class_bytes = [0; 8];
    for entry in iter_stored_entries(object, leaf.page_index) {
        let class = (get_prefix(entry) >> PAGE_INDEX_MASK.count_ones()) as usize;
        class_bytes[class % class_bytes.len()] += entry.len();
    }
    class_bytes.into_iter().all(|byte_count| byte_count + 2 * MAX_ENTRY_BYTES <= PAGE_BYTES)
}

/// Returns the offset nearest to the middle at which the prefix changes and both parts fit a page.
fn find_split_offset(entries: &[&[u8]]) -> Result<usize, TableFull> {
    let byte_count: usize = entries.iter().map(|entry| entry.len()).sum();
    let boundaries = entries.windows(2).scan(0, |offset, pair| {
        *offset += pair[0].len();
        Some((get_prefix(pair[0]) != get_prefix(pair[1])).then_some(*offset))
    });
    let fitting =
        boundaries.flatten().filter(|&offset| offset.max(byte_count - offset) <= PAGE_BYTES);
    fitting.min_by_key(|offset| offset.abs_diff(byte_count / 2)).ok_or(TableFull)
}

/// Where the split of a leaf gets its second page.
enum PageSource {
    Growth,
    /// The leaf at this index of the root merges into the leaf before it.
    Merge {
        root_index: usize,
    },
}

/// A node of a key index may never get children. Its leaves merge once it has its largest size, or
/// the splits of past days would leave no page for the present keys.
fn find_page_source(
    object: &ObjectView,
    leaf: Leaf,
    now: Timestamp,
) -> Result<PageSource, TableFull> {
    if object.len() < object.id().get_max_table_bytes() {
        return Ok(PageSource::Growth);
    } else if object.id().get_max_table_bytes() != MAX_KEY_INDEX_CHILD_BYTES {
        return Err(TableFull);
    }
    let count_bytes =
        |&entry| iter_leaf(object, get_page_index(entry), now).map(<[u8]>::len).sum::<usize>();
    let byte_counts = Vec::from_iter(get_root_entries(object).iter().map(count_bytes));
    (1..byte_counts.len())
        .filter(|&index| ![index - 1, index].contains(&leaf.root_index))
        .find(|&index| byte_counts[index - 1] + byte_counts[index] <= PAGE_BYTES)
        .map(|root_index| PageSource::Merge { root_index })
        .ok_or(TableFull)
}

fn split_leaf(
    object: &mut ObjectView,
    mut leaf: Leaf,
    (lower, upper): (&[u8], &[u8]),
    now: Timestamp,
) -> Result<(), TableFull> {
    let page_source = find_page_source(object, leaf, now)?;
    let mut root = if has_root(object) {
        get_root_entries(object).to_vec()
    } else {
        object.set_length(2 * PAGE_BYTES);
        leaf.page_index = 1;
        vec![1u64.to_be_bytes()]
    };
    let new_index = match page_source {
        PageSource::Growth => {
            object.set_length(object.len() + PAGE_BYTES);
            object.len() / PAGE_BYTES - 1
        }
        PageSource::Merge { root_index } => {
            let pages = [root[root_index - 1], root.remove(root_index)].map(get_page_index);
            let entries = pages.into_iter().flat_map(|page| iter_leaf(object, page, now));
            let merged = Vec::from_iter(entries).concat();
            write_page(object, pages[0], &merged);
            leaf.root_index -= usize::from(root_index < leaf.root_index);
            pages[1]
        }
    };
    root.insert(leaf.root_index + 1, (get_prefix(upper) | new_index as u64).to_be_bytes());
    write_page(object, 0, root.as_flattened());
    write_page(object, leaf.page_index, lower);
    write_page(object, new_index, upper);
    Ok(())
}

fn write_page(object: &mut ObjectView, page_index: usize, bytes: &[u8]) {
    let mut page = [0; PAGE_BYTES];
    page[..bytes.len()].copy_from_slice(bytes);
    object.overwrite_bytes(page_index * PAGE_BYTES, &page);
}

#[cfg(test)]
mod tests {
    use selex_types::ClientId;
    use selex_types::limits::{
        IDEMPOTENCY_KEY_RETENTION, KEY_QUOTA_PER_INDEX_NODE, MAX_KEYED_REPLY_BYTES,
    };

    use super::*;

    const NAMESPACE: Namespace = Namespace::IdempotencyKeys;

    fn create_index_child() -> ObjectView {
        let object = ObjectId::key_index(ClientId(1), Digest::ZERO).get_parent_node().unwrap();
        ObjectView::new(Access { object, mode: AccessMode::Write }, Object::default())
    }

    /// Returns a key, and the evidence of a longest reply.
    fn create_entry(number: u64) -> (Digest, Vec<u8>) {
        (Digest::of_bytes(&number.to_le_bytes()), vec![number as u8; MAX_KEYED_REPLY_BYTES + 29])
    }

    /// Inserts entry `number`, unless the node lacks the capacity.
    fn try_insert(node: &mut ObjectView, number: u64, now: Timestamp) -> bool {
        let (key, value) = create_entry(number);
        let has_capacity = NAMESPACE.has_capacity(node, key, now);
        if has_capacity {
            NAMESPACE.insert_value(node, key, &value, now, IDEMPOTENCY_KEY_RETENTION).unwrap();
        }
        has_capacity
    }

    fn is_retained(node: &ObjectView, number: u64, now: Timestamp) -> bool {
        let (key, value) = create_entry(number);
        NAMESPACE.find_value(node, key, now) == Some(value)
    }

    #[test]
    fn node_of_a_key_index_retains_two_quotas_of_longest_replies_on_every_day() {
        let (mut node, daily_count) = (create_index_child(), 2 * KEY_QUOTA_PER_INDEX_NODE);
        let interval = IDEMPOTENCY_KEY_RETENTION / daily_count as u32;
        for number in 0..365 * daily_count {
            let now = Timestamp(0) + interval * number as u32;
            assert!(try_insert(&mut node, number, now), "day {}", number / daily_count);
            assert!(is_retained(&node, number.saturating_sub(daily_count), now));
        }
        assert_eq!(node.len(), MAX_KEY_INDEX_CHILD_BYTES);
    }

    #[test]
    fn insertion_succeeds_whenever_the_leaf_has_capacity() {
        // Few prefixes leave few offsets at which a leaf can split.
        for prefix_count in [1, 2, 3, 9, 200] {
            let mut node = create_index_child();
            for number in 0..600 {
                let (mut key, mut value) = create_entry(number);
                value.resize(usize::from(key.0[31]).pow(3) % RetentionTable::MAX_VALUE_BYTES, 0);
                let prefix = key.0[30] % prefix_count;
                key.0[..6].copy_from_slice(&[0, 0, 0, 0, 0, prefix]);
                let (now, retention) = (Timestamp(0), IDEMPOTENCY_KEY_RETENTION);
                let has_capacity = NAMESPACE.has_capacity(&node, key, now);
                let result = NAMESPACE.insert_value(&mut node, key, &value, now, retention);
                assert!(result.is_ok() || !has_capacity, "{prefix_count} prefixes, key {number}");
            }
        }
    }

    #[test]
    fn overfilled_node_of_a_key_index_refuses_keys_and_forgets_none() {
        let mut node = create_index_child();
        for round in 0..20 {
            let now = Timestamp(0) + IDEMPOTENCY_KEY_RETENTION * 2 * round as u32;
            let numbers = round * 1000..(round + 1) * 1000;
            let inserted = Vec::from_iter(numbers.filter(|&it| try_insert(&mut node, it, now)));
            assert!((300..500).contains(&inserted.len()), "{} keys", inserted.len());
            assert!(inserted.into_iter().all(|number| is_retained(&node, number, now)));
            assert_eq!(node.len(), MAX_KEY_INDEX_CHILD_BYTES);
        }
    }
}
