//! A service for tests that give a worker its tasks directly.

use selex_service::{Context, ObjectView, Plan, Service};

/// Resizes a request's first object to `object_bytes`, and adds one to its first byte.
pub struct IncrementService {
    pub object_bytes: usize,
}

impl Service for IncrementService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        Err("tasks come with their plans".into())
    }

    fn execute(
        &self,
        _: &Context,
        _: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let mut value = [0];
        objects[0].resize(self.object_bytes);
        objects[0].read_at(0, &mut value);
        objects[0].write_at(0, &[value[0] + 1]);
        Ok(Vec::new())
    }
}
