//! How long a worker's executions, disk operations and messages take.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selex_protocol::worker::{Execution, LoadId, Rank, StoreOperation, TentativeJob};
use selex_types::{ObjectVersion, ReplicaId, Timestamp, WorkerAddress, WorkerId};

use super::{NodeId, WorkerStep};
use crate::resources::{WorkQueue, compute_transfer_time};
use crate::service::get_cpu_us;
use crate::{Cluster, DiskSpeed};

/// A write reaches the device in pieces of this size, between which reads get their turn.
const WRITE_CHUNK_BYTES: u64 = 256 << 10;
const PREDICTION_CPU_US: u32 = 50;

/// Work for an execution thread.
#[derive(Debug)]
pub(crate) enum Job {
    Task(Box<Execution>),
    Tentative(TentativeJob),
}

impl Job {
    pub fn get_cpu_us(&self) -> u32 {
        match self {
            Self::Task(execution) => get_cpu_us(execution.task()),
            Self::Tentative(job) => job.find_executed_task().map_or(PREDICTION_CPU_US, get_cpu_us),
        }
    }
}

/// The queues of one worker's machine. They are empty when its process starts.
#[derive(Default)]
pub(crate) struct Machine {
    threads: Vec<WorkQueue>,
    pub queued_executions: BTreeMap<Rank, Job>,
    pub running_count: usize,
    disk: WorkQueue,
    outbound: WorkQueue,
    inbound: WorkQueue,
    /// The first one is running.
    store_operations: VecDeque<StoreOperation>,
    /// What the running operation has yet to write.
    remaining_bytes: u64,
}

impl Machine {
    pub fn new(thread_count: usize) -> Self {
        Self { threads: vec![WorkQueue::default(); thread_count], ..Self::default() }
    }

    /// Returns the execution that a free thread starts.
    pub fn start_execution(&mut self) -> Option<Job> {
        let has_free_thread = self.running_count < self.threads.len();
        let next = self.queued_executions.first_entry().filter(|_| has_free_thread)?;
        self.running_count += 1;
        Some(next.remove())
    }

    /// Queues work on the thread that is free first, and returns when it finishes.
    pub fn enqueue_execution(&mut self, now: Timestamp, duration: Duration) -> Timestamp {
        self.threads.iter_mut().min().expect("a worker has a thread").enqueue_work(now, duration)
    }
}

impl Cluster {
    /// Overrides the speed of one worker's disk, until [`Self::restore_disk_speeds`].
    pub fn set_disk_speed(&mut self, replica: ReplicaId, worker: WorkerId, speed: DiskSpeed) {
        self.disk_speeds.insert(WorkerAddress { replica, worker }, speed);
    }

    pub fn restore_disk_speeds(&mut self) {
        self.disk_speeds.clear();
    }

    /// Limits the network interfaces of a replica's coordinator and workers, in both directions.
    pub fn set_link_speed(&mut self, replica: ReplicaId, bytes_per_second: u64) {
        self.link_speeds.insert(replica, bytes_per_second);
    }

    /// Replaces `Hardware::one_way_delay` for later messages.
    pub fn set_one_way_delay(&mut self, delay: Duration) {
        self.options.hardware.one_way_delay = delay;
    }

    /// Multiplies the duration of a correct replica's executions by `factor`, but not their CPU time,
    /// as other programs on its cores do.
    pub fn set_execution_slowdown(&mut self, replica: ReplicaId, factor: u32) {
        self.execution_slowdowns.insert(replica, factor);
    }

    /// Later messages do not wait for those that were queued at the lower speed.
    pub fn restore_link_speeds(&mut self) {
        let replicas = std::mem::take(&mut self.link_speeds);
        for node in self.nodes.iter_mut().filter(|node| replicas.contains_key(&node.replica)) {
            (node.outbound, node.inbound) = Default::default();
            for worker in node.process.iter_mut().flat_map(|process| process.workers.values_mut()) {
                (worker.machine.outbound, worker.machine.inbound) = Default::default();
            }
        }
    }

    pub(super) fn start_load(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        id: LoadId,
        key: ObjectVersion,
    ) {
        let store = self.nodes[node].disks.get_store(worker);
        let (byte_count, is_cached) = store.cache_version(key);
        let mut delay = self.draw_delay(self.conditions.max_disk_delay / 4);
        if !is_cached {
            delay += self.read_from_device(node, worker, byte_count);
        }
        delay += self.charge_cpu(node, worker, byte_count);
        self.schedule_on_worker(node, worker, delay, WorkerStep::FinishLoad(id, key));
    }

    /// Returns the delay until the disk has read `byte_count` bytes.
    fn read_from_device(&mut self, node: NodeId, worker: WorkerId, byte_count: u64) -> Duration {
        self.usage.read_bytes += byte_count;
        let (now, speed) = (self.now(), self.get_disk_speed(node, worker).bytes_per_second);
        let disk = &mut self.get_machine(node, worker).disk;
        disk.enqueue_work(now, compute_transfer_time(byte_count, speed)).duration_since(now)
    }

