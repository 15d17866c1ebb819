//! Entry replicas that censor, withhold, equivocate, forge or divert, with both kinds of agreement.

use std::cell::OnceCell;

use selex_sim::byzantine::{Behavior, FaultyEntry, Rewritten, Sender, send_at_once};
use selex_sim::{AgreementKind, Operation, RequestHandle};
use selex_types::{ForwardedRequest, Refusal};

use crate::*;

const AGREEMENTS: [AgreementKind; 2] = [AgreementKind::Model, AgreementKind::Simplex];

fn start_settled_cluster(max_faults: usize, agreement: AgreementKind) -> (Cluster, ReplicaId) {
    // With the real agreement, a Byzantine replica in an odd slot also equivocates as a leader.
    let start = |seed| {
        let mut cluster = Cluster::start(Options { seed, agreement, ..Options::new(max_faults) });
        cluster.run_for(SECOND);
        let entry = cluster.get_entry_replica().unwrap();
        (cluster, entry)
    };
    (0..).map(start).find(|(_, entry)| entry.0 % 2 == 0).unwrap()
}

/// Sends a write every 2 ms, checks that each is accepted, and returns the longest latency.
fn measure_writes(cluster: &mut Cluster, write_count: u64) -> Duration {
    let first = cluster.get_submissions().len();
    for index in 0..write_count {
        cluster.submit_operation(CLIENT, Operation::write(ObjectId(index % 40)));
        cluster.run_for(2 * MILLISECOND);
    }
    cluster.wait_for_all_answers();
    let writes = &cluster.get_submissions()[first..];
    assert!(writes.iter().all(|write| write.get_result().is_ok()));
    writes.iter().filter_map(Submission::get_latency).max().unwrap()
}

#[test]
fn correct_entry_replica_serves_all_requests_without_polls() {
    for agreement in AGREEMENTS {
        let (mut cluster, entry) = start_settled_cluster(3, agreement);
        let latency = measure_writes(&mut cluster, 100);
        assert!(latency < 50 * MILLISECOND, "{agreement:?}: {latency:?}");
        assert_eq!(cluster.get_entry_replica(), Some(entry));
    }
}

#[test]
fn faulty_entry_replica_costs_only_a_short_delay() {
    let everyone = ReplicaSet::all(10);
    let faults = [
        FaultyEntry::Withhold(everyone),
        FaultyEntry::Withhold(everyone.without(ReplicaId(1)).without(ReplicaId(5))),
        FaultyEntry::Equivocate,
        FaultyEntry::Forge,
        FaultyEntry::Divert,
    ];
    for (agreement, fault) in
        AGREEMENTS.into_iter().flat_map(|kind| faults.map(|fault| (kind, fault)))
    {
        let (mut cluster, entry) = start_settled_cluster(3, agreement);
        cluster.add_behavior(entry, fault);
        let latency = measure_writes(&mut cluster, 100);
        assert!(latency < 450 * MILLISECOND, "{agreement:?}, {fault:?}: {latency:?}");
        // An equivocated request reaches some leader in time, and polls fetch the missing replies.
        let is_replaced = cluster.get_entry_replica() != Some(entry);
        assert!(
            is_replaced || matches!(fault, FaultyEntry::Equivocate),
            "{agreement:?}, {fault:?}"
        );
        // No correct replica answers a forged attempt, as overloaded or otherwise. Only a poll is refused as unknown.
        let mut refusals = cluster.get_submissions().iter().flat_map(|write| &write.refusals);
        assert!(refusals.all(|&(_, reason)| reason == Refusal::UnknownRequest));
        let latency = measure_writes(&mut cluster, 50);
        assert!(
            latency < 60 * MILLISECOND || !is_replaced,
            "after {agreement:?}, {fault:?}: {latency:?}"
        );
    }
}

/// Appends the first request that it has forwarded to each batch.
#[derive(Debug, Default)]
struct ReplayingEntry(OnceCell<ForwardedRequest>);

impl Behavior for ReplayingEntry {
    fn rewrite_batch(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut batch: Vec<ForwardedRequest>,
    ) -> Rewritten<Vec<ForwardedRequest>> {
        batch.push(self.0.get_or_init(|| batch[0].clone()).clone());
        send_at_once(batch)
    }
}

#[test]
fn entry_replica_cannot_make_others_repeat_a_reply() {
    let mut cluster = start_cluster(3);
    cluster.run_for(SECOND);
    // A key's first request can overtake its subscription, and the client then polls further replicas.
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    let entry = cluster.get_entry_replica().unwrap();
    cluster.add_behavior(entry, ReplayingEntry::default());
    let first = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(SECOND);
    let expected = cluster.get_submission(first).replies.clone();
    assert_eq!(expected[0].1, get_ranked(&cluster, 0..4).union(ReplicaSet::single(entry)));
    let second = cluster.submit_operation(OTHER_CLIENT, Operation::write(OBJECT));
    cluster.run_for(SECOND);
    assert!(cluster.get_submission(second).get_result().is_ok());
    assert_eq!(cluster.get_submission(first).replies, expected);
}

