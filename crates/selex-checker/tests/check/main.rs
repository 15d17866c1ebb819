//! Records histories of a single correct or faulty server, and checks them.

mod files;
mod server;
mod violations;
