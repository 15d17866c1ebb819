//! What the service answers.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::Revision;
use selex_types::limits::MAX_REPLY_BYTES;
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_LEG_COUNT, MAX_LISTED_INSTRUMENT_COUNT, MAX_NAME_BYTES, MAX_SYMBOL_BYTES, RISK_CLASS_COUNT,
    SCENARIO_COUNT,
};
use crate::optional_margin::{
    read_margin, read_trailing_margin, write_margin, write_trailing_margin,
};
use crate::owner_index::MAX_PAGE_BYTES;
use crate::revision::MarginRevision;
use crate::trailing::{read_trailing, write_trailing};
use crate::{
    ContractTerms, Decimal, Leg, MarginError, Name, Operation, RiskClass, Settlement,
    get_portfolio_object, legacy,
};

const DECIMAL_BYTES: usize = 1 + 19;
const NAME_BYTES: usize = 1 + MAX_NAME_BYTES;
const SYMBOL_BYTES: usize = 1 + MAX_SYMBOL_BYTES;
const MARGIN_BYTES: usize = 8 * DECIMAL_BYTES;
/// The fields of every reply, and the few bytes of a body's status, owner and counts.
const COMMON_BYTES: usize = 64;
/// The currency, `instrument_count`, `price_time`, the number of classes, and the settlement.
const MARKET_HEADER_BYTES: usize = 8 + 4 + 8 + 4 + 14;
const LOT_BYTES: usize = SYMBOL_BYTES + 8 + DECIMAL_BYTES + 1 + NAME_BYTES;
const LEG_BYTES: usize = SYMBOL_BYTES + 8 + 1 + DECIMAL_BYTES;
/// `risk_array_version` and an empty list of names before it, or the terms of an instrument.
const TRAILER_BYTES: usize = 9;
/// The space for the lots of one `get_positions` reply.
pub(crate) const MAX_LISTING_BYTES: usize = MAX_REPLY_BYTES - COMMON_BYTES - 4 - DECIMAL_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Reply {
    /// The request's position in the total order.
    pub sequence: u64,
    /// The time of the request's block, in microseconds since the Unix epoch.
    pub time: u64,
    /// The version of the margin model that answered.
    pub logic_version: u32,
    /// The version of the market data that the request used, or that it created. For the
    /// operations of a settlement, that at its start.
    pub price_version: u64,
    /// The result of the simulated CPU work, seeded by the request and the state that it read.
    #[cfg_attr(feature = "openapi", schema(schema_with = crate::openapi::create_work_result_schema))]
    pub work_result: u64,
    /// The owner of each of [`Operation::list_portfolios`], who may follow its changes.
    #[serde(skip)]
    pub owners: Vec<u32>,
    #[serde(flatten)]
    pub body: ReplyBody,
    /// The cluster's running time in microseconds, by which trade identifiers and reservations
    /// expire. Absent in replies of releases before 0.3.
    #[borsh(serialize_with = "write_trailing", deserialize_with = "read_trailing")]
    #[serde(skip)]
    pub running_time: Option<u64>,
    /// Absent before revision 3.
    #[borsh(serialize_with = "write_trailing", deserialize_with = "read_trailing")]
    #[serde(skip)]
    pub detail: Option<ReplyDetail>,
    /// The version of the dataset `risk_arrays` that the request used, if any.
    #[borsh(serialize_with = "write_trailing", deserialize_with = "read_trailing")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(format = Int64))]
    pub risk_array_version: Option<u32>,
}

/// What a reply states for the operator's tools and for change feeds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReplyDetail {
    /// The latest settlement, in a reply to `get_market`.
    Settlement(Settlement),
    /// The names of the portfolios for which a write gave their objects' numbers.
    PortfolioNames(Vec<Name>),
    /// The `terms` of a reply to `get_instrument`, unless they are the default.
    Terms(ContractTerms),
    /// [`Trade::legs`] of a reply to `get_trade`, unless it is empty.
    Legs(Vec<Leg>),
}

