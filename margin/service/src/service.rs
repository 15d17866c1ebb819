//! The implementation of [`Service`]. A plan names the operation's portfolios, then the market data.

use std::sync::Arc;

use selex_service::{Access, AccessMode, Context, ObjectId, ObjectView, Plan, Service};

use crate::cost::Filler;
use crate::execution::Execution;
use crate::market::{MarketView, write_prices};
use crate::{MARKET_OBJECT, MarginError, Operation, ROLE_PRICES, Reply, ReplyBody, Settings};

/// The planned cost of a price update, which has no filler work and rehashes the changed pages.
const PRICE_UPDATE_COST_US: u32 = 100;
/// The least planned cost of any other request: about that of valuing a 200 KB portfolio.
const MIN_COST_US: u32 = 20;

/// The [`selex_service::ServiceFactory`] of the margin service. `settings` are encoded [`Settings`].
pub fn create_service(settings: &[u8]) -> Result<Arc<dyn Service>, String> {
    let service = Settings::decode(settings).and_then(MarginService::new);
    Ok(Arc::new(service.map_err(|error| error.to_string())?))
}

#[derive(Clone, Debug)]
pub struct MarginService {
    settings: Settings,
}

impl MarginService {
    pub fn new(settings: Settings) -> Result<Self, MarginError> {
        settings.validate().map(|()| Self { settings })
    }

    fn decode_operation(&self, payload: &[u8]) -> Result<Operation, MarginError> {
        let operation = Operation::decode(payload)?;
        operation.validate(self.settings.instrument_count).map(|()| operation)
    }

    fn create_reply(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Reply, MarginError> {
        let operation = self.decode_operation(payload)?;
        let (sequence, caller) = (context.sequence.0, context.caller);
        let (market, portfolios) = objects.split_last_mut().expect("a plan names the market data");
        if let Operation::UpdatePrices { prices } = &operation {
            if caller.roles & ROLE_PRICES == 0 {
                return Err(MarginError::MissingRole { client: caller.client, role: "prices" });
            }
            let (price_version, body) = (write_prices(market, prices)?, ReplyBody::UpdatePrices);
            return Ok(Reply { sequence, price_version, work_result: 0, body });
        }
        let market = MarketView::from_view(market)?;
        let price_version = market.price_version;
        let mut execution = Execution { caller, market, valued_lot_count: 0 };
        let body = execution.execute_operation(&operation, portfolios)?;
        let lot_count = execution.valued_lot_count;
        let work_result =
            Filler::new(&self.settings, payload).run_remaining_work(objects, lot_count);
        Ok(Reply { sequence, price_version, work_result, body })
    }
}

impl Service for MarginService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let operation = self.decode_operation(payload).map_err(|error| error.to_string())?;
        let (market_mode, cost_us) = match operation {
            Operation::UpdatePrices { .. } => (AccessMode::Write, PRICE_UPDATE_COST_US),
            _ => (AccessMode::Read, Filler::new(&self.settings, payload).get_target_us()),
        };
        let mode = get_portfolio_mode(&operation);
        let portfolios = operation.list_portfolios().into_iter();
        let accesses = portfolios
            .map(|portfolio| Access { object: ObjectId(portfolio), mode })
            .chain([Access { object: MARKET_OBJECT, mode: market_mode }])
            .collect();
        let max_reply_bytes = Reply::get_max_bytes(&operation);
        Ok(Plan { accesses, cost_us: cost_us.max(MIN_COST_US), max_reply_bytes })
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let reply = self.create_reply(context, payload, objects);
        Ok(selex_types::encode(&reply.map_err(|error| error.to_string())?).into())
    }
}

fn get_portfolio_mode(operation: &Operation) -> AccessMode {
    match operation {
        Operation::OpenPortfolio { .. } => AccessMode::Create,
        Operation::BookTrade { .. }
        | Operation::AdjustCollateral { .. }
        | Operation::TransferPosition { .. } => AccessMode::Write,
        Operation::GetMargin { .. }
        | Operation::CheckOrder { .. }
        | Operation::GetGroupMargin { .. }
        | Operation::UpdatePrices { .. }
        | Operation::GetPositions { .. } => AccessMode::Read,
    }
}
