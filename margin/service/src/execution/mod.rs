//! The business rules of the operations. A rejected write changes no object.

mod amendment;
mod collateral;
mod market;
mod reading;
mod reservation;
mod scenarios;
mod settlement;
mod trading;

use selex_service::{Caller, Context, Dataset, ObjectView, Revision, Timestamp};
pub use settlement::{SettlementPreview, open_imported_settlement};

use self::amendment::Correction;
use self::trading::Booking;
use crate::authorization::may_access;
use crate::cost::Filler;
use crate::order_table::OrderKey;
use crate::owner::convert_owner;
use crate::portfolio::{PortfolioView, Summary};
use crate::reply::{ReplyDetail, may_state_names};
use crate::revision::MarginRevision;
use crate::risk::{Balance, Funds, Valuation};
use crate::{
    Lot, Margin, MarginError, MarketView, Name, Operation, RISK_ARRAYS_LOGIC_VERSION, Reply,
    ReplyBody, Settings, cost, owner_index,
};

/// Executes a validated `operation`, for which the caller has the roles, on the objects of its plan.
pub(crate) fn execute_operation(
    settings: &Settings,
    context: &Context,
    payload: &[u8],
    operation: &Operation,
    objects: &mut [ObjectView],
) -> Result<Reply, MarginError> {
    let (objects, active_arrays) = split_dataset(objects);
    let (market, others) = objects.split_last_mut().expect("a plan names the market data");
    let uses_arrays = !others.is_empty() && context.logic_version.0 >= RISK_ARRAYS_LOGIC_VERSION;
    let dataset = active_arrays.filter(|_| uses_arrays);
    let create_reply = |price_version, work_result, owners, body| Reply {
        sequence: context.sequence.0,
        time: context.time.0,
        logic_version: context.logic_version.0,
        price_version,
        work_result,
        owners,
        body,
        running_time: (context.revision.counts_running_time()).then_some(context.running_time.0),
        detail: None,
        risk_array_version: dataset.map(|dataset| dataset.version.number),
    };
    if others.is_empty() {
        let body = market::execute_operation(operation, market, active_arrays, context)?;
        let market = MarketView::from_view(market)?;
        let has_settlement =
            context.revision.retains_settlements() && matches!(operation, Operation::GetMarket {});
        let reply = create_reply(get_price_version(&body, &market)?, 0, Vec::new(), body);
        return Ok(Reply {
            detail: has_settlement.then_some(ReplyDetail::Settlement(market.header.settlement)),
            ..reply
        });
    }
    if let Some(body) = owner_index::execute_operation(operation, others) {
        let price_version = MarketView::from_view(market)?.header.price_version;
        return Ok(create_reply(price_version, 0, Vec::new(), body?));
    }
    let execution = Execution::new(context, market, dataset)?;
    let mut accounts = execution.open_accounts(operation, others)?;
    let body = execution.dispatch_operation(operation, &mut accounts)?;
    let price_version = get_price_version(&body, &execution.market)?;
    let owners = accounts.iter().map(|account| account.portfolio.summary.owner.0).collect();
    let names = may_state_names(operation, context.revision).then(|| {
        let stored_names = accounts.iter().map(|account| &account.portfolio.summary.name);
        let pairs = stored_names.zip(operation.list_portfolios());
        Vec::from_iter(
            pairs.filter(|(stored, given)| stored != given).map(|(stored, _)| stored.clone()),
        )
    });
    let detail = names.filter(|names| !names.is_empty()).map(ReplyDetail::PortfolioNames);
    let record_counts = accounts.iter().map(|Account { portfolio, .. }| {
        match !context.revision.has_position_subtotals() {
            true => portfolio.get_record_count(),
            false => portfolio.get_position_indexes().len(),
        }
    });
    let spent_ns = cost::estimate_execution_ns(operation, record_counts);
    let work_result = Filler::new(settings, payload).run_remaining_work(objects, spent_ns);
    Ok(Reply { detail, ..create_reply(price_version, work_result, owners, body) })
}

