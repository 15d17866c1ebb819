//! The facts that the array of a listed instrument must agree with (journal/checking-risk-arrays.md).
//! All amounts are minor units per contract.

use std::collections::BTreeMap;

use super::{ArrayFinding, FindingKind};
use crate::limits::MAX_MULTIPLIER_SCALE;
use crate::unit::{Unit, VALUE_PER_AMOUNT};
use crate::{Instrument, MarketData};

const BASIS_POINTS_PER_UNIT: i128 = 10_000;
const UNIT_MULTIPLIER: i128 = 10i128.pow(MAX_MULTIPLIER_SCALE as u32);
/// A pricing model's price may exceed the market's by the latter divided by this.
const MODEL_PRICE_TOLERANCE_DIVISOR: i128 = 3;
/// A linear instrument moves by at least its class's largest shock divided by this.
const MAX_CLASS_RATIO: i128 = 10;
/// An option is leveraged, so it can lose at least its value divided by this.
const MAX_VALUE_RATIO: i128 = 20;
/// With a smaller multiplier, correct arrays may have the size of those for one unit.
const MIN_DETECTABLE_MULTIPLIER: i128 = 4 * UNIT_MULTIPLIER;
/// An option's price is negligible up to its group's largest move divided by this.
const NEGLIGIBLE_VALUE_DIVISOR: i128 = 100;
/// An option far out of the money gains at least this many times its loss, in any unit.
const MIN_FAR_OPTION_GAIN_RATIO: i128 = 8;
/// Unusual arrays are outliers if a group has more than this many options for each.
const OPTIONS_PER_OUTLIER: usize = 4;
/// Time decay explains a loss up to the group's largest move divided by this.
const TIME_DECAY_DIVISOR: i128 = 10;
/// The limit on the skew of the scenarios, so that wrong linear arrays do not hide a reversed sign.
const MAX_SKEW_PERCENT: i128 = 200;
/// How far the loss of a group's options may exceed their gain, beyond the skew.
const MAX_GROUP_LOSS_PERCENT: i128 = 110;
/// The same for one option, whose underlying may have more skew than the average.
const MAX_OPTION_LOSS_PERCENT: i128 = 150;

/// The largest loss and the largest gain of an array, each at least 0, or their sums over several.
#[derive(Clone, Copy, Default)]
pub(super) struct Extremes {
    pub loss: i128,
    pub gain: i128,
}

impl Extremes {
    pub fn get_largest(self) -> i128 {
        self.loss.max(self.gain)
    }

    fn add_extremes(self, other: Self) -> Self {
        Self { loss: self.loss + other.loss, gain: self.gain + other.gain }
    }
}

pub(super) struct ListedArray<'a> {
    instrument: &'a Instrument,
    extremes: Extremes,
    /// In units of [`UNIT_MULTIPLIER`].
    multiplier: i128,
    /// An option's value, or a linear instrument's move under its class's largest shock.
    reference: i128,
}

impl<'a> ListedArray<'a> {
    /// Returns `None` if `instrument` is invalid.
    pub fn new(
        instrument: &'a Instrument,
        extremes: Extremes,
        market: &MarketData,
    ) -> Option<Self> {
        let quote = instrument.compute_quote(Unit::new(market.currency.as_ref())).ok()?;
        let value = i128::from(quote.value / VALUE_PER_AMOUNT);
        let shocks = market.risk_classes[usize::from(instrument.risk_class)].shocks;
        let shock = i128::from(shocks.into_iter().map(i16::unsigned_abs).max()?);
        let reference = match instrument.terms.is_option {
            true => value,
            false => value.abs() * shock / BASIS_POINTS_PER_UNIT,
        };
        let multiplier = instrument.multiplier.normalize().rescale(MAX_MULTIPLIER_SCALE)?;
        Some(Self { instrument, extremes, multiplier: multiplier.get_mantissa(), reference })
    }

    fn is_option(&self) -> bool {
        self.instrument.terms.is_option
    }

