//! Finds a file's header, and decides what each of its columns means.
//!
//! The header is the first row that has all required columns, which also determines the delimiter.
//! Columns may be in any order. Their names ignore case, punctuation and an `id` suffix, and may end
//! with a unit.

use csv::ByteRecord;

use super::cell::MAX_QUOTED_ROW_BYTES;
use super::chunk::{Chunk, create_reader, read_record};
use super::shape::has_several_rows;
use super::title::Title;
use super::unit::Unit;
use crate::schema::{Column, ISIN, Schema};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_TITLE_ROW_COUNT: usize = 50;
const MAX_NAME_BYTES: usize = 64;
const MAX_COLUMN_COUNT: usize = 3_000;

/// A column only describes its row if its name ends with one of these words or of
/// [`IDENTIFYING_WORDS`], and the rest of it changes no meaning either.
#[rustfmt::skip]
const DESCRIPTIVE_WORDS: [&str; 15] = [
    "note", "notes", "comment", "comments", "remark", "remarks", "memo", "reference", "source",
    "trader", "desk", "email", "time", "timestamp", "row",
];
/// Descriptive words whose value is constant for their subject. The first two are terms of an instrument.
const IDENTIFYING_WORDS: [&str; 8] =
    ["isin", "exchange", "name", "description", "venue", "lei", "country", "region"];
/// These and the next two lists may precede a descriptive word, as in `firm_name`. Another, as in
/// `side_name`, may name something that the import would have to read.
#[rustfmt::skip]
const QUALIFIERS: [&str; 39] = [
    "portfolio", "account", "owner", "firm", "member", "client", "customer", "company", "broker",
    "counterparty", "risk", "class", "scenario", "trade", "order", "execution", "booking", "entry",
    "clearing", "created", "updated", "update", "last", "contact", "internal", "external", "data",
    "user", "book", "transact", "transaction", "fill", "creation", "modified", "fund", "strategy",
    "manager", "operator", "branch",
];
/// Their subject is the instrument or a part of it. The first five name the instrument itself.
const INSTRUMENT_QUALIFIERS: [&str; 9] = [
    "instrument",
    "symbol",
    "contract",
    "ticker",
    "security",
    "product",
    "issuer",
    "market",
    "underlying",
];
/// They do not change the subject.
const NEUTRAL_QUALIFIERS: [&str; 6] = ["full", "short", "long", "legal", "entity", "display"];
/// A file with several values in such a column has several books.
#[rustfmt::skip]
const BOOK_DATE_NAMES: [&str; 11] = [
    "date", "as_of", "as_of_date", "business_date", "report_date", "valuation_date", "as_of_time",
    "as_of_timestamp", "report_time", "valuation_time", "snapshot_time",
];

/// Where a file has one column of its schema.
#[derive(Clone, Copy)]
pub(super) struct Field {
    pub index: usize,
    /// The unit in the column's name.
    pub unit: Option<Unit>,
}

pub(super) struct Header<const COLUMN_COUNT: usize> {
    pub delimiter: u8,
    pub names: ByteRecord,
    pub fields: [Option<Field>; COLUMN_COUNT],
    /// The columns of the schema's series, from number 1.
    pub series: Vec<Field>,
    /// The indexes of the columns that must be empty, since they may change a row's meaning.
    pub unknown_indexes: Vec<usize>,
    pub book_date_indexes: Vec<usize>,
    /// The index and the term of each descriptive column that identifies the instrument.
    pub terms: Vec<(usize, String)>,
    pub titles: Vec<Title>,
    pub row: u64,
    /// The offset of the first byte after the header.
    pub end: usize,
}

