//! Records histories of a single correct or faulty server, and checks them.

mod deadlines;
mod files;
mod keys;
mod server;
mod service;
mod violations;
