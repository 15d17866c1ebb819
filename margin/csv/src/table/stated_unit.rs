//! Finds the scales and currencies that a title or a totals row may state. Such a row is skipped, so its
//! unit would not be applied. The word lists only refuse a row, and `--skip-row` overrides them.

use super::cell::MAX_QUOTED_ROW_BYTES;
use super::unit::{BookCurrency, Unit};

/// Each may also end with `s`.
#[rustfmt::skip]
const SCALE_WORDS: [&str; 23] = [
    "lakh", "crore", "millier", "tsd", "thou", "mio", "mil", "mln", "mrd",
    "bln", "cent", "penny", "pence", "percent", "gbx", "mill", "bil", "lac", "mn", "bn", "tn",
    "scale", "scaled",
];
/// These count with any ending, except that a long one in a proper name does not.
const SCALE_STEMS: &str = "\
    thousand tausend duizend tusen tusind migliai tysiąc million millon millón milion miljo milhõ \
    milliard miliard miljard billion trillion ths hundred tenths";
/// These are also initials, so they count only where a unit is expected. Each may also end with `s`.
const SCALE_ABBREVIATIONS: [&str; 10] = ["k", "t", "m", "b", "c", "mm", "mn", "bn", "tn", "cr"];
/// After any other word that is not plain, `-1000` ends an identifier.
const FACTOR_WORDS: &str = "x times factor multiplier divisor";
/// In upper case these are also US states, and count only as abbreviations.
const STATE_CODES: [&str; 2] = ["MN", "TN"];
/// The Chinese and Japanese numerals from 100 on.
const SCALE_NUMERALS: [char; 7] = ['百', '千', '万', '萬', '億', '亿', '兆'];
const UNIT_WORDS: [&str; 5] = ["unit", "単位", "单位", "單位", "단위"];
/// Only these words may stand where a scale could, each also with an `s`.
const PLAIN_WORDS: &str = "\
    created exported generated prepared printed \
    a account all and are as at base book by cash ccy clearing close currency daily data date day \
    deposit end eod equity exposure file firm for from in is limit margin member of on page portfolio \
    position report reporting requirement settlement shown statement summary the time to total trade \
    unit valuation utc gmt monday tuesday wednesday thursday friday saturday sunday \
    equiv equivalent gross net record row subtotal sum";
const MONTHS: &str = "\
    jan january feb february mar march apr april may jun june jul july aug august sep september \
    oct october nov november dec december";
/// What follows one of these and `in` is a unit.
#[rustfmt::skip]
const AMOUNT_WORDS: [&str; 11] = [
    "amount", "value", "figure", "number", "price", "balance", "collateral", "expressed", "stated",
    "denominated", "reported",
];
/// The codes of ISO 4217, and the customary `NIS`, `NTD` and `RMB`.
const CURRENCY_CODES: &str = "\
    AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BOV BRL BSD BTN \
    BWP BYN BZD CAD CDF CHE CHF CHW CLF CLP CNY COP COU CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP \
    ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR \
    ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD \
    MMK MNT MOP MRU MUR MVR MWK MXN MXV MYR MZN NAD NGN NIO NIS NOK NPR NTD NZD OMR PAB PEN PGK \
    PHP PKR PLN PYG QAR RMB RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN \
    SVC SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD USN UYI UYU UYW UZS VED VES VND \
    VUV WST XAF XAG XAU XBA XBB XBC XBD XCD XCG XDR XOF XPD XPF XPT XSU XUA YER ZAR ZMW ZWG ZWL";
