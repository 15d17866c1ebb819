//! Questions that one replica answers by itself.

use selex_types::{BucketSet, Query, QueryResponse, RecoveryStatus, ReplicaStatus, WorkerId};

use super::monitor::list_unrecovered_replicas;
use super::{DrainCause, Requester, TrackingHalf};

impl TrackingHalf {
    /// Answers an authorized query. `None` means that a component sends the response later.
    pub(super) fn answer_query(
        &mut self,
        requester: Requester,
        query: Query,
    ) -> Option<QueryResponse> {
        Some(match query {
            Query::Status => QueryResponse::Status(Box::new(self.get_status())),
            Query::Membership => QueryResponse::Membership(self.context.config.membership.clone()),
            Query::Changes { .. } => unreachable!("it arrives as a ChangeQuery"),
            Query::KeyAccess { .. } => unreachable!("the ordering half answers it"),
            Query::Sync(request) => QueryResponse::Sync(self.replicator.serve_sync(
                &self.context,
                self.checkpointer.get_stable(),
                None,
                request,
            )),
            Query::LeaseObjects(height) => self.replicator.retention.lease_objects(
                height,
                requester.connection,
                self.context.now,
            ),
            Query::ReleaseObjects(height) => {
                self.replicator.retention.release_objects(height, requester.connection);
                QueryResponse::LeaseObjects { is_granted: false }
            }
            Query::SearchVersion(key) => QueryResponse::SearchVersion {
                is_lost: self.loss_detector.search_version(
                    &self.context,
                    self.tracker.get_log(),
                    key,
                ),
            },
            Query::Clock => QueryResponse::Clock(self.context.block_clock),
            Query::Scrub => QueryResponse::ScrubStarted {
                request_number: self.scrubs.request_scrub(
                    &self.context,
                    &mut self.outbox,
                    self.history.list_entries(),
                ),
            },
            Query::Drain { worker, is_draining } => {
                match worker {
                    Some(worker) => self.set_worker_draining(worker, is_draining),
                    None => self.set_draining(DrainCause::Command, is_draining),
                }
                QueryResponse::Status(Box::new(self.get_status()))
            }
            Query::ReserveStop { command_id, is_reserved } => {
                self.set_draining(DrainCause::Reservation(command_id), is_reserved);
                QueryResponse::Status(Box::new(self.get_status()))
            }
            Query::Workers => QueryResponse::Workers(self.context.workers.list_infos()),
            Query::History { first } => {
                self.history.serve_records(&mut self.outbox, requester, first)?
            }
            Query::HistoryCheckpoint { after } => {
                self.history.serve_checkpoint(&mut self.outbox, requester, after)?
            }
            Query::Proof { .. } => unreachable!("it arrives as a ProofQuery"),
            Query::AcknowledgeArchive(range) => {
                self.history.acknowledge_archive(range);
                self.history.confirm_archived_sequence(requester)?
            }
        })
    }

    /// Returns what only the operator's metrics may show.
    pub fn get_traffic_report(&self) -> super::TrafficReport {
        self.traffic.create_report(&self.context)
    }

    pub(super) fn update_monitors(&mut self) {
        self.progress
            .set_ordering_delay(self.ordering.ordering_delay.max(self.context.quorum_delay));
        self.progress.handle_tick(
            &self.context,
            &self.outbox,
            self.tracker.get_log(),
            self.ordering.timely_request_count,
            self.ordering.is_saturated,
        );
        self.traffic.handle_tick(&self.context, self.tracker.get_log());
        if self.holders.is_update_due(self.context.now) {
            let absent = self.list_absent_buckets();
            let Self { context, outbox, tracker, holders, .. } = self;
            context.blocked = holders.update_blocked(context, outbox, tracker.get_log(), absent);
        }
        if self.recovery.get_affected_buckets().is_none_or(|buckets| !buckets.is_empty())
            && self.get_recovery_status().is_complete()
        {
            self.recovery.finish_recovery();
        }
    }

    pub(super) fn get_recovery_status(&self) -> RecoveryStatus {
        let start_height = self.recovery.get_start_height();
        let complete = self.replicator.find_complete_position().filter(|position| {
            self.replicator.is_redundancy_confirmed(start_height)
                && self.is_complete_except_buckets()
                && position.sequence <= self.history.get_synced_sequence()
        });
        RecoveryStatus { start_height, complete_height: complete.map(|position| position.height) }
    }

    fn is_complete_except_buckets(&self) -> bool {
        self.context.workers.list_unreachable().is_empty()
            && self.history.is_complete()
            && self.replicator.datasets.is_complete(&self.context, &self.history)
    }

