//! Requests while all holders of some buckets are down.

use selex_sim::{Operation, RequestHandle, SHARED_OBJECT};
use selex_types::{Access, AccessMode, BlockPayload, get_bucket};

use crate::*;

fn create_options_with_workers() -> Options {
    let mut options =
        Options { worker_count: 4, object_count: 1000, max_standby_count: 0, ..Options::new(1) };
    // As with many changes, a checkpoint's jobs are spread over half of the interval.
    options.tuning.persist_batch_entry_count = 1;
    options
}

fn start_cluster_with_workers() -> Cluster {
    let mut cluster = Cluster::start(create_options_with_workers());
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
        assert_eq!(count_replays(&cluster), 0, "after an outage of {outage_ms} ms");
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
/// it, and writes an object that has a holder. Returns that request after 10 s.
fn send_request_after_shared_writes(has_keys: bool) -> (Cluster, RequestHandle) {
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
    let operation = read_shared_object(Operation::write(objects[0]));
    let request = cluster.submit_operation(OTHER_CLIENT, operation);
    cluster.run_for(10 * SECOND);
    (cluster, request)
}

pub fn assert_request_passes_shared_writes(has_keys: bool) {
    let (cluster, request) = send_request_after_shared_writes(has_keys);
    let is_answered = cluster.get_submission(request).accepted.is_some();
    assert!(is_answered, "the request that reads the shared object has no answer");
}

#[test]
fn shared_writes_without_keys_block_no_request() {
    assert_request_passes_shared_writes(false);
}

#[test]
fn request_that_would_wait_for_a_blocked_shared_write_is_not_ordered() {
    let (cluster, request) = send_request_after_shared_writes(true);
    let id = cluster.get_submission(request).request.body.id;
    let payloads = cluster.get_final_blocks().iter().map(|block| &block.payload);
    let mut ordered = payloads.flat_map(|payload| BlockPayload::decode(payload).unwrap().requests);
    assert!(ordered.all(|other| other.body.id != id));
}

#[test]
fn stranded_version_that_was_not_predicted_does_not_block_further_objects() {
    let mut cluster = Cluster::start(Options { bucket_count: 64, ..create_options_with_workers() });
    cluster.wait_until_healthy();
    let objects = list_other_objects(&cluster);
    cluster.wait_for_checkpoint();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.call_operation(CLIENT, create_transfer(OBJECT, objects[0])).unwrap();
    let maintainers = cluster.get_maintainers(OBJECT);
    crash_holders(&mut cluster);
    // The prediction looks only at recent requests whenever the buckets without a holder change.
    cluster.run_for(6 * SECOND);
    let bucket_count = cluster.get_cluster_status().buckets_without_holder.len();
    let is_available = |&object: &ObjectId| {
        let bucket = get_bucket(object, cluster.get_stable_snapshot().bucket_count());
        cluster.get_maintainers(object) == maintainers
            && !cluster.get_cluster_status().buckets_without_holder.contains(&bucket)
    };
    let other = (0..1000).map(ObjectId).find(is_available).unwrap();
    for replica in maintainers.iter() {
        cluster.crash_worker(replica, cluster.find_storing_worker(replica, other).unwrap());
    }
    cluster.run_for(SECOND);
    assert!(cluster.get_cluster_status().buckets_without_holder.len() > bucket_count);
    let read = cluster.submit_operation(CLIENT, Operation::read(objects[0]));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(ReplicaId(0)).uncertified_request_count, 1);
    cluster.submit_operation(CLIENT, create_transfer(objects[0], objects[1]));
    cluster.run_for(SECOND);
    let write = cluster.submit_operation(OTHER_CLIENT, Operation::write(objects[1]));
    cluster.run_for(SECOND);
    let is_accepted = |request| cluster.get_submission(request).accepted.is_some();
    assert_eq!([read, write].map(is_accepted), [false, true]);
    maintainers.iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.wait_for_all_answers();
}

fn read_shared_object(mut operation: Operation) -> Operation {
    operation.accesses.push(Access { object: SHARED_OBJECT, mode: AccessMode::Read });
    operation
}

/// Writes one of `objects` every 10 ms, and [`SHARED_OBJECT`], which those requests read, every 100 ms.
fn send_writes(cluster: &mut Cluster, objects: &[ObjectId], duration: Duration) {
    for step in 0..duration.as_millis() / 10 {
        let object = objects[cluster.get_submissions().len() % objects.len()];
        let operation = Operation { cost_us: 5000, ..Operation::write(object) };
        cluster.submit_operation(OTHER_CLIENT, read_shared_object(operation));
        if step % 10 == 0 {
            cluster.submit_operation(ADMINISTRATOR, Operation::write(SHARED_OBJECT));
        }
        cluster.run_for(10 * MILLISECOND);
    }
}

fn count_replays(cluster: &Cluster) -> u64 {
    cluster.sum_statuses(|status| status.counters.replayed_request_count)
}

