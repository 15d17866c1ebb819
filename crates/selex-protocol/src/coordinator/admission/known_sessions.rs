//! What admitting a session's next request needs, in one entry per session.
//!
//! It replaces lookups in the registry, the replicated session, the pool and the subscriptions. An
//! outdated entry can only admit a request that the order then skips.

use selex_types::limits::SESSION_WINDOW;
use selex_types::{
    ClientId, PublicKey, ReplyAddress, RequestId, RequestNumber, Session, SessionId,
};

use super::arrivals::ArrivalNumber;
use super::backlog::AccountIndex;
use crate::RandomHashMap;
use crate::coordinator::ConnectionId;

/// What the registry said about the key of a session's latest request.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub key: PublicKey,
    pub roles: u32,
    pub weight: u16,
    pub account: AccountIndex,
}

pub(super) struct KnownSession {
    pub sender: Sender,
    /// `sender` is valid while this equals [`KnownSessions::registry_version`].
    registry_version: u64,
    pub numbers: SeenNumbers,
    pub last_arrival: Option<ArrivalNumber>,
    /// The subscriber of an address, as of a version of the subscriptions.
    pub subscription: Option<((ReplyAddress, u64), Option<ConnectionId>)>,
}

/// The numbers that may be among the arrivals or ordered. It is an anti-replay window (RFC 4303).
pub(super) struct SeenNumbers {
    /// No number from this one on was seen.
    end: u64,
    /// Bit i stands for the number `end - 1 - i`. All lower numbers count as seen.
    recent_bits: u64,
}

impl SeenNumbers {
    /// A number beyond the session's window is not new, since another process may have chosen it.
    pub fn is_new(&self, RequestNumber(number): RequestNumber) -> bool {
        match number.checked_sub(self.end) {
            Some(distance) => distance < SESSION_WINDOW && number < u64::MAX,
            None => {
                self.end - number <= u64::BITS.into()
                    && self.recent_bits >> (self.end - 1 - number) & 1 == 0
            }
        }
    }

    pub fn insert(&mut self, RequestNumber(number): RequestNumber) {
        let shift_left =
            |bits: u64, count: u64| bits.unbounded_shl(count.min(u64::BITS.into()) as u32);
        let end = self.end.max(number.saturating_add(1));
        self.recent_bits = shift_left(self.recent_bits, end - self.end)
            | shift_left(1, (end - 1).saturating_sub(number));
        self.end = end;
    }
}

#[derive(Default)]
pub(super) struct KnownSessions {
    sessions: RandomHashMap<(ClientId, SessionId), KnownSession>,
    registry_version: u64,
}

impl KnownSessions {
    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn get(&self, id: RequestId) -> Option<&KnownSession> {
        self.sessions.get(&(id.client, id.session))
    }

    pub fn get_mut(&mut self, id: RequestId) -> Option<&mut KnownSession> {
        self.sessions.get_mut(&(id.client, id.session))
    }

    /// Returns the session of `id`, if `key` was allowed to use it under the present registry.
    pub fn find_valid(&self, id: RequestId, key: &PublicKey) -> Option<&KnownSession> {
        self.get(id).filter(|known| {
            known.registry_version == self.registry_version && known.sender.key == *key
        })
    }

    /// Records that the replicated state, which has `session`, accepts the request `id` from `sender`.
    pub fn validate_session(&mut self, id: RequestId, session: &Session, sender: Sender) {
        let registry_version = self.registry_version;
        let known = self.sessions.entry((id.client, id.session)).or_insert_with(|| {
            let last = session.replies.iter().next_back().map(|(last, _)| last.0.saturating_add(1));
            let end = session.acknowledged.0.max(last.unwrap_or(0));
            let numbers = SeenNumbers { end, recent_bits: u64::MAX };
            KnownSession {
                sender,
                registry_version,
                numbers,
                last_arrival: None,
                subscription: None,
            }
        });
        (known.sender, known.registry_version, known.subscription) =
            (sender, registry_version, None);
    }

    /// Makes the next request of the session of `id` consult the replicated state.
    pub fn invalidate_session(&mut self, id: RequestId) {
        self.get_mut(id).into_iter().for_each(|known| known.registry_version = u64::MAX);
    }

    /// Does so for all sessions.
    pub fn invalidate_all(&mut self) {
        self.registry_version += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn number_is_new_if_it_is_unseen_and_near_the_highest(
            start in prop::sample::select(vec![0, 1000, u64::MAX - 200]),
            offsets in prop::collection::vec(0..=200u64, 0..100),
        ) {
            let (mut numbers, mut seen) = (SeenNumbers { end: start, recent_bits: u64::MAX }, BTreeSet::new());
            for offset in offsets {
                numbers.insert(RequestNumber(start + offset));
                seen.insert(start + offset);
                let highest = *seen.last().unwrap();
                for number in start.saturating_sub(70)..=start + 200 {
                    let is_new = numbers.is_new(RequestNumber(number));
                    prop_assert!(!is_new || (number >= start && !seen.contains(&number)));
                    let is_near = number >= start.max(highest.saturating_sub(63)) && highest.max(number) < u64::MAX;
                    prop_assert!(is_new || seen.contains(&number) || !is_near);
                }
            }
        }
    }
}
