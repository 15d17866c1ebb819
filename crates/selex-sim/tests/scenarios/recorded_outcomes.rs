//! Objects are lost and coordinators restart after a checkpoint was certified, and before it is stable.
//! The oracle accepts `OutcomeLost` only for a request that no certified checkpoint covers, and only
//! one root for each checkpoint.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use selex_sim::{Conditions, Ending, Operation};
use selex_types::{AccessMode, Failure, Revision, Sequence};

use crate::lost_outcomes::{HiddenResults, OTHER_OBJECT, assert_only_lost};
use crate::*;

/// Returns the last request. No later checkpoint becomes stable, because [`OBJECT`] has no holder.
fn crash_holders(cluster: &mut Cluster) -> Sequence {
    for replica in cluster.get_maintainers(OBJECT).iter() {
        cluster.get_workers(replica).into_iter().for_each(|id| cluster.crash_worker(replica, id));
    }
    let replicas = cluster.get_replicas();
    replicas.iter().map(|replica| cluster.get_status(replica).applied_sequence).max().unwrap()
}

fn certify_unstable_checkpoint(cluster: &mut Cluster) {
    let sequence = crash_holders(cluster);
    cluster.run_until(3 * SECOND, |cluster| {
        match cluster.sum_statuses(|status| (status.certified_sequence < sequence).into()) {
            0 => Ok(()),
            count => Err(format!("{count} replicas have not certified request {sequence}")),
        }
    });
    assert!(cluster.get_stable_snapshot().position().sequence < sequence);
}

#[test]
fn certified_checkpoint_keeps_its_outcomes_after_an_object_loss_and_a_restart() {
    for revision in [Revision::R4, Revision::NEWEST] {
        let mut cluster = Cluster::start(Options { revision, ..Options::new(1) });
        cluster.wait_for_checkpoint();
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        certify_unstable_checkpoint(&mut cluster);
        cluster.lose_object(OBJECT);
        cut_power(&mut cluster);
        assert_only_lost(&mut cluster, &[OBJECT]);
    }
}

#[test]
fn certified_failure_keeps_its_intact_object_after_an_object_loss_and_a_restart() {
    let mut cluster = start_cluster(1);
    cluster.wait_for_checkpoint();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
    let result = cluster.call_operation(CLIENT, Operation { ending: Ending::Error, ..transfer });
    assert!(matches!(result, Err(Failure::Service(_))), "{result:?}");
    certify_unstable_checkpoint(&mut cluster);
    cluster.lose_object(OBJECT);
    cut_power(&mut cluster);
    assert_only_lost(&mut cluster, &[OBJECT]);
}

/// Chains of writes with and without keys precede the loss. With `is_certified`, liars deny their
/// results. Otherwise the power fails while only some replicas have the records, which may then exit.
fn run_random_loss(seed: u64, is_certified: bool) {
    let mut random = rand::rngs::StdRng::seed_from_u64(seed);
    let (max_faults, worker_count) = (random.random_range(1..=2), random.random_range(1..=2));
    let revision = *[Revision::R4, Revision::NEWEST].choose(&mut random).unwrap();
    let options = Options { seed, worker_count, revision, ..Options::new(max_faults) };
    let mut cluster = Cluster::start(options);
    cluster.wait_for_checkpoint();
    for index in 0..20 {
        let first = random.random_range(4..10);
        let objects = [first, first + random.random_range(1..3)].map(ObjectId);
        let ending = *[Ending::Reply, Ending::Reply, Ending::Error].choose(&mut random).unwrap();
        let operation = Operation { ending, ..Operation::new(AccessMode::Write, objects) };
        match random.random() {
            true => cluster.submit_with_key(CLIENT, operation, &(index % 15).to_string()),
            false => cluster.submit_operation(CLIENT, operation),
        };
    }
    cluster.wait_for_all_answers();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    let replicas = cluster.get_replicas();
    if is_certified {
        certify_unstable_checkpoint(&mut cluster);
        for liar in replicas.iter().take(random.random_range(0..=max_faults)) {
            cluster.add_behavior(liar, HiddenResults { is_lying: true });
        }
    } else {
        // The oracle would otherwise take a single replica's vote for a certified checkpoint.
        replicas.iter().for_each(|replica| cluster.allow_overruling(replica));
        crash_holders(&mut cluster);
        cluster.set_conditions(Conditions { max_disk_delay: SECOND, ..Conditions::default() });
        cluster.run_for(random.random_range(800..2000) * MILLISECOND);
        cluster.set_conditions(Conditions::default());
    }
    cluster.lose_object(OBJECT);
    cut_power(&mut cluster);
    cluster.run_for(random.random_range(0..4000) * MILLISECOND);
    let restarted = replicas.iter().filter(|_| random.random()).collect();
    restart_replicas(&mut cluster, restarted, DataLoss::UnsyncedWrites);
    for _ in 0..30 * u32::from(!is_certified) {
        cluster.run_for(SECOND);
        replicas.iter().for_each(|replica| cluster.resume_replica(replica));
    }
    cluster.wait_for_checkpoint();
    cluster.wait_until_ready(replicas);
}

#[test]
fn certified_chains_keep_their_outcomes_despite_liars_and_further_restarts() {
    (0..8).for_each(|seed| run_random_loss(seed, true));
}

#[test]
fn checkpoints_continue_if_only_some_replicas_have_the_records() {
    (0..8).for_each(|seed| run_random_loss(seed, false));
}
