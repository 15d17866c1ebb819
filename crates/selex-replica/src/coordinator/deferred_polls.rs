//! Holds a poll for an unknown request until the forwarded batches that arrived before it are verified.
//!
//! A client answers `UnknownRequest` with a submission, and takes it for a failure of its entry replica. So
//! a verifier that lags would otherwise get each request twice.

use std::collections::VecDeque;
use std::sync::Arc;

use selex_protocol::coordinator::OrderingInput;

use super::client_shard::ClientPermit;

/// The permits of the polls bound its size.
pub(super) struct DeferredPolls<Permit = Arc<ClientPermit>> {
    /// The forwarded batches that have entered the verifier, and those that have left it.
    received_count: usize,
    verified_count: usize,
    /// Each poll, after the `verified_count` that releases it.
    polls: VecDeque<(usize, OrderingInput, Permit)>,
}

impl<Permit> Default for DeferredPolls<Permit> {
    fn default() -> Self {
        Self { received_count: 0, verified_count: 0, polls: VecDeque::new() }
    }
}

impl<Permit> DeferredPolls<Permit> {
    pub fn record_received_batch(&mut self) {
        self.received_count += 1;
    }

    /// Returns the argument for [`Self::push_poll`], unless all batches are verified. `queued_count` further
    /// ones have not entered the verifier.
    pub fn find_awaited_count(&self, queued_count: usize) -> Option<usize> {
        Some(self.received_count + queued_count).filter(|&count| count > self.verified_count)
    }

    pub fn push_poll(&mut self, awaited_count: usize, poll: OrderingInput, permit: Permit) {
        self.polls.push_back((awaited_count, poll, permit));
    }

    /// Returns the polls that have waited for no later batch.
    pub fn record_verified_batches(&mut self, count: usize) -> impl Iterator<Item = OrderingInput> {
        self.verified_count += count;
        let released_count = self.polls.partition_point(|poll| poll.0 <= self.verified_count);
        self.polls.drain(..released_count).map(|(_, poll, _)| poll)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poll_waits_only_for_the_batches_that_arrived_before_it() {
        let mut polls = DeferredPolls::default();
        assert_eq!(polls.find_awaited_count(0), None);
        polls.record_received_batch();
        polls.push_poll(polls.find_awaited_count(1).unwrap(), OrderingInput::Tick, ());
        (0..2).for_each(|_| polls.record_received_batch());
        assert_eq!([1; 3].map(|count| polls.record_verified_batches(count).count()), [0, 1, 0]);
        assert_eq!(polls.find_awaited_count(0), None);
    }
}
