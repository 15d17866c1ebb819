use selex_testing::history::{ORIGIN, create_chunk};
use selex_types::*;

#[test]
fn only_a_chunk_without_a_current_record_has_one_link_per_record() {
    let old = create_chunk(ORIGIN, 3, 0);
    let chain = old.iter_encoded().map(|pair| pair.1).fold(Digest::ZERO, extend_history_digest);
    assert_eq!((old.range.end.digest, old.iter_links().count()), (chain, 3));
    for chunk in [old, create_chunk(ORIGIN, 2, 1)] {
        let end = chunk.iter_links().try_fold(ORIGIN, HistoryPosition::append_records);
        assert_eq!(end, Some(chunk.range.end));
    }
    assert_eq!(create_chunk(ORIGIN, 2, 1).iter_links().count(), 1);
}

#[test]
fn every_changed_missing_or_added_byte_of_a_chunk_changes_its_end() {
    let HistoryChunk { range, records } = create_chunk(ORIGIN, 1, 4);
    for offset in 0..records.len() {
        let mut changed = records.to_vec();
        changed[offset] ^= 1;
        assert_ne!(ORIGIN.append_records(&changed), Some(range.end), "offset {offset}");
        assert_ne!(ORIGIN.append_records(&records[..offset]), Some(range.end), "offset {offset}");
    }
    assert_eq!(ORIGIN.append_records(&[&records[..], &[0]].concat()), None);
}

#[test]
fn proof_leads_to_the_certified_position_only_from_its_record() {
    for record_count in 1..=17 {
        let chunk = create_chunk(create_chunk(ORIGIN, 2, 0).range.end, 0, record_count);
        let later = [create_chunk(chunk.range.end, 0, 3)];
        let records = Vec::from_iter(chunk.iter_records().flatten());
        for record in &records {
            let (_, mut proof) = RecordProof::create(&chunk, record.sequence).unwrap();
            later.iter().for_each(|chunk| proof.append_chunk(chunk));
            let is_proven =
                |other: &HistoryRecord| proof.compute_end(other) == Some(later[0].range.end);
            assert_eq!(Vec::from_iter(records.iter().filter(|it| is_proven(it))), [record]);
            assert!(!is_proven(&HistoryRecord { time: Timestamp(99), ..record.clone() }));
            assert!(encode(&proof).len() <= 88 + 5 * 32);
        }
    }
}

/// A client of release 0.5 decodes the record of a proof, and hashes its encoding.
#[test]
fn record_with_an_activated_revision_has_the_layout_of_release_0_5() {
    type Outputs = (RequestResult, Vec<Digest>);
    type Record =
        (Sequence, Timestamp, Caller, Request, Outputs, Timestamp, SizeClasses, Option<ObjectId>);
    let mut record = create_chunk(ORIGIN, 0, 1).iter_records().next().unwrap().unwrap();
    record.outcome.size_classes.0.push(SizeClass::from_byte_count(usize::MAX));
    for activated_revision in [None, Some(Revision::NEWEST as u8), Some(Revision::NEWEST as u8 + 1)]
    {
        let record = HistoryRecord { activated_revision, ..record.clone() };
        let bytes = encode(&record);
        assert_eq!(decode(&bytes), Ok(record));
        assert_eq!(encode(&decode::<Record>(&bytes).unwrap()), bytes);
    }
}
