//! SplitMix64. Generated state must never change, which `rand` does not promise between releases.

use std::f64::consts::TAU;
use std::ops::RangeInclusive;

/// Separates the random sequences that derive from one seed.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    Market,
    Size,
    Collateral,
    Lots,
    Traffic,
    Arrays,
}

#[derive(Clone, Copy)]
pub(super) struct Random(u64);

impl Random {
    pub fn new(seed: u64, stream: Stream, index: u64) -> Self {
        Self(seed).derive_child(stream as u64).derive_child(index)
    }

    /// Returns an independent generator for item `index`.
    #[inline]
    pub fn derive_child(mut self, index: u64) -> Self {
        Self(Self(self.draw_word() ^ index).draw_word())
    }

    #[inline]
    pub fn draw_word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        word ^ (word >> 31)
    }

    /// Returns a uniform integer below `count`.
    #[inline]
    pub fn draw_index(&mut self, count: u64) -> u64 {
        ((u128::from(self.draw_word()) * u128::from(count)) >> 64) as u64
    }

    #[inline]
    pub fn draw_in(&mut self, range: RangeInclusive<i64>) -> i64 {
        range.start() + self.draw_index(range.end().abs_diff(*range.start()) + 1) as i64
    }

    #[inline]
    pub fn draw_sign(&mut self) -> i64 {
        self.draw_in(0..=1) * 2 - 1
    }

    /// Returns true with a probability of `percent` in 100.
    pub fn draw_chance(&mut self, percent: u64) -> bool {
        self.draw_index(100) < percent
    }

    /// Returns a standard normal value. `libm` gives the same bits on every platform.
    pub fn draw_normal(&mut self) -> f64 {
        let mut draw_fraction = || ((self.draw_word() >> 11) + 1) as f64 / (1u64 << 53) as f64;
        libm::sqrt(-2.0 * libm::log(draw_fraction())) * libm::cos(TAU * draw_fraction())
    }
}
