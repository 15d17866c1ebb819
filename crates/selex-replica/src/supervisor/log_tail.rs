//! Reads why a process has ended from its log.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

/// Covers several backtraces.
const MAX_READ_BYTES: u64 = 256 << 10;
const MAX_LINE_COUNT: usize = 8;

/// Returns the last whole lines of a log, without the indented frames of backtraces.
pub(super) fn read_log_tail(path: &Path) -> std::io::Result<Vec<String>> {
    let mut file = File::open(path)?;
    let offset = file.metadata()?.len().saturating_sub(MAX_READ_BYTES);
    file.seek(SeekFrom::Start(offset))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let mut lines: Vec<_> = (text.lines().skip(usize::from(offset > 0)))
        .filter(|line| !line.is_empty() && !line.starts_with(' '))
        .map(String::from)
        .collect();
    Ok(lines.split_off(lines.len().saturating_sub(MAX_LINE_COUNT)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backtrace_does_not_displace_the_panic_message() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let frames = "  12: record_header\n             at suspicion.rs:106:13\n".repeat(1000);
        let log = format!("panicked at time.rs:1181:\noverflow\n{frames}\nerror: task panicked\n");
        std::fs::write(file.path(), log).unwrap();
        let expected = ["panicked at time.rs:1181:", "overflow", "error: task panicked"];
        assert_eq!(read_log_tail(file.path()).unwrap(), expected);
    }
}
