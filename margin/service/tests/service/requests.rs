//! Random requests of all operations and roles on the futures book.
//!
//! `release_2.rs` pins the outcomes of the requests of revision 1, so those must not change.

use selex_margin::*;
use selex_service::{Caller, Digest, Revision};
use serde_json::{Value, json};

use crate::fixture::*;

/// Portfolio 4 does not exist until a request opens it.
pub const PORTFOLIO_COUNT: u64 = 5;
const TRADE_ID_COUNT: u64 = 24;
/// Each instrument's name, risk class, initial price in ticks, and tick in units of 10^-7. A tick of
/// `ZNH7` is not a whole number of cents.
const INSTRUMENTS: [(&str, &str, i64, i64); 3] = [
    ("ESH7", "EQ_INDEX", 24_049, 2_500_000),
    ("CLG7", "ENERGY", 7_143, 100_000),
    ("ZNH7", "RATES", 7_073, 156_250),
];

pub struct Request {
    pub caller: Caller,
    pub name: &'static str,
    pub fields: Value,
}

/// Portfolios 0 and 1 belong to [`FIRM`], and 2 and 3 to [`OTHER_FIRM`]. 0 and 1 have the two sides
/// of an imported trade.
pub fn create_book() -> Fixture {
    let mut fixture = Fixture::with_futures();
    fixture.objects.retain(|&id, _| id == MARKET_OBJECT);
    for (id, owner) in (0..).zip([FIRM, FIRM, OTHER_FIRM, OTHER_FIRM]) {
        let mut portfolio = Portfolio::new(id.into(), owner.client, parse("400000.00"));
        let quantity = [3, -3].get(id as usize);
        portfolio.lots.extend(quantity.map(|&size| create_lot(0, size, 6_000, Some(0.into()))));
        fixture.set_portfolio(&portfolio);
    }
    fixture
}

