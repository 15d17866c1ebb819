//! Reads the clients, resolves the owners of portfolios, and adds the clients that the cluster needs
//! besides.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use selex_margin::{FIRST_FIRM_CLIENT, ROLES, create_firm_template, list_standard_clients};
use selex_types::limits::{MAX_CLIENT_COUNT, MAX_CLIENT_WEIGHT, MAX_TEXT_BYTES};
use selex_types::{ClientId, ClientRecord, ClientTemplate, PublicKey};

use super::source::Source;
use crate::schema::{CLIENTS, PORTFOLIOS};
use crate::table::{Cell, NameForm, Number, classify_name, is_totals_label};

const MAX_IMPORTED_CLIENT_COUNT: usize = MAX_CLIENT_COUNT - FIRST_FIRM_CLIENT.0 as usize;

/// A client's record, except its sessions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImportedClient {
    pub registration: ClientTemplate,
    pub created_object_count: u64,
    pub is_revoked: bool,
    /// Present if the client has created its own key.
    pub public_key: Option<PublicKey>,
}

impl ImportedClient {
    fn new(registration: ClientTemplate) -> Self {
        Self { registration, created_object_count: 0, is_revoked: false, public_key: None }
    }

    /// Returns the record that registers the client with `key`.
    pub fn into_record(self, key: PublicKey) -> ClientRecord {
        let Self { registration, created_object_count, is_revoked, .. } = self;
        let record = ClientRecord::new(registration.into_profile(key));
        ClientRecord { created_object_count, is_revoked, ..record }
    }
}

/// The clients in the order in which the files name them. One that has only a name gets its
/// identifier last, once all those that the files state are known.
#[derive(Default)]
pub(super) struct Registry {
    clients: Vec<ImportedClient>,
    indexes_by_id: HashMap<ClientId, usize>,
    /// `None` if several clients have the name.
    indexes_by_name: HashMap<String, Option<usize>>,
    /// The same for the names that are numbers, by their value.
    indexes_by_numeric_name: HashMap<u32, Option<usize>>,
    /// The owners in an export that are no clients. They have an index, but are not registered.
    unregistered_owners: BTreeSet<ClientId>,
    /// In lower case.
    folded_names: HashSet<String>,
    /// Whether the clients have a valid file, which must then have each owner of a new book.
    has_file: bool,
    /// An export lists the standard clients too, and a portfolio's owner may be any identifier.
    is_export: bool,
}

impl Registry {
    pub fn read_clients(source: &mut Source) -> Self {
        let mut registry = Self { is_export: source.is_export(), ..Self::default() };
        let mut keys = HashSet::new();
        let Some(mut table) = source.open_optional_table(&CLIENTS) else { return registry };
        let row_count = table.read_rows(&mut source.errors, |cells| {
            let [name, id, .., public_key] = cells;
            let (client_id, client) = parse_client(cells)?;
            if client.public_key.is_some_and(|key| !keys.insert(key)) {
                return public_key.reject("an earlier row has it too");
            }
            if client_id.is_none() && registry.indexes_by_name.contains_key(&*name.parse_text()?) {
                return name.reject("an earlier row has it too");
            }
            registry.add_client(if client_id.is_some() { id } else { name }, client_id, client)?;
            Some(Number::default())
        });
        source.check_row_count(CLIENTS.file_name, Some(row_count));
        registry.has_file = row_count == registry.clients.len() as u64;
        registry
    }

    fn add_client(
        &mut self,
        cell: Cell,
        id: Option<ClientId>,
        client: ImportedClient,
    ) -> Option<usize> {
        let (index, name) = (self.clients.len(), &client.registration.name);
        let limit = if self.is_export { MAX_CLIENT_COUNT } else { MAX_IMPORTED_CLIENT_COUNT };
        if index >= limit {
            return cell.reject_with("the limit on clients is ", limit);
        }
        if id.is_some_and(|id| *self.indexes_by_id.entry(id).or_insert(index) != index) {
            return cell.reject("an earlier row has it too");
        }
        let entry = self.indexes_by_name.entry(name.clone());
        entry.and_modify(|index| *index = None).or_insert(Some(index));
        if let Ok(number) = name.parse() {
            let entry = self.indexes_by_numeric_name.entry(number);
            entry.and_modify(|index| *index = None).or_insert(Some(index));
        }
        self.folded_names.insert(name.to_lowercase());
        self.clients.push(client);
        Some(index)
    }

