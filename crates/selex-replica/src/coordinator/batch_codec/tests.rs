use std::ops::Range;

use selex_types::{
    AddressProof, CallProgress, Command, Digest, PublicKey, Quorums, ReplicaId, Request,
    RequestBody, RequestId, RequestNumber, RequestTerms, Signature, Timestamp, encode,
};

use super::*;

/// Returns request `number` of each of `clients`.
fn create_batch(
    clients: Range<u32>,
    number: u64,
    command: &Command,
    has_terms: bool,
) -> RequestBatch {
    let (quorums, entry) = (Quorums { replica_count: 4 }, ReplicaId(0));
    let create_request = |client: u32| {
        let random = Digest::of_value("client", &client);
        let reply_address =
            AddressProof::new(random, quorums, entry).verify_address(quorums, entry).unwrap();
        let terms = RequestTerms::new(Timestamp(number * 200_000), Default::default());
        let body = RequestBody {
            id: RequestId {
                client: ClientId(client),
                session: SessionId(1),
                number: RequestNumber(number),
            },
            key: PublicKey(random.0),
            acknowledged: RequestNumber(number),
            terms: has_terms.then_some(terms),
            command: command.clone(),
        };
        let request = Request { body, signature: Signature([number as u8; 64]) };
        ForwardedRequest { reply_address, call_progress: CallProgress::default(), request }
    };
    RequestBatch::new(entry, encode(&Vec::from_iter(clients.map(create_request))))
}

fn create_service_batch(clients: Range<u32>, number: u64) -> RequestBatch {
    create_batch(clients, number, &Command::Service("payload".into()), true)
}

fn encode_frame(encoder: &mut BatchEncoder, batch: &RequestBatch) -> Vec<u8> {
    let mut frame = Vec::new();
    encoder.encode_batch(batch, &mut frame);
    frame
}

/// Asserts that `batch` arrives unchanged, and returns the length of its frame.
fn transfer_batch(
    encoder: &mut BatchEncoder,
    decoder: &mut BatchDecoder,
    batch: &RequestBatch,
) -> usize {
    let frame = encode_frame(encoder, batch);
    assert_eq!(decoder.decode_batch(&frame).unwrap(), batch.get_bytes()[..]);
    frame.len()
}

#[test]
fn later_requests_of_a_session_omit_most_of_their_header() {
    let (mut encoder, mut decoder) = (BatchEncoder::default(), BatchDecoder::default());
    transfer_batch(&mut encoder, &mut decoder, &create_service_batch(0..200, 1));
    let batch = create_service_batch(0..200, 2);
    assert!(
        transfer_batch(&mut encoder, &mut decoder, &batch) < batch.get_bytes().len() - 200 * 75
    );
    let shortest = create_batch(100..300, 3, &Command::Acknowledge, false);
    transfer_batch(&mut encoder, &mut decoder, &shortest);
}

#[test]
fn full_table_is_reset() {
    let (mut encoder, mut decoder) = (BatchEncoder::default(), BatchDecoder::default());
    for start in (0..MAX_SLOT_COUNT as u32 + 1000).step_by(256) {
        transfer_batch(&mut encoder, &mut decoder, &create_service_batch(start..start + 300, 1));
    }
    assert!(decoder.table.0.len() < 2000);
}

#[test]
fn frames_after_a_lost_one_are_discarded_until_a_reset() {
    let (mut encoder, mut decoder) = (BatchEncoder::default(), BatchDecoder::default());
    transfer_batch(&mut encoder, &mut decoder, &create_service_batch(0..3, 1));
    let frames =
        [2, 3, 4].map(|number| encode_frame(&mut encoder, &create_service_batch(0..3, number)));
    for index in [1, 2, 0] {
        assert_eq!(decoder.decode_batch(&frames[index]), Err(BatchError::Gap));
    }
    encoder.needs_reset = true;
    for number in [5, 6] {
        transfer_batch(&mut encoder, &mut decoder, &create_service_batch(1..4, number));
    }
}

#[test]
fn damaged_and_oversized_frames_cause_no_panic() {
    let decode_frame = |frame: &[u8]| BatchDecoder::default().decode_batch(frame);
    let frame = encode_frame(&mut BatchEncoder::default(), &create_service_batch(0..2, 1));
    for index in 0..frame.len() {
        assert_eq!(decode_frame(&frame[..index]), Err(BatchError::Malformed));
        for value in [0, 1, 0x80, 0xff] {
            let mut damaged = frame.clone();
            damaged[index..].iter_mut().take(9).for_each(|byte| *byte = value);
            let _ = decode_frame(&damaged);
        }
    }
    let command = Command::Service(vec![0; RequestBatch::MAX_BYTES / 2].into());
    let frame = encode_frame(&mut BatchEncoder::default(), &create_batch(0..2, 1, &command, true));
    assert_eq!(decode_frame(&frame), Err(BatchError::Malformed));
}
