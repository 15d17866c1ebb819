use std::time::Duration;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{
    HistoryInventory, HistoryItem, HistorySummary, QueryResponse, SecretKey, Sequence, decode,
    encode,
};

use super::create_chunk;
use super::fixture::{Behavior, Fixture, SECOND};
use crate::Tuning;
use crate::coordinator::history::count_bytes;
use crate::coordinator::{ConnectionId, Requester};

const FAULTY_BEHAVIORS: [Behavior; 3] =
    [Behavior::Silent, Behavior::Withholding, Behavior::Corrupting];

fn query_oldest_retained(fixture: &mut Fixture) -> Sequence {
    let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
    match fixture.history.serve_records(&mut fixture.outbox, requester, Sequence(1)) {
        Some(QueryResponse::History { oldest_retained, .. }) => oldest_retained,
        response => panic!("unexpected response {response:?}"),
    }
}

#[test]
fn refill_runs_at_the_repair_budget() {
    let mut fixture = Fixture::new(100, 100_000, 0);
    let elapsed = fixture.run_until_complete();
    let rate = count_bytes(&fixture.chunks) as f64 / elapsed.as_secs_f64();
    let ratio = rate / Tuning::default().history_repair_bytes_per_second as f64;
    assert!((0.8..1.15).contains(&ratio), "{rate} bytes per second");
    assert_eq!(fixture.outbox.counters.fetched_history_bytes, count_bytes(&fixture.chunks) as u64);
}

#[test]
fn new_member_does_not_keep_the_checkpoint_from_which_it_joins_for_that_epoch() {
    // The fixture's own key is in the membership of epoch 0 only.
    for (key_epoch, is_kept) in [(0, false), (2, true)] {
        let (mut fixture, times) = (Fixture::new(1, 1, 0), [Duration::ZERO; 2]);
        fixture.run_for(SECOND);
        let next_membership = fixture.create_header(key_epoch, 0, times).membership().clone();
        let header = fixture.create_header_before(Some(next_membership), 1, 0, times);
        fixture.history.set_certified(header);
        fixture.run_for(SECOND);
        assert_eq!(fixture.history.index.has_epoch(1), is_kept);
    }
}

#[test]
fn records_and_certificates_are_refilled_among_three_faulty_peers() {
    for behavior in FAULTY_BEHAVIORS {
        let mut fixture = Fixture::new(5, 1, 8);
        fixture.peers[..3].iter_mut().for_each(|peer| peer.behavior = behavior);
        fixture.run_until_complete();
        let epochs = fixture.stored_items.values().filter_map(|item| {
            let HistoryItem::EpochCheckpoint(header) = item else { return None };
            assert_eq!(
                header.membership().members[9].key,
                SecretKey::from_seed([9; 32]).public_key()
            );
            Some(header.membership().epoch)
        });
        assert_eq!(epochs.collect::<Vec<_>>(), [8, 7, 6, 5, 4, 3, 2, 1], "{behavior:?}");
        assert_eq!(fixture.get_first_sequence(), 1, "{behavior:?}");
    }
}

#[test]
fn denials_of_fewer_than_six_peers_neither_complete_the_history_nor_discard_it() {
    for is_denying_records in [true, false] {
        let mut fixture = Fixture::new(5, 1, 2);
        for peer in &mut fixture.peers[..5] {
            match is_denying_records {
                true => peer.inventory.first = Sequence(31),
                false => peer.inventory.epochs = [2].into(),
            }
        }
        fixture.peers[5..].iter_mut().for_each(|peer| peer.behavior = Behavior::Silent);
        fixture.run_for(2 * STALL_TIMEOUT);
        assert!(!fixture.history.is_complete());
        if is_denying_records {
            assert_eq!(query_oldest_retained(&mut fixture), Sequence(1));
        }

        fixture.peers[8].behavior = Behavior::Correct;
        fixture.run_until_complete();
        assert!(fixture.get_first_sequence() == 1 && fixture.history.index.has_epoch(1));
    }
}

#[test]
fn three_peers_that_claim_absent_items_cannot_prevent_completion() {
    for (liar_count, max_duration) in [(0, SECOND), (3, 3 * STALL_TIMEOUT)] {
        for behavior in FAULTY_BEHAVIORS {
            let mut fixture = Fixture::new(5, 1, 3);
            fixture.peers[..liar_count].iter_mut().for_each(|peer| peer.behavior = behavior);
            for peer in &mut fixture.peers[liar_count..] {
                peer.inventory.first = Sequence(21);
                peer.inventory.epochs.remove(&2);
            }
            assert!(fixture.run_until_complete() < max_duration, "{behavior:?}");
            assert!(fixture.history.index.has_epoch(1));
            assert_eq!(fixture.get_first_sequence(), 21);
            assert_eq!(query_oldest_retained(&mut fixture), Sequence(21));
        }
    }
}

