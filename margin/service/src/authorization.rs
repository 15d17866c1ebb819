//! Who may send which operation. The payload and the caller's roles decide this without any object,
//! so a replica can refuse a request before it is ordered. Execution checks the ownership.

use selex_service::{Caller, ClientId, Revision};

use crate::owner::convert_owner;
use crate::revision::MarginRevision;
use crate::{
    MarginError, Operation, ROLE_CLEARING_HOUSE, ROLE_FIRM, ROLE_PRICES, ROLE_REDUCE_ONLY,
    ROLE_SUSPENDED, ROLE_TRADE_SOURCE, Reply, ReplyBody,
};

pub(crate) fn check_suspension(Caller { client, roles }: Caller) -> Result<(), MarginError> {
    if roles & ROLE_SUSPENDED == 0 { Ok(()) } else { Err(MarginError::Suspended(client)) }
}

/// A change shows a margin, so it needs a role whose replies do too.
pub(crate) fn check_watch_roles(caller: Caller) -> Result<(), MarginError> {
    check_suspension(caller)?;
    if caller.roles & (ROLE_FIRM | ROLE_CLEARING_HOUSE | ROLE_TRADE_SOURCE) == 0 {
        return Err(MarginError::MissingRole { client: caller.client, role: "firm" });
    }
    Ok(())
}

pub(crate) fn check_roles(
    caller: Caller,
    operation: &Operation,
    revision: Revision,
) -> Result<(), MarginError> {
    let Caller { client, roles } = caller;
    check_suspension(caller)?;
    let clearing_house = ("clearing_house", ROLE_CLEARING_HOUSE);
    let (role, sufficient_roles) = match operation {
        Operation::GetInstrument { .. } | Operation::GetMarket {} => return Ok(()),
        Operation::UpdatePrices { .. } => ("prices", ROLE_PRICES),
        Operation::AdjustCollateral { .. } if operation.is_deposit() => clearing_house,
        // A name is checked again once the order has resolved it.
        Operation::OpenPortfolio { owner: Some(owner), .. }
        | Operation::ListPortfolios { owner: Some(owner), .. }
            if convert_owner(owner).is_ok_and(|owner| owner != client) =>
        {
            clearing_house
        }
        Operation::BookTrade { confirm: true, .. } | Operation::BookLegs { confirm: true, .. } => {
            clearing_house
        }
        Operation::BookTrade { .. } | Operation::BookLegs { .. } if revision.balances_book() => {
            ("trade_source", ROLE_TRADE_SOURCE | ROLE_CLEARING_HOUSE)
        }
        Operation::ClearTrade { .. }
        | Operation::ClearLegs { .. }
        | Operation::CorrectLegs { .. }
        | Operation::ExpireInstruments { .. }
        | Operation::CancelTrade { .. }
        | Operation::CorrectTrade { .. }
        | Operation::ListInstrument { .. }
        | Operation::SetPriceFloor { .. }
        | Operation::SetScenarios { .. }
        | Operation::PortPortfolio { .. }
        | Operation::CloseOut { .. }
        | Operation::SettlePortfolio { .. }
        | Operation::ReportSettlement { .. }
        | Operation::StartSettlement { .. }
        | Operation::IndexPortfolios { .. }
        | Operation::FinishSettlement { .. } => clearing_house,
        Operation::GetMargin { .. }
        | Operation::CheckOrder { .. }
        | Operation::BookTrade { .. }
        | Operation::BookLegs { .. }
        | Operation::CheckTrades { .. }
        | Operation::AdjustCollateral { .. }
        | Operation::TransferPosition { .. }
        | Operation::GetGroupMargin { .. }
        | Operation::OpenPortfolio { .. }
        | Operation::GetPositions { .. }
        | Operation::GetTrade { .. }
        | Operation::ListPortfolios { .. }
        | Operation::ReserveMargin { .. }
        | Operation::ReserveLegs { .. }
        | Operation::ReleaseMargin { .. } => ("firm", ROLE_FIRM | ROLE_CLEARING_HOUSE),
    };
    if roles & sufficient_roles == 0 {
        return Err(MarginError::MissingRole { client, role });
    }
    Ok(())
}

/// Refuses the earlier `reply` to `operation` unless `caller` may read all its portfolios now.
pub(crate) fn check_reply_access(
    caller: Caller,
    operation: &Operation,
    reply: &Reply,
) -> Result<(), MarginError> {
    let owners = match &reply.body {
        ReplyBody::ListPortfolios { owner, .. } => std::slice::from_ref(owner),
        _ => &reply.owners[..],
    };
    if owners.is_empty() {
        return check_roles(caller, operation, Revision::CURRENT);
    }
    check_watch_roles(caller)?;
    match owners.iter().all(|&owner| may_access(caller, ClientId(owner))) {
        true => Ok(()),
        false => Err(MarginError::MissingRole { client: caller.client, role: "clearing_house" }),
    }
}

pub(crate) fn is_clearing_house(caller: Caller) -> bool {
    caller.roles & ROLE_CLEARING_HOUSE != 0
}

pub(crate) fn is_reduce_only(caller: Caller) -> bool {
    caller.roles & ROLE_REDUCE_ONLY != 0
}

/// `caller` has passed [`check_roles`].
pub(crate) fn may_access(caller: Caller, owner: ClientId) -> bool {
    is_clearing_house(caller) || caller.client == owner
}
