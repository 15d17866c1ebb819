//! Injects a schedule of faults.
//!
//! Faults may overlap. The state that each replica should have is derived from all active faults,
//! and every step moves the replica toward it. So a replica that restarts during another fault is
//! given that fault again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use selex_config::{ClusterDirectory, ProcessId};
use selex_replica::{Faults, LocalCluster, set_faults};
use selex_types::{ReplicaId, ReplicaSet};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::stalls::Stalls;
use crate::workload::{Fault, InjectedFault};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Pending,
    Active,
    Ended,
}

struct ScheduledFault {
    fault: Fault,
    stage: Stage,
    /// The replicas on which the fault has taken effect.
    affected: ReplicaSet,
    /// For a rollback: each data directory, with its copy from before the run.
    copies: Vec<(PathBuf, TempDir)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct ReplicaState {
    /// At least one of its processes is killed.
    is_killed: bool,
    switch: Faults,
}

pub struct Injector {
    directory: ClusterDirectory,
    faults: Vec<ScheduledFault>,
    replicas: Vec<ReplicaState>,
    /// Each replica's switch while it has no fault.
    site_delays: Vec<Faults>,
    stalls: Stalls,
    killed: BTreeSet<ProcessId>,
    /// The processes whose last signal was SIGSTOP.
    stopped: BTreeSet<ProcessId>,
}

impl InjectedFault {
    pub(crate) fn kills_processes(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Rollback)
    }

    /// Whether only the parent of a replica's processes can inject this fault.
    pub(crate) fn needs_processes(self) -> bool {
        matches!(self, Self::Pause | Self::Stall) || self.kills_processes()
    }
}

impl Injector {
    pub fn new(
        directory: ClusterDirectory,
        site_delays: Vec<Faults>,
        faults: Vec<Fault>,
        seed: u64,
    ) -> anyhow::Result<Self> {
        for fault in &faults {
            for (&replica, &worker) in
                fault.replicas.iter().flat_map(|id| std::iter::repeat(id).zip(&fault.workers))
            {
                ensure!(
                    directory
                        .list_processes(replica)?
                        .contains(&ProcessId::worker(replica, worker)),
                    "replica {replica} has no separate worker {worker} for the {fault}; see --workers"
                );
            }
        }
        let schedule_fault = |fault| ScheduledFault {
            fault,
            stage: Stage::Pending,
            affected: ReplicaSet::EMPTY,
            copies: Vec::new(),
        };
        let faults = faults.into_iter().map(schedule_fault).collect();
        Ok(Self {
            directory,
            faults,
            replicas: vec![ReplicaState::default(); site_delays.len()],
            site_delays,
            stalls: Stalls::new(seed),
            killed: BTreeSet::new(),
            stopped: BTreeSet::new(),
        })
    }

    /// Copies the data directories that rollbacks will restore. No process may be running.
    pub fn prepare_rollbacks(&mut self) -> anyhow::Result<()> {
        let faults = self.faults.iter_mut();
        for scheduled in faults.filter(|entry| entry.fault.kind == InjectedFault::Rollback) {
            for &replica in &scheduled.fault.replicas {
                let mut processes = self.directory.list_processes(replica)?;
                processes.retain(|&process| scheduled.fault.affects_process(process));
                for process in processes {
                    for path in self.directory.list_data_directories(process)? {
                        let copy = copy_directory(&path)
                            .with_context(|| format!("cannot copy {}", path.display()))?;
                        scheduled.copies.push((path, copy));
                    }
                }
            }
        }
        Ok(())
    }

    /// Sets the sites' delays. Fails unless every replica that needs a fault switch allows fault injection.
    pub fn check_switches(&mut self) -> anyhow::Result<()> {
        for (replica, &switch) in ReplicaSet::all(self.replicas.len()).iter().zip(&self.site_delays)
        {
            let needs_switch = |ScheduledFault { fault, .. }: &ScheduledFault| {
                !fault.kind.needs_processes() && fault.replicas.contains(&replica)
            };
            if !switch.is_empty() || self.faults.iter().any(needs_switch) {
                set_faults(&self.directory, replica, switch)?;
                self.replicas[replica.index()].switch = switch;
            }
        }
        Ok(())
    }

    /// Lists each fault, and whether it has taken effect on all its replicas.
    pub fn list_faults(&self) -> Vec<(Fault, bool)> {
        let faults = self.faults.iter();
        faults.map(|s| (s.fault.clone(), s.affected.len() == s.fault.replicas.len())).collect()
    }

    pub fn list_active_faults(&self) -> Vec<Fault> {
        self.iter_active_faults().cloned().collect()
    }

