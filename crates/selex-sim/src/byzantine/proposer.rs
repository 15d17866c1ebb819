//! Behaviors of a leader.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use selex_types::{
    BlockPayload, ClientId, Command, Digest, ObjectId, Request, RequestBody, RequestId,
    RequestNumber, RequestTerms, SelectionHints, SessionId, encode,
};

use super::{Behavior, Sender};
use crate::Operation;

/// Leaves one client's requests out of its proposals.
#[derive(Debug)]
pub struct Censor(pub ClientId);

impl Behavior for Censor {
    fn rewrite_proposal(&self, _: &mut Sender, payload: Bytes) -> Bytes {
        let Ok(mut payload) = BlockPayload::decode(&payload) else { return payload };
        payload.requests.retain(|request| request.body.id.client != self.0);
        payload.encode()
    }
}

/// Always proposes these requests, whatever admission would allow.
pub struct ForcedProposal(pub Vec<Request>);

impl std::fmt::Debug for ForcedProposal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ForcedProposal({} requests)", self.0.len())
    }
}

impl Behavior for ForcedProposal {
    fn rewrite_proposal(&self, _: &mut Sender, _: Bytes) -> Bytes {
        let load_corrections_us = vec![i32::MAX, i32::MIN];
        let hints = SelectionHints { load_corrections_us, ..SelectionHints::default() };
        BlockPayload { requests: self.0.clone(), hints, ..Default::default() }.encode()
    }
}

/// Always proposes this payload.
pub struct FixedProposal(pub Bytes);

impl std::fmt::Debug for FixedProposal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "FixedProposal({} bytes)", self.0.len())
    }
}

impl Behavior for FixedProposal {
    fn rewrite_proposal(&self, _: &mut Sender, _: Bytes) -> Bytes {
        self.0.clone()
    }
}

/// Reorders and repeats requests, replays old blocks, and proposes garbage, impersonations and
/// false selection hints.
#[derive(Debug)]
pub struct HostileProposer;

impl Behavior for HostileProposer {
    fn rewrite_proposal(&self, sender: &mut Sender, payload: Bytes) -> Bytes {
        let mut payload = BlockPayload::decode(&payload).unwrap_or_default();
        match sender.random.random_range(0..7) {
            0 => return Bytes::from_static(b"garbage"),
            1 => payload.requests.extend_from_within(..),
            2 => payload.requests.push(create_impersonation(sender)),
            3 => payload.requests.iter_mut().for_each(|request| request.signature.0[0] ^= 1),
            4 => {
                let random = &mut *sender.random;
                payload.hints = SelectionHints {
                    load_corrections_us: [i32::MAX, i32::MIN, 0].repeat(random.random_range(0..5)),
                    thread_count: if random.random() { 0 } else { u16::MAX },
                    size_classes: payload.requests.iter().map(|_| random.random::<u8>()).collect(),
                    full_nodes: draw_table_nodes(random),
                    chain_segments: payload.requests.iter().map(|it| it.signature.0[0]).collect(),
                }
            }
            _ => {
                for block in sender.chain.choose_multiple(sender.random, 4) {
                    let old = BlockPayload::decode(&block.payload).unwrap_or_default();
                    payload.reports.extend(old.reports);
                    payload.requests.extend(old.requests);
                }
            }
        }
        payload.requests.shuffle(sender.random);
        payload.encode()
    }
}

/// Returns the roots of popular objects' tables and some of their children, so that tables grow.
fn draw_table_nodes(random: &mut impl Rng) -> Vec<ObjectId> {
    let tables = (0..16).map(|index| ObjectId::table(ObjectId(index % 4), Digest(random.random())));
    let nodes: BTreeSet<_> = tables.flat_map(|table| table.iter_table_path().take(2)).collect();
    nodes.into_iter().collect()
}

/// Returns a request in a client's name, validly signed with the replica's own key.
fn create_impersonation(sender: &mut Sender) -> Request {
    let (client, session) = (ClientId(sender.random.random_range(0..8)), SessionId(sender.now.0));
    let payload = encode(&(sender.random.random::<u64>(), Operation::write(ObjectId(0))));
    sender.sign(RequestBody {
        id: RequestId { client, session, number: RequestNumber(0) },
        key: sender.key.public_key(),
        acknowledged: RequestNumber(0),
        terms: Some(RequestTerms::new(sender.now + Duration::from_secs(1), Default::default())),
        command: Command::Service(payload),
    })
}
