//! The service with its objects in memory.

use std::collections::BTreeMap;

use selex_margin::limits::{RISK_CLASS_COUNT, SCENARIO_COUNT};
use selex_margin::*;
use selex_service::{
    Caller, ClientId, Context, Object, ObjectId, Sequence, Timestamp, plan_request, run_request,
};

pub const FIRM: Caller = Caller { client: ClientId(100), roles: ROLE_FIRM };
pub const OTHER_FIRM: Caller = Caller { client: ClientId(101), roles: ROLE_FIRM };
pub const CLEARING_HOUSE: Caller = Caller { client: ClientId(2), roles: ROLE_CLEARING_HOUSE };
pub const PUBLISHER: Caller = Caller { client: ClientId(1), roles: ROLE_PRICES };

pub struct Fixture {
    pub service: MarginService,
    pub objects: BTreeMap<ObjectId, Object>,
}

impl Fixture {
    pub fn new(market: &MarketData) -> Self {
        let settings = Settings::without_filler(market.instruments.len() as u32);
        let market = Object::from_bytes(market.encode().unwrap()).unwrap();
        let service = MarginService::new(settings).unwrap();
        Self { service, objects: [(MARKET_OBJECT, market)].into() }
    }

    /// Two instruments have price 100 and move by 10% either way, so a net unit requires 10.
    /// Portfolios 1 and 2 of [`FIRM`] and 3 of [`OTHER_FIRM`] have collateral 1,000 and no lots.
    pub fn with_empty_portfolios() -> Self {
        let mut shocks = [[0; SCENARIO_COUNT]; RISK_CLASS_COUNT];
        shocks[0][..2].copy_from_slice(&[1_000, -1_000]);
        let instruments = vec![Instrument { price: 100, risk_class: 0 }; 2];
        let mut fixture = Self::new(&MarketData { price_version: 0, shocks, instruments });
        for (id, owner) in [(1, FIRM), (2, FIRM), (3, OTHER_FIRM)] {
            let summary = PortfolioSummary { owner: owner.client, collateral: 1_000 };
            fixture.set_portfolio(id, &Portfolio { summary, lots: Vec::new() });
        }
        fixture
    }

    pub fn set_portfolio(&mut self, id: u64, portfolio: &Portfolio) {
        self.objects.insert(ObjectId(id), Object::from_bytes(portfolio.encode()).unwrap());
    }

    pub fn get_portfolio(&self, id: u64) -> Portfolio {
        Portfolio::decode(&self.objects[&ObjectId(id)]).unwrap()
    }

    pub fn call_with_payload(&mut self, caller: Caller, payload: &[u8]) -> Result<Reply, String> {
        let plan = plan_request(&self.service, payload)?;
        let inputs = plan.accesses.iter().map(|access| self.objects.get(&access.object).cloned());
        let inputs: Vec<Object> = inputs.map(Option::unwrap_or_default).collect();
        let context = Context::new(Sequence(7), Timestamp(0), caller);
        let (outcome, outputs) = run_request(&self.service, &context, payload, &plan, &inputs);
        self.objects.extend(plan.iter_writes().zip(outputs));
        Ok(Reply::decode(&outcome.result.map_err(|failure| failure.to_string())?).unwrap())
    }

    pub fn call(&mut self, caller: Caller, operation: &Operation) -> Result<ReplyBody, String> {
        self.call_with_payload(caller, &operation.encode()).map(|reply| reply.body)
    }

    pub fn call_for_status(&mut self, caller: Caller, operation: &Operation) -> Status {
        get_status(&self.call(caller, operation).unwrap())
    }
}

pub fn get_status(body: &ReplyBody) -> Status {
    match *body {
        ReplyBody::BookTrade { status, .. }
        | ReplyBody::AdjustCollateral { status, .. }
        | ReplyBody::TransferPosition { status, .. } => status,
        _ => panic!("{body:?} has no status"),
    }
}