    pub(super) fn list_unrecovered_buckets(&self) -> Option<BucketSet> {
        let (affected, start) =
            (self.recovery.get_affected_buckets()?, self.recovery.get_start_height());
        Some(self.replicator.list_unrecovered_buckets(&self.context, affected, start))
    }

    fn list_absent_buckets(&self) -> BucketSet {
        self.replicator.list_absent_buckets(&self.context, self.recovery.get_affected_buckets())
    }

    fn list_draining_workers(&self) -> Vec<(WorkerId, u32)> {
        let draining = self.context.workers.iter_infos().filter(|info| info.is_draining);
        let count_remaining = |id| {
            self.replicator.list_buckets_of_worker(id).count_members()
                + self.replicator.datasets.count_incomplete_versions(&self.context, &self.history)
        };
        draining.map(|info| (info.id, count_remaining(info.id) as u32)).collect()
    }

    /// Returns this replica's report on itself.
    pub fn get_status(&self) -> ReplicaStatus {
        let (applied, stable) = (self.context.state.position, self.context.state.base.position());
        let demoted = self.context.quorums.all().iter().filter_map(|replica| {
            Some((replica, self.context.state.control.replicas[replica.index()].demotion?))
        });
        let scrub = self.scrubs.get_status(&self.context);
        let recovery = self.get_recovery_status();
        let unrecovered = list_unrecovered_replicas(&self.context, recovery);
        let rules = &self.context.state.control.rules;
        ReplicaStatus {
            replica: self.context.config.replica,
            started_at: self.context.started_at.block,
            epoch: self.context.config.membership.epoch,
            logic_version: rules.logic_version,
            max_logic_version: self.context.find_common_logic_version(),
            versions: self.context.get_version_status(),
            has_unresolved_earlier_calls: rules.has_unresolved_earlier_calls(),
            are_numbers_unambiguous: self.ordering.are_numbers_unambiguous,
            datasets: rules.datasets.entries.clone(),
            dataset_progress: (rules.datasets.iter_versions())
                .map(|version| self.replicator.datasets.get_progress(&self.context, version))
                .collect(),
            dataset_statements: self.replicator.datasets.sign_statements(&self.context),
            archivers: rules.archivers.entries.clone(),
            is_voting: self.context.is_voting,
            is_ready: self.context.is_ready(),
            progress: self.progress.get_progress(
                &self.context,
                self.tracker.get_log(),
                &self.tracker.list_interrupted_requests(),
                &scrub,
            ),
            applied_height: applied.height,
            applied_sequence: applied.sequence,
            stable_height: stable.height,
            stable_sequence: stable.sequence,
            stable_root: self.context.state.base.root(),
            stable_time: stable.time,
            certified_sequence: self.checkpointer.get_certified_sequence(),
            scrub,
            lost_object_count: self.loss_detector.get_lost_versions().count_objects() as u64,
            lost_objects: self.loss_detector.get_lost_versions().list_objects(),
            lost_counts_by_bucket: self
                .loss_detector
                .get_lost_versions()
                .get_counts_by_bucket()
                .clone(),
            interrupted_requests: self.tracker.list_interrupted_requests(),
            unanswered_requests: self.tracker.list_unanswered_requests(),
            checkpoint_backlog_percent: (100.0 * self.context.checkpoint_backlog) as u32,
            demoted: demoted.collect(),
            wrong_results: rules.get_demotions().to_vec(),
            suspected: self.context.suspicion.suspected,
            incomplete_bucket_count: self.replicator.count_incomplete_buckets(self.context.now)
                as u32,
            absent_buckets: self.list_absent_buckets(),
            recovery,
            unrecovered_buckets: self
                .list_unrecovered_buckets()
                .filter(|_| self.is_complete_except_buckets()),
            is_draining: self.context.is_draining,
            draining_workers: self.list_draining_workers(),
            repairing: self.vote_reviewer.get_repairing().union(unrecovered),
            overdue_writers: self.claims.list_overdue_writers(&self.context),
            stored_request_count: self.tracker.get_log().len() as u64,
            uncertified_request_count: self.tracker.get_log().uncertified_count,
            pooled_request_count: self.ordering.pooled_request_count,
            worker_count: self.context.workers.len() as u16,
            has_full_disk: self.replicator.has_full_disk(),
            unreachable_workers: self.context.workers.list_unreachable(),
            history: self.history.get_status(),
            counters: self.outbox.counters,
            stages: self.outbox.stages.clone(),
            peer_errors: self.outbox.list_peer_errors(),
            worker_counters: self.context.workers.sum_counters(),
            activities: self.context.workers.activities.clone(),
        }
    }
}
