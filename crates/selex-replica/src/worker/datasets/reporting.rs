//! Tells one session's state machine and coordinator about the changes of the datasets.

use selex_protocol::worker::Input;
use selex_types::{DatasetProgress, DatasetVersion, WorkerEvent};

use super::DatasetStore;

#[derive(Default)]
pub struct DatasetReporter {
    reported_progress: Vec<DatasetProgress>,
    supplied_versions: Vec<DatasetVersion>,
    scrub_request_number: Option<u64>,
}

impl DatasetReporter {
    /// Starts to verify all files.
    pub fn start_scrub(&mut self, store: &DatasetStore, request_number: u64) {
        self.scrub_request_number = Some(request_number);
        store.shared.list_copies().iter().for_each(|copy| copy.request_verification());
    }

    /// Returns the number of the last [`Self::start_scrub`], once each file is verified or known to be
    /// incomplete.
    pub fn take_finished_scrub(&mut self, store: &DatasetStore) -> Option<u64> {
        self.scrub_request_number.take_if(|_| {
            !store.shared.list_copies().iter().any(|copy| copy.has_pending_verification())
        })
    }

    /// Returns the progress of all versions, if it has changed.
    pub fn take_event(&mut self, store: &DatasetStore) -> Option<WorkerEvent> {
        let copies = store.shared.list_copies();
        let progress = Vec::from_iter(copies.iter().filter_map(|copy| copy.get_progress()));
        (std::mem::replace(&mut self.reported_progress, progress) != self.reported_progress)
            .then(|| WorkerEvent::Datasets(self.reported_progress.clone()))
    }

    /// Returns the versions in memory, if they have changed.
    pub fn take_input(&mut self, store: &DatasetStore) -> Option<Input> {
        let copies = store.shared.list_copies();
        let datasets = Vec::from_iter(copies.iter().filter_map(|copy| copy.get_dataset()));
        let versions = datasets.iter().map(|dataset| dataset.version).collect();
        (std::mem::replace(&mut self.supplied_versions, versions) != self.supplied_versions)
            .then(|| Input::Datasets(datasets.into()))
    }
}
