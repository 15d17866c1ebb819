//! Turns local judgements into signed reports, and pools all replicas' reports for ordering.

use std::time::Duration;

use selex_types::{PeerMessage, ReplicaId, ReplicaSet, Report, Signed};

use super::peers::SIGNATURE_COST_BYTES;
use super::state::demotion::{is_expired, is_report_effective};
use super::{AgreementCommand, Coordinator};

/// A replica reports nothing until it has been ready this long, since its peers may be starting too.
const STARTUP_GRACE: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) fn handle_report(&mut self, sender: ReplicaId, report: Signed<Report>) {
        let key = self.config.membership.members[sender.index()].key;
        if report.body.reporter == sender
            && self.quorums.all().contains(report.body.subject)
            && self.peers.charge_budget(sender, SIGNATURE_COST_BYTES)
            && report.is_signed_by(self.config.cluster, key)
        {
            self.pool_report(report);
        }
    }

    /// Reports each faulty peer that is not demoted, and endorses each recovered one that is.
    pub(super) fn report_peers(&mut self) {
        let time = self.state.position.time;
        self.reports.retain(|_, report| !is_expired(report.body.time, time));
        if !self.is_ready() {
            self.not_ready_at = self.clock;
        }
        if self.clock < self.not_ready_at + STARTUP_GRACE {
            return;
        }
        let reporter = self.config.replica;
        for subject in self.outbox.peers.iter() {
            let fault = self.health.find_fault(subject, self.clock);
            if fault.is_some_and(|kind| self.health.is_sign_of_overload(kind, self.clock)) {
                continue;
            }
            let report = Report { reporter, subject, fault, time };
            let is_repeated = self.reports.get(&(reporter, subject)).is_some_and(|previous| {
                previous.body.fault.is_some() == fault.is_some()
                    && time < previous.body.time + REPORT_INTERVAL
            });
            if !is_repeated
                && is_report_effective(&self.state.control, &report, time)
                && (fault.is_some() || self.health.has_recovered(subject, self.clock))
            {
                let report = self.config.key.sign(self.config.cluster, report);
                self.outbox.broadcast(PeerMessage::Report(report.clone()), true);
                self.pool_report(report);
            }
        }
    }

    /// Reacts to the difference between the demoted set and `previous`.
    pub(super) fn handle_standing_changes(&mut self, previous: ReplicaSet) {
        let demoted = self.state.control.get_demoted();
        if demoted == previous {
            return;
        }
        for replica in demoted.difference(previous).iter() {
            let reason = self.state.control.standings[replica.index()].demotion;
            tracing::warn!(%replica, ?reason, "a replica is demoted");
            self.counters.demotion_count += 1;
        }
        for replica in previous.difference(demoted).iter() {
            tracing::info!(%replica, "a replica is restored");
            self.health.begin_probation(replica, self.clock);
        }
        self.outbox.send_to_agreement(AgreementCommand::AvoidLeaders(demoted));
    }

    fn pool_report(&mut self, report: Signed<Report>) {
        self.reports.insert((report.body.reporter, report.body.subject), report);
        self.outbox.notify_work();
    }
}
