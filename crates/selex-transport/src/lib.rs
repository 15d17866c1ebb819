//! Authenticated, framed connections between selex processes.
//!
//! Every connection is TLS 1.3 with raw Ed25519 public keys. The dialer pins the listener's key, and
//! the listener reports the dialer's key, if it has one, for the caller to authorize.
//!
//! | Type | Delivery | For |
//! |---|---|---|
//! | [`Connection`] | reliable and ordered, until it fails | workers |
//! | [`ConnectionSet`] | the same, for many connections in one task | accepted clients |
//! | [`Link`] | lossy, reconnects by itself | dialing replicas and other workers |
//! | [`LinkSet`] | the same, to all replicas from one task | clients |
//! | [`Mesh`] | one lossy link per member | coordinators |
//!
//! Sending never blocks. Receiving runs in the caller's task, so a slow caller applies
//! backpressure through TCP. Both ends send heartbeats, and close a connection that is silent.

mod connection;
mod connection_limit;
mod connection_set;
mod conversion;
mod dialer;
mod dialing;
mod endpoint;
mod error;
mod frame;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod link;
mod link_set;
mod listener;
mod liveness;
mod mesh;
mod polled_connection;
mod queue;
mod receiver;
mod runtime;
mod socket;
mod tls;
mod writer;

pub use connection::{Connection, Limits};
pub use connection_set::{ConnectionKey, ConnectionSet};
pub use conversion::{Conversion, FrameOrigin, WireProtocol};
pub use endpoint::{Endpoint, Purpose};
pub use error::{SendError, TransportError};
pub use link::{Link, LinkEvent};
pub use link_set::LinkSet;
pub use listener::{Listener, ListenerCapacity, accept_socket, bind_socket};
pub use mesh::{Mesh, MeshReceiver};
pub use queue::{FrameSender, Priority};
pub use receiver::FrameReceiver;
pub use runtime::build_runtime;
