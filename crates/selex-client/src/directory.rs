//! Opens a client from the files that `selex init` writes.

use std::io;
use std::path::Path;

use selex_config::{ClientKey, ClusterDirectory, ConfigError};
use selex_types::{ClusterId, Membership};

use crate::{Client, ClientOptions, Identity};

impl Client {
    /// Connects to the cluster of `cluster_directory`, and stores later memberships there. Must be
    /// called within a Tokio runtime.
    pub fn open(cluster_directory: &Path, options: ClientOptions) -> Result<Self, ConfigError> {
        let directory = ClusterDirectory::new(cluster_directory);
        let cluster = directory.load_cluster_for_client()?;
        let mut client = Self::with_options(cluster.id, cluster.membership, options);
        client.source_clusters = cluster.restored_from.into();
        let mut changes = client.watch_membership();
        tokio::spawn(async move {
            while changes.changed().await.is_ok() {
                let (directory, membership) =
                    (directory.clone(), changes.borrow_and_update().clone());
                let save = move || Self::store_membership(&directory, cluster.id, &membership);
                // In the caller's runtime, `spawn_blocking` may panic for lack of a thread. That
                // must end only this attempt.
                let attempt = tokio::spawn(async { tokio::task::spawn_blocking(save).await? });
                if let Err(error) = attempt.await.unwrap_or_else(|panic| Err(panic.into())) {
                    tracing::warn!(%error, "the new membership is in use, but was not stored");
                }
            }
        });
        Ok(client)
    }

    /// Stores `membership` of `cluster`, unless another process has stored a later one. It blocks.
    pub fn store_membership(
        directory: &ClusterDirectory,
        cluster: ClusterId,
        membership: &Membership,
    ) -> io::Result<()> {
        // `membership.toml` itself is replaced, and so cannot carry the lock.
        let _lock = selex_filesystem::lock_file(&directory.path().join("membership.lock"))?;
        let stored = directory.load_cluster_for_client().map_err(io::Error::other)?;
        if stored.id != cluster || stored.membership.epoch >= membership.epoch {
            return Ok(());
        }
        directory.save_client_membership(cluster, membership).map_err(io::Error::other)
    }

    /// Loads an identity of this client's cluster from a key file.
    pub fn load_identity(&self, key_file: &Path) -> Result<Identity, ConfigError> {
        let ClientKey { client, key } = ClientKey::load(key_file)?;
        Ok(Identity::new(self.cluster_id(), client, key))
    }
}
