//! A request has one effect per idempotency key.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_service::limits::{
    IDEMPOTENCY_KEY_RETENTION, MAX_KEYED_REPLY_BYTES, PAGE_BYTES, TABLE_NODE_BYTES,
};
use selex_service::*;
use selex_types::{Failure, IdempotencyKey, RequestResult, Rules};

/// Appends the payload to one object and returns the new length, but fails for the payload `fail`.
struct AppendService {
    access: Access,
    max_reply_bytes: u32,
}

impl Service for AppendService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        Ok(Plan { accesses: vec![self.access], cost_us: 1, max_reply_bytes: self.max_reply_bytes })
    }

    fn authorize(&self, caller: Caller, payload: &[u8]) -> Result<(), String> {
        if payload == b"secret" && caller.roles != 3 { Err("denied".into()) } else { Ok(()) }
    }

    fn is_access_denial(&self, _: Caller, error: &str) -> bool {
        error == "denied"
    }

    fn canonicalize_payload(&self, payload: &[u8]) -> Option<Vec<u8>> {
        Some(payload.to_ascii_lowercase())
    }

    fn list_notations(&self, _: ClientId, payload: &[u8]) -> Vec<Vec<u8>> {
        vec![payload.to_ascii_uppercase()]
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let [object] = objects else { panic!("the service sees the key table") };
        if payload == b"deny" {
            return Err("denied".into());
        }
        if self.access.is_write() {
            object.append(payload);
        }
        if payload == b"fail" {
            return Err(format!("failed at {}", context.sequence));
        }
        Ok(vec![object.len() as u8; self.max_reply_bytes as usize])
    }
}

struct Server {
    service: AppendService,
    objects: BTreeMap<ObjectId, Object>,
    context: Context,
    /// Requests are aborted with this failure.
    failure: Option<Failure>,
    /// No table node is found to be full, as while no checkpoint becomes stable.
    is_growth_stalled: bool,
    key_quota: u64,
    /// See [`Rules::has_unindexed_keys`].
    has_unindexed_keys: bool,
}

impl Server {
    fn new(object: ObjectId, max_reply_bytes: u32) -> Self {
        let access = Access { object, mode: AccessMode::Write };
        let caller = Caller { client: ClientId(5), roles: 0 };
        let context = Context::new(Sequence(0), Timestamp(1_800_000_000_000_000), caller);
        Self {
            service: AppendService { access, max_reply_bytes },
            objects: BTreeMap::new(),
            context,
            failure: None,
            is_growth_stalled: false,
            key_quota: Rules::default().key_quota_per_weight.into(),
            has_unindexed_keys: false,
        }
    }

    /// Gives later requests what the order does between an upgrade and its administrator's command.
    fn start_upgrade(&mut self) {
        self.context.revision = Revision::CURRENT;
        self.has_unindexed_keys = true;
        self.failure = Some(Failure::EarlierCallsUnresolved);
    }

    fn finish_upgrade(&mut self) {
        self.start_upgrade();
        self.failure = None;
    }

    fn call(&mut self, key: Digest, payload: &[u8]) -> RequestResult {
        self.context.sequence = self.context.sequence.next();
        self.context.idempotency_key = Some(key);
        let mut plan = plan_request(&self.service, payload).unwrap();
        let Context { caller, revision, .. } = self.context;
        add_key_tables(&mut plan, caller.client, IdempotencyKey(key), revision).unwrap();
        if self.has_unindexed_keys {
            add_unindexed_key_tables(&mut plan, caller.client, IdempotencyKey(key));
        }
        let is_full = |id: ObjectId| {
            !self.is_growth_stalled
                && id.allows_child(self.key_quota)
                && self.objects.get(&id).is_some_and(|node| node.len() >= id.get_full_node_bytes())
        };
        resolve_tables(&mut plan, |object| self.objects.contains_key(&object), is_full);
        let get_input =
            |access: &Access| self.objects.get(&access.object).cloned().unwrap_or_default();
        let inputs: Vec<_> = plan.accesses.iter().map(get_input).collect();
        let (outcome, outputs) = match self.failure.clone() {
            Some(failure) => {
                abort_request(&self.service, &self.context, payload, &plan, &inputs, failure)
            }
            None => run_request(&self.service, &self.context, payload, &plan, &inputs),
        };
        self.objects.extend(plan.iter_writes().zip(outputs));
        outcome.result
    }

    fn count_appended_bytes(&self) -> usize {
        self.objects[&self.service.access.object].len()
    }
}

/// Returns a key of the first table.
fn create_key(number: u32) -> Digest {
    let mut key = Digest::of_bytes(&number.to_le_bytes());
    key.0[31] = 0;
    key
}

fn hash_key_text(text: &str) -> Digest {
    Digest::of_value("selex idempotency key", &text)
}

/// Returns the key of `text` with the aliases that the clients of release 0.4 added.
fn create_key_of_release_0_4(text: &str) -> Digest {
    let inner = text.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    let unquoted = inner.map_or(text.into(), |inner| inner.replace("\\\"", "\""));
    let mut key = IdempotencyKey::from_text(text).0;
    let (quoted, unnormalized) = (hash_key_text(text), hash_key_text(&unquoted));
    let (marker, alias) = match (key != unnormalized, inner.is_some()) {
        (true, true) => {
            ([0xA7, 0x5C, quoted.0[0], quoted.0[1], quoted.0[2], quoted.0[31]], unnormalized)
        }
        (true, false) => ([1; 6], unnormalized),
        (false, true) => ([0; 6], quoted),
        (false, false) => return key,
    };
    key.0[12..31].copy_from_slice(&[&marker, &alias.0[..12], &alias.0[31..]].concat());
    key
}

