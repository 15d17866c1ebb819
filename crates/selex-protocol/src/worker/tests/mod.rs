//! Scenarios for one worker of a four-replica cluster. The test plays the coordinator and the peers.

mod abandoned_blocks;
mod escalation;
mod fetching;
mod persistence;
mod prediction;
mod scheduling;
mod serving;
mod source_window;
mod speculation;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use selex_testing::{IncrementService, create_increment_task};
use selex_types::limits::PAGE_BYTES;
use selex_types::*;

use super::*;

const SERVICE: IncrementService = IncrementService { object_bytes: 3 * PAGE_BYTES };
const CACHE_BYTES: u64 = 1 << 20;
const REPAIR_BYTES_PER_SECOND: u64 = 10 << 20;

/// Returns the object after `value` increments.
fn create_object(value: u8) -> Object {
    let mut bytes = vec![0; 3 * PAGE_BYTES];
    bytes[0] = value;
    Object::from_bytes(bytes.into()).unwrap()
}

fn create_key(object: u64, version: u64) -> ObjectVersion {
    ObjectVersion { object: ObjectId(object), version: Sequence(version) }
}

fn create_address(replica: u8) -> WorkerAddress {
    WorkerAddress { replica: ReplicaId(replica), worker: WorkerId(0) }
}

fn create_location(value: u8, producers: &[u8]) -> Location {
    let producers = producers.iter().copied().map(create_address).collect();
    Location { digest: create_object(value).digest(), producers }
}

fn create_directory(worker_count: u16) -> Directory {
    let key = PublicKey([0; 32]);
    let member = Member { key, peer_address: String::new(), client_address: String::new() };
    let create_info = |id| WorkerInfo {
        id: WorkerId(id),
        key,
        address: String::new(),
        thread_count: 1,
        proof: selex_types::Signature([0; 64]),
        max_logic_version: selex_types::LogicVersion::INITIAL,
        is_draining: id > 0,
    };
    Directory {
        revision: 0,
        parameters: Parameters::new(ExecutionMode::Selective, 0, Bytes::new()),
        membership: Membership { epoch: 0, first_height: Height(1), members: vec![member; 4] },
        workers: vec![(0..worker_count).map(create_info).collect(); 4],
        administrator_keys: Vec::new(),
        demoted: ReplicaSet::EMPTY,
        suspected: ReplicaSet::EMPTY,
    }
}

/// Returns the command to increment `object`.
fn create_task(sequence: u64, object: ObjectId, input: TaskInput) -> WorkerCommand {
    WorkerCommand::Execute(create_increment_task(sequence, object, input, 4000))
}

#[derive(Debug)]
struct SentRequest {
    source: WorkerAddress,
    fetch_id: u64,
    key: ObjectVersion,
    base: Vec<BasePage>,
}

impl SentRequest {
    fn is_marker(&self) -> bool {
        self.key.version == acquisition::MARKER_VERSION
    }
}

/// The worker of replica 0, with one thread and a disk that answers at once.
struct Harness {
    worker: Worker,
    now: LocalTime,
    disk: BTreeMap<ObjectVersion, Object>,
    /// The disk at the last sync.
    durable_disk: BTreeMap<ObjectVersion, Object>,
    is_disk_unreadable: bool,
    sync_count: usize,
    load_count: usize,
    events: Vec<WorkerEvent>,
    executions: VecDeque<Execution>,
    tentative_jobs: VecDeque<TentativeJob>,
    requests: VecDeque<SentRequest>,
    responses: Vec<Option<ObjectDelta>>,
    refusal_count: usize,
}

impl Harness {
    fn new() -> Self {
        Self::with_prediction(1, false)
    }

    fn with_prediction(thread_count: usize, allows_prediction: bool) -> Self {
        let config = WorkerConfig {
            address: create_address(0),
            thread_count,
            cache_bytes: CACHE_BYTES,
            repair_bytes_per_second: REPAIR_BYTES_PER_SECOND,
        };
        let mut harness = Self {
            worker: Worker::new(config, Arc::new(SERVICE), allows_prediction),
            now: LocalTime(1 << 50),
            disk: BTreeMap::new(),
            durable_disk: BTreeMap::new(),
            is_disk_unreadable: false,
            sync_count: 0,
            load_count: 0,
            events: Vec::new(),
            executions: VecDeque::new(),
            tentative_jobs: VecDeque::new(),
            requests: VecDeque::new(),
            responses: Vec::new(),
            refusal_count: 0,
        };
        harness.send_command(WorkerCommand::Directory(create_directory(1).into()));
        harness
    }

    fn send_command(&mut self, command: WorkerCommand) {
        self.send_commands([command]);
    }

    fn send_commands(&mut self, commands: impl IntoIterator<Item = WorkerCommand>) {
        self.handle_inputs(commands.into_iter().map(Input::Command).collect());
    }

    fn submit_task(&mut self, sequence: u64, input: ObjectVersion, location: Option<Location>) {
        let version = TaskInput::Version { version: input.version, location };
        self.send_command(create_task(sequence, input.object, version));
    }

    fn stabilize(&mut self, sequence: u64, changes: &[ObjectVersion]) {
        let (sequence, changes) = (Sequence(sequence), changes.to_vec());
        self.send_command(WorkerCommand::Stabilize { sequence, changes });
    }

    fn handle_inputs(&mut self, mut inputs: Vec<Input>) {
        loop {
            inputs.into_iter().for_each(|input| self.worker.handle(self.now, input));
            let mut actions = Vec::new();
            self.worker.poll_actions(self.now, &mut actions);
            inputs = actions.into_iter().filter_map(|action| self.run_action(action)).collect();
            if inputs.is_empty() {
                return;
            }
        }
    }

