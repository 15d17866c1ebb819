use std::time::Duration;

use selex_types::{ArchivedRange, HistoryItem, HistoryPosition, QueryResponse, Sequence};

use super::ORIGIN;
use super::fixture::{Behavior, Fixture, SECOND};
use crate::coordinator::{ConnectionId, Requester};

const TWO_DAYS: Duration = Duration::from_secs(48 * 3600);

fn create_complete_fixture() -> Fixture {
    let mut fixture = Fixture::new(5, 1, 2);
    fixture.run_until_complete();
    fixture
}

fn create_range(base: u64, last: u64) -> ArchivedRange {
    ArchivedRange { base: Sequence(base), last: Sequence(last) }
}

/// Makes the peers report `sequences` as the archiver's position, and returns the replica's own.
fn report_archiver(fixture: &mut Fixture, sequences: &[u64]) -> Option<u64> {
    for (index, peer) in fixture.peers.iter_mut().enumerate() {
        peer.inventory.archived_sequence = sequences.get(index).copied().map(Sequence);
    }
    fixture.run_for(SECOND);
    fixture.history.get_status().archived_sequence.map(|sequence| sequence.0)
}

/// Fills the disk until the replica has released unarchived records, which its peers keep.
fn overflow_disk(fixture: &mut Fixture, max_bytes: u64) {
    let archived = fixture.history.get_status().archived_sequence.unwrap().0;
    (fixture.history.retention.max_bytes, fixture.free_bytes) = (Some(max_bytes), 0);
    report_archiver(fixture, &[archived; 9]);
    fixture.run_for(10 * SECOND);
}

#[test]
fn records_expire_by_running_time_and_epoch_certificates_never() {
    let mut fixture = create_complete_fixture();
    fixture.certify_checkpoint(TWO_DAYS, SECOND);
    assert_eq!(fixture.get_first_sequence(), 1);
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    assert_eq!(fixture.get_first_sequence(), 51);
    assert!(fixture.history.is_complete() && fixture.history.index.has_epoch(1));
}

#[test]
fn unarchived_records_are_released_neither_for_their_age_nor_for_the_size_limit() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(Some(create_range(0, 25)));
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    assert_eq!(fixture.get_first_sequence(), 21);

    fixture.history.retention.max_bytes = Some(fixture.history.get_status().byte_count - 1);
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    assert_eq!(fixture.get_first_sequence(), 21);
}

#[test]
fn archiver_position_follows_the_peers_but_not_three_liars() {
    let mut fixture = create_complete_fixture();
    assert_eq!(report_archiver(&mut fixture, &[50; 3]), None);
    assert_eq!(report_archiver(&mut fixture, &[50, 50, 50, 20]), Some(20));
    assert_eq!(report_archiver(&mut fixture, &[20; 3]), Some(20));
    assert_eq!(report_archiver(&mut fixture, &[20; 2]), None);
}

#[test]
fn stale_inventories_do_not_undo_a_detachment() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(None);
    assert_eq!(report_archiver(&mut fixture, &[20; 9]), None);
}

#[test]
fn missed_detachment_or_attachment_is_adopted_from_the_peers() {
    for (range, reports, expected) in
        [(Some(create_range(0, 15)), &[][..], None), (None, &[20; 9], Some(20))]
    {
        let mut fixture = create_complete_fixture();
        fixture.history.acknowledge_archive(range);
        assert_ne!(report_archiver(&mut fixture, reports), expected);
        fixture.run_for(10 * SECOND);
        assert_eq!(report_archiver(&mut fixture, reports), expected);
    }
}

#[test]
fn peers_that_have_released_unarchived_records_do_not_detach_the_archiver() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(Some(create_range(0, 15)));
    fixture.peers.iter_mut().for_each(|peer| peer.inventory.first = Sequence(31));
    fixture.run_for(20 * SECOND);
    assert_eq!(report_archiver(&mut fixture, &[]), Some(15));
}

#[test]
fn missed_detachment_is_adopted_after_the_peers_have_released_the_records() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(Some(create_range(0, 15)));
    for peer in &mut fixture.peers {
        (peer.inventory.first, peer.inventory.denies_archiver) = (Sequence(31), true);
    }
    fixture.run_for(20 * SECOND);
    assert_eq!(report_archiver(&mut fixture, &[]), None);
}

#[test]
fn position_is_reported_and_stored_after_a_release_for_space() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(Some(create_range(0, 5)));
    let chunk_bytes = fixture.chunks[0].records.len() as u64;
    overflow_disk(&mut fixture, 2 * chunk_bytes);
    assert!(fixture.get_first_sequence() > 11);
    assert_eq!(fixture.history.get_status().archived_sequence, Some(Sequence(5)));
    fixture.restart_history();
    assert_eq!(fixture.history.get_status().archived_sequence, Some(Sequence(5)));
}

