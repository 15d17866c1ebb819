//! The file with a gateway's bearer token. It is as private as the key that the token gives access to.

use std::io::ErrorKind;
use std::path::Path;

use selex_filesystem::{FileKind, WriteOptions};
use selex_types::SecretKey;

use crate::ConfigError;
use crate::file::{read_text, write_text};
use crate::key::check_private_mode;

const MIN_TOKEN_LENGTH: usize = 32;

/// Returns the token in `path`. If the file does not exist, it is created with a random token.
pub fn provide_token(path: &Path) -> Result<String, ConfigError> {
    if !path.try_exists().map_err(ConfigError::from_io("read", path))? {
        let text = hex::encode(SecretKey::generate().to_seed()) + "\n";
        // Gateways that start at the same time must all use the token of the first.
        if let Err(error) = write_text(path, &text, WriteOptions::private(FileKind::New))
            && error.kind() != ErrorKind::AlreadyExists
        {
            return Err(ConfigError::from_io("create", path)(error));
        }
    }
    check_private_mode(path)?;
    let text = read_text(path)?;
    let token = text.trim();
    if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let cause =
            format!("expected a token of at least {MIN_TOKEN_LENGTH} visible ASCII characters");
        return Err(ConfigError::invalid(path, cause));
    }
    Ok(token.into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn concurrent_starts_get_one_token_per_file() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["a", "b"].map(|name| directory.path().join(name));
        let tokens: BTreeSet<_> = std::thread::scope(|scope| {
            let paths = paths.iter().cycle().take(16);
            let threads = Vec::from_iter(paths.map(|path| scope.spawn(|| provide_token(path))));
            threads.into_iter().map(|thread| thread.join().unwrap().unwrap()).collect()
        });
        assert_eq!(tokens.len(), paths.len());
    }
}
