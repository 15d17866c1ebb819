//! Opens a coordinator's stores, and refuses those of another cluster.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use selex_agreement::check_log_owner;
use selex_config::ClusterConfig;
use selex_store::{CheckpointStore, HistoryStore, StoreError};
use selex_types::{ControlState, StableCheckpoint, StoredHistory};

use crate::layout::{AGREEMENT_DIRECTORY, CHECKPOINT_DIRECTORY, HISTORY_DIRECTORY};
use crate::process::Process;

pub(super) struct CoordinatorStores {
    pub checkpoint_store: Arc<CheckpointStore>,
    /// A damaged checkpoint counts as none: the replica recovers from its peers.
    pub stable: Option<StableCheckpoint>,
    pub history_store: Arc<HistoryStore>,
    pub history: StoredHistory,
}

impl CoordinatorStores {
    pub fn open(data_directory: &Path, process: &Process) -> anyhow::Result<Self> {
        let cluster = &process.cluster;
        let checkpoint_store = CheckpointStore::open(&data_directory.join(CHECKPOINT_DIRECTORY))?;
        // Releases up to 0.3 recorded no cluster. Their stores are bound only after the checks.
        let is_unbound = checkpoint_store.has_unbound_data()?;
        let stable = match checkpoint_store.load() {
            Err(error @ StoreError::DamagedCheckpoint { .. }) => {
                tracing::warn!("{error}; fetching a checkpoint from peers");
                None
            }
            result => result?,
        };
        if let Some(stable) = &stable {
            check_cluster(stable.snapshot.control(), cluster, is_unbound, data_directory)?;
        }
        // Without a checkpoint, agreement opens its log only after the stores have changed.
        let log_path = data_directory.join(AGREEMENT_DIRECTORY);
        if stable.is_none() && log_path.try_exists()? {
            check_log_owner(&log_path, cluster.id, process.id.replica, process.key.public_key())?;
        }
        let history_path = data_directory.join(HISTORY_DIRECTORY);
        let (mut history_store, mut history) = HistoryStore::open(&history_path)?;
        // An earlier release leaves this if it stops before a new disk has its first checkpoint.
        if !is_unbound && stable.is_none() && history_store.has_unbound_data()? {
            drop(history_store);
            let unused_path = history_path.with_extension("unverified");
            std::fs::rename(&history_path, &unused_path).with_context(|| {
                format!("cannot rename {} to {}", history_path.display(), unused_path.display())
            })?;
            tracing::warn!(
                "no checkpoint shows the cluster of {}, which may be deleted; fetching the history from peers",
                unused_path.display()
            );
            (history_store, history) = HistoryStore::open(&history_path)?;
        }
        ensure!(
            is_unbound || !history_store.has_unbound_data()?,
            "{} is from an earlier release, and no checkpoint of that release shows that it belongs \
             to this cluster; remove it, and the replica fetches the history from its peers",
            history_path.display()
        );
        // Every release opens this store before the agreement log, so its format protects that too.
        checkpoint_store.upgrade_format()?;
        // In this order, so that a start after a crash or a full disk passes the last check.
        history_store.bind_cluster(cluster.id)?;
        if !history_store.has_unbound_data()? {
            checkpoint_store.bind_cluster(cluster.id)?;
        }
        let (checkpoint_store, history_store) = (checkpoint_store.into(), history_store.into());
        Ok(Self { checkpoint_store, stable, history_store, history })
    }
}

/// If `is_unbound`, only a common member shows that another epoch belongs to the same cluster.
pub(crate) fn check_cluster(
    control: &ControlState,
    cluster: &ClusterConfig,
    is_unbound: bool,
    directory: &Path,
) -> anyhow::Result<()> {
    let (stored, configured) = (&control.membership, &cluster.membership);
    let matches_membership = if stored.epoch == configured.epoch {
        stored == configured
    } else {
        !is_unbound || stored.members.iter().any(|old| configured.find_replica(old.key).is_some())
    };
    ensure!(
        control.parameters == cluster.parameters && matches_membership,
        "the parameters or members in cluster.toml differ from those of the checkpoint in {}; \
         restore the file, or use the data directory of this cluster",
        directory.display()
    );
    Ok(())
}