    fn run_action(&mut self, action: Action) -> Option<Input> {
        match action {
            Action::Report(event) => self.events.push(event),
            Action::Send { message: FetchMessage::Response { delta, .. }, .. } => {
                self.responses.push(delta);
            }
            Action::Send { message: FetchMessage::Busy { .. }, .. } => self.refusal_count += 1,
            Action::Send {
                recipient,
                message:
                    FetchMessage::Request { fetch_id, key, base }
                    | FetchMessage::RequestWithDigest { fetch_id, key, base, .. },
            } => {
                let Peer::Worker(source) = recipient else { panic!("request to {recipient:?}") };
                self.requests.push_back(SentRequest { source, fetch_id, key, base });
            }
            Action::Execute(execution) => self.executions.push_back(*execution),
            Action::RunTentative(job) => self.tentative_jobs.push_back(job),
            Action::Load { id, key, .. } => {
                self.load_count += 1;
                let newest = self.disk.range(create_key(key.object.0, 0)..=key).next_back();
                let result = newest.map_or(LoadResult::Absent, |(key, object)| LoadResult::Found {
                    version: key.version,
                    object: object.clone(),
                });
                return Some(Input::Loaded { id, result });
            }
            Action::Store(operation) => return Some(Input::Stored(self.run_operation(operation))),
        }
        None
    }

    fn run_operation(&mut self, operation: StoreOperation) -> StoreResult {
        match operation {
            StoreOperation::CheckPresence(entries) => {
                let get_presence = |entry: &ObjectEntry| {
                    if self.disk.get(&entry.key()).map(Object::digest) == Some(entry.digest) {
                        return match self.is_disk_unreadable {
                            true => Presence::Unreadable,
                            false => Presence::Present,
                        };
                    }
                    let base = self.find_base(entry.key()).map(Object::get_page_digests);
                    base.map_or(Presence::Absent, Presence::Outdated)
                };
                return StoreResult::Presence(entries.iter().map(get_presence).collect());
            }
            StoreOperation::Write(writes) => {
                self.disk.extend(writes.into_iter().map(|write| (write.key, write.object)));
            }
            StoreOperation::Patch(patches) => {
                let write_patch = |(key, patch): (ObjectVersion, ObjectPatch)| {
                    let object = self.find_base(key).and_then(|base| patch.apply_to(base));
                    object.map(|object| self.disk.insert(key, object)).is_some()
                };
                return StoreResult::Patched(patches.into_iter().map(write_patch).collect());
            }
            StoreOperation::Sync => {
                self.durable_disk = self.disk.clone();
                self.sync_count += 1;
            }
            StoreOperation::Prune(sequence) => {
                let covered = self.disk.keys().filter(|key| key.version <= sequence);
                let newest_versions: BTreeMap<_, _> =
                    covered.map(|key| (key.object, key.version)).collect();
                self.disk.retain(|key, _| newest_versions.get(&key.object) <= Some(&key.version));
            }
            StoreOperation::Release { bucket, sequence } => self.disk.retain(|stored, _| {
                get_bucket(stored.object, 64) != bucket || stored.version > sequence
            }),
        }
        StoreResult::Done(DiskSpace::Sufficient)
    }

    fn find_base(&self, key: ObjectVersion) -> Option<&Object> {
        self.disk.range(create_key(key.object.0, 0)..key).next_back().map(|(_, base)| base)
    }

    /// Passes time, polling the worker only at its deadlines.
    fn advance_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while let Some(deadline) = self.worker.get_deadline().filter(|deadline| *deadline <= end) {
            assert!(deadline > self.now, "the worker left deadline {deadline} unhandled");
            self.now = deadline;
            self.handle_inputs(Vec::new());
        }
        self.now = end;
    }

    /// Runs executions until none is queued. Returns each one's sequence and written digest.
    fn run_executions(&mut self) -> Vec<(u64, Digest)> {
        let mut results = Vec::new();
        while let Some(execution) = self.executions.pop_front() {
            let output = execution.run(&SERVICE);
            results.push((output.sequence.0, output.outcome.write_digests[0]));
            self.handle_inputs(vec![Input::Executed { output, cpu_us: 0 }]);
        }
        results
    }

    #[track_caller]
    fn assert_executions(&mut self, expected: &[(u64, u8)]) {
        let to_digest = |&(sequence, value): &(u64, u8)| (sequence, create_object(value).digest());
        assert_eq!(self.run_executions(), expected.iter().map(to_digest).collect::<Vec<_>>());
    }

    #[track_caller]
    fn take_only_request(&mut self) -> SentRequest {
        assert_eq!(self.requests.len(), 1, "{:?}", self.requests);
        self.requests.pop_front().unwrap()
    }

    /// Responds with the object of `value`, or with a miss. A marker always gets a miss.
    fn respond(&mut self, request: &SentRequest, value: Option<u8>) {
        let value = value.filter(|_| !request.is_marker());
        let delta = value.map(|value| create_object(value).compute_delta(&request.base));
        let message = FetchMessage::Response { fetch_id: request.fetch_id, delta };
        self.handle_inputs(vec![Input::Message { sender: Peer::Worker(request.source), message }]);
    }

    /// Responds to all requests, also those that the responses cause, and returns them.
    fn respond_to_all(
        &mut self,
        get_value: impl Fn(&SentRequest) -> Option<u8>,
    ) -> Vec<SentRequest> {
        let mut answered = Vec::new();
        while let Some(request) = self.requests.pop_front() {
            self.respond(&request, get_value(&request));
            answered.push(request);
        }
        answered
    }
}
