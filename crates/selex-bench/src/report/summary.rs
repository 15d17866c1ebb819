//! The report as a few lines of text.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use super::{FaultReport, MinuteReport, PhaseReport, Report};

/// Threads that took less of a core than this are left out.
const MIN_LISTED_CORES: f64 = 0.005;

impl Display for PhaseReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { duration_s, offered_per_s, accepted_per_s, p50_ms, p99_ms, max_ms, .. } = self;
        write!(
            formatter,
            "{duration_s:4.1} s, offered {offered_per_s:5.0}/s, accepted {accepted_per_s:5.0}/s, \
             p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.0} ms"
        )?;
        if self.cold_p99_ms != self.p99_ms {
            write!(formatter, ", cold p99 {:.1} ms", self.cold_p99_ms)?;
        }
        if self.refused_share > 0.0 {
            write!(formatter, ", {:.1}% refused", self.refused_share * 100.0)?;
        }
        if self.failed_share > 0.0 {
            let (percent, p99_ms) = (self.failed_share * 100.0, self.failure_p99_ms);
            write!(formatter, ", {percent:.1}% failed with a p99 of {p99_ms:.0} ms")?;
        }
        Ok(())
    }
}

impl Display for FaultReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { fault, max_ms, steady_p99_ms, replayed_request_count, .. } = self;
        let format_delay =
            |delay_s: Option<f64>| delay_s.map_or("not seen".into(), |s| format!("{s:.1} s"));
        write!(
            formatter,
            "{fault} at {} s{}: max {max_ms:.0} ms, steady p99 {steady_p99_ms:.1} ms, \
             {replayed_request_count} replayed, {} MB fetched, {} MB written, rejoin {}, repair {}",
            fault.at_s,
            if self.injected { "" } else { " (not injected by bench)" },
            self.fetched_bytes / 1_000_000,
            self.disk_written_bytes / 1_000_000,
            format_delay(self.rejoin_s),
            format_delay(self.repair_s),
        )
    }
}

impl Display for MinuteReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let PhaseReport { duration_s, accepted_per_s, p50_ms, p99_ms, .. } = self.traffic;
        write!(
            formatter,
            "accepted {accepted_per_s:.0}/s, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, {:.1} cores; \
             MB: memory {}, disk {} (history {}), state {:+}",
            self.cpu_s / duration_s,
            self.rss_bytes_max / 1_000_000,
            self.disk_bytes_max / 1_000_000,
            self.history_bytes_max / 1_000_000,
            self.state_growth_bytes / 1_000_000,
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(
            formatter,
            "workload   {}, seed {}, {} execution, {}, roofline {:.0}/s{}",
            self.workload,
            self.seed,
            format!("{:?}", self.execution).to_lowercase(),
            if self.pinned { "pinned" } else { "not pinned" },
            self.roofline_per_s,
            if self.sleeping_executions { ", executions sleep" } else { "" },
        )?;
        self.phases.iter().try_for_each(|phase| writeln!(formatter, "phase      {phase}"))?;
        self.faults.iter().try_for_each(|fault| writeln!(formatter, "fault      {fault}"))?;
        for (number, minute) in (1..).zip(&self.minutes).filter(|_| self.minutes.len() > 1) {
            writeln!(formatter, "minute {number:<3} {minute}")?;
        }
        if let Some(capacity) = self.capacity {
            let (capacity_per_s, saturated_per_s) =
                (capacity.capacity_per_s, capacity.saturated_per_s);
            writeln!(
                formatter,
                "capacity   {capacity_per_s:.0}/s, saturated {saturated_per_s:.0}/s"
            )?;
        }
        if let Some(phase) = self.phases.last() {
            writeln!(
                formatter,
                "cpu        us per request in the last phase: {}",
                phase.cpu_us_per_request
            )?;
        }
        writeln!(formatter, "stages     p50/p99 ms: {}", self.stage_ms)?;
        writeln!(formatter, "activities p50/p99/max ms: {}", self.activity_ms)?;
        self.write_work(formatter)?;
        self.write_resources(formatter)?;
        self.write_verdict(formatter)
    }
}

impl Report {
    fn write_work(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(
            formatter,
            "request    {:.3} executions of {:.2} ms, {:.1}% cross-object, {:.1} KB network, \
             {:.1} KB disk, {:.1} KB fetched",
            self.executions_per_request,
            self.measured_cost_ms,
            self.cross_object_share * 100.0,
            self.network_bytes_per_request as f64 / 1e3,
            self.disk_bytes_per_request as f64 / 1e3,
            self.fetched_bytes_per_request as f64 / 1e3,
        )?;
        let heights = self.seconds.iter().map(|second| second.height).filter(|&height| height > 0);
        let block_count = heights.clone().max().unwrap_or(0) - heights.min().unwrap_or(0);
        let get_highest_total = |name| {
            let totals = self.replicas.iter().map(|replica| replica.counters.get_total(name));
            totals.max().unwrap_or(0)
        };
        writeln!(
            formatter,
            "protocol   {} blocks/s, {} checkpoints, {} escalations, {} replays, {} demotions",
            block_count / (self.seconds.len().max(2) as u64 - 1),
            get_highest_total("stable_checkpoint_count"),
            self.counters.get_total("escalated_request_count"),
            self.counters.get_total("replayed_request_count"),
            get_highest_total("demotion_count"),
        )
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> Result {
        let duration_s = self.seconds.len().max(1) as f64;
        let mut cores_by_thread = BTreeMap::<&str, f64>::new();
        for (name, cpu_s) in self.replicas.iter().flat_map(|replica| &replica.cpu_s_by_thread) {
            *cores_by_thread.entry(name).or_default() +=
                cpu_s / duration_s / self.replicas.len() as f64;
        }
        if !cores_by_thread.is_empty() {
            let listed = cores_by_thread.iter().filter(|(_, cores)| **cores >= MIN_LISTED_CORES);
            let listed = Vec::from_iter(listed.map(|(name, cores)| format!("{name} {cores:.2}")));
            let rss_bytes = self.replicas.iter().map(|replica| replica.rss_bytes_max).max();
            writeln!(
                formatter,
                "replica    {:.2} cores ({}), at most {} MB of memory",
                cores_by_thread.values().sum::<f64>(),
                listed.join(", "),
                rss_bytes.unwrap_or(0) / 1_000_000,
            )?;
        }
        let (cores, delay_ms) = (self.generator_cpu_s / duration_s, self.send_delay_p99_ms);
        writeln!(
            formatter,
            "client     {} connected, {cores:.2} cores, p99 send delay {delay_ms:.2} ms, {:.1}% polled, \
             {} wrong replies outvoted",
            self.connected_client_count,
            self.polled_share * 100.0,
            self.wrong_answer_count
        )
    }

    fn write_verdict(&self, formatter: &mut Formatter<'_>) -> Result {
        for violation in &self.check.violations {
            writeln!(formatter, "violation  {violation}")?;
        }
        self.errors.iter().try_for_each(|error| writeln!(formatter, "error      {error}"))?;
        if self.failed_count > 0 {
            let (failed_count, late_count) = (self.failed_count, self.check.late_count);
            writeln!(
                formatter,
                "deadlines  {failed_count} requests failed, of which {late_count} took effect"
            )?;
        }
        write!(
            formatter,
            "check      {} sent, {} unanswered; {} replies and {} final objects checked, \
             {} violations",
            self.sent_count,
            self.unanswered_count,
            self.check.checked_count,
            self.check.final_object_count,
            self.check.violation_count,
        )
    }
}