/// The names and local abbreviations of the other currencies. Each may also end with `s`.
const CURRENCY_NAMES: &str = "\
    afghani ariary baht balboa birr bolivar bolívar boliviano cedi colón cordoba córdoba dalasi denar \
    dinar dirham dong dram escudo florin forint franken gourde guarani guaraní guilder hryvnia kina \
    kip koruna korun koruny kr krona krone kronen kroner kronor kronur króna krónur kuna kwacha \
    kwanza kyat kč lari lei lek lempira leone leu lev leva lilangeni lira lire loti manat metical \
    naira nakfa ngultrum ouguiya pataca peso pula quetzal rand reais real renminbi rial riel ringgit \
    riyal rouble ruble rufiyaa rupee rupiah shekel sheqel shilling sol soles som somoni taka tala \
    tenge tugrik vatu won yuan zloty zł złoty złotych руб";
/// The codes and names that are also words, and so count only where a currency is expected.
const AMBIGUOUS_CURRENCIES: &str =
    "all amd bob cup gel mad mop pen php ron sos top try lev rand real sol som won";
/// Of those, the ones that also start a phrase after `in`.
const ADJECTIVES: &str = "all top real";
const CURRENCY_WORDS: [(&str, &str); 6] = [
    ("dollar", "$"),
    ("euro", "EUR"),
    ("pound", "GBP"),
    ("sterling", "GBP"),
    ("yen", "JPY"),
    ("franc", "CHF"),
];

pub(super) const MAY_STATE_UNIT: &str =
    "may state a scale or a currency; write the numbers in full and in the columns' currency";

/// Returns whether `text` may state a scale, or a currency other than the book's.
pub(super) fn may_state_unit(text: &[u8], currency: &BookCurrency) -> bool {
    // The searches take quadratic time.
    if text.len() > MAX_QUOTED_ROW_BYTES {
        return true;
    }
    let text = &String::from_utf8_lossy(text);
    find_scale_word(text).is_some()
        || find_unknown_word(text).is_some()
        || list_currencies(text).iter().any(|name| !currency.has_name(name))
}

/// Returns a word of `title` that may multiply the numbers below it.
fn find_scale_word(title: &str) -> Option<String> {
    let title = &normalize_dollars(title);
    let tokens = split_tokens(title);
    let has_unit = (0..tokens.len()).any(|index| is_unit(&tokens, index));
    let has_amount_word = tokens.iter().copied().any(is_amount_word);
    let is_scale = |&index: &usize| {
        let token = tokens[index];
        let previous = index.checked_sub(1).map_or("", |previous| tokens[previous]);
        let next = tokens.get(index + 1).copied().unwrap_or_default();
        let (before, after) = split_around(title, token);
        // A letter that continues a phrase names something, as in `Firm B`.
        let is_identifier = token.len() == 1
            && before.trim_end().ends_with(previous)
            && !is_listed("is are", previous);
        let is_proper_name = !previous.eq_ignore_ascii_case("in")
            && token.contains(char::is_lowercase)
            && [token, next].iter().all(|word| word.starts_with(char::is_uppercase));
        let has_context = previous.eq_ignore_ascii_case("in")
            || [previous, next].into_iter().any(is_currency)
            || is_amount_word(previous)
            || before.strip_suffix('1').is_some_and(ends_with_operator)
            || before.ends_with(['(', '[']) && after.starts_with([')', ']'])
            || next.is_empty()
                && (has_unit || has_amount_word && is_plain(previous) && !is_identifier)
            || STATE_CODES.contains(&token) && (previous.is_empty() || is_plain(previous));
        SCALE_WORDS.iter().any(|word| is_form_of(token, word)) && !STATE_CODES.contains(&token)
            || SCALE_ABBREVIATIONS.iter().any(|word| is_form_of(token, word)) && has_context
            || SCALE_STEMS.split(' ').any(|stem| {
                token
                    .to_lowercase()
                    .strip_prefix(stem)
                    .is_some_and(|ending| ending.len() <= 3 || !is_proper_name)
            })
            || is_listed("decimal decimals dp", token)
                && tokens.iter().any(|word| is_listed("implied implicit assumed", word))
            || token.ends_with(SCALE_NUMERALS)
            || is_scaled_currency(token)
    };
    let word = (0..tokens.len()).find(is_scale).map(|index| tokens[index]);
    word.or_else(|| find_factor(title)).or_else(|| find_power(title)).map(str::to_owned)
}

