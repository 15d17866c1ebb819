use bytes::Bytes;
use rand::Rng;
use selex_types::{
    BlockPayload, Digest, FaultKind, PeerMessage, ReplicaId, Report, Sequence, Signed, WrongReceipt,
};

use super::{Behavior, Sender};

/// Accuses random replicas and endorses others, in messages and in its own proposals. Some of its
/// reports name another reporter.
#[derive(Debug)]
pub struct FalseReports;

fn create_report(sender: &mut Sender) -> Signed<Report> {
    let replica_count = sender.placement.quorums().replica_count as u8;
    let [subject, other] =
        [(); 2].map(|()| ReplicaId(sender.random.random_range(0..replica_count)));
    let reporter = if sender.random.random_bool(0.8) { sender.replica } else { other };
    let fault = sender.random.random_bool(0.8).then_some(FaultKind::WrongOutcome);
    let time = sender.chain.last().map_or(sender.now, |block| block.time);
    let receipt = WrongReceipt::new(Sequence(1), Digest::ZERO, None, Default::default());
    sender.sign(Report { reporter, subject, fault, time, evidence: fault.and(Some(receipt)) })
}

impl Behavior for FalseReports {
    fn rewrite_proposal(&self, sender: &mut Sender, payload: Bytes) -> Bytes {
        let Ok(mut payload) = BlockPayload::decode(&payload) else { return payload };
        payload.reports.push(create_report(sender));
        payload.encode()
    }

    fn create_message(&self, sender: &mut Sender) -> Option<PeerMessage> {
        sender.random.random_bool(0.05).then(|| PeerMessage::Report(create_report(sender)))
    }
}