/// Returns the request of `seed`, which has only the operations and fields of `revision`.
/// `settlement_id` is that of the latest settlement.
pub fn generate_request(seed: u64, revision: Revision, settlement_id: u64) -> Request {
    let mut digest = Digest::of_bytes(&seed.to_le_bytes());
    let mut draw_index = |count: u64| {
        digest = Digest::of_bytes(&digest.0);
        u64::from_le_bytes(digest.0.as_chunks().0[0]) % count
    };
    // A trade's identifier usually determines its portfolios, so that amendments find their trades.
    let id = draw_index(TRADE_ID_COUNT);
    let trade_id = if id % 4 == 0 { json!(id) } else { json!("T".repeat(id as usize * 64 / 23)) };
    let pair = if draw_index(8) == 0 { draw_index(TRADE_ID_COUNT) } else { id };
    let first = pair % PORTFOLIO_COUNT;
    let second = (first + 1 + pair / PORTFOLIO_COUNT % (PORTFOLIO_COUNT - 1)) % PORTFOLIO_COUNT;
    let counterparty = (draw_index(3) != 0).then_some(second);
    let (instrument, class, ticks, tick) = INSTRUMENTS[draw_index(3) as usize];
    let ticks = ticks * (940 + draw_index(120) as i64) / 1_000;
    let price = Decimal::new((ticks * tick).into(), 7);
    let size = 1 + draw_index(6) as i64;
    let quantity = [size, -size][draw_index(2) as usize];
    let (order_id, shock) = (draw_index(2), 100 + draw_index(1_000) as i64);
    let amount = Decimal::new((quantity * draw_index(3_000_000) as i64).into(), 2);
    let (name, usual_caller, mut fields) = match draw_index(34) {
        0..3 => (
            "book_trade",
            None,
            json!({"portfolio": first, "trade_id": trade_id, "instrument": instrument, "quantity": quantity, "price": price, "order_id": order_id}),
        ),
        3..8 => (
            "clear_trade",
            Some(HOUSE),
            json!({"buyer": first, "seller": second, "trade_id": trade_id, "instrument": instrument, "quantity": size, "price": price, "buyer_order_id": order_id}),
        ),
        8..10 => (
            "cancel_trade",
            Some(HOUSE),
            json!({"portfolio": first, "counterparty": counterparty, "trade_id": trade_id}),
        ),
        10..13 => (
            "correct_trade",
            Some(HOUSE),
            json!({"portfolio": first, "counterparty": counterparty, "trade_id": trade_id, "quantity": quantity, "price": price}),
        ),
        13..15 => (
            "reserve_margin",
            None,
            json!({"portfolio": first, "order_id": order_id, "instrument": instrument, "quantity": quantity, "price": price}),
        ),
        15 => ("release_margin", None, json!({"portfolio": first, "order_id": order_id})),
        16 => ("adjust_collateral", None, json!({"portfolio": first, "amount": amount})),
        17..19 => (
            "transfer_position",
            Some(HOUSE),
            json!({"source": first, "destination": second, "instrument": instrument, "quantity": quantity}),
        ),
        // These two end all amendments of the earlier trades, so they are rare.
        19 if size == 1 => {
            ("port_portfolio", Some(HOUSE), json!({"source": first, "destination": second}))
        }
        20 if size == 1 => ("close_out", Some(HOUSE), json!({"portfolio": first})),
        21 => ("settle_portfolio", Some(HOUSE), json!({"portfolio": first})),
        22 => (
            "update_prices",
            Some(PUBLISHER),
            json!({"prices": [{"instrument": instrument, "price": price}]}),
        ),
        23 => ("open_portfolio", None, json!({"portfolio": PORTFOLIO_COUNT - 1})),
        24 => (
            "set_price_floor",
            Some(HOUSE),
            json!({"instrument": instrument, "price_floor": price}),
        ),
        25 => (
            "set_scenarios",
            Some(HOUSE),
            json!({"risk_class": class, "shocks_bp": [shock, -shock], "price_band_bp": shock}),
        ),
        26 => (
            "list_instrument",
            Some(HOUSE),
            json!({"instrument": format!("NEW{id}"), "type": "future", "currency": "USD", "price": price, "multiplier": 10, "risk_class": class}),
        ),
        27 => ("get_margin", None, json!({"portfolio": first})),
        28 => (
            "check_order",
            None,
            json!({"portfolio": first, "instrument": instrument, "quantity": quantity, "price": price}),
        ),
        29 => ("get_group_margin", None, json!({"portfolios": [first, second]})),
        30 => ("get_positions", None, json!({"portfolio": first})),
        31 => ("get_trade", None, json!({"portfolio": first, "trade_id": trade_id})),
        32 => ("get_instrument", None, json!({"instrument": instrument})),
        _ => ("get_market", None, json!({})),
    };
    let owner = if first < 2 { FIRM } else { OTHER_FIRM };
    let caller = match draw_index(8) {
        0 => HOUSE,
        1 => Caller { roles: draw_index(64) as u32, ..owner },
        _ => usual_caller.unwrap_or(owner),
    };
    match name {
        _ if revision < Revision::R2 => {}
        "get_market" if draw_index(4) != 0 => {
            let (name, fields) = match draw_index(6) {
                0 if revision < Revision::R4 => ("start_settlement", json!({})),
                0 => ("start_settlement", json!({"settlement_id": settlement_id + 1})),
                1 => ("finish_settlement", json!({"settlement_id": settlement_id})),
                _ => (
                    "report_settlement",
                    json!({"portfolio": first, "settlement_id": settlement_id}),
                ),
            };
            return Request { caller: if caller == owner { HOUSE } else { caller }, name, fields };
        }
        "close_out" => fields["destination"] = counterparty.into(),
        "book_trade" | "clear_trade" | "correct_trade" => {
            fields["confirm"] = (draw_index(4) == 0).into();
        }
        _ => {}
    }
    Request { caller, name, fields }
}
