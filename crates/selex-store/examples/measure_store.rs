//! Measures the object store's CPU time, written bytes and opening time under uniform traffic.
//!
//! Arguments: a directory, the object count, bytes per object, writes per round, loads per round
//! and the round count. A round stands for one checkpoint: writes, a sync, a prune and loads.

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use rand::{Rng, RngCore};
use rustix::time::{ClockId, clock_gettime};
use selex_store::{BulkLoader, Loaded, ObjectStore, StoreError};
use selex_types::{Object, ObjectId, ObjectVersion, Page, Sequence};

const BUCKET_COUNT: u16 = 64;

/// Runs `action`, and adds the CPU time that it took to `total`.
fn measure_cpu<T>(total: &mut Duration, action: impl FnOnce() -> T) -> T {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let start = read_clock().unwrap_or_default();
    let result = action();
    *total += read_clock().unwrap_or_default() - start;
    result
}

fn generate_bytes(byte_count: usize) -> bytes::Bytes {
    let mut bytes = vec![0; byte_count];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

fn load_random_object(
    store: &ObjectStore,
    object_count: u64,
) -> Result<(ObjectId, Object), StoreError> {
    let id = ObjectId(rand::random_range(0..object_count));
    match store.load_version(ObjectVersion { object: id, version: Sequence(u64::MAX) })? {
        Loaded::Found { object, .. } => Ok((id, object)),
        loaded => panic!("object {id} is {loaded:?}"),
    }
}

fn change_pages(object: &Object) -> Object {
    let (mut pages, mut random) = (Vec::from_iter(object.pages().iter().cloned()), rand::rng());
    for _ in 0..random.random_range(1..=3) {
        let index = random.random_range(0..pages.len());
        pages[index] = Page::new(generate_bytes(pages[index].bytes().len()));
    }
    Object::from_pages(pages).expect("the page lengths are unchanged")
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let numbers: Vec<u64> =
        arguments.iter().skip(2).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [object_count, object_bytes, write_count, load_count, round_count] = numbers[..] else {
        return Err("expected a directory and five numbers; see the example's documentation".into());
    };
    let directory = Path::new(&arguments[1]);

    let initial = Object::from_bytes(generate_bytes(object_bytes as usize))?;
    let start = Instant::now();
    let loader = BulkLoader::create(directory, BUCKET_COUNT)?;
    for id in 0..object_count {
        loader
            .add_version(ObjectVersion { object: ObjectId(id), version: Sequence(0) }, &initial)?;
    }
    loader.finish()?;
    println!("bulk load: {:.2?}", start.elapsed());

    let store = ObjectStore::open(directory, BUCKET_COUNT)?;
    let (mut write_time, mut load_time, mut version) =
        (Duration::ZERO, Duration::ZERO, Sequence(0));
    for _ in 0..round_count {
        let mut versions = Vec::new();
        for _ in 0..write_count {
            let (object, previous) = load_random_object(&store, object_count)?;
            version = version.next();
            versions.push((ObjectVersion { object, version }, change_pages(&previous)));
        }
        measure_cpu(&mut write_time, || {
            versions.iter().try_for_each(|(key, object)| store.write_version(*key, object))?;
            store.sync().and_then(|()| store.prune_superseded_versions(version))
        })?;
        measure_cpu(&mut load_time, || {
            (0..load_count).try_for_each(|_| load_random_object(&store, object_count).map(drop))
        })?;
    }
    let statistics = store.get_statistics();
    println!(
        "per round: {:.1?} of CPU for changes, {:.1?} for loads, {:.1} MB written\n{statistics:?}",
        write_time / round_count as u32,
        load_time / round_count as u32,
        (statistics.written_bytes / round_count) as f64 / 1e6,
    );
    drop(store);
    let start = Instant::now();
    let _store = ObjectStore::open(directory, BUCKET_COUNT)?;
    println!("open: {:.2?}", start.elapsed());
    Ok(())
}
