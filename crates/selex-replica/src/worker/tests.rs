//! Workers with real stores, threads and links. The test plays their coordinators.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_faults::Faults;
use selex_testing::{IncrementService, create_increment_task};
use selex_transport::{Limits, Priority, Purpose, TransportError};
use selex_types::limits::MAX_FETCH_RESPONSE_BYTES;
use selex_types::*;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::*;

const OBJECT_BYTES: usize = 200_000;
const CLUSTER: ClusterId = ClusterId([1; 16]);

struct TestWorker {
    info: WorkerInfo,
    faults: FaultSwitch,
    directory: Option<Directory>,
    commands: UnboundedSender<Vec<WorkerCommand>>,
    events: UnboundedReceiver<Vec<WorkerEvent>>,
}

impl TestWorker {
    async fn start(cluster: &ClusterConfig, replica: u8, store_directory: PathBuf) -> Self {
        let faults = FaultSwitch::new(true);
        let options = WorkerOptions {
            cluster: cluster.clone(),
            address: WorkerAddress { replica: ReplicaId(replica), worker: WorkerId(0) },
            key: SecretKey::generate(),
            settings: WorkerSettings {
                address: "127.0.0.1:0".into(),
                execution_thread_count: Some(2),
                ..WorkerSettings::default()
            },
            store_directory,
            service_factory: |_| Ok(Arc::new(IncrementService { object_bytes: OBJECT_BYTES })),
            faults: faults.clone(),
        };
        let mut driver = WorkerDriver::open(options).await.unwrap();
        let address = driver.listener.local_address().to_string();
        let info = WorkerInfo { address, ..driver.get_info() };
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = mpsc::unbounded_channel();
        let send_events = move |batch| drop(event_sender.send(batch));
        let mut link = EmbeddedLink { commands: command_receiver, send_events };
        tokio::spawn(async move { driver.run(&mut link).await.unwrap() });
        Self { info, faults, directory: None, commands, events }
    }

    /// Returns the first `count` values that `select` finds in the events.
    async fn collect_events<T>(
        &mut self,
        count: usize,
        select: fn(WorkerEvent) -> Option<T>,
    ) -> Vec<T> {
        let mut values = Vec::new();
        let receive = async {
            while values.len() < count {
                values.extend(self.events.recv().await.unwrap().into_iter().filter_map(select));
            }
        };
        tokio::time::timeout(Duration::from_secs(60), receive).await.expect("events arrive");
        values
    }

    /// Creates the objects `numbers`, each by the request with its number.
    async fn create_objects(&mut self, numbers: Range<u64>) -> Vec<ObjectEntry> {
        self.commands
            .send(numbers.clone().map(create_task).map(WorkerCommand::Execute).collect())
            .unwrap();
        self.collect_events(numbers.count(), |event| {
            let WorkerEvent::Executed { sequence, outcome, .. } = event else { return None };
            let digest = outcome.write_digests[0];
            Some(ObjectEntry::from_digest(ObjectId(sequence.0), sequence, digest))
        })
        .await
    }

    fn start_persist_job(&self, entries: &[ObjectEntry], priority: PersistPriority) {
        let entries = entries.iter().map(|&entry| (entry, Vec::new())).collect();
        let job =
            PersistJob { id: PersistJobId(0), priority, verifies_stored_pages: false, entries };
        self.commands.send(vec![WorkerCommand::Persist(job)]).unwrap();
    }

    async fn wait_until_persisted(&mut self) {
        self.collect_events(1, |event| matches!(event, WorkerEvent::Persisted(_)).then_some(()))
            .await;
    }
}

/// Starts the workers of replicas 0 and 1 of four.
async fn start_workers(administrator: &SecretKey) -> (tempfile::TempDir, [TestWorker; 2]) {
    let root = tempfile::tempdir().unwrap();
    let (peer_address, client_address) = Default::default();
    let member = Member { key: PublicKey([0; 32]), peer_address, client_address };
    let cluster = ClusterConfig {
        restored_from: Vec::new(),
        id: CLUSTER,
        parameters: Parameters::new(ExecutionMode::Selective, 0, Bytes::new()),
        membership: Membership { epoch: 0, first_height: Height(1), members: vec![member; 4] },
    };
    let mut workers = [
        TestWorker::start(&cluster, 0, root.path().join("0")).await,
        TestWorker::start(&cluster, 1, root.path().join("1")).await,
    ];
    let directory = Directory {
        revision: 0,
        parameters: cluster.parameters,
        membership: cluster.membership,
        workers: workers.iter().map(|worker| vec![worker.info.clone()]).collect(),
        administrator_keys: vec![administrator.public_key()],
        demoted: ReplicaSet::EMPTY,
        suspected: ReplicaSet::EMPTY,
    };
    for worker in &mut workers {
        worker.directory = Some(directory.clone());
        worker.commands.send(vec![WorkerCommand::Directory(directory.clone().into())]).unwrap();
    }
    (root, workers)
}

