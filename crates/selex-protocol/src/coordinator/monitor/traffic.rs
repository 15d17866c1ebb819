//! Which clients send the most, and when shared data was last updated.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selex_service::{Service, call_service};
use selex_types::{ClientId, Command, LocalTime, Sequence, Timestamp};

use super::STATUS_PERIOD;
use crate::RandomHashMap;
use crate::coordinator::descriptor::{BlockDescriptors, SharedDescriptor};
use crate::coordinator::{Context, RequestLog};

/// Bounds the labels of a metric.
const LISTED_CLIENT_COUNT: usize = 20;
/// A replica that skips to a checkpoint never learns the results of the requests that it skipped.
const MAX_PENDING_WRITE_COUNT: usize = 256;

/// For the operator's metrics only: a status report is public, and must not show a firm's activity.
#[derive(Clone, Debug, Default)]
pub struct TrafficReport {
    /// The busiest clients' ordered requests per second in the last period, highest first.
    pub client_rates: Vec<(ClientId, f64)>,
    /// The time since each [`Service::name_shared_update`]. Without one since the checkpoint that
    /// this process started from, it is the time since that checkpoint, which is a lower bound.
    pub shared_data_ages: Vec<(&'static str, Duration)>,
}

pub(crate) struct TrafficMonitor {
    service: Arc<dyn Service>,
    period_start: LocalTime,
    request_counts: RandomHashMap<ClientId, u64>,
    client_rates: Vec<(ClientId, f64)>,
    pending_writes: VecDeque<(Sequence, SharedDescriptor)>,
    update_times: BTreeMap<&'static str, Timestamp>,
}

impl TrafficMonitor {
    pub fn new(context: &Context, service: Arc<dyn Service>) -> Self {
        Self {
            service,
            period_start: context.now,
            request_counts: RandomHashMap::default(),
            client_rates: Vec::new(),
            pending_writes: VecDeque::new(),
            update_times: BTreeMap::new(),
        }
    }

    /// Records the requests of a block that has just been ordered.
    pub fn record_block(&mut self, block: &Arc<BlockDescriptors>) {
        for (index, descriptor) in block.requests.iter().enumerate() {
            *self.request_counts.entry(descriptor.caller.client).or_default() += 1;
            if descriptor.assignment.is_shared_write {
                if self.pending_writes.len() == MAX_PENDING_WRITE_COUNT {
                    self.pending_writes.pop_front();
                }
                self.pending_writes.push_back(block.share_descriptor(index));
            }
        }
    }

    pub fn handle_tick(&mut self, context: &Context, log: &RequestLog) {
        // The initial state has no time, and a replica that starts from it may skip to a checkpoint.
        let mut positions = [context.state.base.position(), context.state.position].into_iter();
        if let Some(start) = positions.find(|position| position.height.0 > 0) {
            for name in self.service.list_shared_update_names() {
                self.update_times.entry(name).or_insert(start.time);
            }
        }
        self.pending_writes.retain(|(sequence, descriptor)| {
            let find_result = || Some(log.get(*sequence)?.tally.get_trusted()?.share_result());
            let result = descriptor.result_slot.0.get().cloned().or_else(find_result);
            if let (Command::Service(payload), Some(Ok(reply))) =
                (&descriptor.request.request.body.command, &result)
                && let Ok(Some(name)) =
                    call_service(|| Ok(self.service.name_shared_update(payload, reply)))
            {
                self.update_times.insert(name, descriptor.block_time);
            }
            result.is_none()
        });
        let elapsed = context.now.duration_since(self.period_start);
        if elapsed >= STATUS_PERIOD {
            self.period_start = context.now;
            let mut counts: Vec<_> = self.request_counts.drain().collect();
            counts.sort_unstable_by_key(|&(client, count)| (std::cmp::Reverse(count), client));
            let busiest = counts.into_iter().take(LISTED_CLIENT_COUNT);
            self.client_rates = busiest
                .map(|(client, count)| (client, count as f64 / elapsed.as_secs_f64()))
                .collect();
        }
    }

    pub fn create_report(&self, context: &Context) -> TrafficReport {
        let ages = self.update_times.iter();
        let ages = ages.map(|(&name, &time)| (name, context.block_clock.duration_since(time)));
        TrafficReport { client_rates: self.client_rates.clone(), shared_data_ages: ages.collect() }
    }
}
