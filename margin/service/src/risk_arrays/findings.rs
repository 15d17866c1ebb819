//! Compares risk arrays with the market data, before they are in force.

use std::fmt;

use super::{RiskArrays, trim_symbol};
use crate::unit::{Unit, VALUE_PER_AMOUNT};
use crate::{Decimal, Instrument, MarketData, Name};

const BASIS_POINTS_PER_UNIT: i128 = 10_000;
/// A pricing model's price may exceed the market's by the latter divided by this.
const MODEL_PRICE_TOLERANCE_DIVISOR: i128 = 3;
/// An array this many times smaller than its class's shocks may lack the multiplier.
const MIN_CLASS_RATIO: i128 = 10;

/// Something about one instrument's array that the clearing house must know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArrayFinding {
    pub instrument: Name,
    pub kind: FindingKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FindingKind {
    MissingOption,
    /// A long option loses more than one contract is worth.
    ExcessLoss {
        loss: Decimal,
        value: Decimal,
    },
    NoLoss,
    NoGain,
    MissingLinear,
    /// A linear instrument's largest profit or loss is far below that of its risk class.
    BelowClass {
        amount: Decimal,
        class_amount: Decimal,
    },
}

impl ArrayFinding {
    /// Returns whether the arrays need the clearing house's confirmation. Otherwise it is a warning.
    pub fn is_doubtful(&self) -> bool {
        !matches!(self.kind, FindingKind::MissingLinear | FindingKind::BelowClass { .. })
    }

    /// Returns a label that the findings of one kind share.
    pub fn get_label(&self) -> &'static str {
        match self.kind {
            FindingKind::MissingOption => "missing option",
            FindingKind::ExcessLoss { .. } => "excess loss",
            FindingKind::NoLoss => "no loss",
            FindingKind::NoGain => "no gain",
            FindingKind::MissingLinear => "missing linear instrument",
            FindingKind::BelowClass { .. } => "below class",
        }
    }
}

impl fmt::Display for ArrayFinding {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let name = &self.instrument;
        match self.kind {
            FindingKind::MissingOption => {
                write!(formatter, "option {name} needs a row, or its holders have no margin")
            }
            FindingKind::ExcessLoss { loss, value } => write!(
                formatter,
                "a long {name} loses up to {loss}, but the option is worth only {value}; a loss must \
                 be negative, unlike in a SPAN file"
            ),
            FindingKind::NoLoss => {
                write!(formatter, "{name} loses in no scenario, so a long position needs no margin")
            }
            FindingKind::NoGain => {
                write!(
                    formatter,
                    "{name} gains in no scenario, so a short position needs no margin"
                )
            }
            FindingKind::MissingLinear => {
                write!(formatter, "{name} has no row, so its risk class margins it")
            }
            FindingKind::BelowClass { amount, class_amount } => write!(
                formatter,
                "{name} moves by at most {amount}, and by {class_amount} in its risk class; a profit \
                 must include the multiplier"
            ),
        }
    }
}

/// Returns at most one finding per instrument. `arrays` have the unit of `market`, whose instruments
/// are valid.
pub fn compare_arrays(arrays: Option<&RiskArrays>, market: &MarketData) -> Vec<ArrayFinding> {
    let mut is_listed = vec![false; arrays.map_or(0, |arrays| arrays.symbols.len())];
    let mut findings = Vec::new();
    for instrument in &market.instruments {
        let symbol = instrument.name.to_string();
        let row = arrays.and_then(|it| Some((it, it.find_index(symbol.as_bytes())?)));
        row.iter().for_each(|&(_, index)| is_listed[index] = true);
        let kind = match row {
            _ if instrument.terms.is_expired => None,
            Some((arrays, index)) => {
                check_extremes(arrays.find_extremes(index), instrument, market)
            }
            None if instrument.terms.is_option => Some(FindingKind::MissingOption),
            None => arrays.map(|_| FindingKind::MissingLinear),
        };
        findings
            .extend(kind.map(|kind| ArrayFinding { instrument: instrument.name.clone(), kind }));
    }
    let Some(arrays) = arrays else { return findings };
    // The terms of a later listing are unknown, but no instrument is without risk.
    let unlisted = (0..is_listed.len()).filter(|&index| !is_listed[index]);
    for index in unlisted.filter(|&index| arrays.find_extremes(index) == (0, 0)) {
        let name = String::from_utf8_lossy(trim_symbol(&arrays.symbols[index])).parse().ok();
        findings.extend(name.map(|it| ArrayFinding { instrument: it, kind: FindingKind::NoGain }));
    }
    findings
}

impl RiskArrays<'_> {
    /// Returns the largest loss and the largest gain of the array at `index`, each at least 0.
    fn find_extremes(&self, index: usize) -> (i128, i128) {
        let profits = self.get_array(index).iter().map(|&bytes| i32::from_le_bytes(bytes));
        let (min, max) = profits.fold((0, 0), |(min, max), it| (it.min(min), it.max(max)));
        (-i128::from(min), max.into())
    }
}

/// `loss` and `gain` are in minor units.
fn check_extremes(
    (loss, gain): (i128, i128),
    instrument: &Instrument,
    market: &MarketData,
) -> Option<FindingKind> {
    let unit = Unit::new(market.currency.as_ref());
    let quote = instrument.compute_quote(unit).ok()?;
    let (value, is_option) =
        (i128::from(quote.value / VALUE_PER_AMOUNT), instrument.terms.is_option);
    // An option gains more than it loses, so only then can the sign be right and the model's price higher.
    let tolerance = if loss <= gain { value / MODEL_PRICE_TOLERANCE_DIVISOR } else { 0 };
    // The array and `value` are both rounded.
    if is_option && loss > value + tolerance + 1 {
        let [loss, value] = [loss, value].map(|amount| unit.format_amount(amount));
        return Some(FindingKind::ExcessLoss { loss, value });
    }
    if gain == 0 {
        return Some(FindingKind::NoGain);
    }
    if loss == 0 && (!is_option || value > 0) {
        return Some(FindingKind::NoLoss);
    }
    let shocks = market.risk_classes[usize::from(instrument.risk_class)].shocks;
    let shock = shocks.into_iter().map(i16::unsigned_abs).max()?;
    let class_amount = value.abs() * i128::from(shock) / BASIS_POINTS_PER_UNIT;
    (!is_option && loss.max(gain) * MIN_CLASS_RATIO < class_amount).then(|| {
        let [amount, class_amount] =
            [loss.max(gain), class_amount].map(|it| unit.format_amount(it));
        FindingKind::BelowClass { amount, class_amount }
    })
}
