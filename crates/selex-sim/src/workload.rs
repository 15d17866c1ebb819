//! Random client traffic.

use std::time::Duration;

use rand::Rng;
use selex_types::limits::PAGE_BYTES;
use selex_types::{Access, AccessMode, ClientId, ObjectId, RequestBody};

use crate::{Cluster, Ending, Operation, RequestHandle, SHARED_OBJECT, create_client_key};

/// Requests also name this many objects that exist only once a request has created them.
const UNCREATED_OBJECT_COUNT: u64 = 8;

impl Cluster {
    /// Sends random requests at a mean rate for `duration`.
    pub fn run_workload(&mut self, duration: Duration, requests_per_second: u32) {
        let end = self.now() + duration;
        while self.now() < end {
            let client = self.draw_client();
            let operation = self.draw_operation();
            let keyed_share = self.options.keyed_share;
            if keyed_share > 0.0 && self.random.random_bool(keyed_share) {
                self.send_keyed_requests(client, operation);
            } else {
                self.submit_operation(client, operation);
            }
            let gap = self.draw_delay(Duration::from_secs(2) / requests_per_second);
            self.run_for(gap.min(end.duration_since(self.now())));
        }
    }

    /// Sends keyed writes of 2 to 6 ms to `object` at a mean rate for `duration`. One in ten also writes
    /// another object, and `failing_percent` of them end with an error.
    pub fn run_chain(
        &mut self,
        client: ClientId,
        object: ObjectId,
        requests_per_second: u32,
        duration: Duration,
        failing_percent: u32,
    ) {
        let end = self.now() + duration;
        while self.now() < end {
            let mut objects = vec![object];
            let other = ObjectId(self.random.random_range(0..self.options.object_count));
            objects.extend((other != object && self.random.random_ratio(1, 10)).then_some(other));
            let mut operation = Operation::new(AccessMode::Write, objects);
            operation.accesses.push(Access { object: SHARED_OBJECT, mode: AccessMode::Read });
            operation.cost_us = self.random.random_range(2000..=6000);
            if self.random.random_ratio(failing_percent, 100) {
                operation.ending = Ending::Error;
            }
            let key = format!("chain {}", self.get_submissions().len());
            self.submit_with_key(client, operation, &key);
            let gap = self.draw_delay(Duration::from_secs(2) / requests_per_second);
            self.run_for(gap.min(end.duration_since(self.now())));
        }
    }

    /// Sends `operation` with a new key, and repeats a key, whose first call may still be pending.
    fn send_keyed_requests(&mut self, client: ClientId, operation: Operation) {
        let new_index = self.clients.keyed_calls.len();
        self.submit_with_key(client, operation.clone(), &new_index.to_string());
        self.clients.keyed_calls.push((client, operation));
        let min_index = if self.random.random() { 0 } else { new_index };
        let index = self.random.random_range(min_index..=new_index);
        let (client, mut operation) = self.clients.keyed_calls[index].clone();
        match self.random.random_range(0..10) {
            0 => operation = self.draw_operation(),
            // It has the same first object, so it conflicts.
            1 | 2 => operation.cost_us += 1,
            _ => {}
        }
        let quote = if self.random.random() { "\"" } else { "" };
        self.submit_with_key(client, operation, &format!("{quote}{index}{quote}"));
    }

    /// Does one thing that a client rarely does, or that only a faulty client does.
    pub(crate) fn send_unusual_request(&mut self) {
        let (client, operation) = (self.draw_client(), self.draw_operation());
        match self.random.random_range(0..5) {
            0 => self.open_session(client, create_client_key(client)),
            1 => {
                let count = self.get_submissions().len();
                if count > 0 {
                    let index = self.random.random_range(0..count);
                    self.submit_request(self.get_submissions()[index].request.clone());
                }
            }
            2 => {
                let first: RequestHandle = self.submit_operation(client, operation.clone());
                let body = self.get_submission(first).request.body.clone();
                let command = self.create_command(operation);
                self.submit_body(RequestBody { command, ..body });
            }
            3 => {
                let object = self.draw_object();
                for _ in 0..20 {
                    self.submit_operation(
                        client,
                        Operation { cost_us: 5000, ..Operation::write(object) },
                    );
                }
            }
            _ => drop(self.submit_operation(client, Operation { cost_us: u32::MAX, ..operation })),
        }
    }

    fn draw_client(&mut self) -> ClientId {
        ClientId(self.random.random_range(0..self.options.client_weights.len() as u32))
    }

    /// Low identifiers are more popular.
    pub(crate) fn draw_object(&mut self) -> ObjectId {
        let limit = self.random.random_range(0..self.options.object_count + UNCREATED_OBJECT_COUNT);
        ObjectId(if self.random.random() { limit } else { self.random.random_range(0..=limit / 4) })
    }

    fn draw_operation(&mut self) -> Operation {
        let mut operation = Operation::write(SHARED_OBJECT);
        if self.random.random_bool(0.95) {
            operation.accesses = self.draw_accesses();
        }
        operation.cost_us = self.random.random_range(0..4000);
        match self.random.random_range(0..30) {
            0 => operation.ending = Ending::Error,
            1 => operation.ending = Ending::Panic,
            2 => operation.resize_to = Some(self.random.random_range(0..3 * PAGE_BYTES as u32)),
            _ => {}
        }
        operation
    }

    fn draw_accesses(&mut self) -> Vec<Access> {
        let mut accesses: Vec<Access> = Vec::new();
        for _ in 0..[1, 1, 2, 2, 4][self.random.random_range(0..5)] {
            let object = self.draw_object();
            let modes =
                [AccessMode::Read, AccessMode::Write, AccessMode::Write, AccessMode::Create];
            if accesses.iter().all(|access| access.object != object) {
                accesses.push(Access { object, mode: modes[self.random.random_range(0..4)] });
            }
        }
        if self.random.random_bool(0.3) {
            accesses.push(Access { object: SHARED_OBJECT, mode: AccessMode::Read });
        }
        accesses
    }
}
