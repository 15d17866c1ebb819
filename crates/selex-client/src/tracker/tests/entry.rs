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
                    ClientMessage::GetTime { marker } => {
                        self.deliver_echoes(recipients.without(silent), marker)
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
    fixture.tracker.link.frames.retain(|(_, frame)| frame.len() < 1024);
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
        let request = fixture.prepare_request();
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

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);

impl Fixture {
    fn with_subscriptions() -> Self {
        let mut fixture = Self::new();
        for replica in ReplicaSet::all(4).iter() {
            let message = ServerMessage::Subscribed { key_count: 1 };
            fixture.tracker.handle_message(replica, message, fixture.now);
        }
        fixture
    }

    /// Starts a short call that up to `replica_count` entry replicas refuse. Returns whether
    /// it was sent, and whether it has ended.
    fn refuse_short_call(&mut self, replica_count: u8) -> (bool, bool) {
        let request = self.start_call(SHORT_TIMEOUT);
        let request_digest = request.get_encoded_attempt().unwrap().digest;
        for _ in 0..replica_count {
            let entry = self.tracker.get_entry_replica().unwrap();
            let message = ServerMessage::Refusal { request_digest, reason: Refusal::Overloaded };
            self.tracker.handle_message(entry, message, self.now);
        }
        (request.was_sent(), self.take_error(self.receivers.len() - 1).is_some())
    }
}

#[test]
fn entry_replica_ends_a_call_only_soon_after_refusals_by_a_weak_quorum() {
    let mut fixture = Fixture::with_subscriptions();
    assert_eq!(fixture.refuse_short_call(1), (true, false));
    fixture.advance_clock(200);
    assert_eq!(fixture.refuse_short_call(4), (true, true));
    fixture.advance_clock(700);
    let faulty = fixture.tracker.get_entry_replica().unwrap();
    assert_eq!(fixture.refuse_short_call(1), (true, true));
    // That refusal has extended the limit until 2,900 ms. A further one by that replica does not.
    for (time_ms, duration_ms, has_ended) in [(2300, 1400, true), (3000, 700, false)] {
        fixture.advance_clock(duration_ms);
        for replica in ReplicaSet::all(4).iter() {
            let time = Timestamp(time_ms * 1000);
            fixture.tracker.handle_time(replica, time, time, Duration::ZERO, fixture.now);
        }
        while let Some(entry) = fixture.tracker.get_entry_replica().filter(|&it| it != faulty) {
            fixture.tracker.entries.replace_entry(ReplicaSet::single(entry));
        }
        assert_eq!(fixture.refuse_short_call(1), (true, has_ended), "at {time_ms} ms");
    }
}

#[test]
fn unanswered_short_call_of_a_limited_flow_is_not_polled_and_pauses_the_flow() {
    let mut fixture = Fixture::with_subscriptions();
    fixture.refuse_short_call(4);
    fixture.advance_clock(50);
    let entry = fixture.tracker.get_entry_replica();
    assert_eq!(fixture.refuse_short_call(0), (true, false));
    assert_eq!(fixture.advance_clock(100).len(), 0);
    assert_ne!(fixture.tracker.get_entry_replica(), entry);
    assert_eq!(fixture.refuse_short_call(0), (false, true));
    // A timeout does not extend the limit, so an outage is not reported as an overload.
    fixture.advance_clock(1900);
    let flow = FlowId::for_calls(ClientId(1), Default::default(), SHORT_TIMEOUT);
    assert!(!fixture.tracker.flows.is_limited(flow, fixture.now));
}

#[test]
fn call_that_was_delayed_in_its_program_is_shed_only_in_a_limited_flow() {
    let send_delayed_call = |fixture: &mut Fixture| {
        let request = fixture.prepare_request();
        let (sender, _receiver) = oneshot::channel();
        let waiter = Waiter::for_sending(sender, SHORT_TIMEOUT, fixture.now);
        fixture.advance_clock(50);
        fixture.tracker.submit_request(request.clone(), waiter, fixture.now);
        request.was_sent()
    };
    assert!(send_delayed_call(&mut Fixture::with_subscriptions()));
    let mut fixture = Fixture::with_subscriptions();
    fixture.refuse_short_call(4);
    assert!(!send_delayed_call(&mut fixture));
}

#[test]
fn short_call_waits_for_a_replica_that_may_have_pooled_it() {
    let mut fixture = Fixture::with_subscriptions();
    let entry = fixture.tracker.get_entry_replica().unwrap();
    let digest = fixture.start_call(SHORT_TIMEOUT).get_encoded_attempt().unwrap().digest;
    for replica in ReplicaSet::all(4).without(entry).iter() {
        fixture.deliver_refusals(replica.0..replica.0 + 1, digest, Refusal::Overloaded);
    }
    assert_eq!(fixture.take_error(0), None);
    fixture.advance_clock(100);
    assert_eq!(fixture.take_error(0), Some(CallError::Overloaded { timeout: SHORT_TIMEOUT }));
}

