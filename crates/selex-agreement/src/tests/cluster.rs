//! A cluster of replica instances under load, and the faults that a test can apply to it.

use std::sync::Arc;
use std::time::Duration;

use commonware_utils::sync::Mutex;
use futures::FutureExt;
use rand::RngExt;
use selex_types::limits::MEMBERSHIP_ACTIVATION_DELAY;
use selex_types::{
    ClusterId, Digest, Height, Member, Membership, ReplicaId, SecretKey, Timestamp, WallTime,
};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::application::{Behavior, ReplicaState, TestApplication, World};
use super::disk::MemoryDisk;
use super::millis;
use super::network::{Endpoint, Links, Port, SharedLinks};
use crate::{Agreement, BlockId, Config, Error, Handle, Status, Timeouts};

const GENESIS: BlockId = BlockId { height: Height(0), digest: Digest::ZERO, time: Timestamp(0) };
const START_TIME: WallTime = WallTime(1_800_000_000_000_000);
const TICK: Duration = millis(2);

pub struct Cluster {
    pub world: Arc<Mutex<World>>,
    pub links: SharedLinks,
    pub instances: Vec<Instance>,
    /// Whether a request is submitted in every tick.
    pub is_loaded: bool,
    /// Checkpoints lie at multiples of this height.
    pub checkpoint_interval: u64,
    pub block_interval: Duration,
    started_at: Instant,
}

pub struct Instance {
    pub disk: MemoryDisk,
    /// The stable checkpoint on this instance's disk.
    pub checkpoint: BlockId,
    clock_offset_ms: Arc<Mutex<i64>>,
    pub task: Option<JoinHandle<Result<(), Error>>>,
    key: SecretKey,
    is_paused: watch::Sender<bool>,
}

fn create_key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn create_member(key: &SecretKey) -> Member {
    Member { key: key.public_key(), peer_address: String::new(), client_address: String::new() }
}

impl Cluster {
    /// Starts `replica_count` replicas, and waits until they order requests.
    pub async fn start(replica_count: u8, seed: u64) -> Self {
        let members = (0..replica_count).map(|slot| create_member(&create_key(slot))).collect();
        let world = World {
            order: [(GENESIS.height, (GENESIS, 0))].into(),
            memberships: vec![Membership { epoch: 0, first_height: Height(1), members }],
            ..World::default()
        };
        let mut cluster = Self {
            world: Arc::new(Mutex::new(world)),
            links: Arc::new(Mutex::new(Links::new(seed))),
            instances: Vec::new(),
            is_loaded: true,
            checkpoint_interval: 32,
            block_interval: millis(20),
            started_at: Instant::now(),
        };
        for slot in 0..replica_count {
            let instance = cluster.add_instance(ReplicaId(slot), slot);
            cluster.restart_instance(instance);
        }
        cluster.wait_for_recovery(millis(2000)).await;
        cluster
    }

    /// Adds a stopped instance with an empty disk.
    pub fn add_instance(&mut self, slot: ReplicaId, key_number: u8) -> usize {
        self.links.lock().endpoints.push(Endpoint { slot, ..Endpoint::default() });
        self.world.lock().replicas.push(ReplicaState::default());
        self.instances.push(Instance {
            disk: MemoryDisk::default(),
            checkpoint: GENESIS,
            clock_offset_ms: Arc::default(),
            task: None,
            key: create_key(key_number),
            is_paused: watch::Sender::new(false),
        });
        self.wipe_instance(self.instances.len() - 1);
        self.instances.len() - 1
    }

    /// Starts an instance from its disk, after a crash if it is running.
    pub fn restart_instance(&mut self, index: usize) {
        let memberships =
            self.world.lock().list_memberships(self.instances[index].checkpoint.height);
        self.restart_with_memberships(index, memberships);
    }

