//! Which replicas store an object, and which of a replica's workers owns it.
//!
//! Placement decides who does work, never what is true.

use std::cell::OnceCell;

use crate::limits::MAX_BUCKET_COUNT;
use crate::{
    BucketId, BucketSet, Digest, ExecutionMode, ObjectId, Parameters, Quorums, ReplicaId,
    ReplicaSet, WorkerId, WorkerInfo, prefetch,
};

/// Returns the bucket of `object` among `bucket_count` buckets.
pub fn get_bucket(object: ObjectId, bucket_count: u16) -> BucketId {
    if object.is_shared() {
        return BucketId::SHARED;
    }
    let fraction = object.compute_placement_hash() >> 32;
    BucketId(1 + ((fraction * u64::from(bucket_count - 1)) >> 32) as u16)
}

impl BucketSet {
    /// Iterates over the members in ascending order, up to the limit on buckets.
    pub fn iter(&self) -> impl Iterator<Item = BucketId> + '_ {
        (0..MAX_BUCKET_COUNT).map(BucketId).filter(|&bucket| self.contains(bucket))
    }
}

impl FromIterator<BucketId> for BucketSet {
    fn from_iter<I: IntoIterator<Item = BucketId>>(buckets: I) -> Self {
        let mut set = Self::default();
        buckets.into_iter().for_each(|bucket| _ = set.insert(bucket));
        set
    }
}

/// Each bucket's fixed ranking of all replicas.
#[derive(Clone, Debug)]
pub struct Placement {
    quorums: Quorums,
    execution: ExecutionMode,
    /// The rankings of all buckets, concatenated.
    rankings: Vec<ReplicaId>,
    /// The first f + 1 replicas of each ranking.
    preferred: Vec<ReplicaSet>,
    /// The standbys of each bucket, which follow those in its ranking.
    standbys: Vec<ReplicaSet>,
}

impl Placement {
    /// Creates a placement without standbys.
    pub fn new(parameters: &Parameters, quorums: Quorums) -> Self {
        // Each group of n buckets uses the n rotations of one permutation, so that every replica
        // holds every rank equally often.
        let rank_replicas = |bucket: usize| {
            let group = (bucket / quorums.replica_count) as u64;
            let mut ranking: Vec<ReplicaId> = quorums.all().iter().collect();
            ranking
                .sort_by_cached_key(|&replica| Digest::of_value("selex rank", &(group, replica)));
            ranking.rotate_left(bucket % quorums.replica_count);
            ranking
        };
        let rankings: Vec<_> =
            (0..parameters.bucket_count.into()).flat_map(rank_replicas).collect();
        let select_preferred =
            |ranking: &[ReplicaId]| ranking[..quorums.weak()].iter().copied().collect();
        let preferred = rankings.chunks(quorums.replica_count).map(select_preferred).collect();
        let standbys = vec![ReplicaSet::EMPTY; parameters.bucket_count.into()];
        Self { quorums, execution: parameters.execution, rankings, preferred, standbys }
    }

    /// Gives each bucket `max_count` standbys, or f if that is less. The reference modes have none.
    pub fn with_standbys(mut self, max_count: u8) -> Self {
        if self.execution == ExecutionMode::Selective {
            for bucket in self.iter_buckets().filter(|&bucket| bucket != BucketId::SHARED) {
                let ranking = self.rank_replicas(bucket, ReplicaSet::EMPTY);
                let candidates = ranking.take(self.quorums.strong()).skip(self.quorums.weak());
                self.standbys[bucket.index()] = candidates.take(max_count.into()).collect();
            }
        }
        self
    }

    pub fn quorums(&self) -> Quorums {
        self.quorums
    }

    pub fn bucket_count(&self) -> u16 {
        self.preferred.len() as u16
    }

    pub fn iter_buckets(&self) -> impl Iterator<Item = BucketId> + use<> {
        (0..self.bucket_count()).map(BucketId)
    }

    pub fn get_bucket(&self, object: ObjectId) -> BucketId {
        get_bucket(object, self.bucket_count())
    }

