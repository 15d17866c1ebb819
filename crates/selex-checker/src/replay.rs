//! The serial execution, and its comparison with the accepted replies and the final states.
//!
//! Work that affects only a request's reply is often nearly all of its cost. So each batch of
//! requests takes two passes. The first runs the writes without that work, which yields every request's
//! inputs; writes run in parallel as far as their [`Dependencies`] allow. The second runs the
//! shard's requests in full and in parallel, whatever their conflicts.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use selex_service::{Context, Service, call_service, resolve_clients};
use selex_types::{
    AccessMode, Digest, Failure, Object, ObjectId, Outcome, Plan, RequestResult, Sequence,
};

use crate::dependencies::{Dependencies, Source};
use crate::history::History;
use crate::object_table::ObjectTable;
use crate::order::{LOAD_CHUNK_LENGTH, Order, OrderedRequest};
use crate::selection::Selection;
use crate::table_roots::{NodeWrite, TableRoots};
use crate::{FinalState, GeneratedDatasets, HistoryError, Model, Report, Shard, Violation};

const MAX_BATCH_BYTES: u64 = 512 << 20;
/// The number of requests per entry of [`Report::state_growth`].
const GROWTH_SAMPLE_INTERVAL: u64 = 256;
/// Fewer writes take less time than waking another thread.
const MIN_WRITES_PER_TASK: usize = 8;
/// Requests are planned in parallel, this many at a time.
const PLANNING_CHUNK_LENGTH: usize = 4096;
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
    let Selection { requests, last_uses } =
        Selection::compute(&order.accepted, history, &*service, shard)?;
    let datasets = &GeneratedDatasets::generate(&**model);
    let mut replay = Replay {
        datasets,
        history,
        order,
        shard,
        report,
        service,
        state_service: model.create_state_service(settings).map_err(HistoryError::InvalidHeader)?,
        objects: ObjectTable::new(history),
        last_uses,
        pending_gap: order.first_gap,
        unknown_objects: HashSet::default(),
        table_roots: TableRoots::default(),
        growth_bytes: 0,
    };
    replay.table_roots.exclude_tables(history.iter_initial_object_ids());
    let mut next_index = 0;
    for state in history.final_states.iter().map(Some).chain([None]) {
        let last = state.map_or(Sequence(u64::MAX), |state| state.sequence);
        let end_index = requests.partition_point(|request| request.sequence <= last);
        for chunk in requests[next_index..end_index].chunks(LOAD_CHUNK_LENGTH) {
            let loaded = chunk.par_iter().map(|entry| entry.load_request(history));
            let (loaded, start_index) = (loaded.collect::<Result<Vec<_>, _>>()?, next_index);
            while next_index < start_index + loaded.len() {
                next_index += replay.check_batch(&loaded[next_index - start_index..])?;
                report_progress(next_index as u64, requests.len() as u64);
            }
        }
        if let Some(state) = state {
            replay.check_final_state(state)?;
        }
    }
    Ok(())
}

/// A valid request to the service.
struct Step<'a> {
    datasets: &'a GeneratedDatasets,
    ordered: &'a OrderedRequest,
    payload: &'a Bytes,
    plan: Plan,
    /// The outcome depends on the registry, which a history does not have.
    names_client: bool,
}

/// A request's input objects, or the failure that the order alone determines.
type Inputs = Result<Vec<Object>, Failure>;

impl<'a> Step<'a> {
    /// Returns `None` for a request that is not for the service.
    fn plan(
        ordered: &'a OrderedRequest,
        service: &dyn Service,
        datasets: &'a GeneratedDatasets,
    ) -> Option<Result<Self, String>> {
        let payload = ordered.request.action.get_payload()?;
        Some(ordered.request.plan_request(service)?.map(|plan| {
            let step = Self { datasets, ordered, payload, plan, names_client: false };
            Self { names_client: step.has_client_lookup(service), ..step }
        }))
    }

    fn iter_object_ids(&self) -> impl Iterator<Item = ObjectId> {
        self.plan.accesses.iter().map(|access| access.object)
    }

    fn create_context(&self) -> Context {
        let request = &self.ordered.request;
        Context {
            logic_version: self.ordered.logic_version,
            revision: self.ordered.revision,
            running_time: self.ordered.running_time,
            idempotency_key: request.action.get_idempotency_key().map(|key| key.0),
            ..Context::new(self.ordered.sequence, self.ordered.time, request.caller)
        }
    }

