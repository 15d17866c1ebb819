//! Stable checkpoints that lag behind certified ones: slow disks and links, and missing claims.

use selex_protocol::Tuning;
use selex_sim::byzantine::{EmptyClaims, FalseClaims, SplitClaims};
use selex_sim::{DiskSpeed, Hardware, Load, Operation, RequestHandle};
use selex_types::Sequence;

use crate::*;

/// One page takes a minute.
const STALLED_DISK: DiskSpeed = DiskSpeed::new(130);

/// Substitutes wait as they do in a large cluster, although few objects change.
fn create_options(max_faults: usize) -> Options {
    let tuning = Tuning { max_prompt_copy_count: 0, ..Tuning::default() };
    Options { tuning, ..Options::new(max_faults) }
}

/// Four replicas with objects of real sizes.
fn create_sized_options(disk: DiskSpeed) -> Options {
    Options {
        object_count: 4000,
        mean_object_bytes: Some(200_000),
        bucket_count: 64,
        cache_bytes: 100 << 20,
        hardware: Hardware { disk, link_bytes_per_second: 100_000_000, ..Hardware::UNLIMITED },
        ..create_options(1)
    }
}

pub(crate) fn set_disk_speeds(cluster: &mut Cluster, replicas: ReplicaSet, speed: DiskSpeed) {
    for replica in replicas.iter() {
        for worker in cluster.get_workers(replica) {
            cluster.set_disk_speed(replica, worker, speed);
        }
    }
}

fn get_stable_sequence(cluster: &Cluster) -> Sequence {
    cluster.get_stable_snapshot().position().sequence
}

/// A faulty replica counts its own true claims, so only a correct one shows progress.
fn wait_until_stable_on(cluster: &mut Cluster, replica: ReplicaId) {
    let height = cluster.get_final_blocks().last().unwrap().height;
    cluster.run_until(30 * SECOND, |cluster| match cluster.get_status(replica).stable_height {
        stable if stable > height => Ok(()),
        stable => Err(format!("checkpoint {stable} is stable; expected one after {height}")),
    });
}

#[test]
fn results_that_no_disk_has_written_are_prompt_and_survive_a_power_loss() {
    let mut cluster = Cluster::start(create_options(1));
    let all = cluster.get_replicas();
    set_disk_speeds(&mut cluster, all, STALLED_DISK);
    let mut requests: Vec<RequestHandle> = Vec::new();
    for index in 0..200 {
        let objects = [ObjectId(index % 40), ObjectId((index + 7) % 40)];
        requests.push(
            cluster
                .submit_operation(CLIENT, Operation::new(selex_types::AccessMode::Write, objects)),
        );
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.get_submission(requests[index as usize]).get_latency().is_some());
    }
    cluster.run_for(2 * SECOND);
    let status = cluster.get_status(ReplicaId(0));
    assert_eq!((status.certified_sequence, status.stable_sequence), (Sequence(200), Sequence(0)));
    assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);

    cut_power(&mut cluster);
    cluster.crash_replica(ReplicaId(3), DataLoss::Wipe);
    cluster.restore_disk_speeds();
    cluster.wait_for_checkpoint();
    // The simulation compares the checkpoint with the model that gave the accepted results.
    assert_eq!(get_stable_sequence(&cluster), Sequence(200));
}

#[test]
fn admission_stops_at_the_limit_on_replay_time_and_resumes_with_the_disks() {
    let mut options = create_options(1);
    options.tuning.max_replay_time = 2 * SECOND;
    let mut cluster = Cluster::start(options);
    let all = cluster.get_replicas();
    set_disk_speeds(
        &mut cluster,
        all,
        DiskSpeed { sync_delay: 20 * SECOND, ..DiskSpeed::UNLIMITED },
    );
    // Four replicas of two threads execute 2,000 of these twice in 2 s.
    let load = Load { cost_us: 4000..=4000, timeout: 2 * SECOND, ..Load::new(300) };
    cluster.run_load(&load, 15 * SECOND);
    let status = cluster.get_status(ReplicaId(0));
    assert!((1800..2200).contains(&status.stored_request_count), "{status:?}");
    assert!((90..110).contains(&status.checkpoint_backlog_percent), "{status:?}");
    cluster.restore_disk_speeds();
    cluster.wait_for_checkpoint();
    cluster.wait_until_throughput_recovers();
}

