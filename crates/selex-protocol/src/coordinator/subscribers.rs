//! The connections that wait for a request's reply, and how it reaches each of them.

use selex_types::ReplicaId;
use smallvec::SmallVec;

use super::ConnectionId;

const MAX_SUBSCRIBER_COUNT: usize = 8;

/// Through which replica a client has sent its request here. That replica can relay the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    /// The client has sent it itself, or several replicas have forwarded it.
    None,
    Peer(ReplicaId),
    /// This replica is the entry replica.
    Own,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Subscriber {
    pub connection: ConnectionId,
    /// Any replica answers a poll directly, and not only an executor.
    pub has_polled: bool,
    pub entry: Entry,
}

impl Subscriber {
    pub fn from_poll(connection: ConnectionId) -> Self {
        Self { connection, has_polled: true, entry: Entry::None }
    }

    pub fn from_submission(connection: ConnectionId, entry: Entry) -> Self {
        Self { connection, has_polled: false, entry }
    }

    /// Adds `other` unless it has another connection. Any peer can forward a request again, and name
    /// itself as its entry replica. That only makes the reply direct.
    pub fn try_merge(&mut self, other: Self) -> bool {
        if self.connection != other.connection {
            return false;
        }
        self.has_polled |= other.has_polled;
        self.entry = match (self.entry, other.entry) {
            (Entry::Own, _) | (_, Entry::Own) => Entry::Own,
            (known, added) if known == added => known,
            _ => Entry::None,
        };
        true
    }
}

#[derive(Default)]
pub(crate) struct Subscribers(pub SmallVec<[Subscriber; 1]>);

impl Subscribers {
    /// Never displaces a subscriber. A connection beyond the limit gets the reply by a later poll.
    pub fn add(&mut self, subscriber: Subscriber) {
        if !self.0.iter_mut().any(|known| known.try_merge(subscriber))
            && self.0.len() < MAX_SUBSCRIBER_COUNT
        {
            self.0.push(subscriber);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_do_not_displace_a_subscriber() {
        let mut subscribers = Subscribers::default();
        let first = Subscriber::from_submission(ConnectionId(0), Entry::None);
        subscribers.add(first);
        (1..100).for_each(|id| subscribers.add(Subscriber::from_poll(ConnectionId(id))));
        assert_eq!((subscribers.0.len(), subscribers.0[0]), (MAX_SUBSCRIBER_COUNT, first));
    }

    #[test]
    fn second_entry_replica_makes_a_reply_direct_and_leaves_the_own_relay() {
        let merge = |entries: [Entry; 2]| {
            let [mut known, added] =
                entries.map(|it| Subscriber::from_submission(ConnectionId(0), it));
            assert!(known.try_merge(added));
            known.entry
        };
        let [first, second] = [1, 2].map(|id| Entry::Peer(ReplicaId(id)));
        assert_eq!([merge([first, first]), merge([first, second])], [first, Entry::None]);
        assert_eq!([merge([Entry::Own, first]), merge([first, Entry::Own])], [Entry::Own; 2]);
    }
}
