//! Collects the worker's actions until the driver polls them.

use selex_types::{FetchMessage, ObjectId, ObjectVersion, WorkerCounters, WorkerEvent};

use super::{Action, LoadId, LoadPurpose, Peer};
use crate::HashMap;

#[derive(Default)]
pub struct Outbox {
    actions: Vec<Action>,
    pending_loads: HashMap<LoadId, ObjectVersion>,
    /// The pending loads that are not for repair, which later requests for the version join.
    shared_loads: HashMap<ObjectVersion, LoadId>,
    load_count: u64,
    pub counters: WorkerCounters,
}

impl Outbox {
    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn report_event(&mut self, event: WorkerEvent) {
        self.push(Action::Report(event));
    }

    pub fn has_events(&self) -> bool {
        self.actions.iter().any(|action| matches!(action, Action::Report(_)))
    }

    pub fn report_damage(&mut self, object: ObjectId) {
        self.counters.damaged_object_count += 1;
        self.report_event(WorkerEvent::Damaged(object));
    }

    pub fn send(&mut self, recipient: Peer, message: FetchMessage) {
        self.push(Action::Send { recipient, message });
    }

    /// Starts a load, or returns the one of `key` that is pending. A request's executors all need its
    /// inputs at the same moment, so one read serves this worker and those that fetch from it.
    pub fn start_load(&mut self, key: ObjectVersion, purpose: LoadPurpose) -> LoadId {
        if let Some(&id) = self.shared_loads.get(&key) {
            return id;
        }
        let id = LoadId(self.load_count);
        self.load_count += 1;
        self.pending_loads.insert(id, key);
        if purpose != LoadPurpose::Repair {
            self.shared_loads.insert(key, id);
        }
        self.push(Action::Load { id, key, purpose });
        id
    }

    /// Returns the version for which the load was started.
    pub fn finish_load(&mut self, id: LoadId) -> Option<ObjectVersion> {
        let key = self.pending_loads.remove(&id)?;
        if self.shared_loads.get(&key) == Some(&id) {
            self.shared_loads.remove(&key);
        }
        Some(key)
    }

    pub fn drain_into(&mut self, actions: &mut Vec<Action>) {
        actions.append(&mut self.actions);
    }
}
