//! What a test of one component needs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selex_types::{
    Access, AccessMode, ClientId, ClusterId, Command, ControlState, ExecutionMode, Height,
    LocalTime, LogicVersion, Member, Membership, Now, ObjectId, Parameters, Plan, PublicKey,
    ReplicaId, Request, RequestBody, RequestId, RequestNumber, SecretKey, Sequence, SessionId,
    Signature, Snapshot, Timestamp, WorkerId, WorkerInfo,
};

use super::{Context, CoordinatorConfig, PlannedRequest, TrackedState};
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
        nonce_seed: 0,
    };
    let control = ControlState::new(config.parameters.clone(), config.membership.clone());
    let genesis = Arc::new(Snapshot::create_genesis(control, Sequence(0), [], []));
    let now = Now { local: LocalTime(1 << 50), block: Timestamp(1 << 50) };
    let mut context = Context::new(config, LogicVersion::INITIAL, TrackedState::new(genesis), now);
    for id in (0..worker_count).map(WorkerId) {
        let key = create_key(0).public_key();
        context.workers.insert(WorkerInfo {
            id,
            key,
            address: String::new(),
            thread_count: 2,
            proof: Signature([0; 64]),
            max_logic_version: selex_types::LogicVersion::INITIAL,
            is_draining: false,
        });
    }
    context.workers.assign_buckets(context.config.replica, &context.state.placement);
    for replica in context.quorums.all().iter() {
        context.peers.set_workers(replica, context.workers.list_infos());
    }
    context
}

/// Returns an unsigned request that writes `object` and costs 20 ms.
pub(super) fn create_planned_request(
    client: ClientId,
    number: RequestNumber,
    object: ObjectId,
) -> PlannedRequest {
    let body = RequestBody {
        id: RequestId { client, session: SessionId(0), number },
        key: PublicKey([0; 32]),
        acknowledged: RequestNumber(0),
        terms: None,
        command: Command::Service(Bytes::new()),
    };
    let request = Request { body, signature: Signature([0; 64]) };
    let accesses = vec![Access { object, mode: AccessMode::Write }];
    PlannedRequest {
        digest: request.compute_digest(),
        encoding: selex_types::encode(&request),
        request,
        declared_plan: None,
        is_shared_write: object.is_shared(),
        authorized_roles: None,
        plan: Plan { accesses, cost_us: 20_000, max_reply_bytes: 0 },
        byte_count: 0,
        rejection: None,
        resolved_payload: None,
        key_use: Default::default(),
        full_node: None,
        received_at: None,
        call_progress: Default::default(),
        route: None,
        estimated_input_bytes: 0,
        stored_inputs: Default::default(),
        required_logic_version: LogicVersion::INITIAL,
        required_revision: selex_types::Revision::CURRENT,
    }
}
