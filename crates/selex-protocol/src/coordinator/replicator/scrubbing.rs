//! When the workers last verified their stored objects, and scrubs that an administrator requests.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::IDLE_TIMEOUT;
use selex_types::{HistoryEntry, LocalTime, ScrubStatus, Timestamp, WorkerCommand, WorkerId};

use crate::coordinator::{Action, Context, Outbox, ScrubRequest};

#[derive(Default)]
pub(crate) struct ScrubTracker {
    requested_count: u64,
    /// The last request for which the coordinator's own stores have been verified.
    coordinator_request_number: u64,
    progress_count: u64,
    /// Until when a requester may be waiting for the last request.
    awaited_until: LocalTime,
    /// Each worker's last complete pass: when it started, and the last request before that.
    passes: BTreeMap<WorkerId, (Timestamp, u64)>,
}

impl ScrubTracker {
    /// Makes the coordinator and every worker start a pass at full speed, and returns the number of
    /// this request.
    pub fn request_scrub(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        history_entries: Vec<HistoryEntry>,
    ) -> u64 {
        self.requested_count += 1;
        self.awaited_until = context.now + IDLE_TIMEOUT;
        let request = ScrubRequest { request_number: self.requested_count, history_entries };
        outbox.push(Action::ScrubStores(request));
        for worker in context.workers.iter_ids() {
            outbox.send_to_worker(
                worker,
                WorkerCommand::Scrub { request_number: self.requested_count },
            );
        }
        self.requested_count
    }

    /// A requester waits for the passes, and then until the replica `is_recovered`.
    pub fn handle_tick(&mut self, context: &Context, is_recovered: bool) {
        if context.now < self.awaited_until
            && (!is_recovered
                || self.get_status(context).finished_request_number < self.requested_count)
        {
            self.awaited_until = context.now + IDLE_TIMEOUT;
        }
    }

    /// Repeats a request that is still awaited, since the worker may have another disk now.
    pub fn handle_worker_joined(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
    ) {
        self.passes.remove(&worker);
        if context.now < self.awaited_until {
            outbox.send_to_worker(
                worker,
                WorkerCommand::Scrub { request_number: self.requested_count },
            );
        }
    }

    pub fn record_progress(&mut self) {
        self.progress_count += 1;
    }

    pub fn record_coordinator_pass(&mut self, request_number: u64) {
        self.coordinator_request_number = request_number;
    }

    pub fn record_pass(
        &mut self,
        context: &Context,
        worker: WorkerId,
        duration: Duration,
        request_number: u64,
    ) {
        let started_at =
            Timestamp(context.block_clock.0.saturating_sub(duration.as_micros() as u64));
        self.passes.insert(worker, (started_at, request_number));
    }

    pub fn get_status(&self, context: &Context) -> ScrubStatus {
        let passes = context.workers.iter_ids().map(|worker| self.passes.get(&worker).copied());
        let passes: Vec<_> = passes.collect::<Option<_>>().unwrap_or_default();
        let worker_request_number = passes.iter().map(|(_, number)| *number).min().unwrap_or(0);
        ScrubStatus {
            verified_at: passes.iter().map(|(started_at, _)| *started_at).min(),
            finished_request_number: worker_request_number.min(self.coordinator_request_number),
            progress_count: self.progress_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn worker_that_rejoins_after_its_pass_repeats_it_only_while_the_request_is_awaited() {
        let mut context = create_context(1);
        let (mut scrubs, mut outbox) =
            (ScrubTracker::default(), Outbox::new(context.get_peer_ids()));
        let worker = context.workers.iter_ids().next().unwrap();
        let request_number = scrubs.request_scrub(&context, &mut outbox, Vec::new());
        scrubs.record_pass(&context, worker, Duration::ZERO, request_number);
        assert_eq!(scrubs.get_status(&context).finished_request_number, 0);
        scrubs.record_coordinator_pass(request_number);
        for is_recovered in [false, true] {
            scrubs.record_pass(&context, worker, Duration::ZERO, request_number);
            assert_eq!(scrubs.get_status(&context).finished_request_number, request_number);
            for _ in 0..4 {
                context.now = context.now + IDLE_TIMEOUT / 2;
                scrubs.handle_tick(&context, is_recovered);
            }
            outbox.drain(context.now);
            scrubs.handle_worker_joined(&context, &mut outbox, worker);
            let is_repeated = outbox.drain(context.now).iter().any(|action| {
                matches!(action, Action::SendToWorker { command: WorkerCommand::Scrub { .. }, .. })
            });
            assert_eq!(is_repeated, !is_recovered);
        }
    }
}
