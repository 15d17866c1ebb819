//! Carries the batches of entry replicas, and does with them what a replica's driver does.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_faults::Delivery;
use selex_protocol::coordinator::{
    ConnectionId, OrderingInput, PlannedBatch, VerifiedRequest, decode_batch, verify_requests,
};
use selex_types::{ForwardedRequest, RequestBatch, decode, encode};

use crate::Cluster;
use crate::genesis::CLUSTER;
use crate::node::{NodeEvent, NodeId};
use crate::service::DigestService;

/// The longest time for which an entry replica collects requests.
const MAX_BATCH_DELAY: Duration = Duration::from_micros(500);

/// The shards among which a coordinator divides its clients, if it has other threads.
const SHARD_COUNT: u32 = 3;

/// A batch on its way. Its signatures are checked once for all recipients.
#[derive(Clone, Debug)]
pub(crate) struct CheckedBatch {
    batch: RequestBatch,
    verified: Vec<VerifiedRequest>,
}

impl CheckedBatch {
    fn new(batch: RequestBatch) -> Self {
        let requests = decode_batch(&DigestService, &batch).expect("the batch is well-formed");
        let verified = verify_requests(CLUSTER, requests).into_iter().flatten().collect();
        Self { batch, verified }
    }
}

impl Cluster {
    pub(crate) fn queue_entry_request(
        &mut self,
        node: NodeId,
        submission: (ConnectionId, VerifiedRequest),
    ) {
        let queue = &mut self.get_process(node).entry_queue;
        queue.push(submission);
        if queue.len() == 1 {
            let delay = self.draw_delay(MAX_BATCH_DELAY);
            self.schedule_on_node(node, delay, NodeEvent::FlushEntryQueue);
        }
    }

    pub(crate) fn flush_entry_queue(&mut self, node: NodeId) {
        let submissions = std::mem::take(&mut self.get_process(node).entry_queue);
        self.submit_requests(node, submissions);
    }

    pub(crate) fn submit_requests(
        &mut self,
        node: NodeId,
        submissions: Vec<(ConnectionId, VerifiedRequest)>,
    ) {
        let shard_count =
            if self.options.max_verification_delay.is_zero() { 1 } else { SHARD_COUNT };
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for submission in submissions {
            shards
                .entry(submission.1.request().body.id.client.0 % shard_count)
                .or_default()
                .push(submission);
        }
        for submissions in shards.into_values() {
            let (connections, requests) = submissions.into_iter().unzip();
            self.plan_batch(node, requests, None, Some(connections));
        }
    }

    /// Builds a batch from the node's present state, which may have changed when the ordering half gets it.
    fn plan_batch(
        &mut self,
        node: NodeId,
        requests: Vec<VerifiedRequest>,
        source: Option<&RequestBatch>,
        connections: Option<Vec<ConnectionId>>,
    ) {
        let now = self.read_clocks(node);
        let Some(process) = &mut self.nodes[node].process else { return };
        let batch = PlannedBatch::new(&process.ordering.get_batch_context(now), requests, source);
        if self.options.max_verification_delay.is_zero() {
            return self.handle_verified(node, batch, connections);
        }
        let delay = self.draw_delay(self.options.max_verification_delay);
        self.schedule_on_node(node, delay, NodeEvent::Verified(batch, connections));
    }

    pub(crate) fn handle_verified(
        &mut self,
        node: NodeId,
        batch: PlannedBatch,
        connections: Option<Vec<ConnectionId>>,
    ) {
        self.call_ordering(node, |ordering, now| match connections {
            Some(connections) => {
                ordering.handle_input(now, OrderingInput::Submit(batch, connections))
            }
            None => _ = ordering.submit_forwarded_batch(now, &batch),
        });
    }

    pub(crate) fn forward_batch(&mut self, node: NodeId, batch: RequestBatch) {
        self.add_simplex_batch(node, &batch);
        let entry = self.nodes[node].replica;
        let requests: Vec<ForwardedRequest> = decode(batch.get_bytes()).expect("it is well-formed");
        let original = CheckedBatch::new(batch);
        for recipient in self.get_replicas().without(entry).iter() {
            let delivery =
                self.apply_behaviors(node, requests.clone(), |behavior, sender, batch| {
                    behavior.rewrite_batch(sender, recipient, batch)
                });
            let Some(Delivery { message, delay }) = delivery else { continue };
            let checked = match message == requests {
                true => original.clone(),
                false => CheckedBatch::new(RequestBatch::new(entry, encode(&message))),
            };
            let byte_count = checked.batch.get_bytes().len();
            self.send_peer_event(node, recipient, byte_count, delay, || {
                NodeEvent::Batch(checked.clone())
            });
        }
    }

    pub(crate) fn handle_batch(&mut self, node: NodeId, checked: CheckedBatch) {
        let CheckedBatch { batch, verified } = checked;
        self.add_simplex_batch(node, &batch);
        self.plan_batch(node, verified, Some(&batch), None);
    }
}
