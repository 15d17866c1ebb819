//! The shape of a simulated cluster, and its initial state.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use selex_protocol::Tuning;
use selex_protocol::coordinator::HistoryRetention;
use selex_types::limits::{MAX_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{
    ClientId, ClientProfile, ClientRecord, ClusterId, ControlState, Digest, ExecutionMode, Height,
    Member, Membership, Object, ObjectEntry, ObjectId, Parameters, SecretKey, Sequence, Snapshot,
    StableCheckpoint,
};

use crate::Hardware;
use crate::Predictor;

/// The last page of an object of realistic size. Writes change only that page.
pub(crate) const TAIL_BYTES: usize = 40;
/// The spread of the logarithm of realistic sizes.
const SIZE_SIGMA: f64 = 0.8;

pub const CLUSTER: ClusterId = ClusterId([1; 16]);
pub const ADMINISTRATOR: ClientId = ClientId(0);
pub const SHARED_OBJECT: ObjectId = ObjectId::shared(0);

/// What orders the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum AgreementKind {
    /// An abstract model, which is fast
    Model,
    /// The production agreement
    Simplex,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    pub max_faults: usize,
    pub execution: ExecutionMode,
    /// The revision in force at the start.
    pub revision: selex_types::Revision,
    /// Random network faults also abandon blocks that their voters have checked.
    pub abandons_blocks: bool,
    /// The clients ask for no relayed replies, like those of wire version 6.
    pub has_direct_replies: bool,
    /// The initial objects are [`SHARED_OBJECT`] and those from 0 to `object_count - 1`.
    pub object_count: u64,
    /// Gives the objects log-normal sizes, in place of mostly tiny ones. They share their pages.
    pub mean_object_bytes: Option<usize>,
    pub bucket_count: u16,
    /// Each bucket has this many standbys, or f if that is less.
    pub max_standby_count: u8,
    pub key_quota_per_weight: u32,
    pub checkpoint_interval_ms: u32,
    /// Workers per replica.
    pub worker_count: u16,
    /// Execution threads per worker.
    pub thread_count: u16,
    pub cache_bytes: u64,
    /// Messages beyond this many waiting events are lost to a paused process.
    pub queue_length: usize,
    /// The weight of each client, from [`ADMINISTRATOR`] on.
    pub client_weights: Vec<u16>,
    /// The share of the random workload that has an idempotency key.
    pub keyed_share: f64,
    pub predictor: Predictor,
    /// The most that a replica's clock is ahead.
    pub max_clock_skew_ms: u64,
    /// The longest way of an event between a coordinator's two halves.
    pub max_exchange_delay: Duration,
    /// The longest time for which a coordinator's other threads have a batch of requests. Unless it is
    /// zero, the batches of different shards and entry replicas overtake each other, and blocks too.
    pub max_verification_delay: Duration,
    pub agreement: AgreementKind,
    pub history_retention: HistoryRetention,
    pub hardware: Hardware,
    /// The replicas of each site, and its round trip to clients and to other sites.
    pub sites: Vec<(selex_types::ReplicaSet, std::time::Duration)>,
    pub tuning: Tuning,
}

impl Options {
    /// The seed is that of the environment variable `SELEX_SIM_SEED`, or else 1.
    pub fn new(max_faults: usize) -> Self {
        let parse_seed = |text: String| text.parse().expect("SELEX_SIM_SEED must be an integer");
        Self {
            seed: std::env::var("SELEX_SIM_SEED").map_or(1, parse_seed),
            max_faults,
            execution: ExecutionMode::Selective,
            revision: selex_types::Revision::NEWEST,
            abandons_blocks: false,
            has_direct_replies: false,
            object_count: 40,
            mean_object_bytes: None,
            bucket_count: 11,
            max_standby_count: u8::MAX,
            key_quota_per_weight: selex_types::Rules::default().key_quota_per_weight,
            checkpoint_interval_ms: 1000,
            worker_count: 1,
            thread_count: 2,
            cache_bytes: 1 << 20,
            queue_length: 2000,
            client_weights: vec![1; 4],
            keyed_share: 0.0,
            predictor: Predictor::Absent,
            max_clock_skew_ms: 0,
            max_exchange_delay: Duration::from_micros(200),
            max_verification_delay: Duration::ZERO,
            agreement: AgreementKind::Model,
            history_retention: HistoryRetention::default(),
            hardware: Hardware::UNLIMITED,
            sites: Vec::new(),
            // The one simulated connection stands for those of many firms.
            tuning: Tuning { max_direct_client_count: 0, ..Tuning::default() },
        }
    }

