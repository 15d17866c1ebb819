//! When the workers last verified their stored objects, and scrubs that an administrator requests.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{ScrubStatus, Timestamp, WorkerCommand, WorkerId};

use crate::coordinator::{Context, Outbox};

#[derive(Default)]
pub(crate) struct ScrubTracker {
    requested_count: u64,
    /// Each worker's last complete pass: when it started, and the last request before that.
    passes: BTreeMap<WorkerId, (Timestamp, u64)>,
}

impl ScrubTracker {
    /// Makes every worker start a pass at full speed, and returns the number of this request.
    pub fn request_scrub(&mut self, context: &Context, outbox: &mut Outbox) -> u64 {
        self.requested_count += 1;
        for worker in context.workers.iter_ids() {
            outbox.send_to_worker(
                worker,
                WorkerCommand::Scrub { request_number: self.requested_count },
            );
        }
        self.requested_count
    }

    /// Repeats the last request for a new process, unless the worker had finished it.
    pub fn handle_worker_joined(&mut self, outbox: &mut Outbox, worker: WorkerId) {
        let finished_number = self.passes.remove(&worker).map_or(0, |(_, number)| number);
        if finished_number < self.requested_count {
            outbox.send_to_worker(
                worker,
                WorkerCommand::Scrub { request_number: self.requested_count },
            );
        }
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
        ScrubStatus {
            verified_at: passes.iter().map(|(started_at, _)| *started_at).min(),
            finished_request_number: passes.iter().map(|(_, number)| *number).min().unwrap_or(0),
        }
    }
}
