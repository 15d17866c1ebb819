//! The evidence of demotions for wrong results, which the replicated state keeps.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, OutcomeDigest, PublicKey, ReplicaId, Report, Sequence, Timestamp};

/// How many demotions of each slot the state keeps.
const MAX_DEMOTION_COUNT_PER_REPLICA: usize = 4;

/// A receipt that contradicts a request's outcome, as its recipient states it. Receipts are not
/// signed, so only the statements of f + 1 replicas together prove that their sender was wrong.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct WrongReceipt {
    pub sequence: Sequence,
    /// The result of [`compute_public_digest`].
    pub request_digest: Digest,
    /// `None` if no execution can have the wrong outcome, and the right one was not known yet.
    #[serde(with = "optional_hex")]
    pub certified_digest: Option<[u8; 16]>,
    #[serde(with = "hex")]
    pub wrong_digest: [u8; 16],
}

impl WrongReceipt {
    /// `request_digest` is the result of [`crate::Request::compute_digest`].
    pub fn new(
        sequence: Sequence,
        request_digest: Digest,
        certified_digest: Option<OutcomeDigest>,
        wrong_digest: OutcomeDigest,
    ) -> Self {
        Self {
            sequence,
            request_digest: compute_public_digest(request_digest),
            certified_digest: certified_digest.map(|digest| digest.0),
            wrong_digest: wrong_digest.0,
        }
    }
}

/// Returns the digest that identifies a request in public. Whoever has `request_digest` itself can poll
/// for the reply.
pub fn compute_public_digest(request_digest: Digest) -> Digest {
    Digest::of_value("selex public request", &request_digest)
}

mod optional_hex {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct Hex(#[serde(with = "hex")] [u8; 16]);

    pub fn serialize<S: Serializer>(
        bytes: &Option<[u8; 16]>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        bytes.map(Hex).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<[u8; 16]>, D::Error> {
        Ok(Option::<Hex>::deserialize(input)?.map(|hex| hex.0))
    }
}

/// One of the f + 1 reports that demoted a replica.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct DemotionReport {
    pub reporter: ReplicaId,
    /// `None` if the reporter has seen only another fault.
    pub receipt: Option<WrongReceipt>,
}

/// A demotion for which at least one reporter has stated a wrong result.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Demotion {
    /// The time of the block that demoted the replica.
    #[serde(rename = "time_us")]
    pub time: Timestamp,
    pub replica: ReplicaId,
    /// It identifies the member also after a replacement or a restore.
    pub key: PublicKey,
    pub reports: Vec<DemotionReport>,
}

impl Demotion {
    /// Returns whether all f + 1 reporters, and thus a correct one, have stated a wrong result.
    pub fn is_confirmed(&self) -> bool {
        self.reports.iter().all(|report| report.receipt.is_some())
    }
}

/// One line, and one more for each report.
impl fmt::Display for Demotion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replica, key, reports, .. } = self;
        write!(
            formatter,
            "replica {replica} with the key {key:.12} was demoted for wrong results"
        )?;
        if !self.is_confirmed() {
            formatter.write_str(", which fewer than f + 1 replicas confirm")?;
        }
        for DemotionReport { reporter, receipt } in reports {
            write!(formatter, "\n  replica {reporter} reports ")?;
            let Some(WrongReceipt { sequence, request_digest, certified_digest, wrong_digest }) =
                receipt
            else {
                formatter.write_str("another fault")?;
                continue;
            };
            write!(
                formatter,
                "request {sequence} with the digest {request_digest:.16}: outcome {}, certified {}",
                hex::encode(wrong_digest),
                certified_digest.map_or("later".into(), hex::encode),
            )?;
        }
        Ok(())
    }
}

/// The latest demotions for wrong results, and the evidence of the reports that still wait for others.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceLog {
    /// Oldest first.
    pub demotions: Vec<Demotion>,
    /// By subject and reporter.
    pending: BTreeMap<(ReplicaId, ReplicaId), WrongReceipt>,
}

impl EvidenceLog {
    /// Replaces the evidence of the same reporter's previous report on the subject.
    pub fn add_report(&mut self, report: &Report) {
        let key = (report.subject, report.reporter);
        match report.evidence {
            Some(receipt) => self.pending.insert(key, receipt),
            None => self.pending.remove(&key),
        };
    }

    /// Records that the latest reports of `reporters` have demoted `replica`, if any has evidence.
    pub fn add_demotion(
        &mut self,
        time: Timestamp,
        (replica, key): (ReplicaId, PublicKey),
        reporters: impl Iterator<Item = ReplicaId>,
    ) {
        let reports = Vec::from_iter(reporters.map(|reporter| DemotionReport {
            reporter,
            receipt: self.pending.get(&(replica, reporter)).copied(),
        }));
        self.pending.retain(|&(subject, _), _| subject != replica);
        if reports.iter().all(|report| report.receipt.is_none()) {
            return;
        }
        self.demotions.push(Demotion { time, replica, key, reports });
        // A faulty reporter can add evidence to any demotion, which must not displace a confirmed one.
        let of_replica = self.demotions.iter().enumerate().filter(|(_, it)| it.replica == replica);
        if of_replica.clone().count() > MAX_DEMOTION_COUNT_PER_REPLICA
            && let Some((index, _)) = of_replica.min_by_key(|(_, it)| it.is_confirmed())
        {
            self.demotions.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FaultKind, decode, encode};

    fn create_report(reporter: u8, subject: u8, has_evidence: bool) -> Report {
        let receipt = WrongReceipt::new(Sequence(7), Digest::ZERO, None, OutcomeDigest([1; 16]));
        Report {
            reporter: ReplicaId(reporter),
            subject: ReplicaId(subject),
            fault: Some(FaultKind::WrongOutcome),
            time: Timestamp(1),
            evidence: has_evidence.then_some(receipt),
        }
    }

    #[test]
    fn report_without_evidence_has_the_encoding_of_earlier_releases() {
        let plain = create_report(0, 1, false);
        assert_eq!(
            encode(&plain),
            encode(&(plain.reporter, plain.subject, plain.fault, plain.time))
        );
        for report in [plain, Report { fault: None, ..plain }, create_report(0, 1, true)] {
            assert_eq!(decode::<Report>(&encode(&report)).unwrap(), report);
        }
    }

    #[test]
    fn log_is_bounded_and_one_reporter_displaces_no_confirmed_demotion() {
        let mut log = EvidenceLog::default();
        let mut demote_replica = |time, subject, evidence_count| {
            (0..2).for_each(|index| {
                log.add_report(&create_report(index, subject, index < evidence_count))
            });
            let member = (ReplicaId(subject), PublicKey([subject; 32]));
            log.add_demotion(Timestamp(time), member, (0..2).map(ReplicaId));
        };
        demote_replica(0, 2, 2);
        (1..=6).for_each(|time| demote_replica(time, 3, 2));
        (7..=12).for_each(|time| demote_replica(time, 2, 1));
        demote_replica(13, 2, 0);
        let times = Vec::from_iter(log.demotions.iter().map(|demotion| demotion.time.0));
        assert_eq!(times, [0, 3, 4, 5, 6, 10, 11, 12]);
        assert!(log.pending.is_empty());
    }
}
