//! Counts each client's bytes in the history, and finds the clients that exceed their shares.
//!
//! The running hash covers whole records, so the history can only be released oldest first. The only
//! way to protect a record is therefore to stop admitting later ones.
//!
//! With an archiver, a client is charged for its unarchived bytes, and its share is a part of the space
//! that is still free. However many clients flood the history, they leave space for the others.
//!
//! Without one, a full history is normal, and a fixed share would refuse the large firms of any busy
//! cluster. So a client is charged only for what it writes beyond its weight's rate and beyond a
//! multiple of the ordinary traffic, which is that of all but the few busiest clients that exceed it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::{ClientId, HistoryRefusals, Sequence};

use crate::HashMap;

/// With an archiver, a share is one part in this many of the free space.
const FREE_SPACE_DIVISOR: u64 = 3;
/// All clients are refused once less than one part in this many is free of unarchived records. The
/// rest takes the requests that are already ordered.
const RESERVE_DIVISOR: u64 = 8;
/// Without an archiver, a client may write this many bytes for each byte of ordinary traffic.
const ORDINARY_TRAFFIC_FACTOR: u64 = 3;
/// It may also write at this rate per unit of its weight, which is about 175 margin requests/s.
const BYTES_PER_SECOND_PER_WEIGHT: f64 = 64e3;
/// The busiest clients are this many, and one more for each `CLIENTS_PER_BUSIEST_CLIENT` callers.
const MIN_BUSIEST_COUNT: usize = 2;
const CLIENTS_PER_BUSIEST_CLIENT: usize = 256;

/// What the shares are computed from.
#[derive(Clone, Copy)]
pub(super) struct HistorySpace {
    pub max_bytes: u64,
    pub byte_count: u64,
    /// `None` without an archiver.
    pub unarchived_bytes: Option<u64>,
    pub released_sequence: Sequence,
}

impl HistorySpace {
    /// Returns how many more bytes fit until all clients are refused, or else until records are released.
    pub fn get_remaining_bytes(self) -> u64 {
        let used_bytes = (self.unarchived_bytes)
            .map_or(self.byte_count, |bytes| bytes + self.max_bytes / RESERVE_DIVISOR);
        self.max_bytes.saturating_sub(used_bytes)
    }
}

#[derive(Default)]
struct Account {
    charged_bytes: u64,
    /// Its bytes in the checkpoint that is being counted.
    new_bytes: u64,
    /// 0 until it is looked up.
    weight: u16,
    /// Its last request for the service. Only those can be changes of a feed.
    last_call: Sequence,
}

#[derive(Default)]
pub(super) struct ClientShares {
    accounts: HashMap<ClientId, Account>,
    /// The accounts may lack the calls up to this one, which a start or a state sync skipped.
    pub unread_sequence: Sequence,
}

impl ClientShares {
    /// Calls may be recorded in any order.
    pub fn record_call(&mut self, client: ClientId, sequence: Sequence) {
        let account = self.accounts.entry(client).or_default();
        account.last_call = account.last_call.max(sequence);
    }

    /// Call it when an archiver attaches or detaches, since the charges then measure something else.
    pub fn clear_charges(&mut self) {
        self.accounts.values_mut().for_each(|account| account.charged_bytes = 0);
    }

    /// Raises the charge of a client that peers refuse to its share, since a start resets the charges.
    pub fn adopt_client(&mut self, client: ClientId, space: HistorySpace) {
        let share_bytes = self.compute_share_bytes(space);
        let account = self.accounts.entry(client).or_default();
        account.charged_bytes = account.charged_bytes.max(share_bytes);
    }

    /// Charges the records of a checkpoint that took `elapsed`, each given as its caller and its size.
    pub fn charge_records(
        &mut self,
        records: impl Iterator<Item = (ClientId, usize)>,
        elapsed: Duration,
        space: HistorySpace,
        get_weight: impl Fn(ClientId) -> u16,
    ) {
        for (client, byte_count) in records {
            let account = self.accounts.entry(client).or_default();
            account.new_bytes += byte_count as u64;
            account.charged_bytes += byte_count as u64;
        }
        if space.unarchived_bytes.is_none() {
            self.credit_allowances(elapsed, space, get_weight);
        }
        self.accounts.retain(|_, account| {
            account.new_bytes = 0;
            account.charged_bytes > 0 || account.last_call > space.released_sequence
        });
    }

