//! Measures a keyed write after one client's keys of a day, in memory. An executor whose cache lacks
//! the tables loads or fetches their bytes, and one that has their previous versions fetches the delta.
//!
//! `cargo run --release -p selex-service --example measure_keys -- KEYS OBJECTS [INDEX_NODE_KIB TABLE_NODE_KIB]`

use std::collections::HashMap;
use std::error::Error;
use std::time::{Duration, Instant};

use selex_service::limits::{KEY_INDEX_NODE_BYTES, TABLE_NODE_BYTES};
use selex_service::*;
use selex_types::{IdempotencyKey, get_encoded_length};

const REPLY_BYTES: u32 = 100;
const SAMPLE_COUNT: u32 = 10_000;

/// Only replies, so that the key is nearly all of a request's cost. The payload is an object's number.
struct ReplyService;

impl Service for ReplyService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let object = ObjectId(u64::from_le_bytes(payload.try_into().map_err(|_| "not a number")?));
        let accesses = vec![Access { object, mode: AccessMode::Write }];
        Ok(Plan { accesses, cost_us: 1, max_reply_bytes: REPLY_BYTES })
    }

    fn execute(&self, _: &Context, _: &[u8], _: &mut [ObjectView]) -> Result<Vec<u8>, String> {
        Ok(vec![1; REPLY_BYTES as usize])
    }
}

#[derive(Default)]
struct Totals {
    time: Duration,
    written_index_bytes: usize,
    read_index_bytes: usize,
    table_bytes: usize,
    delta_bytes: usize,
}

struct State {
    objects: HashMap<ObjectId, Object>,
    object_count: u64,
    /// The sizes from which the nodes of an object's table and of the key index are full.
    full_bytes: [usize; 2],
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = std::env::args().skip(1).map(|text| text.parse::<usize>());
    let (key_count, object_count, full_bytes) = match numbers.collect::<Result<Vec<_>, _>>()?[..] {
        [keys, objects @ (1..)] => (keys, objects, [TABLE_NODE_BYTES, KEY_INDEX_NODE_BYTES]),
        [keys, objects @ (1..), index, table] => (keys, objects, [table << 10, index << 10]),
        _ => return Err("pass KEYS OBJECTS [INDEX_NODE_KIB TABLE_NODE_KIB]".into()),
    };
    let mut state =
        State { objects: HashMap::new(), object_count: object_count as u64, full_bytes };
    (0..key_count as u64).try_for_each(|number| state.call_with_key(number, None))?;
    let mut totals = Totals::default();
    for number in (key_count as u64..).take(SAMPLE_COUNT as usize) {
        state.call_with_key(number, Some(&mut totals))?;
    }
    let Totals { time, written_index_bytes, read_index_bytes, table_bytes, delta_bytes } = totals;
    let [written, read, table, delta] =
        [written_index_bytes, read_index_bytes, table_bytes, delta_bytes]
            .map(|byte_count| byte_count as f64 / 1e3 / f64::from(SAMPLE_COUNT));
    println!(
        "{} nodes. Per write: {:.1?}; KB: written index node {written:.1}, its ancestors {read:.1}, \
         object's table {table:.1}, deltas {delta:.2}",
        state.objects.len() - object_count,
        time / SAMPLE_COUNT,
    );
    Ok(())
}

impl State {
    fn call_with_key(
        &mut self,
        number: u64,
        totals: Option<&mut Totals>,
    ) -> Result<(), Box<dyn Error>> {
        let (start, caller) = (Instant::now(), Caller { client: ClientId(1), roles: 0 });
        let key = Digest::of_bytes(&number.to_le_bytes());
        let payload = (number % self.object_count).to_le_bytes();
        let context = Context {
            idempotency_key: Some(key),
            ..Context::new(Sequence(number), Timestamp(0), caller)
        };
        let mut plan = plan_request(&ReplyService, &payload)?;
        add_key_tables(&mut plan, caller.client, IdempotencyKey(key), context.revision)?;
        let objects = &mut self.objects;
        let is_full = |node: ObjectId| {
            let full_bytes = self.full_bytes[usize::from(node.is_key_index_node())];
            objects.get(&node).is_some_and(|node| node.len() >= full_bytes)
        };
        resolve_tables(&mut plan, |object| objects.contains_key(&object), is_full);
        let inputs = plan.accesses.iter().map(|access| objects.get(&access.object).cloned());
        let inputs: Vec<Object> = inputs.map(Option::unwrap_or_default).collect();
        let (outcome, outputs) = run_request(&ReplyService, &context, &payload, &plan, &inputs);
        outcome.result?;
        if let Some(totals) = totals {
            totals.time += start.elapsed();
            let mut outputs = outputs.iter();
            for (access, input) in plan.accesses.iter().zip(&inputs) {
                *match (access.object.is_key_index_node(), access.is_write()) {
                    (true, true) => &mut totals.written_index_bytes,
                    (true, false) => &mut totals.read_index_bytes,
                    (false, _) => &mut totals.table_bytes,
                } += input.len();
                if let Some(output) = access.is_write().then(|| outputs.next()).flatten() {
                    let delta = output.compute_delta(&input.list_base_pages(true));
                    totals.delta_bytes += get_encoded_length(&delta);
                }
            }
        }
        objects.extend(plan.iter_writes().zip(outputs));
        Ok(())
    }
}
