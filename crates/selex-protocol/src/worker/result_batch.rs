//! Reports the speculative results of one block together.
//!
//! A coordinator's network path is limited in packets, and most of those carried one result each.
//! It needs a speculative result only once the block is final, so the result waits briefly for the
//! executions that arrived with its task (journal/worker-cpu-time.md).

use std::time::Duration;

use selex_types::{LocalTime, Sequence, WorkerEvent};

use super::Context;
use super::scheduler::Scheduler;
use super::speculation::Speculations;

/// Less than the two voting rounds that run beside a speculation.
const MAX_DELAY: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct ResultBatch(Vec<SpeculativeResult>);

pub struct SpeculativeResult {
    pub sequence: Sequence,
    /// When the worker received the task.
    pub received_at: LocalTime,
    pub finished_at: LocalTime,
    pub event: WorkerEvent,
}

impl ResultBatch {
    pub fn push(&mut self, result: SpeculativeResult) {
        self.0.push(result);
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.0.first().map(|oldest| oldest.finished_at + MAX_DELAY)
    }

    /// Reports all results once one of them must not wait, or another event leaves anyway.
    pub fn report_if_due(
        &mut self,
        context: &mut Context,
        scheduler: &Scheduler,
        speculations: &Speculations,
    ) {
        let Some(oldest) = self.0.first() else { return };
        let can_wait = context.now < oldest.finished_at + MAX_DELAY
            && scheduler.has_execution_received_at(oldest.received_at)
            && self.0.iter().all(|result| speculations.contains(result.sequence));
        if !can_wait || context.outbox.has_events() {
            self.0.drain(..).for_each(|result| context.outbox.report_event(result.event));
        }
    }
}
