//! Why the service fails a request or refuses its settings or state.

use std::fmt::Display;
use std::ops::RangeInclusive;

use selex_types::{ClientId, DecodeError, ObjectId};

use crate::decimal::MAX_FLOAT_DIGIT_COUNT;
use crate::limits::{
    MAX_IMPORTED_RECORD_COUNT, MAX_MULTIPLIER, MAX_MULTIPLIER_SCALE, MAX_NAME_BYTES,
    MAX_PRICE_SCALE, MAX_RESERVATION_COUNT, RISK_CLASS_COUNT,
};
use crate::{Decimal, ExpiryDate, Name};

const REMOVED_POSITION_CAUSE: &str = "has a position in a removed instrument, because 8 settlements \
    were confirmed without its report; restore the cluster to a request before the last of them";

/// No message has data of a portfolio that the caller may not access.
///
/// Replicas compare the messages of failed requests, so a message changes only with a new logic
/// version.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MarginError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the {format} has format version {actual}; this build supports version {supported}")]
    UnsupportedVersion { format: &'static str, actual: u32, supported: u32 },
    #[error("an object of {byte_count} bytes is not a valid {format}")]
    InvalidObject { format: &'static str, byte_count: usize },

    #[error("{parameter} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { parameter: &'static str, value: String, minimum: String, maximum: String },
    #[error("quantity must not be 0")]
    ZeroQuantity,
    #[error("{0:?} is not a decimal number such as -37.63, with at most 18 decimals")]
    InvalidDecimal(String),
    #[error(
        "{0} has more than {MAX_FLOAT_DIGIT_COUNT} digits, so it may have been rounded; send it as \
         a string"
    )]
    InexactNumber(String),
    #[error(
        "{0:?} is not a valid name: it must have 1 to {MAX_NAME_BYTES} bytes, start with a letter \
         or digit, and have no control character or final space"
    )]
    InvalidName(String),
    #[error(
        "{parameter} {position} with U+{code_point:04X}, which is a space or invisible; remove that \
         character"
    )]
    InvisibleNameEnd { parameter: &'static str, position: &'static str, code_point: u32 },
    #[error("{parameter} starts with U+{code_point:04X}; a name must start with a letter or digit")]
    InvalidNameStart { parameter: &'static str, code_point: u32 },
    #[error("{parameter} has {byte_count} bytes; the limit is {max_bytes}")]
    NameTooLong { parameter: &'static str, byte_count: usize, max_bytes: usize },
    #[error("currency {0:?} is not a code of three capital letters, such as USD")]
    InvalidCurrency(String),
    #[error(
        "{parameter} is {number}, but this book has no currency and counts in minor units, such as \
         cents; write an integer"
    )]
    DecimalInMinorUnits { parameter: &'static str, number: Decimal },
    #[error(
        "amount {0} could be in the book's currency or in its minor unit; write it in the \
         currency with a decimal point, such as \"{0}.00\""
    )]
    AmbiguousAmount(Decimal),
    #[error("{parameter} is {number}; it may have at most {max_scale} decimals")]
    TooManyDecimals { parameter: &'static str, number: Decimal, max_scale: u8 },
    #[error(
        "{parameter} is {price}; it may have at most {MAX_PRICE_SCALE} decimals, and times the \
         multiplier it must be from -{maximum} to {maximum} with at most {max_scale} decimals"
    )]
    InvalidPrice { parameter: &'static str, price: Decimal, maximum: String, max_scale: u8 },
    #[error(
        "multiplier is {0}; it must be above 0 and at most {MAX_MULTIPLIER}, with at most \
         {MAX_MULTIPLIER_SCALE} decimals"
    )]
    InvalidMultiplier(Decimal),
    #[error("price_floor is {0}; it must be above 0, or a price of 0 would need no margin")]
    InvalidPriceFloor(Decimal),
    #[error("pending_credit is {0}; it must not be negative")]
    NegativeCredit(Decimal),
    #[error(
        "pending_credit is {0}; it must be the same valid gain for each contract of a lot with a \
         trade_id"
    )]
    InvalidLotCredit(Decimal),
    #[error("pending_credit is {0}, which is less than the sum of its lots' pending_credit")]
    ExcessLotCredit(Decimal),

    #[error("instrument {0} is not listed")]
    UnknownInstrument(Name),
    #[error("instrument {instrument}: {cause}")]
    InvalidUpdate { instrument: Name, cause: Box<MarginError> },
    #[error("{kind} {name} is defined twice")]
    RepeatedName { kind: &'static str, name: Name },
    #[error(
        "type {0:?} cannot be valued; expected future, forward, stock, spot, cfd, option, call or put"
    )]
    UnsupportedType(String),
    #[error("currency is {actual}, but the book's is {expected}; a book has one currency")]
    CurrencyMismatch { actual: String, expected: String },
    #[error("risk class {0} has no scenarios with both a rise and a fall of its prices")]
    MissingScenarios(Name),
    #[error("all {RISK_CLASS_COUNT} risk classes are in use")]
    TooManyRiskClasses,
    #[error(
        "{instrument_count} instruments take {byte_count} bytes; the limit is {max_bytes}. \
         An instrument takes more space if it has a name, a multiplier, a changed price_floor, or a \
         price that is not a whole number of minor units below 268,435,456"
    )]
    MarketFull { instrument_count: usize, byte_count: usize, max_bytes: usize },
    #[error(
        "the trade's instrument has expired and was removed; correct its amount with adjust_collateral"
    )]
    RemovedInstrument,
    #[error("portfolio {0} {REMOVED_POSITION_CAUSE}")]
    RemovedPosition(Name),

    #[error("expiry is {0:?}; expected a date from 1970 to 2148, such as 2027-03-19")]
    InvalidExpiry(String),
    #[error("instrument {instrument} has expired at the final price {price}, which cannot change")]
    FinalPrice { instrument: Name, price: Decimal },
    #[error(
        "instrument {instrument} is traded until {expiry}, and an expiry cannot be undone; pass \
         confirm to expire it early"
    )]
    EarlyExpiry { instrument: Name, expiry: ExpiryDate },
    #[error("price is {price}, but {instrument} is an option, whose price must not be negative")]
    NegativeOptionPrice { instrument: Name, price: Decimal },
    #[error("an option needs risk arrays; run `selex logic set 3` first")]
    OptionWithoutArrays,
    #[error(
        "option {0} has no risk array, so its margin is unknown; upload risk arrays that include \
         it, or close the position"
    )]
    MissingRiskArray(Name),
    #[error("the file has no valid risk arrays; create it with `selex convert-arrays`")]
    UnconvertedArrays,
    #[error("there are no risk arrays; the file needs a row below its header")]
    NoArrays,
    #[error(
        "the file of risk arrays has {actual} bytes, and its header says {expected}; convert it again"
    )]
    TruncatedArrays { actual: usize, expected: usize },
    #[error(
        "the risk arrays are in {actual}, but the book is in {expected}; convert and upload them \
         in the book's unit"
    )]
    ArrayCurrencyMismatch { actual: String, expected: String },
    #[error("each leg of a trade needs a price")]
    MissingLegPrice,
    #[error(
        "a correction must have the trade's {0} legs, with their instruments and in their order; \
         use correct_legs for several legs, and get_trade to list them"
    )]
    LegMismatch(usize),

    #[error("prices has two different prices for instrument {0}")]
    ConflictingPrices(Name),
    #[error(
        "price_band_bp is missing, but risk class {risk_class} has a band of {price_band_bp}; \
         repeat it, or pass 0 to remove it"
    )]
    MissingPriceBand { risk_class: Name, price_band_bp: u32 },
    #[error(
        "offset_group is missing, but risk class {risk_class} is in group {offset_group}; repeat \
         it, or pass a group that no other class has"
    )]
    MissingOffsetGroup { risk_class: Name, offset_group: Name },
    #[error(
        "shocks_bp has {shock_count} shocks, but offset group {offset_group} has {scenario_count} \
         scenarios; pass one shock for each, or move all its classes to a new group"
    )]
    ScenarioMismatch { offset_group: Name, scenario_count: usize, shock_count: usize },

    #[error(
        "settlement_id is {settlement_id}, but the number of settlements so far is {count}; only \
         the latest can be reported, finished or repeated, and only the next can be started"
    )]
    UnknownSettlement { settlement_id: u32, count: u32 },
    #[error(
        "settlement_id is {settlement_id}, but the number of settlements so far is {count}; it must \
         be from {oldest_id} to {count}, or start the next"
    )]
    UnretainedSettlement { settlement_id: u32, oldest_id: u32, count: u32 },
    #[error("settlement {0} is open; complete it before starting the next")]
    OpenSettlement(u32),
    #[error("settlement {latest_id} is finished; pass settlement_id {next_id} to start the next")]
    MissingSettlementId { latest_id: u32, next_id: u32 },
    #[error(
        "the market data has no space for this change beside the prices of settlement {0}; \
         complete the settlement first"
    )]
    SettlementPricesFull(u32),
    #[error(
        "the market data has no space for this change beside the prices of settlement {0}, which \
         unreported portfolios need; report all portfolios and send finish_settlement with confirm, \
         as `selex settle --id {0}` does"
    )]
    FinishedPricesFull(u32),

    #[error("the request names portfolio {0} twice")]
    RepeatedPortfolio(Name),
    #[error("portfolio {0} does not exist")]
    UnknownPortfolio(Name),
    #[error("portfolio {0} already exists; choose another identifier")]
    PortfolioExists(Name),
    #[error("owner {0} is neither the name of a client that this program knows nor an identifier")]
    UnknownOwner(Name),
    #[error("invalid owner: {0}")]
    UnresolvedOwner(String),
    #[error("the clearing house must name the owner whose portfolios it lists")]
    MissingOwner,
    #[error(
        "the book has portfolios that are not indexed by owner, as after an upgrade; the clearing \
         house must run `selex index-portfolios` once"
    )]
    IncompleteOwnerIndex,
    #[error("the index of the portfolios of client {0} is full; use another owner")]
    OwnerIndexFull(ClientId),
    #[error("cursor {0} is not a next_cursor of this owner's listing; start again without one")]
    InvalidCursor(u32),
    #[error(
        "the lots of portfolio {portfolio} take {record_count} records; the limit is \
         {MAX_IMPORTED_RECORD_COUNT}"
    )]
    TooManyLots { portfolio: Name, record_count: usize },
    #[error(
        "portfolio {0} has no space to retain another trade identifier until older ones expire; \
         use another portfolio"
    )]
    RetentionFull(Name),
    #[error(
        "trade {0} may be booked already: a restore less than 24 hours ago omitted the portfolio's \
         trade identifiers; check the history, and book a new trade in another portfolio"
    )]
    LostTradeTable(Name),
    #[error(
        "order {0} may be filled already: a recent restore omitted the portfolio's order identifiers; \
         use another portfolio"
    )]
    LostOrderTable(Name),
    #[error(
        "portfolio {portfolio} has no open order {order_id} that the trade fills, but has another \
         with its instruments and sides; correct the order identifier, or omit it if the order has ended"
    )]
    UnmatchedOrder { portfolio: Name, order_id: Name },
    #[error("portfolio {0} has {MAX_RESERVATION_COUNT} reservations; release one")]
    TooManyReservations(Name),
    #[error("the trade was cleared between two portfolios; counterparty must name the other one")]
    MissingCounterparty,
    #[error(
        "trade {0} was imported or booked by an earlier release, so its other side may be in the \
         book; counterparty must name the portfolio that has it"
    )]
    UnknownCounterparty(Name),
    #[error(
        "the lot of trade {trade_id} in portfolio {portfolio} was ported, closed out or netted; \
         send an opposite trade instead"
    )]
    ClosedLot { trade_id: Name, portfolio: Name },
    #[error(
        "trade {0} is from release 0.1, which counted no profit from its price; send an opposite \
         trade instead"
    )]
    MigratedLot(Name),
    #[error(
        "the pending credit of portfolio {portfolio} may include an unrecorded credit of trade \
         {trade_id}, which was imported or booked by an earlier release; repeat the request after \
         the portfolio is settled"
    )]
    UnknownCredit { trade_id: Name, portfolio: Name },
    #[error("destination must name the portfolio that takes the positions")]
    MissingDestination,
    #[error("order {0} was reserved by the clearing house, which alone may release it")]
    ReservedByClearingHouse(Name),
    #[error(
        "order {0} was reserved under release 0.2, which did not record by whom, so only the \
         clearing house may release it"
    )]
    UnknownReservationOrigin(Name),
    #[error("object {0} is not a trade table, or has more trades than a table holds")]
    InvalidTradeTable(ObjectId),
    #[error("the value of the positions in risk class {0} is too large to margin")]
    ExposureOverflow(Name),

    #[error("client {client} may not access portfolio {portfolio}")]
    AccessDenied { client: ClientId, portfolio: Name },
    #[error("client {client} does not have the {role} role, which this request requires")]
    MissingRole { client: ClientId, role: &'static str },
    #[error("client {0} is suspended")]
    Suspended(ClientId),
}

impl MarginError {
    /// Returns whether `message` is that of [`Self::RemovedPosition`], for any portfolio.
    pub fn is_removed_position(message: &str) -> bool {
        message.ends_with(REMOVED_POSITION_CAUSE)
    }
}

pub(crate) fn check_range<T: PartialOrd + Display>(
    parameter: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), MarginError> {
    if range.contains(&value) {
        return Ok(());
    }
    let [value, minimum, maximum] = [&value, range.start(), range.end()].map(T::to_string);
    Err(MarginError::OutOfRange { parameter, value, minimum, maximum })
}

pub(crate) fn check_version(
    format: &'static str,
    actual: u32,
    supported: u32,
) -> Result<(), MarginError> {
    if actual != supported {
        return Err(MarginError::UnsupportedVersion { format, actual, supported });
    }
    Ok(())
}
