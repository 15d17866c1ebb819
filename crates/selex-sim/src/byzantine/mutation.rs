use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use selex_protocol::coordinator::ConnectionId;
use selex_types::{FetchMessage, PeerMessage, ReplicaId, ServerMessage, decode, encode};

use super::{Behavior, Rewritten, Sender, send_at_once};

const MUTATION_PROBABILITY: f64 = 0.3;

/// Sends well-formed and validly signed messages with arbitrary and extreme values.
#[derive(Debug)]
pub struct Mutation;

fn mutate_bytes(random: &mut SmallRng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    // Most fields that control processing are near the start of a message.
    let limit = if random.random() { bytes.len().min(32) } else { bytes.len() };
    let offset = random.random_range(0..=limit);
    let byte_count = [1, 1, 2, 4, 8][random.random_range(0..5)];
    let value = [0, 1, 0x7f, 0xff, 0xff, random.random()][random.random_range(0..6)];
    bytes.iter_mut().skip(offset).take(byte_count).for_each(|byte| *byte = value);
    bytes
}

fn mutate_message<T: BorshSerialize + BorshDeserialize>(random: &mut SmallRng, message: T) -> T {
    if !random.random_bool(MUTATION_PROBABILITY) {
        return message;
    }
    decode(&mutate_bytes(random, &encode(&message))).unwrap_or(message)
}

impl Behavior for Mutation {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        send_at_once(match mutate_message(sender.random, message) {
            PeerMessage::CheckpointVote(vote) => {
                PeerMessage::CheckpointVote(sender.sign(vote.body))
            }
            PeerMessage::Report(report) => PeerMessage::Report(sender.sign(report.body)),
            message => message,
        })
    }

    fn rewrite_client_message(
        &self,
        sender: &mut Sender,
        _: ConnectionId,
        message: ServerMessage,
    ) -> Rewritten<ServerMessage> {
        send_at_once(mutate_message(sender.random, message))
    }

    fn rewrite_fetch_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        message: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        send_at_once(mutate_message(sender.random, message))
    }

    fn rewrite_proposal(&self, sender: &mut Sender, payload: Bytes) -> Bytes {
        let is_mutated = sender.random.random_bool(MUTATION_PROBABILITY);
        if is_mutated { mutate_bytes(sender.random, &payload).into() } else { payload }
    }
}