/// Returns an unknown word that stands where a scale could, if `title` names a unit: beside that unit,
/// after `in`, or first in brackets. No list has every way to write a scale.
fn find_unknown_word(title: &str) -> Option<String> {
    let title = normalize_dollars(title);
    let tokens = split_tokens(&title);
    (0..tokens.len()).find(|&index| is_unit(&tokens, index))?;
    let is_word =
        |index: usize, word| tokens.get(index).is_some_and(|token| is_form_of(token, word));
    let may_be_scale = |&index: &usize| {
        is_unit(&tokens, index + 1)
            || is_word(index + 1, "of") && is_unit(&tokens, index + 2)
            || index > 0 && (is_unit(&tokens, index - 1) || is_word(index - 1, "in"))
            || split_around(&title, tokens[index]).0.ends_with(['(', '['])
    };
    let mut words = (0..tokens.len()).filter(may_be_scale).map(|index| tokens[index]);
    let mut numbers = title.split(|character: char| !character.is_ascii_digit());
    (words.find(|word| !is_plain(word)))
        .or_else(|| numbers.find(|number| number.len() > 2 && number.trim_end_matches('0') == "1"))
        .map(str::to_owned)
}

/// Returns whether the token at `index` is a currency, or announces a unit of measure.
fn is_unit(tokens: &[&str], index: usize) -> bool {
    let Some(token) = tokens.get(index) else { return false };
    let is_department = index > 0 && is_listed("business trading", tokens[index - 1]);
    is_currency(token) || UNIT_WORDS.iter().any(|word| is_form_of(token, word)) && !is_department
}

/// Returns whether the name of an unknown column only states a unit, as a title may.
pub(super) fn is_unit_note(name: &str) -> bool {
    if name.len() > MAX_QUOTED_ROW_BYTES {
        return false;
    }
    let (tokens, scale_word) = (split_tokens(name), find_scale_word(name));
    tokens.iter().all(|&token| is_plain(token) || scale_word.as_deref() == Some(token))
        && (scale_word.is_some() || tokens.iter().any(|token| token.eq_ignore_ascii_case("in")))
}

fn is_amount_word(token: &str) -> bool {
    AMOUNT_WORDS.iter().any(|word| is_form_of(token, word))
}

/// Returns whether `text` ends with a multiplication sign.
fn ends_with_operator(text: &str) -> bool {
    text.trim_end().ends_with(['x', 'X', '×', '*'])
}

fn is_plain(token: &str) -> bool {
    let mut words = PLAIN_WORDS.split(' ').chain(AMOUNT_WORDS).chain(UNIT_WORDS);
    words.any(|word| token.eq_ignore_ascii_case(word) || is_form_of(token, word))
        || is_listed(MONTHS, token)
        || is_currency(token)
}

/// Finds `10^6`, `10**6`, `10⁶` and `1e6`, unless a digit precedes it.
fn find_power(title: &str) -> Option<&str> {
    title.split_whitespace().find(|word| {
        word.match_indices('1').any(|(index, _)| {
            let rest = split_around(title, &word[index..=index]).1;
            let operator = rest.strip_prefix('0').unwrap_or_default().trim_start();
            let exponent = rest.trim_start_matches(['0', '.']).strip_prefix(['e', 'E']);
            let digits = exponent.unwrap_or_default().trim_start_matches(['+', '-']);
            !word[..index].ends_with(|character: char| character.is_ascii_digit())
                && (operator.starts_with(|character| "^⁻⁰¹²³⁴⁵⁶⁷⁸⁹".contains(character))
                    || operator.starts_with("**")
                    || digits.starts_with(|character: char| character.is_ascii_digit()))
        })
    })
}

