//! Collects the inputs of tasks, and starts executions.
//!
//! A task waits in the backlog, is admitted to collect its inputs, becomes ready, and runs. Each
//! step takes shared writes first, then the oldest task. Admission bounds the bytes that waiting
//! tasks keep in memory. Later tasks return to the backlog to make room for earlier ones, which they
//! may be waiting for, so the bound cannot deadlock. Only a ready task yields to later ones, since it
//! waits for none of them. A task that gets no input for `PROGRESS_TIMEOUT` stops counting against the
//! bound until it gets one, or those that wait for a bucket without a holder would stop all later tasks.
//!
//! Usually the backlog is empty and the inputs are in memory. A task is then ready when it is added.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_service::EarlyExecution;
use selex_types::timing::{POLL_INTERVAL, PROGRESS_TIMEOUT};
use selex_types::{
    Access, ExecutionUsage, LocalTime, Location, Object, ObjectId, ObjectVersion, Sequence, Task,
    TaskInput, TaskMode, create_absent_input,
};
use smallvec::SmallVec;

use super::acquisition::ObjectFetcher;
use super::missing_inputs::MissingInputs;
use super::prediction::{EarlyState, Predictor};
use super::{Action, Context, Execution};
use crate::HashMap;

/// The bound on the inputs of admitted tasks, loaded or expected.
const PREFETCH_BYTES: usize = 96 << 20;
/// The least that an input counts for until it arrives. It bounds the concurrent acquisitions.
const MIN_RESERVED_BYTES: usize = 64 << 10;
/// Short tasks are queued for the threads up to this cost per thread, so that their results can
/// come back in batches.
const QUEUED_COST_US_PER_THREAD: u64 = 1500;
/// On a saturated machine, the state machine can wait several milliseconds for a core. So each thread
/// gets this much work, in at most that many tasks.
const STALL_COST_US_PER_THREAD: u64 = 12_000;
const MAX_COUNT_PER_THREAD: usize = 6;
/// The least that a task counts for against these costs.
const MIN_COST_US: u32 = 25;

/// The order in which tasks are admitted and started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_ordinary: bool,
    /// The last request whose task goes before this one.
    yields_through: Sequence,
    sequence: Sequence,
    /// That of a tentative job, or else 0.
    job_number: u64,
}

impl Rank {
    /// Returns the rank of `task` once it is ready.
    pub fn of_task(task: &Task) -> Self {
        let is_ordinary = !task.plan.iter_writes().any(|object| object.is_shared());
        let yields_through = Sequence(task.sequence.0 + u64::from(task.yield_count));
        Self { is_ordinary, yields_through, sequence: task.sequence, job_number: 0 }
    }

    /// Returns the rank of a job that executes `task`. One that only predicts goes before all tasks.
    pub(super) fn of_tentative_job(task: Option<&Task>, job_number: u64) -> Self {
        let (yields_through, sequence) = (Sequence(0), Sequence(0));
        let first = Self { is_ordinary: false, yields_through, sequence, job_number };
        Self { job_number, ..task.map_or(first, Self::of_task) }
    }
}

struct PendingTask {
    task: Task,
    /// The rank for admission.
    rank: Rank,
    /// The rank once it is ready.
    ready_rank: Rank,
    /// It may have an early execution.
    is_chained: bool,
    /// One per access. Empty until the task is admitted.
    inputs: Vec<Option<Object>>,
    /// The lost objects for which `inputs` has an empty one. Their loss may have been cleared since.
    omitted_objects: Vec<ObjectId>,
    /// What each missing input counts for.
    reserved_bytes_per_input: usize,
    /// Its part of [`Scheduler::prefetch_bytes`].
    prefetch_bytes: usize,
    progress: TaskProgress,
}

/// What a task has taken so far.
#[derive(Clone, Copy)]
struct TaskProgress {
    received_at: LocalTime,
    /// When its latest input arrived.
    ready_at: LocalTime,
    acquired_bytes: usize,
}

struct RunningTask {
    /// It is a speculation that was cancelled. A later task at its sequence starts after it.
    is_abandoned: bool,
    cost_us: u32,
    progress: TaskProgress,
}