/// Returns the root of the table of the key index that has `key`.
fn find_index_table(key: Digest) -> ObjectId {
    find_deepest_index_node(key).get_root_node()
}

fn find_deepest_index_node(key: Digest) -> ObjectId {
    let Server { service, context, .. } = Server::new(ObjectId::shared(1), 1);
    let mut plan = plan_request(&service, b"").unwrap();
    add_key_tables(&mut plan, context.caller.client, IdempotencyKey(key), context.revision)
        .unwrap();
    plan.iter_writes().find(|id| id.is_key_index_node()).unwrap()
}

#[test]
fn repeated_key_gets_the_first_result_until_it_expires() {
    for object in [ObjectId(1), ObjectId::shared(1)] {
        let mut server = Server::new(object, 1);
        let results = [server.call(create_key(1), b"a"), server.call(create_key(2), b"fail")];
        assert_eq!(results, [Ok(vec![1].into()), Err(Failure::Service("failed at 2".into()))]);
        server.context.running_time = server.context.running_time + IDEMPOTENCY_KEY_RETENTION;
        let repeated = Failure::Repeated { sequence: Sequence(1), reply: vec![1].into() };
        assert_eq!(server.call(create_key(1), b"a"), Err(repeated));
        assert_eq!(server.call(create_key(2), b"fail"), results[1]);
        let conflict = Failure::IdempotencyKeyConflict { sequence: Sequence(1) };
        assert_eq!(server.call(create_key(1), b"b"), Err(conflict));
        assert_eq!(server.count_appended_bytes(), 1);

        server.context.running_time = server.context.running_time + Duration::from_mins(1);
        assert_eq!(server.call(create_key(1), b"b"), Ok(vec![2].into()));
    }
}

#[test]
fn clients_have_separate_keys() {
    let mut server = Server::new(ObjectId(1), 1);
    server.call(create_key(1), b"a").unwrap();
    server.context.caller.client = ClientId(6);
    assert_eq!(server.call(create_key(1), b"a"), Ok(vec![2].into()));
}

#[test]
fn keys_of_one_object_outgrow_the_largest_object_without_a_large_node() {
    let mut server = Server::new(ObjectId(1), MAX_KEYED_REPLY_BYTES as u32);
    let replies =
        Vec::from_iter((0..20_000).map(|number| server.call(create_key(number), b"a").unwrap()));
    for (number, reply) in (0..).zip(replies) {
        let repeated = Failure::Repeated { sequence: Sequence(u64::from(number) + 1), reply };
        assert_eq!(server.call(create_key(number), b"a"), Err(repeated));
    }
    assert_eq!(server.count_appended_bytes(), 20_000);
    assert!(server.objects.values().all(|object| object.len() <= TABLE_NODE_BYTES));
}

#[test]
fn key_of_a_shared_write_past_the_quota_is_refused_without_an_effect_under_revision_2() {
    let mut server = Server::new(ObjectId::shared(1), MAX_KEYED_REPLY_BYTES as u32);
    server.context.revision = Revision::R2;
    let count = (0..).take_while(|&number| server.call(create_key(number), b"a").is_ok()).count();
    let result = server.call(create_key(count as u32), b"a");
    assert_eq!(result, Err(Failure::IdempotencyKeyQuotaExceeded));
    assert!(matches!(server.call(create_key(0), b"a"), Err(Failure::Repeated { .. })));
    assert_eq!(server.count_appended_bytes(), count);
}

#[test]
fn failed_shared_writes_take_less_than_a_page_under_revision_2() {
    let mut server = Server::new(ObjectId::shared(1), 1);
    server.context.revision = Revision::R2;
    (0..1000).for_each(|number| assert!(server.call(create_key(number), b"fail").is_err()));
    assert!(server.objects.values().map(Object::len).sum::<usize>() < PAGE_BYTES);
}

#[test]
fn large_reply_is_refused_for_a_write_and_not_retained_for_a_read() {
    for (mode, expected_count) in [(AccessMode::Write, None), (AccessMode::Read, Some(1))] {
        let accesses = vec![Access { object: ObjectId(1), mode }];
        let mut plan = Plan { accesses, cost_us: 1, max_reply_bytes: 4096 };
        let result = add_key_tables(
            &mut plan,
            ClientId(1),
            IdempotencyKey(create_key(1)),
            Revision::CURRENT,
        );
        assert_eq!(result.ok().map(|()| plan.accesses.len()), expected_count);
    }
}

#[test]
fn failure_of_a_shared_write_is_retained_or_its_key_is_refused_under_revision_2() {
    let mut server = Server::new(ObjectId::shared(1), 1);
    server.context.revision = Revision::R2;
    let mut call_twice = |number| {
        let result = server.call(create_key(number), b"fail");
        assert_eq!(server.call(create_key(number), b"fail"), result);
        result
    };
    let results: Vec<_> = (0..1000).map(&mut call_twice).collect();
    assert_eq!(results[999], Err(Failure::IdempotencyKeyQuotaExceeded));
}

#[test]
fn failure_of_a_shared_write_is_retained_after_many_successes() {
    let mut server = Server::new(ObjectId::shared(1), 1);
    (0..1000).for_each(|number| drop(server.call(create_key(number), b"a").unwrap()));
    let expected = Err(Failure::Service("failed at 1001".into()));
    assert_eq!(server.call(create_key(1000), b"fail"), expected);
    assert_eq!(server.call(create_key(1000), b"fail"), expected);
}

