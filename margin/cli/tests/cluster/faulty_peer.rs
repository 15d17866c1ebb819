//! The test takes the place of replica 3, with its key.

use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_config::ProcessId;
use selex_replica::BatchEncoder;
use selex_transport::{Endpoint, Limits, Mesh, MeshReceiver, Priority};
use selex_types::limits::{MAX_PEER_MESSAGE_BYTES, SESSION_ID_OFFSET};
use selex_types::{
    ADMINISTRATOR_NAME, AddressProof, Command, Digest, ForwardedRequest, PeerMessage, ReplicaId,
    ReplicaSet, RequestBatch, RequestBody, RequestId, RequestNumber, RequestTerms, SessionId,
    Timestamp, WallTime, decode, encode,
};
use tokio::runtime::Runtime;

use crate::common::deposits::Deposits;
use crate::common::{ChildGuard, Workspace, wait_until};

const FAULTY_REPLICA: ReplicaId = ReplicaId(3);
const COORDINATOR_TAG: u8 = 1;
const BATCH_TAG: u8 = 2;
const BATCH_RESET_TAG: u8 = 3;

/// Starts the other replicas, and connects to them on `runtime`.
fn start_peers(workspace: &Workspace, runtime: &Runtime) -> ([ChildGuard; 3], Mesh, MeshReceiver) {
    let start_replica = |replica| workspace.start_process(&format!("replica --replica {replica}"));
    let directory = workspace.get_directory();
    let cluster = directory.load_cluster().unwrap();
    let key = directory.load_process_key(ProcessId::coordinator(FAULTY_REPLICA)).unwrap();
    let _context = runtime.enter();
    let (endpoint, limits) =
        (Endpoint::new(cluster.id, Some(&key)), Limits::new(MAX_PEER_MESSAGE_BYTES, 1 << 20));
    let (mesh, receiver) = Mesh::new(&endpoint, FAULTY_REPLICA, &cluster.membership, limits);
    ([0, 1, 2].map(start_replica), mesh, receiver)
}

/// Returns a batch of the administrator's barriers with `numbers`, which expire in 5 s.
fn create_batch(workspace: &Workspace, numbers: std::ops::Range<u64>) -> Vec<ForwardedRequest> {
    let directory = workspace.get_directory();
    let cluster = directory.load_cluster().unwrap();
    let administrator = directory.load_client_key(ADMINISTRATOR_NAME).unwrap();
    let quorums = cluster.membership.quorums();
    let proof = AddressProof::new(Digest::ZERO, quorums, FAULTY_REPLICA);
    let reply_address = proof.verify_address(quorums, FAULTY_REPLICA).unwrap();
    let deadline = Timestamp(WallTime::now().0) + Duration::from_secs(5);
    let create_request = |number| {
        let (session, number) = (SessionId(SESSION_ID_OFFSET), RequestNumber(number));
        let body = RequestBody {
            id: RequestId { client: administrator.client, session, number },
            key: administrator.key.public_key(),
            acknowledged: RequestNumber(0),
            terms: Some(RequestTerms::new(deadline, Default::default())),
            command: Command::Barrier,
        };
        let request = administrator.key.sign(cluster.id, body);
        ForwardedRequest { reply_address, call_progress: Default::default(), request }
    };
    numbers.map(create_request).collect()
}

fn encode_batch(encoder: &mut BatchEncoder, requests: &[ForwardedRequest]) -> Bytes {
    let mut frame = vec![BATCH_TAG];
    encoder.encode_batch(&RequestBatch::new(FAULTY_REPLICA, encode(requests)), &mut frame);
    frame.into()
}

/// Returns a frame that depends on no earlier one.
fn encode_first_batch(requests: &[ForwardedRequest]) -> Bytes {
    encode_batch(&mut BatchEncoder::default(), requests)
}

fn send_frame(mesh: &Mesh, frame: &Bytes) {
    mesh.send(ReplicaSet::all(3), frame, Priority::Immediate);
}

/// Forwards the barrier with `number` until a checkpoint covers it. No other client may be active.
fn order_barrier(workspace: &Workspace, mesh: &Mesh, number: u64) {
    wait_until("a forwarded request's checkpoint", || {
        send_frame(mesh, &encode_first_batch(&create_batch(workspace, number..number + 1)));
        let sequence = workspace.get_status()["replicas"][0]["status"]["stable_sequence"].as_u64();
        sequence > Some(number)
    });
}

