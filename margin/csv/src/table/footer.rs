//! Classifies the numbers in the label of a totals row. A number of unknown meaning is compared with
//! the rows, since ignoring it could hide missing rows.

use super::number::{DecimalMark, Number, parse_formatted_number};
use super::title::{is_listed_noun, is_metadata_word, is_month, split_around};
use crate::schema::{PORTFOLIOS, POSITIONS};

const SEPARATORS: [char; 5] = [' ', ':', '=', '(', ')'];
const ROW_WORDS: &str = "row record entry entries";
/// These count something other than the file's rows.
const DIAGNOSTIC_WORDS: &str = "error warning exception rejected skipped failed suspended";
/// These cannot denote a sum of quantities.
const MONEY_WORDS: &str = "value notional cost premium margin collateral profit";

/// What a number of a totals row must equal.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TotalKind {
    Sum,
    RowCount,
    SumOrRowCount,
}

/// A number of a totals row.
#[derive(Clone, Copy)]
pub(super) struct StatedTotal {
    pub value: Number,
    pub kind: TotalKind,
}

/// Returns the numbers in `label` that may be the sum or the row count of the file `file_name`.
pub(super) fn list_label_totals(
    label: &str,
    file_name: &str,
    mark: DecimalMark,
) -> Vec<StatedTotal> {
    let parse_total = |part: &str| {
        let text = part.trim();
        let parse_text = |mark| parse_formatted_number(text.as_bytes(), mark).ok();
        let (value, _) =
            [mark, DecimalMark::Point, DecimalMark::Comma].into_iter().find_map(parse_text)?;
        let (before, after) = split_around(label, text);
        let is_in_name = before.ends_with(char::is_alphabetic);
        if is_in_name || is_in_timestamp(before, text, after) {
            return None;
        }
        Some(StatedTotal { value, kind: classify_number(before, value, after, file_name)? })
    };
    let parts =
        label.split(|character: char| character.is_alphabetic() || ":=()".contains(character));
    parts.filter_map(parse_total).collect()
}

/// Whether `number` is a part of `18:30`, or a day or a year beside the name of a month.
fn is_in_timestamp(before: &str, number: &str, after: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_in_time = before.strip_suffix(':').is_some_and(|text| text.ends_with(is_digit))
        || after.strip_prefix(':').is_some_and(|text| text.starts_with(is_digit));
    let previous = before.trim_end().rsplit(SEPARATORS).next();
    let next = after.trim_start_matches([' ', '-']).split(|it: char| !it.is_alphabetic()).next();
    let has_month = previous.into_iter().chain(next).any(is_month);
    number.len() <= 2 && is_in_time
        || has_month && matches!(number.trim_end_matches('-').parse(), Ok(1..=31 | 2000..=2099))
}

/// Returns `None` if the text `before` and `after` makes `value` an identifier or another measure.
fn classify_number(before: &str, value: Number, after: &str, file_name: &str) -> Option<TotalKind> {
    let mut earlier = before.rsplit(SEPARATORS).filter(|word| !word.is_empty()).peekable();
    let is_count = earlier.next_if(|word| word.eq_ignore_ascii_case("count")).is_some();
    let [previous, qualifier] = [(); 2].map(|()| earlier.next().unwrap_or_default());
    let after = after.trim_start();
    let mut later = after.split(SEPARATORS);
    let [next, predicate] = [(); 2].map(|()| later.next().unwrap_or_default());
    // In `Total: 3000 rows: 2` and `Total of 2 rows: 3000`, the noun may count either number.
    let is_next_label = after[next.len()..].trim_start().starts_with([':', '=']);
    let follows_number = qualifier.ends_with(|character: char| character.is_ascii_digit());
    let follows_total_of =
        previous.eq_ignore_ascii_case("of") && is_listed_noun("total sum", qualifier);

    let is_positions = file_name == POSITIONS.file_name;
    let entity_words = if is_positions {
        "position"
    } else if file_name == PORTFOLIOS.file_name {
        "portfolio account"
    } else {
        "instrument"
    };
    let denotes_rows = |word| is_listed_noun(ROW_WORDS, word) || is_listed_noun(entity_words, word);
    let is_diagnostic = |word| is_listed_noun(DIAGNOSTIC_WORDS, word);
    // A singular noun precedes an identifier, as in `Total account 4711`.
    let follows_rows = denotes_rows(previous) && (is_count || previous.ends_with(['s', 'S']));

    if value.scale == 0 && denotes_rows(next) && !is_next_label {
        let may_be_quantity = is_listed_noun("position", next);
        let kind = if may_be_quantity { TotalKind::SumOrRowCount } else { TotalKind::RowCount };
        (!is_diagnostic(predicate) && !is_diagnostic(previous)).then_some(kind)
    } else if is_positions && is_listed_noun(MONEY_WORDS, previous) {
        None
    } else if value.scale > 0 {
        Some(TotalKind::SumOrRowCount)
    } else if follows_rows
        && is_listed_noun(ROW_WORDS, previous)
        && is_listed_noun("total", qualifier)
    {
        Some(TotalKind::RowCount)
    } else if qualifier.eq_ignore_ascii_case("all")
        || follows_total_of && (next.is_empty() || denotes_rows(next))
        || follows_rows && (follows_number || is_listed_noun("total of data detail", qualifier))
    {
        Some(TotalKind::SumOrRowCount)
    } else {
        let is_other_count = is_count && !is_listed_noun("total", previous)
            || is_metadata_word(previous)
            || is_diagnostic(previous)
            || is_metadata_word(next) && !denotes_rows(next)
            || is_diagnostic(next) && !is_next_label;
        (!is_other_count).then_some(TotalKind::SumOrRowCount)
    }
}