    pub(super) fn queue_store_operation(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        operation: StoreOperation,
    ) {
        let operations = &mut self.get_machine(node, worker).store_operations;
        operations.push_back(operation);
        if operations.len() == 1 {
            self.start_store_operation(node, worker);
        }
    }

    /// Writes the next piece of the running operation, or returns the operation if none is left.
    /// The caller applies it, and then calls [`Self::start_store_operation`].
    pub(super) fn continue_store_operation(
        &mut self,
        node: NodeId,
        worker: WorkerId,
    ) -> Option<StoreOperation> {
        let (now, speed) = (self.now(), self.get_disk_speed(node, worker));
        let machine = self.get_machine(node, worker);
        let byte_count = machine.remaining_bytes.min(WRITE_CHUNK_BYTES);
        if byte_count == 0 {
            return machine.store_operations.pop_front();
        }
        machine.remaining_bytes -= byte_count;
        let device_time = compute_transfer_time(byte_count, speed.bytes_per_second);
        let delay = (machine.disk.enqueue_work(now, device_time).duration_since(now))
            .max(compute_transfer_time(byte_count, speed.write_bytes_per_second));
        self.usage.written_bytes += byte_count;
        self.schedule_on_worker(node, worker, delay, WorkerStep::ContinueStoreOperation);
        None
    }

    pub(super) fn start_store_operation(&mut self, node: NodeId, worker: WorkerId) {
        let state = &mut self.nodes[node];
        let process = state.process.as_mut().and_then(|process| process.workers.get_mut(&worker));
        let machine = &mut process.expect("the worker is running").machine;
        let Some(operation) = machine.store_operations.front() else { return };
        machine.remaining_bytes = state.disks.get_store(worker).count_new_bytes(operation);
        let read_bytes = state.disks.get_store(worker).cache_verified_versions(operation);
        let mut delay = if matches!(operation, StoreOperation::Sync) {
            self.draw_delay(self.conditions.max_disk_delay)
                + self.get_disk_speed(node, worker).sync_delay
        } else {
            self.draw_delay(self.conditions.max_disk_delay / 20)
        };
        if read_bytes > 0 {
            delay += self.read_from_device(node, worker, read_bytes);
        }
        self.schedule_on_worker(node, worker, delay, WorkerStep::ContinueStoreOperation);
    }

    /// Returns the delay until a message of `byte_count` bytes has left `worker`.
    pub(crate) fn transmit_bytes(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        byte_count: u64,
    ) -> Duration {
        self.pass_interface(node, worker, byte_count, |machine| &mut machine.outbound)
    }

    /// Returns the delay until `worker` has received a message that has reached its interface.
    pub(super) fn receive_bytes(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        byte_count: u64,
    ) -> Duration {
        self.pass_interface(node, worker, byte_count, |machine| &mut machine.inbound)
    }

    pub(crate) fn get_link_speed(&self, node: NodeId) -> u64 {
        let speed = self.link_speeds.get(&self.nodes[node].replica);
        speed.copied().unwrap_or(self.options.hardware.link_bytes_per_second)
    }

    fn pass_interface(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        byte_count: u64,
        select_queue: impl Fn(&mut Machine) -> &mut WorkQueue,
    ) -> Duration {
        let (now, replica) = (self.now(), self.nodes[node].replica);
        let start = self.options.hardware.skip_stall(WorkerAddress { replica, worker }, now);
        let duration = compute_transfer_time(byte_count, self.get_link_speed(node));
        let end = select_queue(self.get_machine(node, worker)).enqueue_work(start, duration);
        end.duration_since(now) + self.charge_cpu(node, worker, byte_count)
    }

    /// Returns the CPU time for `byte_count` bytes. I/O threads preempt executions, so they do not
    /// wait, and a later execution starts that much later.
    fn charge_cpu(&mut self, node: NodeId, worker: WorkerId, byte_count: u64) -> Duration {
        let (now, speed) = (self.now(), self.options.hardware.cpu_bytes_per_second);
        let duration = compute_transfer_time(byte_count, speed);
        self.get_machine(node, worker).enqueue_execution(now, duration);
        duration
    }

    fn get_disk_speed(&self, node: NodeId, worker: WorkerId) -> DiskSpeed {
        let address = WorkerAddress { replica: self.nodes[node].replica, worker };
        self.disk_speeds.get(&address).copied().unwrap_or(self.options.hardware.disk)
    }

    pub(super) fn get_machine(&mut self, node: NodeId, worker: WorkerId) -> &mut Machine {
        &mut self.get_worker(node, worker).machine
    }
}
