//! All that the author of a replicated service needs: implement [`Service`].

#![warn(missing_docs)]

mod clients;
mod compaction;
mod disclosure;
mod early_execution;
mod growing_table;
mod idempotency;
mod inputs;
mod key_evidence;
mod key_replay;
mod key_slots;
mod retention_table;
mod run;
mod table_loss;
mod view;

use std::sync::Arc;

pub use clients::{FindClient, resolve_clients};
pub use compaction::plan_compaction;
pub use disclosure::{ReadableObjects, may_read_objects, may_read_result};
pub use early_execution::{EarlyExecution, is_key_listed, predict_outputs};
pub use growing_table::{find_last_node, resolve_tables};
pub use idempotency::{compute_operation_fingerprint, insert_unresolved_key, rebuild_key_index};
pub use key_slots::{add_key_tables, add_unindexed_key_tables, restrict_to_key_tables};
pub use retention_table::{RetentionTable, TableFull, copy_new_entries};
pub use run::{
    abort_request, call_service, describe_changes, find_loss_failure, plan_request,
    plan_request_for_revision, run_request,
};
pub use selex_types::limits;
pub use selex_types::{
    Access, AccessMode, Caller, ClientId, Dataset, DatasetContent, DatasetVersion, Digest,
    LogicVersion, Object, ObjectId, Plan, Revision, Sequence, Timestamp,
};
use selex_types::{KeyUse, Task};
pub use table_loss::TableLoss;
pub use view::ObjectView;

