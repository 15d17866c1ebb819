//! A small service whose replies and writes depend on everything that an execution can see.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::{
    Context, Dataset, DatasetContent, DatasetVersion, ObjectView, RetentionTable, Service,
};
use selex_types::limits::PAGE_BYTES;
use selex_types::{
    Access, AccessMode, Caller, Digest, ObjectId, Plan, Revision, Task, decode, encode,
};

use crate::genesis::TAIL_BYTES;
use crate::node::NodeId;

/// The payload of a request, apart from a number that makes it unique.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    pub accesses: Vec<Access>,
    pub cost_us: u32,
    /// CPU time that an execution takes beyond `cost_us`.
    pub undeclared_cost_us: u32,
    /// No caller may send it.
    pub is_forbidden: bool,
    pub max_reply_bytes: u32,
    /// The new size of each written object.
    pub resize_to: Option<u32>,
    pub ending: Ending,
}

/// How an execution ends, after it has written its objects.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Reply,
    Error,
    Panic,
    /// A reply after each written object is set to zeros, so that it can get an earlier digest again.
    ReplyAfterReset,
    /// A reply that leaves the declared writes unchanged.
    ReplyWithoutWrites,
    /// The reply is the number of the revision in the context.
    ReplyWithRevision,
}

impl Operation {
    pub fn new(mode: AccessMode, objects: impl IntoIterator<Item = ObjectId>) -> Self {
        Self {
            accesses: objects.into_iter().map(|object| Access { object, mode }).collect(),
            cost_us: 1000,
            undeclared_cost_us: 0,
            is_forbidden: false,
            max_reply_bytes: 32,
            resize_to: None,
            ending: Ending::Reply,
        }
    }

    pub fn read(object: ObjectId) -> Self {
        Self::new(AccessMode::Read, [object])
    }

    pub fn write(object: ObjectId) -> Self {
        Self::new(AccessMode::Write, [object])
    }
}

/// Returns the version `number`, whose content follows from that number.
pub(crate) fn create_dataset(number: u32) -> std::sync::Arc<Dataset> {
    let content = DatasetContent { digest: Digest::of_value("dataset", &number), byte_count: 1 };
    Dataset { version: DatasetVersion { number, content }, bytes: Default::default() }.into()
}

pub(crate) fn decode_operation(payload: &[u8]) -> Result<Operation, String> {
    decode::<(u64, Operation)>(payload).map(|pair| pair.1).map_err(|error| error.to_string())
}

/// Returns the CPU time of an execution of `task`.
pub(crate) fn get_cpu_us(task: &Task) -> u32 {
    let operation = decode_operation(&task.payload).expect("a task's payload has a plan");
    operation.cost_us + operation.undeclared_cost_us
}

/// Inserts a longest value under `key`, with the path that the plan names for `table`.
fn insert_entry(context: &Context, table: &mut ObjectView, key: Digest) -> Result<(), String> {
    let mut key = Digest::of_value("selex simulation entry", &(key, table.id()));
    key.0[8..11].copy_from_slice(&table.id().0.to_be_bytes()[5..]);
    let (value, retention) = ([1; RetentionTable::MAX_VALUE_BYTES], Duration::from_hours(1));
    RetentionTable::insert_value(table, key, &value, context.running_time, retention)
        .map_err(|_| format!("table {} is full", table.id()))
}

pub(crate) struct DigestService;

impl Service for DigestService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let Operation { accesses, cost_us, max_reply_bytes, .. } = decode_operation(payload)?;
        Ok(Plan { accesses, cost_us, max_reply_bytes })
    }

    fn canonicalize_payload(&self, payload: &[u8]) -> Option<Vec<u8>> {
        Some(encode(&decode_operation(payload).ok()?).into())
    }

    fn authorize(&self, _: Caller, payload: &[u8]) -> Result<(), String> {
        match decode_operation(payload)? {
            Operation { is_forbidden: false, .. } => Ok(()),
            Operation { ending: Ending::Panic, .. } => std::panic::resume_unwind(Box::new(())),
            _ => Err("forbidden".into()),
        }
    }

    fn authorize_creation(
        &self,
        caller: Caller,
        payload: &[u8],
        _: Revision,
    ) -> Result<(), String> {
        self.authorize(caller, payload)
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        self.authorize(context.caller, payload)?;
        let operation = decode_operation(payload)?;
        execute_operation(context, payload, &operation, objects)
    }
}

/// Returns where the request with the reply `digest` writes it in an object of `byte_count` bytes.
pub fn compute_write_offset(digest: &[u8], byte_count: usize) -> usize {
    let last_offset = byte_count - digest.len();
    match byte_count % PAGE_BYTES == TAIL_BYTES {
        true => last_offset,
        false => usize::from(u16::from_le_bytes([digest[0], digest[1]])) % (last_offset + 1),
    }
}

fn execute_operation(
    context: &Context,
    payload: &[u8],
    operation: &Operation,
    objects: &mut [ObjectView],
) -> Result<Vec<u8>, String> {
    let inputs: Vec<Digest> = objects.iter().map(ObjectView::input_digest).collect();
    let visible = (context.sequence, context.time, context.caller, payload, inputs);
    let digest = Digest::of_value("selex simulation", &visible).0;
    for (object, access) in objects.iter_mut().zip(&operation.accesses) {
        if access.is_write() && access.object.is_table_node() {
            insert_entry(context, object, Digest(digest))?;
        } else if access.is_write() && !matches!(operation.ending, Ending::ReplyWithoutWrites) {
            let byte_count = operation.resize_to.map_or(object.len(), |size| size as usize);
            object.resize(byte_count.max(digest.len()));
            object.write_at(compute_write_offset(&digest, object.len()), &digest);
            if let Ending::ReplyAfterReset = operation.ending {
                object.write_at(0, &vec![0; object.len()]);
            }
        }
    }
    match operation.ending {
        Ending::Reply | Ending::ReplyAfterReset | Ending::ReplyWithoutWrites => {
            Ok(digest.repeat(operation.max_reply_bytes as usize / digest.len()))
        }
        Ending::ReplyWithRevision => Ok(vec![context.revision as u8]),
        Ending::Error => Err(format!("error {}", digest[0])),
        // Unlike `panic!`, this prints nothing.
        Ending::Panic => std::panic::resume_unwind(Box::new(())),
    }
}

/// How the workers' service predicts its writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predictor {
    Absent,
    /// It expects [`Ending::Reply`] of every operation.
    AssumingSuccess,
    /// It does that too, but panics or writes garbage for this share of each node's requests.
    Faulty {
        percent: u8,
    },
    Hanging,
}

/// [`DigestService`] with a predictor.
pub(crate) struct PredictingService {
    pub predictor: Predictor,
    pub node: NodeId,
}

impl Service for PredictingService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        DigestService.plan(payload)
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        DigestService.execute(context, payload, objects)
    }

    fn predict_writes(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> bool {
        let mut context = *context;
        let random = Digest::of_value("selex simulation fault", &(context.sequence, self.node)).0;
        match self.predictor {
            Predictor::Absent | Predictor::Hanging => return false,
            Predictor::Faulty { percent }
                if u32::from(random[0]) * 100 < u32::from(percent) << 8 =>
            {
                if random[1] < 64 {
                    std::panic::resume_unwind(Box::new(()));
                }
                context.time.0 += 1;
            }
            _ => {}
        }
        let operation = decode_operation(payload).expect("a task's payload has a plan");
        let operation = Operation { ending: Ending::Reply, ..operation };
        execute_operation(&context, payload, &operation, objects).is_ok()
    }
}
