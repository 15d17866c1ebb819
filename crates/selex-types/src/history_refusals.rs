//! Whose requests are refused because their records would not fit the history.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ClientId;

/// The refusals of one replica, or those on which several agree.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRefusals {
    /// Records that the archiver lacks fill the history, so all clients are refused.
    pub is_full: bool,
    /// The clients that have exceeded their shares. Only one replica's list is sent to others.
    #[borsh(
        deserialize_with = "crate::deserialize_set::<{ HistoryRefusals::MAX_CLIENT_COUNT }, _>"
    )]
    pub clients: BTreeSet<ClientId>,
}

impl HistoryRefusals {
    /// A correct replica lists no more clients. Fewer can exceed their shares before the history is full.
    pub const MAX_CLIENT_COUNT: usize = 64;

    pub fn is_empty(&self) -> bool {
        !self.is_full && self.clients.is_empty()
    }

    pub fn contains(&self, client: ClientId) -> bool {
        self.is_full || self.clients.contains(&client)
    }

    /// Returns the refusals that at least `min_count` of `reports` have.
    pub fn find_common<'a>(reports: impl IntoIterator<Item = &'a Self>, min_count: usize) -> Self {
        let (mut full_count, mut counts) = (0, BTreeMap::<ClientId, usize>::new());
        for report in reports {
            full_count += usize::from(report.is_full);
            for &client in report.clients.iter().take(Self::MAX_CLIENT_COUNT) {
                *counts.entry(client).or_default() += 1;
            }
        }
        counts.retain(|_, count| *count >= min_count);
        Self { is_full: full_count >= min_count, clients: counts.into_keys().collect() }
    }
}
