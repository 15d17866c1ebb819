//! Stands for the driver's store of datasets. A version has no bytes, and is copied in one step.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_protocol::worker::{Action, Input};
use selex_types::{
    DatasetAssignment, DatasetProgress, DatasetVersion, ReplicaId, Sequence, WorkerEvent, WorkerId,
};

use super::WorkerStep;
use crate::Cluster;
use crate::node::NodeId;
use crate::service::create_dataset;

const TRANSFER_INTERVAL: Duration = Duration::from_millis(250);

/// The datasets on one worker's disk.
#[derive(Clone, Default)]
pub(crate) struct DatasetDisk {
    pub versions: BTreeSet<DatasetVersion>,
    is_transfer_blocked: bool,
}

impl Cluster {
    /// Returns what a test must stage as its version `number`.
    pub fn create_dataset_version(number: u32) -> DatasetVersion {
        create_dataset(number).version
    }

    /// Puts `version` on the disks of `replica`, as an upload does.
    pub fn upload_dataset(&mut self, replica: ReplicaId, version: DatasetVersion) {
        for store in self.get_node_mut(replica).disks.stores.values_mut() {
            store.datasets.versions.insert(version);
        }
    }

    /// Keeps the workers of `replica` from downloading any dataset, or allows that again.
    pub fn block_dataset_transfers(&mut self, replica: ReplicaId, is_blocked: bool) {
        for store in self.get_node_mut(replica).disks.stores.values_mut() {
            store.datasets.is_transfer_blocked = is_blocked;
        }
    }

    /// Returns the numbers of the versions that any worker of any replica has on disk.
    pub fn list_stored_datasets(&self) -> Vec<u32> {
        let stores = self.members.iter().flat_map(|&node| self.nodes[node].disks.stores.values());
        let versions = stores.flat_map(|store| &store.datasets.versions);
        BTreeSet::from_iter(versions.map(|version| version.number)).into_iter().collect()
    }

    /// Returns the version of a dataset that the request at `sequence` has read.
    pub fn find_read_dataset(&self, sequence: Sequence) -> Option<u32> {
        let mut accesses = self.oracle.find_task(sequence)?.plan.accesses.iter();
        accesses.find_map(|access| access.object.get_dataset_number())
    }

    pub(super) fn assign_datasets(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        assignment: &DatasetAssignment,
    ) {
        self.nodes[node].disks.get_store(worker).datasets.versions.retain(|version| {
            version.number > assignment.last_deletable_number
                || assignment.loaded.iter().chain(&assignment.retained).any(|kept| kept == version)
        });
        if self.get_worker(node, worker).datasets.replace(assignment.clone()).is_none() {
            self.schedule_on_worker(node, worker, TRANSFER_INTERVAL, WorkerStep::TransferDatasets);
        }
    }

    /// Copies the assigned versions that a running replica has, and reports the result.
    pub(super) fn transfer_datasets(&mut self, node: NodeId, worker: WorkerId) -> Input {
        self.schedule_on_worker(node, worker, TRANSFER_INTERVAL, WorkerStep::TransferDatasets);
        let assignment = self.get_worker(node, worker).datasets.clone().unwrap_or_default();
        let running = self.nodes.iter().filter(|source| source.process.is_some());
        let stores = running.flat_map(|source| source.disks.stores.values());
        let available =
            BTreeSet::from_iter(stores.flat_map(|store| store.datasets.versions.clone()));
        let disk = &mut self.nodes[node].disks.get_store(worker).datasets;
        if !disk.is_transfer_blocked {
            let assigned = assignment.loaded.iter().chain(&assignment.retained);
            disk.versions.extend(assigned.filter(|version| available.contains(version)));
        }
        let stored = disk.versions.clone();
        let create_progress = |&version| {
            let is_stored = stored.contains(&version);
            DatasetProgress {
                received_bytes: is_stored.into(),
                is_stored,
                ..DatasetProgress::new(version)
            }
        };
        let known = BTreeSet::from_iter(
            assignment.loaded.iter().chain(&assignment.retained).chain(&stored),
        );
        let event = WorkerEvent::Datasets(known.into_iter().map(create_progress).collect());
        self.perform_worker_action(node, worker, Action::Report(event));
        let loaded = assignment.loaded.iter().filter(|version| stored.contains(version));
        Input::Datasets(loaded.map(|version| create_dataset(version.number)).collect())
    }
}
