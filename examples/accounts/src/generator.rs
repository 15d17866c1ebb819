//! The initial accounts, the clients, and the traffic of `bench` and `demo`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use selex_cli::{ClientTemplate, Generator, Model, StateParameters};
use selex_service::{ClientId, Object, ObjectId, Service};

use crate::service::{Account, Operation, ROLE_BANK, create_service, encode_value};

const BANK: ClientId = ClientId(1);
/// Alice owns the even accounts, and Bob the odd ones.
const OWNERS: [ClientId; 2] = [ClientId(2), ClientId(3)];
const INITIAL_BALANCE: u64 = 1_000_000;

/// The `[state]` table of a workload.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountGenerator {
    #[serde(rename = "seed")]
    _seed: u64,
    account_count: u32,
    /// The length of the dataset `rates`. With 0 there is none.
    #[serde(default)]
    published_rate_count: u16,
}

pub fn create_generator(state: &StateParameters) -> anyhow::Result<Arc<dyn Generator>> {
    Ok(Arc::new(state.parse::<AccountGenerator>()?))
}

impl Model for AccountGenerator {
    fn create_service(&self, settings: &[u8]) -> Result<Arc<dyn Service>, String> {
        create_service(settings)
    }

    fn list_object_ids(&self) -> Vec<ObjectId> {
        (0..self.get_object_count()).map(ObjectId).collect()
    }

    fn generate_datasets(&self) -> Vec<(&'static str, Vec<u8>)> {
        let rates = (0..self.published_rate_count).flat_map(u16::to_le_bytes);
        Vec::from_iter((self.published_rate_count > 0).then(|| ("rates", rates.collect())))
    }

    fn generate_object(&self, object: ObjectId) -> Option<Object> {
        let account = Account { owner: OWNERS[object.0 as usize % 2], balance: INITIAL_BALANCE };
        let bytes = (object.0 < self.get_object_count()).then(|| encode_value(&account))?;
        Object::from_bytes(bytes.into()).ok()
    }
}

impl Generator for AccountGenerator {
    fn list_clients(&self) -> Vec<ClientTemplate> {
        vec![
            ClientTemplate::administrator(),
            ClientTemplate::new(BANK, "bank", ROLE_BANK),
            ClientTemplate::new(OWNERS[0], "alice", 0),
            ClientTemplate::new(OWNERS[1], "bob", 0),
        ]
    }

    fn get_object_count(&self) -> u64 {
        self.account_count.into()
    }

    fn list_operations(&self) -> Vec<(&'static str, RangeInclusive<usize>)> {
        vec![
            ("transfer", 2..=2),
            ("pay_interest", 1..=1),
            ("forecast_balance", 1..=1),
            ("pay_published_interest", 1..=1),
        ]
    }

    fn generate_request(&self, operation: &str, objects: &[u64], nonce: u64) -> (ClientId, Bytes) {
        let (account, owner) = (objects[0] as u32, OWNERS[objects[0] as usize % 2]);
        let (rate_bp, day_count) = ((nonce % 1000) as u16, (nonce / 1000 % 30) as u16);
        let (client, operation) = match operation {
            "transfer" => {
                let (destination, amount) = (objects[1] as u32, nonce % 10_000);
                (owner, Operation::Transfer { source: account, destination, amount })
            }
            "pay_interest" => (BANK, Operation::PayInterest { account, rate_bp, day_count }),
            "pay_published_interest" => {
                (BANK, Operation::PayPublishedInterest { account, day_count })
            }
            _ => (owner, Operation::ForecastBalance { account, rate_bp, day_count }),
        };
        (client, encode_value(&operation).into())
    }
}
