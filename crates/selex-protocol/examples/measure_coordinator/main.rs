//! Measures the CPU time that the coordinator's state machine needs per request.
//!
//! Each half of each coordinator runs on its own thread, in steps of simulated time. Agreement, workers
//! and disks are replaced by fixed delays. Only the calls to the state machine are timed.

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

const REPLICA_COUNT: usize = 4;
const WORKER_COUNT: u16 = 20;
const THREAD_COUNT: u16 = 16;
const QUORUMS: Quorums = Quorums { replica_count: REPLICA_COUNT };
const LEADER: ReplicaId = ReplicaId(0);

const STEP: Duration = Duration::from_millis(2);
const REQUESTS_PER_STEP: usize = 400;
const STEP_COUNT: usize = 1500;
const RAMP_STEP_COUNT: usize = 500;
const WARM_UP_STEP_COUNT: usize = 750;
const STEPS_PER_BLOCK: usize = 4;
const STEPS_PER_TICK: usize = 5;
const STEPS_PER_EXECUTION: usize = 3;
const STEPS_PER_JOB: usize = 100;

struct Network {
    barrier: Barrier,
    inboxes: [Mutex<Vec<Input>>; REPLICA_COUNT],
    /// The batches that each replica has not yet verified.
    batches: [Mutex<Vec<RequestBatch>>; REPLICA_COUNT],
    latest_block: Mutex<Option<(Block, ProposedPayload)>>,
}

/// The inputs of an ordering half in one step.
struct OrderingStep {
    now: Now,
    forwarded: Vec<PlannedBatch>,
    inputs: Vec<OrderingInput>,
    submitted: Vec<(ConnectionId, UnverifiedRequest)>,
    proposal: Option<DecodedBlock>,
    is_proposing: bool,
}