#[test]
fn abort_is_retained_under_a_new_key_and_changes_no_earlier_result() {
    let object = ObjectId(1);
    for failure in
        [Failure::Aborted, Failure::ObjectLost(object), Failure::ObjectIdConflict(object)]
    {
        let mut server = Server::new(object, 1);
        let reply = server.call(create_key(1), b"a").unwrap();
        server.failure = Some(failure.clone());
        let repeated = Failure::Repeated { sequence: Sequence(1), reply };
        assert_eq!(server.call(create_key(1), b"A"), Err(repeated));
        assert_eq!(server.call(create_key(2), b"a"), Err(failure.clone()));
        server.failure = None;
        assert_eq!(server.call(create_key(2), b"a"), Err(failure));
    }
}

#[test]
fn requests_of_the_previous_revision_keep_their_outcomes() {
    let mut server = Server::new(ObjectId::shared(1), 1);
    server.context.revision = Revision::R1;
    server.failure = Some(Failure::Aborted);
    assert_eq!(server.call(create_key(0), b"A"), Err(Failure::Aborted));
    server.failure = None;
    server.call(create_key(0), b"A").unwrap();
    let conflict = Failure::IdempotencyKeyConflict { sequence: Sequence(2) };
    assert_eq!(server.call(create_key(0), b"a"), Err(conflict));
    for number in 1..1000 {
        assert!(matches!(server.call(create_key(number), b"fail"), Err(Failure::Service(_))));
    }
    server.service.access.object = ObjectId(1);
    server.call(create_key(0), b"b").unwrap();
}

#[test]
fn keys_of_the_previous_revision_keep_their_results() {
    let mut server = Server::new(ObjectId(1), 1);
    let texts = ["a", "\"a\"", "\"b\""];
    server.context.revision = Revision::R1;
    let replies = texts
        .map(|text| server.call(Digest::of_value("selex idempotency key", &text), b"A").unwrap());
    server.context.revision = Revision::R2;
    for (number, (text, reply)) in (1..).zip(texts.into_iter().zip(replies)) {
        let repeated = Failure::Repeated { sequence: Sequence(number), reply };
        assert_eq!(server.call(create_key_of_release_0_4(text), b"A"), Err(repeated), "{text}");
    }
}

#[test]
fn key_of_the_previous_revision_lasts_until_its_expiry_and_its_table_is_not_written() {
    let mut server = Server::new(ObjectId(1), 1);
    server.context.revision = Revision::R1;
    let reply = server.call(create_key(1), b"a").unwrap();
    let table = ObjectId::key_table(server.context.caller.client, 0);
    let contents = server.objects[&table].clone();
    server.context.revision = Revision::R2;
    server.context.running_time = server.context.running_time + IDEMPOTENCY_KEY_RETENTION;
    assert_eq!(
        server.call(create_key(1), b"a"),
        Err(Failure::Repeated { sequence: Sequence(1), reply })
    );
    server.context.running_time = server.context.running_time + Duration::from_mins(1);
    let reply = server.call(create_key(1), b"a").unwrap();
    assert_eq!(
        server.call(create_key(1), b"a"),
        Err(Failure::Repeated { sequence: Sequence(3), reply })
    );
    assert_eq!(server.objects[&table], contents);
}

#[test]
fn key_is_the_same_after_its_transfer_in_an_http_header() {
    let mut server = Server::new(ObjectId(1), 1);
    let pairs =
        [["a  ", "a"], ["b", "\tb"], ["\" c \"", "c"], ["Ã©1", "é1"], ["Ã\u{83}Â©2", "Ã©2"]];
    for (number, [first, second]) in (1..).zip(pairs) {
        let reply = server.call(IdempotencyKey::from_text(first).0, b"a").unwrap();
        let repeated = Failure::Repeated { sequence: Sequence(2 * number - 1), reply };
        assert_eq!(server.call(IdempotencyKey::from_text(second).0, b"a"), Err(repeated));
    }
}

/// Returns `text` as a string of RFC 8941.
fn quote_text(text: &str) -> String {
    format!("{text:?}")
}

#[test]
fn key_is_the_same_however_often_it_is_quoted() {
    let mut server = Server::new(ObjectId(1), 1);
    for mut text in ["a", "b ", " ", "c\"d"].map(String::from) {
        let reply = server.call(IdempotencyKey::from_text(&text).0, b"a").unwrap();
        let repeated = Err(Failure::Repeated { sequence: server.context.sequence, reply });
        for _ in 0..3 {
            text = quote_text(&text);
            let key = IdempotencyKey::parse(&text).unwrap();
            assert_eq!(server.call(key.0, b"a"), repeated, "{text}");
        }
    }
}

#[test]
fn replay_finds_a_quoted_key_that_a_release_stored() {
    let sequence = Sequence(1);
    for object in [ObjectId(1), ObjectId::shared(1)] {
        for inner_text in ["\"a\"", "a ", "\"\""] {
            let text = quote_text(inner_text);
            for (revision, stored) in [(Revision::R1, &*text), (Revision::R2, inner_text)] {
                let mut server = Server::new(object, 1);
                server.context.revision = revision;
                let stored_key = Digest::of_value("selex idempotency key", &stored);
                let reply = server.call(stored_key, b"a").unwrap();
                server.context.revision = Revision::R3;
                let expected = match revision {
                    Revision::R1 => Failure::IdempotencyKeyUnresolved { sequence },
                    _ => Failure::Repeated { sequence, reply },
                };
                let key = create_key_of_release_0_4(&text);
                assert_eq!(server.call(key, b"a"), Err(expected), "{text}, {revision:?}");
                server.call(create_key_of_release_0_4(&quote_text("\"b\"")), b"a").unwrap();
            }
        }
    }
}

