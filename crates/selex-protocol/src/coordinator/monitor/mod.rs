//! Observes the other components, to tell whether requests are being served.

mod claims;
mod continuity;
mod holders;
mod late_replies;
mod recovery;
mod stranded;
mod traffic;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

pub(super) use claims::ClaimMonitor;
pub(super) use holders::{Blocked, HolderMonitor};
use late_replies::LateReplies;
pub(super) use recovery::{RecoveryMonitor, list_unrecovered_replicas};
use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL, REFRESH_INTERVAL, STALL_TIMEOUT};
use selex_types::{
    DemotionEvent, DurationHistogram, Height, LocalTime, MAX_BLOCK_TIME_LAG, Outage, Progress,
    ReplicaId, ReplicaSet, ScrubStatus, Sequence, Stage, Timestamp,
};
pub(super) use traffic::TrafficMonitor;
pub use traffic::TrafficReport;

use super::tracker::StoredRequest;
use super::{Context, Outbox, RequestLog};

/// A request waits for the blocks in progress and then for its own, and those delays vary.
const OUTAGE_ORDERING_DELAY_COUNT: u32 = 3;
/// A mean wait in the pool beyond this is overload, even if nothing is refused.
const OVERLOAD_WAIT: Duration = Duration::from_millis(250);
/// The status reports the overload and the rates of this much recent time.
const STATUS_PERIOD: Duration = Duration::from_secs(5);
/// The status lists at most this many lost objects, and as many interrupted requests.
pub(super) const MAX_LISTED_COUNT: usize = 16;

/// Returns the time without progress that a cluster with `ordering_delay` does not explain.
pub(super) fn compute_stall_threshold(ordering_delay: Duration) -> Duration {
    GRACE_PERIOD.max(ordering_delay * OUTAGE_ORDERING_DELAY_COUNT)
}

/// Iterates over the uncertified requests with a normal priority, oldest first.
fn iter_unfinished_calls(log: &RequestLog) -> impl Iterator<Item = &StoredRequest> {
    log.iter_open().filter(|stored| {
        !stored.tally.is_certified() && !stored.request.request.body.has_low_priority()
    })
}

pub(super) struct ProgressMonitor {
    ordering_delay: Duration,
    /// It changes only with a new block, so a rise of `ordering_delay` alone ends no outage.
    stall_threshold: Duration,
    /// For each peer, until when its last ready heartbeat counts.
    working_until: Vec<LocalTime>,
    /// The first and the last time at which requests waited since one finished.
    stall: Option<Range<LocalTime>>,
    /// The first of [`iter_unfinished_calls`], and since when it has been the first.
    first_call: Option<(Sequence, LocalTime)>,
    /// The last applied block, and the block clock when it was first seen.
    last_block: (Height, Timestamp),
    /// When the checkpoint backlog was last below its limit.
    admission_open_at: LocalTime,
    overloaded_until: LocalTime,
    next_sample_at: LocalTime,
    finished_count: u64,
    refused_count: u64,
    pool_waits: DurationHistogram,
    client_waits: DurationHistogram,
    late_replies: LateReplies,
    demotion_events: VecDeque<DemotionEvent>,
    /// This replica's epoch when it last logged an unconfirmed one.
    logged_epoch: Option<u64>,
}

impl ProgressMonitor {
    pub fn new(context: &Context) -> Self {
        Self {
            ordering_delay: Duration::ZERO,
            stall_threshold: GRACE_PERIOD,
            working_until: vec![context.now; context.quorums.replica_count],
            stall: None,
            first_call: None,
            last_block: (context.state.position.height, context.state.position.time),
            admission_open_at: context.now,
            overloaded_until: context.now,
            next_sample_at: context.now,
            finished_count: 0,
            refused_count: 0,
            pool_waits: DurationHistogram::default(),
            client_waits: DurationHistogram::default(),
            late_replies: LateReplies::default(),
            demotion_events: VecDeque::new(),
            logged_epoch: None,
        }
    }

    pub fn set_ordering_delay(&mut self, ordering_delay: Duration) {
        self.ordering_delay = ordering_delay;
    }

