//! One replica withholds its claims, and later presents stable certificates for checkpoints that the
//! correct replicas have built and then removed from their pending ones.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use selex_sim::byzantine::{Behavior, EmptyClaims, Rewritten, Sender, send_at_once};
use selex_sim::{ADMINISTRATOR, Cluster, Load, Options, create_client_key};
use selex_types::{
    Certificate, Height, PeerMessage, Query, QueryResponse, ReplicaId, Snapshot, SyncRequest,
    SyncResponse,
};

const FAULTY: ReplicaId = ReplicaId(3);
/// Longer than the retention of a pending checkpoint with an alignment of about 1 s.
const CERTIFICATE_DELAY: Duration = Duration::from_millis(5300);
const STEP: Duration = Duration::from_millis(250);

type Checkpoints = Rc<RefCell<BTreeMap<Height, (Certificate, Snapshot)>>>;

/// Claims no bucket in its votes. It answers state sync with its own, valid stable checkpoint of
/// `CERTIFICATE_DELAY` ago.
#[derive(Debug)]
struct LateCertificates(Checkpoints);

impl Behavior for LateCertificates {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        let checkpoints = self.0.borrow();
        let response = match message {
            PeerMessage::SyncResponse(SyncResponse::Checkpoint { .. }) => {
                let (certificate, snapshot) = checkpoints.values().rfind(|(_, snapshot)| {
                    snapshot.position().time + CERTIFICATE_DELAY < sender.now
                })?;
                let manifest = Box::new(snapshot.manifest().clone());
                SyncResponse::Checkpoint { certificate: certificate.clone(), manifest }
            }
            PeerMessage::SyncResponse(SyncResponse::Chunk { id, .. }) => {
                let partition = &checkpoints.get(&id.height)?.1.partitions()[id.partition as usize];
                SyncResponse::Chunk { id, bytes: Some(partition.slice(id.offset as usize..)) }
            }
            message => return EmptyClaims.rewrite_peer_message(sender, recipient, message),
        };
        send_at_once(PeerMessage::SyncResponse(response))
    }
}

fn record_stable_checkpoint(cluster: &mut Cluster, checkpoints: &Checkpoints) {
    let key = Some(create_client_key(ADMINISTRATOR).public_key());
    let response = cluster.query_replica(FAULTY, key, Query::Sync(SyncRequest::Checkpoint));
    let QueryResponse::Sync(SyncResponse::Checkpoint { certificate, .. }) = response else {
        panic!("unexpected response {response:?}");
    };
    let snapshot = cluster.get_stable_snapshot();
    if snapshot.root() == certificate.root {
        checkpoints.borrow_mut().insert(certificate.height, (certificate, snapshot.clone()));
    }
}

/// Runs 40 s at 53% of the capacity. Returns the state syncs of one correct replica, and the p99
/// latency.
fn run_load(has_late_certificates: bool) -> (u64, Duration) {
    let mut cluster = Cluster::start(Options::create_one_machine());
    let checkpoints = Checkpoints::default();
    match has_late_certificates {
        true => cluster.add_behavior(FAULTY, LateCertificates(checkpoints.clone())),
        false => cluster.add_behavior(FAULTY, EmptyClaims),
    }
    let load = Load { timeout: Duration::from_secs(5), ..Load::new(1000) };
    for _ in 0..160 {
        cluster.run_load(&load, STEP);
        record_stable_checkpoint(&mut cluster, &checkpoints);
    }
    let submissions = cluster.get_submissions();
    let mut latencies: Vec<_> = submissions.iter().filter_map(|sent| sent.get_latency()).collect();
    latencies.sort_unstable();
    let p99 = latencies[latencies.len() * 99 / 100];
    (cluster.get_status(ReplicaId(0)).counters.state_sync_count, p99)
}

#[test]
fn late_certificate_does_not_make_correct_replicas_discard_their_outcomes() {
    let baseline = std::thread::spawn(|| run_load(false));
    let (state_sync_count, p99) = run_load(true);
    let (_, baseline_p99) = baseline.join().unwrap();
    assert!(p99 < 4 * baseline_p99, "p99 is {p99:?} after {state_sync_count} state syncs");
    assert_eq!(state_sync_count, 0);
}
