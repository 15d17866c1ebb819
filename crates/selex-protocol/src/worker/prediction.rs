//! Value speculation: executes a chain of writes in parallel (journal/value-speculation.md).
//!
//! A task that waits for an earlier request's output is executed early, on a prediction of that output.
//! Nothing here is trusted. An early execution gives an outcome only after it has been validated
//! against the task's verified inputs, and a prediction becomes a version only by having a trusted digest.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use selex_service::EarlyExecution;
use selex_types::{
    Digest, Location, Object, ObjectId, ObjectVersion, Sequence, Task, TaskInput, TaskMode,
};

use super::acquisition::ObjectFetcher;
use super::key_lookup::is_key_used;
use super::memory::count_added_bytes;
use super::prediction_depth::DepthLimits;
use super::tentative::{Step, TentativeJob, TentativeOutput, TentativeResult, iter_object_inputs};
use super::{Action, Context};

/// A cheaper task starts no chain, since handing it to another thread would take as long.
const MIN_COST_US: u32 = 250;
/// The bound on the versions that are held here.
const MAX_HELD_BYTES: u64 = 128 << 20;
/// The most requests that one job predicts.
const MAX_BATCH_LENGTH: usize = 64;

struct Request {
    task: Arc<Task>,
    /// This worker executes it. Otherwise it only predicts its outputs.
    is_own: bool,
    /// Its inputs are in [`Predictor::versions`].
    is_active: bool,
    /// Another request reads an output that has not been predicted from the present inputs.
    needs_prediction: bool,
    early_state: EarlyState,
}

#[derive(Default)]
pub enum EarlyState {
    #[default]
    Unneeded,
    Waiting,
    /// With the number of its job.
    Running(u64),
    /// With its CPU time in microseconds.
    Finished(EarlyExecution, u32),
}

#[derive(Default)]
struct Version {
    /// A prediction, unless `is_trusted`.
    object: Option<Object>,
    is_trusted: bool,
    /// Where to acquire `object`, until that has started.
    location: Option<Location>,
    byte_count: u64,
}

#[derive(Default)]
pub struct Predictor {
    requests: BTreeMap<Sequence, Request>,
    /// The inputs of the active requests, except tables.
    versions: BTreeMap<ObjectVersion, Version>,
    readers: BTreeSet<(ObjectVersion, Sequence)>,
    held_bytes: u64,
    /// The trusted nodes of the key index that foreign requests read, until their acquisition starts.
    /// Each has the request at whose stable checkpoint it is dropped.
    node_locations: BTreeMap<ObjectVersion, (Sequence, Location)>,
    /// The nodes for which lookups of keys wait.
    missing_nodes: BTreeSet<ObjectVersion>,
    /// The requests whose prediction, and whose early execution, may be able to start.
    prediction_queue: BTreeSet<Sequence>,
    execution_queue: BTreeSet<Sequence>,
    depth_limits: DepthLimits,
    /// One job predicts at a time, so a predictor that hangs blocks only one thread.
    is_predicting: bool,
    job_count: u64,
}

impl Predictor {
    /// Adds a task that this worker executes. Returns whether it may be executed early.
    pub fn add_task(&mut self, context: &mut Context, task: &Task) -> bool {
        self.remove_request(context, task.sequence);
        if task.plan.cost_us < MIN_COST_US && self.requests.is_empty() {
            return false;
        }
        let is_chained = iter_object_inputs(task)
            .any(|(key, location)| location.is_none() && !key.object.is_shared());
        let has_known_producer =
            || iter_object_inputs(task).any(|(key, _)| self.requests.contains_key(&key.version));
        if task.mode != TaskMode::Execute
            || task.rejection.is_some()
            || task.plan.iter_writes().any(ObjectId::is_shared)
            || !(is_chained || task.plan.iter_writes().next().is_some())
            || (task.plan.cost_us < MIN_COST_US && !has_known_producer())
        {
            return false;
        }
        let early_state = if is_chained { EarlyState::Waiting } else { EarlyState::Unneeded };
        self.insert_request(context, task.clone(), true, early_state);
        is_chained
    }