#[test]
fn history_stays_complete_during_its_own_write_but_not_after_a_state_sync() {
    let mut fixture = Fixture::new(1, 1, 0);
    fixture.run_until_complete();
    for is_own in [true, false] {
        let chunk = create_chunk(fixture.chunks.last().unwrap().range.end, 10, "a");
        if is_own {
            fixture.history.append_chunks(&mut fixture.outbox, vec![chunk.clone()]);
        }
        fixture.history.set_restart_sequence(chunk.range.end.sequence);
        fixture.chunks.push(chunk);
        fixture.certify_checkpoint(SECOND, SECOND);
        assert_eq!(fixture.history.is_complete(), is_own);
    }
}

#[test]
fn peer_with_an_unverifiable_certificate_counts_as_lacking_it() {
    for (unverifiable_count, is_complete) in [(9, true), (6, true), (5, false)] {
        let mut fixture = Fixture::new(5, 1, 2);
        let (unverifiable, silent) = fixture.peers.split_at_mut(unverifiable_count);
        unverifiable.iter_mut().for_each(|peer| peer.behavior = Behavior::Unverifiable);
        silent.iter_mut().for_each(|peer| peer.behavior = Behavior::Silent);
        fixture.run_for(2 * STALL_TIMEOUT);
        assert_eq!(fixture.history.is_complete(), is_complete, "{unverifiable_count} peers");
        assert!(!fixture.history.index.has_epoch(1));
        if unverifiable_count < 9 {
            fixture.peers[8].behavior = Behavior::Correct;
            fixture.run_for(SECOND);
            assert!(fixture.history.is_complete() && fixture.history.index.has_epoch(1));
        }
    }
}

#[test]
fn history_is_incomplete_while_only_a_silent_peer_has_a_certificate() {
    for is_lost in [false, true] {
        let mut fixture = Fixture::new(5, 1, 2);
        for peer in &mut fixture.peers[..8] {
            (peer.inventory.epochs, peer.inventory.has_kept_certificates) = ([2].into(), false);
        }
        fixture.peers[8].behavior = Behavior::Silent;
        for _ in 0..2 {
            fixture.run_for(2 * STALL_TIMEOUT);
            assert!(
                !fixture.history.is_complete(),
                "the history is complete without the certificate"
            );
            assert!(!fixture.history.has_kept_certificates());
            fixture.restart_history();
        }

        fixture.peers[8].behavior = Behavior::Correct;
        fixture.peers[8].inventory.epochs.retain(|&epoch| !is_lost || epoch == 2);
        fixture.run_until_complete();
        assert_eq!(fixture.history.index.has_epoch(1), !is_lost);
    }
}

#[test]
fn absence_of_a_certificate_needs_four_replicas_that_have_kept_theirs() {
    for (intact_peer_count, is_intact, is_complete) in
        [(3, false, false), (4, false, true), (2, true, false), (3, true, true)]
    {
        let mut fixture = Fixture::new(5, 1, 2);
        fixture.history.metadata.certificates = is_intact.then(Default::default);
        for (index, peer) in fixture.peers[..8].iter_mut().enumerate() {
            peer.inventory.epochs = [2].into();
            peer.inventory.has_kept_certificates = index < intact_peer_count;
        }
        fixture.peers[8].behavior = Behavior::Silent;
        fixture.run_for(2 * STALL_TIMEOUT);
        assert_eq!(fixture.history.is_complete(), is_complete, "{intact_peer_count} {is_intact}");
    }
}

#[test]
fn replica_knows_across_a_restart_whether_it_has_kept_its_certificates() {
    let mut fixture = Fixture::new(5, 1, 3);
    fixture.peers.iter_mut().for_each(|peer| _ = peer.inventory.epochs.remove(&2));
    fixture.run_until_complete();
    fixture.run_for(SECOND);
    fixture.restart_history();
    assert!(fixture.history.has_kept_certificates());

    let entry = fixture.history.index.find_epoch_checkpoint_from(1).unwrap();
    fixture.removed_segments.push(entry.location.segment);
    fixture.restart_history();
    assert!(!fixture.history.has_kept_certificates());
}

#[test]
fn inventory_with_too_many_epochs_is_not_decoded() {
    let mut inventory = Fixture::new(1, 1, 0).peers.remove(0).inventory;
    inventory.epochs = (1..=HistoryInventory::MAX_EPOCH_COUNT as u64).collect();
    assert_eq!(decode::<HistoryInventory>(&encode(&inventory)).unwrap(), inventory);
    inventory.epochs.insert(0);
    assert!(decode::<HistoryInventory>(&encode(&inventory)).is_err());
}

