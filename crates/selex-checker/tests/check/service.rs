//! A service of counters. Every reply covers the request's inputs and its block time.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_checker::Model;
use selex_service::{Context, ObjectView, Service};
use selex_types::{Access, AccessMode, Digest, Object, ObjectId, Plan, decode, encode};

/// Three pages, so that a write leaves some unchanged.
const OBJECT_BYTES: usize = 20_000;
pub const WITH_WORK: &[u8] = b"work";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Read(Vec<u64>),
    /// Makes each object depend on all of them, and on the shared one.
    Write(Vec<u64>),
    Create(u64),
    WriteShared,
}

struct Counters {
    has_work: bool,
}

impl Service for Counters {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let (ids, mode, shared_mode) = match decode(payload).map_err(|error| error.to_string())? {
            Operation::Read(ids) => (ids, AccessMode::Read, AccessMode::Read),
            Operation::Write(ids) => (ids, AccessMode::Write, AccessMode::Read),
            Operation::Create(id) => (vec![id], AccessMode::Create, AccessMode::Read),
            Operation::WriteShared => (vec![], AccessMode::Read, AccessMode::Write),
        };
        let accesses = ids.into_iter().map(|id| Access { object: ObjectId(id), mode });
        let shared = Access { object: ObjectId::shared(0), mode: shared_mode };
        Ok(Plan { accesses: accesses.chain([shared]).collect(), cost_us: 1, max_reply_bytes: 33 })
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let inputs = Vec::from_iter(objects.iter().map(ObjectView::input_digest));
        let digest = Digest::of_value("counters", &(inputs, context.time));
        for (object, access) in objects.iter_mut().zip(self.plan(payload)?.accesses) {
            if access.is_write() {
                object.append(&digest.0);
            }
        }
        Ok(encode(&(digest, self.has_work)).into())
    }
}

pub struct CounterModel {
    pub object_count: u64,
}

pub fn create_model(state: &str) -> Result<Arc<dyn Model>, String> {
    Ok(Arc::new(CounterModel { object_count: state.parse().map_err(|_| "not a number")? }))
}

impl Model for CounterModel {
    fn create_service(&self, settings: &[u8]) -> Result<Arc<dyn Service>, String> {
        Ok(Arc::new(Counters { has_work: settings == WITH_WORK }))
    }

    fn create_state_service(&self, _: &[u8]) -> Result<Arc<dyn Service>, String> {
        self.create_service(b"")
    }

    fn list_object_ids(&self) -> Vec<ObjectId> {
        (0..self.object_count).map(ObjectId).chain([ObjectId::shared(0)]).collect()
    }

    fn generate_object(&self, object: ObjectId) -> Option<Object> {
        let exists = object.0 < self.object_count || object == ObjectId::shared(0);
        exists.then(|| Object::from_bytes(vec![object.0 as u8; OBJECT_BYTES].into()).unwrap())
    }
}
