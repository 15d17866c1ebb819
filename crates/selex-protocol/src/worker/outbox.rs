//! Collects the worker's actions until the driver polls them.

use selex_types::{FetchMessage, ObjectId, ObjectVersion, WorkerCounters, WorkerEvent};

use super::{Action, LoadId, LoadPurpose, Peer};
use crate::HashMap;

#[derive(Default)]
pub struct Outbox {
    actions: Vec<Action>,
    pending_loads: HashMap<LoadId, (ObjectVersion, LoadPurpose)>,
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

    pub fn report_damage(&mut self, object: ObjectId) {
        self.counters.damaged_object_count += 1;
        self.report_event(WorkerEvent::Damaged(object));
    }

    pub fn send(&mut self, recipient: Peer, message: FetchMessage) {
        self.push(Action::Send { recipient, message });
    }

    pub fn start_load(&mut self, key: ObjectVersion, purpose: LoadPurpose) -> LoadId {
        let id = LoadId(self.load_count);
        self.load_count += 1;
        self.pending_loads.insert(id, (key, purpose));
        self.push(Action::Load { id, key, purpose });
        id
    }

    /// Returns the arguments with which the load was started.
    pub fn finish_load(&mut self, id: LoadId) -> Option<(ObjectVersion, LoadPurpose)> {
        self.pending_loads.remove(&id)
    }

    pub fn drain_into(&mut self, actions: &mut Vec<Action>) {
        actions.append(&mut self.actions);
    }
}