#[test]
fn entry_replica_is_ignored_for_10_s_after_a_wrong_signature_or_a_malformed_batch() {
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let (_processes, mesh, mut receiver) = start_peers(&workspace, &runtime);
    runtime.spawn(async move {
        loop {
            receiver.receive().await;
        }
    });
    order_barrier(&workspace, &mesh, 0);
    let mut forged = create_batch(&workspace, 100..101);
    forged[0].request.signature.0[40] ^= 1;
    let log_path = workspace.get_path("cluster/unsupervised/process.log");
    let count_bans = || {
        std::fs::read_to_string(&log_path).unwrap().matches("ignoring a replica's batches").count()
    };
    assert_eq!(count_bans(), 0);
    for (number, frame) in [(1, encode_first_batch(&forged)), (2, encode(&(BATCH_TAG, 1u32)))] {
        let (started_at, earlier_count) = (Instant::now(), count_bans());
        wait_until("a ban by each replica", || {
            send_frame(&mesh, &frame);
            count_bans() >= earlier_count + 3
        });
        order_barrier(&workspace, &mesh, number);
        assert!(started_at.elapsed() >= Duration::from_secs(10), "{:?}", started_at.elapsed());
    }
}

#[test]
fn clients_are_served_while_an_entry_replica_floods_the_others_with_one_batch() {
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let (_processes, mesh, mut receiver) = start_peers(&workspace, &runtime);
    runtime.spawn(async move {
        loop {
            receiver.receive().await;
        }
    });
    order_barrier(&workspace, &mesh, 0);
    let frame = encode_first_batch(&create_batch(&workspace, 1..400));
    runtime.spawn(async move {
        loop {
            send_frame(&mesh, &frame);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    deposits.finish();
}

#[test]
fn replicas_request_and_perform_a_reset_of_the_compression_after_a_lost_batch() {
    /// The index of `is_reset`, after the tag and the frame's number.
    const RESET_FLAG_INDEX: usize = 5;
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let (_processes, mesh, mut receiver) = start_peers(&workspace, &runtime);
    let (frame_sender, frames) = std::sync::mpsc::channel();
    runtime.spawn(async move { while frame_sender.send(receiver.receive().await.1).is_ok() {} });
    let mut encoder = BatchEncoder::default();
    let [_lost, next] =
        [0..1, 1..2].map(|numbers| encode_batch(&mut encoder, &create_batch(&workspace, numbers)));
    wait_until("a request for a reset", || {
        send_frame(&mesh, &next);
        frames.try_iter().any(|frame| *frame == [BATCH_RESET_TAG])
    });
    let deposits = Deposits::start(&workspace);
    // Without requests, each replica would reset its table only for each of its three connections.
    let mut reset_count = 0;
    wait_until("20 resets", || {
        send_frame(&mesh, &[BATCH_RESET_TAG].as_slice().into());
        let batches = frames.try_iter().filter(|frame| frame[0] == BATCH_TAG);
        reset_count += batches.filter(|frame| frame[RESET_FLAG_INDEX] == 1).count();
        reset_count >= 20
    });
    deposits.finish();
}

#[test]
fn foreign_workers_and_malformed_frames_are_rejected_and_counted() {
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let (_processes, mesh, mut receiver) = start_peers(&workspace, &runtime);
    let echo_mesh = mesh.clone();
    // Announces each correct replica's workers as its own, with their keys, addresses and proofs.
    runtime.spawn(async move {
        loop {
            if let Ok((COORDINATOR_TAG, PeerMessage::Announcement { membership, workers })) =
                decode(&receiver.receive().await.1)
            {
                let frame =
                    encode(&(COORDINATOR_TAG, PeerMessage::Announcement { membership, workers }));
                send_frame(&echo_mesh, &frame);
            }
        }
    });
    let has_error = |kind: &str| workspace.get_status().to_string().contains(kind);
    wait_until("a rejected announcement", || has_error("foreign_worker"));
    wait_until("a rejected frame", || {
        send_frame(&mesh, &[COORDINATOR_TAG, 0xff].as_slice().into());
        has_error("malformed")
    });
    Deposits::start(&workspace).finish();
}
