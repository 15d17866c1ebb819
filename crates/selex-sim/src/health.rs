//! Checks the promise of health: while status shows a replica as healthy, others may lose their disks.

use std::time::Duration;

use selex_client::{ClusterStatus, QueryError};
use selex_protocol::coordinator::HistoryRetention;
use selex_types::{
    Height, HistorySummary, ObjectVersion, RecoveryStatus, ReplicaSet, Sequence, Timestamp,
};

use crate::Cluster;
use crate::faults::LOSS_DETECTION_TIME;
use crate::liveness::LIVENESS_TIMEOUT;
use crate::node::{Node, NodeId};

/// When a coordinator started, or last learned that a worker had joined or left.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    time: Timestamp,
    /// The last block that was final then.
    height: Height,
    /// The last complete height that has been checked since.
    checked_height: Option<Height>,
}

impl Node {
    /// A replica whose disks lag skips the versions that a later checkpoint replaces.
    fn holds_version_or_later(&self, key: ObjectVersion) -> bool {
        let keys = key..=ObjectVersion { version: Sequence(u64::MAX), ..key };
        let stores = self.disks.stores.values();
        stores.flat_map(|store| store.versions.range(keys.clone())).any(|(_, copy)| copy.is_synced)
    }
}

impl Cluster {
    /// Returns what `selex status` would show. Agreement's votes count as arriving.
    pub fn get_cluster_status(&self) -> ClusterStatus {
        let query_status = |replica| {
            let node = self.get_node(replica);
            let status = node.get_active_process().and(node.get_status());
            let mut status =
                status.ok_or(QueryError::Timeout { replica, timeout: Duration::ZERO })?;
            status.progress.voters = self.get_replicas();
            Ok(status)
        };
        ClusterStatus::compare_reports(self.get_replicas().iter().map(query_status).collect())
    }

    /// Runs until status first shows every replica as healthy that is not Byzantine.
    #[track_caller]
    pub fn wait_until_healthy(&mut self) -> Duration {
        self.run_until(LIVENESS_TIMEOUT, Self::check_health)
    }

    /// Stops counting a lost disk as a fault once status shows its replica as healthy or rebalancing, whatever it shows
    /// of the others. Like an operator, it does not use the times of the losses. Succeeds if only
    /// Byzantine replicas are shown as faulty.
    pub fn check_health(&mut self) -> Result<(), String> {
        let mut reports = self.get_cluster_status().replicas;
        reports.retain(|report| !self.get_node(report.replica).is_byzantine);
        for report in &reports {
            if !report.state.is_faulty() || report.unrecovered_bucket_count == Some(0) {
                self.get_node_mut(report.replica).has_lost_disk = false;
            }
        }
        reports.retain(|report| report.state.is_faulty());
        self.check_durability();
        reports.first().map_or(Ok(()), |report| {
            Err(format!("replica {} is {}", report.replica, report.describe_state()))
        })
    }

    pub(crate) fn create_start(&self) -> Start {
        Start { time: self.now(), height: self.agreement.get_height(), checked_height: None }
    }

    /// Checks that a node that reports `recovery` as complete has the objects, the history and the
    /// certificates of a stable checkpoint from after its start.
    pub(crate) fn check_recovery(&mut self, node: NodeId, recovery: RecoveryStatus) {
        let Some(height) = recovery.complete_height.filter(|_| recovery.is_complete()) else {
            return;
        };
        let start = &mut self.get_process(node).start;
        if start.checked_height.replace(height) == Some(height) {
            return;
        }
        let (start, saved_height) = (*start, self.nodes[node].disks.get_stable_height());
        assert!(
            start.height < height && height <= saved_height,
            "node {node} reports health at height {height}; it started at {} and has saved {saved_height}",
            start.height,
        );
        self.check_recovered_objects(node, height, start);
        self.check_recovered_history(node, height);
        self.check_recovered_certificates(node);
    }

    fn check_recovered_objects(&mut self, id: NodeId, height: Height, start: Start) {
        let (node, block) = (&self.nodes[id], &self.agreement.chain[height.0 as usize - 1]);
        let is_unnoticed = |time| start.time <= time && block.time <= time + LOSS_DETECTION_TIME;
        if node.scrubbed_at.values().copied().chain(node.destroyed_at).any(is_unnoticed) {
            return;
        }
        // A version that a later stable checkpoint replaces is not fetched. Its successor has f + 1 holders.
        let saved =
            &node.disks.checkpoint.as_ref().expect("the node has saved a checkpoint").snapshot;
        let mut entries = self.oracle.get_entries(height);
        entries.retain(|entry| saved.find_object(entry.object) == Some(*entry));
        for entry in entries {
            let bucket = self.placement.get_bucket(entry.object);
            assert!(
                !self.placement.get_maintainers(bucket, ReplicaSet::EMPTY).contains(node.replica)
                    || self.oracle.is_lost(entry.object)
                    || node.holds_version_or_later(entry.key()),
                "node {id} reports health without {entry:?} of checkpoint {height}",
            );
        }
    }

    fn check_recovered_certificates(&self, id: NodeId) {
        let disks = &self.nodes[id].disks;
        let checkpoint = disks.checkpoint.as_ref().expect("the node has saved a checkpoint");
        let epochs = 1..=checkpoint.snapshot.control().membership.epoch;
        for &expected in self.oracle.stable_epochs.iter().filter(|&epoch| epochs.contains(epoch)) {
            let is_stored = disks.history.open().entries.iter().any(|entry| {
                matches!(entry.summary, HistorySummary::EpochCheckpoint { epoch, .. } if epoch == expected)
            });
            assert!(
                is_stored,
                "node {id} reports health without a certificate of epoch {expected}"
            );
        }
    }

    fn check_recovered_history(&self, id: NodeId, height: Height) {
        let node = &self.nodes[id];
        let status = node.get_status().expect("the node is running");
        let HistoryRetention { max_age, max_bytes } = self.options.history_retention;
        let may_have_expired =
            max_bytes.is_some() || self.now().duration_since(self.started_at) > max_age / 2;
        let mut next = if may_have_expired { status.history.first_sequence } else { Sequence(1) };
        let stored = node.disks.history.open().entries.into_iter().map(|entry| entry.summary);
        let damaged = node.disks.history.damaged_items.iter().copied();
        let undetected = damaged.filter(|_| status.counters.damaged_history_count == 0);
        let mut ranges: Vec<_> = (stored.chain(undetected))
            .filter_map(|summary| match summary {
                HistorySummary::Chunk(range) => Some((range.base.sequence, range.end.sequence)),
                _ => None,
            })
            .collect();
        ranges.sort_unstable();
        for (base, end) in ranges {
            if base < next {
                next = next.max(end.next());
            }
        }
        assert!(
            next > self.oracle.get_sequence(height),
            "node {id} reports health without record {next}"
        );
    }
}
