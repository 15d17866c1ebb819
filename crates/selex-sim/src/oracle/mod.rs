//! The safety checks on everything that a coordinator, a worker or a client trusts.
//!
//! All statements about one sequence number or one checkpoint must agree with each other and with
//! the serial [`Model`]. Sequence numbers must follow the final blocks, and no request identifier
//! may have two of them. No request may be ordered after its attempt's deadline or its caller's
//! timeout, before the time up to which a replica called it expired, or after a final refusal.

mod keys;
mod model;
mod rejections;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use selex_service::plan_request;
use selex_types::{
    AbortVote, AccessMode, AdminCommand, Answer, Block, BlockPayload, ClientId, Command, Digest,
    Failure, Height, LossEvidence, NoResultCause, ObjectEntry, ObjectId, Outcome, OutcomeDigest,
    Position, PublicKey, Receipt, ReceiptContent, Request, RequestBody, RequestChecksum, RequestId,
    RequestResult, Sequence, Snapshot, StableCheckpoint, Task, TaskInput, Timestamp,
};

use self::model::Model;
use self::rejections::OrderedRejections;
use crate::genesis::{CLUSTER, Genesis};
use crate::service::DigestService;

/// What has been stated about one sequence number.
#[derive(Default)]
struct Record {
    request_digest: Option<Digest>,
    /// Without locations and `yield_count`, which differ between replicas.
    task: Option<Task>,
    result: Option<RequestResult>,
    write_digests: Option<Vec<Digest>>,
    request_checksum: Option<RequestChecksum>,
    receipt_digest: Option<OutcomeDigest>,
    /// An earlier request has lost its outcome since `write_digests` was stated, and writes the key
    /// index node that is this request's write with this index.
    changed_write_index: Option<usize>,
}

/// A request in the final blocks.
struct FinalRequest {
    request: Request,
    /// The block time and the index in the block of each attempt that had not expired.
    positions: Vec<(Timestamp, usize)>,
}

pub(crate) struct Oracle {
    model: Model,
    /// The model has executed every task up to this sequence.
    modeled_sequence: Sequence,
    initial_keys: BTreeMap<ClientId, PublicKey>,
    records: BTreeMap<Sequence, Record>,
    final_requests: BTreeMap<Digest, FinalRequest>,
    /// A request for a reserved key has its predecessor's payload, and a block may repeat that one.
    digests_by_payload: BTreeMap<(Timestamp, Bytes, Option<Digest>), Digest>,
    /// By block time.
    block_digests: BTreeMap<Timestamp, Digest>,
    latest_block_time: Timestamp,
    sequences: BTreeMap<RequestId, Option<Sequence>>,
    /// For each request with a negative answer, the last block time at which it may take effect.
    deadlines: BTreeMap<Digest, Timestamp>,
    /// For each request that a client sent, the last block time that its calls allow.
    call_timeouts: BTreeMap<Digest, Timestamp>,
    /// For each request with the answer `Expired`, the block time up to which it was not ordered.
    expiries: BTreeMap<Digest, Timestamp>,
    /// The requests for which a vote in a final block states that a result may have existed. Only
    /// for these can a block impose [`Failure::OutcomeLost`].
    uncertain_requests: BTreeSet<Sequence>,
    rejections: OrderedRejections,
    /// The last sequence of each block.
    positions: BTreeMap<Height, Sequence>,
    roots: BTreeMap<Height, Option<Digest>>,
    stable: Arc<Snapshot>,
    /// The epochs in which a checkpoint became stable.
    pub stable_epochs: BTreeSet<u64>,
    /// A worker's outcome is checked only once its coordinator states it.
    pub allows_discarded_results: bool,
}

/// Stores the first statement of a fact, and compares every later one with it.
fn check_agreement<T: Clone + Debug + PartialEq>(
    known: &mut Option<T>,
    stated: &T,
    subject: impl Debug,
) {
    let known = known.get_or_insert_with(|| stated.clone());
    assert!(known == stated, "contradiction about {subject:?}: {known:?} and {stated:?}");
}