    /// Adds a request that is executed elsewhere. It replaces another of a block that was not final.
    pub fn add_foreign_request(&mut self, context: &mut Context, task: Task) {
        for (access, input) in task.plan.accesses.iter().zip(&task.inputs) {
            if let TaskInput::Version { version, location: Some(location) } = input
                && access.object.is_key_index_node()
            {
                let key = ObjectVersion { object: access.object, version: *version };
                self.node_locations.insert(key, (task.sequence, location.clone()));
            }
        }
        match self.requests.get(&task.sequence) {
            Some(known) if known.is_own => {}
            Some(known) if known.is_active && is_same_request(&known.task, &task) => {
                for (key, location) in iter_object_inputs(&task) {
                    if let Some(location) = location.filter(|_| !self.versions[&key].is_trusted) {
                        self.resolve_version(context, key, location);
                    }
                }
            }
            _ => {
                self.remove_request(context, task.sequence);
                self.insert_request(context, task, false, EarlyState::Unneeded);
            }
        }
    }

    /// Ends the early execution of a task that has all its inputs, and returns it. One that is
    /// running stays.
    pub fn take_early_state(&mut self, sequence: Sequence) -> EarlyState {
        match self.requests.get_mut(&sequence).map(|request| &mut request.early_state) {
            Some(&mut EarlyState::Running(number)) => EarlyState::Running(number),
            state => state.map(std::mem::take).unwrap_or_default(),
        }
    }

    pub fn remove_request(&mut self, context: &mut Context, sequence: Sequence) {
        let Some(request) = self.requests.remove(&sequence) else { return };
        context.outbox.counters.discarded_early_execution_count += u64::from(matches!(
            request.early_state,
            EarlyState::Running(_) | EarlyState::Finished(..)
        ));
        for (key, _) in iter_object_inputs(&request.task).filter(|_| request.is_active) {
            self.readers.remove(&(key, sequence));
            if self.iter_readers(key).next().is_none() {
                self.held_bytes -= self.versions.remove(&key).map_or(0, |it| it.byte_count);
            }
        }
    }

    pub fn remove_requests_through(&mut self, context: &mut Context, last: Sequence) {
        while let Some((&oldest, _)) = self.requests.range(..=last).next() {
            self.remove_request(context, oldest);
        }
        self.node_locations.retain(|_, (sequence, _)| *sequence > last);
        let versions = &self.versions;
        self.depth_limits.retain_objects(|object| {
            let first = ObjectVersion { object, version: Sequence(0) };
            versions.range(first..).next().is_some_and(|(key, _)| key.object == object)
        });
    }

    /// Takes a trusted version.
    pub fn supply_version(&mut self, context: &mut Context, key: ObjectVersion, object: &Object) {
        if self.versions.contains_key(&key) {
            self.record_trusted_digest(context, key, object.digest());
            self.set_object(context, key, object);
        }
    }

    /// Takes the trusted location of a version, and returns its prediction if that was right.
    pub fn resolve_version(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        location: &Location,
    ) -> Option<Object> {
        if key.object.is_key_index_node() && !self.requests.is_empty() {
            self.node_locations.entry(key).or_insert((key.version, location.clone()));
        }
        if self.requests.get(&key.version).is_some_and(|producer| !producer.is_own) {
            self.remove_request(context, key.version);
        }
        let version = self.versions.get_mut(&key)?;
        version.location = Some(location.clone());
        let is_right = |object: &Object| !version.is_trusted && object.digest() == location.digest;
        let prediction = version.object.clone().filter(is_right);
        self.record_trusted_digest(context, key, location.digest);
        prediction.filter(|_| !context.lost.contains(&key))
    }

    pub fn handle_output(&mut self, context: &mut Context, output: TentativeOutput, cpu_us: u32) {
        match output.result {
            TentativeResult::Predictions(predictions) => {
                self.is_predicting = false;
                for (step, outputs) in predictions {
                    let sequence = step.task.sequence;
                    if !self.is_current(&step) {
                        self.prediction_queue.insert(sequence);
                    } else if let Some(request) = self.requests.get_mut(&sequence)
                        && std::mem::take(&mut request.needs_prediction)
                    {
                        self.set_predictions(context, sequence, outputs);
                    }
                }
            }
            TentativeResult::Execution(sequence, execution) => {
                let Some(request) = self.requests.get_mut(&sequence) else { return };
                if matches!(request.early_state, EarlyState::Running(it) if it == output.number) {
                    let finish = |execution| EarlyState::Finished(execution, cpu_us);
                    request.early_state = execution.map(finish).unwrap_or_default();
                    self.use_early_outputs(context, sequence);
                }
            }
        }
    }