/// Finds `000` or `1,000` anywhere, and any power of ten after `in` or a multiplication sign.
fn find_factor(title: &str) -> Option<&str> {
    let is_numeric = |character: char| character.is_ascii_digit() || ",.:/-".contains(character);
    let numbers = title.split(|character| !is_numeric(character));
    numbers.map(|number| number.trim_matches([',', '.', ':', '/', '-'])).find(|number| {
        let digits = number.replace([',', '.'], "");
        let has_prefix = |prefix| title.to_lowercase().contains(&format!("{prefix}{number}"));
        let before = split_around(title, number).0;
        let is_identifier = before.strip_suffix('-').is_some_and(|name| {
            let is_code = |word: &str| !is_listed(FACTOR_WORDS, word) && !is_plain(word);
            name.ends_with(char::is_alphabetic) && split_tokens(name).pop().is_some_and(is_code)
        });
        matches!(&digits[..], "000" | "1000" | "000000" | "1000000") && !is_identifier
            || digits.len() > 1
                && digits.trim_end_matches('0') == "1"
                && (["in ", "units of "].into_iter().any(has_prefix) || ends_with_operator(before))
    })
}

/// Returns what `title` may name as a currency: a known one by its code or symbol, and any other as
/// it is written.
fn list_currencies(title: &str) -> Vec<String> {
    let title = normalize_dollars(title);
    let tokens = split_tokens(&title);
    let find_currency = |(index, &token): (usize, &&str)| {
        let mut earlier = tokens[..index]
            .iter()
            .rev()
            .map(|word| word.to_lowercase())
            .filter(|word| word != "are");
        let [previous, subject] = [(); 2].map(|()| earlier.next().unwrap_or_default());
        let is_unit_statement = match &previous[..] {
            "in" => {
                subject.is_empty()
                    || is_amount_word(&subject)
                    || title.contains(&format!("(in {token}"))
            }
            "currency" | "ccy" => title.contains(&format!(": {token}")),
            _ => false,
        };
        // `Canadian dollars` and `HK$` are not the dollars of every book.
        if is_form_of(token, "dollar") && !["", "in"].contains(&&previous[..]) {
            return Some(tokens[index - 1..=index].join(" "));
        }
        let is_expected = ["currency", "ccy"].contains(&&previous[..])
            || previous == "in" && (!is_listed(ADJECTIVES, token) || index + 1 == tokens.len())
            || !token.eq_ignore_ascii_case("all") && title.contains(&format!("({token})"));
        let is_stated = is_unit_statement
            || is_currency(token)
            || is_expected && is_listed(AMBIGUOUS_CURRENCIES, token);
        is_stated.then(|| match parse_currency(token) {
            Some(name) => name.into(),
            None if is_listed(CURRENCY_CODES, token) => token.to_uppercase(),
            None => token.into(),
        })
    };
    tokens.iter().enumerate().filter_map(find_currency).collect()
}

fn normalize_dollars(title: &str) -> String {
    let title = title.replace("U.S.", "US").replace("US$", "USD");
    let names = ["US dollars", "US Dollars", "US dollar", "US Dollar"];
    names.iter().fold(title, |title, name| title.replace(name, "USD "))
}

/// Returns whether `token` can only be a currency's code, name or symbol, in any letter case.
fn is_currency(token: &str) -> bool {
    let is_symbol = |character| matches!(character, '$' | '¢'..='¥' | '฿' | '元' | '円' | '원' | '\u{20a0}'..='\u{20cf}');
    let is_named = is_listed(CURRENCY_CODES, token)
        || is_listed(CURRENCY_NAMES, token)
        || token.strip_suffix(['s', 'S']).is_some_and(|name| is_listed(CURRENCY_NAMES, name));
    parse_currency(token).is_some()
        || token.ends_with(is_symbol)
        || is_named && !is_listed(AMBIGUOUS_CURRENCIES, token)
}

/// Ignores the letter case.
fn is_listed(list: &str, token: &str) -> bool {
    let token = token.to_lowercase();
    list.split(' ').any(|entry| entry.eq_ignore_ascii_case(&token))
}

