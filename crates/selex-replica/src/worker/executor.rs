//! The execution threads.
//!
//! At its low priority a thread can be preempted anywhere and for long, so the protocol threads must
//! never wait for one. Results therefore return through wait-free rings and an eventfd, instead of
//! a channel or a waker, which take locks around system calls. The job queue is locked only for one
//! removal, or for the insertions of one step.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::task::{Context, Poll};
use std::thread::{JoinHandle, Thread};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{ClockId, clock_gettime};
use selex_faults::{FaultSwitch, SLOW_EXECUTION_FACTOR};
use selex_protocol::worker::{Execution, Input, Rank, TentativeJob};
use selex_service::Service;
use selex_types::Attempt;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::crash_log::CrashLog;
use super::execution_cores::ExecutionCores;
use super::priority::{list_execution_cores, lower_thread_priority};
use super::watchdog::{ExecutionGuard, watch_thread};
use crate::threads::pin_thread_to_core;

/// A thread announces its results late by at most this much estimated work, so that short
/// executions share a wake-up.
const MAX_DEFERRED_COST_US: u32 = 500;
const RING_CAPACITY: usize = 256;

pub enum Work {
    Task(Box<Execution>, Attempt),
    Tentative(TentativeJob),
}

impl Work {
    /// Returns the declared cost, which predictions do not have.
    fn get_cost_us(&self) -> u32 {
        match self {
            Self::Task(execution, _) => execution.task().plan.cost_us,
            Self::Tentative(job) => job.find_executed_task().map_or(0, |task| task.plan.cost_us),
        }
    }
}

struct Job {
    rank: Rank,
    work: Work,
    is_slow: bool,
    sleeps: bool,
}

struct Shared {
    /// In ascending order of rank, in which nearly all jobs arrive.
    jobs: Mutex<VecDeque<Job>>,
    cores: Arc<ExecutionCores>,
    /// Never read: readiness is edge-triggered, and each write is an edge.
    event: Arc<OwnedFd>,
    /// The event has been written since the driver last began to collect results.
    is_announced: AtomicBool,
    is_stopped: AtomicBool,
    /// Held during each execution: for writing if [`Attempt::is_exclusive`].
    execution_lock: RwLock<()>,
}

impl Shared {
    fn lock_jobs(&self) -> MutexGuard<'_, VecDeque<Job>> {
        self.jobs.lock().expect("the queue does not panic")
    }
}

pub struct Executor {
    shared: Arc<Shared>,
    threads: Vec<(Thread, rtrb::Consumer<Input>)>,
    event: AsyncFd<Arc<OwnedFd>>,
    pub sleeping_execution_count: u64,
}

impl Executor {
    pub fn spawn(
        service: &Arc<dyn Service>,
        crash_log: &CrashLog,
        thread_count: usize,
        use_low_priority: bool,
        is_embedded: bool,
    ) -> io::Result<Self> {
        let event = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let shared = Arc::new(Shared {
            jobs: Mutex::default(),
            cores: ExecutionCores::new(list_execution_cores(thread_count)?, thread_count),
            event: event.clone(),
            is_announced: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            execution_lock: RwLock::default(),
        });
        if is_embedded {
            shared.cores.share_with_coordinator();
        }
        let event = register_event(event)?;
        let mut executor = Self { shared, threads: Vec::new(), event, sleeping_execution_count: 0 };
        for index in 0..thread_count {
            let (outputs, consumer) = rtrb::RingBuffer::new(RING_CAPACITY);
            let (shared, service) = (executor.shared.clone(), service.clone());
            let guard = Arc::new(ExecutionGuard::new(crash_log.get_files(), index, is_embedded));
            let thread = ExecutionThread { index, shared, service, guard: guard.clone(), outputs };
            let core = executor.shared.cores.cores.get(index).copied();
            let thread = spawn_thread(format!("execute-{index}"), use_low_priority, move || {
                if let Some(core) = core {
                    pin_thread_to_core(core);
                }
                thread.run();
            })?;
            executor.threads.push((thread.thread().clone(), consumer));
            watch_thread(guard, thread)?;
        }
        Ok(executor)
    }

    /// Queues all of `work`.
    pub fn submit_work(&mut self, work: &mut Vec<Work>, faults: &FaultSwitch) {
        let job_count = work.len();
        if job_count == 0 {
            return;
        }
        let (is_slow, sleeps) = (faults.get_faults().slow, faults.has_sleeping_executions());
        self.sleeping_execution_count += u64::from(sleeps) * job_count as u64;
        let mut jobs = self.shared.lock_jobs();
        for work in work.drain(..) {
            let rank = match &work {
                Work::Task(execution, _) => Rank::of_task(execution.task()),
                Work::Tentative(job) => job.get_rank(),
            };
            let index = jobs.iter().rposition(|job| job.rank < rank).map_or(0, |index| index + 1);
            jobs.insert(index, Job { rank, work, is_slow, sleeps });
        }
        drop(jobs);
        self.unpark_threads(job_count);
    }

    /// Wakes up to `count` parked threads.
    fn unpark_threads(&self, count: usize) {
        let parked = self.shared.cores.take_parked_threads(rustix::thread::sched_getcpu());
        parked.take(count).for_each(|index| self.threads[index].0.unpark());
    }

