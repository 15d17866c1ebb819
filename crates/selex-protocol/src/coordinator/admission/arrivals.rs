//! The admitted requests that have not had to wait, in the order of their arrival.
//!
//! They are in consecutive memory and in no index. A proposal names them by their batches, a poll or a
//! repeat by their sessions, and anything else first moves them to the pool (see `fast_path`).

use std::collections::VecDeque;

use selex_types::{BatchId, BatchOffset, LocalTime, RequestId, Timestamp, prefetch};

use super::SharedRequest;
use super::backlog::AccountIndex;
use super::fairness::Load;
use crate::RandomHashMap;
use crate::coordinator::subscribers::Subscriber;

/// Counts the arrivals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ArrivalNumber(usize);

pub(super) struct Arrival {
    pub request: SharedRequest,
    pub subscriber: Option<Subscriber>,
    /// Where an entry replica's batch has it.
    pub source: Option<BatchOffset>,
    pub account: AccountIndex,
    pub weight: u16,
    pub load: Load,
    /// When it becomes urgent.
    pub timer: Timestamp,
    /// Its size in a batch if this replica has forwarded it, or 0.
    pub forwarded_bytes: u32,
    /// The fair order would let other clients pass it.
    pub exceeds_burst: bool,
    pub is_proposed: bool,
}

struct Slot {
    /// `None` once it has left.
    arrival: Option<Arrival>,
    /// The previous arrival of its session.
    previous: Option<ArrivalNumber>,
}

#[derive(Default)]
pub(super) struct Arrivals {
    slots: VecDeque<Slot>,
    first: ArrivalNumber,
    /// A proposer has visited the earlier ones.
    first_unvisited: ArrivalNumber,
    /// The offset and the number of each batch's arrivals, in ascending order.
    batches: RandomHashMap<BatchId, Vec<(u32, ArrivalNumber)>>,
    account_loads: Vec<Load>,
    load: Load,
    unproposed_load: Load,
    forwarded_bytes: usize,
    excess_count: usize,
    /// No arrival has an earlier timer.
    min_timer: Timestamp,
}

impl Arrivals {
    pub fn get_load(&self) -> Load {
        self.load
    }

    pub fn get_unproposed_load(&self) -> Load {
        self.unproposed_load
    }

    pub fn get_account_load(&self, account: AccountIndex) -> Load {
        self.account_loads.get(account.get_index()).copied().unwrap_or_default()
    }

    pub fn prefetch_arrival(&self, number: ArrivalNumber) {
        self.get_slot(number).inspect(|&slot| prefetch(slot));
    }

    pub fn prefetch_account(&self, account: AccountIndex) {
        self.account_loads.get(account.get_index()).inspect(|&load| prefetch(load));
    }

    pub fn get_forwarded_bytes(&self) -> usize {
        self.forwarded_bytes
    }

    /// Returns whether the fair order of the arrivals differs from their present one.
    pub fn exceeds_burst(&self) -> bool {
        self.excess_count > 0
    }

    pub fn get(&self, number: ArrivalNumber) -> Option<&Arrival> {
        self.get_slot(number)?.arrival.as_ref()
    }

    /// `previous` is the latest arrival of the same session.
    pub fn push(&mut self, arrival: Arrival, previous: Option<ArrivalNumber>) -> ArrivalNumber {
        let account = arrival.account.get_index();
        if account >= self.account_loads.len() {
            self.account_loads.resize(account + 1, Load::default());
        }
        self.account_loads[account] += arrival.load;
        self.load += arrival.load;
        self.unproposed_load += arrival.load;
        self.excess_count += usize::from(arrival.exceeds_burst);
        self.min_timer = self.min_timer.min(arrival.timer);
        self.slots.push_back(Slot { arrival: Some(arrival), previous });
        ArrivalNumber(self.first.0 + self.slots.len() - 1)
    }

    pub fn remove(&mut self, number: ArrivalNumber) -> Option<Arrival> {
        let arrival = self.slots.get_mut(number.0.checked_sub(self.first.0)?)?.arrival.take()?;
        while self.slots.pop_front_if(|slot| slot.arrival.is_none()).is_some() {
            self.first.0 += 1;
        }
        self.account_loads[arrival.account.get_index()] -= arrival.load;
        self.load -= arrival.load;
        if !arrival.is_proposed {
            self.unproposed_load -= arrival.load;
        }
        self.excess_count -= usize::from(arrival.exceeds_burst);
        self.forwarded_bytes -= arrival.forwarded_bytes as usize;
        Some(arrival)
    }

    /// Records that a present arrival has entered or left the unapplied blocks.
    pub fn set_proposed(&mut self, number: ArrivalNumber, is_proposed: bool) {
        let arrival = self.get_mut(number).expect("the arrival is present");
        assert_ne!(arrival.is_proposed, is_proposed, "an arrival is in at most one block");
        arrival.is_proposed = is_proposed;
        let load = arrival.load;
        if is_proposed {
            self.unproposed_load -= load;
        } else {
            self.unproposed_load += load;
            self.first_unvisited = self.first_unvisited.min(number);
        }
    }

    /// Subscribes to a present arrival. Returns false if it has another connection.
    pub fn try_subscribe(&mut self, number: ArrivalNumber, subscriber: Subscriber) -> bool {
        let arrival = self.get_mut(number).expect("the arrival is present");
        arrival.subscriber.get_or_insert(subscriber).try_merge(subscriber)
    }

