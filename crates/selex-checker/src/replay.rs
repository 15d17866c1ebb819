//! The serial execution, and its comparison with the accepted replies and the final states.
//!
//! Work that affects only a request's reply is often nearly all of its cost. So each batch of
//! requests takes two passes. The first runs the writes without that work, which yields every request's
//! inputs; consecutive writes run in parallel until one depends on another. The second runs the
//! shard's requests in full and in parallel, whatever their conflicts.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use selex_service::{Context, Service, call_service, resolve_clients, run_request};
use selex_types::{AccessMode, Failure, Object, ObjectId, Outcome, Plan, RequestResult, Sequence};

use crate::history::History;
use crate::object_table::ObjectTable;
use crate::order::{Order, OrderedRequest};
use crate::selection::Selection;
use crate::table_roots::{NodeWrite, TableRoots};
use crate::{FinalState, HistoryError, Model, Report, Shard, Violation};

const MAX_BATCH_BYTES: u64 = 512 << 20;
const MAX_BATCH_REQUEST_COUNT: usize = 32_768;
/// The number of requests per entry of [`Report::state_growth`].
const GROWTH_SAMPLE_INTERVAL: u64 = 256;
/// Fewer writes take less time than waking another thread.
const MIN_WRITES_PER_TASK: usize = 64;
const MAX_DESCRIPTION_CHARACTERS: usize = 300;

pub(crate) fn replay_order(
    history: &History,
    order: &Order,
    shard: Shard,
    report: &mut Report,
    report_progress: impl Fn(u64, u64),
) -> Result<(), HistoryError> {
    let History { model, settings, .. } = history;
    let service = model.create_service(settings).map_err(HistoryError::InvalidHeader)?;
    let Selection { requests, last_uses } = Selection::compute(&order.accepted, &*service, shard);
    let mut replay = Replay {
        history,
        order,
        shard,
        report,
        service,
        state_service: model.create_state_service(settings).map_err(HistoryError::InvalidHeader)?,
        objects: ObjectTable::new(history),
        last_uses,
        pending_gap: order.first_gap,
        unknown_objects: HashSet::new(),
        table_roots: TableRoots::default(),
    };
    replay.table_roots.exclude_tables(history.iter_initial_object_ids());
    let mut next_index = 0;
    for state in history.final_states.iter().map(Some).chain([None]) {
        let last = state.map_or(Sequence(u64::MAX), |state| state.sequence);
        let end_index = requests.partition_point(|request| request.sequence <= last);
        while next_index < end_index {
            next_index += replay.check_batch(&requests[next_index..end_index])?;
            report_progress(next_index as u64, requests.len() as u64);
        }
        if let Some(state) = state {
            replay.check_final_state(state)?;
        }
    }
    Ok(())
}

/// A valid request to the service.
struct Step<'a> {
    ordered: &'a OrderedRequest,
    payload: &'a Bytes,
    plan: Plan,
}

/// A request's input objects, or the failure that the order alone determines.
type Inputs = Result<Vec<Object>, Failure>;

impl Step<'_> {
    fn is_write(&self) -> bool {
        self.plan.iter_writes().next().is_some()
    }

    fn iter_object_ids(&self) -> impl Iterator<Item = ObjectId> {
        self.plan.accesses.iter().map(|access| access.object)
    }

    fn create_context(&self) -> Context {
        let request = &self.ordered.request;
        Context {
            logic_version: self.ordered.logic_version,
            running_time: self.ordered.running_time,
            idempotency_key: request.action.get_idempotency_key().map(|key| key.0),
            ..Context::new(self.ordered.sequence, self.ordered.time, request.caller)
        }
    }

    /// Returns whether the outcome depends on the registry, which a history does not have.
    fn names_client(&self, service: &dyn Service) -> bool {
        let has_lookup = Cell::new(false);
        let find_client = |_: &str| {
            has_lookup.set(true);
            Err(String::new())
        };
        let Context { caller, revision, .. } = self.create_context();
        let result =
            resolve_clients(service, caller, self.payload, &self.plan, revision, &find_client);
        has_lookup.get() || result != Ok(None)
    }

    fn execute(&self, service: &dyn Service, inputs: &[Object]) -> (Outcome, Vec<Object>) {
        run_request(service, &self.create_context(), self.payload, &self.plan, inputs)
    }

    /// Also returns what the request writes to growing tables, which may include its reply.
    fn check_reply(
        &self,
        model: &dyn Model,
        service: &dyn Service,
        inputs: Inputs,
    ) -> (Option<Violation>, Vec<NodeWrite>) {
        let mut node_writes = Vec::new();
        let expected = inputs.and_then(|inputs| {
            let (outcome, outputs) = self.execute(service, &inputs);
            let writes = self.plan.accesses.iter().zip(inputs).filter(|pair| pair.0.is_write());
            let nodes =
                writes.zip(outputs).filter(|((access, _), _)| access.object.is_table_node());
            node_writes.extend(nodes.map(|((access, input), output)| NodeWrite {
                node: access.object,
                input,
                output,
            }));
            outcome.result
        });
        let violation = (expected != self.ordered.result).then(|| Violation::WrongReply {
            sequence: self.ordered.sequence,
            operation: truncate_text(&model.describe_payload(self.payload)),
            actual: describe_result(model, &self.ordered.result),
            expected: describe_result(model, &expected),
        });
        (violation, node_writes)
    }
}

