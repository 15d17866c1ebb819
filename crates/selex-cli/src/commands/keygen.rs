//! `selex keygen`: creates a key on the machine that will use it.

use std::path::PathBuf;

use anyhow::ensure;
use selex_config::{ClientKey, save_secret_key};
use selex_types::{ClientId, SecretKey};

#[derive(clap::Args)]
pub struct Arguments {
    /// The key file to create
    path: PathBuf,
    /// Create the key of this client instead of a replica's or worker's
    #[arg(long, value_name = "ID")]
    client: Option<ClientId>,
}

pub fn run_command(Arguments { path, client }: Arguments) -> anyhow::Result<()> {
    ensure!(!path.exists(), "{} exists; a key is never overwritten", path.display());
    let key = SecretKey::generate();
    let public_key = key.public_key();
    match client {
        Some(client) => ClientKey { client, key }.save(&path)?,
        None => save_secret_key(&path, &key)?,
    }
    crate::output::print_line(public_key)
}
