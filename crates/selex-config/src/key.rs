//! Private key files. They are written with mode 0600, and may also be readable by their group, as a
//! mounted secret is.

use std::fs::Metadata;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use selex_filesystem::PRIVATE_MODE;
use selex_types::{ClientId, SecretKey};
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::file::{ConfigFile, Durability};

/// A larger file is not read to find out whether it has a key.
const MAX_FILE_BYTES: u64 = 64 << 10;

/// What a client signs its requests with.
#[derive(Clone, Debug)]
pub struct ClientKey {
    pub client: ClientId,
    pub key: SecretKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    client: Option<ClientId>,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

impl ConfigFile for KeyFile {
    const MODE: u32 = PRIVATE_MODE;
    const REDACTED_ERROR: Option<&str> = Some(
        "expected a `seed` of 64 hexadecimal digits in quotes, and optionally a `client` number",
    );
}

impl KeyFile {
    fn read_private(path: &Path) -> Result<Self, ConfigError> {
        check_private_mode(path)?;
        Self::read_file(path)
    }
}

pub(crate) fn check_private_mode(path: &Path) -> Result<(), ConfigError> {
    let metadata = path.metadata().map_err(ConfigError::from_io("read", path))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o037 != 0 {
        let cause = format!("its mode {mode:o} lets other users access it; chmod it 600 or 440");
        return Err(ConfigError::invalid(path, cause));
    }
    Ok(())
}

impl ClientKey {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let KeyFile { client, seed } = KeyFile::read_private(path)?;
        let client = client.ok_or_else(|| ConfigError::invalid(path, "`client` is missing"))?;
        Ok(Self { client, key: SecretKey::from_seed(seed) })
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.write_file(path, Durability::Synced)
    }

    pub(crate) fn write_file(
        &self,
        path: &Path,
        durability: Durability,
    ) -> Result<(), ConfigError> {
        KeyFile { client: Some(self.client), seed: self.key.to_seed() }.write_file(path, durability)
    }
}

/// Fails if a command's output at `path` would replace a private key.
pub fn check_output_path(path: &Path) -> Result<(), ConfigError> {
    let is_small_file = |metadata: Metadata| metadata.is_file() && metadata.len() <= MAX_FILE_BYTES;
    match path.metadata().is_ok_and(is_small_file) && KeyFile::read_file(path).is_ok() {
        true => Err(ConfigError::invalid(path, "it is a key file; name another output")),
        false => Ok(()),
    }
}

/// Reads the key of a replica or worker.
pub fn load_secret_key(path: &Path) -> Result<SecretKey, ConfigError> {
    KeyFile::read_private(path).map(|file| SecretKey::from_seed(file.seed))
}

pub fn save_secret_key(path: &Path, key: &SecretKey) -> Result<(), ConfigError> {
    KeyFile { client: None, seed: key.to_seed() }.write_file(path, Durability::Synced)
}
