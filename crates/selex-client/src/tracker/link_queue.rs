//! The calls that wait while the window of the [outbox](super::outbox) is full.

use std::time::Instant;

use selex_types::PROGRESS_TIMEOUT;

use super::Tracker;
use super::congestion::refuse_call;
use crate::driver::BATCH_SIZE;
use crate::{PreparedRequest, ResultSender, Waiter};

impl<S: ResultSender> Tracker<S> {
    /// Sends `request` once the cluster's time is known, and the link's window and its identity's
    /// congestion window allow it. Delivers its result to `waiter`.
    pub fn submit_request(
        &mut self,
        request: PreparedRequest,
        mut waiter: Waiter<S>,
        now: Instant,
    ) {
        waiter.guard = request.start_call();
        let must_wait = self.is_link_blocked() || !self.link_queue.is_empty();
        match waiter.order_by.filter(|_| must_wait && request.get_flow(waiter.timeout).is_some()) {
            None => self.admit_call(request, waiter, now),
            Some(order_by) => {
                request.record_call(now);
                self.arrival_count += 1;
                self.link_queue.insert((order_by, self.arrival_count), (request, waiter));
            }
        }
    }

    /// Without the cluster's time, calls wait for that instead, and their errors name the outage.
    fn is_link_blocked(&self) -> bool {
        self.outbox.is_full() && self.clock.get_median().is_some()
    }

    /// Returns when to call [`Self::drain_link_queue`], which may be in the past.
    pub(super) fn get_link_timeout(&self) -> Option<Instant> {
        let (&(order_by, _), (_, waiter)) = self.link_queue.first_key_value()?;
        Some(if self.is_link_blocked() { order_by } else { waiter.get_start_time() })
    }

    /// Ends the calls whose time has run out, and sends others, the earliest `order_by` first.
    pub(super) fn drain_link_queue(&mut self, now: Instant) {
        for _ in 0..BATCH_SIZE {
            let Some(entry) = self.link_queue.first_entry().filter(|entry| entry.key().0 <= now)
            else {
                break;
            };
            refuse_call(entry.remove().1);
        }
        for _ in 0..BATCH_SIZE {
            // Calls with little time are sent last, the newest first. In a lasting overload, each call would
            // otherwise leave just before its deadline, and expire on its way or be answered too late.
            let preferred = self.link_queue.range((now + PROGRESS_TIMEOUT, 0)..).next();
            let next = preferred.or(self.link_queue.last_key_value()).map(|(&key, _)| key);
            let Some(key) = next.filter(|key| key.0 > now && !self.is_link_blocked()) else {
                break;
            };
            let (request, waiter) = self.link_queue.remove(&key).expect("the key was just found");
            self.admit_call(request, waiter, now);
        }
    }
}
