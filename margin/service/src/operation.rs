//! What a client asks of the service.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::Failure;
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::limits::{
    MAX_CHECKED_TRADE_COUNT, MAX_GROUP_SIZE, MAX_LEG_COUNT, MAX_LISTED_LOT_COUNT,
    MAX_LISTED_PORTFOLIO_COUNT, MAX_PRICE_UPDATE_COUNT, MAX_QUANTITY, MAX_RESERVATION_MS,
    SCENARIO_COUNT,
};
use crate::portfolio::{check_portfolio_name, check_quantity};
use crate::{
    Decimal, ExpiryDate, MarginError, Name, RiskClass, get_portfolio_object, is_option_type,
};

/// The default `limit` of `get_positions`.
pub const DEFAULT_LISTED_LOT_COUNT: u32 = 100;
/// The default `limit` of `list_portfolios`.
pub const DEFAULT_LISTED_PORTFOLIO_COUNT: u32 = 1000;
/// The default `duration_ms` of `reserve_margin`.
pub const DEFAULT_RESERVATION_MS: u32 = 60_000;

/// A positive quantity is long or a purchase, and a negative one is short or a sale.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    /// Returns a portfolio's requirement, equity and excess.
    GetMargin { portfolio: Name },
    /// Returns the margin as if the order filled, and whether a trade with its terms would pass.
    CheckOrder {
        portfolio: Name,
        instrument: Name,
        quantity: i64,
        /// Defaults to the market price.
        price: Option<Decimal>,
    },
    /// Books one side of a trade whose other side is outside the book, once per `trade_id`, if the
    /// portfolio stays covered or its excess improves. It needs the trade-source or the
    /// clearing-house role.
    BookTrade {
        portfolio: Name,
        trade_id: Name,
        instrument: Name,
        quantity: i64,
        price: Decimal,
        /// The reservation that the trade fills.
        order_id: Option<Name>,
        /// Accepts a price outside its risk class's band. It needs the clearing-house role.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        confirm: bool,
    },
    /// Withdraws a negative amount if it is withdrawable. The clearing house deposits a positive one.
    AdjustCollateral { portfolio: Name, amount: Decimal },
    /// Moves part of the source's net position, whose sign `quantity` must have, at the market price.
    TransferPosition { source: Name, destination: Name, instrument: Name, quantity: i64 },
    /// Returns the netted margin of 2 to 16 portfolios.
    GetGroupMargin { portfolios: Vec<Name> },
    /// Sets all of `prices` or none of them. It needs the prices role.
    UpdatePrices {
        prices: Vec<PriceUpdate>,
        /// Accepts prices outside their risk class's band.
        #[serde(default)]
        confirm: bool,
    },
    /// Creates an empty portfolio.
    OpenPortfolio {
        portfolio: Name,
        /// A registered client's name or identifier, or `id:N`. Defaults to the caller.
        owner: Option<Name>,
    },
    /// Lists up to `limit` lots from index `offset`, oldest first, as far as they fit in one reply.
    GetPositions {
        portfolio: Name,
        #[serde(default)]
        offset: u32,
        #[serde(default = "get_default_limit")]
        limit: u32,
    },
    /// Returns a trade whose identifier is still retained.
    GetTrade { portfolio: Name, trade_id: Name },
    /// Reserves the margin of an order, so that a trade with its `order_id` passes until it expires.
    ReserveMargin {
        portfolio: Name,
        order_id: Name,
        instrument: Name,
        quantity: i64,
        /// The worst price at which the order may fill, within its risk class's band. Defaults to the
        /// market price.
        price: Option<Decimal>,
        #[serde(default = "get_default_duration")]
        duration_ms: u32,
    },
    /// Ends a reservation.
    ReleaseMargin { portfolio: Name, order_id: Name },
    /// Returns an instrument's price and terms.
    GetInstrument { instrument: Name },
    /// Returns the book's currency, its scenarios and the time of its last price update.
    GetMarket {},
    /// Books a trade in both portfolios or in neither. It needs the clearing-house role.
    ClearTrade {
        buyer: Name,
        seller: Name,
        trade_id: Name,
        instrument: Name,
        /// Above 0.
        quantity: i64,
        price: Decimal,
        buyer_order_id: Option<Name>,
        seller_order_id: Option<Name>,
        /// Accepts a price outside its risk class's band.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        confirm: bool,
        /// Books a matched trade whatever the margin.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        allow_deficit: bool,
    },
    /// Reverses all legs of a trade at their own prices, whatever the margin. It needs the clearing-house role.
    CancelTrade {
        portfolio: Name,
        trade_id: Name,
        /// The portfolio of the other side. Required, except for a trade of `book_trade`.
        counterparty: Option<Name>,
    },
    /// Replaces a trade's quantity and price, whatever the margin. It needs the clearing-house role.
    CorrectTrade {
        portfolio: Name,
        trade_id: Name,
        /// The portfolio of the other side. Required, except for a trade of `book_trade`.
        counterparty: Option<Name>,
        /// Positive if `portfolio` buys.
        quantity: i64,
        price: Decimal,
        /// Accepts a price outside its risk class's band.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        confirm: bool,
    },
    /// Adds an instrument. It needs the clearing-house role.
    ListInstrument {
        instrument: Name,
        /// `future`, `forward`, `stock`, `spot`, `cfd`, `option`, `call` or `put`.
        #[serde(rename = "type")]
        instrument_type: String,
        /// The book's currency. It is required if the book has one.
        currency: Option<String>,
        price: Decimal,
        multiplier: Decimal,
        risk_class: Name,
        /// Shocks apply to the absolute price or to this, whichever is larger. Defaults to half the
        /// absolute price.
        price_floor: Option<Decimal>,
        /// The last day, in UTC, on which firms may trade it.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>, format = Date))]
        expiry: Option<ExpiryDate>,
    },
    /// Changes the least price to which shocks apply. It needs the clearing-house role.
    SetPriceFloor { instrument: Name, price_floor: Decimal },
    /// Adds a risk class, or replaces all its parameters. It needs the clearing-house role.
    SetScenarios {
        risk_class: Name,
        /// 2 to 16 price changes in basis points, with a rise and a fall. In an offset group, one
        /// for each scenario of the group.
        shocks_bp: Vec<i16>,
        /// The classes of one group offset each other. Without one, the class offsets no other.
        /// It is required if the class has one.
        offset_group: Option<Name>,
        /// A larger change of a price, in basis points, needs confirmation. It is required if the
        /// class has a band, which 0 removes.
        price_band_bp: Option<u32>,
    },
    /// Moves all positions, collateral and unsettled profit, whatever the margin. It needs the
    /// clearing-house role.
    PortPortfolio { source: Name, destination: Name },
    /// Moves all positions to `destination` at market prices, whatever the margin. It needs the
    /// clearing-house role.
    CloseOut {
        portfolio: Name,
        /// Required. Only requests of earlier releases lack it.
        #[borsh(skip)]
        #[serde(skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(required, value_type = Name))]
        destination: Option<Name>,
    },
    /// Moves the profit or loss into the collateral. It needs the clearing-house role.
    SettlePortfolio { portfolio: Name },
    /// Settles all portfolios at the current prices. It needs the clearing-house role.
    StartSettlement {
        /// Counts from 1. Defaults to the open settlement, or to 1 before the first.
        settlement_id: Option<u32>,
    },
    /// Returns a portfolio's amount in a recent settlement. It needs the clearing-house role.
    ReportSettlement { portfolio: Name, settlement_id: u32 },
    /// Ends a settlement, after all portfolios are reported. It needs the clearing-house role.
    FinishSettlement {
        settlement_id: u32,
        /// States that every portfolio is reported, which frees the space of the settlement's prices.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        confirm: bool,
    },
    /// Sets the final prices of instruments, which ends their positions and their trading. It needs
    /// the clearing-house role.
    ExpireInstruments {
        prices: Vec<PriceUpdate>,
        /// Accepts prices outside their risk class's band, and instruments before their expiry date.
        #[serde(default)]
        confirm: bool,
    },
    /// Returns the margin as if all `trades` filled, and whether they would pass together.
    CheckTrades { portfolio: Name, trades: Vec<Leg> },
    /// Like `book_trade`, for all `legs` or none. The margin is checked after the last.
    BookLegs {
        portfolio: Name,
        trade_id: Name,
        legs: Vec<Leg>,
        /// The reservation that the trade fills.
        order_id: Option<Name>,
        /// Accepts prices outside their risk class's band. It needs the clearing-house role.
        #[serde(default)]
        confirm: bool,
    },
    /// Like `clear_trade`, for all `legs` or none. The margins are checked after the last.
    ClearLegs {
        buyer: Name,
        seller: Name,
        trade_id: Name,
        /// The buyer's side. The seller gets the opposite quantities.
        legs: Vec<Leg>,
        buyer_order_id: Option<Name>,
        seller_order_id: Option<Name>,
        /// Accepts prices outside their risk class's band.
        #[serde(default)]
        confirm: bool,
        /// Books a matched trade whatever the margin.
        #[serde(default)]
        allow_deficit: bool,
    },
    /// Like `correct_trade`, for all legs of a trade.
    CorrectLegs {
        portfolio: Name,
        trade_id: Name,
        /// The portfolio of the other side. Required, except for a trade of `book_legs`.
        counterparty: Option<Name>,
        /// The side of `portfolio`, with the trade's instruments in their order.
        legs: Vec<Leg>,
        /// Accepts prices outside their risk class's band.
        #[serde(default)]
        confirm: bool,
    },
    /// Lists up to `limit` of one owner's portfolios, as far as they fit in one reply.
    ListPortfolios {
        /// A registered client's name or identifier, or `id:N`. Defaults to the caller, unless that
        /// has the clearing-house role.
        owner: Option<Name>,
        /// The `next_cursor` of the previous page.
        #[serde(default)]
        cursor: u32,
        #[serde(default = "get_default_portfolio_limit")]
        limit: u32,
    },
    /// Adds portfolios of a release before 0.5 to the listing of `owner`, without checking them. Use
    /// `selex index-portfolios`, which sends it. It needs the clearing-house role.
    IndexPortfolios {
        #[cfg_attr(feature = "openapi", schema(format = Int64))]
        owner: u32,
        portfolios: Vec<Name>,
        /// States that every portfolio of the book is now listed. Later requests change nothing.
        #[serde(default)]
        is_last: bool,
    },
    /// Like `reserve_margin`, for an order whose `legs` fill only together and in their ratio.
    ReserveLegs {
        portfolio: Name,
        order_id: Name,
        /// Each price is the worst at which its leg may fill.
        legs: Vec<Leg>,
        #[serde(default = "get_default_duration")]
        duration_ms: u32,
    },
}

