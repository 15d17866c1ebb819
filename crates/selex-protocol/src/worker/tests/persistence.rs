use super::*;

/// Returns a job for `keys`, each of whose values is its version.
fn create_job(id: u64, priority: PersistPriority, keys: &[ObjectVersion]) -> WorkerCommand {
    let create_entry = |&ObjectVersion { object, version }: &ObjectVersion| {
        let digest = create_object(version.0 as u8).digest();
        (ObjectEntry::from_digest(object, version, digest), Vec::new())
    };
    let entries = keys.iter().map(create_entry).collect();
    WorkerCommand::Persist(PersistJob {
        id: PersistJobId(id),
        priority,
        verifies_stored_pages: false,
        entries,
    })
}

fn get_correct_value(request: &SentRequest) -> Option<u8> {
    Some(request.key.version.0 as u8)
}

fn list_persisted_jobs(harness: &Harness) -> Vec<u64> {
    let jobs = harness.events.iter().flat_map(|event| match event {
        WorkerEvent::Persisted(jobs) => &jobs[..],
        _ => &[],
    });
    jobs.map(|job| job.0).collect()
}

#[test]
fn jobs_from_memory_disk_and_peers_share_one_sync() {
    let mut harness = Harness::new();
    let keys = [create_key(1, 1), create_key(2, 2), create_key(3, 3)];
    harness.send_command(create_task(1, ObjectId(1), TaskInput::Absent));
    harness.run_executions();
    harness.disk.insert(keys[1], create_object(2));
    harness.send_commands(
        (0..3).map(|index| {
            create_job(index as u64, PersistPriority::Maintainer, &keys[index..=index])
        }),
    );
    harness.send_command(create_job(3, PersistPriority::Maintainer, &[]));
    assert_eq!(harness.respond_to_all(get_correct_value).len(), 1);
    assert_eq!((list_persisted_jobs(&harness).len(), harness.sync_count), (4, 1));
    assert!(harness.durable_disk.keys().eq(&keys));
}

#[test]
fn present_version_is_synced_before_it_is_reported() {
    let mut harness = Harness::new();
    harness.disk.insert(create_key(1, 1), create_object(1));
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[create_key(1, 1)]));
    assert_eq!((list_persisted_jobs(&harness), harness.durable_disk.len()), (vec![0], 1));
}

#[test]
fn stored_version_with_another_digest_is_replaced() {
    let mut harness = Harness::new();
    harness.disk.insert(create_key(1, 1), create_object(99));
    harness.send_command(create_job(0, PersistPriority::Repair, &[create_key(1, 1)]));
    harness.respond_to_all(get_correct_value);
    assert_eq!(harness.durable_disk[&create_key(1, 1)], create_object(1));
}

#[test]
fn stalled_job_delays_others_briefly_and_ends_when_superseded() {
    let mut harness = Harness::new();
    harness.send_commands([
        create_job(0, PersistPriority::Maintainer, &[create_key(1, 1)]),
        create_job(1, PersistPriority::Maintainer, &[]),
    ]);
    harness.advance_ms(30);
    assert_eq!(list_persisted_jobs(&harness), [1]);
    harness.stabilize(1, &[create_key(1, 1)]);
    assert_eq!(list_persisted_jobs(&harness), [1]);
    harness.stabilize(2, &[create_key(1, 2)]);
    assert_eq!(list_persisted_jobs(&harness), [1, 0]);
}

#[test]
fn release_voids_only_earlier_jobs() {
    let mut harness = Harness::new();
    let key = create_key(1, 1);
    let release =
        WorkerCommand::Release { bucket: get_bucket(key.object, 64), sequence: Sequence(9) };
    harness.send_commands([
        create_job(0, PersistPriority::Repair, &[key]),
        create_job(1, PersistPriority::Repair, &[create_key(2, 1)]),
    ]);
    harness.send_command(release);
    harness.advance_ms(300);
    assert_eq!((list_persisted_jobs(&harness), harness.disk.len()), (vec![0], 0));
    harness.send_command(create_job(2, PersistPriority::Maintainer, &[key]));
    harness.advance_ms(1000);
    harness.respond_to_all(get_correct_value);
    assert!(harness.durable_disk.contains_key(&key));
}

