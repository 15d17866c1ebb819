//! Measures the CPU time that the coordinator's state machine needs per request.
//!
//! Ten coordinators run on a thread each, in steps of simulated time. Agreement, workers and disks
//! are replaced by fixed delays. Only the calls to the state machine are timed.

mod workload;

use std::collections::VecDeque;
use std::sync::{Arc, Barrier, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use selex_protocol::Tuning;
use selex_protocol::coordinator::*;
use selex_types::*;
use workload::{CLUSTER, PlanService};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPLICA_COUNT: usize = 10;
const WORKER_COUNT: u16 = 20;
const THREAD_COUNT: u16 = 16;
const LEADER: ReplicaId = ReplicaId(0);

const STEP: Duration = Duration::from_millis(2);
const REQUESTS_PER_STEP: usize = 400;
const STEP_COUNT: usize = 1750;
const WARM_UP_STEP_COUNT: usize = 750;
const STEPS_PER_BLOCK: usize = 4;
const STEPS_PER_TICK: usize = 5;
const STEPS_PER_EXECUTION: usize = 3;
const STEPS_PER_JOB: usize = 100;
const VERIFICATION_BATCH_LENGTH: usize = 16_384;

struct Network {
    barrier: Barrier,
    inboxes: [Mutex<Vec<Input>>; REPLICA_COUNT],
    latest_block: Mutex<Option<Block>>,
}

struct Replica<'a> {
    id: ReplicaId,
    ordering: OrderingHalf,
    tracking: TrackingHalf,
    tracking_events: Option<TrackingEvents>,
    network: &'a Network,
    /// Each with the step in which it is due.
    worker_events: VecDeque<(usize, (WorkerId, WorkerEvent))>,
    jobs: VecDeque<(usize, JoinHandle<JobOutput>)>,
    /// Of the ordering half and of the tracking half.
    cpu_times: [Duration; 2],
}

fn main() {
    let genesis = workload::create_genesis(REPLICA_COUNT);
    let requests = workload::create_requests(STEP_COUNT * REQUESTS_PER_STEP);
    let (inboxes, latest_block) = Default::default();
    let network = Network { barrier: Barrier::new(REPLICA_COUNT), inboxes, latest_block };
    std::thread::scope(|scope| {
        for id in ReplicaSet::all(REPLICA_COUNT).iter() {
            let (genesis, network, requests) = (genesis.clone(), &network, &requests);
            let thread = std::thread::Builder::new().name(format!("replica{id}"));
            let run_replica = move || Replica::new(id, genesis, network).run_steps(requests);
            thread.spawn_scoped(scope, run_replica).expect("a thread can be started");
        }
    });
}

impl<'a> Replica<'a> {
    fn new(id: ReplicaId, genesis: StableCheckpoint, network: &'a Network) -> Self {
        let control = genesis.snapshot.control().clone();
        let key = workload::create_key("replica", id.0.into());
        let config = CoordinatorConfig {
            cluster: CLUSTER,
            replica: id,
            key: key.clone(),
            parameters: control.parameters,
            membership: control.membership,
            expected_workers: (0..WORKER_COUNT).map(WorkerId).collect(),
            history_retention: Default::default(),
            tuning: Tuning::default(),
            nonce_seed: 0,
        };
        let (service, snapshot) = (Arc::new(PlanService), Some(genesis.snapshot.clone()));
        let mut ordering =
            OrderingHalf::new(config.clone(), service.clone(), snapshot, get_time(0))
                .expect("the initial state is decodable");
        let mut tracking =
            TrackingHalf::new(config, service, Some(genesis), Default::default(), get_time(0));
        ordering.handle_input(get_time(0), OrderingInput::Voting(true));
        for worker in (0..WORKER_COUNT).map(WorkerId) {
            let key = workload::create_key("worker", u32::from(id.0) << 16 | u32::from(worker.0));
            let worker = selex_types::WorkerAddress { replica: id, worker };
            let info = WorkerInfo::create_signed(
                CLUSTER,
                &key,
                worker,
                "",
                THREAD_COUNT,
                selex_types::LogicVersion::INITIAL,
            );
            tracking.handle_input(get_time(0), Input::WorkerJoined(info));
        }
        let (worker_events, jobs, cpu_times, tracking_events) = Default::default();
        Self { id, ordering, tracking, tracking_events, network, worker_events, jobs, cpu_times }
    }