/// Separates the risk arrays, if the plan names them, from the other objects.
fn split_dataset(objects: &mut [ObjectView]) -> (&mut [ObjectView], Option<&Dataset>) {
    let has_dataset = objects.last().is_some_and(|last| last.id().is_dataset());
    let (others, dataset) = objects.split_at_mut(objects.len() - usize::from(has_dataset));
    (others, dataset.first().and_then(ObjectView::dataset))
}

/// Writes what `operation` does if it passes its margin checks and repeats no trade, without computing
/// a margin. Returns false if its writes depend on a valuation or on a table.
pub(crate) fn predict_operation(
    context: &Context,
    operation: &Operation,
    objects: &mut [ObjectView],
) -> bool {
    use Operation::*;
    let (BookTrade { .. }
    | ClearTrade { .. }
    | BookLegs { .. }
    | ClearLegs { .. }
    | TransferPosition { .. }
    | AdjustCollateral { .. }
    | ReserveMargin { .. }
    | ReserveLegs { .. }
    | ReleaseMargin { .. }) = operation
    else {
        return false;
    };
    let (market, others) =
        split_dataset(objects).0.split_last_mut().expect("a plan names the market data");
    // An error precedes the writes, so it predicts unchanged objects.
    _ = Execution::new(context, market, None).and_then(|execution| {
        let execution = Execution { is_prediction: true, ..execution };
        execution.dispatch_operation(operation, &mut execution.open_accounts(operation, others)?)
    });
    true
}

fn get_price_version(body: &ReplyBody, market: &MarketView) -> Result<u64, MarginError> {
    Ok(match *body {
        ReplyBody::StartSettlement { settlement_id, .. }
        | ReplyBody::ReportSettlement { settlement_id, .. }
        | ReplyBody::FinishSettlement { settlement_id, .. } => {
            market.find_settlement(settlement_id)?.price_version
        }
        _ => market.header.price_version,
    })
}

/// One request's execution on portfolios, at one price version.
struct Execution<'a> {
    caller: Caller,
    /// The block time.
    now: Timestamp,
    /// The time by which trade identifiers expire. A reservation expires by both.
    running_time: Timestamp,
    revision: Revision,
    logic_version: u32,
    market: MarketView<'a>,
    /// Every portfolio counts as just covered, and every trade as new.
    is_prediction: bool,
}

/// A portfolio that the caller may access.
struct Account<'a> {
    portfolio: PortfolioView<'a>,
    /// The table of the request's trade identifier, if it has one.
    trade_table: Option<&'a mut ObjectView>,
    /// The table in which revision 1 retained that identifier, unless it is `trade_table`.
    legacy_trade_table: Option<&'a ObjectView>,
    /// The table of the request's order identifier, unless it is `trade_table` or one of the other side.
    order_table: Option<&'a mut ObjectView>,
}

impl<'m> Execution<'m> {
    fn new(
        context: &Context,
        market: &'m ObjectView,
        arrays: Option<&'m Dataset>,
    ) -> Result<Self, MarginError> {
        Ok(Self {
            caller: context.caller,
            now: context.time,
            running_time: context.running_time,
            revision: context.revision,
            logic_version: context.logic_version.0,
            market: MarketView::from_view(market)?
                .with_risk_arrays(arrays.map(|it| &it.bytes[..]))?,
            is_prediction: false,
        })
    }

    /// Returns whether the rules that balance the book apply. Requests of earlier releases keep the
    /// outcomes that they had without them.
    fn is_balanced(&self) -> bool {
        self.revision.balances_book()
    }

