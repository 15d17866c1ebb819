//! The parts of a checkpoint, as a peer or a file supplies them.

#![no_main]

use selex_fuzz::decode_canonical;
use selex_types::{ClientTable, Manifest, Snapshot, create_object_table, iter_object_table, merge_object_tables};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<ClientTable>(bytes);
    if let Some((manifest, partitions)) = decode_canonical::<(Manifest, _)>(bytes) {
        let _ = Snapshot::from_parts(manifest, partitions);
    }
    let entries: Vec<_> = iter_object_table(bytes).collect();
    if entries.is_sorted_by(|left, right| left.object < right.object) {
        let merged = merge_object_tables(bytes, &create_object_table(entries.clone()));
        assert!(iter_object_table(&merged).eq(entries));
    }
});