/// Returns a worker that stores version 1 of an object, and its request for version 2.
fn request_patch() -> (Harness, SentRequest) {
    let mut harness = Harness::new();
    harness.disk.insert(create_key(1, 1), create_object(1));
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[create_key(1, 2)]));
    let request = harness.take_only_request();
    (harness, request)
}

#[test]
fn maintainer_stores_changed_pages_without_loading_the_object() {
    let (mut harness, request) = request_patch();
    harness.respond(&request, Some(2));
    assert_eq!((list_persisted_jobs(&harness), harness.load_count), (vec![0], 0));
    assert_eq!(harness.worker.get_counters().fetched_bytes, PAGE_BYTES as u64);
    assert_eq!(harness.durable_disk[&request.key], create_object(2));
}

#[test]
fn maintainer_of_a_one_page_object_fetches_only_the_bytes_from_the_first_change() {
    let mut harness = Harness::new();
    let base = Object::from_bytes(vec![1; 2000].into()).unwrap();
    let access = Access { object: ObjectId(1), mode: AccessMode::Write };
    let mut view = selex_service::ObjectView::new(access, base.clone());
    view.write_at(1900, &[2; 50]);
    view.append(&[3; 32]);
    let (key, object) = (create_key(1, 2), view.into_object());
    harness.disk.insert(create_key(1, 1), base);
    let WorkerCommand::Persist(mut job) = create_job(0, PersistPriority::Maintainer, &[key]) else {
        unreachable!()
    };
    job.entries[0].0 = ObjectEntry::new(key.object, key.version, &object);
    harness.send_command(WorkerCommand::Persist(job));
    let SentRequest { source, fetch_id, base, .. } = harness.take_only_request();
    let message = FetchMessage::Response { fetch_id, delta: Some(object.compute_delta(&base)) };
    harness.handle_inputs(vec![Input::Message { sender: Peer::Worker(source), message }]);
    assert_eq!(harness.durable_disk[&key], object);
    assert_eq!(harness.worker.get_counters().fetched_bytes, 132);
}

#[test]
fn failed_patch_falls_back_to_an_acquisition() {
    let failures: [fn(&mut Harness, &SentRequest); 4] = [
        |harness, request| harness.respond(request, None),
        |harness, request| {
            harness.respond(request, Some(99));
            assert!(harness.events.contains(&WorkerEvent::WrongBytes(request.source.replica)));
        },
        |harness, _| harness.advance_ms(1000),
        |harness, request| {
            harness.disk.clear();
            harness.respond(request, Some(2));
        },
    ];
    for cause_failure in failures {
        let (mut harness, request) = request_patch();
        cause_failure(&mut harness, &request);
        assert!(
            list_persisted_jobs(&harness).is_empty() && !harness.disk.contains_key(&request.key)
        );
        harness.respond_to_all(get_correct_value);
        assert_eq!(list_persisted_jobs(&harness), [0]);
        assert_eq!(harness.durable_disk[&request.key], create_object(2));
    }
}

#[test]
fn release_follows_an_earlier_patch() {
    let (mut harness, SentRequest { source, fetch_id, key, base }) = request_patch();
    let message =
        FetchMessage::Response { fetch_id, delta: Some(create_object(2).compute_delta(&base)) };
    let release =
        WorkerCommand::Release { bucket: get_bucket(key.object, 64), sequence: key.version };
    harness.handle_inputs(vec![
        Input::Message { sender: Peer::Worker(source), message },
        Input::Command(release),
    ]);
    assert!(harness.disk.is_empty() && harness.requests.is_empty());
}

#[test]
fn prune_keeps_the_base_of_a_pending_patch_until_the_next_prune() {
    let (mut harness, request) = request_patch();
    let [oldest, base, later] = [0, 1, 3].map(|version| create_key(1, version));
    harness.disk.extend([(oldest, create_object(0)), (later, create_object(3))]);
    harness.send_command(WorkerCommand::Prune(request.key.version));
    harness.respond(&request, Some(2));
    assert_eq!(list_persisted_jobs(&harness), [0]);
    assert!(harness.durable_disk.keys().eq(&[base, request.key, later]));
    // No job requests a sync after this one.
    harness.send_command(WorkerCommand::Prune(request.key.version));
    harness.advance_ms(5000);
    assert!(harness.durable_disk.keys().eq(&[request.key, later]));
}

