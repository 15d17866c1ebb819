//! Random chains of writes whose proposed blocks may be abandoned, with the worker's jobs, fetches and
//! commands in any order that a coordinator allows.

use proptest::prelude::*;
use selex_testing::create_config;

use super::prediction::PredictingService;
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Write {
    input: ObjectVersion,
    /// The object's value afterwards.
    value: u8,
    is_own: bool,
}

struct Chain {
    harness: Harness,
    /// The final requests from sequence 1 on.
    order: Vec<Write>,
    proposal: Vec<Write>,
    speculations: BTreeMap<u64, (SpeculationId, Write)>,
    confirmed: BTreeMap<u64, SpeculationId>,
    speculation_count: u64,
    /// The final versions without a trusted digest.
    unresolved: Vec<ObjectVersion>,
}

impl Chain {
    fn new(thread_count: usize) -> Self {
        let mut harness = Harness::with_prediction(thread_count, true);
        harness.disk.extend((0..2).map(|object| (create_key(object, 0), create_object(0))));
        let (order, proposal, speculations, confirmed, unresolved) = Default::default();
        Self { harness, order, proposal, speculations, confirmed, speculation_count: 0, unresolved }
    }

    fn get_value(order: &[Write], key: ObjectVersion) -> u8 {
        (key.version.0 as usize).checked_sub(1).map_or(0, |index| order[index].value)
    }

    /// Returns up to four writes that follow the order. `bits` choose their objects and executors.
    fn create_block(&self, bits: u16) -> Vec<Write> {
        let mut writes = self.order.clone();
        for bits in (0..=bits % 4).map(|index| bits >> (2 + 3 * index)) {
            let object = u64::from(bits % 4 == 0);
            let index = writes.iter().rposition(|write| write.input.object.0 == object);
            let input = create_key(object, index.map_or(0, |index| index as u64 + 1));
            let value = Self::get_value(&writes, input) + 1;
            writes.push(Write { input, value, is_own: bits & 4 == 0 });
        }
        writes.split_off(self.order.len())
    }

    fn find_location(&self, key: ObjectVersion) -> Option<Location> {
        (key.version.0 <= self.order.len() as u64 && !self.unresolved.contains(&key))
            .then(|| create_location(Self::get_value(&self.order, key), &[1]))
    }

    fn create_task(&self, sequence: u64, Write { input, .. }: Write) -> Task {
        let location = self.find_location(input);
        let version = TaskInput::Version { version: input.version, location };
        create_increment_task(sequence, input.object, version, 4000)
    }

    fn cancel_speculation(&mut self, sequence: u64) {
        if self.speculations.remove(&sequence).is_some() {
            self.harness.send_command(WorkerCommand::Cancel(Sequence(sequence)));
        }
    }

    /// Abandons the previous proposal.
    fn propose_block(&mut self, bits: u16) {
        self.proposal = self.create_block(bits);
        for (sequence, write) in (self.order.len() as u64 + 1..).zip(self.proposal.clone()) {
            let task = self.create_task(sequence, write);
            if write.is_own {
                self.cancel_speculation(sequence);
                self.speculation_count += 1;
                let id = SpeculationId(self.speculation_count);
                self.speculations.insert(sequence, (id, write));
                self.harness.send_command(WorkerCommand::Speculate { id, task });
            } else {
                self.harness.send_command(WorkerCommand::Predict(task));
            }
        }
    }

    fn finalize_block(&mut self, block: Vec<Write>) {
        self.proposal.clear();
        for write in block {
            self.order.push(write);
            let sequence = self.order.len() as u64;
            self.unresolved.push(create_key(write.input.object.0, sequence));
            let speculation = self.speculations.get(&sequence).copied();
            if let Some((id, _)) =
                speculation.filter(|it| write.is_own && it.1.input == write.input)
            {
                self.speculations.remove(&sequence);
                self.confirmed.insert(sequence, id);
                self.harness.send_command(WorkerCommand::Confirm(vec![Sequence(sequence)]));
                self.send_location(write.input);
                continue;
            }
            self.cancel_speculation(sequence);
            let command =
                if write.is_own { WorkerCommand::Execute } else { WorkerCommand::Predict };
            self.harness.send_command(command(self.create_task(sequence, write)));
        }
    }