    /// Records that `peer` has caught up and has a worker.
    pub fn record_ready_peer(&mut self, context: &Context, peer: ReplicaId) {
        self.working_until[peer.index()] = context.now + GRACE_PERIOD;
    }

    /// Records the difference between the demoted set and `previous`.
    pub fn record_demotion_changes(&mut self, context: &Context, previous: ReplicaSet) {
        let control = &context.state.control;
        let demoted = control.get_demoted();
        for replica in
            previous.difference(demoted).iter().chain(demoted.difference(previous).iter())
        {
            let state = &control.replicas[replica.index()];
            if self.demotion_events.len() == DemotionEvent::MAX_COUNT {
                self.demotion_events.pop_front();
            }
            let (time, fault) = (state.changed_at, state.demotion);
            self.demotion_events.push_back(DemotionEvent { time, replica, fault });
        }
    }

    pub fn handle_tick(
        &mut self,
        context: &Context,
        outbox: &Outbox,
        log: &RequestLog,
        pooled_count: u64,
        is_saturated: bool,
    ) {
        if context.now < self.next_sample_at {
            return;
        }
        self.next_sample_at = context.now + POLL_INTERVAL;
        if context.state.position.height != self.last_block.0 {
            self.last_block = (context.state.position.height, context.block_clock);
            self.stall_threshold = compute_stall_threshold(self.ordering_delay);
        }
        let own_epoch = context.config.membership.epoch;
        if let Some(epoch) = self.find_unconfirmed_epoch(context)
            && self.logged_epoch.replace(own_epoch) != Some(own_epoch)
        {
            tracing::warn!("{}", Progress::describe_unconfirmed_epoch(epoch));
        }
        let (counters, pool_waits) = (&outbox.counters, outbox.stages.get_histogram(Stage::Pool));
        // This includes the requests that the order alone decides.
        let finished_count = counters.ordered_request_count - log.uncertified_count;
        // No request may be waiting between an expired attempt and the client's retry.
        self.stall.take_if(|stall| {
            finished_count > self.finished_count || context.now > stall.end + REFRESH_INTERVAL
        });
        if pooled_count + log.uncertified_count > context.blocked.count_requests() {
            self.stall.get_or_insert(context.now..context.now).end = context.now;
        }
        let first = iter_unfinished_calls(log).next().map(|stored| stored.sequence);
        if self.first_call.map(|(sequence, _)| sequence) != first {
            self.first_call = first.map(|sequence| (sequence, context.now));
        }
        let is_admission_closed = context.checkpoint_backlog >= 1.0;
        if !is_admission_closed {
            self.admission_open_at = context.now;
        }
        let is_waiting_long = pool_waits.compute_mean_since(&self.pool_waits) > Some(OVERLOAD_WAIT);
        let is_refusing = (is_saturated || is_admission_closed)
            && counters.refused_request_count > self.refused_count;
        // Refused clients queue their excess, so that pool waits and refusals end while the overload
        // lasts. Their waits are unverified, and can therefore extend an overload but not start one.
        let client_waits = outbox.stages.get_histogram(Stage::Client);
        let is_queued_in_clients = context.now < self.overloaded_until
            && client_waits.compute_mean_since(&self.client_waits) > Some(OVERLOAD_WAIT);
        if context.is_ready() && (is_waiting_long || is_refusing || is_queued_in_clients) {
            self.overloaded_until = context.now + STATUS_PERIOD;
        }
        self.late_replies.add_sample(context.now, counters);
        self.finished_count = finished_count;
        self.refused_count = counters.refused_request_count;
        self.pool_waits = *pool_waits;
        self.client_waits = *client_waits;
    }

