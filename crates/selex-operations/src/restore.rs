//! Creates a new cluster from a backup.
//!
//! The new cluster has its own identifier and replica keys, so nothing that was signed for the old
//! one is valid in it. It has the backup's objects and clients, and continues its sequence numbers.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use selex_config::{ClusterDirectory, ConfigError};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_types::{ClientId, ClientRecord, Digest, SecretKey, SessionId};

use crate::Backup;
use crate::error::{OperationError, Result};

/// Creates the cluster in `directory`, completely or not at all. It receives the private keys that
/// `key_source` has of registered clients. `report_progress` receives the objects done and their
/// total.
///
/// If `topology` is not local, each machine then loads its share with [`load_backup`].
pub fn restore_cluster(
    backup: &Backup,
    directory: &Path,
    topology: &Topology,
    key_source: Option<&ClusterDirectory>,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<ClusterDirectory> {
    let snapshot = &backup.checkpoint().snapshot;
    let parameters = snapshot.control().parameters.clone();
    let mut builder = ClusterBuilder::create(directory, topology, parameters)?;
    for (client, record) in list_clients(backup)? {
        let key = key_source.map(|source| find_client_key(source, &record)).transpose()?;
        builder.add_client(client, record, key.flatten());
    }
    add_objects(backup, builder.loader(), report_progress)?;
    Ok(builder.finish(snapshot.position().sequence)?)
}

/// Loads one machine's share of a restored cluster. Returns what [`StateLoader::finish`] returns.
pub fn load_backup(
    backup: &Backup,
    loader: StateLoader,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<Option<Digest>> {
    add_objects(backup, &loader, report_progress)?;
    Ok(loader.finish(backup.checkpoint().snapshot.position().sequence, list_clients(backup)?)?)
}

fn add_objects(
    backup: &Backup,
    loader: &StateLoader,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<()> {
    let total_count = backup.checkpoint().snapshot.iter_objects().count() as u64;
    let done_count = AtomicU64::new(0);
    backup.read_objects(|entry, object| {
        report_progress(done_count.fetch_add(1, Ordering::Relaxed) + 1, total_count);
        Ok(loader.add_object(entry.object, entry.version, &object)?)
    })
}

/// Returns the registry with every session evicted: the requests of a session that came after the
/// backup are lost, so its client must learn that their outcome is unknown.
fn list_clients(backup: &Backup) -> Result<Vec<(ClientId, ClientRecord)>> {
    let tables = backup.checkpoint().snapshot.decode_client_tables();
    let tables = tables.map_err(|error| OperationError::invalid_file(backup.path(), error))?;
    let evict_sessions = |(client, record): (ClientId, Arc<ClientRecord>)| {
        let mut record = Arc::unwrap_or_clone(record);
        if let Some((last, _)) = std::mem::take(&mut record.sessions).iter().next_back() {
            record.session_floor = record.session_floor.max(SessionId(last.0.saturating_add(1)));
        }
        (client, record)
    };
    Ok(tables.into_iter().flatten().map(evict_sessions).collect())
}

fn find_client_key(
    source: &ClusterDirectory,
    record: &ClientRecord,
) -> Result<Option<SecretKey>, ConfigError> {
    let name = &record.profile.name;
    if selex_config::check_client_name(name).is_err() || !source.get_client_key_path(name).exists()
    {
        return Ok(None);
    }
    let key = source.load_client_key(name)?.key;
    Ok((key.public_key() == record.profile.key).then_some(key))
}
