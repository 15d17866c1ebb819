//! The pooled requests that have no position in the fair order yet, oldest first.
//!
//! While a block has space for all waiting requests, their order does not matter. So a request gets its
//! tag, its lane and its timer only once it has to wait (journal/ordering-per-batch.md).

use std::collections::VecDeque;

use selex_types::{LocalTime, Timestamp};

#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// The request's index in the pool.
    pub index: usize,
    pub arrived_at: LocalTime,
    /// When it becomes urgent.
    pub timer: Timestamp,
}

/// Each arrival has a number, by which it can be removed.
#[derive(Default)]
pub(super) struct Arrivals {
    /// `None` for the removed ones.
    queue: VecDeque<Option<Arrival>>,
    first_number: usize,
    /// A proposer has visited the arrivals below this number.
    unvisited_number: usize,
}

impl Arrivals {
    /// Includes removed arrivals that follow a present one.
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// Returns the number of `arrival`.
    pub fn push(&mut self, arrival: Arrival) -> usize {
        self.queue.push_back(Some(arrival));
        self.first_number + self.queue.len() - 1
    }

    pub fn remove(&mut self, number: usize) {
        self.queue[number - self.first_number] = None;
        while self.queue.pop_front_if(|arrival| arrival.is_none()).is_some() {
            self.first_number += 1;
        }
    }

    /// Lists the indexes of the arrivals through the last one that satisfies `predicate`.
    pub fn list_through(&self, predicate: impl Fn(&Arrival) -> bool) -> Vec<usize> {
        let last = self.queue.iter().rposition(|arrival| arrival.as_ref().is_some_and(&predicate));
        let arrivals = self.queue.range(..last.map_or(0, |last| last + 1));
        arrivals.flatten().map(|arrival| arrival.index).collect()
    }

    /// Iterates over the number and the index of each arrival that no proposer has visited.
    pub fn iter_unvisited(&self) -> impl Iterator<Item = (usize, usize)> {
        let start = self.unvisited_number.max(self.first_number);
        let arrivals = (start..).zip(self.queue.range(start - self.first_number..));
        arrivals.filter_map(|(number, arrival)| Some((number, arrival.as_ref()?.index)))
    }

    pub fn mark_visited(&mut self, number: usize) {
        self.unvisited_number = number + 1;
    }

    /// Lets proposers visit the arrivals from `number` on again.
    pub fn restore_from(&mut self, number: usize) {
        self.unvisited_number = self.unvisited_number.min(number);
    }
}