    /// Leaves [`Progress::voters`] and [`Progress::clock_difference_s`] to the driver, which has
    /// agreement and the system clock.
    pub fn get_progress(
        &self,
        context: &Context,
        log: &RequestLog,
        interrupted: &[Sequence],
        scrub: &ScrubStatus,
    ) -> Progress {
        let get_age_ms = |time| context.block_clock.duration_since(time).as_millis() as u64;
        let oldest = log.iter_open().find(|stored| !stored.tally.is_certified());
        let checkpoint = context.state.base.position();
        // A request that no client sent to this process is one that it executes again after a start. It
        // is old even if that goes well, so it counts only once it has held the replay up, or if
        // it has ended an earlier process.
        let oldest_call = iter_unfinished_calls(log).find(|stored| {
            stored.request.received_at.is_some() || interrupted.contains(&stored.sequence)
        });
        let is_replay_blocked =
            self.first_call.is_some_and(|(_, time)| context.now > time + STALL_TIMEOUT);
        let late_reply_percent = self.late_replies.compute_percent();
        Progress {
            outage: self.find_outage(context),
            unconfirmed_epoch: self.find_unconfirmed_epoch(context),
            is_overloaded: context.now < self.overloaded_until || late_reply_percent > 0,
            late_reply_percent,
            has_overdue_request: is_replay_blocked
                || oldest_call
                    .is_some_and(|stored| context.block_clock > stored.block_time + STALL_TIMEOUT),
            max_fault_count: context.quorums.max_faults() as u8,
            voters: ReplicaSet::EMPTY,
            oldest_request_age_ms: oldest.map_or(0, |stored| get_age_ms(stored.block_time)),
            checkpoint_age_ms: (checkpoint.height.0 > 0).then(|| get_age_ms(checkpoint.time)),
            verification_age_s: scrub.verified_at.map(|time| get_age_ms(time) / 1000),
            clock_difference_s: 0,
            expected_worker_count: context.config.expected_workers.len() as u16,
            demotion_events: self.demotion_events.iter().copied().collect(),
        }
    }

    fn find_unconfirmed_epoch(&self, context: &Context) -> Option<u64> {
        // Just after a start, the other announcements may still arrive.
        let is_stalled = context.now > context.started_at.local + GRACE_PERIOD
            && self.find_outage(context) == Some(Outage::NotOrdering);
        context
            .peers
            .find_newest_epoch()
            .filter(|&epoch| is_stalled && epoch > context.config.membership.epoch)
    }