/// Returns whether the reply to `operation` may have [`ReplyDetail::PortfolioNames`].
pub(crate) fn may_state_names(operation: &Operation, revision: Revision) -> bool {
    let has_name_in_body =
        matches!(operation, Operation::SettlePortfolio { .. } | Operation::ReportSettlement { .. });
    revision.states_portfolio_names() && !operation.is_read() && !has_name_in_body
}

/// With `insufficient_margin` or `reduce_only`, a margin is what the change would have led to.
/// Otherwise it is the margin after the request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "operation", rename_all = "snake_case")]
pub enum ReplyBody {
    GetMargin {
        /// Its name, also if the request gave its object's number. Absent in replies of release 0.1.
        portfolio: Option<Name>,
        #[cfg_attr(feature = "openapi", schema(format = Int64))]
        owner: Option<u32>,
        margin: Margin,
    },
    CheckOrder {
        would_pass: bool,
        /// Why the order would not pass.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<Status>,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        margin: Option<Margin>,
    },
    BookTrade {
        status: Status,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        margin: Option<Margin>,
    },
    AdjustCollateral {
        status: Status,
        /// Null after a deposit if `get_margin` would fail.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        margin: Option<Margin>,
    },
    TransferPosition {
        status: Status,
        source_margin: Margin,
        destination_margin: Margin,
    },
    GetGroupMargin {
        margin: Margin,
    },
    UpdatePrices {
        status: Status,
        /// The first instruments whose prices need confirmation.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        outside_band: Vec<Name>,
    },
    OpenPortfolio {
        #[cfg_attr(feature = "openapi", schema(format = Int64))]
        owner: u32,
    },
    GetPositions {
        #[cfg_attr(feature = "openapi", schema(format = Int64))]
        owner: u32,
        collateral: Decimal,
        lot_count: u32,
        lots: Vec<ListedLot>,
    },
    GetTrade {
        /// Absent if the identifier is unknown or no longer retained.
        trade: Option<Trade>,
    },
    ReserveMargin {
        status: Status,
        /// When the reservation ends, in microseconds since the Unix epoch.
        expiry: Option<u64>,
        margin: Margin,
    },
    ReleaseMargin {
        status: Status,
        margin: Margin,
    },
    GetInstrument {
        instrument: Name,
        price: Decimal,
        multiplier: Decimal,
        price_floor: Decimal,
        risk_class: Name,
        #[borsh(skip)]
        #[serde(flatten)]
        terms: ContractTerms,
    },
    GetMarket {
        /// Absent if the book counts in minor units.
        currency: Option<String>,
        instrument_count: u32,
        /// The time of the last price update in microseconds since the Unix epoch, or 0.
        price_time: u64,
        risk_classes: Vec<RiskClass>,
    },
    ClearTrade {
        status: Status,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        buyer_margin: Option<Margin>,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        seller_margin: Option<Margin>,
    },
    CancelTrade {
        status: Status,
        margin: Margin,
        counterparty_margin: Option<Margin>,
    },
    CorrectTrade {
        status: Status,
        margin: Margin,
        counterparty_margin: Option<Margin>,
    },
    ListInstrument {
        status: Status,
    },
    SetPriceFloor {
        status: Status,
    },
    SetScenarios {
        status: Status,
    },
    PortPortfolio {
        status: Status,
        source_margin: Margin,
        /// Null if `get_margin` would fail.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        destination_margin: Option<Margin>,
    },
    CloseOut {
        status: Status,
        margin: Margin,
        /// Null if `get_margin` would fail. Absent in replies of release 0.2.
        #[borsh(
            serialize_with = "write_trailing_margin",
            deserialize_with = "read_trailing_margin"
        )]
        #[serde(skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<Margin>))]
        destination_margin: Option<Option<Margin>>,
    },
    SettlePortfolio {
        status: Status,
        /// Its name, also if the request gave its object's number.
        portfolio: Name,
        /// What the collateral gained. Negative for a loss.
        amount: Decimal,
        margin: Margin,
    },
    StartSettlement {
        status: Status,
        settlement_id: u32,
    },
    ReportSettlement {
        status: Status,
        settlement_id: u32,
        /// Its name, also if the request gave its object's number.
        portfolio: Name,
        /// What the collateral gained. Negative for a loss.
        amount: Decimal,
        /// At the current prices. Absent if `get_margin` would fail.
        margin: Option<Margin>,
    },
    FinishSettlement {
        status: Status,
        settlement_id: u32,
    },
    ExpireInstruments {
        status: Status,
        /// The first instruments whose prices need confirmation.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        outside_band: Vec<Name>,
    },
    CheckTrades {
        would_pass: bool,
        /// Why the trades would not pass.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<Status>,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        margin: Option<Margin>,
    },
    BookLegs {
        status: Status,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        margin: Option<Margin>,
    },
    ClearLegs {
        status: Status,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        buyer_margin: Option<Margin>,
        /// Null if the trade passes and leaves an option without a risk array.
        #[borsh(serialize_with = "write_margin", deserialize_with = "read_margin")]
        seller_margin: Option<Margin>,
    },
    CorrectLegs {
        status: Status,
        margin: Margin,
        counterparty_margin: Option<Margin>,
    },
    ListPortfolios {
        #[cfg_attr(feature = "openapi", schema(format = Int64))]
        owner: u32,
        /// In no particular order.
        portfolios: Vec<Name>,
        /// The `cursor` of the next page. Null after the last one.
        next_cursor: Option<u32>,
    },
    IndexPortfolios {
        status: Status,
    },
    ReserveLegs {
        status: Status,
        /// When the reservation ends, in microseconds since the Unix epoch.
        expiry: Option<u64>,
        margin: Margin,
    },
}

