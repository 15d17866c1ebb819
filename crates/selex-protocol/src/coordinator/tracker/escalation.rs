//! The timers of the requests that lack a receipt.
//!
//! So that overload does not look like a fault, a request's timer starts only when its inputs are
//! certified, it counts from the first receipt, its timeout includes its executors' queues, and
//! substitutes' work is budgeted, oldest request first.

use std::time::Duration;

use selex_types::{ExecutionMode, LocalTime, Sequence};

use super::RequestTracker;
use super::log::{Execution, Purpose};
use super::receipt_queries::MAX_QUERY_LENGTH;
use super::substitution::LAST_ROUND;
use crate::coordinator::{Context, Observation, Outbox};

/// How many admission windows of uncertified work count as the head of the queue.
const HEAD_WINDOW_COUNT: u64 = 2;
/// A request without any receipt waits this many times longer. A correct executor is late then, so
/// the cause is probably load, to which substitutes would add.
const UNANSWERED_TIMEOUT_FACTOR: u32 = 4;
/// How long a replica that is catching up waits for receipts before it executes.
const CATCH_UP_DELAY: Duration = Duration::from_millis(30);
/// Queries are cheap, so they wait neither for a timeout that an outage has raised nor for the
/// receipts of a request's inputs. Otherwise each lost receipt of a chain would cost one timeout.
const MAX_QUERY_DELAY: Duration = Duration::from_millis(500);
/// The limit per check unless this replica is catching up. Every peer answers a query, so without it
/// the answers would deepen the overload that delayed the receipts.
const MAX_OVERDUE_QUERY_LENGTH: usize = 96;

impl RequestTracker {
    /// Records the first receipt for a request, from which the others' lag counts.
    pub(super) fn start_hedge_timer(&mut self, context: &Context, sequence: Sequence) {
        let stored = &self.log[sequence];
        let is_ready = !stored.timing.is_late
            && (stored.timing.ready_at.is_some() || self.log.are_inputs_certified(stored));
        let timing = &mut self.log[sequence].timing;
        timing.first_receipt_at = Some(context.now);
        if is_ready {
            timing.ready_at.get_or_insert(context.now);
            self.hedge_timers.push_back((context.now, sequence));
        }
    }

    /// Hedges the requests whose hedge delay has just passed. It reads no request that is complete.
    pub(super) fn check_hedge_timers(&mut self, context: &Context, outbox: &mut Outbox) {
        let is_expired =
            |started_at: LocalTime| context.now > started_at + context.suspicion.hedge_delay;
        while let Some((_, sequence)) = self.hedge_timers.pop_front_if(|timer| is_expired(timer.0))
        {
            if self.log.open.contains(sequence) {
                self.report_lateness(context, outbox, sequence, 0);
                if !self.log[sequence].tally.is_certified() {
                    self.advance_request(context, outbox, sequence, 0);
                }
            }
        }
    }

    /// Checks the timers of the oldest open requests, and returns their number.
    ///
    /// A blocked request may still be executable, from a standby's or a cached copy. So it keeps its
    /// timers, but uses neither budget.
    pub(super) fn check_open_requests(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        window_cost_us: u64,
    ) -> usize {
        let mut head_cost_us = HEAD_WINDOW_COUNT * window_cost_us;
        let mut budget_us = context.config.tuning.max_substitute_queue.as_micros() as u64
            * context.workers.count_threads();
        // No timer of a younger request has expired, and most requests never reach this age.
        let min_age = context.suspicion.hedge_delay.min(MAX_QUERY_DELAY);
        let head = self.log.iter_open().take_while(|stored| {
            let is_in_head = head_cost_us > 0
                && (stored.timing.is_late || context.now > stored.timing.ordered_at + min_age);
            if !stored.tally.is_certified() && !context.blocked.contains_request(stored.sequence) {
                head_cost_us = head_cost_us.saturating_sub(stored.get_charged_cost_us());
            }
            is_in_head
        });
        let head: Vec<Sequence> = head.map(|stored| stored.sequence).collect();
        let mut queries = Vec::new();
        let mut is_behind = false;
        for &sequence in &head {
            let timeouts = self.count_timeouts(context, sequence);
            self.report_lateness(context, outbox, sequence, timeouts);
            if self.log[sequence].tally.is_certified() {
                // An executor keeps certified requests, so that its peers can judge it. Once one is
                // overdue it cancels them all, or each later receipt would be just too late as well.
                is_behind |= timeouts > 0 && self.is_cancellable(context, sequence);
                if is_behind && self.is_cancellable(context, sequence) {
                    self.cancel_execution(context, outbox, sequence);
                }
                self.log.close_if_complete(sequence);
                continue;
            }
            let is_late = self.log[sequence].timing.is_late;
            let max_length = if is_late { MAX_QUERY_LENGTH } else { MAX_OVERDUE_QUERY_LENGTH };
            if queries.len() < max_length && self.begin_query(context, sequence, timeouts) {
                queries.push(sequence);
            }
            self.advance_request(
                context,
                outbox,
                sequence,
                if budget_us > 0 { timeouts } else { 0 },
            );
            let stored = &self.log[sequence];
            if timeouts > 0
                && matches!(stored.execution, Execution::Running(_, Purpose::Substitute))
                && !context.blocked.contains_request(sequence)
            {
                budget_us = budget_us.saturating_sub(stored.get_charged_cost_us());
            }
        }
        self.receipt_queries.queue_queries(context, &queries);
        head.len()
    }

