//! The registered clients.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
use selex_types::{
    ClientId, ClientRecord, ClientReference, ClientTable, Failure, KeyAccess, PublicKey,
    RequestBody, Rules, get_client_partition, prefetch_shared, resolve_client,
};

use crate::RandomHashMap;

/// The replicated records of all clients.
pub struct Registry {
    /// Records are copied on write, so a cut shares those that do not change after it.
    records: RandomHashMap<ClientId, Arc<ClientRecord>>,
    partitions: Vec<Partition>,
    /// An import and releases before 0.4 allow several clients with one name.
    names: BTreeMap<String, Vec<ClientId>>,
    has_numeric_names: bool,
    /// Includes the revoked ones.
    administrators: Vec<ClientId>,
    administrator_keys: Vec<PublicKey>,
    /// It lets [`Self::get_account`] skip the lookup of a record for most clients.
    read_only_key_owners: BTreeSet<ClientId>,
}

struct Partition {
    clients: Vec<ClientId>,
    has_changed: bool,
}

impl Registry {
    pub fn new(tables: Vec<ClientTable>) -> Self {
        let create_partition = |table: &ClientTable| Partition {
            clients: table.keys().copied().collect(),
            has_changed: false,
        };
        let mut registry = Self {
            partitions: tables.iter().map(create_partition).collect(),
            administrators: (tables.iter().flatten())
                .filter(|(_, record)| record.profile.is_administrator)
                .map(|(&client, _)| client)
                .collect(),
            names: BTreeMap::new(),
            has_numeric_names: false,
            read_only_key_owners: (tables.iter().flatten())
                .filter(|(_, record)| record.additional_keys.iter().any(|key| key.is_read_only))
                .map(|(&client, _)| client)
                .collect(),
            records: RandomHashMap::default(),
            administrator_keys: Vec::new(),
        };
        for (client, record) in tables.into_iter().flatten() {
            registry.insert_name(client, &record.profile.name);
            registry.records.insert(client, record);
        }
        registry.index_administrators();
        registry
    }

    pub fn get_client_count(&self) -> usize {
        self.records.len()
    }

    pub fn get_administrator_keys(&self) -> &[PublicKey] {
        &self.administrator_keys
    }

    pub fn get(&self, client: ClientId) -> Option<&ClientRecord> {
        self.records.get(&client).map(Arc::as_ref)
    }

    /// Returns what the key of `body` may do, unless it is refused.
    pub fn find_access(&self, body: &RequestBody) -> Option<KeyAccess> {
        self.get(body.id.client)?.find_access(body.key)
    }

    pub(super) fn has_read_only_key(&self, body: &RequestBody) -> bool {
        self.read_only_key_owners.contains(&body.id.client)
            && self.find_access(body).is_some_and(|access| access.is_read_only)
    }

    /// Returns the identifier under which a replica counts `body` against its limits per client. The
    /// read-only keys have an account of their own, so they use no share of the client's other keys.
    pub fn get_account(&self, body: &RequestBody) -> ClientId {
        let client = body.id.client;
        if self.has_read_only_key(body) { client.get_paired_account() } else { client }
    }

    /// Returns whether `client` has a read-only key, whose requests use none of its sessions.
    pub fn has_any_read_only_key(&self, client: ClientId) -> bool {
        self.get(client).is_some_and(|it| it.additional_keys.iter().any(|key| key.is_read_only))
    }

    pub(super) fn add_read_only_key_owner(&mut self, client: ClientId) {
        self.read_only_key_owners.insert(client);
    }

    /// Does what [`Self::get`] does, and starts loading the record.
    pub fn prefetch_record(&self, client: ClientId) -> Option<&ClientRecord> {
        self.records.get(&client).inspect(|record| prefetch_shared(record)).map(Arc::as_ref)
    }

    pub(super) fn has_name(&self, name: &str) -> bool {
        self.names.contains_key(name)
    }

