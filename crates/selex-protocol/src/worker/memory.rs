//! The trusted versions in memory.
//!
//! Outputs of own executions stay until their maintainers have written a checkpoint that covers
//! them; admission bounds their bytes. The cache has the newest other version of each object, whether or not this replica
//! maintains it, since an old version is the base for fetching a new one.

use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use selex_types::{Digest, Object, ObjectId, ObjectVersion, Sequence};

use super::outputs::OutputTable;

/// Nearly every task reads shared objects, so they have a cache that nothing else can fill.
const SHARED_CACHE_BYTES: u64 = 128 << 20;
/// The memory of a cache entry besides its pages: its slot, its index entry and allocation headers.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The memory of a page besides its bytes: its digest, its handle and allocation headers.
const PAGE_OVERHEAD_BYTES: usize = 128;

/// Outputs may take as much memory as the cache, or this much if that is more.
const MIN_OUTPUT_LIMIT_BYTES: u64 = 1 << 30;

type VersionCache = Cache<ObjectId, (Sequence, Object), MemoryWeighter, FixedState>;

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<ObjectId, (Sequence, Object)> for MemoryWeighter {
    fn weight(&self, _: &ObjectId, (_, object): &(Sequence, Object)) -> u64 {
        count_added_bytes(object, None)
    }
}

/// Returns the memory that `object` takes besides an `older` version, whose pages it shares.
pub fn count_added_bytes(object: &Object, older: Option<&Object>) -> u64 {
    let older_pages = older.map_or(&[][..], Object::pages);
    let pages = object.pages().iter().enumerate();
    let added = pages.filter(|(index, page)| {
        older_pages.get(*index).is_none_or(|older| older.digest() != page.digest())
    });
    let page_bytes: usize = added.map(|(_, page)| page.bytes().len()).sum();
    (ENTRY_OVERHEAD_BYTES + object.pages().len() * PAGE_OVERHEAD_BYTES + page_bytes) as u64
}

pub struct Memory {
    outputs: OutputTable,
    output_limit_bytes: u64,
    reported_percent: u64,
    stable_sequence: Sequence,
    /// Indexed by [`ObjectId::is_shared`].
    caches: [VersionCache; 2],
}

impl Memory {
    pub fn new(cache_bytes: u64) -> Self {
        let caches = [cache_bytes, SHARED_CACHE_BYTES].map(|capacity| {
            Cache::with(
                capacity,
                MemoryWeighter,
                FixedState::default(),
                DefaultLifecycle::default(),
            )
        });
        Self {
            outputs: OutputTable::default(),
            output_limit_bytes: cache_bytes.max(MIN_OUTPUT_LIMIT_BYTES),
            reported_percent: 0,
            stable_sequence: Sequence(0),
            caches,
        }
    }

    /// Returns the version unless it contradicts `digest`, and counts it as used.
    pub fn get_version(&self, key: ObjectVersion, digest: Option<Digest>) -> Option<&Object> {
        self.select_version(key, digest, self.get_cache(key.object).get(&key.object))
    }

    /// Like [`Memory::get_version`], without an effect on eviction.
    pub fn peek_version(&self, key: ObjectVersion, digest: Option<Digest>) -> Option<&Object> {
        self.select_version(key, digest, self.get_cache(key.object).peek(&key.object))
    }

    /// Returns the version of the object that is closest to `key`, as the base of a delta.
    pub fn find_base(&self, key: ObjectVersion) -> Option<(Sequence, &Object)> {
        let output = self.outputs.find_newest(key);
        let cached = self.get_cache(key.object).peek(&key.object);
        let cached = cached.map(|(version, object)| (*version, object));
        output
            .into_iter()
            .chain(cached)
            .min_by_key(|(version, _)| version.0.abs_diff(key.version.0))
    }

    pub fn insert_output(&mut self, key: ObjectVersion, object: Object) {
        if key.version > self.stable_sequence {
            self.outputs.insert(key, object);
        } else {
            self.insert_cached(key, object);
        }
    }

    /// Caches a verified version, unless a newer one is cached.
    pub fn insert_cached(&mut self, key: ObjectVersion, object: Object) {
        cache_version(&mut self.caches, key, object);
    }

    /// Returns the outputs' share of their limit, if it has changed since the last call.
    pub fn take_output_percent(&mut self) -> Option<u16> {
        let percent = 100 * self.outputs.get_byte_count() / self.output_limit_bytes;
        (std::mem::replace(&mut self.reported_percent, percent) != percent)
            .then(|| percent.try_into().unwrap_or(u16::MAX))
    }

    /// Releases the outputs up to `sequence`, also those of later executions.
    pub fn set_stable_sequence(&mut self, sequence: Sequence) {
        if sequence > self.stable_sequence {
            self.stable_sequence = sequence;
            self.release_outputs_through(sequence);
        }
    }

    /// Moves the newest output of each object up to `sequence` to the cache, and drops the others.
    pub fn release_outputs_through(&mut self, sequence: Sequence) {
        self.outputs
            .release_through(sequence, |key, object| cache_version(&mut self.caches, key, object));
    }

    fn get_cache(&self, object: ObjectId) -> &VersionCache {
        &self.caches[usize::from(object.is_shared())]
    }

    fn select_version<'a>(
        &'a self,
        key: ObjectVersion,
        digest: Option<Digest>,
        cached: Option<&'a (Sequence, Object)>,
    ) -> Option<&'a Object> {
        let has_digest = |object: &&Object| digest.is_none_or(|digest| object.digest() == digest);
        let cached =
            cached.filter(|(version, _)| *version == key.version).map(|(_, object)| object);
        cached.filter(has_digest).or_else(|| self.outputs.get(key).filter(has_digest))
    }
}

fn cache_version(caches: &mut [VersionCache; 2], key: ObjectVersion, object: Object) {
    let cache = &mut caches[usize::from(key.object.is_shared())];
    if cache.peek(&key.object).is_none_or(|(version, _)| *version <= key.version) {
        cache.insert(key.object, (key.version, object));
    }
}
