//! The order's part in growing tables, and in giving an idempotency key one outcome.
//!
//! The order knows which table nodes exist, and a block's proposer says which are full.
//!
//! Only executors can read a key's table. So the order never answers a write with a key by itself:
//! its own failure is final only if the key has no earlier result, and must be retained.

use selex_service::{
    Service, add_unindexed_key_tables, compute_operation_fingerprint, find_last_node,
    resolve_clients, resolve_tables, restrict_to_key_tables,
};
use selex_types::{
    Caller, ClientRecord, Command, Failure, IdempotencyKey, ObjectId, Plan, Rules, Sequence,
    Snapshot,
};

use super::{Assignment, ReplicatedState};
use crate::coordinator::admission::StoredInputs;
use crate::coordinator::{PlannedRequest, SharedRequest};

/// Returns the table nodes and the versions of datasets that `request` accesses, unless its plan has
/// them already. `key_quota` is that of its client.
pub(super) fn resolve_request(
    request: &PlannedRequest,
    key_quota: u64,
    rules: &Rules,
    full_nodes: &[ObjectId],
    find_version: impl Fn(ObjectId) -> Option<Sequence>,
) -> Option<ResolvedPlan> {
    let mut objects = request.plan.accesses.iter().map(|access| access.object);
    let has_datasets = !rules.datasets.entries.is_empty();
    if request.declared_plan.is_none() {
        objects.find(|object| object.is_key_table() || has_datasets && object.is_dataset())?;
    }
    let has_legacy_keys = rules.running_time < rules.legacy_key_expiry;
    let mut plan = request.get_declared_plan().clone();
    rules.datasets.resolve_plan(&mut plan);
    let full_node = resolve_tables(
        &mut plan,
        |table| (has_legacy_keys || !table.is_legacy_key_table()) && find_version(table).is_some(),
        |node| full_nodes.binary_search(&node).is_ok() && node.allows_child(key_quota),
    );
    // A node is not written once it has all its children, so the top of a path soon has no live key.
    let first_retained = rules.key_horizon.first_retained;
    if first_retained > Sequence(0) {
        plan.accesses.retain(|access| {
            access.is_write()
                || !access.object.is_key_index_node()
                || find_version(access.object).is_none_or(|version| version >= first_retained)
        });
    }
    (plan != request.plan || full_node != request.full_node)
        .then_some(ResolvedPlan { plan, full_node })
}

/// The fields of a request that [`resolve_request`] changes.
pub(super) struct ResolvedPlan {
    plan: Plan,
    full_node: Option<ObjectId>,
}

impl ResolvedPlan {
    pub fn apply_to(self, request: &mut PlannedRequest) {
        let previous = std::mem::replace(&mut request.plan, self.plan);
        request.declared_plan.get_or_insert(previous);
        request.full_node = self.full_node;
    }
}

/// Resolves the plan of `request` as if `checkpoint` were the state. The order nearly always gets the
/// same plan, and then need not copy the request.
pub(crate) fn predict_plan(checkpoint: &Snapshot, request: &mut PlannedRequest) {
    let find_version = |object| request.stored_inputs.find_version(checkpoint, object);
    if matches!(request.request.body.command, Command::Service(_))
        && let Some(resolved) =
            resolve_request(request, 0, &checkpoint.control().rules, &[], find_version)
    {
        resolved.apply_to(request);
    }
}

/// A request that nobody executes must not keep a plan that depends on the replica's checkpoint.
pub(super) fn restore_declared_plan(request: &mut SharedRequest) {
    if request.declared_plan.is_some() {
        let request = request.make_mut();
        request.plan = request.declared_plan.take().expect("the plan is resolved");
        request.full_node = None;
    }
}

/// Returns the idempotency key of `request`, unless it is ignored or has the rules of an earlier revision.
fn find_current_key(request: &PlannedRequest) -> Option<IdempotencyKey> {
    let body = &request.request.body;
    body.get_idempotency_key().filter(|_| {
        body.get_revision().has_exact_keys()
            && request.plan.iter_writes().any(ObjectId::is_key_index_node)
    })
}

/// Lets `request` read the tables in which releases 0.2 and 0.3 stored its key, until those keys expire.
pub(super) fn add_unindexed_tables(request: &mut SharedRequest, rules: &Rules) {
    if rules.has_unindexed_keys()
        && let Some(key) = find_current_key(request)
    {
        let client = request.request.body.id.client;
        restore_declared_plan(request);
        add_unindexed_key_tables(&mut request.make_mut().plan, client, key);
    }
}