    /// Returns the index of the client in `cell`, which is a new firm if no file lists the clients.
    pub fn register_owner(&mut self, cell: Cell) -> Option<usize> {
        let text = &*cell.parse_text()?;
        if text.chars().any(char::is_alphabetic) {
            return self.register_named_owner(cell, text);
        }
        self.register_numbered_owner(cell, ClientId(cell.parse_integer()?))
    }

    fn register_numbered_owner(&mut self, cell: Cell, id: ClientId) -> Option<usize> {
        let by_name = self.indexes_by_numeric_name.get(&id.0).filter(|_| !self.is_export);
        match (self.indexes_by_id.get(&id).copied(), by_name.copied()) {
            (Some(index), Some(other)) if other != Some(index) => {
                return cell.reject(
                    "it is the name of one client and the identifier of another; give the names a \
                     letter, or make each equal to its identifier",
                );
            }
            (Some(index), _) | (None, Some(Some(index))) => return Some(index),
            (None, Some(None)) => return cell.reject("several clients have this name"),
            (None, None) => {}
        }
        if self.has_file {
            if !self.is_export {
                return cell.reject_with("it has no row in ", CLIENTS.file_name);
            }
            self.unregistered_owners.insert(id);
            self.indexes_by_id.insert(id, self.clients.len());
            self.clients.push(ImportedClient::new(create_firm_template(id)));
            return Some(self.clients.len() - 1);
        }
        if id < FIRST_FIRM_CLIENT && !self.is_export {
            let cause = "the clearing house's clients have the lowest identifiers, so name the \
                         firms or number them from ";
            return cell.reject_with(cause, FIRST_FIRM_CLIENT);
        }
        self.add_client(cell, Some(id), ImportedClient::new(create_firm_template(id)))
    }

    /// A misspelled owner must not become a new firm where the files can show the mistake.
    fn register_named_owner(&mut self, cell: Cell, name: &str) -> Option<usize> {
        if let Some(index) = self.indexes_by_name.get(name) {
            return index.or_else(|| cell.reject("several clients have this name"));
        }
        cell.check_client_name(name)?;
        if self.has_file {
            return cell.reject_with("it has no row in ", CLIENTS.file_name);
        }
        if self.folded_names.contains(&name.to_lowercase()) {
            return cell.reject("an earlier row has it in another letter case");
        }
        if is_totals_label(cell.bytes()) {
            return cell.reject_totals_label();
        }
        check_new_name(cell, name)?;
        let firm = ClientTemplate { name: name.into(), ..create_firm_template(FIRST_FIRM_CLIENT) };
        self.add_client(cell, None, ImportedClient::new(firm))
    }

    pub fn report_unregistered_owners(&self, source: &mut Source) {
        for id in &self.unregistered_owners {
            let message = format_args!("owner {id} is not registered, so it gets no key");
            source.add_warning(PORTFOLIOS.file_name, "owner", message);
        }
    }

    /// Returns the identifier for each index, and all clients including the standard ones.
    pub fn assign_identifiers(mut self) -> (Vec<ClientId>, BTreeMap<ClientId, ImportedClient>) {
        let mut stated_ids = vec![None; self.clients.len()];
        self.indexes_by_id.iter().for_each(|(&id, &index)| stated_ids[index] = Some(id));
        let mut unused_ids = (FIRST_FIRM_CLIENT.0..).map(ClientId);
        let mut find_unused_id = || unused_ids.find(|id| !self.indexes_by_id.contains_key(id));
        let ids = stated_ids.into_iter().filter_map(|id| id.or_else(&mut find_unused_id));
        let ids: Vec<_> = ids.collect();
        for (client, &id) in self.clients.iter_mut().zip(&ids) {
            client.registration.id = id;
        }
        self.clients.retain(|client| !self.unregistered_owners.contains(&client.registration.id));
        let standard = list_standard_clients(0).into_iter().map(ImportedClient::new);
        let clients = standard.chain(self.clients).map(|client| (client.registration.id, client));
        (ids, clients.collect())
    }
}

