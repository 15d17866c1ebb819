//! Finds the units that a row above the header may state. Such a row is skipped, so its unit would
//! not be applied.

use super::unit::Unit;

/// Each may also end with `s`.
#[rustfmt::skip]
const SCALE_WORDS: [&str; 31] = [
    "hundred", "thousand", "million", "billion", "trillion", "lakh", "crore", "tausend", "millier",
    "millionen", "tsd", "thou", "mio", "mil", "mln", "mrd", "bln", "cent", "penny", "pence",
    "percent", "gbx", "mill", "milliard", "bil", "lac", "mn", "bn", "tn",
    "scale", "scaled",
];
/// These are also initials, so they count only in parentheses, after `in`, or beside a currency.
const SCALE_ABBREVIATIONS: [&str; 8] = ["k", "t", "m", "b", "c", "mm", "mn", "bn"];
/// A title that names a currency or a unit may have only these words besides, each also with an `s`.
const PLAIN_WORDS: &str = "\
    a account all and are as at book by ccy clearing close currency daily data date day end eod file \
    firm for from in is margin member of on page portfolio position report reporting settlement shown \
    statement summary the time to unit utc gmt jan january feb february mar march apr april may jun \
    june jul july aug august sep september oct october nov november dec december";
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

/// Returns a word of `title` that may multiply the numbers below it.
pub(super) fn find_scale_word(title: &str) -> Option<String> {
    let title = &normalize_dollars(title);
    let tokens = split_tokens(title);
    let is_scale = |&index: &usize| {
        let token = tokens[index];
        let previous = index.checked_sub(1).map_or("", |previous| tokens[previous]);
        let next = tokens.get(index + 1).copied().unwrap_or_default();
        let has_context = previous.eq_ignore_ascii_case("in")
            || [previous, next].into_iter().any(is_currency)
            || AMOUNT_WORDS.iter().any(|word| is_form_of(previous, word))
            || title.contains(&format!("({token})"));
        SCALE_WORDS.iter().any(|word| is_form_of(token, word))
            || is_abbreviation(token) && has_context
            || is_scaled_currency(token)
    };
    let word = (0..tokens.len()).find(is_scale).map(|index| tokens[index]);
    word.or_else(|| find_factor(title)).map(str::to_owned)
}

/// Returns a word that is not known to leave the unit unchanged, if `title` speaks of a unit. No list
/// has every way to write a scale.
pub(super) fn find_unknown_word(title: &str) -> Option<String> {
    let title = normalize_dollars(title);
    let tokens = split_tokens(&title);
    let is_plain = |token: &str| {
        PLAIN_WORDS
            .split(' ')
            .chain(AMOUNT_WORDS)
            .any(|word| token.eq_ignore_ascii_case(word) || is_form_of(token, word))
            || is_currency(token)
    };
    let mut numbers = title.split(|character: char| !character.is_ascii_digit());
    let unknown = tokens.iter().copied().find(|token| !is_plain(token));
    let unknown = unknown
        .or_else(|| numbers.find(|number| number.len() > 2 && number.trim_end_matches('0') == "1"));
    let has_unit = tokens.iter().any(|token| is_currency(token) || is_form_of(token, "unit"));
    unknown.filter(|_| has_unit).map(str::to_owned)
}

/// Finds `000` or `1,000` anywhere, and any power of ten after `in` or `x`.
fn find_factor(title: &str) -> Option<&str> {
    let is_numeric = |character: char| character.is_ascii_digit() || ",.:/-".contains(character);
    let numbers = title.split(|character| !is_numeric(character));
    numbers.map(|number| number.trim_matches([',', '.', ':'])).find(|number| {
        let digits = number.replace([',', '.'], "");
        let has_prefix = |prefix| title.to_lowercase().contains(&format!("{prefix}{number}"));
        matches!(&digits[..], "000" | "1000" | "000000" | "1000000")
            || digits.len() > 1
                && digits.trim_end_matches('0') == "1"
                && ["in ", "x ", "x", "units of "].into_iter().any(has_prefix)
    })
}

/// Returns what `title` may name as a currency: a known one by its code or symbol, and any other as
/// it is written.
pub(super) fn list_currencies(title: &str) -> Vec<String> {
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
                    || AMOUNT_WORDS.iter().any(|word| is_form_of(&subject, word))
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
