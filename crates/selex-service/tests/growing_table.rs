//! Growing tables with idempotency keys give the results of two maps, whenever their nodes fill.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use selex_service::limits::IDEMPOTENCY_KEY_RETENTION;
use selex_service::*;
use selex_testing::create_config;
use selex_types::{Failure, IdempotencyKey, RequestResult, decode, encode};

const RETENTION: Duration = Duration::from_hours(10);

/// The entries, each an index of a parent and a number; the value to insert, if any; whether to fail.
type Operation = (Vec<(u8, u8)>, Option<u8>, bool);

/// Parents 0 and 1 share a table: this identifier's placement hash is 2^10, and that of 0 is 0.
const PARENTS: [ObjectId; 3] = [ObjectId(0), ObjectId(0xF1DE_83E1_9937_733D << 10), ObjectId(5)];

/// The paths of all keys share many nodes.
fn create_entry_key(entry: (u8, u8)) -> Digest {
    let mut key = Digest::of_value("entry", &entry);
    key.0[8..11].iter_mut().for_each(|byte| *byte &= 0x01);
    key
}

fn create_value(byte: u8) -> Vec<u8> {
    vec![byte; 1 + usize::from(byte) * 4]
}

/// Replies with the first byte of each entry's previous value.
struct TableService;

impl Service for TableService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let (entries, value, _): Operation = decode(payload).unwrap();
        let get_parent = |entry: &(u8, u8)| PARENTS[usize::from(entry.0)];
        let tables = entries
            .iter()
            .map(|entry| ObjectId::table(get_parent(entry), create_entry_key(*entry)));
        let mut objects: Vec<_> = tables.chain(entries.iter().map(get_parent)).collect();
        objects.dedup_by(|left, right| left == right && left.is_ordinary());
        let mode = if value.is_some() { AccessMode::Write } else { AccessMode::Read };
        let accesses = objects.into_iter().map(|object| Access { object, mode }).collect();
        Ok(Plan { accesses, cost_us: 1, max_reply_bytes: 16 })
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let (entries, value, is_failing): Operation = decode(payload).unwrap();
        let mut previous = Vec::new();
        for (key, table) in entries.into_iter().map(create_entry_key).zip(objects) {
            let now = context.running_time;
            previous.push(RetentionTable::find_value(table, key, now).map(|value| value[0]));
            if let Some(byte) = value {
                RetentionTable::insert_value(table, key, &create_value(byte), now, RETENTION)
                    .unwrap();
            }
        }
        if is_failing { Err(context.sequence.to_string()) } else { Ok(encode(&previous).into()) }
    }
}

/// Each value is stored with the last time at which it is retained.
#[derive(Default)]
struct Model {
    entries: BTreeMap<(u8, u8), (Timestamp, u8)>,
    keys: BTreeMap<(ClientId, Digest), (Timestamp, FirstUse)>,
}

type FirstUse = (Sequence, Operation, RequestResult);

impl Model {
    fn execute_operation(&mut self, context: &Context, operation: &Operation) -> RequestResult {
        let (now, (entries, value, is_failing)) = (context.running_time, operation);
        let scope = context.idempotency_key.map(|key| (context.caller.client, key));
        let first_use =
            scope.and_then(|scope| self.keys.get(&scope)).filter(|entry| now <= entry.0);
        if let Some((_, (sequence, first_operation, result))) = first_use.cloned() {
            if first_operation != *operation {
                return Err(Failure::IdempotencyKeyConflict { sequence });
            }
            return Err(Failure::Repeated { sequence, reply: result? });
        }
        let find_value =
            |entry| self.entries.get(entry).filter(|entry| now <= entry.0).map(|entry| entry.1);
        let result = match is_failing {
            true => Err(Failure::Service(context.sequence.to_string())),
            false => Ok(encode(&Vec::from_iter(entries.iter().map(find_value)))),
        };
        if let Some(byte) = value.filter(|_| result.is_ok()) {
            self.entries.extend(entries.iter().map(|&entry| (entry, (now + RETENTION, byte))));
        }
        let first_use = (context.sequence, operation.clone(), result.clone());
        self.keys.extend(scope.map(|scope| (scope, (now + IDEMPOTENCY_KEY_RETENTION, first_use))));
        result
    }
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    (
        vec((0..3u8, 0..12u8), 1..=2),
        prop::option::weighted(0.7, any::<u8>()),
        prop::bool::weighted(0.1),
    )
}