    fn send_location(&mut self, key: ObjectVersion) {
        let command =
            self.find_location(key).map(|location| WorkerCommand::Resolve { key, location });
        self.harness.send_commands(command);
    }

    /// Returns the reported digest of each own final request.
    fn collect_results(&self) -> BTreeMap<u64, Digest> {
        let results = self.harness.events.iter().filter_map(|event| match event {
            WorkerEvent::Executed { sequence, outcome, .. } => Some((sequence, outcome)),
            WorkerEvent::Speculated { id, sequence, outcome, .. } => {
                (self.confirmed.get(&sequence.0) == Some(id)).then_some((sequence, outcome))
            }
            _ => None,
        });
        results.map(|(sequence, outcome)| (sequence.0, outcome.write_digests[0])).collect()
    }

    /// Makes the longest finished prefix of the order stable.
    fn stabilize_prefix(&mut self) {
        let results = self.collect_results();
        let is_finished = |&(sequence, write): &(u64, &Write)| {
            (!write.is_own || results.contains_key(&sequence))
                && self.unresolved.iter().all(|key| key.version.0 != sequence)
        };
        let finished_count = (1..).zip(&self.order).take_while(is_finished).count();
        self.harness.stabilize(finished_count as u64, &[]);
    }

    /// Runs one of the pending steps of `kind`, if there is any.
    fn run_pending_step(&mut self, kind: u8, bits: u16) {
        let (harness, select) =
            (&mut self.harness, |count: usize| usize::from(bits) % count.max(1));
        match kind {
            0 if let Some(execution) =
                harness.executions.remove(select(harness.executions.len())) =>
            {
                let output = execution.run(&SERVICE);
                harness.handle_inputs(vec![Input::Executed { output, cpu_us: 0 }]);
            }
            1 if let Some(job) =
                harness.tentative_jobs.remove(select(harness.tentative_jobs.len())) =>
            {
                let output = job.run(&PredictingService { wrong_sequence: (bits % 32).into() });
                harness.handle_inputs(vec![Input::TentativeFinished { output, cpu_us: 0 }]);
            }
            2 if let Some(request) = harness.requests.remove(select(harness.requests.len())) => {
                let value =
                    (!request.is_marker()).then(|| Self::get_value(&self.order, request.key));
                harness.respond(&request, value);
            }
            3 if !self.unresolved.is_empty() => {
                let key = self.unresolved.remove(select(self.unresolved.len()));
                self.send_location(key);
            }
            _ => {}
        }
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn each_final_task_gets_its_serial_result_whichever_blocks_are_abandoned(
        thread_count in 1..5usize,
        steps in prop::collection::vec((0..12u8, any::<u16>()), 0..60),
    ) {
        let mut chain = Chain::new(thread_count);
        for (kind, bits) in steps {
            match kind {
                0 | 1 => chain.propose_block(bits),
                2 => chain.finalize_block(chain.proposal.clone()),
                3 => chain.finalize_block(chain.create_block(bits)),
                4 => chain.stabilize_prefix(),
                _ => chain.run_pending_step([0, 0, 1, 1, 1, 2, 3][usize::from(kind) - 5], bits),
            }
        }
        for sequence in Vec::from_iter(chain.speculations.keys().copied()) {
            chain.cancel_speculation(sequence);
        }
        for kind in (0..4).cycle().take(16 * (chain.order.len() + 4)) {
            chain.run_pending_step(kind, 0);
        }
        chain.harness.advance_ms(10);
        let own_writes = (1..).zip(&chain.order).filter(|(_, write)| write.is_own);
        let expected = own_writes.map(|(sequence, write)| (sequence, create_object(write.value).digest()));
        prop_assert_eq!(chain.collect_results(), BTreeMap::from_iter(expected));
    }
}