#[test]
fn power_loss_at_every_step_of_a_substitution_loses_nothing() {
    let mut cluster = Cluster::start(create_options(2));
    let ranking = cluster.rank_replicas(OBJECT);
    cluster.add_behavior(ranking[0], FalseClaims);
    cluster.add_behavior(ranking[1], EmptyClaims);
    let (all, disk) = (
        cluster.get_replicas(),
        DiskSpeed { sync_delay: 200 * MILLISECOND, ..DiskSpeed::new(200_000) },
    );
    set_disk_speeds(&mut cluster, all, disk);
    // Substitutes start after 4 s, and take about a second.
    for offset_ms in (3500..6500).step_by(250) {
        cluster.run_workload(SECOND, 30);
        wait_until_stable_on(&mut cluster, ranking[2]);
        cluster.run_workload(offset_ms * MILLISECOND, 20);
        cut_power(&mut cluster);
    }
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    wait_until_stable_on(&mut cluster, ranking[2]);
    assert!(cluster.get_holders(OBJECT).contains(ranking[3]));
    let faulty = get_ranked(&cluster, 0..2);
    crash_replicas(&mut cluster, faulty, DataLoss::Wipe);
    for object in (0..40).map(ObjectId) {
        cluster.call_operation(CLIENT, Operation::read(object)).unwrap();
    }
}

#[test]
fn every_replica_is_wiped_in_turn_while_the_disks_lag() {
    let mut cluster = Cluster::start(create_options(1));
    let (all, disk) =
        (cluster.get_replicas(), DiskSpeed { sync_delay: SECOND, ..DiskSpeed::new(100_000) });
    set_disk_speeds(&mut cluster, all, disk);
    for replica in all.iter() {
        cluster.run_workload(3 * SECOND, 50);
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
        cluster.run_workload(3 * SECOND, 50);
        cut_power(&mut cluster);
        cluster.wait_until_repaired();
    }
    cluster.restore_disk_speeds();
    cluster.wait_until_settled();
}

#[test]
fn empty_claims_of_a_maintainer_and_its_first_substitutes_do_not_stop_checkpoints() {
    for (checkpoint_interval_ms, options) in
        [(300, Options::new(3)), (500, create_options(3)), (1000, create_options(3))]
    {
        let mut cluster = Cluster::start(Options { checkpoint_interval_ms, ..options });
        let ranking = cluster.rank_replicas(OBJECT);
        [0, 4, 5].into_iter().for_each(|rank| cluster.add_behavior(ranking[rank], EmptyClaims));
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        wait_until_stable_on(&mut cluster, ranking[1]);
        // Each step adds one substitute, and never all replicas.
        assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 0..7));
    }
}

#[test]
fn claims_that_differ_by_recipient_do_not_stop_checkpoints() {
    for (options, liar_ranks) in [
        (Options::new(1), &[0][..]),
        (Options::new(3), &[0]),
        (Options::new(3), &[0, 1, 2]),
        (create_options(3), &[0, 1, 2]),
        (create_options(3), &[0, 4, 5]),
    ] {
        let mut cluster = Cluster::start(Options { bucket_count: 41, ..options });
        let ranking = cluster.rank_replicas(OBJECT);
        liar_ranks.iter().for_each(|&rank| cluster.add_behavior(ranking[rank], SplitClaims));
        for _ in 0..2 {
            for object in (0..40).map(ObjectId) {
                cluster.submit_operation(CLIENT, Operation::write(object));
            }
            cluster.wait_for_all_answers();
            for replica in cluster.get_replicas().difference(cluster.get_faulty()).iter() {
                wait_until_stable_on(&mut cluster, replica);
            }
        }
    }
}

#[test]
fn short_outage_makes_no_substitute_copy() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..create_options(3) });
    let maintainers = cluster.get_maintainers(OBJECT);
    let paused = cluster.rank_replicas(OBJECT)[0];
    cluster.pause_replica(paused);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(3 * SECOND);
    cluster.resume_replica(paused);
    cluster.wait_for_checkpoint();
    assert_eq!(cluster.get_holders(OBJECT), maintainers);
}

