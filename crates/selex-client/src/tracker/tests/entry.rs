//! An entry replica that forwards requests, and does not answer the link window's markers.

use super::*;

impl Fixture {
    /// Lets all replicas but `silent` answer the markers for `duration`, and returns the number of submissions.
    fn answer_markers_except(&mut self, silent: ReplicaId, duration: Duration) -> usize {
        let (end, mut submission_count) = (self.now + duration, 0);
        while self.now < end {
            for (recipients, frame) in Vec::from_iter(self.tracker.drain_frames()) {
                match decode(&frame).unwrap() {
                    ClientMessage::Submit(..) => submission_count += 1,
                    ClientMessage::Poll { request_digest, .. }
                        if parse_marker(request_digest).is_some() =>
                    {
                        for replica in recipients.without(silent).iter() {
                            let reason = Refusal::UnknownRequest;
                            let message = ServerMessage::Refusal { request_digest, reason };
                            self.tracker.handle_message(replica, message, self.now);
                        }
                    }
                    _ => {}
                }
            }
            self.now += Duration::from_millis(1);
            self.tracker.handle_timeouts(self.now);
        }
        submission_count
    }
}

#[test]
fn entry_replica_that_ignores_markers_cannot_block_the_link_window() {
    let mut fixture = Fixture::new();
    for replica in ReplicaSet::all(4).iter() {
        fixture.tracker.handle_message(
            replica,
            ServerMessage::Subscribed { key_count: 0 },
            fixture.now,
        );
    }
    let entry = fixture.tracker.get_entry_replica().unwrap();
    let submit_payload = |fixture: &mut Fixture, byte_count| {
        let request = fixture.identity.prepare_request(vec![0; byte_count].into());
        let (sender, receiver) = oneshot::channel();
        fixture.receivers.push(receiver);
        let waiter = Waiter::for_sending(sender, 60 * SECOND, fixture.now);
        fixture.tracker.submit_request(request.clone(), waiter, fixture.now);
        request
    };
    // This request fills the window, and its acceptance acknowledges only the bytes before it.
    let digest = submit_payload(&mut fixture, 40 << 10).get_encoded_attempt().unwrap().digest;
    (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    assert!(fixture.receivers[0].try_recv().unwrap().is_ok());
    fixture.tracker.outbox.frames.retain(|(_, frame)| frame.len() < 1024);
    submit_payload(&mut fixture, 0);
    assert!(fixture.answer_markers_except(entry, 2 * SECOND) > 0, "the second call was not sent");
    assert_ne!(fixture.tracker.get_entry_replica(), Some(entry));
}

#[test]
fn key_is_subscribed_once_and_repeated_to_a_replica_without_a_confirmation() {
    let mut fixture = Fixture::new();
    let confirm_keys = |fixture: &mut Fixture, replicas: ReplicaSet, key_count| {
        for replica in replicas.iter() {
            fixture.tracker.handle_message(
                replica,
                ServerMessage::Subscribed { key_count },
                fixture.now,
            );
        }
    };
    let drain_key_recipients = |fixture: &mut Fixture| {
        let has_key = |frame: &Bytes| matches!(decode(frame), Ok(ClientMessage::Subscribe(subscription)) if subscription.keys.len() == 1);
        let frames = fixture.tracker.drain_frames().filter(|(_, frame)| has_key(frame));
        Vec::from_iter(frames.map(|(recipients, _)| recipients))
    };
    let all = ReplicaSet::all(4);
    confirm_keys(&mut fixture, all, 0);
    for _ in 0..2 {
        let request = fixture.identity.prepare_request(Bytes::new());
        let (sender, receiver) = oneshot::channel();
        fixture.receivers.push(receiver);
        fixture.tracker.submit_request(
            request,
            Waiter::for_sending(sender, 60 * SECOND, fixture.now),
            fixture.now,
        );
    }
    assert_eq!(drain_key_recipients(&mut fixture), [all]);
    confirm_keys(&mut fixture, all.without(ReplicaId(3)), 1);
    fixture.now += 30 * SECOND;
    fixture.tracker.handle_timeouts(fixture.now);
    assert_eq!(drain_key_recipients(&mut fixture), [ReplicaSet::single(ReplicaId(3))]);
}