/// A purchase or a sale of one instrument.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub instrument: Name,
    pub quantity: i64,
    /// Required, except in `check_trades` and `reserve_legs`, where it defaults to the market price.
    pub price: Option<Decimal>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PriceUpdate {
    pub instrument: Name,
    pub price: Decimal,
}

fn get_default_limit() -> u32 {
    DEFAULT_LISTED_LOT_COUNT
}

fn get_default_portfolio_limit() -> u32 {
    DEFAULT_LISTED_PORTFOLIO_COUNT
}

fn get_default_duration() -> u32 {
    DEFAULT_RESERVATION_MS
}

/// Lists the portfolios of a shared or a mutable reference to an operation.
macro_rules! list_portfolios {
    ($operation:expr) => {
        match $operation {
            Self::GetMargin { portfolio }
            | Self::CheckOrder { portfolio, .. }
            | Self::BookTrade { portfolio, .. }
            | Self::CheckTrades { portfolio, .. }
            | Self::BookLegs { portfolio, .. }
            | Self::AdjustCollateral { portfolio, .. }
            | Self::OpenPortfolio { portfolio, .. }
            | Self::GetPositions { portfolio, .. }
            | Self::GetTrade { portfolio, .. }
            | Self::ReserveMargin { portfolio, .. }
            | Self::ReserveLegs { portfolio, .. }
            | Self::ReleaseMargin { portfolio, .. }
            | Self::ReportSettlement { portfolio, .. }
            | Self::SettlePortfolio { portfolio } => vec![portfolio],
            Self::TransferPosition { source, destination, .. }
            | Self::PortPortfolio { source, destination } => vec![source, destination],
            Self::ClearTrade { buyer, seller, .. } | Self::ClearLegs { buyer, seller, .. } => {
                vec![buyer, seller]
            }
            Self::CancelTrade { portfolio, counterparty: other, .. }
            | Self::CorrectTrade { portfolio, counterparty: other, .. }
            | Self::CorrectLegs { portfolio, counterparty: other, .. }
            | Self::CloseOut { portfolio, destination: other } => {
                std::iter::once(portfolio).chain(other).collect()
            }
            Self::GetGroupMargin { portfolios } => Vec::from_iter(portfolios),
            Self::UpdatePrices { .. }
            | Self::ExpireInstruments { .. }
            | Self::GetInstrument { .. }
            | Self::GetMarket {}
            | Self::ListInstrument { .. }
            | Self::SetPriceFloor { .. }
            | Self::SetScenarios { .. }
            | Self::StartSettlement { .. }
            | Self::ListPortfolios { .. }
            | Self::IndexPortfolios { .. }
            | Self::FinishSettlement { .. } => Vec::new(),
        }
    };
}