    /// Returns how many timeouts have passed since the request became ready.
    fn count_timeouts(&mut self, context: &Context, sequence: Sequence) -> u32 {
        let stored = &self.log[sequence];
        let Some(ready_at) = stored.timing.ready_at else {
            if stored.tally.is_certified() || self.log.are_inputs_certified(stored) {
                self.log[sequence].timing.ready_at = Some(context.now);
            }
            return 0;
        };
        let cost = Duration::from_micros(stored.get_charged_cost_us());
        let queue_us = u64::from(stored.timing.queued_cost_us)
            * (1 + u64::from(stored.timing.has_low_priority))
            / context.peers.get_median_thread_count();
        let timeout =
            context.suspicion.receipt_timeout + 2 * cost + Duration::from_micros(queue_us);
        let unanswered = || context.now.duration_since(ready_at) / UNANSWERED_TIMEOUT_FACTOR;
        stored.timing.get_lag(context.now).unwrap_or_else(unanswered).div_duration_f32(timeout)
            as u32
    }

    /// Tells the failure detector which executors' receipts have become late or overdue.
    fn report_lateness(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        timeouts: u32,
    ) {
        let stored = &mut self.log[sequence];
        let timing = &mut stored.timing;
        let lag = timing.get_lag(context.now);
        let is_newly_late = lag > Some(context.suspicion.hedge_delay)
            && !timing.has_low_priority
            && !std::mem::replace(&mut timing.has_reported_lateness, true);
        if !is_newly_late && timeouts == 0 {
            return;
        }
        for executor in timing.expected.iter() {
            let bucket = stored.assignment.get_anchor(executor).bucket;
            let Some(worker) = self.owners[executor.index()].get_owner(bucket) else { continue };
            if is_newly_late {
                outbox.observe(executor, Observation::Late { worker, sequence });
            }
            // Without any receipt a correct executor is late too, which says nothing of the others.
            if timeouts > 0 && lag.is_some() {
                outbox.observe(executor, Observation::Overdue { worker });
            }
        }
        if timeouts > 0 {
            self.log.remove_expected(sequence, context.quorums.all());
        }
    }

    fn is_cancellable(&self, context: &Context, sequence: Sequence) -> bool {
        let stored = &self.log[sequence];
        context.config.parameters.execution == ExecutionMode::Selective
            && !stored.assignment.is_shared_write
            && matches!(stored.execution, Execution::Running(_, Purpose::Assigned))
    }

    /// Returns whether to ask the peers now for their receipts of an uncertified request.
    fn begin_query(&mut self, context: &Context, sequence: Sequence, timeouts: u32) -> bool {
        let stored = &mut self.log[sequence];
        let missing = stored.assignment.executors.difference(stored.tally.get_senders());
        let is_overdue = stored.timing.is_late
            || timeouts > 0
            || context.now > stored.timing.ordered_at + MAX_QUERY_DELAY
            || missing.difference(context.suspicion.suspected).is_empty();
        let interval = context.suspicion.receipt_timeout / 4 * (1 + timeouts.min(LAST_ROUND));
        if !is_overdue
            || context.now < stored.exceptions.get().last_queried_at + interval.min(MAX_QUERY_DELAY)
        {
            return false;
        }
        let exceptions = stored.exceptions.get_mut();
        exceptions.first_queried_at.get_or_insert(context.now);
        exceptions.last_queried_at = context.now;
        true
    }

    /// Starts an uncertified request here if this replica is an executor or a substitute.
    fn advance_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        round: u32,
    ) {
        let stored = &self.log[sequence];
        let has_waited = stored
            .exceptions
            .get()
            .first_queried_at
            .is_some_and(|at| at + CATCH_UP_DELAY <= context.now);
        if stored.execution != Execution::NotStarted || (stored.timing.is_late && !has_waited) {
            return;
        }
        if stored.assignment.executors.contains(context.config.replica) {
            self.start_execution(context, outbox, sequence, Purpose::Assigned, None);
        } else {
            self.escalate_request(context, outbox, sequence, round);
        }
    }
}
