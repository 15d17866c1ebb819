//! The bounds on the client's delays.
//!
//! A repeat waits as long again as its request already has, which is an exponential backoff without
//! state. Only the bounds depend on the cause of the repeat. Besides those here, silence is awaited for
//! at most `REFRESH_INTERVAL`, and an overloaded cluster from `POLL_INTERVAL` to `GRACE_PERIOD`.

use std::time::Duration;

use selex_types::Digest;

/// The least time until a poll for missing answers. A shorter delay cannot be told from jitter.
pub(crate) const MIN_POLL_DELAY: Duration = Duration::from_millis(15);
/// Bound the time until a submission is repeated. An attempt that adds less than the first is not signed.
pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_millis(40);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Bound the time until a request through an entry replica is overdue. The second also bounds the time until
/// a poll, so it is the most that a slow replica adds in a fast cluster.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The least time until a message without a response is repeated.
pub(crate) const MIN_SILENCE_DELAY: Duration = Duration::from_millis(250);

/// Scales `delay` by 0.75 to 1.25, so that requests refused together do not return together.
pub(crate) fn add_jitter(delay: Duration, digest: Digest) -> Duration {
    delay.mul_f64(0.75 + f64::from(digest.0[0]) / 512.0)
}