#[test]
fn prune_follows_earlier_writes() {
    let mut harness = Harness::new();
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[create_key(1, 1)]));
    let SentRequest { source, fetch_id, base, .. } = harness.take_only_request();
    harness.disk.insert(create_key(1, 2), create_object(2));
    let message =
        FetchMessage::Response { fetch_id, delta: Some(create_object(1).compute_delta(&base)) };
    harness.handle_inputs(vec![
        Input::Message { sender: Peer::Worker(source), message },
        Input::Command(WorkerCommand::Prune(Sequence(2))),
    ]);
    assert_eq!(list_persisted_jobs(&harness), [0]);
    assert!(harness.durable_disk.keys().eq(&[create_key(1, 2)]));
}

#[test]
fn standby_fetches_only_objects_of_which_it_has_no_version() {
    let mut harness = Harness::new();
    harness.disk.insert(create_key(1, 1), create_object(1));
    harness.send_command(create_job(
        0,
        PersistPriority::Standby,
        &[create_key(1, 5), create_key(2, 6)],
    ));
    harness.respond_to_all(get_correct_value);
    assert_eq!(list_persisted_jobs(&harness), [0]);
    assert!(harness.disk.keys().eq(&[create_key(1, 1), create_key(2, 6)]));
}

#[test]
fn repair_keeps_its_rate_and_stays_out_of_the_cache() {
    let mut harness = Harness::new();
    let object_count = REPAIR_BYTES_PER_SECOND / (3 * PAGE_BYTES as u64) * 4;
    let keys: Vec<_> = (0..object_count).map(|id| create_key(id, 1)).collect();
    harness.send_command(create_job(0, PersistPriority::Repair, &keys));
    let mut elapsed_ms = 0;
    while list_persisted_jobs(&harness).is_empty() {
        harness.respond_to_all(get_correct_value);
        harness.advance_ms(10);
        elapsed_ms += 10;
    }
    assert!((3900..4600).contains(&elapsed_ms), "{elapsed_ms}");
    assert_eq!(harness.durable_disk.len(), keys.len());
    assert!(keys.iter().all(|&key| harness.worker.context.memory.find_base(key).is_none()));
}

#[test]
fn unavailable_entries_do_not_block_the_window() {
    let mut harness = Harness::new();
    let unavailable: Vec<_> = (0..600).map(|id| create_key(id, 1)).collect();
    let jobs = [
        create_job(0, PersistPriority::Maintainer, &unavailable),
        create_job(1, PersistPriority::Maintainer, &[create_key(999, 2)]),
    ];
    harness.send_commands(jobs);
    for _ in 0..30 {
        harness.respond_to_all(|request| (request.key.version.0 == 2).then_some(2));
        harness.advance_ms(10);
    }
    assert_eq!(list_persisted_jobs(&harness), [1]);
}

#[test]
fn queued_requests_are_neither_repeated_nor_postponed() {
    let mut harness = Harness::new();
    let keys: Vec<_> = (0..100).map(|id| create_key(id, 1)).collect();
    harness.send_command(create_job(0, PersistPriority::Repair, &keys));
    // The link delivers one response at a time, and slows down to one in 40 s.
    let mut transfer_ms = 50;
    for _ in 0..4 * keys.len() {
        harness.advance_ms(transfer_ms);
        transfer_ms = (transfer_ms * 5 / 4).min(40_000);
        let Some(request) = harness.requests.pop_front() else { break };
        harness.respond(&request, Some(1));
    }
    assert_eq!(list_persisted_jobs(&harness), [0]);
}

