//! The proof of one request's result, which anyone verifies with a cluster file (docs/proofs.md).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Certificate, CertificateError, CheckpointHeader, ClusterId, Digest, HistoryRecord,
    ManifestSummary, Membership, PublicKey, RecordProof, ReplicaId, Sequence, check_replica_count,
    compute_public_digest, decode, encode,
};

const FORMAT_LINE: &[u8] = b"selex proof 1\n";
/// The limit on a proof's file.
pub const MAX_PROOF_BYTES: usize = 8 << 20;

/// Why a proof is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("it is not a proof of format 1; use a file from `proof fetch` or `proof extract`")]
    UnknownFormat,
    #[error("the proof is truncated or has changed: {0}; fetch it again")]
    Damaged(String),
    #[error(
        "the proof names cluster {actual}, and cluster.toml has cluster {expected}; use the cluster.toml \
         of the cluster that ordered the request"
    )]
    ClusterMismatch { actual: ClusterId, expected: ClusterId },
    #[error(
        "the members of epoch {trusted_epoch} in cluster.toml do not confirm the proof's signers, who \
         claim epoch {epoch}. The proof is forged, unless replicas were replaced in between; then fetch it \
         again, or use a cluster.toml from the time of the request"
    )]
    Untrusted { epoch: u64, trusted_epoch: u64 },
}

impl ProofError {
    fn from_cause(cause: impl ToString) -> Self {
        Self::Damaged(cause.to_string())
    }
}

/// A certified checkpoint, without anything about its objects and clients.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSummary {
    pub summary: ManifestSummary,
    pub certificate: Certificate,
}

impl CertifiedSummary {
    /// Returns `None` for a checkpoint of a release before 0.5.
    pub fn from_header(header: &CheckpointHeader) -> Option<Self> {
        Some(Self {
            summary: header.manifest.summarize()?,
            certificate: header.certificate.clone(),
        })
    }

    pub fn get_epoch(&self) -> u64 {
        self.summary.membership.epoch
    }

    /// Returns whether no later member's vote is among the votes.
    pub fn is_signed_in_own_epoch(&self, cluster: ClusterId) -> bool {
        self.verify_votes(cluster).is_ok_and(|it| it.signers.epoch == self.get_epoch())
    }

    /// The votes may have been cast after an ordered replacement took effect.
    fn iter_memberships(&self) -> impl Iterator<Item = &Membership> + Clone {
        std::iter::once(&self.summary.membership).chain(&self.summary.next_membership)
    }

    /// Verifies the 2f + 1 votes under the memberships that the checkpoint itself names.
    fn verify_votes(&self, cluster: ClusterId) -> Result<VerifiedSummary<'_>, ProofError> {
        if self.summary.compute_root() != self.certificate.root {
            return Err(ProofError::from_cause("a checkpoint does not match its votes"));
        }
        let mut last_error = CertificateError::InvalidSignature { epoch: self.get_epoch() };
        for signers in self.iter_memberships() {
            check_replica_count(signers.members.len()).map_err(ProofError::Damaged)?;
            match self.certificate.verify_root(cluster, signers) {
                Ok(()) => return Ok(VerifiedSummary { checkpoint: self, signers }),
                Err(error) => last_error = error,
            }
        }
        Err(ProofError::from_cause(last_error))
    }
}

/// A checkpoint whose votes are signed by members of `signers`.
struct VerifiedSummary<'a> {
    checkpoint: &'a CertifiedSummary,
    signers: &'a Membership,
}

impl VerifiedSummary<'_> {
    /// Returns whether f + 1 of the signers, and so a correct one, are members of `trusted`.
    fn is_confirmed_by(&self, trusted: &Membership) -> bool {
        let common = trusted.find_common_replicas(self.signers);
        let votes = self.checkpoint.certificate.votes.iter();
        votes.filter(|vote| common.contains(vote.body.voter)).count() >= trusted.quorums().weak()
    }
}

/// A signed request with its outcome, the path from there to a checkpoint, and that checkpoint's votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultProof {
    pub cluster: ClusterId,
    /// From [`crate::Revision::R5`] on, its one write digest is a salted digest of all its digests and sizes.
    pub record: HistoryRecord,
    pub path: RecordProof,
    pub checkpoint: CertifiedSummary,
    /// Oldest first. They lead from the membership of any epoch to the signers of `checkpoint`.
    pub epoch_checkpoints: Vec<CertifiedSummary>,
}

/// Who has signed a proof's request and its checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ProofOrigin {
    pub cluster: ClusterId,
    /// The client's key that signed the request.
    pub key: PublicKey,
    /// As in the evidence of a demotion.
    pub request_digest: Digest,
    pub epoch: u64,
    pub voters: Vec<ReplicaId>,
}

