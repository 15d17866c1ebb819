//! Which epoch to run, and where it ends.
//!
//! An epoch orders the blocks from its membership's first height up to the next membership's. Its
//! engine starts from the last block of the previous epoch, its genesis. A replica learns the genesis
//! from its own chain or, if it missed the change, from f + 1 peers that run the epoch.

use std::collections::BTreeMap;

use selex_types::{Height, Membership, PublicKey, Quorums, ReplicaId};

use crate::chain::Chain;
use crate::engine::Committee;
use crate::wire::Origin;
use crate::{BlockId, Error};

pub struct Epochs {
    quorums: Quorums,
    memberships: BTreeMap<u64, Membership>,
    /// Each peer's origin, and whether the peer runs it.
    claims: BTreeMap<ReplicaId, (Origin, bool)>,
    running: Option<Origin>,
}

impl Epochs {
    pub fn new(memberships: &[Membership]) -> Result<Self, Error> {
        let quorums = memberships.first().ok_or(Error::MissingMembership)?.quorums();
        let mut epochs =
            Self { quorums, memberships: BTreeMap::new(), claims: BTreeMap::new(), running: None };
        memberships.iter().try_for_each(|membership| epochs.add_membership(membership.clone()))?;
        Ok(epochs)
    }

    pub fn add_membership(&mut self, membership: Membership) -> Result<(), Error> {
        let epoch = membership.epoch;
        let (actual, expected) = (membership.members.len(), self.quorums.replica_count);
        if actual != expected {
            let reason = format!("it has {actual} members, but the cluster has {expected} slots");
            return Err(Error::InvalidMembership { epoch, reason });
        }
        Committee::new(epoch, &list_keys(&membership))?;
        self.memberships.insert(epoch, membership);
        Ok(())
    }

    pub fn record_claim(&mut self, sender: ReplicaId, origin: Origin, is_running: bool) {
        self.claims.insert(sender, (origin, is_running));
    }

    /// Returns whether f + 1 peers run `origin`, which proves that its genesis is final.
    pub fn is_run_by_peers(&self, origin: Origin) -> bool {
        self.claims.values().filter(|&&claim| claim == (origin, true)).count()
            >= self.quorums.weak()
    }

    pub fn set_running(&mut self, origin: Origin) {
        self.running = Some(origin);
        self.claims.clear();
        self.memberships.retain(|&epoch, _| epoch >= origin.epoch);
    }

    /// Returns the running epoch or, if there is none, one that would start after `delivered`.
    pub fn get_origin(&self, delivered: BlockId) -> Origin {
        self.running.unwrap_or_else(|| {
            let is_active = |next: &&Membership| next.first_height <= delivered.height.next();
            let membership = self.memberships.values().rfind(is_active);
            Origin {
                epoch: membership.map_or(0, |membership| membership.epoch),
                genesis: delivered,
            }
        })
    }

    /// Returns the latest epoch that can be started, if it is later than the running one.
    pub fn find_next(&self, chain: &Chain) -> Option<(Origin, Vec<PublicKey>)> {
        self.iterate_future_memberships().rev().find_map(|membership| {
            let last_height = Height(membership.first_height.0.saturating_sub(1));
            let origin = chain
                .find_final_block(last_height)
                .map(|genesis| Origin { epoch: membership.epoch, genesis })
                .or_else(|| self.find_claimed_origin(membership.epoch, chain.get_delivered()))?;
            Some((origin, list_keys(membership)))
        })
    }

    /// Accepts the origin that f + 1 peers run. If no replica has a log, as after a restore from a
    /// backup, the epoch restarts from the checkpoint that a quorum shares.
    fn find_claimed_origin(&self, epoch: u64, delivered: BlockId) -> Option<Origin> {
        let own = self.get_origin(delivered);
        let origins = self.claims.values().map(|&(origin, _)| origin).chain([own]);
        origins.filter(|origin| origin.epoch == epoch).find(|&origin| {
            let matching = self.claims.values().filter(|claim| claim.0 == origin);
            self.is_run_by_peers(origin)
                || (origin == own && matching.count() + 1 >= self.quorums.strong())
        })
    }

    /// Returns the last height of the running epoch, if its successor is known.
    pub fn get_last_height(&self) -> Option<Height> {
        let next = self.iterate_future_memberships().next()?;
        Some(Height(next.first_height.0.saturating_sub(1)))
    }

    pub fn get_quorums(&self) -> Quorums {
        self.quorums
    }

    fn iterate_future_memberships(&self) -> impl DoubleEndedIterator<Item = &Membership> {
        let first_epoch = self.running.map_or(0, |origin| origin.epoch + 1);
        self.memberships.range(first_epoch..).map(|(_, membership)| membership)
    }
}

fn list_keys(membership: &Membership) -> Vec<PublicKey> {
    membership.members.iter().map(|member| member.key).collect()
}
