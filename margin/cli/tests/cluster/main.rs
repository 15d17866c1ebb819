//! End-to-end tests of the commands that create, run and administer a cluster.

mod administration;
mod backup;
mod backup_updates;
mod bad_input;
mod clocks;
#[path = "../common/mod.rs"]
mod common;
mod containers;
mod data_directories;
mod deployment;
mod disaster;
mod drains;
mod faulty_peer;
mod gateway;
mod host;
mod host_names;
mod idempotency;
mod import_export;
mod keys;
mod lifecycle;
mod lost_requests;
mod owners;
mod portfolios;
mod proofs;
mod recovery;
mod repetition;
mod restore;
mod risk_arrays;
mod rollback;
mod scrub;
mod status;
mod sweep;
mod thread_limit;
mod upgrade;
mod watch;
mod workers;
