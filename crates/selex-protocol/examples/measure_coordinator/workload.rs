//! The initial state and the requests, which resemble those of `workloads/many_firms.toml`.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use selex_service::{Context, ObjectView, Service};
use selex_types::*;

pub const CLUSTER: ClusterId = ClusterId([1; 16]);
const OBJECT_COUNT: u64 = 2_000_000;
pub const CLIENT_COUNT: u32 = 3000;
const SHARED_OBJECT: ObjectId = ObjectId::shared(0);
const ZIPF_EXPONENT: f64 = 0.7;
const REPLY_BYTES: usize = 50;
/// A client acknowledges a request after this many later requests of all clients.
const ACKNOWLEDGEMENT_DISTANCE: usize = 4000;

/// A service whose payloads are encoded plans.
pub struct PlanService;

impl Service for PlanService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        decode(payload).map_err(|error| error.to_string())
    }

    fn authorize(&self, _: Caller, payload: &[u8]) -> Result<(), String> {
        self.plan(payload).map(drop)
    }

    fn execute(&self, _: &Context, _: &[u8], _: &mut [ObjectView]) -> Result<Vec<u8>, String> {
        Err("the benchmark has no workers".into())
    }
}

pub fn create_outcome(task: &Task) -> Outcome {
    let byte = task.sequence.0 as u8;
    let write_digests = task.plan.iter_writes().map(|_| Digest([byte; 32])).collect();
    let size_classes =
        SizeClasses(task.plan.iter_ordinary_objects().map(|_| SizeClass::UNKNOWN).collect());
    Outcome { result: Ok(vec![byte; REPLY_BYTES].into()), write_digests, size_classes }
}

pub fn create_key(domain: &str, index: u32) -> SecretKey {
    SecretKey::from_seed(Digest::of_value(domain, &index).0)
}

pub fn create_genesis(replica_count: usize) -> StableCheckpoint {
    let members = (0..replica_count as u32).map(|index| Member {
        key: create_key("replica", index).public_key(),
        peer_address: String::new(),
        client_address: String::new(),
    });
    let membership = Membership { epoch: 0, first_height: Height(1), members: members.collect() };
    let parameters = Parameters::new(ExecutionMode::Selective, OBJECT_COUNT, Bytes::new());
    let clients = (0..CLIENT_COUNT).map(|index| {
        let profile = ClientProfile {
            name: format!("client{index}"),
            key: create_key("client", index).public_key(),
            roles: 0,
            is_administrator: false,
            weight: 1,
            object_quota: 0,
        };
        (ClientId(index), ClientRecord::new(profile))
    });
    let objects = (0..OBJECT_COUNT).map(ObjectId).chain([SHARED_OBJECT]);
    let entries = objects.map(|object| ObjectEntry::from_digest(object, Sequence(0), Digest::ZERO));
    let control = ControlState::new(parameters, membership);
    StableCheckpoint::from_genesis(Snapshot::create_genesis(control, Sequence(0), clients, entries))
}

pub fn create_requests(request_count: usize) -> Vec<Request> {
    let keys: Vec<_> = (0..CLIENT_COUNT).map(|index| create_key("client", index)).collect();
    let mut random = StdRng::seed_from_u64(1);
    let (mut sent_counts, mut acknowledged_counts) = (vec![0; keys.len()], vec![0; keys.len()]);
    let mut unacknowledged = VecDeque::new();
    let deadline = crate::get_time(0).block + std::time::Duration::from_secs(10);
    let create_body = |_| {
        let plan = draw_plan(&mut random);
        let client = (plan.accesses[0].object.0 % u64::from(CLIENT_COUNT)) as usize;
        unacknowledged.push_back(client);
        if unacknowledged.len() > ACKNOWLEDGEMENT_DISTANCE {
            unacknowledged.pop_front().inspect(|&client| acknowledged_counts[client] += 1);
        }
        let number = RequestNumber(sent_counts[client]);
        sent_counts[client] += 1;
        let idempotency_key =
            (plan.iter_writes().next()).map(|_| IdempotencyKey::from_text(&number.0.to_string()));
        let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
        RequestBody {
            id: RequestId { client: ClientId(client as u32), session: SessionId(1), number },
            key: keys[client].public_key(),
            acknowledged: RequestNumber(acknowledged_counts[client]),
            terms: Some(RequestTerms::new(deadline, options)),
            command: Command::Service(encode(&plan)),
        }
    };
    let bodies: Vec<_> = (0..request_count).map(create_body).collect();
    let sign_body = |body: RequestBody| keys[body.id.client.0 as usize].sign(CLUSTER, body);
    bodies.into_par_iter().map(sign_body).collect()
}

fn draw_plan(random: &mut StdRng) -> Plan {
    let (mode, object_count) = match random.random_range(0..100) {
        0..52 => (AccessMode::Read, 1),
        52..85 => (AccessMode::Write, 1),
        85..97 => (AccessMode::Write, 2),
        _ => (AccessMode::Read, 3),
    };
    let mut accesses: Vec<Access> = Vec::new();
    while accesses.len() < object_count {
        let rank = random.random::<f64>().powf(1.0 / (1.0 - ZIPF_EXPONENT)) * OBJECT_COUNT as f64;
        // The multiplier is prime, so it permutes the objects.
        let access = Access { object: ObjectId(rank as u64 * 1_000_003 % OBJECT_COUNT), mode };
        if !accesses.contains(&access) {
            accesses.push(access);
        }
    }
    if mode == AccessMode::Write {
        let key = Digest(random.random());
        let tables = accesses
            .iter()
            .map(|access| Access { object: ObjectId::table(access.object, key), mode });
        accesses.extend(tables.collect::<Vec<_>>());
    }
    accesses.extend(
        [SHARED_OBJECT, ObjectId::dataset("data")]
            .map(|object| Access { object, mode: AccessMode::Read }),
    );
    Plan { accesses, cost_us: random.random_range(50..150), max_reply_bytes: 128 }
}