struct Replica<'a> {
    id: ReplicaId,
    ordering: OrderingHalf,
    ordering_thread: rayon::ThreadPool,
    /// The submitted requests that the previous step has screened.
    screened: Vec<(ConnectionId, UnverifiedRequest)>,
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
    let (inboxes, batches, latest_block) = Default::default();
    let network = Network { barrier: Barrier::new(REPLICA_COUNT), inboxes, batches, latest_block };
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
        for client in (0..workload::CLIENT_COUNT).map(ClientId) {
            let proof = AddressProof::new(Digest::of_value("secret", &client), QUORUMS, id);
            let keys = vec![workload::create_key("client", client.0).public_key()];
            let options = selex_types::ReplyOptions { is_relayed: true, ..Default::default() };
            let subscription = ReplySubscription { proof: Some(proof), keys, options };
            ordering.handle_input(
                get_time(0),
                OrderingInput::Subscribe(get_connection(client), subscription),
            );
        }
        let builder = rayon::ThreadPoolBuilder::new().thread_name(move |_| format!("ordering{id}"));
        let ordering_thread = builder.num_threads(1).build().expect("a thread can be started");
        let (worker_events, jobs, cpu_times, tracking_events, screened) = Default::default();
        Self {
            id,
            ordering,
            ordering_thread,
            screened,
            tracking,
            tracking_events,
            network,
            worker_events,
            jobs,
            cpu_times,
        }
    }

    fn run_steps(mut self, mut remaining: &[Request]) {
        for step in 0..STEP_COUNT {
            // The rate rises gradually, since the limits on bytes follow the final blocks.
            let request_count = REQUESTS_PER_STEP * step.min(RAMP_STEP_COUNT) / RAMP_STEP_COUNT;
            let requests =
                remaining.split_off(..request_count).expect("each step has its requests");
            if step == WARM_UP_STEP_COUNT {
                self.cpu_times = Default::default();
            }
            let (inputs, ordering_step) =
                (self.collect_inputs(step), self.prepare_ordering_step(step, requests));
            self.network.barrier.wait();
            let events = self.run_ordering_step(ordering_step);
            let started_at = get_thread_time();
            let mut actions = self.run_tracking_step(step, inputs, events);
            self.cpu_times[1] += get_thread_time() - started_at;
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

    /// Does what the other threads of a coordinator do for the ordering half.
    fn prepare_ordering_step(&mut self, step: usize, requests: &[Request]) -> OrderingStep {
        let context = self.ordering.get_batch_context(get_time(step as u32));
        let create_batch = |requests, source| {
            let results = verify_requests(CLUSTER, requests).into_iter();
            PlannedBatch::new(
                &context,
                results.map(|result| result.expect("it is signed")).collect(),
                source,
            )
        };
        let batches = std::mem::take(&mut *self.network.batches[self.id.index()].lock().unwrap());
        let decode_requests = |batch| decode_batch(&PlanService, batch).expect("it is well-formed");
        let forwarded =
            batches.iter().map(|batch| create_batch(decode_requests(batch), Some(batch))).collect();
        let (connections, screened) = std::mem::take(&mut self.screened).into_iter().unzip();
        let mut inputs = Vec::from_iter(self.tracking_events.take().map(OrderingInput::Tracking));
        inputs.extend(step.is_multiple_of(STEPS_PER_TICK).then_some(OrderingInput::Tick));
        inputs.push(OrderingInput::Submit(create_batch(screened, None), connections));
        let latest_block = self.network.latest_block.lock().unwrap().clone();
        let mut proposal = None;
        match (step % STEPS_PER_BLOCK, latest_block) {
            (1, Some((block, payload))) if self.id != LEADER => {
                proposal = Some(DecodedBlock::new(&block, &payload.copies))
            }
            (3, Some((block, _))) => inputs.push(OrderingInput::Block(block)),
            _ => {}
        }
        let progress = CallProgress { needs_forwarding: true, ..CallProgress::default() };
        let plan_request = |request: &Request| {
            let planned = UnverifiedRequest::with_progress(&PlanService, request.clone(), progress);
            (get_connection(request.body.id.client), planned.expect("it is well-formed"))
        };
        let is_own = |request: &&Request| {
            request.body.id.client.0 as usize % REPLICA_COUNT == self.id.index()
        };
        let submitted = requests.iter().filter(is_own).map(plan_request).collect();
        let is_proposing = self.id == LEADER && step.is_multiple_of(STEPS_PER_BLOCK);
        OrderingStep {
            now: get_time(step as u32),
            forwarded,
            inputs,
            submitted,
            proposal,
            is_proposing,
        }
    }

    fn run_ordering_step(&mut self, step: OrderingStep) -> Option<OrderingEvents> {
        let Self { ordering, network, screened, cpu_times, .. } = self;
        let OrderingStep { now, forwarded, inputs, submitted, proposal, is_proposing } = step;
        let actions = self.ordering_thread.install(|| {
            let started_at = get_thread_time();
            forwarded
                .into_iter()
                .for_each(|batch| _ = ordering.submit_forwarded_batch(now, &batch));
            inputs.into_iter().for_each(|input| ordering.handle_input(now, input));
            *screened = ordering.filter_new_requests(now, submitted);
            proposal.as_ref().inspect(|block| drop(ordering.check_block(now, block, &[])));
            if is_proposing {
                let (height, proposed) =
                    (ordering.get_position().height.next(), ordering.propose(now, now.block, &[]));
                let block = Block {
                    height,
                    time: now.block,
                    digest: Digest::ZERO,
                    payload: proposed.bytes.clone(),
                };
                *network.latest_block.lock().unwrap() = Some((block, proposed));
            }
            ordering.predict_proposal();
            let actions = ordering.drain_actions();
            cpu_times[0] += get_thread_time() - started_at;
            actions
        });
        let mut events = None;
        for action in actions {
            match action {
                OrderingAction::SendToTracking(sent) => events = Some(sent),
                OrderingAction::Forward(batch) => {
                    for peer in QUORUMS.all().without(self.id).iter() {
                        let copy = RequestBatch::new(self.id, batch.get_bytes().to_vec().into());
                        self.network.batches[peer.index()].lock().unwrap().push(copy);
                    }
                }
                _ => {}
            }
        }
        events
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
            Action::SendTasks { worker, tasks } => {
                let mut commands = Vec::new();
                tasks.append_commands(&mut commands);
                for command in commands {
                    self.perform_action(step, Action::SendToWorker { worker, command });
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

fn get_connection(client: ClientId) -> ConnectionId {
    ConnectionId(client.0.into())
}

fn get_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn get_time(step: u32) -> Now {
    let local = LocalTime(1_000_000_000) + STEP * step;
    Now { local, block: Timestamp(local.0) }
}
