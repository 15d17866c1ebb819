//! The margin service's generated state and traffic, for the load generator and the checker.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use selex_cli::{
    ClientTemplate, Cost, Generator, Model, RequestTimes, StateParameters, TimeSource,
};
use selex_margin::limits::{MAX_GROUP_SIZE, MAX_LISTED_LOT_COUNT};
use selex_margin::{
    MARKET_OBJECT, Operation, RISK_ARRAYS_DATASET, RISK_ARRAYS_LOGIC_VERSION, Reply, ReplyBody,
    Settings, StateGenerator, TrafficKind, create_service, get_clearing_house_client,
    is_portfolio_object,
};
use selex_service::Service;
use selex_types::limits::PAGE_BYTES;
use selex_types::{ClientId, LogicVersion, Object, ObjectId, Timestamp};

type CreateKind = fn(&[u64]) -> TrafficKind;

/// The operations of a workload's mix, with how many portfolios each names.
const OPERATIONS: [(&str, RangeInclusive<usize>, CreateKind); 8] = [
    ("check_order", 1..=1, |ids| TrafficKind::CheckOrder(ids[0])),
    ("get_margin", 1..=1, |ids| TrafficKind::GetMargin(ids[0])),
    ("book_trade", 1..=1, |ids| TrafficKind::BookTrade(ids[0])),
    ("adjust_collateral", 1..=1, |ids| TrafficKind::AdjustCollateral(ids[0])),
    ("transfer_position", 2..=2, |ids| TrafficKind::TransferPosition {
        source: ids[0],
        destination: ids[1],
    }),
    ("get_group_margin", 2..=MAX_GROUP_SIZE, |ids| TrafficKind::GetGroupMargin(ids.to_vec())),
    ("book_small_trade", 1..=1, |ids| TrafficKind::BookSizedTrade {
        portfolio: ids[0],
        is_oversized: false,
    }),
    ("book_oversized_trade", 1..=1, |ids| TrafficKind::BookSizedTrade {
        portfolio: ids[0],
        is_oversized: true,
    }),
];

struct MarginModel(StateGenerator);

pub fn create_generator(state: &StateParameters) -> anyhow::Result<Arc<dyn Generator>> {
    Ok(Arc::new(MarginModel(StateGenerator::new(state.parse()?)?)))
}

impl MarginModel {
    /// With them, requests have no simulated cost.
    fn has_risk_arrays(&self) -> bool {
        self.0.description().scenario_count > 0
    }

    fn encode_request(&self, kind: TrafficKind, nonce: u64) -> (ClientId, Bytes) {
        let (client, operation) = self.0.generate_operation(kind, nonce);
        (client, operation.encode_with_nonce(nonce))
    }
}

impl Model for MarginModel {
    fn create_service(&self, settings: &[u8]) -> Result<Arc<dyn Service>, String> {
        create_service(settings)
    }

    fn list_object_ids(&self) -> Vec<ObjectId> {
        self.0.iter_object_ids().collect()
    }

    fn generate_object(&self, object: ObjectId) -> Option<Object> {
        self.0.generate_object(object)
    }

    fn generate_datasets(&self) -> Vec<(&'static str, Vec<u8>)> {
        Vec::from_iter(self.0.generate_risk_arrays().map(|bytes| (RISK_ARRAYS_DATASET, bytes)))
    }

    fn create_state_service(&self, settings: &[u8]) -> Result<Arc<dyn Service>, String> {
        let settings = Settings::decode(settings).map_err(|error| error.to_string())?;
        create_service(&Settings { iterations_per_ms: 0, ..settings }.encode())
    }

    fn estimate_object_bytes(&self, object: ObjectId) -> u64 {
        match object {
            MARKET_OBJECT => u64::from(self.0.description().instrument_count) * 16,
            _ if is_portfolio_object(object) => self.0.get_portfolio_bytes(object.0),
            _ => PAGE_BYTES as u64,
        }
    }

    fn get_time_source(&self) -> TimeSource {
        TimeSource::Reply(|reply| {
            Reply::decode(reply).ok().map(|reply| RequestTimes {
                block: Timestamp(reply.time),
                running: Timestamp(reply.running_time.unwrap_or(reply.time)),
            })
        })
    }

