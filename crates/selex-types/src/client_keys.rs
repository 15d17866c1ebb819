//! A client's keys, and what each of them may do (journal/several-keys.md).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_CLIENT_KEY_COUNT;
use crate::{ClientId, ClientRecord, PublicKey};

/// A key of a client besides [`crate::ClientProfile::key`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AdditionalKey {
    pub key: PublicKey,
    /// `None` stands for all roles that the client has at the time of a request.
    pub roles: Option<KeyRoles>,
    /// The key may send no request whose plan has a write. It has no sessions.
    pub is_read_only: bool,
}

/// The roles of one key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct KeyRoles {
    pub bits: u32,
    /// The service's roles that restrict a client. One applies if the key or its client has it, and
    /// any other role only if both do.
    pub restriction_mask: u32,
}

/// What a request that is signed with one key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyAccess {
    pub roles: u32,
    pub is_read_only: bool,
    /// The key is read-only or has its own roles, and so may send no administrative command.
    pub is_limited: bool,
    pub is_administrator: bool,
}

impl AdditionalKey {
    fn is_limited(&self) -> bool {
        self.is_read_only || self.roles.is_some()
    }
}

impl KeyRoles {
    fn combine_with(self, client_roles: u32) -> u32 {
        self.bits & client_roles | (self.bits | client_roles) & self.restriction_mask
    }
}

impl ClientId {
    /// Maps a client to the account of its read-only keys, and back. Accounts decide no outcome, so a
    /// client that is registered with that identifier merely shares its limits.
    pub fn get_paired_account(self) -> Self {
        Self(!self.0)
    }
}

impl ClientRecord {
    /// Iterates over the keys, the profile's first and the others in the order of their addition.
    pub fn iter_keys(&self) -> impl Iterator<Item = (PublicKey, KeyAccess)> {
        let first = AdditionalKey { key: self.profile.key, roles: None, is_read_only: false };
        std::iter::once(first).chain(self.additional_keys.iter().copied()).map(|entry| {
            let (roles, is_limited) = (self.profile.roles, entry.is_limited());
            let access = KeyAccess {
                roles: entry.roles.map_or(roles, |own_roles| own_roles.combine_with(roles)),
                is_read_only: entry.is_read_only,
                is_limited,
                is_administrator: self.profile.is_administrator && !is_limited,
            };
            (entry.key, access)
        })
    }

    /// Returns `None` if `key` is not the client's, or if the client is revoked.
    #[inline]
    pub fn find_access(&self, key: PublicKey) -> Option<KeyAccess> {
        let (_, access) = self.iter_keys().find(|&(known, _)| known == key)?;
        (!self.is_revoked).then_some(access)
    }

    pub fn has_key(&self, key: PublicKey) -> bool {
        self.iter_keys().any(|(known, _)| known == key)
    }

    /// Applies [`crate::AdminCommand::AddClientKey`].
    pub fn add_key(&mut self, entry: AdditionalKey) -> Result<(), String> {
        if self.is_revoked {
            return Err("the client is revoked; use `client rekey --reinstate` first".into());
        }
        if self.has_key(entry.key) {
            return Err(format!("the client already has key {}", entry.key));
        }
        if self.iter_keys().count() >= MAX_CLIENT_KEY_COUNT {
            return Err(format!(
                "the client has its limit of {MAX_CLIENT_KEY_COUNT} keys; remove one first"
            ));
        }
        if entry.roles.is_some_and(|own| own.bits & !own.combine_with(self.profile.roles) != 0) {
            return Err(
                "the key has a role that its client lacks; grant it with `client update` first"
                    .into(),
            );
        }
        self.additional_keys.push(entry);
        Ok(())
    }

    /// Applies [`crate::AdminCommand::RemoveClientKey`].
    pub fn remove_key(&mut self, key: PublicKey) -> Result<(), String> {
        if key == self.profile.key {
            let index = self.additional_keys.iter().position(|entry| !entry.is_limited()).ok_or(
                "this is the client's last key that writes with all its roles; add such a key \
                 first, or revoke the client",
            )?;
            self.profile.key = self.additional_keys.remove(index).key;
        } else if self.has_key(key) {
            self.additional_keys.retain(|entry| entry.key != key);
        } else {
            return Err(format!("the client has no key {key}; see `client keys`"));
        }
        Ok(())
    }

    /// Makes `key` the only key, and lifts a revocation.
    pub fn replace_keys(&mut self, key: PublicKey) {
        self.profile.key = key;
        self.additional_keys.clear();
        self.is_revoked = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientTemplate, decode, encode};

    const RESTRICTION: u32 = 8;

    fn create_key(index: u8, bits: Option<u32>) -> AdditionalKey {
        let roles = bits.map(|bits| KeyRoles { bits, restriction_mask: RESTRICTION });
        AdditionalKey { key: PublicKey([index; 32]), roles, is_read_only: false }
    }

    fn create_record() -> ClientRecord {
        let template = ClientTemplate { roles: 3, ..ClientTemplate::administrator() };
        ClientRecord::new(template.into_profile(PublicKey([0; 32])))
    }

    #[test]
    fn key_has_the_common_roles_and_all_restrictions() {
        let mut record = create_record();
        record.add_key(create_key(1, Some(1))).unwrap();
        record.add_key(create_key(2, Some(2 | RESTRICTION))).unwrap();
        assert!(record.add_key(create_key(3, Some(4))).unwrap_err().contains("client lacks"));
        let list_roles =
            |record: &ClientRecord| Vec::from_iter(record.iter_keys().map(|(_, it)| it.roles));
        assert_eq!(list_roles(&record), [3, 1, 2 | RESTRICTION]);
        record.profile.roles = 1 | 4 | RESTRICTION;
        assert_eq!(list_roles(&record), [1 | 4 | RESTRICTION, 1 | RESTRICTION, RESTRICTION]);
        assert_eq!(record.iter_keys().filter(|(_, access)| access.is_administrator).count(), 1);
    }

    #[test]
    fn limited_key_never_replaces_the_first() {
        let (mut record, first) = (create_record(), PublicKey([0; 32]));
        record.add_key(create_key(1, Some(3))).unwrap();
        record.add_key(AdditionalKey { is_read_only: true, ..create_key(2, None) }).unwrap();
        assert!(record.remove_key(first).unwrap_err().contains("last key"));
        record.add_key(create_key(3, None)).unwrap();
        record.remove_key(first).unwrap();
        let keys = record.iter_keys().map(|(key, access)| (key.0[0], access.is_limited));
        assert_eq!(Vec::from_iter(keys), [(3, false), (1, true), (2, true)]);
        assert!(record.remove_key(first).unwrap_err().contains("has no key"));
    }

    #[test]
    fn keys_are_bounded_and_extend_the_encoding_only_while_they_exist() {
        let mut record = create_record();
        let initial_bytes = encode(&record);
        for index in 1..MAX_CLIENT_KEY_COUNT as u8 {
            record.add_key(create_key(index, Some(1))).unwrap();
        }
        assert!(record.add_key(create_key(99, None)).unwrap_err().contains("limit"));
        assert!(record.add_key(create_key(1, None)).unwrap_err().contains("already has"));
        let decoded: ClientRecord = decode(&encode(&record)).unwrap();
        assert_eq!(decoded.additional_keys, record.additional_keys);
        record.replace_keys(record.profile.key);
        assert_eq!(encode(&record), initial_bytes);
    }
}
