//! Settlement of the whole book at one position in the order.
//!
//! A request cannot write all portfolios, so the start only records the settlement in the market
//! data. [`PortfolioView::open`] applies it to a portfolio before any later request sees that.

use selex_service::limits::MAX_SHARED_OBJECT_BYTES;
use selex_service::{Access, AccessMode, Dataset, Object, ObjectId, ObjectView, Revision};

use super::{Account, Execution};
use crate::limits::RETAINED_SETTLEMENT_COUNT;
use crate::portfolio::PortfolioView;
use crate::revision::MarginRevision;
use crate::risk::Balance;
use crate::{
    Decimal, MARKET_OBJECT, MarginError, MarketView, Name, ReplyBody, RiskArrays, Settlement,
    Status,
};

/// `settlement_id` defaults to the open settlement, or else to the first. After a finished one, a repeat
/// of its start looks like the start of the next, which it was before [`Revision::R4`].
pub(super) fn start_settlement(
    object: &mut ObjectView,
    settlement_id: Option<u32>,
    revision: Revision,
) -> Result<ReplyBody, MarginError> {
    let market = MarketView::from_view(object)?;
    let header = market.header;
    let latest = header.settlement;
    let next_id = latest.id.wrapping_add(1);
    if settlement_id.is_none()
        && latest.id != 0
        && !latest.is_open
        && revision.requires_settlement_id()
    {
        return Err(MarginError::MissingSettlementId { latest_id: latest.id, next_id });
    }
    let settlement_id = settlement_id.unwrap_or(latest.get_pending_id());
    if settlement_id != next_id {
        market.find_settlement(settlement_id)?;
        return Ok(ReplyBody::StartSettlement { status: Status::Unchanged, settlement_id });
    }
    if latest.is_open {
        return Err(MarginError::OpenSettlement(latest.id));
    }
    open_settlement(object, settlement_id, header.price_version, revision)?;
    Ok(ReplyBody::StartSettlement { status: Status::Applied, settlement_id })
}

/// The service cannot tell whether all portfolios have stored the settlement, so it keeps the prices
/// until the caller confirms that.
pub(super) fn finish_settlement(
    object: &mut ObjectView,
    settlement_id: u32,
    is_confirmed: bool,
    arrays: Option<&Dataset>,
    revision: Revision,
) -> Result<ReplyBody, MarginError> {
    let market = MarketView::from_view(object)?;
    let (header, settlement) = (market.header, market.find_settlement(settlement_id)?);
    let keeps_prices = revision.retains_settlements() && !is_confirmed;
    let frees_prices =
        is_confirmed && header.has_finished_prices && settlement == header.settlement;
    if !settlement.is_open && !frees_prices {
        return Ok(ReplyBody::FinishSettlement { status: Status::Unchanged, settlement_id });
    }
    let mut sections = market.load_sections()?;
    sections.header.settlement.is_open = false;
    sections.header.has_finished_prices = keeps_prices;
    if !keeps_prices {
        sections.discard_settlement_prices();
        let arrays = arrays.filter(|_| revision.keeps_names_with_arrays());
        let arrays = arrays.map(|dataset| RiskArrays::new(&dataset.bytes)).transpose()?;
        if sections.count_confirmed_settlement(arrays.as_ref()) {
            sections.header.price_version = sections.header.price_version.wrapping_add(1);
        }
    }
    sections.write_object(object, MAX_SHARED_OBJECT_BYTES)?;
    Ok(ReplyBody::FinishSettlement { status: Status::Applied, settlement_id })
}

/// Returns the imported `market` with settlement 1 open, which started at `price_version`. The
/// portfolios that are encoded with the result already include it.
pub fn open_imported_settlement(market: Object, price_version: u64) -> Result<Object, MarginError> {
    let mut market = create_market_view(market);
    open_settlement(&mut market, 1, price_version, Revision::CURRENT)?;
    Ok(market.into_object())
}

fn create_market_view(market: Object) -> ObjectView {
    ObjectView::new(Access { object: MARKET_OBJECT, mode: AccessMode::Write }, market)
}

/// It discards the previous settlement's prices: the new amounts include those of any skipped settlement.
fn open_settlement(
    object: &mut ObjectView,
    id: u32,
    price_version: u64,
    revision: Revision,
) -> Result<(), MarginError> {
    let mut sections = MarketView::from_view(object)?.load_sections()?;
    let settlement = Settlement { id, price_version, is_open: true };
    let previous = std::mem::replace(&mut sections.header.settlement, settlement);
    if revision.retains_settlements() && previous.id != 0 {
        sections.earlier_price_versions.insert(0, previous.price_version);
        sections.earlier_price_versions.truncate(RETAINED_SETTLEMENT_COUNT as usize - 1);
    }
    sections.discard_settlement_prices();
    if revision.retains_settlements() {
        sections.snapshot = sections.quotes.iter().map(|quote| quote.value).collect();
        if sections.write_object(object, MAX_SHARED_OBJECT_BYTES).is_ok() {
            return Ok(());
        }
        sections.snapshot.clear();
    }
    sections.write_object(object, MAX_SHARED_OBJECT_BYTES)
}

impl Execution<'_> {
    pub(super) fn report_settlement(
        &self,
        account: &mut Account,
        settlement_id: u32,
    ) -> Result<ReplyBody, MarginError> {
        self.market.find_settlement(settlement_id)?;
        let balance = self.compute_balance(account);
        // The amount does not depend on the requirement, so it is reported even if that overflows.
        let margin = self.compute_margin(&balance).ok();
        let record = &mut account.portfolio.summary.settlement;
        let earlier_amount = record.find_amount(settlement_id, &self.market);
        let amount =
            earlier_amount.unwrap_or_else(|| record.report_amount(settlement_id, self.revision));
        let status = if earlier_amount.is_some() {
            Status::Unchanged
        } else {
            let portfolio = &account.portfolio;
            // The settlement's amount may cancel an unreported one, and its prices are discarded later.
            let has_changes = amount != 0
                || portfolio.has_newly_settled_credit
                || !portfolio.list_expired_positions(&self.market, &[]).is_empty()
                || (portfolio.has_newly_settled_amount && self.revision.retains_settlements());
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
        if !has_changes && !account.has_full_record_count() {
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
        let latest = MarketView::new(&market)?.header.settlement;
        let settlement_id = settlement_id.unwrap_or(latest.get_pending_id());
        let mut market = create_market_view(market);
        start_settlement(&mut market, Some(settlement_id), Revision::CURRENT)?;
        let settlement = MarketView::from_view(&market)?.find_settlement(settlement_id)?;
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
        let summary = PortfolioView::open(&mut object, &market)?.summary;
        let record = summary.settlement;
        let amount =
            record.find_amount(self.settlement.id, &market).unwrap_or(record.unreported_amount);
        Ok((summary.name, market.get_unit().format_amount(amount)))
    }
}
