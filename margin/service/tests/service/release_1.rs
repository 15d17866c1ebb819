//! Executes requests of release 0.1, and compares all results with those of its own build.

use std::collections::BTreeMap;

use selex_margin::{MARKET_OBJECT, MarginService, Settings};
use selex_service::{
    Caller, ClientId, Context, Digest, LogicVersion, Object, ObjectId, Sequence, Timestamp,
    plan_request, run_request,
};
use selex_types::{Revision, encode};

/// Returns market data of format 1. The 16 shocks of class `c` are `get_shock(c, scenario)`.
pub fn encode_market(get_shock: fn(i16, i16) -> i16, instruments: &[(i64, u8)]) -> Object {
    let mut bytes = encode(&[1u64, 0]).to_vec();
    bytes.extend((0..64 * 16).flat_map(|index| get_shock(index / 16, index % 16).to_le_bytes()));
    let words = instruments.iter().map(|&(price, class)| price << 8 | i64::from(class));
    bytes.extend(words.flat_map(i64::to_le_bytes));
    Object::from_bytes(bytes.into()).unwrap()
}

/// Returns a portfolio of format 1. A lot is an instrument, a quantity, a price and an identifier.
pub fn encode_portfolio(
    owner: i64,
    collateral: i64,
    lots: &[(i64, i64, i64, Option<i64>)],
) -> Object {
    let records = lots.iter().map(|&(instrument, quantity, price, id)| {
        [instrument | i64::from(id.is_some()) << 32, quantity, price, id.unwrap_or(0)]
    });
    let words = records.chain([[0, owner, collateral, 1]]).flatten();
    Object::from_bytes(words.flat_map(i64::to_le_bytes).collect()).unwrap()
}

/// Returns a caller and a payload 1, with every operation, status and error over all `nonce`s.
fn generate_request(nonce: u64) -> (Caller, bytes::Bytes) {
    let bytes = Digest::of_bytes(&nonce.to_le_bytes()).0.map(u64::from);
    let draw_portfolio = |byte| if byte < 4 { 6 + byte % 3 } else { byte % 6 };
    let (first, instrument) = (draw_portfolio(bytes[0]), bytes[1] as u32 % 8);
    let second = (first + 1 + bytes[2] % 5) % 6 + u64::from(first > 5) * 9;
    let quantity = [1, -1, 40, -70, 9_000, -1_000_000_000_000_i64][bytes[3] as usize % 6];
    let price = if bytes[4] == 0 { 1_000_000_000_000 } else { bytes[4] as i64 - 1 };
    let operation = match bytes[5] % 12 {
        0 => encode(&(0u8, first)),
        1 => encode(&(1u8, first, instrument, quantity)),
        2..5 => encode(&(2u8, first, bytes[6], instrument, quantity, price)),
        5 => encode(&(
            3u8,
            first,
            quantity * 100 + i64::from(bytes[6] < 16) * 99_999_999_999_000_000,
        )),
        6..8 => encode(&(4u8, first, second, instrument, quantity)),
        8 => encode(&(5u8, vec![second, first])),
        9 => encode(&(6u8, vec![(instrument, price), (0, 100)])),
        10 => encode(&(7u8, bytes[6] % 5 + 3, (bytes[7] > 99).then_some(101u32))),
        _ => encode(&(8u8, first, bytes[6] as u32 % 9, 5u32)),
    };
    let roles = [6, 6, 6, 6, 1, 1, 4, 0][bytes[8] as usize % 8];
    let caller = Caller { client: ClientId(100 + bytes[9] as u32 % 2), roles };
    (caller, [&[1][..], &operation, &nonce.to_le_bytes()].concat().into())
}

#[test]
fn plans_outcomes_and_objects_equal_those_of_the_release() {
    let instruments = [0, 1, 2, 3, 4, 5, 6, 7].map(|index| (index * 30, index as u8 % 3));
    let market = encode_market(|class, scenario| (scenario - 7) * 100 * (class % 3), &instruments);
    let nettable: Vec<_> = (0..196_607).map(|index| (index % 8, 1, 9, Some(index + 200))).collect();
    let unnettable = vec![(1, 1_000_000_000_000, 9, None), (4, -250_000_000_000, 9, None)];
    let mut objects = BTreeMap::from([
        (MARKET_OBJECT, market),
        (ObjectId(7), encode_portfolio(100, 1 << 56, &nettable)),
        (
            ObjectId(8),
            encode_portfolio(100, 1 << 56, &vec![(0, 1_000_000_000_000, 0, None); 196_608]),
        ),
        (ObjectId(5), encode_portfolio(101, 1 << 50, &unnettable)),
    ]);
    objects.extend((0..4).map(|id| (ObjectId(id), encode_portfolio(100, 50_000, &[]))));
    let settings = Settings {
        min_cost_us: 5,
        max_cost_us: 40,
        iterations_per_ms: 9_000,
        instrument_count: 8,
        ..Settings::default()
    };
    let service = MarginService::new(settings).unwrap();

    let (mut transcript, mut errors) = (Vec::new(), String::new());
    for nonce in 0..12_000 {
        let (caller, payload) = generate_request(nonce);
        let plan = plan_request(&service, &payload).unwrap();
        let inputs = plan.accesses.iter().map(|access| objects.get(&access.object).cloned());
        let inputs: Vec<Object> = inputs.map(Option::unwrap_or_default).collect();
        let context = Context::new(Sequence(nonce), Timestamp(0), caller);
        let context =
            Context { logic_version: LogicVersion::UNVERSIONED, revision: Revision::R0, ..context };
        let (outcome, outputs) = run_request(&service, &context, &payload, &plan, &inputs);
        objects.extend(plan.iter_writes().zip(outputs));
        transcript.extend(encode(&(&plan.accesses, plan.cost_us, plan.max_reply_bytes)));
        // An outcome of the release had no size classes.
        assert!(outcome.size_classes.0.is_empty());
        transcript.extend(encode(&(&outcome.result, &outcome.write_digests)));
        errors.extend(outcome.result.err().map(|failure| failure.to_string()));
    }
    for expected in
        ["collateral is", "not exist", "already", "not access", "role", "after netting", "exceeds"]
    {
        assert!(errors.contains(expected), "no error has {expected:?}");
    }
    assert!(objects[&ObjectId(7)].len() < 3 << 20, "the portfolio was not netted");
    // The same requests gave this digest with the crates of commit 62c9c6a.
    assert_eq!(format!("{:?}", Digest::of_bytes(&transcript)), "f7c407e7db71");
}
