//! What the load generator needs to know about a service.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use selex_checker::Model;
use selex_types::{ClientId, ClientTemplate, LogicVersion, ObjectId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::workload::Cost;

/// Creates a service's generator, or says which parameter is invalid.
pub type GeneratorFactory = fn(&StateParameters) -> anyhow::Result<Arc<dyn Generator>>;

/// The clients of a generated state, and requests that suit it.
pub trait Generator: Model {
    /// Lists the clients that a new cluster registers. One must be [`ClientTemplate::administrator`].
    fn list_clients(&self) -> Vec<ClientTemplate>;

    /// Returns how many objects requests choose from. They are numbered from 0.
    fn get_object_count(&self) -> u64;

    /// Returns how many clients own the objects. Object `i` belongs to owner `i % count`.
    fn get_owner_count(&self) -> u64 {
        1
    }

    /// Lists the operations of a workload's `mix`, with how many objects each may name. A phase's
    /// `group_size_max` narrows a range of several values.
    fn list_operations(&self) -> Vec<(&'static str, RangeInclusive<usize>)>;

    /// Returns the sender and the payload of an `operation` on the distinct `objects`. `nonce` is
    /// random, and seeds its other parameters.
    fn generate_request(&self, operation: &str, objects: &[u64], nonce: u64) -> (ClientId, Bytes);

    /// Returns an update of shared data, such as prices, if the service has one.
    fn generate_shared_update(&self, _nonce: u64) -> Option<(ClientId, Bytes)> {
        None
    }

    /// Returns the next request that reads `object` in full, given the `replies` to the earlier ones.
    fn generate_read(&self, _object: ObjectId, _replies: &[Bytes]) -> Option<(ClientId, Bytes)> {
        None
    }

    /// Returns the logic version with which a new cluster starts.
    fn get_logic_version(&self) -> LogicVersion {
        LogicVersion::INITIAL
    }

    /// Returns the service's settings for a new cluster. A service that simulates work uses `cost`.
    fn create_settings(&self, _cost: Cost) -> anyhow::Result<Bytes> {
        Ok(Bytes::new())
    }

    /// Returns the cost that `settings` simulate, if any.
    fn get_simulated_cost(&self, _settings: &[u8]) -> Option<Cost> {
        None
    }

    /// Describes the state for its user.
    fn describe_state(&self) -> String {
        format!("{} objects", self.get_object_count())
    }
}

/// The `[state]` table of a workload, with its `seed`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StateParameters {
    pub(crate) seed: u64,
    #[serde(flatten)]
    pub(crate) table: serde_json::Map<String, serde_json::Value>,
}

impl StateParameters {
    /// Converts the parameters to a type that has a field for each key, and one for `seed`.
    pub fn parse<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        Ok(serde_path_to_error::deserialize(serde_json::to_value(self)?)?)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::atomic::{AtomicU8, Ordering};

    use selex_service::{Context, ObjectView, Service};
    use selex_types::{Object, Plan, encode};

    use super::*;
    use crate::workload::tests::build_workload;

    /// Accepts the public workloads. A payload is the operation's name and its objects.
    #[derive(Deserialize)]
    struct TestGenerator {
        firm_count: u64,
        portfolio_count: u64,
    }

    pub fn create_generator(state: &StateParameters) -> anyhow::Result<Arc<dyn Generator>> {
        Ok(Arc::new(state.parse::<TestGenerator>()?))
    }

    /// From logic version 2 on, it replies with how many requests this instance has executed.
    struct CountingService(AtomicU8);

    impl Service for CountingService {
        fn plan(&self, _: &[u8]) -> Result<Plan, String> {
            Ok(Plan { accesses: Vec::new(), cost_us: 1, max_reply_bytes: 1 })
        }

        fn execute(
            &self,
            context: &Context,
            _: &[u8],
            _: &mut [ObjectView],
        ) -> Result<Vec<u8>, String> {
            let count = self.0.fetch_add(1, Ordering::Relaxed);
            Ok(vec![if context.logic_version > LogicVersion::INITIAL { count } else { 0 }])
        }
    }

    #[test]
    fn determinism_test_finds_state_outside_the_objects() {
        let (workload, generator) =
            (build_workload(&[]), TestGenerator { firm_count: 1, portfolio_count: 10 });
        let check =
            |version| crate::check_determinism(&workload, &generator, LogicVersion(version), 10);
        assert_eq!(check(1).unwrap(), check(1).unwrap());
        assert!(check(2).unwrap_err().to_string().contains("has two outcomes"));
    }

    impl Model for TestGenerator {
        fn create_service(&self, _: &[u8]) -> Result<Arc<dyn Service>, String> {
            Ok(Arc::new(CountingService(AtomicU8::new(0))))
        }

        fn list_object_ids(&self) -> Vec<ObjectId> {
            Vec::new()
        }

        fn generate_object(&self, _: ObjectId) -> Option<Object> {
            None
        }
    }

    impl Generator for TestGenerator {
        fn list_clients(&self) -> Vec<ClientTemplate> {
            vec![ClientTemplate::administrator()]
        }

        fn get_object_count(&self) -> u64 {
            self.portfolio_count
        }

        fn get_owner_count(&self) -> u64 {
            self.firm_count
        }

        fn list_operations(&self) -> Vec<(&'static str, RangeInclusive<usize>)> {
            let single = ["check_order", "get_margin", "book_trade", "adjust_collateral"];
            let others = [("transfer_position", 2..=2), ("get_group_margin", 2..=16)];
            single.map(|name| (name, 1..=1)).into_iter().chain(others).collect()
        }

        fn generate_request(&self, operation: &str, objects: &[u64], _: u64) -> (ClientId, Bytes) {
            (ClientId(0), encode(&(operation, objects)))
        }

        fn generate_shared_update(&self, nonce: u64) -> Option<(ClientId, Bytes)> {
            Some(self.generate_request("update", &[], nonce))
        }
    }
}