#[test]
fn replay_finds_a_key_that_release_0_3_stored_with_its_padding() {
    let texts = [["a", "a"], ["a ", "a "], ["b ", "\"b \""], ["Ã©", "Ã©"], [" ", " "]];
    for revision in [Revision::R1, Revision::R2] {
        for object in [ObjectId(1), ObjectId::shared(1)] {
            let mut server = Server::new(object, 1);
            server.context.revision = revision;
            let replies = texts.map(|[stored, _]| {
                server.call(Digest::of_value("selex idempotency key", &stored), b"a").unwrap()
            });
            server.context.revision = Revision::R3;
            for (number, ([_, text], reply)) in (1..).zip(texts.into_iter().zip(replies)) {
                let repeated = Failure::Repeated { sequence: Sequence(number), reply };
                assert_eq!(server.call(create_key_of_release_0_4(text), b"a"), Err(repeated));
            }
        }
    }
}

#[test]
fn key_conflicts_with_an_operation_on_any_other_object() {
    let objects = [ObjectId(1), ObjectId(2), ObjectId::shared(1)];
    for (first, second) in
        objects.into_iter().flat_map(|first| objects.map(|second| (first, second)))
    {
        for first_payload in ["a", "fail"] {
            let mut server = Server::new(first, 1);
            drop(server.call(create_key(1), first_payload.as_bytes()));
            server.service.access.object = second;
            let conflict = Failure::IdempotencyKeyConflict { sequence: Sequence(1) };
            assert_eq!(server.call(create_key(1), b"b"), Err(conflict), "{first}, {second}");
        }
    }
}

#[test]
fn rejections_are_all_retained_and_only_in_the_index_of_their_client() {
    for object in [ObjectId(1), ObjectId::shared(1)] {
        let mut server = Server::new(object, 1);
        for number in 0..1000 {
            let expected = Err(Failure::Service(format!("failed at {}", 2 * number + 1)));
            assert_eq!(server.call(create_key(number), b"fail"), expected);
            assert_eq!(server.call(create_key(number), b"fail"), expected);
        }
        assert!(
            server.objects.iter().all(|(id, object)| id.is_key_index_node() || object.is_empty())
        );
    }
}

#[test]
fn rejected_shared_write_gets_its_error_after_all_keys_have_expired() {
    let mut server = Server::new(ObjectId::shared(1), 1);
    server.context.revision = Revision::R2;
    (0..1000).for_each(|number| drop(server.call(create_key(number), b"a").unwrap()));
    server.context.revision = Revision::CURRENT;
    server.context.running_time = server.context.running_time + 2 * IDEMPOTENCY_KEY_RETENTION;
    assert_eq!(server.call(create_key(0), b"fail"), Err(Failure::Service("failed at 1001".into())));
}

#[test]
fn keys_leave_space_for_the_service_in_a_table_that_cannot_grow() {
    let mut server = Server::new(ObjectId(1), MAX_KEYED_REPLY_BYTES as u32);
    server.is_growth_stalled = true;
    let replies =
        Vec::from_iter((0..8000).map(|number| server.call(create_key(number), b"a").unwrap()));
    for (number, reply) in (0..).zip(replies) {
        let repeated = Failure::Repeated { sequence: Sequence(u64::from(number) + 1), reply };
        assert_eq!(server.call(create_key(number), b"a"), Err(repeated));
    }
    let root = ObjectId::table(ObjectId(1), Digest::ZERO).get_root_node();
    assert!(server.objects[&root].len() <= PAGE_BYTES);
}

#[test]
fn key_is_unresolved_if_the_table_with_its_reply_is_omitted() {
    let mut server = Server::new(ObjectId(1), 1);
    server.call(create_key(1), b"a").unwrap();
    server.objects.remove(&ObjectId::table(ObjectId(1), Digest::ZERO).get_root_node()).unwrap();
    let expected = Failure::IdempotencyKeyUnresolved { sequence: Sequence(1) };
    assert_eq!(server.call(create_key(1), b"a"), Err(expected));
    assert_eq!(server.count_appended_bytes(), 1);
}

#[test]
fn key_keeps_its_reply_if_its_index_is_omitted() {
    let mut server = Server::new(ObjectId(1), 1);
    let reply = server.call(create_key(1), b"a").unwrap();
    server.objects.retain(|id, _| !id.is_key_index_node());
    assert_eq!(
        server.call(create_key(1), b"a"),
        Err(Failure::Repeated { sequence: Sequence(1), reply })
    );
}

#[test]
fn key_of_revision_1_is_unresolved_in_another_notation() {
    for object in [ObjectId(1), ObjectId::shared(1)] {
        let mut server = Server::new(object, 1);
        server.context.revision = Revision::R1;
        server.call(create_key(1), b"Ab").unwrap();
        server.finish_upgrade();
        let expected = Failure::IdempotencyKeyUnresolved { sequence: Sequence(1) };
        assert_eq!(server.call(create_key(1), b"ab"), Err(expected));
    }
}

#[test]
fn replay_finds_a_key_of_revision_1_in_another_notation() {
    for object in [ObjectId(1), ObjectId::shared(1)] {
        let mut server = Server::new(object, 1);
        server.context.revision = Revision::R1;
        let reply = server.call(create_key(1), b"A").unwrap();
        server.context.revision = Revision::R3;
        let expected = Failure::Repeated { sequence: Sequence(1), reply };
        assert_eq!(server.call(create_key(1), b"a"), Err(expected));
    }
}

