//! The operations of `selex call`.

use anyhow::Context;
use selex_margin::{
    DEFAULT_LISTED_LOT_COUNT, DEFAULT_LISTED_PORTFOLIO_COUNT, DEFAULT_RESERVATION_MS, Decimal,
    ExpiryDate, Leg, Name, Operation, PriceUpdate,
};

/// A positive quantity is long or a purchase. In a book with a currency, prices are as quoted and an
/// amount has a decimal point. In a book without one, both are integers in the minor unit.
#[derive(clap::Subcommand)]
#[command(rename_all = "snake_case")]
pub enum OperationArguments {
    /// Print a portfolio's requirement, equity and excess
    GetMargin { portfolio: Name },
    /// Print one page of an owner's portfolios; `selex portfolios` prints all
    ListPortfolios {
        /// A client's name or identifier [default: the caller, unless it is the clearing house]
        #[arg(long)]
        owner: Option<Name>,
        /// The next_cursor of the previous page
        #[arg(long, default_value_t = 0)]
        cursor: u32,
        #[arg(long, default_value_t = DEFAULT_LISTED_PORTFOLIO_COUNT)]
        limit: u32,
    },
    /// Print the margin as if an order filled, and whether it would pass
    CheckOrder {
        portfolio: Name,
        #[command(flatten)]
        position: Position,
        /// [default: the market price]
        #[arg(long, allow_negative_numbers = true)]
        price: Option<Decimal>,
    },
    /// Book one side of a trade whose other side is outside the book (trade source, clearing house)
    BookTrade {
        portfolio: Name,
        #[command(flatten)]
        trade: Trade,
        /// The reservation that the trade fills
        #[arg(long = "order-id")]
        order_id: Option<Name>,
        /// Accept a price outside its band (clearing house)
        #[arg(long)]
        confirm: bool,
    },
    /// Withdraw a negative amount, or deposit a positive one as the clearing house
    AdjustCollateral {
        portfolio: Name,
        #[arg(long, allow_negative_numbers = true)]
        amount: Decimal,
    },
    /// Move part of a position at the market price
    TransferPosition {
        source: Name,
        destination: Name,
        #[command(flatten)]
        position: Position,
    },
    /// Print the netted margin of 2 to 16 portfolios
    GetGroupMargin {
        #[arg(required = true)]
        portfolios: Vec<Name>,
    },
    /// Set prices
    UpdatePrices(Prices),
    /// Create an empty portfolio
    OpenPortfolio {
        portfolio: Name,
        /// A registered client's name or identifier, or id:N [default: the caller]
        #[arg(long)]
        owner: Option<Name>,
    },
    /// List a portfolio's lots, oldest first
    GetPositions {
        portfolio: Name,
        #[arg(long, default_value_t = 0)]
        offset: u32,
        #[arg(long, default_value_t = DEFAULT_LISTED_LOT_COUNT)]
        limit: u32,
    },
    /// Look up a trade by its identifier
    GetTrade {
        portfolio: Name,
        #[arg(long = "trade-id")]
        trade_id: Name,
    },
    /// Reserve the margin of an order, so that its trade passes
    ReserveMargin {
        portfolio: Name,
        #[arg(long = "order-id")]
        order_id: Name,
        #[command(flatten)]
        position: Position,
        /// The worst price at which the order may fill [default: the market price]
        #[arg(long, allow_negative_numbers = true)]
        price: Option<Decimal>,
        /// The time until the reservation expires
        #[arg(long = "duration-ms", default_value_t = DEFAULT_RESERVATION_MS)]
        duration_ms: u32,
    },
    /// End a reservation
    ReleaseMargin {
        portfolio: Name,
        #[arg(long = "order-id")]
        order_id: Name,
    },
    /// Print an instrument's price and terms
    GetInstrument { instrument: Name },
    /// Print the book's currency, its scenarios and the time of its last price update
    GetMarket,
    /// Book a trade in two portfolios, or in neither (clearing house)
    ClearTrade {
        buyer: Name,
        seller: Name,
        #[command(flatten)]
        trade: Trade,
        /// The buyer's reservation
        #[arg(long = "buyer-order-id")]
        buyer_order_id: Option<Name>,
        /// The seller's reservation
        #[arg(long = "seller-order-id")]
        seller_order_id: Option<Name>,
        /// Accept a price outside its band
        #[arg(long)]
        confirm: bool,
        /// Book a matched trade whatever the margin
        #[arg(long = "allow-deficit")]
        allow_deficit: bool,
    },
    /// Reverse all legs of a trade at their own prices (clearing house)
    CancelTrade {
        #[command(flatten)]
        booked: BookedTrade,
    },
    /// Replace a trade's quantity and price (clearing house)
    CorrectTrade {
        #[command(flatten)]
        booked: BookedTrade,
        /// Positive if PORTFOLIO buys
        #[arg(long, allow_negative_numbers = true)]
        quantity: i64,
        #[arg(long, allow_negative_numbers = true)]
        price: Decimal,
        /// Accept a price outside its band
        #[arg(long)]
        confirm: bool,
    },
    /// Add an instrument (clearing house)
    ListInstrument {
        instrument: Name,
        /// future, forward, stock, spot, cfd, option, call or put
        #[arg(long = "type", value_name = "TYPE")]
        instrument_type: String,
        /// The book's currency; required if it has one
        #[arg(long)]
        currency: Option<String>,
        #[arg(long, allow_negative_numbers = true)]
        price: Decimal,
        /// One contract is worth the price times this
        #[arg(long)]
        multiplier: Decimal,
        #[arg(long = "risk-class")]
        risk_class: Name,
        /// The least price to which shocks apply [default: half the absolute price]
        #[arg(long = "price-floor")]
        price_floor: Option<Decimal>,
        /// The last day, in UTC, on which firms may trade it, such as 2027-03-19
        #[arg(long)]
        expiry: Option<ExpiryDate>,
    },
    /// Change the least price to which an instrument's shocks apply (clearing house)
    SetPriceFloor {
        instrument: Name,
        #[arg(long = "price-floor")]
        price_floor: Decimal,
    },
    /// Add a risk class, or replace all its parameters (clearing house)
    SetScenarios {
        risk_class: Name,
        /// 2 to 16 price changes in basis points, such as -800,800
        #[arg(
            long = "shocks-bp",
            required = true,
            value_delimiter = ',',
            allow_hyphen_values = true
        )]
        shocks_bp: Vec<i16>,
        /// The classes of one group offset each other; required if the class has a group
        #[arg(long = "offset-group")]
        offset_group: Option<Name>,
        /// A larger change of a price needs --confirm; required if the class has a band, which 0 removes
        #[arg(long = "price-band-bp")]
        price_band_bp: Option<u32>,
    },
    /// Move all positions and collateral to another portfolio (clearing house)
    PortPortfolio { source: Name, destination: Name },
    /// Move all positions to another portfolio at market prices (clearing house)
    CloseOut { portfolio: Name, destination: Name },
    /// Move the profit or loss into the collateral (clearing house)
    SettlePortfolio { portfolio: Name },
    /// Settle all portfolios at the current prices; `selex settle` also reports them (clearing house)
    StartSettlement {
        /// [default: the open settlement, or 1 before the first]
        #[arg(long = "settlement-id")]
        settlement_id: Option<u32>,
    },
    /// Print a portfolio's amount in the latest settlement (clearing house)
    ReportSettlement {
        portfolio: Name,
        #[arg(long = "settlement-id")]
        settlement_id: u32,
    },
    /// End a settlement after all portfolios are reported (clearing house)
    FinishSettlement {
        #[arg(long = "settlement-id")]
        settlement_id: u32,
        /// State that every portfolio is reported, which frees the space of the settlement's prices
        #[arg(long)]
        confirm: bool,
    },
    /// Set final prices, which ends the instruments' positions and trading (clearing house)
    ExpireInstruments(Prices),
    /// Print the margin as if all trades filled, and whether they would pass together
    CheckTrades {
        portfolio: Name,
        /// Such as CLG7=1000 CLH7=-1000@70.98. The price defaults to the market's
        #[arg(required = true, value_name = "INSTRUMENT=QUANTITY[@PRICE]", value_parser = parse_leg)]
        trades: Vec<Leg>,
    },
    /// Like book_trade, for all legs or none (trade source, clearing house)
    BookLegs {
        portfolio: Name,
        /// A repeated identifier books nothing
        #[arg(long = "trade-id")]
        trade_id: Name,
        #[command(flatten)]
        legs: Legs,
        /// The reservation that the trade fills
        #[arg(long = "order-id")]
        order_id: Option<Name>,
    },
    /// Like reserve_margin, for legs that fill only together and in their ratio
    ReserveLegs {
        portfolio: Name,
        #[arg(long = "order-id")]
        order_id: Name,
        /// Such as CLG7=1000 CLH7=-1000@70.98. A price is the worst at which its leg may fill
        #[arg(required = true, value_name = "INSTRUMENT=QUANTITY[@PRICE]", value_parser = parse_leg)]
        legs: Vec<Leg>,
        /// The time until the reservation expires
        #[arg(long = "duration-ms", default_value_t = DEFAULT_RESERVATION_MS)]
        duration_ms: u32,
    },
    /// Like clear_trade, for all legs or none. The quantities are the buyer's (clearing house)
    ClearLegs {
        buyer: Name,
        seller: Name,
        /// A repeated identifier books nothing
        #[arg(long = "trade-id")]
        trade_id: Name,
        #[command(flatten)]
        legs: Legs,
        /// The buyer's reservation that the trade fills
        #[arg(long = "buyer-order-id")]
        buyer_order_id: Option<Name>,
        /// The seller's reservation that the trade fills
        #[arg(long = "seller-order-id")]
        seller_order_id: Option<Name>,
        /// Book a matched trade whatever the margin
        #[arg(long = "allow-deficit")]
        allow_deficit: bool,
    },
    /// Replace the quantities and prices of all legs of a trade (clearing house)
    CorrectLegs {
        #[command(flatten)]
        booked: BookedTrade,
        #[command(flatten)]
        legs: Legs,
    },
}