impl Operation {
    /// Returns the portfolios that the operation names.
    pub fn list_portfolios(&self) -> Vec<&Name> {
        list_portfolios!(self)
    }

    pub(crate) fn list_portfolios_mut(&mut self) -> Vec<&mut Name> {
        list_portfolios!(self)
    }

    /// Returns the order that each of the first portfolios reserves or fills.
    pub(crate) fn list_order_ids(&self) -> [Option<&Name>; 2] {
        match self {
            Self::ReserveMargin { order_id, .. } | Self::ReserveLegs { order_id, .. } => {
                [Some(order_id), None]
            }
            Self::BookTrade { order_id, .. } | Self::BookLegs { order_id, .. } => {
                [order_id.as_ref(), None]
            }
            Self::ClearTrade { buyer_order_id, seller_order_id, .. }
            | Self::ClearLegs { buyer_order_id, seller_order_id, .. } => {
                [buyer_order_id.as_ref(), seller_order_id.as_ref()]
            }
            _ => [None; 2],
        }
    }

    /// Returns the trade that the operation books, changes or looks up in each of its portfolios.
    pub fn get_trade_id(&self) -> Option<&Name> {
        match self {
            Self::BookTrade { trade_id, .. }
            | Self::GetTrade { trade_id, .. }
            | Self::ClearTrade { trade_id, .. }
            | Self::CancelTrade { trade_id, .. }
            | Self::BookLegs { trade_id, .. }
            | Self::ClearLegs { trade_id, .. }
            | Self::CorrectLegs { trade_id, .. }
            | Self::CorrectTrade { trade_id, .. } => Some(trade_id),
            _ => None,
        }
    }

