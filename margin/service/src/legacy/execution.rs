//! The rules of release 0.1 for the operations on portfolios.

use selex_service::{Caller, ClientId, ObjectView};

use super::objects::{Lot, Market, Portfolio};
use super::operation::{Margin, Operation, ReplyBody, Status};
use super::{Error, MAX_COLLATERAL};
use crate::{ROLE_CLEARING_HOUSE, ROLE_FIRM};

pub(super) struct Execution<'a> {
    pub caller: Caller,
    pub market: Market<'a>,
    /// It determines the filler work, whose result is in the reply.
    pub valued_lot_count: usize,
}

impl Execution<'_> {
    pub fn execute_operation(
        &mut self,
        operation: &Operation,
        objects: &mut [ObjectView],
    ) -> Result<ReplyBody, Error> {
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
                let lot = self.market.create_lot(instrument, quantity);
                let margin = self.compute_margin(portfolio, Some(lot))?;
                Ok(ReplyBody::CheckOrder { would_pass: margin.excess >= 0, margin })
            }
            (&Operation::BookTrade { trade_id, instrument, quantity, price, .. }, [portfolio]) => {
                let lot = Lot { instrument, quantity, price, trade_id: Some(trade_id) };
                self.book_trade(portfolio, lot)
            }
            (&Operation::AdjustCollateral { amount, .. }, [portfolio]) => {
                self.adjust_collateral(portfolio, amount)
            }
            (&Operation::TransferPosition { instrument, quantity, .. }, [source, destination]) => {
                let lot = self.market.create_lot(instrument, quantity);
                self.transfer_position(source, destination, lot)
            }
            (Operation::GetGroupMargin { .. }, portfolios) => {
                let collateral = portfolios.iter().map(|portfolio| portfolio.collateral).sum();
                let margin = self.compute_group_margin(portfolios, None, collateral)?;
                Ok(ReplyBody::GetGroupMargin { margin })
            }
            (&Operation::GetPositions { offset, limit, .. }, [portfolio]) => {
                Ok(ReplyBody::GetPositions {
                    owner: portfolio.owner.0,
                    collateral: portfolio.collateral,
                    lot_count: portfolio.get_lot_count() as u32,
                    lots: portfolio
                        .iter_lots()
                        .skip(offset as usize)
                        .take(limit as usize)
                        .collect(),
                })
            }
            _ => unreachable!("the objects follow the operation's plan"),
        }
    }

    fn may_act_for(&self, owner: ClientId) -> bool {
        let Caller { client, roles } = self.caller;
        roles & ROLE_CLEARING_HOUSE != 0 || (roles & ROLE_FIRM != 0 && client == owner)
    }

    fn open_authorized<'a>(&self, object: &'a mut ObjectView) -> Result<Portfolio<'a>, Error> {
        let portfolio = Portfolio::open(object)?;
        if !self.may_act_for(portfolio.owner) {
            let (client, portfolio) = (self.caller.client, portfolio.get_id());
            return Err(Error::AccessDenied { client, portfolio });
        }
        Ok(portfolio)
    }

    fn open_portfolio(
        &self,
        object: &mut ObjectView,
        owner: Option<u32>,
    ) -> Result<ReplyBody, Error> {
        let client = self.caller.client;
        let owner = owner.map_or(client, ClientId);
        if !self.may_act_for(owner) {
            let role = if owner == client { "firm" } else { "clearing_house" };
            return Err(Error::MissingRole { client, role });
        }
        Portfolio::create(object, owner)?;
        Ok(ReplyBody::OpenPortfolio { owner: owner.0 })
    }

    fn book_trade(&mut self, portfolio: &mut Portfolio, lot: Lot) -> Result<ReplyBody, Error> {
        let is_duplicate = portfolio.iter_lots().any(|booked| booked.trade_id == lot.trade_id);
        let margin = self.compute_margin(portfolio, (!is_duplicate).then_some(lot))?;
        let status = if is_duplicate {
            Status::DuplicateTrade
        } else if margin.excess < 0 {
            Status::InsufficientMargin
        } else {
            portfolio.append_lot(lot, &self.market)?;
            Status::Applied
        };
        Ok(ReplyBody::BookTrade { status, margin })
    }

    fn adjust_collateral(
        &mut self,
        portfolio: &mut Portfolio,
        amount: i64,
    ) -> Result<ReplyBody, Error> {
        let collateral = portfolio.collateral + amount;
        let margin =
            self.compute_group_margin(std::slice::from_ref(portfolio), None, collateral)?;
        if amount < 0 && margin.excess < 0 {
            return Ok(ReplyBody::AdjustCollateral { status: Status::InsufficientMargin, margin });
        }
        if !(0..=MAX_COLLATERAL).contains(&collateral) {
            return Err(Error::CollateralOutOfRange(collateral));
        }
        portfolio.set_collateral(collateral);
        Ok(ReplyBody::AdjustCollateral { status: Status::Applied, margin })
    }

    fn transfer_position(
        &mut self,
        source: &mut Portfolio,
        destination: &mut Portfolio,
        lot: Lot,
    ) -> Result<ReplyBody, Error> {
        let held_lots = source.iter_lots().filter(|held| held.instrument == lot.instrument);
        let position: i64 = held_lots.map(|held| held.quantity).sum();
        let is_held = position * lot.quantity.signum() >= lot.quantity.abs();
        let offsetting_lot = Lot { quantity: -lot.quantity, ..lot };
        let source_margin = self.compute_margin(source, is_held.then_some(offsetting_lot))?;
        let destination_margin = self.compute_margin(destination, is_held.then_some(lot))?;
        let status = if !is_held {
            Status::InsufficientPosition
        } else if source_margin.excess < 0 || destination_margin.excess < 0 {
            Status::InsufficientMargin
        } else {
            source.append_lot(offsetting_lot, &self.market)?;
            destination.append_lot(lot, &self.market)?;
            Status::Applied
        };
        Ok(ReplyBody::TransferPosition { status, source_margin, destination_margin })
    }

    fn compute_margin(
        &mut self,
        portfolio: &Portfolio,
        extra_lot: Option<Lot>,
    ) -> Result<Margin, Error> {
        self.compute_group_margin(std::slice::from_ref(portfolio), extra_lot, portfolio.collateral)
    }

    /// All risk classes offset each other, and no profit or loss counts.
    fn compute_group_margin(
        &mut self,
        portfolios: &[Portfolio],
        extra_lot: Option<Lot>,
        collateral: i64,
    ) -> Result<Margin, Error> {
        self.valued_lot_count += portfolios.iter().map(Portfolio::get_lot_count).sum::<usize>();
        let mut values = [0; 64];
        for lot in portfolios.iter().flat_map(Portfolio::iter_lots).chain(extra_lot) {
            let (price, risk_class) = self.market.get_instrument(lot.instrument);
            values[usize::from(risk_class) % 64] += i128::from(lot.quantity) * i128::from(price);
        }
        let mut losses = [0; 16];
        for (risk_class, value) in values.into_iter().enumerate() {
            for (loss, shock) in losses.iter_mut().zip(self.market.get_shocks(risk_class)) {
                *loss -= value * i128::from(shock);
            }
        }
        let requirement = losses.into_iter().fold(0, i128::max).unsigned_abs().div_ceil(10_000);
        let requirement = i64::try_from(requirement).map_err(|_| Error::RequirementOverflow)?;
        let excess = collateral.checked_sub(requirement).ok_or(Error::RequirementOverflow)?;
        Ok(Margin { requirement, collateral, excess })
    }
}
