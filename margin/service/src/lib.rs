//! The margin service: portfolios of lots and collateral, checked against price scenarios.
//!
//! Portfolio `p` is object `p`, and the market data is the shared object [`MARKET_OBJECT`]. Prices
//! and amounts are integers in one currency's minor unit. A client encodes an [`Operation`] as the
//! payload of a request and decodes a [`Reply`] from its result.

mod clients;
mod cost;
mod error;
mod execution;
mod generator;
pub mod limits;
mod market;
mod operation;
mod portfolio;
mod reply;
mod risk;
mod service;
mod settings;

pub use clients::*;
pub use cost::calibrate_iterations_per_ms;
pub use error::MarginError;
pub use generator::{StateDescription, StateGenerator, TrafficKind};
pub use market::{Instrument, MARKET_OBJECT, MarketData, Shocks};
pub use operation::{Operation, PriceUpdate};
pub use portfolio::{Lot, Portfolio, PortfolioSummary};
pub use reply::{Margin, Reply, ReplyBody, Status};
pub use service::{MarginService, create_service};
pub use settings::Settings;