    fn run_steps(mut self, requests: &[Request]) {
        let mut requests = verify_on_other_thread(requests).into_iter();
        for step in 0..STEP_COUNT {
            let batch = requests.by_ref().take(REQUESTS_PER_STEP).collect();
            if step == WARM_UP_STEP_COUNT {
                self.cpu_times = Default::default();
            }
            let inputs = self.collect_inputs(step);
            let proposal =
                (step % STEPS_PER_BLOCK == 1).then(|| DecodedBlock::new(&self.get_block()));
            self.network.barrier.wait();
            let started_at = get_thread_time();
            let events = self.run_ordering_step(step, batch, proposal.as_ref());
            let ordered_at = get_thread_time();
            let mut actions = self.run_tracking_step(step, inputs, events);
            self.cpu_times[0] += ordered_at - started_at;
            self.cpu_times[1] += get_thread_time() - ordered_at;
            actions.drain(..).for_each(|action| self.perform_action(step, action));
            self.tracking.reuse_actions(actions);
            self.network.barrier.wait();
        }
        let request_count = (STEP_COUNT - WARM_UP_STEP_COUNT) * REQUESTS_PER_STEP;
        let counters = self.tracking.get_status().counters;
        println!(
            "replica {}{}: {:.2?} µs per request in ordering and tracking; {} certified, {} escalated, {} checkpoints",
            self.id,
            if self.id == LEADER { " (leader)" } else { "" },
            self.cpu_times.map(|time| time.as_secs_f64() * 1e6 / request_count as f64),
            counters.certified_request_count,
            counters.escalated_request_count,
            counters.stable_checkpoint_count,
        );
    }

    fn collect_inputs(&mut self, step: usize) -> Vec<Input> {
        let mut inputs =
            std::mem::take(&mut *self.network.inboxes[self.id.index()].lock().unwrap());
        let due_events =
            std::iter::from_fn(|| self.worker_events.pop_front_if(|(due, _)| *due <= step));
        inputs.push(Input::WorkerEvents(due_events.map(|(_, event)| event).collect()));
        while let Some((_, job)) = self.jobs.pop_front_if(|(due, _)| *due <= step) {
            inputs.push(Input::JobFinished(job.join().expect("a job does not panic")));
        }
        inputs.extend(step.is_multiple_of(STEPS_PER_TICK).then_some(Input::Tick));
        inputs
    }

    #[inline(never)]
    fn run_ordering_step(
        &mut self,
        step: usize,
        requests: Vec<VerifiedRequest>,
        proposal: Option<&DecodedBlock>,
    ) -> Option<OrderingEvents> {
        let (ordering, now) = (&mut self.ordering, get_time(step as u32));
        let events = self.tracking_events.take().map(OrderingInput::Tracking);
        let tick = step.is_multiple_of(STEPS_PER_TICK).then_some(OrderingInput::Tick);
        events.into_iter().chain(tick).for_each(|input| ordering.handle_input(now, input));
        let submissions = requests.into_iter().map(|request| (ConnectionId(1), request));
        ordering.handle_input(now, OrderingInput::Submit(submissions.collect()));
        proposal.inspect(|block| drop(ordering.check_block(now, block, &[])));
        match step % STEPS_PER_BLOCK {
            0 if self.id == LEADER => {
                let height = ordering.get_position().height.next();
                let payload = ordering.propose(now, now.block, &[]).bytes;
                let block = Block { height, time: now.block, digest: Digest::ZERO, payload };
                *self.network.latest_block.lock().unwrap() = Some(block);
            }
            3 => self.ordering.handle_input(now, OrderingInput::Block(self.get_block())),
            _ => {}
        }
        self.ordering.predict_proposal();
        self.ordering.drain_actions().into_iter().find_map(|action| match action {
            OrderingAction::SendToTracking(events) => Some(events),
            _ => None,
        })
    }