#[test]
fn records_that_were_released_for_space_are_fetched_again_once_the_disk_has_space() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(Some(create_range(0, 15)));
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    let byte_count = fixture.history.get_status().byte_count;
    let chunk_bytes = fixture.chunks[0].records.len() as u64;
    overflow_disk(&mut fixture, byte_count - 2 * chunk_bytes);
    let fetched_bytes = fixture.outbox.counters.fetched_history_bytes;
    let position = report_archiver(&mut fixture, &[15; 9]);
    assert_eq!((position, fixture.get_first_sequence()), (Some(15), 31));
    assert_eq!(fixture.outbox.counters.fetched_history_bytes, fetched_bytes);

    fixture.free_bytes = 1 << 40;
    fixture.peers.iter_mut().for_each(|peer| peer.behavior = Behavior::Withholding);
    fixture.run_for(2 * SECOND);
    assert!(!fixture.history.is_complete());
    fixture.peers.iter_mut().for_each(|peer| peer.behavior = Behavior::Correct);
    fixture.run_until_complete();
    assert_eq!(fixture.get_first_sequence(), 11);
}

#[test]
fn records_are_fetched_again_once_they_fit_the_size_limit() {
    let mut fixture = create_complete_fixture();
    fixture.history.retention.max_bytes = Some(fixture.history.get_status().byte_count - 1);
    fixture.certify_checkpoint(SECOND, SECOND);
    fixture.run_for(SECOND);
    assert_eq!(fixture.get_first_sequence(), 11);
    fixture.history.retention.max_bytes = None;
    fixture.run_for(SECOND);
    assert_eq!(fixture.get_first_sequence(), 1);
}

/// A wiped replica that reaches only one peer. All peers have the archiver's position 5.
fn create_partitioned_fixture() -> Fixture {
    let mut fixture = Fixture::new(5, 1, 0);
    fixture.peers[1..].iter_mut().for_each(|peer| peer.behavior = Behavior::Silent);
    fixture.peers.iter_mut().for_each(|peer| peer.inventory.archived_sequence = Some(Sequence(5)));
    fixture
}

#[test]
fn later_archive_is_not_accepted_while_the_position_is_unknown() {
    let mut fixture = create_partitioned_fixture();
    fixture.run_for(SECOND);
    fixture.history.acknowledge_archive(Some(create_range(30, 40)));
    fixture.peers.iter_mut().for_each(|peer| peer.behavior = Behavior::Correct);
    assert_eq!(report_archiver(&mut fixture, &[5; 9]), Some(5));
}

#[test]
fn archive_is_accepted_if_no_reported_position_precedes_it() {
    for (range, expected) in [(create_range(5, 20), Some(20)), (create_range(6, 20), None)] {
        let mut fixture = create_partitioned_fixture();
        fixture.peers[..6].iter_mut().for_each(|peer| peer.behavior = Behavior::Correct);
        assert_eq!(report_archiver(&mut fixture, &[5]), None);
        assert!(!fixture.history.is_complete());
        fixture.history.acknowledge_archive(Some(range));
        assert_eq!(report_archiver(&mut fixture, &[5]), expected);
    }
}

#[test]
fn archive_that_lacks_a_released_record_is_not_attached() {
    let mut fixture = create_complete_fixture();
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    fixture.history.acknowledge_archive(Some(create_range(0, 15)));
    assert_eq!(fixture.history.get_status().archived_sequence, None);
}

#[test]
fn size_limit_releases_nothing_while_the_position_is_unknown() {
    let mut fixture = create_partitioned_fixture();
    fixture.history.retention.max_bytes = Some(fixture.chunks[0].records.len() as u64);
    fixture.run_for(3 * SECOND);
    assert_eq!(fixture.get_first_sequence(), 1);
    assert!(!fixture.history.is_complete());
}

/// Release 0.5 reports no position once it has released an unarchived record.
#[test]
fn passed_positions_of_release_0_5_are_no_detachment() {
    for has_position in [true, false] {
        let mut fixture = create_complete_fixture();
        if has_position {
            fixture.history.acknowledge_archive(Some(create_range(0, 15)));
        }
        fixture.run_for(SECOND);
        fixture.peers[2..].iter_mut().for_each(|peer| peer.inventory.first = Sequence(31));
        fixture.restart_history();
        fixture.peers[..2]
            .iter_mut()
            .for_each(|it| it.inventory.archived_sequence = Some(Sequence(15)));
        fixture.run_for(20 * SECOND);
        fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
        assert_eq!(fixture.get_first_sequence(), if has_position { 11 } else { 1 });
    }
}