/// An index of an operation, a client, a key, whether every node is full, and the hours that pass.
fn generate_step() -> impl Strategy<Value = (usize, u32, Option<u8>, bool, u64)> {
    let hours = prop_oneof![9 => Just(0), 1 => 0..6u64];
    (0..30usize, 0..2u32, prop::option::weighted(0.7, 0..3u8), prop::bool::weighted(0.3), hours)
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn results_match_the_model(operations in vec(generate_operation(), 30), steps in vec(generate_step(), 0..300)) {
        prop_assert!(ObjectId::table(PARENTS[0], Digest::ZERO).is_table_node_of(PARENTS[1]));
        let (mut model, mut objects) = (Model::default(), BTreeMap::from(PARENTS.map(|parent| (parent, Object::default()))));
        let mut now = Timestamp(0);
        for (sequence, (index, client, key, is_full, hours)) in (1..).map(Sequence).zip(steps) {
            now = now + Duration::from_hours(hours);
            let caller = Caller { client: ClientId(client), roles: 0 };
            // Four operations share each key.
            let key = key.map(|key| Digest::of_bytes(&[key, index as u8 / 4]));
            let context = Context { idempotency_key: key, ..Context::new(sequence, now, caller) };
            let payload = encode(&operations[index]);
            let mut plan = match plan_request(&TableService, &payload) {
                Err(cause) if cause.contains("twice") => continue,
                plan => plan.unwrap(),
            };
            if let Some(key) = key {
                add_key_tables(&mut plan, caller.client, IdempotencyKey(key), context.revision).unwrap();
            }
            resolve_tables(&mut plan, |object| objects.contains_key(&object), |_| is_full);
            let get_input = |access: &Access| objects.get(&access.object).cloned().unwrap_or_default();
            let inputs: Vec<_> = plan.accesses.iter().map(get_input).collect();
            let (outcome, outputs) = run_request(&TableService, &context, &payload, &plan, &inputs);
            let early = EarlyExecution::run(&TableService, &context, &payload, &plan, &inputs).unwrap();
            match early.validate(&TableService, &context, &payload, &plan, &inputs) {
                Some(validated) => prop_assert_eq!(&validated, &(outcome.clone(), outputs.clone())),
                None => prop_assert!(operations[index].0.iter().any(|entry| model.entries.contains_key(entry))),
            }
            objects.extend(plan.iter_writes().zip(outputs));
            for (object, size_class) in plan.iter_sizes(outcome.size_classes.0.clone()) {
                prop_assert_eq!(size_class, selex_types::SizeClass::from_byte_count(objects[&object].len()));
            }
            prop_assert_eq!(outcome.result, model.execute_operation(&context, &operations[index]));
        }
    }
}

/// Replies with what `self.0` reads of a parent and its table.
struct ReadingService(fn(&mut [ObjectView]) -> usize);

impl Service for ReadingService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        let objects = [PARENTS[0], ObjectId::table(PARENTS[0], Digest::ZERO)];
        let accesses = objects.map(|object| Access { object, mode: AccessMode::Read }).into();
        Ok(Plan { accesses, cost_us: 1, max_reply_bytes: 8 })
    }

    fn execute(
        &self,
        _: &Context,
        _: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        Ok(self.0(objects).to_le_bytes().into())
    }
}

#[test]
fn early_execution_is_invalid_after_another_input_or_any_other_use_of_a_table() {
    let context = Context::new(Sequence(1), Timestamp(0), Caller { client: ClientId(1), roles: 0 });
    let is_valid = |read, parent: &'static [u8]| {
        let service = ReadingService(read);
        let (plan, mut inputs) =
            (service.plan(&[]).unwrap(), [Object::default(), Object::default()]);
        let early = EarlyExecution::run(&service, &context, &[], &plan, &inputs);
        inputs[0] = Object::from_bytes(parent.into()).unwrap();
        early.and_then(|early| early.validate(&service, &context, &[], &plan, &inputs)).is_some()
    };
    assert!(is_valid(|objects| objects[0].len(), b""));
    assert!(!is_valid(|objects| objects[0].len(), b"changed"));
    let uses: [fn(&mut [ObjectView]) -> usize; 8] = [
        |objects| objects[1].len(),
        |objects| objects[1].is_empty().into(),
        |objects| objects[1].input_digest().0[0].into(),
        |objects| objects[1].iter_pages().len(),
        |objects| RetentionTable::iter_entries(&objects[1], Timestamp(0)).count(),
        |objects| {
            objects[1].read_at(0, &mut [0]);
            0
        },
        |objects| std::mem::replace(&mut objects[1], create_table_view()).into_object().len(),
        // The plan only reads the table.
        |objects| {
            let (key, now) = (Digest::ZERO, Timestamp(0));
            RetentionTable::insert_value(&mut objects[1], key, &[], now, RETENTION).iter().count()
        },
    ];
    for (index, use_table) in uses.into_iter().enumerate() {
        assert!(!is_valid(use_table, b""), "use {index}");
    }
}

