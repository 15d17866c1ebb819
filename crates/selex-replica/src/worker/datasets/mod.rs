//! A worker's datasets: their files, their copies in memory, and their transfer.
//!
//! All of it runs on a thread of its own, and on connections of its own, so that a transfer delays
//! no task and no fetch of an object. The session only reads the state at each maintenance.

mod copy;
mod reporting;
mod serving;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use selex_service::Service;
use selex_transport::{Connection, Endpoint, build_runtime};
use selex_types::{DatasetAssignment, DatasetContent, DatasetVersion, ReplicaId, WorkerInfo};
use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;

use super::faults::FaultInjector;
use copy::LocalCopy;
pub use reporting::DatasetReporter;

/// Returns the file of `version` in a worker's `directory` of datasets.
pub(crate) fn get_dataset_path(directory: &Path, version: DatasetVersion) -> PathBuf {
    let DatasetVersion { number, content: DatasetContent { digest, byte_count } } = version;
    directory.join(format!("{number}-{byte_count}-{digest}"))
}

/// The inverse of [`get_dataset_path`].
fn parse_file_name(name: &str) -> Option<DatasetVersion> {
    let mut fields = name.splitn(3, '-');
    let (number, byte_count) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    DatasetContent::check_size(byte_count).ok()?;
    let content = DatasetContent { digest: fields.next()?.parse().ok()?, byte_count };
    Some(DatasetVersion { number, content })
}

/// What the session shares with the tasks of the thread.
struct Shared {
    service: Arc<dyn Service>,
    endpoint: Endpoint,
    faults: FaultInjector,
    /// The highest rate at which one connection is served.
    bytes_per_second: u64,
    /// The workers of each replica.
    sources: watch::Sender<Vec<Vec<WorkerInfo>>>,
    /// Each copy with the task that maintains it.
    copies: Mutex<BTreeMap<DatasetVersion, (Arc<LocalCopy>, AbortHandle)>>,
}

impl Shared {
    fn lock_copies(
        &self,
    ) -> MutexGuard<'_, BTreeMap<DatasetVersion, (Arc<LocalCopy>, AbortHandle)>> {
        self.copies.lock().expect("no holder of the lock panics")
    }

    fn list_copies(&self) -> Vec<Arc<LocalCopy>> {
        self.lock_copies().values().map(|(copy, _)| copy.clone()).collect()
    }
}

pub struct DatasetStore {
    directory: PathBuf,
    shared: Arc<Shared>,
    /// The files that an earlier process left, until the first assignment.
    found_versions: Vec<DatasetVersion>,
    connection_limits: serving::ConnectionLimits,
    runtime: tokio::runtime::Handle,
    /// Dropping it ends the thread.
    _shutdown: oneshot::Sender<()>,
}

impl DatasetStore {
    pub fn open(
        directory: PathBuf,
        service: Arc<dyn Service>,
        bytes_per_second: u64,
        endpoint: Endpoint,
        faults: FaultInjector,
    ) -> std::io::Result<Self> {
        let mut found_versions = Vec::new();
        if directory.try_exists()? {
            for entry in directory.read_dir()? {
                found_versions.extend(entry?.file_name().to_str().and_then(parse_file_name));
            }
        }
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = build_runtime(builder.enable_all().thread_name("dataset-files"))?;
        let (handle, (shutdown, signal)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new()
            .name("datasets".into())
            .spawn(move || runtime.block_on(signal))?;
        let shared = Shared {
            service,
            endpoint,
            faults,
            bytes_per_second,
            sources: watch::Sender::default(),
            copies: Mutex::default(),
        };
        Ok(Self {
            directory,
            shared: shared.into(),
            found_versions,
            connection_limits: serving::ConnectionLimits::default(),
            runtime: handle,
            _shutdown: shutdown,
        })
    }

    pub fn set_sources(&self, workers: &[Vec<WorkerInfo>]) {
        self.shared.sources.send_replace(workers.to_vec());
    }

    /// Starts to get the assigned versions, and deletes those that nothing needs.
    pub fn apply_assignment(&mut self, assignment: &DatasetAssignment) {
        let assigned = BTreeSet::from_iter(assignment.loaded.iter().chain(&assignment.retained));
        let mut copies = self.shared.lock_copies();
        let mut versions = BTreeSet::from_iter(self.found_versions.drain(..));
        versions.extend(copies.keys().chain(assigned.iter().copied()));
        for version in versions {
            let path = get_dataset_path(&self.directory, version);
            let is_needed_in_memory = assignment.loaded.contains(&version);
            let staged = assignment.staged.iter().find(|(_, staged)| *staged == version);
            let staged_name = staged.map(|(name, _)| name.clone());
            if version.number <= assignment.last_deletable_number && !assigned.contains(&version) {
                copies.remove(&version).inspect(|(_, task)| task.abort());
                self.runtime.spawn_blocking(move || match std::fs::remove_file(&path) {
                    Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                        tracing::warn!(%error, ?path, "cannot delete a former version of a dataset");
                    }
                    _ => {}
                });
            } else if let Some((copy, _)) = copies.get(&version) {
                copy.set_use(is_needed_in_memory, staged_name);
            } else {
                let copy = Arc::new(LocalCopy::new(path, version));
                copy.set_use(is_needed_in_memory, staged_name);
                let task = self.runtime.spawn(copy.clone().maintain_copy(self.shared.clone()));
                copies.insert(version, (copy, task.abort_handle()));
            }
        }
    }

    /// Serves a connection from a worker of the replica `requester`, or else from an administrator.
    pub fn serve_connection(&mut self, connection: Connection, requester: Option<ReplicaId>) {
        let Some(permit) = self.connection_limits.acquire_permit(requester) else {
            return connection.refuse("too many transfers of datasets are in progress");
        };
        let shared = self.shared.clone();
        self.runtime.spawn(async move {
            serving::serve_connection(&shared, connection, requester).await;
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use selex_faults::FaultSwitch;
    use selex_testing::IncrementService;
    use selex_types::{ClusterId, Digest};

    use super::*;

    #[tokio::test]
    async fn active_version_gets_the_disk_space_before_a_staged_or_former_one() {
        let directory = tempfile::tempdir().unwrap();
        let statistics = rustix::fs::statvfs(directory.path()).unwrap();
        let content = DatasetContent {
            digest: Digest::ZERO,
            byte_count: statistics.f_bavail * statistics.f_frsize / 3 * 2,
        };
        let [former, active, staged] = [1, 2, 3].map(|number| DatasetVersion { number, content });
        let service = Arc::new(IncrementService { object_bytes: 8 });
        let faults = FaultInjector::new(FaultSwitch::new(false), ReplicaId(0));
        let endpoint = Endpoint::new(ClusterId([0; _]), None);
        let mut store = DatasetStore::open(
            directory.path().join("datasets"),
            service,
            u64::MAX,
            endpoint,
            faults,
        )
        .unwrap();
        store.apply_assignment(&DatasetAssignment {
            loaded: vec![active, staged],
            staged: vec![("rates".into(), staged)],
            retained: vec![former],
            last_deletable_number: 0,
        });
        for version in [staged, former, active] {
            let copy = store.shared.lock_copies()[&version].0.clone();
            copy.wait_for_active_reservations(&store.shared).await;
            let result = copy.file.reserve_space().map(drop);
            assert_eq!(result.is_ok(), version == active, "version {}: {result:?}", version.number);
        }
    }
}
