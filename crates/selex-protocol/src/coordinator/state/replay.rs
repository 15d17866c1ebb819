//! Applies history records to the replicated state, for an audit or a restore.
//!
//! Records have no blocks, so the sessions, the membership and the demotions are not followed.
//! Everything that decides an outcome is, by the code that the replicas run.

use std::sync::Arc;

use bytes::Bytes;
use selex_service::{Context, Service};
use selex_types::{
    AdminCommand, Caller, ClientId, ClientRecord, Command, DecodeError, Failure, HistoryRecord,
    ObjectId, Outcome, Plan, Revision, Rules, Sequence, Snapshot,
};

use super::ReplicatedState;
use super::access::is_authorized;
use crate::coordinator::{PlannedRequest, SharedRequest};

/// The replicated state from one checkpoint on.
pub struct RecordReplayer {
    state: ReplicatedState,
}

/// A request whose outcome depends on its execution.
pub struct ReplayTask {
    pub context: Context,
    pub payload: Bytes,
    pub plan: Plan,
    /// See [`selex_types::Task::rejection`].
    pub rejection: Option<Box<Failure>>,
    /// The version of each access, or `None` for an object that starts empty.
    pub inputs: Vec<Option<Sequence>>,
}

impl RecordReplayer {
    pub fn new(snapshot: Arc<Snapshot>) -> Result<Self, DecodeError> {
        Ok(Self { state: ReplicatedState::decode(snapshot)? })
    }

    /// Applies the next record. Returns its task, or `None` if the order alone gives its recorded
    /// outcome. An error says how the record contradicts the state.
    pub fn apply_record(
        &mut self,
        service: &dyn Service,
        record: &HistoryRecord,
    ) -> Result<Option<ReplayTask>, String> {
        let (state, body) = (&mut self.state, &record.request.body);
        let (client, key) = (body.id.client, body.key);
        let access = (state.registry.find_access(body))
            .ok_or_else(|| format!("key {key} is not valid for client {client} at its position"))?;
        let caller = Caller { client, roles: access.roles };
        if caller != record.caller || body.command == Command::Acknowledge {
            return Err(format!("the caller is {caller:?}; expected {:?}", record.caller));
        }
        let mut planned = PlannedRequest::new(service, record.request.clone())
            .map(SharedRequest::from)
            .map_err(|invalid| format!("the service rejects it: {}", invalid.reason))?;
        if !is_authorized(access, &planned) {
            return Err(format!("key {key} of client {client} may not send it"));
        }
        // The replicas derived the running time of an upgrade from blocks and sessions.
        (state.position.sequence, state.position.time) = (record.sequence, record.running_time);
        state.control.rules.running_time = record.running_time;
        state.upgrade_rules(body.get_revision());
        (state.position.time, state.control.rules.running_time) =
            (record.time, record.running_time);
        state.selector.full_nodes = Vec::from_iter(record.full_node);
        // Its statements count under the membership, which a replay does not follow.
        if let Command::Admin(command) = &body.command
            && let AdminCommand::ActivateDataset { name, version, .. } = &**command
        {
            if record.outcome.result.is_ok() {
                state.control.rules.datasets.activate_version(name, *version, record.sequence)?;
            }
            return Ok(None);
        }
        let decision = state.decide_request(service, record.caller, &mut planned);
        state.control.rules.check_revision()?;
        let (revision, recorded) = (state.get_request_revision(&planned), record.get_revision()?);
        if revision != recorded {
            return Err(format!("the revision is {revision:?}; expected {recorded:?}"));
        }
        let logic_version = state.control.rules.logic_version;
        if logic_version > service.get_max_logic_version() {
            return Err(format!(
                "this program lacks logic version {logic_version}; use a newer one"
            ));
        }
        match (decision, &body.command) {
            (Ok(assignment), _) => {
                let context = Context {
                    logic_version,
                    running_time: record.running_time,
                    revision,
                    idempotency_key: body.get_idempotency_key().map(|key| key.0),
                    key_use: planned.key_use,
                    ..Context::new(record.sequence, record.time, record.caller)
                };
                let payload = planned.get_executed_payload().cloned().expect("it has executors");
                let inputs = assignment.inputs.to_vec();
                let (plan, rejection) = (planned.plan.clone(), planned.rejection.clone());
                Ok(Some(ReplayTask { context, payload, plan, rejection, inputs }))
            }
            (_, Command::Admin(command)) if is_replacement(command) => Ok(None),
            (decision, _) => {
                let outcome = decision.err().map(Outcome::from_result);
                check_outcome(outcome.as_ref(), record).map(|()| None)
            }
        }
    }

    /// The last request that was applied.
    pub fn get_sequence(&self) -> Sequence {
        self.state.position.sequence
    }

    /// Adopts this release's rules after the last record, for a cluster that continues the state.
    pub fn upgrade_rules(&mut self) {
        self.state.upgrade_rules(Revision::CURRENT);
    }

    /// Replaces [`Rules::evidence`], which no record changes.
    pub fn set_evidence(&mut self, evidence: Option<Arc<selex_types::EvidenceLog>>) {
        self.state.control.rules.evidence = evidence;
    }

    pub fn get_rules(&self) -> &Rules {
        &self.state.control.rules
    }

    pub fn iter_clients(&self) -> impl Iterator<Item = (ClientId, &ClientRecord)> {
        self.state.registry.iter()
    }

    /// Returns the version of `object` if it was written after the checkpoint.
    pub fn find_changed_version(&self, object: ObjectId) -> Option<Sequence> {
        self.state.find_recent_version(object)
    }

    /// Lists the objects that were written after the checkpoint, with their versions.
    pub fn list_changed_versions(&self) -> Vec<(ObjectId, Sequence)> {
        let mut versions: Vec<_> = self.state.versions.iter().collect();
        versions.sort_unstable();
        versions
    }
}

/// Returns how `outcome` differs from that of `record`, if it does.
pub fn check_outcome(outcome: Option<&Outcome>, record: &HistoryRecord) -> Result<(), String> {
    if outcome == Some(&record.outcome) {
        return Ok(());
    }
    Err(format!("the outcome is {outcome:?}; expected {:?}", record.outcome))
}

/// A replacement's outcome depends on heights and demotions, and affects no other outcome.
fn is_replacement(command: &AdminCommand) -> bool {
    matches!(
        command,
        AdminCommand::ReplaceReplica { .. }
            | AdminCommand::ForceReplaceReplica { .. }
            | AdminCommand::ReplaceReplicaInEpoch { .. }
            | AdminCommand::ReplaceReplicaWithNewKey { .. }
    )
}
