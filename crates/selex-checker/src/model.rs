//! What the checker needs to know about a service.

use std::sync::Arc;

use selex_service::Service;
use selex_types::{Object, ObjectId};

use crate::RequestTimes;

/// A service with a generated initial state, which is the same on every machine.
pub trait Model: Send + Sync {
    /// Creates the service from its cluster's settings.
    fn create_service(&self, settings: &[u8]) -> Result<Arc<dyn Service>, String>;

    /// Lists the objects of the initial state.
    fn list_object_ids(&self) -> Vec<ObjectId>;

    /// Returns the initial contents of `object`, or `None` if the initial state lacks it.
    fn generate_object(&self, object: ObjectId) -> Option<Object>;

    /// Returns the name and the bytes of each dataset that is active during all recorded requests.
    fn generate_datasets(&self) -> Vec<(&'static str, Vec<u8>)> {
        Vec::new()
    }

    /// Creates a service that writes the same objects with less work, and whose replies may be
    /// wrong. The checker runs it where requests depend on each other, and so cannot run in parallel.
    fn create_state_service(&self, settings: &[u8]) -> Result<Arc<dyn Service>, String> {
        self.create_service(settings)
    }

    /// Estimates the size of `object`. The checker bounds its memory by this.
    fn estimate_object_bytes(&self, _object: ObjectId) -> u64 {
        64 << 10
    }

    /// Returns how the checker learns the block time of a request.
    fn get_time_source(&self) -> TimeSource {
        TimeSource::ClusterHistory
    }

    /// Describes a payload in the message of a violation.
    fn describe_payload(&self, payload: &[u8]) -> String {
        hex::encode(payload)
    }

    /// Describes a reply in the message of a violation.
    fn describe_reply(&self, reply: &[u8]) -> String {
        hex::encode(reply)
    }
}

/// Where a request's [`RequestTimes`] come from.
#[derive(Clone, Copy, Debug)]
pub enum TimeSource {
    /// The load generator reads the cluster's history after the run. This suits every service.
    ClusterHistory,
    /// The function extracts them from a reply. It returns `None` if they have no influence.
    Reply(fn(&[u8]) -> Option<RequestTimes>),
}