    /// Starts a job for the predictions whose inputs are known or are predicted by that job.
    pub fn start_predictions(&mut self, context: &mut Context, fetcher: &mut ObjectFetcher) {
        for key in std::mem::take(&mut self.missing_nodes) {
            if let Some((_, Location { digest, producers })) = self.node_locations.remove(&key)
                && !context.lost.contains(&key)
            {
                fetcher.acquire_version(context, key, digest, &producers, false);
            }
        }
        let (mut steps, mut deferred) = (Vec::<Step>::new(), Vec::new());
        while !self.is_predicting
            && steps.len() < MAX_BATCH_LENGTH
            && let Some(sequence) = self.prediction_queue.pop_first()
        {
            let Some(request) = self.requests.get(&sequence).filter(|it| it.needs_prediction)
            else {
                continue;
            };
            let task = request.task.clone();
            // The scheduler acquires the inputs of this worker's own tasks.
            for (key, _) in iter_object_inputs(&task).filter(|_| !request.is_own) {
                let version = self.versions.get_mut(&key).expect("the request is active");
                if let Some(Location { digest, producers }) = version.location.take()
                    && version.object.is_none()
                    && !context.lost.contains(&key)
                {
                    fetcher.acquire_version(context, key, digest, &producers, false);
                }
            }
            let is_in_job = |version| steps.iter().any(|step| step.task.sequence == version);
            let Some(step) = self.create_step(&task, is_in_job) else { continue };
            if !self.is_within_depth_limit(&task) {
                deferred.push(sequence);
                continue;
            }
            for key in iter_output_keys(&task) {
                self.prediction_queue.extend(self.list_readers(key));
            }
            steps.push(step);
        }
        self.prediction_queue.extend(deferred);
        if !steps.is_empty() {
            self.is_predicting = true;
            self.job_count += 1;
            let job =
                TentativeJob::for_predictions(self.job_count, steps, context.datasets.clone());
            context.outbox.push(Action::RunTentative(job));
        }
    }

    /// Starts the oldest early execution before the request `end` that can start, and returns whether
    /// there is one. Unless `has_idle_thread`, its predictions must have been reliable, since a wrong
    /// one in the threads' queue would delay the execution that replaces it.
    pub fn start_execution(
        &mut self,
        context: &mut Context,
        end: Sequence,
        has_idle_thread: bool,
    ) -> bool {
        let mut first = Sequence(0);
        while let Some(&sequence) = self.execution_queue.range(first..end).next() {
            first = sequence.next();
            let request = self.requests.get(&sequence);
            let request = request.filter(|it| matches!(it.early_state, EarlyState::Waiting));
            let step = request.and_then(|request| self.create_step(&request.task, |_| false));
            let Some(step) = step.filter(|step| self.iter_predicted(&step.task).next().is_some())
            else {
                self.execution_queue.remove(&sequence);
                continue;
            };
            let is_reliable = |key: ObjectVersion| self.depth_limits.is_reliable(key.object);
            let find_task = |sequence| self.requests.get(&sequence).map(|request| &*request.task);
            if self.is_within_depth_limit(&step.task)
                && (has_idle_thread || self.iter_predicted(&step.task).all(is_reliable))
                && let Ok(is_key_used) = is_key_used(&context.memory, &step.task, find_task)
                    .inspect_err(|&key| _ = self.missing_nodes.insert(key))
            {
                let request = self.requests.get_mut(&sequence).expect("the request has a step");
                if is_key_used {
                    request.early_state = EarlyState::Unneeded;
                    continue;
                }
                self.job_count += 1;
                request.early_state = EarlyState::Running(self.job_count);
                context.outbox.counters.early_execution_count += 1;
                let job =
                    TentativeJob::for_execution(self.job_count, step, context.datasets.clone());
                context.outbox.push(Action::RunTentative(job));
                return true;
            }
        }
        false
    }

