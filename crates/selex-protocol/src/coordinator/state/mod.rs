//! The state that every replica derives from the order alone.
//!
//! Nothing in this module may depend on local timing, on outcomes, or on which checkpoint the
//! replica started from: a difference would change the checkpoint root.

mod access;
mod administration;
pub(super) mod demotion;
mod forecast;
mod registry;
mod replay;
mod selector;
pub(super) mod session;
mod tables;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selex_service::{Service, call_service};
use selex_types::{
    AbortVote, AccessMode, Block, Caller, ClientId, ClientTable, ClusterId, Command, ControlState,
    DecodeError, Failure, LogicVersion, ObjectId, Placement, Position, Report, RequestResult,
    ResultSlot, Revision, SelectionHints, Sequence, Signed, Snapshot, Timestamp,
};

use super::admission::StoredInputs;
use super::{PlannedRequest, SharedRequest};
pub(super) use access::check_key;
pub use administration::apply_admin_command;
pub(super) use forecast::{Forecast, Prediction, StateSummary};
pub use registry::Registry;
pub use replay::{RecordReplayer, ReplayTask, check_outcome};
use selector::Selector;
pub(super) use selector::{AVOID_REPLICA, Anchor, Assignment, Inputs};
use session::Disposition;
pub(super) use tables::predict_plan;

pub(crate) struct ReplicatedState {
    /// The last applied block and request.
    pub position: Position,
    pub control: ControlState,
    pub registry: Registry,
    pub placement: Placement,
    /// The stable checkpoint. It has the version of every object that `versions` lacks.
    pub base: Arc<Snapshot>,
    versions: versions::VersionTable,
    last_cut_time: Timestamp,
    bytes_since_cut: u64,
    selector: Selector,
}

/// A request that was given a sequence number.
pub(crate) struct SequencedRequest {
    pub sequence: Sequence,
    caller: Caller,
    pub result_slot: ResultSlot,
    /// See [`Registry::get_account`].
    pub account: ClientId,
}

/// The same, with what the order has decided for it.
pub(crate) struct OrderedRequest {
    pub sequence: Sequence,
    pub caller: Caller,
    /// See [`Registry::get_account`].
    pub account: ClientId,
    pub logic_version: LogicVersion,
    /// See [`selex_types::Rules::get_request_revision`].
    pub revision: Revision,
    pub running_time: Timestamp,
    pub result_slot: ResultSlot,
    /// The assignment, or the result if the order alone decides it.
    pub decision: Result<Assignment, RequestResult>,
}

/// The order's part of a checkpoint. The outcomes complete it later.
#[derive(Debug)]
pub(crate) struct Cut {
    pub position: Position,
    pub control: ControlState,
    /// The client partitions that changed since the previous cut.
    pub client_tables: Vec<(usize, ClientTable)>,
}

impl ReplicatedState {
    pub fn new(base: Arc<Snapshot>, client_tables: Vec<ClientTable>) -> Self {
        Self {
            position: base.position(),
            control: base.control().clone(),
            registry: Registry::new(client_tables),
            placement: base.control().create_placement(),
            versions: Default::default(),
            last_cut_time: base.position().time,
            bytes_since_cut: 0,
            selector: Selector::default(),
            base,
        }
    }

    pub fn decode(base: Arc<Snapshot>) -> Result<Self, DecodeError> {
        let client_tables = base.decode_client_tables()?;
        Ok(Self::new(base, client_tables))
    }

    /// Moves the base to a newer stable checkpoint that this state has passed.
    pub fn advance_base(&mut self, base: Arc<Snapshot>) {
        self.versions.remove_through(base.position().sequence);
        self.base = base;
    }

    /// Returns whether only the last block's time shows when an earlier release has stopped. That is
    /// so after its restore, which keeps expiry times and drops the sessions, until the next request.
    pub fn needs_running_time(&self) -> bool {
        !self.control.rules.revision.has_running_time()
            && self.position.sequence > Sequence(0)
            && self.position.time > Timestamp(0)
            && self.registry.iter().all(|(_, record)| record.sessions.iter().next().is_none())
    }