    /// Counts a present arrival as forwarded by this replica, with `byte_count` bytes.
    pub fn mark_forwarded(&mut self, number: ArrivalNumber, byte_count: usize) {
        self.get_mut(number).expect("the arrival is present").forwarded_bytes = byte_count as u32;
        self.forwarded_bytes += byte_count;
    }

    /// Records that `batch` has the arrivals of `offsets`, which are in ascending order.
    pub fn add_batch(&mut self, batch: BatchId, offsets: Vec<(u32, ArrivalNumber)>) {
        for &(offset, number) in &offsets {
            if let Some(arrival) = self.get_mut(number) {
                arrival.source = Some(BatchOffset { batch, offset });
            }
        }
        if !offsets.is_empty() {
            self.batches.insert(batch, offsets);
        }
    }

    pub fn has_batch(&self, batch: BatchId) -> bool {
        self.batches.contains_key(&batch)
    }

    /// Returns the arrival that is probably at each of `sources`. An entry replica can forge a batch's
    /// identifier.
    pub fn find_by_sources(
        &self,
        sources: impl Iterator<Item = Option<BatchOffset>>,
    ) -> impl Iterator<Item = Option<ArrivalNumber>> {
        // A proposal has long runs of consecutive arrivals.
        let mut run: Option<(BatchId, &[(u32, ArrivalNumber)])> = None;
        sources.map(move |source| {
            let BatchOffset { batch, offset } = source?;
            let offsets = match run {
                Some((id, later @ [(next, _), ..])) if (id, *next) == (batch, offset) => later,
                _ => {
                    let offsets = self.batches.get(&batch)?;
                    &offsets[offsets.binary_search_by_key(&offset, |entry| entry.0).ok()?..]
                }
            };
            run = Some((batch, &offsets[1..]));
            Some(offsets[0].1)
        })
    }

    /// Lists the arrivals of the session whose latest one is `last`, oldest first.
    pub fn list_session(&self, last: Option<ArrivalNumber>) -> Vec<ArrivalNumber> {
        let numbers = self.iter_session(last).filter(|&number| self.get(number).is_some());
        let mut numbers: Vec<_> = numbers.collect();
        numbers.reverse();
        numbers
    }

    /// Iterates from `last` back over the numbers of its session, of which some may have left.
    pub fn iter_session(&self, last: Option<ArrivalNumber>) -> impl Iterator<Item = ArrivalNumber> {
        std::iter::successors(last, |&number| self.get_slot(number)?.previous)
    }

    /// Lists the requests that have [`Arrival::exceeds_burst`].
    pub fn list_excess_requests(&self) -> Vec<RequestId> {
        let excess = self.iter_from(self.first).filter(|(_, arrival)| arrival.exceeds_burst);
        excess.take(self.excess_count).map(|(_, arrival)| arrival.request.request.body.id).collect()
    }

    pub fn list_all(&self) -> Vec<ArrivalNumber> {
        self.iter_from(self.first).map(|(number, _)| number).collect()
    }

    /// Lists the arrivals through the last one whose timer precedes `time`, and the unproposed ones that were
    /// received before `received_before`. The caller must remove them.
    pub fn list_due(&mut self, received_before: LocalTime, time: Timestamp) -> Vec<ArrivalNumber> {
        self.batches.retain(|_, offsets| offsets.last().is_some_and(|last| last.1 >= self.first));
        let mut last = None;
        if self.min_timer < time {
            let mut min_timer = Timestamp(u64::MAX);
            for (number, arrival) in self.iter_from(self.first) {
                match arrival.timer < time {
                    true => last = Some(number),
                    false => min_timer = min_timer.min(arrival.timer),
                }
            }
            self.min_timer = min_timer;
        }
        // A block retains its requests anyway, so moving them would only slow a replica that lags.
        let is_timed = |number| Some(number) <= last;
        (self.iter_from(self.first))
            .filter(|&(number, it)| is_timed(number) || !it.is_proposed)
            .take_while(|&(number, it)| {
                is_timed(number) || it.request.received_at < Some(received_before)
            })
            .map(|(number, _)| number)
            .collect()
    }

    /// Iterates over the arrivals that are in no block, and that no proposer has visited.
    pub fn iter_unvisited(&self) -> impl Iterator<Item = (ArrivalNumber, &Arrival)> {
        self.iter_from(self.first_unvisited.max(self.first)).filter(|(_, it)| !it.is_proposed)
    }

    pub fn mark_visited(&mut self, number: ArrivalNumber) {
        self.first_unvisited = ArrivalNumber(number.0 + 1);
    }

    fn iter_from(&self, start: ArrivalNumber) -> impl Iterator<Item = (ArrivalNumber, &Arrival)> {
        let slots = (start.0..).zip(self.slots.range(start.0 - self.first.0..));
        slots.filter_map(|(number, slot)| Some((ArrivalNumber(number), slot.arrival.as_ref()?)))
    }

    fn get_slot(&self, number: ArrivalNumber) -> Option<&Slot> {
        self.slots.get(number.0.checked_sub(self.first.0)?)
    }

    fn get_mut(&mut self, number: ArrivalNumber) -> Option<&mut Arrival> {
        self.slots.get_mut(number.0.checked_sub(self.first.0)?)?.arrival.as_mut()
    }
}
