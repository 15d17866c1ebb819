//! The operations on the market data. Every change of a price, an instrument or a risk class
//! increments the price version.

use std::collections::BTreeMap;

use selex_service::limits::{MAX_OBJECT_BYTES, MAX_SHARED_OBJECT_BYTES};
use selex_service::{Context, Dataset, ObjectView, Revision, Timestamp};

use super::scenarios::{check_omissions, set_risk_class};
use super::settlement::{finish_settlement, start_settlement};
use crate::limits::{MAX_LISTED_INSTRUMENT_COUNT, RISK_CLASS_COUNT, SCENARIO_COUNT};
use crate::market::{Quote, SavedValues, StoredMarket, encode_saved_values};
use crate::operation::create_risk_class;
use crate::revision::MarginRevision;
use crate::{
    ContractTerms, Instrument, MarginError, MarketView, Name, Operation, PriceUpdate,
    RISK_ARRAYS_LOGIC_VERSION, ReplyBody, Status, get_instrument_slot, is_option_type,
};

pub(super) fn execute_operation(
    operation: &Operation,
    object: &mut ObjectView,
    arrays: Option<&Dataset>,
    context: &Context,
) -> Result<ReplyBody, MarginError> {
    // Requests of revision 1 keep the defaults that they got.
    let is_strict = context.revision.balances_book();
    let max_bytes = if is_strict { MAX_SHARED_OBJECT_BYTES } else { MAX_OBJECT_BYTES };
    let market = MarketView::from_view(object)?;
    match operation {
        Operation::GetInstrument { instrument } => {
            let Instrument { name, price, multiplier, price_floor, risk_class, terms } =
                market.get_instrument(market.find_instrument(instrument)?);
            let risk_class = market.get_class_name(risk_class.into())?;
            Ok(ReplyBody::GetInstrument {
                instrument: name,
                price,
                multiplier,
                price_floor,
                risk_class,
                terms,
            })
        }
        Operation::GetMarket {} => {
            let mut risk_classes = market.list_risk_classes()?;
            risk_classes.retain(|class| class.shocks != [0; SCENARIO_COUNT]);
            Ok(ReplyBody::GetMarket {
                currency: market.get_currency().map(|currency| currency.code),
                instrument_count: market.iter_instruments().count() as u32,
                price_time: market.header.price_time.0,
                risk_classes,
            })
        }
        Operation::UpdatePrices { prices, confirm } => {
            if is_strict {
                check_distinct_instruments(prices)?;
            }
            check_price_signs(&market, prices, context.revision)?;
            let (status, outside_band) =
                update_prices(object, prices, *confirm, Some(context.time), max_bytes)?;
            Ok(ReplyBody::UpdatePrices { status, outside_band })
        }
        Operation::ExpireInstruments { prices, confirm } => {
            check_distinct_instruments(prices)?;
            check_price_signs(&market, prices, context.revision)?;
            let (status, outside_band) = expire_instruments(object, prices, *confirm, context)?;
            Ok(ReplyBody::ExpireInstruments { status, outside_band })
        }
        Operation::ListInstrument {
            instrument,
            currency,
            price,
            multiplier,
            risk_class,
            price_floor,
            instrument_type,
            expiry,
        } => {
            let is_option = is_option_type(instrument_type)?;
            if is_option && context.logic_version.0 < RISK_ARRAYS_LOGIC_VERSION {
                return Err(MarginError::OptionWithoutArrays);
            }
            let terms = ContractTerms { is_option, is_expired: false, expiry: *expiry };
            check_currency(&market, currency.as_deref())?;
            let mut classes = market.list_risk_classes()?.into_iter();
            let class_index = classes.position(|class| class.name == *risk_class);
            let class_index =
                class_index.ok_or_else(|| MarginError::MissingScenarios(risk_class.clone()))?;
            let defaults = Instrument::new(instrument.clone(), *price, class_index as u8);
            let compares_floor = is_strict && price_floor.is_some();
            let price_floor = price_floor.unwrap_or(defaults.price_floor);
            let instrument = Instrument { multiplier: *multiplier, price_floor, terms, ..defaults };
            let status =
                list_instrument(object, &instrument, compares_floor, max_bytes, context.revision)?;
            Ok(ReplyBody::ListInstrument { status })
        }
        Operation::SetPriceFloor { instrument, price_floor } => {
            let index = market.find_instrument(instrument)?;
            let instrument =
                Instrument { price_floor: *price_floor, ..market.get_instrument(index) };
            let quote = instrument.compute_quote(market.get_unit())?;
            write_quotes(object, &[(index, quote)], None, max_bytes)?;
            Ok(ReplyBody::SetPriceFloor { status: Status::Applied })
        }
        Operation::SetScenarios { risk_class, shocks_bp, offset_group, price_band_bp } => {
            let band = price_band_bp.filter(|&band| band != 0 || !is_strict);
            let class = create_risk_class(risk_class, shocks_bp, offset_group, band)?;
            if is_strict {
                let classes = market.list_risk_classes()?;
                check_omissions(&classes, &class, shocks_bp.len(), price_band_bp.is_some())?;
            }
            change_sections(object, max_bytes, |sections| {
                set_risk_class(sections, class, context.revision)
            })?;
            Ok(ReplyBody::SetScenarios { status: Status::Applied })
        }
        Operation::StartSettlement { settlement_id } => {
            start_settlement(object, *settlement_id, context.revision)
        }
        Operation::FinishSettlement { settlement_id, confirm } => {
            finish_settlement(object, *settlement_id, *confirm, arrays, context.revision)
        }
        _ => unreachable!("every other operation names a portfolio"),
    }
}

