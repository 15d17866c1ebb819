//! The bounds on the client's delays.
//!
//! A repeat waits as long again as its request already has, which is an exponential backoff without
//! state. Only the bounds depend on the cause of the repeat.

use std::time::Duration;

use selex_types::Digest;

/// The least time until a poll for missing answers. A shorter delay cannot be told from jitter.
pub(crate) const MIN_POLL_DELAY: Duration = Duration::from_millis(15);
/// Bound the time until a submission is repeated. An attempt that adds less than the first is not signed.
pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_millis(40);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Bound the time until a request goes to a further entry replica. The second also bounds the time until
/// a poll, so it is the most that a slow replica adds on a fast link.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(150);
/// Bound the time until a message without a response is repeated.
pub(crate) const MIN_SILENCE_DELAY: Duration = Duration::from_millis(250);
pub(crate) const MAX_SILENCE_DELAY: Duration = Duration::from_secs(1);
/// Bound the time until a cluster that could not serve is asked again. A call with less than the
/// second left ends at a refusal for overload.
pub(crate) const MIN_BACKOFF: Duration = Duration::from_millis(100);
pub(crate) const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A query may take this long on a slow link. It is then taken for dropped.
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Scales `delay` by 0.75 to 1.25, so that requests refused together do not return together.
pub(crate) fn add_jitter(delay: Duration, digest: Digest) -> Duration {
    delay.mul_f64(0.75 + f64::from(digest.0[0]) / 512.0)
}
