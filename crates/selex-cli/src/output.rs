//! Standard output of the commands whose results are piped to other programs.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stdout};

use anyhow::Context;

/// Unlike `println!`, it never panics. A reader that has exited, such as `head`, is no error.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match writeln!(stdout(), "{line}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}
