use selex_types::{ArchivedRange, ClientId, HistoryRefusals, Sequence};

use super::fixture::{Fixture, SECOND};

const FLOODER: ClientId = ClientId(7);

fn create_complete_fixture() -> Fixture {
    let mut fixture = Fixture::new(5, 1, 2);
    fixture.run_until_complete();
    fixture
}

/// The archiver lacks more than the size limit on this replica, and `full_count` peers are full too.
fn create_full_fixture(full_count: usize) -> Fixture {
    let mut fixture = create_complete_fixture();
    fixture
        .history
        .acknowledge_archive(Some(ArchivedRange { base: Sequence(0), last: Sequence(5) }));
    fixture.history.retention.max_bytes = Some(fixture.chunks[0].records.len() as u64);
    for (index, peer) in fixture.peers.iter_mut().enumerate() {
        peer.inventory.archived_sequence = Some(Sequence(5));
        peer.inventory.refusals.is_full = index < full_count;
    }
    fixture.run_for(4 * SECOND);
    fixture.certify_checkpoint(SECOND, SECOND);
    fixture
}

#[test]
fn client_is_refused_on_four_reports_and_voters_enforce_seven_after_a_delay() {
    for (report_count, is_refused, is_enforced) in
        [(3, false, false), (4, true, false), (6, true, false), (7, true, true)]
    {
        let mut fixture = create_complete_fixture();
        for peer in &mut fixture.peers[..report_count] {
            peer.inventory.refusals.clients.insert(FLOODER);
        }
        fixture.run_for(SECOND / 2);
        assert_eq!(fixture.history.get_limits().refused.contains(FLOODER), is_refused);
        assert!(fixture.history.get_limits().enforced.is_empty());
        fixture.run_for(2 * SECOND);
        assert_eq!(fixture.history.get_limits().enforced.contains(FLOODER), is_enforced);

        fixture.peers[0].inventory.refusals = HistoryRefusals::default();
        fixture.run_for(SECOND / 10);
        assert!(fixture.history.get_limits().enforced.is_empty());
    }
}

#[test]
fn full_history_keeps_unarchived_records_and_refuses_all_clients_if_four_replicas_agree() {
    for (full_count, is_full) in [(2, false), (3, true)] {
        let fixture = create_full_fixture(full_count);
        let status = fixture.history.get_status();
        assert_eq!((status.first_sequence, status.is_full), (Sequence(1), is_full));
        assert_eq!(status.time_left_s, Some(0));
    }
}

#[test]
fn detachment_ends_the_refusals_although_six_peers_still_report_the_archiver() {
    let mut fixture = create_full_fixture(9);
    assert!(fixture.history.get_limits().enforced.is_full);
    fixture.history.acknowledge_archive(None);
    for peer in &mut fixture.peers[6..] {
        (peer.inventory.archived_sequence, peer.inventory.refusals.is_full) = (None, false);
    }
    for duration in [SECOND / 10, 20 * SECOND] {
        fixture.run_for(duration);
        let limits = fixture.history.get_limits();
        assert!(limits.refused.is_empty() && limits.enforced.is_empty(), "{limits:?}");
    }
}

#[test]
fn replica_with_a_full_disk_releases_its_copy_only_if_four_peers_keep_theirs_and_else_abstains() {
    for (keeping_count, is_released) in [(3, false), (4, true)] {
        let mut fixture = create_full_fixture(0);
        fixture.peers[keeping_count..]
            .iter_mut()
            .for_each(|peer| peer.inventory.is_overflowing = true);
        fixture.free_bytes = 0;
        fixture.run_for(5 * SECOND);
        assert_eq!(fixture.get_first_sequence(), 1);
        fixture.run_for(5 * SECOND);
        assert_eq!(fixture.get_first_sequence() > 1, is_released);
        assert_eq!(fixture.history.get_limits().enforced.is_full, !is_released);
    }
}