    /// Returns the refusals by this replica's own count.
    pub fn update_refusals(&mut self, space: HistorySpace) -> HistoryRefusals {
        let share_bytes = self.compute_share_bytes(space);
        if let Some(unarchived_bytes) = space.unarchived_bytes {
            self.credit_archived_bytes(unarchived_bytes);
        } else if !self.is_displacing(space) {
            // A refusal then pays only for the client's last checkpoints, whatever the history's size.
            for account in self.accounts.values_mut() {
                account.charged_bytes = account.charged_bytes.min(share_bytes);
            }
        }
        HistoryRefusals {
            is_full: space.unarchived_bytes.is_some() && space.get_remaining_bytes() == 0,
            clients: self.list_most_charged(share_bytes, HistoryRefusals::MAX_CLIENT_COUNT),
        }
    }

    /// Returns whether the unread records may soon decide a refusal.
    pub fn needs_unread_records(&self, space: HistorySpace) -> bool {
        space.unarchived_bytes.is_none()
            && self.unread_sequence > space.released_sequence
            && !self.has_protected_call(space)
            && !self.list_most_charged(self.compute_share_bytes(space) / 2, 1).is_empty()
    }

    fn compute_share_bytes(&self, space: HistorySpace) -> u64 {
        match space.unarchived_bytes {
            Some(bytes) => space.max_bytes.saturating_sub(bytes) / FREE_SPACE_DIVISOR,
            None => space.max_bytes / 2 / self.get_busiest_count() as u64,
        }
    }

    fn get_busiest_count(&self) -> usize {
        let count = MIN_BUSIEST_COUNT + self.accounts.len() / CLIENTS_PER_BUSIEST_CLIENT;
        count.min(HistoryRefusals::MAX_CLIENT_COUNT)
    }

    /// Returns up to `max_count` clients whose charges exceed `min_bytes`.
    fn list_most_charged(&self, min_bytes: u64, max_count: usize) -> BTreeSet<ClientId> {
        let charges =
            self.accounts.iter().map(|(&client, account)| (account.charged_bytes, client));
        let mut charges = Vec::from_iter(charges.filter(|&(bytes, _)| bytes > min_bytes));
        charges.sort_unstable_by_key(|&charge| Reverse(charge));
        charges.into_iter().take(max_count).map(|(_, client)| client).collect()
    }

    fn credit_allowances(
        &mut self,
        elapsed: Duration,
        space: HistorySpace,
        get_weight: impl Fn(ClientId) -> u16,
    ) {
        let share_bytes = self.compute_share_bytes(space);
        let bytes_per_weight = (elapsed.as_secs_f64() * BYTES_PER_SECOND_PER_WEIGHT) as u64;
        for (&client, account) in &mut self.accounts {
            // `get_weight` decodes a client table, and a small charge has no effect.
            if account.charged_bytes > share_bytes / 2 {
                account.weight = get_weight(client);
            }
            let allowed_bytes = bytes_per_weight.saturating_mul(account.weight.max(1).into());
            account.charged_bytes = account.charged_bytes.saturating_sub(allowed_bytes);
        }
        // A busy client within the first allowance is ordinary too. Each further pass would multiply
        // what colluding clients may write.
        let allowed_bytes = self.compute_traffic_allowance(self.compute_traffic_allowance(0));
        for account in self.accounts.values_mut() {
            let bytes = account.charged_bytes.saturating_sub(allowed_bytes);
            account.charged_bytes = bytes.min(space.max_bytes);
        }
    }

    /// Returns a multiple of the new bytes of all but the busiest clients whose charges exceed `min_bytes`.
    fn compute_traffic_allowance(&self, min_bytes: u64) -> u64 {
        let busiest = self.list_most_charged(min_bytes, self.get_busiest_count());
        let others = self.accounts.iter().filter(|(client, _)| !busiest.contains(client));
        ORDINARY_TRAFFIC_FACTOR * others.map(|(_, account)| account.new_bytes).sum::<u64>()
    }

    /// Assumes that the archiver's progress has reduced all clients' bytes in proportion.
    fn credit_archived_bytes(&mut self, unarchived_bytes: u64) {
        let total_bytes: u64 = self.accounts.values().map(|account| account.charged_bytes).sum();
        if total_bytes > unarchived_bytes {
            let factor = unarchived_bytes as f64 / total_bytes as f64;
            for account in self.accounts.values_mut() {
                account.charged_bytes = (account.charged_bytes as f64 * factor) as u64;
            }
        }
    }

    /// Returns whether further records will soon release a protected call, or unread records.
    fn is_displacing(&self, space: HistorySpace) -> bool {
        space.get_remaining_bytes() < space.max_bytes / 4
            && (self.unread_sequence > space.released_sequence || self.has_protected_call(space))
    }

    /// Returns whether the history has a call of a client that stays within its allowance.
    fn has_protected_call(&self, space: HistorySpace) -> bool {
        let mut accounts = self.accounts.values();
        accounts.any(|account| {
            account.charged_bytes == 0 && account.last_call > space.released_sequence
        })
    }
}

#[cfg(test)]
mod tests;
