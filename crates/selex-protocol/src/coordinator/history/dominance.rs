//! Keeps a group of clients from displacing the others' records while no archiver is attached.
//!
//! The *group* is the busiest clients beyond their weights' rates. It counts only with its *excess*:
//! what it writes beyond those rates and beyond a multiple of all other clients' bytes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use selex_types::{ClientId, Sequence, Timestamp};

/// The group may write this many bytes for each byte of the others.
const DOMINANCE_FACTOR: u64 = 3;
/// A member may also write at this rate per unit of its weight, which is about 175 margin requests/s.
const BYTES_PER_SECOND_PER_WEIGHT: f64 = 64e3;

/// The last request of each caller of the service.
#[derive(Debug, Default)]
pub(super) struct LatestCalls(BTreeMap<ClientId, Sequence>);

impl LatestCalls {
    /// Calls may be added in any order.
    pub fn add_call(&mut self, client: ClientId, sequence: Sequence) {
        let latest = self.0.entry(client).or_insert(sequence);
        *latest = sequence.max(*latest);
    }

    pub fn iter_calls(&self) -> impl Iterator<Item = (ClientId, Sequence)> {
        self.0.iter().map(|(&client, &sequence)| (client, sequence))
    }
}

#[derive(Default)]
pub(super) struct DominanceTracker {
    /// The group has at most one member per this many callers, and at least one. 0 sets no limit.
    callers_per_member: usize,
    excess_bytes: BTreeMap<ClientId, u64>,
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
        let missing_bytes = (max_bytes / 2).saturating_sub(self.sum_excess_bytes());
        *self.excess_bytes.entry(client).or_default() += missing_bytes;
    }

    /// Returns whether the unread records may soon decide a refusal.
    pub fn needs_unread_records(&self, max_bytes: u64, released_sequence: Sequence) -> bool {
        self.unread_sequence > released_sequence
            && self.sum_excess_bytes() > max_bytes / 4
            && !self.has_other_call(released_sequence)
    }

    fn sum_excess_bytes(&self) -> u64 {
        self.excess_bytes.values().sum()
    }

    fn has_other_call(&self, released_sequence: Sequence) -> bool {
        self.latest_calls.iter_calls().any(|(caller, sequence)| {
            !self.excess_bytes.contains_key(&caller) && sequence > released_sequence
        })
    }

    /// Reduces the members' excess in proportion, to a sum of at most `max_sum`.
    fn limit_excess(&mut self, max_sum: u64) {
        let sum = self.sum_excess_bytes();
        self.excess_bytes.retain(|_, bytes| {
            *bytes =
                (u128::from(*bytes) * u128::from(max_sum.min(sum)) / u128::from(sum.max(1))) as u64;
            *bytes > 0
        });
    }

    /// Counts the records of a checkpoint at `running_time`, each given as its caller and its size.
    pub fn add_records(
        &mut self,
        records: impl Iterator<Item = (ClientId, usize)>,
        running_time: Timestamp,
        max_bytes: u64,
        get_weight: impl Fn(ClientId) -> u16,
    ) {
        let previous_time = self.updated_at.replace(running_time).unwrap_or(running_time);
        let unit_bytes =
            running_time.duration_since(previous_time).as_secs_f64() * BYTES_PER_SECOND_PER_WEIGHT;
        let mut new_bytes =
            BTreeMap::from_iter(self.excess_bytes.keys().map(|&client| (client, 0)));
        records.for_each(|(client, bytes)| *new_bytes.entry(client).or_default() += bytes as u64);
        let compute_excess = |(&client, &bytes): (&ClientId, &u64)| {
            let bytes = bytes + self.excess_bytes.get(&client).copied().unwrap_or(0);
            // `get_weight` decodes a client table.
            let weight = if bytes > unit_bytes as u64 { get_weight(client).max(1) } else { 1 };
            let excess = bytes.saturating_sub((unit_bytes * f64::from(weight)) as u64);
            (excess > 0).then_some((client, excess))
        };
        let mut members = Vec::from_iter(new_bytes.iter().filter_map(compute_excess));
        members.sort_by_key(|&(_, excess)| Reverse(excess));
        let max_count = self.latest_calls.0.len().checked_div(self.callers_per_member);
        members.truncate(max_count.unwrap_or(usize::MAX).max(1));
        self.excess_bytes = members.into_iter().collect();
        new_bytes.retain(|client, _| !self.excess_bytes.contains_key(client));
        let allowed_bytes = DOMINANCE_FACTOR * new_bytes.values().sum::<u64>();
        self.limit_excess(self.sum_excess_bytes().saturating_sub(allowed_bytes).min(max_bytes));
    }

    /// Returns the members with at least half of the largest excess, if the group's excess is over half
    /// of `max_bytes` and it displaces records: no archiver protects them, the history has `byte_count`
    /// bytes that nearly fill it, and it has another client's call, or unread records, after
    /// `released_sequence`. Otherwise the excess stays at that limit.
    pub fn update_dominant_clients(
        &mut self,
        has_archiver: bool,
        byte_count: u64,
        max_bytes: u64,
        released_sequence: Sequence,
    ) -> Vec<ClientId> {
        let has_other_call =
            self.has_other_call(released_sequence) || self.unread_sequence > released_sequence;
        let is_nearly_full = byte_count > max_bytes - max_bytes / 4;
        if has_archiver || !is_nearly_full || !has_other_call {
            self.limit_excess(max_bytes / 2);
        }
        let largest =
            self.excess_bytes.values().max().filter(|_| self.sum_excess_bytes() > max_bytes / 2);
        let members = self
            .excess_bytes
            .iter()
            .filter(|(_, bytes)| largest.is_some_and(|largest| **bytes >= largest / 2));
        members.map(|(&client, _)| client).collect()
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
            let dominant =
                tracker.update_dominant_clients(false, MAX_BYTES, MAX_BYTES, Sequence(0));
            let records = (0..).map(ClientId).zip(clients.map(|(_, rate)| rate));
            let records =
                Vec::from_iter(records.filter(|&(client, _)| !dominant.contains(&client)));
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

    #[test]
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
            tracker
                .update_dominant_clients(has_archiver, byte_count, MAX_BYTES, Sequence(released))
                .pop()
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
                dominant = tracker
                    .update_dominant_clients(false, byte_count, MAX_BYTES, Sequence(0))
                    .pop();
                refused_s = if dominant.is_some() { refused_s + 1 } else { 0 };
                max_refused_s = max_refused_s.max(refused_s);
            }
            assert_eq!(max_refused_s, 9, "one second at ten times the allowed rate");
        }
    }

    /// Prints the share of the offered bytes that is admitted in the second of two hours.
    #[test]
    #[ignore = "a measurement"]
    fn measure_admitted_shares() {
        const TOTAL_RATE: f64 = 14.8e6;
        let create_firms = |count: u32, exponent: f64| {
            let shares = (1..=count).map(move |rank| f64::from(rank).powf(-exponent));
            let sum: f64 = shares.clone().sum();
            shares.map(move |share| (TOTAL_RATE * share / sum) as usize)
        };
        let mixes = [
            (3000, 0.8, 0),
            (3000, 1.0, 0),
            (3000, 1.2, 0),
            (3000, 1.5, 0),
            (300, 1.0, 0),
            (30, 1.0, 0),
            (2, 1.0, 0),
            (3000, 0.8, 1),
            (3000, 0.8, 2),
            (3000, 0.8, 31),
            (0, 0.0, 2),
        ];
        for (firm_count, exponent, flood_count) in mixes {
            let floods = (0..flood_count).map(|_| 200_000_000 / flood_count);
            let rates =
                Vec::from_iter(floods.chain(create_firms(firm_count, exponent)).chain([10]));
            let measure = |callers_per_member| {
                let mut tracker = DominanceTracker { callers_per_member, ..Default::default() };
                let mut admitted = vec![0; rates.len()];
                for second in 1..=7200 {
                    let dominant =
                        tracker.update_dominant_clients(false, MAX_BYTES, MAX_BYTES, Sequence(0));
                    let records = (0..).map(ClientId).zip(rates.iter().copied());
                    let records =
                        Vec::from_iter(records.filter(|(client, _)| !dominant.contains(client)));
                    for &(client, byte_count) in &records {
                        if second == 1 {
                            tracker.record_call(client, Sequence(second));
                        }
                        admitted[client.0 as usize] += byte_count * usize::from(second > 3600);
                    }
                    let time = Timestamp(0) + Duration::from_secs(second);
                    tracker.add_records(records.into_iter(), time, MAX_BYTES, |_| 1);
                }
                let total = admitted.iter().sum::<usize>() as f64 / 3600e6;
                format!("{}% of the busiest, {total:.1} MB/s", admitted[0] / 36 / rates[0])
            };
            println!(
                "{firm_count} firms, exponent {exponent}, {flood_count} floods: {:?}",
                [usize::MAX, 100, 0].map(measure)
            );
        }
    }
}
