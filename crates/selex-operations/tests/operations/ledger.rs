//! A serial execution of a small service, with its history and signed checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use selex_service::{Context, ObjectView, Service, run_request};
use selex_types::*;

pub const OBJECT_COUNT: u64 = 100;
const BUCKET_COUNT: u16 = 8;

/// Appends the digest of the object that a payload's first byte names to that of its second byte.
pub struct AppendService {
    /// Replies differ from this sequence number on.
    pub divergence: u64,
}

impl Service for AppendService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let pairs = payload.iter().zip([AccessMode::Read, AccessMode::Create]);
        let accesses = pairs.map(|(&id, mode)| Access { object: ObjectId(id.into()), mode });
        Ok(Plan { accesses: accesses.collect(), cost_us: 1, max_reply_bytes: 1 })
    }

    fn execute(
        &self,
        context: &Context,
        _: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let digest = objects[0].input_digest();
        objects[1].append(&digest.0);
        if digest.0[0] < 32 {
            return Err("refused".into());
        }
        Ok(vec![(context.sequence.0 >= self.divergence).into()])
    }
}

/// Returns the running hash after `records`, each of which is a link.
pub fn compute_history_digest(records: &[HistoryRecord]) -> Digest {
    let origin = HistoryPosition { sequence: Sequence(0), digest: Digest::ZERO };
    let mut links = records.iter().map(|record| encode(&encode(record)));
    links.try_fold(origin, |end, link| end.append_records(&link)).unwrap().digest
}

pub struct Ledger {
    pub cluster: ClusterId,
    pub keys: Vec<SecretKey>,
    pub control: ControlState,
    pub administrator: SecretKey,
    pub versions: BTreeMap<ObjectVersion, Object>,
    pub history: Vec<HistoryRecord>,
    pub checkpoints: Vec<StableCheckpoint>,
    latest: BTreeMap<ObjectId, ObjectEntry>,
}

impl Ledger {
    /// Returns a ledger with objects, and without members.
    pub fn new() -> Self {
        let defaults = Parameters::new(ExecutionMode::Selective, 0, Default::default());
        let parameters = Parameters { bucket_count: BUCKET_COUNT, ..defaults };
        let membership = Membership { epoch: 0, first_height: Height(1), members: Vec::new() };
        let (keys, versions, history, checkpoints, latest) = Default::default();
        let (cluster, administrator) = (ClusterId::generate(), SecretKey::generate());
        let mut control = ControlState::new(parameters, membership);
        control.rules.revision = selex_types::Revision::CURRENT;
        let mut ledger =
            Self { cluster, keys, control, administrator, versions, history, checkpoints, latest };
        for id in 0..OBJECT_COUNT {
            let object = Object::from_bytes(vec![id as u8; 300 * id as usize].into()).unwrap();
            ledger.insert_version(ObjectId(id), Sequence(0), object);
        }
        ledger
    }

    pub fn insert_version(&mut self, id: ObjectId, version: Sequence, object: Object) {
        let entry = ObjectEntry::new(id, version, &object);
        self.latest.insert(id, entry);
        self.versions.insert(entry.key(), object);
    }

    /// Orders and executes one request. Some name an unknown object, and some create one.
    pub fn execute_request(&mut self) {
        let sequence = Sequence(self.history.len() as u64 + 1);
        let [source, target, ..] = Digest::of_value("test", &sequence).0;
        let payload = [source % 64 * 2, target % 50 * 2 + source % 2 * 11];
        let payload = if payload[0] == payload[1] { [0, 1] } else { payload };
        let (time, caller) = (Timestamp(sequence.0), Caller { client: ClientId(1), roles: 0 });
        let service = AppendService { divergence: u64::MAX };
        let [source, target] = payload.map(|id| ObjectId(id.into()));
        let find = |id| self.latest.get(&id).map(|entry| self.versions[&entry.key()].clone());
        let outcome = match (find(source), find(target).unwrap_or_default()) {
            (None, _) => Outcome::from_result(Err(Failure::UnknownObject(source))),
            (Some(first), second) => {
                let (context, plan) =
                    (Context::new(sequence, time, caller), service.plan(&payload).unwrap());
                let (outcome, outputs) =
                    run_request(&service, &context, &payload, &plan, &[first, second]);
                self.insert_version(target, sequence, outputs[0].clone());
                outcome
            }
        };
        let body = RequestBody {
            id: RequestId {
                client: caller.client,
                session: SessionId(5),
                number: RequestNumber(sequence.0),
            },
            key: self.administrator.public_key(),
            acknowledged: RequestNumber(0),
            terms: None,
            command: Command::Service(payload.to_vec().into()),
        };
        let request = self.administrator.sign(self.cluster, body);
        self.history.push(HistoryRecord {
            full_node: None,
            activated_revision: None,
            salt: None,
            sequence,
            time,
            caller,
            request,
            outcome,
            running_time: time,
        });
    }

    pub fn cut_checkpoint(&mut self) {
        let mut client = ClientRecord::new(ClientProfile {
            name: selex_config::ADMINISTRATOR_NAME.into(),
            key: self.administrator.public_key(),
            roles: 0,
            is_administrator: true,
            weight: 1,
            object_quota: 100,
        });
        client.sessions.get_or_insert_with(SessionId(5), Session::default);
        let sequence = Sequence(self.history.len() as u64);
        let (clients, entries) = ([(ClientId(1), client)], self.latest.values().copied());
        let tables = Snapshot::create_genesis(self.control.clone(), sequence, clients, entries);
        let position =
            Position { height: Height(self.checkpoints.len() as u64 + 1), ..tables.position() };
        let digest = compute_history_digest(&self.history);
        let snapshot =
            Arc::new(tables.create_successor(position, digest, self.control.clone(), [], []));
        let (height, root) = (position.height, snapshot.root());
        let mut holds_all = BucketSet::default();
        (0..BUCKET_COUNT).for_each(|bucket| assert!(holds_all.insert(BucketId(bucket))));
        let sign_vote = |(voter, key): (ReplicaId, &SecretKey)| {
            let (holds_changes, holds_all) = (holds_all.clone(), holds_all.clone());
            key.sign(self.cluster, CheckpointVote { voter, height, root, holds_changes, holds_all })
        };
        let voters =
            (0..).map(ReplicaId).zip(&self.keys).take(self.control.membership.quorums().strong());
        let certificate =
            Arc::new(Certificate { height, root, votes: voters.map(sign_vote).collect() });
        self.checkpoints.push(StableCheckpoint { snapshot, certificate });
    }
}
