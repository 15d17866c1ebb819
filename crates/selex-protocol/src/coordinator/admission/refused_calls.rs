//! The subscribers of the requests that this replica has recently refused for overload.
//!
//! Replicas decide separately, so the leader may order such a request, and this replica may execute it.
//! Without its subscriber, the reply would wait for a poll, for which a short call has no time.

use std::collections::VecDeque;

use selex_types::timing::GRACE_PERIOD;
use selex_types::{Digest, LocalTime};

use crate::RandomHashMap;
use crate::coordinator::subscribers::{Subscriber, Subscribers};

/// Beyond this, the oldest refusal is dropped, and its client gets the reply by a poll.
const MAX_REFUSAL_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct RefusedCalls {
    subscribers: RandomHashMap<Digest, Subscribers>,
    /// The time of each request's first refusal, oldest first.
    queue: VecDeque<(LocalTime, Digest)>,
}

impl RefusedCalls {
    pub fn add_subscriber(&mut self, digest: Digest, subscriber: Subscriber, now: LocalTime) {
        let subscribers = self.subscribers.entry(digest).or_insert_with(|| {
            self.queue.push_back((now, digest));
            Subscribers::default()
        });
        subscribers.add(subscriber);
        self.remove_old_refusals(now);
    }

    pub fn take_subscribers(&mut self, digest: Digest) -> Subscribers {
        self.subscribers.remove(&digest).unwrap_or_default()
    }

    /// A call that has more time than [`GRACE_PERIOD`] repeats its request.
    pub fn remove_old_refusals(&mut self, now: LocalTime) {
        while let Some(&(time, digest)) = self.queue.front()
            && (time + GRACE_PERIOD <= now || self.queue.len() > MAX_REFUSAL_COUNT)
        {
            self.queue.pop_front();
            self.subscribers.remove(&digest);
        }
    }
}

#[test]
fn refusals_are_bounded_in_count_and_in_age() {
    let (mut calls, now) = (RefusedCalls::default(), LocalTime(0));
    let subscriber = Subscriber::from_poll(crate::coordinator::ConnectionId(0));
    for index in 0..2 * MAX_REFUSAL_COUNT {
        calls.add_subscriber(Digest::of_bytes(&index.to_le_bytes()), subscriber, now);
    }
    assert_eq!([calls.subscribers.len(), calls.queue.len()], [MAX_REFUSAL_COUNT; 2]);
    calls.remove_old_refusals(now + GRACE_PERIOD);
    assert_eq!([calls.subscribers.len(), calls.queue.len()], [0; 2]);
}