/// Sets [`selex_types::KeyUse::has_fewer_roles`] for a request of the client with `record`.
pub(super) fn compare_key_roles(request: &mut SharedRequest, rules: &Rules, record: &ClientRecord) {
    let body = &request.request.body;
    if rules.revision.authorizes_repeats()
        && !record.additional_keys.is_empty()
        && body.get_idempotency_key().is_some()
        && record.find_access(body.key).is_some_and(|key| record.profile.roles & !key.roles != 0)
    {
        request.make_mut().key_use.has_fewer_roles = true;
    }
}

/// Refuses a creation until its client has learned that its key is reserved for it. The order could
/// not undo the creation if the executors found that the key has another outcome.
pub(super) fn check_key_reservation(request: &PlannedRequest) -> Result<(), Failure> {
    match find_current_key(request) {
        Some(key) if !key.is_marked_reserved() => Err(Failure::IdempotencyKeyReserved),
        _ => Ok(()),
    }
}

fn is_nearly_full(snapshot: &Snapshot, node: ObjectId) -> bool {
    get_byte_count(snapshot, node) >= node.get_full_node_bytes() / 2
}

fn get_byte_count(snapshot: &Snapshot, object: ObjectId) -> usize {
    snapshot.get_size_class(object).get_byte_count() as usize
}

impl ReplicatedState {
    /// Returns [`selex_types::SelectionHints::full_nodes`] for a block of `requests`. A voter that has
    /// `common_checkpoint` accepts them.
    pub fn list_full_nodes(
        &self,
        requests: &[SharedRequest],
        common_checkpoint: Option<&Snapshot>,
    ) -> Vec<ObjectId> {
        let mut nodes = Vec::new();
        for request in requests.iter().filter(|it| it.stored_inputs.may_have_full_node(&self.base))
        {
            let (plan, stored_inputs) = (request.get_declared_plan(), &request.stored_inputs);
            let tables = plan
                .accesses
                .iter()
                .map(|access| access.object)
                .filter(|object| object.is_deepest_node());
            let last_nodes = tables.filter_map(|table| self.find_last_node(stored_inputs, table));
            nodes.extend(
                last_nodes
                    .filter(|&node| self.may_declare_full(stored_inputs, node, common_checkpoint)),
            );
        }
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Returns the last node that exists on the path to `table`.
    pub fn find_last_node(&self, inputs: &StoredInputs, table: ObjectId) -> Option<ObjectId> {
        find_last_node(table, |node| self.find_input_version(inputs, node).is_some())
    }

    /// Returns whether [`Self::list_full_nodes`] lists `node` for a request whose path ends there.
    pub fn may_declare_full(
        &self,
        inputs: &StoredInputs,
        node: ObjectId,
        common_checkpoint: Option<&Snapshot>,
    ) -> bool {
        inputs.get_size_class(&self.base, node).get_byte_count() as usize
            >= node.get_full_node_bytes()
            && common_checkpoint.is_some_and(|common| is_nearly_full(common, node))
    }

    /// Returns whether a correct proposer, whose stable checkpoint may be newer, can find `node` full.
    /// A faulty one could otherwise create an object with each request.
    pub fn is_node_nearly_full(&self, node: ObjectId) -> bool {
        is_nearly_full(&self.base, node)
    }

    fn contains_object(&self, object: ObjectId) -> bool {
        self.find_version(object).is_some()
    }

    /// Does what [`Self::assign_request`] does, and makes `request` describe what is executed.
    pub(super) fn assign_with_tables(
        &mut self,
        service: &dyn Service,
        caller: Caller,
        request: &mut SharedRequest,
    ) -> Result<Assignment, Failure> {
        self.control.rules.advance_key_horizon(self.position.sequence);
        let rules = &self.control.rules;
        add_unindexed_tables(request, rules);
        self.registry
            .get(caller.client)
            .inspect(|record| compare_key_roles(request, rules, record));
        let charge = match find_current_key(request) {
            Some(_) if rules.has_unresolved_earlier_calls() => Err(Failure::EarlierCallsUnresolved),
            _ if !request.plan.iter_writes().any(ObjectId::is_key_index_node) => Ok(()),
            key => {
                key.map_or(Ok(()), IdempotencyKey::validate).map_err(Failure::Service)?;
                self.registry.charge_keyed_request(caller.client, rules)
            }
        };
        // A rejection needs the resolved payload too, to recognize the repeat of a key.
        let result = charge.and(self.resolve_clients(service, caller, request));
        result.and_then(|()| self.assign_resolved_request(service, caller, request)).or_else(
            |failure| {
                restore_declared_plan(request);
                let body = &request.request.body;
                let key = body
                    .get_idempotency_key()
                    .filter(|_| body.get_revision().retains_keyed_rejections());
                let Some(key) = key else { return Err(failure) };
                let mut plan = request.plan.clone();
                restrict_to_key_tables(&mut plan, caller.client, key, body.get_revision(), |id| {
                    self.contains_object(id)
                });
                if plan.accesses.is_empty() {
                    return Err(failure);
                }
                let rejected = request.make_mut();
                (rejected.plan, rejected.rejection) = (plan, Some(Box::new(failure)));
                self.assign_resolved_request(service, caller, request)
            },
        )
    }

    /// Sets [`PlannedRequest::resolved_payload`], and adds its owner indexes to the plan.
    fn resolve_clients(
        &self,
        service: &dyn Service,
        caller: Caller,
        request: &mut SharedRequest,
    ) -> Result<(), Failure> {
        let body = &request.request.body;
        let Command::Service(payload) = &body.command else { return Ok(()) };
        let (revision, find_client) =
            (self.get_request_revision(request), |text: &str| self.registry.find_client(text));
        if let Some((resolved, plan)) = resolve_clients(
            service,
            caller,
            payload,
            request.get_declared_plan(),
            revision,
            &find_client,
        )? {
            let signed_fingerprint = (revision.compares_signed_payloads()
                && body.get_idempotency_key().is_some())
            .then(|| compute_operation_fingerprint(service, caller.client, payload, revision));
            restore_declared_plan(request);
            let request = request.make_mut();
            (request.resolved_payload, request.plan) = (Some(resolved.into()), plan);
            request.key_use.signed_fingerprint = signed_fingerprint;
        }
        Ok(())
    }

    fn assign_resolved_request(
        &mut self,
        service: &dyn Service,
        caller: Caller,
        request: &mut SharedRequest,
    ) -> Result<Assignment, Failure> {
        let (rules, full_nodes) = (&self.control.rules, &self.selector.full_nodes);
        let client = self.registry.get(caller.client);
        let key_quota =
            rules.get_key_quota(client.expect("the caller of an ordered request is registered"));
        let find_version = |object| self.find_input_version(&request.stored_inputs, object);
        if let Some(resolved) = resolve_request(request, key_quota, rules, full_nodes, find_version)
        {
            resolved.apply_to(request.make_mut());
        }
        self.assign_request(service, caller, request)
    }
}

#[cfg(test)]
mod tests {
    use selex_types::Revision;
    use std::time::Duration;

