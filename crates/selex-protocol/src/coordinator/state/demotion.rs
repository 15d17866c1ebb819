//! Ordered demotion and restoration.
//!
//! Reports from f + 1 replicas include a correct one. At most f replicas are demoted, and a new
//! demotion displaces the oldest, so faulty replicas cannot fill the slots with correct ones.

use std::sync::Arc;
use std::time::Duration;

use selex_types::{
    ControlState, DemotionRules, FaultKind, ReplicaId, ReplicaRecord, Report, Timestamp,
};

/// Returns whether ordering `report` at `time` would change the state.
pub(crate) fn is_report_effective(
    control: &ControlState,
    report: &Report,
    time: Timestamp,
) -> bool {
    let Some(record) = control.replicas.get(report.subject.index()) else { return false };
    let rules = &control.rules.demotion;
    let earliest = match (record.demotion, report.fault) {
        (None, Some(_)) => record.changed_at,
        (Some(_), None) => {
            let first_backoff = Duration::from_millis(rules.first_backoff_ms.into());
            record.changed_at + first_backoff * (1 << record.demotion_count.saturating_sub(1))
        }
        _ => return false,
    };
    earliest < report.time
        && report.time <= time
        && !is_expired(rules, report.time, time)
        && record.reports.get(&report.reporter).is_none_or(|&previous| previous < report.time)
}

pub(crate) fn is_expired(rules: &DemotionRules, report_time: Timestamp, time: Timestamp) -> bool {
    time.duration_since(report_time) > Duration::from_millis(rules.report_lifetime_ms.into())
}

pub(super) fn apply_report(control: &mut ControlState, report: &Report, time: Timestamp) {
    let (quorums, rules) = (control.membership.quorums(), control.rules.demotion);
    if report.evidence.is_some() && control.rules.revision.has_evidence_log() {
        control.rules.evidence.get_or_insert_default();
    }
    control.rules.evidence.iter_mut().for_each(|log| Arc::make_mut(log).add_report(report));
    let reports = &mut control.replicas[report.subject.index()].reports;
    reports.retain(|_, &mut report_time| !is_expired(&rules, report_time, time));
    reports.insert(report.reporter, report.time);
    if reports.len() < quorums.weak() {
        return;
    }
    if report.fault.is_some() && control.get_demoted().len() >= quorums.max_faults() {
        let demoted = control.replicas.iter_mut().filter(|record| record.demotion.is_some());
        match demoted.min_by_key(|record| record.changed_at) {
            Some(oldest) => set_demotion(&rules, oldest, None, time),
            None => return,
        }
    }
    let record = &mut control.replicas[report.subject.index()];
    if let Some(log) = &mut control.rules.evidence {
        let member = (report.subject, control.membership.members[report.subject.index()].key);
        Arc::make_mut(log).add_demotion(time, member, record.reports.keys().copied());
    }
    set_demotion(&rules, record, report.fault, time);
}

/// Removes what is recorded about and by the slot's former member. The new one holds nothing, so it
/// is demoted like a silent one until its repair ends, unless f other replicas are demoted.
pub(super) fn demote_new_member(control: &mut ControlState, replica: ReplicaId, time: Timestamp) {
    control.replicas.iter_mut().for_each(|record| _ = record.reports.remove(&replica));
    let has_capacity =
        control.get_demoted().without(replica).len() < control.membership.quorums().max_faults();
    let demotion = has_capacity.then_some(FaultKind::Silent);
    control.replicas[replica.index()] =
        ReplicaRecord { demotion, changed_at: time, ..ReplicaRecord::default() };
}

fn set_demotion(
    rules: &DemotionRules,
    record: &mut ReplicaRecord,
    demotion: Option<FaultKind>,
    time: Timestamp,
) {
    let reset_time = Duration::from_millis(rules.backoff_reset_ms.into());
    let demotion_count = match demotion {
        None => record.demotion_count,
        Some(_) if time.duration_since(record.changed_at) > reset_time => 1,
        Some(_) => (record.demotion_count + 1).min(rules.max_demotion_count),
    };
    *record =
        ReplicaRecord { demotion, changed_at: time, demotion_count, ..ReplicaRecord::default() };
}
