//! Settlement of the whole book at one position in the order.
//!
//! A request cannot write all portfolios, so the start only records the settlement in the market
//! data. [`PortfolioView::open`] applies it to a portfolio before any later request sees that.

use selex_service::limits::MAX_SHARED_OBJECT_BYTES;
use selex_service::{Access, AccessMode, Object, ObjectId, ObjectView};

use super::{Account, Execution};
use crate::portfolio::PortfolioView;
use crate::risk::Balance;
use crate::{Decimal, MARKET_OBJECT, MarginError, MarketView, Name, ReplyBody, Settlement, Status};

/// `settlement_id` defaults to the open settlement, or else to the next.
pub(super) fn start_settlement(
    object: &mut ObjectView,
    settlement_id: Option<u32>,
) -> Result<ReplyBody, MarginError> {
    let header = MarketView::from_view(object)?.header;
    let latest = header.settlement;
    let next_id = latest.id.wrapping_add(1);
    let settlement_id = settlement_id.unwrap_or(if latest.is_open { latest.id } else { next_id });
    if settlement_id != next_id {
        latest.check_id(settlement_id)?;
        return Ok(ReplyBody::StartSettlement { status: Status::Unchanged, settlement_id });
    }
    if latest.is_open {
        return Err(MarginError::OpenSettlement(latest.id));
    }
    let price_version = header.price_version;
    write_settlement(object, Settlement { id: settlement_id, price_version, is_open: true })?;
    Ok(ReplyBody::StartSettlement { status: Status::Applied, settlement_id })
}

pub(super) fn finish_settlement(
    object: &mut ObjectView,
    settlement_id: u32,
) -> Result<ReplyBody, MarginError> {
    let latest = MarketView::from_view(object)?.header.settlement;
    latest.check_id(settlement_id)?;
    if !latest.is_open {
        return Ok(ReplyBody::FinishSettlement { status: Status::Unchanged, settlement_id });
    }
    write_settlement(object, Settlement { is_open: false, ..latest })?;
    Ok(ReplyBody::FinishSettlement { status: Status::Applied, settlement_id })
}

fn write_settlement(object: &mut ObjectView, settlement: Settlement) -> Result<(), MarginError> {
    let mut sections = MarketView::from_view(object)?.load_sections()?;
    sections.header.settlement = settlement;
    sections.saved_values.clear();
    sections.write_object(object, MAX_SHARED_OBJECT_BYTES)
}

impl Execution<'_> {
    pub(super) fn report_settlement(
        &self,
        account: &mut Account,
        settlement_id: u32,
    ) -> Result<ReplyBody, MarginError> {
        self.market.header.settlement.check_id(settlement_id)?;
        let balance = self.compute_balance(account);
        // The amount does not depend on the requirement, so it is reported even if that overflows.
        let margin = self.compute_margin(&balance).ok();
        let record = &mut account.portfolio.summary.settlement;
        let is_repeat = record.reported_id == settlement_id;
        let amount = record.report_amount(settlement_id);
        let status = if is_repeat {
            Status::Unchanged
        } else {
            let has_changes = amount != 0 || account.portfolio.has_newly_settled_credit;
            self.write_settled_balance(account, balance, has_changes)
        };
        let amount = self.market.get_unit().format_amount(amount);
        let portfolio = account.portfolio.summary.name.clone();
        Ok(ReplyBody::ReportSettlement { status, settlement_id, portfolio, amount, margin })
    }

    pub(super) fn settle_portfolio(&self, account: &mut Account) -> Result<ReplyBody, MarginError> {
        let had_credit = account.portfolio.summary.funds.pending_credit != 0;
        let amount = account.portfolio.settle_profit(|index| self.market.get_quote(index).value);
        let balance = self.compute_balance(account);
        let margin = self.compute_margin(&balance)?;
        let status = self.write_settled_balance(account, balance, amount != 0 || had_credit);
        let amount = self.market.get_unit().format_amount(amount);
        let portfolio = account.portfolio.summary.name.clone();
        Ok(ReplyBody::SettlePortfolio { status, portfolio, amount, margin })
    }

    /// Also gives a full portfolio the space of the lots that have become nettable.
    fn write_settled_balance(
        &self,
        account: &mut Account,
        balance: Balance,
        has_changes: bool,
    ) -> Status {
        if !has_changes && !account.is_full() {
            return Status::Unchanged;
        }
        account.portfolio.request_netting();
        self.write_changes(account, balance, &[]);
        Status::Applied
    }
}

/// Computes what a settlement would report, from the objects of one checkpoint.
pub struct SettlementPreview {
    pub settlement: Settlement,
    /// The market data after the settlement's start.
    market: Object,
}

impl SettlementPreview {
    /// `settlement_id` is the parameter of `start_settlement`.
    pub fn new(market: Object, settlement_id: Option<u32>) -> Result<Self, MarginError> {
        let access = Access { object: MARKET_OBJECT, mode: AccessMode::Write };
        let mut market = ObjectView::new(access, market);
        start_settlement(&mut market, settlement_id)?;
        let settlement = MarketView::from_view(&market)?.header.settlement;
        Ok(Self { settlement, market: market.into_object() })
    }

    /// Returns the name and the amount of the portfolio in object `id`, which must not be empty.
    pub fn compute_amount(
        &self,
        id: ObjectId,
        object: Object,
    ) -> Result<(Name, Decimal), MarginError> {
        let market = MarketView::new(&self.market)?;
        let mut object = ObjectView::new(Access { object: id, mode: AccessMode::Read }, object);
        let mut summary = PortfolioView::open(&mut object, &market)?.summary;
        let amount = summary.settlement.report_amount(self.settlement.id);
        Ok((summary.name, market.get_unit().format_amount(amount)))
    }
}
