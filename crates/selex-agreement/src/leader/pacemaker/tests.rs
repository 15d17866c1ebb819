//! The view timeout of one replica of four, of which one is a faulty leader.

use super::*;

const FAULTY_LEADER: ReplicaId = ReplicaId(3);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Runs ten terms of each leader, and returns the highest view timeout of the last four. The faulty
/// leader reports that it is behind after `report_delay`, and its term ends after 1.4 s.
fn run_terms(initial_vote_delay: Duration, report_delay: Duration) -> Duration {
    let (quorums, mut now) = (Quorums { replica_count: 4 }, Instant::now());
    let mut pacemaker = Pacemaker::new(ReplicaId(0), quorums, Timeouts::default(), now);
    (0..3).for_each(|_| pacemaker.view_timeout.record_vote_delay(initial_vote_delay, now));
    let (mut position, mut finalized) = (Position { epoch: 0, view: 1 }, Position::default());
    let mut timeouts = Vec::new();
    for _ in 0..40 {
        let next_term_start = get_next_term_start(position.view);
        pacemaker.update_views(position, finalized, now);
        timeouts.push(pacemaker.get_timeout());
        if pacemaker.get_leader() == FAULTY_LEADER {
            let own = Header { position, ..Header::default() };
            let report = Header { suspects: [FAULTY_LEADER].into_iter().collect(), ..own };
            pacemaker.suspicion.record_header(FAULTY_LEADER, report, now + report_delay);
            assert!(pacemaker.poll_nullify(own, now + report_delay));
            now += 1400 * MILLISECOND;
        } else {
            for view in position.view..next_term_start {
                pacemaker.update_views(Position { view, ..position }, finalized, now);
                finalized.view = view;
                now += MILLISECOND;
            }
        }
        position.view = next_term_start;
    }
    timeouts.into_iter().rev().take(4).max().unwrap()
}

#[test]
fn faulty_leader_cannot_prevent_the_decay_of_the_view_timeout() {
    assert_eq!(run_terms(600 * MILLISECOND, 1400 * MILLISECOND), Timeouts::default().view);
}

#[test]
fn self_report_to_one_replica_does_not_raise_its_view_timeout() {
    assert_eq!(run_terms(Duration::ZERO, Duration::ZERO), Timeouts::default().view);
}
