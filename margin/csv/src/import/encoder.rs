//! Checks and encodes each portfolio and each table of trades as a whole, on any thread.

use std::fmt::Display;
use std::sync::Mutex;

use foldhash::{HashSet, HashSetExt};
use selex_margin::limits::MAX_IMPORTED_RECORD_COUNT;
use selex_margin::{Margin, MarketView, Portfolio, get_portfolio_object};
use selex_types::{Object, ObjectId};

use super::sort::Group;
use super::source::Source;
use super::totals::{ControlTotals, PortfolioTotals};
use super::{positions, trades};
use crate::ErrorReport;
use crate::schema::{PORTFOLIOS, POSITIONS, TRADES};

pub(super) const MAX_PORTFOLIO_ROW_COUNT: u64 = MAX_IMPORTED_RECORD_COUNT as u64;

pub(super) struct Encoder<'a> {
    source: &'a Source,
    market: &'a MarketView<'a>,
    errors: Mutex<ErrorReport>,
    totals: Mutex<ControlTotals>,
}

impl<'a> Encoder<'a> {
    pub fn new(
        source: &'a Source,
        market: &'a MarketView<'a>,
        errors: ErrorReport,
        totals: ControlTotals,
    ) -> Self {
        Self { source, market, errors: errors.into(), totals: totals.into() }
    }

    /// Returns `None` after recording an error.
    pub fn encode_portfolio(
        &self,
        mut portfolio: Portfolio,
        lots: Group,
    ) -> Option<(ObjectId, Object)> {
        let name = portfolio.name.clone();
        let reject = |file_name, cause, message: &dyn Display| {
            self.add_error(file_name, cause, format_args!("portfolio {name}: {message}"));
        };
        let row_count = lots.row_count;
        if row_count > MAX_PORTFOLIO_ROW_COUNT {
            let message =
                format_args!("it has {row_count} rows; the limit is {MAX_PORTFOLIO_ROW_COUNT}");
            reject(POSITIONS.file_name, "size", &message);
            return None;
        }
        portfolio.lots = lots.decode_rows(positions::create_lot);
        let mut seen = HashSet::with_capacity(portfolio.lots.len());
        let trade_ids = portfolio.lots.iter().filter_map(|lot| lot.trade_id.as_ref());
        for trade_id in trade_ids.filter(move |&trade_id| !seen.insert(trade_id)) {
            let message = format_args!("several rows have the trade_id {trade_id}");
            reject(POSITIONS.file_name, "trade_id", &message);
        }
        let result = self.value_portfolio(&mut portfolio);
        let (object, margin) =
            result.map_err(|error| reject(PORTFOLIOS.file_name, "value", &error)).ok()?;
        let totals = PortfolioTotals::new(portfolio, margin);
        self.totals.lock().expect("no holder panics").add_portfolio(totals);
        Some((get_portfolio_object(&name), object))
    }

    fn value_portfolio(
        &self,
        portfolio: &mut Portfolio,
    ) -> Result<(Object, Margin), Box<dyn std::error::Error>> {
        // Release 0.1 kept a lot's price only as a record.
        if self.source.is_export_format_1() {
            portfolio.mark_to_market(self.market)?;
        }
        let object = Object::from_bytes(portfolio.encode(self.market)?)?;
        Ok((object, portfolio.compute_margin(self.market, self.source.get_logic_version().0)?))
    }

    /// Returns `None` after recording an error.
    pub fn encode_trades(&self, table: ObjectId, trades: Group) -> Option<(ObjectId, Object)> {
        let result = trades::encode_table(table, trades);
        result.map_err(|error| self.add_error(TRADES.file_name, "table", error)).ok()?.pop()
    }

    fn add_error(&self, file_name: &str, cause: &'static str, message: impl Display) {
        let path = self.source.directory.join(file_name);
        self.errors.lock().expect("no holder panics").add_file_error(&path, cause, message);
    }

    pub fn finish(self) -> Result<ControlTotals, ErrorReport> {
        match self.errors.into_inner().expect("no holder panics") {
            errors if errors.is_empty() => Ok(self.totals.into_inner().expect("no holder panics")),
            errors => Err(errors),
        }
    }
}
