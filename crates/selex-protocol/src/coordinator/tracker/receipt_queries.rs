//! Sends each peer its receipt queries as fast as the link drains their answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use selex_types::{PeerMessage, ReplicaId, Sequence};

use super::RequestLog;
use crate::coordinator::repeat_window::RepeatKind;
use crate::coordinator::{Context, Outbox};

pub(super) const MAX_QUERY_LENGTH: usize = selex_types::limits::MAX_QUERIED_RECEIPT_COUNT;
/// About the size of a full receipt without its reply.
const RECEIPT_OVERHEAD_BYTES: usize = 128;

/// One peer's unsent queries, each once. Repeats join at the back, so no request starves another.
#[derive(Default)]
struct QueryQueue {
    order: VecDeque<Sequence>,
    members: BTreeSet<Sequence>,
}

#[derive(Default)]
pub(super) struct ReceiptQueries {
    queues: BTreeMap<ReplicaId, QueryQueue>,
}

impl ReceiptQueries {
    pub fn queue_queries(&mut self, context: &Context, sequences: &[Sequence]) {
        for peer in context.get_peer_ids().iter() {
            let QueryQueue { order, members } = self.queues.entry(peer).or_default();
            order.extend(sequences.iter().filter(|&&sequence| members.insert(sequence)));
        }
    }

    /// Drops the queries of requests that have been certified meanwhile.
    pub fn send_queries(&mut self, outbox: &mut Outbox, log: &RequestLog) {
        for (&peer, QueryQueue { order, members }) in &mut self.queues {
            let mut sequences = Vec::new();
            while sequences.len() < MAX_QUERY_LENGTH
                && let Some(&sequence) = order.front()
            {
                if let Some(stored) =
                    log.get(sequence).filter(|stored| !stored.tally.is_certified())
                {
                    let answer_bytes =
                        RECEIPT_OVERHEAD_BYTES + stored.request.plan.max_reply_bytes as usize;
                    if !outbox.try_reserve_repeat(peer, RepeatKind::ReceiptQuery, answer_bytes) {
                        break;
                    }
                    sequences.push(sequence);
                }
                order.pop_front();
                members.remove(&sequence);
            }
            if !sequences.is_empty() {
                outbox.send_to_peer(peer, PeerMessage::ReceiptQuery(sequences));
            }
        }
    }
}
