//! Turns local judgements into signed reports, and pools all replicas' reports for ordering.

use selex_types::timing::{PROGRESS_TIMEOUT, REFRESH_INTERVAL};
use selex_types::{PeerMessage, ReplicaId, Report, Signed};

use super::FailureDetector;
use crate::coordinator::exchange::TrackingEvent;
use crate::coordinator::state::demotion::{is_expired, is_report_effective};
use crate::coordinator::{Context, Outbox};

impl FailureDetector {
    /// Reports each faulty peer that is not demoted, and endorses each recovered one that is.
    pub fn report_peers(&mut self, context: &Context, outbox: &mut Outbox) {
        let time = context.state.position.time;
        self.reports.retain(|_, report| {
            !is_expired(&context.state.control.rules.demotion, report.body.time, time)
        });
        if !context.is_ready() || !context.workers.has_owners() {
            self.not_ready_at = context.now;
        }
        // Its peers may be starting too.
        if context.now < self.not_ready_at + PROGRESS_TIMEOUT {
            return;
        }
        let (reporter, tuning) = (context.config.replica, &context.config.tuning);
        // With more than f faulty replicas, demotions would displace each other in every block, and
        // leave them all with the longest backoff.
        let is_faulty = |peer: &ReplicaId| {
            *peer != reporter && self.faults[peer.index()].find_fault(tuning, context.now).is_some()
        };
        let is_saturated = context.state.control.get_demoted().iter().filter(is_faulty).count()
            >= context.quorums.max_faults();
        for subject in context.get_peer_ids().iter() {
            let record = &self.faults[subject.index()];
            let fault = record.find_fault(tuning, context.now);
            let evidence = record.find_wrong_receipt(context.now);
            let report = Report { reporter, subject, fault, time, evidence };
            let is_repeated = self.reports.get(&(reporter, subject)).is_some_and(|previous| {
                previous.body.fault.is_some() == fault.is_some()
                    && time < previous.body.time + REFRESH_INTERVAL
            });
            if !is_repeated
                && is_report_effective(&context.state.control, &report, time)
                && if fault.is_some() {
                    !is_saturated
                } else {
                    record.has_recovered(tuning, context.now)
                }
            {
                let report = context.config.key.sign(context.config.cluster, report);
                outbox.broadcast(PeerMessage::Report(report.clone()), true);
                self.pool_report(outbox, report);
            }
        }
    }

    /// Keeps a report whose signature is verified, for a proposal.
    pub fn pool_report(&mut self, outbox: &mut Outbox, report: Signed<Report>) {
        self.reports.insert((report.body.reporter, report.body.subject), report);
        self.publish_reports(outbox);
    }

    /// Discards the evidence against the replaced key of `peer`, and the reports by and about it.
    pub fn remove_peer(&mut self, outbox: &mut Outbox, peer: ReplicaId) {
        self.faults[peer.index()].record_replacement();
        self.lateness[peer.index()] = Default::default();
        self.reports.retain(|&(reporter, subject), _| reporter != peer && subject != peer);
        self.publish_reports(outbox);
    }

    fn publish_reports(&self, outbox: &mut Outbox) {
        outbox.send_to_ordering(TrackingEvent::Reports(self.reports.values().cloned().collect()));
    }
}
