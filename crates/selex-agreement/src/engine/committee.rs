//! One epoch's members in the library's terms, and the leader schedule.

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::elector::{self, Elector, Scheduled, Terms};
use commonware_consensus::types::{Participant, Round, TermLength, ViewDelta};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_utils::NZU32;
use commonware_utils::ordered::{Quorum, Set};
use selex_types::limits::MAX_REPLICA_COUNT;
use selex_types::{ClusterId, ReplicaId, ReplicaSet, SecretKey};

use super::Scheme;
use crate::Error;

/// Consecutive views with one leader. It bounds how long a leader can censor a request.
pub const TERM_LENGTH: u64 = 16;
/// How many views past the current one a term's leader may propose, and replicas may vote for. Blocks
/// then follow each other at the block interval, however long a view takes.
pub const VIEW_LOOKAHEAD: u64 = 6;

/// Returns the term of `view`. Views and terms are numbered from 1.
pub fn get_term(view: u64) -> u64 {
    view.div_ceil(TERM_LENGTH)
}

pub fn get_next_term_start(view: u64) -> u64 {
    get_term(view).saturating_mul(TERM_LENGTH).saturating_add(1)
}

/// Leadership rotates through the slots, one term each.
pub fn get_leader(view: u64, replica_count: usize) -> ReplicaId {
    ReplicaId((get_term(view) % replica_count as u64) as u8)
}

#[derive(Clone)]
pub struct Committee {
    /// Indexed by slot. The library orders participants by key instead.
    keys: Vec<PublicKey>,
    participants: Set<PublicKey>,
}

impl Committee {
    pub fn new(epoch: u64, keys: &[selex_types::PublicKey]) -> Result<Self, Error> {
        let reject = |reason: String| Error::InvalidMembership { epoch, reason };
        if keys.is_empty() || keys.len() > MAX_REPLICA_COUNT {
            let member_count = keys.len();
            return Err(reject(format!(
                "{member_count} members are not within 1..={MAX_REPLICA_COUNT}"
            )));
        }
        let decode_key = |key: &selex_types::PublicKey| {
            PublicKey::decode(Bytes::copy_from_slice(&key.0))
                .map_err(|_| reject(format!("{key} is not an Ed25519 public key")))
        };
        let keys = keys.iter().map(decode_key).collect::<Result<Vec<_>, _>>()?;
        let participants = Set::from_iter_dedup(keys.iter().cloned());
        if participants.len() != keys.len() {
            return Err(reject("two members have the same key".to_owned()));
        }
        Ok(Self { keys, participants })
    }

    /// Returns a scheme that signs with `key`, or only verifies if there is none.
    pub fn create_scheme(&self, cluster: ClusterId, key: Option<&SecretKey>) -> Scheme {
        let namespace = [b"selex agreement ".as_slice(), &cluster.0].concat();
        let participants = self.participants.clone();
        key.and_then(|key| PrivateKey::decode(Bytes::copy_from_slice(&key.to_seed())).ok())
            .and_then(|key| Scheme::signer(&namespace, participants.clone(), key))
            .unwrap_or_else(|| Scheme::verifier(&namespace, participants))
    }

    pub fn get_key(&self, replica: ReplicaId) -> Option<&PublicKey> {
        self.keys.get(replica.index())
    }

    pub fn find_replica(&self, key: &PublicKey) -> Option<ReplicaId> {
        let index = self.keys.iter().position(|candidate| candidate == key)?;
        Some(ReplicaId(index as u8))
    }

    pub fn get_replicas(&self) -> ReplicaSet {
        ReplicaSet::all(self.keys.len())
    }
}

impl elector::Config<Scheme> for Committee {
    type Elector = Self;

    fn build(self, _participants: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<Scheme> for Committee {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        let length = TermLength::new(NZU32!(TERM_LENGTH as u32));
        Terms::stable(length, super::UNREACHABLE_TIMEOUT, ViewDelta::new(VIEW_LOOKAHEAD))
    }

    fn elect(&self, round: Round, _: ()) -> Participant {
        let leader = get_leader(round.view().get(), self.keys.len());
        self.participants.index(&self.keys[leader.index()]).expect("every key is a participant")
    }
}
