//! Decides whether risk arrays may come into force, and with which `tail_count`.

use std::collections::BTreeMap;

use selex_margin::{
    ArrayFinding, Currency, MarketData, RISK_ARRAYS_LOGIC_VERSION, RiskArrays, TailSetting,
    compare_arrays,
};
use selex_types::LogicVersion;

/// Further findings of a kind are only counted.
const MAX_LISTED_FINDING_COUNT: usize = 20;

/// Returns the count that arrays with the setting `new`, which names none, keep from the `active` ones.
pub(crate) fn select_tail_count(
    active: TailSetting,
    new: TailSetting,
) -> Result<Option<u32>, String> {
    match active.named_count {
        // The same count of fewer scenarios is a lower level of confidence.
        Some(count @ 2..) if new.scenario_count < active.scenario_count => Err(format!(
            "the tail_count in force is {count} of {} scenarios, and the file has only {}; name its \
             tail_count",
            active.scenario_count, new.scenario_count
        )),
        count => Ok(count),
    }
}

/// Returns the warnings, or the cause of a refusal. `market` is absent if `arrays` are already active.
pub(crate) fn check_findings(
    arrays: &RiskArrays,
    market: Option<&MarketData>,
    logic_version: LogicVersion,
    is_confirmed: bool,
) -> Result<Vec<String>, String> {
    let mut findings = Vec::new();
    if let Some(market) = market {
        let code = market.currency.as_ref().map(Currency::encode_code);
        arrays.check_currency(code).map_err(|error| error.to_string())?;
        findings = compare_arrays(Some(arrays), market);
    }
    let (doubts, others) = findings.into_iter().partition(ArrayFinding::is_doubtful);
    let mut lines = format_findings(doubts);
    if logic_version.0 < RISK_ARRAYS_LOGIC_VERSION {
        lines.push(format!(
            "logic version {logic_version} uses no risk arrays, so no margin changes until `selex logic \
             set {RISK_ARRAYS_LOGIC_VERSION}`"
        ));
    }
    if !lines.is_empty() && !is_confirmed {
        return Err(format!(
            "the risk arrays need confirmation:\n{}\nIf that is intended, repeat the upload with \
             --confirm, or the parameter confirm",
            lines.join("\n")
        ));
    }
    lines.extend(format_findings(others));
    Ok(lines)
}

fn format_findings(findings: Vec<ArrayFinding>) -> Vec<String> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    findings
        .into_iter()
        .for_each(|finding| kinds.entry(finding.get_label()).or_default().push(finding));
    let mut lines = Vec::new();
    for findings in kinds.into_values() {
        lines.extend(findings.iter().take(MAX_LISTED_FINDING_COUNT).map(ToString::to_string));
        if let count @ 1.. = findings.len().saturating_sub(MAX_LISTED_FINDING_COUNT) {
            lines.push(format!("and {count} more of this kind"));
        }
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn named_tail_count_is_kept_unless_it_would_be_a_larger_share() {
        let select_count = |named_count, scenario_count| {
            let active = TailSetting { named_count, scenario_count: 1_000 };
            select_tail_count(active, TailSetting { named_count: None, scenario_count })
        };
        assert_eq!(select_count(None, 500), Ok(None));
        assert_eq!(select_count(Some(10), 1_000), Ok(Some(10)));
        assert_eq!(select_count(Some(10), 2_500), Ok(Some(10)));
        assert_eq!(select_count(Some(1), 16), Ok(Some(1)));
        assert!(select_count(Some(10), 500).unwrap_err().contains("10 of 1000 scenarios"));
    }
}
