//! A chunk of the history from a peer or an archive, and the proofs of its records.

#![no_main]

use selex_fuzz::decode_canonical;
use selex_types::{
    Digest, HistoryChunk, HistoryPosition, HistoryRecord, RecordProof, ResultProof, Sequence,
    encode,
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<ResultProof>(bytes);
    let base = HistoryPosition { sequence: Sequence(0), digest: Digest::ZERO };
    base.append_records(bytes);
    let Some(record) = decode_canonical::<HistoryRecord>(bytes) else { return };
    let record = HistoryRecord { sequence: Sequence(1), ..record };
    let chunk = HistoryChunk::from_records(base, encode(&encode(&record))).unwrap();
    if let Some((redacted, proof)) = RecordProof::create(&chunk, record.sequence) {
        assert_eq!(proof.compute_end(&redacted), Some(chunk.range.end));
        assert_eq!((redacted.outcome.result, redacted.salt), (record.outcome.result, None));
    }
});
