//! Marks a table whose entries a restore has omitted, so that an absent key does not count as new.

use std::time::Duration;

use selex_types::{decode, encode};

use crate::retention_table::Namespace;
use crate::{Access, AccessMode, Digest, Object, ObjectId, ObjectView, Sequence, Timestamp};

/// Every other key of [`Namespace::IdempotencyKeys`] is a hash.
const MARK_KEY: Digest = Digest::ZERO;
/// The mark outlasts the retention of any lost entry.
const MARK_RETENTION: Duration = Duration::from_hours(100 * 365 * 24);

/// The loss of one object of a [`crate::RetentionTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableLoss {
    /// The last request that may have inserted a lost entry.
    pub sequence: Sequence,
    /// No lost entry was inserted after this running time.
    pub time: Timestamp,
    /// Until this running time, the object may have had the only evidence of an idempotency key.
    pub key_expiry: Timestamp,
}

impl TableLoss {
    /// Iterates over the losses that may include the entry which `table` was planned for.
    pub fn iter_losses(table: &ObjectView) -> impl Iterator<Item = Self> {
        Namespace::IdempotencyKeys.iter_values(table, MARK_KEY, Timestamp(0)).map(|value| {
            let (sequence, time, key_expiry) =
                decode(value).expect("only this module writes a mark");
            Self { sequence, time, key_expiry }
        })
    }

    /// Returns the object that replaces the lost `table`. The nodes below it stay reachable.
    pub fn create_object(self, table: ObjectId) -> Object {
        let access = Access { object: table, mode: AccessMode::Write };
        let mut view = ObjectView::new(access, Object::default());
        let value = encode(&(self.sequence, self.time, self.key_expiry));
        Namespace::IdempotencyKeys
            .insert_value(&mut view, MARK_KEY, &value, self.time, MARK_RETENTION)
            .expect("an empty table has space");
        view.into_object()
    }
}
