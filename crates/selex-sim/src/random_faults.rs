//! Random faults. Any number of replicas may crash, pause or be cut off, but at most f are
//! Byzantine or have lost data at a time.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use selex_faults::Faults;
use selex_types::{ClientId, DiskSpace, ReplicaId, ReplicaSet};

use crate::byzantine::{
    AlwaysBusy, Censor, EmptyClaims, FalseClaims, FalseHeights, FalseMissing, FalseNoResult,
    FalseReports, FaultyEntry, HostileProposer, Mutation, PrivateCertificates, SplitClaims,
    Traffic, Withhold,
};
use crate::{Cluster, Conditions, Damage, DataLoss, DiskSpeed, OutdatedCopyFault};

const MAX_HEALTH_WAIT: Duration = Duration::from_secs(3);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub(crate) enum FaultClass {
    Network,
    Partition,
    Pause,
    Crash,
    PowerLossOnAll,
    WorkerChange,
    DataLoss,
    Byzantine,
    Replacement,
    SlowHardware,
    OutdatedCopies,
}

impl FaultClass {
    pub const ALL: [Self; 11] = [
        Self::Network,
        Self::Partition,
        Self::Pause,
        Self::Crash,
        Self::PowerLossOnAll,
        Self::WorkerChange,
        Self::DataLoss,
        Self::Byzantine,
        Self::Replacement,
        Self::SlowHardware,
        Self::OutdatedCopies,
    ];
}

impl Cluster {
    pub(crate) fn inject_fault(&mut self, class: FaultClass) {
        let replica = self.draw_replica(self.get_replicas());
        tracing::info!(?class, %replica, "injecting a fault");
        match class {
            FaultClass::Network => self.conditions = self.draw_conditions(),
            FaultClass::Partition => match (self.draw_replica_set(), self.draw_replica_set()) {
                (side, _) if self.random.random() => self.partition_network(side),
                (senders, recipients) => self.cut_links(senders, recipients),
            },
            FaultClass::Pause => self.pause_replica(replica),
            FaultClass::Crash => {
                let loss =
                    if self.random.random() { DataLoss::None } else { DataLoss::UnsyncedWrites };
                self.crash_replica(replica, loss);
            }
            FaultClass::PowerLossOnAll => {
                for replica in self.get_replicas().iter() {
                    self.crash_replica(replica, DataLoss::UnsyncedWrites);
                }
                self.get_replicas().iter().for_each(|replica| self.resume_replica(replica));
            }
            FaultClass::WorkerChange => {
                let workers = self.get_workers(replica);
                if workers.len() < 4 && self.random.random() {
                    self.add_worker(replica);
                } else {
                    let worker = *workers.choose(&mut self.random).expect("a replica has a worker");
                    self.crash_worker(replica, worker);
                }
            }
            FaultClass::SlowHardware => self.slow_down_hardware(replica),
            FaultClass::OutdatedCopies => self.inject_outdated_copy_faults(),
            FaultClass::DataLoss => self.inject_data_loss(),
            FaultClass::Byzantine => self.inject_behavior(),
            FaultClass::Replacement if self.replacement.is_some() => {}
            FaultClass::Replacement => {
                let replica = self.draw_replica_within_budget();
                self.replace_replica(replica);
            }
        }
    }

    /// Ends some of the current faults.
    pub(crate) fn heal_some_faults(&mut self) {
        for replica in self.get_replicas().iter() {
            if self.random.random_bool(0.4) {
                self.resume_replica(replica);
            }
            if self.random.random_bool(0.05) {
                self.make_correct(replica);
            }
            if self.random.random_bool(0.1) {
                self.back_up(replica);
            }
        }
        if self.random.random_bool(0.4) {
            self.restore_links();
        }
        if self.random.random_bool(0.3) {
            self.conditions = Conditions::default();
        }
        if self.random.random_bool(0.15) {
            self.restore_disk_speeds();
            self.restore_link_speeds();
        }
        self.advance_replacement();
        // An unfinished repair only keeps the replicas that lost data counted as faulty.
        let _ = (self.check_health(), self.check_repair());
    }

    /// Stops some replicas, while at most f are faulty. They count as Byzantine from then on.
    pub(crate) fn stop_tolerated_replicas(&mut self) {
        for _ in 0..self.random.random_range(0..=self.options.max_faults) {
            let replica = self.draw_replica_within_budget();
            tracing::info!(%replica, "stopping");
            self.crash_replica(replica, DataLoss::None);
            self.get_node_mut(replica).is_byzantine = true;
        }
    }

    /// Slows the link or one disk of `replica`, or many disks.
    fn slow_down_hardware(&mut self, replica: ReplicaId) {
        let bytes_per_second = 100_000 << self.random.random_range(0..5);
        let disk = DiskSpeed {
            sync_delay: self.draw_delay(Duration::from_secs(2)),
            ..DiskSpeed::new(bytes_per_second)
        };
        match self.random.random_range(0..3) {
            0 => self.set_link_speed(replica, bytes_per_second),
            1 => self.set_disk_speed(replica, self.get_workers(replica)[0], disk),
            _ => {
                for replica in self.draw_replica_set().iter() {
                    self.get_workers(replica)
                        .into_iter()
                        .for_each(|worker| self.set_disk_speed(replica, worker, disk));
                }
            }
        }
    }

