//! The values of cells. A number that could be read in two ways is an error, never a guess.

use selex_margin::MarginError;

use crate::schema::TEXT_PREFIX;

const MAX_QUOTED_CHARACTERS: usize = 40;

/// Why a row is invalid.
pub(crate) struct RowError(pub String);

impl From<MarginError> for RowError {
    fn from(error: MarginError) -> Self {
        Self(error.to_string())
    }
}

/// One field of a row. A column that the file does not have has empty cells.
#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    column: &'static str,
    bytes: &'a [u8],
}

impl<'a> Cell<'a> {
    pub fn new(column: &'static str, bytes: &'a [u8]) -> Self {
        Self { column, bytes }
    }

    pub fn parse_integer<T: TryFrom<i128>>(self) -> Result<T, RowError> {
        self.parse_optional_integer()?.ok_or_else(|| RowError(format!("{} is empty", self.column)))
    }

    #[inline]
    pub fn parse_optional_integer<T: TryFrom<i128>>(self) -> Result<Option<T>, RowError> {
        if self.bytes.is_empty() {
            return Ok(None);
        }
        let value = match str::from_utf8(self.bytes).ok().and_then(|text| text.parse::<i64>().ok())
        {
            Some(value) => Some(value.into()),
            None => self.parse_formatted_integer()?,
        };
        let value = value.map(T::try_from).transpose();
        value.map_err(|_| self.create_error("it is out of range"))
    }

    /// Accepts surrounding spaces, accountants' signs, a fraction of zeros and unambiguous groups.
    #[cold]
    fn parse_formatted_integer(self) -> Result<Option<i128>, RowError> {
        let text = self.parse_text().trim().replace('\u{2212}', "-");
        let bracketed = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
        let magnitude = bracketed.or(text.strip_suffix('-'));
        let text = magnitude.map(|magnitude| format!("-{magnitude}")).unwrap_or(text);
        let whole = match text.rsplit_once(['.', ',']) {
            // Three zeros may be a group of thousands.
            Some((whole, "0" | "00" | "0000")) => whole,
            _ if text.is_empty() => return Ok(None),
            _ => &text,
        };
        let expectation = "expected an integer without a fraction, exponent, unit or thousands \
                           separator (prices and amounts are in minor units, such as cents)";
        remove_group_separators(whole).parse().map(Some).map_err(|_| self.create_error(expectation))
    }

    /// An empty cell is false.
    pub fn parse_flag(self) -> Result<bool, RowError> {
        match &self.bytes.trim_ascii().to_ascii_lowercase()[..] {
            b"true" | b"yes" | b"1" => Ok(true),
            b"false" | b"no" | b"0" | b"" => Ok(false),
            _ => Err(self.create_error("expected true or false")),
        }
    }

    pub fn parse_text(self) -> String {
        let text = String::from_utf8_lossy(self.bytes);
        text.strip_prefix(TEXT_PREFIX).unwrap_or(&text).into()
    }

    pub fn create_error(self, expectation: &str) -> RowError {
        let text: String = self.parse_text().chars().take(MAX_QUOTED_CHARACTERS).collect();
        RowError(format!("{} is {text:?}; {expectation}", self.column))
    }
}

/// Keeps a single comma or point, since `1,200` and `1.200` may be fractions.
fn remove_group_separators(text: &str) -> String {
    let is_grouped_by = |&separator: &char| {
        let min_group_count = if ",.".contains(separator) { 2 } else { 1 };
        let mut groups = text.split(separator).skip(1);
        groups.clone().count() >= min_group_count && groups.all(|group| group.len() == 3)
    };
    let separator = ",. '\u{a0}\u{202f}".chars().find(is_grouped_by);
    text.chars().filter(|&character| Some(character) != separator).collect()
}