#[test]
fn abort_is_not_the_outcome_of_a_key_that_its_index_cannot_retain() {
    let mut server = Server::new(ObjectId::shared(1), MAX_KEYED_REPLY_BYTES as u32);
    server.is_growth_stalled = true;
    let table = find_index_table(create_key(0));
    let mut keys = (0..).map(create_key).filter(|&key| find_index_table(key) == table);
    let refusal = Err(Failure::IdempotencyKeyQuotaExceeded);
    keys.find(|&key| server.call(key, b"a") == refusal).unwrap();
    let key = keys.take(3000).find(|&key| {
        server.failure = Some(Failure::Aborted);
        let result = server.call(key, b"a");
        server.failure = None;
        assert_eq!(server.call(key, b"a"), result);
        result == refusal
    });
    assert!(key.is_some());
}

#[test]
fn rejected_read_is_retained_unless_access_is_denied() {
    let mut server = Server::new(ObjectId(1), 1);
    server.service.access.mode = AccessMode::Read;
    assert_eq!(server.call(create_key(1), b"deny"), Err(Failure::Service("denied".into())));
    assert!(server.objects.values().all(Object::is_empty));
    for _ in 0..2 {
        assert_eq!(
            server.call(create_key(1), b"fail"),
            Err(Failure::Service("failed at 2".into()))
        );
    }
}

#[test]
fn key_without_evidence_is_unresolved_until_the_keys_of_a_lost_table_have_expired() {
    let mut server = Server::new(ObjectId(1), 1);
    server.call(create_key(1), b"a").unwrap();
    let (sequence, time) = (Sequence(1), server.context.running_time);
    let loss = TableLoss { sequence, time, key_expiry: time + IDEMPOTENCY_KEY_RETENTION };
    let mut call_after_loss = |is_lost: fn(ObjectId) -> bool| {
        let tables = server.objects.iter_mut().filter(|(id, _)| is_lost(**id));
        tables.for_each(|(&id, table)| *table = loss.create_object(id));
        server.call(create_key(1), b"a")
    };
    assert!(matches!(call_after_loss(ObjectId::is_key_index_node), Err(Failure::Repeated { .. })));
    assert_eq!(
        call_after_loss(ObjectId::is_key_table),
        Err(Failure::IdempotencyKeyUnresolved { sequence })
    );
    assert_eq!(server.count_appended_bytes(), 1);
    server.context.running_time = loss.key_expiry;
    server.call(create_key(1), b"a").unwrap();
}

#[test]
fn replay_finds_a_key_of_revision_1_that_the_stop_for_the_upgrade_expired() {
    let mut server = Server::new(ObjectId(1), 1);
    server.context.revision = Revision::R1;
    server.call(create_key(1), b"a").unwrap();
    server.context.revision = Revision::R3;
    server.context.running_time = server.context.running_time + 2 * IDEMPOTENCY_KEY_RETENTION;
    let expected = Failure::IdempotencyKeyUnresolved { sequence: Sequence(1) };
    assert_eq!(server.call(create_key(1), b"a"), Err(expected));
    assert_eq!(server.count_appended_bytes(), 1);
    server.call(create_key(1), b"b").unwrap();
}

#[test]
fn key_of_revision_2_has_no_effect_on_another_object() {
    let mut server = Server::new(ObjectId(1), 1);
    server.context.revision = Revision::R2;
    server.call(create_key(1), b"a").unwrap();
    server.start_upgrade();
    server.service.access.object = ObjectId(2);
    assert_eq!(server.call(create_key(1), b"b"), Err(Failure::EarlierCallsUnresolved));
    assert_eq!(server.count_appended_bytes(), 0);
}

/// After a restore and a stop of 48 hours, the key's entry has expired.
#[test]
fn write_applies_once_across_an_upgrade_without_sessions() {
    for object in [ObjectId(1), ObjectId::shared(1)] {
        let mut server = Server::new(object, 1);
        let rules = Rules { revision: Revision::R1, ..Rules::UNVERSIONED.clone() };
        server.context.revision = rules.revision;
        server.call(create_key(1), b"A").unwrap();
        let block_time = server.context.running_time + 2 * IDEMPOTENCY_KEY_RETENTION;
        server.start_upgrade();
        server.context.running_time = rules.compute_upgraded_running_time([].iter(), block_time);
        assert_eq!(server.call(create_key(1), b"A"), Err(Failure::EarlierCallsUnresolved));
        assert_eq!(server.count_appended_bytes(), 1);
    }
}

#[test]
fn key_index_is_unchanged_by_a_lost_repeat_and_by_the_rebuild_of_a_denied_read() {
    let mut server = Server::new(ObjectId(1), 1);
    server.service.access.mode = AccessMode::Read;
    for (payload, is_retained) in [(&b"deny"[..], false), (b"a", true)] {
        drop(server.call(create_key(1), payload));
        let Server { service, objects, context, .. } = &server;
        let (mut plan, key) =
            (plan_request(service, payload).unwrap(), IdempotencyKey(create_key(1)));
        add_key_tables(&mut plan, context.caller.client, key, context.revision).unwrap();
        resolve_tables(&mut plan, |object| objects.contains_key(&object), |_| false);
        let get_input = |access: &Access| objects.get(&access.object).cloned().unwrap_or_default();
        let inputs: Vec<_> = plan.accesses.iter().map(get_input).collect();
        let (_, node) = if is_retained {
            insert_unresolved_key(service, context, payload, &plan, &inputs).unwrap()
        } else {
            let (outcome, _) = run_request(service, context, payload, &plan, &inputs);
            rebuild_key_index(service, context, payload, &plan, &inputs, &outcome).unwrap()
        };
        assert_eq!(node.digest(), objects[&find_index_table(key.0)].digest());
        assert_eq!(node.is_empty(), !is_retained);
    }
}

