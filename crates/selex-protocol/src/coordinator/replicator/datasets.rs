//! Decides which versions of datasets the workers keep, and knows which they have.
//!
//! The workers transfer the bytes themselves. A version that has left the replicated state stays in
//! memory until a stable checkpoint covers its readers, and on disk until no lease or archiver needs it.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{
    DatasetAssignment, DatasetProgress, DatasetStatement, DatasetTable, DatasetVersion, Sequence,
    Signed, WorkerCommand, WorkerId,
};

use crate::coordinator::history::History;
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
    /// Call it after each applied block. Returns whether the table has changed.
    pub fn record_state(&mut self, context: &Context) -> bool {
        let stable_sequence = context.state.base.position().sequence;
        if stable_sequence > self.sequence {
            self.unknown_through = stable_sequence;
        }
        self.sequence = context.state.position.sequence;
        let table = &context.state.control.rules.datasets;
        if *table == self.table {
            return false;
        }
        for version in self.table.iter_versions() {
            let was_active = self.table.iter_active_versions().any(|active| active == version);
            let former = FormerVersion { removed_at: self.sequence, was_active };
            self.former_versions.insert(version, former);
        }
        table.iter_versions().for_each(|version| _ = self.former_versions.remove(&version));
        self.table.clone_from(table);
        true
    }

    /// Sends changed assignments. No backup needs a request up to `pruned_sequence`.
    pub fn assign_versions(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        pruned_sequence: Sequence,
        history: &History,
    ) {
        self.record_state(context);
        let archived_sequence = history.get_archived_sequence();
        for (version, removed_at) in self.table.iter_unarchived_versions(archived_sequence) {
            let former = FormerVersion { removed_at, was_active: true };
            self.former_versions.entry(version).or_insert(former);
        }
        let released_sequence = history.get_last_releasable_sequence().min(pruned_sequence);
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
        let retained = history.list_retained_datasets(&self.table).into_iter();
        assignment.retained.extend(retained.filter(|it| !self.former_versions.contains_key(it)));
        if self.unknown_through <= released_sequence && !history.is_attachment_unknown() {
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

    fn find_report(&self, worker: WorkerId, version: DatasetVersion) -> Option<&DatasetProgress> {
        self.reports.get(&worker)?.iter().find(|progress| progress.version == version)
    }

    /// Returns the numbers of the table's former versions that no worker has. A worker reports an
    /// assigned version only after it has checked its disk, and may have it until then.
    pub fn list_missing_versions(&self, context: &Context) -> Vec<u32> {
        let is_missing = |version: &DatasetVersion| {
            context.workers.iter_ids().all(|worker| match self.find_report(worker, *version) {
                Some(report) => !report.is_stored,
                None => !self.assignments.get(&worker).is_none_or(|assignment| {
                    assignment.loaded.contains(version) || assignment.retained.contains(version)
                }),
            })
        };
        let versions = self.table.former_versions.iter().map(|&(version, _)| version);
        versions.filter(is_missing).map(|version| version.number).collect()
    }

    /// Returns the least progress of any worker.
    pub fn get_progress(&self, context: &Context, version: DatasetVersion) -> DatasetProgress {
        let absent = DatasetProgress::new(version);
        let reports = context.workers.iter_ids().map(|worker| self.find_report(worker, version));
        let reports = reports.map(|progress| progress.unwrap_or(&absent));
        reports
            .min_by_key(|report| (report.received_bytes, report.is_stored))
            .unwrap_or(&absent)
            .clone()
    }

    /// Returns a statement for each staged version that every worker has stored and accepted.
    pub fn sign_statements(&self, context: &Context) -> Vec<Signed<DatasetStatement>> {
        let staged = context.state.control.rules.datasets.entries.iter().filter_map(|it| it.staged);
        let stored = staged.filter(|&version| {
            let progress = self.get_progress(context, version);
            progress.is_stored && progress.rejection.is_none()
        });
        let (replica, key) = (context.config.replica, &context.config.key);
        stored.map(|version| DatasetStatement { replica, version }.sign_with(key)).collect()
    }

    /// Returns whether `worker` has reported the version with `number` as stored.
    pub fn is_stored(&self, worker: WorkerId, number: u32) -> bool {
        let mut reports = self.reports.get(&worker).into_iter().flatten();
        reports.any(|report| report.version.number == number && report.is_stored)
    }

    /// Returns whether `worker` has every version that a task may read.
    pub fn can_execute(&self, context: &Context, worker: WorkerId) -> bool {
        self.iter_readable_versions(context).all(|version| self.is_stored(worker, version.number))
    }

    /// Iterates over the versions that were active since the stable checkpoint.
    fn iter_readable_versions(&self, context: &Context) -> impl Iterator<Item = DatasetVersion> {
        let former = self.former_versions.iter().filter(|(_, former)| {
            former.was_active && former.removed_at > context.state.base.position().sequence
        });
        let active = context.state.control.rules.datasets.iter_active_versions();
        active.chain(former.map(|(&version, _)| version))
    }

    pub fn is_complete(&self, context: &Context, history: &History) -> bool {
        self.count_incomplete_versions(context, history) == 0
    }

    /// Counts the versions that some worker lacks, of those that a task may read, and those that the
    /// archiver needs and the peers can supply. A draining worker counts only without a successor.
    pub fn count_incomplete_versions(&self, context: &Context, history: &History) -> usize {
        let table = &context.state.control.rules.datasets;
        let unarchived = (table.iter_unarchived_versions(history.get_archived_sequence()))
            .map(|(version, _)| version)
            .chain(history.list_retained_datasets(table))
            .filter(|version| !history.is_dataset_absent(version.number));
        let has_successor = context.workers.iter_successors().next().is_some();
        let is_incomplete = |version: &DatasetVersion| {
            let infos = context.workers.iter_infos();
            let mut keepers = infos.filter(|info| !info.is_draining || !has_successor).peekable();
            keepers.peek().is_none() || keepers.any(|info| !self.is_stored(info.id, version.number))
        };
        let versions = self.iter_readable_versions(context).chain(unarchived);
        BTreeSet::from_iter(versions.filter(is_incomplete)).len()
    }
}