impl PendingTask {
    fn is_admitted(&self) -> bool {
        self.inputs.len() == self.task.inputs.len()
    }

    fn find_input_index(&self, key: ObjectVersion) -> usize {
        let index = self.task.plan.accesses.iter().position(|access| access.object == key.object);
        index.expect("a task waits only for objects that it accesses")
    }

    fn get_location(&self, key: ObjectVersion) -> Option<&Location> {
        match &self.task.inputs[self.find_input_index(key)] {
            TaskInput::Version { location, .. } => location.as_ref(),
            TaskInput::Absent => None,
        }
    }

    fn register_if_ready(
        &self,
        ready: &mut BTreeSet<Rank>,
        ready_chained: &mut BTreeSet<Sequence>,
    ) {
        if self.inputs.iter().all(Option::is_some) {
            match self.is_chained {
                true => ready_chained.insert(self.task.sequence),
                false => ready.insert(self.ready_rank),
            };
        }
    }

    /// Shared objects stay in memory anyway, so they count for nothing.
    fn count_prefetch_bytes(&self) -> usize {
        let inputs = self.task.plan.accesses.iter().zip(&self.inputs);
        let unshared = inputs.filter(|(access, _)| !access.object.is_shared());
        unshared
            .map(|(_, input)| input.as_ref().map_or(self.reserved_bytes_per_input, Object::len))
            .sum()
    }
}

fn is_input_lost(context: &Context, task: &Task, key: ObjectVersion) -> bool {
    context.lost.contains(&key) || task.mode.omits_input(key.object)
}

fn iter_input_keys(task: &Task) -> impl Iterator<Item = ObjectVersion> {
    task.plan.accesses.iter().zip(&task.inputs).filter_map(|(access, input)| match *input {
        TaskInput::Version { version, .. } => {
            Some(ObjectVersion { object: access.object, version })
        }
        TaskInput::Absent => None,
    })
}

#[derive(Default)]
pub struct Scheduler {
    thread_count: usize,
    /// The tasks that have not started.
    tasks: HashMap<Sequence, Box<PendingTask>>,
    backlog: BTreeSet<Rank>,
    /// Includes the ready tasks.
    admitted: BTreeSet<Rank>,
    /// The tasks that have left the backlog, and return to it when the next dataset is loaded.
    waiting_for_dataset: BTreeSet<Rank>,
    ready: BTreeSet<Rank>,
    /// The chained tasks that have all inputs. They need a thread only without a valid early execution.
    ready_chained: BTreeSet<Sequence>,
    prefetch_bytes: usize,
    next_stall_check_at: LocalTime,
    missing_inputs: MissingInputs,
    /// Missing inputs that may have to be acquired now.
    inputs_to_request: Vec<(ObjectVersion, Sequence)>,
    /// The executions that the driver has.
    running: HashMap<Sequence, RunningTask>,
    running_cost_us: u64,
    /// The early executions that the driver has.
    pub early_count: usize,
}