#[test]
fn key_index_stops_growing_although_each_day_has_keys_of_other_nodes() {
    let (table, mut child_keys) = (find_index_table(create_key(0)), BTreeMap::<_, Vec<_>>::new());
    for key in (0..700_000).map(create_key) {
        let node = find_deepest_index_node(key);
        if node.get_root_node() == table {
            child_keys.entry(node.iter_table_path().nth(1)).or_default().push(key);
        }
    }
    // Each of 16 rounds uses the keys of one child of `table`, after all earlier keys have expired.
    let measure_state_bytes = |child_count| {
        let mut server = Server::new(ObjectId::shared(1), MAX_KEYED_REPLY_BYTES as u32);
        server.key_quota = 30_000;
        for keys in child_keys.values().take(child_count).cycle().take(16) {
            keys.iter().for_each(|&key| drop(server.call(key, b"a").unwrap()));
            server.context.running_time =
                server.context.running_time + 2 * IDEMPOTENCY_KEY_RETENTION;
        }
        server.objects.values().map(Object::len).sum::<usize>()
    };
    let [expected, actual] = [1, 16].map(measure_state_bytes);
    assert!(actual < 4 * expected, "expired keys keep their space: {actual} bytes, not {expected}");
}

#[test]
fn key_index_of_each_weight_has_a_bounded_depth() {
    let path = Vec::from_iter(find_deepest_index_node(create_key(0)).iter_table_path());
    for (weight, expected_depth) in [(1, 2), (2, 3), (16, 3), (17, 4), (256, 4), (1024, 5)] {
        let key_quota = weight * u64::from(Rules::default().key_quota_per_weight);
        assert_eq!(
            path.iter().position(|node| !node.allows_child(key_quota)),
            Some(expected_depth)
        );
    }
    assert!(ObjectId::table(ObjectId(1), Digest::ZERO).get_parent_node().unwrap().allows_child(0));
}

/// Returns a server whose object's table has children, after 2,000 writes. Only the replies of an
/// earlier revision can fill it.
fn create_server_with_grown_table() -> Server {
    let mut server = Server::new(ObjectId(1), MAX_KEYED_REPLY_BYTES as u32);
    for number in 0..2000 {
        server.context.revision = if number < 1500 { Revision::R3 } else { Revision::CURRENT };
        server.call(create_key(number), b"a").unwrap();
    }
    server
}

#[test]
fn keys_take_only_the_root_of_the_table_of_an_object() {
    let mut objects = create_server_with_grown_table().objects;
    objects.retain(|id, _| id.is_table_node() && !id.is_key_index_node());
    assert_eq!(objects.len(), 17);
    assert_eq!(objects.values().map(Object::len).sum::<usize>(), TABLE_NODE_BYTES);
}

#[test]
fn reply_in_the_index_confirms_no_write_of_an_omitted_object() {
    let mut server = create_server_with_grown_table();
    let Context { sequence, running_time: time, .. } = server.context;
    let loss = TableLoss { sequence, time, key_expiry: Timestamp(0) };
    for (&id, object) in &mut server.objects {
        if id.is_table_node() && !id.is_key_index_node() {
            *object = loss.create_object(id);
        }
    }
    let expected = Failure::IdempotencyKeyUnresolved { sequence };
    assert_eq!(server.call(create_key(1999), b"a"), Err(expected));
    let reply = server.call(create_key(2000), b"a").unwrap();
    let expected = Failure::Repeated { sequence: server.context.sequence, reply };
    assert_eq!(server.call(create_key(2000), b"a"), Err(expected));
}

#[test]
fn key_of_each_revision_keeps_its_reply_during_and_after_the_upgrade() {
    let (write, read) = (AccessMode::Write, AccessMode::Read);
    for (object, mode) in [(ObjectId(1), write), (ObjectId(1), read), (ObjectId::shared(1), write)]
    {
        for revision in [Revision::R1, Revision::R2, Revision::R3] {
            let mut server = Server::new(object, 1);
            (server.context.revision, server.service.access.mode) = (revision, mode);
            let reply = server.call(create_key(1), b"A").unwrap();
            let expected = Err(Failure::Repeated { sequence: Sequence(1), reply });
            for change_phase in [Server::start_upgrade, Server::finish_upgrade] {
                change_phase(&mut server);
                assert_eq!(server.call(create_key(1), b"A"), expected, "{object}, {revision:?}");
            }
        }
    }
}

#[test]
fn key_that_a_release_stored_under_another_text_has_no_effect_and_stays_unused() {
    for revision in [Revision::R1, Revision::R2] {
        for (stored, repeated) in [("a ", "a"), ("a ", "a "), ("\"a\"", "a"), ("\"a\"", "\"a\"")] {
            let mut server = Server::new(ObjectId(1), 1);
            server.context.revision = revision;
            server.call(hash_key_text(stored), b"a").unwrap();
            server.start_upgrade();
            let key = IdempotencyKey::from_text(repeated).0;
            assert_eq!(server.call(key, b"a"), Err(Failure::EarlierCallsUnresolved));
            assert_eq!(server.count_appended_bytes(), 1);
            server.finish_upgrade();
            server.call(key, b"b").unwrap();
        }
    }
}

#[test]
fn repeat_of_a_padded_key_is_no_conflict_with_the_trimmed_key_of_release_0_4() {
    let mut server = Server::new(ObjectId(1), 1);
    for (revision, text, payload) in [(Revision::R2, "k ", b"a"), (Revision::R3, "k", b"b")] {
        server.context.revision = revision;
        server.call(hash_key_text(text), payload).unwrap();
    }
    server.start_upgrade();
    let result = server.call(IdempotencyKey::from_text("k ").0, b"a");
    assert_eq!(result, Err(Failure::EarlierCallsUnresolved));
}

