//! The service with its objects in memory, called in JSON.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selex_margin::*;
use selex_service::{
    Caller, ClientId, Context, Dataset, DatasetContent, DatasetVersion, Digest, LogicVersion,
    Object, ObjectId, Plan, Revision, Sequence, Timestamp, plan_request_for_revision,
    resolve_tables, run_request,
};
use serde_json::{Value, json};

/// Both firms are trade sources, so that a test can give one portfolio a position.
pub const FIRM: Caller = Caller { client: ClientId(100), roles: ROLE_FIRM | ROLE_TRADE_SOURCE };
pub const OTHER_FIRM: Caller = Caller { client: ClientId(101), ..FIRM };
pub const HOUSE: Caller = Caller { client: ClientId(2), roles: ROLE_CLEARING_HOUSE };
pub const PUBLISHER: Caller = Caller { client: ClientId(1), roles: ROLE_PRICES };

#[derive(Clone)]
pub struct Fixture {
    pub service: MarginService,
    pub objects: BTreeMap<ObjectId, Object>,
    pub time: Timestamp,
    pub running_time: Timestamp,
    pub revision: Revision,
    pub logic_version: LogicVersion,
    /// The size from which a table node gets children.
    pub table_node_bytes: usize,
    trade_count: u64,
    risk_arrays: Option<Arc<Dataset>>,
}

pub fn parse<T: std::str::FromStr<Err = MarginError>>(text: &str) -> T {
    text.parse().unwrap()
}

/// Returns a class whose prices move by `shock` basis points either way.
pub fn create_class(name: &str, shock: i16) -> RiskClass {
    let shocks = std::array::from_fn(|index| [shock, -shock].get(index).copied().unwrap_or(0));
    RiskClass { name: parse(name), shocks, offset_group: None, price_band_bp: None }
}

/// Returns a book in minor units. Each instrument is a price and the index of a risk class.
pub fn create_market(risk_classes: Vec<RiskClass>, instruments: &[(i64, u8)]) -> MarketData {
    let instruments = (0..).zip(instruments).map(|(index, &(price, risk_class))| {
        Instrument::new(Name::Number(index), price.into(), risk_class)
    });
    let (instruments, price_time) = (instruments.collect(), Timestamp(0));
    MarketData { price_version: 0, price_time, currency: None, risk_classes, instruments }
}

pub fn create_lot(instrument: u32, quantity: i64, price: i64, trade_id: Option<Name>) -> Lot {
    Lot::new(instrument, quantity, price.into(), trade_id)
}

impl Fixture {
    pub fn from_objects(objects: BTreeMap<ObjectId, Object>, instrument_count: usize) -> Self {
        let service =
            MarginService::new(Settings::without_filler(instrument_count as u32)).unwrap();
        let time = Timestamp(1_800_000_000_000_000);
        Self {
            service,
            objects,
            time,
            running_time: time,
            revision: Revision::R5,
            logic_version: LogicVersion::INITIAL,
            table_node_bytes: selex_service::limits::TABLE_NODE_BYTES,
            trade_count: 0,
            risk_arrays: None,
        }
    }

    pub fn new(market: &MarketData) -> Self {
        let object = Object::from_bytes(market.encode().unwrap()).unwrap();
        Self::from_objects([(MARKET_OBJECT, object)].into(), market.instruments.len())
    }

    /// Instruments 0 and 1 share a class and 2 has another. Each has price 100 and moves by 10%, so
    /// a net unit requires 10. Portfolios 1 and 2 of [`FIRM`] and 3 of [`OTHER_FIRM`] have
    /// collateral 1,000 and no lots.
    pub fn with_empty_portfolios() -> Self {
        let classes = vec![create_class("A", 1_000), create_class("B", 1_000)];
        let mut fixture = Self::new(&create_market(classes, &[(100, 0), (100, 0), (100, 1)]));
        for (id, owner) in [(1, FIRM), (2, FIRM), (3, OTHER_FIRM)] {
            fixture.set_portfolio(&Portfolio::new(id.into(), owner.client, 1_000.into()));
        }
        fixture
    }