    /// Appends the finished executions, and has `context` woken for later ones.
    pub fn poll_outputs(
        &mut self,
        context: &mut Context,
        inputs: &mut Vec<Input>,
    ) -> io::Result<()> {
        while let Poll::Ready(readiness) = self.event.poll_read_ready(context) {
            readiness?.clear_ready();
        }
        self.shared.is_announced.swap(false, SeqCst);
        for (_, outputs) in &mut self.threads {
            inputs.extend(std::iter::from_fn(|| outputs.pop().ok()));
        }
        Ok(())
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, SeqCst);
        self.threads.iter().for_each(|(thread, _)| thread.unpark());
    }
}

struct ExecutionThread {
    index: usize,
    shared: Arc<Shared>,
    service: Arc<dyn Service>,
    guard: Arc<ExecutionGuard>,
    outputs: rtrb::Producer<Input>,
}

impl ExecutionThread {
    fn run(mut self) {
        // The estimated work since the oldest result that has not been announced.
        let mut deferred_cost_us: Option<u32> = None;
        // Reading the clock is a system call, so the end of one job is the start of the next.
        let mut last_cpu_time = None;
        while !self.shared.is_stopped.load(SeqCst) {
            if self.outputs.is_full() {
                self.announce_outputs();
                std::thread::sleep(Duration::from_millis(1));
                continue;
            }
            let job = self.shared.lock_jobs().pop_front();
            let cost_us = job.as_ref().map_or(u32::MAX, |job| job.work.get_cost_us());
            deferred_cost_us = deferred_cost_us.map(|deferred| deferred.saturating_add(cost_us));
            if deferred_cost_us.take_if(|deferred| *deferred > MAX_DEFERRED_COST_US).is_some() {
                self.announce_outputs();
            }
            match job {
                Some(job) => {
                    let start = last_cpu_time.unwrap_or_else(get_thread_cpu_time);
                    last_cpu_time = self.run_job(job, start);
                    deferred_cost_us.get_or_insert(0);
                }
                None => {
                    last_cpu_time = None;
                    self.wait_for_job()
                }
            }
        }
    }

    /// Takes the thread's CPU time at the job's start, and returns that at its end if it has read it.
    fn run_job(
        &mut self,
        Job { work, is_slow, sleeps, .. }: Job,
        start: Duration,
    ) -> Option<Duration> {
        let declared_cost = Duration::from_micros(work.get_cost_us().into());
        let started_at = sleeps.then(Instant::now);
        let (lock, service) = (&self.shared.execution_lock, &*self.service);
        let mut input = match work {
            Work::Task(execution, attempt) => {
                let _writer = attempt.is_exclusive.then(|| lock.write());
                let _reader = (!attempt.is_exclusive).then(|| lock.read());
                let output =
                    self.guard.run_task(execution.task(), attempt, || execution.run(service));
                Input::Executed { output, cpu_us: 0 }
            }
            Work::Tentative(job) => {
                let _reader = lock.read();
                let output = self.guard.run_tentative_job(job.get_number(), || job.run(service));
                Input::TentativeFinished { output, cpu_us: 0 }
            }
        };
        let end = get_thread_cpu_time();
        let mut cpu_time = end - start;
        if let Some(started_at) = started_at {
            cpu_time =
                cpu_time.max(declared_cost) * if is_slow { SLOW_EXECUTION_FACTOR } else { 1 };
            std::thread::sleep(cpu_time.saturating_sub(started_at.elapsed()));
        } else if is_slow {
            cpu_time *= SLOW_EXECUTION_FACTOR;
            while get_thread_cpu_time() - start < cpu_time {}
        }
        if let Input::Executed { cpu_us, .. } | Input::TentativeFinished { cpu_us, .. } = &mut input
        {
            *cpu_us = cpu_time.as_micros().try_into().unwrap_or(u32::MAX);
        }
        self.outputs.push(input).expect("the ring had room before the job started");
        (!is_slow && !sleeps).then_some(end)
    }

    fn announce_outputs(&self) {
        if !self.shared.is_announced.swap(true, SeqCst) {
            rustix::io::write(&*self.shared.event, &1u64.to_ne_bytes())
                .expect("the eventfd's 64-bit counter has room");
        }
    }

    fn wait_for_job(&self) {
        let is_parked = &self.shared.cores.is_parked[self.index];
        is_parked.store(true, SeqCst);
        if self.shared.lock_jobs().is_empty() {
            std::thread::park();
        }
        is_parked.store(false, SeqCst);
    }
}

fn spawn_thread(
    name: String,
    use_low_priority: bool,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name).spawn(move || {
        if use_low_priority && let Err(error) = lower_thread_priority() {
            tracing::warn!(%error, "cannot lower the priority of an execution thread");
        }
        run();
    })
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[allow(unsafe_code)]
fn register_event(event: Arc<OwnedFd>) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: the `Arc` keeps the descriptor open and unchanged for as long as the `AsyncFd` exists.
    Ok(unsafe { AsyncFd::register_with_interest(event, Interest::READABLE) }?)
}