    fn insert_request(
        &mut self,
        context: &Context,
        task: Task,
        is_own: bool,
        early_state: EarlyState,
    ) {
        let sequence = task.sequence;
        let is_unknown = |key| self.versions.get(&key).is_some_and(|version| !version.is_trusted);
        let needs_prediction = iter_output_keys(&task).any(is_unknown);
        let is_needed = needs_prediction || matches!(early_state, EarlyState::Waiting);
        let task = Arc::new(task);
        let request = Request { task, is_own, is_active: false, needs_prediction, early_state };
        self.requests.insert(sequence, request);
        if is_needed {
            self.activate_request(context, sequence);
        }
    }

    /// Collects the inputs of a request, and of the requests that produce them.
    fn activate_request(&mut self, context: &Context, sequence: Sequence) {
        let mut stack = vec![sequence];
        while let Some(sequence) = stack.pop() {
            self.queue_request(sequence);
            let request = self.requests.get_mut(&sequence).expect("the stack has known requests");
            if std::mem::replace(&mut request.is_active, true) {
                continue;
            }
            for (key, location) in iter_object_inputs(&request.task.clone()) {
                self.readers.insert((key, sequence));
                let Entry::Vacant(entry) = self.versions.entry(key) else { continue };
                let object = context.memory.peek_version(key, location.map(|it| it.digest));
                let is_trusted = location.is_some() || object.is_some();
                entry.insert(Version {
                    is_trusted,
                    location: location.cloned(),
                    ..Version::default()
                });
                if let Some(object) = object {
                    self.hold_object(key, object);
                } else if !is_trusted && let Some(producer) = self.requests.get_mut(&key.version) {
                    match &producer.early_state {
                        EarlyState::Finished(execution, _) => {
                            let output = execution.iter_outputs().find(|it| it.0 == key.object);
                            let output = output.map(|(_, object)| object.clone());
                            output.iter().for_each(|object| self.hold_object(key, object));
                        }
                        _ => {
                            producer.needs_prediction = true;
                            stack.push(key.version);
                        }
                    }
                }
            }
        }
    }

    fn queue_request(&mut self, sequence: Sequence) {
        self.prediction_queue.insert(sequence);
        self.execution_queue.insert(sequence);
    }

    /// Replaces the predictions of a request's outputs by those of its early execution, if that has finished.
    fn use_early_outputs(&mut self, context: &mut Context, sequence: Sequence) {
        let request = self.requests.get_mut(&sequence).expect("the request has been executed");
        if let EarlyState::Finished(execution, _) = &request.early_state {
            request.needs_prediction = false;
            let outputs =
                execution.iter_outputs().map(|(id, object)| (id, object.clone())).collect();
            self.set_predictions(context, sequence, outputs);
        }
    }

    fn set_predictions(
        &mut self,
        context: &mut Context,
        version: Sequence,
        outputs: Vec<(ObjectId, Object)>,
    ) {
        for (id, object) in outputs {
            let key = ObjectVersion { object: id, version };
            if self.versions.get(&key).is_some_and(|version| !version.is_trusted) {
                self.set_object(context, key, &object);
            }
        }
    }

    fn record_trusted_digest(&mut self, context: &mut Context, key: ObjectVersion, digest: Digest) {
        let version = self.versions.get_mut(&key).expect("the caller has found the version");
        let was_trusted = std::mem::replace(&mut version.is_trusted, true);
        match version.object.as_ref().map(Object::digest) {
            Some(predicted) if predicted != digest => self.discard_wrong_version(context, key),
            Some(_) if !was_trusted => self.depth_limits.record_hit(key.object),
            Some(_) => {}
            None => self.prediction_queue.extend(self.list_readers(key)),
        }
    }

    fn set_object(&mut self, context: &mut Context, key: ObjectVersion, object: &Object) {
        match &self.versions[&key].object {
            Some(held) if held == object => return,
            Some(_) => self.discard_wrong_version(context, key),
            None => {}
        }
        self.hold_object(key, object);
        self.list_readers(key).into_iter().for_each(|reader| self.queue_request(reader));
    }