    fn find_outage(&self, context: &Context) -> Option<Outage> {
        let working_count = self.working_until.iter().filter(|&&until| context.now < until).count()
            + usize::from(context.is_ready() && context.workers.has_owners());
        let block_time = context.state.position.time;
        // A faulty leader can backdate its blocks, so recent ones count as progress for that much longer.
        let ordered_at = self.last_block.1.clamp(block_time, block_time + MAX_BLOCK_TIME_LAG);
        // A call waits for at least two blocks. So a longer gap is an outage, whatever explains it.
        let latest = self.last_block.1.max(block_time) + STALL_TIMEOUT / 2;
        if context.block_clock > (ordered_at + self.stall_threshold).min(latest) {
            Some(Outage::NotOrdering)
        } else if working_count < context.quorums.strong() {
            Some(Outage::TooFewWorkers)
        } else if context.now > self.admission_open_at + GRACE_PERIOD {
            Some(Outage::CheckpointBacklog)
        } else if self
            .stall
            .as_ref()
            .is_some_and(|stall| stall.end > stall.start + self.stall_threshold)
        {
            Some(Outage::NotFinishing)
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn newer_epoch_of_one_peer_is_reported_only_while_no_block_arrives() {
        let mut context = create_context(1);
        let monitor = ProgressMonitor::new(&context);
        let membership = selex_types::Membership { epoch: 4, ..context.config.membership.clone() };
        assert!(!context.peers.record_membership(ReplicaId(1), &membership));
        assert_eq!(monitor.find_unconfirmed_epoch(&context), None);
        context.now = context.now + 2 * GRACE_PERIOD;
        context.block_clock = context.block_clock + 2 * GRACE_PERIOD;
        assert_eq!(monitor.find_unconfirmed_epoch(&context), Some(4));
        context.state.position.time = context.block_clock;
        assert_eq!(monitor.find_unconfirmed_epoch(&context), None);
    }

    #[test]
    fn expiry_of_a_pooled_request_is_no_progress() {
        let mut context = Context { is_voting: true, is_caught_up: true, ..create_context(1) };
        context.state.position.time = context.block_clock;
        let (mut monitor, outbox) =
            (ProgressMonitor::new(&context), Outbox::new(context.get_peer_ids()));
        let log = RequestLog::new(context.state.position.sequence, context.quorums.replica_count);
        let mut find_outage_after = |(sample_count, pooled_count)| {
            for _ in 0..sample_count {
                context.now = context.now + POLL_INTERVAL;
                monitor.handle_tick(&context, &outbox, &log, pooled_count, false);
            }
            context
                .get_peer_ids()
                .iter()
                .for_each(|peer| monitor.record_ready_peer(&context, peer));
            monitor.find_outage(&context)
        };
        let outages = [(10, 1), (5, 0), (10, 1), (12, 0), (10, 1)].map(&mut find_outage_after);
        assert_eq!(outages, [None, None, Some(Outage::NotFinishing), None, None]);
    }

    #[test]
    fn backdated_block_is_progress() {
        let mut context = create_context(1);
        let (mut monitor, outbox) =
            (ProgressMonitor::new(&context), Outbox::new(context.get_peer_ids()));
        let log = RequestLog::new(context.state.position.sequence, context.quorums.replica_count);
        context.state.position.height = Height(1);
        context.state.position.time = context.block_clock;
        let is_outage_after = |elapsed_ms| {
            context.block_clock = context.block_clock + Duration::from_millis(elapsed_ms);
            monitor.handle_tick(&context, &outbox, &log, 0, false);
            monitor.find_outage(&context) == Some(Outage::NotOrdering)
        };
        assert_eq!([1900, 1000, 1100].map(is_outage_after), [false, false, true]);
    }

    #[test]
    fn client_waits_extend_an_overload_but_do_not_start_one() {
        let mut context = Context { is_voting: true, is_caught_up: true, ..create_context(1) };
        let (mut monitor, mut outbox) =
            (ProgressMonitor::new(&context), Outbox::new(context.get_peer_ids()));
        let log = RequestLog::new(context.state.position.sequence, context.quorums.replica_count);
        let mut is_overloaded_after = |stage, wait| {
            for _ in 0..2 * STATUS_PERIOD.as_secs() {
                context.now = context.now + Duration::from_secs(1);
                outbox.stages.record_duration(stage, wait);
                monitor.handle_tick(&context, &outbox, &log, 0, false);
            }
            monitor.get_progress(&context, &log, &[], &ScrubStatus::default()).is_overloaded
        };
        assert!(!is_overloaded_after(Stage::Client, 10 * OVERLOAD_WAIT));
        assert!(is_overloaded_after(Stage::Pool, 10 * OVERLOAD_WAIT));
        assert!(is_overloaded_after(Stage::Client, 10 * OVERLOAD_WAIT));
        assert!(!is_overloaded_after(Stage::Client, OVERLOAD_WAIT / 10));
    }

    #[test]
    fn long_waits_and_refusals_are_overload_until_they_have_ended() {
        let causes: [fn(&mut Outbox); 2] = [
            |outbox| outbox.stages.record_duration(Stage::Pool, Duration::from_secs(20)),
            |outbox| outbox.counters.refused_request_count += 1,
        ];
        for add_cause in causes {
            let mut context = Context { is_voting: true, is_caught_up: true, ..create_context(1) };
            let (mut monitor, mut outbox) =
                (ProgressMonitor::new(&context), Outbox::new(context.get_peer_ids()));
            let log =
                RequestLog::new(context.state.position.sequence, context.quorums.replica_count);
            let mut is_overloaded_after = |elapsed, outbox: &Outbox| {
                context.now = context.now + elapsed;
                monitor.handle_tick(&context, outbox, &log, 0, true);
                monitor.get_progress(&context, &log, &[], &ScrubStatus::default()).is_overloaded
            };
            outbox.stages.record_duration(Stage::Pool, OVERLOAD_WAIT / 10);
            assert!(!is_overloaded_after(POLL_INTERVAL, &outbox));
            add_cause(&mut outbox);
            assert!(is_overloaded_after(POLL_INTERVAL, &outbox));
            assert!(!is_overloaded_after(STATUS_PERIOD, &outbox));
        }
    }
}
