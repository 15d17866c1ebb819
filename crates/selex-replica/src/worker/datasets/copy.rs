//! Keeps one version of a dataset complete on disk, and in memory while tasks may read it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use selex_dataset::{DatasetConnection, DatasetError, DatasetFile, TRANSFER_TIMEOUT, run_blocking};
use selex_service::{Service, call_service};
use selex_types::timing::{POLL_INTERVAL, REFRESH_INTERVAL};
use selex_types::{Dataset, DatasetProgress, DatasetVersion};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Shared;

/// Tasks read the copy in memory, so only this finds damage to the file.
const VERIFICATION_INTERVAL: Duration = Duration::from_mins(30);

#[derive(Default)]
struct State {
    is_needed_in_memory: bool,
    /// The name under which the service checks the version when it is loaded.
    staged_name: Option<String>,
    rejection: Option<String>,
    dataset: Option<Arc<Dataset>>,
    /// The first verification has finished, so `is_stored` describes the file. An active version has
    /// then reserved its space, if it fits.
    is_checked: bool,
    is_stored: bool,
    scrub_request_count: u64,
    /// `scrub_request_count` at the start of the last finished verification.
    verified_request_count: u64,
}

impl State {
    fn is_active(&self) -> bool {
        self.is_needed_in_memory && self.staged_name.is_none()
    }

    fn needs_load(&self) -> bool {
        self.is_needed_in_memory && self.dataset.is_none()
    }

    fn has_pending_verification(&self) -> bool {
        self.is_stored && self.verified_request_count < self.scrub_request_count
    }
}

pub struct LocalCopy {
    pub version: DatasetVersion,
    pub file: Arc<DatasetFile>,
    state: watch::Sender<State>,
}

impl LocalCopy {
    pub fn new(path: PathBuf, version: DatasetVersion) -> Self {
        let state = watch::Sender::default();
        Self { version, file: DatasetFile::new(path, version.content).into(), state }
    }

    pub fn set_use(&self, is_needed: bool, staged_name: Option<String>) {
        self.state.send_modify(|state| {
            state.is_needed_in_memory = is_needed;
            state.staged_name = staged_name;
            state.dataset.take_if(|_| !is_needed);
        });
    }

    pub fn request_verification(&self) {
        self.state.send_modify(|state| state.scrub_request_count += 1);
    }

    pub fn has_pending_verification(&self) -> bool {
        self.state.borrow().has_pending_verification()
    }

    pub fn get_dataset(&self) -> Option<Arc<Dataset>> {
        self.state.borrow().dataset.clone()
    }

    /// Returns the indexes of the chunks that are neither in memory nor in the file.
    pub fn list_unavailable_chunks(&self) -> Vec<u32> {
        self.get_dataset().map_or_else(|| self.file.list_missing_chunks(), |_| Vec::new())
    }

    /// Returns `None` until the first verification of the file has finished.
    pub fn get_progress(&self) -> Option<DatasetProgress> {
        let state = self.state.borrow();
        let is_stored = state.is_stored && !state.needs_load();
        state.is_checked.then(|| DatasetProgress {
            version: self.version,
            received_bytes: self.file.count_received_bytes(),
            is_stored,
            rejection: state.rejection.clone(),
        })
    }

    /// Call it before a transfer. A staged or former version must not take the space of an active one.
    pub async fn wait_for_active_reservations(&self, shared: &Shared) {
        if self.state.borrow().is_active() {
            return;
        }
        let states = shared.list_copies().into_iter().map(|copy| copy.state.subscribe());
        // A deleted copy ends the wait with an error.
        for mut state in Vec::from_iter(states) {
            drop(state.wait_for(|state| state.is_checked || !state.is_active()).await);
        }
    }

    /// Runs until it is aborted.
    pub async fn maintain_copy(self: Arc<Self>, shared: Arc<Shared>) {
        let mut changes = self.state.subscribe();
        loop {
            match self.verify_file(&shared.service).await {
                Ok(true) => {
                    let is_due =
                        |state: &State| state.needs_load() || state.has_pending_verification();
                    drop(timeout(VERIFICATION_INTERVAL, changes.wait_for(is_due)).await);
                    continue;
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot verify a dataset");
                    sleep(REFRESH_INTERVAL).await;
                }
            }
            self.wait_for_active_reservations(&shared).await;
            self.download_chunks(&shared).await;
        }
    }

    /// Loads the file too, if that is needed. Returns whether it is complete.
    async fn verify_file(&self, service: &Arc<dyn Service>) -> Result<bool, DatasetError> {
        let (needs_load, request_count) = {
            let state = self.state.borrow();
            (state.needs_load(), state.scrub_request_count)
        };
        let (file, version) = (self.file.clone(), self.version);
        let result = run_blocking(move || match needs_load {
            true => file.load_bytes().map(|bytes| (bytes.is_some(), bytes)),
            false => file.verify_file().map(|is_complete| (is_complete, None)),
        });
        let result = result.await;
        let (is_stored, bytes) = result.as_ref().cloned().unwrap_or_default();
        if !is_stored && self.state.borrow().is_active() {
            // The download repeats this, and reports a failure.
            let file = self.file.clone();
            drop(run_blocking(move || file.reserve_space()).await);
        }
        let (staged_name, service) = (self.state.borrow().staged_name.clone(), service.clone());
        let upload = staged_name.zip(bytes.clone());
        let rejection = run_blocking(move || {
            let (name, bytes) = upload?;
            call_service(|| service.check_dataset(&name, &bytes)).err()
        });
        let rejection = rejection.await;
        self.state.send_modify(|state| {
            if state.is_stored && !is_stored {
                tracing::warn!(path = ?self.file.path(), "a dataset is damaged; repairing it");
            }
            (state.is_checked, state.is_stored) = (true, is_stored);
            state.verified_request_count = request_count;
            if let Some(bytes) = bytes.filter(|_| state.is_needed_in_memory) {
                state.dataset = Some(Arc::new(Dataset { version, bytes }));
                state.rejection = rejection;
            }
        });
        result.map(|_| is_stored)
    }

    /// Returns when peers or an administrator have supplied all chunks. Each replica gets a turn,
    /// however many workers it announces. This worker is a source too, for its copy in memory.
    async fn download_chunks(&self, shared: &Shared) {
        let mut sources = Vec::new();
        while !self.file.list_missing_chunks().is_empty() {
            if sources.is_empty() {
                let (replicas, random) = (shared.sources.borrow(), &mut rand::rng());
                let workers = replicas.iter().filter_map(|workers| workers.choose(random));
                sources.extend(workers.cloned());
                sources.shuffle(random);
            }
            if let Some(source) = sources.pop() {
                let download = async {
                    let connection = DatasetConnection::connect(&shared.endpoint, &source).await?;
                    connection.download_file(&self.file, || {}).await
                };
                match timeout(TRANSFER_TIMEOUT, download).await {
                    Ok(Ok(())) | Err(_) => {}
                    Ok(Err(error @ DatasetError::Io { .. })) => {
                        tracing::warn!(%error, "cannot store a dataset");
                        sleep(REFRESH_INTERVAL).await;
                    }
                    Ok(Err(error @ DatasetError::WrongBytes)) => {
                        tracing::warn!(%error, source.address, "a download of a dataset failed");
                    }
                    Ok(Err(error)) => tracing::debug!(%error, source.address, "no dataset there"),
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
