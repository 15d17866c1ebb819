//! Compares settlements with a model that settles every portfolio at the start, over random
//! interleavings of all operations.

use selex_margin::limits::RETAINED_SETTLEMENT_COUNT;
use selex_margin::*;
use selex_service::limits::{MAX_OBJECT_BYTES, PAGE_BYTES};
use selex_service::{Caller, Digest, Revision};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::requests::{PORTFOLIO_COUNT, Request, generate_request};

/// The amounts of one portfolio in the model, in cents.
#[derive(Default)]
struct Amounts {
    unreported: i128,
    by_settlement: std::collections::BTreeMap<u32, i128>,
}

struct Comparison {
    actual: Fixture,
    /// Gets `settle_portfolio` instead of the settlement operations, so it never saves a price.
    model: Fixture,
    amounts: [Amounts; PORTFOLIO_COUNT as usize],
    settlement_id: u32,
    is_open: bool,
    /// The instruments that [`generate_request`] does not name.
    instruments: Vec<Value>,
    next_instrument_number: usize,
    random_state: Digest,
    step_description: String,
}

fn parse_cents(amount: Value) -> i128 {
    serde_json::from_value::<Decimal>(amount).unwrap().rescale(2).unwrap().get_mantissa()
}

impl Comparison {
    /// The market has `numbered_count` numbered instruments, and with `has_futures` named ones too.
    fn new(seed: u64, numbered_count: usize, has_futures: bool, revision: Revision) -> Self {
        let mut market =
            MarketData::decode(&Fixture::with_futures().objects[&MARKET_OBJECT]).unwrap();
        market.instruments.retain(|_| has_futures);
        let numbered = create_market(Vec::new(), &vec![(100, 0); numbered_count]).instruments;
        market.instruments.splice(..0, numbered);
        let mut actual = Fixture::new(&market);
        actual.revision = revision;
        for (id, owner) in (0u64..).zip([FIRM, FIRM, OTHER_FIRM, OTHER_FIRM]) {
            let portfolio = Portfolio::new(id.into(), owner.client, parse("400000.00"));
            let lots = vec![create_lot(id as u32 / 2, [3, -3][id as usize % 2], 99, None)];
            actual.set_portfolio(&Portfolio { lots, ..portfolio });
        }
        Self {
            model: actual.clone(),
            actual,
            amounts: Default::default(),
            settlement_id: 0,
            is_open: false,
            instruments: vec![0.into(), 1.into(), (numbered_count - 1).into()],
            next_instrument_number: numbered_count,
            random_state: Digest::of_bytes(&seed.to_le_bytes()),
            step_description: String::new(),
        }
    }

    fn draw_index(&mut self, count: u64) -> u64 {
        self.random_state = Digest::of_bytes(&self.random_state.0);
        u64::from_le_bytes(self.random_state.0.as_chunks().0[0]) % count
    }

    fn draw_instrument(&mut self) -> Value {
        let index = self.draw_index(self.instruments.len() as u64);
        self.instruments[index as usize].clone()
    }

    /// A fraction of a cent needs the wide encoding in format 3.
    fn draw_price(&mut self) -> Value {
        let mantissa = 95_000 + self.draw_index(1_000) * 10 + self.draw_index(2) * 5;
        json!(Decimal::new(mantissa.into(), 3))
    }

    fn compare_call(&mut self, caller: Caller, name: &str, fields: Value) {
        let [actual, expected] = [&mut self.actual, &mut self.model].map(|fixture| {
            let mut reply = fixture.try_call(caller, name, fields.clone())?;
            // It is computed from the digests of the input objects.
            reply["work_result"].take();
            Ok::<_, String>(reply)
        });
        assert_eq!(actual, expected, "{name} {fields} in {}", self.step_description);
    }

    fn start_settlement(&mut self) {
        if !std::mem::replace(&mut self.is_open, true) {
            self.settlement_id += 1;
            for portfolio in 0..self.model.list_portfolios().len() {
                self.amounts[portfolio].unreported +=
                    parse_cents(self.model.settle_portfolio(portfolio));
            }
        }
        let fields = json!({"settlement_id": self.settlement_id});
        let reply = self.actual.call(HOUSE, "start_settlement", fields);
        assert_eq!(reply["settlement_id"], self.settlement_id, "{}", self.step_description);
    }

    /// The latest settlement also reports the amounts of earlier ones that had no report.
    fn report_settlement(&mut self, portfolio: usize, settlement_id: u32) {
        let Amounts { unreported, by_settlement } = &mut self.amounts[portfolio];
        let expected = *by_settlement.entry(settlement_id).or_insert_with(|| {
            if settlement_id == self.settlement_id { std::mem::take(unreported) } else { 0 }
        });
        let fields = json!({"portfolio": portfolio, "settlement_id": settlement_id});
        let amount = self.actual.call(HOUSE, "report_settlement", fields)["amount"].take();
        assert_eq!(parse_cents(amount), expected, "{}", self.step_description);
    }

