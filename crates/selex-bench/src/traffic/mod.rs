//! The requests of a phase, in order of their scheduled send time. A seed determines them.

mod arrivals;
mod popularity;

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use selex_types::{ClientId, Digest, IdempotencyKey};

use crate::Generator;
use crate::recording::{Interval, RequestKind, convert_to_s, convert_to_us};
use crate::workload::Phase;
use arrivals::Arrivals;
use popularity::Popularity;

/// Longer than the default checkpoint interval, so that some duplicates follow a checkpoint.
const MAX_DUPLICATE_DELAY_US: u64 = 1_500_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScheduledRequest {
    pub scheduled_us: u64,
    pub kind: RequestKind,
    pub client: ClientId,
    pub payload: Bytes,
    /// It is sent only if the request writes.
    pub idempotency_key: Option<IdempotencyKey>,
    pub names_hot_object: bool,
    /// From the scheduled send time until the caller gives up.
    pub timeout: Option<Duration>,
    /// The time from the request's acceptance until it is sent again, if it is.
    pub duplicate_delay_us: Option<u64>,
}

/// A phase with its position in the run and its rate in requests per second.
#[derive(Clone, Debug)]
pub struct ScheduledPhase {
    pub phase: Phase,
    pub interval: Interval,
    pub rate: f64,
    pub seed: Digest,
}

pub struct Traffic<'a> {
    schedule: &'a ScheduledPhase,
    generator: &'a dyn Generator,
    /// Each operation of the mix, with how many objects it names.
    operations: Vec<(&'static str, RangeInclusive<usize>)>,
    random: ChaCha8Rng,
    /// A separate stream, so that `keyed_share` changes nothing but the keys.
    key_random: ChaCha8Rng,
    arrivals: Arrivals,
    popularity: Popularity<'a>,
    mix: WeightedIndex<f64>,
    next_arrival_s: f64,
    shared_update_count: u64,
}

impl<'a> Traffic<'a> {
    pub fn new(schedule: &'a ScheduledPhase, generator: &'a dyn Generator) -> Self {
        let phase = &schedule.phase;
        let mut random = ChaCha8Rng::from_seed(schedule.seed.0);
        let mut key_random = random.clone();
        key_random.set_stream(1);
        let mut arrivals = Arrivals::new(phase, schedule.rate);
        let operations = generator.list_operations();
        let weights = operations.iter().map(|(name, _)| phase.mix.get(*name).unwrap_or(&0.0));
        Self {
            schedule,
            generator,
            next_arrival_s: arrivals.draw_time_s(&mut random),
            random,
            key_random,
            arrivals,
            popularity: Popularity::new(
                phase,
                generator.get_object_count(),
                generator.get_owner_count(),
                0,
            ),
            mix: WeightedIndex::new(weights).expect("the workload was validated"),
            operations,
            shared_update_count: 0,
        }
    }

    /// Returns an operation of the mix, and its objects.
    fn draw_operation(&mut self) -> (&'static str, Vec<u64>) {
        let (name, counts) = &self.operations[self.random.sample(&self.mix)];
        let max_count = self.schedule.phase.group_size_max.clamp(*counts.start(), *counts.end());
        let object_count = self.random.random_range(*counts.start()..=max_count);
        (name, self.popularity.draw_objects(object_count, &mut self.random))
    }
}

impl Iterator for Traffic<'_> {
    type Item = ScheduledRequest;

    fn next(&mut self) -> Option<ScheduledRequest> {
        let ScheduledPhase { phase, interval, .. } = self.schedule;
        // Shared updates are evenly spaced. At a rate of 0 the division gives infinity.
        let next_shared_update_s =
            (self.shared_update_count as f64 + 0.5) / phase.price_updates_per_s;
        let offset_us = convert_to_us(self.next_arrival_s.min(next_shared_update_s));
        let scheduled_us = interval.start_us.saturating_add(offset_us);
        if !interval.contains(scheduled_us) {
            return None;
        }
        self.popularity.advance_to(convert_to_s(scheduled_us));
        let nonce = self.random.random();
        let (kind, (client, payload), objects) = if next_shared_update_s < self.next_arrival_s {
            self.shared_update_count += 1;
            (RequestKind::SharedUpdate, self.generator.generate_shared_update(nonce)?, Vec::new())
        } else {
            self.next_arrival_s = self.arrivals.draw_time_s(&mut self.random);
            let (name, objects) = self.draw_operation();
            (RequestKind::Mix, self.generator.generate_request(name, &objects, nonce), objects)
        };
        let is_duplicated = self.random.random_bool(phase.duplicate_share);
        let is_keyed = self.key_random.random_bool(phase.keyed_share);
        Some(ScheduledRequest {
            scheduled_us,
            kind,
            client,
            payload,
            idempotency_key: is_keyed
                .then(|| IdempotencyKey::from_text(&self.key_random.random::<u128>().to_string())),
            names_hot_object: objects.into_iter().any(|object| self.popularity.is_hot(object)),
            timeout: phase.timeout_ms.map(|timeout_ms| Duration::from_secs_f64(timeout_ms / 1e3)),
            duplicate_delay_us: is_duplicated
                .then(|| self.random.random_range(0..MAX_DUPLICATE_DELAY_US)),
        })
    }
}

#[cfg(test)]
mod tests;
