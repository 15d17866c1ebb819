//! The operations of `selex call`.

use selex_margin::{Operation, PriceUpdate};

/// A positive quantity is long or a purchase. Prices and amounts are in the currency's minor unit.
#[derive(clap::Subcommand)]
#[command(rename_all = "snake_case")]
pub enum OperationArguments {
    /// Print a portfolio's requirement, collateral and excess
    GetMargin { portfolio: u64 },
    /// Print the margin as if an order filled, and whether it would pass
    CheckOrder {
        portfolio: u64,
        #[command(flatten)]
        position: Position,
    },
    /// Book a trade if the portfolio stays covered
    BookTrade {
        portfolio: u64,
        /// A repeated identifier books nothing
        #[arg(long = "trade-id")]
        trade_id: u64,
        #[command(flatten)]
        position: Position,
        #[arg(long)]
        price: i64,
    },
    /// Deposit a positive amount, or withdraw a negative one
    AdjustCollateral {
        portfolio: u64,
        #[arg(long, allow_negative_numbers = true)]
        amount: i64,
    },
    /// Move part of a position if both portfolios stay covered
    TransferPosition {
        source: u64,
        destination: u64,
        #[command(flatten)]
        position: Position,
    },
    /// Print the netted margin of 2 to 16 portfolios
    GetGroupMargin {
        #[arg(required = true)]
        portfolios: Vec<u64>,
    },
    /// Set prices
    UpdatePrices {
        #[arg(required = true, value_name = "INSTRUMENT=PRICE", value_parser = parse_price_update)]
        prices: Vec<PriceUpdate>,
    },
    /// Create an empty portfolio
    OpenPortfolio {
        portfolio: u64,
        /// The owner's client identifier [default: the caller's]
        #[arg(long)]
        owner: Option<u32>,
    },
    /// List a portfolio's lots, oldest first
    GetPositions {
        portfolio: u64,
        #[arg(long, default_value_t = 0)]
        offset: u32,
        #[arg(long, default_value_t = 100)]
        limit: u32,
    },
}

#[derive(clap::Args)]
pub struct Position {
    #[arg(long)]
    instrument: u32,
    /// Positive for long or a purchase, negative for short or a sale
    #[arg(long, allow_negative_numbers = true)]
    quantity: i64,
}

fn parse_price_update(text: &str) -> Result<PriceUpdate, &'static str> {
    let parse_pair = |(instrument, price): (&str, &str)| {
        Some(PriceUpdate { instrument: instrument.parse().ok()?, price: price.parse().ok()? })
    };
    text.split_once('=').and_then(parse_pair).ok_or("expected two integers, such as 7=10250")
}

impl From<OperationArguments> for Operation {
    fn from(arguments: OperationArguments) -> Self {
        use OperationArguments::*;
        match arguments {
            GetMargin { portfolio } => Self::GetMargin { portfolio },
            CheckOrder { portfolio, position: Position { instrument, quantity } } => {
                Self::CheckOrder { portfolio, instrument, quantity }
            }
            BookTrade {
                portfolio,
                trade_id,
                position: Position { instrument, quantity },
                price,
            } => Self::BookTrade { portfolio, trade_id, instrument, quantity, price },
            AdjustCollateral { portfolio, amount } => Self::AdjustCollateral { portfolio, amount },
            TransferPosition {
                source,
                destination,
                position: Position { instrument, quantity },
            } => Self::TransferPosition { source, destination, instrument, quantity },
            GetGroupMargin { portfolios } => Self::GetGroupMargin { portfolios },
            UpdatePrices { prices } => Self::UpdatePrices { prices },
            OpenPortfolio { portfolio, owner } => Self::OpenPortfolio { portfolio, owner },
            GetPositions { portfolio, offset, limit } => {
                Self::GetPositions { portfolio, offset, limit }
            }
        }
    }
}