/// A deterministic state machine over objects.
///
/// Every method must be a pure function of its arguments and of the settings that the service was
/// created with: no clock, randomness, I/O or hash-map iteration order. `docs/writing-a-service.md`
/// has the rules, also for floating point.
pub trait Service: Send + Sync + 'static {
    /// Declares the objects that `payload` names and what it costs. It runs on every replica for
    /// every request, so it must be fast. An error rejects the request before it is ordered.
    fn plan(&self, payload: &[u8]) -> Result<Plan, String>;

    /// Returns the plan that `payload` has in a request of `revision`, which is [`Self::plan`] for
    /// [`Revision::CURRENT`]. Implement it to change a plan together with an upgrade of selex:
    /// requests from before the upgrade are executed again, and must keep their plans.
    fn plan_for_revision(&self, payload: &[u8], _revision: Revision) -> Result<Plan, String> {
        self.plan(payload)
    }

    /// Executes `payload` on `objects`, one per access of its plan and in the same order, and
    /// returns the reply. An error or a panic is the request's outcome, and discards its writes.
    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String>;

    /// Guesses what [`Self::execute`] will write, in a small part of its time, so that consecutive writes
    /// to one object can be executed in parallel. Writes the guess to `objects`, in which tables are
    /// empty, and returns whether it has one. A guess that is wrong in any byte costs time, and never
    /// changes a result.
    fn predict_writes(
        &self,
        _context: &Context,
        _payload: &[u8],
        _objects: &mut [ObjectView],
    ) -> bool {
        false
    }

    /// Refuses an upload of `bytes` as the dataset `name`, such as a truncated file. Each worker calls it
    /// before the activation, so it must not crash or hang. An administrator's own program can skip it, so
    /// [`Self::execute`] must stay deterministic on any bytes.
    fn check_dataset(&self, _name: &str, _bytes: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// Refuses a request that `caller` may not send whatever the state, before it costs an
    /// execution. A faulty leader can skip it, so `execute` must check too. It also decides whose use of an
    /// idempotency key binds whom, so like a plan, it is the same in every build that accepts the payload.
    fn authorize(&self, _caller: Caller, _payload: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// Refuses a request of `revision` that would create an object, at its position in the order.
    /// The error is then its outcome, and it creates nothing and uses no quota. This decides the
    /// replicated state: like a plan, it is the same in every build, and must not crash or hang.
    fn authorize_creation(
        &self,
        _caller: Caller,
        _payload: &[u8],
        _revision: Revision,
    ) -> Result<(), String> {
        Ok(())
    }

    /// Checks the clients that `payload` names, such as an owner, against the registry at the request's
    /// position in the order. It is called if the plan has [`AccessMode::Create`] or an
    /// [`ObjectId::owner_index`]. An error is the request's outcome, and it creates nothing. A returned
    /// payload, which has identifiers in place of names, is executed instead. Its plan may differ only in
    /// its owner indexes. Like a plan, this is the same in every build, and must not crash or hang.
    fn resolve_clients(
        &self,
        _caller: Caller,
        _payload: &[u8],
        _find_client: FindClient,
    ) -> Result<Option<Vec<u8>>, String> {
        Ok(None)
    }

    /// Returns whether `error` from [`Self::execute`] says that an object is not `caller`'s to read.
    /// Such a read leaves its idempotency key unused, so it makes no replica store anything. Such a write
    /// does not use it up for a signing key with further roles. Like a plan, the answer is the same in every build.
    fn is_access_denial(&self, _caller: Caller, _error: &str) -> bool {
        false
    }

    /// Refuses to show `caller` the result that its client got for `payload`, perhaps with another key or with
    /// other roles. That is `reply`, or else an error or the outcome of an engine's command. Proofs and the repeats
    /// of idempotency keys ask it. Like a plan, this is the same in every build.
    fn authorize_result(
        &self,
        caller: Caller,
        payload: &[u8],
        reply: Option<&[u8]>,
    ) -> Result<(), String> {
        reply.map_or(Ok(()), |_| self.authorize(caller, payload))
    }

    /// Returns the roles that only restrict a client, so that a key without them may read no less. Like a
    /// plan, they are the same in every build.
    fn get_restriction_roles(&self) -> u32 {
        0
    }

    /// Returns the objects that the proof of a request from before [`Revision::R5`] may reveal to `caller`.
    fn get_readable_objects(&self, _caller: Caller) -> ReadableObjects {
        ReadableObjects::None
    }

    /// Returns bytes that are equal for all payloads that mean the same request, if a request has
    /// several encodings. A repeat of an idempotency key is compared with its first use by them.
    /// Like a plan, they are the same in every build, and computing them must not crash or hang.
    fn canonicalize_payload(&self, _payload: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Returns the canonical form under `revision`, whose digest a key of that revision retains.
    /// Implement it if [`Self::canonicalize_payload`] has changed with a release, or if a default depends
    /// on the calling `client`.
    fn canonicalize_for_revision(
        &self,
        _client: ClientId,
        payload: &[u8],
        _revision: Revision,
    ) -> Option<Vec<u8>> {
        self.canonicalize_payload(payload)
    }

    /// Returns other payloads that mean the same request of `client` as `payload`. Only the replay of a
    /// request of [`Revision::R3`] calls it, so keep what release 0.4 returned.
    fn list_notations(&self, _client: ClientId, _payload: &[u8]) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// Returns whether a payload that means the same request may have had another canonical form than
    /// `payload` under [`Revision::R2`]. Like [`Self::list_notations`], it is called only in a replay.
    fn has_ambiguous_earlier_form(&self, _payload: &[u8]) -> bool {
        false
    }

    /// Returns a name for the shared data that a request updated, such as `prices`, if it did. Metrics
    /// show the time since each name's last update. It is called for writes of shared objects only.
    fn name_shared_update(&self, _payload: &[u8], _reply: &[u8]) -> Option<&'static str> {
        None
    }

    /// Returns all names of [`Self::name_shared_update`], so that each has an age before its first
    /// update after a start.
    fn list_shared_update_names(&self) -> &'static [&'static str] {
        &[]
    }

    /// Returns who may follow what the write `payload` changed, given its `reply`: each owner of a
    /// changed object once, with a JSON value on one line that reveals nothing of the others. Return
    /// nothing for a write that was declined. Replicas' descriptions must match, as replies do.
    fn describe_changes(&self, _payload: &[u8], _reply: &[u8]) -> Vec<(ClientId, String)> {
        Vec::new()
    }

    /// Like [`Self::describe_changes`], for a service whose descriptions differ between revisions.
    fn describe_changes_for_revision(
        &self,
        payload: &[u8],
        reply: &[u8],
        _revision: Revision,
    ) -> Vec<(ClientId, String)> {
        self.describe_changes(payload, reply)
    }

    /// Returns a JSON value on one line that every client's feed gets, for a write to a shared object
    /// that changes all clients' objects. It is asked only about a write without any other description.
    fn describe_shared_change(
        &self,
        _payload: &[u8],
        _reply: &[u8],
        _revision: Revision,
    ) -> Option<String> {
        None
    }

    /// Returns the JSON value on one line that every client's feed gets for a write whose outcome is lost.
    fn describe_lost_outcome(&self) -> String {
        r#"{"operation":"outcome_lost"}"#.into()
    }

    /// Refuses a `caller` whose current roles do not allow it to follow its changes. It then gets
    /// none, earlier ones included, until it is allowed again.
    fn authorize_watch(&self, _caller: Caller) -> Result<(), String> {
        Ok(())
    }

    /// Returns the newest version of the logic that this build implements. It must implement all
    /// older ones too, and select one by [`Context::logic_version`]. A payload's plan is the same
    /// in every build that accepts the payload.
    fn get_max_logic_version(&self) -> LogicVersion {
        LogicVersion::INITIAL
    }

    /// Returns the first version whose builds can plan `payload`, which [`Self::plan`] accepted.
    /// The payload is not ordered before that version is in force, so older builds never meet it.
    fn get_required_logic_version(&self, _payload: &[u8]) -> LogicVersion {
        LogicVersion::INITIAL
    }

    /// Like [`Self::get_required_logic_version`], for a payload that is added together with a revision.
    fn get_required_revision(&self, _payload: &[u8]) -> Revision {
        Revision::CURRENT
    }
}

