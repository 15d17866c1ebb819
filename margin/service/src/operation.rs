//! What a client asks of the service. A payload is a version byte, the operation and a nonce.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MarginError;
use crate::error::{check_range, check_version};
use crate::limits::{
    MAX_COLLATERAL, MAX_GROUP_SIZE, MAX_LISTED_LOT_COUNT, MAX_PORTFOLIO_ID, MAX_PRICE_UPDATE_COUNT,
};
use crate::market::{check_instrument, check_price};
use crate::portfolio::check_quantity;

const PAYLOAD_VERSION: u8 = 1;

/// A positive quantity is long or a purchase, and a negative one is short or a sale.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    /// Returns a portfolio's requirement, collateral and excess.
    GetMargin { portfolio: u64 },
    /// Returns the margin as if the order filled, and whether it would pass.
    CheckOrder { portfolio: u64, instrument: u32, quantity: i64 },
    /// Adds a lot if the portfolio stays covered and has no lot with this `trade_id`.
    BookTrade { portfolio: u64, trade_id: u64, instrument: u32, quantity: i64, price: i64 },
    /// Deposits a positive amount, or withdraws a negative one if the portfolio stays covered.
    AdjustCollateral { portfolio: u64, amount: i64 },
    /// Moves part of the source's net position, whose sign `quantity` must have, if both
    /// portfolios stay covered.
    TransferPosition { source: u64, destination: u64, instrument: u32, quantity: i64 },
    /// Returns the netted margin of 2 to 16 portfolios.
    GetGroupMargin { portfolios: Vec<u64> },
    /// Sets prices and increments the price version.
    UpdatePrices { prices: Vec<PriceUpdate> },
    /// Creates an empty portfolio. `owner` is a client identifier and defaults to the caller's.
    OpenPortfolio {
        portfolio: u64,
        #[serde(default)]
        owner: Option<u32>,
    },
    /// Lists up to `limit` lots from index `offset`, oldest first.
    GetPositions {
        portfolio: u64,
        #[serde(default)]
        offset: u32,
        #[serde(default = "get_default_limit")]
        limit: u32,
    },
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PriceUpdate {
    pub instrument: u32,
    pub price: i64,
}

fn get_default_limit() -> u32 {
    100
}

impl Operation {
    /// Returns the payload of a request.
    pub fn encode(&self) -> Bytes {
        self.encode_with_nonce(0)
    }

    /// `nonce` only varies the simulated cost, which is a hash of the payload. A load generator
    /// gives each request its own, so that repeated reads of a popular portfolio do not skew it.
    pub fn encode_with_nonce(&self, nonce: u64) -> Bytes {
        selex_types::encode(&(PAYLOAD_VERSION, self, nonce))
    }

    pub fn decode(payload: &[u8]) -> Result<Self, MarginError> {
        if let Some(&version) = payload.first() {
            check_version("payload", version.into(), PAYLOAD_VERSION.into())?;
        }
        let (_version, operation, _nonce): (u8, Self, u64) = selex_types::decode(payload)?;
        Ok(operation)
    }

    /// Returns the portfolios that the operation names.
    pub fn list_portfolios(&self) -> Vec<u64> {
        match self {
            Self::GetMargin { portfolio }
            | Self::CheckOrder { portfolio, .. }
            | Self::BookTrade { portfolio, .. }
            | Self::AdjustCollateral { portfolio, .. }
            | Self::OpenPortfolio { portfolio, .. }
            | Self::GetPositions { portfolio, .. } => vec![*portfolio],
            Self::TransferPosition { source, destination, .. } => vec![*source, *destination],
            Self::GetGroupMargin { portfolios } => portfolios.clone(),
            Self::UpdatePrices { .. } => Vec::new(),
        }
    }

    /// Checks everything that does not depend on the state or the caller.
    pub fn validate(&self, instrument_count: u32) -> Result<(), MarginError> {
        self.validate_parameters(instrument_count)?;
        let portfolios = self.list_portfolios();
        for (index, &portfolio) in portfolios.iter().enumerate() {
            check_range("portfolio", portfolio, 0..=MAX_PORTFOLIO_ID)?;
            if portfolios[..index].contains(&portfolio) {
                return Err(MarginError::RepeatedPortfolio(portfolio));
            }
        }
        Ok(())
    }

    fn validate_parameters(&self, instrument_count: u32) -> Result<(), MarginError> {
        match *self {
            Self::GetMargin { .. } | Self::OpenPortfolio { .. } => Ok(()),
            Self::CheckOrder { instrument, quantity, .. }
            | Self::TransferPosition { instrument, quantity, .. } => {
                check_instrument(instrument, instrument_count)?;
                check_quantity(quantity)
            }
            Self::BookTrade { instrument, quantity, price, .. } => {
                check_instrument(instrument, instrument_count)?;
                check_quantity(quantity)?;
                check_price(price)
            }
            Self::AdjustCollateral { amount, .. } => {
                check_range("amount", amount, -MAX_COLLATERAL..=MAX_COLLATERAL)
            }
            Self::GetGroupMargin { ref portfolios } => {
                check_range("the number of portfolios", portfolios.len(), 2..=MAX_GROUP_SIZE)
            }
            Self::UpdatePrices { ref prices } => {
                check_range("the number of prices", prices.len(), 1..=MAX_PRICE_UPDATE_COUNT)?;
                prices.iter().try_for_each(|update| {
                    check_instrument(update.instrument, instrument_count)?;
                    check_price(update.price)
                })
            }
            Self::GetPositions { limit, .. } => {
                check_range("limit", limit, 1..=MAX_LISTED_LOT_COUNT)
            }
        }
    }
}