/// A portfolio is covered if `excess` is not negative, and in deficit if `equity` is below
/// `requirement`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Margin {
    /// The mean loss of the worst scenarios of the risk arrays, plus the worst loss of each offset
    /// group's other positions, rounded up.
    pub requirement: Decimal,
    pub collateral: Decimal,
    /// `equity - requirement - reserved`.
    pub excess: Decimal,
    /// The profit at current prices since the last settlement, rounded down. Negative for a loss.
    pub unrealized_profit: Decimal,
    /// `collateral + unrealized_profit`.
    pub equity: Decimal,
    /// The most that the fills of reserved orders can take from the excess.
    pub reserved: Decimal,
    /// The excess without an unrealized gain, and at least 0.
    pub withdrawable: Decimal,
    /// The gain of trades at better prices than the market's, which counts from the next settlement.
    pub pending_credit: Decimal,
}

/// Part of a position. The position in an instrument is the sum of its lots' quantities.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ListedLot {
    pub instrument: Name,
    pub quantity: i64,
    /// The trade's price, or the market price at the time of a transfer or of netting.
    pub price: Decimal,
    /// Present if the lot is a trade that has not been cancelled or corrected since.
    pub trade_id: Option<Name>,
}

/// A trade as it stands after any correction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Trade {
    pub instrument: Name,
    pub quantity: i64,
    pub price: Decimal,
    pub is_cancelled: bool,
    /// All legs, if there are several. The other fields are those of the first.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub legs: Vec<Leg>,
}

/// Whether a write took effect. Only `applied` changes anything.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Applied,
    /// A portfolio would be uncovered without improving, or the amount is not withdrawable.
    InsufficientMargin,
    /// The source's net position is smaller than the quantity, or has the opposite sign.
    InsufficientPosition,
    /// The same trade is already booked.
    DuplicateTrade,
    /// The state already is what the request asks for.
    Unchanged,
    /// The identifier belongs to a trade, reservation or instrument with other fields.
    Conflict,
    /// The identifier belongs to a trade that was cancelled.
    CancelledTrade,
    /// No trade with this identifier is retained.
    UnknownTrade,
    /// The caller may only reduce its risk.
    ReduceOnly,
    /// A portfolio has too many lots that do not net.
    PortfolioFull,
    /// A price is outside its band, and the request does not confirm it.
    OutsideBand,
    /// An instrument has expired, or its last day of trading is past.
    Expired,
}

