//! Lets the workers evict outputs that are on disk, but that no stable checkpoint covers yet.

use std::collections::BTreeSet;

use selex_types::{Sequence, WorkerCommand, WorkerId};

use crate::coordinator::{Context, Outbox};

#[derive(Default)]
pub(crate) struct ReleasedOutputs {
    released_through: Sequence,
    /// The unstable cuts whose versions the maintainers write. Those between two cuts are not kept.
    written_cuts: BTreeSet<Sequence>,
}

impl ReleasedOutputs {
    pub(super) fn record_written_cut(&mut self, context: &Context, sequence: Sequence) {
        self.written_cuts = self.written_cuts.split_off(&context.state.base.position().sequence);
        self.written_cuts.insert(sequence);
    }

    pub(super) fn release_through(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        self.released_through = self.released_through.max(sequence);
        for worker in context.workers.iter_ids() {
            outbox.send_to_worker(worker, WorkerCommand::ReleaseOutputs(sequence));
        }
    }

    /// Tells a `worker` that has just joined which versions it should rather fetch than rebuild.
    pub fn inform_worker(&self, context: &Context, outbox: &mut Outbox, worker: WorkerId) {
        if self.released_through > context.state.base.position().sequence {
            outbox.send_to_worker(worker, WorkerCommand::ReleaseOutputs(self.released_through));
        }
    }

    /// Returns the last cut before `version` whose outputs are released, or 0. A rebuild of `version`
    /// can fetch its inputs up to there.
    pub fn find_preceding_cut(&self, version: Sequence) -> Sequence {
        let end = version.min(self.released_through.next());
        self.written_cuts.range(..end).next_back().copied().unwrap_or_default()
    }
}
