//! What a test of one component needs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selex_types::{
    ClusterId, ControlState, ExecutionMode, Height, LocalTime, LogicVersion, Member, Membership,
    Now, Parameters, ReplicaId, SecretKey, Sequence, Snapshot, Timestamp, WorkerId, WorkerInfo,
};

use super::{Context, CoordinatorConfig, ReplicatedState};
use crate::Tuning;

pub(super) const MILLISECOND: Duration = Duration::from_millis(1);

/// Returns the context of replica 0 of ten, each of which has `worker_count` workers of 2 threads.
pub(super) fn create_context(worker_count: u16) -> Context {
    let create_key = |index: u8| SecretKey::from_seed([index; 32]);
    let create_member = |index| Member {
        key: create_key(index).public_key(),
        peer_address: String::new(),
        client_address: String::new(),
    };
    let members = (0..10).map(create_member).collect();
    let config = CoordinatorConfig {
        cluster: ClusterId([0; 16]),
        replica: ReplicaId(0),
        key: create_key(0),
        parameters: Parameters::new(ExecutionMode::Selective, 0, Bytes::new()),
        membership: Membership { epoch: 0, first_height: Height(1), members },
        expected_workers: (0..worker_count).map(WorkerId).collect(),
        history_retention: Default::default(),
        tuning: Tuning::default(),
    };
    let control = ControlState::new(config.parameters.clone(), config.membership.clone());
    let genesis = Arc::new(Snapshot::create_genesis(control, Sequence(0), [], []));
    let now = Now { local: LocalTime(1 << 50), block: Timestamp(1 << 50) };
    let mut context =
        Context::new(config, LogicVersion::INITIAL, ReplicatedState::decode(genesis).unwrap(), now);
    for id in (0..worker_count).map(WorkerId) {
        let key = create_key(0).public_key();
        context.workers.insert(WorkerInfo {
            id,
            key,
            address: String::new(),
            thread_count: 2,
            proof: selex_types::Signature([0; 64]),
        });
    }
    context.workers.assign_buckets(&context.state.placement);
    for replica in context.quorums.all().iter() {
        context.peers.set_workers(replica, context.workers.list_infos());
    }
    context
}