/// Creates a service from the settings stored in its cluster's replicated state.
pub type ServiceFactory = fn(settings: &[u8]) -> Result<Arc<dyn Service>, String>;

/// What every replica knows about a request from the order.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// The request's position in the total order.
    pub sequence: Sequence,
    /// The time of the request's block.
    pub time: Timestamp,
    /// The clock for retention. It advances only while the cluster runs, and not faster than real
    /// time, whatever the system clocks show. Compare it only with other running times.
    pub running_time: Timestamp,
    /// The revision that is in force at `sequence`. It tells which release's rules apply.
    pub revision: Revision,
    /// The authenticated client, with its roles at `sequence`.
    pub caller: Caller,
    /// The version of the logic that is in force at `sequence`.
    pub logic_version: LogicVersion,
    /// The digest of the caller's idempotency key. The engine enforces it, not the service.
    pub idempotency_key: Option<Digest>,
    /// For the engine too.
    pub key_use: KeyUse,
}

impl Context {
    /// Returns the context of a request without an idempotency key, under the initial logic and the
    /// newest revision. Its running time is `time`.
    pub fn new(sequence: Sequence, time: Timestamp, caller: Caller) -> Self {
        Self {
            sequence,
            time,
            running_time: time,
            revision: Revision::NEWEST,
            caller,
            logic_version: LogicVersion::INITIAL,
            idempotency_key: None,
            key_use: KeyUse::default(),
        }
    }

    /// Returns the context under which an executor runs `task`.
    pub fn from_task(task: &Task) -> Self {
        let Task {
            sequence,
            time,
            running_time,
            revision,
            caller,
            logic_version,
            idempotency_key,
            key_use,
            ..
        } = *task;
        Self {
            sequence,
            time,
            running_time,
            revision,
            caller,
            logic_version,
            idempotency_key,
            key_use,
        }
    }
}
