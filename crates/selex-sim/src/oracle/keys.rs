//! Checks that an idempotency key has one outcome, without the code that enforces it.

use std::collections::BTreeMap;

use selex_service::Service;
use selex_types::{Command, Failure, RequestResult, Sequence};

use super::Oracle;
use crate::service::DigestService;

struct FirstUse {
    sequence: Sequence,
    operation: Vec<u8>,
    result: RequestResult,
}

impl FirstUse {
    fn predict_repeat(&self, operation: &[u8]) -> Failure {
        let sequence = self.sequence;
        match self.result.clone() {
            _ if operation != self.operation => Failure::IdempotencyKeyConflict { sequence },
            Ok(reply) => Failure::Repeated { sequence, reply },
            Err(failure) => failure,
        }
    }
}

impl Oracle {
    /// No simulation runs long enough for a key to expire.
    pub(super) fn check_idempotency_keys(&self) {
        let mut first_uses = BTreeMap::<_, FirstUse>::new();
        let mut request_counts = BTreeMap::new();
        for (&sequence, record) in &self.records {
            let (Some(digest), Some(result)) = (record.request_digest, &record.result) else {
                continue;
            };
            let request = &self.final_requests[&digest].request;
            let (Command::Service(payload), Some(key)) =
                (&request.body.command, request.body.get_idempotency_key())
            else {
                continue;
            };
            let client = request.body.id.client;
            let request_count = request_counts.entry(client).or_insert(0);
            *request_count += 1;
            let may_exceed_quota =
                *request_count > self.stable.control().rules.key_quota_per_weight;
            if let Some(rejection) = record.task.as_ref().and_then(|task| task.rejection.as_deref())
            {
                let is_justified = (may_exceed_quota
                    && *rejection == Failure::IdempotencyKeyQuotaExceeded)
                    || self.is_result_of_order(sequence, request, &Err(rejection.clone()));
                assert!(is_justified, "task {sequence} has the rejection {rejection:?}");
            }
            let plan = DigestService.plan(payload).expect("an ordered payload is valid");
            let mut objects = plan.iter_writes().chain(plan.iter_ordinary_objects());
            let first_object = objects.find(|object| object.is_ordinary());
            let is_read = plan.iter_writes().next().is_none();
            let is_read_of_absent_object = is_read
                && first_object
                    .is_some_and(|object| self.model.find_version(object, sequence).is_none());
            if is_read_of_absent_object
                || matches!(result, Err(Failure::ObjectLost(object)) if object.is_key_table())
            {
                continue;
            }
            let operation =
                DigestService.canonicalize_payload(payload).expect("an ordered payload is valid");
            let identity = (client, key.0.0[..12].to_vec());
            // A reservation excludes only other operations.
            let first_use = first_uses.get(&identity).filter(|first_use| {
                first_use.result != Err(Failure::IdempotencyKeyReserved)
                    || first_use.operation != operation
            });
            if *result == Err(Failure::InputLost) {
                if first_use.is_none() && self.model.marked_requests.contains(&sequence) {
                    let result = Err(Failure::IdempotencyKeyUnresolved { sequence });
                    first_uses.insert(identity, FirstUse { sequence, operation, result });
                }
                continue;
            }
            if let Some(first_use) = first_use {
                // It contradicts no outcome. The model checks that an input is lost.
                if *result == Err(Failure::OutcomeLost)
                    && self.uncertain_requests.contains(&sequence)
                {
                    continue;
                }
                assert_eq!(
                    *result,
                    Err(first_use.predict_repeat(&operation)),
                    "request {sequence} has the idempotency key of request {}",
                    first_use.sequence
                );
            } else if *result == Err(Failure::IdempotencyKeyQuotaExceeded) {
                assert!(
                    may_exceed_quota,
                    "request {sequence} is within the quota of client {client}"
                );
            } else if !matches!(result, Err(Failure::TableNodeFull(_))) {
                assert!(
                    !matches!(
                        result,
                        Err(Failure::Repeated { .. } | Failure::IdempotencyKeyConflict { .. })
                    ),
                    "request {sequence} has {result:?}, but its idempotency key is new"
                );
                first_uses
                    .insert(identity, FirstUse { sequence, operation, result: result.clone() });
            }
        }
    }
}
