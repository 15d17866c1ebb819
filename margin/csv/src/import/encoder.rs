//! Checks and encodes each portfolio and each table of trades as a whole, on any thread.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Mutex;

use foldhash::{HashMap, HashMapExt};
use selex_margin::limits::MAX_RECORD_COUNT;
use selex_margin::{
    Lot, LotKind, Margin, MarginError, MarketView, Name, Portfolio, RetainedTrade,
    encode_retained_trades, get_portfolio_object, mark_incomplete_table,
};
use selex_types::{Object, ObjectId};

use super::cleared::{ClearedSide, list_unmatched_sides};
use super::portfolios::StatedAmounts;
use super::positions::convert_to_float;
use super::sort::Group;
use super::source::Source;
use super::totals::{ControlTotals, PortfolioTotals};
use super::trades::LaterLegs;
use crate::ErrorReport;
use crate::report::Cause;
use crate::schema::{MANIFEST_FILE_NAME, MARGIN_COLUMNS, PORTFOLIOS, POSITIONS, TRADES, TableRoot};

pub(super) const MAX_PORTFOLIO_ROW_COUNT: u64 = MAX_RECORD_COUNT as u64;

/// What distinguishes the lots of one portfolio.
#[derive(PartialEq, Eq, Hash)]
enum LotKey<'a> {
    TradeId(&'a Name),
    Terms { instrument: u32, quantity: i64, mantissa: i128, scale: u8 },
}

impl<'a> LotKey<'a> {
    fn new(&Lot { instrument, quantity, price, ref trade_id, .. }: &'a Lot) -> Self {
        trade_id.as_ref().map(Self::TradeId).unwrap_or_else(|| {
            let price = price.normalize();
            Self::Terms {
                instrument,
                quantity,
                mantissa: price.get_mantissa(),
                scale: price.get_scale(),
            }
        })
    }
}

pub(super) struct Encoder<'a> {
    source: &'a Source,
    market: &'a MarketView<'a>,
    errors: Mutex<ErrorReport>,
    totals: Mutex<ControlTotals>,
    /// The incomplete tables that have no mark yet.
    unmarked_roots: Mutex<BTreeSet<TableRoot>>,
}

impl<'a> Encoder<'a> {
    pub fn new(
        source: &'a Source,
        market: &'a MarketView<'a>,
        errors: ErrorReport,
        totals: ControlTotals,
    ) -> Self {
        let roots = source.manifest.iter().flat_map(|manifest| &manifest.incomplete_trade_tables);
        let unmarked_roots = Mutex::new(roots.copied().collect());
        Self { source, market, errors: errors.into(), totals: totals.into(), unmarked_roots }
    }

    /// Also returns the entries to add to its trade table. Returns `None` after recording an error.
    pub fn encode_portfolio(
        &self,
        (mut portfolio, stated_amounts): (Portfolio, StatedAmounts),
        [lots, closed_lots]: [Group; 2],
        later_legs: &LaterLegs,
    ) -> Option<(ObjectId, Object, Vec<RetainedTrade>)> {
        let name = portfolio.name.clone();
        let reject = |file_name, cause: Cause, message: &dyn Display| {
            self.add_error(file_name, cause, format_args!("portfolio {name}: {message}"));
        };
        let row_count = lots.row_count + closed_lots.row_count;
        if row_count > MAX_PORTFOLIO_ROW_COUNT {
            let message =
                format_args!("it has {row_count} rows; the limit is {MAX_PORTFOLIO_ROW_COUNT}");
            reject(POSITIONS.file_name, "size".into(), &message);
            return None;
        }
        [portfolio.lots, portfolio.closed_lots] = [lots, closed_lots].map(|group| {
            let mut rows: Vec<(u32, Lot)> = group.decode_rows(std::convert::identity);
            rows.sort_by_key(|&(sort_index, _)| sort_index);
            rows.into_iter().map(|(_, lot)| lot).collect()
        });
        portfolio.order_legs(|key, leg_index, lot| later_legs.is_leg(key, leg_index, lot));
        self.check_repeated_lots(&portfolio);
        let trades = portfolio.extract_retained_trades();
        let result = self.value_portfolio(&mut portfolio);
        let reject_value = |error: Box<dyn std::error::Error>| {
            let cause = error.downcast_ref::<MarginError>().map_or("value".into(), Cause::from);
            reject(PORTFOLIOS.file_name, cause, &error)
        };
        let (object, margin) = result.map_err(reject_value).ok()?;
        margin.iter().for_each(|margin| self.check_amounts(&portfolio, margin, stated_amounts));
        let totals = PortfolioTotals::new(portfolio, margin);
        self.totals.lock().expect("no holder panics").add_portfolio(totals);
        Some((get_portfolio_object(&name), object, trades))
    }

    /// Another system may round each lot's profit to the minor unit.
    fn check_amounts(&self, portfolio: &Portfolio, margin: &Margin, stated_amounts: StatedAmounts) {
        let amounts = stated_amounts.into_iter().zip([margin.unrealized_profit, margin.equity]);
        for ((stated, computed), column) in amounts.zip(MARGIN_COLUMNS) {
            let Some(stated) = stated else { continue };
            let minor_units = convert_to_float(stated) * 10f64.powi(computed.get_scale().into());
            if (minor_units - computed.get_mantissa() as f64).abs()
                > 1.0 + portfolio.lots.len() as f64
            {
                let message = format_args!(
                    "portfolio {}: {column} is {stated}, but its collateral and its lots' prices give \
                     {computed}; correct them, or to ignore the column, start its name with #",
                    portfolio.name
                );
                self.add_error(PORTFOLIOS.file_name, column, message);
            }
        }
    }