impl Oracle {
    pub fn new(genesis: &Genesis) -> Self {
        let tables = genesis.checkpoint.snapshot.decode_client_tables();
        let clients = tables.expect("the genesis is well-formed").into_iter().flatten();
        Self {
            model: Model::new(&genesis.objects),
            modeled_sequence: Sequence(0),
            records: BTreeMap::new(),
            final_requests: BTreeMap::new(),
            digests_by_payload: BTreeMap::new(),
            block_digests: BTreeMap::new(),
            latest_block_time: Timestamp(0),
            sequences: BTreeMap::new(),
            deadlines: BTreeMap::new(),
            call_timeouts: BTreeMap::new(),
            expiries: BTreeMap::new(),
            uncertain_requests: BTreeSet::new(),
            rejections: OrderedRejections::default(),
            positions: BTreeMap::from([(Height(0), Sequence(0))]),
            roots: BTreeMap::new(),
            stable_epochs: BTreeSet::new(),
            allows_discarded_results: false,
            initial_keys: clients.map(|(id, record)| (id, record.profile.key)).collect(),
            stable: genesis.checkpoint.snapshot.clone(),
        }
    }

    pub fn get_stable_snapshot(&self) -> &Snapshot {
        &self.stable
    }

    pub fn record_lost_object(&mut self, object: ObjectId) {
        // A failure for an earlier loss is checked against the losses of its own time.
        let is_loss_failure = |record: &Record| {
            matches!(record.result, Some(Err(Failure::ObjectLost(_) | Failure::InputLost)))
        };
        // The loss of a key table can still make a rejection unknown.
        while !object.is_key_table()
            && self.records.get(&self.modeled_sequence.next()).is_some_and(is_loss_failure)
        {
            self.advance_model();
        }
        self.model.lost_objects.insert(object);
        // The model has already executed the requests of a checkpoint that is not yet stable.
        let unstable = self.records.range(self.stable.position().sequence.next()..);
        for (_, record) in unstable.take_while(|(sequence, _)| **sequence <= self.modeled_sequence)
        {
            if let Record { task: Some(task), result: Some(Ok(_)), .. } = record
                && task.plan.accesses.iter().any(|access| self.is_lost(access.object))
            {
                let derived = task.plan.iter_writes().filter(|object| !object.is_key_index_node());
                self.model.derived_objects.extend(derived);
            }
        }
    }

    pub fn record_timeout(&mut self, sequence: Sequence) {
        self.model.timed_out_requests.insert(sequence);
    }

    /// Returns whether `body` lacks its client's initial key, or a command may have changed that.
    pub fn may_be_unauthorized(&self, body: &RequestBody) -> bool {
        let mut commands = self.final_requests.values().map(|entry| &entry.request.body.command);
        self.initial_keys.get(&body.id.client) != Some(&body.key)
            || commands.any(|command| {
                let Command::Admin(command) = command else { return false };
                matches!(
                    **command,
                    AdminCommand::RevokeClient { .. }
                        | AdminCommand::RekeyClient { .. }
                        | AdminCommand::RemoveClientKey { .. }
                        | AdminCommand::ReinstateClient { .. }
                )
            })
    }

    pub fn is_lost(&self, object: ObjectId) -> bool {
        self.model.lost_objects.contains(&object) || self.model.derived_objects.contains(&object)
    }

    pub fn record_block(&mut self, block: &Block, requests: Vec<Request>) {
        self.latest_block_time = block.time;
        self.block_digests.insert(block.time, block.digest);
        for (index, request) in requests.into_iter().enumerate() {
            let digest = request.compute_digest();
            if let Command::Service(payload) = &request.body.command {
                let key = request.body.get_idempotency_key().map(|key| key.0);
                self.digests_by_payload.insert((block.time, payload.clone(), key), digest);
            }
            let is_in_time = request.body.get_deadline().is_some_and(|time| block.time <= time);
            let entry = self.final_requests.entry(digest);
            let entry = entry.or_insert(FinalRequest { request, positions: Vec::new() });
            entry.positions.extend(is_in_time.then_some((block.time, index)));
        }
    }

