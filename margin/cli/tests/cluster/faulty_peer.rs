//! The test takes the place of replica 3, with its key.

use selex_config::ProcessId;
use selex_transport::{Endpoint, Limits, Mesh, Priority};
use selex_types::limits::MAX_PEER_MESSAGE_BYTES;
use selex_types::{PeerMessage, ReplicaId, ReplicaSet, decode, encode};

use crate::common::deposits::Deposits;
use crate::common::{Workspace, wait_until};

const FAULTY_REPLICA: ReplicaId = ReplicaId(3);
const COORDINATOR_TAG: u8 = 1;

#[test]
fn foreign_workers_and_malformed_frames_are_rejected_and_counted() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let start_replica = |replica| workspace.start_process(&format!("replica --replica {replica}"));
    let _processes = [0, 1, 2].map(start_replica);
    let directory = workspace.get_directory();
    let cluster = directory.load_cluster().unwrap();
    let key = directory.load_process_key(ProcessId::coordinator(FAULTY_REPLICA)).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let (endpoint, limits) =
        (Endpoint::new(cluster.id, Some(&key)), Limits::new(MAX_PEER_MESSAGE_BYTES, 1 << 20));
    let (mesh, mut receiver) = Mesh::new(&endpoint, FAULTY_REPLICA, &cluster.membership, limits);
    let echo_mesh = mesh.clone();
    // Announces each correct replica's workers as its own, with their keys, addresses and proofs.
    runtime.spawn(async move {
        loop {
            if let Ok((COORDINATOR_TAG, PeerMessage::Announcement { membership, workers })) =
                decode(&receiver.receive().await.1)
            {
                let frame =
                    encode(&(COORDINATOR_TAG, PeerMessage::Announcement { membership, workers }));
                echo_mesh.send(ReplicaSet::all(3), &frame, Priority::Immediate);
            }
        }
    });
    let has_error = |kind: &str| workspace.get_status().to_string().contains(kind);
    wait_until("a rejected announcement", || has_error("foreign_worker"));
    wait_until("a rejected frame", || {
        mesh.send(
            ReplicaSet::all(3),
            &[COORDINATOR_TAG, 0xff].as_slice().into(),
            Priority::Immediate,
        );
        has_error("malformed")
    });
    Deposits::start(&workspace).finish();
}
