//! Reservations, which keep an order's margin from other orders until it fills or expires.

use std::ops::Range;
use std::time::Duration;

use selex_service::Digest;

use super::trading::Order;
use super::{Account, Execution};
use crate::authorization::{is_clearing_house, is_reduce_only};
use crate::exposure::multiply;
use crate::limits::MAX_RESERVATION_COUNT;
use crate::order_table::{OrderKey, has_lost_orders};
use crate::revision::MarginRevision;
use crate::risk::{Balance, Reservation, ReservationLimits, ReservationOrigin};
use crate::{Margin, MarginError, Name, ReplyBody, Status};

fn compute_key(order_id: &Name) -> [u8; 16] {
    Digest::of_value("selex margin order", order_id).0.as_chunks().0[0]
}

/// Returns the indexes of the legs of `order_id`.
fn find_reservation(balance: &Balance, order_id: &Name) -> Option<Range<usize>> {
    let (key, reservations) = (compute_key(order_id), &balance.funds.reservations);
    let first = reservations.iter().position(|leg| leg.key == key)?;
    Some(first..first + reservations[first..].iter().take_while(|leg| leg.key == key).count())
}

/// Returns whether `fills` have the instruments, the sides and the ratio of an open order's `legs`,
/// which offset each other only in that ratio.
fn is_filled_by(legs: &[Reservation], fills: &[Order]) -> bool {
    let is_match = |(leg, fill): (&Reservation, &Order)| {
        leg.instrument == fill.instrument
            && leg.quantity.signum() == fill.quantity.signum()
            && multiply(fill.quantity, legs[0].quantity)
                == multiply(fills[0].quantity, leg.quantity)
    };
    legs.len() == fills.len() && legs.iter().zip(fills).all(is_match)
}