    fn finish_settlement(&mut self) {
        // Revision 2 discards the prices, so it allows no early finish.
        if self.actual.revision < Revision::R3 {
            for portfolio in 0..self.model.list_portfolios().len() {
                self.report_settlement(portfolio, self.settlement_id);
            }
        }
        self.actual.call(HOUSE, "finish_settlement", json!({"settlement_id": self.settlement_id}));
        self.is_open = false;
    }

    fn list_instrument(&mut self) {
        let instrument = match self.draw_index(3) {
            0 => json!(format!("LISTED{}", self.next_instrument_number)),
            _ => json!(self.next_instrument_number),
        };
        self.next_instrument_number += 1;
        let fields = json!({
            "instrument": instrument, "type": "future", "currency": "USD", "multiplier": 1,
            "price": self.draw_price(), "risk_class": "FX"
        });
        for fixture in [&mut self.actual, &mut self.model] {
            assert_eq!(fixture.call(HOUSE, "list_instrument", fields.clone())["status"], "applied");
        }
        self.instruments.push(instrument);
    }

    fn update_prices(&mut self) {
        let first_index = self.draw_index(self.instruments.len() as u64) as usize;
        let prices = (first_index..self.instruments.len()).map(|index| {
            json!({"instrument": self.instruments[index].clone(), "price": self.draw_price()})
        });
        let fields = json!({"prices": prices.collect::<Value>(), "confirm": true});
        self.compare_call(PUBLISHER, "update_prices", fields);
    }

    fn compare_generated_request(&mut self) {
        // The requests of revision 1 include no settlement operation.
        let Request { caller, name, mut fields } =
            generate_request(self.draw_index(u64::MAX), Revision::R1, 0);
        if fields.get("instrument").is_some() && self.draw_index(3) != 0 {
            fields["instrument"] = self.draw_instrument();
            if let Some(price) = fields.get_mut("price") {
                *price = self.draw_price();
            }
        }
        // That reply names the latest settlement, which the model lacks.
        if name != "get_market" {
            self.compare_call(caller, name, fields);
        }
    }

    fn run_steps(&mut self, seed: u64, step_count: usize) {
        let mut oldest_id = 1;
        for step_index in 0..step_count {
            self.step_description = format!("step {step_index} of seed {seed}");
            match self.draw_index(24) {
                0..2 => self.start_settlement(),
                2..4 if self.settlement_id != 0 => self.finish_settlement(),
                4..7 if self.settlement_id != 0 => {
                    let portfolio = self.draw_index(self.model.list_portfolios().len() as u64);
                    let age =
                        self.draw_index(2) * self.draw_index(RETAINED_SETTLEMENT_COUNT.into());
                    let id = self.settlement_id.saturating_sub(age as u32).max(oldest_id);
                    self.report_settlement(portfolio as usize, id);
                }
                7 if self.is_open => {
                    (self.actual.revision, self.model.revision) = (Revision::R3, Revision::R3);
                }
                8..10 => self.list_instrument(),
                10..13 => self.update_prices(),
                13 => {
                    let (instrument, floor) = (self.draw_instrument(), self.draw_price());
                    let fields = json!({"instrument": instrument, "price_floor": floor});
                    self.compare_call(HOUSE, "set_price_floor", fields);
                }
                _ => self.compare_generated_request(),
            }
            if self.actual.revision < Revision::R3 {
                oldest_id = self.settlement_id.max(1);
            }
            for portfolio in 0..PORTFOLIO_COUNT {
                self.compare_call(HOUSE, "get_margin", json!({"portfolio": portfolio}));
            }
        }
    }
}

#[test]
fn settlements_match_the_eager_model() {
    for seed in 0..200 {
        let revision = [Revision::R2, Revision::R3][seed as usize % 2];
        Comparison::new(seed, 3, seed % 3 != 0, revision).run_steps(seed, 300);
    }
}

/// The first listings take the object past `MAX_OBJECT_BYTES`, which selects format 3.
#[test]
fn settlements_match_the_eager_model_across_a_change_of_format() {
    let numbered_count = (MAX_OBJECT_BYTES - PAGE_BYTES) / 16 - 20;
    for (seed, revision) in [(0, Revision::R2), (1, Revision::R3)] {
        let mut comparison = Comparison::new(seed, numbered_count, true, revision);
        let get_format = |fixture: &Fixture| fixture.objects[&MARKET_OBJECT].pages()[0].bytes()[0];
        assert_eq!(get_format(&comparison.actual), 2);
        comparison.run_steps(seed, 100);
        assert_eq!(get_format(&comparison.actual), 3);
    }
}
