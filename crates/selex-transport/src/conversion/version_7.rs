//! The differences between wire versions 6 and 7.
//!
//! A message is decoded and encoded again, which adds or removes the fields of
//! [`selex_types::since_wire_7`]. New variants are at the ends of their enums, and each
//! [`Message::downgrade`] drops or replaces them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_types::since_wire_7::{decode_version_6, encode_version_6};
use selex_types::{
    ClientMessage, FetchMessage, PeerMessage, ProofRefusal, Query, QueryResponse, ServerMessage,
    WorkerCommand, WorkerEvent, append_encoded, decode, encode,
};

use super::{Conversion, FrameOrigin};
use crate::Purpose;

/// The first byte of a frame with a [`PeerMessage`].
const COORDINATOR_TAG: u8 = 1;

pub const CLIENT: Conversion = Conversion {
    downgrade: |origin, frame| match origin.is_from_dialer {
        true => downgrade_frame::<ClientMessage>(frame),
        false => downgrade_frame::<ServerMessage>(frame),
    },
    upgrade: |origin, frame| match origin.is_from_dialer {
        true => upgrade_frame::<ClientMessage>(frame),
        false => upgrade_frame::<ServerMessage>(frame),
    },
};

/// Agreement, forwarded requests and the transfer of datasets are unchanged.
pub const PEER: Conversion = Conversion {
    downgrade: |origin, frame| match has_peer_message(origin, &frame) {
        true => downgrade_frame::<PeerFrame>(frame),
        false if origin.purpose == Purpose::Fetch => {
            Some(downgrade_fetch_messages(&frame).unwrap_or(frame))
        }
        false => Some(frame),
    },
    upgrade: |origin, frame| match has_peer_message(origin, &frame) {
        true => upgrade_frame::<PeerFrame>(frame),
        false => Some(frame),
    },
};

/// The worker is the dialer. Its first frame is an unchanged [`selex_types::WorkerInfo`].
pub const WORKER: Conversion = Conversion {
    downgrade: |origin, frame| match origin.is_from_dialer {
        true => downgrade_frame::<Vec<WorkerEvent>>(frame),
        false => downgrade_frame::<Vec<WorkerCommand>>(frame),
    },
    upgrade: |origin, frame| match origin.is_from_dialer {
        true => upgrade_frame::<Vec<WorkerEvent>>(frame),
        false => upgrade_frame::<Vec<WorkerCommand>>(frame),
    },
};

trait Message: BorshSerialize + BorshDeserialize {
    /// The first bytes of the frequent frames that are equal in both versions, and need no decoding.
    const UNCHANGED_PREFIXES: &[&[u8]] = &[];

    /// Returns an equivalent that has only variants of version 6, if there is one.
    fn downgrade(self) -> Option<Self> {
        Some(self)
    }
}

impl Message for ClientMessage {
    /// `Submit`, `Poll` and `GetTime`.
    const UNCHANGED_PREFIXES: &[&[u8]] = &[&[0], &[1], &[3]];

    fn downgrade(mut self) -> Option<Self> {
        if let Self::Query { query, .. } = &mut self
            && let Query::ReserveStop { is_reserved, .. } = *query
        {
            *query = Query::Drain { worker: None, is_draining: is_reserved };
        }
        Some(self)
    }
}

impl Message for ServerMessage {
    /// `Reply` and `Time`.
    const UNCHANGED_PREFIXES: &[&[u8]] = &[&[0], &[3]];

    fn downgrade(mut self) -> Option<Self> {
        if let Self::QueryResponse { response: QueryResponse::Proof(Err(refusal)), .. } = &mut self
            && *refusal == ProofRefusal::Unredacted
        {
            *refusal = ProofRefusal::OtherClient;
        }
        Some(self)
    }
}

type PeerFrame = (u8, PeerMessage);

impl Message for PeerFrame {}

impl Message for WorkerCommand {}

impl Message for WorkerEvent {
    fn downgrade(self) -> Option<Self> {
        Some(self).filter(|event| !matches!(event, Self::Draining(_)))
    }
}

impl<M: Message> Message for Vec<M> {
    fn downgrade(self) -> Option<Self> {
        Some(self.into_iter().filter_map(M::downgrade).collect())
    }
}

/// Replaces each refusal in a series of [`FetchMessage`]s by a miss, and removes the digests of requests.
/// No message grows, so the frame stays within its limits. Returns `None` if `frame` is malformed.
fn downgrade_fetch_messages(mut frame: &[u8]) -> Option<Bytes> {
    let mut downgraded = Vec::with_capacity(frame.len());
    while !frame.is_empty() {
        let message = match FetchMessage::deserialize(&mut frame).ok()? {
            FetchMessage::Busy { fetch_id, .. } => FetchMessage::Response { fetch_id, delta: None },
            FetchMessage::RequestWithDigest { fetch_id, key, base, .. } => {
                FetchMessage::Request { fetch_id, key, base }
            }
            message => message,
        };
        append_encoded(&mut downgraded, &message);
    }
    Some(downgraded.into())
}

