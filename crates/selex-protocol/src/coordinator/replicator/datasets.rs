//! Decides which versions of datasets the workers keep, and knows which they have.
//!
//! The workers transfer the bytes themselves. A version that has left the replicated state stays in
//! memory until a stable checkpoint covers its readers, and on disk until no lease or archiver needs it.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{
    DatasetAssignment, DatasetProgress, DatasetStatement, DatasetTable, DatasetVersion, Sequence,
    Signed, WorkerCommand, WorkerId,
};

use super::retention::Retention;
use crate::coordinator::history::History;
use crate::coordinator::{Context, Outbox, TrackedState};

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
        let TrackedState { base, position, control, .. } = &context.state;
        let stable_sequence = base.position().sequence;
        if stable_sequence > self.sequence {
            self.unknown_through = stable_sequence;
        }
        // The first block after a start or a state sync may read a version that it also replaces.
        let has_changed = stable_sequence >= self.sequence
            && self.record_table(&base.control().rules.datasets, stable_sequence);
        self.record_table(&control.rules.datasets, position.sequence) || has_changed
    }

    fn record_table(&mut self, table: &DatasetTable, sequence: Sequence) -> bool {
        self.sequence = sequence;
        if *table == self.table {
            return false;
        }
        for version in self.table.iter_versions() {
            let was_active = self.table.iter_active_versions().any(|active| active == version)
                || table.former_versions.iter().any(|&(former, _)| former == version);
            let former = FormerVersion { removed_at: self.sequence, was_active };
            self.former_versions.insert(version, former);
        }
        table.iter_versions().for_each(|version| _ = self.former_versions.remove(&version));
        self.table.clone_from(table);
        true
    }

    /// Sends changed assignments.
    pub fn assign_versions(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        retention: &Retention,
        history: &History,
    ) {
        self.record_state(context);
        let archived_sequence = history.get_archived_sequence();
        for (version, removed_at) in self.table.iter_unarchived_versions(archived_sequence) {
            let former = FormerVersion { removed_at, was_active: true };
            self.former_versions.entry(version).or_insert(former);
        }
        let released_sequence =
            history.get_last_releasable_sequence().min(retention.get_pruned_sequence());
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
        if self.unknown_through <= released_sequence
            && !history.is_attachment_unknown()
            && !retention.may_have_earlier_lease()
        {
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
    /// assigned version only after it has checked its disk, and may have it until then. So may a
    /// configured worker that is not connected.
    pub fn list_missing_versions(&self, context: &Context) -> Vec<u32> {
        let is_missing = |version: &DatasetVersion| {
            let mut workers = context.config.expected_workers.iter();
            workers.all(|&worker| match self.find_report(worker, *version) {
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selex_types::{DatasetContent, Digest, Snapshot};

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn former_version_is_not_missing_while_a_configured_worker_is_down() {
        let content = DatasetContent { digest: Digest::ZERO, byte_count: 1 };
        let (version, mut keeper) =
            (DatasetVersion { number: 1, content }, DatasetKeeper::default());
        keeper.table.former_versions.push((version, Sequence(5)));
        keeper.record_report(WorkerId(0), vec![DatasetProgress::new(version)]);
        let mut context = create_context(1);
        assert_eq!(keeper.list_missing_versions(&context), [1]);
        context.config.expected_workers.push(WorkerId(1));
        assert!(keeper.list_missing_versions(&context).is_empty());
    }

    #[test]
    fn versions_that_the_first_block_replaces_stay_readable() {
        let versions = [1, 2, 3].map(|number| DatasetVersion {
            number,
            content: DatasetContent { digest: Digest::ZERO, byte_count: number.into() },
        });
        let mut context = create_context(1);
        let mut control = context.state.control.clone();
        let table = &mut control.rules.datasets;
        table.stage_version("risk", versions[0].content).unwrap();
        table.activate_version("risk", versions[0], Sequence(2)).unwrap();
        table.stage_version("risk", versions[1].content).unwrap();
        let stable = Snapshot::create_genesis(control, Sequence(3), [], []);
        context.state = TrackedState::new(Arc::new(stable));

        let table = &mut context.state.control.rules.datasets;
        table.activate_version("risk", versions[1], Sequence(5)).unwrap();
        table.remove_dataset("risk", Sequence(7)).unwrap();
        table.stage_version("risk", versions[2].content).unwrap();
        context.state.position.sequence = Sequence(8);
        let mut keeper = DatasetKeeper::default();
        keeper.record_state(&context);
        assert_eq!(Vec::from_iter(keeper.iter_readable_versions(&context)), versions[..2]);
    }
}
