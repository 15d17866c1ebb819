//! All that the author of a replicated service needs: implement [`Service`].

mod run;
mod view;

use std::sync::Arc;

pub use run::{plan_request, run_request};
pub use selex_types::limits;
pub use selex_types::{
    Access, AccessMode, Caller, ClientId, Digest, Object, ObjectId, Plan, Sequence, Timestamp,
};
pub use view::ObjectView;

/// A deterministic state machine over objects.
///
/// Both methods must be pure functions of their arguments and of the settings that the service was
/// created with: no clock, randomness, floating point, I/O or hash-map iteration order.
pub trait Service: Send + Sync + 'static {
    /// Declares the objects that `payload` names and what it costs. It runs on every replica for
    /// every request, so it must be fast. An error rejects the request before it is ordered.
    fn plan(&self, payload: &[u8]) -> Result<Plan, String>;

    /// Executes `payload` on `objects`, one per access of its plan and in the same order, and
    /// returns the reply. An error or a panic is the request's outcome, and discards its writes.
    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String>;
}

/// Creates a service from the settings stored in its cluster's replicated state.
pub type ServiceFactory = fn(settings: &[u8]) -> Result<Arc<dyn Service>, String>;

/// What every replica knows about a request from the order.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    pub sequence: Sequence,
    /// The time of the request's block.
    pub time: Timestamp,
    pub caller: Caller,
}