    fn describe_payload(&self, payload: &[u8]) -> String {
        format!("{:?}", Operation::decode(payload))
    }

    fn describe_reply(&self, reply: &[u8]) -> String {
        format!("{:?}", Reply::decode(reply))
    }
}

impl Generator for MarginModel {
    fn list_clients(&self) -> Vec<ClientTemplate> {
        self.0.description().list_clients()
    }

    fn get_object_count(&self) -> u64 {
        self.0.description().portfolio_count
    }

    fn get_owner_count(&self) -> u64 {
        self.0.description().firm_count.into()
    }

    fn list_operations(&self) -> Vec<(&'static str, RangeInclusive<usize>)> {
        OPERATIONS.map(|(name, counts, _)| (name, counts)).into()
    }

    fn generate_request(&self, operation: &str, objects: &[u64], nonce: u64) -> (ClientId, Bytes) {
        let entry = OPERATIONS.into_iter().find(|(name, ..)| *name == operation);
        let (.., create_kind) = entry.expect("the operation is a listed one");
        self.encode_request(create_kind(objects), nonce)
    }

    fn generate_shared_update(&self, nonce: u64) -> Option<(ClientId, Bytes)> {
        Some(self.encode_request(TrafficKind::UpdatePrices, nonce))
    }

    fn generate_read(&self, object: ObjectId, replies: &[Bytes]) -> Option<(ClientId, Bytes)> {
        let (offset, limit) = (replies.len() as u32 * MAX_LISTED_LOT_COUNT, MAX_LISTED_LOT_COUNT);
        let has_more_lots = |reply: &Bytes| {
            let body = Reply::decode(reply).map(|reply| reply.body);
            matches!(body, Ok(ReplyBody::GetPositions { lot_count, .. }) if offset < lot_count)
        };
        let operation = Operation::GetPositions { portfolio: object.0.into(), offset, limit };
        let client = get_clearing_house_client(object.0 as u32);
        replies.last().is_none_or(has_more_lots).then(|| (client, operation.encode()))
    }

    fn get_logic_version(&self) -> LogicVersion {
        if self.has_risk_arrays() {
            LogicVersion(RISK_ARRAYS_LOGIC_VERSION)
        } else {
            LogicVersion::INITIAL
        }
    }

    fn create_settings(&self, cost: Cost) -> anyhow::Result<Bytes> {
        if self.has_risk_arrays() {
            return Ok(self.0.create_array_settings().encode());
        }
        let instrument_count = self.0.description().instrument_count;
        let mut settings = Settings::calibrate(cost.min_ms, cost.max_ms, instrument_count)?;
        if cost.sleep {
            settings.iterations_per_ms = 0;
        }
        Ok(settings.encode())
    }

    fn get_simulated_cost(&self, settings: &[u8]) -> Option<Cost> {
        let Settings { min_cost_us, max_cost_us, iterations_per_ms, .. } =
            Settings::decode(settings).ok().filter(|_| !self.has_risk_arrays())?;
        let [min_ms, max_ms] = [min_cost_us, max_cost_us].map(|cost_us| f64::from(cost_us) / 1e3);
        Some(Cost { min_ms, max_ms, sleep: max_cost_us > 0 && iterations_per_ms == 0 })
    }

    fn describe_state(&self) -> String {
        let state = self.0.description();
        format!("{} firms, {} portfolios", state.firm_count, state.portfolio_count)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use selex_bench::Workload;

    use super::*;

    #[test]
    fn public_workloads_are_valid() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        for entry in std::fs::read_dir(directory).unwrap() {
            let workload = Workload::load(&entry.unwrap().path(), &[], create_generator).unwrap();
            workload.list_faults(10).unwrap();
        }
    }

    #[test]
    fn invalid_state_is_reported_with_its_key() {
        for (entry, expected) in [
            ("state.firm_count=0", "firm_count is 0"),
            ("state.firm_count=many", "firm_count: invalid type"),
            ("state.firms=1", "unknown field `firms`"),
        ] {
            let overrides = [entry.parse().unwrap()];
            let result = Workload::parse(include_str!("demo.toml"), &overrides, create_generator);
            let error = result.unwrap_err().to_string();
            assert!(error.contains(expected), "{entry}: {error}");
        }
    }
}
