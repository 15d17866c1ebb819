//! `set_scenarios`, which adds a risk class or replaces all its parameters.

use selex_service::Revision;

use crate::limits::RISK_CLASS_COUNT;
use crate::market::StoredMarket;
use crate::revision::MarginRevision;
use crate::{MarginError, Name, RiskClass};

/// Refuses to give `class` a default that would change a margin or remove a band. Its request has
/// `shock_count` shocks, and `has_band_parameter` even if that is 0.
pub(super) fn check_omissions(
    classes: &[RiskClass],
    class: &RiskClass,
    shock_count: usize,
    has_band_parameter: bool,
) -> Result<(), MarginError> {
    let risk_class = class.name.clone();
    if let Some(current) = classes.iter().find(|current| current.name == class.name) {
        if let (Some(price_band_bp), false) = (current.price_band_bp, has_band_parameter) {
            return Err(MarginError::MissingPriceBand { risk_class, price_band_bp });
        }
        if let (Some(offset_group), None) = (current.offset_group.clone(), &class.offset_group) {
            return Err(MarginError::MissingOffsetGroup { risk_class, offset_group });
        }
    }
    let Some(offset_group) = class.offset_group.clone() else { return Ok(()) };
    let members = classes.iter().filter(|member| member.offset_group == class.offset_group);
    let others = members.clone().filter(|member| member.name != class.name);
    let Some(min_count) = others.map(RiskClass::count_scenarios).max() else { return Ok(()) };
    let max_count = members.map(RiskClass::count_scenarios).fold(min_count, usize::max);
    if shock_count < min_count || class.count_scenarios() > max_count {
        let scenario_count = max_count;
        return Err(MarginError::ScenarioMismatch { offset_group, scenario_count, shock_count });
    }
    Ok(())
}

fn check_new_names(
    classes: &[RiskClass],
    class: &RiskClass,
    revision: Revision,
) -> Result<(), MarginError> {
    if classes.iter().all(|existing| existing.name != class.name) {
        class.name.check_creation("risk_class", revision)?;
    }
    if let Some(offset_group) = &class.offset_group
        && classes.iter().all(|existing| existing.offset_group != class.offset_group)
    {
        offset_group.check_creation("offset_group", revision)?;
    }
    Ok(())
}

/// A book of release 0.1 has all classes, named by their indexes. A new class replaces the last of
/// those that has no instrument and, from revision 3 on, no scenarios.
pub(super) fn set_risk_class(
    sections: &mut StoredMarket,
    class: RiskClass,
    revision: Revision,
) -> Result<(), MarginError> {
    let classes = &mut sections.risk_classes;
    check_new_names(classes, &class, revision)?;
    if let Some(existing) = classes.iter_mut().find(|existing| existing.name == class.name) {
        *existing = class;
    } else if classes.len() < RISK_CLASS_COUNT {
        classes.push(class);
    } else {
        let used_mask =
            sections.quotes.iter().fold(0u64, |mask, quote| mask | 1 << quote.risk_class);
        let is_unused = |index: usize| {
            used_mask >> index & 1 == 0
                && (!revision.keeps_defined_risk_classes() || classes[index].count_scenarios() == 0)
        };
        let index = (0..RISK_CLASS_COUNT)
            .rfind(|&index| is_unused(index) && classes[index].name == Name::Number(index as u64));
        classes[index.ok_or(MarginError::TooManyRiskClasses)?] = class;
    }
    Ok(())
}
