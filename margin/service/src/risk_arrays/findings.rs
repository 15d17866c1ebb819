//! Compares risk arrays with the market data, before they are in force.

use std::fmt;

use selex_service::Revision;

use super::plausibility::{Extremes, ListedArray, check_arrays};
use super::{RiskArrays, trim_symbol};
use crate::revision::MarginRevision;
use crate::{Decimal, MarketData, Name};

/// Something about one instrument's array that the clearing house must know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArrayFinding {
    pub instrument: Name,
    pub kind: FindingKind,
    /// Whether it concerns only a few rows of a product, as in a correct option chain.
    pub is_outlier: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FindingKind {
    MissingOption,
    /// A long option loses more than one contract is worth.
    ExcessLoss {
        loss: Decimal,
        value: Decimal,
    },
    /// A long option loses more than it gains, by more than the scenarios' skew explains.
    ReversedSign {
        loss: Decimal,
        gain: Decimal,
    },
    /// A long option loses only a small part of what one contract is worth.
    BelowValue {
        loss: Decimal,
        value: Decimal,
    },
    NoLoss,
    NoGain,
    /// An option with a negligible price gains in no scenario.
    Worthless,
    /// The array prevents the removal of its expired instrument.
    Expired,
    MissingLinear,
    /// A linear instrument's largest profit or loss is far below that of its risk class.
    BelowClass {
        amount: Decimal,
        class_amount: Decimal,
    },
}

impl ArrayFinding {
    pub(super) fn new(instrument: Name, kind: FindingKind) -> Self {
        Self { instrument, kind, is_outlier: false }
    }

    /// Returns whether the arrays need the clearing house's confirmation while `revision` is activated.
    /// Otherwise it is a warning.
    pub fn is_doubtful(&self, revision: Revision) -> bool {
        match self.kind {
            FindingKind::MissingLinear | FindingKind::Worthless => false,
            FindingKind::Expired => !revision.keeps_names_with_arrays(),
            _ => !self.is_outlier,
        }
    }

    /// Returns a label that the findings of one kind share.
    pub fn get_label(&self) -> &'static str {
        match self.kind {
            FindingKind::MissingOption => "missing option",
            FindingKind::ExcessLoss { .. } => "excess loss",
            FindingKind::ReversedSign { .. } => "reversed sign",
            FindingKind::BelowValue { .. } => "below value",
            FindingKind::Worthless => "worthless option",
            FindingKind::Expired => "expired instrument",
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
            FindingKind::ReversedSign { loss, gain } => write!(
                formatter,
                "a long {name} loses up to {loss} and gains at most {gain}, but an option gains more \
                 than it loses; a loss must be negative, unlike in a SPAN file"
            ),
            FindingKind::BelowValue { loss, value } => write!(
                formatter,
                "a long {name} loses at most {loss}, but the option is worth {value}; a profit must \
                 include the multiplier, and have the book's unit"
            ),
            FindingKind::Worthless => write!(
                formatter,
                "option {name} is worthless in all scenarios, so a short position needs no margin"
            ),
            FindingKind::Expired => write!(
                formatter,
                "{name} has expired; omit its row, which prevents its removal, or before revision 5 \
                 applies to a later listing of that name"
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
                 must include the multiplier, and have the book's unit"
            ),
        }
    }
}

/// Returns at most one finding per instrument. `arrays` have the unit of `market`, whose instruments
/// are valid.
pub fn compare_arrays(arrays: Option<&RiskArrays>, market: &MarketData) -> Vec<ArrayFinding> {
    let mut is_listed = vec![false; arrays.map_or(0, |arrays| arrays.symbols.len())];
    let (mut findings, mut listed) = (Vec::new(), Vec::new());
    for instrument in &market.instruments {
        let symbol = instrument.name.to_string();
        let row = arrays.and_then(|it| Some((it, it.find_index(symbol.as_bytes())?)));
        row.iter().for_each(|&(_, index)| is_listed[index] = true);
        let kind = match row {
            Some((arrays, index)) => {
                listed.extend(ListedArray::new(instrument, arrays.find_extremes(index), market));
                None
            }
            None if instrument.terms.is_expired => None,
            None if instrument.terms.is_option => Some(FindingKind::MissingOption),
            None => arrays.map(|_| FindingKind::MissingLinear),
        };
        findings.extend(kind.map(|kind| ArrayFinding::new(instrument.name.clone(), kind)));
    }
    findings.extend(check_arrays(&listed, market));
    let Some(arrays) = arrays else { return findings };
    // The terms of a later listing are unknown, but no instrument is without risk.
    let unlisted = (0..is_listed.len()).filter(|&index| !is_listed[index]);
    for index in unlisted.filter(|&index| arrays.find_extremes(index).get_largest() == 0) {
        let name = String::from_utf8_lossy(trim_symbol(&arrays.symbols[index])).parse().ok();
        findings.extend(name.map(|it| ArrayFinding::new(it, FindingKind::NoGain)));
    }
    findings
}

impl RiskArrays<'_> {
    fn find_extremes(&self, index: usize) -> Extremes {
        let profits = self.get_array(index).iter().map(|&bytes| i32::from_le_bytes(bytes));
        let (min, max) = profits.fold((0, 0), |(min, max), it| (it.min(min), it.max(max)));
        Extremes { loss: -i128::from(min), gain: max.into() }
    }
}
