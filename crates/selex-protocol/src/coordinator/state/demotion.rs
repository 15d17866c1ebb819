//! Ordered demotion and restoration.
//!
//! Reports from f + 1 replicas include a correct one. At most f replicas are demoted, and a new
//! demotion displaces the oldest, so faulty replicas cannot fill the slots with correct ones.

use std::time::Duration;

use selex_types::{ControlState, FaultKind, Report, Standing, Timestamp};

const REPORT_LIFETIME: Duration = Duration::from_secs(5);
const FIRST_BACKOFF: Duration = Duration::from_secs(2);
/// The backoff doubles with each demotion up to this count.
const MAX_DEMOTION_COUNT: u8 = 6;
/// A replica that stays restored for this long starts again at the first backoff.
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(60);

/// Returns whether ordering `report` at `time` would change the state.
pub(crate) fn is_report_effective(
    control: &ControlState,
    report: &Report,
    time: Timestamp,
) -> bool {
    let Some(standing) = control.standings.get(report.subject.index()) else { return false };
    let earliest = match (standing.demotion, report.fault) {
        (None, Some(_)) => standing.changed_at,
        (Some(_), None) => {
            standing.changed_at + FIRST_BACKOFF * (1 << standing.demotion_count.saturating_sub(1))
        }
        _ => return false,
    };
    earliest < report.time
        && report.time <= time
        && !is_expired(report.time, time)
        && standing.reports.get(&report.reporter).is_none_or(|&previous| previous < report.time)
}

pub(crate) fn is_expired(report_time: Timestamp, time: Timestamp) -> bool {
    time.duration_since(report_time) > REPORT_LIFETIME
}

pub(super) fn apply_report(control: &mut ControlState, report: &Report, time: Timestamp) {
    let quorums = control.membership.quorums();
    let reports = &mut control.standings[report.subject.index()].reports;
    reports.retain(|_, &mut report_time| !is_expired(report_time, time));
    reports.insert(report.reporter, report.time);
    if reports.len() < quorums.weak() {
        return;
    }
    if report.fault.is_some() && control.get_demoted().len() >= quorums.max_faults() {
        let demoted = control.standings.iter_mut().filter(|standing| standing.demotion.is_some());
        match demoted.min_by_key(|standing| standing.changed_at) {
            Some(oldest) => change_standing(oldest, None, time),
            None => return,
        }
    }
    change_standing(&mut control.standings[report.subject.index()], report.fault, time);
}

fn change_standing(standing: &mut Standing, demotion: Option<FaultKind>, time: Timestamp) {
    let demotion_count = match demotion {
        None => standing.demotion_count,
        Some(_) if time.duration_since(standing.changed_at) > BACKOFF_RESET_TIME => 1,
        Some(_) => (standing.demotion_count + 1).min(MAX_DEMOTION_COUNT),
    };
    *standing = Standing { demotion, changed_at: time, demotion_count, ..Standing::default() };
}