/// Returns the runs of letters, with any `$` that follows, and the other currency symbols.
fn split_tokens(title: &str) -> Vec<&str> {
    let parts = title.split_inclusive(|character: char| !character.is_alphabetic());
    let tokens = parts.flat_map(|part| {
        let word = part.trim_end_matches(|character: char| !character.is_alphabetic());
        let sign = &part[word.len()..];
        if sign == "$" {
            return [part, ""];
        }
        [word, if is_currency(sign) { sign } else { "" }]
    });
    tokens.filter(|token| !token.is_empty() && !is_other_notation(title, token)).collect()
}

/// Returns whether the characters around `token` show that it is no unit: `T-1`, `08T16:00Z`, `8th`,
/// `b/f`, `p.m.`, and the surname in `Prepared by Mark Lei`.
fn is_other_notation(title: &str, token: &str) -> bool {
    let (before, after) = split_around(title, token);
    let is_digit = |character: char| character.is_ascii_digit();
    let is_letter = |character: char| character.is_alphabetic();
    let is_single_letter = |text: Option<&str>| text.is_some_and(|text| text.len() == 1);
    let previous = before.strip_suffix('/').and_then(|text| text.rsplit(|c| !is_letter(c)).next());
    let next = after.strip_prefix('/').and_then(|text| text.split(|c| !is_letter(c)).next());
    let is_meridiem = |text: &str| {
        text.strip_suffix(['a', 'p']).is_some_and(|time| time.trim_end().ends_with(is_digit))
    };
    let author = before.rsplit_once("ed by ").map(|(_, author)| author.trim_end());
    token == "T" && after.trim_start_matches(['+', '-']).starts_with(is_digit)
        || is_listed("st nd rd th z", token) && before.ends_with(is_digit)
        || token.len() == 1 && (is_single_letter(previous) || is_single_letter(next))
        || is_listed("a p", token) && after.starts_with(".m")
        || token == "m" && before.strip_suffix('.').is_some_and(is_meridiem)
        || is_listed(CURRENCY_NAMES, token)
            && token.starts_with(char::is_uppercase)
            && author.is_some_and(|author| author.chars().all(is_letter) && !is_plain(author))
}

/// Returns the text before and after `part`, which must be a slice of `title`.
fn split_around<'a>(title: &'a str, part: &str) -> (&'a str, &'a str) {
    let start = part.as_ptr().addr() - title.as_ptr().addr();
    (&title[..start], &title[start + part.len()..])
}

fn is_form_of(token: &str, word: &str) -> bool {
    token.strip_suffix(['s', 'S']).unwrap_or(token).eq_ignore_ascii_case(word)
}

fn is_abbreviation(token: &str) -> bool {
    SCALE_ABBREVIATIONS.iter().any(|abbreviation| abbreviation.eq_ignore_ascii_case(token))
}

/// Matches `TEUR`, `USDm`, and `GBp` for pence.
fn is_scaled_currency(token: &str) -> bool {
    // Most codes in lower case would also match the ends of words, such as `mars`.
    let is_pair = |scale: &str, currency: &str| {
        is_abbreviation(scale)
            && is_currency(currency)
            && currency.strip_suffix('$').is_none_or(str::is_empty)
            && (scale == "k"
                || parse_currency(currency).is_some()
                || !is_listed(CURRENCY_CODES, currency)
                || !currency.contains(char::is_lowercase))
    };
    let mut pairs = token.char_indices().map(|(index, _)| token.split_at(index));
    token == "GBp" || pairs.any(|(first, second)| is_pair(first, second) || is_pair(second, first))
}

fn parse_currency(token: &str) -> Option<&'static str> {
    match Unit::parse(token) {
        Some(Unit::CurrencyCode(name) | Unit::CurrencySymbol(name)) => Some(name),
        _ => CURRENCY_WORDS.iter().find(|(word, _)| is_form_of(token, word)).map(|pair| pair.1),
    }
}