/// Sends a write, and lets three entry replicas in a row censor it. Returns `None` if it is accepted earlier,
/// as happens if the leader is a censor, or a probed replica, to which the client sends the request too.
fn censor_write_at_three_entry_replicas(seed: u64) -> Option<(Cluster, RequestHandle)> {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(3) });
    // The client would otherwise skip a censor: journal/bugs/entry-3-marker-of-a-new-connection.md.
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    cluster.run_for(6 * SECOND);
    let mut censors = ReplicaSet::EMPTY;
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let end = cluster.now() + SECOND;
    // Each new entry replica censors before the request has reached it.
    while censors.len() < 3 {
        let entry = cluster.get_entry_replica().unwrap();
        if censors.insert(entry) {
            cluster.add_behavior(entry, FaultyEntry::Withhold(cluster.get_replicas()));
        }
        if cluster.get_submission(request).result.is_some() {
            return None;
        }
        assert!(cluster.now() < end, "the client does not leave the censors {censors:?}");
        cluster.run_for(MILLISECOND / 100);
    }
    Some((cluster, request))
}

#[test]
fn request_passes_f_censoring_entry_replicas_in_a_row() {
    let censored = (Options::new(3).seed..).take(32).find_map(censor_write_at_three_entry_replicas);
    let (mut cluster, first) = censored.expect("no request has reached three censors");
    let latency = measure_writes(&mut cluster, 100);
    let latency = latency.max(cluster.wait_for_answer(first).get_latency().unwrap());
    assert!(latency < 250 * MILLISECOND, "{latency:?}");
}

#[test]
fn client_keeps_its_entry_replica_while_the_whole_cluster_is_slow() {
    let (mut cluster, _) = start_settled_cluster(3, AgreementKind::Model);
    cluster.set_one_way_delay(60 * MILLISECOND);
    assert!(measure_writes(&mut cluster, 20) > 300 * MILLISECOND);
    let entry = cluster.get_entry_replica();
    for _ in 0..10 {
        measure_writes(&mut cluster, 5);
        assert_eq!(cluster.get_entry_replica(), entry);
    }
}

#[test]
fn proposals_omit_forwarded_requests_unless_a_voter_lacks_their_batches() {
    let measure_cluster = |is_withholding: bool| {
        let (mut cluster, entry) = start_settled_cluster(1, AgreementKind::Simplex);
        let [missing_voter, stopped] = [1, 2].map(|step| ReplicaId((entry.0 + step) % 4));
        // Every block needs the vote of the replica that lacks the batches.
        cluster.crash_replica(stopped, DataLoss::UnsyncedWrites);
        cluster.run_for(3 * SECOND);
        if is_withholding {
            cluster.add_behavior(entry, FaultyEntry::Withhold(ReplicaSet::single(missing_voter)));
        }
        let before = cluster.sum_agreement_counters();
        measure_writes(&mut cluster, 500);
        let after = cluster.sum_agreement_counters();
        assert_eq!(after.timeout_count, before.timeout_count);
        (after.expanded_count - before.expanded_count, after.missed_count - before.missed_count)
    };
    let (expanded_count, missed_count) = measure_cluster(false);
    assert!(expanded_count > 100 && missed_count <= 3, "{expanded_count}, {missed_count}");
    let (_, missed_count) = measure_cluster(true);
    assert!((1..=5).contains(&missed_count), "{missed_count} proposals waited for a fetch");
}

/// The oracle compares each replica's replies and checkpoint roots with one serial execution.
#[test]
fn results_do_not_depend_on_how_shards_and_verifiers_interleave() {
    let faults = [
        None,
        Some(FaultyEntry::Equivocate),
        Some(FaultyEntry::Withhold(ReplicaSet::single(ReplicaId(1)))),
    ];
    for (agreement, fault) in
        AGREEMENTS.into_iter().flat_map(|kind| faults.map(|fault| (kind, fault)))
    {
        let max_verification_delay = 30 * MILLISECOND;
        let mut cluster = Cluster::start(Options {
            agreement,
            max_verification_delay,
            checkpoint_interval_ms: 50,
            ..Options::new(1)
        });
        cluster.run_for(SECOND);
        let entry = cluster.get_entry_replica().unwrap();
        fault.inspect(|&fault| cluster.add_behavior(entry, fault));
        for index in 0..600u64 {
            let (client, operation) = (
                ClientId(1 + index as u32 % 3),
                Operation { cost_us: 50, ..Operation::write(ObjectId(index % 7)) },
            );
            cluster.submit_with_key(client, operation, &index.to_string());
            cluster.run_for(MILLISECOND);
        }
        cluster.wait_for_all_answers();
        assert!(
            cluster.get_submissions().iter().all(|write| write.get_result().is_ok()),
            "{agreement:?}, {fault:?}"
        );
        cluster.wait_until_settled();
    }
}
