//! Checks what the clients of a cluster recorded. It executes requests with the same service and
//! `selex-service` as the workers, but shares no protocol code with them.
//!
//! Load generators write [`Record`]s with a [`HistoryWriter`]. [`check_histories`] merges their
//! files and verifies that:
//!
//! - no two accepted replies contradict each other, and each request took effect once;
//! - a repeat of an idempotency key gets the first result, and has no effect;
//! - a request that was sent after another was accepted has a higher sequence number;
//! - a request that failed took effect by its deadline or never did;
//! - every accepted reply equals that of a serial execution in sequence order;
//! - every object's digest in a stable checkpoint equals that of the serial execution.
//!
//! The histories must cover all of the cluster's traffic, since any other request is
//! indistinguishable from a second execution.

mod clocks;
mod datasets;
mod dependencies;
mod file;
mod history;
mod model;
mod object_table;
mod order;
mod record;
mod replay;
mod report;
mod selection;
mod table_roots;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use selex_types::{ObjectId, Plan};

pub use datasets::GeneratedDatasets;
pub use file::{HistoryError, HistoryWriter};
pub use model::{Model, TimeSource};
pub use record::*;
pub use report::{Report, Violation};

use crate::history::History;

#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// How far the clocks of two machines may differ, unless [`ClockSample`]s bound that.
    pub clock_skew: Duration,
    /// Whether histories without a [`FinalState`] are a violation.
    pub require_final_state: bool,
    pub shard: Shard,
}

impl Default for CheckOptions {
    fn default() -> Self {
        let clock_skew = Duration::from_millis(10);
        Self { clock_skew, require_final_state: true, shard: Shard::WHOLE }
    }
}

/// One of `count` parts of the replies and objects, so that several machines can share a
/// check. Each needs all the files, and the check passes if every shard's does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    index: u64,
    count: u64,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns `None` unless `index` is less than `count`.
    pub fn new(index: u64, count: u64) -> Option<Self> {
        (index < count).then_some(Self { index, count })
    }

    fn contains_object(self, object: ObjectId) -> bool {
        object.0 % self.count == self.index
    }

    fn contains_request(self, plan: &Plan) -> bool {
        self.contains_object(plan.accesses.first().map_or(ObjectId(0), |access| access.object))
    }
}

/// Checks the merged histories in `paths` on all threads of the current rayon pool.
/// `create_model` gets the histories' [`Header::state`].
/// `report_progress` gets the number of requests done so far and their total.
pub fn check_histories(
    paths: &[impl AsRef<Path>],
    create_model: impl FnOnce(&str) -> Result<Arc<dyn Model>, String>,
    options: &CheckOptions,
    report_progress: impl Fn(u64, u64),
) -> Result<Report, HistoryError> {
    let mut history = History::load(paths, create_model)?;
    let mut report = Report::default();
    if options.require_final_state && history.final_states.is_empty() {
        report.add_violation(Violation::MissingFinalState);
    }
    let order = order::build_order(&mut history, options.clock_skew, &mut report)?;
    replay::replay_order(&history, &order, options.shard, &mut report, report_progress)?;
    Ok(report)
}
