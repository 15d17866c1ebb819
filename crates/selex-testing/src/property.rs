//! What the property tests share. Their seed is fixed; set `PROPTEST_RNG_SEED` to explore other
//! cases.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed};

pub fn create_config() -> Config {
    let config = Config { failure_persistence: None, ..Config::default() };
    match config.rng_seed {
        RngSeed::Random => Config { rng_seed: RngSeed::Fixed(1), ..config },
        RngSeed::Fixed(_) => config,
    }
}

/// Overwrites some bytes of an encoding, and maybe truncates it.
#[derive(Clone, Debug)]
pub struct Mutation {
    writes: Vec<(Index, u8)>,
    length: Option<Index>,
}

impl Mutation {
    pub fn apply_to(&self, encoding: &[u8]) -> Vec<u8> {
        let mut bytes = encoding.to_vec();
        for (index, byte) in &self.writes {
            *index.get_mut(&mut bytes) = *byte;
        }
        bytes.truncate(self.length.map_or(usize::MAX, |length| length.index(bytes.len())));
        bytes
    }
}

pub fn generate_mutation() -> impl Strategy<Value = Mutation> {
    let byte = prop_oneof![0..4u8, Just(255), any::<u8>()];
    (vec((any::<Index>(), byte), 0..4), proptest::option::weighted(0.2, any::<Index>()))
        .prop_map(|(writes, length)| Mutation { writes, length })
}
