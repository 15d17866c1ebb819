//! Finds the whitespace around the values of `Idempotency-Key` in a connection's input.
//!
//! hyper removes it, but releases 0.2 and 0.3 stored a key from another interface under the digest of
//! its padded text. Only that text finds the key after an upgrade.

use std::collections::VecDeque;

const FIELD_PREFIX: &[u8] = b"idempotency-key:";
/// Exceeds the line of a key with 255 characters.
const MAX_LINE_BYTES: usize = 1100;
/// The limit for pipelined requests that hyper has read, but not started.
const MAX_VALUE_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct PaddedKeys {
    /// The start of the current line.
    line: Vec<u8>,
    /// Oldest first.
    values: VecDeque<Vec<u8>>,
}

impl PaddedKeys {
    pub fn scan_input(&mut self, input: &[u8]) {
        for part in input.split_inclusive(|&byte| byte == b'\n') {
            self.line.extend(part.iter().take(MAX_LINE_BYTES - self.line.len()));
            if part.ends_with(b"\n") {
                self.values.extend(find_padded_value(&self.line).map(Vec::from));
                self.values.drain(..self.values.len().saturating_sub(MAX_VALUE_COUNT));
                self.line.clear();
            }
        }
    }

    /// Removes and returns the oldest value that is `trimmed` with padding.
    pub fn take_value(&mut self, trimmed: &[u8]) -> Option<Vec<u8>> {
        self.values.remove(self.values.iter().position(|value| value.trim_ascii() == trimmed)?)
    }
}

fn find_padded_value(line: &[u8]) -> Option<&[u8]> {
    let (prefix, value) = line.strip_suffix(b"\r\n")?.split_at_checked(FIELD_PREFIX.len())?;
    let value = value.strip_prefix(b" ").unwrap_or(value);
    (prefix.eq_ignore_ascii_case(FIELD_PREFIX) && value != value.trim_ascii()).then_some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_is_found_wherever_the_input_is_split() {
        let input = b"POST / HTTP/1.1\r\nIdempotency-Key: a  \r\nX-Idempotency-Key: b \r\n\r\n";
        for chunk_bytes in 1..=input.len() {
            let mut keys = PaddedKeys::default();
            input.chunks(chunk_bytes).for_each(|chunk| keys.scan_input(chunk));
            let values = [b"b", b"a", b"a"].map(|trimmed| keys.take_value(trimmed));
            assert_eq!(values, [None, Some(b"a  ".to_vec()), None]);
        }
    }
}
