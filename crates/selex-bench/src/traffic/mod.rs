//! The requests of a phase, in order of their scheduled send time. A seed determines them.

mod arrivals;
mod popularity;

use bytes::Bytes;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use selex_margin::{StateGenerator, TrafficKind};
use selex_types::{ClientId, Digest};

use crate::recording::{Interval, RequestKind, convert_to_s, convert_to_us};
use crate::workload::{MixOperation, Phase};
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
    pub names_hot_portfolio: bool,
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
    state: &'a StateGenerator,
    random: ChaCha8Rng,
    arrivals: Arrivals,
    popularity: Popularity<'a>,
    mix: WeightedIndex<f64>,
    next_arrival_s: f64,
    price_update_count: u64,
}

impl<'a> Traffic<'a> {
    pub fn new(schedule: &'a ScheduledPhase, state: &'a StateGenerator) -> Self {
        let phase = &schedule.phase;
        let mut random = ChaCha8Rng::from_seed(schedule.seed.0);
        let mut arrivals = Arrivals::new(phase, schedule.rate);
        Self {
            schedule,
            state,
            next_arrival_s: arrivals.draw_time_s(&mut random),
            random,
            arrivals,
            popularity: Popularity::new(phase, state.description().portfolio_count, 0),
            mix: WeightedIndex::new(phase.mix.values()).expect("the workload was validated"),
            price_update_count: 0,
        }
    }

    fn draw_operation(&mut self) -> TrafficKind {
        let (phase, random) = (&self.schedule.phase, &mut self.random);
        let operation = phase.mix.keys().nth(random.sample(&self.mix));
        let operation = *operation.expect("the weights are those of the mix");
        let portfolio_count = match operation {
            MixOperation::TransferPosition => 2,
            MixOperation::GetGroupMargin => random.random_range(2..=phase.group_size_max),
            _ => 1,
        };
        let portfolios = self.popularity.draw_portfolios(portfolio_count, random);
        match operation {
            MixOperation::CheckOrder => TrafficKind::CheckOrder(portfolios[0]),
            MixOperation::GetMargin => TrafficKind::GetMargin(portfolios[0]),
            MixOperation::BookTrade => TrafficKind::BookTrade(portfolios[0]),
            MixOperation::AdjustCollateral => TrafficKind::AdjustCollateral(portfolios[0]),
            MixOperation::TransferPosition => {
                TrafficKind::TransferPosition { source: portfolios[0], destination: portfolios[1] }
            }
            MixOperation::GetGroupMargin => TrafficKind::GetGroupMargin(portfolios),
        }
    }
}

impl Iterator for Traffic<'_> {
    type Item = ScheduledRequest;

    fn next(&mut self) -> Option<ScheduledRequest> {
        let ScheduledPhase { phase, interval, .. } = self.schedule;
        // Price updates are evenly spaced. At a rate of 0 the division gives infinity.
        let next_price_update_s =
            (self.price_update_count as f64 + 0.5) / phase.price_updates_per_s;
        let offset_us = convert_to_us(self.next_arrival_s.min(next_price_update_s));
        let scheduled_us = interval.start_us.saturating_add(offset_us);
        if !interval.contains(scheduled_us) {
            return None;
        }
        self.popularity.advance_to(convert_to_s(scheduled_us));
        let (kind, operation) = if next_price_update_s < self.next_arrival_s {
            self.price_update_count += 1;
            (RequestKind::PriceUpdate, TrafficKind::UpdatePrices)
        } else {
            self.next_arrival_s = self.arrivals.draw_time_s(&mut self.random);
            (RequestKind::Mix, self.draw_operation())
        };
        let nonce = self.random.random();
        let (client, operation) = self.state.generate_operation(operation, nonce);
        let is_duplicated = self.random.random_bool(phase.duplicate_share);
        let mut portfolios = operation.list_portfolios().into_iter();
        Some(ScheduledRequest {
            scheduled_us,
            kind,
            client,
            payload: operation.encode_with_nonce(nonce),
            names_hot_portfolio: portfolios.any(|portfolio| self.popularity.is_hot(portfolio)),
            duplicate_delay_us: is_duplicated
                .then(|| self.random.random_range(0..MAX_DUPLICATE_DELAY_US)),
        })
    }
}

#[cfg(test)]
mod tests;