    /// Returns a bound on the size of its encoded reply.
    pub fn get_max_reply_bytes(&self) -> u32 {
        crate::Reply::get_max_bytes(self, selex_service::Revision::CURRENT)
    }

    /// Returns whether the operation never changes anything.
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::GetMargin { .. }
                | Self::CheckOrder { .. }
                | Self::CheckTrades { .. }
                | Self::GetGroupMargin { .. }
                | Self::GetPositions { .. }
                | Self::GetTrade { .. }
                | Self::ListPortfolios { .. }
                | Self::GetInstrument { .. }
                | Self::GetMarket {}
        )
    }

    pub(crate) fn is_deposit(&self) -> bool {
        matches!(self, Self::AdjustCollateral { amount, .. } if amount.get_mantissa() > 0)
    }

    /// Returns the message of `failure`, with a portfolio's name where the engine has its object.
    pub fn describe_failure(&self, failure: &Failure) -> String {
        let mut portfolios = self.list_portfolios().into_iter();
        match portfolios.find(|name| *failure == Failure::UnknownObject(get_portfolio_object(name)))
        {
            Some(name) => MarginError::UnknownPortfolio(name.clone()).to_string(),
            None => failure.to_string(),
        }
    }

    /// Checks everything that does not depend on the state or the caller.
    pub fn validate(&self) -> Result<(), MarginError> {
        self.validate_parameters()?;
        let portfolios = self.list_portfolios();
        for (index, &portfolio) in portfolios.iter().enumerate() {
            check_portfolio_name(portfolio)?;
            if portfolios[..index].contains(&portfolio) {
                return Err(MarginError::RepeatedPortfolio(portfolio.clone()));
            }
        }
        Ok(())
    }

    fn validate_parameters(&self) -> Result<(), MarginError> {
        match self {
            Self::CheckOrder { quantity, .. }
            | Self::BookTrade { quantity, .. }
            | Self::TransferPosition { quantity, .. }
            | Self::CorrectTrade { quantity, .. } => check_quantity(*quantity),
            Self::ClearTrade { quantity, .. } => {
                check_range("quantity", *quantity, 1..=MAX_QUANTITY)
            }
            Self::ReserveMargin { quantity, duration_ms, .. } => {
                check_quantity(*quantity)?;
                check_range("duration_ms", *duration_ms, 1..=MAX_RESERVATION_MS)
            }
            Self::ReserveLegs { legs, duration_ms, .. } => {
                check_range("the number of legs", legs.len(), 1..=MAX_LEG_COUNT)?;
                legs.iter().try_for_each(|leg| check_quantity(leg.quantity))?;
                check_range("duration_ms", *duration_ms, 1..=MAX_RESERVATION_MS)
            }
            Self::GetGroupMargin { portfolios } => {
                check_range("the number of portfolios", portfolios.len(), 2..=MAX_GROUP_SIZE)
            }
            Self::CheckTrades { trades, .. } => {
                check_range("the number of trades", trades.len(), 1..=MAX_CHECKED_TRADE_COUNT)?;
                trades.iter().try_for_each(|trade| check_quantity(trade.quantity))
            }
            Self::BookLegs { legs, .. }
            | Self::ClearLegs { legs, .. }
            | Self::CorrectLegs { legs, .. } => {
                check_range("the number of legs", legs.len(), 1..=MAX_LEG_COUNT)?;
                legs.iter().try_for_each(|leg| {
                    leg.price.ok_or(MarginError::MissingLegPrice).and(check_quantity(leg.quantity))
                })
            }
            Self::UpdatePrices { prices, .. } | Self::ExpireInstruments { prices, .. } => {
                check_range("the number of prices", prices.len(), 1..=MAX_PRICE_UPDATE_COUNT)
            }
            Self::GetPositions { limit, .. } => {
                check_range("limit", *limit, 1..=MAX_LISTED_LOT_COUNT)
            }
            Self::ListPortfolios { limit, .. } => {
                check_range("limit", *limit, 1..=MAX_LISTED_PORTFOLIO_COUNT)
            }
            Self::IndexPortfolios { portfolios, .. } => {
                let limit = MAX_LISTED_PORTFOLIO_COUNT as usize;
                check_range("the number of portfolios", portfolios.len(), 0..=limit)?;
                portfolios.iter().try_for_each(check_portfolio_name)
            }
            Self::ListInstrument { instrument_type, .. } => {
                is_option_type(instrument_type).map(|_| ())
            }
            Self::SetScenarios { risk_class, shocks_bp, offset_group, price_band_bp } => {
                let band = price_band_bp.filter(|&band| band != 0);
                create_risk_class(risk_class, shocks_bp, offset_group, band).map(|_| ())
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn create_risk_class(
    name: &Name,
    shocks_bp: &[i16],
    offset_group: &Option<Name>,
    price_band_bp: Option<u32>,
) -> Result<RiskClass, MarginError> {
    check_range("the number of shocks_bp", shocks_bp.len(), 2..=SCENARIO_COUNT)?;
    let shocks = std::array::from_fn(|index| shocks_bp.get(index).copied().unwrap_or(0));
    let class =
        RiskClass { name: name.clone(), shocks, offset_group: offset_group.clone(), price_band_bp };
    class.validate().map(|()| class)
}
