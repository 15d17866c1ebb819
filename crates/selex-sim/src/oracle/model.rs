//! The serial execution that every result must equal.

use std::collections::{BTreeMap, BTreeSet};

use selex_protocol::worker::keep_inputs;
use selex_service::{
    Context, abort_request, add_key_tables, find_loss_failure, insert_unresolved_key, plan_request,
    resolve_tables, restrict_to_key_tables, run_request,
};
use selex_types::{
    AccessMode, Digest, Failure, IdempotencyKey, Object, ObjectEntry, ObjectId, Outcome, Sequence,
    Task, TaskInput,
};

use crate::service::{DigestService, create_dataset};

pub(crate) struct Model {
    /// Every version of every object, oldest first.
    objects: BTreeMap<ObjectId, Vec<(Sequence, Object)>>,
    /// A test has destroyed every copy of these.
    pub lost_objects: BTreeSet<ObjectId>,
    /// These were computed from a lost object, so their versions cannot be rebuilt.
    pub derived_objects: BTreeSet<ObjectId>,
    /// Only these can be aborted, since the service never crashes.
    pub timed_out_requests: BTreeSet<Sequence>,
    /// The requests with [`Failure::InputLost`] that have listed their keys as unresolved.
    pub marked_requests: BTreeSet<Sequence>,
    /// The first version of each object that has [`Digest::LOST`].
    first_unknown_versions: BTreeMap<ObjectId, Sequence>,
}

impl Model {
    pub fn new(objects: &[(ObjectId, Object)]) -> Self {
        let objects = objects.iter().map(|(id, object)| (*id, vec![(Sequence(0), object.clone())]));
        Self {
            objects: objects.collect(),
            lost_objects: BTreeSet::new(),
            derived_objects: BTreeSet::new(),
            timed_out_requests: BTreeSet::new(),
            marked_requests: BTreeSet::new(),
            first_unknown_versions: BTreeMap::new(),
        }
    }

