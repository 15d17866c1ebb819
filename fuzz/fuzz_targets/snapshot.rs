//! The parts of a checkpoint, as a peer or a file supplies them.

#![no_main]

use selex_fuzz::{decode_canonical, decode_padded};
use selex_types::{
    ClientTable, Manifest, Snapshot, create_object_table, encode, iter_object_table,
    merge_object_tables,
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // A record may have a flag for an empty list of keys. The manifest's digest fixes a table's bytes.
    if let Some((table, _)) = decode_padded::<ClientTable>(bytes) {
        decode_canonical::<ClientTable>(&encode(&table)).unwrap();
    }
    decode_canonical::<Manifest>(bytes);
    if let Some((manifest, partitions)) = decode_canonical::<(Manifest, _)>(bytes) {
        let _ = Snapshot::from_parts(manifest, partitions);
    }
    let entries: Vec<_> = iter_object_table(bytes).collect();
    if entries.is_sorted_by(|left, right| left.object < right.object) {
        let merged = merge_object_tables(bytes, &create_object_table(entries.clone()));
        assert!(iter_object_table(&merged).eq(entries));
    }
});
