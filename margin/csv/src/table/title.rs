//! Finds the units that a row above the header may state. Such a row is skipped, so its unit would
//! not be applied.

use super::unit::Unit;

/// Each may also end with `s`.
#[rustfmt::skip]
const SCALE_WORDS: [&str; 22] = [
    "hundred", "thousand", "million", "billion", "trillion", "lakh", "crore", "tausend", "millier",
    "millionen", "tsd", "thou", "mio", "mil", "mln", "mrd", "bln", "cent", "penny", "pence",
    "percent", "gbx",
];
/// These are also initials, so they count only in parentheses, after `in`, or beside a currency.
const SCALE_ABBREVIATIONS: [&str; 8] = ["k", "t", "m", "b", "c", "mm", "mn", "bn"];
const CURRENCY_WORDS: [(&str, &str); 6] = [
    ("dollar", "$"),
    ("euro", "EUR"),
    ("pound", "GBP"),
    ("sterling", "GBP"),
    ("yen", "JPY"),
    ("franc", "CHF"),
];

/// Returns a word of `title` that may multiply the numbers below it.
pub(super) fn find_scale_word(title: &str) -> Option<&str> {
    let tokens = split_tokens(title);
    let is_scale = |&index: &usize| {
        let token = tokens[index];
        let previous = index.checked_sub(1).map_or("", |previous| tokens[previous]);
        let next = tokens.get(index + 1).copied().unwrap_or_default();
        let has_context = previous.eq_ignore_ascii_case("in")
            || [previous, next].into_iter().any(|token| parse_currency(token).is_some())
            || title.contains(&format!("({token})"));
        SCALE_WORDS.iter().any(|word| is_form_of(token, word))
            || is_abbreviation(token) && has_context
            || is_scaled_currency(token)
    };
    let numbers = title.split(|it: char| !it.is_ascii_digit() && !",.:/-".contains(it));
    let mut numbers = numbers.map(|number| number.trim_matches([',', '.', ':']));
    let is_factor = |number: &&str| {
        matches!(&*number.replace([',', '.'], ""), "000" | "1000" | "000000" | "1000000")
    };
    (0..tokens.len()).find(is_scale).map(|index| tokens[index]).or_else(|| numbers.find(is_factor))
}

/// Returns the codes and symbols of the currencies that `title` names.
pub(super) fn list_currencies(title: &str) -> Vec<String> {
    let tokens = split_tokens(title);
    let pairs = [""].into_iter().chain(tokens.iter().copied()).zip(&tokens);
    let currencies = pairs.filter_map(|(previous, &token)| {
        let is_code = token.len() == 3 && token.bytes().all(|byte| byte.is_ascii_uppercase());
        parse_currency(token).or((previous == "in" && is_code).then_some(token))
    });
    currencies.map(str::to_owned).collect()
}

/// Returns the runs of letters, and the currency symbols.
fn split_tokens(title: &str) -> Vec<&str> {
    let parts = title.split_inclusive(|character: char| !character.is_alphabetic());
    let tokens = parts.flat_map(|part| {
        let word = part.trim_end_matches(|character: char| !character.is_alphabetic());
        let sign = &part[word.len()..];
        [word, parse_currency(sign).map_or("", |_| sign)]
    });
    tokens.filter(|token| !token.is_empty()).collect()
}

fn is_form_of(token: &str, word: &str) -> bool {
    token.strip_suffix(['s', 'S']).unwrap_or(token).eq_ignore_ascii_case(word)
}

fn is_abbreviation(token: &str) -> bool {
    SCALE_ABBREVIATIONS.iter().any(|abbreviation| abbreviation.eq_ignore_ascii_case(token))
}

/// Matches `TEUR`, `USDm`, and `GBp` for pence.
fn is_scaled_currency(token: &str) -> bool {
    let is_pair = |scale, code| is_abbreviation(scale) && parse_currency(code).is_some();
    let mut pairs = token.char_indices().map(|(index, _)| token.split_at(index));
    token == "GBp" || pairs.any(|(first, second)| is_pair(first, second) || is_pair(second, first))
}

fn parse_currency(token: &str) -> Option<&'static str> {
    match Unit::parse(token) {
        Some(Unit::CurrencyCode(name) | Unit::CurrencySymbol(name)) => Some(name),
        _ => CURRENCY_WORDS.iter().find(|(word, _)| is_form_of(token, word)).map(|pair| pair.1),
    }
}
