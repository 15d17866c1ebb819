//! Measures each operation's CPU time, hashing of its writes included, beside its planned cost.
//!
//! `cargo run --release -p selex-margin --example measure_operations`

use std::collections::HashMap;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use selex_margin::*;
use selex_service::{
    Caller, ClientId, Context, Object, ObjectId, Sequence, Timestamp, plan_request, run_request,
};
use serde_json::{Value, json};

const REPETITION_COUNT: u32 = 20;
/// The lots of each portfolio, and the instruments.
const BOOK_SIZES: [(u32, u32); 3] = [(30, 100), (3_125, 20_000), (98_000, 100_000)];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut books = Vec::new();
    for (lot_count, instrument_count) in BOOK_SIZES {
        let service = MarginService::new(Settings::without_filler(instrument_count))?;
        books.push((service, create_objects(lot_count, instrument_count)?, instrument_count));
    }
    println!("measured (planned) µs, for lots and instruments {BOOK_SIZES:?}");
    for index in 0..list_operations(1).len() {
        let mut row = String::new();
        for (service, objects, instrument_count) in &books {
            let fields = list_operations(*instrument_count).swap_remove(index);
            if row.is_empty() {
                row = format!("{:20}", fields["operation"].as_str().unwrap_or_default());
            }
            let payload = serde_json::from_value::<Operation>(fields)?.encode();
            let (measured, planned_us) = measure_request(service, objects, &payload)?;
            row += &format!("{:>10} {:8}", measured.as_micros(), format!("({planned_us})"));
        }
        println!("{row}");
    }
    Ok(())
}

/// Returns two portfolios with opposite lots that have text identifiers, an empty one, and the market data.
fn create_objects(
    lot_count: u32,
    instrument_count: u32,
) -> Result<HashMap<ObjectId, Object>, Box<dyn std::error::Error>> {
    let price = Decimal::new(110_515_625, 6);
    let shocks = std::array::from_fn(|index| index as i16 * 100 - 750);
    let create_class = |index: u64| RiskClass {
        name: index.into(),
        shocks,
        offset_group: None,
        price_band_bp: None,
    };
    let create_instrument = |index: u32| {
        let instrument = Instrument::new(format!("S{index}").parse()?, price, index as u8 % 64);
        Ok(Instrument { multiplier: 1_000.into(), ..instrument })
    };
    let market = MarketData {
        price_version: 0,
        price_time: Timestamp(0),
        currency: Some(Currency::from_code("USD")?),
        risk_classes: (0..64).map(create_class).collect(),
        instruments: (0..instrument_count)
            .map(create_instrument)
            .collect::<Result<_, MarginError>>()?,
    };
    let market = Object::from_bytes(market.encode()?)?;
    let mut objects = HashMap::from([(MARKET_OBJECT, market.clone())]);
    for (name, lot_count, quantity) in
        [("A", lot_count, 10), ("B", lot_count, -10), ("EMPTY", 0, 0)]
    {
        let mut portfolio = Portfolio::new(name.parse()?, ClientId(100), 10i64.pow(14).into());
        for index in 0..lot_count {
            let trade_id = Some(format!("T20270108-{index:06}").parse()?);
            let instrument = index * 7_919 % instrument_count;
            portfolio.lots.push(Lot::new(instrument, quantity, 110.into(), trade_id));
        }
        let object = Object::from_bytes(portfolio.encode(&MarketView::new(&market)?)?)?;
        objects.insert(get_portfolio_object(&portfolio.name), object);
    }
    Ok(objects)
}

fn list_operations(instrument_count: u32) -> Vec<Value> {
    let create_update = |index: u32| json!({"instrument": format!("S{}", index * 7_919 % instrument_count), "price": 111});
    let prices: Vec<Value> = (0..5_000).map(create_update).collect();
    let (new_id, old_id) = ("T20270109-000001", "T20270108-000020");
    vec![
        json!({"operation": "get_margin", "portfolio": "A"}),
        json!({"operation": "check_order", "portfolio": "A", "instrument": "S0", "quantity": 1}),
        json!({"operation": "book_trade", "portfolio": "A", "trade_id": new_id, "instrument": "S0", "quantity": 1, "price": 111}),
        json!({"operation": "reserve_margin", "portfolio": "A", "order_id": 1, "instrument": "S0", "quantity": 1}),
        json!({"operation": "adjust_collateral", "portfolio": "A", "amount": "1.00"}),
        json!({"operation": "transfer_position", "source": "A", "destination": "B", "instrument": "S0", "quantity": 1}),
        json!({"operation": "get_group_margin", "portfolios": ["A", "B"]}),
        json!({"operation": "get_positions", "portfolio": "A", "limit": 2_000}),
        json!({"operation": "get_trade", "portfolio": "A", "trade_id": new_id}),
        json!({"operation": "clear_trade", "buyer": "A", "seller": "B", "trade_id": new_id, "instrument": "S0", "quantity": 1, "price": 111}),
        json!({"operation": "correct_trade", "portfolio": "A", "counterparty": "B", "trade_id": old_id, "quantity": 1, "price": 111}),
        json!({"operation": "settle_portfolio", "portfolio": "A"}),
        json!({"operation": "close_out", "portfolio": "A", "destination": "EMPTY"}),
        json!({"operation": "port_portfolio", "source": "A", "destination": "EMPTY"}),
        json!({"operation": "update_prices", "prices": prices[..100]}),
        json!({"operation": "update_prices", "prices": prices}),
        json!({"operation": "set_scenarios", "risk_class": 0, "shocks_bp": [1, -1]}),
        json!({"operation": "list_instrument", "instrument": "NEW", "type": "future", "currency": "USD", "price": 1, "multiplier": 1, "risk_class": 0}),
    ]
}

/// Returns the mean CPU time and the planned cost of `payload`, each time on the same state.
fn measure_request(
    service: &MarginService,
    objects: &HashMap<ObjectId, Object>,
    payload: &[u8],
) -> Result<(Duration, u32), Box<dyn std::error::Error>> {
    let plan = plan_request(service, payload)?;
    let inputs = plan.accesses.iter().map(|access| objects.get(&access.object).cloned());
    let inputs: Vec<Object> = inputs.map(Option::unwrap_or_default).collect();
    let caller = Caller { client: ClientId(2), roles: ROLE_CLEARING_HOUSE | ROLE_PRICES };
    let context = Context::new(Sequence(1), Timestamp(1), caller);
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let start = read_cpu_time()?;
    for _ in 0..REPETITION_COUNT {
        let reply = run_request(service, &context, payload, &plan, &inputs).0.result?;
        assert!(!Reply::decode(&reply)?.is_rejected(), "a measured write was rejected");
    }
    Ok(((read_cpu_time()? - start) / REPETITION_COUNT, plan.cost_us))
}
