//! Keeps one client from displacing the others' records while no archiver is attached.
//!
//! A fixed share would also refuse the busy clients of a cluster whose history is merely small for its
//! traffic. So a client counts only with its *excess*: what it writes beyond a multiple of all other
//! clients' bytes and beyond its weight's rate. The excess of two clients cannot grow at once, so one
//! counter suffices, as in the Boyer-Moore majority vote.

use std::cmp::Reverse;

use selex_types::{ClientId, Sequence, Timestamp};

/// A client may write this many bytes for each byte of the others.
const DOMINANCE_FACTOR: u64 = 3;
/// It may also write at this rate per unit of its weight, which is about 175 margin requests/s.
const BYTES_PER_SECOND_PER_WEIGHT: f64 = 64e3;

/// The last two distinct callers of the service, latest first, each with its last request.
#[derive(Debug, Default)]
pub(super) struct LatestCalls([Option<(ClientId, Sequence)>; 2]);

impl LatestCalls {
    /// Calls may be added in any order.
    pub fn add_call(&mut self, client: ClientId, sequence: Sequence) {
        let calls = &mut self.0;
        let index = usize::from(calls[0].is_none_or(|(first, _)| first != client));
        if calls[index].is_none_or(|(_, known)| known < sequence) {
            calls[index] = Some((client, sequence));
            calls.sort_by_key(|call| Reverse(call.map(|(_, sequence)| sequence)));
        }
    }

    pub fn iter_calls(&self) -> impl Iterator<Item = (ClientId, Sequence)> {
        self.0.into_iter().flatten()
    }
}

#[derive(Default)]
pub(super) struct DominanceTracker {
    client: Option<ClientId>,
    excess_bytes: u64,
    /// The running time of the last update.
    updated_at: Option<Timestamp>,
    latest_calls: LatestCalls,
    /// `latest_calls` may lack the requests up to this one, which a start or a state sync skipped.
    pub unread_sequence: Sequence,
}

impl DominanceTracker {
    /// Records an ordered request for the service. Only those can be changes of a feed.
    pub fn record_call(&mut self, client: ClientId, sequence: Sequence) {
        self.latest_calls.add_call(client, sequence);
    }

    /// Raises the excess of a client that peers refuse to the limit, since a start resets the count.
    pub fn adopt_client(&mut self, client: ClientId, max_bytes: u64) {
        let is_counted = self.client.replace(client) == Some(client);
        self.excess_bytes = (max_bytes / 2).max(if is_counted { self.excess_bytes } else { 0 });
    }

    /// Returns whether the unread records may soon decide a refusal.
    pub fn needs_unread_records(&self, max_bytes: u64, released_sequence: Sequence) -> bool {
        self.unread_sequence > released_sequence
            && self.excess_bytes > max_bytes / 4
            && !self.has_other_call(released_sequence)
    }

    fn has_other_call(&self, released_sequence: Sequence) -> bool {
        let mut calls = self.latest_calls.iter_calls();
        calls.any(|(caller, sequence)| Some(caller) != self.client && sequence > released_sequence)
    }

    /// Counts the records of a checkpoint at `running_time`, each given as its caller and its size.
    pub fn add_records(
        &mut self,
        records: impl Iterator<Item = (ClientId, usize)>,
        running_time: Timestamp,
        max_bytes: u64,
        get_weight: impl FnOnce(ClientId) -> u16,
    ) {
        for (client, byte_count) in records {
            let byte_count = byte_count as u64;
            if self.client == Some(client) {
                self.excess_bytes += byte_count;
            } else if let Some(rest) = self.excess_bytes.checked_sub(DOMINANCE_FACTOR * byte_count)
            {
                self.excess_bytes = rest;
            } else {
                (self.client, self.excess_bytes) = (Some(client), byte_count);
            }
        }
        let previous_time = self.updated_at.replace(running_time).unwrap_or(running_time);
        // `get_weight` decodes a client table, and a small excess has no effect.
        let weight =
            self.client.filter(|_| self.excess_bytes > max_bytes / 4).map_or(1, get_weight);
        let elapsed_s = running_time.duration_since(previous_time).as_secs_f64();
        let allowed_bytes = elapsed_s * BYTES_PER_SECOND_PER_WEIGHT * f64::from(weight.max(1));
        self.excess_bytes = self.excess_bytes.saturating_sub(allowed_bytes as u64).min(max_bytes);
    }

