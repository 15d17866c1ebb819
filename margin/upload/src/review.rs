//! Decides whether risk arrays may come into force, and with which `tail_count`.

use std::collections::BTreeMap;

use selex_dataset::PrefixHasher;
use selex_margin::{
    ArrayFinding, Currency, MarketData, RISK_ARRAYS_LOGIC_VERSION, RiskArrays, TailSetting,
    compare_arrays,
};
use selex_types::{Digest, LogicVersion, Revision};

/// Further findings of a kind are only counted.
const MAX_LISTED_FINDING_COUNT: usize = 20;

/// Returns the `tail_count` with which the arrays in `bytes` have `digest`, as after an upload that kept
/// that count. It does not read the version with `digest`, which may be lost.
pub(crate) fn find_kept_count(bytes: &[u8], digest: Digest) -> Option<u32> {
    let setting = TailSetting::read(bytes).ok().filter(|it| it.named_count.is_none())?;
    let (prefix, hasher) = PrefixHasher::split_dataset(bytes);
    let mut prefix = prefix.to_vec();
    (1..setting.scenario_count).find(|&count| {
        TailSetting::write_count(&mut prefix, count).is_ok()
            && hasher.compute_digest(&prefix) == digest
    })
}

/// Returns the warnings, or the cause of a refusal. `market` is absent if `arrays` are already active.
pub(crate) fn check_findings(
    arrays: &RiskArrays,
    market: Option<&(MarketData, Revision)>,
    scenario_doubt: Option<String>,
    logic_version: LogicVersion,
    is_confirmed: bool,
) -> Result<Vec<String>, String> {
    let (mut doubts, mut others) = (Vec::new(), Vec::new());
    if let Some((market, revision)) = market {
        let code = market.currency.as_ref().map(Currency::encode_code);
        arrays.check_currency(code).map_err(|error| error.to_string())?;
        let findings = compare_arrays(Some(arrays), market).into_iter();
        (doubts, others) = findings.partition(|finding| finding.is_doubtful(*revision));
    }
    let mut lines = format_findings(doubts);
    lines.extend(scenario_doubt);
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
    fn file_is_recognized_as_the_version_that_kept_a_tail_count() {
        for (instrument_count, scenario_count) in
            [(1, 4), (1, 240), (2, 240), (7, 80), (300, 2_500)]
        {
            let encode_arrays = |tail_count, profit| {
                let mut encoder =
                    selex_margin::RiskArrayEncoder::new(scenario_count, tail_count, None).unwrap();
                for number in 0..instrument_count {
                    let name = selex_margin::Name::Number(number);
                    encoder.add_array(name, &vec![profit; scenario_count]).unwrap();
                }
                encoder.finish().unwrap()
            };
            for count in [1, 2, scenario_count as u32 - 1] {
                let digest = Digest::of_bytes(&encode_arrays(Some(count), 5));
                assert_eq!(find_kept_count(&encode_arrays(None, 5), digest), Some(count));
                assert_eq!(find_kept_count(&encode_arrays(None, 6), digest), None);
                assert_eq!(find_kept_count(&encode_arrays(Some(3), 5), digest), None);
            }
        }
    }

    #[test]
    #[should_panic(expected = "the named tail_count is lost")]
    fn default_tail_count_that_release_0_5_named_is_kept() {
        /// The offset of `names_default_tail` in a header without a currency. Release 0.5 writes 0.
        const FLAG_OFFSET: usize = 33;
        let mut encoder = selex_margin::RiskArrayEncoder::new(80, Some(2), None).unwrap();
        encoder.add_array(selex_margin::Name::Number(0), &[1; 80]).unwrap();
        let mut bytes = encoder.finish().unwrap();
        assert_eq!(std::mem::take(&mut bytes[FLAG_OFFSET]), 1);
        let setting = TailSetting::read(&bytes).unwrap();
        assert_eq!(setting.named_count, Some(2), "the named tail_count is lost");
    }

    #[test]
    fn named_tail_count_is_kept_unless_it_would_be_a_larger_share() {
        let select_count = |named_count, scenario_count| {
            let active = TailSetting { named_count, scenario_count: 1_000 };
            TailSetting { named_count: None, scenario_count }.select_kept_count(Some(active))
        };
        assert_eq!(select_count(None, 500), Ok(None));
        assert_eq!(select_count(Some(10), 1_000), Ok(Some(10)));
        assert_eq!(select_count(Some(10), 2_500), Ok(Some(10)));
        assert_eq!(select_count(Some(1), 16), Ok(Some(1)));
        assert!(select_count(Some(10), 500).unwrap_err().contains("10 of 1000 scenarios"));
    }
}
