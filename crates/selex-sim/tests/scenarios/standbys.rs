//! Outdated copies: what they save, and that nothing depends on them.

use selex_sim::{Damage, Load, Operation, OutdatedCopyFault, compute_write_offset};
use selex_types::limits::PAGE_BYTES;
use selex_types::{DiskSpace, Sequence, WorkerId};

use crate::*;

/// Returns a cluster with f = 1 in which [`OBJECT`] has version 1, and the object's ranking.
fn start_cluster_with_outdated_copy() -> (Cluster, Vec<ReplicaId>) {
    let mut cluster = start_cluster(1);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_until_settled();
    cluster.run_for(3 * SECOND);
    let ranking = cluster.rank_replicas(OBJECT);
    (cluster, ranking)
}

fn crash_until_demoted(cluster: &mut Cluster, replica: ReplicaId) {
    cluster.crash_replica(replica, DataLoss::None);
    cluster.wait_until_demoted(ReplicaSet::single(replica));
}

/// Asserts that `replica` has fetched only the bytes from the write `index` to the end of its page.
#[track_caller]
fn assert_only_suffix_is_fetched(cluster: &Cluster, replica: ReplicaId, index: usize) {
    const OBJECT_BYTES: usize = 2 * PAGE_BYTES + 104;
    let digest = cluster.get_submissions()[index].get_result().as_ref().unwrap();
    let offset = compute_write_offset(digest, OBJECT_BYTES);
    let max_bytes = (offset + digest.len()).next_multiple_of(PAGE_BYTES).min(OBJECT_BYTES) - offset;
    let fetched_bytes = cluster.get_status(replica).worker_counters.fetched_bytes as usize;
    assert!((1..=max_bytes).contains(&fetched_bytes), "{fetched_bytes} of {max_bytes} bytes");
}

#[test]
fn standby_gets_no_changes_until_it_replaces_a_maintainer_and_then_only_changed_pages() {
    let (mut cluster, ranking) = start_cluster_with_outdated_copy();
    let standby = ranking[2];
    assert_eq!(cluster.list_stored_versions(standby, OBJECT), [Sequence(0)]);
    assert_eq!(cluster.get_status(standby).worker_counters.fetched_bytes, 0);

    crash_until_demoted(&mut cluster, ranking[0]);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 1..3));
    assert_only_suffix_is_fetched(&cluster, standby, 0);

    // The peers prune their blocks, so the maintainer cannot execute the write.
    cluster.run_for(15 * SECOND);
    cluster.resume_replica(ranking[0]);
    cluster.wait_until_settled();
    assert_eq!(cluster.list_stored_versions(standby, OBJECT), [Sequence(2)]);
    // The maintainer's superseded version was the base of its repair.
    assert_only_suffix_is_fetched(&cluster, ranking[0], 1);
}

/// The simulation also compares each claim with the voter's intact versions.
#[test]
fn standby_holds_an_intact_version_after_any_fault_of_its_outdated_copy() {
    for fault in OutdatedCopyFault::ALL {
        let (mut cluster, ranking) = start_cluster_with_outdated_copy();
        cluster.back_up(ranking[2]);
        restart_replicas(&mut cluster, ReplicaSet::single(ranking[2]), DataLoss::Wipe);
        cluster.wait_until_settled();
        crash_until_demoted(&mut cluster, ranking[0]);
        assert_eq!(cluster.list_stored_versions(ranking[2], OBJECT), [Sequence(1)]);
        // The write then runs on a cached version, so no load finds the fault.
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
        cluster.inject_outdated_copy_fault(ranking[2], OBJECT, fault);
        assert_ne!(cluster.list_stored_versions(ranking[2], OBJECT), [Sequence(1)]);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
        cluster.run_for(SECOND);

        cluster.crash_replica(ranking[1], DataLoss::Wipe);
        assert_eq!(cluster.get_holders(OBJECT), ReplicaSet::single(ranking[2]), "{fault:?}");
        cut_power(&mut cluster);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    }
}

