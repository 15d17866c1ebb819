//! Chooses the worker for a task, and limits redundant executions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selex_types::{BucketId, LocalTime, WorkerId, WorkerInfo};

use crate::coordinator::Context;
use crate::coordinator::state::Anchor;

/// How many segments of spread chains keep their workers.
const RECENT_SEGMENT_COUNT: usize = 8;
/// An object whose size adds this to its penalty stays on an owner with twice the shortest queue.
const DOUBLE_QUEUE_PENALTY_US: u64 = 5000;

#[derive(Default)]
pub(super) struct WorkerLoads {
    /// The cost of each worker's unfinished tasks.
    pending_costs_us: BTreeMap<WorkerId, u64>,
    /// When each worker's queue of ready tasks will be empty, by the waits of its finished ones. Unlike
    /// `pending_costs_us`, it includes contention for the cores, and excludes tasks that lack an input.
    queue_end_times: BTreeMap<WorkerId, LocalTime>,
    /// The cost of the hedges that assigned work has paid for, less that of the started ones.
    hedge_tokens_us: i64,
    /// The cost of the substitutes that started despite a backlog, and are not yet paid for.
    substitute_debt_us: u64,
    /// The worker of each recent segment, by its anchor's bucket. The newest is first.
    segment_workers: VecDeque<(BucketId, WorkerId)>,
}

impl WorkerLoads {
    /// Returns the executor of the anchor's bucket, unless another worker's queue is shorter by more
    /// than its penalty. Slower machines thus shed work without moving data on disk.
    pub fn choose_worker(&self, context: &Context, anchor: Anchor) -> Option<WorkerId> {
        let workers = &context.workers;
        let owner = workers.find_executor(anchor.bucket)?;
        let (wait_us, penalty_us) = (self.get_wait_us(owner), u64::from(anchor.penalty_us));
        if wait_us <= penalty_us {
            return Some(owner.id);
        }
        let waits = workers.iter_active_infos().map(|worker| (self.get_wait_us(worker), worker.id));
        let (shortest_us, least_loaded) = waits.min()?;
        let tolerance_us = compute_move_tolerance_us(context, penalty_us, shortest_us);
        Some(if wait_us > shortest_us + tolerance_us { least_loaded } else { owner.id })
    }

    /// Like [`Self::choose_worker`], except that a segment of a chain that `is_spread` goes to the
    /// worker that has the least load at its start. Every worker must fetch its inputs anyway.
    pub fn assign_worker(
        &mut self,
        context: &Context,
        anchor: Anchor,
        is_spread: bool,
    ) -> Option<WorkerId> {
        if !is_spread {
            return self.choose_worker(context, anchor);
        }
        let is_current = |&&(bucket, worker): &&(BucketId, WorkerId)| {
            bucket == anchor.bucket
                && context.workers.iter_active_infos().any(|info| info.id == worker)
        };
        if let Some(&(_, worker)) = self.segment_workers.iter().find(is_current) {
            return Some(worker);
        }
        let worker =
            context.workers.iter_active_infos().min_by_key(|info| self.get_wait_us(info))?.id;
        self.segment_workers.truncate(RECENT_SEGMENT_COUNT - 1);
        self.segment_workers.push_front((anchor.bucket, worker));
        Some(worker)
    }

    /// Returns the worker for a hedge of `cost_us` and charges it, if the budget and the worker's
    /// queue allow one.
    pub fn admit_hedge(
        &mut self,
        context: &Context,
        anchor: Anchor,
        cost_us: u64,
    ) -> Option<WorkerId> {
        let worker = self.choose_worker(context, anchor)?;
        // Pending work includes the tasks in transit, and both queues include a short stall. With
        // idle threads, a worker is therefore compared with the others.
        let task_time = context.idle_capacity.map_or(Duration::ZERO, |idle| idle.task_time);
        let max_queue = context.config.tuning.max_hedge_queue.max(2 * task_time);
        let has_capacity = self.has_queue_within(context, worker, max_queue)
            && self.get_measured_queue(context, worker) <= max_queue;
        (has_capacity && self.take_hedge_tokens(context, cost_us)).then_some(worker)
    }