#[derive(clap::Args)]
pub struct Prices {
    #[arg(required = true, value_name = "INSTRUMENT=PRICE", value_parser = parse_price_update)]
    prices: Vec<PriceUpdate>,
    /// Accept prices outside their band, and in expire_instruments an expiry date in the future
    #[arg(long)]
    confirm: bool,
}

#[derive(clap::Args)]
pub struct Legs {
    /// Such as CLG7=1000@71.43 CLH7=-1000@70.98
    #[arg(required = true, value_name = "INSTRUMENT=QUANTITY@PRICE", value_parser = parse_leg)]
    legs: Vec<Leg>,
    /// Accept prices outside their band (clearing house)
    #[arg(long)]
    confirm: bool,
}

#[derive(clap::Args)]
pub struct Position {
    #[arg(long)]
    instrument: Name,
    /// Positive for long or a purchase, negative for short or a sale
    #[arg(long, allow_negative_numbers = true)]
    quantity: i64,
}

#[derive(clap::Args)]
pub struct Trade {
    /// A repeated identifier books nothing
    #[arg(long)]
    trade_id: Name,
    #[command(flatten)]
    position: Position,
    #[arg(long, allow_negative_numbers = true)]
    price: Decimal,
}

#[derive(clap::Args)]
pub struct BookedTrade {
    portfolio: Name,
    #[arg(long)]
    trade_id: Name,
    /// The portfolio of the other side; required, except for a trade of book_trade
    #[arg(long)]
    counterparty: Option<Name>,
}

