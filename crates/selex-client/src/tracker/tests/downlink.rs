//! Calls that declare large replies.

use super::*;

impl Fixture {
    fn start_large_read(&mut self, timeout: Duration) -> PreparedRequest {
        let request = self.prepare_request().with_max_reply_bytes(64 << 10);
        request.sign_attempt(Timestamp(0), timeout);
        self.send_request(&request, timeout);
        request
    }
}

fn count_sent(requests: &[PreparedRequest]) -> usize {
    requests.iter().filter(|request| request.was_sent()).count()
}

#[test]
fn reads_that_wait_in_the_cluster_hold_the_window_only_until_their_poll() {
    let mut fixture = Fixture::new();
    let reads = [(); 8].map(|()| fixture.start_large_read(10 * SECOND));
    assert_eq!(count_sent(&reads), 4);
    assert!(fixture.start_call(10 * SECOND).was_sent());
    fixture.advance_clock(300);
    assert_eq!(count_sent(&reads), 8);
}

#[test]
fn only_over_f_late_echoes_delay_polls_and_only_while_replies_may_arrive() {
    for (late_count, expected) in [(1, 250..300), (2, 3000..3200)] {
        let mut fixture = Fixture::new();
        fixture.is_link_fast = false;
        (0..2).for_each(|_| _ = fixture.start_large_read(10 * SECOND));
        let poll_time_ms = (1..5000).find(|_| {
            let messages = fixture.advance_clock(1);
            let frames = fixture.tracker.link.frames.iter();
            for marker in Vec::from_iter(frames.filter_map(|(_, frame)| decode_marker(frame))) {
                fixture.deliver_echoes(ReplicaSet::all(4 - late_count), marker);
            }
            messages.iter().any(|message| matches!(message, ClientMessage::Poll { .. }))
        });
        assert!(expected.contains(&poll_time_ms.unwrap()), "{poll_time_ms:?}");
    }
}

#[test]
fn deferred_read_ends_unsent_once_its_time_has_run_out() {
    let mut fixture = Fixture::new();
    fixture.is_link_fast = false;
    (0..4).for_each(|_| _ = fixture.start_large_read(10 * SECOND));
    let deferred = fixture.start_large_read(SECOND);
    fixture.advance_clock(800);
    assert_eq!(fixture.take_error(4), Some(CallError::Overloaded { timeout: SECOND }));
    assert!(!deferred.was_sent());
}
