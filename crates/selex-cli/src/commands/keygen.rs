//! `selex keygen`: creates a key on the machine that will use it.

use std::path::{Path, PathBuf};

use anyhow::bail;
use selex_config::{ClientKey, load_secret_key, save_secret_key};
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
    check_key_file_absent(&path)?;
    let key = SecretKey::generate();
    let public_key = key.public_key();
    match client {
        Some(client) => ClientKey { client, key }.save(&path)?,
        None => save_secret_key(&path, &key)?,
    }
    crate::output::print_line(public_key)
}

/// The error has the public key of an existing file, which an interrupted command may not have used.
pub(super) fn check_key_file_absent(path: &Path) -> anyhow::Result<()> {
    if !path.exists() {
        return Ok(());
    }
    let message = format!("{} exists; a key is never overwritten", path.display());
    let Ok(key) = load_secret_key(path) else { bail!(message) };
    let owner = ClientKey::load(path).map(|key| format!(" for client {}", key.client));
    bail!(
        "{message}. If an interrupted command created it{}, continue with --public-key {}",
        owner.unwrap_or_default(),
        key.public_key()
    )
}
