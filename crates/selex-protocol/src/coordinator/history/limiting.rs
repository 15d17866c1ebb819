//! Decides whose requests are refused because their records would displace those of others.
//!
//! Each replica reports the refusals by its own count to its peers. Admission follows f + 1 reports,
//! so that faulty replicas alone refuse no one, and a restarted one refuses the same clients. A voter
//! follows 2f + 1 reports after a delay. By then a correct leader has f + 1 of them, so only a faulty
//! leader's blocks lose votes.

use std::time::Duration;

use selex_types::timing::{REFRESH_INTERVAL, STALL_TIMEOUT};
use selex_types::{
    ClientId, HistoryEntry, HistoryRefusals, HistorySummary, LocalTime, Sequence, Snapshot,
    Timestamp,
};

use super::reading::{HistoryRead, Reader};
use super::shares::HistorySpace;
use super::{History, count_bytes};
use crate::coordinator::checkpointer::IntervalHistory;
use crate::coordinator::{Action, Outbox};

/// A read of skipped calls ends after this many bytes. One starts per tick at most.
const CALL_READ_BYTES: u32 = 4 << 20;
/// The time constant of the write rate's moving average.
const WRITE_RATE_WINDOW: Duration = Duration::from_secs(60);

/// What the history demands of admission.
#[derive(Clone, Debug, Default)]
pub(crate) struct HistoryLimits {
    pub has_archiver: bool,
    /// These requests are neither pooled nor proposed.
    pub refused: HistoryRefusals,
    /// A block with one of these requests gets no vote.
    pub enforced: HistoryRefusals,
}

#[derive(Default)]
pub(super) struct Limiter {
    /// By this replica's own count.
    pub own_refusals: HistoryRefusals,
    limits: HistoryLimits,
    /// What 2f + 1 replicas have refused throughout the current interval.
    candidates: HistoryRefusals,
    next_interval_at: LocalTime,
    /// The running time of the last counted checkpoint.
    counted_at: Option<Timestamp>,
    /// Two sums that decay alike, so that their ratio is the write rate.
    recent_bytes: f64,
    recent_s: f64,
    is_reading_calls: bool,
}

impl Limiter {
    /// Returns the history's recent growth in bytes per second.
    pub(super) fn get_write_rate(&self) -> f64 {
        self.recent_bytes / self.recent_s.max(1.0)
    }
}

impl History {
    pub fn get_limits(&self) -> &HistoryLimits {
        &self.limiter.limits
    }

    /// Counts `history`, which ends at `snapshot` and is about to be appended, against its clients.
    pub fn charge_interval(&mut self, history: &IntervalHistory, snapshot: &Snapshot) {
        let (byte_count, time) = (history.byte_count, snapshot.control().rules.running_time);
        let space = self.measure_space(count_bytes(&history.chunks) as u64);
        let limiter = &mut self.limiter;
        let elapsed = time.duration_since(limiter.counted_at.replace(time).unwrap_or(time));
        let decay = (-elapsed.div_duration_f64(WRITE_RATE_WINDOW)).exp();
        limiter.recent_bytes = limiter.recent_bytes * decay + byte_count as f64;
        limiter.recent_s = limiter.recent_s * decay + elapsed.as_secs_f64();
        self.feed.set_write_rate(limiter.get_write_rate());

        if !limiter.limits.has_archiver {
            for &client in limiter.limits.refused.clients.difference(&limiter.own_refusals.clients)
            {
                self.shares.adopt_client(client, space);
            }
        }
        let get_weight = |account: ClientId| {
            let mut clients = [account, account.get_paired_account()].into_iter();
            let record = clients.find_map(|client| snapshot.decode_client(client));
            record.map_or(1, |record| record.profile.weight)
        };
        for &(client, usage) in &history.usages {
            usage.last_call.inspect(|&sequence| self.shares.record_call(client, sequence));
        }
        let records = history.usages.iter().map(|&(client, usage)| (client, usage.byte_count));
        self.shares.charge_records(records, elapsed, space, get_weight);
        self.update_own_refusals(space);
    }

    /// Tells the peers at once if the refusals have changed.
    pub(super) fn update_own_refusals(&mut self, space: HistorySpace) {
        let refusals = self.shares.update_refusals(space);
        if refusals != self.limiter.own_refusals {
            self.limiter.own_refusals = refusals;
            self.next_inventory_at = LocalTime::default();
        }
    }

