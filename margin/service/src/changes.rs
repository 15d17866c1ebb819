//! What a firm is told about a write to its portfolios.
//!
//! A write may name portfolios of two firms. Each firm sees the terms and its own side, and never
//! the other's portfolio, order or margin.

use std::collections::BTreeMap;

use selex_types::{ClientId, Revision};
use serde::Serialize;

use crate::revision::MarginRevision;
use crate::{Decimal, Leg, Margin, Name, Operation, Reply, ReplyBody, Status};

/// The fields that an operation does not have are left out.
#[derive(Clone, Copy, Default, Serialize)]
struct Terms<'a> {
    operation: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    trade_id: Option<&'a Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    instrument: Option<&'a Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    price: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    settlement_id: Option<u32>,
}

/// One portfolio's part.
#[derive(Clone, Copy, Default, Serialize)]
struct Side<'a> {
    portfolio: Option<&'a Name>,
    /// Positive if this portfolio buys or receives.
    #[serde(skip_serializing_if = "Option::is_none")]
    quantity: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    legs: Option<SignedLegs<'a>>,
    /// What its collateral gained, which for a report was at the settlement's start.
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    order_id: Option<&'a Name>,
    /// After the write.
    #[serde(skip_serializing_if = "Option::is_none")]
    margin: Option<&'a Margin>,
}

/// Legs, and the factor that makes their quantities those of one side.
#[derive(Clone, Copy)]
struct SignedLegs<'a>(&'a [Leg], i64);

impl Serialize for SignedLegs<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let apply_sign =
            |leg: &Leg| Leg { quantity: leg.quantity.wrapping_mul(self.1), ..leg.clone() };
        serializer.collect_seq(self.0.iter().map(apply_sign))
    }
}

#[derive(Serialize)]
struct Description<'a> {
    #[serde(flatten)]
    terms: Terms<'a>,
    portfolios: Vec<Side<'a>>,
}

impl Description<'_> {
    fn format_json(&self) -> String {
        serde_json::to_string(self).expect("a description has only text keys")
    }
}

/// Returns the description of a settlement's start, which changes every firm's collateral, or of a
/// confirmed finish, which undoes that for each portfolio that was neither reported nor written.
pub(crate) fn describe_shared_change(
    operation: &Operation,
    reply: &Reply,
    revision: Revision,
) -> Option<String> {
    let (operation, settlement_id) = match (operation, &reply.body) {
        (_, &ReplyBody::StartSettlement { status: Status::Applied, settlement_id }) => {
            ("start_settlement", settlement_id)
        }
        (
            Operation::FinishSettlement { confirm: true, .. },
            &ReplyBody::FinishSettlement { status: Status::Applied, settlement_id },
        ) => ("finish_settlement", settlement_id),
        _ => return None,
    };
    let terms = Terms { operation, settlement_id: Some(settlement_id), ..Terms::default() };
    revision
        .describes_settlements()
        .then(|| Description { terms, portfolios: Vec::new() }.format_json())
}

/// Returns the description of a write whose outcome is lost, so that its portfolios are unknown.
pub(crate) fn describe_lost_outcome() -> String {
    let terms = Terms { operation: "outcome_lost", ..Terms::default() };
    Description { terms, portfolios: Vec::new() }.format_json()
}

/// Returns each owner's description of a write, or nothing if it changed no portfolio.
pub(crate) fn describe_changes(
    operation: &Operation,
    reply: &Reply,
    revision: Revision,
) -> Vec<(ClientId, String)> {
    let is_applied = reply.body.get_status() == Some(Status::Applied);
    let Some((mut terms, sides)) = split_operation(operation).filter(|_| is_applied) else {
        return Vec::new();
    };
    if let Operation::ReportSettlement { settlement_id, .. } = *operation {
        terms.settlement_id = revision.describes_settlements().then_some(settlement_id);
    }
    let mut owner_sides: BTreeMap<u32, Vec<Side>> = BTreeMap::new();
    let portfolios = operation.list_portfolios().into_iter().zip(&reply.owners);
    for ((portfolio, &owner), (side, margin)) in
        portfolios.zip(sides.into_iter().zip(list_margins(&reply.body)))
    {
        // A request may name portfolios by their objects' numbers, and the reply has the name.
        let (portfolio, amount) = match &reply.body {
            ReplyBody::SettlePortfolio { portfolio, amount, .. }
            | ReplyBody::ReportSettlement { portfolio, amount, .. } => (portfolio, Some(*amount)),
            _ => (reply.find_portfolio_name(portfolio).unwrap_or(portfolio), side.amount),
        };
        owner_sides.entry(owner).or_default().push(Side {
            portfolio: Some(portfolio),
            amount,
            margin,
            ..side
        });
    }
    let describe =
        |(owner, portfolios)| (ClientId(owner), Description { terms, portfolios }.format_json());
    owner_sides.into_iter().map(describe).collect()
}

