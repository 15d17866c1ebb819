//! Predicts what applying proposed blocks will give, without changing the state.
//!
//! It ignores what is rare: reports, the effects of administrative commands, quotas, the key table
//! of a rejected request, the reservation of a key, and a request that appears twice. A wrong prediction wastes an execution,
//! and has no other effect.

use selex_types::{
    AccessMode, Caller, Command, ControlState, ObjectId, Plan, ReplicaRecord, Rules,
    SelectionHints, Sequence, Timestamp,
};

use super::selector::Selector;
use super::session::{Disposition, classify_request};
use super::tables::{add_unindexed_tables, compare_key_roles, resolve_request};
use super::{Assignment, Inputs, ReplicatedState};
use crate::HashMap;
use crate::coordinator::SharedRequest;

pub(crate) struct Prediction {
    pub sequence: Sequence,
    pub time: Timestamp,
    pub running_time: Timestamp,
    pub caller: Caller,
    pub assignment: Assignment,
}

impl Prediction {
    /// Returns whether `state` has not reached the request, and has the inputs that precede it.
    pub fn is_consistent_with(&self, state: &ReplicatedState, plan: &Plan) -> bool {
        let applied = state.position.sequence;
        let mut inputs = plan.accesses.iter().zip(&self.assignment.inputs);
        self.sequence > applied
            && inputs.all(|(access, &input)| {
                input > Some(applied) || input == state.find_version(access.object)
            })
    }
}

/// The parts of a predicted state in which an error would affect all later predictions.
pub(crate) struct StateSummary {
    sequence: Sequence,
    replicas: Vec<ReplicaRecord>,
    rules: Rules,
}

impl StateSummary {
    pub fn describes(&self, state: &ReplicatedState) -> bool {
        self.sequence == state.position.sequence
            && self.replicas == state.control.replicas
            && self.rules == state.control.rules
    }
}

/// The state's changes by the blocks that were given so far.
pub(crate) struct Forecast {
    control: ControlState,
    sequence: Sequence,
    time: Timestamp,
    versions: HashMap<ObjectId, Sequence>,
    selector: Selector,
}

impl Forecast {
    pub fn new(state: &ReplicatedState) -> Self {
        Self {
            control: state.control.clone(),
            sequence: state.position.sequence,
            time: state.position.time,
            versions: HashMap::default(),
            selector: Selector::default(),
        }
    }

    pub fn summarize_state(&self) -> StateSummary {
        let ControlState { replicas, rules, .. } = &self.control;
        StateSummary { sequence: self.sequence, replicas: replicas.clone(), rules: rules.clone() }
    }

    /// Drops the versions that `state` now has itself.
    pub fn remove_applied(&mut self, state: &ReplicatedState) {
        self.versions.retain(|_, version| *version > state.position.sequence);
    }

    /// Starts the next block, whose requests cost `cost_us`.
    pub fn begin_block(&mut self, time: Timestamp, hints: &SelectionHints, cost_us: u64) {
        self.control.rules.advance_running_time(time.duration_since(self.time));
        self.time = time;
        self.selector = Selector::new(&mut self.control, hints, cost_us);
    }

    /// Adds the block's next request, and resolves its tables. Returns `None` if the service will not
    /// execute it.
    pub fn predict_request(
        &mut self,
        state: &ReplicatedState,
        request: &mut SharedRequest,
    ) -> Option<Prediction> {
        self.selector.begin_request(&request.plan);
        let (time, body) = (self.time, &request.request.body);
        let record = state.registry.get(body.id.client)?;
        let is_new = matches!(
            classify_request(&self.control.rules.sessions, Some(record), request, time, time),
            Disposition::New
        );
        if !is_new || body.command == Command::Acknowledge {
            return None;
        }
        self.sequence = self.sequence.next();
        let Command::Service(_) = body.command else { return None };
        self.control.rules.advance_key_horizon(self.sequence);
        let find_version =
            |object| self.versions.get(&object).copied().or_else(|| state.find_version(object));
        let (rules, full_nodes) = (&self.control.rules, &self.selector.full_nodes);
        let key_quota = rules.get_key_quota(record);
        add_unindexed_tables(request, rules);
        compare_key_roles(request, rules, record);
        if let Some(resolved) = resolve_request(request, key_quota, rules, full_nodes, find_version)
        {
            resolved.apply_to(request.make_mut());
        }
        let (sequence, plan) = (self.sequence, &request.plan);
        let inputs = plan.accesses.iter().map(|access| {
            let version = find_version(access.object);
            let may_be_absent =
                access.mode == AccessMode::Create || access.object.exists_implicitly();
            (version.is_some() || may_be_absent).then_some(version)
        });
        let inputs = inputs.collect::<Option<Inputs>>()?;
        self.versions.extend(plan.iter_writes().map(|object| (object, sequence)));
        let assignment = self.selector.select_executors(
            &mut self.control,
            &state.placement,
            sequence,
            request,
            inputs,
        );
        let body = &request.request.body;
        let caller = Caller { client: body.id.client, roles: record.find_access(body.key)?.roles };
        let running_time = self.control.rules.get_running_time(time);
        Some(Prediction { sequence, time, running_time, caller, assignment })
    }
}