    pub(super) fn update_limits(&mut self, now: LocalTime) {
        let is_new_interval = now >= self.limiter.next_interval_at;
        if is_new_interval {
            // The size limit follows the disk's free space, which only a write reports.
            self.needs_free_bytes = !self.limiter.own_refusals.is_empty()
                || self.is_overflowing()
                || self.find_passed_position().is_some();
            self.update_own_refusals(self.measure_space(0));
        }
        let has_archiver = self.get_archived_sequence().is_some();
        let [refused, confirmed] =
            self.inventories.find_refusals(&self.limiter.own_refusals, has_archiver);
        self.log_refusals(&refused, has_archiver);
        let is_overflowing = self.is_overflowing();
        let Limiter { limits, candidates, next_interval_at, .. } = &mut self.limiter;
        *candidates = HistoryRefusals::find_common([&*candidates, &confirmed], 2);
        limits.enforced = HistoryRefusals::find_common([&limits.enforced, &confirmed], 2);
        if is_new_interval {
            *next_interval_at = now + REFRESH_INTERVAL;
            limits.enforced = std::mem::replace(candidates, confirmed);
        }
        // The replicas whose disks are at risk need not be 2f + 1.
        limits.enforced.is_full |= is_overflowing;
        (limits.has_archiver, limits.refused) = (has_archiver, refused);
    }

    /// Returns the time at the recent write rate until all clients are refused, if the archiver
    /// lags by `archive_lag`, or else until records are released before their retention ends.
    pub(super) fn forecast_time_left(&self, archive_lag: Option<Duration>) -> Option<Duration> {
        let space = self.measure_space(0);
        let rate = self.limiter.get_write_rate();
        let is_filling = match archive_lag {
            _ if self.limiter.own_refusals.is_full => return Some(Duration::ZERO),
            Some(lag) => lag > STALL_TIMEOUT,
            None => rate * self.retention.max_age.as_secs_f64() > space.max_bytes as f64,
        };
        let time_left = Duration::try_from_secs_f64(space.get_remaining_bytes() as f64 / rate);
        time_left.ok().filter(|_| is_filling)
    }

    /// Returns the history's use of its space once `added_bytes` are appended.
    pub(super) fn measure_space(&self, added_bytes: u64) -> HistorySpace {
        let unwritten_bytes =
            self.writing_bytes + count_bytes(&self.queued_chunks) as u64 + added_bytes;
        HistorySpace {
            max_bytes: self.get_max_bytes(),
            byte_count: self.index.get_byte_count() + unwritten_bytes,
            unarchived_bytes: (self.index.get_archived_sequence())
                .map(|_| self.index.get_unarchived_bytes() + unwritten_bytes),
            released_sequence: self.index.get_released_sequence(),
        }
    }

    /// Reads the latest records whose calls this process has not seen, if a refusal depends on them.
    pub(super) fn start_call_read(&mut self, outbox: &mut Outbox) {
        if self.limiter.is_reading_calls || !self.shares.needs_unread_records(self.measure_space(0))
        {
            return;
        }
        let (last, mut byte_count) = (self.shares.unread_sequence, 0);
        let mut entries = Vec::new();
        for chunk in self.index.iter_chunks_back_from(last) {
            let summary = HistorySummary::Chunk(chunk.range);
            entries.push(HistoryEntry { summary, location: chunk.location });
            byte_count += chunk.location.byte_count;
            if byte_count >= CALL_READ_BYTES {
                break;
            }
        }
        if !entries.is_empty() {
            self.limiter.is_reading_calls = true;
            outbox
                .push(Action::ReadHistory(HistoryRead { entries, reader: Reader::Calls { last } }));
        } else if self.is_complete() {
            // No replica has that record.
            self.shares.unread_sequence = self.index.find_chunk_end_before(last);
        }
    }

    /// Takes the `calls` among the records after `base` through `last`.
    pub(super) fn finish_call_read(
        &mut self,
        base: Sequence,
        last: Sequence,
        calls: Vec<(ClientId, Sequence)>,
    ) {
        self.limiter.is_reading_calls = false;
        calls.into_iter().for_each(|(client, sequence)| self.shares.record_call(client, sequence));
        // A state sync may have skipped further records meanwhile.
        if self.shares.unread_sequence == last {
            self.shares.unread_sequence = base;
        }
    }

    fn log_refusals(&self, refused: &HistoryRefusals, has_archiver: bool) {
        let previous = &self.limiter.limits.refused;
        let remedy = match has_archiver {
            true => "start the slowest archiver in `selex status`, or run `selex archive --detach`",
            false => "if its traffic is legitimate, raise its weight or start `selex archive`",
        };
        if refused.is_full && !previous.is_full {
            tracing::error!(
                "refusing all clients, since unarchived records fill the history; {remedy}"
            );
        }
        for client in refused.clients.difference(&previous.clients) {
            tracing::warn!(%client, "refusing a client that exceeds its share of the history; {remedy}");
        }
        if refused.is_empty() && !previous.is_empty() {
            tracing::info!("the history no longer limits any client");
        }
    }
}
