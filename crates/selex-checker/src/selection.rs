//! The requests that one shard must execute.
//!
//! A shard checks the replies of the requests whose first object it has, and its objects' final
//! digests. It also executes the writes that those depend on, which one backward pass finds.

use foldhash::HashMap;
use rayon::prelude::*;
use selex_service::Service;
use selex_types::{ObjectId, Plan, Sequence};

use crate::history::History;
use crate::order::{LOAD_CHUNK_LENGTH, OrderEntry};
use crate::{HistoryError, Shard};

pub(crate) struct Selection<'a> {
    /// In sequence order. It includes every invalid request.
    pub requests: Vec<&'a OrderEntry>,
    /// The last of `requests` that names each object.
    pub last_uses: HashMap<ObjectId, Sequence>,
}

impl<'a> Selection<'a> {
    pub fn compute(
        accepted: &'a [OrderEntry],
        history: &History,
        service: &dyn Service,
        shard: Shard,
    ) -> Result<Self, HistoryError> {
        let mut selection = Self { requests: Vec::new(), last_uses: HashMap::default() };
        for chunk in accepted.rchunks(LOAD_CHUNK_LENGTH) {
            let plans = chunk.par_iter().map(|entry| {
                let plan = entry.load_request(history)?.request.plan_request(service);
                Ok(plan.map(|plan| (entry, plan.ok())))
            });
            let plans = plans.collect::<Result<Vec<_>, HistoryError>>()?;
            for (ordered, plan) in plans.into_iter().flatten().rev() {
                if plan.as_ref().is_none_or(|plan| selection.is_needed(plan, shard)) {
                    selection.requests.push(ordered);
                    for access in plan.iter().flat_map(|plan| &plan.accesses) {
                        selection.last_uses.entry(access.object).or_insert(ordered.sequence);
                    }
                }
            }
        }
        selection.requests.reverse();
        Ok(selection)
    }

    /// `plan` is that of a request before all that are selected so far.
    fn is_needed(&self, plan: &Plan, shard: Shard) -> bool {
        let is_needed_later = |id| shard.contains_object(id) || self.last_uses.contains_key(&id);
        shard.contains_request(plan) || plan.iter_writes().any(is_needed_later)
    }
}