    /// Records a `vote` of a final block.
    pub fn record_vote(&mut self, vote: &AbortVote) {
        use LossEvidence::{Answered, Certified, MaybeAnswered, ReceiptSeen};
        for &(sequence, cause) in &vote.statements {
            if let NoResultCause::InputLost(
                _,
                MaybeAnswered | ReceiptSeen | Answered | Certified(_),
            ) = cause
            {
                self.uncertain_requests.insert(sequence);
            }
        }
    }

    pub fn needs_position(&self, height: Height) -> bool {
        !self.positions.contains_key(&height)
    }

    /// Returns the last sequence of the block at `height`.
    pub fn get_sequence(&self, height: Height) -> Sequence {
        self.positions[&height]
    }

    /// Returns the first existing object that the task `sequence` accesses.
    pub fn find_input(&self, sequence: Sequence) -> Option<ObjectId> {
        let task = self.records.get(&sequence)?.task.as_ref()?;
        let mut pairs = task.plan.accesses.iter().zip(&task.inputs);
        Some(pairs.find(|(_, input)| matches!(input, TaskInput::Version { .. }))?.0.object)
    }

    /// Records the `position` of the first replica that has handled `block`.
    pub fn record_position(&mut self, block: &Block, position: Position) {
        self.positions.insert(position.height, position.sequence);
        if position.height != block.height {
            return;
        }
        let payload = BlockPayload::decode(&block.payload).expect("a final block is decodable");
        let membership = &self.stable.control().membership;
        let votes = (payload.abort_votes.into_iter())
            .filter(|vote| vote.is_valid(CLUSTER, membership, block.time))
            .map(|vote| vote.body);
        self.rejections.apply_votes(membership.quorums(), position, &Vec::from_iter(votes));
    }

    pub fn record_task(&mut self, task: &Task) {
        let (mut task, sequence) = (task.clone(), task.sequence);
        task.mode = Default::default();
        task.yield_count = 0;
        for input in &mut task.inputs {
            if let TaskInput::Version { location, .. } = input {
                *location = None;
            }
        }
        let digest = self
            .digests_by_payload
            .get(&(task.time, task.payload.clone(), task.idempotency_key))
            .copied();
        self.record_request(sequence, digest.expect("a task's payload is in a final block"));
        let record = self.records.entry(sequence).or_default();
        let is_late = record.task.is_none() && sequence <= self.modeled_sequence;
        assert!(!is_late, "a checkpoint covered request {sequence} before any replica executed it");
        check_agreement(&mut record.task, &task, sequence);
    }

    /// A lost outcome replaces its key's entry in the index, and so changes that node's later versions.
    fn permit_index_changes(&mut self, sequence: Sequence) {
        let Some(Record { task: Some(task), result: Some(result), .. }) =
            self.records.get(&sequence)
        else {
            return;
        };
        let node = task.plan.iter_writes().find(|object| object.is_key_index_node());
        // The index already lists the key of a successful write as unresolved.
        let is_entry_unchanged = *result == Err(Failure::OutcomeLost)
            || (result.is_ok() && task.plan.iter_writes().any(ObjectId::is_ordinary));
        let Some(node) = node.filter(|_| !is_entry_unchanged) else { return };
        for (_, record) in self.records.range_mut(sequence.next()..) {
            let mut writes = record.task.iter().flat_map(|task| task.plan.iter_writes());
            if let Some(index) = writes.position(|object| object == node) {
                (record.changed_write_index, record.receipt_digest) = (Some(index), None);
            }
        }
    }

    /// Returns whether a block has rejected the request of `record`, and no replica has executed or skipped it.
    fn is_rejected(&self, sequence: Sequence, record: &Record) -> bool {
        let accesses = record.task.iter().flat_map(|task| &task.plan.accesses);
        let inputs = Vec::from_iter(accesses.map(|access| access.object));
        !matches!(record.result, Some(Ok(_) | Err(Failure::InputLost)))
            && !self.rejections.get_rejection(sequence, &inputs).is_empty()
    }

