//! The subdirectories of a data directory.

pub(crate) const AGREEMENT_DIRECTORY: &str = "agreement";
pub(crate) const CHECKPOINT_DIRECTORY: &str = "checkpoints";
pub(crate) const HISTORY_DIRECTORY: &str = "history";
pub(crate) const OBJECT_DIRECTORY: &str = "objects";
pub(crate) const DATASET_DIRECTORY: &str = "datasets";
pub(crate) const CRASH_LOG_FILE: &str = "crashed-requests";
pub(crate) const RUNNING_TASKS_FILE: &str = "running-requests";
pub(crate) const REVISION_FILE: &str = "revision";
pub(crate) const ABORT_VOTES_FILE: &str = "abort-votes";