    fn open_accounts<'a>(
        &self,
        operation: &Operation,
        objects: &'a mut [ObjectView],
    ) -> Result<Vec<Account<'a>>, MarginError> {
        if let Operation::OpenPortfolio { portfolio, owner } = operation {
            // A failed `open_portfolio` leaves an empty object.
            if !objects[0].is_empty() {
                return Err(MarginError::PortfolioExists(portfolio.clone()));
            }
            portfolio.check_creation("portfolio", self.revision)?;
            let owner = owner.as_ref().map_or(Ok(self.caller.client), convert_owner)?;
            objects[0]
                .append(&Summary::new(portfolio.clone(), owner, Funds::default(), 0).encode());
            if let Some(shard) = objects.iter_mut().find(|object| object.id().is_owner_index()) {
                owner_index::append_names(owner, shard, std::iter::once(portfolio))?;
            }
        }
        let names = operation.list_portfolios();
        let (portfolios, tables) = objects.split_at_mut(names.len());
        let table_count = operation.get_trade_id().map_or(0, |_| names.len());
        let (tables, others) = tables.split_at_mut(table_count);
        let (legacy_tables, order_tables) = others.split_at_mut(table_count.min(others.len()));
        let (mut tables, mut legacy_tables) = (tables.iter_mut(), legacy_tables.iter());
        let mut order_tables = order_tables.iter_mut().peekable();
        let mut order_ids = operation.list_order_ids().into_iter();
        let accounts = names.into_iter().zip(portfolios).map(|(name, object)| {
            let (id, order_id) = (object.id(), order_ids.next().flatten());
            let is_own_table = |table: &&mut ObjectView| {
                if !self.revision.assigns_order_tables_by_key() {
                    return table.id().is_table_node_of(id);
                }
                order_id.is_some_and(|it| OrderKey::new(id, it).get_table(id) == table.id())
            };
            Ok(Account {
                order_table: order_tables.next_if(is_own_table),
                portfolio: self.open_portfolio(name, object)?,
                trade_table: tables.next(),
                legacy_trade_table: legacy_tables.next(),
            })
        });
        accounts.collect()
    }

    fn open_portfolio<'a>(
        &self,
        name: &Name,
        object: &'a mut ObjectView,
    ) -> Result<PortfolioView<'a>, MarginError> {
        if object.is_empty() {
            return Err(MarginError::UnknownPortfolio(name.clone()));
        }
        let check_access = |summary: &Summary| {
            // Another name may have the same hash.
            if matches!(name, Name::Text(_)) && *name != summary.name {
                return Err(MarginError::UnknownPortfolio(name.clone()));
            }
            if !may_access(self.caller, summary.owner) {
                let client = self.caller.client;
                return Err(MarginError::AccessDenied { client, portfolio: name.clone() });
            }
            Ok(())
        };
        let mut portfolio = match self.revision.checks_access_first() {
            true => PortfolioView::open_checked(object, &self.market, check_access)?,
            false => PortfolioView::open(object, &self.market)
                .and_then(|portfolio| check_access(&portfolio.summary).map(|()| portfolio))?,
        };
        portfolio.summary.funds.reservations.retain(|reservation| !self.is_expired(reservation));
        Ok(portfolio)
    }

    fn dispatch_operation(
        &self,
        operation: &Operation,
        accounts: &mut [Account],
    ) -> Result<ReplyBody, MarginError> {
        use Operation::*;
        match (operation, accounts) {
            (GetMargin { .. }, [account]) => self.get_margin(account),
            (GetGroupMargin { .. }, accounts) => self.get_group_margin(accounts),
            (&GetPositions { offset, limit, .. }, [account]) => {
                Ok(self.list_positions(account, offset, limit))
            }
            (GetTrade { trade_id, .. }, [account]) => self.get_trade(account, trade_id),
            (OpenPortfolio { .. }, [account]) => {
                Ok(ReplyBody::OpenPortfolio { owner: account.portfolio.summary.owner.0 })
            }
            (CheckOrder { instrument, quantity, price, .. }, [account]) => {
                let (reason, margin) = self
                    .check_orders(account, &[self.create_order(instrument, *quantity, *price)?])?;
                Ok(ReplyBody::CheckOrder { would_pass: reason.is_none(), reason, margin })
            }
            (CheckTrades { trades, .. }, [account]) => {
                let (reason, margin) =
                    self.check_orders(account, &self.create_orders(trades, false)?)?;
                Ok(ReplyBody::CheckTrades { would_pass: reason.is_none(), reason, margin })
            }
            (
                BookTrade { trade_id, instrument, quantity, price, order_id, confirm, .. },
                [account],
            ) => {
                let order = self.create_order(instrument, *quantity, Some(*price))?;
                let legs = [order.confirm_if(*confirm)];
                let booking = Booking { order_id: order_id.as_ref(), ..Booking::new(&legs) };
                let (status, margin) = self.book_trade(account, trade_id, booking)?;
                Ok(ReplyBody::BookTrade { status, margin })
            }
            (BookLegs { trade_id, legs, order_id, confirm, .. }, [account]) => {
                let legs = self.create_orders(legs, *confirm)?;
                let booking = Booking { order_id: order_id.as_ref(), ..Booking::new(&legs) };
                let (status, margin) = self.book_trade(account, trade_id, booking)?;
                Ok(ReplyBody::BookLegs { status, margin })
            }
            (
                ClearTrade {
                    trade_id,
                    instrument,
                    quantity,
                    price,
                    buyer_order_id,
                    seller_order_id,
                    confirm,
                    allow_deficit,
                    ..
                },
                [buyer, seller],
            ) => {
                let order = self.create_order(instrument, *quantity, Some(*price))?;
                let legs = [order.confirm_if(*confirm)];
                let purchase = Booking {
                    order_id: buyer_order_id.as_ref(),
                    allows_deficit: *allow_deficit,
                    ..Booking::new(&legs)
                };
                let (status, [buyer_margin, seller_margin]) = self.clear_trade(
                    [buyer, seller],
                    trade_id,
                    purchase,
                    seller_order_id.as_ref(),
                )?;
                Ok(ReplyBody::ClearTrade { status, buyer_margin, seller_margin })
            }
            (
                ClearLegs {
                    trade_id,
                    legs,
                    buyer_order_id,
                    seller_order_id,
                    confirm,
                    allow_deficit,
                    ..
                },
                [buyer, seller],
            ) => {
                let legs = self.create_orders(legs, *confirm)?;
                let purchase = Booking {
                    order_id: buyer_order_id.as_ref(),
                    allows_deficit: *allow_deficit,
                    ..Booking::new(&legs)
                };
                let (status, [buyer_margin, seller_margin]) = self.clear_trade(
                    [buyer, seller],
                    trade_id,
                    purchase,
                    seller_order_id.as_ref(),
                )?;
                Ok(ReplyBody::ClearLegs { status, buyer_margin, seller_margin })
            }
            (TransferPosition { instrument, quantity, .. }, [source, destination]) => {
                let order = self.create_order(instrument, *quantity, None)?;
                self.transfer_position(source, destination, order)
            }
            (CancelTrade { trade_id, .. }, accounts) => {
                let (status, margin, counterparty_margin) =
                    self.amend_trade(accounts, trade_id, None)?;
                Ok(ReplyBody::CancelTrade { status, margin, counterparty_margin })
            }
            (CorrectTrade { trade_id, quantity, price, confirm, .. }, accounts) => {
                let correction =
                    Correction { legs: vec![(None, *quantity, *price)], is_confirmed: *confirm };
                let (status, margin, counterparty_margin) =
                    self.amend_trade(accounts, trade_id, Some(&correction))?;
                Ok(ReplyBody::CorrectTrade { status, margin, counterparty_margin })
            }
            (CorrectLegs { trade_id, legs, confirm, .. }, accounts) => {
                let legs = self.create_orders(legs, *confirm)?.into_iter();
                let legs =
                    legs.map(|leg| (Some(leg.instrument), leg.quantity, leg.price)).collect();
                let correction = Correction { legs, is_confirmed: *confirm };
                let (status, margin, counterparty_margin) =
                    self.amend_trade(accounts, trade_id, Some(&correction))?;
                Ok(ReplyBody::CorrectLegs { status, margin, counterparty_margin })
            }
            (
                ReserveMargin { order_id, instrument, quantity, price, duration_ms, .. },
                [account],
            ) => {
                let order = self.create_order(instrument, *quantity, *price)?;
                let (status, expiry, margin) = self.reserve_margin(
                    account,
                    order_id,
                    &[(order, price.is_some())],
                    *duration_ms,
                )?;
                Ok(ReplyBody::ReserveMargin { status, expiry, margin })
            }
            (ReserveLegs { order_id, legs, duration_ms, .. }, [account]) => {
                let orders = self.create_orders(legs, false)?.into_iter();
                let legs = Vec::from_iter(orders.zip(legs.iter().map(|leg| leg.price.is_some())));
                let (status, expiry, margin) =
                    self.reserve_margin(account, order_id, &legs, *duration_ms)?;
                Ok(ReplyBody::ReserveLegs { status, expiry, margin })
            }
            (ReleaseMargin { order_id, .. }, [account]) => self.release_margin(account, order_id),
            (AdjustCollateral { amount, .. }, [account]) => {
                self.adjust_collateral(account, *amount)
            }
            (SettlePortfolio { .. }, [account]) => self.settle_portfolio(account),
            (ReportSettlement { settlement_id, .. }, [account]) => {
                self.report_settlement(account, *settlement_id)
            }
            (CloseOut { .. }, [account]) => self.close_out_one_side(account),
            (CloseOut { .. }, [source, destination]) => self.close_out(source, destination),
            (PortPortfolio { .. }, [source, destination]) => {
                self.port_portfolio(source, destination)
            }
            _ => unreachable!("the objects follow the operation's plan"),
        }
    }

    /// Reads all positions of `account`.
    fn compute_balance(&self, account: &Account) -> Balance {
        let funds = account.portfolio.summary.funds.clone();
        if self.is_prediction {
            return Balance { funds, ..Balance::default() };
        }
        Balance { funds, exposure: account.portfolio.compute_exposure(&self.market) }
    }

    fn compute_valuation(&self, balance: &Balance) -> Result<Valuation, MarginError> {
        if self.is_prediction {
            return Ok(Valuation::default());
        }
        balance.compute_valuation(&self.market, self.logic_version)
    }

    fn compute_margin(&self, balance: &Balance) -> Result<Margin, MarginError> {
        Ok(self.format_margin(&self.compute_valuation(balance)?))
    }

    /// Like [`Self::compute_margin`], for the reply of a write that checks no margin.
    fn compute_reported_margin(&self, balance: &Balance) -> Result<Margin, MarginError> {
        Ok(self.format_margin(&self.compute_closing_valuation(balance)?))
    }

    /// Omits the orders in options without a risk array, which cannot open a position until an upload
    /// has the array. Otherwise neither such a position nor such an order could end before the other.
    fn compute_closing_valuation(&self, balance: &Balance) -> Result<Valuation, MarginError> {
        match self.compute_valuation(balance) {
            Err(MarginError::MissingRiskArray(_))
                if self.revision.accepts_unvalued_closing_trades() =>
            {
                self.compute_valuation(&balance.omit_unvalued_orders(&self.market))
            }
            result => result,
        }
    }

    fn format_margin(&self, valuation: &Valuation) -> Margin {
        valuation.format_margin(self.market.get_unit())
    }

    fn write_changes(&self, account: &mut Account, balance: Balance, lots: &[Lot]) {
        account.portfolio.write_changes(
            balance.funds,
            lots,
            &self.market,
            self.running_time,
            self.revision,
        );
    }
}