#[test]
fn search_does_not_report_an_unreadable_version_as_absent() {
    let mut harness = Harness::new();
    let keys = [create_key(1, 1), create_key(2, 1)];
    harness.disk.insert(keys[0], create_object(1));
    harness.is_disk_unreadable = true;
    let entries = keys.map(|key| ObjectEntry::new(key.object, key.version, &create_object(1)));
    harness.send_commands(entries.map(|entry| {
        WorkerCommand::FindVersion(selex_types::VersionSearch {
            entry,
            accepts_older_version: false,
            verifies_copy: true,
        })
    }));
    let absent_keys = harness.events.iter().filter_map(|event| match event {
        WorkerEvent::Absent(search) => Some(search.entry.key()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(absent_keys), [keys[1]]);
}

#[test]
fn search_reports_a_cached_copy_as_neither_present_nor_absent() {
    let (mut harness, key) = (Harness::new(), create_key(1, 1));
    harness.submit_task(2, key, Some(create_location(1, &[1])));
    harness.respond_to_all(|_| Some(1));
    let entry = ObjectEntry::new(key.object, key.version, &create_object(1));
    for (is_stored, verifies_copy) in [(false, false), (false, true), (true, true)] {
        harness.disk.extend(is_stored.then(|| (key, create_object(1))));
        harness.events.clear();
        let search = VersionSearch { entry, accepts_older_version: true, verifies_copy };
        harness.send_command(WorkerCommand::FindVersion(search));
        match harness.events[..] {
            [WorkerEvent::Present(_)] if is_stored => {}
            [] if !is_stored => {}
            _ => panic!("{search:?} gives {:?}; is_stored is {is_stored}", harness.events),
        }
    }
}

/// So the event need not name its search.
#[test]
fn every_kind_of_search_reports_only_a_verified_copy_as_present() {
    let key = create_key(1, 2);
    let entry = ObjectEntry::new(key.object, key.version, &create_object(1));
    for (accepts_older_version, verifies_copy) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        for (version, value, is_expected) in
            [(2, 1, verifies_copy), (1, 1, accepts_older_version), (2, 9, false), (1, 9, false)]
        {
            let mut harness = Harness::new();
            harness.disk.insert(create_key(1, version), create_object(value));
            let search = VersionSearch { entry, accepts_older_version, verifies_copy };
            harness.send_command(WorkerCommand::FindVersion(search));
            let is_present =
                harness.events.iter().any(|event| matches!(event, WorkerEvent::Present(_)));
            assert_eq!(is_present, is_expected, "{search:?}, version {version}, value {value}");
            if is_present {
                assert_eq!((harness.load_count, harness.disk[&key].digest()), (1, entry.digest));
            }
        }
    }
}

#[test]
fn superseded_copy_is_stored_unless_it_is_wrong_or_released() {
    let (older, newer) = (create_key(1, 1), create_key(1, 2));
    for (value, is_released) in [(1, false), (99, false), (1, true)] {
        // The acquisition has ended after the longer delay.
        for delay_ms in [0, 60_000] {
            let mut harness = Harness::new();
            harness.send_command(create_job(0, PersistPriority::Maintainer, &[older]));
            let request = harness.take_only_request();
            harness.send_command(create_job(1, PersistPriority::Maintainer, &[newer]));
            harness.stabilize(2, &[newer]);
            if is_released {
                let bucket = get_bucket(older.object, 64);
                harness.send_command(WorkerCommand::Release { bucket, sequence: older.version });
            }
            harness.advance_ms(delay_ms);
            harness.respond(&request, Some(value));
            assert_eq!(harness.disk.contains_key(&older), value == 1 && !is_released);
            assert!(!list_persisted_jobs(&harness).contains(&1));
        }
    }
}

#[test]
fn superseded_copy_is_not_stored_after_a_release_of_older_versions() {
    let (older, newer) = (create_key(1, 1), create_key(1, 2));
    let mut harness = Harness::new();
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[older]));
    let request = harness.take_only_request();
    harness.send_command(create_job(1, PersistPriority::Maintainer, &[newer]));
    harness.stabilize(2, &[newer]);
    let bucket = get_bucket(older.object, 64);
    harness.send_command(WorkerCommand::Release { bucket, sequence: Sequence(0) });
    harness.respond(&request, Some(1));
    assert!(!harness.disk.contains_key(&older));
}

#[test]
fn unanswered_request_for_a_copy_delays_only_requests_to_its_source() {
    let mut harness = Harness::new();
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[create_key(1, 1)]));
    let unanswered = harness.take_only_request();
    harness.send_command(create_job(1, PersistPriority::Maintainer, &[create_key(1, 2)]));
    for value in [None, Some(2)] {
        let request = harness.take_only_request();
        assert_ne!(request.source, unanswered.source);
        harness.respond(&request, value);
    }
    harness.advance_ms(30);
    assert_eq!(list_persisted_jobs(&harness), [1]);
}

#[test]
fn lost_request_for_an_unavailable_copy_does_not_block_a_later_version() {
    let mut harness = Harness::new();
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[create_key(1, 1)]));
    let lost = harness.take_only_request();
    let newer = create_key(1, 2);
    harness.send_command(create_job(1, PersistPriority::Maintainer, &[newer]));
    for _ in 0..50 {
        harness
            .respond_to_all(|sent| (sent.key == newer && sent.source == lost.source).then_some(2));
        harness.advance_ms(10);
    }
    assert_eq!(list_persisted_jobs(&harness), [1]);
}

