//! The limits on fault reports in a block.

use bytes::Bytes;
use selex_sim::byzantine::{Behavior, Sender};
use selex_types::{BlockPayload, FaultKind, PeerMessage, Report, Signed};

use crate::*;

const MAX_REPORTS_PER_REPORTER: usize = 2;

fn create_report(sender: &Sender, subject: ReplicaId) -> Signed<Report> {
    let time = sender.chain.last().map_or(sender.now, |block| block.time);
    sender.sign(Report {
        reporter: sender.replica,
        subject,
        fault: Some(FaultKind::Silent),
        time,
        evidence: None,
    })
}

/// Sends a new, valid report of this subject at every tick.
#[derive(Debug)]
struct ReportFlood(ReplicaId);

impl Behavior for ReportFlood {
    fn create_message(&self, sender: &mut Sender) -> Option<PeerMessage> {
        Some(PeerMessage::Report(create_report(sender, self.0)))
    }
}

/// Proposes this many reports.
#[derive(Debug)]
struct ReportProposal(usize);

impl Behavior for ReportProposal {
    fn rewrite_proposal(&self, sender: &mut Sender, _: Bytes) -> Bytes {
        let reports = vec![create_report(sender, ReplicaId(1)); self.0];
        BlockPayload { reports, ..BlockPayload::default() }.encode()
    }
}

/// Returns the most reports of `reporter` in any final block.
fn get_max_report_count(cluster: &Cluster, reporter: ReplicaId) -> usize {
    let report_counts = cluster.get_final_blocks().iter().map(|block| {
        let reports = BlockPayload::decode(&block.payload).unwrap().reports;
        reports.iter().filter(|report| report.body.reporter == reporter).count()
    });
    report_counts.max().unwrap()
}

#[test]
fn report_floods_get_only_their_share_of_each_block_and_prevent_no_demotion() {
    let mut cluster = start_cluster(3);
    let (flooders, stopped_replica) = (ReplicaSet::all(3), ReplicaId(9));
    cluster.run_for(3 * SECOND);
    // The flooders' 21 reports exceed a block's limit of 20, and come first in a proposer's order.
    // Seven signatures per tick are within a peer's budget, so none of its messages is dropped.
    for flooder in flooders.iter() {
        (0..7).for_each(|subject| cluster.add_behavior(flooder, ReportFlood(ReplicaId(subject))));
    }
    cluster.crash_replica(stopped_replica, DataLoss::None);
    cluster.run_for(Options::new(3).tuning.demotion_silence + 500 * MILLISECOND);
    assert_eq!(cluster.get_status(ReplicaId(8)).demoted, [(stopped_replica, FaultKind::Silent)]);
    for flooder in flooders.iter() {
        assert_eq!(get_max_report_count(&cluster, flooder), MAX_REPORTS_PER_REPORTER);
    }
}

#[test]
fn block_with_more_reports_than_all_shares_is_never_final() {
    let (leader, limit) = (ReplicaId(0), 4 * MAX_REPORTS_PER_REPORTER);
    for (proposed_count, expected_count) in [(limit, limit), (limit + 1, 0)] {
        let mut cluster = start_cluster(1);
        cluster.add_behavior(leader, ReportProposal(proposed_count));
        cluster.run_for(2 * SECOND);
        assert_eq!(get_max_report_count(&cluster, leader), expected_count);
    }
}