#[test]
fn unarchived_records_are_not_absent_while_one_peer_has_them() {
    let mut fixture = Fixture::new(5, 1, 0);
    fixture.peers[0].behavior = Behavior::Withholding;
    fixture.peers[1..].iter_mut().for_each(|peer| peer.inventory.first = Sequence(31));
    report_archiver(&mut fixture, &[15; 9]);
    fixture.run_for(30 * SECOND);
    assert!(!fixture.history.is_complete());
    fixture.peers[0].behavior = Behavior::Correct;
    fixture.run_until_complete();
    assert!(fixture.get_first_sequence() <= 11);
}

#[test]
fn full_disk_keeps_its_copy_unless_four_peers_have_all_unarchived_records() {
    let mut fixture = Fixture::new(5, 1, 0);
    fixture.peers[..3].iter_mut().for_each(|peer| peer.behavior = Behavior::Withholding);
    fixture.peers[3..].iter_mut().for_each(|peer| peer.inventory.first = Sequence(21));
    report_archiver(&mut fixture, &[5; 9]);
    fixture.run_for(15 * SECOND);
    overflow_disk(&mut fixture, 1);
    assert_eq!(fixture.get_first_sequence(), 21);
    assert!(!fixture.history.is_complete());
}

#[test]
fn second_archive_releases_no_record_from_before_its_base() {
    let mut fixture = create_complete_fixture();
    fixture.history.acknowledge_archive(Some(create_range(0, 15)));
    fixture.history.acknowledge_archive(Some(create_range(30, 40)));
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    assert_eq!(fixture.get_first_sequence(), 11);

    fixture.history.acknowledge_archive(Some(create_range(0, 30)));
    fixture.history.acknowledge_archive(Some(create_range(30, 40)));
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    assert_eq!(fixture.get_first_sequence(), 41);
}

#[test]
fn archiver_position_is_confirmed_only_once_it_is_written() {
    let mut fixture = create_complete_fixture();
    let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
    for range in [Some(create_range(0, 15)), Some(create_range(0, 25)), None] {
        fixture.history.acknowledge_archive(range);
        assert_eq!(fixture.history.confirm_archived_sequence(requester), None);
        let expected = range.map(|range| range.last);
        assert_eq!(fixture.run_until_response(), QueryResponse::ArchiveAcknowledged(expected));
        assert_eq!(fixture.stored_items.values().last(), Some(&HistoryItem::Archived(expected)));
    }
}

const RESTORED_SEQUENCE: Sequence = Sequence(100);
const AMBIGUOUS: Option<QueryResponse> = Some(QueryResponse::ChangesAmbiguous);

/// The cluster's first record follows `origin_sequence`, and the peers retain those from `first` on.
fn create_fixture_with_origin(origin_sequence: Sequence, first: u64) -> Fixture {
    let origin = HistoryPosition { sequence: origin_sequence, ..ORIGIN };
    let mut fixture = Fixture::with_origin(origin, 5, 1, 0);
    fixture.peers.iter_mut().for_each(|peer| peer.inventory.first = Sequence(first));
    fixture.run_until_complete();
    fixture
}

#[test]
fn origin_decides_on_a_bare_sequence_after_the_first_record_is_released() {
    for (origin, expected) in [(Sequence(0), None), (RESTORED_SEQUENCE, AMBIGUOUS)] {
        let mut fixture = create_fixture_with_origin(origin, origin.0 + 1);
        fixture.history.retention.max_bytes = Some(fixture.history.get_status().byte_count / 2);
        fixture.certify_checkpoint(SECOND, SECOND);
        fixture.run_for(SECOND);
        for _ in 0..2 {
            assert_eq!(fixture.history.index.find_origin_sequence(), None);
            assert_eq!(fixture.query_bare_sequence(Sequence(origin.0 + 45)), expected);
            fixture.restart_history();
        }
    }
}

#[test]
fn wiped_replica_learns_the_origin_from_four_peers_but_not_from_three_liars() {
    for (report_count, expected) in [(3, AMBIGUOUS), (4, None)] {
        let mut fixture = create_fixture_with_origin(Sequence(0), 21);
        for peer in &mut fixture.peers[..report_count] {
            peer.inventory.origin_sequence = Some(Sequence(0));
        }
        fixture.run_for(SECOND);
        assert_eq!(fixture.query_bare_sequence(Sequence(45)), expected);
    }
}

/// An earlier release has released the only record that showed its restore.
#[test]
fn bare_sequence_is_refused_if_no_replica_has_seen_the_restore() {
    let mut fixture = create_fixture_with_origin(RESTORED_SEQUENCE, 121);
    assert_eq!(fixture.query_bare_sequence(Sequence(145)), AMBIGUOUS);
}

/// The source may itself have been restored, and then two clusters have used that number.
#[test]
fn bare_sequence_of_the_last_restored_request_is_refused() {
    let mut fixture = create_fixture_with_origin(RESTORED_SEQUENCE, 101);
    assert_eq!(fixture.query_bare_sequence(RESTORED_SEQUENCE), AMBIGUOUS);
}
