//! A progress bar on standard error, shown only on a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// The bar disappears when this is dropped.
pub struct Progress(ProgressBar);

impl Progress {
    /// `unit` names what is counted, in the plural.
    pub fn new(unit: &'static str) -> Self {
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}, {eta} left");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        Self(bar.with_message(unit).with_finish(ProgressFinish::AndClear))
    }

    /// Hides the bar while `write_output` runs.
    pub fn suspend_bar<T>(&self, write_output: impl FnOnce() -> T) -> T {
        self.0.suspend(write_output)
    }

    /// Starts a new estimate of the time if `unit` differs from the present one.
    pub fn set_unit(&self, unit: &'static str) {
        if self.0.message() != unit {
            self.0.set_message(unit);
            self.0.reset();
        }
    }

    pub fn set_counts(&self, done_count: u64, total_count: u64) {
        self.0.set_length(total_count);
        self.0.set_position(done_count);
    }
}
