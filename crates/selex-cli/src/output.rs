//! Standard output and standard error, which may be closed or full.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stdout};
use std::path::Path;
use std::sync::OnceLock;

use anyhow::Context;
use selex_filesystem::{WriteOptions, is_standard_output, write_file};

static REPORT_ERROR: OnceLock<String> = OnceLock::new();

/// Replaces the standard macro, which panics if the write fails. It prints a message that the
/// command can do without. A result needs [`print_line`] or [`print_message`].
#[macro_export]
macro_rules! println {
    ($($arguments:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stdout(), $($arguments)*);
    }};
}

/// Replaces the standard macro, which panics if the write fails.
#[macro_export]
macro_rules! eprintln {
    ($($arguments:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($arguments)*);
    }};
}

/// Prints a command's result, or fails. A reader that has exited, such as `head`, is no error.
/// It applies [`escape_invisible_characters`].
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match writeln!(stdout(), "{}", escape_invisible_characters(line.to_string())) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Like [`print_line`], for the report of work that a failed write must not interrupt or undo. The
/// program then fails at its end.
pub fn print_message(line: impl Display) {
    if let Err(error) = print_line(line) {
        REPORT_ERROR.get_or_init(|| format!("{error:#}"));
    }
}

/// Writes the file that a user has named. Returns whether standard output is still free for a report.
pub fn write_output(path: &Path, bytes: &[u8]) -> anyhow::Result<bool> {
    selex_config::check_output_path(path)?;
    write_file(path, bytes, WriteOptions::OUTPUT)
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(!is_standard_output(path))
}

/// Fails if [`print_message`] has lost a line.
pub(crate) fn check_report() -> anyhow::Result<()> {
    REPORT_ERROR.get().map_or(Ok(()), |cause| {
        Err(anyhow::anyhow!("the command has done its work, but its report is incomplete: {cause}"))
    })
}

/// Replaces the characters that hide or reorder text in a terminal by escapes such as `\u202e`.
/// These are JSON's escapes, so JSON text keeps its value.
pub fn escape_invisible_characters(text: String) -> String {
    if !text.contains(is_invisible) {
        return text;
    }
    let mut escaped = String::new();
    for character in text.chars() {
        if is_invisible(character) {
            let mut buffer = [0; 2];
            let units = character.encode_utf16(&mut buffer);
            escaped.extend(units.iter().map(|unit| format!("\\u{unit:04x}")));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Line breaks and tabs are the output's own layout.
fn is_invisible(character: char) -> bool {
    selex_types::is_invisible_character(character) && !matches!(character, '\n' | '\t')
}

/// Prints `rows` in aligned columns, and then an empty line.
pub fn print_table(
    column_names: &[&str],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> anyhow::Result<()> {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(column_names).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    print_line(table.trim_fmt() + "\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_json_has_the_same_value() {
        let text = "Zürich\u{202e}1\u{9b}\u{e0041}";
        let escaped = escape_invisible_characters(serde_json::to_string(text).unwrap());
        assert_eq!(escaped, "\"Zürich\\u202e1\\u009b\\udb40\\udc41\"");
        assert_eq!(serde_json::from_str::<String>(&escaped).unwrap(), text);
    }
}