    /// Returns the worker for a substitute of `cost_us` whose executor may still deliver. A worker
    /// with a backlog takes it only within a budget.
    pub fn admit_substitute(
        &mut self,
        context: &Context,
        anchor: Anchor,
        cost_us: u64,
    ) -> Option<WorkerId> {
        let worker = self.choose_worker(context, anchor)?;
        let has_capacity =
            self.get_measured_queue(context, worker) <= context.config.tuning.max_substitute_queue;
        if !has_capacity {
            let max_debt_us = context.config.tuning.max_hedge_queue.as_micros() as u64
                * context.workers.count_threads();
            if self.substitute_debt_us >= max_debt_us {
                return None;
            }
            self.substitute_debt_us += cost_us;
        }
        Some(worker)
    }

    /// Records that a task which has just finished on `worker` waited `queue_wait` for a core.
    pub fn record_queue_wait(&mut self, context: &Context, worker: WorkerId, queue_wait: Duration) {
        // The limit keeps a pause of the process from counting as a backlog for as long again.
        let queue = queue_wait.min(2 * context.config.tuning.max_substitute_queue);
        let end_time = self.queue_end_times.entry(worker).or_default();
        *end_time = (context.now + queue).max(*end_time);
    }

    fn get_measured_queue(&self, context: &Context, worker: WorkerId) -> Duration {
        let end_time = self.queue_end_times.get(&worker);
        end_time.map_or(Duration::ZERO, |end_time| end_time.duration_since(context.now))
    }

    /// Charges `cost_us` to the budget for hedges, unless that is exhausted.
    pub fn take_hedge_tokens(&mut self, context: &Context, cost_us: u64) -> bool {
        let tuning = &context.config.tuning;
        let burst_us =
            tuning.hedge_burst.as_micros() as i64 * context.workers.count_threads() as i64;
        // Only one worker's share of the burst is available before assigned work has paid for it.
        let initial_us = burst_us / context.workers.len().max(1) as i64;
        self.hedge_tokens_us = self.hedge_tokens_us.min(burst_us - initial_us);
        let has_tokens = tuning.hedge_percent > 0 && self.hedge_tokens_us + initial_us > 0;
        self.hedge_tokens_us -= if has_tokens { cost_us as i64 } else { 0 };
        has_tokens
    }

    /// Adds a share of an assigned request's `cost_us` to the budgets for hedges and substitutes.
    /// A worker draws on the first without a backlog, and on the second with one.
    pub fn refill_budgets(&mut self, context: &Context, cost_us: u64) {
        let min_percent = context.config.tuning.hedge_percent;
        let percent = context.idle_capacity.map_or(min_percent, |idle| idle.hedge_percent);
        self.hedge_tokens_us =
            self.hedge_tokens_us.saturating_add_unsigned(cost_us * percent / 100);
        self.substitute_debt_us =
            self.substitute_debt_us.saturating_sub(cost_us * min_percent / 100);
    }

    /// Returns whether `worker` has at most `max_queue` of pending work per thread.
    pub fn has_queue_within(
        &self,
        context: &Context,
        worker: WorkerId,
        max_queue: Duration,
    ) -> bool {
        let info = context.workers.get_info(worker);
        info.is_some_and(|info| Duration::from_micros(self.get_wait_us(info)) <= max_queue)
    }

    pub fn add_load(&mut self, worker: WorkerId, cost_us: u64) {
        *self.pending_costs_us.entry(worker).or_default() += cost_us;
    }

    pub fn remove_load(&mut self, worker: WorkerId, cost_us: u64) {
        *self.pending_costs_us.entry(worker).or_default() -= cost_us;
    }

    fn get_wait_us(&self, worker: &WorkerInfo) -> u64 {
        self.pending_costs_us.get(&worker.id).unwrap_or(&0) / u64::from(worker.thread_count.max(1))
    }
}