#[test]
fn key_of_two_quotes_that_release_0_2_accepted_can_be_repeated() {
    let mut server = Server::new(ObjectId(1), 1);
    server.context.revision = Revision::R1;
    let reply = server.call(hash_key_text("\"\""), b"a").unwrap();
    server.start_upgrade();
    let result = server.call(IdempotencyKey::parse("\"\"").unwrap().0, b"a");
    assert_eq!(result, Err(Failure::Repeated { sequence: Sequence(1), reply }));
}

#[test]
fn key_adds_only_its_index_and_the_table_of_a_written_object_to_a_plan() {
    let (write, read) = (AccessMode::Write, AccessMode::Read);
    for (object, mode, expected_count) in
        [(ObjectId(1), write, 3), (ObjectId(1), read, 2), (ObjectId::shared(1), write, 2)]
    {
        let accesses = vec![Access { object, mode }];
        let mut plan = Plan { accesses, cost_us: 1, max_reply_bytes: 1 };
        let key = IdempotencyKey::from_text("\"a \"");
        add_key_tables(&mut plan, ClientId(1), key, Revision::CURRENT).unwrap();
        assert_eq!(plan.accesses.len(), expected_count, "{plan:?}");
    }
}

#[test]
fn reserved_key_takes_the_result_of_its_operation_only() {
    let mut server = Server::new(ObjectId(1), 1);
    server.failure = Some(Failure::IdempotencyKeyReserved);
    for _ in 0..2 {
        assert_eq!(server.call(create_key(1), b"a"), Err(Failure::IdempotencyKeyReserved));
    }
    let conflict = Failure::IdempotencyKeyConflict { sequence: Sequence(2) };
    assert_eq!(server.call(create_key(1), b"b"), Err(conflict));
    server.failure = None;
    let reply = server.call(create_key(1), b"a").unwrap();
    for failure in [None, Some(Failure::IdempotencyKeyReserved)] {
        server.failure = failure;
        let expected = Failure::Repeated { sequence: Sequence(4), reply: reply.clone() };
        assert_eq!(server.call(create_key(1), b"a"), Err(expected));
    }
}

#[test]
fn index_entry_of_a_successful_write_is_shorter_from_revision_4_and_answers_alike() {
    for (revision, expected_bytes) in [(Revision::R3, 52), (Revision::R4, 34)] {
        let (mut server, key) = (Server::new(ObjectId(1), 1), create_key(1));
        server.context.revision = revision;
        server.call(key, b"a").unwrap();
        assert_eq!(server.objects[&find_index_table(key)].len(), expected_bytes);
        server.context.revision = Revision::CURRENT;
        server.objects.retain(|object, _| !object.is_object_table_node());
        let sequence = Sequence(1);
        assert_eq!(server.call(key, b"a"), Err(Failure::IdempotencyKeyUnresolved { sequence }));
        server.service.access.object = ObjectId(2);
        assert_eq!(server.call(key, b"b"), Err(Failure::IdempotencyKeyConflict { sequence }));
    }
}

impl Server {
    /// Calls with a key that has `roles`, of a client that has the roles 3.
    fn call_with_roles(&mut self, roles: u32, payload: &[u8]) -> RequestResult {
        self.context.caller.roles = roles;
        self.context.key_use.has_fewer_roles = roles != 3 && self.context.revision == Revision::R5;
        self.call(create_key(1), payload)
    }
}

#[test]
fn repeat_shows_a_result_only_to_a_key_that_may_read_it_from_revision_5_on() {
    for (revision, payload) in [Revision::R4, Revision::R5]
        .into_iter()
        .flat_map(|it| [(it, &b"secret"[..]), (it, b"fail")])
    {
        let mut server = Server::new(ObjectId(7), 8);
        server.context.revision = revision;
        server.call_with_roles(3, payload).ok();
        let (own, other) = (server.call_with_roles(3, payload), server.call_with_roles(1, payload));
        match (revision, &own) {
            (Revision::R4, _) => assert_eq!(other, own),
            (_, Err(Failure::Repeated { sequence, .. })) => {
                assert_eq!(other, Err(Failure::IdempotencyKeyUnresolved { sequence: *sequence }))
            }
            _ => assert!(
                matches!(other, Err(Failure::Service(cause)) if cause.contains("further roles"))
            ),
        }
        assert_eq!(server.call_with_roles(3, payload), own);
    }
}

/// See journal/bugs/clients2-2-repeat-ignores-roles.md.
#[test]
#[should_panic(expected = "tests guesses with has_fewer_roles false")]
fn client_that_has_lost_a_role_cannot_test_guesses_of_its_keyed_call() {
    // The first caller is a limited key of a client that still has the role.
    for has_fewer_roles in [true, false] {
        let [right_guess, wrong_guess] = [&b"secret"[..], b"other"].map(|first_payload| {
            let mut server = Server::new(ObjectId(7), 8);
            server.call_with_roles(3, first_payload).unwrap();
            server.context.caller.roles = 1;
            server.context.key_use.has_fewer_roles = has_fewer_roles;
            server.call(create_key(1), b"secret")
        });
        assert!(
            right_guess == wrong_guess,
            "a caller tests guesses with has_fewer_roles {has_fewer_roles}"
        );
    }
}