fn has_peer_message(origin: FrameOrigin, frame: &[u8]) -> bool {
    origin.purpose == Purpose::Peer && frame.first() == Some(&COORDINATOR_TAG)
}

fn is_unchanged<M: Message>(frame: &[u8]) -> bool {
    M::UNCHANGED_PREFIXES.iter().any(|prefix| frame.starts_with(prefix))
}

fn downgrade_frame<M: Message>(frame: Bytes) -> Option<Bytes> {
    if !is_unchanged::<M>(&frame)
        && let Ok(message) = decode::<M>(&frame)
    {
        return Some(encode_version_6(&message.downgrade()?));
    }
    Some(frame)
}

fn upgrade_frame<M: Message>(frame: Bytes) -> Option<Bytes> {
    if !is_unchanged::<M>(&frame)
        && let Ok(message) = decode_version_6::<M>(&frame)
    {
        return Some(encode(&message));
    }
    Some(frame)
}

#[cfg(test)]
mod tests {
    use selex_types::{
        Authenticator, BasePage, Digest, FetchResource, ObjectDelta, ObjectId, ObjectVersion,
        OutcomeDigest, Receipt, ReceiptContent, ReplyOptions, ReplySubscription, Sequence,
    };

    use super::*;

    #[test]
    fn refusal_of_a_fetch_becomes_a_miss_of_the_same_length() {
        let delta = Some(ObjectDelta { pages: vec![Some(vec![1; 100].into())] });
        let response = encode(&FetchMessage::Response { fetch_id: 1, delta });
        let [frame, expected] = [
            FetchMessage::Busy { fetch_id: 2, resource: FetchResource::Link },
            FetchMessage::Response { fetch_id: 2, delta: None },
        ]
        .map(|message| Bytes::from([&response[..], &encode(&message), &response].concat()));
        assert_eq!(frame.len(), expected.len());
        let origin = FrameOrigin { purpose: Purpose::Fetch, is_from_dialer: false };
        assert_eq!((PEER.downgrade)(origin, frame), Some(expected));
    }

    #[test]
    fn version_6_has_requests_for_fetches_without_digests() {
        let key = ObjectVersion { object: ObjectId(1), version: Sequence(2) };
        let (digest, base) = (Digest([7; 32]), BasePage::from_digests(&[Digest([9; 32])]));
        let [frame, expected] = [
            FetchMessage::RequestWithDigest { fetch_id: 3, key, digest, base: base.clone() },
            FetchMessage::Request { fetch_id: 3, key, base },
        ]
        .map(|message| Bytes::from(encode(&message).repeat(2)));
        let origin = FrameOrigin { purpose: Purpose::Fetch, is_from_dialer: true };
        assert_eq!((PEER.downgrade)(origin, frame), Some(expected.clone()));
        assert_eq!((PEER.upgrade)(origin, expected.clone()), Some(expected));
    }

    #[test]
    fn version_6_has_receipts_without_authenticators() {
        let origin = FrameOrigin { purpose: Purpose::Peer, is_from_dialer: true };
        let encode_receipt = |authenticator| {
            let content = ReceiptContent::Abbreviated(OutcomeDigest([7; 16]));
            let receipt = Receipt { sequence: Sequence(1), content, worker: None, authenticator };
            encode(&(COORDINATOR_TAG, PeerMessage::Receipts([receipt].into_iter().collect())))
        };
        // The tags, the count, the length and the header precede the digest.
        let expected = Bytes::from([&[1, 1, 1, 0, 0, 0, 17, 0, 0, 0, 100][..], &[7; 16]].concat());
        let frame = encode_receipt(Some(Authenticator([9; 16])));
        assert_eq!((PEER.downgrade)(origin, frame), Some(expected.clone()));
        assert_eq!((PEER.upgrade)(origin, expected), Some(encode_receipt(None)));
    }

    #[test]
    fn subscription_of_version_6_asks_for_direct_replies() {
        let origin = FrameOrigin { purpose: Purpose::Client, is_from_dialer: true };
        let encode_subscription = |is_relayed| {
            let options = ReplyOptions { is_relayed, ..ReplyOptions::default() };
            encode(&ClientMessage::Subscribe(ReplySubscription {
                proof: None,
                keys: Vec::new(),
                options,
            }))
        };
        let expected = Bytes::from_static(&[4, 0, 0, 0, 0, 0]);
        assert_eq!((CLIENT.downgrade)(origin, encode_subscription(true)), Some(expected.clone()));
        assert_eq!((CLIENT.upgrade)(origin, expected), Some(encode_subscription(false)));
    }
}