#[test]
fn stalled_disk_of_one_worker_neither_stops_checkpoints_nor_demotes_its_replica() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..create_options(1) });
    cluster.set_disk_speed(ReplicaId(2), cluster.get_workers(ReplicaId(2))[0], STALLED_DISK);
    let report = cluster.run_load(&Load::new(50), 40 * SECOND);
    assert!(
        report.max_checkpoint_age < 12 * SECOND && report.get_latency(100) < 100 * MILLISECOND,
        "{report}"
    );
    assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
}

/// The substitutes would need three times the disks' bandwidth to keep up.
#[test]
fn throughput_holds_while_a_replica_is_down_and_every_disk_is_slow() {
    let disk = DiskSpeed { write_bytes_per_second: 2_000_000, ..DiskSpeed::SLOW_WRITES };
    let mut cluster =
        Cluster::start(Options { max_standby_count: 0, ..create_sized_options(disk) });
    cluster.crash_replica(ReplicaId(1), DataLoss::None);
    let load = Load { zipf_exponent: 0.3, ..Load::new(300) };
    // Until its demotion, each of the stopped replica's turns as leader times out, with any disks.
    let mut elapsed_s = 0;
    while cluster.get_status(ReplicaId(0)).demoted.is_empty() {
        assert!(elapsed_s < 10, "the stopped replica is not demoted after {elapsed_s} s");
        cluster.run_load(&load, SECOND);
        elapsed_s += 1;
    }
    let report = cluster.run_load(&load, 40 * SECOND);
    assert!(
        report.accepted_per_second > 285.0 && report.get_latency(99) < 50 * MILLISECOND,
        "{report}"
    );
    assert!(
        report.max_checkpoint_age > 15 * SECOND && get_stable_sequence(&cluster) > Sequence(0),
        "{report}"
    );
}

#[test]
fn wiped_replica_refills_over_a_slow_link() {
    let options = Options {
        object_count: 200,
        bucket_count: 11,
        ..create_sized_options(DiskSpeed::UNLIMITED)
    };
    let (mut cluster, replica) = (Cluster::start(options), ReplicaId(1));
    cluster.set_link_speed(replica, 500_000);
    restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
    cluster.wait_until_ready(ReplicaSet::single(replica));
    // Its half of the objects has 20 MB.
    cluster.run_until(55 * SECOND, |cluster| {
        match cluster.get_status(replica).incomplete_bucket_count {
            0 => Ok(()),
            count => Err(format!("{count} buckets are incomplete")),
        }
    });
    cluster.wait_until_repaired();
}

#[test]
fn cluster_executes_a_long_backlog_again_after_a_power_loss() {
    let mut cluster = Cluster::start(create_sized_options(DiskSpeed::UNLIMITED));
    let all = cluster.get_replicas();
    set_disk_speeds(&mut cluster, all, STALLED_DISK);
    cluster.run_load(&Load::new(400), 30 * SECOND);
    cut_power(&mut cluster);
    cluster.restore_disk_speeds();
    // The requests take 12 s of all eight threads.
    let duration = cluster.wait_until_throughput_recovers();
    assert!(duration < 25 * SECOND, "{duration:?}");
}

#[test]
fn closed_admission_is_an_outage_even_if_no_request_waits() {
    let mut options = create_options(1);
    options.tuning.max_replay_time = SECOND / 2;
    let mut cluster = Cluster::start(options);
    cluster.set_history_stalled(true);
    let load = Load { cost_us: 4000..=4000, timeout: 2 * SECOND, ..Load::new(300) };
    cluster.run_load(&load, 5 * SECOND);
    cluster.run_for(10 * SECOND);
    let headline = cluster.get_cluster_status().describe_health();
    assert!(headline.starts_with("OUTAGE") && headline.contains("checkpoint"), "{headline}");
    cluster.set_history_stalled(false);
    cluster.wait_for_checkpoint();
    cluster.run_for(SECOND);
    assert!(cluster.get_cluster_status().health.is_serving());
}
