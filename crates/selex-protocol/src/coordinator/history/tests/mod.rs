mod archivers;
mod fixture;
mod limiting;
mod proof_access;
mod proving;
mod refilling;
mod retention;

use bytes::Bytes;
use selex_types::*;

use super::backfill::verify_chunks;
use super::index::HistoryIndex;

const ORIGIN: HistoryPosition = HistoryPosition { sequence: Sequence(0), digest: Digest::ZERO };

/// Returns one chunk of `record_count` records after `base`. `reply` distinguishes histories.
fn create_chunk(base: HistoryPosition, record_count: u64, reply: impl Into<Bytes>) -> HistoryChunk {
    let key = SecretKey::from_seed([1; 32]);
    let id = RequestId { client: ClientId(1), session: SessionId(1), number: RequestNumber(1) };
    let (acknowledged, command) = (RequestNumber(0), Command::Service(Bytes::new()));
    let body = RequestBody { id, key: key.public_key(), acknowledged, command, terms: None };
    let (revision, bytes) = (body.get_revision(), &encode(&key.sign(ClusterId([0; 16]), body)));
    let request = EncodedRequest { revision, bytes };
    let outcome = &(&Outcome::from_result(Ok(reply.into()))).into();
    let (caller, mut builder) = (Caller { client: id.client, roles: 0 }, ChunkBuilder::default());
    for sequence in (1..=record_count).map(|offset| Sequence(base.sequence.0 + offset)) {
        builder.push_record(HistoryRecord {
            full_node: None,
            activated_revision: None,
            salt: None,
            sequence,
            time: Timestamp(0),
            running_time: Timestamp(0),
            caller,
            request,
            outcome,
        });
    }
    builder.finish(base).0.remove(0)
}

/// Returns consecutive chunks of ten records, oldest first.
fn create_chunks(chunk_count: usize) -> Vec<HistoryChunk> {
    let first = create_chunk(ORIGIN, 10, "a");
    let chunks = std::iter::successors(Some(first), |c| Some(create_chunk(c.range.end, 10, "a")));
    chunks.take(chunk_count).collect()
}

fn insert_chunk(index: &mut HistoryIndex, segment: u32, chunk: &HistoryChunk) {
    let location = HistoryLocation { segment, offset: 0, byte_count: 100 };
    index.insert_entry(HistoryEntry { summary: HistorySummary::Chunk(chunk.range), location });
    index.extend_verified_ranges();
}

fn find_gap(index: &HistoryIndex) -> Option<(Sequence, HistoryPosition)> {
    let (base, _) = index.find_range_up_to(Sequence(u64::MAX))?;
    index.find_gap_before(base).map(|gap| (gap.first, gap.end))
}

#[test]
fn chunk_with_another_running_hash_is_never_served_and_is_replaced() {
    let (chunks, mut index) = (create_chunks(3), HistoryIndex::default());
    index.add_certified_position(chunks[2].range.end);
    insert_chunk(&mut index, 0, &chunks[0]);
    insert_chunk(&mut index, 1, &create_chunk(chunks[0].range.end, 10, "wrong"));
    insert_chunk(&mut index, 2, &chunks[2]);
    assert_eq!(find_gap(&index), Some((Sequence(11), chunks[1].range.end)));
    assert_eq!(index.iter_chunks_from(Sequence(15)).count(), 0);
    assert_eq!(index.iter_chunks_back_from(Sequence(30)).count(), 1);

    insert_chunk(&mut index, 3, &chunks[1]);
    assert_eq!((find_gap(&index), index.iter_chunks_from(Sequence(1)).count()), (None, 3));
    assert_eq!((index.take_unused_segments(), index.get_byte_count()), (vec![1], 300));
}

#[test]
fn chunk_that_spans_a_checkpoint_joins_the_verified_ranges() {
    let (chunks, mut index) = (create_chunks(3), HistoryIndex::default());
    chunks.iter().for_each(|chunk| index.add_certified_position(chunk.range.end));
    insert_chunk(&mut index, 0, &chunks[0]);
    insert_chunk(&mut index, 1, &create_chunk(create_chunk(ORIGIN, 5, "a").range.end, 25, "a"));
    assert_eq!(find_gap(&index).map(|(first, end)| (first.0, end.sequence.0)), Some((1, 5)));
    let (_, end) = find_gap(&index).unwrap();
    insert_chunk(&mut index, 2, &verify_chunks(&chunks[..1], end, Sequence(1)).unwrap()[0]);
    assert_eq!((find_gap(&index), index.iter_chunks_from(Sequence(1)).count()), (None, 2));
}

#[test]
fn response_is_verified_only_if_every_byte_leads_to_the_trusted_position() {
    let mut chunks = create_chunks(3);
    chunks.reverse();
    let end = chunks[0].range.end;
    assert_eq!(verify_chunks(&chunks, end, Sequence(1)).unwrap(), chunks);
    assert_eq!(verify_chunks(&chunks, end, Sequence(21)).unwrap(), chunks[..1]);
    assert_eq!(verify_chunks(&chunks[1..], end, Sequence(1)), None);
    for offset in 0..chunks[2].records.len() {
        let (mut changed, mut records) = (chunks.clone(), chunks[2].records.to_vec());
        records[offset] ^= 1;
        changed[2].records = records.into();
        assert_eq!(verify_chunks(&changed, end, Sequence(1)), None, "offset {offset}");
    }
}
