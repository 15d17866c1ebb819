//! Finds data above the header that has another delimiter, column order or column count than the
//! header, as in two concatenated files.

use csv::ByteRecord;
use jiff::civil::Date;

use super::chunk::{create_reader, read_record};
use super::header::{DELIMITERS, Header, find_fields};
use super::number::{DecimalMark, is_number, parse_formatted_number};
use super::title::{is_listed_noun, is_metadata_word};
use crate::schema::{Column, Schema};

/// The last words of keys in titles such as `Branch,100`, in addition to the metadata words.
const KEY_WORDS: &str = "\
    acct book branch center confidence created customer cycle desk entity exported \
    generated horizon job level office printed reference seite seq statement timestamp user";

/// Returns the first row of `preamble` that is another header or data. A title may have a number
/// too, so data must have its values in the columns of `header`, or follow another row of a table.
pub(super) fn find_table_row<const COLUMN_COUNT: usize>(
    schema: &Schema<COLUMN_COUNT>,
    header: &Header<COLUMN_COUNT>,
    preamble: &[u8],
) -> Option<String> {
    let required = &schema.columns[..schema.required_count];
    DELIMITERS.into_iter().find_map(|delimiter| {
        let (mut reader, mut row) = (create_reader(preamble, delimiter), ByteRecord::new());
        let mut follows_table_row = false;
        while read_record(&mut reader, &mut row) {
            let fields: Vec<_> = row.iter().map(String::from_utf8_lossy).collect();
            let values: Vec<&str> =
                fields.iter().map(|field| &field[..]).filter(|it| !it.trim().is_empty()).collect();
            let is_named = |column: &Column| !find_fields(&row, column).is_empty();
            let has_enough_values = values.len() >= required.len().max(2);
            let may_be_data = has_enough_values && has_data_number(&values);
            let is_prose = values.iter().any(|value| value.starts_with(' '));
            let is_aligned = !is_prose && header.has_required_values(schema, &row);
            if required.iter().all(is_named) || may_be_data && (is_aligned || follows_table_row) {
                return Some(fields.join(&char::from(delimiter).to_string()));
            }
            follows_table_row = may_be_data || has_enough_values && required.iter().any(is_named);
        }
        None
    })
}

/// Whether `values` has a number that is no date, no year after `January 8,`, and has no label such
/// as `Page` or `Desk:`.
fn has_data_number(values: &[&str]) -> bool {
    if values.first().is_some_and(|first| is_listed_noun("hdr header", first))
        && values.get(1).is_some_and(|second| is_date(second))
    {
        return false;
    }
    let previous_values = std::iter::once(&"").chain(values);
    values.iter().zip(previous_values).enumerate().any(|(index, (value, previous))| {
        let has_label =
            previous.trim_end().ends_with(':') || is_metadata_word(get_last_word(previous));
        // A fraction suggests a price, as in `FrontMonth,60.25`.
        let has_key = index == 1
            && is_title_key(previous)
            && (value.ends_with('%') || !value.contains(['.', ',']));
        is_number(value.as_bytes())
            && !has_label
            && !has_key
            && !is_date(value)
            && !ends_with_labeled_number(&values[..=index])
    })
}

fn is_date(value: &str) -> bool {
    value.len() == 5 && value.starts_with(" 20")
        || value.len() == 8 && value.starts_with("20") && Date::strptime("%Y%m%d", value).is_ok()
}

/// Whether the last word of `key`, which may be in camel case, describes a report.
fn is_title_key(key: &str) -> bool {
    let word = get_last_word(key);
    let is_boundary = |pair: &[u8]| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase();
    let start = word.as_bytes().windows(2).rposition(is_boundary).map_or(0, |index| index + 1);
    is_metadata_word(&word[start..]) || is_listed_noun(KEY_WORDS, &word[start..])
}

/// Whether `values` ends with a labeled number that was split at its thousands separators, as
/// `Records: 1,204` is.
fn ends_with_labeled_number(values: &[&str]) -> bool {
    const MAX_GROUP_COUNT: usize = 6;
    let text = values[values.len().saturating_sub(MAX_GROUP_COUNT)..].join(",");
    text.rsplit_once(": ").is_some_and(|(_, number)| {
        parse_formatted_number(number.trim().as_bytes(), DecimalMark::Point).is_ok()
    })
}

fn get_last_word(label: &str) -> &str {
    label.trim_end_matches([' ', '.', '#']).rsplit([' ', '_']).next().unwrap_or_default()
}
