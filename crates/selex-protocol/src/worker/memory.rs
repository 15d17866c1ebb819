//! The trusted versions in memory.
//!
//! The cache has the newest version of each object, whether or not this replica maintains it, since an
//! old version is the base for fetching a new one. So nearly every lookup ends there. Outputs of own
//! executions are also pinned until their maintainers have written a checkpoint that covers them;
//! admission bounds their bytes.

use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use selex_types::limits::PAGE_BYTES;
use selex_types::{Digest, Object, ObjectId, ObjectVersion, Sequence};

use crate::RandomHashMap;

/// Nearly every task reads shared objects, so they have a cache that nothing else can fill. Beyond
/// this size, it borrows up to half of `cache_bytes`.
const SHARED_RESERVE_BYTES: u64 = 128 << 20;
/// Each change of a cache's capacity rounds its internal targets down, so changes must be few.
const BORROW_STEP_BYTES: u64 = 1 << 20;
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
    // The pages of a small object are not read, since they are rarely in the CPU's cache.
    let page_bytes = match older.filter(|_| object.len() > PAGE_BYTES) {
        Some(older) => {
            object.pages().iter_changed(older.pages()).map(|page| page.bytes().len()).sum()
        }
        None => object.len(),
    };
    (ENTRY_OVERHEAD_BYTES + object.len().div_ceil(PAGE_BYTES) * PAGE_OVERHEAD_BYTES + page_bytes)
        as u64
}

pub struct Memory {
    /// The outputs and the versions that they have displaced, each with its part of `output_bytes`.
    outputs: RandomHashMap<ObjectVersion, (Object, u64)>,
    output_bytes: u64,
    output_limit_bytes: u64,
    reported_percent: u64,
    stable_sequence: Sequence,
    released_through: Sequence,
    caches: Caches,
}

struct Caches {
    ordinary: VersionCache,
    shared: VersionCache,
    cache_bytes: u64,
}

impl Caches {
    fn insert_version(&mut self, key: ObjectVersion, object: Object) {
        let cache = if key.object.is_shared() { &mut self.shared } else { &mut self.ordinary };
        if cache.peek(&key.object).is_none_or(|(version, _)| *version <= key.version) {
            cache.insert(key.object, (key.version, object));
        }
        let excess_bytes = self.shared.weight().saturating_sub(SHARED_RESERVE_BYTES);
        let borrowed_bytes =
            excess_bytes.next_multiple_of(BORROW_STEP_BYTES).min(self.cache_bytes / 2);
        if self.cache_bytes - borrowed_bytes < self.ordinary.capacity() {
            self.ordinary.set_capacity(self.cache_bytes - borrowed_bytes);
        }
    }
}

