//! Numbers as people and spreadsheets write them. One that has two readings is an error.

use std::sync::atomic::{AtomicBool, Ordering};

use super::unit::Unit;

const GROUP_SEPARATORS: [char; 7] = [',', '.', ' ', '\'', '\u{2019}', '\u{a0}', '\u{202f}'];
const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];
/// The most digits that always fit in 128 bits. An exported profit may have 37.
const MAX_DIGIT_COUNT: usize = 38;
const MAX_PLAIN_LENGTH: usize = 18;

const NOT_A_NUMBER: &str = "expected a number";
const OUT_OF_RANGE: &str = "it is out of range";

/// The exact value `mantissa / 10^scale`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Number {
    pub mantissa: i128,
    pub scale: u32,
}

impl Number {
    /// Returns the value times `10^scale`, unless that has a fraction or overflows.
    #[inline]
    pub fn rescale(self, scale: u32) -> Option<i128> {
        match scale.checked_sub(self.scale) {
            Some(0) => Some(self.mantissa),
            Some(digit_count) => self.mantissa.checked_mul(10i128.checked_pow(digit_count)?),
            None => {
                let divisor = 10i128.checked_pow(self.scale - scale)?;
                (self.mantissa % divisor == 0).then_some(self.mantissa / divisor)
            }
        }
    }

    pub fn has_same_value(self, other: Self) -> bool {
        let scale = self.scale.max(other.scale);
        self.rescale(scale) == other.rescale(scale)
    }

    #[inline]
    pub fn checked_add(self, other: Self) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        Some(Self { mantissa: self.rescale(scale)?.checked_add(other.rescale(scale)?)?, scale })
    }
}

impl From<u64> for Number {
    fn from(value: u64) -> Self {
        Self { mantissa: value.into(), scale: 0 }
    }
}

impl std::fmt::Display for Number {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let scale = self.scale as usize;
        let digits = format!("{:0width$}", self.mantissa.unsigned_abs(), width = scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.mantissa < 0 { "-" } else { "" };
        write!(formatter, "{sign}{whole}{}{fraction}", if scale == 0 { "" } else { "." })
    }
}

/// The character before the fractions of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DecimalMark {
    Point,
    Comma,
    /// No number shows it. `1,200` and `1.200` are then errors.
    Unknown,
}

impl DecimalMark {
    /// Returns the mark if `bytes` is a number under only one of them.
    pub fn infer(bytes: &[u8]) -> Option<Self> {
        memchr::memchr2(b'.', b',', bytes)?;
        match [Self::Point, Self::Comma].map(|mark| parse_formatted_number(bytes, mark).is_ok()) {
            [true, false] => Some(Self::Point),
            [false, true] => Some(Self::Comma),
            _ => None,
        }
    }
}

/// Whether the files of an import have shown decimal commas so far.
#[derive(Default)]
pub(crate) struct BookNotation {
    has_decimal_commas: AtomicBool,
    /// A file has commas both as its delimiter and as its decimal mark.
    has_quoted_decimal_commas: AtomicBool,
}

impl BookNotation {
    pub(super) fn record_mark(&self, mark: Option<DecimalMark>, delimiter: u8) {
        if mark == Some(DecimalMark::Comma) {
            self.has_decimal_commas.store(true, Ordering::Relaxed);
            self.has_quoted_decimal_commas.fetch_or(delimiter == b',', Ordering::Relaxed);
        }
    }

    /// Whether `bytes` may be in the notation of another file, if its own shows no decimal mark.
    /// An export has decimal points, so only a comma can be from another program.
    #[inline]
    pub(super) fn is_ambiguous(&self, bytes: &[u8], is_export: bool) -> bool {
        self.has_decimal_commas.load(Ordering::Relaxed)
            && (bytes.contains(&b',')
                || !is_export && self.has_quoted_decimal_commas.load(Ordering::Relaxed))
    }
}