    /// Returns the amount that `reference` is compared with.
    fn get_size(&self) -> i128 {
        if self.is_option() { self.extremes.loss } else { self.extremes.get_largest() }
    }

    /// Returns whether the array would also fit a contract of one unit.
    fn fits_one_unit(&self) -> bool {
        // The array is rounded.
        let size = (self.get_size() - 1).max(0);
        let fits_reference = if self.is_option() {
            let limit = self.reference + self.reference / MODEL_PRICE_TOLERANCE_DIVISOR;
            size * self.multiplier <= limit * UNIT_MULTIPLIER
        } else {
            // A scenario may exceed the class's shock by any factor, so the reading with the smaller
            // ratio to `reference` counts.
            (size * size).saturating_mul(self.multiplier)
                <= self.reference.saturating_pow(2).saturating_mul(UNIT_MULTIPLIER)
        };
        self.multiplier >= MIN_DETECTABLE_MULTIPLIER && fits_reference
    }
}

/// The unexpired instruments with one multiplier. The market data names no underlying, so they stand for
/// one product. A wrong unit or sign affects all its rows, which shows where one row would be plausible.
#[derive(Clone, Copy, Default)]
struct Group {
    largest_move: i128,
    largest_linear_move: i128,
    option_count: usize,
    option_sums: Extremes,
    /// Whether an option's array is too large for one unit.
    has_scaled_option: bool,
    linear_count: usize,
    /// The linear instruments whose arrays would fit one unit.
    unscaled_linear_count: usize,
}

/// Returns at most one finding per array.
pub(super) fn check_arrays(arrays: &[ListedArray], market: &MarketData) -> Vec<ArrayFinding> {
    let (mut groups, mut linear_sums) = (BTreeMap::<_, Group>::new(), Extremes::default());
    for array in arrays.iter().filter(|array| !array.instrument.terms.is_expired) {
        let group = groups.entry(array.multiplier).or_default();
        group.largest_move = group.largest_move.max(array.extremes.get_largest());
        if array.is_option() {
            group.option_count += 1;
            group.option_sums = group.option_sums.add_extremes(array.extremes);
            group.has_scaled_option |= !array.fits_one_unit();
        } else {
            group.largest_linear_move = group.largest_linear_move.max(array.get_size());
            linear_sums = linear_sums.add_extremes(array.extremes);
            group.linear_count += 1;
            group.unscaled_linear_count += usize::from(array.fits_one_unit());
        }
    }
    let smaller_sum = linear_sums.loss.min(linear_sums.gain).max(1);
    let skew_percent = (100 * linear_sums.get_largest() / smaller_sum).clamp(100, MAX_SKEW_PERCENT);
    let unit = Unit::new(market.currency.as_ref());
    let (mut findings, mut unusual) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for array in arrays {
        let create_finding = |kind| ArrayFinding::new(array.instrument.name.clone(), kind);
        match groups.get(&array.multiplier).filter(|_| !array.instrument.terms.is_expired) {
            None => findings.push(create_finding(FindingKind::Expired)),
            Some(group) if !array.is_option() => {
                findings.extend(check_linear(array, group, unit).map(|verdict| match verdict {
                    Verdict::Definite(kind) => create_finding(kind),
                    Verdict::Unusual(kind) => {
                        ArrayFinding { is_outlier: true, ..create_finding(kind) }
                    }
                }));
            }
            Some(group) => match check_option(array, group, skew_percent, unit) {
                Some(Verdict::Definite(kind)) => findings.push(create_finding(kind)),
                Some(Verdict::Unusual(kind)) => {
                    unusual.entry(array.multiplier).or_default().push(create_finding(kind));
                }
                None => {}
            },
        }
    }
    for (multiplier, others) in unusual {
        let is_outlier = others.len() * OPTIONS_PER_OUTLIER < groups[&multiplier].option_count;
        findings.extend(others.into_iter().map(|finding| ArrayFinding { is_outlier, ..finding }));
    }
    findings
}

enum Verdict {
    Definite(FindingKind),
    /// A few instruments of a correct group have such an array, as where volatility offsets an option's move.
    Unusual(FindingKind),
}