/// Checks the name of a client that has no identifier yet.
fn check_new_name(cell: Cell, name: &str) -> Option<()> {
    if name.len() > MAX_TEXT_BYTES {
        return cell.reject_with("the limit in bytes is ", MAX_TEXT_BYTES);
    }
    if !name.chars().any(char::is_alphabetic) || classify_name(cell.bytes()) != NameForm::Text {
        return cell.reject("expected a firm's name or identifier");
    }
    match list_standard_clients(0).iter().find(|client| client.name == name) {
        Some(client) => cell.reject_with("it is the name of the standard client ", client.id),
        None => Some(()),
    }
}

/// An empty cell has the value of the standard client with that identifier and name, or else of a firm.
fn parse_client(cells: [Cell; 9]) -> Option<(Option<ClientId>, ImportedClient)> {
    let [name, id, roles, weight, quota, created_count, is_administrator, is_revoked, key] = cells;
    let id = id.parse_optional(|id| id.parse_integer().map(ClientId));
    let roles = roles.parse_optional(parse_roles);
    let weight = weight.parse_optional(|cell| match cell.parse_integer()? {
        weight @ 1..=MAX_CLIENT_WEIGHT => Some(weight),
        _ => cell.reject_with("it must be from 1 to ", MAX_CLIENT_WEIGHT),
    });
    let quota = quota.parse_optional(Cell::parse_integer);
    let created_count = created_count.parse_optional(Cell::parse_integer);
    let is_administrator = is_administrator.parse_optional(Cell::parse_flag);
    let is_revoked = is_revoked.parse_flag();
    let public_key = key.parse_optional(parse_public_key);
    let (text, id) = (&*name.parse_text()?, id?);
    name.check_client_name(text)?;
    if id.is_none() || text.len() > MAX_TEXT_BYTES {
        check_new_name(name, text)?;
    }
    let standard = id
        .filter(|&id| id < FIRST_FIRM_CLIENT)
        .and_then(|id| list_standard_clients(0).into_iter().find(|client| client.id == id));
    if let Some(replaced) = standard.as_ref().filter(|client| client.name != text)
        && (roles?.is_none() || replaced.is_administrator && is_administrator?.is_none())
    {
        let flag = if replaced.is_administrator { " and is_administrator" } else { "" };
        let detail = format_args!(
            "{}; number the firms from {FIRST_FIRM_CLIENT}, or to replace that client, state roles{flag}",
            replaced.name
        );
        return name.reject_with("its row has the identifier of the standard client ", detail);
    }
    let standard = standard.filter(|client| client.name == text);
    let default = standard.unwrap_or(create_firm_template(id.unwrap_or(FIRST_FIRM_CLIENT)));
    let registration = ClientTemplate {
        id: default.id,
        name: text.into(),
        roles: roles?.unwrap_or(default.roles),
        is_administrator: is_administrator?.unwrap_or(default.is_administrator),
        weight: weight?.unwrap_or(default.weight),
        object_quota: quota?.unwrap_or(default.object_quota),
    };
    let client = ImportedClient {
        registration,
        created_object_count: created_count?.unwrap_or(0),
        is_revoked: is_revoked?,
        public_key: public_key?,
    };
    Some((id, client))
}

/// Parses the sum of the roles' bits, or their names.
fn parse_roles(cell: Cell) -> Option<u32> {
    let text = &*cell.parse_text()?;
    if text.starts_with(|character: char| character.is_ascii_digit()) {
        return cell.parse_integer();
    }
    let mut names = text.split([' ', ',', '+', ';']).filter(|name| !name.is_empty());
    names.try_fold(0, |roles, name| {
        match ROLES.iter().find(|(role, _)| role.eq_ignore_ascii_case(name)) {
            Some((_, bit)) => Some(roles | bit),
            None => cell.reject_with("the roles are ", ROLES.map(|(role, _)| role).join(", ")),
        }
    })
}

fn parse_public_key(cell: Cell) -> Option<PublicKey> {
    let key: Option<PublicKey> = cell.parse_text()?.parse().ok();
    let cause = "expected the 64 hexadecimal digits that `selex keygen` prints";
    let key = key.or_else(|| cell.reject(cause))?;
    key.validate().map_or_else(|error| cell.reject_with("", error), |_| Some(key))
}
