//! The comparison of risk arrays with the market data.

use selex_margin::*;
use selex_service::Revision;

/// An instrument's kind, price and multiplier, and its array's largest loss and gain.
type Row = (Kind, i128, i128, i32, i32);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Future,
    Call,
    ExpiredFuture,
    ExpiredCall,
}
use Kind::*;

/// It moves by its class's 8%.
const FUTURE: Row = (Future, 600_000, 50, 2_400_000, 2_400_000);
const CALL: Row = (Call, 14_000, 50, 425_000, 1_280_000);

/// Returns the labels of the findings that need confirmation.
fn list_doubts(rows: &[Row]) -> Vec<&'static str> {
    list_findings(rows)
        .iter()
        .filter(|it| it.is_doubtful(Revision::NEWEST))
        .map(ArrayFinding::get_label)
        .collect()
}

fn list_findings(rows: &[Row]) -> Vec<ArrayFinding> {
    let mut encoder = RiskArrayEncoder::new(2, None, None).unwrap();
    let fixture = crate::fixture::Fixture::with_empty_portfolios();
    let mut market = MarketData::decode(&fixture.objects[&MARKET_OBJECT]).unwrap();
    market.risk_classes[0].shocks.fill(800);
    market.instruments.clear();
    for (index, &(kind, price, multiplier, loss, gain)) in (0..).zip(rows) {
        let mut instrument = Instrument::new(Name::Number(index), Decimal::new(price, 0), 0);
        instrument.multiplier = Decimal::new(multiplier, 0);
        instrument.terms.is_option = matches!(kind, Call | ExpiredCall);
        instrument.terms.is_expired = matches!(kind, ExpiredFuture | ExpiredCall);
        encoder.add_array(instrument.name.clone(), &[-loss, gain]).unwrap();
        market.instruments.push(instrument);
    }
    let bytes = encoder.finish().unwrap();
    compare_arrays(Some(&RiskArrays::new(&bytes).unwrap()), &market)
}

#[test]
fn array_without_the_multiplier_or_in_a_larger_unit_is_doubtful() {
    for multiplier in [4, 5, 10, 50, 100] {
        let scale = multiplier as i32;
        for (kind, price, loss, gain, label) in [
            (Call, 14_000, 8_500, 25_600, "below value"),
            (Call, 585, 585, 7_500, "below value"),
            (Future, 600_000, 44_000, 55_000, "below class"),
        ] {
            let list_divided = |divisor| {
                let [loss, gain] = [loss, gain].map(|amount| amount * scale / divisor);
                list_doubts(&[(kind, price, multiplier, loss, gain)])
            };
            assert_eq!([1, scale, 100].map(list_divided), [vec![], vec![label], vec![label]]);
        }
    }
    assert_eq!(list_doubts(&[FUTURE, CALL, (Call, 14_000, 50, 8_500, 25_600)]), ["below value"]);
}

#[test]
fn expensive_option_does_not_hide_cheap_ones_without_the_multiplier() {
    let expensive = (Call, 34_865, 100, 2_400_000, 4_900_000);
    assert_eq!(list_doubts(&[expensive, (Call, 418, 100, 28_800, 58_800)]), [""; 0]);
    assert_eq!(list_doubts(&[expensive, (Call, 418, 100, 288, 588)]), ["below value"]);
    assert_eq!(list_doubts(&[expensive, (Call, 83, 100, 57, 117)]), ["below value"]);
    assert_eq!(list_doubts(&[expensive, (Call, 116, 100, 115, 1_200)]), ["below value"]);
    assert_eq!(list_doubts(&[expensive, (Call, 453, 100, 20, 9_000)]), [""; 0]);
}

#[test]
fn option_that_loses_more_than_it_gains_is_doubtful() {
    let reversed = (Call, 100_000, 50, 1_900_000, 900_000);
    assert_eq!(list_doubts(&[(Call, 100, 50, 4_501, 2_000)]), ["reversed sign"]);
    assert_eq!(list_doubts(&[(Call, 100, 50, 2_500, 2_000)]), ["reversed sign"]);
    assert_eq!(list_doubts(&[FUTURE, CALL, CALL, reversed]), ["reversed sign"]);
}

#[test]
fn option_chain_with_skewed_scenarios_and_worthless_options_needs_no_confirmation() {
    let future = (Future, 600_000, 50, 3_000_000, 2_200_000);
    let in_the_money = (Call, 300_000, 50, 3_000_000, 2_200_000);
    let decaying = (Call, 400, 50, 20_000, 3_000);
    let worthless = [(Call, 0, 50, 0, 0), (Call, 5, 50, 0, 0), (Call, 5, 50, 2, 40)];
    for rows in [&[future, in_the_money, decaying][..], &[future, CALL], &[CALL]] {
        assert_eq!(list_doubts(&[rows, &worthless].concat()), [""; 0]);
    }
    assert_eq!(list_doubts(&worthless[..1]), [""; 0]);
    assert_eq!(list_doubts(&[FUTURE, (Call, 600, 50, 0, 0)]), ["no gain"]);
}

