//! Checks the numbers of a JSON request as they are written. The parser passes on only an `f64`,
//! which shows neither that it was rounded nor whether it had a decimal point.

use crate::MarginError;
use crate::decimal::MAX_FLOAT_DIGIT_COUNT;

/// No valid value has a larger one, and an `f64` would underflow to 0 at some.
const MAX_EXPONENT: u8 = 38;

/// Refuses a number in `json` that an `f64` may round. Writes out an integer with an
/// exponent, such as `5e2`, so that it is not taken for `500.0`. Removes the trailing zeros of
/// other numbers, since the parser rounds a long significand twice.
pub fn normalize_json_numbers(json: &str) -> Result<String, MarginError> {
    let (mut output, mut remaining) = (String::with_capacity(json.len()), json);
    while let Some(start) = remaining.find(|it: char| it == '"' || it.is_ascii_digit()) {
        output.push_str(&remaining[..start]);
        remaining = &remaining[start..];
        let (token, rest) =
            remaining.split_at(find_token_end(remaining).unwrap_or(remaining.len()));
        let is_float = !token.starts_with('"') && token.contains(['.', 'e', 'E']);
        let replacement = if is_float { check_float(token)? } else { None };
        output.push_str(replacement.as_deref().unwrap_or(token));
        remaining = rest;
    }
    Ok(output + remaining)
}

/// `text` starts with a string or with the digits of a number.
fn find_token_end(text: &str) -> Option<usize> {
    let Some(contents) = text.strip_prefix('"') else {
        return text.find(|it: char| !it.is_ascii_digit() && !".eE+-".contains(it));
    };
    let mut is_escaped = false;
    let is_closing_quote = |byte| {
        let is_closing = byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_closing
    };
    Some(contents.bytes().position(is_closing_quote)? + 2)
}

/// Returns the digits of `token` if it is an integer, and else its shortest form with an exponent.
fn check_float(token: &str) -> Result<Option<String>, MarginError> {
    let (mantissa, exponent_text) = token.split_once(['e', 'E']).unwrap_or((token, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let is_malformed = mantissa.ends_with('.') || (whole.len() > 1 && whole.starts_with('0'));
    let Some(value) = token.parse::<f64>().ok().filter(|_| !is_malformed) else {
        // The parser reports it.
        return Ok(None);
    };
    let digits = format!("{whole}{fraction}");
    let exponent = exponent_text.parse::<i8>().ok().filter(|exponent| {
        exponent.unsigned_abs() <= MAX_EXPONENT
            && digits.trim_matches('0').len() <= MAX_FLOAT_DIGIT_COUNT as usize
    });
    let exponent =
        exponent.ok_or_else(|| MarginError::InexactNumber(token.chars().take(50).collect()))?;
    // Decimal types print the integer 1500 as `1.5E+3`, and Java prints a double as `1.5E7`.
    let may_be_integer = fraction.is_empty() || exponent_text.starts_with('+');
    let zero_count = usize::try_from(exponent).ok().and_then(|it| it.checked_sub(fraction.len()));
    Ok(Some(match (zero_count.filter(|_| may_be_integer), digits.trim_start_matches('0')) {
        (None, _) => format!("{value:e}"),
        (Some(_), "") => "0".into(),
        (Some(count), digits) => format!("{digits}{}", "0".repeat(count)),
    }))
}