/// Parses `-123` and, if `mark` is a point, `-123.45`. These are nearly all numbers of large files.
#[inline]
pub(crate) fn parse_plain_number(bytes: &[u8], mark: DecimalMark) -> Option<Number> {
    let (sign, digits) = bytes.strip_prefix(b"-").map_or((1, bytes), |digits| (-1, digits));
    if digits.len() > MAX_PLAIN_LENGTH || !digits.last()?.is_ascii_digit() {
        return None;
    }
    let (mut mantissa, mut scale) = (0i64, 0);
    for (index, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => mantissa = mantissa * 10 + i64::from(byte - b'0'),
            b'.' if scale == 0 && mark == DecimalMark::Point => scale = digits.len() - index - 1,
            _ => return None,
        }
    }
    Some(Number { mantissa: (sign * mantissa).into(), scale: scale as u32 })
}

/// Also accepts thousands separators, accountants' signs, an exact exponent, and a unit before or
/// after the digits. An error is the cause.
#[cold]
pub(crate) fn parse_formatted_number(
    bytes: &[u8],
    mark: DecimalMark,
) -> Result<(Number, Option<Unit>), &'static str> {
    let text = str::from_utf8(bytes).map_err(|_| NOT_A_NUMBER)?.trim_start_matches('\'');
    let start = text.find(|character: char| character.is_ascii_digit() || ".,".contains(character));
    let end = text.rfind(|character: char| character.is_ascii_digit()).map(|index| index + 1);
    let (start, end) = start.zip(end).filter(|(start, end)| start < end).ok_or(NOT_A_NUMBER)?;
    let (is_negative, unit) = parse_affixes(&text[..start], &text[end..])?;
    let digits = &text[start..end];
    if digits.contains("E+") || digits.contains("E-") {
        return Err("a spreadsheet may have rounded it; format the column to show all digits");
    }
    let (digits, exponent) = match digits.split_once(['e', 'E']) {
        Some((digits, exponent)) => (digits, exponent.parse::<i8>().map_err(|_| NOT_A_NUMBER)?),
        None => (digits, 0),
    };
    let Number { mantissa, scale } =
        match (mark, parse_digits(digits, '.'), parse_digits(digits, ',')) {
            (DecimalMark::Point, Some(number), _) | (DecimalMark::Comma, _, Some(number)) => number,
            (DecimalMark::Unknown, Some(first), Some(second)) if first != second => {
                return Err(
                    "the separator may mark thousands or a fraction; remove it if it marks \
                        thousands, or else append a 0",
                );
            }
            (DecimalMark::Unknown, Some(number), _) | (DecimalMark::Unknown, _, Some(number)) => {
                number
            }
            (DecimalMark::Point, None, Some(_)) => return Err("this file has decimal points"),
            (DecimalMark::Comma, Some(_), None) => return Err("this file has decimal commas"),
            (_, None, None) => return Err(NOT_A_NUMBER),
        };
    let mantissa = if is_negative { -mantissa } else { mantissa };
    let number = match scale.checked_add_signed(-i32::from(exponent)) {
        Some(scale) => Number { mantissa, scale },
        None => {
            let mantissa = Number { mantissa, scale }.rescale(exponent as u32);
            Number { mantissa: mantissa.ok_or(OUT_OF_RANGE)?, scale: 0 }
        }
    };
    Ok((number, unit))
}

/// Whether `bytes` is a number under either decimal mark.
pub(super) fn is_number(bytes: &[u8]) -> bool {
    [DecimalMark::Point, DecimalMark::Comma]
        .into_iter()
        .any(|mark| parse_formatted_number(bytes, mark).is_ok())
}

