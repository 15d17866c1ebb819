//! `selex check`: checks recorded histories offline.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use selex_bench::{Share, check_histories};
use selex_checker::{CheckOptions, Shard};

use crate::Application;
use crate::output::print_line;
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Arguments {
    /// All history files of one cluster's traffic
    #[arg(value_name = "HISTORY", required = true)]
    histories: Vec<PathBuf>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    check: CheckArguments,
}

#[derive(clap::Args)]
pub struct CheckArguments {
    /// Check only share I of N of the replies and objects, so that N machines can divide a check
    #[arg(long, value_name = "I/N")]
    shard: Option<Share>,
    /// How far the clocks of two machines may differ, if their histories have no measurement of it
    #[arg(long, value_name = "MS", default_value_t = 10)]
    clock_skew_ms: u64,
}

impl CheckArguments {
    pub fn to_options(&self) -> CheckOptions {
        let shard = self.shard.and_then(|share| Shard::new(share.index.into(), share.count.into()));
        CheckOptions {
            clock_skew: Duration::from_millis(self.clock_skew_ms),
            shard: shard.unwrap_or(Shard::WHOLE),
            ..CheckOptions::default()
        }
    }
}

pub fn run_command<A: Application>(
    Arguments { histories, json, check }: Arguments,
) -> anyhow::Result<()> {
    let options = check.to_options();
    let report = with_progress_bar(|progress| {
        check_histories(&histories, A::GENERATOR, &options, progress)
    })?;
    if json {
        print_line(serde_json::to_string_pretty(&report)?)?;
    } else {
        for violation in &report.violations {
            print_line(format_args!("violation: {violation}"))?;
        }
        print_line(format_args!(
            "{} replies, {} duplicates and {} final objects checked: {} violations",
            report.checked_count,
            report.duplicate_count,
            report.checked_object_count,
            report.violation_count
        ))?;
    }
    ensure!(report.violation_count == 0, "the history has {} violations", report.violation_count);
    ensure!(
        report.unanswered_count == 0 && report.unverified_count == 0,
        "the history has {} unanswered requests, and {} results that depend on an unknown outcome",
        report.unanswered_count,
        report.unverified_count
    );
    Ok(())
}

/// Calls `check` with a function that shows how many of how many requests are done.
pub fn with_progress_bar<T>(check: impl FnOnce(&dyn Fn(u64, u64)) -> T) -> T {
    let progress = Progress::new("requests");
    check(&|done_count, total_count| progress.set_counts(done_count, total_count))
}