#[test]
fn unreadable_items_keep_their_segments_until_they_are_readable_or_replaced() {
    for has_other_copy in [false, true] {
        let mut fixture = Fixture::new(5, 1, 0);
        fixture.run_until_complete();
        if !has_other_copy {
            fixture.peers.iter_mut().for_each(|peer| peer.inventory.first = Sequence(31));
        }
        let entries = fixture.history.list_entries()[..3].to_vec();
        let segments = Vec::from_iter(entries.iter().map(|entry| entry.location.segment));
        fixture.unreadable_segments = segments.clone();
        for entry in entries {
            fixture.history.remove_damaged_entry(&mut fixture.outbox, entry);
        }
        fixture.run_for(2 * STALL_TIMEOUT);
        assert_eq!(fixture.get_first_sequence(), if has_other_copy { 1 } else { 31 });
        fixture.unreadable_segments.clear();
        fixture.run_for(2 * SECOND);
        assert_eq!(fixture.get_first_sequence(), 1);
        fixture.removed_segments.sort_by_key(|removed| segments.iter().position(|s| s == removed));
        assert_eq!(fixture.removed_segments, if has_other_copy { segments } else { Vec::new() });
    }
}

#[test]
fn records_that_every_replica_has_lost_are_reported_as_discarded() {
    let mut fixture = Fixture::new(5, 1, 0);
    fixture.run_until_complete();
    fixture.peers.iter_mut().for_each(|peer| peer.inventory.first = Sequence(11));
    let entry = fixture.history.list_entries()[0];
    fixture.stored_items.remove(&entry.location);
    fixture.history.remove_damaged_entry(&mut fixture.outbox, entry);
    fixture.run_for(2 * STALL_TIMEOUT);
    assert_eq!(query_oldest_retained(&mut fixture), Sequence(11));
}

/// The archiver reports a gap if the replicas answer that a record is not retained.
#[test]
fn records_that_no_replica_can_read_are_not_reported_as_discarded() {
    let mut fixture = Fixture::new(5, 1, 0);
    fixture.run_until_complete();
    fixture.peers.iter_mut().for_each(|peer| peer.inventory.first = Sequence(11));
    let entry = fixture.history.list_entries()[0];
    fixture.unreadable_segments = vec![entry.location.segment];
    fixture.history.remove_damaged_entry(&mut fixture.outbox, entry);
    fixture.run_for(2 * STALL_TIMEOUT);
    let oldest_retained = query_oldest_retained(&mut fixture);
    fixture.unreadable_segments.clear();
    fixture.run_for(2 * SECOND);
    assert_eq!(fixture.get_first_sequence(), 1);
    assert_eq!(oldest_retained, Sequence(1), "the unreadable records are reported as discarded");
}

#[test]
fn damaged_periodic_checkpoint_is_replaced_by_the_nearest_valid_one() {
    let create_header = |chunk_count, key_set| {
        Fixture::new(chunk_count, 1, 0).create_header(0, key_set, Default::default())
    };
    let list_checkpoints = |fixture: &Fixture| {
        let entries = fixture.history.list_entries().into_iter();
        Vec::from_iter(
            entries.filter(|entry| matches!(entry.summary, HistorySummary::Checkpoint(_))),
        )
    };
    for (offers, expected_last) in [(&[(4, 0), (2, 1), (1, 0), (3, 0), (3, 0)][..], 30), (&[], 50)]
    {
        let mut fixture = Fixture::new(5, 1, 0);
        fixture.history.next_write.items.push(HistoryItem::Checkpoint(create_header(2, 0).into()));
        fixture.run_until_complete();
        for (peer, &(chunk_count, key_set)) in fixture.peers.iter_mut().zip(offers) {
            peer.periodic_checkpoint = Some(create_header(chunk_count, key_set));
        }
        let damaged = list_checkpoints(&fixture)[0];
        fixture.unreadable_segments.push(damaged.location.segment);
        fixture.history.remove_damaged_entry(&mut fixture.outbox, damaged);
        assert!(!fixture.history.is_complete());
        fixture.run_until_complete();
        let summaries =
            Vec::from_iter(list_checkpoints(&fixture).iter().map(|entry| entry.summary));
        assert_eq!(summaries, [HistorySummary::Checkpoint(Sequence(expected_last))]);
    }
}

#[test]
fn periodic_checkpoints_of_a_superseded_history_are_not_offered() {
    let mut fixture = Fixture::new(5, 1, 0);
    // Only replies of one byte give the fixture's history.
    for (chunk_count, reply_bytes) in [(1, 2), (2, 2), (3, 1), (4, 2)] {
        let header =
            Fixture::new(chunk_count, reply_bytes, 0).create_header(0, 0, Default::default());
        fixture.history.next_write.items.push(HistoryItem::Checkpoint(header.into()));
    }
    fixture.run_until_complete();
    for _ in 0..2 {
        let offers = [0, 30, 0].map(|after| fixture.query_next_checkpoint(Sequence(after)));
        assert_eq!(offers, [30, 50, 30].map(|last| Some(Sequence(last))));
        assert!(fixture.history.is_complete());
        fixture.restart_history();
        fixture.run_until_complete();
    }
}
