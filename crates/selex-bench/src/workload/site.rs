//! The sites of a workload, which delay the messages between their replicas.

use selex_replica::Faults;
use selex_types::{ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};

use super::validation::Section;
use super::{Workload, WorkloadError};

const MAX_ROUND_TRIP_MS: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub replicas: Vec<ReplicaId>,
    /// The round trip to the clients and to other sites. Of two sites' values, the larger applies.
    pub round_trip_ms: f64,
}

impl Workload {
    /// Returns the delays of each of `replica_count` replicas, as a fault switch has them.
    pub fn list_site_delays(&self, replica_count: usize) -> Result<Vec<Faults>, WorkloadError> {
        let mut switches = vec![Faults::default(); replica_count];
        let (root, max_count) = (Section(String::new()), Faults::default().site_delays_us.len());
        root.require_range("site", self.sites.len(), 0..=max_count)?;
        let mut listed =
            Vec::from_iter(self.sites.iter().flat_map(|site| &site.replicas).map(|id| id.index()));
        listed.sort_unstable();
        let is_valid = self.sites.is_empty() || listed.iter().copied().eq(0..replica_count);
        let expected = format!("each of the cluster's {replica_count} replicas in one site");
        root.check_value(is_valid, "site", listed, expected)?;
        let to_us = |time_ms: f64| (time_ms * 1e3) as u32;
        for (index, site) in self.sites.iter().enumerate() {
            Section(format!("site.{index}")).require_range(
                "round_trip_ms",
                site.round_trip_ms,
                0.0..=MAX_ROUND_TRIP_MS,
            )?;
            // Only a replica's own messages can be delayed, so its replies get the whole round trip.
            let mut switch =
                Faults { client_delay_us: to_us(site.round_trip_ms), ..Faults::default() };
            for (entry, other) in switch.site_delays_us.iter_mut().zip(&self.sites) {
                if other != site {
                    let replicas: ReplicaSet = other.replicas.iter().copied().collect();
                    *entry = (replicas, to_us(site.round_trip_ms.max(other.round_trip_ms)) / 2);
                }
            }
            site.replicas.iter().for_each(|replica| switches[replica.index()] = switch);
        }
        Ok(switches)
    }
}
