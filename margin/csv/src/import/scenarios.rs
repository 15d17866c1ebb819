//! Reads the risk classes. A shock is in basis points unless its cell or column says percent.

use selex_margin::RiskClass;
use selex_margin::limits::{RISK_CLASS_COUNT, SCENARIO_COUNT};

use super::index::NameIndex;
use super::source::Source;
use crate::schema::SCENARIOS;
use crate::table::{Cell, Number, Unit};

/// Shocks without a unit that are all smaller than this are more likely percentages.
const MIN_LARGEST_BARE_SHOCK: u16 = 50;
const BASIS_POINT_DIGITS_PER_PERCENT: u32 = 2;

pub(super) struct Scenarios {
    pub risk_classes: Vec<RiskClass>,
    index: NameIndex,
    /// Whether `risk_classes` has every row of the file.
    is_complete: bool,
}

impl Scenarios {
    pub fn read(source: &mut Source) -> Self {
        let table = source.open_table(&SCENARIOS);
        let mut index = NameIndex::new(SCENARIOS.file_name);
        let (mut risk_classes, is_export) = (Vec::new(), source.manifest.is_some());
        let row_count = table.map(|mut table| {
            table.read_rows(&mut source.errors, |[name_cell, shocks @ .., offset_group, band]| {
                let offset_group = offset_group.parse_optional(Cell::parse_name);
                let price_band_bp = band.parse_optional(parse_price_band);
                let (shocks, name) = (parse_shocks(shocks, is_export), name_cell.parse_name()?);
                let class = shocks.and_then(|shocks| {
                    if risk_classes.len() == RISK_CLASS_COUNT {
                        return name_cell.reject_with("the limit on classes is ", RISK_CLASS_COUNT);
                    }
                    let (offset_group, price_band_bp) = (offset_group?, price_band_bp?);
                    Some(RiskClass { name: name.clone(), shocks, offset_group, price_band_bp })
                });
                index.insert_value(name_cell, &name, class, &mut risk_classes)?;
                Some(Number::default())
            })
        });
        index.finish_file(source, row_count);
        let is_complete = row_count == Some(risk_classes.len() as u64);
        if is_complete && !is_export {
            check_offset_groups(&risk_classes, source);
        }
        Self { risk_classes, index, is_complete }
    }

    /// Returns the index of an instrument's class, which only then needs scenarios. The cell may be
    /// empty if all classes have the same shocks.
    pub fn find_class(&self, cell: Cell) -> Option<u8> {
        let index = match &self.risk_classes[..] {
            _ if !cell.is_empty() => self.index.find_index(cell)?,
            _ if !self.is_complete => return None,
            [first, others @ ..] if others.iter().all(|other| other.shocks == first.shocks) => 0,
            _ => return cell.reject_with("it must select a class of ", SCENARIOS.file_name),
        };
        cell.check_result(self.risk_classes[index as usize].validate()).map(|()| index as u8)
    }
}

/// A group of one class has no effect, so its name is probably misspelled.
fn check_offset_groups(classes: &[RiskClass], source: &mut Source) {
    let groups = classes.iter().filter_map(|class| class.offset_group.as_ref());
    for group in groups.clone() {
        if groups.clone().filter(|other| *other == group).count() == 1 {
            let message =
                format_args!("only one class has the offset_group {group}; correct or remove it");
            source.errors.add_file_error(
                &source.directory.join(SCENARIOS.file_name),
                "group",
                message,
            );
        }
    }
}

/// An export's shocks are known to be in basis points, however small they are.
fn parse_shocks(cells: [Cell; SCENARIO_COUNT], is_export: bool) -> Option<[i16; SCENARIO_COUNT]> {
    let (mut shocks, mut has_unit) = ([0i16; SCENARIO_COUNT], is_export);
    for (shock, cell) in shocks.iter_mut().zip(cells) {
        let (value, is_unit_stated) = parse_basis_points(cell)?;
        has_unit |= is_unit_stated;
        let in_range = i16::try_from(value).ok();
        *shock = in_range.or_else(|| cell.reject("the range is -327.68% to 327.67%"))?;
    }
    let sizes = shocks.iter().map(|shock| shock.unsigned_abs()).zip(cells);
    match sizes.max_by_key(|&(size, _)| size)? {
        (size @ 1..MIN_LARGEST_BARE_SHOCK, cell) if !has_unit => cell.reject_with(
            "it is the row's largest shock, and may be in percent or basis points; write ",
            format_args!("{size}% or {size}bp"),
        ),
        _ => Some(shocks),
    }
}

fn parse_price_band(cell: Cell) -> Option<u32> {
    match parse_basis_points(cell)? {
        (_, false) => cell.reject("it needs a unit, as in 10% or 1000bp"),
        (value, true) => value.try_into().ok().or_else(|| cell.reject("it is out of range")),
    }
}

/// Returns the value, and whether its unit is stated.
fn parse_basis_points(cell: Cell) -> Option<(i128, bool)> {
    let (number, unit) = cell.parse_measurement()?;
    let value = match unit {
        Some(Unit::Percent) => number.rescale(BASIS_POINT_DIGITS_PER_PERCENT),
        Some(Unit::BasisPoints) => number.rescale(0),
        None if number.scale == 0 || number.mantissa == 0 => Some(number.mantissa),
        None => {
            let cause = "without a unit, it must be an integer in basis points (900 is 9%); for \
                         percent, put % after it or after the column's name";
            return cell.reject(cause);
        }
        Some(_) => return cell.reject("expected percent or basis points"),
    };
    let value = value.or_else(|| cell.reject("it must be a whole number of basis points (0.01%)"));
    Some((value?, unit.is_some()))
}