impl Scheduler {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count: thread_count.max(1), ..Self::default() }
    }

    /// Adds a task that is not pending.
    pub fn add_task(
        &mut self,
        context: &mut Context,
        fetcher: &ObjectFetcher,
        task: Task,
        is_chained: bool,
    ) {
        let (sequence, now) = (task.sequence, context.now);
        assert_eq!(task.inputs.len(), task.plan.accesses.len(), "inputs of task {sequence}");
        let ready_rank = Rank::of_task(&task);
        let rank = Rank { yields_through: sequence, ..ready_rank };
        let progress = TaskProgress { received_at: now, ready_at: now, acquired_bytes: 0 };
        let pending = Box::new(PendingTask {
            task,
            rank,
            ready_rank,
            is_chained,
            inputs: Vec::new(),
            omitted_objects: Vec::new(),
            reserved_bytes_per_input: 0,
            prefetch_bytes: 0,
            progress,
        });
        if self.backlog.is_empty() && self.prefetch_bytes < PREFETCH_BYTES {
            return self.admit_task(context, fetcher, pending);
        }
        self.missing_inputs.insert_all(iter_input_keys(&pending.task), sequence);
        self.backlog.insert(rank);
        self.tasks.insert(sequence, pending);
    }

    pub fn resolve_input(&mut self, key: ObjectVersion, location: &Location) {
        for sequence in self.list_waiting_tasks(key) {
            let pending = self.tasks.get_mut(&sequence).expect("a waiting task is pending");
            let index = pending.find_input_index(key);
            pending.task.inputs[index] =
                TaskInput::Version { version: key.version, location: Some(location.clone()) };
            self.inputs_to_request.push((key, sequence));
        }
    }

    /// Makes the tasks that wait for a version of `object` look for it again.
    pub fn request_inputs_again(&mut self, object: ObjectId) {
        self.inputs_to_request.extend(self.missing_inputs.iter_object(object));
    }

    /// Makes the tasks that wait for a dataset look for it again.
    pub fn supply_datasets(&mut self) {
        self.backlog.append(&mut self.waiting_for_dataset);
    }

    pub fn cancel_task(&mut self, sequence: Sequence) {
        let Some(pending) = self.remove_task(sequence) else { return };
        for key in iter_input_keys(&pending.task) {
            self.missing_inputs.remove(key, sequence);
        }
        // Tasks that waited for its outputs must get them from elsewhere.
        for object in pending.task.plan.iter_writes() {
            let key = ObjectVersion { object, version: sequence };
            let waiting = self.list_waiting_tasks(key);
            self.inputs_to_request.extend(waiting.into_iter().map(|waiting| (key, waiting)));
        }
    }

    /// Cancels a speculative task even if it is running. No final task waits for its outputs.
    pub fn abandon_task(&mut self, sequence: Sequence) {
        self.cancel_task(sequence);
        self.running.entry(sequence).and_modify(|running| running.is_abandoned = true);
    }

    pub fn is_abandoned(&self, sequence: Sequence) -> bool {
        self.running.get(&sequence).is_some_and(|running| running.is_abandoned)
    }

    /// Returns when the running task at `sequence` was received.
    pub fn get_received_at(&self, sequence: Sequence) -> LocalTime {
        self.running[&sequence].progress.received_at
    }

    pub fn has_execution_received_at(&self, time: LocalTime) -> bool {
        self.running.values().any(|running| running.progress.received_at == time)
    }

    pub fn cancel_tasks_through(&mut self, sequence: Sequence) {
        let mut covered =
            Vec::from_iter(self.tasks.keys().copied().filter(|&task| task <= sequence));
        covered.sort_unstable();
        covered.into_iter().for_each(|task| self.cancel_task(task));
    }

    pub fn finish_task(
        &mut self,
        now: LocalTime,
        sequence: Sequence,
        cpu_us: u32,
    ) -> ExecutionUsage {
        let RunningTask { cost_us, progress, .. } =
            self.running.remove(&sequence).expect("a finished task was running");
        self.running_cost_us -= u64::from(cost_us);
        let count_us = |start, end: LocalTime| {
            end.duration_since(start).as_micros().try_into().unwrap_or(u32::MAX)
        };
        ExecutionUsage {
            input_wait_us: count_us(progress.received_at, progress.ready_at),
            queue_wait_us: u32::saturating_sub(count_us(progress.ready_at, now), cpu_us),
            cpu_us,
            acquired_bytes: progress.acquired_bytes as u64,
        }
    }

    /// Gives a trusted version to the admitted tasks that wait for it. The oldest is charged for
    /// `acquired_bytes`.
    pub fn supply_version(
        &mut self,
        now: LocalTime,
        key: ObjectVersion,
        object: &Object,
        mut acquired_bytes: usize,
    ) {
        for sequence in self.list_waiting_tasks(key) {
            let pending = self.tasks.get_mut(&sequence).expect("a waiting task is pending");
            let location = pending.get_location(key);
            if location.is_some_and(|location| location.digest != object.digest()) {
                self.inputs_to_request.push((key, sequence));
            } else if pending.is_admitted() {
                pending.progress.acquired_bytes += std::mem::take(&mut acquired_bytes);
                self.set_input(now, sequence, key, object.clone());
            }
        }
    }

    pub fn is_waiting_for(&self, key: ObjectVersion) -> bool {
        self.missing_inputs.iter_tasks(key).next().is_some()
    }

    /// Admits tasks, and requests their inputs.
    pub fn collect_inputs(&mut self, context: &mut Context, fetcher: &mut ObjectFetcher) {
        context.queue_wait = self.get_queue_wait(context.now);
        if !self.backlog.is_empty() && context.now >= self.next_stall_check_at {
            self.exempt_stalled_tasks(context.now);
        }
        loop {
            for (key, sequence) in std::mem::take(&mut self.inputs_to_request) {
                if self.missing_inputs.contains(key, sequence)
                    && self.tasks[&sequence].is_admitted()
                {
                    self.request_input(context, fetcher, sequence, key);
                }
            }
            let Some(Rank { sequence, .. }) = self.pop_admissible_task() else { return };
            let pending = self.tasks.remove(&sequence).expect("a backlog task is pending");
            for key in iter_input_keys(&pending.task) {
                self.missing_inputs.remove(key, sequence);
            }
            self.admit_task(context, fetcher, pending);
        }
    }

    /// Gives the driver the oldest ready task or early execution, and returns whether it has.
    pub fn start_next(&mut self, context: &mut Context, predictor: &mut Predictor) -> bool {
        let mut ready = self.ready.iter().copied();
        let next = ready.find(|rank| !self.running.contains_key(&rank.sequence));
        let end = next.map_or(Sequence(u64::MAX), |rank| match rank.is_ordinary {
            true => rank.yields_through,
            false => Sequence(0),
        });
        let busy_count = self.running.len() + self.early_count;
        if busy_count < 2 * self.thread_count
            && predictor.start_execution(context, end, busy_count < self.thread_count)
        {
            self.early_count += 1;
            return true;
        }
        let Some(rank) = next.filter(|&rank| self.can_start_execution(rank)) else { return false };
        let execution = self.begin_execution(context, rank.sequence);
        context.outbox.push(Action::Execute(execution));
        true
    }

    /// Returns a ready task with its finished early execution and the CPU time of that. The task then
    /// counts as running.
    pub fn pop_early_execution(
        &mut self,
        context: &mut Context,
        predictor: &mut Predictor,
    ) -> Option<(Box<Execution>, EarlyExecution, u32)> {
        for sequence in Vec::from_iter(self.ready_chained.iter().copied()) {
            let pending = self.tasks.get_mut(&sequence).expect("a ready task is pending");
            match predictor.take_early_state(sequence) {
                EarlyState::Running(_) => {}
                EarlyState::Finished(early, cpu_us) if !self.running.contains_key(&sequence) => {
                    let started_at = context.now - Duration::from_micros(cpu_us.into());
                    pending.progress.ready_at = started_at.max(pending.progress.received_at);
                    return Some((self.begin_execution(context, sequence), early, cpu_us));
                }
                _ => {
                    pending.is_chained = false;
                    self.ready_chained.remove(&sequence);
                    self.ready.insert(pending.ready_rank);
                }
            }
        }
        None
    }

    /// Returns how long the next ready task has waited, unless it has a low priority.
    fn get_queue_wait(&self, now: LocalTime) -> Duration {
        let next = self.ready.first().filter(|rank| rank.yields_through == rank.sequence);
        next.map_or(Duration::ZERO, |rank| {
            now.duration_since(self.tasks[&rank.sequence].progress.ready_at)
        })
    }

    fn exempt_stalled_tasks(&mut self, now: LocalTime) {
        self.next_stall_check_at = now + POLL_INTERVAL;
        for rank in &self.admitted {
            let pending = self.tasks.get_mut(&rank.sequence).expect("an admitted task is pending");
            if now >= pending.progress.ready_at + PROGRESS_TIMEOUT
                && pending.inputs.iter().any(Option::is_none)
            {
                self.prefetch_bytes -= std::mem::take(&mut pending.prefetch_bytes);
            }
        }
    }

    fn pop_admissible_task(&mut self) -> Option<Rank> {
        let next = *self.backlog.first()?;
        while self.prefetch_bytes >= PREFETCH_BYTES {
            let last = *self.admitted.last().filter(|&&last| last > next)?;
            self.return_to_backlog(last);
        }
        self.backlog.pop_first()
    }

    /// Drops the inputs of an admitted task.
    fn return_to_backlog(&mut self, rank: Rank) {
        let pending = self.tasks.get_mut(&rank.sequence).expect("an admitted task is pending");
        self.prefetch_bytes -= std::mem::take(&mut pending.prefetch_bytes);
        for (input, object) in pending.task.inputs.iter_mut().zip(pending.inputs.drain(..)) {
            // The coordinator does not repeat the location of an own output that had arrived.
            if let (TaskInput::Version { location, .. }, Some(object)) = (input, object) {
                location.get_or_insert(Location {
                    digest: object.digest(),
                    producers: Default::default(),
                });
            }
        }
        self.missing_inputs.insert_all(iter_input_keys(&pending.task), rank.sequence);
        self.admitted.remove(&rank);
        self.ready.remove(&pending.ready_rank);
        self.ready_chained.remove(&rank.sequence);
        self.backlog.insert(rank);
    }

    /// Gives `pending` the inputs that are in memory. [`Self::collect_inputs`] requests the others.
    fn admit_task(
        &mut self,
        context: &mut Context,
        fetcher: &ObjectFetcher,
        mut pending: Box<PendingTask>,
    ) {
        let task = &pending.task;
        let mut datasets = task.plan.accesses.iter().filter(|access| access.object.is_dataset());
        if datasets.any(|access| create_absent_input(access.object, &context.datasets).is_none()) {
            self.missing_inputs.insert_all(iter_input_keys(task), task.sequence);
            self.waiting_for_dataset.insert(pending.rank);
            self.tasks.insert(task.sequence, pending);
            return;
        }
        let find_input = |(access, input): (&Access, &TaskInput)| {
            let TaskInput::Version { version, location } = input else {
                return create_absent_input(access.object, &context.datasets);
            };
            let key = ObjectVersion { object: access.object, version: *version };
            let digest = location.as_ref().map(|location| location.digest);
            let is_lost = digest.is_some() && is_input_lost(context, task, key);
            let object = if is_lost { None } else { context.memory.get_version(key, digest) };
            if object.is_none() {
                self.missing_inputs.insert_all([key], task.sequence);
                self.inputs_to_request.push((key, task.sequence));
            }
            context.outbox.counters.cache_hit_count += u64::from(object.is_some());
            object.cloned()
        };
        pending.inputs = task.plan.accesses.iter().zip(&task.inputs).map(find_input).collect();
        pending.omitted_objects.clear();
        pending.reserved_bytes_per_input = fetcher.get_mean_bytes().max(MIN_RESERVED_BYTES);
        pending.progress.ready_at = context.now;
        pending.prefetch_bytes = pending.count_prefetch_bytes();
        self.prefetch_bytes += pending.prefetch_bytes;
        self.admitted.insert(pending.rank);
        pending.register_if_ready(&mut self.ready, &mut self.ready_chained);
        self.tasks.insert(pending.task.sequence, pending);
    }

    /// Takes the input from memory, or acquires it unless a pending task is going to produce it.
    fn request_input(
        &mut self,
        context: &mut Context,
        fetcher: &mut ObjectFetcher,
        sequence: Sequence,
        key: ObjectVersion,
    ) {
        let pending = &self.tasks[&sequence];
        let location = pending.get_location(key);
        let digest = location.map(|location| location.digest);
        if digest.is_some() && is_input_lost(context, &pending.task, key) {
            if pending.task.mode.may_lack_input(key.object) {
                let pending = self.tasks.get_mut(&sequence).expect("a waiting task is pending");
                pending.omitted_objects.push(key.object);
                self.set_input(context.now, sequence, key, Object::default());
            }
        } else if let Some(object) = context.memory.get_version(key, digest) {
            context.outbox.counters.cache_hit_count += 1;
            self.set_input(context.now, sequence, key, object.clone());
        } else if let Some(location) = location
            && !self.is_pending(key.version)
        {
            fetcher.acquire_version(context, key, location.digest, &location.producers, false);
        }
    }

    fn set_input(
        &mut self,
        now: LocalTime,
        sequence: Sequence,
        key: ObjectVersion,
        object: Object,
    ) {
        self.missing_inputs.remove(key, sequence);
        let pending = self.tasks.get_mut(&sequence).expect("a waiting task is pending");
        let index = pending.find_input_index(key);
        self.prefetch_bytes -= pending.prefetch_bytes;
        pending.inputs[index] = Some(object);
        pending.progress.ready_at = now;
        pending.prefetch_bytes = pending.count_prefetch_bytes();
        self.prefetch_bytes += pending.prefetch_bytes;
        pending.register_if_ready(&mut self.ready, &mut self.ready_chained);
    }

    /// Executions are queued ahead, so that no thread waits for the state machine. A task that yields
    /// is not, since a thread could take it before a later task is queued.
    fn can_start_execution(&self, rank: Rank) -> bool {
        let count_per_thread = (self.running.len() + self.early_count) / self.thread_count;
        let cost_us_per_thread = self.running_cost_us / self.thread_count as u64;
        let covers_stall = count_per_thread >= MAX_COUNT_PER_THREAD
            || count_per_thread >= 2 && cost_us_per_thread >= STALL_COST_US_PER_THREAD;
        count_per_thread == 0
            || cost_us_per_thread < QUEUED_COST_US_PER_THREAD
            || rank.yields_through <= rank.sequence && !covers_stall
    }

    fn begin_execution(&mut self, context: &Context, sequence: Sequence) -> Box<Execution> {
        let PendingTask { task, inputs, omitted_objects, progress, .. } =
            *self.remove_task(sequence).expect("a ready task is pending");
        let cost_us = task.plan.cost_us.max(MIN_COST_US);
        self.running.insert(sequence, RunningTask { is_abandoned: false, cost_us, progress });
        self.running_cost_us += u64::from(cost_us);
        let mut inputs =
            Vec::from_iter(inputs.into_iter().map(|input| input.expect("the task is ready")));
        let mut lost_inputs = Vec::new();
        // The accesses have left the CPU's cache by now, and usually need no look.
        let may_lack_inputs = task.mode != TaskMode::Execute;
        let accesses = task.plan.accesses.iter().zip(&task.inputs).zip(&mut inputs);
        for ((access, input), object) in accesses.take_while(|_| may_lack_inputs) {
            let TaskInput::Version { version, location } = input else { continue };
            let key = ObjectVersion { object: access.object, version: *version };
            let digest = location.as_ref().map(|location| location.digest);
            if task.mode.omits_input(key.object) {
                // It has no location if this worker has just rebuilt it from a returned copy.
                let copy = std::mem::take(object);
                lost_inputs.push((key.object, digest.unwrap_or_else(|| copy.digest())));
            } else if omitted_objects.contains(&key.object)
                || (context.lost.contains(&key) && task.mode.may_lack_input(key.object))
            {
                lost_inputs.extend(digest.map(|digest| (key.object, digest)));
            }
        }
        Box::new(Execution { task, inputs, lost_inputs })
    }

    fn remove_task(&mut self, sequence: Sequence) -> Option<Box<PendingTask>> {
        let pending = self.tasks.remove(&sequence)?;
        self.prefetch_bytes -= pending.prefetch_bytes;
        self.backlog.remove(&pending.rank);
        self.waiting_for_dataset.remove(&pending.rank);
        self.admitted.remove(&pending.rank);
        self.ready.remove(&pending.ready_rank);
        self.ready_chained.remove(&sequence);
        Some(pending)
    }

    pub fn is_pending(&self, sequence: Sequence) -> bool {
        self.tasks.contains_key(&sequence)
            || self.running.get(&sequence).is_some_and(|running| !running.is_abandoned)
    }

    fn list_waiting_tasks(&self, key: ObjectVersion) -> SmallVec<[Sequence; 4]> {
        self.missing_inputs.iter_tasks(key).collect()
    }
}