    fn has_client_lookup(&self, service: &dyn Service) -> bool {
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

    /// Returns the inputs, given the current `objects` of all accesses.
    fn check_inputs(
        &self,
        service: &dyn Service,
        objects: impl Iterator<Item = Option<Object>>,
    ) -> Inputs {
        let mut is_creation = false;
        let inputs = self.plan.accesses.iter().zip(objects).map(|(access, object)| {
            match (object, access.mode, &self.ordered.result) {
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
            let Context { caller, revision, .. } = self.create_context();
            call_service(|| service.authorize_creation(caller, self.payload, revision))
                .map_err(Failure::Service)?;
        }
        Ok(inputs)
    }

    fn execute(&self, service: &dyn Service, inputs: &[Object]) -> (Outcome, Vec<Object>) {
        self.datasets.run_request(service, &self.create_context(), self.payload, &self.plan, inputs)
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
                revision: self.create_context().revision,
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

/// Consecutive steps, with every version of their objects.
struct Batch<'a> {
    steps: Vec<Step<'a>>,
    dependencies: Dependencies,
    objects: &'a ObjectTable<'a>,
    /// For each writing step, the object of each access after it. Those that it only reads are `None`.
    outputs: Vec<OnceLock<Vec<Option<Object>>>>,
}

impl Batch<'_> {
    fn get_version(&self, id: ObjectId, source: Source) -> Option<&Object> {
        match source {
            Source::Initial => self.objects.get_object(id),
            Source::Output { step_index, access_index } => {
                let outputs = self.outputs[step_index as usize].get();
                outputs.expect("earlier levels have run")[access_index as usize].as_ref()
            }
        }
    }

    fn get_input(&self, step_index: usize, access_index: usize) -> Option<&Object> {
        let id = self.steps[step_index].plan.accesses[access_index].object;
        self.get_version(id, self.dependencies.get_source(step_index, access_index))
    }

    fn collect_inputs(&self, step_index: usize, service: &dyn Service) -> Inputs {
        let step = &self.steps[step_index];
        let indexes = 0..step.plan.accesses.len();
        step.check_inputs(service, indexes.map(|index| self.get_input(step_index, index).cloned()))
    }

    /// Returns how many bytes the objects gain.
    fn execute_write(&self, step_index: usize, state_service: &dyn Service) -> i64 {
        let step = &self.steps[step_index];
        let inputs = self.collect_inputs(step_index, state_service);
        let written = inputs.map(|inputs| step.execute(state_service, &inputs).1);
        let (mut written, mut growth_bytes) = (written.unwrap_or_default().into_iter(), 0);
        let get_length = |object: Option<&Object>| object.map_or(0, Object::len) as i64;
        let outputs = step.plan.accesses.iter().enumerate().map(|(index, access)| {
            let input = access.is_write().then(|| self.get_input(step_index, index))?;
            let output = written.next().or_else(|| input.cloned());
            growth_bytes += get_length(output.as_ref()) - get_length(input);
            output
        });
        self.outputs[step_index].set(outputs.collect()).expect("a step is in one level");
        growth_bytes
    }

    /// Executes all writes, and returns how many bytes the objects gain by each step.
    fn execute_writes(&self, state_service: &dyn Service) -> Vec<i64> {
        let mut growths = vec![0; self.steps.len()];
        for level in &self.dependencies.levels {
            let indexes = level.par_iter().with_min_len(MIN_WRITES_PER_TASK);
            let results = indexes.map(|&index| (index, self.execute_write(index, state_service)));
            for (index, growth_bytes) in results.collect::<Vec<_>>() {
                growths[index] = growth_bytes;
            }
        }
        growths
    }

    /// Returns the last version of each written object, and frees the others on all threads.
    fn finish(self) -> Vec<(ObjectId, Object)> {
        let written =
            self.dependencies.latest.par_iter().filter(|(_, source)| **source != Source::Initial);
        let written =
            written.filter_map(|(&id, &source)| Some((id, self.get_version(id, source)?.clone())));
        let written = written.collect();
        self.steps.into_par_iter().zip(self.outputs).for_each(drop);
        written
    }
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
    datasets: &'a GeneratedDatasets,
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
    /// The size of all objects minus that of the initial ones.
    growth_bytes: i64,
}

impl<'a> Replay<'a> {
    /// Checks a prefix of `requests`, which is not empty, and returns the prefix's length.
    fn check_batch(&mut self, requests: &[OrderedRequest]) -> Result<usize, HistoryError> {
        let (mut steps, request_count) = self.plan_batch(requests);
        steps.retain(|step| self.check_inputs_are_known(step));
        let mut dependencies = Dependencies::default();
        steps.iter().for_each(|step| dependencies.add_step(&step.plan));
        let is_used_later = |id| self.last_uses[&id] >= requests[0].sequence;
        self.objects.load_objects(&dependencies.latest, is_used_later)?;
        let outputs = vec![OnceLock::new(); steps.len()];
        let batch = Batch { steps, dependencies, objects: &self.objects, outputs };
        let growths = batch.execute_writes(&*self.state_service);

        let (model, service, shard) = (&*self.history.model, &*self.service, self.shard);
        let check_step = |(index, step): (usize, &Step)| {
            shard.contains_request(&step.plan).then(|| {
                let inputs = batch.collect_inputs(index, service);
                let has_inputs = inputs.is_ok();
                let (violation, mut node_writes) = step.check_reply(model, service, inputs);
                // A table has entries of every shard.
                if shard != Shard::WHOLE
                    || !node_writes.iter().any(|write| self.table_roots.is_compared(write.node))
                {
                    node_writes.clear();
                }
                (violation.map(Box::new), has_inputs.then_some(node_writes))
            })
        };
        let checks: Vec<_> =
            batch.steps.par_iter().enumerate().with_max_len(4).map(check_step).collect();
        let mut table_writes = Vec::new();
        for ((step, check), growth_bytes) in batch.steps.iter().zip(checks).zip(growths) {
            let ordered = step.ordered;
            self.growth_bytes += growth_bytes;
            if ordered.sequence.0.is_multiple_of(GROWTH_SAMPLE_INTERVAL) {
                self.report.state_growth.push((ordered.sequence, self.growth_bytes));
            }
            let Some((violation, node_writes)) = check else { continue };
            self.report.count_checked_request(ordered);
            violation.into_iter().for_each(|violation| self.report.add_violation(*violation));
            // An entry's expiry depends on the running time.
            match node_writes.filter(|_| ordered.has_times) {
                Some(node_writes) => table_writes.push((node_writes, ordered.running_time)),
                None => self.table_roots.exclude_tables(step.plan.iter_writes()),
            }
        }
        self.table_roots.apply_writes(table_writes);
        let written = batch.finish();
        self.objects.set_objects(written);
        Ok(request_count)
    }

    /// Returns the steps of a prefix of `requests`, and its length.
    fn plan_batch<'b>(&mut self, requests: &'b [OrderedRequest]) -> (Vec<Step<'b>>, usize)
    where
        'a: 'b,
    {
        let (mut steps, mut byte_count, mut request_count) = (Vec::new(), 0, 0);
        let (model, service) = (&*self.history.model, &*self.service);
        let estimate_bytes = |step: &Step| -> u64 {
            (step.plan.accesses.iter())
                .filter(|access| access.is_write() || !access.object.is_shared())
                .map(|access| model.estimate_object_bytes(access.object))
                .sum()
        };
        let datasets = self.datasets;
        let plan_step = |ordered: &'b OrderedRequest| {
            Step::plan(ordered, service, datasets)
                .map(|step| step.map(|step| (estimate_bytes(&step), step)))
        };
        for chunk in requests.chunks(PLANNING_CHUNK_LENGTH) {
            let results: Vec<_> = chunk.par_iter().map(plan_step).collect();
            for (result, &OrderedRequest { sequence, .. }) in results.into_iter().zip(chunk) {
                match result {
                    Some(Ok((step_bytes, step))) => {
                        byte_count += step_bytes;
                        steps.push(step);
                    }
                    Some(Err(cause)) => self
                        .report
                        .add_violation(Violation::InvalidRequestOrdered { sequence, cause }),
                    None => {}
                }
                request_count += 1;
                if byte_count >= MAX_BATCH_BYTES {
                    return (steps, request_count);
                }
            }
        }
        (steps, request_count)
    }

    /// Returns false if an input of `step` is unknown, which makes its outputs unknown too.
    fn check_inputs_are_known(&mut self, step: &Step) -> bool {
        self.pass_gap(step.ordered.sequence);
        if step.names_client || step.iter_object_ids().any(|id| self.unknown_objects.contains(&id))
        {
            self.unknown_objects.extend(step.plan.iter_writes());
            self.table_roots.exclude_tables(step.plan.iter_writes());
            self.report.unverified_count += u64::from(self.shard.contains_request(&step.plan));
            return false;
        }
        true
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
        let all_ids = self.objects.iter_object_ids().chain(state.digests.iter().map(|&(id, _)| id));
        // `table_roots` has the expected bytes of the engine's tables. The registry decides which
        // owner index a request writes.
        let is_checked = |&id: &ObjectId| {
            self.shard.contains_object(id) && !id.is_key_table() && !id.is_owner_index()
        };
        let mut ids: Vec<ObjectId> = all_ids.filter(is_checked).collect();
        ids.par_sort_unstable();
        ids.dedup();
        let unknown = ids.extract_if(.., |id| self.unknown_objects.contains(id));
        self.report.unverified_count += unknown.count() as u64;
        for chunk in ids.chunks(LOAD_CHUNK_LENGTH) {
            let comparisons = chunk.par_iter().map(|&id| {
                let index = state.digests.binary_search_by_key(&id, |&(id, _)| id).ok();
                Ok((
                    id,
                    self.objects.compute_digest(id)?,
                    index.map(|index| state.digests[index].1),
                ))
            });
            self.compare_digests(sequence, comparisons.collect::<Result<_, HistoryError>>()?);
        }
        if self.shard == Shard::WHOLE {
            self.table_roots.exclude_tables(self.unknown_objects.iter().copied());
            let nodes = state.digests.iter().copied().filter(|(id, _)| id.is_table_node());
            let comparisons = self.table_roots.list_digests(&nodes.collect());
            self.compare_digests(sequence, comparisons);
        }
        Ok(())
    }

    /// Each comparison has an object's expected and actual digests.
    fn compare_digests(
        &mut self,
        sequence: Sequence,
        comparisons: Vec<(ObjectId, Option<Digest>, Option<Digest>)>,
    ) {
        for (object, expected, actual) in comparisons {
            self.report.checked_object_count +=
                u64::from(actual.or(expected).is_some() && !object.exists_implicitly());
            if actual != expected {
                let violation = Violation::WrongFinalState { sequence, object, actual, expected };
                self.report.add_violation(violation);
            }
        }
    }
}