    /// Returns whether a number is the name of a client with another identifier.
    pub fn has_numeric_names(&self) -> bool {
        self.has_numeric_names
    }

    /// Implements [`selex_service::FindClient`].
    pub(super) fn find_client(&self, text: &str) -> Result<ClientId, String> {
        let named_clients = self.names.get(text).into_iter().flatten().copied();
        let client = resolve_client(text, named_clients).map_err(|error| error.to_string())?;
        (client.filter(|client| self.records.contains_key(client)))
            .ok_or_else(|| format!("{text} is not a registered client; see `client list`"))
    }

    pub(super) fn get_mut(&mut self, client: ClientId) -> Option<&mut ClientRecord> {
        let record = self.records.get_mut(&client)?;
        self.partitions[get_client_partition(client)].has_changed = true;
        Some(Arc::make_mut(record))
    }

    pub(super) fn take_changed_tables(&mut self) -> Vec<(usize, ClientTable)> {
        let take_table = |(index, partition): (usize, &mut Partition)| {
            let entries = partition.clients.iter().map(|&id| (id, self.records[&id].clone()));
            std::mem::take(&mut partition.has_changed).then(|| (index, entries.collect()))
        };
        self.partitions.iter_mut().enumerate().filter_map(take_table).collect()
    }

    /// Counts objects against the quota of a registered client, unless they would exceed it.
    pub fn charge_created_objects(
        &mut self,
        client: ClientId,
        object_count: u64,
    ) -> Result<(), Failure> {
        let record = self.get_mut(client).expect("the caller of an ordered request is registered");
        let quota = record.profile.object_quota;
        if record.created_object_count + object_count > quota {
            return Err(Failure::ObjectQuotaExceeded { quota });
        }
        record.created_object_count += object_count;
        Ok(())
    }

    /// Counts a request with an idempotency key against the quota of a registered client, unless it
    /// would exceed it. The whole quota returns evenly within one retention.
    pub(super) fn charge_keyed_request(
        &mut self,
        client: ClientId,
        rules: &Rules,
    ) -> Result<(), Failure> {
        let record = self.get_mut(client).expect("the caller of an ordered request is registered");
        let quota = rules.get_key_quota(record);
        let interval_us = IDEMPOTENCY_KEY_RETENTION.as_micros() as u64 / quota.max(1);
        let refill_time = record.key_quota_refill_time.max(rules.running_time)
            + Duration::from_micros(interval_us);
        if refill_time > rules.running_time + IDEMPOTENCY_KEY_RETENTION {
            return Err(Failure::IdempotencyKeyQuotaExceeded);
        }
        record.key_quota_refill_time = refill_time;
        Ok(())
    }

    /// Registers a client that is not yet registered.
    pub(super) fn insert(&mut self, client: ClientId, record: ClientRecord) {
        self.administrators.extend(record.profile.is_administrator.then_some(client));
        self.insert_name(client, &record.profile.name);
        self.records.insert(client, Arc::new(record));
        let partition = &mut self.partitions[get_client_partition(client)];
        partition.clients.push(client);
        partition.has_changed = true;
    }

    fn insert_name(&mut self, client: ClientId, name: &str) {
        self.has_numeric_names |=
            matches!(ClientReference::parse(name), ClientReference::Number(id) if id != client);
        self.names.entry(name.into()).or_default().push(client);
    }

    /// Iterates over the clients, in the same order on every call.
    pub fn iter(&self) -> impl Iterator<Item = (ClientId, &ClientRecord)> {
        let clients = self.partitions.iter().flat_map(|partition| &partition.clients);
        clients.map(|client| (*client, &*self.records[client]))
    }

    pub(super) fn index_administrators(&mut self) {
        self.administrator_keys = (self.administrators.iter().map(|client| &self.records[client]))
            .filter(|record| !record.is_revoked)
            .flat_map(|record| record.iter_keys())
            .filter_map(|(key, access)| access.is_administrator.then_some(key))
            .collect();
    }
}
