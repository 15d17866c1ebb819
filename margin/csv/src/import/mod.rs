//! An import has three steps. [`Import::open`] reads the small files. [`Import::sort_positions`]
//! validates the positions and sorts them on disk. [`SortedPortfolios`] then yields the portfolios.

mod clients;
mod market;
mod positions;

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

pub use clients::ImportedClient;
pub use positions::SortedPortfolios;
use selex_margin::limits::MAX_PORTFOLIO_ID;
use selex_margin::{MarketData, PortfolioSummary, ROLE_FIRM};
use selex_types::ClientId;

use crate::CsvError;
use crate::schema::{PORTFOLIOS, POSITIONS};
use crate::table::Table;

pub struct Import {
    pub market: MarketData,
    /// The listed clients, the standard ones, and a firm for each other owner of a portfolio.
    pub clients: BTreeMap<ClientId, ImportedClient>,
    /// Ignored columns and applied defaults, which the user should be shown.
    pub warnings: Vec<String>,
    summaries: HashMap<u64, PortfolioSummary>,
    positions: Table<{ POSITIONS.columns.len() }>,
}

impl Import {
    /// Reads all files of `directory` except the rows of the positions.
    pub fn open(directory: &Path) -> Result<Self, CsvError> {
        if directory.is_file() {
            return Err(CsvError::for_file(directory, "expected the directory of the CSV files"));
        }
        let mut warnings = Vec::new();
        let market = market::read_market(directory, &mut warnings)?;
        let mut registry = clients::Registry::read_clients(directory, &mut warnings)?;
        let mut summaries = HashMap::new();
        let mut portfolios = Table::open(directory, &PORTFOLIOS, &mut warnings)?;
        portfolios.read_rows(|[portfolio, owner, collateral]| {
            let id: u64 = portfolio.parse_integer()?;
            if id > MAX_PORTFOLIO_ID {
                return Err(portfolio.create_error(&format!("the limit is {MAX_PORTFOLIO_ID}")));
            }
            let owner = registry.register_owner(owner)?;
            let summary = PortfolioSummary { owner, collateral: collateral.parse_integer()? };
            summary.validate()?;
            match summaries.insert(id, summary) {
                Some(_) => Err(portfolio.create_error("an earlier row has it too")),
                None => Ok(()),
            }
        })?;
        let positions = Table::open(directory, &POSITIONS, &mut warnings)?;
        Ok(Self { market, clients: registry.into_clients(), warnings, summaries, positions })
    }

    pub fn portfolio_count(&self) -> u64 {
        self.summaries.len() as u64
    }

    pub fn count_firms(&self) -> u32 {
        let is_firm = |client: &&ImportedClient| client.registration.roles & ROLE_FIRM != 0;
        self.clients.values().filter(is_firm).count() as u32
    }

    pub fn positions_path(&self) -> &Path {
        &self.positions.layout.path
    }
}