    pub fn record_outcome(&mut self, sequence: Sequence, outcome: &Outcome) {
        // A rejection becomes unknown if a key table is lost before a checkpoint covers it.
        let is_rejection_replaced = outcome.result == Err(Failure::InputLost)
            && sequence > self.modeled_sequence
            && self.uncertain_requests.contains(&sequence)
            && self.records.get(&sequence).is_some_and(|record| self.is_rejected(sequence, record));
        if outcome.result == Err(Failure::OutcomeLost) || is_rejection_replaced {
            self.permit_index_changes(sequence);
        }
        // So does a repeat of that rejection. The model checks that the key is the same.
        let is_repeat_replaced = match outcome.result {
            Err(Failure::IdempotencyKeyUnresolved { sequence: first }) => {
                let find_result = |sequence| self.records.get(&sequence)?.result.as_ref();
                first > self.modeled_sequence
                    && matches!(find_result(first), Some(Err(Failure::InputLost)))
                    && matches!(find_result(sequence), Some(Err(Failure::ObjectLost(_))))
            }
            _ => false,
        };
        let record = self.records.entry(sequence).or_default();
        if let Some((index, digests)) =
            record.changed_write_index.take().zip(record.write_digests.as_mut())
        {
            digests[index] = outcome.write_digests[index];
        }
        if is_rejection_replaced || is_repeat_replaced {
            (record.result, record.write_digests, record.receipt_digest) = (None, None, None);
        }
        // It contradicts no outcome. The model checks that an input is lost.
        if outcome.result == Err(Failure::OutcomeLost) && sequence > self.modeled_sequence {
            if let Record { task: Some(task), result: Some(Ok(_)), .. } = record {
                let mut writes = task.plan.iter_writes().zip(&outcome.write_digests);
                let is_lost = writes
                    .all(|(object, &digest)| object.is_key_index_node() || digest == Digest::LOST);
                assert!(
                    is_lost,
                    "request {sequence} has succeeded, and now leaves an object unchanged"
                );
            }
            // One block decides the request, so only the key index can differ after a further loss.
            if let Record {
                task: Some(task),
                result: Some(Err(Failure::OutcomeLost)),
                write_digests: Some(known),
                ..
            } = record
            {
                let digests = known.iter().zip(&outcome.write_digests);
                for (object, (known, stated)) in task.plan.iter_writes().zip(digests) {
                    assert!(
                        object.is_key_index_node() || known == stated,
                        "the lost outcome of request {sequence} gives object {object} the digests {known:?} and {stated:?}"
                    );
                }
            }
            record.result = None;
            record.write_digests = None;
            record.receipt_digest = None;
        }
        // The model checks that a success gives this digest only to a key index that is lost.
        if outcome.result.is_ok() && sequence > self.modeled_sequence {
            for (known, stated) in
                record.write_digests.iter_mut().flatten().zip(&outcome.write_digests)
            {
                if *stated == Digest::LOST && known != stated {
                    (*known, record.receipt_digest) = (Digest::LOST, None);
                }
            }
        }
        check_agreement(&mut record.result, &outcome.result, sequence);
        check_agreement(&mut record.write_digests, &outcome.write_digests, sequence);
    }

    pub fn record_receipt(&mut self, receipt: &Receipt) {
        let sequence = receipt.sequence;
        let digest = match &receipt.content {
            ReceiptContent::Abbreviated(digest) => Some(*digest),
            ReceiptContent::Full { request_checksum, outcome } => {
                let record = self.records.entry(sequence).or_default();
                check_agreement(&mut record.request_checksum, request_checksum, sequence);
                self.record_outcome(sequence, outcome);
                self.compute_outcome_digest(sequence, outcome)
            }
        };
        let record = self.records.entry(sequence).or_default();
        digest.inspect(|digest| check_agreement(&mut record.receipt_digest, digest, sequence));
    }

    /// Returns `None` if no replica has executed the request.
    pub fn compute_outcome_digest(
        &self,
        sequence: Sequence,
        outcome: &Outcome,
    ) -> Option<OutcomeDigest> {
        let time = self.records.get(&sequence)?.task.as_ref()?.time;
        let outcome = selex_types::EncodedOutcome::from(outcome);
        Some(OutcomeDigest::compute(&self.block_digests[&time], sequence, outcome.as_slice()))
    }