    pub fn restart_with_memberships(&mut self, index: usize, memberships: Vec<Membership>) {
        self.crash_instance(index);
        let config = self.create_config(index, memberships);
        let (instance, mut links) = (&mut self.instances[index], self.links.lock());
        let (started_at, offset_ms) = (self.started_at, instance.clock_offset_ms.clone());
        let clock = Box::new(move || {
            WallTime(START_TIME.0.strict_add_signed(*offset_ms.lock() * 1000))
                + started_at.elapsed()
        });
        let seed = links.random.random();
        let disk = Box::new(instance.disk.clone());
        let agreement = Agreement::recover(config, disk, seed, clock).unwrap();
        let handle = agreement.get_handle();
        handle.set_block_interval(self.block_interval);
        links.endpoints[index].handle = Some(handle.clone());
        self.world.lock().replicas[index].applied_height = instance.checkpoint.height;
        let port = Port { links: self.links.clone(), instance: index };
        let application = TestApplication { world: self.world.clone(), instance: index, handle };
        let task = agreement.run(port, application);
        instance.task = Some(tokio::spawn(run_unless_paused(task, instance.is_paused.subscribe())));
    }

    pub fn create_config(&self, index: usize, memberships: Vec<Membership>) -> Config {
        Config {
            cluster: ClusterId([7; 16]),
            replica: self.update_endpoint(index, |endpoint| endpoint.slot),
            key: self.instances[index].key.clone(),
            directory: "unused".into(),
            start: self.instances[index].checkpoint,
            memberships,
            timeouts: Timeouts::default(),
        }
    }

    /// Cuts an instance's power.
    pub fn crash_instance(&mut self, index: usize) {
        let (instance, mut links) = (&mut self.instances[index], self.links.lock());
        instance.task.take().inspect(JoinHandle::abort);
        instance.is_paused.send_replace(false);
        instance.disk.finish_write(links.random.random_range(0..3000));
        links.endpoints[index].handle = None;
    }

    /// Stops an instance and empties its disk.
    pub fn wipe_instance(&mut self, index: usize) {
        self.crash_instance(index);
        let instance = &mut self.instances[index];
        (instance.disk, instance.checkpoint) = (MemoryDisk::default(), GENESIS);
        instance.disk.0.lock().latency = millis(1);
    }

    pub fn set_paused(&self, index: usize, is_paused: bool) {
        self.instances[index].is_paused.send_replace(is_paused);
    }

    /// Steps the system clock of an instance.
    pub fn set_clock_offset(&self, index: usize, offset_ms: i64) {
        *self.instances[index].clock_offset_ms.lock() = offset_ms;
    }

    /// Returns the time of the highest delivered block.
    pub fn get_block_time(&self) -> Timestamp {
        self.world.lock().order.values().next_back().unwrap().0.time
    }

    /// Returns how far that time is ahead of a correct system clock.
    pub fn get_block_time_error_ms(&self) -> i64 {
        let wall_time = START_TIME + self.started_at.elapsed();
        (self.get_block_time().0 as i64 - wall_time.0 as i64) / 1000
    }

    pub fn set_behavior(&self, index: usize, behavior: Behavior) {
        self.world.lock().replicas[index].behavior = behavior;
    }

    pub fn update_endpoint<T>(&self, index: usize, update: impl FnOnce(&mut Endpoint) -> T) -> T {
        update(&mut self.links.lock().endpoints[index])
    }

    pub fn set_equivocating(&self, index: usize) {
        self.update_endpoint(index, |endpoint| endpoint.is_faulty = true);
        self.get_handle(index).set_equivocating(true);
    }

    /// Schedules a membership in which `slot` has a new key.
    pub fn replace_key(&self, slot: usize, key_number: u8) -> Membership {
        let first_height = Height(self.get_height().0 + 1 + MEMBERSHIP_ACTIVATION_DELAY);
        let mut world = self.world.lock();
        let mut next = world.memberships.last().unwrap().clone();
        (next.epoch, next.first_height) = (next.epoch + 1, first_height);
        next.members[slot] = create_member(&create_key(key_number));
        world.memberships.push(next.clone());
        next
    }

    pub fn get_handle(&self, index: usize) -> Handle {
        self.update_endpoint(index, |endpoint| endpoint.handle.clone().unwrap())
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_handle(index).get_status()
    }

    /// Returns the highest block that any instance has delivered.
    pub fn get_height(&self) -> Height {
        *self.world.lock().order.keys().next_back().unwrap()
    }

    pub fn get_applied_height(&self, index: usize) -> Height {
        self.world.lock().replicas[index].applied_height
    }

    pub fn list_running(&self) -> Vec<usize> {
        let is_running =
            |instance: &Instance| instance.task.is_some() && !*instance.is_paused.borrow();
        (0..self.instances.len()).filter(|&index| is_running(&self.instances[index])).collect()
    }