/// Returns the request `number`, which creates the object with that number.
pub(super) fn create_task(number: u64) -> Task {
    create_increment_task(number, ObjectId(number), TaskInput::Absent, number as u32 % 3 * 200)
}

#[tokio::test]
async fn repair_rejects_wrong_bytes_and_finishes_after_the_fault() {
    let (_root, [mut producer, mut repairer]) = start_workers(&SecretKey::generate()).await;
    producer.faults.set_faults(Faults { wrong_object: true, ..Faults::default() });
    let select_result = |event| {
        matches!(event, WorkerEvent::WrongBytes(_) | WorkerEvent::Persisted(_)).then_some(event)
    };
    // In half of its 700 ms periods, the fault sends correct bytes 1 s late instead of wrong ones.
    // A job that falls entirely into such periods finishes, so jobs follow until one does not.
    for first_number in (1..2000).step_by(50) {
        let entries = producer.create_objects(first_number..first_number + 50).await;
        let started_at = Instant::now();
        repairer.start_persist_job(&entries, PersistPriority::Repair);
        let events = repairer.collect_events(1, select_result).await;
        if events[0] == WorkerEvent::WrongBytes(ReplicaId(0)) {
            producer.faults.set_faults(Faults::default());
            return repairer.wait_until_persisted().await;
        }
        assert!(started_at.elapsed() >= Duration::from_secs(1), "{events:?} without late bytes");
    }
    panic!("no job reported wrong bytes");
}

#[tokio::test]
async fn administrator_pipelines_fetches_and_other_keys_are_refused() {
    let administrator = SecretKey::generate();
    let (_root, [mut worker, _other]) = start_workers(&administrator).await;
    let entries = worker.create_objects(1..301).await;
    let connect = async |key: Option<&SecretKey>| {
        let WorkerInfo { address, key: worker_key, .. } = &worker.info;
        Endpoint::new(CLUSTER, key).connect(address, *worker_key, Purpose::Fetch).await
    };
    for key in [None, Some(&SecretKey::generate())] {
        assert!(matches!(connect(key).await, Err(TransportError::Refused(_))));
    }
    let limits = Limits::new(MAX_FETCH_RESPONSE_BYTES, 1 << 20);
    let (sender, mut receiver) = connect(Some(&administrator)).await.unwrap().split(limits);
    for (fetch_id, entry) in (0..).zip(&entries) {
        let request = FetchMessage::Request { fetch_id, key: entry.key(), base: Vec::new() };
        sender.send(encode(&request), Priority::Immediate).unwrap();
    }
    for entry in &entries {
        let response = decode(&receiver.receive().await.unwrap()).unwrap();
        let FetchMessage::Response { delta: Some(delta), .. } = response else {
            panic!("no bytes for {entry:?}");
        };
        assert_eq!(Object::default().apply_delta(delta).unwrap().digest(), entry.digest);
    }
}

#[tokio::test]
async fn message_that_is_no_request_closes_its_connection_and_is_counted() {
    let administrator = SecretKey::generate();
    let (_root, [mut worker, _other]) = start_workers(&administrator).await;
    let endpoint = Endpoint::new(CLUSTER, Some(&administrator));
    let connection = endpoint.connect(&worker.info.address, worker.info.key, Purpose::Fetch).await;
    let (sender, mut receiver) = connection.unwrap().split(Limits::new(1024, 1024));
    let response = FetchMessage::Response { fetch_id: 0, delta: None };
    sender.send(encode(&response), Priority::Immediate).unwrap();
    assert!(receiver.receive().await.is_err());
    let is_counted = |event| match event {
        WorkerEvent::Counters(counters) => {
            (counters.rejected_fetch_message_count == 1).then_some(())
        }
        _ => None,
    };
    worker.collect_events(1, is_counted).await;
}

#[tokio::test]
async fn announced_worker_is_dialed_before_any_request() {
    let (_root, [worker, _other]) = start_workers(&SecretKey::generate()).await;
    let key = SecretKey::generate();
    let endpoint = Endpoint::new(CLUSTER, Some(&key));
    let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
    let source = WorkerAddress { replica: ReplicaId(2), worker: WorkerId(0) };
    let address = listener.local_address().to_string();
    let mut directory = worker.directory.unwrap();
    directory.workers.push(vec![WorkerInfo::create_signed(
        CLUSTER,
        &key,
        source,
        &address,
        1,
        selex_types::LogicVersion::INITIAL,
    )]);
    worker.commands.send(vec![WorkerCommand::Directory(directory.into())]).unwrap();
    let connection = tokio::time::timeout(Duration::from_secs(60), listener.accept()).await;
    assert_eq!(connection.unwrap().peer_key(), Some(worker.info.key));
}
