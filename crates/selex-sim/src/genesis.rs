//! The shape of a simulated cluster, and its initial state.

use bytes::Bytes;
use selex_types::limits::PAGE_BYTES;
use selex_types::{
    ClientId, ClientProfile, ClientRecord, ClusterId, ControlState, Digest, ExecutionMode, Height,
    Member, Membership, Object, ObjectEntry, ObjectId, Parameters, SecretKey, Sequence, Snapshot,
    StableCheckpoint,
};

pub(crate) const CLUSTER: ClusterId = ClusterId([1; 16]);
pub const ADMINISTRATOR: ClientId = ClientId(0);
pub const SHARED_OBJECT: ObjectId = ObjectId::shared(0);

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    pub max_faults: usize,
    pub execution: ExecutionMode,
    /// The initial objects are [`SHARED_OBJECT`] and those from 0 to `object_count - 1`.
    pub object_count: u64,
    pub bucket_count: u16,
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
    /// The most that a replica's clock is ahead.
    pub max_clock_skew_ms: u64,
}

impl Options {
    pub fn new(max_faults: usize) -> Self {
        Self {
            seed: 1,
            max_faults,
            execution: ExecutionMode::Selective,
            object_count: 40,
            bucket_count: 11,
            checkpoint_interval_ms: 1000,
            worker_count: 1,
            thread_count: 2,
            cache_bytes: 1 << 20,
            queue_length: 2000,
            client_weights: vec![1; 4],
            max_clock_skew_ms: 0,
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
        let objects: Vec<_> = ids.map(|id| (id, create_object(id))).collect();
        let entries = objects.iter().map(|(id, object)| ObjectEntry {
            object: *id,
            version: Sequence(0),
            digest: object.digest(),
        });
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
        let control = ControlState::new(parameters, membership);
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

pub(crate) fn create_node_key(node: usize) -> SecretKey {
    SecretKey::from_seed(Digest::of_value("node key", &node).0)
}

pub(crate) fn create_member(node: usize) -> Member {
    Member {
        key: create_node_key(node).public_key(),
        peer_address: format!("node{node}:1"),
        client_address: format!("node{node}:2"),
    }
}