impl ResultProof {
    pub fn describe_origin(&self) -> ProofOrigin {
        ProofOrigin {
            cluster: self.cluster,
            key: self.record.request.body.key,
            request_digest: compute_public_digest(self.record.request.compute_digest()),
            epoch: self.checkpoint.get_epoch(),
            voters: self.checkpoint.certificate.votes.iter().map(|vote| vote.body.voter).collect(),
        }
    }

    /// Returns the contents of the proof's file.
    pub fn encode_file(&self) -> Bytes {
        [FORMAT_LINE, &encode(self)].concat().into()
    }

    /// Decodes a file, and verifies it with the `trusted` members of any epoch of `cluster`.
    pub fn verify_file(
        bytes: &[u8],
        cluster: ClusterId,
        trusted: &Membership,
    ) -> Result<Self, ProofError> {
        let bytes = bytes.strip_prefix(FORMAT_LINE).filter(|_| bytes.len() <= MAX_PROOF_BYTES);
        let proof: Self = decode(bytes.ok_or(ProofError::UnknownFormat)?)
            .map_err(|error| ProofError::Damaged(error.cause))?;
        proof.verify(cluster, trusted)?;
        Ok(proof)
    }

    /// Verifies every byte. Returns those of `epoch_checkpoints` to which `trusted` leads.
    pub fn verify(
        &self,
        cluster: ClusterId,
        trusted: &Membership,
    ) -> Result<Vec<&CertifiedSummary>, ProofError> {
        if self.cluster != cluster {
            return Err(ProofError::ClusterMismatch { actual: self.cluster, expected: cluster });
        }
        let request = &self.record.request;
        if !request.is_signed_by(cluster, request.body.key) {
            return Err(ProofError::from_cause("the request's signature is invalid"));
        }
        if self.path.compute_end(&self.record) != Some(self.checkpoint.summary.history) {
            return Err(ProofError::from_cause(
                "the checkpoint does not cover this request and outcome",
            ));
        }
        let checkpoint = self.checkpoint.verify_votes(cluster)?;
        let epochs = self.epoch_checkpoints.iter().map(|epoch| epoch.verify_votes(cluster));
        let (older, newer): (Vec<_>, Vec<_>) = (epochs.collect::<Result<Vec<_>, _>>()?.into_iter())
            .partition(|epoch| epoch.checkpoint.get_epoch() < trusted.epoch);
        let mut authentic = follow_epochs(trusted, older.into_iter().rev());
        authentic.reverse();
        authentic.extend(follow_epochs(trusted, newer.into_iter()));
        let memberships = authentic.iter().flat_map(|epoch| epoch.iter_memberships());
        if !memberships.chain([trusted]).any(|membership| checkpoint.is_confirmed_by(membership)) {
            let (epoch, trusted_epoch) = (self.checkpoint.get_epoch(), trusted.epoch);
            return Err(ProofError::Untrusted { epoch, trusted_epoch });
        }
        Ok(authentic)
    }
}

/// Returns the checkpoints of `chain` that `trusted` or the previous such checkpoint confirms.
fn follow_epochs<'a>(
    trusted: &Membership,
    chain: impl Iterator<Item = VerifiedSummary<'a>>,
) -> Vec<&'a CertifiedSummary> {
    let mut authentic: Vec<&CertifiedSummary> = Vec::new();
    for epoch in chain {
        let previous =
            authentic.last().copied().into_iter().flat_map(CertifiedSummary::iter_memberships);
        if previous.chain([trusted]).any(|membership| epoch.is_confirmed_by(membership)) {
            authentic.push(epoch.checkpoint);
        }
    }
    authentic
}

/// Why a replica sends no proof. It may be lying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ProofRefusal {
    #[error(
        "another client sent it, or this key's present roles do not let it read the result; use an \
         administrator's key"
    )]
    OtherClient,
    #[error("the replicas no longer retain it; run `proof extract` on an archive that has it")]
    Discarded,
    #[error(
        "a release before 0.5 ordered it, so it has no proof; `history` shows it from an archive"
    )]
    EarlierRelease,
    #[error("the latest checkpoint ends at request {0}")]
    Uncertified(Sequence),
    #[error("the replicas are busy, or are repairing their history")]
    Unavailable,
    #[error(
        "it was ordered before revision 5 was activated, and its proof would reveal objects that this key \
         may not read; use an administrator's key"
    )]
    Unredacted,
}

/// A replica's answer to [`crate::Query::Proof`].
pub type ProofResponse = Result<Box<ResultProof>, ProofRefusal>;