#[test]
fn request_that_all_replicas_refuse_is_retried_at_one_after_another() {
    for (reason, expected_counts) in
        [(Refusal::Overloaded, 5..=7), (Refusal::ArchiverBehind, 12..=19)]
    {
        let mut fixture = Fixture::with_subscriptions();
        let (request_digest, mut entries) = (fixture.submit_request(), Vec::new());
        for _ in 0..5000 {
            while let Some((recipients, frame)) = fixture.tracker.link.frames.pop() {
                match decode(&frame).unwrap() {
                    ClientMessage::Submit(..) => entries.extend(recipients.iter()),
                    ClientMessage::Poll { .. } => panic!("a refused request was polled"),
                    _ => continue,
                }
                for replica in recipients.iter() {
                    let message = ServerMessage::Refusal { request_digest, reason };
                    fixture.tracker.handle_message(replica, message, fixture.now);
                }
            }
            fixture.advance_clock(1);
        }
        assert!(expected_counts.contains(&entries.len()), "{reason:?}: {entries:?}");
        assert_eq!(ReplicaSet::from_iter(entries[..4].iter().copied()).len(), 4, "{entries:?}");
        assert!(entries.windows(2).all(|pair| pair[0] != pair[1]), "{entries:?}");
    }
}

#[test]
fn refusal_pauses_only_the_calls_with_a_similar_timeout() {
    let mut fixture = Fixture::with_subscriptions();
    fixture.refuse_short_call(4);
    assert_eq!(fixture.refuse_short_call(0), (false, true));
    assert!(fixture.start_call(2 * SECOND).was_sent());
    fixture.advance_clock(50);
    assert_eq!(fixture.refuse_short_call(0), (true, false));
}

impl Fixture {
    /// Returns the submissions and polls of the next `duration_ms`, each with its recipients.
    fn list_routed_messages(&mut self, duration_ms: u64) -> Vec<(ReplicaSet, ClientMessage)> {
        self.advance_clock(duration_ms);
        let frames = self.tracker.drain_frames();
        let messages = frames.map(|(recipients, frame)| (recipients, decode(&frame).unwrap()));
        Vec::from_iter(messages.filter(|(_, message)| {
            matches!(message, ClientMessage::Submit(..) | ClientMessage::Poll { .. })
        }))
    }

    fn deliver_unknown_request(&mut self, replica: ReplicaId, request_digest: Digest) {
        let message = ServerMessage::Refusal { request_digest, reason: Refusal::UnknownRequest };
        self.tracker.handle_message(replica, message, self.now);
    }
}

#[test]
fn sudden_delay_of_the_cluster_adds_few_messages() {
    const REQUEST_COUNT: usize = 300;
    // One request is sent every 20 ms, and answered after that many further ones.
    for lag in [15, 100] {
        let (mut fixture, mut digests) = (Fixture::with_subscriptions(), Vec::new());
        let (entry, mut message_count) = (fixture.tracker.get_entry_replica(), 0);
        for index in 0..REQUEST_COUNT + lag {
            digests.extend((index < REQUEST_COUNT).then(|| fixture.submit_request()));
            if let Some(answered) = index.checked_sub(lag) {
                (0..2).for_each(|replica| fixture.deliver_answer(replica, digests[answered], 1));
            }
            let messages = fixture.list_routed_messages(20);
            message_count += messages.iter().map(|(recipients, _)| recipients.len()).sum::<usize>();
        }
        assert!(message_count < REQUEST_COUNT / 4, "{message_count} messages with a lag of {lag}");
        assert_eq!(fixture.tracker.get_entry_replica(), entry);
    }
}

#[test]
fn all_requests_fall_back_once_a_probed_replica_lacks_one() {
    let mut fixture = Fixture::with_subscriptions();
    let entry = fixture.tracker.get_entry_replica().unwrap();
    let digests = [(); 20].map(|()| fixture.submit_request());
    let [(probed, ClientMessage::Poll { request_digest, .. })] =
        fixture.list_routed_messages(60)[..]
    else {
        panic!("expected exactly one probe");
    };
    let unprobed = ReplicaSet::all(4).difference(probed).without(entry);
    fixture.deliver_unknown_request(unprobed.iter().next().unwrap(), request_digest);
    assert_eq!(fixture.list_routed_messages(1), []);
    assert_eq!(fixture.tracker.get_entry_replica(), Some(entry));
    fixture.deliver_unknown_request(probed.iter().next().unwrap(), request_digest);
    assert_eq!(count_submissions(fixture.advance_clock(1)), digests.len());
    assert_ne!(fixture.tracker.get_entry_replica(), Some(entry));
}

#[test]
fn requests_fall_back_as_soon_as_their_entry_replica_disconnects() {
    let mut fixture = Fixture::with_subscriptions();
    let entry = fixture.tracker.get_entry_replica().unwrap();
    (0..3).for_each(|_| _ = fixture.submit_request());
    fixture.tracker.handle_disconnected(entry, "its process has ended");
    let expected = ReplicaSet::single(fixture.tracker.get_entry_replica().unwrap());
    let messages = fixture.list_routed_messages(1);
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.0)), [expected; 3]);
}

#[test]
fn overtaken_request_polls_all_replicas_although_the_probed_one_is_silent() {
    let mut fixture = Fixture::with_subscriptions();
    let withheld = fixture.submit_request();
    let mut polled = ReplicaSet::EMPTY;
    for _ in 0..26 {
        let digest = fixture.submit_request();
        (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
        for (recipients, message) in fixture.list_routed_messages(10) {
            assert!(
                matches!(message, ClientMessage::Poll { request_digest, .. } if request_digest == withheld)
            );
            polled = polled.union(recipients);
        }
    }
    assert_eq!(polled, ReplicaSet::all(4));
}
