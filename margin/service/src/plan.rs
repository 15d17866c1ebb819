//! The objects and the cost of an operation.
//!
//! A plan names the operation's portfolios first and the market data last, or from revision 4 on the market
//! data and then, if it names a portfolio or may remove an instrument, the risk arrays. If the operation has a
//! trade identifier, each portfolio's trade table is between them, and then each one's table of
//! revision 1. A request of that revision names only the latter. The tables of the orders follow,
//! except for one that is also the trade's. The objects of the owners' index precede the market data.

use selex_service::{Access, AccessMode, Plan, Revision};

use crate::order_table::OrderKey;
use crate::revision::MarginRevision;
use crate::risk_arrays::RISK_ARRAYS_OBJECT;
use crate::trade_table::TradeKey;
use crate::{MARKET_OBJECT, Operation, Reply, Settings, cost, get_portfolio_object, owner_index};

pub(crate) fn create_plan(
    operation: &Operation,
    settings: &Settings,
    payload: &[u8],
    revision: Revision,
) -> Plan {
    let portfolios = operation.list_portfolios().into_iter().map(get_portfolio_object);
    let mode = match operation {
        Operation::OpenPortfolio { .. } => AccessMode::Create,
        _ if operation.is_read() => AccessMode::Read,
        _ => AccessMode::Write,
    };
    let mut accesses: Vec<Access> = portfolios.map(|object| Access { object, mode }).collect();
    let has_portfolios = !accesses.is_empty();
    if let Some(trade_id) = operation.get_trade_id() {
        let portfolio_count = accesses.len();
        for index in 0..portfolio_count {
            let portfolio = accesses[index].object;
            let key = TradeKey::new(portfolio, trade_id);
            let mut legacy_table = Access { object: key.get_legacy_table(portfolio), mode };
            if revision.has_trade_tables() {
                let table = Access { object: key.get_table(portfolio), mode };
                accesses.insert(portfolio_count + index, table);
                legacy_table.mode = AccessMode::Read;
            }
            accesses.push(legacy_table);
        }
    }
    for (index, order_id) in operation.list_order_ids().into_iter().enumerate() {
        let Some(order_id) = order_id.filter(|_| revision.has_order_tables()) else { continue };
        let portfolio = accesses[index].object;
        let object = OrderKey::new(portfolio, order_id).get_table(portfolio);
        let mode = if operation.get_trade_id().is_some() { mode } else { AccessMode::Read };
        if accesses.iter().all(|access| access.object != object) {
            accesses.push(Access { object, mode });
        }
    }
    if revision.indexes_owners() {
        accesses.extend(owner_index::list_accesses(operation));
    }
    let market_mode = if accesses.is_empty() { mode } else { AccessMode::Read };
    accesses.push(Access { object: MARKET_OBJECT, mode: market_mode });
    // Release 0.5 plans no such read, which changes neither the order's state nor an outcome of revision 4.
    let may_remove = matches!(operation, Operation::FinishSettlement { confirm: true, .. });
    if (has_portfolios || may_remove) && revision.plans_risk_arrays() {
        accesses.push(Access { object: RISK_ARRAYS_OBJECT, mode: AccessMode::Read });
    }
    let cost_us = cost::estimate_cost_us(operation, settings, payload);
    Plan { accesses, cost_us, max_reply_bytes: Reply::get_max_bytes(operation, revision) }
}