fn parse_price_update(text: &str) -> anyhow::Result<PriceUpdate> {
    let Some((instrument, price)) = text.rsplit_once('=') else {
        anyhow::bail!("expected an instrument and its price, such as ESH7=6012.25");
    };
    Ok(PriceUpdate { instrument: instrument.parse()?, price: price.parse()? })
}

fn parse_leg(text: &str) -> anyhow::Result<Leg> {
    let usage = "expected an instrument, a quantity and a price, such as CLH7=-1000@70.98";
    let (instrument, terms) = text.rsplit_once('=').context(usage)?;
    let (quantity, price) = terms.split_once('@').map_or((terms, None), |it| (it.0, Some(it.1)));
    let (quantity, price) = (quantity.parse().context(usage)?, price.map(str::parse).transpose()?);
    Ok(Leg { instrument: instrument.parse()?, quantity, price })
}

impl From<OperationArguments> for Operation {
    fn from(arguments: OperationArguments) -> Self {
        use OperationArguments::*;
        match arguments {
            GetMargin { portfolio } => Self::GetMargin { portfolio },
            ListPortfolios { owner, cursor, limit } => {
                Self::ListPortfolios { owner, cursor, limit }
            }
            CheckOrder { portfolio, position: Position { instrument, quantity }, price } => {
                Self::CheckOrder { portfolio, instrument, quantity, price }
            }
            BookTrade {
                portfolio,
                trade: Trade { trade_id, position, price },
                order_id,
                confirm,
            } => {
                let Position { instrument, quantity } = position;
                Self::BookTrade {
                    portfolio,
                    trade_id,
                    instrument,
                    quantity,
                    price,
                    order_id,
                    confirm,
                }
            }
            AdjustCollateral { portfolio, amount } => Self::AdjustCollateral { portfolio, amount },
            TransferPosition { source, destination, position } => {
                let Position { instrument, quantity } = position;
                Self::TransferPosition { source, destination, instrument, quantity }
            }
            GetGroupMargin { portfolios } => Self::GetGroupMargin { portfolios },
            UpdatePrices(Prices { prices, confirm }) => Self::UpdatePrices { prices, confirm },
            ExpireInstruments(Prices { prices, confirm }) => {
                Self::ExpireInstruments { prices, confirm }
            }
            CheckTrades { portfolio, trades } => Self::CheckTrades { portfolio, trades },
            ReserveLegs { portfolio, order_id, legs, duration_ms } => {
                Self::ReserveLegs { portfolio, order_id, legs, duration_ms }
            }
            BookLegs { portfolio, trade_id, legs: Legs { legs, confirm }, order_id } => {
                Self::BookLegs { portfolio, trade_id, legs, order_id, confirm }
            }
            ClearLegs {
                buyer,
                seller,
                trade_id,
                legs: Legs { legs, confirm },
                buyer_order_id,
                seller_order_id,
                allow_deficit,
            } => Self::ClearLegs {
                buyer,
                seller,
                trade_id,
                legs,
                buyer_order_id,
                seller_order_id,
                confirm,
                allow_deficit,
            },
            CorrectLegs { booked, legs: Legs { legs, confirm } } => {
                let BookedTrade { portfolio, trade_id, counterparty } = booked;
                Self::CorrectLegs { portfolio, trade_id, counterparty, legs, confirm }
            }
            OpenPortfolio { portfolio, owner } => Self::OpenPortfolio { portfolio, owner },
            GetPositions { portfolio, offset, limit } => {
                Self::GetPositions { portfolio, offset, limit }
            }
            GetTrade { portfolio, trade_id } => Self::GetTrade { portfolio, trade_id },
            ReserveMargin { portfolio, order_id, position, price, duration_ms } => {
                let Position { instrument, quantity } = position;
                Self::ReserveMargin {
                    portfolio,
                    order_id,
                    instrument,
                    quantity,
                    price,
                    duration_ms,
                }
            }
            ReleaseMargin { portfolio, order_id } => Self::ReleaseMargin { portfolio, order_id },
            GetInstrument { instrument } => Self::GetInstrument { instrument },
            GetMarket => Self::GetMarket {},
            ClearTrade {
                buyer,
                seller,
                trade,
                buyer_order_id,
                seller_order_id,
                confirm,
                allow_deficit,
            } => Self::ClearTrade {
                buyer,
                seller,
                trade_id: trade.trade_id,
                instrument: trade.position.instrument,
                quantity: trade.position.quantity,
                price: trade.price,
                buyer_order_id,
                seller_order_id,
                confirm,
                allow_deficit,
            },
            CancelTrade { booked: BookedTrade { portfolio, trade_id, counterparty } } => {
                Self::CancelTrade { portfolio, trade_id, counterparty }
            }
            CorrectTrade { booked, quantity, price, confirm } => {
                let BookedTrade { portfolio, trade_id, counterparty } = booked;
                Self::CorrectTrade { portfolio, trade_id, counterparty, quantity, price, confirm }
            }
            ListInstrument {
                instrument,
                instrument_type,
                currency,
                price,
                multiplier,
                risk_class,
                price_floor,
                expiry,
            } => Self::ListInstrument {
                instrument,
                instrument_type,
                currency,
                price,
                multiplier,
                risk_class,
                price_floor,
                expiry,
            },
            SetPriceFloor { instrument, price_floor } => {
                Self::SetPriceFloor { instrument, price_floor }
            }
            SetScenarios { risk_class, shocks_bp, offset_group, price_band_bp } => {
                Self::SetScenarios { risk_class, shocks_bp, offset_group, price_band_bp }
            }
            PortPortfolio { source, destination } => Self::PortPortfolio { source, destination },
            CloseOut { portfolio, destination } => {
                Self::CloseOut { portfolio, destination: Some(destination) }
            }
            SettlePortfolio { portfolio } => Self::SettlePortfolio { portfolio },
            StartSettlement { settlement_id } => Self::StartSettlement { settlement_id },
            ReportSettlement { portfolio, settlement_id } => {
                Self::ReportSettlement { portfolio, settlement_id }
            }
            FinishSettlement { settlement_id, confirm } => {
                Self::FinishSettlement { settlement_id, confirm }
            }
        }
    }
}
