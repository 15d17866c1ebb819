//! The units that a cell or a column's name may state, and the rule that a book has one currency.

use std::sync::OnceLock;

/// Each currency that a cell may name beside a number, with its symbol if it has one. Any three
/// letters would also match words that change the value, such as `mio`.
#[rustfmt::skip]
const CURRENCIES: [(&str, &str); 24] = [
    ("USD", "$"), ("AUD", "$"), ("CAD", "$"), ("HKD", "$"), ("MXN", "$"), ("NZD", "$"),
    ("SGD", "$"), ("TWD", "$"), ("EUR", "€"), ("GBP", "£"), ("JPY", "¥"), ("CNY", "¥"),
    ("INR", "₹"), ("KRW", "₩"), ("BRL", "R$"), ("AED", ""), ("CHF", ""), ("CNH", ""),
    ("DKK", ""), ("NOK", ""), ("PLN", ""), ("SEK", ""), ("TRY", ""), ("ZAR", ""),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Percent,
    BasisPoints,
    CurrencyCode(&'static str),
    CurrencySymbol(&'static str),
}

impl Unit {
    pub fn parse(name: &str) -> Option<Self> {
        match &name.to_ascii_lowercase()[..] {
            "%" | "pct" | "percent" => return Some(Self::Percent),
            "bp" | "bps" | "basis points" => return Some(Self::BasisPoints),
            _ => {}
        }
        let name = normalize_currency_code(name);
        CURRENCIES.iter().find_map(|&(code, symbol)| match &name[..] {
            "" => None,
            name if name == code => Some(Self::CurrencyCode(code)),
            name => (name == symbol).then_some(Self::CurrencySymbol(symbol)),
        })
    }

    pub fn is_currency(self) -> bool {
        matches!(self, Self::CurrencyCode(_) | Self::CurrencySymbol(_))
    }

    /// Two currencies are compared with the book's instead, since a symbol may denote a code.
    pub fn conflicts_with(self, other: Self) -> bool {
        self != other && !(self.is_currency() && other.is_currency())
    }
}

/// Returns the code in upper case, except one of a minor unit: `GBp` is pence, and `ZAr` is cents.
fn normalize_currency_code(code: &str) -> String {
    match code.as_bytes() {
        [b'A'..=b'Z', b'A'..=b'Z', b'a'..=b'z'] => code.into(),
        _ => code.to_ascii_uppercase(),
    }
}

/// The currency that the files of an import have stated so far.
#[derive(Default)]
pub(crate) struct BookCurrency {
    code: OnceLock<String>,
    symbol: OnceLock<&'static str>,
    /// The currency in which the numbers are read.
    assumed_code: OnceLock<Option<String>>,
}

impl BookCurrency {
    /// Returns the stated code, or else the first of those that have the stated symbol.
    pub fn get_code(&self) -> Option<&str> {
        let has_stated_symbol = |(_, symbol): &&(_, &str)| self.symbol.get() == Some(symbol);
        self.code().or_else(|| CURRENCIES.iter().find(has_stated_symbol).map(|&(code, _)| code))
    }

    /// Returns [`Self::get_code`], and records that all numbers are read in it.
    pub fn assume_code(&self) -> Option<&str> {
        self.assumed_code.get_or_init(|| self.get_code().map(str::to_owned)).as_deref()
    }

    /// Returns the code if it has changed since [`Self::assume_code`].
    pub(super) fn find_late_code(&self) -> Option<&str> {
        let assumed = self.assumed_code.get()?.as_deref();
        self.get_code().filter(|&code| Some(code) != assumed)
    }

    /// Whether `name` is the code or the symbol of the book's currency.
    pub(super) fn has_name(&self, name: &str) -> bool {
        self.get_code().is_some_and(|code| code == name || has_symbol(code, name))
    }

    fn code(&self) -> Option<&str> {
        self.code.get().map(String::as_str)
    }

    /// Fails with the book's currency if `unit` is another.
    pub fn check_unit(&self, unit: Unit) -> Result<(), &str> {
        match unit {
            Unit::CurrencyCode(code) => self.check_code(code),
            Unit::CurrencySymbol(symbol) => self.check_symbol(symbol),
            Unit::Percent | Unit::BasisPoints => Ok(()),
        }
    }

    /// Fails with the book's currency if `code` is another.
    pub fn check_code(&self, code: &str) -> Result<(), &str> {
        if code.is_empty() || self.code() == Some(code) {
            return Ok(());
        }
        let code = normalize_currency_code(code);
        if let Some(symbol) = self.symbol.get().filter(|symbol| !has_symbol(&code, symbol)) {
            return Err(symbol);
        }
        let first = self.code.get_or_init(|| code.clone());
        if *first == code { Ok(()) } else { Err(first) }
    }

    fn check_symbol(&self, symbol: &'static str) -> Result<(), &str> {
        if let Some(code) = self.code().filter(|code| !has_symbol(code, symbol)) {
            return Err(code);
        }
        let first = self.symbol.get_or_init(|| symbol);
        if *first == symbol { Ok(()) } else { Err(first) }
    }
}

fn has_symbol(code: &str, symbol: &str) -> bool {
    CURRENCIES.contains(&(code, symbol))
}
