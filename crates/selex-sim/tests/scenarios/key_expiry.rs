//! Idempotency keys over three days of running time, which is too long for a simulated cluster. The
//! requests go through the replicas' code for the order's decisions and for the execution.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use selex_protocol::coordinator::RecordReplayer;
use selex_service::{Context, ObjectView, Service, add_key_tables, run_request};
use selex_sim::{Cluster, Options};
use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
use selex_types::{
    Access, AccessMode, Caller, Command, ControlState, Failure, HistoryRecord, IdempotencyKey,
    Object, ObjectEntry, ObjectId, Outcome, Plan, Request, RequestOptions, RequestResult,
    RequestTerms, Revision, Sequence, Snapshot, Timestamp, decode, encode,
};

use crate::{CLIENT, OBJECT};

const MINUTE: Duration = Duration::from_mins(1);

/// Its payload is one [`Access`], and its reply is the request's sequence number.
struct SequenceService;

impl Service for SequenceService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let access = decode(payload).map_err(|error| error.to_string())?;
        Ok(Plan { accesses: vec![access], cost_us: 1, max_reply_bytes: 8 })
    }

    fn execute(
        &self,
        context: &Context,
        _: &[u8],
        _: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        Ok(encode(&context.sequence).into())
    }
}

struct Replica {
    replayer: RecordReplayer,
    control: ControlState,
    objects: BTreeMap<ObjectId, (Sequence, Object)>,
    request: Request,
    caller: Caller,
    /// How many requests did not read the root of their key index.
    skip_count: usize,
}

impl Replica {
    fn new() -> Self {
        let options = Options { client_weights: vec![1024; 2], ..Options::new(1) };
        let mut cluster = Cluster::start(options);
        let snapshot = Arc::new(cluster.get_stable_snapshot().clone());
        let objects = snapshot.iter_objects().map(|entry| (entry.object, Default::default()));
        let replayer = RecordReplayer::new(snapshot.clone()).unwrap();
        let (_, client) = replayer.iter_clients().find(|&(id, _)| id == CLIENT).unwrap();
        Self {
            caller: Caller { client: CLIENT, roles: client.profile.roles },
            replayer,
            control: snapshot.control().clone(),
            objects: objects.collect(),
            request: cluster.create_request(CLIENT, Command::Barrier),
            skip_count: 0,
        }
    }

    /// Continues from a genesis with the encoded rules and the objects' versions, as a restore does.
    fn restore_state(&mut self) {
        self.control.rules = self.replayer.get_rules().clone();
        let control = self.control.clone();
        let clients = self.replayer.iter_clients().map(|(id, record)| (id, record.clone()));
        let entries = (self.objects.iter())
            .map(|(&id, (version, object))| ObjectEntry::new(id, *version, object));
        let snapshot =
            Snapshot::create_genesis(control, self.replayer.get_sequence(), clients, entries);
        let manifest = decode(&encode(snapshot.manifest())).unwrap();
        let snapshot = Snapshot::from_parts(manifest, snapshot.partitions().to_vec()).unwrap();
        self.replayer = RecordReplayer::new(Arc::new(snapshot)).unwrap();
    }

    /// With `adds_child`, the block declares the last node on the path of `key` full.
    fn call_with_key(
        &mut self,
        running_time: Timestamp,
        key: IdempotencyKey,
        access: Access,
        adds_child: bool,
    ) -> RequestResult {
        let mut index_plan = Plan { accesses: Vec::new(), cost_us: 1, max_reply_bytes: 1 };
        add_key_tables(&mut index_plan, CLIENT, key, Revision::CURRENT).unwrap();
        let index = index_plan.accesses[0].object;
        let last_node = index.iter_table_path().rfind(|node| self.objects.contains_key(node));
        let mut request = self.request.clone();
        let options = RequestOptions { idempotency_key: Some(key), ..Default::default() };
        request.body.terms = Some(RequestTerms::new(Timestamp(0), options));
        request.body.command = Command::Service(encode(&access));
        let sequence = self.replayer.get_sequence().next();
        let record = HistoryRecord {
            sequence,
            time: running_time,
            caller: self.caller,
            request,
            outcome: Outcome::from_result(Ok(Default::default())),
            running_time,
            full_node: last_node.filter(|_| adds_child),
            activated_revision: Some(Revision::NEWEST as u8),
            salt: Some([0; 16]),
        };
        let task = self.replayer.apply_record(&SequenceService, &record).unwrap().unwrap();
        assert_eq!(task.rejection, None);
        let ids = || task.plan.accesses.iter().map(|access| access.object);
        self.skip_count += usize::from(ids().all(|id| id != index.get_root_node()));
        let inputs = Vec::from_iter(ids().map(|id| self.objects.entry(id).or_default().1.clone()));
        let (outcome, outputs) =
            run_request(&SequenceService, &task.context, &task.payload, &task.plan, &inputs);
        let versions = outputs.into_iter().map(|object| (sequence, object));
        self.objects.extend(task.plan.iter_writes().zip(versions));
        outcome.result
    }
}

#[test]
fn key_has_one_outcome_for_its_whole_retention_while_expired_index_nodes_are_skipped() {
    let (mut replica, mut random) = (Replica::new(), StdRng::seed_from_u64(1));
    let start = replica.replayer.get_rules().running_time;
    // Each step is a time, the number of a key, and whether the key has expired by then.
    let mut steps = Vec::new();
    for number in 0..3 * 24 * 60 {
        let first_time = start + MINUTE * number + random.random_range(Duration::ZERO..MINUTE);
        let ages = [
            Duration::ZERO,
            Duration::ZERO,
            random.random_range(Duration::ZERO..IDEMPOTENCY_KEY_RETENTION),
            IDEMPOTENCY_KEY_RETENTION - Duration::from_micros(1),
        ];
        steps.extend(ages.map(|age| (first_time + age, number, false)));
        steps.push((first_time + IDEMPOTENCY_KEY_RETENTION + MINUTE, number, true));
    }
    steps.sort();
    let mut first_uses = BTreeMap::new();
    for (time, number, has_expired) in steps {
        if random.random_ratio(1, 1000) {
            replica.restore_state();
        }
        let key = IdempotencyKey::from_text(&number.to_string());
        // The result of a read is in the key index. A write has only a short entry there.
        let mode = if number % 2 == 0 { AccessMode::Read } else { AccessMode::Write };
        let access = Access { object: OBJECT, mode };
        let result = replica.call_with_key(time, key, access, random.random_bool(0.5));
        let Some(&sequence) = first_uses.get(&number).filter(|_| !has_expired) else {
            let sequence = replica.replayer.get_sequence();
            assert_eq!(result, Ok(encode(&sequence)), "key {number} at {time:?}");
            first_uses.insert(number, sequence);
            continue;
        };
        let repeated = Failure::Repeated { sequence, reply: encode(&sequence) };
        assert_eq!(result, Err(repeated), "key {number} at {time:?}");
        let other_access = Access { object: ObjectId(8), mode };
        let result = replica.call_with_key(time, key, other_access, random.random_bool(0.5));
        let conflict = Failure::IdempotencyKeyConflict { sequence };
        assert_eq!(result, Err(conflict), "key {number} at {time:?}");
    }
    assert!(replica.skip_count > 1000, "skip_count is {}", replica.skip_count);
}