    fn iter_active_faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(|entry| entry.stage == Stage::Active).map(|entry| &entry.fault)
    }

    pub fn has_due_onset(&self, time_s: f64) -> bool {
        self.faults.iter().any(|entry| entry.stage == Stage::Pending && entry.fault.at_s <= time_s)
    }

    /// Makes every fault end no later than `time_s`.
    pub fn shorten_faults(&mut self, time_s: f64) {
        for ScheduledFault { fault, .. } in &mut self.faults {
            fault.duration_s = fault.duration_s.min((time_s - fault.at_s).max(0.0));
        }
    }

    /// Starts and ends the faults that are due. Without `processes`, only fault switches are set.
    pub fn advance_to(
        &mut self,
        time_s: f64,
        mut processes: Option<&mut LocalCluster>,
    ) -> anyhow::Result<()> {
        for scheduled in &mut self.faults {
            if scheduled.stage == Stage::Pending && scheduled.fault.at_s <= time_s {
                scheduled.stage = Stage::Active;
                if let Some(processes) = processes.as_deref_mut() {
                    self.killed.extend(scheduled.kill_processes(processes)?);
                }
            } else if scheduled.stage == Stage::Active && scheduled.fault.get_end_s() <= time_s {
                scheduled.stage = Stage::Ended;
            }
        }
        for replica in ReplicaSet::all(self.replicas.len()).iter() {
            let expected = self.derive_state(replica);
            if let Some(processes) = processes.as_deref_mut() {
                self.update_processes(replica, time_s, processes)?;
            }
            self.update_switch(replica, expected);
        }
        Ok(())
    }

    fn derive_state(&self, replica: ReplicaId) -> ReplicaState {
        let mut state =
            ReplicaState { is_killed: false, switch: self.site_delays[replica.index()] };
        for fault in self.iter_active_faults().filter(|fault| fault.replicas.contains(&replica)) {
            match fault.kind {
                InjectedFault::Pause | InjectedFault::Stall => {}
                InjectedFault::Kill | InjectedFault::Wipe | InjectedFault::Rollback => {
                    state.is_killed = true;
                }
                InjectedFault::Partition => {
                    let all = ReplicaSet::all(self.replicas.len());
                    let others = fault.replicas.iter().fold(all, |set, &id| set.without(id));
                    state.switch.unreachable = state.switch.unreachable.union(others);
                }
                InjectedFault::Slow => state.switch.slow = true,
                InjectedFault::WrongResult => state.switch.wrong_result = true,
                InjectedFault::WrongReply => state.switch.wrong_reply = true,
                InjectedFault::SlowRelay => state.switch.slow_relay = true,
                InjectedFault::WrongObject => state.switch.wrong_object = true,
                InjectedFault::Withhold => state.switch.withhold = true,
                InjectedFault::Equivocate => state.switch.equivocate = true,
                InjectedFault::SlowDisk => state.switch.slow_disk = true,
            }
        }
        state
    }

    fn update_processes(
        &mut self,
        replica: ReplicaId,
        time_s: f64,
        processes: &mut LocalCluster,
    ) -> anyhow::Result<()> {
        for process in processes.list_processes(replica) {
            let faults = self.iter_active_faults().filter(|fault| fault.affects_process(process));
            let kinds = Vec::from_iter(faults.map(|fault| fault.kind));
            if !kinds.iter().any(|kind| kind.kills_processes()) && self.killed.remove(&process) {
                processes.restart(process)?;
                self.stopped.remove(&process);
            }
            let is_stalled =
                kinds.contains(&InjectedFault::Stall) && self.stalls.is_stalled(process, time_s);
            if kinds.contains(&InjectedFault::Pause) || is_stalled {
                if self.stopped.insert(process) {
                    processes.pause(process)?;
                }
            } else if self.stopped.remove(&process) {
                processes.resume(process)?;
            }
        }
        self.mark_affected(replica, true);
        Ok(())
    }

    /// A process that is still starting cannot be reached, so a failure is retried at the next step.
    fn update_switch(&mut self, replica: ReplicaId, expected: ReplicaState) {
        let actual = &mut self.replicas[replica.index()];
        // After a kill, the switch must be set again.
        actual.is_killed |= expected.is_killed && !actual.switch.is_empty();
        let is_outdated = actual.switch != expected.switch || actual.is_killed;
        let is_stopped = self.stopped.iter().any(|process| process.replica == replica);
        if is_outdated && !expected.is_killed && !is_stopped {
            match set_faults(&self.directory, replica, expected.switch) {
                Ok(()) => (actual.switch, actual.is_killed) = (expected.switch, false),
                Err(error) => tracing::debug!("{error:#}"),
            }
        }
        if actual.switch == expected.switch {
            self.mark_affected(replica, false);
        }
    }

    fn mark_affected(&mut self, replica: ReplicaId, needs_processes: bool) {
        for ScheduledFault { fault, stage, affected, .. } in &mut self.faults {
            let is_selected = fault.kind.needs_processes() == needs_processes;
            if is_selected && *stage == Stage::Active && fault.replicas.contains(&replica) {
                affected.insert(replica);
            }
        }
    }
}

/// Clears every fault switch, for a cluster that outlives an interrupted run.
impl Drop for Injector {
    fn drop(&mut self) {
        for replica in ReplicaSet::all(self.replicas.len()).iter() {
            self.update_switch(replica, ReplicaState::default());
        }
    }
}

impl ScheduledFault {
    /// Returns the processes that it has killed.
    fn kill_processes(&mut self, processes: &mut LocalCluster) -> anyhow::Result<Vec<ProcessId>> {
        let Fault { kind, replicas, .. } = &self.fault;
        let targets = replicas.iter().flat_map(|&replica| processes.list_processes(replica));
        let targets: Vec<_> = targets
            .filter(|&process| kind.kills_processes() && self.fault.affects_process(process))
            .collect();
        match kind {
            InjectedFault::Kill => processes.kill(&targets[..])?,
            _ => processes.wipe(&targets[..])?,
        }
        for (path, copy) in self.copies.drain(..) {
            std::fs::rename(copy.keep(), &path)
                .with_context(|| format!("cannot restore {}", path.display()))?;
        }
        Ok(targets)
    }
}

/// Copies `source`, which may be absent, beside itself and puts the copy on disk.
fn copy_directory(source: &Path) -> anyhow::Result<TempDir> {
    let parent = source.parent().context("the data directory has no parent")?;
    let copy = TempDir::with_prefix_in("rollback-", parent)?;
    for entry in WalkDir::new(source).min_depth(1).into_iter().filter(|_| source.exists()) {
        let entry = entry?;
        let target = copy.path().join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            std::fs::create_dir(&target)?;
        } else {
            std::fs::copy(entry.path(), &target)?;
            std::fs::File::open(&target)?.sync_all()?;
        }
    }
    Ok(copy)
}
