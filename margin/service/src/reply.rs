//! What the service answers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Lot, MarginError, Operation};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Reply {
    /// The request's position in the total order.
    pub sequence: u64,
    /// The version of the prices that the request used, or that it created.
    pub price_version: u64,
    /// The result of the simulated CPU work, seeded by the request and the state that it read.
    pub work_result: u64,
    #[serde(flatten)]
    pub body: ReplyBody,
}

/// With `insufficient_margin`, a `margin` is what the change would have led to. Otherwise it is the
/// margin after the request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "operation", rename_all = "snake_case")]
pub enum ReplyBody {
    GetMargin { margin: Margin },
    CheckOrder { would_pass: bool, margin: Margin },
    BookTrade { status: Status, margin: Margin },
    AdjustCollateral { status: Status, margin: Margin },
    TransferPosition { status: Status, source_margin: Margin, destination_margin: Margin },
    GetGroupMargin { margin: Margin },
    UpdatePrices,
    OpenPortfolio { owner: u32 },
    GetPositions { owner: u32, collateral: i64, lot_count: u32, lots: Vec<Lot> },
}

/// A portfolio is covered if `excess` is not negative.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Margin {
    /// The worst loss over all scenarios, rounded up, and at least 0.
    pub requirement: i64,
    pub collateral: i64,
    /// `collateral - requirement`.
    pub excess: i64,
}

/// Whether a write took effect. Only `applied` changes anything.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Applied,
    /// A portfolio would not be covered.
    InsufficientMargin,
    /// The source's net position is smaller than the quantity, or has the opposite sign.
    InsufficientPosition,
    /// The portfolio already has a lot with this `trade_id`.
    DuplicateTrade,
}

impl Margin {
    pub fn is_covered(&self) -> bool {
        self.excess >= 0
    }
}

impl Reply {
    pub fn decode(bytes: &[u8]) -> Result<Self, MarginError> {
        Ok(selex_types::decode(bytes)?)
    }

    /// Returns the size of the largest encoded reply to `operation`.
    pub(crate) fn get_max_bytes(operation: &Operation) -> u32 {
        const COMMON_BYTES: u32 = 3 * 8 + 1;
        const MARGIN_BYTES: u32 = 3 * 8;
        const LISTED_LOT_BYTES: u32 = 4 + 8 + 8 + 9;
        let body_bytes = match operation {
            Operation::GetMargin { .. } | Operation::GetGroupMargin { .. } => MARGIN_BYTES,
            Operation::CheckOrder { .. }
            | Operation::BookTrade { .. }
            | Operation::AdjustCollateral { .. } => 1 + MARGIN_BYTES,
            Operation::TransferPosition { .. } => 1 + 2 * MARGIN_BYTES,
            Operation::UpdatePrices { .. } => 0,
            Operation::OpenPortfolio { .. } => 4,
            Operation::GetPositions { limit, .. } => 4 + 8 + 4 + 4 + limit * LISTED_LOT_BYTES,
        };
        COMMON_BYTES + body_bytes
    }
}