    /// The book of `docs/margin.md`, in US dollars.
    pub fn with_futures() -> Self {
        let classes = [("EQ_INDEX", 800), ("ENERGY", 1_500), ("RATES", 200), ("FX", 400)];
        let instruments = [
            ("ESH7", "6012.25", "50"),
            ("CLG7", "71.43", "1000"),
            ("ZNH7", "110.515625", "1000"),
            ("6JH7", "0.0064325", "12500000"),
        ];
        let instruments = (0..).zip(instruments).map(|(class, (name, price, multiplier))| {
            let instrument = Instrument::new(parse(name), parse(price), class);
            Instrument { multiplier: parse(multiplier), ..instrument }
        });
        let mut fixture = Self::new(&MarketData {
            currency: Some(Currency::from_code("USD").unwrap()),
            instruments: instruments.collect(),
            ..create_market(classes.map(|(name, shock)| create_class(name, shock)).into(), &[])
        });
        let lots =
            [(0, 120, "6001.75", "T20270108-000001"), (1, -300, "72.10", "T20270108-000002")];
        let lots = lots.map(|(instrument, quantity, price, trade_id)| Lot {
            instrument,
            quantity,
            price: parse(price),
            trade_id: Some(parse(trade_id)),
            kind: LotKind::Unknown,
            credit: None,
            leg_count: 1,
        });
        let portfolio = Portfolio::new(parse("GSI-HOUSE-01"), FIRM.client, parse("25000000.00"));
        fixture.set_portfolio(&Portfolio { lots: lots.into(), ..portfolio });
        fixture
    }

    /// Returns a copy in which `revision` is in force.
    pub fn with_revision(&self, revision: Revision) -> Self {
        Self { revision, ..self.clone() }
    }

    pub fn upload_risk_arrays(&mut self, bytes: Vec<u8>) {
        let number = self.risk_arrays.as_ref().map_or(1, |dataset| dataset.version.number + 1);
        let content =
            DatasetContent { digest: Digest::of_bytes(&bytes), byte_count: bytes.len() as u64 };
        let version = DatasetVersion { number, content };
        self.risk_arrays = Some(Arc::new(Dataset { version, bytes: bytes.into() }));
    }

