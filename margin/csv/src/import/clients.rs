//! Reads the clients, and adds those that the cluster needs besides.

use std::collections::BTreeMap;
use std::path::Path;

use selex_margin::{FIRST_FIRM_CLIENT, StandardClient, list_standard_clients};
use selex_types::limits::{MAX_CLIENT_COUNT, MAX_CLIENT_WEIGHT, MAX_TEXT_BYTES};
use selex_types::{ClientId, ClientRecord, PublicKey};

use crate::CsvError;
use crate::schema::CLIENTS;
use crate::table::{Cell, RowError, Table};

/// A client's record, except its key and its sessions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImportedClient {
    pub registration: StandardClient,
    pub created_object_count: u64,
    pub is_revoked: bool,
}

impl ImportedClient {
    fn new(registration: StandardClient) -> Self {
        Self { registration, created_object_count: 0, is_revoked: false }
    }

    pub fn into_record(self, key: PublicKey) -> ClientRecord {
        let Self { registration, created_object_count, is_revoked } = self;
        let record = ClientRecord::new(registration.into_profile(key));
        ClientRecord { created_object_count, is_revoked, ..record }
    }
}

/// The clients so far. The standard ones are added last, so that none becomes an owner by mistake.
pub(super) struct Registry(BTreeMap<ClientId, ImportedClient>);

impl Registry {
    pub fn read_clients(directory: &Path, warnings: &mut Vec<String>) -> Result<Self, CsvError> {
        let mut registry = Self(BTreeMap::new());
        if let Some(mut table) = Table::open_optional(directory, &CLIENTS, warnings)? {
            table.read_rows(|cells| registry.add_client(cells[0], parse_client(cells)?))?;
        }
        Ok(registry)
    }

    fn add_client(&mut self, cell: Cell, client: ImportedClient) -> Result<(), RowError> {
        let limit = MAX_CLIENT_COUNT - FIRST_FIRM_CLIENT.0 as usize;
        if self.0.len() >= limit {
            return Err(cell.create_error(&format!("an import has at most {limit} clients")));
        }
        match self.0.insert(client.registration.id, client) {
            Some(_) => Err(cell.create_error("an earlier row has it too")),
            None => Ok(()),
        }
    }

    /// Returns the client in `cell`, and registers it as a firm unless it is known.
    pub fn register_owner(&mut self, cell: Cell) -> Result<ClientId, RowError> {
        let owner = ClientId(cell.parse_integer()?);
        if self.0.contains_key(&owner) {
            return Ok(owner);
        }
        if owner < FIRST_FIRM_CLIENT {
            return Err(cell.create_error(&format!(
                "identifiers below {FIRST_FIRM_CLIENT} are reserved for the clearing house's \
                 clients, so number firms from {FIRST_FIRM_CLIENT}"
            )));
        }
        self.add_client(cell, ImportedClient::new(StandardClient::for_firm(owner))).map(|()| owner)
    }

    pub fn into_clients(mut self) -> BTreeMap<ClientId, ImportedClient> {
        for client in list_standard_clients(0) {
            self.0.entry(client.id).or_insert(ImportedClient::new(client));
        }
        self.0
    }
}

fn parse_client(cells: [Cell; CLIENTS.columns.len()]) -> Result<ImportedClient, RowError> {
    let [client, name, roles, weight, quota, created_count, is_administrator, is_revoked] = cells;
    let registration = StandardClient {
        id: ClientId(client.parse_integer()?),
        name: name.parse_text(),
        roles: roles.parse_integer()?,
        is_administrator: is_administrator.parse_flag()?,
        weight: weight.parse_integer()?,
        object_quota: quota.parse_integer()?,
    };
    if registration.name.len() > MAX_TEXT_BYTES {
        return Err(name.create_error(&format!("the limit is {MAX_TEXT_BYTES} bytes")));
    }
    if !(1..=MAX_CLIENT_WEIGHT).contains(&registration.weight) {
        return Err(weight.create_error(&format!("it must be from 1 to {MAX_CLIENT_WEIGHT}")));
    }
    let created_object_count = created_count.parse_optional_integer()?.unwrap_or(0);
    Ok(ImportedClient { registration, created_object_count, is_revoked: is_revoked.parse_flag()? })
}
