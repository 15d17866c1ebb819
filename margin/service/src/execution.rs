//! Authorization and the business rules of the operations on portfolios.

use selex_service::{Caller, ClientId, ObjectView};

use crate::market::MarketView;
use crate::portfolio::PortfolioView;
use crate::risk::Exposure;
use crate::{
    Lot, Margin, MarginError, Operation, PortfolioSummary, ROLE_CLEARING_HOUSE, ROLE_FIRM,
    ReplyBody, Status,
};

/// One request's execution at one price version.
pub(crate) struct Execution<'a> {
    pub caller: Caller,
    pub market: MarketView<'a>,
    /// How many lots have been valued, from which the real computation's cost is estimated.
    pub valued_lot_count: usize,
}

impl Execution<'_> {
    /// Executes a validated `operation`. `objects` are the portfolios that it names, in order.
    pub fn execute_operation(
        &mut self,
        operation: &Operation,
        objects: &mut [ObjectView],
    ) -> Result<ReplyBody, MarginError> {
        if let Operation::OpenPortfolio { owner, .. } = *operation {
            return self.open_portfolio(&mut objects[0], owner);
        }
        let portfolios = objects.iter_mut().map(|object| self.open_authorized(object));
        let mut portfolios = portfolios.collect::<Result<Vec<_>, _>>()?;
        match (operation, &mut portfolios[..]) {
            (Operation::GetMargin { .. }, [portfolio]) => {
                Ok(ReplyBody::GetMargin { margin: self.compute_margin(portfolio, None)? })
            }
            (&Operation::CheckOrder { instrument, quantity, .. }, [portfolio]) => {
                let lot = self.create_lot(instrument, quantity);
                let margin = self.compute_margin(portfolio, Some(lot))?;
                Ok(ReplyBody::CheckOrder { would_pass: margin.is_covered(), margin })
            }
            (&Operation::BookTrade { trade_id, instrument, quantity, price, .. }, [portfolio]) => {
                let lot = Lot { instrument, quantity, price, trade_id: Some(trade_id) };
                self.book_trade(portfolio, lot)
            }
            (&Operation::AdjustCollateral { amount, .. }, [portfolio]) => {
                self.adjust_collateral(portfolio, amount)
            }
            (&Operation::TransferPosition { instrument, quantity, .. }, [source, destination]) => {
                self.transfer_position(source, destination, self.create_lot(instrument, quantity))
            }
            (Operation::GetGroupMargin { .. }, portfolios) => self.get_group_margin(portfolios),
            (&Operation::GetPositions { offset, limit, .. }, [portfolio]) => {
                Ok(list_positions(portfolio, offset, limit))
            }
            _ => unreachable!("the objects follow the operation's plan"),
        }
    }

    fn may_act_for(&self, owner: ClientId) -> bool {
        let Caller { client, roles } = self.caller;
        roles & ROLE_CLEARING_HOUSE != 0 || (roles & ROLE_FIRM != 0 && client == owner)
    }

    fn open_authorized<'a>(
        &self,
        object: &'a mut ObjectView,
    ) -> Result<PortfolioView<'a>, MarginError> {
        let portfolio = PortfolioView::open(object)?;
        if !self.may_act_for(portfolio.summary().owner) {
            let (client, portfolio) = (self.caller.client, portfolio.id());
            return Err(MarginError::AccessDenied { client, portfolio });
        }
        Ok(portfolio)
    }

    fn open_portfolio(
        &self,
        object: &mut ObjectView,
        owner: Option<u32>,
    ) -> Result<ReplyBody, MarginError> {
        let client = self.caller.client;
        let owner = owner.map_or(client, ClientId);
        if !self.may_act_for(owner) {
            let role = if owner == client { "firm" } else { "clearing_house" };
            return Err(MarginError::MissingRole { client, role });
        }
        PortfolioView::create(object, owner)?;
        Ok(ReplyBody::OpenPortfolio { owner: owner.0 })
    }

    fn book_trade(
        &mut self,
        portfolio: &mut PortfolioView,
        lot: Lot,
    ) -> Result<ReplyBody, MarginError> {
        if portfolio.iter_lots().any(|booked| booked.trade_id == lot.trade_id) {
            let margin = self.compute_margin(portfolio, None)?;
            return Ok(ReplyBody::BookTrade { status: Status::DuplicateTrade, margin });
        }
        let margin = self.compute_margin(portfolio, Some(lot))?;
        if !margin.is_covered() {
            return Ok(ReplyBody::BookTrade { status: Status::InsufficientMargin, margin });
        }
        self.append_lot(portfolio, lot)?;
        Ok(ReplyBody::BookTrade { status: Status::Applied, margin })
    }

    fn adjust_collateral(
        &mut self,
        portfolio: &mut PortfolioView,
        amount: i64,
    ) -> Result<ReplyBody, MarginError> {
        let collateral = portfolio.summary().collateral + amount;
        let margin = self.sum_lots(portfolio).compute_margin(&self.market.shocks, collateral)?;
        if amount < 0 && !margin.is_covered() {
            return Ok(ReplyBody::AdjustCollateral { status: Status::InsufficientMargin, margin });
        }
        PortfolioSummary { collateral, ..portfolio.summary() }.validate()?;
        portfolio.set_collateral(collateral);
        Ok(ReplyBody::AdjustCollateral { status: Status::Applied, margin })
    }

    fn transfer_position(
        &mut self,
        source: &mut PortfolioView,
        destination: &mut PortfolioView,
        lot: Lot,
    ) -> Result<ReplyBody, MarginError> {
        let held_lots = source.iter_lots().filter(|held| held.instrument == lot.instrument);
        let position: i64 = held_lots.map(|held| held.quantity).sum();
        let is_held = position * lot.quantity.signum() >= lot.quantity.abs();
        let offsetting_lot = Lot { quantity: -lot.quantity, ..lot };
        let source_margin = self.compute_margin(source, is_held.then_some(offsetting_lot))?;
        let destination_margin = self.compute_margin(destination, is_held.then_some(lot))?;
        let status = if !is_held {
            Status::InsufficientPosition
        } else if !source_margin.is_covered() || !destination_margin.is_covered() {
            Status::InsufficientMargin
        } else {
            self.append_lot(source, offsetting_lot)?;
            self.append_lot(destination, lot)?;
            Status::Applied
        };
        Ok(ReplyBody::TransferPosition { status, source_margin, destination_margin })
    }

    fn get_group_margin(&mut self, portfolios: &[PortfolioView]) -> Result<ReplyBody, MarginError> {
        let mut exposure = Exposure::new();
        portfolios.iter().for_each(|portfolio| self.add_lots(&mut exposure, portfolio));
        let collateral = portfolios.iter().map(|portfolio| portfolio.summary().collateral).sum();
        let margin = exposure.compute_margin(&self.market.shocks, collateral)?;
        Ok(ReplyBody::GetGroupMargin { margin })
    }

    /// Returns the margin of `portfolio` as if it also held `extra_lot`.
    fn compute_margin(
        &mut self,
        portfolio: &PortfolioView,
        extra_lot: Option<Lot>,
    ) -> Result<Margin, MarginError> {
        let mut exposure = self.sum_lots(portfolio);
        if let Some(lot) = extra_lot {
            exposure.add_position(self.market.get_instrument(lot.instrument), lot.quantity);
        }
        exposure.compute_margin(&self.market.shocks, portfolio.summary().collateral)
    }

    fn sum_lots(&mut self, portfolio: &PortfolioView) -> Exposure {
        let mut exposure = Exposure::new();
        self.add_lots(&mut exposure, portfolio);
        exposure
    }

    fn add_lots(&mut self, exposure: &mut Exposure, portfolio: &PortfolioView) {
        self.valued_lot_count += portfolio.lot_count();
        self.market.prefetch_instruments(portfolio.lot_count());
        portfolio.iter_lots().for_each(|lot| {
            exposure.add_position(self.market.get_instrument(lot.instrument), lot.quantity);
        });
    }

    fn create_lot(&self, instrument: u32, quantity: i64) -> Lot {
        let price = self.market.get_instrument(instrument).price;
        Lot { instrument, quantity, price, trade_id: None }
    }

    fn append_lot(&self, portfolio: &mut PortfolioView, lot: Lot) -> Result<(), MarginError> {
        portfolio.append_lot(lot, |instrument| self.market.get_instrument(instrument).price)
    }
}

fn list_positions(portfolio: &PortfolioView, offset: u32, limit: u32) -> ReplyBody {
    let PortfolioSummary { owner, collateral } = portfolio.summary();
    let lots = portfolio.iter_lots().skip(offset as usize).take(limit as usize).collect();
    let lot_count = portfolio.lot_count() as u32;
    ReplyBody::GetPositions { owner: owner.0, collateral, lot_count, lots }
}
