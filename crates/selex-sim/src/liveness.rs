//! What a cluster must reach in bounded simulated time.

use std::time::Duration;

use selex_types::{
    DiskSpace, ObjectVersion, ReplicaId, ReplicaSet, ReplicaStatus, Sequence, Timestamp,
    find_bucket_owner,
};

use crate::{Cluster, Load, RequestHandle, Submission};

pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(30);
/// Replicas keep the blocks of a few stable checkpoints for peers that are catching up.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(12);
/// Repeated demotions have a long backoff.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns a load that every simulated cluster can execute.
pub(crate) fn create_light_load() -> Load {
    Load { cost_us: 1000..=3000, zipf_exponent: 0.0, ..Load::new(80) }
}

fn check_condition(condition: bool, describe: impl FnOnce() -> String) -> Result<(), String> {
    if condition { Ok(()) } else { Err(describe()) }
}

impl Cluster {
    #[track_caller]
    pub fn wait_until_ready(&mut self, replicas: ReplicaSet) -> Duration {
        self.run_until(LIVENESS_TIMEOUT, |cluster| {
            cluster.check_statuses(replicas, "is not ready", |status| {
                status.is_ready && status.is_voting
            })
        })
    }

    #[track_caller]
    pub fn wait_for_answer(&mut self, handle: RequestHandle) -> &Submission {
        self.run_until(LIVENESS_TIMEOUT, |cluster| cluster.check_answer(handle));
        self.get_submission(handle)
    }

    #[track_caller]
    pub fn wait_for_all_answers(&mut self) -> Duration {
        self.run_until(LIVENESS_TIMEOUT, |cluster| {
            cluster.clients.pending.first().map_or(Ok(()), |&handle| cluster.check_answer(handle))
        })
    }

    /// Runs until a checkpoint that covers every block so far is stable on some replica.
    #[track_caller]
    pub fn wait_for_checkpoint(&mut self) -> Duration {
        let height = self.agreement.get_height();
        self.run_until(LIVENESS_TIMEOUT, |cluster| {
            let stable_height = cluster.get_stable_snapshot().position().height;
            check_condition(stable_height > height, || {
                format!("no checkpoint after {height} is stable")
            })
        })
    }

    /// Offers a light load until the cluster keeps up for a second.
    #[track_caller]
    pub fn wait_until_throughput_recovers(&mut self) -> Duration {
        let load = create_light_load();
        self.run_until(LIVENESS_TIMEOUT, |cluster| {
            let first = cluster.get_submissions().len();
            let report = cluster.run_load(&load, Duration::from_secs(1));
            let sent = &cluster.get_submissions()[first..];
            let accepted_count = sent.iter().filter_map(Submission::get_latency).count();
            check_condition(4 * accepted_count >= 3 * sent.len(), || {
                format!("{accepted_count} of {} requests were accepted: {report}", sent.len())
            })
        })
    }

    #[track_caller]
    pub fn wait_until_repaired(&mut self) -> Duration {
        self.run_until(LIVENESS_TIMEOUT, Self::check_repair)
    }

    #[track_caller]
    pub fn wait_until_demoted(&mut self, expected: ReplicaSet) -> Duration {
        self.run_until(RESTORATION_TIMEOUT, |cluster| {
            let actual = cluster.get_demoted();
            check_condition(actual == expected, || {
                format!("{actual:?} are demoted; expected {expected:?}")
            })
        })
    }

    /// Runs an idle, correct cluster until it is repaired, no replica is demoted, and each replica
    /// stores only the current versions of the objects that it maintains, and outdated copies.
    #[track_caller]
    pub fn wait_until_settled(&mut self) {
        self.wait_for_all_answers();
        // Reports of a fault that has just ended can demote a replica until this checkpoint.
        let elapsed = self.wait_until_repaired()
            + self.wait_for_checkpoint()
            + self.wait_until_demoted(ReplicaSet::EMPTY);
        assert!(elapsed <= RESTORATION_TIMEOUT, "restoration took {elapsed:?}");
        self.wait_until_repaired();
        self.run_until(LIVENESS_TIMEOUT, |cluster| {
            cluster.check_statuses(cluster.get_replicas(), "retains requests", |status| {
                status.stored_request_count
                    + status.uncertified_request_count
                    + status.pooled_request_count
                    == 0
            })?;
            cluster.check_statuses(
                cluster.get_replicas(),
                "has a gap in its history",
                |status| status.history.first_sequence == Sequence(1),
            )?;
            cluster.get_replicas().iter().try_for_each(|replica| cluster.check_disk_usage(replica))
        });
    }

