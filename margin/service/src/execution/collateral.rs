//! The operations that move money: deposits, withdrawals, close-out and porting.

use super::{Account, Execution};
use crate::authorization::is_reduce_only;
use crate::limits::{MAX_COLLATERAL, MAX_RECORD_COUNT};
use crate::revision::MarginRevision;
use crate::risk::Balance;
use crate::{Decimal, Margin, MarginError, ReplyBody, Status};

impl Execution<'_> {
    pub(super) fn adjust_collateral(
        &self,
        account: &mut Account,
        amount: Decimal,
    ) -> Result<ReplyBody, MarginError> {
        let unit = self.market.get_unit();
        let amount = unit.convert_requested_amount(amount)?;
        let mut balance = self.compute_balance(account);
        balance.funds.collateral += amount;
        if amount > 0 && balance.funds.collateral > MAX_COLLATERAL.into() {
            unit.convert_amount("collateral", unit.format_amount(balance.funds.collateral))?;
        }
        let valuation = match self.compute_valuation(&balance) {
            // A deposit does not depend on the requirement, so it applies even if that overflows.
            Err(_) if amount > 0 && self.revision.accepts_overflowing_deposits() => None,
            result => Some(result?),
        };
        let status = if amount < 0 && is_reduce_only(self.caller) {
            Status::ReduceOnly
        } else if amount < 0 && valuation.as_ref().is_some_and(|it| it.get_settled_excess() < 0) {
            Status::InsufficientMargin
        } else {
            self.write_changes(account, balance, &[]);
            Status::Applied
        };
        let margin = valuation.map(|valuation| self.format_margin(&valuation));
        Ok(ReplyBody::AdjustCollateral { status, margin })
    }

    /// The close-out of revision 1, after which nobody has the positions.
    pub(super) fn close_out_one_side(
        &self,
        account: &mut Account,
    ) -> Result<ReplyBody, MarginError> {
        if self.is_balanced() {
            return Err(MarginError::MissingDestination);
        }
        let mut balance = self.compute_balance(account);
        balance.take_positions();
        let margin = self.compute_margin(&balance)?;
        account.portfolio.close_lots();
        self.write_changes(account, balance, &[]);
        Ok(ReplyBody::CloseOut { status: Status::Applied, margin, destination_margin: None })
    }

    pub(super) fn close_out(
        &self,
        source: &mut Account,
        destination: &mut Account,
    ) -> Result<ReplyBody, MarginError> {
        let (status, margin, destination_margin) =
            self.move_positions(source, destination, |_, balance| balance.take_positions())?;
        Ok(ReplyBody::CloseOut { status, margin, destination_margin: Some(destination_margin) })
    }

    pub(super) fn port_portfolio(
        &self,
        source: &mut Account,
        destination: &mut Account,
    ) -> Result<ReplyBody, MarginError> {
        let (status, source_margin, destination_margin) =
            self.move_positions(source, destination, |source, balance| {
                source.end_pending_credits();
                balance.funds.reservations.clear();
                std::mem::take(balance)
            })?;
        Ok(ReplyBody::PortPortfolio { status, source_margin, destination_margin })
    }

    /// Moves all positions, with the funds that `take_balance` removes from the balance of `source`.
    /// An empty destination has space for any source.
    fn move_positions(
        &self,
        source: &mut Account,
        destination: &mut Account,
        take_balance: impl FnOnce(&mut Account, &mut Balance) -> Balance,
    ) -> Result<(Status, Margin, Option<Margin>), MarginError> {
        let lots = source.portfolio.list_netted_lots(&self.market);
        let mut source_balance = self.compute_balance(source);
        let mut destination_balance = self.compute_balance(destination);
        let has_space = MAX_RECORD_COUNT
            .checked_sub(lots.len())
            .is_some_and(|max_count| self.fits_record_count(destination, max_count));
        if has_space {
            destination_balance.add_balance(&take_balance(source, &mut source_balance));
        }
        let source_margin = self.compute_margin(&source_balance)?;
        let destination_margin = match self.compute_margin(&destination_balance) {
            Err(_) if self.revision.accepts_overflowing_deposits() => None,
            result => Some(result?),
        };
        if !has_space {
            return Ok((Status::PortfolioFull, source_margin, destination_margin));
        }
        source.portfolio.close_lots();
        self.write_changes(source, source_balance, &[]);
        self.write_changes(destination, destination_balance, &lots);
        Ok((Status::Applied, source_margin, destination_margin))
    }
}

impl Account<'_> {
    /// Records that the credits of the trades so far are no longer pending in this portfolio.
    fn end_pending_credits(&mut self) {
        let summary = &mut self.portfolio.summary;
        summary.settlement_count = summary.settlement_count.wrapping_add(1);
    }
}
