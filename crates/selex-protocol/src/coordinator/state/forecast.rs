//! Predicts what applying proposed blocks will give, without changing the state.
//!
//! It ignores what is rare: reports, the effects of administrative commands, quotas, the key table
//! of a rejected request, and a request that appears twice. A wrong prediction wastes an execution,
//! and has no other effect.

use selex_types::{AccessMode, Caller, Command, ControlState, ObjectId, Sequence, Timestamp};

use super::selector::{Balancer, select_executors};
use super::session::{Disposition, classify_request};
use super::{Assignment, Inputs, ReplicatedState};
use crate::HashMap;
use crate::coordinator::PlannedRequest;

pub(crate) struct Prediction {
    pub sequence: Sequence,
    pub time: Timestamp,
    pub running_time: Timestamp,
    pub caller: Caller,
    pub assignment: Assignment,
}

/// The state's changes by the blocks that were given so far.
pub(crate) struct Forecast<'a> {
    state: &'a ReplicatedState,
    control: ControlState,
    sequence: Sequence,
    time: Timestamp,
    versions: HashMap<ObjectId, Sequence>,
    balancer: Balancer,
}

impl<'a> Forecast<'a> {
    pub fn new(state: &'a ReplicatedState) -> Self {
        Self {
            state,
            control: state.control.clone(),
            sequence: state.position.sequence,
            time: state.position.time,
            versions: HashMap::default(),
            balancer: Balancer::default(),
        }
    }

    /// Starts the next block, whose requests cost `cost_us`.
    pub fn begin_block(&mut self, time: Timestamp, corrections_us: &[i32], cost_us: u64) {
        self.control.rules.advance_running_time(time.duration_since(self.time));
        self.time = time;
        self.balancer = Balancer::new(&mut self.control, corrections_us, cost_us);
    }

    /// Adds the block's next request. Returns `None` if the service will not execute it.
    pub fn predict_request(&mut self, request: &PlannedRequest) -> Option<Prediction> {
        let (state, time, body) = (self.state, self.time, &request.request.body);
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
        let (sequence, plan) = (self.sequence, &request.plan);
        let inputs = plan.accesses.iter().map(|access| {
            let version = self
                .versions
                .get(&access.object)
                .copied()
                .or_else(|| state.find_version(access.object));
            let may_be_absent =
                access.mode == AccessMode::Create || access.object.exists_implicitly();
            (version.is_some() || may_be_absent).then_some(version)
        });
        let inputs = inputs.collect::<Option<Inputs>>()?;
        self.versions.extend(plan.iter_writes().map(|object| (object, sequence)));
        let assignment = select_executors(
            &mut self.control,
            &state.placement,
            self.balancer,
            sequence,
            request,
            inputs,
        );
        let caller = Caller { client: body.id.client, roles: record.profile.roles };
        let running_time = self.control.rules.get_running_time(time);
        Some(Prediction { sequence, time, running_time, caller, assignment })
    }
}