#[test]
fn standby_verifies_unchanged_objects_before_it_claims_a_whole_bucket() {
    for damage in [Damage::Unreadable, Damage::WrongBytes] {
        let mut cluster = start_cluster(1);
        let ranking = cluster.rank_replicas(OBJECT);
        cluster.inject_outdated_copy_fault(ranking[2], OBJECT, OutdatedCopyFault::Damage(damage));
        cluster.crash_replica(ranking[0], DataLoss::None);
        cluster.run_for(70 * SECOND);
        assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 0..3), "{damage:?}");
    }
}

#[test]
fn wiped_replica_is_healthy_without_outdated_copies_and_fetches_them_once_it_has_space() {
    let (mut cluster, ranking) = start_cluster_with_outdated_copy();
    let (standby, expected_count) = (ranking[2], cluster.count_stored_versions(ranking[2]));
    cluster.set_disk_space(standby, WorkerId(0), DiskSpace::Low);
    restart_replicas(&mut cluster, ReplicaSet::single(standby), DataLoss::Wipe);
    cluster.wait_until_settled();
    assert_eq!(cluster.list_stored_versions(standby, OBJECT), []);
    cluster.set_disk_space(standby, WorkerId(0), DiskSpace::Sufficient);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_stored_versions(standby), expected_count);
}

#[test]
fn missing_outdated_copy_is_filled_in_by_the_periodic_check() {
    let (mut cluster, ranking) = start_cluster_with_outdated_copy();
    cluster.inject_outdated_copy_fault(ranking[2], OBJECT, OutdatedCopyFault::Deletion);
    cluster.run_for(605 * SECOND);
    assert_eq!(cluster.list_stored_versions(ranking[2], OBJECT), [Sequence(1)]);
}

#[test]
fn full_disk_deletes_outdated_copies() {
    let (mut cluster, ranking) = start_cluster_with_outdated_copy();
    cluster.set_disk_space(ranking[2], WorkerId(0), DiskSpace::Critical);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.list_stored_versions(ranking[2], OBJECT), []);
    cluster.wait_until_settled();
}

#[test]
fn workers_that_start_on_full_disks_write_checkpoints_and_delete_outdated_copies() {
    let (mut cluster, ranking) = start_cluster_with_outdated_copy();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    for &replica in &ranking {
        cluster.set_disk_space(replica, WorkerId(0), DiskSpace::Full);
    }
    cut_power(&mut cluster);
    cluster.run_workload(10 * SECOND, 20);
    assert_eq!(cluster.list_stored_versions(ranking[2], OBJECT), []);
}

#[test]
fn full_disk_keeps_claimed_versions_until_the_maintainers_have_them() {
    let (mut cluster, ranking) = start_cluster_with_outdated_copy();
    crash_until_demoted(&mut cluster, ranking[0]);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    cluster.set_disk_space(ranking[2], WorkerId(0), DiskSpace::Critical);
    for _ in 0..2 {
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 1..3));
        restart_replicas(&mut cluster, ReplicaSet::single(ranking[2]), DataLoss::UnsyncedWrites);
    }
    cluster.resume_replica(ranking[0]);
    cluster.wait_until_settled();
    assert_eq!(cluster.list_stored_versions(ranking[2], OBJECT), []);
}

#[test]
fn standbys_save_bytes_and_keep_checkpoints_recent_while_a_replica_is_down() {
    let [without, with] = [0, 1].map(|max_standby_count| {
        let mut cluster = Cluster::start(Options {
            object_count: 20_000,
            mean_object_bytes: Some(200_000),
            bucket_count: 64,
            cache_bytes: 100 << 20,
            max_standby_count,
            ..Options::new(1)
        });
        cluster.run_for(5 * SECOND);
        crash_until_demoted(&mut cluster, ReplicaId(1));
        // Without standbys, the writes come in one burst per 7 to 9 s.
        cluster.run_load(&Load::new(400), 30 * SECOND)
    });
    assert!(
        2.0 * with.fetched_bytes_per_second < without.fetched_bytes_per_second
            && 3.0 * with.written_bytes_per_second < without.written_bytes_per_second
            && with.max_checkpoint_age < 2 * SECOND,
        "with standbys: {with}\nwithout: {without}"
    );
}
