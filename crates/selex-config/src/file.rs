//! Reads and atomically writes versioned TOML files.

use std::path::{Path, PathBuf};
use std::{fs, io};

use selex_filesystem::{FileKind, WriteOptions};
use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, Deserializer};

/// The `version` of every file in a cluster directory.
pub const FORMAT_VERSION: i64 = 1;
/// The widest mode of a file that has no secret.
const PUBLIC_MODE: u32 = 0o644;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is invalid: {cause}", path.display())]
    Invalid { path: PathBuf, cause: String },
    #[error(
        "{} has no cluster.toml; check --cluster, or create a cluster with `selex init`",
        .0.display()
    )]
    NotACluster(PathBuf),
    #[error(
        "the cluster has no replica {replica}; its {replica_count} replicas are numbered from 0"
    )]
    UnknownReplica { replica: selex_types::ReplicaId, replica_count: usize },
    #[error("a flag or environment variable is invalid: {0}")]
    InvalidOverride(String),
}

impl ConfigError {
    pub(crate) fn from_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { operation, path: path.into(), cause }
    }

    pub(crate) fn invalid(path: &Path, cause: impl ToString) -> Self {
        Self::Invalid { path: path.into(), cause: cause.to_string().trim_end().into() }
    }
}

/// Reads a TOML file that has no `version` key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|error| describe_parse_error(path, &text, &error))
}

pub(crate) fn read_text(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(ConfigError::from_io("read", path))
}

/// The error's own display quotes the line, which may hold a key or a token.
fn describe_parse_error(path: &Path, text: &str, error: &toml::de::Error) -> ConfigError {
    let offset = error.span().map_or(0, |span| span.start);
    let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    ConfigError::invalid(path, format!("line {line_number}: {}", error.message()))
}

/// The contents of one kind of file.
pub(crate) trait ConfigFile: Serialize + DeserializeOwned {
    const MODE: u32 = PUBLIC_MODE;
    /// Replaces the message about a wrong key or value, which may quote a secret.
    const REDACTED_ERROR: Option<&str> = None;

    /// Checks what the types do not. The error names the key and its value.
    fn validate(&self) -> Result<(), String> {
        Ok(())
    }

    fn read_file(path: &Path) -> Result<Self, ConfigError> {
        // A `toml::Table` cannot hold a u64 above i64::MAX, which `write_file` may have written.
        let text = read_text(path)?;
        let mut table =
            DeTable::parse(&text).map_err(|error| describe_parse_error(path, &text, &error))?;
        let version = table.get_mut().remove("version").and_then(|version| {
            let integer = version.get_ref().as_integer()?;
            i64::from_str_radix(integer.as_str(), integer.radix()).ok()
        });
        if version != Some(FORMAT_VERSION) {
            let version = version.map_or("missing".into(), |version| version.to_string());
            let cause = format!("version is {version}; this release reads {FORMAT_VERSION}");
            return Err(ConfigError::invalid(path, cause));
        }
        let contents = Self::deserialize(Deserializer::from(table));
        let contents = contents.map_err(|error| match Self::REDACTED_ERROR {
            Some(cause) => ConfigError::invalid(path, cause),
            None => ConfigError::invalid(path, error),
        })?;
        contents.validate().map_err(|cause| ConfigError::invalid(path, cause))?;
        Ok(contents)
    }

    /// Replaces the file atomically, creating its directory if needed.
    fn write_file(&self, path: &Path, durability: Durability) -> Result<(), ConfigError> {
        self.validate().map_err(|cause| ConfigError::invalid(path, cause))?;
        let body = toml::to_string(self).map_err(|error| ConfigError::invalid(path, error))?;
        let text = format!("version = {FORMAT_VERSION}\n{body}");
        let is_synced = durability == Durability::Synced;
        write_text(path, &text, WriteOptions { kind: FileKind::State, mode: Self::MODE, is_synced })
            .map_err(ConfigError::from_io("write", path))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Durability {
    Synced,
    /// The caller syncs the file system after it has written many files.
    Deferred,
}

/// Writes `text` to `path`, whose directory it creates if needed.
pub(crate) fn write_text(path: &Path, text: &str, options: WriteOptions) -> io::Result<()> {
    selex_filesystem::create_directories(&path.with_file_name("."))?;
    selex_filesystem::write_file(path, text.as_bytes(), options)
}

pub(crate) fn check_range<T: PartialOrd + std::fmt::Display>(
    key: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<(), String> {
    if value < minimum || value > maximum {
        return Err(format!("{key} is {value}; expected {minimum} to {maximum}"));
    }
    Ok(())
}