    /// `revision` is that of the block's proposer, if the block shows it.
    pub fn begin_block(&mut self, block: &Block, revision: Option<Revision>) {
        if revision.is_some_and(Revision::has_key_index) && self.needs_running_time() {
            self.upgrade_rules(Revision::R2);
            // The first request sets it, since a replay of the history has no blocks.
            self.control.rules.legacy_key_expiry = Timestamp(u64::MAX);
        }
        let (height, block_digest, time) = (block.height, block.digest, block.time);
        self.control.rules.advance_running_time(time.duration_since(self.position.time));
        self.position = Position { height, block_digest, time, sequence: self.position.sequence };
        self.bytes_since_cut += block.payload.len() as u64;
    }

    pub fn apply_report(&mut self, cluster: ClusterId, report: &Signed<Report>) {
        let reporter = self.control.membership.get_member(report.body.reporter);
        if demotion::is_report_effective(&self.control, &report.body, self.position.time)
            && reporter.is_some_and(|reporter| report.is_signed_by(cluster, reporter.key))
        {
            demotion::apply_report(&mut self.control, &report.body, self.position.time);
        }
    }

    /// Applies the statements on objects in a block's `votes`, after its requests.
    pub fn apply_object_votes(&mut self, cluster: ClusterId, votes: &[Signed<AbortVote>]) {
        let Self { control, position, .. } = self;
        let valid = (votes.iter().filter(|vote| !vote.body.object_statements.is_empty()))
            .filter(|vote| vote.is_valid(cluster, &control.membership, position.time));
        for change in control.list_loss_changes(valid) {
            control.ordered_losses.apply_change(change, position.height, position.sequence);
        }
    }

    /// Returns [`SelectionHints::size_classes`] for a block of `requests`. The sizes are those of
    /// the stable checkpoint, which differs between replicas, so selection gets them from a block.
    pub fn list_size_classes(&self, requests: &[SharedRequest]) -> Bytes {
        let mut classes = Vec::with_capacity(2 * requests.len());
        for PlannedRequest { plan, stored_inputs, .. } in requests.iter().map(|request| &**request)
        {
            let objects = plan.iter_ordinary_objects();
            classes
                .extend(objects.map(|object| stored_inputs.get_size_class(&self.base, object).0));
        }
        classes.into()
    }

    /// Prepares selection for the block's requests, which cost `cost_us`.
    pub fn apply_hints(&mut self, hints: &SelectionHints, cost_us: u64) {
        self.selector = Selector::new(&mut self.control, hints, cost_us);
    }

    /// Gives `request` the next sequence number, or returns why it has no effect. The plan of a
    /// request with tables may change.
    pub fn apply_request(
        &mut self,
        service: &dyn Service,
        request: &mut SharedRequest,
    ) -> Result<OrderedRequest, Disposition> {
        let sequenced = self.sequence_request(request)?;
        Ok(self.complete_request(service, request, sequenced))
    }

    /// Returns whether no session retains `request`, so that each copy of it gets a sequence number.
    pub fn is_unretained_read(&self, request: &PlannedRequest) -> bool {
        let body = &request.request.body;
        !session::is_reply_retained(&self.control.rules.sessions, request)
            || self.registry.has_read_only_key(body) && body.command != Command::Acknowledge
    }