impl<const COLUMN_COUNT: usize> Header<COLUMN_COUNT> {
    /// Finds the header in the first bytes of a file. An error is the cause.
    pub fn find(schema: &Schema<COLUMN_COUNT>, chunk: &Chunk) -> Result<Self, String> {
        let bytes = &chunk.bytes;
        let required = &schema.columns[..schema.required_count];
        let mut fewest_missing: Vec<_> = required.iter().collect();
        for delimiter in DELIMITERS {
            let (mut reader, mut row) = (create_reader(bytes, delimiter), ByteRecord::new());
            let mut titles = Vec::<Title>::new();
            while titles.len() <= MAX_TITLE_ROW_COUNT && read_record(&mut reader, &mut row) {
                if row.len() > MAX_COLUMN_COUNT {
                    return Err(format!("a row has more than {MAX_COLUMN_COUNT} columns"));
                }
                if row.as_slice().trim_ascii().is_empty() {
                    continue;
                }
                let is_missing = |column: &&Column| find_fields(&row, column).is_empty();
                let missing: Vec<_> = required.iter().filter(is_missing).collect();
                let start = row.position().map_or(0, |position| position.byte() as usize);
                let end = reader.position().byte() as usize;
                if missing.is_empty() {
                    let header =
                        Self::new(schema, delimiter, row, titles, chunk.get_row(start), end)?;
                    return header.check_row_boundaries().map(|()| header);
                }
                fewest_missing = std::cmp::min_by_key(fewest_missing, missing, Vec::len);
                let bytes = bytes[start..end].to_vec();
                titles.push(Title { row: chunk.get_row(start), bytes, record: row.clone() });
            }
        }
        let missing: Vec<_> = fewest_missing.iter().map(|column| column.name).collect();
        let required: Vec<_> = schema.list_columns(schema.required_count);
        Err(format!(
            "no header row has {}; the required columns are {}, and the header must be above the data",
            missing.join(", "),
            required.join(", ")
        ))
    }

    fn new(
        schema: &Schema<COLUMN_COUNT>,
        delimiter: u8,
        names: ByteRecord,
        titles: Vec<Title>,
        row: u64,
        end: usize,
    ) -> Result<Self, String> {
        let mut fields = [None; COLUMN_COUNT];
        for (column, field) in schema.columns.iter().zip(&mut fields) {
            let matches = find_fields(&names, column);
            if let [first, second, ..] = matches[..] {
                let [first, second] =
                    [first, second].map(|field| String::from_utf8_lossy(&names[field.index]));
                let name = column.name;
                return Err(format!("the header has {name} twice, as {first:?} and {second:?}"));
            }
            *field = matches.first().copied();
        }
        let series = schema.columns.iter().find(|column| column.is_series);
        let series = series.map_or(Ok(Vec::new()), |column| find_series(&names, column))?;
        let present = schema.columns.iter().zip(fields).filter(|(_, field)| field.is_some());
        let present_names: Vec<_> = present.flat_map(|(column, _)| column.iter_names()).collect();
        let absent = schema.columns.iter().zip(fields).filter(|(_, field)| field.is_none());
        let absent: Vec<_> = absent.map(|(column, _)| column).collect();
        check_comment_mark(&names, &absent)?;
        let (mut unknown_indexes, mut book_date_indexes) = (Vec::new(), Vec::new());
        let has_terms = schema.columns.iter().any(|column| column.name == ISIN.name);
        let mut terms = Vec::new();
        for (index, name) in names.iter().enumerate() {
            let name = String::from_utf8_lossy(name);
            if BOOK_DATE_NAMES.iter().any(|date_name| is_same_name(date_name, &name)) {
                book_date_indexes.push(index);
            } else if !fields.iter().flatten().chain(&series).any(|field| field.index == index) {
                if !is_ignored(name.trim(), schema.ignored_columns, &present_names, &absent) {
                    unknown_indexes.push(index);
                } else if has_terms {
                    terms.extend(find_term(name.trim(), schema.file_name).map(|it| (index, it)));
                }
            }
        }
        Ok(Self {
            delimiter,
            names,
            fields,
            series,
            unknown_indexes,
            book_date_indexes,
            terms,
            titles,
            row,
            end,
        })
    }