    #[inline(never)]
    fn run_tracking_step(
        &mut self,
        step: usize,
        inputs: Vec<Input>,
        events: Option<OrderingEvents>,
    ) -> Vec<Action> {
        for input in inputs.into_iter().chain(events.map(Input::Ordering)) {
            self.tracking.handle_input(get_time(step as u32), input);
        }
        self.tracking.handle_timeouts();
        self.tracking.drain_actions()
    }

    fn get_block(&self) -> Block {
        self.network.latest_block.lock().unwrap().clone().expect("the leader has proposed")
    }

    fn perform_action(&mut self, step: usize, action: Action) {
        let send_input = |recipient: ReplicaId, input| {
            self.network.inboxes[recipient.index()].lock().unwrap().push(input);
        };
        match action {
            Action::SendToPeers { recipients, message, .. } => {
                let frame = encode(&message);
                for recipient in recipients.iter() {
                    let message = decode(&frame).expect("a message is decodable");
                    send_input(recipient, Input::Peer { sender: self.id, message });
                }
            }
            Action::SendToWorker { worker, command } => {
                let event = match command {
                    WorkerCommand::Execute(task) => WorkerEvent::Executed {
                        is_imposed: false,
                        sequence: task.sequence,
                        outcome: workload::create_outcome(&task),
                        usage: Default::default(),
                    },
                    WorkerCommand::Speculate { id, task } => WorkerEvent::Speculated {
                        id,
                        sequence: task.sequence,
                        outcome: workload::create_outcome(&task),
                        usage: Default::default(),
                    },
                    WorkerCommand::Persist(job) => WorkerEvent::Persisted(vec![job.id]),
                    _ => return,
                };
                self.worker_events.push_back((step + STEPS_PER_EXECUTION, (worker, event)));
            }
            Action::RunJob(job) => {
                let thread = std::thread::Builder::new().name("job".into()).spawn(|| job.run());
                self.jobs
                    .push_back((step + STEPS_PER_JOB, thread.expect("a thread can be started")));
            }
            Action::SaveCheckpoint(checkpoint) => {
                send_input(self.id, Input::CheckpointSaved(checkpoint.certificate.height));
            }
            Action::WriteHistory(write) => {
                let create_entry = |item: &HistoryItem| HistoryEntry {
                    summary: item.summarize(),
                    location: HistoryLocation { segment: 0, offset: 0, byte_count: 0 },
                };
                let entries = write.items.iter().map(create_entry).collect();
                send_input(
                    self.id,
                    Input::HistoryWritten(HistoryWritten { entries, free_bytes: 0 }),
                );
            }
            Action::SendToOrdering(events) => self.tracking_events = Some(events),
            Action::Halt(reason) => panic!("replica {} halted: {reason}", self.id),
            _ => {}
        }
    }
}

/// Returns copies of `requests` that another thread has allocated, as in a replica's process.
fn verify_on_other_thread(requests: &[Request]) -> Vec<VerifiedRequest> {
    let verify_batch = |batch: &[Request]| {
        let copies: Vec<Request> = decode(&encode(batch)).expect("requests are decodable");
        let planned =
            copies.into_iter().flat_map(|copy| UnverifiedRequest::new(&PlanService, copy));
        let results = verify_requests(CLUSTER, planned.collect()).into_iter();
        results.map(|result| result.expect("the request is valid"))
    };
    let verify_all = || requests.chunks(VERIFICATION_BATCH_LENGTH).flat_map(verify_batch).collect();
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("verify".into());
        thread.spawn_scoped(scope, verify_all).expect("a thread can be started").join().unwrap()
    })
}

fn get_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn get_time(step: u32) -> Now {
    let local = LocalTime(1_000_000_000) + STEP * step;
    Now { local, block: Timestamp(local.0) }
}