impl Execution<'_> {
    pub(super) fn is_expired(&self, reservation: &Reservation) -> bool {
        reservation.is_expired(self.now, self.running_time)
    }

    /// A firm must not end the reservation of a trade that the clearing house is about to clear.
    fn may_change(&self, reservation: &Reservation) -> bool {
        is_clearing_house(self.caller)
            || !reservation.origin.is_some_and(|origin| origin.is_clearing_house)
    }

    /// An order that has ended leaves no record, so its identifier cannot be told from a mistyped one.
    /// This therefore fails only if a reservation for `fills` would remain beside their positions.
    pub(super) fn check_order_id(
        &self,
        account: &Account,
        order_id: &Name,
        fills: &[Order],
    ) -> Result<(), MarginError> {
        let (summary, key) = (&account.portfolio.summary, compute_key(order_id));
        let orders = summary.funds.reservations.chunk_by(|left, right| left.key == right.key);
        let mut matches = orders.filter(|legs| is_filled_by(legs, fills)).map(|legs| &legs[0]);
        if self.revision.checks_order_ids()
            && matches.clone().all(|order| order.key != key)
            && matches.any(|order| self.may_change(order))
        {
            let (portfolio, order_id) = (summary.name.clone(), order_id.clone());
            return Err(MarginError::UnmatchedOrder { portfolio, order_id });
        }
        Ok(())
    }

    /// Deducts `fills` from the reservation of `order_id`, if that has their instruments, sides and ratio
    /// and the caller may change it. Returns its first leg if it covers their whole quantities and prices.
    pub(super) fn consume_reservation(
        &self,
        balance: &mut Balance,
        order_id: &Name,
        fills: &[Order],
    ) -> Option<Reservation> {
        let indexes = find_reservation(balance, order_id)?;
        let legs = &mut balance.funds.reservations[indexes.clone()];
        let first = legs[0];
        if !is_filled_by(legs, fills) || !self.may_change(&first) {
            return None;
        }
        let mut is_covered = true;
        for (leg, fill) in legs.iter_mut().zip(fills) {
            let sign = leg.quantity.signum();
            let remaining = (leg.quantity - fill.quantity) * sign;
            is_covered &= remaining >= 0 && (leg.value - fill.value) * sign >= 0;
            leg.quantity = remaining.max(0) * sign;
        }
        if legs[0].quantity == 0 && !self.is_balanced() {
            balance.funds.reservations.drain(indexes);
        }
        is_covered.then_some(first)
    }

    /// Moves the reservation of `order_id` from `balance` to the table, if it is filled.
    pub(super) fn retain_filled_order(
        &self,
        account: &mut Account,
        balance: &mut Balance,
        order_id: Option<&Name>,
    ) -> Result<(), MarginError> {
        let Some(order_id) = order_id.filter(|_| self.revision.has_order_tables()) else {
            return Ok(());
        };
        let indexes = find_reservation(balance, order_id);
        let reservations = &mut balance.funds.reservations;
        let Some(indexes) = indexes.filter(|it| reservations[it.start].quantity == 0) else {
            return Ok(());
        };
        let table = account.order_table.as_mut().or(account.trade_table.as_mut());
        let table = table.expect("the plan names the order's table");
        let key = OrderKey::new(account.portfolio.get_id(), order_id);
        // The other side has the view of a node that both plan, so `balance` retains the order.
        if self.revision.assigns_order_tables_by_key()
            && table.id() != key.get_table(account.portfolio.get_id())
        {
            return Ok(());
        }
        let result = key.insert_order(table, reservations.drain(indexes), self.running_time);
        result.map_err(|_| MarginError::RetentionFull(account.portfolio.summary.name.clone()))
    }

    /// Returns the legs of the open or filled order of `order_id`, or none if it has expired.
    fn find_order(
        &self,
        account: &Account,
        balance: &Balance,
        order_id: &Name,
    ) -> Result<Vec<Reservation>, MarginError> {
        if let Some(indexes) = find_reservation(balance, order_id) {
            return Ok(balance.funds.reservations[indexes].to_vec());
        }
        let Some(table) = &account.order_table else { return Ok(Vec::new()) };
        let key = OrderKey::new(account.portfolio.get_id(), order_id);
        let mut legs = key.find_order(table, self.running_time)?;
        if legs.is_empty() && has_lost_orders(table, self.running_time) {
            return Err(MarginError::LostOrderTable(order_id.clone()));
        }
        legs.retain(|leg| !self.is_expired(leg));
        Ok(legs)
    }

    /// Returns whether a fill of `legs` lowers the requirement, both before and after the fills
    /// of all open orders.
    fn lowers_requirement(
        &self,
        mut balance: Balance,
        legs: &[Order],
    ) -> Result<bool, MarginError> {
        let reservations = std::mem::take(&mut balance.funds.reservations);
        let is_lowered = |mut balance: Balance| -> Result<bool, MarginError> {
            let previous = self.compute_valuation(&balance)?.get_requirement();
            legs.iter().for_each(|&leg| self.add_leg(&mut balance, leg, 0));
            Ok(self.compute_valuation(&balance)?.get_requirement() < previous)
        };
        let mut filled = balance.clone();
        let fills = reservations.iter().map(|open| (open.instrument, open.quantity));
        filled.exposure.add_positions(&self.market, fills);
        Ok(is_lowered(balance)? && is_lowered(filled)?)
    }

    /// Each of `legs` has whether its price is stated, or is merely the market's. Returns the status, the
    /// expiry and the margin.
    pub(super) fn reserve_margin(
        &self,
        account: &mut Account,
        order_id: &Name,
        legs: &[(Order, bool)],
        duration_ms: u32,
    ) -> Result<(Status, Option<u64>, Margin), MarginError> {
        let mut balance = self.compute_balance(account);
        let previous = self.compute_valuation(&balance)?;
        let is_clearing_house = is_clearing_house(self.caller);
        let create_origin =
            |order: Order| ReservationOrigin { quantity: order.quantity, is_clearing_house };
        let existing = self.find_order(account, &balance, order_id)?;
        if let Some(first) = existing.first() {
            let is_same_leg = |(leg, &(order, has_price)): (&Reservation, &(Order, bool))| {
                leg.instrument == order.instrument
                    && leg
                        .origin
                        .map_or(leg.quantity == order.quantity, |it| it == create_origin(order))
                    && (!has_price || leg.value == order.value)
            };
            let is_same =
                existing.len() == legs.len() && existing.iter().zip(legs).all(is_same_leg);
            let status = if is_same { Status::Unchanged } else { Status::Conflict };
            return Ok((status, Some(first.expiry.0), self.format_margin(&previous)));
        }
        order_id.check_creation("order_id", self.revision)?;
        let orders = Vec::from_iter(legs.iter().map(|&(order, _)| order));
        self.check_price_signs(&orders)?;
        let is_reduce_only = is_reduce_only(self.caller);
        let may_raise_requirement = is_reduce_only
            && self.revision.has_strict_reduce_only()
            && !self.lowers_requirement(balance.clone(), &orders)?;
        let reservations = &mut balance.funds.reservations;
        while reservations.len() + orders.len() > MAX_RESERVATION_COUNT {
            let Some(filled_index) = reservations.iter().position(|other| other.quantity == 0)
            else {
                return Err(MarginError::TooManyReservations(
                    account.portfolio.summary.name.clone(),
                ));
            };
            reservations.remove(filled_index);
        }
        let duration = Duration::from_millis(duration_ms.into());
        let expiry = self.now + duration;
        let limits =
            ReservationLimits { running_expiry: self.running_time + duration, is_reduce_only };
        let limits = (self.revision.has_order_tables()).then_some(limits);
        let key = compute_key(order_id);
        reservations.extend(orders.iter().map(|&order| {
            let Order { instrument, quantity, value, .. } = order;
            let origin = self.is_balanced().then_some(create_origin(order));
            Reservation { key, instrument, quantity, value, expiry, origin, limits }
        }));
        let valuation = self.compute_valuation(&balance)?;
        // An order that only lowers the risk reserves nothing, so it passes in deficit too.
        let is_free = valuation.get_committed() <= previous.get_committed();
        let positions = orders.iter().map(|order| order.get_position());
        let status = if orders.iter().any(|order| self.is_past_trading(order.instrument)) {
            Status::Expired
        } else if self.revision.checks_reservation_bands()
            && orders.iter().any(|&order| self.is_outside_band(order))
        {
            Status::OutsideBand
        } else if !self.has_space(account, orders.len())
            || (self.is_full(account) && !account.portfolio.is_reduced_by(positions))
        {
            Status::PortfolioFull
        } else if is_reduce_only && (!is_free || may_raise_requirement) {
            Status::ReduceOnly
        } else if !valuation.is_covered() && !is_free {
            Status::InsufficientMargin
        } else {
            self.write_changes(account, balance, &[]);
            Status::Applied
        };
        let expiry = (status == Status::Applied).then_some(expiry.0);
        Ok((status, expiry, self.format_margin(&valuation)))
    }

    pub(super) fn release_margin(
        &self,
        account: &mut Account,
        order_id: &Name,
    ) -> Result<ReplyBody, MarginError> {
        let mut balance = self.compute_balance(account);
        let indexes = find_reservation(&balance, order_id);
        let Some(indexes) = indexes.filter(|it| balance.funds.reservations[it.start].quantity != 0)
        else {
            let margin = self.compute_reported_margin(&balance)?;
            return Ok(ReplyBody::ReleaseMargin { status: Status::Unchanged, margin });
        };
        let first = &balance.funds.reservations[indexes.start];
        if !self.may_change(first) {
            return Err(MarginError::ReservedByClearingHouse(order_id.clone()));
        }
        if self.revision.has_order_tables()
            && first.origin.is_none()
            && !is_clearing_house(self.caller)
        {
            return Err(MarginError::UnknownReservationOrigin(order_id.clone()));
        }
        balance.funds.reservations.drain(indexes);
        let margin = self.compute_reported_margin(&balance)?;
        self.write_changes(account, balance, &[]);
        Ok(ReplyBody::ReleaseMargin { status: Status::Applied, margin })
    }
}
