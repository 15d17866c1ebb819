//! A request has one effect per idempotency key.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_service::limits::{IDEMPOTENCY_KEY_RETENTION, MAX_KEYED_REPLY_BYTES, PAGE_BYTES};
use selex_service::*;
use selex_types::{Failure, RequestResult};

/// Appends the payload to one object and returns the new length, but fails for the payload `fail`.
struct AppendService {
    access: Access,
    max_reply_bytes: u32,
}

impl Service for AppendService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        Ok(Plan { accesses: vec![self.access], cost_us: 1, max_reply_bytes: self.max_reply_bytes })
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let [object] = objects else { panic!("the service sees the key table") };
        object.append(payload);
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
        }
    }

    fn call(&mut self, key: Digest, payload: &[u8]) -> RequestResult {
        self.context.sequence = self.context.sequence.next();
        self.context.idempotency_key = Some(key);
        let mut plan = plan_request(&self.service, payload).unwrap();
        add_key_table(&mut plan, self.context.caller.client, key).unwrap();
        let get_input =
            |access: &Access| self.objects.get(&access.object).cloned().unwrap_or_default();
        let inputs: Vec<_> = plan.accesses.iter().map(get_input).collect();
        let (outcome, outputs) = run_request(&self.service, &self.context, payload, &plan, &inputs);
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
fn key_past_the_quota_is_refused_without_an_effect() {
    let mut server = Server::new(ObjectId(1), MAX_KEYED_REPLY_BYTES as u32);
    let count = (0..).take_while(|&number| server.call(create_key(number), b"a").is_ok()).count();
    let result = server.call(create_key(count as u32), b"a");
    assert_eq!(result, Err(Failure::IdempotencyKeyQuotaExceeded));
    assert!(matches!(server.call(create_key(0), b"a"), Err(Failure::Repeated { .. })));
    assert_eq!(server.count_appended_bytes(), count);
}

#[test]
fn failed_shared_writes_take_less_than_a_page() {
    let mut server = Server::new(ObjectId::shared(1), 1);
    (0..1000).for_each(|number| assert!(server.call(create_key(number), b"fail").is_err()));
    assert!(server.objects.values().map(Object::len).sum::<usize>() < PAGE_BYTES);
}

#[test]
fn large_reply_is_refused_for_a_write_and_not_retained_for_a_read() {
    for (mode, expected_count) in [(AccessMode::Write, None), (AccessMode::Read, Some(1))] {
        let accesses = vec![Access { object: ObjectId(1), mode }];
        let mut plan = Plan { accesses, cost_us: 1, max_reply_bytes: 4096 };
        let result = add_key_table(&mut plan, ClientId(1), create_key(1));
        assert_eq!(result.ok().map(|()| plan.accesses.len()), expected_count);
    }
}
