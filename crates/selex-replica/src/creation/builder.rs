//! Builds a new cluster directory beside its final path, and renames it once it is complete.

use std::collections::BTreeMap;
use std::path::Path;

use selex_config::{
    ClientKey, ClusterConfig, ClusterDirectory, GenesisConfig, InitialClient, InitialWorker,
};
use selex_types::{
    ClientId, ClientRecord, ClusterId, Object, ObjectId, Parameters, SecretKey, Sequence,
};

use super::{StagingDirectory, StateLoader, Topology};

/// A cluster under construction. It never overwrites one, and leaves nothing if it is dropped.
pub struct ClusterBuilder {
    // Dropped before `staging`, so that the stores are closed before their files are deleted.
    loader: StateLoader,
    staging: StagingDirectory,
    workers: Vec<Vec<InitialWorker>>,
    is_local: bool,
    standby_count: Option<u8>,
    clients: BTreeMap<ClientId, ClientRecord>,
    client_keys: Vec<(String, ClientKey)>,
}

impl ClusterBuilder {
    /// Writes the settings and keys of `topology`. `path` must be absent or an empty directory.
    ///
    /// Objects are stored only if the topology is local. Otherwise each machine later loads its own
    /// share with a [`StateLoader`].
    pub fn create(
        path: &Path,
        topology: &Topology,
        parameters: Parameters,
    ) -> anyhow::Result<Self> {
        let staging = StagingDirectory::create(path)?;
        let directory = staging.directory();
        let membership = topology.write_processes(directory)?;
        let mut processes = Vec::new();
        for replica in membership.quorums().all().iter().filter(|_| topology.is_local) {
            processes.extend(directory.list_processes(replica)?);
        }
        directory.save_cluster(&ClusterConfig {
            id: ClusterId::generate(),
            parameters,
            membership,
            restored_from: Vec::new(),
        })?;
        let workers: Vec<_> = topology.replicas.iter().map(|r| r.list_initial_workers()).collect();
        Ok(Self {
            loader: StateLoader::open(
                directory,
                &workers,
                topology.standby_count,
                &processes,
                None,
            )?,
            staging,
            workers,
            is_local: topology.is_local,
            standby_count: topology.standby_count,
            clients: BTreeMap::new(),
            client_keys: Vec::new(),
        })
    }

    /// The directory under construction. Files that are added to it become part of the cluster's.
    pub fn directory(&self) -> &ClusterDirectory {
        self.staging.directory()
    }

    pub fn loader(&self) -> &StateLoader {
        &self.loader
    }

    pub fn loader_mut(&mut self) -> &mut StateLoader {
        &mut self.loader
    }

    /// Registers a client. Its `key`, if given, is saved under the name in its profile.
    pub fn add_client(&mut self, client: ClientId, record: ClientRecord, key: Option<SecretKey>) {
        let name = record.profile.name.clone();
        self.client_keys.extend(key.map(|key| (name, ClientKey { client, key })));
        self.clients.insert(client, record);
    }

    /// See [`StateLoader::add_object`].
    pub fn add_object(
        &self,
        id: ObjectId,
        version: Sequence,
        object: &Object,
    ) -> anyhow::Result<()> {
        self.loader.add_object(id, version, object)
    }

    /// Makes the cluster durable at its path. `sequence` is as in [`StateLoader::finish`].
    pub fn finish(self, sequence: Sequence) -> anyhow::Result<ClusterDirectory> {
        let directory = self.staging.directory();
        directory.write_client_keys(self.client_keys.iter().map(|(name, key)| (&name[..], key)))?;
        if !self.is_local {
            let clients = self.clients.iter();
            let clients = clients.map(|(&id, record)| InitialClient::from_record(id, record));
            directory.save_genesis(&GenesisConfig {
                sequence,
                state_digest: Some(self.loader.compute_state_digest()),
                standby_count: self.standby_count,
                workers: self.workers,
                clients: clients.collect(),
            })?;
        }
        self.loader.finish(sequence, self.clients)?;
        let cluster_path = self.staging.directory().get_cluster_path();
        self.staging.publish(cluster_path.file_name().expect("it is a file's path"))
    }
}
