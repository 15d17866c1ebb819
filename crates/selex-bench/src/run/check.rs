//! Checks the history of a finished run.

use std::path::PathBuf;
use std::sync::Arc;

use selex_checker::{CheckOptions, Model};

use super::BenchOptions;
use crate::GeneratorFactory;
use crate::report::{CheckReport, Report};

/// A report whose history has not been checked yet.
pub struct UncheckedReport {
    pub(super) report: Report,
    pub(super) histories: Vec<PathBuf>,
    pub(super) has_final_state: bool,
}

impl UncheckedReport {
    /// Checks the histories on all cores, and saves the report.
    pub fn check_history(
        mut self,
        options: &BenchOptions,
        report_progress: impl Fn(u64, u64),
    ) -> anyhow::Result<Report> {
        let check_options =
            CheckOptions { require_final_state: self.has_final_state, ..options.check };
        let result = check_histories(
            &self.histories,
            options.create_generator,
            &check_options,
            report_progress,
        )?;
        self.report.check = CheckReport {
            checked_count: result.checked_acceptance_count,
            late_count: result.late_count,
            unverified_count: result.unverified_count,
            violation_count: result.violation_count,
            read_back_count: result.read_back_count,
            final_object_count: result.checked_object_count,
            clock_uncertainty_ms: result.clock_uncertainty_us as f64 / 1e3,
            violations: result.violations.iter().map(ToString::to_string).collect(),
        };
        for minute in &mut self.report.minutes {
            minute.set_state_growth(&result.state_growth);
        }
        self.report.save(&options.report_path)?;
        Ok(self.report)
    }
}

/// Checks `histories` that runs with the generator of `create_generator` wrote.
pub fn check_histories(
    histories: &[PathBuf],
    create_generator: GeneratorFactory,
    options: &CheckOptions,
    report_progress: impl Fn(u64, u64),
) -> anyhow::Result<selex_checker::Report> {
    let create_model = |state: &str| -> Result<Arc<dyn Model>, String> {
        let state = serde_json::from_str(state).map_err(|error| error.to_string())?;
        Ok(create_generator(&state).map_err(|error| format!("{error:#}"))?)
    };
    Ok(selex_checker::check_histories(histories, create_model, options, report_progress)?)
}