    pub fn record_answer(&mut self, request_digest: Digest, answer: &Answer) {
        let deadline = match answer {
            Answer::Ordered { sequence, result } => {
                self.record_request(*sequence, request_digest);
                let record = self.records.entry(*sequence).or_default();
                return check_agreement(&mut record.result, result, sequence);
            }
            Answer::Expired { deadline } => {
                let known = self.expiries.entry(request_digest).or_default();
                return *known = *deadline.max(known);
            }
            Answer::SessionClosed if self.is_repeatable(request_digest) => self.latest_block_time,
            Answer::Invalid(_) | Answer::NumberReused | Answer::SessionClosed => Timestamp(0),
            Answer::Acknowledged | Answer::SessionExpired => self.latest_block_time,
        };
        let known = self.deadlines.entry(request_digest).or_insert(deadline);
        *known = deadline.min(*known);
    }

    /// Returns whether `request_digest` is that of a read or a keyed request in a final block.
    fn is_repeatable(&self, request_digest: Digest) -> bool {
        let Some(FinalRequest { request, .. }) = self.final_requests.get(&request_digest) else {
            return false;
        };
        let Command::Service(payload) = &request.body.command else { return false };
        if !request.body.get_revision().protects_unrepeatable_replies() {
            return false;
        }
        request.body.get_idempotency_key().is_some()
            || plan_request(&DigestService, payload)
                .is_ok_and(|plan| plan.iter_writes().next().is_none())
    }

    /// Records that a caller sends a request, and waits until the block time `timeout_at`.
    pub fn record_call(&mut self, request_digest: Digest, timeout_at: Timestamp) {
        let known = self.call_timeouts.entry(request_digest).or_default();
        *known = timeout_at.max(*known);
    }

    /// Records that a client reported a request as without effect, unless it is sent again.
    pub fn record_final_refusal(&mut self, request_digest: Digest) {
        self.call_timeouts.insert(request_digest, Timestamp(0));
        self.record_answer(request_digest, &Answer::Expired { deadline: self.latest_block_time });
    }

    fn record_request(&mut self, sequence: Sequence, digest: Digest) {
        let record = self.records.entry(sequence).or_default();
        check_agreement(&mut record.request_digest, &digest, sequence);
        check_agreement(&mut record.request_checksum, &digest.into(), sequence);
        let Some(FinalRequest { request, .. }) = self.final_requests.get(&digest) else {
            panic!("request {sequence} is in no final block");
        };
        let id = request.body.id;
        check_agreement(self.sequences.entry(id).or_default(), &sequence, id);
    }

    pub fn find_task(&self, sequence: Sequence) -> Option<&selex_types::Task> {
        self.records.get(&sequence)?.task.as_ref()
    }

    pub fn record_root(&mut self, height: Height, root: Digest) {
        check_agreement(self.roots.entry(height).or_default(), &root, height);
    }

    pub fn record_stable_checkpoint(&mut self, checkpoint: &StableCheckpoint) {
        let StableCheckpoint { snapshot, certificate } = checkpoint;
        let height = snapshot.position().height;
        assert_eq!((certificate.height, certificate.root), (height, snapshot.root()));
        self.record_root(height, snapshot.root());
        if height <= self.stable.position().height {
            return;
        }
        let result =
            certificate.verify(CLUSTER, &snapshot.control().membership, snapshot.bucket_count());
        result.unwrap_or_else(|error| panic!("checkpoint {height} is not stable: {error}"));
        let mut actual: Vec<ObjectEntry> = snapshot.iter_objects().collect();
        actual.sort_by_key(|entry| entry.object);
        assert_eq!(actual, self.get_entries(height), "checkpoint {height} differs from the model");
        self.stable_epochs.insert(snapshot.control().membership.epoch);
        self.stable = snapshot.clone();
    }

