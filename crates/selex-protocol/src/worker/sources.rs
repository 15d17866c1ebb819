//! Which worker to ask for a version, and how long to wait before asking the next.
//!
//! Producers come first, then the bucket's owner at each maintainer, then a known former owner, then its
//! owner at every other replica. A former owner precedes the owners while it delivers what they lack.
//! Workers that have failed recently come after all of those, and the workers of demoted or
//! suspected replicas come last.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::{IDLE_TIMEOUT, STALL_TIMEOUT};
use selex_types::{
    BucketId, BucketSet, Directory, LocalTime, ObjectVersion, OwnerTable, PeerRanking, Placement,
    ReplicaId, ReplicaSet, WorkerAddress,
};
use smallvec::SmallVec;

const MIN_FOREGROUND_TIMEOUT: Duration = Duration::from_millis(8);
/// Repair keeps many large responses in flight, and nothing waits for a single one.
const MIN_REPAIR_TIMEOUT: Duration = Duration::from_millis(100);

/// How far a source has answered this worker's requests.
#[derive(Default)]
struct SourceProgress {
    max_answered_id: u64,
    answered_at: LocalTime,
    /// Without a further response, the source counts as silent from this time on.
    expires_at: LocalTime,
}

/// A worker that has delivered a version of a bucket, and is not its owner at a maintainer.
struct FormerOwner {
    address: WorkerAddress,
    /// No owner has delivered a version since.
    is_preferred: bool,
}

pub struct Sources {
    pub own_address: WorkerAddress,
    cluster: Option<(Directory, Placement)>,
    /// One per replica.
    owners: Vec<OwnerTable>,
    former_owners: BTreeMap<BucketId, FormerOwner>,
    /// The buckets for which all workers have been asked since the directory last changed.
    searched_buckets: BucketSet,
    /// Indexed by whether the fetch is for repair.
    rankings: [PeerRanking<WorkerAddress>; 2],
    progress: BTreeMap<WorkerAddress, SourceProgress>,
}

impl Sources {
    pub fn new(own_address: WorkerAddress) -> Self {
        // A faulty replica can announce more workers than all others have.
        let create_ranking = |minimum| {
            PeerRanking::<WorkerAddress>::new(minimum, STALL_TIMEOUT)
                .group_peers(|left, right| left.replica == right.replica)
        };
        Self {
            own_address,
            cluster: None,
            owners: Vec::new(),
            searched_buckets: BucketSet::default(),
            former_owners: BTreeMap::new(),
            progress: BTreeMap::new(),
            rankings: [MIN_FOREGROUND_TIMEOUT, MIN_REPAIR_TIMEOUT].map(create_ranking),
        }
    }

    pub fn set_directory(&mut self, directory: Directory) {
        // The parameters and the replica count never change, and so neither does the placement.
        let placement = match self.cluster.take() {
            Some((_, placement)) => placement,
            None => {
                let (parameters, quorums) = (&directory.parameters, directory.membership.quorums());
                self.owners = OwnerTable::create_tables(quorums, parameters.bucket_count);
                Placement::new(parameters, quorums)
            }
        };
        self.owners
            .iter_mut()
            .zip(&directory.workers)
            .for_each(|(owners, workers)| owners.set_workers(workers));
        let is_announced = |source| is_announced(&directory, source);
        self.rankings.iter_mut().for_each(|ranking| ranking.retain_peers(is_announced));
        self.progress.retain(|&source, _| is_announced(source));
        self.searched_buckets = BucketSet::default();
        self.cluster = Some((directory, placement));
    }

    /// Returns the best source for `key` that is not in `asked`.
    pub fn find_source(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        producers: &[WorkerAddress],
        asked: &[WorkerAddress],
    ) -> Option<WorkerAddress> {
        let (directory, placement) = self.cluster.as_ref()?;
        let own = self.own_address;
        let bucket = placement.get_bucket(key.object);
        // A substitute's copy of most objects is outdated, so it is asked with the other replicas.
        let maintainers =
            placement.get_maintainers(bucket, ReplicaSet::EMPTY).difference(directory.demoted);
        // All requesters of one version choose the same source, which then reads it once.
        let spread = key.object.0.wrapping_add(key.version.0);
        let is_usable = |source: &WorkerAddress| {
            *source != own && !asked.contains(source) && is_announced(directory, *source)
        };
        let find_owner = |replica: ReplicaId| {
            Some(WorkerAddress {
                replica,
                worker: self.owners.get(replica.index())?.get_owner(bucket)?,
            })
        };
        let known = self.former_owners.get(&bucket);
        [(false, false), (false, true), (true, false), (true, true)].into_iter().find_map(|tier| {
            let is_candidate = |source: &WorkerAddress| {
                let is_penalized =
                    self.rankings.iter().any(|ranking| ranking.is_penalized(*source, now));
                (self.is_avoided(*source), is_penalized) == tier && is_usable(source)
            };
            let choose = |candidates: SmallVec<[WorkerAddress; 8]>| {
                let local = candidates.iter().find(|source| source.replica == own.replica);
                let index = spread.checked_rem(candidates.len() as u64)? as usize;
                Some(*local.unwrap_or(&candidates[index]))
            };
            choose(producers.iter().copied().filter(is_candidate).collect())
                .or_else(|| {
                    Some(known.filter(|known| known.is_preferred)?.address).filter(is_candidate)
                })
                .or_else(|| {
                    let owners = maintainers.iter().filter_map(find_owner);
                    choose(owners.filter(is_candidate).collect())
                })
                .or_else(|| Some(known?.address).filter(is_candidate))
                .or_else(|| {
                    let replicas = placement.rank_replicas(bucket, ReplicaSet::EMPTY);
                    replicas.filter_map(find_owner).find(is_candidate)
                })
        })
    }

