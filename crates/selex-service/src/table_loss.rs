//! Marks a table whose entries a restore has omitted, so that an absent key does not count as new.

use std::time::Duration;

use selex_types::{decode, encode};

use crate::retention_table::Namespace;
use crate::{
    Access, AccessMode, Digest, Object, ObjectId, ObjectView, Sequence, TableFull, Timestamp,
};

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
        self.add_mark(table, Object::default()).expect("an empty table has space")
    }

    /// Marks `object`, the contents of the node `table`, and keeps its entries.
    pub fn add_mark(self, table: ObjectId, object: Object) -> Result<Object, TableFull> {
        let mut view = ObjectView::new(Access { object: table, mode: AccessMode::Write }, object);
        // The mark replaces that of an earlier restore.
        let key_expiry =
            Self::iter_losses(&view).map(|loss| loss.key_expiry).fold(self.key_expiry, Ord::max);
        let value = encode(&(self.sequence, self.time, key_expiry));
        let namespace = Namespace::IdempotencyKeys;
        namespace.insert_value(&mut view, MARK_KEY, &value, self.time, MARK_RETENTION)?;
        Ok(view.into_object())
    }
}
