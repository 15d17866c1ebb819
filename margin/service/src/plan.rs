//! The objects and the cost of an operation.
//!
//! A plan names the operation's portfolios, then a trade table for each if the operation has a
//! trade identifier, and then the market data.

use selex_service::{Access, AccessMode, Plan};

use crate::trade_table::TradeKey;
use crate::{MARKET_OBJECT, Operation, Reply, Settings, cost, get_portfolio_object};

pub(crate) fn create_plan(operation: &Operation, settings: &Settings, payload: &[u8]) -> Plan {
    let portfolios = operation.list_portfolios().into_iter().map(get_portfolio_object);
    let mode = match operation {
        Operation::OpenPortfolio { .. } => AccessMode::Create,
        _ if operation.is_read() => AccessMode::Read,
        _ => AccessMode::Write,
    };
    let mut accesses: Vec<Access> = portfolios.map(|object| Access { object, mode }).collect();
    let market_mode = if accesses.is_empty() { mode } else { AccessMode::Read };
    if let Some(trade_id) = operation.get_trade_id() {
        for index in 0..accesses.len() {
            let portfolio = accesses[index].object;
            let object = TradeKey::new(portfolio, trade_id).get_table(portfolio);
            accesses.push(Access { object, mode });
        }
    }
    accesses.push(Access { object: MARKET_OBJECT, mode: market_mode });
    let cost_us = cost::estimate_cost_us(operation, settings, payload);
    Plan { accesses, cost_us, max_reply_bytes: Reply::get_max_bytes(operation) }
}
