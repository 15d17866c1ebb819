//! The sites of a workload, which delay the messages between their replicas.

use selex_replica::Faults;
use selex_types::{ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};

use super::validation::Section;
use super::{Workload, WorkloadError};

/// Half of the supported round trip.
const MAX_DELAY_MS: f64 = 150.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub replicas: Vec<ReplicaId>,
    /// The one-way delay to the clients and to other sites. Of two sites' delays, the larger applies.
    pub delay_ms: f64,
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
        let to_us = |delay_ms: f64| (delay_ms * 1e3) as u32;
        for (index, site) in self.sites.iter().enumerate() {
            Section(format!("site.{index}")).require_range(
                "delay_ms",
                site.delay_ms,
                0.0..=MAX_DELAY_MS,
            )?;
            // Only a replica's own messages can be delayed, so its replies get the whole round trip.
            let mut switch =
                Faults { client_delay_us: 2 * to_us(site.delay_ms), ..Faults::default() };
            for (entry, other) in switch.site_delays_us.iter_mut().zip(&self.sites) {
                if other != site {
                    let replicas: ReplicaSet = other.replicas.iter().copied().collect();
                    *entry = (replicas, to_us(site.delay_ms.max(other.delay_ms)));
                }
            }
            site.replicas.iter().for_each(|replica| switches[replica.index()] = switch);
        }
        Ok(switches)
    }
}
