//! The client's only source of randomness.

use rand::SeedableRng;
use rand::rngs::StdRng;

/// Returns a generator that the operating system has seeded. The thread-local one behind `rand::rng`
/// and `rand::random` is not reseeded after a fork, so all children would draw the same values.
pub(crate) fn create_generator() -> StdRng {
    StdRng::from_os_rng()
}