    /// Refuses the cleared trades of `sides` that would leave a net position. `names` are the portfolios'.
    pub fn check_cleared_trades(&self, sides: Group, names: &[Name]) {
        for ClearedSide { portfolio_index, trade_id, .. } in list_unmatched_sides(sides) {
            let trade_id = trade_id.map_or("without a trade_id".into(), |name| name.to_string());
            let message = format_args!(
                "portfolio {}: the counterparty of the cleared trade {trade_id} has no cleared lot with \
                 that trade_id, instrument and price and the opposite quantity; if the other side is \
                 outside the book, its lot_kind is booked",
                names[portfolio_index as usize]
            );
            self.add_error(POSITIONS.file_name, "cleared", message);
        }
    }

    /// Refuses rows that may be copies. A cluster can hold such lots, so an export is checked by its
    /// row count instead. One of release 0.1 has none, and gets a warning.
    fn check_repeated_lots(&self, Portfolio { name, lots, closed_lots, .. }: &Portfolio) {
        let report = match self.source {
            source if source.is_export_format_1() => Self::add_warning,
            source if source.is_export() => return,
            _ => Self::add_error,
        };
        let mut counts = HashMap::with_capacity(lots.len());
        for lot in lots.iter().chain(closed_lots) {
            let count = counts.entry(LotKey::new(lot)).or_insert(0);
            *count += 1;
            if *count <= usize::from(lot.leg_count) {
                continue;
            }
            let (cause, detail) = match &lot.trade_id {
                Some(trade_id) => ("trade_id", format!("the trade_id {trade_id}")),
                None => {
                    let instrument = self.market.get_instrument(lot.instrument).name;
                    let Lot { quantity, price, .. } = lot;
                    let advice = "if they are separate lots, add them up or give each a trade_id";
                    ("lot", format!("{quantity} of {instrument} at {price}; {advice}"))
                }
            };
            let message = format!("portfolio {name}: several rows have {detail}");
            report(self, POSITIONS.file_name, cause, message);
        }
    }

    /// Only an exported portfolio may have no margin, as after an overflow.
    fn value_portfolio(
        &self,
        portfolio: &mut Portfolio,
    ) -> Result<(Object, Option<Margin>), Box<dyn std::error::Error>> {
        // Release 0.1 kept a lot's price only as a record.
        if self.source.is_export_format_1() {
            portfolio.mark_to_market(self.market)?;
            portfolio.lots.iter_mut().for_each(|lot| lot.kind = LotKind::Migrated);
        }
        portfolio.record_zero_credits(self.market)?;
        let bytes = match self.source.is_export() {
            true => portfolio.encode_exported(self.market)?,
            false => portfolio.encode(self.market)?,
        };
        let margin = match portfolio.compute_margin(self.market, self.source.get_logic_version().0)
        {
            Err(error) if self.source.is_export() => {
                let message = format_args!("portfolio {} has no margin: {error}", portfolio.name);
                self.add_warning(PORTFOLIOS.file_name, "margin", message);
                None
            }
            // The error of the risk arrays is reported already.
            Err(MarginError::MissingRiskArray(_))
                if !self.errors.lock().expect("no holder panics").is_empty() =>
            {
                None
            }
            result => Some(result?),
        };
        Ok((Object::from_bytes(bytes)?, margin))
    }

    /// Returns the nodes of one table, or none after recording an error.
    pub fn encode_trades(&self, trades: Group) -> Vec<(ObjectId, Object)> {
        let result = encode_retained_trades(trades.decode_rows(std::convert::identity));
        let nodes = result.map_err(|error| self.add_error(TRADES.file_name, "table", error));
        let add_mark = |(id, node)| {
            let is_incomplete =
                self.unmarked_roots.lock().expect("no holder panics").remove(&TableRoot(id));
            if is_incomplete { self.mark_root(id, node) } else { Some((id, node)) }
        };
        nodes.into_iter().flatten().filter_map(add_mark).collect()
    }

    /// Returns the roots of the incomplete tables that [`Self::encode_trades`] has not returned.
    pub fn encode_empty_tables(&self) -> Vec<(ObjectId, Object)> {
        let roots = std::mem::take(&mut *self.unmarked_roots.lock().expect("no holder panics"));
        roots.into_iter().filter_map(|root| self.mark_root(root.0, Object::default())).collect()
    }

    fn mark_root(&self, root: ObjectId, node: Object) -> Option<(ObjectId, Object)> {
        let result = mark_incomplete_table(root, node);
        Some((
            root,
            result.map_err(|error| self.add_error(MANIFEST_FILE_NAME, "table", error)).ok()?,
        ))
    }

    fn add_error(&self, file_name: &str, cause: impl Into<Cause>, message: impl Display) {
        let path = self.source.directory.join(file_name);
        self.errors.lock().expect("no holder panics").add_file_error(&path, cause, message);
    }

    fn add_warning(&self, file_name: &str, cause: &'static str, message: impl Display) {
        let path = self.source.directory.join(file_name);
        self.totals
            .lock()
            .expect("no holder panics")
            .warnings
            .add_file_error(&path, cause, message);
    }

    pub fn finish(self) -> Result<ControlTotals, ErrorReport> {
        match self.errors.into_inner().expect("no holder panics") {
            errors if errors.is_empty() => Ok(self.totals.into_inner().expect("no holder panics")),
            errors => Err(errors),
        }
    }
}
