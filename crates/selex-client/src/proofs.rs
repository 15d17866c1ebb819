//! Fetches the proof of one result (docs/proofs.md).

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use rand::seq::SliceRandom;
use selex_types::{
    CertifiedSummary, ClusterId, Demotion, Membership, ProofRefusal, Query, QueryResponse,
    ReplicaId, ResultProof, Sequence,
};
use tokio::time::sleep;

use crate::delays::MAX_RETRY_DELAY;
use crate::random::create_generator;
use crate::{Client, Identity, QueryError};

/// Why no proof was fetched.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofFetchError {
    /// So many replicas give this reason that it is true.
    #[error("no proof of request {0}: {1}")]
    Refused(Sequence, ProofRefusal),
    /// f + 1 replicas do not accept the key.
    #[error("the replicas refuse this key; use the current key of a registered client")]
    Unauthorized,
    /// A repeat may succeed.
    #[error("no replica delivered a valid proof of request {sequence} in {timeout:?}: {cause}")]
    Timeout {
        /// The request.
        sequence: Sequence,
        /// The call's timeout.
        timeout: Duration,
        /// What most replicas answered.
        cause: String,
    },
}

/// Fewer than 2f + 1 replicas have answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("fewer than 2f + 1 replicas reported their status; check `status`")]
pub struct NoQuorum;

type Response = Result<QueryResponse, QueryError>;

impl Client {
    /// Returns the verified proof of the request `sequence`, once a checkpoint covers it. `identity` must
    /// have sent the request, or be an administrator.
    pub async fn fetch_proof(
        &self,
        identity: &Identity,
        sequence: Sequence,
        timeout: Duration,
    ) -> Result<ResultProof, ProofFetchError> {
        let connections = self.connect_as(identity);
        let query = Query::Proof { client: identity.client_id(), sequence };
        let responses = connections.poll_replicas(&query, timeout);
        let mut responses = pin!(responses.take_until(sleep(timeout)));
        let mut collector = ProofCollector::new(self.cluster_id(), sequence);
        while let Some((replica, response)) = responses.next().await {
            let membership = connections.watch_membership().borrow().clone();
            if let Some(result) = collector.add_response(&membership, replica, response) {
                return result;
            }
        }
        Err(ProofFetchError::Timeout { sequence, timeout, cause: collector.describe_failures() })
    }

    /// Returns the latest demotions for wrong results that f + 1 replicas report, oldest first.
    pub async fn list_wrong_results(&self, timeout: Duration) -> Result<Vec<Demotion>, NoQuorum> {
        let status = self.get_cluster_status(timeout).await;
        // With fewer reports, faulty replicas could hide a demotion.
        let report_count = status.replicas.iter().filter(|it| it.status.is_some()).count();
        (report_count > 2 * status.max_fault_count).then_some(status.wrong_results).ok_or(NoQuorum)
    }

    /// Yields responses forever. A proof costs a replica many reads, so they start one after another.
    fn poll_replicas(
        &self,
        query: &Query,
        timeout: Duration,
    ) -> impl Stream<Item = (ReplicaId, Response)> {
        let quorums = self.watch_membership().borrow().quorums();
        let mut replicas = Vec::from_iter(quorums.all().iter());
        replicas.shuffle(&mut create_generator());
        let interval = MAX_RETRY_DELAY.min(timeout / (2 * quorums.replica_count as u32));
        let poll_replica = move |(index, replica): (u32, ReplicaId)| {
            Box::pin(stream::unfold(index * interval, move |delay| async move {
                sleep(delay).await;
                let response = self.query_replica(replica, query.clone(), timeout).await;
                Some(((replica, response), MAX_RETRY_DELAY))
            }))
        };
        stream::select_all((0..).zip(replicas).map(poll_replica))
    }
}

/// Combines the responses, of which f may be false.
struct ProofCollector {
    cluster: ClusterId,
    sequence: Sequence,
    /// The authentic checkpoints of all valid proofs, by epoch.
    epoch_checkpoints: BTreeMap<u64, CertifiedSummary>,
    /// The latest response of each replica. A valid proof is never replaced.
    results: BTreeMap<ReplicaId, Result<(), Failure>>,
}

#[derive(Clone, PartialEq)]
enum Failure {
    Refused(ProofRefusal),
    Unauthorized,
    Other(String),
}

impl ProofCollector {
    fn new(cluster: ClusterId, sequence: Sequence) -> Self {
        Self { cluster, sequence, epoch_checkpoints: BTreeMap::new(), results: BTreeMap::new() }
    }