    /// Refuses a header or a title that may contain further rows.
    fn check_row_boundaries(&self) -> Result<(), String> {
        let mut rows = self.titles.iter().map(|title| &title.record).chain([&self.names]);
        if rows.any(|row| has_several_rows(row, self.delimiter, self.count_named_columns())) {
            return Err("the header or a row above it has an unclosed quote".into());
        }
        match self.titles.iter().find(|title| title.bytes.len() > MAX_QUOTED_ROW_BYTES) {
            Some(Title { row, .. }) => {
                Err(format!("row {row} exceeds {MAX_QUOTED_ROW_BYTES} bytes; remove it"))
            }
            None => Ok(()),
        }
    }

    /// Counts up to the last column that has a name.
    pub fn count_named_columns(&self) -> usize {
        let is_named = |&index: &usize| !self.names[index].trim_ascii().is_empty();
        (0..self.names.len()).rfind(is_named).map_or(0, |index| index + 1)
    }
}

/// Refuses a header such as `# side,portfolio`, whose `#` may belong to the row and not to the first name.
fn check_comment_mark(names: &ByteRecord, absent: &[&Column]) -> Result<(), String> {
    let first = String::from_utf8_lossy(&names[0]);
    let unmarked = ByteRecord::from(vec![first.trim().trim_start_matches('#')]);
    let words = Vec::from_iter(split_words(&first));
    let is_named = |column: &&&Column| {
        !find_fields(&unmarked, column).is_empty()
            || first.trim().starts_with("# ") && has_alias_words(column, &words)
    };
    match absent.iter().find(is_named) {
        Some(Column { name, .. }) => Err(format!(
            "the # of {first:?} may mark the header as a comment; remove it to import that column, or \
             name the column #unused_{name} to ignore it"
        )),
        None => Ok(()),
    }
}

/// `present_names` are those of the schema's columns that the file has, and `absent` are the other columns.
fn is_ignored(
    name: &str,
    ignored_columns: &[&str],
    present_names: &[&str],
    absent: &[&Column],
) -> bool {
    let is_among = |names: &[&str], name: &str| names.iter().any(|it| is_same_name(it, name));
    let is_descriptive = |word: &String| is_listed(word, &[&DESCRIPTIVE_WORDS, &IDENTIFYING_WORDS]);
    let is_qualifier = |word: &String| {
        is_descriptive(word)
            || is_listed(word, &[&QUALIFIERS, &INSTRUMENT_QUALIFIERS, &NEUTRAL_QUALIFIERS])
    };
    let words: Vec<_> = split_words(name).collect();
    // The words of an alias such as `long_short` may each be a qualifier.
    let has_absent_alias = absent.iter().any(|column| has_alias_words(column, &words));
    name.starts_with('#')
        || is_among(ignored_columns, name)
        || words.split_last().is_some_and(|(last, stem)| {
            let is_known = |names| is_among(names, &stem.concat());
            is_descriptive(last)
                && (stem.iter().all(is_qualifier) && !has_absent_alias
                    || is_known(ignored_columns)
                    || is_known(present_names))
        })
}

/// Returns whether `words` include all words of an alias of `column` that has several.
fn has_alias_words(column: &Column, words: &[String]) -> bool {
    let mut aliases = column.aliases.iter().filter(|alias| alias.contains('_'));
    aliases.any(|alias| split_words(alias).all(|word| words.contains(&word)))
}

fn is_listed(word: &str, lists: &[&[&str]]) -> bool {
    lists.iter().any(|list| list.contains(&word))
}

