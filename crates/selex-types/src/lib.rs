//! The vocabulary that all selex crates share: identifiers, objects, requests, checkpoints and
//! wire messages. Everything here is plain data with one canonical (Borsh) encoding.

mod batch_verification;
mod block;
mod certificate;
mod client_message;
mod client_record;
mod codec;
mod control;
mod crypto;
mod identifier;
pub mod limits;
mod membership;
mod object;
mod object_table;
mod outcome;
mod peer_message;
mod placement;
mod prefetch;
mod replica_set;
mod request;
mod snapshot;
mod sorted_map;
mod status;
mod worker_message;

pub use batch_verification::*;
pub use block::*;
pub use certificate::*;
pub use client_message::*;
pub use client_record::*;
pub use codec::*;
pub use control::*;
pub use crypto::*;
pub use identifier::*;
pub use membership::*;
pub use object::*;
pub use object_table::*;
pub use outcome::*;
pub use peer_message::*;
pub use placement::*;
pub use prefetch::*;
pub use replica_set::*;
pub use request::*;
pub use snapshot::*;
pub use sorted_map::*;
pub use status::*;
pub use worker_message::*;
