//! Which worker to ask for a version, and how long to wait before asking the next.
//!
//! Producers come first, then the bucket's owner at each maintainer, then its owner at every other
//! replica. Replicas that are demoted, suspected or penalized come after all of those.

use std::time::Duration;

use selex_types::limits::MAX_REPLICA_COUNT;
use selex_types::{
    BucketId, Directory, LocalTime, ObjectVersion, Placement, ReplicaId, ReplicaSet, WorkerAddress,
    WorkerId, find_bucket_owner,
};

use crate::HashMap;

const MIN_FOREGROUND_TIMEOUT: Duration = Duration::from_millis(15);
/// Repair keeps many large responses in flight, and nothing waits for a single one.
const MIN_REPAIR_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout as a multiple of the median replica's response time.
const TIMEOUT_FACTOR: u32 = 3;

/// Derives a timeout from response times. The median over replicas keeps a few slow or faulty
/// ones from raising it.
struct TimeoutEstimator {
    minimum: Duration,
    timeout: Duration,
    smoothed_latencies: HashMap<ReplicaId, Duration>,
}

impl TimeoutEstimator {
    fn new(minimum: Duration) -> Self {
        Self { minimum, timeout: minimum, smoothed_latencies: HashMap::default() }
    }

    fn record_latency(&mut self, replica: ReplicaId, latency: Duration) {
        // A pause of this process looks like a huge latency, and must not last in the estimate.
        let latency = latency.min(self.timeout * 4);
        let smoothed = self.smoothed_latencies.entry(replica).or_insert(latency);
        *smoothed = (*smoothed * 3 + latency) / 4;
        let mut latencies: Vec<Duration> = self.smoothed_latencies.values().copied().collect();
        let (_, median, _) = latencies.select_nth_unstable((self.smoothed_latencies.len() - 1) / 2);
        self.timeout = (*median * TIMEOUT_FACTOR).clamp(self.minimum, MAX_TIMEOUT);
    }
}

pub struct Sources {
    own_address: WorkerAddress,
    cluster: Option<(Directory, Placement)>,
    bucket_owners: HashMap<(ReplicaId, BucketId), Option<WorkerId>>,
    penalized_until: [LocalTime; MAX_REPLICA_COUNT],
    /// Indexed by whether the fetch is for repair.
    estimators: [TimeoutEstimator; 2],
}

impl Sources {
    pub fn new(own_address: WorkerAddress) -> Self {
        Self {
            own_address,
            cluster: None,
            bucket_owners: HashMap::default(),
            penalized_until: [LocalTime(0); MAX_REPLICA_COUNT],
            estimators: [MIN_FOREGROUND_TIMEOUT, MIN_REPAIR_TIMEOUT].map(TimeoutEstimator::new),
        }
    }

    pub fn set_directory(&mut self, directory: Directory) {
        // The parameters and the replica count never change, and so neither does the placement.
        let placement = match self.cluster.take() {
            Some((previous, placement)) => {
                if previous.workers != directory.workers {
                    self.bucket_owners.clear();
                }
                placement
            }
            None => Placement::new(&directory.parameters, directory.membership.quorums()),
        };
        self.cluster = Some((directory, placement));
    }

    /// Returns the best source for `key` that is not in `asked`.
    pub fn find_source(
        &mut self,
        now: LocalTime,
        key: ObjectVersion,
        producers: &[WorkerAddress],
        asked: &[WorkerAddress],
    ) -> Option<WorkerAddress> {
        let (directory, placement) = self.cluster.as_ref()?;
        let own = self.own_address;
        let is_penalized = |replica: &ReplicaId| self.penalized_until[replica.index()] > now;
        let penalized = placement.quorums().all().iter().filter(is_penalized).collect();
        let avoided = directory.demoted.union(directory.suspected).without(own.replica);
        let avoided = avoided.union(penalized);

        let bucket = placement.get_bucket(key.object);
        let maintainers = placement.get_maintainers(bucket, directory.demoted);
        let spread = key.object.0.wrapping_add(key.version.0).wrapping_add(own.replica.0.into());
        let get_workers = |replica: ReplicaId| {
            directory.workers.get(replica.index()).map_or(&[][..], Vec::as_slice)
        };
        let is_usable = |source: &WorkerAddress| {
            *source != own
                && !asked.contains(source)
                && get_workers(source.replica).iter().any(|info| info.id == source.worker)
        };
        let mut find_owner = |replica: ReplicaId| {
            let owner = self.bucket_owners.entry((replica, bucket));
            let owner = owner.or_insert_with(|| find_bucket_owner(bucket, get_workers(replica)));
            owner.map(|worker| WorkerAddress { replica, worker })
        };
        [false, true].into_iter().find_map(|is_avoided| {
            let is_candidate = |source: &WorkerAddress| {
                avoided.contains(source.replica) == is_avoided && is_usable(source)
            };
            let choose = |candidates: Vec<WorkerAddress>| {
                let local = candidates.iter().find(|source| source.replica == own.replica);
                let index = spread.checked_rem(candidates.len() as u64)? as usize;
                Some(*local.unwrap_or(&candidates[index]))
            };
            choose(producers.iter().copied().filter(is_candidate).collect())
                .or_else(|| {
                    let owners = maintainers.iter().filter_map(&mut find_owner);
                    choose(owners.filter(is_candidate).collect())
                })
                .or_else(|| {
                    let replicas = placement.rank_replicas(bucket, ReplicaSet::EMPTY);
                    replicas.filter_map(&mut find_owner).find(is_candidate)
                })
        })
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

    pub fn get_timeout(&self, is_repair: bool) -> Duration {
        self.estimators[usize::from(is_repair)].timeout
    }

    pub fn record_latency(&mut self, replica: ReplicaId, latency: Duration, is_repair: bool) {
        self.estimators[usize::from(is_repair)].record_latency(replica, latency);
    }

    /// Asks `replica` last until `until`.
    pub fn penalize_replica(&mut self, replica: ReplicaId, until: LocalTime) {
        if let Some(penalized_until) = self.penalized_until.get_mut(replica.index()) {
            *penalized_until = until.max(*penalized_until);
        }
    }
}
