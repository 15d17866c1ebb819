//! A server that executes requests serially and records them as a client would.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use selex_checker::*;
use selex_service::{
    Context, abort_request, add_key_tables, plan_request, resolve_tables, run_request,
};
use selex_types::{
    AccessMode, Caller, ClientId, Failure, IdempotencyKey, Object, ObjectId, Plan, Revision,
    Sequence, Timestamp, WallTime, encode,
};

use crate::service::*;

pub const OBJECT_COUNT: u64 = 40;

pub struct Server {
    pub header: Header,
    pub objects: BTreeMap<ObjectId, Object>,
    pub sequence: Sequence,
    pub requests: Vec<RequestRecord>,
    /// The table nodes that get children.
    pub full_nodes: Vec<ObjectId>,
    /// That in force.
    pub revision: Revision,
    model: CounterModel,
}

impl Server {
    pub fn new() -> Self {
        Self::with_state(OBJECT_COUNT)
    }

    pub fn with_state(object_count: u64) -> Self {
        let model = CounterModel { object_count };
        let ids = model.list_object_ids().into_iter();
        let objects = ids.map(|id| (id, model.generate_object(id).unwrap())).collect();
        let header = Header::new(WITH_WORK.into(), object_count.to_string());
        Self {
            header,
            objects,
            sequence: Sequence(0),
            requests: Vec::new(),
            full_nodes: Vec::new(),
            revision: Revision::CURRENT,
            model,
        }
    }

    /// Executes and records `operation`. Request `s` is sent at `10 s` and accepted at `10 s + 5`.
    pub fn call(&mut self, operation: &Operation) -> &mut RequestRecord {
        self.call_with_key(operation, None)
    }

    pub fn call_with_key(
        &mut self,
        operation: &Operation,
        key: Option<&str>,
    ) -> &mut RequestRecord {
        self.sequence = self.sequence.next();
        let sequence = self.sequence;
        let service = self.model.create_service(&self.header.settings).unwrap();
        let payload = encode(operation);
        let mut plan = plan_request(&*service, &payload).unwrap();
        let caller = Caller { client: ClientId(1), roles: u32::MAX };
        let mut context = Context::new(sequence, Timestamp(sequence.0), caller);
        context.revision = self.revision;
        let mut action = Action::Service(payload.clone());
        if let Some(key) = key.map(IdempotencyKey::from_text) {
            add_key_tables(&mut plan, caller.client, key, Revision::CURRENT).unwrap();
            context.idempotency_key = Some(key.0);
            action = Action::KeyedWrite { payload: payload.clone(), key };
        }
        let is_full = |node| self.full_nodes.contains(&node);
        resolve_tables(&mut plan, |node| self.objects.contains_key(&node), is_full);
        let (outcome, outputs) = match self.collect_inputs(&plan) {
            Ok(inputs) => run_request(&*service, &context, &payload, &plan, &inputs),
            Err(failure) => {
                plan.accesses.retain(|access| access.object.is_key_table());
                let tables = self.collect_inputs(&plan).unwrap();
                abort_request(&*service, &context, &payload, &plan, &tables, failure)
            }
        };
        self.objects.extend(plan.iter_writes().zip(outputs));
        let accepted_at = WallTime(sequence.0 * 10 + 5);
        self.requests.push_mut(RequestRecord {
            request_id: sequence.0,
            caller,
            action,
            sent_at: WallTime(sequence.0 * 10),
            acceptance: Some(Acceptance { accepted_at, sequence, result: outcome.result }),
            failure: None,
        })
    }

    fn collect_inputs(&self, plan: &Plan) -> Result<Vec<Object>, Failure> {
        let inputs = plan.accesses.iter().map(|access| {
            let is_created = access.mode == AccessMode::Create || access.object.exists_implicitly();
            let object = self.objects.get(&access.object).cloned();
            object.or(is_created.then(Object::default)).ok_or(Failure::UnknownObject(access.object))
        });
        inputs.collect()
    }

    pub fn write_object(&mut self, object: u64) -> &mut RequestRecord {
        self.call(&Operation::Write(vec![object]))
    }

    pub fn read_object(&mut self, object: u64) -> &mut RequestRecord {
        self.call(&Operation::Read(vec![object]))
    }

    pub fn serve_traffic(&mut self, request_count: u64) {
        for index in self.sequence.0..self.sequence.0 + request_count {
            let [first, second] =
                [0, 1].map(|offset| (index * 7 + offset) % self.model.object_count);
            self.call(&match index % 11 {
                0..3 => Operation::Read(vec![first]),
                3..7 => Operation::Write(vec![first]),
                7..9 => Operation::Write(vec![first, second]),
                9 => Operation::Read(vec![first, second]),
                _ => Operation::WriteShared,
            });
        }
    }

    pub fn get_final_state(&self) -> FinalState {
        let digests = self.objects.iter().map(|(&id, object)| (id, object.digest())).collect();
        FinalState { sequence: self.sequence, digests }
    }

    /// Returns the requests, last first, and the final state.
    pub fn list_records(&self) -> Vec<Record> {
        let requests = self.requests.iter().rev().cloned().map(Record::Request);
        requests
            .chain([self.list_block_times(), Record::FinalState(self.get_final_state())])
            .collect()
    }

    /// Each request is alone in its block.
    pub fn list_block_times(&self) -> Record {
        let create_times = |time| selex_checker::RequestTimes { block: time, running: time };
        Record::BlockTimes(
            (1..=self.sequence.0).map(|s| (Sequence(s), create_times(Timestamp(s)))).collect(),
        )
    }

    pub fn check_history(&self) -> Report {
        check_files(&[(&self.header, self.list_records())], &CheckOptions::default())
    }
}

pub fn get_acceptance(request: &mut RequestRecord) -> &mut Acceptance {
    request.acceptance.as_mut().unwrap()
}

pub fn write_history(path: &Path, header: &Header, records: &[Record]) -> PathBuf {
    let mut writer = HistoryWriter::create(path, header).unwrap();
    records.iter().for_each(|record| writer.write_record(record).unwrap());
    writer.finish().unwrap();
    path.into()
}

pub fn check_files(files: &[(&Header, Vec<Record>)], options: &CheckOptions) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let paths = files.iter().enumerate().map(|(index, (header, records))| {
        write_history(&directory.path().join(index.to_string()), header, records)
    });
    check_histories(&paths.collect::<Vec<_>>(), create_model, options, |_, _| {}).unwrap()
}
