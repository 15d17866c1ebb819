//! Which objects a request names: Zipf-distributed ranks, and an extra share of hot ones.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::workload::Phase;

/// After this many equal draws a neighbor is taken, which bounds the time under extreme skew.
const MAX_REDRAW_COUNT: usize = 32;

pub struct Popularity<'a> {
    phase: &'a Phase,
    object_count: u64,
    zipf: Zipf<f64>,
    period_index: u64,
    popular: Permutation,
    hot: Permutation,
}

impl<'a> Popularity<'a> {
    pub fn new(phase: &'a Phase, object_count: u64, period_index: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(phase.popularity_seed);
        random.set_stream(period_index);
        Self {
            phase,
            object_count,
            zipf: Zipf::new(object_count as f64, phase.zipf_exponent)
                .expect("the workload was validated"),
            period_index,
            popular: Permutation::draw_random(object_count, &mut random),
            hot: Permutation::draw_random(object_count, &mut random),
        }
    }

    /// Picks other popular and hot objects if `run_time_s` lies in a new period.
    pub fn advance_to(&mut self, run_time_s: f64) {
        if self.phase.popularity_period_s > 0.0 {
            let period_index = (run_time_s / self.phase.popularity_period_s) as u64;
            if period_index != self.period_index {
                *self = Self::new(self.phase, self.object_count, period_index);
            }
        }
    }

    /// Draws `count` distinct objects, or all if there are fewer.
    pub fn draw_objects(&self, count: usize, random: &mut impl Rng) -> Vec<u64> {
        let mut objects = Vec::with_capacity(count);
        if count > 0 && random.random_bool(self.phase.hot_share) {
            objects
                .push(self.hot.get_object(random.random_range(0..self.phase.hot_portfolio_count)));
        }
        while objects.len() < count.min(self.object_count as usize) {
            let mut rank = 0;
            for _ in 0..MAX_REDRAW_COUNT {
                rank = random.sample(self.zipf) as u64 - 1;
                if !objects.contains(&self.popular.get_object(rank)) {
                    break;
                }
            }
            let candidates = (rank..).map(|rank| self.popular.get_object(rank));
            objects.extend({ candidates }.find(|object| !objects.contains(object)));
        }
        objects
    }

    /// Returns whether `object` is hot, whichever way it was drawn.
    pub fn is_hot(&self, object: u64) -> bool {
        self.hot.get_rank(object) < self.phase.hot_portfolio_count
    }
}

/// An affine permutation of `0..modulus`, which needs no table for millions of objects.
struct Permutation {
    modulus: u64,
    factor: u64,
    inverse_factor: u64,
    offset: u64,
}

impl Permutation {
    /// `modulus` is below 2^32, so that products fit in 64 bits.
    fn draw_random(modulus: u64, random: &mut impl Rng) -> Self {
        loop {
            let factor = random.random_range(1..=modulus);
            let bezout = num_integer::Integer::extended_gcd(&(factor as i64), &(modulus as i64));
            if bezout.gcd == 1 {
                let inverse_factor = bezout.x.rem_euclid(modulus as i64) as u64;
                return Self {
                    modulus,
                    factor,
                    inverse_factor,
                    offset: random.random_range(0..modulus),
                };
            }
        }
    }

    fn get_object(&self, rank: u64) -> u64 {
        (rank % self.modulus * self.factor + self.offset) % self.modulus
    }

    fn get_rank(&self, object: u64) -> u64 {
        (object + self.modulus - self.offset) % self.modulus * self.inverse_factor % self.modulus
    }
}
