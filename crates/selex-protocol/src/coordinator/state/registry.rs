//! The registered clients, and the administrative commands that change them or the membership.

use std::sync::Arc;

use selex_types::limits::{
    MAX_CLIENT_COUNT, MAX_CLIENT_WEIGHT, MAX_TEXT_BYTES, MEMBERSHIP_ACTIVATION_DELAY,
};
use selex_types::{
    AdminCommand, ClientId, ClientProfile, ClientRecord, ClientTable, ControlState, Failure,
    Height, Member, PublicKey, ReplicaId, get_client_partition,
};

use crate::RandomHashMap;

pub(crate) struct Registry {
    /// Records are copied on write, so a cut shares those that do not change after it.
    records: RandomHashMap<ClientId, Arc<ClientRecord>>,
    partitions: Vec<Partition>,
    administrator_keys: Vec<PublicKey>,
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
            records: tables.into_iter().flatten().collect(),
            administrator_keys: Vec::new(),
        };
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

    pub(super) fn charge_created_objects(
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

    pub(super) fn apply_command(
        &mut self,
        control: &mut ControlState,
        height: Height,
        caller: ClientId,
        command: &AdminCommand,
    ) -> Result<(), String> {
        if !self.get(caller).is_some_and(|record| record.profile.is_administrator) {
            return Err(format!("client {caller} is not an administrator"));
        }
        match command {
            AdminCommand::AddClient { client, profile } => self.add_client(*client, profile)?,
            AdminCommand::RevokeClient { client } if *client == caller => {
                return Err("an administrator cannot revoke itself; use another one".into());
            }
            AdminCommand::RevokeClient { client } => {
                self.require_client(*client)?.is_revoked = true
            }
            AdminCommand::RekeyClient { client, key } => {
                let record = self.require_client(*client)?;
                record.profile.key = *key;
                record.is_revoked = false;
            }
            AdminCommand::ReplaceReplica { replica, member } => {
                schedule_replacement(control, height, *replica, member)?;
            }
        }
        self.index_administrators();
        Ok(())
    }

    fn require_client(&mut self, client: ClientId) -> Result<&mut ClientRecord, String> {
        self.get_mut(client).ok_or_else(|| format!("client {client} is not registered"))
    }

    fn add_client(&mut self, client: ClientId, profile: &ClientProfile) -> Result<(), String> {
        if self.get(client).is_some() {
            return Err(format!("client {client} is already registered"));
        }
        if self.records.len() >= MAX_CLIENT_COUNT {
            return Err(format!("the registry has its limit of {MAX_CLIENT_COUNT} clients"));
        }
        if !(1..=MAX_CLIENT_WEIGHT).contains(&profile.weight) {
            return Err(format!("weight {} is not from 1 to {MAX_CLIENT_WEIGHT}", profile.weight));
        }
        check_text_length("name", &profile.name)?;
        self.records.insert(client, Arc::new(ClientRecord::new(profile.clone())));
        let partition = &mut self.partitions[get_client_partition(client)];
        partition.clients.push(client);
        partition.has_changed = true;
        Ok(())
    }

    fn index_administrators(&mut self) {
        let clients = self.partitions.iter().flat_map(|partition| &partition.clients);
        let records = clients.map(|client| &self.records[client]);
        self.administrator_keys = records
            .filter(|record| record.profile.is_administrator && !record.is_revoked)
            .map(|record| record.profile.key)
            .collect();
    }
}

fn schedule_replacement(
    control: &mut ControlState,
    height: Height,
    replica: ReplicaId,
    member: &Member,
) -> Result<(), String> {
    if let Some(next) = &control.next_membership {
        return Err(format!("an earlier replacement takes effect at height {}", next.first_height));
    }
    if let Some(owner) = control.membership.find_replica(member.key) {
        return Err(format!("key {} already belongs to replica {owner}", member.key));
    }
    check_text_length("peer address", &member.peer_address)?;
    check_text_length("client address", &member.client_address)?;
    let mut next = control.membership.clone();
    let slot = next.members.get_mut(replica.index());
    *slot.ok_or_else(|| format!("the cluster has no replica {replica}"))? = member.clone();
    next.epoch += 1;
    next.first_height = Height(height.0 + MEMBERSHIP_ACTIVATION_DELAY);
    control.next_membership = Some(next);
    Ok(())
}

fn check_text_length(field: &str, text: &str) -> Result<(), String> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(format!("the {field} has {} bytes; the limit is {MAX_TEXT_BYTES}", text.len()));
    }
    Ok(())
}