impl Memory {
    pub fn new(cache_bytes: u64) -> Self {
        let [ordinary, shared] =
            [cache_bytes, SHARED_RESERVE_BYTES + cache_bytes / 2].map(|capacity| {
                Cache::with(
                    capacity,
                    MemoryWeighter,
                    FixedState::default(),
                    DefaultLifecycle::default(),
                )
            });
        Self {
            outputs: RandomHashMap::default(),
            output_bytes: 0,
            output_limit_bytes: cache_bytes.max(MIN_OUTPUT_LIMIT_BYTES),
            reported_percent: 0,
            stable_sequence: Sequence(0),
            released_through: Sequence(0),
            caches: Caches { ordinary, shared, cache_bytes },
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

    /// Returns the cached version of the object of `key`, as the base of a delta.
    pub fn find_base(&self, key: ObjectVersion) -> Option<(Sequence, &Object)> {
        let cached = self.get_cache(key.object).peek(&key.object);
        cached.map(|(version, object)| (*version, object))
    }

    pub fn insert_output(&mut self, key: ObjectVersion, object: Object) {
        if key.version > self.stable_sequence {
            // The output displaces its input, which a substitute expects to get from the executors.
            let cached = self.get_cache(key.object).peek(&key.object);
            let input = cached.filter(|(version, _)| *version < key.version).cloned();
            let byte_count = count_added_bytes(&object, input.as_ref().map(|(_, input)| input));
            if let Some((version, input)) = input {
                self.outputs.entry(ObjectVersion { version, ..key }).or_insert_with(|| {
                    let input_bytes = count_added_bytes(&input, None);
                    self.output_bytes += input_bytes;
                    (input, input_bytes)
                });
            }
            let replaced = self.outputs.insert(key, (object.clone(), byte_count));
            self.output_bytes = self.output_bytes + byte_count - replaced.map_or(0, |it| it.1);
        }
        self.insert_cached(key, object);
    }

    /// Caches a verified version, unless a newer one is cached.
    pub fn insert_cached(&mut self, key: ObjectVersion, object: Object) {
        self.caches.insert_version(key, object);
    }

    /// Returns the outputs' share of their limit, if it has changed since the last call.
    pub fn take_output_percent(&mut self) -> Option<u16> {
        let percent = 100 * self.output_bytes / self.output_limit_bytes;
        (std::mem::replace(&mut self.reported_percent, percent) != percent)
            .then(|| percent.try_into().unwrap_or(u16::MAX))
    }

    /// Returns whether a stable checkpoint is known to cover `version`.
    pub fn is_stable(&self, version: Sequence) -> bool {
        version <= self.stable_sequence
    }

    /// Releases the outputs up to `sequence`, also those of later executions.
    pub fn set_stable_sequence(&mut self, sequence: Sequence) {
        if sequence > self.stable_sequence {
            self.stable_sequence = sequence;
            self.release_outputs_through(sequence);
        }
    }

    /// Returns whether the outputs of `version` were unpinned ahead of their stable checkpoint.
    pub fn is_released_early(&self, version: Sequence) -> bool {
        self.stable_sequence < version && version <= self.released_through
    }

    /// Unpins the outputs up to `sequence`.
    pub fn release_outputs_through(&mut self, sequence: Sequence) {
        self.released_through = self.released_through.max(sequence);
        // The table would otherwise keep the size of the longest wait for a checkpoint.
        self.outputs.shrink_to(2 * self.outputs.len());
        let released = self.outputs.extract_if(|key, _| key.version <= sequence);
        self.output_bytes -= released.map(|(_, (_, byte_count))| byte_count).sum::<u64>();
    }

    fn get_cache(&self, object: ObjectId) -> &VersionCache {
        if object.is_shared() { &self.caches.shared } else { &self.caches.ordinary }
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
        cached
            .filter(has_digest)
            .or_else(|| self.outputs.get(&key).map(|(object, _)| object).filter(has_digest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_and_their_inputs_stay_until_their_release_and_count_shared_pages_once() {
        let mut memory = Memory::new(1 << 20);
        let create_key =
            |version| ObjectVersion { object: ObjectId(1), version: Sequence(version) };
        let object = Object::from_bytes(vec![1; 100_000].into()).unwrap();
        memory.insert_cached(create_key(1), object.clone());
        memory.insert_output(create_key(2), object.clone());
        memory.insert_output(create_key(3), object);
        let list_present = |memory: &Memory| {
            [1, 2, 3].map(|version| memory.peek_version(create_key(version), None).is_some())
        };
        assert_eq!(list_present(&memory), [true; 3]);
        assert!((100_000..110_000).contains(&memory.output_bytes), "{}", memory.output_bytes);
        memory.release_outputs_through(Sequence(1));
        assert_eq!(list_present(&memory), [false, true, true]);
        memory.release_outputs_through(Sequence(3));
        assert_eq!((list_present(&memory), memory.output_bytes), ([false, false, true], 0));
    }

    #[test]
    fn shared_objects_borrow_up_to_half_of_the_cache() {
        let object = Object::from_bytes(vec![1; 1 << 20].into()).unwrap();
        let mut memory = Memory::new(400 << 20);
        let mut count_cached = |create_id: fn(u32) -> ObjectId, object_count| {
            let create_key =
                |index| ObjectVersion { object: create_id(index), version: Sequence(1) };
            let keys = (0..object_count).map(create_key);
            keys.clone().for_each(|key| memory.insert_cached(key, object.clone()));
            let used_bytes = memory.caches.ordinary.weight() + memory.caches.shared.weight();
            assert!(used_bytes <= (400 + 128) << 20, "{used_bytes} bytes are cached");
            keys.filter(|&key| memory.peek_version(key, None).is_some()).count()
        };

        let create_ordinary_id = |index: u32| ObjectId(index.into());
        assert!(count_cached(create_ordinary_id, 1000) > 350);
        assert_eq!(count_cached(ObjectId::shared, 250), 250);
        assert!(count_cached(ObjectId::shared, 1000) <= 128 + 200);
        assert!(count_cached(create_ordinary_id, 1000) > 175);
    }
}