    pub fn submit_request(&self) {
        self.world.lock().submitted_at.push(Instant::now());
        let links = self.links.lock();
        links.endpoints.iter().flat_map(|endpoint| &endpoint.handle).for_each(Handle::notify_work);
    }

    pub async fn run_for(&mut self, duration: Duration) {
        let end = Instant::now() + duration;
        self.wait_until(duration + TICK, "the end of the run", |_| Instant::now() >= end).await;
    }

    /// Runs for `duration`, and returns the longest wait of the requests submitted meanwhile.
    pub async fn measure_max_latency(&mut self, duration: Duration) -> Duration {
        let start = self.world.lock().submitted_at.len();
        self.run_for(duration).await;
        let end = self.world.lock().submitted_at.len();
        let is_done = |cluster: &Self| cluster.world.lock().latencies.len() >= end;
        self.wait_until(millis(5000), "the delivery of all requests", is_done).await;
        self.world.lock().latencies[start..end].iter().copied().max().unwrap()
    }

    /// Waits until every running instance votes, and has delivered a block that is new.
    pub async fn wait_for_recovery(&mut self, timeout: Duration) {
        let height = self.get_height();
        let has_recovered = |cluster: &Self| {
            cluster.list_running().into_iter().all(|index| {
                cluster.get_status(index).is_voting && cluster.get_applied_height(index) > height
            })
        };
        self.wait_until(timeout, "recovery", has_recovered).await;
    }

    pub async fn wait_until(
        &mut self,
        timeout: Duration,
        goal: &str,
        is_done: impl Fn(&Self) -> bool,
    ) {
        let deadline = Instant::now() + timeout;
        while !is_done(self) {
            if Instant::now() > deadline {
                let statuses: Vec<_> = self
                    .list_running()
                    .into_iter()
                    .map(|index| (index, self.get_status(index)))
                    .collect();
                panic!("{timeout:?} passed without {goal}: {statuses:?}");
            }
            if self.is_loaded {
                self.submit_request();
            }
            self.advance_checkpoints();
            tokio::time::sleep(TICK).await;
            self.check_invariants();
        }
    }

    fn check_invariants(&mut self) {
        assert_eq!(self.links.lock().conflicts, Vec::<String>::new(), "conflicting votes");
        for (index, instance) in self.instances.iter_mut().enumerate() {
            if !instance.disk.0.lock().is_full
                && let Some(task) = instance.task.take_if(|task| task.is_finished())
            {
                panic!("instance {index} stopped: {:?}", task.now_or_never());
            }
        }
    }

    /// Prunes at each checkpoint that a quorum has reached, and hands it to instances that need it.
    fn advance_checkpoints(&mut self) {
        let world = self.world.clone();
        let mut world = world.lock();
        let mut heights: Vec<u64> =
            world.replicas.iter().map(|state| state.applied_height.0).collect();
        heights.sort_unstable_by_key(|&height| std::cmp::Reverse(height));
        let reached = heights[world.memberships[0].quorums().strong() - 1];
        let newest =
            self.instances.iter().map(|instance| instance.checkpoint.height).max().unwrap();
        let height = newest.max(Height(reached - reached % self.checkpoint_interval));
        let stable = world.order[&height].0;
        for index in self.list_running() {
            let handle = self.get_handle(index);
            if world.replicas[index].applied_height < height && handle.get_status().needs_checkpoint
            {
                world.replicas[index].applied_height = height;
                handle.skip_to(stable, world.list_memberships(height));
            }
            let checkpoint = &mut self.instances[index].checkpoint;
            if checkpoint.height < height && world.replicas[index].applied_height >= height {
                *checkpoint = stable;
                handle.prune_blocks(height);
            }
        }
    }
}

async fn run_unless_paused<T>(
    task: impl Future<Output = T>,
    mut is_paused: watch::Receiver<bool>,
) -> T {
    let mut task = std::pin::pin!(task);
    loop {
        let is_running = !*is_paused.borrow_and_update();
        tokio::select! {
            biased;
            Ok(()) = is_paused.changed() => {}
            output = &mut task, if is_running => return output,
            else => std::future::pending().await,
        }
    }
}