#[test]
fn unusual_array_needs_confirmation_unless_it_is_an_outlier_of_its_chain() {
    for (row, label) in [
        ((Call, 37_795, 50, 61_773, 500_000), "below value"),
        ((Call, 2_000, 50, 30_000, 0), "no gain"),
        ((Call, 300_000, 50, 2_400_000, 1_300_000), "reversed sign"),
    ] {
        assert_eq!(list_doubts(&[CALL, CALL, CALL, row]), [label]);
        assert_eq!(list_doubts(&[CALL, CALL, CALL, CALL, row]), [""; 0]);
    }
    assert_eq!(list_doubts(&[CALL, CALL, CALL, CALL, (Call, 14_000, 50, 0, 0)]), ["no gain"]);
    let future = (Future, 100, 1_000, 2_200, 2_200);
    let far_in_the_money = (Call, 55, 1_000, 2_200, 2_200);
    assert_eq!(list_doubts(&[future, far_in_the_money]), [""; 0]);
}

#[test]
fn array_of_an_expired_instrument_is_doubtful_only_before_revision_5() {
    for row in [(ExpiredFuture, 600_000, 50, 0, 0), (ExpiredCall, 0, 50, 9, 90)] {
        let findings = list_findings(&[FUTURE, row]);
        assert_eq!(Vec::from_iter(findings.iter().map(|it| it.kind)), [FindingKind::Expired]);
        assert_eq!(
            [Revision::R4, Revision::R5].map(|it| findings[0].is_doubtful(it)),
            [true, false]
        );
    }
}

#[test]
fn generated_arrays_need_no_confirmation() {
    for (seed, scenario_count) in [(1, 2_500), (2, 250), (3, 40)] {
        let generator = StateGenerator::new(StateDescription {
            seed,
            firm_count: 1,
            firm_weight: 1,
            portfolio_count: 1,
            instrument_count: 2_000,
            portfolio_bytes_mean: 1_000,
            portfolio_bytes_sigma: 0.0,
            scenario_count,
        });
        let generator = generator.unwrap();
        let bytes = generator.generate_risk_arrays().unwrap();
        assert_eq!(compare_arrays(Some(&RiskArrays::new(&bytes).unwrap()), generator.market()), []);
    }
}

/// A short position needs the gain of 2,400,000, and gets 1,500,000.
#[test]
#[should_panic(expected = "the reversed sign is undetected")]
fn future_with_a_reversed_sign_is_doubtful() {
    let doubts = list_doubts(&[(Future, 600_000, 50, 2_400_000, 1_500_000)]);
    assert!(!doubts.is_empty(), "the reversed sign is undetected");
}

/// See journal/bugs/fixes5-4-expensive-option-hides-cheap-ones.md.
#[test]
#[should_panic(expected = "the cheap option's missing multiplier is undetected")]
fn option_far_out_of_the_money_without_its_multiplier_is_doubtful() {
    let expensive = (Call, 34_865, 100, 2_400_000, 4_900_000);
    assert_eq!(list_doubts(&[expensive, (Call, 453, 100, 15_000, 900_000)]), [""; 0]);
    let doubts = list_doubts(&[expensive, (Call, 453, 100, 150, 9_000)]);
    assert!(!doubts.is_empty(), "the cheap option's missing multiplier is undetected");
}

#[test]
#[should_panic(expected = "the missing multiplier is undetected")]
fn array_without_a_multiplier_of_two_is_doubtful() {
    let doubts = list_doubts(&[(Call, 14_000, 2, 8_500, 25_600)]);
    assert!(!doubts.is_empty(), "the missing multiplier is undetected");
}

/// Returns a future whose class has 8%, and whose worst scenario has `percent`.
fn create_future(multiplier: i32, percent: i32, has_multiplier: bool) -> Row {
    let loss = 6_000 * percent * if has_multiplier { multiplier } else { 1 };
    (Future, 600_000, multiplier.into(), loss, loss / 2)
}

#[test]
fn future_without_the_multiplier_is_doubtful_although_a_scenario_exceeds_its_class() {
    for (multiplier, percent) in [(4, 12), (5, 12), (10, 12), (10, 22), (20, 17)] {
        assert_eq!(list_doubts(&[create_future(multiplier, percent, false)]), ["below class"]);
        assert_eq!(list_doubts(&[create_future(multiplier, percent, true)]), [""; 0]);
        assert_eq!(list_doubts(&[create_future(multiplier, 5, true)]), [""; 0]);
    }
    let rows = [12, 12, 30].map(|percent| create_future(10, percent, false));
    assert_eq!(list_doubts(&rows), ["below class"; 2]);
    assert_eq!(list_doubts(&[2, 8, 8].map(|percent| create_future(10, percent, true))), [""; 0]);
}

#[test]
fn futures_without_the_multiplier_get_a_warning_among_as_many_with_it() {
    let rows =
        [false, false, true, true].map(|has_multiplier| create_future(10, 9, has_multiplier));
    assert_eq!(
        Vec::from_iter(list_findings(&rows).iter().map(ArrayFinding::get_label)),
        ["below class"; 2]
    );
}

/// The same bytes are right for scenarios of up to 4.4%.
#[test]
#[should_panic(expected = "the missing multiplier is undetected")]
fn future_without_the_multiplier_is_doubtful_with_a_scenario_far_beyond_its_class() {
    let doubts = list_doubts(&[create_future(5, 22, false)]);
    assert!(!doubts.is_empty(), "the missing multiplier is undetected");
}
