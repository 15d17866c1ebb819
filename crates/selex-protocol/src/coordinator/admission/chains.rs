//! Chains of dependent requests, which no number of executors can speed up.

use selex_types::{ObjectId, Plan};

use crate::HashMap;

/// When each object's latest write finishes, given unlimited executors.
#[derive(Default)]
pub(super) struct Chains(HashMap<ObjectId, u64>);

impl Chains {
    /// Returns when the inputs of `plan` are ready.
    pub fn get_start_us(&self, plan: &Plan) -> u64 {
        let finishes = plan.accesses.iter().filter_map(|access| self.0.get(&access.object));
        finishes.copied().max().unwrap_or(0)
    }

    /// Appends a request, and returns when it finishes.
    pub fn add_request(&mut self, plan: &Plan, cost_us: u64) -> u64 {
        let finish_us = self.get_start_us(plan) + cost_us;
        self.0.extend(plan.iter_writes().map(|object| (object, finish_us)));
        finish_us
    }

    /// Makes every later request wait for the unshared objects that `plan` writes.
    pub fn reserve_objects(&mut self, plan: &Plan) {
        let objects = plan.iter_writes().filter(|object| !object.is_shared());
        self.0.extend(objects.map(|object| (object, u64::MAX)));
    }
}
