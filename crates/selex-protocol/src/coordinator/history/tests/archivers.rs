//! Retention for the archivers in the replicated state.

use std::time::Duration;

use selex_types::{ArchivedRange, ArchiverEntry, ArchiverId, Sequence, UnnamedArchiver};

use super::fixture::{Behavior, Fixture, SECOND};

const TWO_DAYS: Duration = Duration::from_secs(48 * 3600);

/// Certifies archivers at `positions` after the retention, and returns the first retained record.
fn certify_positions(fixture: &mut Fixture, positions: &[u64]) -> u64 {
    let entries = (0..).zip(positions).map(|(number, &position)| ArchiverEntry {
        id: ArchiverId([number; 8]),
        location: String::new(),
        archived_sequence: Sequence(position),
        current_sequence: Sequence(position),
    });
    fixture.archivers.entries = entries.collect();
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    fixture.run_for(2 * SECOND);
    fixture.get_first_sequence()
}

fn create_fixture(unnamed: UnnamedArchiver) -> Fixture {
    let mut fixture = Fixture::new(5, 1, 0);
    fixture.run_until_complete();
    fixture.archivers.unnamed = unnamed;
    fixture
}

#[test]
fn slowest_archiver_counts_whatever_peers_and_queries_say() {
    let mut fixture = create_fixture(UnnamedArchiver::Absent);
    assert_eq!(certify_positions(&mut fixture, &[45, 15]), 11);
    fixture.history.acknowledge_archive(None);
    fixture.run_for(20 * SECOND);
    fixture
        .history
        .acknowledge_archive(Some(ArchivedRange { base: Sequence(0), last: Sequence(50) }));
    fixture.peers.iter_mut().for_each(|peer| peer.inventory.archived_sequence = Some(Sequence(50)));
    fixture.run_for(20 * SECOND);
    assert_eq!(certify_positions(&mut fixture, &[45, 15]), 11);
    assert_eq!(certify_positions(&mut fixture, &[45]), 41);
    assert_eq!(certify_positions(&mut fixture, &[]), 51);
}

#[test]
fn released_records_are_fetched_again_for_an_archiver_that_attaches_behind_them() {
    let mut fixture = create_fixture(UnnamedArchiver::Absent);
    assert_eq!(certify_positions(&mut fixture, &[45]), 41);
    assert_eq!(certify_positions(&mut fixture, &[45, 25]), 21);
    let chunk_count =
        fixture.history.index.get_unarchived_bytes() / fixture.chunks[0].records.len() as u64;
    assert_eq!(chunk_count, 3);
}

#[test]
fn unnamed_position_protects_records_until_it_is_carried_over() {
    let mut fixture = create_fixture(UnnamedArchiver::Unknown);
    fixture.peers.iter_mut().for_each(|peer| peer.behavior = Behavior::Silent);
    fixture.restart_history();
    assert_eq!(certify_positions(&mut fixture, &[45]), 1);
    for peer in &mut fixture.peers {
        (peer.behavior, peer.inventory.archived_sequence) = (Behavior::Correct, Some(Sequence(15)));
    }
    fixture.run_for(SECOND);
    assert_eq!(certify_positions(&mut fixture, &[45]), 11);
    fixture.archivers.unnamed = UnnamedArchiver::Replaced(Sequence(50));
    assert_eq!(certify_positions(&mut fixture, &[45]), 41);
}

#[test]
fn acknowledgements_are_no_lag() {
    let mut fixture = create_fixture(UnnamedArchiver::Absent);
    certify_positions(&mut fixture, &[49]);
    assert_eq!(fixture.history.get_status().archive_lag_percent, 100);
    fixture.archivers.entries[0].current_sequence = Sequence(50);
    fixture.certify_checkpoint(TWO_DAYS, TWO_DAYS);
    assert_eq!(fixture.history.get_status().archive_lag_percent, 0);
}