    /// Returns all replicas in the bucket's rank order, with those in `last` moved to the end.
    pub fn rank_replicas(
        &self,
        bucket: BucketId,
        last: ReplicaSet,
    ) -> impl Iterator<Item = ReplicaId> + Clone + '_ {
        let replica_count = self.quorums.replica_count;
        let ranking =
            self.rankings[bucket.index() * replica_count..][..replica_count].iter().copied();
        let preferred = ranking.clone().filter(move |&replica| !last.contains(replica));
        preferred.chain(ranking.filter(move |&replica| last.contains(replica)))
    }

    /// Returns the replicas that keep the bucket on disk while `demoted` are demoted.
    pub fn get_maintainers(&self, bucket: BucketId, demoted: ReplicaSet) -> ReplicaSet {
        if bucket == BucketId::SHARED || self.execution == ExecutionMode::Full {
            return self.quorums.all();
        }
        self.select_highest_ranked(bucket, demoted)
    }

    /// Returns the replicas that store outdated copies of the bucket, whoever is demoted.
    #[inline]
    pub fn get_standbys(&self, bucket: BucketId) -> ReplicaSet {
        self.standbys[bucket.index()]
    }

    /// Iterates over the buckets of which `replica` is a standby.
    pub fn iter_standby_buckets(&self, replica: ReplicaId) -> impl Iterator<Item = BucketId> + '_ {
        self.iter_buckets().filter(move |&bucket| self.get_standbys(bucket).contains(replica))
    }

    pub fn prefetch_maintainers(&self, object: ObjectId) {
        let index = self.get_bucket(object).index();
        prefetch(&self.preferred[index]);
        prefetch(&self.standbys[index]);
    }

    /// Returns the first f + 1 of [`Self::rank_replicas`].
    #[inline]
    pub fn select_highest_ranked(&self, bucket: BucketId, last: ReplicaSet) -> ReplicaSet {
        let preferred = self.preferred[bucket.index()];
        if preferred.intersection(last).is_empty() {
            return preferred;
        }
        self.rank_replicas(bucket, last).take(self.quorums.weak()).collect()
    }
}

/// Returns the owner of `bucket` among the `workers` of `replica`, by rendezvous hashing weighted by
/// thread count. Adding, draining or removing a worker moves only the buckets that it gains or loses.
///
/// The hash includes `replica`, so that workers with equal identifiers do not have all copies of a bucket.
pub fn find_bucket_owner(
    replica: ReplicaId,
    bucket: BucketId,
    workers: &[WorkerInfo],
) -> Option<WorkerId> {
    let compute_score = |worker: &WorkerInfo| {
        let [a, b, c, d, ..] = Digest::of_value("selex owner", &(replica, bucket, worker.id)).0;
        let uniform = (f64::from(u32::from_le_bytes([a, b, c, d])) + 0.5) / 2f64.powi(32);
        -f64::from(worker.thread_count) / uniform.ln()
    };
    let scores = workers.iter().map(|info| (!info.is_draining, compute_score(info), info.id));
    let best = scores.max_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    best.map(|(.., worker)| worker)
}

/// The owners of buckets among one replica's workers, each computed at its first use.
#[derive(Clone, Debug)]
pub struct OwnerTable {
    replica: ReplicaId,
    workers: Vec<WorkerInfo>,
    owners: Vec<OnceCell<Option<WorkerId>>>,
}

impl OwnerTable {
    /// Creates one table without workers for each replica.
    pub fn create_tables(quorums: Quorums, bucket_count: u16) -> Vec<Self> {
        let owners = vec![OnceCell::new(); bucket_count.into()];
        let create_table = |replica| Self { replica, workers: Vec::new(), owners: owners.clone() };
        quorums.all().iter().map(create_table).collect()
    }

    /// Replaces the workers, which costs little if they are the same.
    pub fn set_workers(&mut self, workers: &[WorkerInfo]) {
        if self.workers != workers {
            self.workers = workers.to_vec();
            self.owners.fill(OnceCell::new());
        }
    }

    /// Returns the result of [`find_bucket_owner`].
    pub fn get_owner(&self, bucket: BucketId) -> Option<WorkerId> {
        *self.owners[bucket.index()]
            .get_or_init(|| find_bucket_owner(self.replica, bucket, &self.workers))
    }
}
