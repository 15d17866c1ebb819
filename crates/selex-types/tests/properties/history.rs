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

#[test]
fn proof_of_a_salted_record_has_nothing_of_its_objects_and_cannot_replace_it() {
    let mut record = create_chunk(ORIGIN, 0, 1).iter_records().next().unwrap().unwrap();
    record.outcome.write_digests.push(Digest([7; 32]));
    record.outcome.size_classes.0.push(SizeClass(9));
    (record.activated_revision, record.salt) = (Some(Revision::R5 as u8), Some([8; 16]));
    record.full_node = Some(ObjectId(3));
    let (mut builder, request) = (ChunkBuilder::default(), encode(&record.request));
    builder.push_record(HistoryRecord {
        request: EncodedRequest { revision: Revision::CURRENT, bytes: &request },
        outcome: &(&record.outcome).into(),
        sequence: record.sequence,
        time: record.time,
        caller: record.caller,
        running_time: record.running_time,
        full_node: record.full_node,
        activated_revision: record.activated_revision,
        salt: record.salt,
    });
    let (chunks, end) = builder.finish(ORIGIN);
    assert_eq!(chunks[0].iter_records().next(), Some(Ok(record.clone())));
    assert_eq!(ORIGIN.append_records(&chunks[0].records), Some(end));
    for offset in 0..chunks[0].records.len() {
        let mut changed = chunks[0].records.to_vec();
        changed[offset] ^= 1;
        assert_ne!(ORIGIN.append_records(&changed), Some(end), "offset {offset}");
    }

    let (redacted, proof) = RecordProof::create(&chunks[0], record.sequence).unwrap();
    assert_eq!(proof.compute_end(&redacted), Some(end));
    let write_digests = redacted.outcome.write_digests.clone();
    assert!(write_digests.len() == 1 && write_digests != record.outcome.write_digests);
    let outcome = Outcome { write_digests, ..Outcome::from_result(record.outcome.result.clone()) };
    assert_eq!(redacted, HistoryRecord { outcome, full_node: None, salt: None, ..record });
    assert_ne!(ORIGIN.append_records(&encode(&encode(&redacted))), Some(end));
}