    /// The first step of [`Self::apply_request`].
    pub fn sequence_request(
        &mut self,
        request: &PlannedRequest,
    ) -> Result<SequencedRequest, Disposition> {
        if self.control.rules.unimplemented_revision.is_some() {
            return Err(Disposition::Refused(selex_types::Refusal::NotReady));
        }
        self.selector.begin_request(&request.plan);
        let (sequence, time) = (self.position.sequence.next(), self.position.time);
        let client = request.request.body.id.client;
        let rules = &self.control.rules.sessions;
        match session::classify_request(rules, self.registry.get(client), request, time, time) {
            Disposition::New => {}
            disposition => return Err(disposition),
        }
        self.upgrade_rules(request.request.body.get_revision());
        let rules = &self.control.rules.sessions;
        let unauthorized = || Disposition::Refused(selex_types::Refusal::Unauthorized);
        let access = self.registry.find_access(&request.request.body).ok_or_else(unauthorized)?;
        let caller = Caller { client, roles: access.roles };
        let account = self.registry.get_account(&request.request.body);
        if access.is_read_only {
            self.position.sequence = sequence;
            let result_slot = ResultSlot::default();
            return Ok(SequencedRequest { sequence, caller, result_slot, account });
        }
        let record = self.registry.get_mut(client).ok_or_else(unauthorized)?;
        if request.request.body.command == Command::Acknowledge {
            return Err(session::record_acknowledgement(record, &request.request.body));
        }
        let result_slot = session::record_request(rules, record, request, sequence, time)?;
        self.position.sequence = sequence;
        Ok(SequencedRequest { sequence, caller, result_slot, account })
    }

    /// The second step. It copies `request` only if its plan changes while it has other references.
    pub fn complete_request(
        &mut self,
        service: &dyn Service,
        request: &mut SharedRequest,
        SequencedRequest { sequence, caller, result_slot, account }: SequencedRequest,
    ) -> OrderedRequest {
        let decision = self.decide_request(service, caller, request);
        let (logic_version, running_time) =
            (self.control.rules.logic_version, self.get_running_time());
        OrderedRequest {
            sequence,
            caller,
            account,
            logic_version,
            revision: self.get_request_revision(request),
            running_time,
            result_slot,
            decision,
        }
    }

    /// Applies the request at the present position. Returns its assignment, or its result if the
    /// order alone decides that.
    fn decide_request(
        &mut self,
        service: &dyn Service,
        caller: Caller,
        request: &mut SharedRequest,
    ) -> Result<Assignment, RequestResult> {
        let body = &request.request.body;
        match &body.command {
            Command::Service(_) => self
                .assign_with_tables(service, caller, request)
                .inspect_err(|_| tables::restore_declared_plan(request))
                .map_err(Err),
            Command::Barrier | Command::Acknowledge => Err(Ok(Bytes::new())),
            Command::Admin(command) => {
                let height = self.position.height;
                let result = apply_admin_command(
                    &mut self.registry,
                    &mut self.control,
                    height,
                    self.position.sequence,
                    caller.client,
                    command,
                );
                result.map_err(|cause| Err(Failure::Admin(cause)))?;
                match request.plan.iter_writes().next() {
                    None => Err(Ok(Bytes::new())),
                    Some(node) if self.find_version(node).is_none() => {
                        Err(Err(Failure::UnknownObject(node)))
                    }
                    Some(_) => self.assign_request(service, caller, request).map_err(Err),
                }
            }
        }
    }

    /// Adopts the rules of `revision`, before the first request that has it.
    fn upgrade_rules(&mut self, revision: Revision) {
        let clients = self.registry.iter().map(|(_, record)| record);
        self.control.rules.adopt_revision(revision, clients, self.position.time);
    }

    /// Returns the revision under which `request` is applied at the present position.
    fn get_request_revision(&self, request: &PlannedRequest) -> Revision {
        self.control.rules.get_request_revision(request.request.body.get_revision())
    }

    /// Returns the running time of the last applied block's requests.
    fn get_running_time(&self) -> Timestamp {
        self.control.rules.get_running_time(self.position.time)
    }

