//! Decides which versions of datasets the workers keep, and knows which they have.
//!
//! The workers transfer the bytes themselves. A version that has left the replicated state stays in
//! memory until a stable checkpoint covers its readers, and on disk until no lease or archiver needs it.

use std::collections::BTreeMap;

use selex_types::{
    DatasetAssignment, DatasetProgress, DatasetTable, DatasetVersion, Sequence, WorkerCommand,
    WorkerId,
};

use crate::coordinator::{Context, Outbox};

struct FormerVersion {
    /// No later request reads it.
    removed_at: Sequence,
    was_active: bool,
}

#[derive(Default)]
pub(crate) struct DatasetKeeper {
    table: DatasetTable,
    /// The last request that `table` includes.
    sequence: Sequence,
    former_versions: BTreeMap<DatasetVersion, FormerVersion>,
    /// Versions that were removed up to this request are missing from `former_versions`.
    unknown_through: Sequence,
    /// What each worker was last told.
    assignments: BTreeMap<WorkerId, DatasetAssignment>,
    reports: BTreeMap<WorkerId, Vec<DatasetProgress>>,
}

impl DatasetKeeper {
    /// Call it after each applied block.
    pub fn record_state(&mut self, context: &Context) {
        let stable_sequence = context.state.base.position().sequence;
        if stable_sequence > self.sequence {
            self.unknown_through = stable_sequence;
        }
        self.sequence = context.state.position.sequence;
        let table = &context.state.control.rules.datasets;
        if *table == self.table {
            return;
        }
        for version in self.table.iter_versions() {
            let was_active = self.table.iter_active_versions().any(|active| active == version);
            let former = FormerVersion { removed_at: self.sequence, was_active };
            self.former_versions.insert(version, former);
        }
        table.iter_versions().for_each(|version| _ = self.former_versions.remove(&version));
        self.table.clone_from(table);
    }

    /// Sends changed assignments. No backup or archiver needs a request up to `released_sequence`.
    pub fn assign_versions(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        released_sequence: Sequence,
    ) {
        self.record_state(context);
        self.former_versions.retain(|_, former| former.removed_at > released_sequence);
        let mut assignment = DatasetAssignment::default();
        assignment.loaded.extend(self.table.iter_versions());
        let entries = self.table.entries.iter();
        assignment.staged.extend(entries.filter_map(|it| Some((it.name.clone(), it.staged?))));
        for (&version, former) in &self.former_versions {
            match former.removed_at > context.state.base.position().sequence {
                true => assignment.loaded.push(version),
                false => assignment.retained.push(version),
            }
        }
        if self.unknown_through <= released_sequence {
            assignment.last_deletable_number = self.table.last_number;
        }
        for worker in context.workers.iter_ids().filter(|_| self.table.last_number > 0) {
            if self.assignments.get(&worker) != Some(&assignment) {
                outbox.send_to_worker(worker, WorkerCommand::Datasets(assignment.clone()));
                self.assignments.insert(worker, assignment.clone());
            }
        }
    }

    pub fn record_report(&mut self, worker: WorkerId, report: Vec<DatasetProgress>) {
        self.reports.insert(worker, report);
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.assignments.remove(&worker);
        self.reports.remove(&worker);
    }

    /// Returns the least progress of any worker.
    pub fn get_progress(&self, context: &Context, version: DatasetVersion) -> DatasetProgress {
        let absent = DatasetProgress::new(version);
        let find_progress =
            |worker| self.reports.get(&worker)?.iter().find(|progress| progress.version == version);
        let reports = context.workers.iter_ids().map(find_progress);
        let reports = reports.map(|progress| progress.unwrap_or(&absent));
        reports
            .min_by_key(|report| (report.received_bytes, report.is_stored))
            .unwrap_or(&absent)
            .clone()
    }

    /// Returns whether each worker has every version that was active since the stable checkpoint.
    pub fn is_complete(&self, context: &Context) -> bool {
        let former = self.former_versions.iter().filter(|(_, former)| {
            former.was_active && former.removed_at > context.state.base.position().sequence
        });
        let active = context.state.control.rules.datasets.iter_active_versions();
        let mut versions = active.chain(former.map(|(&version, _)| version));
        versions.all(|version| self.get_progress(context, version).is_stored)
    }
}
