//! A relay cannot forge another replica's answer.

use selex_types::{Authenticator, RelayedReply};

use super::*;

const RELAY: ReplicaId = ReplicaId(0);
const EXECUTOR: ReplicaId = ReplicaId(1);

fn create_reply(request_digest: Digest, result: &'static str) -> RelayedReply {
    let (sequence, certifiers) = (Sequence(1), ReplicaSet::all(2));
    RelayedReply {
        request_digest,
        sequence,
        result: Ok(result.into()),
        certifiers,
        authenticators: Vec::new(),
    }
}

impl Fixture {
    fn authenticate_reply(&self, replica: ReplicaId, reply: &RelayedReply) -> Authenticator {
        let key = self.tracker.entries.get_reply_key(replica).unwrap();
        key.compute_authenticator(reply.request_digest, reply.get_answer().compute_digest())
    }

    /// Returns whether the first request is then accepted.
    fn relay_reply(
        &mut self,
        reply: &RelayedReply,
        authenticators: &[(ReplicaId, Authenticator)],
    ) -> bool {
        let reply = RelayedReply { authenticators: authenticators.to_vec(), ..reply.clone() };
        self.tracker.handle_message(RELAY, ServerMessage::RelayedReply(reply), self.now);
        self.receivers[0].try_recv().is_ok()
    }
}

#[test]
fn only_an_executors_own_authenticator_of_the_same_request_and_answer_counts() {
    let mut fixture = Fixture::new();
    let [digest, other_digest] = [(); 2].map(|()| fixture.submit_request());
    let reply = create_reply(digest, "right");
    let own = fixture.authenticate_reply(RELAY, &reply);
    let other_sequence = RelayedReply { sequence: Sequence(2), ..reply.clone() };
    let others =
        [create_reply(digest, "wrong"), create_reply(other_digest, "right"), other_sequence];
    let mut forgeries = vec![(RELAY, own), (RELAY, own), (EXECUTOR, own), (ReplicaId(200), own)];
    forgeries.extend(others.map(|other| (EXECUTOR, fixture.authenticate_reply(EXECUTOR, &other))));
    assert!(!fixture.relay_reply(&reply, &forgeries));
    let valid = fixture.authenticate_reply(EXECUTOR, &reply);
    assert!(fixture.relay_reply(&reply, &[(EXECUTOR, valid)]));
}

#[test]
fn authenticator_of_a_replaced_replica_does_not_count() {
    let mut fixture = Fixture::new();
    let reply = create_reply(fixture.submit_request(), "right");
    let outdated = fixture.authenticate_reply(EXECUTOR, &reply);
    fixture.tracker.handle_replaced(EXECUTOR);
    assert!(!fixture.relay_reply(&reply, &[(EXECUTOR, outdated)]));
}

#[test]
fn polls_ask_one_replica_per_missing_answer_and_then_more() {
    let mut fixture = Fixture::new();
    let digest = fixture.submit_request();
    fixture.deliver_answer(0, digest, 1);
    fixture.advance_clock(100);
    let is_poll = |frame: &Bytes| matches!(decode(frame), Ok(ClientMessage::Poll { .. }));
    let polls = fixture.tracker.drain_frames().filter(|(_, frame)| is_poll(frame));
    let recipients = Vec::from_iter(polls.map(|(recipients, _)| recipients));
    assert_eq!(Vec::from_iter(recipients.iter().map(|it| it.len())), [1, 2]);
    assert_eq!(recipients[0].union(recipients[1]), ReplicaSet::all(4).without(RELAY));
}

/// One firm of many in an overload: three calls per second, whose waits grow from 0.1 to 3 s.
#[test]
fn growing_queue_causes_few_polls() {
    let mut fixture = Fixture::new();
    for replica in ReplicaSet::all(4).iter() {
        let confirmation = ServerMessage::Subscribed { key_count: 1 };
        fixture.tracker.handle_message(replica, confirmation, fixture.now);
    }
    let (mut open, mut poll_count) = (VecDeque::new(), 0);
    for index in 0..120u32 {
        let wait = SECOND * (index.saturating_sub(60) + 1).min(30) / 10;
        open.push_back((fixture.now + wait, fixture.submit_request()));
        for _ in 0..33 {
            fixture.advance_clock(10);
            let frames = fixture.tracker.drain_frames();
            let polls =
                frames.filter(|(_, frame)| matches!(decode(frame), Ok(ClientMessage::Poll { .. })));
            poll_count += polls.map(|(recipients, _)| recipients.len()).sum::<usize>()
                * usize::from(index >= 60);
            while let Some((_, digest)) = open.pop_front_if(|call| call.0 <= fixture.now) {
                (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
            }
        }
    }
    assert!(poll_count <= 45, "{poll_count} polls for 60 calls");
}
