//! The clients of a restored cluster.
//!
//! A restore to an earlier request undoes the later requests' effects on objects. It must not give a
//! client back the access that a later command took away.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use selex_config::{ClientKey, ClusterDirectory, InitialClient};
use selex_filesystem::{FileKind, WriteOptions, create_directories, write_file};
use selex_types::{AdminCommand, ClientId, ClientRecord, Command, HistoryRecord, Sequence};

use crate::error::{OperationError, Result};
use crate::file::list_files;
use crate::{Archive, RecoveredState};

/// The registered clients, without their sessions. No request of those is valid in a new cluster.
pub struct RestoredClients {
    sequence: Sequence,
    pub(crate) records: BTreeMap<ClientId, ClientRecord>,
}

/// The successful changes of clients and of the logic version that an archive has after some request.
#[derive(Default)]
pub struct LaterCommands {
    pub commands: Vec<(Sequence, AdminCommand)>,
    /// Why parts of the archive, which may have further commands, were not read.
    pub errors: Vec<OperationError>,
}

impl LaterCommands {
    pub fn read(archive: &Archive, after: Sequence) -> Self {
        let (commands, errors) = archive.collect_intact_records(after, select_command);
        Self { commands, errors }
    }
}

fn select_command(record: HistoryRecord) -> Option<(Sequence, AdminCommand)> {
    let Command::Admin(command) = &record.request.body.command else { return None };
    let has_effect = match **command {
        AdminCommand::UpdateClient { roles: None, weight: None, object_quota: None, .. } => false,
        AdminCommand::AddClient { .. }
        | AdminCommand::AddOwner { .. }
        | AdminCommand::ReinstateClient { .. }
        | AdminCommand::RevokeClient { .. }
        | AdminCommand::RekeyClient { .. }
        | AdminCommand::AddClientKey { .. }
        | AdminCommand::RemoveClientKey { .. }
        | AdminCommand::UpdateClient { .. }
        | AdminCommand::SetLogicVersion { .. } => record.outcome.result.is_ok(),
        _ => false,
    };
    has_effect.then(|| (record.sequence, AdminCommand::clone(command)))
}

impl RestoredClients {
    pub fn from_state(state: &RecoveredState) -> Self {
        let records = state.replayer.iter_clients().map(|(client, record)| {
            (client, InitialClient::from_record(client, record).into_record())
        });
        Self { sequence: state.get_sequence(), records: records.collect() }
    }

    /// Applies the revocations, keys and roles of `later` to the clients that exist. Returns the
    /// sequence numbers of those commands, in order.
    pub fn apply_access_changes(&mut self, later: &LaterCommands) -> Result<Vec<Sequence>> {
        let had_administrator = self.has_administrator();
        let sequences = later.commands.iter().filter_map(|(sequence, command)| {
            self.apply_access_change(command).map(|()| *sequence)
        });
        let sequences = sequences.collect();
        if had_administrator && !self.has_administrator() {
            return Err(OperationError::NoAdministrator { sequence: self.sequence });
        }
        Ok(sequences)
    }

    fn apply_access_change(&mut self, command: &AdminCommand) -> Option<()> {
        match *command {
            AdminCommand::RevokeClient { client } => {
                self.records.get_mut(&client)?.is_revoked = true
            }
            AdminCommand::RekeyClient { client, key }
            | AdminCommand::ReinstateClient { client, key } => {
                self.records.get_mut(&client)?.replace_keys(key)
            }
            AdminCommand::AddClientKey { client, key } => {
                self.records.get_mut(&client)?.add_key(key).ok()?
            }
            AdminCommand::RemoveClientKey { client, key } => {
                let record = self.records.get_mut(&client)?;
                // The command that added its successor may be in a damaged part of the archive.
                record.is_revoked |= record.has_key(key) && record.remove_key(key).is_err();
            }
            AdminCommand::UpdateClient { client, roles, .. } => {
                self.records.get_mut(&client)?.profile.roles = roles?;
            }
            _ => return None,
        }
        Some(())
    }

    fn has_administrator(&self) -> bool {
        self.records.values().any(|record| record.profile.is_administrator && !record.is_revoked)
    }

    /// Copies each key file of `source` that has a registered key under its own name, with the token of
    /// its gateway. Returns the other key files, each with the cause.
    pub(crate) fn copy_key_files(
        &self,
        source: &ClusterDirectory,
        target: &ClusterDirectory,
    ) -> Result<Vec<(PathBuf, String)>> {
        let [source, target] = [source, target].map(ClusterDirectory::get_client_key_directory);
        let mut skipped_files = Vec::new();
        if !source.exists() {
            return Ok(skipped_files);
        }
        create_directories(&target).map_err(OperationError::from_io("create", &target))?;
        for path in list_files(&source, "key")? {
            match ClientKey::load(&path) {
                Ok(key) if self.is_registered(&key) => {
                    let token_path = Some(path.with_extension("token")).filter(|it| it.exists());
                    for path in token_path.iter().chain([&path]) {
                        let name = path.file_name().expect("a listed file has a name");
                        let options = WriteOptions::private(FileKind::State);
                        fs::read(path)
                            .and_then(|bytes| {
                                write_file(
                                    &target.join(name),
                                    &bytes,
                                    WriteOptions { is_synced: false, ..options },
                                )
                            })
                            .map_err(OperationError::from_io("copy", path))?;
                    }
                }
                Ok(ClientKey { client, .. }) => {
                    skipped_files
                        .push((path, format!("client {client} is not registered with its key")));
                }
                Err(error) => skipped_files.push((path, error.to_string())),
            }
        }
        Ok(skipped_files)
    }

    fn is_registered(&self, ClientKey { client, key }: &ClientKey) -> bool {
        self.records.get(client).is_some_and(|record| record.has_key(key.public_key()))
    }
}