    pub fn replica_count(&self) -> usize {
        3 * self.max_faults + 1
    }
}

pub(crate) struct Genesis {
    pub checkpoint: StableCheckpoint,
    pub objects: Vec<(ObjectId, Object)>,
}

impl Genesis {
    pub fn new(options: &Options) -> Self {
        let ids = (0..options.object_count).map(ObjectId).chain([SHARED_OBJECT]);
        let objects: Vec<_> = match options.mean_object_bytes {
            Some(mean_bytes) => ids.zip(iter_sized_objects(mean_bytes)).collect(),
            None => ids.map(|id| (id, create_object(id))).collect(),
        };
        let entries = objects.iter().map(|(id, object)| ObjectEntry::new(*id, Sequence(0), object));
        let parameters = Parameters {
            execution: options.execution,
            bucket_count: options.bucket_count,
            checkpoint_interval_ms: options.checkpoint_interval_ms,
            service: Bytes::new(),
        };
        let members = (0..options.replica_count()).map(create_member).collect();
        let membership = Membership { epoch: 0, first_height: Height(1), members };
        let clients = (0..).map(ClientId).zip(&options.client_weights).map(|(client, &weight)| {
            (client, ClientRecord::new(ClientProfile { weight, ..create_profile(client) }))
        });
        let mut control = ControlState::new(parameters, membership);
        control.rules.revision = options.revision;
        control.rules.max_standby_count = options.max_standby_count;
        control.rules.key_quota_per_weight = options.key_quota_per_weight;
        let snapshot = Snapshot::create_genesis(control, Sequence(0), clients, entries);
        Self { checkpoint: StableCheckpoint::from_genesis(snapshot), objects }
    }
}

/// Every eighth object has three pages.
fn create_object(id: ObjectId) -> Object {
    let byte_count = if id.0 % 8 == 7 { 2 * PAGE_BYTES + 104 } else { 64 };
    let bytes = id.0.to_le_bytes().repeat(byte_count / 8);
    Object::from_bytes(bytes.into()).expect("the object is within the size limit")
}

/// Objects of one size are one value, so that gigabytes of them take little memory or time.
fn iter_sized_objects(mean_bytes: usize) -> impl Iterator<Item = Object> {
    let zeros = Bytes::from(vec![0; MAX_OBJECT_BYTES]);
    let (mut random, mut objects) = (SmallRng::seed_from_u64(0), BTreeMap::new());
    std::iter::repeat_with(move || {
        // The sum of twelve uniform numbers is nearly normal, with variance 1.
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        let factor = (SIZE_SIGMA * normal - SIZE_SIGMA * SIZE_SIGMA / 2.0).exp();
        let byte_count = ((factor * mean_bytes as f64) as usize).min(MAX_OBJECT_BYTES - 1);
        let byte_count = byte_count / PAGE_BYTES * PAGE_BYTES + TAIL_BYTES;
        let create = || Object::from_bytes(zeros.slice(..byte_count)).expect("the size is valid");
        objects.entry(byte_count).or_insert_with(create).clone()
    })
}

pub fn create_client_key(client: ClientId) -> SecretKey {
    SecretKey::from_seed(Digest::of_value("client key", &client).0)
}

pub fn create_profile(client: ClientId) -> ClientProfile {
    ClientProfile {
        name: format!("client{client}"),
        key: create_client_key(client).public_key(),
        roles: client.0,
        is_administrator: client == ADMINISTRATOR,
        weight: 1,
        object_quota: 4,
    }
}

pub fn create_node_key(node: usize) -> SecretKey {
    SecretKey::from_seed(Digest::of_value("node key", &node).0)
}

pub(crate) fn create_member(node: usize) -> Member {
    Member {
        key: create_node_key(node).public_key(),
        peer_address: format!("node{node}:1"),
        client_address: format!("node{node}:2"),
    }
}
