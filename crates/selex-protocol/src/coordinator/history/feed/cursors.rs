//! Chooses which older chunks to read for the lagging clients.
//!
//! Reading at the oldest position costs the least, since one scan then serves every client on its
//! way. But one client that is a day behind, or that keeps returning to an old position, would starve
//! all others. So clients take turns, and each gives its turn to the oldest cursor that has at most
//! twice its lag, and has been advancing for at least half as long (journal/shared-feed-scans.md).

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{ClientId, LocalTime, Sequence};

/// The read-ahead for one client.
struct Cursor {
    /// The position of the client's last query that needed a read.
    after: Sequence,
    /// The requests after `unread.start` through `unread.end` are still to be read.
    unread: Range<Sequence>,
    /// Since when `after` has not decreased.
    started_at: LocalTime,
    updated_at: LocalTime,
}

#[derive(Default)]
pub(super) struct Cursors {
    by_client: BTreeMap<ClientId, Cursor>,
    last_served: Option<ClientId>,
}

impl Cursors {
    pub fn is_empty(&self) -> bool {
        self.by_client.is_empty()
    }

    /// Replaces the cursor of `client`, whose query for the position `after` needs `unread`.
    pub fn set_cursor(
        &mut self,
        client: ClientId,
        after: Sequence,
        unread: Range<Sequence>,
        now: LocalTime,
    ) {
        let previous = self.by_client.get(&client).filter(|cursor| cursor.after <= after);
        let started_at = previous.map_or(now, |cursor| cursor.started_at);
        self.by_client.insert(client, Cursor { after, unread, started_at, updated_at: now });
    }

    /// Moves the cursors within `positions` to its end.
    pub fn advance_cursors(&mut self, positions: Range<Sequence>) {
        for Cursor { unread, .. } in self.by_client.values_mut() {
            if positions.contains(&unread.start) {
                unread.start = positions.end;
            }
        }
    }

    /// Stops the cursors at `position` until their clients' next queries.
    pub fn stop_cursors(&mut self, position: Sequence) {
        let cursors = self.by_client.values_mut().filter(|cursor| cursor.unread.start == position);
        cursors.for_each(|cursor| cursor.unread.end = position);
    }

    pub fn remove_expired_cursors(&mut self, now: LocalTime) {
        self.by_client.retain(|_, cursor| now < cursor.updated_at + STALL_TIMEOUT);
    }

    /// Returns the request after which to read next. No cursor is beyond `certified`.
    pub fn select_position(&mut self, certified: Sequence, now: LocalTime) -> Option<Sequence> {
        let later = self.by_client.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let (&client, own) =
            later.chain(&self.by_client).find(|(_, cursor)| !cursor.unread.is_empty())?;
        self.last_served = Some(client);
        let get_lag = |cursor: &Cursor| certified.0 - cursor.unread.start.0;
        let get_age = |cursor: &Cursor| now.duration_since(cursor.started_at);
        let candidates = self.by_client.values().filter(|other| {
            !other.unread.is_empty()
                && get_lag(other) / 2 <= get_lag(own)
                && get_age(other) * 2 >= get_age(own)
        });
        candidates.map(|cursor| cursor.unread.start).min()
    }
}
