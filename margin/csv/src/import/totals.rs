//! What an import has read, for comparison with the system that wrote the files.

use std::collections::BTreeSet;
use std::fmt;

use selex_margin::{Decimal, Margin, Name, Portfolio};

use super::market::Market;
use crate::ErrorReport;
use crate::table::Number;

const MAX_LISTED_DEFICIT_COUNT: usize = 100;

/// The sums of an imported book, and its portfolios in deficit.
#[derive(Debug, Default)]
pub struct ControlTotals {
    /// What the user should be shown beside the totals.
    pub warnings: ErrorReport,
    currency: Option<String>,
    pub(super) instrument_count: usize,
    /// Including those of flat positions, which become no lots.
    position_row_count: u64,
    portfolio_count: u64,
    lot_count: u64,
    long_quantity: i128,
    short_quantity: i128,
    collateral: Total,
    unrealized_profit: Total,
    requirement: Total,
    deficit_count: usize,
    deficit: Total,
    /// Each has the excess in minor units.
    largest_deficits: BTreeSet<(i128, Name, String)>,
}

/// `None` after an overflow.
#[derive(Debug)]
struct Total(Option<Number>);

impl Default for Total {
    fn default() -> Self {
        Self(Some(Number::default()))
    }
}

impl Total {
    fn add_amount(&mut self, amount: Decimal) {
        let amount = Number { mantissa: amount.get_mantissa(), scale: amount.get_scale().into() };
        self.0 = self.0.and_then(|total| total.checked_add(amount));
    }
}

impl fmt::Display for Total {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&self.0.map_or("out of range".into(), |total| total.to_string()))
    }
}

/// What one portfolio adds to the totals. It is computed outside their lock.
pub(super) struct PortfolioTotals {
    name: Name,
    lot_count: u64,
    long_quantity: i128,
    short_quantity: i128,
    collateral: Decimal,
    margin: Option<Margin>,
}

impl PortfolioTotals {
    pub fn new(
        Portfolio { name, collateral, lots, .. }: Portfolio,
        margin: Option<Margin>,
    ) -> Self {
        let quantities = lots.iter().map(|lot| i128::from(lot.quantity));
        let long_quantity = quantities.clone().map(|quantity| quantity.max(0)).sum();
        let short_quantity = quantities.map(|quantity| -quantity.min(0)).sum();
        Self {
            name,
            lot_count: lots.len() as u64,
            long_quantity,
            short_quantity,
            collateral,
            margin,
        }
    }
}

impl ControlTotals {
    pub(super) fn new(market: &Market, position_row_count: u64) -> Self {
        let currency = market.data.currency.as_ref().map(|currency| currency.code.clone());
        let instrument_count = market.listed_count;
        Self { currency, instrument_count, position_row_count, ..Self::default() }
    }

    pub(super) fn add_portfolio(&mut self, portfolio: PortfolioTotals) {
        self.portfolio_count += 1;
        self.lot_count += portfolio.lot_count;
        self.long_quantity += portfolio.long_quantity;
        self.short_quantity += portfolio.short_quantity;
        let Some(Margin { collateral, unrealized_profit, requirement, excess, .. }) =
            portfolio.margin
        else {
            return self.collateral.add_amount(portfolio.collateral);
        };
        self.collateral.add_amount(collateral);
        self.unrealized_profit.add_amount(unrealized_profit);
        self.requirement.add_amount(requirement);
        if excess.get_mantissa() < 0 {
            self.deficit_count += 1;
            self.deficit.add_amount(excess);
            self.largest_deficits.insert((
                excess.get_mantissa(),
                portfolio.name,
                excess.to_string(),
            ));
            if self.largest_deficits.len() > MAX_LISTED_DEFICIT_COUNT {
                self.largest_deficits.pop_last();
            }
        }
    }
}

impl fmt::Display for ControlTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let unit = self.currency.as_deref().unwrap_or("minor units, such as cents");
        writeln!(formatter, "Control totals, with amounts in {unit}:")?;
        let rows: [(&str, &dyn fmt::Display); 9] = [
            ("instruments", &self.instrument_count),
            ("portfolios", &self.portfolio_count),
            ("lots", &self.lot_count),
            ("flat rows, skipped", &(self.position_row_count - self.lot_count)),
            ("long quantity", &self.long_quantity),
            ("short quantity", &self.short_quantity),
            ("collateral", &self.collateral),
            ("unrealized profit", &self.unrealized_profit),
            ("requirement", &self.requirement),
        ];
        rows.iter().try_for_each(|(name, value)| writeln!(formatter, "  {name:20}{value:>20}"))?;
        if self.deficit_count == 0 {
            return write!(formatter, "No portfolio starts in deficit.");
        }
        let Self { deficit_count, deficit, .. } = self;
        write!(formatter, "Portfolios in deficit: {deficit_count}, with an excess of {deficit}:")?;
        for (_, name, excess) in &self.largest_deficits {
            write!(formatter, "\n  {:20}{excess:>20}", name.to_string())?;
        }
        match deficit_count - self.largest_deficits.len() {
            0 => Ok(()),
            count => write!(formatter, "\n  and {count} with smaller deficits"),
        }
    }
}
