//! The HTTP interfaces of selex.
//!
//! The [`Gateway`] turns JSON into signed requests of any service with an [`Api`]. It holds one client's key
//! and applies the f + 1 rule, so it runs on that client's side. The [`Dashboard`] serves a status
//! page that compares the replicas' reports.

mod access;
mod api;
mod batch;
mod body;
mod changes;
mod credentials;
mod dashboard;
mod datasets;
mod description;
mod documentation;
mod error;
mod gateway;
mod monitoring;
mod pipelining;
mod proofs;
mod report;
mod response;
mod server;
mod socket;
mod stalls;
mod unread_input;

pub use access::Token;
pub use api::Api;
pub use dashboard::Dashboard;
pub use description::{ProofDescription, RecordDescription};
pub use error::StartError;
pub use gateway::{Gateway, GatewayOptions};
pub use report::Report;
pub use server::Server;
