//! Requests while all holders of some buckets are down.

use selex_sim::{Operation, SHARED_OBJECT};
use selex_types::{Access, AccessMode};

use crate::*;

fn start_cluster_with_workers() -> Cluster {
    let mut options =
        Options { worker_count: 4, object_count: 1000, max_standby_count: 0, ..Options::new(1) };
    // As with many changes, a checkpoint's jobs are spread over half of the interval.
    options.tuning.persist_batch_entry_count = 1;
    let mut cluster = Cluster::start(options);
    cluster.wait_until_healthy();
    cluster
}

/// Crashes the workers that store [`OBJECT`], and returns one of their replicas.
fn crash_holders(cluster: &mut Cluster) -> ReplicaId {
    let maintainers = cluster.get_maintainers(OBJECT);
    for replica in maintainers.iter() {
        cluster.crash_worker(replica, cluster.find_storing_worker(replica, OBJECT).unwrap());
    }
    maintainers.iter().next().unwrap()
}

/// Returns 50 objects that have other maintainers than [`OBJECT`].
fn list_other_objects(cluster: &Cluster) -> Vec<ObjectId> {
    let maintainers = cluster.get_maintainers(OBJECT);
    let objects = (0..1000).map(ObjectId);
    objects.filter(|&object| cluster.get_maintainers(object) != maintainers).take(50).collect()
}

fn create_transfer(source: ObjectId, destination: ObjectId) -> Operation {
    Operation::new(AccessMode::Write, [source, destination])
}

#[test]
fn pooled_transfers_do_not_block_their_other_objects() {
    let mut cluster = start_cluster_with_workers();
    let (objects, holder) = (list_other_objects(&cluster), crash_holders(&mut cluster));
    // The window has space for two of these at a time.
    let transfers = Vec::from_iter(objects.iter().map(|&object| {
        let operation = create_transfer(OBJECT, object);
        cluster.submit_operation(CLIENT, Operation { cost_us: 30_000, ..operation })
    }));
    cluster.run_for(3 * SECOND);
    let ordered_count = cluster.get_status(ReplicaId(0)).uncertified_request_count as usize;
    assert!((1..10).contains(&ordered_count), "{ordered_count} transfers are ordered");
    let write_object = |&object| cluster.submit_operation(OTHER_CLIENT, Operation::write(object));
    let writes = Vec::from_iter(objects.iter().map(write_object));
    cluster.run_for(SECOND);
    let is_open = |&&write: &&_| cluster.get_submission(write).accepted.is_none();
    assert_eq!(writes.iter().filter(is_open).count(), ordered_count);

    cluster.resume_replica(holder);
    for request in transfers.into_iter().chain(writes) {
        assert!(cluster.wait_for_answer(request).get_result().is_ok());
    }
}

#[test]
fn requests_that_waited_for_a_holder_are_not_executed_again() {
    // The holder returns at each phase of the checkpoint interval.
    for outage_ms in (4000..5000).step_by(50) {
        let mut cluster = start_cluster_with_workers();
        let objects = list_other_objects(&cluster);
        cluster.wait_for_checkpoint();
        let next_cut_time = cluster.get_stable_snapshot().position().time + SECOND;
        cluster.run_for(next_cut_time.duration_since(cluster.now()) - 20 * MILLISECOND);
        let holder = crash_holders(&mut cluster);
        // These wait on both sides of a cut, whose versions are thus not the newest in the cache.
        for &object in objects[..10].iter().cycle().take(40) {
            cluster.submit_operation(CLIENT, create_transfer(OBJECT, object));
            cluster.run_for(MILLISECOND);
        }
        let mut objects = objects[10..].iter().copied().cycle();
        for elapsed_ms in (0..outage_ms + 5000).step_by(25) {
            if elapsed_ms == outage_ms {
                cluster.resume_replica(holder);
            }
            let object = objects.next().unwrap();
            cluster.submit_operation(OTHER_CLIENT, Operation::write(object));
            cluster.run_for(25 * MILLISECOND);
        }
        cluster.wait_for_all_answers();
        let replay_count = cluster.sum_statuses(|status| status.counters.replayed_request_count);
        assert_eq!(replay_count, 0, "after an outage of {outage_ms} ms");
    }
}

#[test]
fn stranded_version_does_not_block_further_objects() {
    let mut cluster = start_cluster_with_workers();
    let objects = list_other_objects(&cluster);
    // This write keeps the transfer on the holders of `OBJECT`, and no checkpoint follows before they fail.
    cluster.wait_for_checkpoint();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.call_operation(CLIENT, create_transfer(OBJECT, objects[0])).unwrap();
    let holder = crash_holders(&mut cluster);
    cluster.run_for(SECOND);
    let transfer = cluster.submit_operation(CLIENT, create_transfer(objects[0], objects[1]));
    cluster.run_for(SECOND);
    assert!(cluster.get_submission(transfer).accepted.is_none());
    cluster.call_operation(OTHER_CLIENT, Operation::write(objects[1])).unwrap();
    cluster.resume_replica(holder);
    assert!(cluster.wait_for_answer(transfer).get_result().is_ok());
}

/// Writes [`SHARED_OBJECT`] just after the holders of [`OBJECT`] have crashed. Another client then reads
/// it, and writes an object that has a holder.
pub fn assert_request_passes_shared_writes(has_keys: bool) {
    let mut cluster = start_cluster_with_workers();
    let objects = list_other_objects(&cluster);
    // A node of the key index needs a holder only if it exists, and no other worker has cached it.
    for index in 0..1000 {
        cluster.submit_with_key(CLIENT, Operation::write(ObjectId(index)), &format!("old {index}"));
    }
    cluster.wait_for_all_answers();
    cluster.wait_until_settled();
    cut_power(&mut cluster);
    cluster.wait_until_healthy();
    cluster.run_for(SECOND);
    crash_holders(&mut cluster);
    for index in 0..100 {
        let write = Operation { cost_us: 50, ..Operation::write(SHARED_OBJECT) };
        match has_keys {
            true => cluster.submit_with_key(CLIENT, write, &format!("new {index}")),
            false => cluster.submit_operation(CLIENT, write),
        };
    }
    cluster.run_for(5 * SECOND);
    let mut operation = Operation::write(objects[0]);
    operation.accesses.push(Access { object: SHARED_OBJECT, mode: AccessMode::Read });
    let request = cluster.submit_operation(OTHER_CLIENT, operation);
    cluster.run_for(10 * SECOND);
    let is_answered = cluster.get_submission(request).accepted.is_some();
    assert!(is_answered, "the request that reads the shared object has no answer");
}

#[test]
fn shared_writes_without_keys_block_no_request() {
    assert_request_passes_shared_writes(false);
}
