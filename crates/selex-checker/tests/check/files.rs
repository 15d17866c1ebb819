//! Merging of histories, and files that cannot be checked.

use std::time::Duration;

use selex_checker::*;
use selex_types::{ReplicaId, Timestamp, WallTime};

use crate::server::*;
use crate::service::*;

#[test]
fn clock_skew_is_allowed_only_between_machines() {
    let mut server = Server::new();
    server.read_object(3).sent_at.0 += 1_000;
    server.write_object(3);
    let mut records = server.list_records();
    let read = records.remove(1);
    let count_violations = |machine: &str, skew_us| {
        let header = Header { machine: machine.into(), ..server.header.clone() };
        let clock_skew = Duration::from_micros(skew_us);
        let files = [(&server.header, records.clone()), (&header, vec![read.clone()])];
        check_files(&files, &CheckOptions { clock_skew, ..Default::default() }).violation_count
    };
    assert_eq!(count_violations("another machine", 1_000), 0);
    assert_eq!(count_violations("another machine", 900), 1);
    assert_eq!(count_violations(&server.header.machine, 1_000), 1);
}

/// Returns samples with a round trip of 4 us, for a clock that is `offset_us` ahead of those of
/// replicas 0 to 2. Replica 3 makes it appear `false_offset_us` ahead.
fn create_clock_samples(offset_us: u64, false_offset_us: u64) -> Vec<Record> {
    let offsets_us = [offset_us, offset_us, offset_us, false_offset_us];
    Vec::from_iter((0..).zip(offsets_us).map(|(replica, offset_us)| {
        Record::ClockSample(ClockSample {
            replica: ReplicaId(replica),
            sent_at: WallTime(offset_us),
            replica_time: Timestamp(2),
            received_at: WallTime(offset_us + 4),
        })
    }))
}

#[test]
fn measured_clock_offset_replaces_the_assumed_skew() {
    for (read_offset_us, write_offset_us) in [(40_000, 0), (0, 40_000)] {
        let check_inversion = |inversion_us: u64, false_offset_us| {
            let mut server = Server::new();
            server.read_object(3).sent_at.0 += 15 + inversion_us + read_offset_us;
            get_acceptance(server.write_object(3)).accepted_at.0 += write_offset_us;
            let mut records = server.list_records();
            let mut other_records = vec![records.remove(1)];
            records.extend(create_clock_samples(write_offset_us, 50_000));
            other_records.extend(create_clock_samples(read_offset_us, false_offset_us));
            let header = Header { machine: "another machine".into(), ..server.header.clone() };
            let files = [(&server.header, records), (&header, other_records)];
            let report = check_files(&files, &CheckOptions::default());
            (report.violation_count, report.clock_uncertainty_us)
        };
        for false_offset_us in [0, 1_000_000] {
            assert_eq!(check_inversion(4, false_offset_us), (0, 8));
            assert_eq!(check_inversion(5, false_offset_us), (1, 8));
        }
    }
}

#[test]
fn later_run_needs_the_earlier_history_or_the_changed_objects() {
    let mut server = Server::new();
    server.serve_traffic(30);
    let earlier = (&server.header.clone(), server.list_records());
    let initial_objects = server.objects.iter().map(|(&object, contents)| Record::InitialObject {
        object,
        bytes: contents.to_vec().into(),
    });
    let initial_objects: Vec<Record> = initial_objects.collect();
    server.requests.clear();
    server.header.start_sequence = server.sequence;
    server.serve_traffic(30);
    assert!(server.check_history().violation_count > 0);

    let later = (&server.header, [initial_objects, server.list_records()].concat());
    for (files, expected_count) in [(vec![later.clone()], 30), (vec![later, earlier], 60)] {
        let report = check_files(&files, &CheckOptions::default());
        assert_eq!((report.checked_count, report.violations), (expected_count, vec![]));
    }
}

#[test]
fn every_truncation_and_changed_byte_is_an_error() {
    let mut server = Server::with_state(1);
    server.write_object(0);
    let directory = tempfile::tempdir().unwrap();
    let path = write_history(&directory.path().join("a"), &server.header, &server.list_records());
    let original = std::fs::read(&path).unwrap();
    let check_bytes = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        check_histories(&[&path], create_model, &CheckOptions::default(), |_, _| {})
    };
    for index in 0..original.len() {
        assert!(matches!(check_bytes(&original[..index]), Err(HistoryError::Incomplete(_))));
        let mut changed = original.clone();
        changed[index] ^= 0x10;
        assert!(check_bytes(&changed).is_err(), "byte {index} is not covered");
    }
}

#[test]
fn histories_of_releases_0_3_and_0_4_are_refused() {
    for expected in [2, 3] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, [&b"selex history\n"[..], &u16::to_le_bytes(expected)].concat())
            .unwrap();
        let result =
            check_histories(&[file.path()], create_model, &CheckOptions::default(), |_, _| {});
        assert!(
            matches!(result, Err(HistoryError::UnsupportedVersion { version, .. }) if version == expected),
            "{result:?}"
        );
    }
}

#[test]
fn histories_of_different_clusters_are_not_merged() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [1, 2].map(|object_count| {
        let header = Server::with_state(object_count).header;
        write_history(&directory.path().join(object_count.to_string()), &header, &[])
    });
    let result = check_histories(&paths, create_model, &CheckOptions::default(), |_, _| {});
    assert!(matches!(result, Err(HistoryError::DifferentClusters { .. })));
}