    /// Returns the client whose excess is over half of `max_bytes`, if it displaces records: no archiver
    /// protects them, the history has `byte_count` bytes that nearly fill it, and it has another
    /// client's call, or unread records, after `released_sequence`.
    ///
    /// Otherwise the excess stays at that limit. A refusal thus lasts only as long as the client's rate
    /// needs for the records of its last checkpoints, and does not grow with the history's size.
    pub fn update_dominant_client(
        &mut self,
        has_archiver: bool,
        byte_count: u64,
        max_bytes: u64,
        released_sequence: Sequence,
    ) -> Option<ClientId> {
        let has_other_call =
            self.has_other_call(released_sequence) || self.unread_sequence > released_sequence;
        let is_nearly_full = byte_count > max_bytes - max_bytes / 4;
        let max_excess_bytes = max_bytes / 2;
        if has_archiver || !is_nearly_full || !has_other_call {
            self.excess_bytes = self.excess_bytes.min(max_excess_bytes);
        }
        self.client.filter(|_| self.excess_bytes > max_excess_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MAX_BYTES: u64 = 1 << 30;

    /// Runs clients for a day, each with a weight and a rate in bytes/s, on a full history. Returns the
    /// rate that each reaches if it writes nothing while it is dominant.
    fn measure_rates<const COUNT: usize>(clients: [(u16, usize); COUNT]) -> [usize; COUNT] {
        let (mut tracker, mut byte_counts) = (DominanceTracker::default(), [0; COUNT]);
        for second in 1..=86_400 {
            let dominant = tracker.update_dominant_client(false, MAX_BYTES, MAX_BYTES, Sequence(0));
            let records = (0..).map(ClientId).zip(clients.map(|(_, rate)| rate));
            let records = Vec::from_iter(records.filter(|&(client, _)| Some(client) != dominant));
            for &(client, byte_count) in &records {
                tracker.record_call(client, Sequence(second));
                byte_counts[client.0 as usize] += byte_count;
            }
            let time = Timestamp(0) + Duration::from_secs(second);
            let get_weight = |client: ClientId| clients[client.0 as usize].0;
            tracker.add_records(records.into_iter(), time, MAX_BYTES, get_weight);
        }
        byte_counts.map(|byte_count| byte_count / 86_400)
    }

    #[test]
    fn dominant_client_gets_its_weights_rate_and_a_multiple_of_the_others() {
        for (weight, other_rate) in [(1, 10), (4, 10), (1, 500_000)] {
            let [rate, actual_other_rate] = measure_rates([(weight, 10_000_000), (1, other_rate)]);
            let expected = 64_000 * usize::from(weight) + 3 * other_rate;
            assert!((expected..expected + 7000).contains(&rate), "{rate}, expected {expected}");
            assert_eq!(actual_other_rate, other_rate);
        }
    }

    #[test]
    fn heavy_legitimate_clients_are_not_limited() {
        // A clearing house, a firm with most of the traffic, and the only client of a cluster.
        assert_eq!(measure_rates([(256, 15_000_000), (1, 10)]), [15_000_000, 10]);
        assert_eq!(measure_rates([(1, 5_000_000), (1, 2_000_000)]), [5_000_000, 2_000_000]);
        assert_eq!(measure_rates([(1, 15_000_000)]), [15_000_000]);
    }

    /// What remains of K29: two floods look like a cluster with two busy firms.
    #[test]
    #[should_panic(expected = "two clients displace the history")]
    fn two_flooding_clients_are_limited() {
        let [rate, ..] = measure_rates([(1, 10_000_000), (1, 10_000_000), (1, 10)]);
        assert!(rate < 1_000_000, "two clients displace the history");
    }

    #[test]
    fn client_is_not_limited_while_it_displaces_no_record() {
        let find_client = |has_archiver, byte_count, released| {
            let mut tracker = DominanceTracker::default();
            tracker.record_call(ClientId(1), Sequence(1));
            tracker.record_call(ClientId(0), Sequence(2));
            let records = [(ClientId(0), MAX_BYTES as usize)];
            tracker.add_records(records.into_iter(), Timestamp(0), MAX_BYTES, |_| 1);
            tracker.update_dominant_client(has_archiver, byte_count, MAX_BYTES, Sequence(released))
        };
        assert_eq!(find_client(false, MAX_BYTES, 0), Some(ClientId(0)));
        assert_eq!(find_client(true, MAX_BYTES, 0), None);
        assert_eq!(find_client(false, MAX_BYTES / 3 * 2, 0), None);
        assert_eq!(find_client(false, MAX_BYTES, 1), None);
    }

    #[test]
    fn refusal_does_not_charge_for_records_that_displaced_nothing() {
        const RATE: usize = 640_000;
        // The other client calls while the history fills, or long after it is full.
        for other_call_second in [1, 10_000] {
            let (mut tracker, mut byte_count) = (DominanceTracker::default(), 0);
            let (mut dominant, mut refused_s, mut max_refused_s) = (None, 0, 0);
            for second in 1..=20_000 {
                if second == other_call_second {
                    tracker.record_call(ClientId(1), Sequence(second));
                }
                let record = dominant.is_none().then_some((ClientId(0), RATE));
                byte_count = (byte_count + record.map_or(0, |_| RATE as u64)).min(MAX_BYTES);
                let time = Timestamp(0) + Duration::from_secs(second);
                tracker.add_records(record.into_iter(), time, MAX_BYTES, |_| 1);
                dominant =
                    tracker.update_dominant_client(false, byte_count, MAX_BYTES, Sequence(0));
                refused_s = if dominant.is_some() { refused_s + 1 } else { 0 };
                max_refused_s = max_refused_s.max(refused_s);
            }
            assert_eq!(max_refused_s, 9, "one second at ten times the allowed rate");
        }
    }
}
