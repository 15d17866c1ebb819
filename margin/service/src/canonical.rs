//! The form by which the repeat of an idempotency key is compared with its first use.

use selex_service::{ClientId, Revision};

use crate::decimal::MAX_SCALE;
use crate::market::LINEAR_TYPES;
use crate::owner::convert_owner;
use crate::revision::MarginRevision;
use crate::{Decimal, Name, Operation, get_portfolio_object};

impl Operation {
    /// Removes the differences between notations of one request. The result is only compared, never
    /// executed: it lacks the decimal point that states the unit of an amount.
    pub(crate) fn canonicalize(mut self, client: ClientId, revision: Revision) -> Self {
        // `open_portfolio` stores the name, so its number is another request.
        if revision.canonicalizes_notations() && !matches!(self, Self::OpenPortfolio { .. }) {
            for portfolio in self.list_portfolios_mut() {
                *portfolio = get_portfolio_object(portfolio).0.into();
            }
        }
        self.list_numbers_mut().into_iter().for_each(|number| *number = number.normalize());
        match &mut self {
            // A stable sort, since the order of two prices of one instrument matters.
            Self::UpdatePrices { prices, .. } | Self::ExpireInstruments { prices, .. } => {
                prices.sort_by(|left, right| left.instrument.cmp(&right.instrument))
            }
            Self::ListInstrument { instrument_type, .. } => instrument_type.make_ascii_lowercase(),
            Self::GetGroupMargin { portfolios } => portfolios.sort(),
            // The order leaves `id:N` as it is if N is not registered.
            Self::OpenPortfolio { owner: Some(owner), .. } => {
                if let Ok(client) = convert_owner(owner) {
                    *owner = Name::Number(client.0.into());
                }
            }
            _ => {}
        }
        if !revision.canonicalizes_notations() {
            return self;
        }
        if let Self::UpdatePrices { prices, .. } = &mut self {
            prices.dedup();
        }
        self.list_synonyms(client).swap_remove(0)
    }

    /// Lists the operation with each value that has the same effect for `client`, the canonical one
    /// first. The list is never empty.
    fn list_synonyms(self, client: ClientId) -> Vec<Self> {
        let own_name = Name::Number(client.0.into());
        match &self {
            Self::OpenPortfolio { portfolio, owner } if owner.iter().all(|it| *it == own_name) => {
                let create_opening =
                    |owner| Self::OpenPortfolio { portfolio: portfolio.clone(), owner };
                [None, Some(own_name)].map(create_opening).into()
            }
            // The type is only checked, and never stored.
            Self::ListInstrument { instrument_type, .. }
                if LINEAR_TYPES.contains(&&**instrument_type) =>
            {
                let replace_type = |name: &str| {
                    let mut listing = self.clone();
                    if let Self::ListInstrument { instrument_type, .. } = &mut listing {
                        *instrument_type = name.into();
                    }
                    listing
                };
                LINEAR_TYPES.map(replace_type).into()
            }
            _ => vec![self],
        }
    }

    /// Lists the operation and the synonyms of its canonical form, with the numbers padded to each count of
    /// decimals.
    pub(crate) fn list_notations(self, client: ClientId) -> Vec<Self> {
        let mut notations = Vec::new();
        let synonyms = self.clone().canonicalize(client, Revision::CURRENT).list_synonyms(client);
        for base in synonyms.into_iter().chain([self]) {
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
            Self::UpdatePrices { prices, .. } | Self::ExpireInstruments { prices, .. } => {
                prices.iter_mut().map(|update| &mut update.price).collect()
            }
            Self::CheckTrades { trades: legs, .. }
            | Self::BookLegs { legs, .. }
            | Self::ReserveLegs { legs, .. }
            | Self::ClearLegs { legs, .. }
            | Self::CorrectLegs { legs, .. } => {
                legs.iter_mut().filter_map(|leg| leg.price.as_mut()).collect()
            }
            Self::ListInstrument { price, multiplier, price_floor, .. } => {
                [price, multiplier].into_iter().chain(price_floor).collect()
            }
            _ => Vec::new(),
        }
    }
}