/// Writes with their inputs. None of them depends on another's outputs.
#[derive(Default)]
struct PendingWrites<'a> {
    steps: Vec<(&'a Step<'a>, Vec<Object>)>,
    object_ids: HashSet<ObjectId>,
}

fn describe_result(model: &dyn Model, result: &RequestResult) -> String {
    match result {
        Ok(bytes) => truncate_text(&model.describe_reply(bytes)),
        Err(failure) => format!("the failure \"{failure}\""),
    }
}

fn truncate_text(text: &str) -> String {
    text.chars().take(MAX_DESCRIPTION_CHARACTERS).collect()
}

struct Replay<'a> {
    history: &'a History,
    order: &'a Order,
    shard: Shard,
    report: &'a mut Report,
    service: Arc<dyn Service>,
    state_service: Arc<dyn Service>,
    objects: ObjectTable<'a>,
    last_uses: HashMap<ObjectId, Sequence>,
    /// The order's first gap, until the execution passes it.
    pending_gap: Option<Sequence>,
    /// Objects whose contents depend on whether and when an unanswered request took effect.
    unknown_objects: HashSet<ObjectId>,
    table_roots: TableRoots,
}

impl<'a> Replay<'a> {
    /// Checks a prefix of `requests`, which is not empty, and returns the prefix's length.
    fn check_batch(&mut self, requests: &[&'a OrderedRequest]) -> Result<usize, HistoryError> {
        let (steps, request_count) = self.plan_batch(requests);
        let object_ids = steps.iter().flat_map(Step::iter_object_ids).collect();
        let is_used_later = |id| self.last_uses[&id] >= requests[0].sequence;
        self.objects.load_objects(&object_ids, is_used_later)?;

        let mut executions = Vec::with_capacity(steps.len());
        let mut pending = PendingWrites::default();
        for step in &steps {
            let inputs = self.start_step(step, &mut pending);
            if step.ordered.sequence.0.is_multiple_of(GROWTH_SAMPLE_INTERVAL) {
                self.report.state_growth.push((step.ordered.sequence, self.objects.growth_bytes()));
            }
            // A table has entries of every shard, and an entry's expiry depends on the running time.
            if self.shard != Shard::WHOLE
                || !step.ordered.has_times
                || !matches!(inputs, Some(Ok(_)))
            {
                self.table_roots.exclude_tables(step.plan.iter_writes());
            }
            if self.shard.contains_request(&step.plan) {
                self.report.unverified_count += u64::from(inputs.is_none());
                executions.extend(inputs.map(|inputs| (step, inputs)));
            }
        }
        self.apply_writes(&mut pending);
        executions.iter().for_each(|(step, _)| self.report.count_checked_request(step.ordered));
        let executions = executions.into_par_iter().with_max_len(4);
        let checks: Vec<_> = executions
            .map(|(step, inputs)| {
                (step, step.check_reply(&*self.history.model, &*self.service, inputs))
            })
            .collect();
        for (step, (violation, node_writes)) in checks {
            violation.into_iter().for_each(|violation| self.report.add_violation(violation));
            self.table_roots.apply_writes(node_writes, step.ordered.running_time);
        }
        Ok(request_count)
    }

    /// Returns the steps of a prefix of `requests`, and its length.
    fn plan_batch(&mut self, requests: &[&'a OrderedRequest]) -> (Vec<Step<'a>>, usize) {
        let (mut steps, mut byte_count, mut request_count) = (Vec::new(), 0, 0);
        for ordered in requests {
            if byte_count >= MAX_BATCH_BYTES || request_count == MAX_BATCH_REQUEST_COUNT {
                break;
            }
            request_count += 1;
            let Some(step) = self.plan_step(ordered) else { continue };
            let accesses = step.plan.accesses.iter();
            byte_count += accesses
                .filter(|access| access.is_write() || !access.object.is_shared())
                .map(|access| self.history.model.estimate_object_bytes(access.object))
                .sum::<u64>();
            steps.push(step);
        }
        (steps, request_count)
    }

    fn plan_step(&mut self, ordered: &'a OrderedRequest) -> Option<Step<'a>> {
        let payload = ordered.request.action.get_payload()?;
        match ordered.request.plan_request(&*self.service)? {
            Ok(plan) => Some(Step { ordered, payload, plan }),
            Err(cause) => {
                let sequence = ordered.sequence;
                self.report.add_violation(Violation::InvalidRequestOrdered { sequence, cause });
                None
            }
        }
    }

    /// Adds `step` to `pending` if it writes. Returns its inputs, unless one of them is unknown.
    fn start_step<'s>(
        &mut self,
        step: &'s Step,
        pending: &mut PendingWrites<'s>,
    ) -> Option<Inputs> {
        self.pass_gap(step.ordered.sequence);
        if step.iter_object_ids().any(|id| self.unknown_objects.contains(&id))
            || step.names_client(&*self.service)
        {
            self.unknown_objects.extend(step.plan.iter_writes());
            return None;
        }
        if step.iter_object_ids().any(|id| pending.object_ids.contains(&id)) {
            self.apply_writes(pending);
        }
        let inputs = self.collect_inputs(step);
        if let Ok(inputs) = &inputs
            && step.is_write()
        {
            pending.object_ids.extend(step.plan.iter_writes());
            pending.steps.push((step, inputs.clone()));
        }
        Some(inputs)
    }

    fn apply_writes(&mut self, pending: &mut PendingWrites) {
        pending.object_ids.clear();
        let service = &*self.state_service;
        let steps = pending.steps.par_drain(..).with_min_len(MIN_WRITES_PER_TASK);
        let outputs = steps.flat_map_iter(|(step, inputs)| {
            step.plan.iter_writes().zip(step.execute(service, &inputs).1)
        });
        for (id, output) in outputs.collect::<Vec<_>>() {
            self.objects.set_object(id, output);
        }
    }

    fn collect_inputs(&self, step: &Step) -> Inputs {
        let mut is_creation = false;
        let inputs = step.plan.accesses.iter().map(|access| {
            match (self.objects.get_object(access.object), access.mode, &step.ordered.result) {
                (Some(object), ..) => Ok(object),
                (None, ..) if access.object.exists_implicitly() => Ok(Object::default()),
                // A history does not have the quotas, so any creation may exceed one.
                (
                    None,
                    AccessMode::Create,
                    Err(
                        failure @ (Failure::ObjectQuotaExceeded { .. }
                        | Failure::ObjectIdConflict(_)),
                    ),
                ) => Err(failure.clone()),
                (None, AccessMode::Create, _) => {
                    is_creation = true;
                    Ok(Object::default())
                }
                (None, ..) => Err(Failure::UnknownObject(access.object)),
            }
        });
        let inputs = inputs.collect::<Inputs>()?;
        if is_creation {
            let Context { caller, revision, .. } = step.create_context();
            call_service(|| self.service.authorize_creation(caller, step.payload, revision))
                .map_err(Failure::Service)?;
        }
        Ok(inputs)
    }

    /// From the first gap on, any unresolved request may have taken effect.
    fn pass_gap(&mut self, sequence: Sequence) {
        if self.pending_gap.take_if(|gap| *gap <= sequence).is_some() {
            let requests = self.order.unresolved.iter();
            for plan in requests.filter_map(|request| request.plan_request(&*self.service)?.ok()) {
                self.unknown_objects.extend(plan.iter_writes());
            }
        }
    }

    fn check_final_state(&mut self, state: &FinalState) -> Result<(), HistoryError> {
        let sequence = state.sequence;
        self.pass_gap(sequence);
        let digests: HashMap<_, _> = state.digests.iter().copied().collect();
        let all_ids = self.objects.iter_object_ids().chain(digests.keys().copied());
        // `table_roots` has the expected bytes of the engine's tables.
        let is_checked = |&id: &ObjectId| self.shard.contains_object(id) && !id.is_key_table();
        let mut ids: Vec<ObjectId> = all_ids.filter(is_checked).collect();
        ids.par_sort_unstable();
        ids.dedup();
        let unknown = ids.extract_if(.., |id| self.unknown_objects.contains(id));
        self.report.unverified_count += unknown.count() as u64;
        let expected_digests = ids.par_iter().map(|&id| self.objects.compute_digest(id));
        let expected_digests = expected_digests.collect::<Result<Vec<_>, _>>()?;
        let pairs = ids.into_iter().zip(expected_digests);
        let mut comparisons =
            Vec::from_iter(pairs.map(|(id, expected)| (id, expected, digests.get(&id).copied())));
        if self.shard == Shard::WHOLE {
            self.table_roots.exclude_tables(self.unknown_objects.iter().copied());
            comparisons.extend(self.table_roots.list_digests(&digests));
        }
        for (object, expected, actual) in comparisons {
            self.report.checked_object_count +=
                u64::from(actual.or(expected).is_some() && !object.exists_implicitly());
            if actual != expected {
                let violation = Violation::WrongFinalState { sequence, object, actual, expected };
                self.report.add_violation(violation);
            }
        }
        Ok(())
    }
}