#[test]
fn key_with_fewer_roles_occupies_an_idempotency_key_only_for_its_own_operation() {
    let get_sequence = |result| match result {
        Err(Failure::Repeated { sequence, .. }) => Ok(sequence.0),
        Err(Failure::IdempotencyKeyUnresolved { .. }) => Err("unresolved"),
        Err(Failure::IdempotencyKeyConflict { .. }) => Err("conflict"),
        result => panic!("{result:?}"),
    };
    // Two of the longer replies do not fit into one entry.
    for (reply_bytes, first) in [(8, Ok(1)), (MAX_KEYED_REPLY_BYTES as u32, Err("unresolved"))] {
        let mut server = Server::new(ObjectId(7), reply_bytes);
        server.call_with_roles(1, b"a").unwrap();
        assert_eq!(get_sequence(server.call_with_roles(3, b"a")), Ok(1));
        assert_eq!(get_sequence(server.call_with_roles(1, b"b")), Err("conflict"));
        server.call_with_roles(3, b"b").unwrap();
        for roles in [1, 3] {
            let results =
                [b"a", b"b", b"c"].map(|it| get_sequence(server.call_with_roles(roles, it)));
            assert_eq!(results, [first, Ok(4), Err("conflict")]);
        }
        assert_eq!(server.count_appended_bytes(), 2);
    }
}

#[test]
fn rejection_for_a_key_with_fewer_roles_binds_other_keys_unless_those_roles_caused_it() {
    let unknown_object = Some(Failure::UnknownObject(ObjectId(7)));
    for (payload, failure, is_binding) in [
        (&b"fail"[..], None, true),
        (b"a", unknown_object.clone(), true),
        (b"secret", unknown_object, false),
        (b"a", Some(Failure::Service("denied".into())), false),
    ] {
        let mut server = Server::new(ObjectId(7), 8);
        server.failure = failure;
        let rejection = server.call_with_roles(1, payload);
        server.failure = None;
        assert!(rejection.is_err());
        assert_eq!(server.call_with_roles(1, payload), rejection);
        let result = server.call_with_roles(3, payload);
        assert!(
            if is_binding { result == rejection } else { result.is_ok() },
            "{rejection:?}, then {result:?}"
        );
    }
}

/// A limited key is denied `secret`, and sends `payload` with that idempotency key after its client has gained the role.
fn call_after_a_role_returns(payload: &[u8], has_fewer_roles: bool) -> [RequestResult; 2] {
    let mut server = Server::new(ObjectId(7), 8);
    server.failure = Some(Failure::Service("denied".into()));
    let rejection = server.call_with_roles(1, b"secret");
    server.failure = None;
    server.context.caller.roles = 3;
    server.context.key_use.has_fewer_roles = has_fewer_roles;
    [rejection, server.call(create_key(1), payload)]
}

#[test]
fn limited_key_keeps_its_rejection_after_its_client_gains_the_role() {
    let [rejection, repeat] = call_after_a_role_returns(b"secret", true);
    assert!(rejection.is_err());
    assert_eq!(repeat, rejection);
}

#[test]
fn denial_of_a_limited_key_does_not_bind_one_with_other_roles() {
    let mut server = Server::new(ObjectId(7), 8);
    server.failure = Some(Failure::Service("denied".into()));
    server.call_with_roles(1, b"a").unwrap_err();
    server.failure = None;
    server.call_with_roles(2, b"a").unwrap();
    assert!(matches!(server.call_with_roles(3, b"a"), Err(Failure::Repeated { .. })));
    assert_eq!(server.count_appended_bytes(), 1);
}

/// See journal/bugs/clients6-2-rejection-ends-when-a-role-returns.md.
#[test]
#[should_panic(expected = "the idempotency key is used again")]
fn limited_key_keeps_its_idempotency_keys_after_any_change_of_roles() {
    let results = [(&b"secret"[..], false), (b"other", true)]
        .map(|(payload, has_fewer_roles)| call_after_a_role_returns(payload, has_fewer_roles));
    assert!(results.iter().all(|[_, later]| later.is_err()), "the idempotency key is used again");
}

#[test]
fn key_without_the_role_for_an_operation_cannot_tell_whether_it_was_the_first() {
    let unknown_object = Some(Failure::UnknownObject(ObjectId(7)));
    for (first, failure) in [(&b"secret"[..], None), (b"secret", unknown_object), (b"a", None)] {
        let mut server = Server::new(ObjectId(7), 8);
        server.failure = failure;
        server.call_with_roles(3, first).ok();
        server.failure = None;
        let sequence = Sequence(1);
        assert_eq!(
            server.call_with_roles(1, b"secret"),
            Err(Failure::IdempotencyKeyUnresolved { sequence })
        );
        assert_eq!(
            server.call_with_roles(1, b"b"),
            Err(Failure::IdempotencyKeyConflict { sequence })
        );
    }
}

#[test]
fn reservation_of_a_key_with_fewer_roles_displaces_no_later_use() {
    let mut server = Server::new(ObjectId(7), 8);
    server.failure = Some(Failure::IdempotencyKeyReserved);
    assert_eq!(server.call_with_roles(1, b"a"), Err(Failure::IdempotencyKeyReserved));
    server.failure = None;
    server.call_with_roles(3, b"b").unwrap();
    server.call_with_roles(1, b"a").unwrap();
    for (roles, payload) in [(3, b"b"), (1, b"a")] {
        assert!(matches!(server.call_with_roles(roles, payload), Err(Failure::Repeated { .. })));
    }
}

#[test]
fn rejection_from_before_revision_5_loses_its_cause_for_a_key_with_fewer_roles() {
    let mut server = Server::new(ObjectId(7), 8);
    server.context.revision = Revision::R4;
    let rejection = server.call_with_roles(3, b"fail");
    server.context.revision = Revision::R5;
    let result = server.call_with_roles(1, b"fail");
    assert!(matches!(result, Err(Failure::Service(cause)) if cause.contains("further roles")));
    assert_eq!(server.call_with_roles(3, b"fail"), rejection);
}