    /// Returns the state at `height`. Some replica must trust every outcome up to there.
    pub fn get_entries(&mut self, height: Height) -> Vec<ObjectEntry> {
        let sequence = self.get_sequence(height);
        while self.modeled_sequence < sequence {
            self.advance_model();
        }
        self.model.iter_entries(sequence).collect()
    }

    fn advance_model(&mut self) {
        self.modeled_sequence = self.modeled_sequence.next();
        let record = self.records.get(&self.modeled_sequence);
        if let Some(task) = record.and_then(|record| record.task.as_ref()) {
            let stated_failure = record.and_then(|record| record.result.as_ref()?.as_ref().err());
            let is_uncertain = self.uncertain_requests.contains(&self.modeled_sequence);
            let stated_failure =
                stated_failure.filter(|&failure| is_uncertain || *failure != Failure::OutcomeLost);
            let stated_digests = record.and_then(|record| record.write_digests.as_deref());
            let inputs = Vec::from_iter(task.plan.accesses.iter().map(|access| access.object));
            let outcome = self.model.execute_task(
                task,
                stated_failure,
                stated_digests.unwrap_or_default(),
                &self.rejections.get_rejection(self.modeled_sequence, &inputs),
            );
            self.record_outcome(self.modeled_sequence, &outcome);
        }
    }

    /// Runs the checks that need the whole history.
    pub fn check_remaining_records(&mut self) {
        let answered = self.records.iter().rev().find(|(_, record)| record.result.is_some());
        let last_answered = answered.map_or(Sequence(0), |(sequence, _)| *sequence);
        while self.modeled_sequence < last_answered {
            self.advance_model();
        }
        self.check_idempotency_keys();
        let mut previous = None;
        for (&sequence, record) in &self.records {
            let Some(digest) = record.request_digest else { continue };
            let FinalRequest { request, positions } = &self.final_requests[&digest];
            let is_possible = |&position: &(Timestamp, usize)| {
                Some(position) > previous
                    && record.task.as_ref().is_none_or(|task| task.time == position.0)
                    && self.deadlines.get(&digest).is_none_or(|deadline| position.0 <= *deadline)
                    && self.call_timeouts.get(&digest).is_none_or(|timeout| position.0 <= *timeout)
                    && self.expiries.get(&digest).is_none_or(|expiry| position.0 > *expiry)
            };
            previous = positions.iter().copied().find(is_possible);
            assert!(
                previous.is_some(),
                "request {sequence} is out of order, late, or contradicts its rejection"
            );
            if let (None, Some(result)) = (&record.task, &record.result) {
                let is_justified = self.is_result_of_order(sequence, request, result);
                assert!(is_justified, "request {sequence} has {result:?} without an execution");
            }
        }
    }

    /// Returns whether `request` can have `result` without being executed.
    fn is_result_of_order(
        &self,
        sequence: Sequence,
        request: &Request,
        result: &RequestResult,
    ) -> bool {
        let Command::Service(payload) = &request.body.command else {
            return matches!(result, Ok(_) | Err(Failure::Admin(_)));
        };
        let plan = plan_request(&DigestService, payload).expect("an ordered payload is valid");
        let accesses = plan.accesses.iter();
        let mut absent =
            accesses.filter(|access| self.model.find_version(access.object, sequence).is_none());
        match result {
            Err(Failure::UnknownObject(object)) => {
                absent.any(|access| access.object == *object && access.mode != AccessMode::Create)
            }
            Err(Failure::Service(_)) => {
                crate::service::decode_operation(payload)
                    .is_ok_and(|operation| operation.is_forbidden)
                    && absent.any(|access| access.mode == AccessMode::Create)
            }
            Err(Failure::IdempotencyKeyReserved) => {
                request.body.get_idempotency_key().is_some_and(|key| !key.is_marked_reserved())
                    && absent.any(|access| access.mode == AccessMode::Create)
            }
            Err(Failure::ObjectQuotaExceeded { .. } | Failure::ObjectIdConflict(_)) => {
                absent.any(|access| access.mode == AccessMode::Create)
            }
            _ => false,
        }
    }
}
