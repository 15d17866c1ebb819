//! Which objects a request names: Zipf-distributed ranks of objects or of their owners, and an extra share of hot ones.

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
    owners: OwnerPopularity,
}

impl<'a> Popularity<'a> {
    pub fn new(phase: &'a Phase, object_count: u64, owner_count: u64, period_index: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(phase.popularity_seed);
        random.set_stream(period_index);
        Self {
            phase,
            object_count,
            zipf: create_zipf(object_count, phase.zipf_exponent),
            period_index,
            popular: Permutation::draw_random(object_count, &mut random),
            hot: Permutation::draw_random(object_count, &mut random),
            owners: OwnerPopularity::new(phase, object_count, owner_count, &mut random),
        }
    }

    /// Picks other popular and hot objects if `run_time_s` lies in a new period.
    pub fn advance_to(&mut self, run_time_s: f64) {
        if self.phase.popularity_period_s > 0.0 {
            let period_index = (run_time_s / self.phase.popularity_period_s) as u64;
            if period_index != self.period_index {
                *self = Self::new(
                    self.phase,
                    self.object_count,
                    self.owners.popular.modulus,
                    period_index,
                );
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
                rank = match self.phase.firm_zipf_exponent > 0.0 {
                    true => self.popular.get_rank(self.owners.draw_object(random)),
                    false => random.sample(self.zipf) as u64 - 1,
                };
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

fn create_zipf(count: u64, exponent: f64) -> Zipf<f64> {
    Zipf::new(count as f64, exponent).expect("the workload was validated")
}

/// Draws an owner, and then one of its objects.
struct OwnerPopularity {
    object_count: u64,
    owner_zipf: Zipf<f64>,
    object_zipf: Zipf<f64>,
    popular: Permutation,
    /// Picks the most popular object of each owner.
    offset: u64,
}

impl OwnerPopularity {
    fn new(phase: &Phase, object_count: u64, owner_count: u64, random: &mut impl Rng) -> Self {
        let owner_count = owner_count.clamp(1, object_count);
        Self {
            object_count,
            owner_zipf: create_zipf(owner_count, phase.firm_zipf_exponent),
            object_zipf: create_zipf(object_count.div_ceil(owner_count), phase.zipf_exponent),
            popular: Permutation::draw_random(owner_count, random),
            offset: random.random_range(0..object_count),
        }
    }

    fn draw_object(&self, random: &mut impl Rng) -> u64 {
        let owner_count = self.popular.modulus;
        let owner = self.popular.get_object(random.sample(self.owner_zipf) as u64 - 1);
        let owned_count = (self.object_count - owner).div_ceil(owner_count);
        let index = (random.sample(self.object_zipf) as u64 + self.offset) % owned_count;
        index * owner_count + owner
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
