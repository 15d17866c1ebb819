//! The form by which the repeat of an idempotency key is compared with its first use.

use selex_service::Revision;

use crate::{Decimal, Operation, get_portfolio_object};

impl Operation {
    /// Removes the differences between notations of one request. The result is only compared, never
    /// executed: it lacks the decimal point that states the unit of an amount.
    pub(crate) fn canonicalize(mut self, revision: Revision) -> Self {
        // `open_portfolio` stores the name, so its number is another request.
        if revision >= Revision::R3 && !matches!(self, Self::OpenPortfolio { .. }) {
            for portfolio in self.list_portfolios_mut() {
                *portfolio = get_portfolio_object(portfolio).0.into();
            }
        }
        let normalize = |number: &mut Decimal| *number = number.normalize();
        match &mut self {
            Self::BookTrade { price: number, .. }
            | Self::ClearTrade { price: number, .. }
            | Self::CorrectTrade { price: number, .. }
            | Self::AdjustCollateral { amount: number, .. }
            | Self::SetPriceFloor { price_floor: number, .. } => normalize(number),
            Self::CheckOrder { price, .. } | Self::ReserveMargin { price, .. } => {
                price.iter_mut().for_each(normalize)
            }
            Self::UpdatePrices { prices, .. } => {
                prices.iter_mut().for_each(|update| normalize(&mut update.price));
                // A stable sort, since the order of two prices of one instrument matters.
                prices.sort_by(|left, right| left.instrument.cmp(&right.instrument));
            }
            Self::ListInstrument { instrument_type, price, multiplier, price_floor, .. } => {
                instrument_type.make_ascii_lowercase();
                [price, multiplier].into_iter().chain(price_floor).for_each(normalize);
            }
            Self::GetGroupMargin { portfolios } => portfolios.sort(),
            _ => {}
        }
        self
    }
}