#[test]
fn queue_is_bounded_if_versions_change_faster_than_the_link_carries_them() {
    let mut harness = Harness::new();
    let list_keys = |version| {
        Vec::from_iter((0..30).map(|index| create_key((version * 30 + index) % 120, version)))
    };
    for version in 1..=90 {
        harness.send_command(create_job(version, PersistPriority::Maintainer, &list_keys(version)));
        harness.stabilize(version, &list_keys(version));
        // The link carries 20 of the 30 versions per second, and any number of markers.
        for _ in 0..20 {
            harness.advance_ms(50);
            while let Some(request) = harness.requests.pop_front() {
                harness.respond(&request, get_correct_value(&request));
                if !request.is_marker() {
                    break;
                }
            }
        }
        let queued_count = harness.requests.iter().filter(|request| !request.is_marker()).count();
        assert!(
            version < 60 || queued_count < 100,
            "{queued_count} requests are queued after {version} s"
        );
    }
}

#[test]
fn search_loads_no_copy_while_its_release_is_queued() {
    let (mut harness, key) = (Harness::new(), create_key(1, 2));
    let entry = ObjectEntry::new(key.object, key.version, &create_object(1));
    let search = VersionSearch { entry, accepts_older_version: true, verifies_copy: false };
    let release =
        WorkerCommand::Release { bucket: get_bucket(key.object, 64), sequence: Sequence(9) };
    harness.disk.insert(create_key(1, 1), create_object(1));
    harness.send_commands([WorkerCommand::FindVersion(search), release]);
    assert_eq!(harness.load_count, 0);
    harness.disk.insert(create_key(1, 1), create_object(1));
    harness.send_command(WorkerCommand::FindVersion(search));
    assert!(harness.disk.contains_key(&key));
}

#[test]
fn refill_asks_a_second_source_only_after_a_period_without_progress() {
    let mut harness = Harness::new();
    harness.send_command(create_job(1, PersistPriority::Repair, &[create_key(1, 2)]));
    harness.advance_ms(1900);
    let first = harness.take_only_request();
    harness.advance_ms(150);
    assert_ne!(harness.take_only_request().source, first.source);
}

#[test]
fn late_patch_is_not_wrong_for_an_acquisition_that_is_still_loading_its_base() {
    let (mut harness, key) = (Harness::new(), create_key(1, 2));
    harness.disk.insert(create_key(1, 1), create_object(1));
    // The test withholds the result of the task's load.
    let location = Some(create_location(2, &[1]));
    let task = create_task(10, key.object, TaskInput::Version { version: key.version, location });
    let mut actions = Vec::new();
    harness.worker.handle(harness.now, Input::Command(task));
    harness.worker.poll_actions(harness.now, &mut actions);
    harness.send_command(create_job(0, PersistPriority::Maintainer, &[key]));
    let patch_request = harness.take_only_request();
    harness.advance_ms(200);
    harness.respond(&patch_request, Some(2));
    assert_eq!(harness.events, []);
    let inputs = actions.into_iter().filter_map(|action| harness.run_action(action)).collect();
    harness.handle_inputs(inputs);
    harness.respond_to_all(get_correct_value);
    harness.assert_executions(&[(10, 3)]);
}

#[test]
fn large_window_shrinks_when_its_versions_become_unavailable() {
    let mut harness = Harness::new();
    let keys: Vec<_> = (0..6000).map(|id| create_key(id, 1)).collect();
    harness.send_command(create_job(0, PersistPriority::Substitute, &keys));
    let count_acquisitions = |harness: &Harness| {
        keys.iter().filter(|&&key| harness.worker.persister.is_waiting_for(key)).count()
    };
    for _ in 0..5000 {
        let request = harness.requests.pop_front().unwrap();
        harness.respond(&request, Some(1));
    }
    assert!(count_acquisitions(&harness) > 900, "{}", count_acquisitions(&harness));
    for _ in 0..20 {
        harness.respond_to_all(|_| None);
        harness.advance_ms(20);
    }
    assert!(count_acquisitions(&harness) <= 512, "{}", count_acquisitions(&harness));
}