    /// Changes the outdated copies and the disk space of any number of replicas.
    fn inject_outdated_copy_faults(&mut self) {
        for replica in self.draw_replica_set().iter() {
            for _ in 0..self.options.object_count {
                let fault =
                    *OutdatedCopyFault::ALL.choose(&mut self.random).expect("ALL is not empty");
                let object = self.draw_object();
                self.inject_outdated_copy_fault(replica, object, fault);
            }
            for worker in self.get_workers(replica) {
                let spaces = [DiskSpace::Sufficient, DiskSpace::Low, DiskSpace::Critical];
                let space = spaces[self.random.random_range(0..spaces.len())];
                self.set_disk_space(replica, worker, space);
            }
        }
    }

    fn inject_data_loss(&mut self) {
        // Some losses follow the moment at which status first allows another.
        let deadline = self.now() + self.draw_delay(MAX_HEALTH_WAIT);
        while self.check_health().is_err() && self.now() < deadline {
            self.run_for(HEALTH_POLL_INTERVAL);
        }
        let replica = self.draw_replica_within_budget();
        let workers = self.get_workers(replica);
        let kind = self.random.random_range(0..7);
        tracing::info!(%replica, kind, "losing data");
        match kind {
            0 if self.get_node(replica).backup.is_some() => {
                self.crash_replica(replica, DataLoss::Rollback)
            }
            1 if workers.len() > 1 => self.destroy_worker(replica, workers[0]),
            2 => {
                for damage in [Damage::Unreadable, Damage::WrongBytes].repeat(3) {
                    let object = self.draw_object();
                    self.damage_object(replica, object, damage);
                }
            }
            3 => self.crash_replica(replica, DataLoss::Checkpoint),
            4 => self.lose_worker_disk(replica, workers[0], DataLoss::Rollback),
            5 => self.lose_worker_disk(replica, workers[0], DataLoss::Wipe),
            _ => self.crash_replica(replica, DataLoss::Wipe),
        }
    }

    fn inject_behavior(&mut self) {
        let replica = self.draw_replica_within_budget();
        let (replicas, correct) = (self.draw_replica_set(), Faults::default());
        match self.random.random_range(0..17) {
            0 | 1 => self.add_behavior(replica, Faults { wrong_result: true, ..correct }),
            2 => self
                .add_behavior(replica, Faults { wrong_object: true, wrong_reply: true, ..correct }),
            3 => self.add_behavior(replica, Faults { withhold: true, ..correct }),
            4 => self.add_behavior(replica, Faults { equivocate: true, ..correct }),
            5 => self.add_behavior(replica, Faults { slow: true, slow_relay: true, ..correct }),
            6 => {
                self.add_behavior(replica, FalseClaims);
                self.add_behavior(replica, FalseMissing::new(self.options.object_count));
            }
            7 => {
                self.add_behavior(replica, FalseHeights);
                self.add_behavior(replica, AlwaysBusy);
            }
            8 => {
                self.add_behavior(replica, FalseReports);
                self.add_behavior(replica, FalseNoResult::new(&FalseNoResult::list_causes()));
            }
            9 => self.add_behavior(replica, HostileProposer),
            10 => self.add_behavior(replica, Censor(ClientId(1))),
            11 => self.add_behavior(replica, Mutation),
            12 => {
                let traffic = *Traffic::ALL.choose(&mut self.random).expect("ALL is not empty");
                let delay = self
                    .random
                    .random::<bool>()
                    .then(|| self.draw_delay(Duration::from_millis(300)));
                self.add_behavior(replica, Withhold { traffic, recipients: replicas, delay });
            }
            13 if self.random.random() => self.add_behavior(replica, EmptyClaims),
            13 => {
                use FaultyEntry::{Divert, Equivocate, Forge};
                let faults = [FaultyEntry::Withhold(replicas), Equivocate, Forge, Divert];
                let fault = faults[self.random.random_range(0..faults.len())];
                self.add_behavior(replica, fault);
            }
            14 => self.add_behavior(replica, SplitClaims),
            15 => self.add_behavior(replica, PrivateCertificates(replicas)),
            _ => self.add_twin(replica, replicas),
        }
        tracing::info!(%replica, behaviors = ?self.get_node(replica).behaviors, "made Byzantine");
    }

    /// Returns a replica that can become faulty without exceeding f.
    fn draw_replica_within_budget(&mut self) -> ReplicaId {
        let faulty = self.get_faulty();
        let has_capacity = faulty.len() < self.options.max_faults;
        self.draw_replica(if has_capacity { self.get_replicas() } else { faulty })
    }

    fn draw_replica(&mut self, replicas: ReplicaSet) -> ReplicaId {
        replicas.iter().choose(&mut self.random).expect("the set is not empty")
    }

    fn draw_replica_set(&mut self) -> ReplicaSet {
        let probability = self.random.random_range(0.1..0.9);
        self.get_replicas().iter().filter(|_| self.random.random_bool(probability)).collect()
    }

    fn draw_conditions(&mut self) -> Conditions {
        let mut draw_value = |values: [u64; 4]| values[self.random.random_range(0..4)];
        Conditions {
            loss_probability: draw_value([0, 2, 10, 40]) as f64 / 100.0,
            duplication_probability: draw_value([0, 0, 5, 30]) as f64 / 100.0,
            abandonment_probability: if self.options.abandons_blocks { 0.3 } else { 0.0 },
            max_message_delay: Duration::from_millis(draw_value([1, 10, 50, 300])),
            max_disk_delay: Duration::from_millis(draw_value([4, 4, 50, 500])),
            log_write_delay: Duration::ZERO,
            chunk_delay: Duration::from_millis(draw_value([0, 0, 200, 1500])),
            ..Conditions::default()
        }
    }
}