    /// Executes the next task on the latest versions, which must be the ones that it names.
    /// `stated_failure` tells whether the replicas gave an outcome without a call of the service.
    /// `stated_digests` tell whether they recovered it without a lost key index.
    /// `listed_inputs` are those for which a block has rejected the request.
    pub fn execute_task(
        &mut self,
        task: &Task,
        stated_failure: Option<&Failure>,
        stated_digests: &[Digest],
        listed_inputs: &[ObjectId],
    ) -> Outcome {
        let (sequence, context) = (task.sequence, Context::from_task(task));
        let mut plan =
            plan_request(&DigestService, &task.payload).expect("an ordered payload is valid");
        let exists = |object| self.objects.contains_key(&object);
        if let Some(key) = context.idempotency_key {
            let (client, key) = (context.caller.client, IdempotencyKey(key));
            add_key_tables(&mut plan, client, key, context.revision)
                .expect("an ordered key is valid");
            if task.rejection.is_some() {
                restrict_to_key_tables(&mut plan, client, key, context.revision, exists);
            }
        }
        // A proposer decides when a node gets a child, but no voter accepts that for a small one.
        let is_full = |node: ObjectId| {
            let is_child =
                |child: ObjectId| child.is_table_node() && child.get_parent_node() == Some(node);
            let latest = self.objects.get(&node).and_then(|versions| versions.last());
            task.plan.iter_writes().any(|child| is_child(child) && !exists(child))
                && latest.is_some_and(|(_, object)| object.len() >= node.get_full_node_bytes() / 2)
        };
        resolve_tables(&mut plan, exists, is_full);
        // The scenarios of datasets check which version the order has chosen.
        for (access, resolved) in plan.accesses.iter_mut().zip(&task.plan.accesses) {
            if access.object.is_dataset() {
                let number = resolved.object.get_dataset_number();
                access.object = access.object.with_dataset_number(number);
            }
        }
        assert_eq!(task.plan, plan, "plan of task {sequence}");
        let mut inputs = Vec::new();
        for (access, input) in plan.accesses.iter().zip(&task.inputs) {
            let latest = self.objects.get(&access.object).and_then(|versions| versions.last());
            inputs.push(match (input, latest) {
                (TaskInput::Absent, None)
                    if access.mode == AccessMode::Create || access.object.exists_implicitly() =>
                {
                    let dataset = access.object.get_dataset_number().map(create_dataset);
                    dataset.map_or_else(Object::default, Object::from_dataset)
                }
                (TaskInput::Version { version, .. }, Some(latest)) if *version == latest.0 => {
                    latest.1.clone()
                }
                _ => {
                    panic!("task {sequence} has {input:?} for {access:?}; the model has {latest:?}")
                }
            });
        }
        let is_lost =
            |object| self.lost_objects.contains(object) || self.derived_objects.contains(object);
        let may_lack_input = plan.accesses.iter().any(|access| is_lost(&access.object));
        let imposed_failure = stated_failure.filter(|&failure| match failure {
            Failure::Aborted => self.timed_out_requests.contains(&sequence),
            Failure::OutcomeLost => may_lack_input && listed_inputs.is_empty(),
            Failure::InputLost => may_lack_input,
            Failure::ObjectLost(object) => {
                is_lost(object)
                    && find_loss_failure(&context, listed_inputs.iter().copied()).as_ref()
                        == Some(failure)
            }
            _ => false,
        });
        let lacks_key_index = plan.accesses.iter().any(|access| {
            access.object.is_key_index_node() && self.lost_objects.contains(&access.object)
        });
        let is_recovered = lacks_key_index
            && stated_digests.contains(&Digest::LOST)
            && (plan.iter_writes().zip(stated_digests))
                .any(|(object, &digest)| !object.is_key_index_node() && digest != Digest::LOST)
            && matches!(imposed_failure, None | Some(Failure::OutcomeLost));
        if is_recovered {
            self.lost_objects
                .extend(plan.iter_writes().filter(|object| object.is_key_index_node()));
        }
        let (mut outcome, mut outputs) =
            match imposed_failure.or(task.rejection.as_deref()).cloned() {
                Some(Failure::InputLost) => keep_inputs(&plan, &inputs, Failure::InputLost),
                Some(failure) => {
                    abort_request(&DigestService, &context, &task.payload, &plan, &inputs, failure)
                }
                None => run_request(&DigestService, &context, &task.payload, &plan, &inputs),
            };
        let is_outcome_lost = imposed_failure == Some(&Failure::OutcomeLost);
        if is_outcome_lost {
            // Unlike other imposed failures, it does not yield to its key's earlier outcome.
            outcome.result = Err(Failure::OutcomeLost);
        }
        // Only the key of a rejected request may be marked, since only it can have had a result.
        let has_marked_key = imposed_failure == Some(&Failure::InputLost)
            && !listed_inputs.is_empty()
            && (plan.iter_writes().zip(stated_digests)).any(|(object, &stated)| {
                let previous = self.find_version(object, sequence);
                object.is_key_index_node()
                    && previous.map_or(Object::default().digest(), |(_, digest)| digest) != stated
            });
        self.marked_requests.extend(has_marked_key.then_some(sequence));
        if (is_outcome_lost || has_marked_key)
            && let Some((index, node)) =
                insert_unresolved_key(&DigestService, &context, &task.payload, &plan, &inputs)
        {
            // A lost node gets no entry, and so keeps its size.
            let mut writes =
                plan.accesses.iter().zip(&inputs).filter(|(access, _)| access.is_write());
            let (access, input) = writes.nth(index).expect("the plan writes the node");
            let is_lost = self.lost_objects.contains(&access.object);
            outputs[index] = if is_lost { input.clone() } else { node };
        }
        for ((object, output), digest) in
            plan.iter_writes().zip(outputs).zip(&mut outcome.write_digests)
        {
            let is_lost = match object.is_key_index_node() {
                true => {
                    (is_outcome_lost || is_recovered || has_marked_key)
                        && self.lost_objects.contains(&object)
                }
                false => is_outcome_lost && !is_recovered,
            };
            let versions = self.objects.entry(object).or_default();
            // A lost node keeps its size.
            let previous = versions.last().map(|(_, bytes)| bytes.clone()).unwrap_or_default();
            versions.push((sequence, if is_recovered && is_lost { previous } else { output }));
            if is_lost {
                self.lost_objects.insert(object);
                self.first_unknown_versions.entry(object).or_insert(sequence);
            } else if may_lack_input && imposed_failure.is_none() && !object.is_key_index_node() {
                self.derived_objects.insert(object);
            }
            (_, *digest) = self.find_version(object, sequence).expect("the version was just added");
        }
        outcome
    }

    /// Returns the object's version and digest after the request `sequence`.
    pub fn find_version(&self, object: ObjectId, sequence: Sequence) -> Option<(Sequence, Digest)> {
        let versions = self.objects.get(&object)?;
        let count = versions.partition_point(|(version, _)| *version <= sequence);
        let (version, bytes) = versions[..count].last()?;
        let is_unknown =
            self.first_unknown_versions.get(&object).is_some_and(|first| version >= first);
        Some((*version, if is_unknown { Digest::LOST } else { bytes.digest() }))
    }

    /// Iterates over the state after the request `sequence`, in object order.
    pub fn iter_entries(&self, sequence: Sequence) -> impl Iterator<Item = ObjectEntry> + '_ {
        self.objects.iter().filter_map(move |(&id, versions)| {
            let (version, object) = versions.iter().rfind(|(version, _)| *version <= sequence)?;
            let (_, digest) = self.find_version(id, sequence)?;
            Some(ObjectEntry { digest, ..ObjectEntry::new(id, *version, object) })
        })
    }
}
