//! Reads the risk classes. A shock's cell or column states its unit.

use std::collections::BTreeMap;

use selex_margin::limits::{RISK_CLASS_COUNT, SCENARIO_COUNT};
use selex_margin::{Instrument, MarginError, Name, RiskClass};

use super::index::NameIndex;
use super::source::Source;
use crate::schema::SCENARIOS;
use crate::table::{Cell, Number, Unit};

const BASIS_POINT_DIGITS_PER_PERCENT: u32 = 2;

pub(super) struct Scenarios {
    pub risk_classes: Vec<RiskClass>,
    index: NameIndex,
    /// Whether `risk_classes` has every row of the file.
    is_complete: bool,
    is_export: bool,
}

impl Scenarios {
    pub fn read(source: &mut Source) -> Self {
        let table = source.open_table(&SCENARIOS);
        let mut index = NameIndex::new(SCENARIOS.file_name);
        let (mut risk_classes, is_export) = (Vec::new(), source.is_export());
        let has_implicit_unit = source.manifest.as_ref().is_some_and(|it| it.format_version <= 2);
        let mut stated_counts = BTreeMap::new();
        let row_count = table.map(|mut table| {
            table.read_rows(
                &mut source.errors,
                |[name_cell, shocks @ .., offset_group, band, sort_index]| {
                    let offset_group =
                        offset_group.parse_optional(|cell| parse_offset_group(cell, is_export));
                    let price_band_bp = band.parse_optional(parse_price_band);
                    let (shocks, name) =
                        (parse_shocks(shocks, has_implicit_unit), name_cell.parse_name()?);
                    let class = shocks.and_then(|(shocks, stated_count)| {
                        stated_counts.insert(name.clone(), stated_count);
                        if risk_classes.len() == RISK_CLASS_COUNT {
                            return name_cell
                                .reject_with("the limit on classes is ", RISK_CLASS_COUNT);
                        }
                        let (offset_group, price_band_bp) = (offset_group?, price_band_bp?);
                        Some((
                            sort_index.parse_sort_index()?,
                            RiskClass { name: name.clone(), shocks, offset_group, price_band_bp },
                        ))
                    });
                    index.insert_value(name_cell, &name, class, &mut risk_classes)?;
                    Some(Number::default())
                },
            )
        });
        index.finish_file(source, row_count);
        let sorted = index.sort_values(risk_classes, |&(sort_index, _)| sort_index);
        let risk_classes = Vec::from_iter(sorted.into_iter().map(|(_, class)| class));
        let is_complete = row_count == Some(risk_classes.len() as u64);
        if is_complete && !is_export {
            check_offset_groups(&risk_classes, &stated_counts, source);
        }
        Self { risk_classes, index, is_complete, is_export }
    }

    /// Returns the index of an instrument's class, which only then needs scenarios. The cell may be
    /// empty if there is one class.
    pub fn find_class(&self, cell: Cell) -> Option<u8> {
        let index = match &self.risk_classes[..] {
            _ if !cell.is_empty() => self.index.find_index(cell)?,
            _ if !self.is_complete => return None,
            [_] => 0,
            _ => return cell.reject_with("it must select a class of ", SCENARIOS.file_name),
        };
        match self.risk_classes[index as usize].validate() {
            // Release 0.1 accepted any shocks.
            Err(MarginError::MissingScenarios(_)) if self.is_export => Some(index as u8),
            result => cell.check_result(result).map(|()| index as u8),
        }
    }

    /// Warns about what the classes of `instruments` lack.
    pub fn report_omissions(&self, instruments: &[Instrument], source: &mut Source) {
        let used_mask = instruments.iter().fold(0u64, |mask, it| mask | 1 << it.risk_class);
        let classes = self.risk_classes.iter().enumerate();
        for (_, class) in classes.filter(|(index, _)| used_mask >> index & 1 != 0) {
            if let Err(error) = class.validate() {
                source.add_warning(SCENARIOS.file_name, "shocks", error);
            }
            if class.price_band_bp.is_none() && !self.is_export {
                let name = &class.name;
                let message = format_args!("class {name} has no price_band, so any price passes");
                source.add_warning(SCENARIOS.file_name, "price_band", message);
            }
        }
    }
}