    /// Returns the call's result once the responses decide it.
    fn add_response(
        &mut self,
        membership: &Membership,
        replica: ReplicaId,
        response: Response,
    ) -> Option<Result<ResultProof, ProofFetchError>> {
        let result = self.verify_response(membership, response);
        let status = result.as_ref().map(drop).map_err(Failure::clone);
        if self.results.get(&replica) != Some(&Ok(())) {
            self.results.insert(replica, status.clone());
        }
        let match_count = self.results.values().filter(|other| **other == status).count();
        let (sequence, quorums) = (self.sequence, membership.quorums());
        let is_confirmed = match_count >= quorums.weak();
        match result {
            Ok(proof) => {
                // A faulty replica may omit the epochs that a verifier with an older cluster file needs.
                let last_epoch = membership.epoch.max(proof.checkpoint.get_epoch());
                let is_complete =
                    (1..=last_epoch).all(|epoch| self.epoch_checkpoints.contains_key(&epoch));
                let epoch_checkpoints = self.epoch_checkpoints.values().cloned().collect();
                let proof = ResultProof { epoch_checkpoints, ..proof };
                let is_valid = || proof.verify(self.cluster, membership).is_ok();
                ((is_complete || is_confirmed) && is_valid()).then_some(Ok(proof))
            }
            Err(Failure::Unauthorized) => {
                is_confirmed.then_some(Err(ProofFetchError::Unauthorized))
            }
            Err(Failure::Refused(refusal)) => match refusal {
                ProofRefusal::OtherClient
                | ProofRefusal::Unredacted
                | ProofRefusal::EarlierRelease => is_confirmed,
                // Correct replicas release a record at different times.
                ProofRefusal::Discarded => match_count >= quorums.strong(),
                ProofRefusal::Uncertified(_) | ProofRefusal::Unavailable => false,
            }
            .then_some(Err(ProofFetchError::Refused(sequence, refusal))),
            Err(Failure::Other(_)) => None,
        }
    }

    fn verify_response(
        &mut self,
        membership: &Membership,
        response: Response,
    ) -> Result<ResultProof, Failure> {
        let proof = match response {
            Ok(QueryResponse::Proof(response)) => *response.map_err(Failure::Refused)?,
            Ok(_) => return Err(Failure::Other("the response is not a proof".into())),
            Err(QueryError::Unauthorized { .. }) => return Err(Failure::Unauthorized),
            Err(error) => return Err(Failure::Other(error.to_string())),
        };
        if proof.record.sequence != self.sequence {
            return Err(Failure::Other(format!(
                "the proof is of request {}",
                proof.record.sequence
            )));
        }
        let authentic = proof.verify(self.cluster, membership);
        let authentic = authentic.map_err(|error| Failure::Other(error.to_string()))?;
        // A checkpoint that only the next epoch's members have signed may be too far from the previous.
        for checkpoint in authentic.into_iter().filter(|it| it.is_signed_in_own_epoch(self.cluster))
        {
            self.epoch_checkpoints
                .entry(checkpoint.get_epoch())
                .or_insert_with(|| checkpoint.clone());
        }
        Ok(proof)
    }

    fn describe_failures(&self) -> String {
        let failures = self.results.values().filter_map(|result| result.as_ref().err());
        let count_matches =
            |failure: &&Failure| failures.clone().filter(|it| it == failure).count();
        match failures.clone().max_by_key(count_matches) {
            Some(Failure::Refused(refusal)) => refusal.to_string(),
            Some(Failure::Unauthorized) => ProofFetchError::Unauthorized.to_string(),
            Some(Failure::Other(cause)) => cause.clone(),
            None => "too few replicas answered".into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_testing::history::{CLUSTER, create_membership, create_proof, list_seeds};

    use super::*;

    /// Returns the result after each response in epoch 2, from replica 0 on.
    fn collect_results(
        responses: Vec<Result<ResultProof, ProofRefusal>>,
    ) -> Vec<Option<Result<ResultProof, ProofFetchError>>> {
        let (mut collector, membership) =
            (ProofCollector::new(CLUSTER, Sequence(3)), create_membership(2, list_seeds(2)));
        let results = (0..).map(ReplicaId).zip(responses).map(|(replica, response)| {
            collector.add_response(
                &membership,
                replica,
                Ok(QueryResponse::Proof(response.map(Box::new))),
            )
        });
        results.collect()
    }

    #[test]
    fn one_replica_neither_forges_nor_withholds_a_proof_or_its_epochs() {
        let expected = create_proof(2, list_seeds(2), 2);
        let mut changed = expected.clone();
        changed.record.outcome.result = Ok("forged".into());
        let without_epochs = create_proof(2, list_seeds(2), 0);
        let forged = create_proof(2, [list_seeds(2)[0], 31, 32, 33], 2);
        let refusals =
            [ProofRefusal::OtherClient, ProofRefusal::Discarded, ProofRefusal::EarlierRelease];
        for lie in [changed, without_epochs, forged].map(Ok).into_iter().chain(refusals.map(Err)) {
            assert_eq!(
                collect_results(vec![lie, Ok(expected.clone())]),
                [None, Some(Ok(expected.clone()))]
            );
        }
    }

    #[test]
    fn refusal_needs_f_plus_1_replicas_and_a_discarded_record_2f_plus_1() {
        for (refusal, count) in [(ProofRefusal::OtherClient, 2), (ProofRefusal::Discarded, 3)] {
            let mut results = collect_results(vec![Err(refusal); count]);
            assert_eq!(
                results.pop(),
                Some(Some(Err(ProofFetchError::Refused(Sequence(3), refusal))))
            );
            assert!(results.iter().all(Option::is_none));
        }
    }
}