fn check_linear(array: &ListedArray, group: &Group, unit: Unit) -> Option<Verdict> {
    let (amount, class_amount) = (array.get_size(), array.reference);
    let create_kind = || {
        let [amount, class_amount] = [amount, class_amount].map(|it| unit.format_amount(it));
        FindingKind::BelowClass { amount, class_amount }
    };
    Some(match array.extremes {
        Extremes { gain: 0, .. } => Verdict::Definite(FindingKind::NoGain),
        Extremes { loss: 0, .. } => Verdict::Definite(FindingKind::NoLoss),
        _ if amount * MAX_CLASS_RATIO < class_amount => Verdict::Definite(create_kind()),
        _ if !array.fits_one_unit() => return None,
        // One instrument with an extreme scenario must not hide the others.
        _ if 2 * group.unscaled_linear_count > group.linear_count => {
            Verdict::Definite(create_kind())
        }
        _ => Verdict::Unusual(create_kind()),
    })
}

fn check_option(
    array: &ListedArray,
    group: &Group,
    skew_percent: i128,
    unit: Unit,
) -> Option<Verdict> {
    let (Extremes { loss, gain }, value) = (array.extremes, array.reference);
    let [stated_loss, stated_gain, stated_value] =
        [loss, gain, value].map(|amount| unit.format_amount(amount));
    // An option gains more than it loses, so only then can the sign be right and the model's price higher.
    let tolerance = if loss <= gain { value / MODEL_PRICE_TOLERANCE_DIVISOR } else { 0 };
    // The array and `value` are both rounded.
    if loss > value + tolerance + 1 {
        let kind = FindingKind::ExcessLoss { loss: stated_loss, value: stated_value };
        return Some(Verdict::Definite(kind));
    }
    // The market's price is then the smallest increment, and the model's may be far below it.
    let is_negligible = value * NEGLIGIBLE_VALUE_DIVISOR <= group.largest_move;
    let below_value = FindingKind::BelowValue { loss: stated_loss, value: stated_value };
    let reversed_sign = FindingKind::ReversedSign { loss: stated_loss, gain: stated_gain };
    let compute_excess = |Extremes { loss, gain }, max_percent: i128| {
        loss - gain * skew_percent * max_percent / (100 * 100)
    };
    // An option deep in the money moves like its underlying, whatever its price.
    let moves_like_linear = (1..=2 * loss).contains(&group.largest_linear_move);
    let is_below_value = loss * MAX_VALUE_RATIO < value && !moves_like_linear;
    // An option near its expiry has that ratio too, but can lose most of its price.
    let loses_price_of_one_unit =
        array.fits_one_unit() && 2 * loss * array.multiplier >= value * UNIT_MULTIPLIER;
    // The array is rounded.
    let is_far_out_of_the_money =
        gain >= MIN_FAR_OPTION_GAIN_RATIO * (loss - 1) && !loses_price_of_one_unit;
    let decay = group.largest_move / TIME_DECAY_DIVISOR;
    Some(match (loss, gain) {
        (_, 0) if is_negligible => Verdict::Definite(FindingKind::Worthless),
        (0, 0) => Verdict::Definite(FindingKind::NoGain),
        (1.., _) if !group.has_scaled_option => Verdict::Definite(below_value),
        // A group may also have options on a far more expensive underlying.
        _ if is_negligible && (is_far_out_of_the_money || !is_below_value) => return None,
        _ if loss > gain && compute_excess(group.option_sums, MAX_GROUP_LOSS_PERCENT) > 0 => {
            Verdict::Definite(reversed_sign)
        }
        (_, 0) => Verdict::Unusual(FindingKind::NoGain),
        (0, _) => Verdict::Unusual(FindingKind::NoLoss),
        _ if is_below_value => Verdict::Unusual(below_value),
        _ if compute_excess(array.extremes, MAX_OPTION_LOSS_PERCENT) > decay => {
            Verdict::Unusual(reversed_sign)
        }
        _ => return None,
    })
}