    /// Stores the `object` of a version that has none, if the bound allows it.
    fn hold_object(&mut self, key: ObjectVersion, object: &Object) {
        let previous =
            self.versions.range(..key).next_back().filter(|it| it.0.object == key.object);
        let byte_count = match key.object.is_shared() {
            true => 0,
            false => count_added_bytes(object, previous.and_then(|it| it.1.object.as_ref())),
        };
        if self.held_bytes + byte_count <= MAX_HELD_BYTES {
            self.held_bytes += byte_count;
            let version = self.versions.get_mut(&key).expect("the caller has found the version");
            (version.object, version.byte_count) = (Some(object.clone()), byte_count);
        }
    }

    /// Discards the bytes of `wrong_key`, and all that was computed from them.
    fn discard_wrong_version(&mut self, context: &mut Context, wrong_key: ObjectVersion) {
        let (mut stack, mut depth) = (vec![wrong_key], 0);
        while let Some(key) = stack.pop() {
            let version = self.versions.get_mut(&key).expect("the stack has known versions");
            if version.object.take().is_none() {
                continue;
            }
            self.held_bytes -= std::mem::take(&mut version.byte_count);
            depth += 1;
            for sequence in self.list_readers(key) {
                self.prediction_queue.insert(sequence);
                let request = self.requests.get_mut(&sequence).expect("a reader is a request");
                if let EarlyState::Running(_) | EarlyState::Finished(..) = request.early_state {
                    request.early_state = EarlyState::Waiting;
                    context.outbox.counters.discarded_early_execution_count += 1;
                }
                for output in iter_output_keys(&request.task) {
                    if self.versions.get(&output).is_some_and(|version| !version.is_trusted) {
                        request.needs_prediction = true;
                        stack.push(output);
                    }
                }
            }
        }
        self.depth_limits.record_miss(wrong_key.object, depth);
    }

    /// Returns `task` with its inputs, unless one is unknown and not `is_in_job`.
    fn create_step(&self, task: &Arc<Task>, is_in_job: impl Fn(Sequence) -> bool) -> Option<Step> {
        let mut inputs = BTreeMap::new();
        for (key, _) in iter_object_inputs(task) {
            match &self.versions[&key].object {
                Some(object) => _ = inputs.insert(key, object.clone()),
                None if is_in_job(key.version) => {}
                None => return None,
            }
        }
        Some(Step { task: task.clone(), inputs })
    }

    /// Returns whether `step` has the present task of its request, and the present inputs.
    fn is_current(&self, step: &Step) -> bool {
        let request = self.requests.get(&step.task.sequence);
        request.is_some_and(|request| Arc::ptr_eq(&request.task, &step.task))
            && iter_object_inputs(&step.task).all(|(key, _)| {
                let input = step.inputs.get(&key);
                input.is_some() && input == self.versions[&key].object.as_ref()
            })
    }

    fn iter_predicted<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = ObjectVersion> {
        iter_object_inputs(task).map(|(key, _)| key).filter(|key| !self.versions[key].is_trusted)
    }

    /// Returns whether each input of `task` follows few enough predictions of its object.
    fn is_within_depth_limit(&self, task: &Task) -> bool {
        self.iter_predicted(task).all(|key| {
            let earlier = self.versions.range(..=key).rev();
            let mut predicted =
                earlier.take_while(|it| it.0.object == key.object && !it.1.is_trusted);
            self.depth_limits
                .find_limit(key.object)
                .is_none_or(|limit| predicted.nth(limit).is_none())
        })
    }

    fn iter_readers(&self, key: ObjectVersion) -> impl Iterator<Item = Sequence> {
        let range = (key, Sequence(0))..=(key, Sequence(u64::MAX));
        self.readers.range(range).map(|&(_, sequence)| sequence)
    }

    fn list_readers(&self, key: ObjectVersion) -> Vec<Sequence> {
        self.iter_readers(key).collect()
    }
}

/// Compares what a prediction mostly depends on. A wrong answer only makes the prediction wrong.
fn is_same_request(left: &Task, right: &Task) -> bool {
    let iter_keys = |task| iter_object_inputs(task).map(|(key, _)| key);
    (left.time, &left.payload) == (right.time, &right.payload)
        && iter_keys(left).eq(iter_keys(right))
}

fn iter_output_keys(task: &Task) -> impl Iterator<Item = ObjectVersion> {
    let objects = task.plan.iter_writes().filter(|object| !object.is_key_table());
    objects.map(|object| ObjectVersion { object, version: task.sequence })
}
