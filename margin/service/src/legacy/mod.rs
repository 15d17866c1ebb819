//! The logic of release 0.1, which is logic version 0.
//!
//! A restart and an audit execute that release's requests again, and must get the same plans,
//! replies, error messages and objects, byte for byte. So nothing here may change, and it shares no
//! rule or limit with the current logic. It is never used for a new request.

mod execution;
mod objects;
mod operation;

use selex_service::{Access, AccessMode, ClientId, Context, ObjectId, ObjectView, Plan};

use self::execution::Execution;
use self::objects::Market;
use self::operation::{Operation, Reply, ReplyBody};
pub(crate) use self::operation::{convert_operation, convert_reply, is_legacy_payload};
use crate::cost::Filler;
use crate::{MARKET_OBJECT, MarginError, ROLE_PRICES, Settings};

const MAX_PRICE: i64 = 1_000_000_000_000;
const MAX_QUANTITY: i64 = 1_000_000_000_000;
const MAX_COLLATERAL: i64 = 100_000_000_000_000_000;
const MAX_LOT_COUNT: usize = 196_608;

#[derive(Debug, thiserror::Error)]
enum Error {
    /// Only in a plan or for a damaged object, so it is in no outcome that the release certified.
    #[error(transparent)]
    Invalid(#[from] MarginError),
    #[error("collateral is {0}; it must be from 0 to {MAX_COLLATERAL}")]
    CollateralOutOfRange(i64),
    #[error("portfolio {0} does not exist")]
    UnknownPortfolio(u64),
    #[error("portfolio {0} already exists; choose another identifier")]
    PortfolioExists(u64),
    #[error("client {client} may not access portfolio {portfolio}")]
    AccessDenied { client: ClientId, portfolio: u64 },
    #[error("client {client} does not have the {role} role, which this request requires")]
    MissingRole { client: ClientId, role: &'static str },
    #[error("portfolio {0} has {MAX_LOT_COUNT} lots after netting; use another portfolio")]
    PortfolioFull(u64),
    #[error("the margin requirement exceeds {}", i64::MAX)]
    RequirementOverflow,
}

pub(crate) fn create_plan(settings: &Settings, payload: &[u8]) -> Result<Plan, String> {
    let operation = Operation::decode(payload).map_err(|error| error.to_string())?;
    operation.validate(settings.instrument_count).map_err(|error| error.to_string())?;
    let (mode, body_bytes) = match operation {
        Operation::GetMargin { .. } | Operation::GetGroupMargin { .. } => (AccessMode::Read, 24),
        Operation::CheckOrder { .. } => (AccessMode::Read, 25),
        Operation::BookTrade { .. } | Operation::AdjustCollateral { .. } => (AccessMode::Write, 25),
        Operation::TransferPosition { .. } => (AccessMode::Write, 49),
        Operation::UpdatePrices { .. } => (AccessMode::Read, 0),
        Operation::OpenPortfolio { .. } => (AccessMode::Create, 4),
        Operation::GetPositions { limit, .. } => (AccessMode::Read, 20 + limit * 29),
    };
    let (market_mode, cost_us) = match operation {
        Operation::UpdatePrices { .. } => (AccessMode::Write, 100),
        _ => (AccessMode::Read, Filler::new(settings, payload).get_target_us().max(20)),
    };
    let portfolios = operation.list_portfolios().into_iter();
    let accesses = portfolios
        .map(|portfolio| Access { object: ObjectId(portfolio), mode })
        .chain([Access { object: MARKET_OBJECT, mode: market_mode }])
        .collect();
    Ok(Plan { accesses, cost_us, max_reply_bytes: 25 + body_bytes })
}

pub(crate) fn execute_request(
    settings: &Settings,
    context: &Context,
    payload: &[u8],
    objects: &mut [ObjectView],
) -> Result<Vec<u8>, String> {
    let reply = create_reply(settings, context, payload, objects);
    Ok(selex_types::encode(&reply.map_err(|error| error.to_string())?).into())
}

fn create_reply(
    settings: &Settings,
    context: &Context,
    payload: &[u8],
    objects: &mut [ObjectView],
) -> Result<Reply, Error> {
    let operation = Operation::decode(payload)?;
    let (sequence, caller) = (context.sequence.0, context.caller);
    let (market, portfolios) = objects.split_last_mut().expect("a plan names the market data");
    if let Operation::UpdatePrices { prices } = &operation {
        if caller.roles & ROLE_PRICES == 0 {
            return Err(Error::MissingRole { client: caller.client, role: "prices" });
        }
        let price_version = objects::write_prices(market, prices)?;
        return Ok(Reply {
            sequence,
            price_version,
            work_result: 0,
            body: ReplyBody::UpdatePrices,
        });
    }
    let market = Market::new(market)?;
    let price_version = market.get_price_version();
    let mut execution = Execution { caller, market, valued_lot_count: 0 };
    let body = execution.execute_operation(&operation, portfolios)?;
    let spent_ns = 2_800 + 4 * execution.valued_lot_count as u64;
    let work_result = Filler::new(settings, payload).run_remaining_work(objects, spent_ns);
    Ok(Reply { sequence, price_version, work_result, body })
}