/// An instrument may be repeated only with the same price.
fn check_distinct_instruments(prices: &[PriceUpdate]) -> Result<(), MarginError> {
    let mut first_prices = BTreeMap::new();
    for PriceUpdate { instrument, price } in prices {
        if *first_prices.entry(instrument).or_insert(price.normalize()) != price.normalize() {
            return Err(MarginError::ConflictingPrices(instrument.clone()));
        }
    }
    Ok(())
}

/// A final price may be repeated, whatever its sign.
fn check_price_signs(
    market: &MarketView,
    prices: &[PriceUpdate],
    revision: Revision,
) -> Result<(), MarginError> {
    for PriceUpdate { instrument, price } in prices.iter().filter(|it| it.price.get_mantissa() < 0)
    {
        let terms = market.find_instrument(instrument).map(|index| market.get_terms(index));
        if let Some(terms) = terms.ok().filter(|terms| !terms.is_expired) {
            terms.check_price_sign(*price, revision, || instrument.clone())?;
        }
    }
    Ok(())
}

/// The positions keep their lots at the final price, so the next settlement pays their profit.
fn expire_instruments(
    object: &mut ObjectView,
    prices: &[PriceUpdate],
    is_confirmed: bool,
    context: &Context,
) -> Result<(Status, Vec<Name>), MarginError> {
    let market = MarketView::from_view(object)?;
    let indexes = prices.iter().map(|update| market.find_instrument(&update.instrument));
    let mut indexes = indexes.collect::<Result<Vec<_>, _>>()?;
    let is_repeat = |(&index, update): (&u32, &PriceUpdate)| {
        market.is_expired(index) && market.compute_price(index) == update.price
    };
    if indexes.iter().zip(prices).all(is_repeat) {
        return Ok((Status::Unchanged, Vec::new()));
    }
    if context.revision.keeps_expiry_counts() {
        indexes.retain(|&index| !market.is_expired(index));
    }
    // This precedes the check of the bands, which the same `confirm` overrides.
    if !is_confirmed && context.revision.confirms_early_expiry() {
        indexes.iter().try_for_each(|&index| check_expiry_date(&market, index, context.time))?;
    }
    let result = update_prices(object, prices, is_confirmed, None, MAX_SHARED_OBJECT_BYTES)?;
    if result.0 == Status::Applied {
        let mut sections = MarketView::from_view(object)?.load_sections()?;
        // Only the lowest index may move the details.
        indexes.sort_unstable();
        indexes.into_iter().for_each(|index| sections.mark_expired(index));
        sections.write_object(object, MAX_SHARED_OBJECT_BYTES)?;
    }
    Ok(result)
}

fn check_expiry_date(market: &MarketView, index: u32, now: Timestamp) -> Result<(), MarginError> {
    match market.get_terms(index).expiry.filter(|expiry| expiry.is_future(now)) {
        Some(expiry) => {
            Err(MarginError::EarlyExpiry { instrument: market.get_instrument_name(index), expiry })
        }
        None => Ok(()),
    }
}

/// Also returns the first instruments whose prices are outside their bands.
fn update_prices(
    object: &mut ObjectView,
    prices: &[PriceUpdate],
    is_confirmed: bool,
    price_time: Option<Timestamp>,
    max_bytes: usize,
) -> Result<(Status, Vec<Name>), MarginError> {
    let market = MarketView::from_view(object)?;
    let bands: [u32; RISK_CLASS_COUNT] =
        std::array::from_fn(|class| market.get_class(class).price_band_bp);
    let (mut quotes, mut outside_band) = (Vec::with_capacity(prices.len()), Vec::new());
    for PriceUpdate { instrument, price } in prices {
        let index = market.find_instrument(instrument)?;
        let value = market.convert_price(index, *price).map_err(|cause| {
            MarginError::InvalidUpdate { instrument: instrument.clone(), cause: Box::new(cause) }
        })?;
        let quote = market.get_quote(index);
        if value != quote.value && market.is_expired(index) {
            let price = market.get_instrument(index).price;
            return Err(MarginError::FinalPrice { instrument: instrument.clone(), price });
        }
        if !is_confirmed && quote.is_outside_band(value, bands[usize::from(quote.risk_class)]) {
            outside_band.push(instrument);
        }
        quotes.push((index, Quote { value, ..quote }));
    }
    let outside_band: Vec<Name> =
        outside_band.into_iter().take(MAX_LISTED_INSTRUMENT_COUNT).cloned().collect();
    if !outside_band.is_empty() {
        return Ok((Status::OutsideBand, outside_band));
    }
    write_quotes(object, &quotes, price_time, max_bytes)?;
    Ok((Status::Applied, outside_band))
}