/// Returns the term that the descriptive column `name` of `file_name` states, if it has one value for
/// each instrument, as `security_isin` has. Columns with the same term must agree. Each file may have its
/// own notation for a name, so that term is the file's own.
fn find_term(name: &str, file_name: &str) -> Option<String> {
    let words: Vec<_> = split_words(name).collect();
    let (last, stem) = words.split_last().filter(|_| !name.starts_with('#'))?;
    let terms = &IDENTIFYING_WORDS[..2];
    let is_of_instrument = |word: &String| is_listed(word, &[&INSTRUMENT_QUALIFIERS, terms]);
    let is_term = is_listed(last, &[&IDENTIFYING_WORDS])
        && stem.iter().any(is_of_instrument)
        && stem
            .iter()
            .all(|word| is_of_instrument(word) || is_listed(word, &[&NEUTRAL_QUALIFIERS]));
    match (is_term || last == ISIN.name, is_listed(last, &[terms])) {
        (false, _) => None,
        (true, false) => Some(format!("{file_name}:{}", words.concat())),
        _ if stem.iter().all(|word| is_listed(word, &[&INSTRUMENT_QUALIFIERS[..5]])) => {
            Some(last.clone())
        }
        (true, true) => Some(words.concat()),
    }
}

pub(super) fn find_fields(names: &ByteRecord, column: &Column) -> Vec<Field> {
    let is_column = |name: &str| column.iter_names().any(|expected| is_same_name(expected, name));
    let fields = names.iter().enumerate().filter_map(|(index, name)| {
        let name = str::from_utf8(name).ok().filter(|name| name.len() <= MAX_NAME_BYTES)?.trim();
        let unit = match split_unit(name) {
            _ if name.starts_with('#') || column.is_number && has_minus_sign(name) => return None,
            Some((stem, unit)) if column.is_number && is_column(stem) => Some(unit),
            _ if is_column(name) => None,
            _ => return None,
        };
        Some(Field { index, unit })
    });
    fields.collect()
}

/// Returns the fields that have the names of `column`, with the numbers from 1 in place of its own.
fn find_series(names: &ByteRecord, column: &Column) -> Result<Vec<Field>, String> {
    let find_member = |(index, name): (usize, &[u8])| {
        let name = str::from_utf8(name).ok()?;
        let digits = name.split(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty())?;
        let first_name = ByteRecord::from(vec![name.replacen(digits, "1", 1)]);
        let field = find_fields(&first_name, column).pop()?;
        Some((digits.parse::<usize>().ok()?, Field { index, ..field }))
    };
    let mut members = Vec::from_iter(names.iter().enumerate().filter_map(find_member));
    members.sort_by_key(|&(number, _)| number);
    if let Some((expected, (actual, _))) =
        (1..).zip(&members).find(|(expected, it)| it.0 != *expected)
    {
        let stem = column.name.trim_end_matches('1');
        return Err(format!(
            "the header has {stem}{actual} where {stem}{expected} is due; number those columns from 1, each once"
        ));
    }
    Ok(members.into_iter().map(|(_, field)| field).collect())
}

/// Whether `name` has a `-` that joins no two words, as in `quantity (-)`. It may negate the values.
fn has_minus_sign(name: &str) -> bool {
    name.match_indices('-').any(|(index, _)| {
        let (before, after) = (name[..index].trim_end(), name[index + 1..].trim_start());
        before.is_empty()
            || before.ends_with(['(', '['])
            || after.is_empty()
            || after.starts_with([')', ']'])
    })
}

/// Splits `price (USD)`, `shock_1_bp` and `shock_1%`.
fn split_unit(name: &str) -> Option<(&str, Unit)> {
    let name = name.trim_end_matches([')', ']']);
    let mut suffixes = name.char_indices().map(|(index, _)| name.split_at(index));
    suffixes.find_map(|(stem, suffix)| {
        let is_within_word =
            stem.ends_with(char::is_alphabetic) && suffix.starts_with(char::is_alphabetic);
        Some((stem, Unit::parse(suffix).filter(|_| !is_within_word)?))
    })
}

fn split_words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase)
}

/// Only separators are ignored. Another sign, such as `%` or `¢`, may state a unit.
fn is_same_name(first: &str, second: &str) -> bool {
    let normalize_name = |name: &str| {
        let is_separator =
            |character: char| character.is_whitespace() || "_-./#*:()[]".contains(character);
        let name = name.replace(is_separator, "").to_lowercase();
        name.strip_suffix("id").map(str::to_owned).unwrap_or(name)
    };
    normalize_name(first) == normalize_name(second)
}