    /// Returns whether repair has asked all workers in order to find the former owner of `key`'s bucket.
    pub fn is_searched(&self, key: ObjectVersion) -> bool {
        let bucket = self.cluster.as_ref().map(|(_, placement)| placement.get_bucket(key.object));
        bucket.is_some_and(|bucket| self.searched_buckets.contains(bucket))
    }

    pub fn record_search(&mut self, key: ObjectVersion) {
        if let Some((_, placement)) = &self.cluster {
            self.searched_buckets.insert(placement.get_bucket(key.object));
        }
    }

    /// Records that `source` has delivered `key`, which it has not produced. No directory names
    /// former owners, since a restart or an upgrade can change the owners too.
    pub fn record_delivery(&mut self, key: ObjectVersion, source: WorkerAddress) {
        let Some((_, placement)) = &self.cluster else { return };
        let bucket = placement.get_bucket(key.object);
        let owners = self.owners.get(source.replica.index());
        let is_owner = owners.and_then(|owners| owners.get_owner(bucket)) == Some(source.worker);
        if !is_owner
            || !placement.get_maintainers(bucket, ReplicaSet::EMPTY).contains(source.replica)
        {
            self.former_owners.insert(bucket, FormerOwner { address: source, is_preferred: true });
        } else if let Some(known) = self.former_owners.get_mut(&bucket) {
            known.is_preferred = false;
        }
    }

    /// Returns whether `source` belongs to another replica that is demoted or suspected.
    pub fn is_avoided(&self, source: WorkerAddress) -> bool {
        self.cluster.as_ref().is_some_and(|(directory, _)| {
            let avoided = directory.demoted.union(directory.suspected);
            avoided.without(self.own_address.replica).contains(source.replica)
        })
    }

    /// Records that `source` has answered the request `fetch_id`, with the version or a miss.
    pub fn record_progress(
        &mut self,
        source: WorkerAddress,
        fetch_id: u64,
        now: LocalTime,
        latency: Duration,
    ) {
        let progress = self.progress.entry(source).or_default();
        progress.max_answered_id = progress.max_answered_id.max(fetch_id);
        progress.answered_at = now;
        progress.expires_at = now + 2 * latency;
    }

    /// Records that the link to `source` has failed, so that no request is queued there.
    pub fn clear_progress(&mut self, source: WorkerAddress) {
        self.progress.remove(&source);
    }

    /// Returns whether the request `fetch_id` waits behind earlier ones that `source` is answering.
    /// Repeating it would only lengthen that queue.
    pub fn is_queued(&self, source: WorkerAddress, fetch_id: u64, now: LocalTime) -> bool {
        let is_earlier = |progress: &&SourceProgress| progress.max_answered_id < fetch_id;
        // The sources share this worker's link, so one may wait for the responses of all others.
        self.progress.get(&source).filter(is_earlier).is_some_and(|own| now < own.expires_at)
            && (self.progress.values().filter(is_earlier))
                .any(|progress| now < progress.answered_at + IDLE_TIMEOUT)
    }

    /// Returns every other worker that is not in `asked`.
    pub fn list_remaining_workers(&self, asked: &[WorkerAddress]) -> Vec<WorkerAddress> {
        let Some((directory, placement)) = &self.cluster else { return Vec::new() };
        let replicas = placement.quorums().all().iter().zip(&directory.workers);
        let addresses = replicas.flat_map(|(replica, workers)| {
            workers.iter().map(move |info| WorkerAddress { replica, worker: info.id })
        });
        addresses.filter(|source| *source != self.own_address && !asked.contains(source)).collect()
    }

    /// Records the latency of a response that has a version, also a late one.
    pub fn record_response(&mut self, source: WorkerAddress, is_repair: bool, latency: Duration) {
        self.get_ranking(is_repair).record_response(source, latency);
    }

    pub fn get_ranking(&mut self, is_repair: bool) -> &mut PeerRanking<WorkerAddress> {
        &mut self.rankings[usize::from(is_repair)]
    }
}

pub fn is_announced(directory: &Directory, source: WorkerAddress) -> bool {
    let workers = directory.workers.get(source.replica.index());
    workers.is_some_and(|workers| workers.iter().any(|info| info.id == source.worker))
}

#[cfg(test)]
mod tests {
    use selex_types::WorkerId;

    use super::*;

    #[test]
    fn many_slow_workers_of_one_replica_do_not_raise_the_timeout() {
        let create_address = |replica, worker| WorkerAddress {
            replica: ReplicaId(replica),
            worker: WorkerId(worker),
        };
        let mut sources = Sources::new(create_address(0, 0));
        let ranking = sources.get_ranking(false);
        for _ in 0..20 {
            for replica in [1, 3] {
                ranking.record_response(create_address(replica, 0), Duration::from_millis(1));
            }
            for worker in 0..8 {
                ranking.record_response(create_address(2, worker), ranking.get_timeout());
            }
        }
        assert_eq!(ranking.get_timeout(), MIN_FOREGROUND_TIMEOUT);
    }
}