impl Status {
    /// Returns whether the write has taken effect, now or earlier.
    pub fn is_success(self) -> bool {
        matches!(self, Self::Applied | Self::DuplicateTrade | Self::Unchanged)
    }
}

impl Margin {
    /// Returns by how many minor units the equity is below the requirement, if it is.
    pub fn compute_deficit(&self) -> Option<i128> {
        Some(self.requirement.get_mantissa() - self.equity.get_mantissa()).filter(|&it| it > 0)
    }

    pub fn is_covered(&self) -> bool {
        self.excess.get_mantissa() >= 0
    }
}

impl ReplyBody {
    /// Returns the status of a write, and `None` for a read.
    pub fn get_status(&self) -> Option<Status> {
        match *self {
            Self::BookTrade { status, .. }
            | Self::AdjustCollateral { status, .. }
            | Self::TransferPosition { status, .. }
            | Self::UpdatePrices { status, .. }
            | Self::ReserveMargin { status, .. }
            | Self::ReleaseMargin { status, .. }
            | Self::ClearTrade { status, .. }
            | Self::CancelTrade { status, .. }
            | Self::CorrectTrade { status, .. }
            | Self::ListInstrument { status }
            | Self::SetPriceFloor { status }
            | Self::SetScenarios { status }
            | Self::IndexPortfolios { status }
            | Self::PortPortfolio { status, .. }
            | Self::CloseOut { status, .. }
            | Self::SettlePortfolio { status, .. }
            | Self::StartSettlement { status, .. }
            | Self::ReportSettlement { status, .. }
            | Self::ExpireInstruments { status, .. }
            | Self::BookLegs { status, .. }
            | Self::ReserveLegs { status, .. }
            | Self::ClearLegs { status, .. }
            | Self::CorrectLegs { status, .. }
            | Self::FinishSettlement { status, .. } => Some(status),
            Self::OpenPortfolio { .. } => Some(Status::Applied),
            Self::GetMargin { .. }
            | Self::CheckOrder { .. }
            | Self::CheckTrades { .. }
            | Self::GetGroupMargin { .. }
            | Self::GetPositions { .. }
            | Self::GetTrade { .. }
            | Self::ListPortfolios { .. }
            | Self::GetInstrument { .. }
            | Self::GetMarket { .. } => None,
        }
    }
}

