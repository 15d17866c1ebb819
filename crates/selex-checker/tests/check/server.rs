//! A server that executes requests serially and records them as a client would.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use selex_checker::*;
use selex_margin::*;
use selex_service::{Context, plan_request, run_request};
use selex_types::{AccessMode, Caller, Failure, Object, ObjectId, Sequence, Timestamp};

pub const PORTFOLIO_COUNT: u64 = 40;

pub struct Server {
    pub header: Header,
    pub objects: BTreeMap<ObjectId, Object>,
    pub sequence: Sequence,
    pub requests: Vec<RequestRecord>,
    generator: StateGenerator,
}

impl Server {
    pub fn new() -> Self {
        Self::with_state(PORTFOLIO_COUNT, 12_000)
    }

    pub fn with_state(portfolio_count: u64, portfolio_bytes_mean: u64) -> Self {
        let instrument_count = 500;
        let settings = Settings {
            min_cost_us: 5,
            max_cost_us: 20,
            iterations_per_ms: 9_000,
            instrument_count,
        };
        let state = StateDescription {
            seed: 3,
            firm_count: 4,
            portfolio_count,
            instrument_count,
            portfolio_bytes_mean,
            portfolio_bytes_sigma: 0.8,
        };
        let generator = StateGenerator::new(state).unwrap();
        let ids = generator.iter_object_ids();
        let objects = ids.map(|id| (id, generator.generate_object(id).unwrap())).collect();
        let header = Header::new(settings, state);
        Self { header, objects, sequence: Sequence(0), requests: Vec::new(), generator }
    }

    /// Executes and records `operation`. Request `s` is sent at `10 s` and accepted at `10 s + 5`.
    pub fn call(&mut self, operation: &Operation) -> &mut RequestRecord {
        self.sequence = self.sequence.next();
        let sequence = self.sequence;
        let service = MarginService::new(self.header.settings).unwrap();
        let payload = operation.encode_with_nonce(sequence.0);
        let plan = plan_request(&service, &payload).unwrap();
        let caller = Caller { client: get_clearing_house_client(0), roles: u32::MAX };
        let inputs = plan.accesses.iter().map(|access| {
            let created = (access.mode == AccessMode::Create).then(Object::default);
            let object = self.objects.get(&access.object).cloned().or(created);
            object.ok_or(Failure::UnknownObject(access.object))
        });
        let result = inputs.collect::<Result<Vec<_>, _>>().and_then(|inputs| {
            let context = Context::new(sequence, Timestamp(sequence.0), caller);
            let (outcome, outputs) = run_request(&service, &context, &payload, &plan, &inputs);
            self.objects.extend(plan.iter_writes().zip(outputs));
            outcome.result
        });
        let accepted_at = Timestamp(sequence.0 * 10 + 5);
        self.requests.push_mut(RequestRecord {
            request_id: sequence.0,
            caller,
            action: Action::Service(payload),
            sent_at: Timestamp(sequence.0 * 10),
            acceptance: Some(Acceptance { accepted_at, sequence, result }),
        })
    }

    pub fn deposit(&mut self, portfolio: u64) -> &mut RequestRecord {
        self.call(&Operation::AdjustCollateral { portfolio, amount: 5 })
    }

    pub fn read_margin(&mut self, portfolio: u64) -> &mut RequestRecord {
        self.call(&Operation::GetMargin { portfolio })
    }

    pub fn serve_traffic(&mut self, request_count: u64) {
        let portfolio_count = self.header.state.portfolio_count;
        for nonce in self.sequence.0..self.sequence.0 + request_count {
            let source = nonce * 7 % portfolio_count;
            let destination = (source + 1) % portfolio_count;
            let kind = match nonce % 11 {
                0..3 => TrafficKind::CheckOrder(source),
                3..6 => TrafficKind::BookTrade(source),
                6 => TrafficKind::AdjustCollateral(source),
                7..9 => TrafficKind::TransferPosition { source, destination },
                9 => TrafficKind::GetGroupMargin(vec![source, destination]),
                _ => TrafficKind::UpdatePrices,
            };
            self.call(&self.generator.generate_operation(kind, nonce).1);
        }
    }

    pub fn get_final_state(&self) -> FinalState {
        let digests = self.objects.iter().map(|(&id, object)| (id, object.digest())).collect();
        FinalState { sequence: self.sequence, digests }
    }

    /// Returns the requests, last first, and the final state.
    pub fn list_records(&self) -> Vec<Record> {
        let requests = self.requests.iter().rev().cloned().map(Record::Request);
        requests.chain([Record::FinalState(self.get_final_state())]).collect()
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
    check_histories(&paths.collect::<Vec<_>>(), options, |_, _| {}).unwrap()
}
