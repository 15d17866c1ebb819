//! Text cells that no spreadsheet evaluates, and from which an import restores the text exactly.

use std::borrow::Cow;

/// A spreadsheet shows a cell that starts with this character as text, never as a formula, number
/// or date. An import removes it, and takes the rest as written.
pub(crate) const TEXT_PREFIX: char = '\'';
/// Starts a cell that has [`TEXT_PREFIX`] after each of [`DELIMITERS`] too. No export of any release
/// has another cell that starts with it, because a text that starts with `escaped:` is escaped too.
const ESCAPED_PREFIX: &str = "'escaped:";
/// A spreadsheet that is not set to split at commas splits at these, also within our quotes.
const DELIMITERS: [char; 5] = [';', '|', '\t', '\r', '\n'];

/// Returns the cell for `text` if a part after a delimiter could be a formula, or if [`TEXT_PREFIX`]
/// alone would make it look escaped.
pub(crate) fn escape_inner_formulas(text: &str) -> Option<String> {
    let may_be_formula =
        |part: &str| part.trim_start().starts_with(|first: char| !first.is_alphanumeric());
    let looks_escaped = text.starts_with(remove_prefix(ESCAPED_PREFIX));
    (looks_escaped || text.split(DELIMITERS).skip(1).any(may_be_formula)).then(|| {
        let parts: Vec<_> = text.split_inclusive(DELIMITERS).collect();
        format!("{ESCAPED_PREFIX}{}", parts.join(&TEXT_PREFIX.to_string()))
    })
}

/// Whether a spreadsheet may convert `text`, as it does `true`, `MAR27`, `1-Jan` and `4:00 PM`.
#[inline]
pub(crate) fn may_be_boolean_or_date(text: &str) -> bool {
    #[rustfmt::skip]
    const WORDS: [&str; 16] = [
        "true", "false", "am", "pm", "january", "february", "march", "april", "may", "june", "july",
        "august", "september", "october", "november", "december",
    ];
    let is_converted = |word: &str| {
        let is_prefix = |full: &&str| {
            word.len() >= full.len().min(3)
                && full.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word))
        };
        word.is_empty() || WORDS.iter().any(is_prefix)
    };
    text.split(|character: char| !character.is_alphabetic()).all(is_converted)
}

/// Returns the text that `cell` stands for.
#[inline]
pub(crate) fn unescape_text(cell: &str) -> Cow<'_, str> {
    match cell.strip_prefix(ESCAPED_PREFIX) {
        Some(escaped) => {
            let mut parts = escaped.split_inclusive(DELIMITERS);
            parts.next().into_iter().chain(parts.map(remove_prefix)).collect()
        }
        None => remove_prefix(cell).into(),
    }
}

fn remove_prefix(text: &str) -> &str {
    text.strip_prefix(TEXT_PREFIX).unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_of_an_escaped_cell_is_text() {
        for text in ["a;=1+1;b", "a; @b", "a;\"=1", "a;'b", "'a;;-1", "escaped:\t+1\n=2|3"] {
            let cell = escape_inner_formulas(text).unwrap();
            assert!(cell.split(DELIMITERS).all(|part| part.starts_with(TEXT_PREFIX)), "{cell}");
            assert_eq!(unescape_text(&cell), text);
        }
    }

    #[test]
    fn other_cells_keep_their_meaning() {
        assert_eq!(escape_inner_formulas("a; b;"), None);
        assert_eq!(unescape_text("'1;'2"), "1;'2");
        assert_eq!(unescape_text("escaped:a;'b"), "escaped:a;'b");
    }
}
