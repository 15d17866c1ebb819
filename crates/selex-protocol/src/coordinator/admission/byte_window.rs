//! How many bytes may be proposed and not yet final.
//!
//! Voters refuse a block that arrives late, and the next leader would send the same requests behind
//! it. So the limit follows the rate at which bytes become final, which every replica can measure. It
//! doubles with each round of timely blocks that uses it, and shrinks while no block becomes final.

use std::time::Duration;

use selex_types::LocalTime;

/// The limit is the sum of the final blocks' sizes, each of which decays with this time constant from its
/// proposal on. On a saturated link, blocks then become final after about 0.6 of this time.
const DECAY_TIME: Duration = Duration::from_secs(1);
/// The least limit directly after a final block.
const INITIAL_BYTES: usize = 64 << 10;
const MIN_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct ByteWindow {
    /// The limit at `updated_at`.
    byte_count: usize,
    updated_at: LocalTime,
}

impl ByteWindow {
    /// Records a block that became final `delay` after its proposal.
    pub fn record_final_block(&mut self, byte_count: usize, delay: Duration, now: LocalTime) {
        let sum = self.get_limit_bytes(now) + apply_decay(byte_count, delay);
        self.byte_count = sum.max(INITIAL_BYTES);
        self.updated_at = now;
    }

    /// Returns the size of the unapplied blocks from which a proposer adds no request.
    pub fn get_limit_bytes(&self, now: LocalTime) -> usize {
        apply_decay(self.byte_count, now.duration_since(self.updated_at)).max(MIN_BYTES)
    }
}

fn apply_decay(byte_count: usize, age: Duration) -> usize {
    (byte_count as f64 * (-age.div_duration_f64(DECAY_TIME)).exp()) as usize
}
