//! Reads the portfolios, except their lots.

use std::collections::BTreeMap;

use foldhash::HashSet;
use selex_margin::{Decimal, Portfolio, get_portfolio_object};
use selex_types::{ClientId, ObjectId};

use super::clients::{ImportedClient, Registry};
use super::index::NameIndex;
use super::market::{Market, MoneyUnit, parse_amount};
use super::source::Source;
use crate::schema::{MARGIN_COLUMNS, PORTFOLIOS};
use crate::table::{Cell, Table};

/// The `unrealized_profit` and the `equity` in a new book's row of a portfolio.
pub(super) type StatedAmounts = [Option<Decimal>; 2];

pub(super) struct Portfolios {
    pub portfolios: Vec<Portfolio>,
    pub stated_amounts: Vec<StatedAmounts>,
    pub index: NameIndex,
    pub objects: HashSet<ObjectId>,
    pub clients: BTreeMap<ClientId, ImportedClient>,
}

impl Portfolios {
    pub fn read(source: &mut Source, table: Option<Table<10>>, market: &Market) -> Self {
        let (unit, is_export) = (market.unit, source.is_export());
        let name = MARGIN_COLUMNS[2];
        if !is_export && table.as_ref().is_some_and(|table| table.layout.has_header_name(name)) {
            let message = format_args!(
                "the {name} column is not read, and margins follow logic version {}; if the files are \
                 an export, import its whole directory",
                source.get_logic_version()
            );
            source.add_warning(PORTFOLIOS.file_name, name, message);
        }
        let mut registry = Registry::read_clients(source);
        let (mut portfolios, mut objects) = (Vec::new(), HashSet::default());
        let mut index = NameIndex::new(PORTFOLIOS.file_name);
        let row_count = table.map(|mut table| {
            table.read_rows(&mut source.errors, |cells| {
                let [
                    name_cell,
                    owner,
                    collateral,
                    settled_profit,
                    pending_credit,
                    currency,
                    unreported,
                    reported,
                    stated_amounts @ ..,
                ] = cells;
                let [profit, equity] =
                    stated_amounts.map(|cell| match is_export || cell.is_placeholder() {
                        true => Some(None),
                        false => unit.parse_money(cell).map(|(_, amount)| Some(amount)),
                    });
                let owner = registry.register_owner(owner);
                let collateral = parse_amount(collateral, market.data.currency.as_ref(), unit);
                let [settled_profit, pending_credit, unreported, reported] =
                    [settled_profit, pending_credit, unreported, reported]
                        .map(|cell| parse_profit(cell, unit, is_export));
                let (is_same_currency, name) = (currency.check_currency(), name_cell.parse_name()?);
                let portfolio = is_same_currency.and_then(|()| {
                    // The owner is an index in the registry until all identifiers are known.
                    let portfolio =
                        Portfolio::new(name.clone(), ClientId(owner? as u32), collateral?.1);
                    let (settled_profit, pending_credit) = (settled_profit?, pending_credit?);
                    let stated_amounts = [profit?, equity?];
                    Some((
                        Portfolio {
                            settled_profit,
                            pending_credit,
                            unreported_amount: unreported?,
                            reported_amount: reported?,
                            ..portfolio
                        },
                        stated_amounts,
                    ))
                });
                index.insert_value(name_cell, &name, portfolio, &mut portfolios)?;
                if !objects.insert(get_portfolio_object(&name)) {
                    return name_cell.reject("an earlier portfolio has the same object number");
                }
                Some(collateral?.0)
            })
        });
        index.finish_file(source, row_count);
        registry.report_unregistered_owners(source);
        let (mut portfolios, stated_amounts): (Vec<_>, _) = portfolios.into_iter().unzip();
        let (ids, clients) = registry.assign_identifiers();
        for Portfolio { owner, .. } in &mut portfolios {
            *owner = ids[owner.0 as usize];
        }
        Self { portfolios, stated_amounts, index, objects, clients }
    }
}

/// The profits of an export may have fractions of a minor unit.
fn parse_profit(cell: Cell, unit: MoneyUnit, is_export: bool) -> Option<Decimal> {
    if !cell.has_column() {
        Some(Decimal::ZERO)
    } else if is_export {
        cell.to_decimal(cell.parse_money()?)
    } else {
        Some(unit.parse_money(cell)?.1)
    }
}