    use selex_service::{Context, ObjectView, add_key_tables};
    use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
    use selex_types::{
        AdminCommand, ClientId, ClientRecord, ClientTemplate, Height, PublicKey, RequestNumber,
        RequestOptions, RequestTerms, Timestamp,
    };

    use super::*;
    use crate::coordinator::state::apply_admin_command;
    use crate::coordinator::testing::{create_context, create_planned_request};

    #[test]
    fn legacy_key_table_is_read_until_its_keys_have_expired() {
        let mut state = ReplicatedState::decode(create_context(1).state.base.clone()).unwrap();
        let upgrade_time = Timestamp(1 << 50);
        (state.control.rules.revision, state.position.time) = (Revision::R1, upgrade_time);
        state.upgrade_rules(Revision::R2);
        let (client, key) = (ClientId(1), IdempotencyKey::from_text("a"));
        let mut request = create_planned_request(client, RequestNumber(0), ObjectId(7));
        add_key_tables(&mut request.plan, client, key, Revision::R2).unwrap();
        let table = ObjectId::key_table(client, key.get_shard());
        for (seconds, is_read) in [(59, true), (60, false)] {
            let rules = &mut state.control.rules;
            rules.running_time =
                upgrade_time + IDEMPOTENCY_KEY_RETENTION + Duration::from_secs(seconds);
            let resolved = resolve_request(&request, 0, rules, &[], |object| {
                (object == table).then_some(Sequence(1))
            })
            .unwrap();
            assert_eq!(resolved.plan.accesses.iter().any(|access| access.object == table), is_read);
        }
    }

