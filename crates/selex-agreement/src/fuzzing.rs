//! The properties of the wire and log decoders, for property tests and fuzz targets.

use selex_types::{Digest, decode, encode};

use crate::engine::Statement;
use crate::log::format::{Record, SegmentId, decode_segment, encode_batch};
use crate::wire::{Message, decode_frame, encode_frame};

const SEGMENT: SegmentId = SegmentId { owner: Digest::ZERO, sequence: 1, salt: 2 };

/// Panics unless `bytes` are rejected, or are the only encoding of their frame. A compressed proposal may
/// have overlong varints, since its digest covers only the expanded block.
pub fn check_wire_frame(bytes: &[u8]) {
    let Ok((header, messages)) = decode_frame(bytes) else { return };
    let encoded = encode_frame(header, &messages);
    if messages.iter().any(|message| matches!(message, Message::CompressedProposal(_))) {
        assert_eq!(decode_frame(&encoded).unwrap(), (header, messages.clone()));
    } else {
        assert_eq!(encoded, bytes);
    }
    for message in messages {
        if let Message::Engine { bytes, .. } = message {
            Statement::decode(&bytes);
        }
    }
}

/// Decodes `bytes` as a segment, and as the records behind a valid checksum.
pub fn check_log_bytes(bytes: &[u8]) {
    let _ = decode_segment(bytes);
    let Ok(records) = decode::<Vec<Record>>(bytes) else { return };
    assert_eq!(encode(&records), bytes);
    let segment = encode_batch(SEGMENT, 0, &records);
    assert_eq!(decode_segment(&segment).unwrap(), Some((SEGMENT, records)));
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use selex_testing::{create_config, generate_mutation};
    use selex_types::{Height, PublicKey, Timestamp};

    use super::*;
    use crate::block::BlockBody;
    use crate::log::EpochRecord;
    use crate::wire::{Channel, Header, Origin};

    fn create_block() -> BlockBody {
        let payload = "payload".into();
        BlockBody { height: Height(1), time: Timestamp(2), parent: Digest::ZERO, payload }
    }

    fn create_origin() -> Origin {
        Origin { epoch: 1, genesis: create_block().to_id(Digest::ZERO) }
    }

    fn create_records() -> Vec<Record> {
        let (keys, closing_certificate) = (vec![PublicKey([1; 32])], Some("certificate".into()));
        vec![
            Record::Epoch(EpochRecord { origin: create_origin(), keys, closing_certificate }),
            Record::Section { name: vec![1], contents: Some(vec![2]) },
            Record::Block(create_block()),
        ]
    }

    proptest! {
        #![proptest_config(create_config())]

        #[test]
        fn mutated_frame_is_rejected_or_canonical(mutation in generate_mutation()) {
            for message in [
                Message::Engine { epoch: 1, channel: Channel::Vote, bytes: vec![0; 36].into() },
                Message::Proposal(create_block()),
                Message::BlockRequest { digest: Digest::ZERO, block_count: 2 },
                Message::BlockResponse { digest: Digest::ZERO, blocks: vec![create_block(); 2] },
                Message::Probe { nonce: 3 },
                Message::ClockRequest { token: 4 },
                Message::Summary { nonce: Some(3), origin: create_origin() },
            ] {
                check_wire_frame(&mutation.apply_to(&encode_frame(Header::default(), &[message])));
            }
        }

        #[test]
        fn mutated_records_are_rejected_or_canonical(mutation in generate_mutation()) {
            check_log_bytes(&mutation.apply_to(&encode(&create_records())));
        }

        #[test]
        fn mutated_batch_is_dropped_or_intact(mutation in generate_mutation()) {
            let records = create_records();
            let batch = encode_batch(SEGMENT, 0, &records);
            let unpadded_length = batch.iter().rposition(|&byte| byte != 0).unwrap() + 1;
            let decoded = decode_segment(&mutation.apply_to(&batch[..unpadded_length])).unwrap();
            prop_assert!(decoded.is_none_or(|decoded| decoded == (SEGMENT, records)));
        }
    }
}
