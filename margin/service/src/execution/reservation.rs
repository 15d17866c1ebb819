//! Reservations, which keep an order's margin from other orders until it fills or expires.

use std::time::Duration;

use selex_service::Digest;

use super::trading::Order;
use super::{Account, Execution};
use crate::authorization::{is_clearing_house, is_reduce_only};
use crate::limits::MAX_RESERVATION_COUNT;
use crate::risk::{Balance, Reservation, ReservationOrigin};
use crate::{MarginError, Name, ReplyBody, Status};

fn compute_key(order_id: &Name) -> [u8; 16] {
    Digest::of_value("selex margin order", order_id).0.as_chunks().0[0]
}

fn find_reservation(balance: &Balance, order_id: &Name) -> Option<usize> {
    let key = compute_key(order_id);
    balance.funds.reservations.iter().position(|reservation| reservation.key == key)
}

impl Execution<'_> {
    /// A firm must not end the reservation of a trade that the clearing house is about to clear.
    fn may_change(&self, reservation: &Reservation) -> bool {
        is_clearing_house(self.caller)
            || !reservation.origin.is_some_and(|origin| origin.is_clearing_house)
    }

    /// Deducts `fill` from the reservation of `order_id`, if that has its instrument and side and
    /// the caller may change it. Returns whether it covers the whole quantity, at its price.
    pub(super) fn consume_reservation(
        &self,
        balance: &mut Balance,
        order_id: &Name,
        fill: Order,
    ) -> bool {
        let Some(index) = find_reservation(balance, order_id) else { return false };
        let reservation = &mut balance.funds.reservations[index];
        let sign = reservation.quantity.signum();
        if reservation.instrument != fill.instrument
            || fill.quantity.signum() != sign
            || !self.may_change(reservation)
        {
            return false;
        }
        let is_price_covered = (reservation.value - fill.value) * sign >= 0;
        let remaining = (reservation.quantity - fill.quantity) * sign;
        reservation.quantity = remaining.max(0) * sign;
        if remaining <= 0 && !self.is_balanced() {
            balance.funds.reservations.remove(index);
        }
        is_price_covered && remaining >= 0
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
        if let Some(index) = find_reservation(&balance, order_id) {
            let reservation = balance.funds.reservations[index];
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
        let expiry = self.now + Duration::from_millis(duration_ms.into());
        let key = compute_key(order_id);
        let origin = self.is_balanced().then_some(origin);
        reservations.push(Reservation { key, instrument, quantity, value, expiry, origin });
        let valuation = self.compute_valuation(&balance)?;
        // An order that only lowers the risk reserves nothing, so it passes in deficit too.
        let is_free = valuation.get_committed() <= previous.get_committed();
        let status = if !self.has_space(account, 1)
            || (account.is_full() && !account.portfolio.is_reduced_by(instrument, quantity))
        {
            Status::PortfolioFull
        } else if is_reduce_only(self.caller) && !is_free {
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
        balance.funds.reservations.remove(index);
        let margin = self.compute_margin(&balance)?;
        self.write_changes(account, balance, &[]);
        Ok(ReplyBody::ReleaseMargin { status: Status::Applied, margin })
    }
}