/// Whether `bytes` may be a price in points and fractions, such as `110'165` for 110 and 16.5/32.
/// The same characters are a whole number with a thousands separator.
#[cold]
pub(crate) fn is_fractional_quote(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let digits = text.trim_matches(|character: char| !character.is_ascii_digit());
    let Some((_, fraction)) = digits.split_once(['\'', '\u{2019}']) else { return false };
    fraction.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether the text around the digits makes them negative, and its unit.
fn parse_affixes(prefix: &str, suffix: &str) -> Result<(bool, Option<Unit>), &'static str> {
    let is_sign = |character| "+()".contains(character) || MINUS_SIGNS.contains(&character);
    let signs = prefix.chars().chain(suffix.chars()).filter(|&character| is_sign(character));
    let is_negative = match signs.collect::<Vec<_>>()[..] {
        [] | ['+'] => false,
        [sign] if MINUS_SIGNS.contains(&sign) => true,
        ['(', ')'] if prefix.contains('(') && suffix.contains(')') => true,
        _ => return Err(NOT_A_NUMBER),
    };
    let is_padding = |character: char| is_sign(character) || character.is_whitespace();
    match (prefix.trim_matches(is_padding), suffix.trim_matches(is_padding)) {
        ("", "") => Ok((is_negative, None)),
        (name, "") | ("", name) => Ok((is_negative, Some(Unit::parse(name).ok_or(NOT_A_NUMBER)?))),
        _ => Err(NOT_A_NUMBER),
    }
}

fn parse_digits(text: &str, mark: char) -> Option<Number> {
    let (whole, fraction) = text.split_once(mark).unwrap_or((text, ""));
    let separator = GROUP_SEPARATORS.into_iter().find(|&separator| whole.contains(separator));
    let mut groups = whole.split(|character| Some(character) == separator);
    let mut digits = groups.next()?.to_owned();
    if separator.is_some() && (!(1..=3).contains(&digits.len()) || digits.starts_with('0')) {
        return None;
    }
    groups.try_for_each(|group| (group.len() == 3).then(|| digits.push_str(group)))?;
    digits.push_str(fraction);
    let is_valid = digits.len() <= MAX_DIGIT_COUNT && digits.bytes().all(|b| b.is_ascii_digit());
    Some(Number { mantissa: is_valid.then(|| digits.parse().ok())??, scale: fraction.len() as u32 })
}

#[cfg(test)]
mod tests {
    use DecimalMark::{Comma, Point, Unknown};

    use super::*;

    fn format_number(text: &str, mark: DecimalMark) -> Result<String, &'static str> {
        let (number, _) = parse_formatted_number(text.as_bytes(), mark)?;
        assert!(parse_plain_number(text.as_bytes(), mark).is_none_or(|plain| plain == number));
        Ok(number.to_string())
    }

    #[test]
    fn number_has_the_value_that_a_person_reads() {
        for (text, mark, expected) in [
            ("3,000,000.00", Point, "3000000.00"),
            ("3.000.000,50", Comma, "3000000.50"),
            ("1,200", Point, "1200"),
            ("1,200", Comma, "1.200"),
            ("0.006", Unknown, "0.006"),
            ("6012.125", Unknown, "6012.125"),
            ("1\u{a0}200,5", Unknown, "1200.5"),
            ("1'200", Unknown, "1200"),
            ("-.5", Point, "-0.5"),
            ("$10150", Point, "10150"),
            ("($1,000.25)", Point, "-1000.25"),
            ("-$ 37.63", Point, "-37.63"),
            ("300-", Point, "-300"),
            ("\u{2212}9 %", Point, "-9"),
            ("6.4325e-03", Point, "0.0064325"),
            ("1.25E7", Point, "12500000"),
        ] {
            assert_eq!(format_number(text, mark).as_deref(), Ok(expected), "{text}");
        }
    }

    #[test]
    fn number_with_another_possible_value_is_rejected() {
        for (text, mark, cause) in [
            ("1,200", Unknown, "may mark thousands"),
            ("110.125", Unknown, "may mark thousands"),
            ("72,10", Point, "decimal points"),
            ("72.10", Comma, "decimal commas"),
            ("1.23457E+15", Point, "rounded"),
            ("1e120", Point, "out of range"),
            ("110-16", Point, "expected a number"),
            ("110'16", Point, "expected a number"),
            ("12 5", Point, "expected a number"),
            ("25m", Point, "expected a number"),
            ("25 mio", Point, "expected a number"),
            ("500 CR", Point, "expected a number"),
            ("(-5)", Point, "expected a number"),
            ("NaN", Point, "expected a number"),
        ] {
            assert!(format_number(text, mark).unwrap_err().contains(cause), "{text}");
        }
    }
}