    /// Stops counting lost data as a fault once the replicas' own statuses show that a checkpoint
    /// after the loss is complete on all of them, except the Byzantine ones.
    pub(crate) fn check_repair(&mut self) -> Result<(), String> {
        let nodes = self.members.iter().map(|&node| &self.nodes[node]);
        let correct: ReplicaSet =
            nodes.clone().filter(|node| !node.is_byzantine).map(|node| node.replica).collect();
        let losses = nodes.clone().flat_map(|node| {
            [node.lost_data_at, node.destroyed_at, node.scrubbed_at.values().max().copied()]
        });
        let last_loss = losses.max().flatten();
        // Block times may be ahead of the simulation's clock.
        let skew = Duration::from_millis(self.options.max_clock_skew_ms);
        let minimum_time = last_loss.map_or(Timestamp(0), |time| time + skew);
        // A replica that stays stopped as one of the f cannot find its damage.
        let mut versions = nodes
            .filter(|node| !node.is_byzantine || node.process.is_some())
            .flat_map(|node| node.disks.stores.values())
            .flat_map(|store| store.versions.values());
        check_condition(!versions.any(|stored| stored.is_held && stored.damage.is_some()), || {
            "damage is undetected".into()
        })?;
        let demoted = self.get_demoted();
        self.check_statuses(correct, "reports an unfinished repair", |status| {
            status.is_ready
                && status.stable_time > minimum_time
                && status.incomplete_bucket_count == 0
                && status.repairing.intersection(correct).is_empty()
                && status.demoted.iter().map(|(replica, _)| *replica).collect::<ReplicaSet>()
                    == demoted
        })?;
        for replica in correct.iter() {
            let node = self.get_node_mut(replica);
            (node.has_lost_disk, node.lost_data_at) = (false, None);
        }
        self.check_durability();
        Ok(())
    }

    fn check_answer(&self, handle: RequestHandle) -> Result<(), String> {
        let Submission { request, result, replies, refusals, .. } = self.get_submission(handle);
        check_condition(result.is_some(), || {
            let (id, refusal) = (request.body.id, refusals.last());
            format!("{id:?} has no answer; replies: {replies:?}; last refusal: {refusal:?}")
        })
    }

    fn check_statuses(
        &self,
        replicas: ReplicaSet,
        failure_text: &str,
        is_expected: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<(), String> {
        replicas.iter().try_for_each(|replica| {
            let status = self.get_node(replica).get_status();
            check_condition(status.as_ref().is_some_and(&is_expected), || {
                format!("replica {replica} {failure_text}")
            })
        })
    }

    fn check_disk_usage(&self, replica: ReplicaId) -> Result<(), String> {
        let (disks, snapshot) = (&self.get_node(replica).disks, self.get_stable_snapshot());
        let oldest_block = disks.block_heights.first();
        let oldest_time = oldest_block
            .map_or(self.now(), |height| self.agreement.chain[height.0 as usize - 1].time);
        check_condition(self.now() < oldest_time + MAX_BLOCK_AGE, || {
            format!("replica {replica} retains block {oldest_block:?}")
        })?;
        let mut actual: Vec<_> =
            disks.stores.values().flat_map(|store| store.versions.keys().copied()).collect();
        let maintained = snapshot
            .iter_objects()
            .filter(|entry| self.get_maintainers(entry.object).contains(replica));
        for key in maintained.map(|entry| entry.key()) {
            let index = actual.iter().position(|stored| *stored == key);
            actual.swap_remove(index.ok_or_else(|| format!("replica {replica} lacks {key:?}"))?);
        }
        // A standby may have one version of each object, on its owner, unless that disk is full.
        let workers: Vec<_> = disks.stores.values().map(|store| store.info.clone()).collect();
        for bucket in self.placement.iter_standby_buckets(replica) {
            let store = &disks.stores
                [&find_bucket_owner(replica, bucket, &workers).expect("a replica has a worker")];
            for entry in snapshot.iter_bucket(bucket).filter(|_| store.space != DiskSpace::Critical)
            {
                let is_copy = |key: &ObjectVersion| {
                    key.object == entry.object && store.versions.contains_key(key)
                };
                if let Some(index) = actual.iter().position(is_copy) {
                    actual.swap_remove(index);
                }
            }
        }
        check_condition(actual.is_empty(), || format!("replica {replica} retains {actual:?}"))
    }
}