    pub fn view_market(&self) -> MarketView<'_> {
        MarketView::new(&self.objects[&MARKET_OBJECT]).unwrap()
    }

    pub fn set_portfolio(&mut self, portfolio: &Portfolio) {
        let object = Object::from_bytes(portfolio.encode(&self.view_market()).unwrap()).unwrap();
        self.objects.insert(get_portfolio_object(&portfolio.name), object);
    }

    /// Replaces portfolio 1.
    pub fn set_lots(&mut self, collateral: i64, lots: Vec<Lot>) {
        let portfolio = Portfolio::new(1.into(), FIRM.client, collateral.into());
        self.set_portfolio(&Portfolio { lots, ..portfolio });
    }

    pub fn get_portfolio(&self, name: impl Into<Name>) -> Portfolio {
        let id = get_portfolio_object(&name.into());
        Portfolio::decode(id, &self.objects[&id], &self.view_market()).unwrap()
    }

    pub fn list_portfolios(&self) -> Vec<Portfolio> {
        let ids = self.objects.keys().filter(|&&id| is_portfolio_object(id));
        ids.map(|id| self.get_portfolio(id.0)).collect()
    }

    /// Returns a copy whose objects are decoded and encoded again, as by an export and an import.
    pub fn export_and_import(&self) -> Self {
        let market = MarketData::decode(&self.objects[&MARKET_OBJECT]).unwrap();
        let mut copy = Self { objects: Self::new(&market).objects, ..self.clone() };
        self.list_portfolios().iter().for_each(|portfolio| copy.set_portfolio(portfolio));
        copy.objects.extend(encode_retained_trades(self.list_retained_trades()).unwrap());
        copy
    }

    pub fn list_trade_tables(&self) -> Vec<ObjectId> {
        self.objects.keys().copied().filter(|&id| is_trade_table(id)).collect()
    }

    pub fn list_retained_trades(&self) -> Vec<RetainedTrade> {
        let decode_table = |id| decode_retained_trades(id, &self.objects[&id], self.running_time);
        self.list_trade_tables().into_iter().flat_map(|id| decode_table(id).unwrap()).collect()
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.time = self.time + duration;
        self.running_time = self.running_time + duration;
    }

    pub fn execute_payload(&mut self, caller: Caller, payload: &[u8]) -> Result<Reply, String> {
        Ok(Reply::decode_for_payload(payload, &self.run_payload(caller, payload)?).unwrap())
    }

    fn prepare_request(
        &self,
        caller: Caller,
        payload: &[u8],
    ) -> Result<(Context, Plan, Vec<Object>), String> {
        let mut plan = plan_request_for_revision(&self.service, payload, self.revision)?;
        let is_full =
            |id| self.objects.get(&id).is_some_and(|node| node.len() >= self.table_node_bytes);
        resolve_tables(&mut plan, |id| self.objects.contains_key(&id), is_full);
        let inputs = plan.accesses.iter().map(|access| self.objects.get(&access.object).cloned());
        let mut inputs: Vec<Object> = inputs.map(Option::unwrap_or_default).collect();
        if let Some(index) = plan.accesses.iter().position(|access| access.object.is_dataset())
            && let Some(dataset) = &self.risk_arrays
        {
            let object = &mut plan.accesses[index].object;
            *object = object.with_dataset_number(Some(dataset.version.number));
            inputs[index] = Object::from_dataset(dataset.clone());
        }
        let context = Context::new(Sequence(7), self.time, caller);
        let Self { logic_version, revision, running_time, .. } = *self;
        Ok((Context { logic_version, revision, running_time, ..context }, plan, inputs))
    }

    pub fn predict_outputs(
        &self,
        caller: Caller,
        payload: &[u8],
    ) -> Option<Vec<(ObjectId, Object)>> {
        let (context, plan, inputs) = self.prepare_request(caller, payload).unwrap();
        selex_service::predict_outputs(&self.service, &context, payload, &plan, &inputs)
    }

    /// Returns the encoded reply.
    pub fn run_payload(&mut self, caller: Caller, payload: &[u8]) -> Result<Vec<u8>, String> {
        let (context, plan, inputs) = self.prepare_request(caller, payload)?;
        let (outcome, outputs) = run_request(&self.service, &context, payload, &plan, &inputs);
        let outputs = plan.iter_writes().zip(outputs);
        self.objects.extend(outputs.filter(|(_, object)| !object.is_empty()));
        outcome.result.map(Vec::from).map_err(|failure| failure.to_string())
    }

    /// Also checks that a request changes no object unless its status is `applied`.
    pub fn try_call(
        &mut self,
        caller: Caller,
        name: &str,
        mut fields: Value,
    ) -> Result<Value, String> {
        fields["operation"] = name.into();
        let operation: Operation =
            serde_json::from_value(fields).map_err(|error| error.to_string())?;
        let previous = self.objects.clone();
        let reply = self.execute_payload(caller, &operation.encode());
        if !reply.as_ref().is_ok_and(|reply| reply.body.get_status() == Some(Status::Applied)) {
            assert_eq!(self.objects, previous, "{operation:?} gave {reply:?}");
        }
        Ok(serde_json::to_value(reply?).unwrap())
    }

    #[track_caller]
    pub fn call(&mut self, caller: Caller, name: &str, fields: Value) -> Value {
        self.try_call(caller, name, fields).unwrap()
    }

    #[track_caller]
    pub fn assert_error(&mut self, caller: Caller, name: &str, fields: Value, expected: &str) {
        let error = self.try_call(caller, name, fields).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }

    pub fn get_margin(&mut self, portfolio: impl Into<Value>) -> Value {
        self.call(HOUSE, "get_margin", json!({"portfolio": portfolio.into()}))["margin"].take()
    }

    pub fn set_price(&mut self, instrument: impl Into<Value>, price: impl Into<Value>) {
        let prices = json!([{"instrument": instrument.into(), "price": price.into()}]);
        assert_eq!(
            self.call(PUBLISHER, "update_prices", json!({"prices": prices}))["status"],
            "applied"
        );
    }

    /// Books an instrument, quantity and price with a new identifier, and returns the status. Also
    /// checks that `check_order` agrees.
    #[track_caller]
    pub fn book_trade(&mut self, caller: Caller, portfolio: u64, terms: (u64, i64, i64)) -> Value {
        let (instrument, quantity, price) = terms;
        let mut fields = json!({
            "portfolio": portfolio, "instrument": instrument, "quantity": quantity, "price": price
        });
        let check = self.call(caller, "check_order", fields.clone());
        self.trade_count += 1;
        fields["trade_id"] = format!("new-{}", self.trade_count).into();
        let mut reply = self.call(caller, "book_trade", fields);
        assert_eq!(reply["status"], *check.get("reason").unwrap_or(&"applied".into()));
        assert_eq!(check["would_pass"], reply["status"] == "applied");
        assert_eq!(check["margin"], reply["margin"]);
        reply["status"].take()
    }

    /// Books instrument 0 in portfolio 1, and returns the status.
    pub fn book_with_id(&mut self, trade_id: impl Into<Value>, quantity: i64, price: i64) -> Value {
        let fields = json!({
            "portfolio": 1, "trade_id": trade_id.into(), "instrument": 0, "quantity": quantity,
            "price": price
        });
        self.call(FIRM, "book_trade", fields)["status"].take()
    }

    pub fn adjust_collateral(&mut self, caller: Caller, portfolio: u64, amount: i64) -> Value {
        let fields = json!({"portfolio": portfolio, "amount": amount});
        self.call(caller, "adjust_collateral", fields)["status"].take()
    }

    pub fn settle_portfolio(&mut self, portfolio: impl Into<Value>) -> Value {
        self.call(HOUSE, "settle_portfolio", json!({"portfolio": portfolio.into()}))["amount"]
            .take()
    }
}

/// Asserts that `actual` has each field of `expected`.
#[track_caller]
pub fn assert_fields(actual: &Value, expected: Value) {
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(actual[name], *value, "{name} of {actual}");
    }
}
