use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proptest::prelude::*;
use selex_testing::{Mutation, generate_mutation};
use selex_types::*;

use crate::certificate::{create_certificate, create_vote};
use crate::snapshot::create_snapshot;
use crate::{CLUSTER, create_config, create_key, create_membership};

/// Checks that `value` survives encoding, and that its mutated encoding is rejected or canonical.
fn check_decoder<T: BorshSerialize + BorshDeserialize>(value: &T, mutation: &Mutation) {
    let bytes = encode(value);
    assert_eq!(encode(&decode::<T>(&bytes).unwrap()), bytes);
    assert!(decode::<T>(&[&bytes[..], &[0]].concat()).is_err(), "a trailing byte was accepted");
    let bytes = mutation.apply_to(&bytes);
    if let Ok(decoded) = decode::<T>(&bytes) {
        assert_eq!(encode(&decoded), bytes);
    }
}

fn create_request() -> Request {
    let key = create_key(0);
    let id = RequestId { client: ClientId(1), session: SessionId(2), number: RequestNumber(3) };
    let command = Command::Service(Bytes::from_static(b"payload"));
    let body = RequestBody {
        id,
        key: key.public_key(),
        acknowledged: RequestNumber(1),
        terms: None,
        command,
    };
    key.sign(CLUSTER, body)
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn client_link_encodings_are_canonical(mutation in generate_mutation()) {
        check_decoder(&ClientMessage::Submit(create_request(), Default::default()), &mutation);
        let result = Err(Failure::Service("no".into()));
        let answer = Answer::Ordered { sequence: Sequence(4), result };
        check_decoder(&ServerMessage::Reply { request_digest: Digest::ZERO, answer }, &mutation);
    }

    #[test]
    fn replica_link_encodings_are_canonical(mutation in generate_mutation()) {
        let outcome = Outcome { write_digests: vec![Digest::ZERO], ..Outcome::from_result(Ok("ok".into())) };
        let full = ReceiptContent::Full { request_checksum: Digest::ZERO.into(), outcome };
        let receipts = [full, ReceiptContent::Abbreviated(Default::default())]
            .map(|content| Receipt { sequence: Sequence(1), content, worker: None, authenticator: Some(selex_types::Authenticator([1; 16])) });
        let certificate = create_certificate(vec![create_vote(0, &[true])]);
        let manifest = Box::new(create_snapshot([]).manifest().clone());
        for message in [
            PeerMessage::Receipts(receipts.into_iter().collect()),
            PeerMessage::CheckpointVote(create_vote(1, &[true, false, true])),
            PeerMessage::Announcement { membership: create_membership(4), workers: Vec::new() },
            PeerMessage::SyncResponse(SyncResponse::Checkpoint { certificate, manifest }),
        ] {
            check_decoder(&message, &mutation);
        }
        let requests = vec![create_request(); 2];
        check_decoder(&BlockPayload { requests, ..BlockPayload::default() }, &mutation);
    }

    #[test]
    fn fetch_encodings_are_canonical(mutation in generate_mutation()) {
        let delta = Some(ObjectDelta { pages: vec![None, Some("page".into())] });
        check_decoder(&FetchMessage::Response { fetch_id: 1, delta }, &mutation);
    }
}