/// A filler would make all classes without a group offset each other.
fn parse_offset_group(cell: Cell, is_export: bool) -> Option<Name> {
    if !is_export && cell.may_be_filler() {
        return cell.reject(
            "it may mean no group; leave the cell empty, or if it is a name, put ' before it",
        );
    }
    cell.parse_name()
}

/// `stated_counts` has each class's number of scenarios without its padding.
fn check_offset_groups(
    classes: &[RiskClass],
    stated_counts: &BTreeMap<Name, usize>,
    source: &mut Source,
) {
    let path = source.directory.join(SCENARIOS.file_name);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for class in classes {
        class.offset_group.iter().for_each(|group| groups.entry(group).or_default().push(class));
    }
    // A column without an empty cell may have any filler. It is one warning, since a report omits further ones.
    if !classes.is_empty() && classes.iter().all(|class| class.offset_group.is_some()) {
        let descriptions = groups.iter().map(|(group, members)| {
            let names = Vec::from_iter(members.iter().map(|class| class.name.to_string()));
            format!("{} offset each other in the offset_group {group}; ", names.join(", "))
        });
        let message = String::from_iter(descriptions) + "only an empty cell means no group";
        source.warnings.add_file_error(&path, "group", message);
    }
    for (group, members) in groups {
        // Such a group has no effect, so its name is probably misspelled.
        if members.len() == 1 {
            let message =
                format_args!("only one class has the offset_group {group}; correct or remove it");
            source.errors.add_file_error(&path, "group", message);
        }
        let max_count = members.iter().map(|class| class.count_scenarios()).max().unwrap_or(0);
        // A class without scenarios can have no instrument.
        for class in members.iter().filter(|it| (1..max_count).contains(&it.count_scenarios())) {
            let (name, count) = (&class.name, class.count_scenarios());
            let cause = format!(
                "class {name} has {count} scenarios, but another of the offset_group {group} has {max_count}"
            );
            if stated_counts[name] < max_count {
                let message =
                    format_args!("{cause}; add the missing shocks, with 0% for no change");
                source.errors.add_file_error(&path, "scenario count", message);
            } else {
                let message = format_args!("{cause}, so its prices do not change in the others");
                source.warnings.add_file_error(&path, "scenario count", message);
            }
        }
    }
}

/// Also returns the number of shocks up to the last one with a unit, since later zeros are padding.
/// With `has_implicit_unit`, a row in which no cell has a unit is in basis points.
fn parse_shocks(
    cells: [Cell; SCENARIO_COUNT],
    has_implicit_unit: bool,
) -> Option<([i16; SCENARIO_COUNT], usize)> {
    let measurements: Vec<_> =
        cells.iter().map(|cell| cell.parse_measurement()).collect::<Option<_>>()?;
    let is_bare = measurements.iter().all(|(number, unit)| unit.is_none() && number.scale == 0);
    let row_unit = (has_implicit_unit && is_bare).then_some(Unit::BasisPoints);
    let last_stated = measurements.iter().rposition(|(_, unit)| unit.is_some());
    let mut shocks = [0; SCENARIO_COUNT];
    for ((shock, cell), (number, unit)) in shocks.iter_mut().zip(cells).zip(measurements) {
        let in_range = convert_to_basis_points(cell, number, unit.or(row_unit))?.try_into().ok();
        *shock = in_range.or_else(|| cell.reject("the range is -327.68% to 327.67%"))?;
    }
    Some((shocks, last_stated.map_or(0, |index| index + 1)))
}

fn parse_price_band(cell: Cell) -> Option<u32> {
    let (number, unit) = cell.parse_measurement()?;
    let in_range = convert_to_basis_points(cell, number, unit)?.try_into().ok();
    in_range.or_else(|| cell.reject("it is out of range"))
}

fn convert_to_basis_points(cell: Cell, number: Number, unit: Option<Unit>) -> Option<i128> {
    let value = match unit {
        Some(Unit::Percent) => number.rescale(BASIS_POINT_DIGITS_PER_PERCENT),
        Some(Unit::BasisPoints) => number.rescale(0),
        Some(_) => return cell.reject("expected percent or basis points"),
        None if number.mantissa == 0 => Some(0),
        None => {
            return cell.reject("it needs a unit, as in 9% or 900bp, or the column's name does");
        }
    };
    value.or_else(|| cell.reject("it must be a whole number of basis points (0.01%)"))
}