#[test]
fn slow_requests_stay_in_the_window_while_a_bucket_has_no_holder() {
    let mut cluster = start_cluster_with_workers();
    let (objects, holder) = (list_other_objects(&cluster), crash_holders(&mut cluster));
    send_writes(&mut cluster, &objects, 3 * SECOND);
    let replicas = cluster.get_replicas();
    replicas.iter().for_each(|replica| cluster.set_execution_slowdown(replica, 1000));
    let count_uncertified_after = |duration| {
        send_writes(&mut cluster, &objects, duration);
        cluster.get_status(holder).uncertified_request_count
    };
    let [earlier, later] = [2 * SECOND, 8 * SECOND].map(count_uncertified_after);
    assert!(later <= earlier, "the uncertified requests grew from {earlier} to {later}");
    replicas.iter().for_each(|replica| cluster.set_execution_slowdown(replica, 1));
    send_writes(&mut cluster, &objects, 10 * SECOND);
    cluster.resume_replica(holder);
    send_writes(&mut cluster, &objects, 3 * SECOND);
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    assert_eq!(count_replays(&cluster), 0);
}

#[test]
fn inputs_of_requests_that_wait_for_a_holder_are_not_rebuilt() {
    let mut cluster = start_cluster_with_workers();
    let objects = list_other_objects(&cluster);
    cluster.wait_for_checkpoint();
    let holder = crash_holders(&mut cluster);
    // Each reads another version of the shared object, which is not the last one of its cut.
    for &object in &objects[..5] {
        cluster
            .submit_operation(CLIENT, Operation { cost_us: 50, ..Operation::write(SHARED_OBJECT) });
        let transfer = Operation { cost_us: 50, ..create_transfer(OBJECT, object) };
        cluster.submit_operation(CLIENT, read_shared_object(transfer));
    }
    send_writes(&mut cluster, &objects[5..], 6 * SECOND);
    assert_eq!(cluster.get_status(holder).uncertified_request_count.min(5), 5);
    cluster.resume_replica(holder);
    send_writes(&mut cluster, &objects[5..], 3 * SECOND);
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    assert_eq!(count_replays(&cluster), 0);
}

#[test]
fn outputs_are_released_after_the_return_of_a_holder_while_checkpoints_lag() {
    // A worker's outputs reach their limit with about 500 of these objects.
    let sizes = Options { mean_object_bytes: Some(2_000_000), ..create_options_with_workers() };
    let mut cluster = Cluster::start(sizes);
    cluster.wait_until_healthy();
    let maintainers = cluster.get_maintainers(OBJECT);
    let is_other = |&object: &ObjectId| cluster.get_maintainers(object) != maintainers;
    let objects = Vec::from_iter((0..1000).map(ObjectId).filter(is_other));
    let holder = crash_holders(&mut cluster);
    let waiting = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    send_writes(&mut cluster, &objects, 5 * SECOND);
    cluster.set_history_stalled(true);
    cluster.resume_replica(holder);
    send_writes(&mut cluster, &objects, 10 * SECOND);
    assert!(cluster.get_submission(waiting).accepted.is_some());
    let percent = cluster.get_status(holder).checkpoint_backlog_percent;
    assert!(percent < 20, "the backlog is {percent}%");
    cluster.set_history_stalled(false);
    cluster.wait_for_checkpoint();
}

#[test]
fn keys_of_a_blocked_index_node_block_no_further_objects() {
    let mut cluster = start_cluster_with_workers();
    let (objects, holder) = (list_other_objects(&cluster), crash_holders(&mut cluster));
    // Each blocks one of the client's 256 tables of keys.
    for index in 0..30 {
        let write = Operation { cost_us: 50, ..Operation::write(OBJECT) };
        cluster.submit_with_key(CLIENT, write, &format!("early {index}"));
    }
    cluster.run_for(3 * SECOND);
    let blocked_count = cluster.get_status(holder).uncertified_request_count;
    assert!(blocked_count >= 20, "{blocked_count} requests are ordered");
    for (index, &object) in objects.iter().enumerate() {
        cluster.submit_with_key(CLIENT, Operation::write(object), &format!("late {index}"));
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status(holder).uncertified_request_count, blocked_count);
    cluster.resume_replica(holder);
    cluster.wait_for_all_answers();
}

#[test]
fn rebuild_of_a_released_version_does_not_go_back_through_the_outage() {
    for age_ms in [20_100, 20_400, 20_700] {
        assert_rebuild_stays_in_its_cut(age_ms * MILLISECOND);
    }
}

/// Loses the output of a request that is ordered `outage_age` into an outage.
fn assert_rebuild_stays_in_its_cut(outage_age: Duration) {
    let mut cluster = Cluster::start(Options { cache_bytes: 1, ..create_options_with_workers() });
    cluster.wait_until_healthy();
    let objects = list_other_objects(&cluster);
    let maintainers = cluster.get_maintainers(objects[0]);
    maintainers.iter().for_each(|replica| cluster.back_up(replica));
    let holder = crash_holders(&mut cluster);
    cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    send_writes(&mut cluster, &objects[1..], outage_age);
    cluster.submit_operation(CLIENT, read_shared_object(Operation::write(objects[0])));
    send_writes(&mut cluster, &objects[1..], 5 * SECOND);
    // Only the stable version stays intact.
    cluster.lose_object(objects[0]);
    maintainers.iter().for_each(|replica| cluster.restore_object(replica, objects[0]));
    cluster.call_operation(CLIENT, Operation::read(objects[0])).unwrap();
    // A cut has ten writes of the shared object, and up to four replicas rebuild them.
    let replay_count = count_replays(&cluster);
    assert!((1..=4 * 12).contains(&replay_count), "{replay_count} replays");
    cluster.resume_replica(holder);
    cluster.wait_for_checkpoint();
}