fn create_table_view() -> ObjectView {
    let object = ObjectId::table(PARENTS[0], Digest::ZERO);
    ObjectView::new(Access { object, mode: AccessMode::Write }, Object::default())
}

#[test]
#[should_panic(expected = "only RetentionTable may write")]
fn service_cannot_overwrite_a_table() {
    create_table_view().append(b"bytes");
}

#[test]
#[should_panic(expected = "for another key")]
fn table_refuses_a_key_that_the_plan_does_not_name() {
    RetentionTable::find_value(&create_table_view(), Digest([1; 32]), Timestamp(0));
}

fn compact_node(node: ObjectId, object: &Object, now: Timestamp) -> Object {
    let caller = Caller { client: ClientId(1), roles: 0 };
    let context = Context { running_time: now, ..Context::new(Sequence(1), now, caller) };
    let (plan, inputs) = (plan_compaction(node).unwrap(), [object.clone()]);
    let (outcome, mut outputs) = run_request(&TableService, &context, &[], &plan, &inputs);
    let stated_sizes = Vec::from_iter(plan.iter_sizes(outcome.size_classes.0.clone()));
    assert_eq!(stated_sizes.is_empty(), outputs[0] == *object);
    let aborted = abort_request(&TableService, &context, &[], &plan, &inputs, Failure::Aborted);
    assert_eq!(aborted.1, inputs);
    outputs.remove(0)
}

#[test]
fn compacted_node_keeps_its_unexpired_entries_and_takes_new_ones() {
    let object = ObjectId::table(PARENTS[2], Digest::ZERO).get_root_node();
    let create_view = |node| ObjectView::new(Access { object, mode: AccessMode::Write }, node);
    let create_key = |number: u32| Digest::of_value("entry", &number);
    for live_count in [0, 1, 100, 1500, 5000] {
        let (mut view, now) = (create_view(Object::default()), Timestamp(0) + RETENTION * 2);
        let insert = |view: &mut ObjectView, number: u32, now, retention| {
            RetentionTable::insert_value(view, create_key(number), &encode(&number), now, retention)
        };
        for number in 0..5000 {
            let retention = RETENTION * if number < live_count { 3 } else { 1 };
            insert(&mut view, number, Timestamp(0), retention).unwrap();
        }
        let node = view.into_object();
        let compacted = compact_node(object, &node, now);
        assert_eq!(compacted.len() <= node.len() / 2, live_count < 5000);
        assert_eq!(compact_node(object, &compacted, now), compacted);
        let mut view = create_view(compacted);
        (5000..6000).for_each(|number| insert(&mut view, number, now, RETENTION).unwrap());
        for number in 0..6000 {
            let expected = (!(live_count..5000).contains(&number)).then(|| encode(&number).into());
            assert_eq!(RetentionTable::find_value(&view, create_key(number), now), expected);
        }
    }
}

#[test]
fn space_of_expired_records_is_reused_by_records_of_other_tables() {
    // Each of 16 rounds writes 200 records to one table, after all earlier records have expired.
    let measure_state_bytes = |table_count| {
        let mut roots = BTreeMap::<ObjectId, Object>::new();
        for (round, parent) in (0..16).zip((0..table_count).map(ObjectId).cycle()) {
            let (object, now) = (
                ObjectId::table(parent, Digest::ZERO).get_root_node(),
                Timestamp(0) + RETENTION * 2 * round,
            );
            roots.iter_mut().for_each(|(&id, root)| *root = compact_node(id, root, now));
            let root = roots.remove(&object).unwrap_or_default();
            let mut view = ObjectView::new(Access { object, mode: AccessMode::Write }, root);
            for key in (0..200).map(|number| create_entry_key((0, number))) {
                RetentionTable::insert_value(&mut view, key, &[0; 100], now, RETENTION).unwrap();
            }
            roots.insert(object, view.into_object());
        }
        roots.values().map(Object::len).sum::<usize>()
    };
    let [expected, actual] = [1, 16].map(measure_state_bytes);
    assert!(
        actual < 4 * expected,
        "expired records keep their space: {actual} bytes, not {expected}"
    );
}