/// Returns the terms, and the sides in the order of [`Operation::list_portfolios`].
fn split_operation(operation: &Operation) -> Option<(Terms<'_>, [Side<'_>; 2])> {
    let create_terms = |name, instrument, price| Terms {
        operation: name,
        trade_id: operation.get_trade_id(),
        instrument,
        price,
        settlement_id: None,
    };
    let create_side = |quantity, order_id| Side { quantity, order_id, ..Side::default() };
    let create_sides = |quantity: i64, [first, second]: [_; 2]| {
        [create_side(Some(quantity), first), create_side(quantity.checked_neg(), second)]
    };
    let without_terms = |name| (create_terms(name, None, None), [Side::default(); 2]);
    let with_legs = |name, legs| {
        let [first, second] = operation.list_order_ids();
        let create_side = |(sign, order_id)| Side {
            legs: Some(SignedLegs(legs, sign)),
            order_id,
            ..Side::default()
        };
        (create_terms(name, None, None), [(1, first), (-1, second)].map(create_side))
    };
    Some(match operation {
        Operation::BookLegs { legs, .. } => with_legs("book_legs", legs),
        Operation::ReserveLegs { legs, .. } => with_legs("reserve_legs", legs),
        Operation::ClearLegs { legs, .. } => with_legs("clear_legs", legs),
        Operation::CorrectLegs { legs, .. } => with_legs("correct_legs", legs),
        Operation::BookTrade { instrument, quantity, price, order_id, .. } => (
            create_terms("book_trade", Some(instrument), Some(*price)),
            create_sides(*quantity, [order_id.as_ref(), None]),
        ),
        Operation::ClearTrade {
            instrument,
            quantity,
            price,
            buyer_order_id,
            seller_order_id,
            ..
        } => (
            create_terms("clear_trade", Some(instrument), Some(*price)),
            create_sides(*quantity, [buyer_order_id.as_ref(), seller_order_id.as_ref()]),
        ),
        Operation::CorrectTrade { quantity, price, .. } => {
            (create_terms("correct_trade", None, Some(*price)), create_sides(*quantity, [None; 2]))
        }
        Operation::TransferPosition { instrument, quantity, .. } => (
            create_terms("transfer_position", Some(instrument), None),
            create_sides(quantity.checked_neg()?, [None; 2]),
        ),
        Operation::ReserveMargin { order_id, instrument, quantity, price, .. } => (
            create_terms("reserve_margin", Some(instrument), *price),
            create_sides(*quantity, [Some(order_id), None]),
        ),
        Operation::ReleaseMargin { order_id, .. } => {
            (create_terms("release_margin", None, None), [create_side(None, Some(order_id)); 2])
        }
        Operation::AdjustCollateral { amount, .. } => (
            create_terms("adjust_collateral", None, None),
            [Side { amount: Some(*amount), ..Side::default() }; 2],
        ),
        Operation::OpenPortfolio { .. } => without_terms("open_portfolio"),
        Operation::CancelTrade { .. } => without_terms("cancel_trade"),
        Operation::PortPortfolio { .. } => without_terms("port_portfolio"),
        Operation::CloseOut { .. } => without_terms("close_out"),
        Operation::SettlePortfolio { .. } | Operation::ReportSettlement { .. } => {
            without_terms("settle_portfolio")
        }
        Operation::GetMargin { .. }
        | Operation::CheckOrder { .. }
        | Operation::CheckTrades { .. }
        | Operation::ExpireInstruments { .. }
        | Operation::GetGroupMargin { .. }
        | Operation::GetPositions { .. }
        | Operation::GetTrade { .. }
        | Operation::GetInstrument { .. }
        | Operation::GetMarket {}
        | Operation::ListPortfolios { .. }
        | Operation::IndexPortfolios { .. }
        | Operation::UpdatePrices { .. }
        | Operation::ListInstrument { .. }
        | Operation::SetPriceFloor { .. }
        | Operation::SetScenarios { .. }
        | Operation::StartSettlement { .. }
        | Operation::FinishSettlement { .. } => return None,
    })
}

/// Returns the margins in a write's reply, in the order of [`Operation::list_portfolios`].
fn list_margins(body: &ReplyBody) -> [Option<&Margin>; 2] {
    match body {
        ReplyBody::ReserveLegs { margin, .. }
        | ReplyBody::ReserveMargin { margin, .. }
        | ReplyBody::ReleaseMargin { margin, .. }
        | ReplyBody::SettlePortfolio { margin, .. } => [Some(margin), None],
        ReplyBody::BookTrade { margin, .. }
        | ReplyBody::BookLegs { margin, .. }
        | ReplyBody::AdjustCollateral { margin, .. }
        | ReplyBody::ReportSettlement { margin, .. } => [margin.as_ref(), None],
        ReplyBody::TransferPosition {
            source_margin: first, destination_margin: second, ..
        } => [Some(first), Some(second)],
        ReplyBody::ClearLegs { buyer_margin: first, seller_margin: second, .. }
        | ReplyBody::ClearTrade { buyer_margin: first, seller_margin: second, .. } => {
            [first.as_ref(), second.as_ref()]
        }
        ReplyBody::CancelTrade { margin, counterparty_margin: other, .. }
        | ReplyBody::CorrectTrade { margin, counterparty_margin: other, .. }
        | ReplyBody::CorrectLegs { margin, counterparty_margin: other, .. }
        | ReplyBody::PortPortfolio { source_margin: margin, destination_margin: other, .. } => {
            [Some(margin), other.as_ref()]
        }
        ReplyBody::CloseOut { margin, destination_margin: other, .. } => {
            [Some(margin), other.as_ref().and_then(Option::as_ref)]
        }
        _ => [None; 2],
    }
}