    /// Returns a cut if a checkpoint lies at the end of this block.
    pub fn end_block(&mut self) -> Option<Cut> {
        let next_height = self.position.height.next();
        let next_membership = &mut self.control.next_membership;
        if let Some(membership) = next_membership.take_if(|next| next.first_height <= next_height) {
            let retained = membership.find_common_replicas(&self.control.membership);
            let previous = std::mem::replace(&mut self.control.membership, membership);
            if self.control.rules.revision.has_retired_keys() {
                for replica in self.control.membership.quorums().all().difference(retained).iter() {
                    self.control.retired_keys.insert(previous.members[replica.index()].key);
                    demotion::demote_new_member(&mut self.control, replica, self.position.time);
                }
            }
        }
        let interval = Duration::from_millis(self.control.parameters.checkpoint_interval_ms.into());
        if self.position.time < self.last_cut_time + interval
            && self.bytes_since_cut < self.control.rules.checkpoint_interval_bytes
        {
            return None;
        }
        self.last_cut_time = self.position.time;
        self.bytes_since_cut = 0;
        Some(Cut {
            position: self.position,
            control: self.control.clone(),
            client_tables: self.registry.take_changed_tables(),
        })
    }

    /// Returns an object's version if it was written after the stable checkpoint.
    pub fn find_recent_version(&self, object: ObjectId) -> Option<Sequence> {
        self.versions.get(object)
    }

    /// Prefetches what the order reads for an access of `object`.
    pub fn prefetch_object(&self, object: ObjectId) {
        self.versions.prefetch_object(object);
        if object.is_ordinary() {
            self.placement.prefetch_maintainers(object);
        }
    }

    fn find_version(&self, object: ObjectId) -> Option<Sequence> {
        self.find_recent_version(object).or_else(|| Some(self.base.find_object(object)?.version))
    }

    /// Returns the same as [`Self::find_version`], but faster for an object of `inputs`.
    fn find_input_version(&self, inputs: &StoredInputs, object: ObjectId) -> Option<Sequence> {
        self.find_recent_version(object).or_else(|| inputs.find_version(&self.base, object))
    }

    /// Returns whether `object` would have the companions of an object that exists or that `request`
    /// names. Anyone can compute such an identifier, and its creator could then write another
    /// client's companions.
    fn has_conflict(&self, object: ObjectId, request: &PlannedRequest) -> bool {
        let revision = self.get_request_revision(request);
        let is_named = |other| request.plan.accesses.iter().any(|access| access.object == other);
        let is_taken = |other| {
            self.find_version(other).is_some()
                || (revision.checks_conflicts_within_plan() && is_named(other))
        };
        revision.checks_conflicting_ids()
            && object.is_ordinary()
            && object.iter_conflicting_ids().any(is_taken)
    }

    fn assign_request(
        &mut self,
        service: &dyn Service,
        caller: Caller,
        request: &PlannedRequest,
    ) -> Result<Assignment, Failure> {
        let plan = &request.plan;
        let inputs: Inputs = plan
            .accesses
            .iter()
            .map(|access| self.find_input_version(&request.stored_inputs, access.object))
            .collect();
        let mut created_count = 0;
        for (access, _) in plan.accesses.iter().zip(&inputs).filter(|(_, input)| input.is_none()) {
            match access.mode {
                _ if access.object.exists_implicitly() => {}
                AccessMode::Create if self.has_conflict(access.object, request) => {
                    return Err(Failure::ObjectIdConflict(access.object));
                }
                AccessMode::Create => created_count += 1,
                _ => return Err(Failure::UnknownObject(access.object)),
            }
        }
        if created_count > 0 {
            let revision = self.get_request_revision(request);
            if let Some(payload) = request.get_executed_payload()
                && revision.authorizes_creation()
            {
                call_service(|| service.authorize_creation(caller, payload, revision))
                    .map_err(Failure::Service)?;
            }
            tables::check_key_reservation(request)?;
            self.registry.charge_created_objects(caller.client, created_count)?;
        }
        let sequence = self.position.sequence;
        self.versions.extend(plan.iter_writes().map(|object| (object, sequence)));
        Ok(self.selector.select_executors(
            &mut self.control,
            &self.placement,
            sequence,
            request,
            inputs,
        ))
    }
}