    /// Orders a keyed write of a shared object, and returns its rejection and its number of accesses.
    fn order_keyed_write(state: &mut ReplicatedState) -> (Option<Failure>, usize) {
        let (client, key) = (ClientId(1), IdempotencyKey::from_text("a"));
        let old_table = ObjectId::shared_key_table(client, key.get_shard() % 8);
        state.versions.extend([ObjectId::shared(0), old_table].map(|id| (id, Sequence(0))));
        let mut request = create_planned_request(client, RequestNumber(0), ObjectId::shared(0));
        let options = RequestOptions { idempotency_key: Some(key), ..Default::default() };
        request.request.body.terms = Some(RequestTerms::new(Timestamp(0), options));
        add_key_tables(&mut request.plan, client, key, Revision::CURRENT).unwrap();
        let (mut request, caller) = (SharedRequest::from(request), Caller { client, roles: 0 });
        state.upgrade_rules(Revision::CURRENT);
        state.apply_hints(&Default::default(), 0);
        state.assign_with_tables(&UnusedService, caller, &mut request).unwrap();
        (request.rejection.as_deref().cloned(), request.plan.accesses.len())
    }

    #[test]
    fn inner_node_of_a_key_index_is_read_until_its_last_key_has_expired() {
        let mut state = create_state(&[Revision::R4]);
        let mut plan =
            create_planned_request(ClientId(1), RequestNumber(0), ObjectId::shared(0)).plan;
        add_key_tables(&mut plan, ClientId(1), IdempotencyKey::from_text("a"), Revision::R4)
            .unwrap();
        let path = Vec::from_iter(plan.accesses[1].object.iter_table_path().take(2));
        // Each hour has one request, and the root's last write is that of hour 30.
        for hour in 1..100 {
            state.position.sequence = Sequence(hour);
            state.control.rules.running_time = Timestamp(0) + Duration::from_hours(hour);
            state
                .versions
                .extend(path.get(1).filter(|_| hour == 31).map(|&id| (id, Sequence(hour))));
            let (_, access_count) = order_keyed_write(&mut state);
            match hour {
                31..=54 => assert_eq!(access_count, 3, "hour {hour}"),
                ..=30 | 80.. => assert_eq!(access_count, 2, "hour {hour}"),
                _ => {}
            }
        }
    }

    struct UnusedService;

    impl Service for UnusedService {
        fn plan(&self, _: &[u8]) -> Result<Plan, String> {
            unreachable!("the test plans its requests")
        }

        fn execute(&self, _: &Context, _: &[u8], _: &mut [ObjectView]) -> Result<Vec<u8>, String> {
            unreachable!("the order executes no request")
        }
    }

    /// Returns a state that has run the `revisions` in turn. Client 1 is its administrator.
    fn create_state(revisions: &[Revision]) -> ReplicatedState {
        let mut state = ReplicatedState::decode(create_context(1).state.base.clone()).unwrap();
        let profile = ClientTemplate::administrator().into_profile(PublicKey([0; 32]));
        state.registry.insert(ClientId(1), ClientRecord::new(profile));
        state.control.rules.revision = revisions[0];
        revisions.iter().for_each(|&revision| state.upgrade_rules(revision));
        state
    }

    #[test]
    fn new_key_is_unresolved_after_an_upgrade_until_the_command_or_the_expiry_of_old_keys() {
        use Revision::{R0, R1, R2, R3};
        for revisions in [&[R0][..], &[R1], &[R2], &[R2, R3]] {
            for has_command in [false, true] {
                let mut state = create_state(revisions);
                assert!(state.control.rules.has_unresolved_earlier_calls());
                let unresolved = (Some(Failure::EarlierCallsUnresolved), 2);
                assert_eq!(order_keyed_write(&mut state), unresolved);
                let expiry = state.control.rules.running_time + IDEMPOTENCY_KEY_RETENTION;
                state.control.rules.running_time = expiry;
                assert_eq!(order_keyed_write(&mut state), unresolved);
                if has_command {
                    let ReplicatedState { registry, control, .. } = &mut state;
                    let command = AdminCommand::ResolveEarlierCalls;
                    apply_admin_command(
                        registry,
                        control,
                        Height(1),
                        Sequence(1),
                        ClientId(1),
                        &command,
                    )
                    .unwrap();
                    assert_eq!(order_keyed_write(&mut state), (None, 3));
                }
                state.control.rules.running_time = expiry + Duration::from_mins(1);
                assert_eq!(order_keyed_write(&mut state), (None, 2));
            }
        }
    }

    #[test]
    fn new_key_is_accepted_in_a_state_without_live_keys_of_a_release_before_0_4() {
        let mut expired = create_state(&[Revision::R2, Revision::R3]);
        expired.control.rules.running_time = expired.control.rules.unindexed_key_expiry;
        for mut state in [create_state(&[Revision::R3]), create_state(&[Revision::R4]), expired] {
            assert!(!state.control.rules.has_unresolved_earlier_calls());
            assert_eq!(order_keyed_write(&mut state), (None, 2));
        }
    }
}