/// Returns by how much an owner's queue may exceed `shortest_us` before a task with `penalty_us` moves.
///
/// Long queues differ more by chance, and mean that there is no CPU time for needless fetches. Another
/// worker fetches the whole object, so the tolerance follows its size, and small objects move first.
fn compute_move_tolerance_us(context: &Context, penalty_us: u64, shortest_us: u64) -> u64 {
    let base_penalty_us = context.state.control.rules.selection.base_penalty_us;
    let size_penalty_us = penalty_us.saturating_sub(base_penalty_us.into());
    penalty_us
        + (shortest_us / 4)
            .max(shortest_us.saturating_mul(size_penalty_us) / DOUBLE_QUEUE_PENALTY_US)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::create_context;

    const BUCKET: BucketId = BucketId(1);

    #[test]
    fn task_leaves_an_owner_whose_queue_exceeds_its_penalty() {
        let (context, mut loads) = (create_context(2), WorkerLoads::default());
        let owner = context.workers.get_owner(BUCKET).unwrap();
        // Each step adds 3 ms for each of the owner's two threads.
        for expected in [[true, true], [false, true], [false, false]] {
            loads.add_load(owner, 6000);
            let stays = [4000, 8000].map(|penalty_us| {
                let anchor = Anchor { bucket: BUCKET, penalty_us, ..Anchor::default() };
                loads.choose_worker(&context, anchor) == Some(owner)
            });
            assert_eq!(stays, expected);
        }
    }

    #[test]
    fn only_small_objects_move_between_long_queues() {
        let (context, mut loads) = (create_context(2), WorkerLoads::default());
        let owner = context.workers.get_owner(BUCKET).unwrap();
        context.workers.iter_ids().for_each(|worker| loads.add_load(worker, 120_000));
        loads.add_load(owner, 60_000);
        let stays = [4000, 8000].map(|penalty_us| {
            let anchor = Anchor { bucket: BUCKET, penalty_us, ..Anchor::default() };
            loads.choose_worker(&context, anchor) == Some(owner)
        });
        assert_eq!(stays, [false, true]);
    }

    #[test]
    fn segment_stays_on_the_worker_that_had_the_least_load_at_its_start() {
        let (context, mut loads) = (create_context(2), WorkerLoads::default());
        let workers = [1, 1, 1, 2, 2, 1, 3].map(|index| {
            let anchor =
                Anchor { bucket: BucketId(index), penalty_us: u32::MAX, ..Anchor::default() };
            let worker = loads.assign_worker(&context, anchor, true).unwrap();
            loads.add_load(worker, 4000);
            worker.0
        });
        assert_eq!(workers, [0, 0, 0, 1, 1, 0, 1]);
    }

    #[test]
    fn draining_worker_without_a_successor_takes_every_kind_of_task() {
        let (mut context, mut loads) = (create_context(2), WorkerLoads::default());
        assert!(context.workers.set_draining(WorkerId(0), true));
        context.workers.remove(WorkerId(1), context.now);
        context.workers.assign_buckets(context.config.replica, &context.state.placement);
        loads.add_load(WorkerId(0), 6000);
        for is_spread in [false, true] {
            let worker = loads.assign_worker(&context, Anchor::default(), is_spread);
            assert_eq!(worker, Some(WorkerId(0)));
        }
    }

    #[test]
    fn hedges_need_budget_and_a_short_queue() {
        let (context, mut loads) = (create_context(1), WorkerLoads::default());
        let count_hedges = |loads: &mut WorkerLoads| {
            std::iter::from_fn(|| loads.admit_hedge(&context, Anchor::default(), 4000)).count()
        };
        assert_eq!(count_hedges(&mut loads), 40, "80 ms for each of two threads");
        (0..100).for_each(|_| loads.refill_budgets(&context, 4000));
        loads.add_load(WorkerId(0), 30_000);
        assert_eq!(count_hedges(&mut loads), 0);
        loads.remove_load(WorkerId(0), 30_000);
        assert_eq!(count_hedges(&mut loads), 4);
    }

    #[test]
    fn burst_of_further_workers_requires_assigned_work() {
        let (context, mut loads) = (create_context(5), WorkerLoads::default());
        for (assigned_cost_us, expected_count) in [(0, 40), (1_000_000_000, 200)] {
            loads.refill_budgets(&context, assigned_cost_us);
            let hedges =
                std::iter::from_fn(|| loads.admit_hedge(&context, Anchor::default(), 4000));
            assert_eq!(hedges.count(), expected_count);
        }
    }

    #[test]
    fn backlog_limits_substitutes_to_the_budget_until_it_expires() {
        let (mut context, mut loads) = (create_context(1), WorkerLoads::default());
        let count_substitutes = |loads: &mut WorkerLoads, context: &Context| {
            let admit = || loads.admit_substitute(context, Anchor::default(), 4000);
            std::iter::from_fn(admit).take(1000).count()
        };
        loads.record_queue_wait(&context, WorkerId(0), Duration::from_secs(60));
        assert_eq!(loads.admit_hedge(&context, Anchor::default(), 4000), None);
        assert_eq!(count_substitutes(&mut loads, &context), 5, "10 ms for each of two threads");
        context.now = context.now + context.config.tuning.max_substitute_queue;
        assert_eq!(count_substitutes(&mut loads, &context), 1000);
    }
}