/// Overwrites `quotes` in place if the object's format allows. Otherwise it encodes the object
/// again, which in format 1 fixes the marks at the prices before this change.
fn write_quotes(
    object: &mut ObjectView,
    quotes: &[(u32, Quote)],
    price_time: Option<Timestamp>,
    max_bytes: usize,
) -> Result<(), MarginError> {
    let market = MarketView::from_view(object)?;
    let quotes =
        &Vec::from_iter(quotes.iter().map(|&(index, quote)| (get_instrument_slot(index), quote)));
    let mut header = market.header;
    header.price_time = price_time.unwrap_or(header.price_time);
    let mut new_values = SavedValues::new();
    if header.has_settlement_prices() {
        for &(index, quote) in quotes {
            let previous_value = market.get_quote(index).value;
            if quote.value != previous_value && market.find_saved_value(index).is_none() {
                new_values.insert(index, previous_value);
            }
        }
    }
    header.saved_value_count += new_values.len() as u32;
    let is_patchable = !market.has_format_1() && header.get_object_bytes() <= max_bytes;
    let patches: Option<Vec<_>> =
        quotes.iter().map(|&(index, quote)| market.encode_quote_patch(index, quote)).collect();
    let Some(patches) = patches.filter(|_| is_patchable) else {
        return change_sections(object, max_bytes, |sections| {
            sections.header = header;
            sections.saved_values.extend(new_values);
            quotes.iter().for_each(|&(index, quote)| sections.quotes[index as usize] = quote);
            Ok(())
        });
    };
    let saved_values = (!new_values.is_empty()).then(|| market.load_saved_values());
    header.price_version = header.price_version.wrapping_add(1);
    object.write_at(0, &selex_types::encode(&header));
    patches.iter().for_each(|(offset, bytes)| object.write_at(*offset, bytes));
    if let Some(mut saved_values) = saved_values {
        saved_values.extend(new_values);
        object.resize(header.get_saved_values_offset());
        object.append(&encode_saved_values(&saved_values));
    }
    Ok(())
}

fn change_sections(
    object: &mut ObjectView,
    max_bytes: usize,
    change: impl FnOnce(&mut StoredMarket) -> Result<(), MarginError>,
) -> Result<(), MarginError> {
    let mut sections = MarketView::from_view(object)?.load_sections()?;
    change(&mut sections)?;
    sections.header.price_version = sections.header.price_version.wrapping_add(1);
    sections.write_object(object, max_bytes).map_err(|error| match error {
        MarginError::MarketFull { .. }
            if sections.header.has_finished_prices && sections.has_saved_values() =>
        {
            MarginError::FinishedPricesFull(sections.header.settlement.id)
        }
        MarginError::MarketFull { .. } if sections.has_saved_values() => {
            MarginError::SettlementPricesFull(sections.header.settlement.id)
        }
        error => error,
    })
}

fn check_currency(market: &MarketView, actual: Option<&str>) -> Result<(), MarginError> {
    let expected = market.get_currency().map(|currency| currency.code);
    if actual != expected.as_deref() {
        return Err(MarginError::CurrencyMismatch {
            actual: actual.unwrap_or("missing").chars().take(20).collect(),
            expected: expected.unwrap_or_else(|| "not stated, as it counts in minor units".into()),
        });
    }
    Ok(())
}

fn list_instrument(
    object: &mut ObjectView,
    instrument: &Instrument,
    compares_floor: bool,
    max_bytes: usize,
    revision: Revision,
) -> Result<Status, MarginError> {
    let market = MarketView::from_view(object)?;
    if let Ok(index) = market.find_instrument(&instrument.name) {
        // The price may have changed since the first attempt.
        let listed = market.get_instrument(index);
        let is_same = (listed.multiplier, listed.risk_class)
            == (instrument.multiplier, instrument.risk_class)
            && ContractTerms { is_expired: false, ..listed.terms } == instrument.terms
            && (!compares_floor
                || listed.price_floor.normalize() == instrument.price_floor.normalize());
        return Ok(if is_same { Status::Unchanged } else { Status::Conflict });
    }
    instrument.name.check_creation("instrument", revision)?;
    instrument.terms.check_price_sign(instrument.price, revision, || instrument.name.clone())?;
    change_sections(object, max_bytes, |sections| sections.add_instrument(instrument))?;
    Ok(Status::Applied)
}
