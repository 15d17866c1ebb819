//! The state of a request that is late, aborted, rebuilt or affected by a loss. Others have none.

use selex_types::{LocalTime, TaskMode};

use super::aborts::AbortRule;

/// The objects that a request does not change, by the decision of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PreservedObjects {
    Undecided,
    AllButKeyTables,
    All,
}

pub(super) struct Exceptions {
    pub abort_rule: AbortRule,
    /// A worker has left while it had the task.
    pub has_lost_worker: bool,
    /// Once a block has rejected the request, the [`TaskMode::FailWithout`] that replaces its execution.
    pub rejection_mode: Option<TaskMode>,
    pub preserved_objects: PreservedObjects,
    /// How many requests are executed again if an output of this one is unavailable.
    pub rebuild_count: u32,
    /// When a persist job first failed to fetch an output.
    pub unavailable_since: Option<LocalTime>,
    /// When this replica asked its peers for their receipts.
    pub first_queried_at: Option<LocalTime>,
    pub last_queried_at: LocalTime,
}

impl Exceptions {
    const NONE: Self = Self {
        abort_rule: AbortRule::INITIAL,
        has_lost_worker: false,
        rejection_mode: None,
        preserved_objects: PreservedObjects::Undecided,
        rebuild_count: 1,
        unavailable_since: None,
        first_queried_at: None,
        last_queried_at: LocalTime(0),
    };
}

/// Allocates the [`Exceptions`] at their first change.
#[derive(Default)]
pub(super) struct LazyExceptions(Option<Box<Exceptions>>);

impl LazyExceptions {
    pub fn get(&self) -> &Exceptions {
        self.0.as_deref().unwrap_or(const { &Exceptions::NONE })
    }

    pub fn get_mut(&mut self) -> &mut Exceptions {
        self.0.get_or_insert_with(|| Box::new(Exceptions::NONE))
    }
}
