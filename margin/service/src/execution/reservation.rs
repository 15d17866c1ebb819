//! Reservations, which keep an order's margin from other orders until it fills or expires.

use std::time::Duration;

use selex_service::Digest;

use super::trading::Order;
use super::{Account, Execution};
use crate::authorization::{is_clearing_house, is_reduce_only};
use crate::limits::MAX_RESERVATION_COUNT;
use crate::order_table::{OrderKey, has_lost_orders};
use crate::revision::MarginRevision;
use crate::risk::{Balance, Reservation, ReservationLimits, ReservationOrigin};
use crate::{MarginError, Name, ReplyBody, Status};

fn compute_key(order_id: &Name) -> [u8; 16] {
    Digest::of_value("selex margin order", order_id).0.as_chunks().0[0]
}

fn find_reservation(balance: &Balance, order_id: &Name) -> Option<usize> {
    let key = compute_key(order_id);
    balance.funds.reservations.iter().position(|reservation| reservation.key == key)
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

    /// Deducts `fill` from the reservation of `order_id`, if that has its instrument and side and
    /// the caller may change it. Returns it if it covers the whole quantity, at its price.
    pub(super) fn consume_reservation(
        &self,
        balance: &mut Balance,
        order_id: &Name,
        fill: Order,
    ) -> Option<Reservation> {
        let index = find_reservation(balance, order_id)?;
        let reservation = &mut balance.funds.reservations[index];
        let sign = reservation.quantity.signum();
        if reservation.instrument != fill.instrument
            || fill.quantity.signum() != sign
            || !self.may_change(reservation)
        {
            return None;
        }
        let is_price_covered = (reservation.value - fill.value) * sign >= 0;
        let remaining = (reservation.quantity - fill.quantity) * sign;
        reservation.quantity = remaining.max(0) * sign;
        let reservation = *reservation;
        if remaining <= 0 && !self.is_balanced() {
            balance.funds.reservations.remove(index);
        }
        (is_price_covered && remaining >= 0).then_some(reservation)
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
        let index = find_reservation(balance, order_id);
        let reservations = &mut balance.funds.reservations;
        let Some(index) = index.filter(|&index| reservations[index].quantity == 0) else {
            return Ok(());
        };
        let table = account.order_table.as_mut().or(account.trade_table.as_mut());
        let table = table.expect("the plan names the order's table");
        let key = OrderKey::new(account.portfolio.get_id(), order_id);
        let result = key.insert_order(table, reservations.remove(index), self.running_time);
        result.map_err(|_| MarginError::RetentionFull(account.portfolio.summary.name.clone()))
    }

    /// Returns the open or filled order of `order_id`, unless it has expired.
    fn find_order(
        &self,
        account: &Account,
        balance: &Balance,
        order_id: &Name,
    ) -> Result<Option<Reservation>, MarginError> {
        if let Some(index) = find_reservation(balance, order_id) {
            return Ok(Some(balance.funds.reservations[index]));
        }
        let Some(table) = &account.order_table else { return Ok(None) };
        let key = OrderKey::new(account.portfolio.get_id(), order_id);
        let order = key.find_order(table, self.running_time)?;
        if order.is_none() && has_lost_orders(table, self.running_time) {
            return Err(MarginError::LostOrderTable(order_id.clone()));
        }
        Ok(order.filter(|order| !self.is_expired(order)))
    }

    /// Returns whether a fill of `order` lowers the requirement, both before and after the fills
    /// of all open orders.
    fn lowers_requirement(&self, mut balance: Balance, order: Order) -> Result<bool, MarginError> {
        let reservations = std::mem::take(&mut balance.funds.reservations);
        let is_lowered = |mut balance: Balance| -> Result<bool, MarginError> {
            let previous = self.compute_valuation(&balance)?.get_requirement();
            balance.add_trade(&self.market, order.get_position(), order.value, 0);
            Ok(self.compute_valuation(&balance)?.get_requirement() < previous)
        };
        let mut filled = balance.clone();
        let fills = reservations.iter().map(|open| (open.instrument, open.quantity));
        filled.exposure.add_positions(&self.market, fills);
        Ok(is_lowered(balance)? && is_lowered(filled)?)
    }

    /// `has_price` is false if the order's price is merely the market's.
    pub(super) fn reserve_margin(
        &self,
        account: &mut Account,
        order_id: &Name,
        order: Order,
        has_price: bool,
        duration_ms: u32,
    ) -> Result<ReplyBody, MarginError> {
        let mut balance = self.compute_balance(account);
        let previous = self.compute_valuation(&balance)?;
        let origin = ReservationOrigin {
            quantity: order.quantity,
            is_clearing_house: is_clearing_house(self.caller),
        };
        if let Some(reservation) = self.find_order(account, &balance, order_id)? {
            let is_same = reservation.instrument == order.instrument
                && reservation
                    .origin
                    .map_or(reservation.quantity == order.quantity, |first| first == origin)
                && (!has_price || reservation.value == order.value);
            return Ok(ReplyBody::ReserveMargin {
                status: if is_same { Status::Unchanged } else { Status::Conflict },
                expiry: Some(reservation.expiry.0),
                margin: self.format_margin(&previous),
            });
        }
        order_id.check_creation("order_id", self.revision)?;
        let is_reduce_only = is_reduce_only(self.caller);
        let may_raise_requirement = is_reduce_only
            && self.revision.has_strict_reduce_only()
            && !self.lowers_requirement(balance.clone(), order)?;
        let reservations = &mut balance.funds.reservations;
        if reservations.len() >= MAX_RESERVATION_COUNT {
            let Some(filled_index) = reservations.iter().position(|other| other.quantity == 0)
            else {
                return Err(MarginError::TooManyReservations(
                    account.portfolio.summary.name.clone(),
                ));
            };
            reservations.remove(filled_index);
        }
        let Order { instrument, quantity, value, .. } = order;
        let duration = Duration::from_millis(duration_ms.into());
        let expiry = self.now + duration;
        let limits =
            ReservationLimits { running_expiry: self.running_time + duration, is_reduce_only };
        let limits = (self.revision.has_order_tables()).then_some(limits);
        let key = compute_key(order_id);
        let origin = self.is_balanced().then_some(origin);
        reservations.push(Reservation { key, instrument, quantity, value, expiry, origin, limits });
        let valuation = self.compute_valuation(&balance)?;
        // An order that only lowers the risk reserves nothing, so it passes in deficit too.
        let is_free = valuation.get_committed() <= previous.get_committed();
        let status = if self.is_past_trading(instrument) {
            Status::Expired
        } else if !self.has_space(account, 1)
            || (self.is_full(account) && !account.portfolio.is_reduced_by([(instrument, quantity)]))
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
        Ok(ReplyBody::ReserveMargin { status, expiry, margin: self.format_margin(&valuation) })
    }

    pub(super) fn release_margin(
        &self,
        account: &mut Account,
        order_id: &Name,
    ) -> Result<ReplyBody, MarginError> {
        let mut balance = self.compute_balance(account);
        let index = find_reservation(&balance, order_id);
        let Some(index) = index.filter(|&index| balance.funds.reservations[index].quantity != 0)
        else {
            let margin = self.compute_margin(&balance)?;
            return Ok(ReplyBody::ReleaseMargin { status: Status::Unchanged, margin });
        };
        if !self.may_change(&balance.funds.reservations[index]) {
            return Err(MarginError::ReservedByClearingHouse(order_id.clone()));
        }
        if self.revision.has_order_tables()
            && balance.funds.reservations[index].origin.is_none()
            && !is_clearing_house(self.caller)
        {
            return Err(MarginError::UnknownReservationOrigin(order_id.clone()));
        }
        balance.funds.reservations.remove(index);
        let margin = self.compute_margin(&balance)?;
        self.write_changes(account, balance, &[]);
        Ok(ReplyBody::ReleaseMargin { status: Status::Applied, margin })
    }
}
