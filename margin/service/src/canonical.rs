//! The form by which the repeat of an idempotency key is compared with its first use.

use selex_service::Revision;

use crate::decimal::MAX_SCALE;
use crate::{Decimal, Name, Operation, get_portfolio_object};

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
        self.list_numbers_mut().into_iter().for_each(|number| *number = number.normalize());
        match &mut self {
            // A stable sort, since the order of two prices of one instrument matters.
            Self::UpdatePrices { prices, .. } => {
                prices.sort_by(|left, right| left.instrument.cmp(&right.instrument))
            }
            Self::ListInstrument { instrument_type, .. } => instrument_type.make_ascii_lowercase(),
            Self::GetGroupMargin { portfolios } => portfolios.sort(),
            _ => {}
        }
        self
    }

    /// Lists the operation and its canonical form, with the numbers padded to each count of decimals.
    pub(crate) fn list_notations(self) -> Vec<Self> {
        let mut notations = Vec::new();
        for base in [self.clone().canonicalize(Revision::CURRENT), self] {
            for scale in 0..=MAX_SCALE {
                let mut notation = base.clone();
                for number in notation.list_numbers_mut() {
                    *number = number.rescale(scale).unwrap_or(number.normalize());
                }
                notations.push(notation);
            }
        }
        notations
    }

    /// Returns whether the same request can name its portfolios in a way that is neither this one nor
    /// by their numbers alone. The hash of a name is below 2^32 for one name in a billion.
    pub(crate) fn has_ambiguous_portfolios(&self) -> bool {
        let portfolios = self.list_portfolios();
        let mut hashed =
            portfolios.iter().filter(|it| get_portfolio_object(it).0 > u32::MAX.into());
        !matches!(self, Self::OpenPortfolio { .. })
            && (hashed.clone().count() > 1 || hashed.any(|it| matches!(it, Name::Number(_))))
    }

    fn list_numbers_mut(&mut self) -> Vec<&mut Decimal> {
        match self {
            Self::BookTrade { price: number, .. }
            | Self::ClearTrade { price: number, .. }
            | Self::CorrectTrade { price: number, .. }
            | Self::AdjustCollateral { amount: number, .. }
            | Self::SetPriceFloor { price_floor: number, .. } => vec![number],
            Self::CheckOrder { price, .. } | Self::ReserveMargin { price, .. } => {
                price.iter_mut().collect()
            }
            Self::UpdatePrices { prices, .. } => {
                prices.iter_mut().map(|update| &mut update.price).collect()
            }
            Self::ListInstrument { price, multiplier, price_floor, .. } => {
                [price, multiplier].into_iter().chain(price_floor).collect()
            }
            _ => Vec::new(),
        }
    }
}
