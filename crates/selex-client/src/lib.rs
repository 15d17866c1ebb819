//! The async client of a selex cluster.
//!
//! A [`Client`] keeps one connection to each replica, and carries the requests of any number of
//! [`Identity`] values. It sends a request through one replica to all, and accepts an answer once f + 1
//! distinct replicas have sent it. It retries until the timeout. A request takes effect at most
//! once however often it is sent, and is never ordered after the timeout.
//!
//! ```no_run
//! # use selex_client::{CallError, Client, Identity};
//! # use selex_types::{ClientId, ClusterId, Membership, SecretKey};
//! # async fn example(cluster: ClusterId, membership: Membership, key: SecretKey)
//! # -> Result<(), CallError> {
//! let client = Client::new(cluster, membership);
//! let identity = Identity::new(cluster, ClientId(7), key);
//! let accepted = client.call(&identity, "payload".into()).await?;
//! println!("sequence {}: {:?}", accepted.sequence, accepted.reply);
//! # Ok(())
//! # }
//! ```

#![warn(missing_docs)]

mod client;
mod clock;
mod dataset_upload;
mod datasets;
mod delays;
mod directory;
mod driver;
mod error;
mod feed;
mod identity;
mod key_probe;
mod notices;
mod pending;
mod proofs;
mod queries;
mod random;
mod refresh;
mod status;
mod stops;
mod tracker;
mod waiter;

pub use client::{Accepted, Client, ClientOptions};
pub use dataset_upload::{DatasetUpload, UploadReport, run_upload_step};
pub use datasets::{ActiveDataset, DatasetCallError, DatasetState, UploadStep};
pub use error::{CallError, QueryError, Rejection, Uncertainty};
pub use feed::{ChangeFeed, WatchError};
pub use identity::{CallGuard, Identity, PreparedRequest};
pub use key_probe::KeyProbe;
pub use notices::{Notice, NoticeEvents, UNNAMED_ARCHIVER};
pub use proofs::{NoQuorum, ProofFetchError};
pub use selex_transport::build_runtime;
pub use status::{ClusterStatus, Health, PartialOutage, ReplicaReport, ReplicaState};
pub use stops::{Stop, StopRefusal};
pub use tracker::{Statistics, Tracker};
pub use waiter::{CallContext, CallResult, ResultSender, Waiter};