impl Reply {
    /// Decodes the reply to a payload of [`Operation::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, MarginError> {
        let mut reply: Self = selex_types::decode(bytes)?;
        match (&mut reply.body, &reply.detail) {
            (ReplyBody::GetInstrument { terms, .. }, Some(ReplyDetail::Terms(detail))) => {
                *terms = *detail
            }
            (ReplyBody::GetTrade { trade: Some(trade) }, Some(ReplyDetail::Legs(legs))) => {
                trade.legs.clone_from(legs)
            }
            _ => {}
        }
        Ok(reply)
    }

    /// The inverse of [`Self::decode`]. The body's `#[borsh(skip)]` fields are encoded as the detail.
    pub(crate) fn encode(mut self) -> Vec<u8> {
        self.detail = match &self.body {
            &ReplyBody::GetInstrument { terms, .. } if terms != ContractTerms::default() => {
                Some(ReplyDetail::Terms(terms))
            }
            ReplyBody::GetTrade { trade: Some(trade) } if !trade.legs.is_empty() => {
                Some(ReplyDetail::Legs(trade.legs.clone()))
            }
            _ => self
                .detail
                .or(self.risk_array_version.map(|_| ReplyDetail::PortfolioNames(Vec::new()))),
        };
        selex_types::encode(&self).into()
    }

    /// Decodes the reply to `payload`, which release 0.1 may have ordered. Such a reply has no time,
    /// no owners and no profit.
    pub fn decode_for_payload(payload: &[u8], bytes: &[u8]) -> Result<Self, MarginError> {
        match legacy::is_legacy_payload(payload) {
            true => legacy::convert_reply(bytes),
            false => Self::decode(bytes),
        }
    }

    /// Returns whether the request is a write that has not taken effect, now or earlier.
    pub fn is_rejected(&self) -> bool {
        self.body.get_status().is_some_and(|status| !status.is_success())
    }

    /// Returns the latest settlement, which a reply to `get_market` has from revision 3 on.
    pub fn get_settlement(&self) -> Option<Settlement> {
        match self.detail {
            Some(ReplyDetail::Settlement(settlement)) => Some(settlement),
            _ => None,
        }
    }

    /// Returns the name of a write's `portfolio`, if the request gave its object's number.
    pub(crate) fn find_portfolio_name(&self, portfolio: &Name) -> Option<&Name> {
        let Some(ReplyDetail::PortfolioNames(names)) = &self.detail else { return None };
        names.iter().find(|name| get_portfolio_object(name) == get_portfolio_object(portfolio))
    }

    /// Returns a bound on the size of the encoded reply to `operation`.
    pub(crate) fn get_max_bytes(operation: &Operation, revision: Revision) -> u32 {
        let portfolios = operation.list_portfolios();
        let portfolio_count = portfolios.len();
        let number_count = portfolios.iter().filter(|name| matches!(name, Name::Number(_))).count();
        let name_bytes = match number_count > 0 && may_state_names(operation, revision) {
            true => 1 + size_of::<u32>() + number_count * NAME_BYTES,
            false => 0,
        };
        let body_bytes = match operation {
            Operation::GetMargin { .. } => NAME_BYTES + MARGIN_BYTES,
            Operation::GetGroupMargin { .. } => MARGIN_BYTES,
            Operation::GetTrade { .. } if revision.plans_risk_arrays() => {
                MARGIN_BYTES + MAX_LEG_COUNT * LEG_BYTES
            }
            Operation::UpdatePrices { .. } | Operation::ExpireInstruments { .. } => {
                MAX_LISTED_INSTRUMENT_COUNT * SYMBOL_BYTES
            }
            Operation::GetPositions { limit, .. } => {
                DECIMAL_BYTES + MAX_LISTING_BYTES.min(*limit as usize * LOT_BYTES)
            }
            Operation::ListPortfolios { limit, .. } => {
                MAX_PAGE_BYTES.min(*limit as usize * NAME_BYTES)
            }
            Operation::GetInstrument { .. } => 2 * SYMBOL_BYTES + 3 * DECIMAL_BYTES,
            Operation::GetMarket {} => {
                let header_bytes =
                    if revision.retains_settlements() { MARKET_HEADER_BYTES } else { 0 };
                header_bytes + RISK_CLASS_COUNT * (2 * SYMBOL_BYTES + 2 * SCENARIO_COUNT + 6)
            }
            Operation::SettlePortfolio { .. } => NAME_BYTES + DECIMAL_BYTES + MARGIN_BYTES,
            Operation::ReportSettlement { .. } => {
                size_of::<u32>() + NAME_BYTES + DECIMAL_BYTES + 1 + MARGIN_BYTES
            }
            _ => portfolio_count * MARGIN_BYTES,
        };
        let trailer_bytes = if revision.plans_risk_arrays() { TRAILER_BYTES } else { 0 };
        (COMMON_BYTES + portfolio_count * 4 + body_bytes + name_bytes + trailer_bytes)
            .min(MAX_REPLY_BYTES) as u32
    }
}
