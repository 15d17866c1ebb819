//! Which earlier request of a batch produces each input, and which writes can therefore run at once.
//!
//! Every version of an object is kept until the batch ends, so a request waits only for the writes
//! whose outputs it reads.

use foldhash::HashMap;
use selex_types::{ObjectId, Plan};

/// One version of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The version at the start of the batch.
    Initial,
    /// The version after one access of one step.
    Output { step_index: u32, access_index: u32 },
}

#[derive(Default)]
pub(crate) struct Dependencies {
    /// The newest version of each object that a step names.
    pub latest: HashMap<ObjectId, Source>,
    /// The indexes of the writing steps. Each depends only on steps of earlier levels.
    pub levels: Vec<Vec<usize>>,
    /// The inputs of all steps, one after the other.
    sources: Vec<Source>,
    /// Each step's first index in `sources`, and its level.
    steps: Vec<(usize, usize)>,
}

impl Dependencies {
    /// Appends the next step in sequence order.
    pub fn add_step(&mut self, plan: &Plan) {
        let (step_index, first_index, mut level) = (self.steps.len(), self.sources.len(), 0);
        for (access, access_index) in plan.accesses.iter().zip(0..) {
            let latest = self.latest.entry(access.object).or_insert(Source::Initial);
            if let Source::Output { step_index, .. } = *latest {
                level = level.max(self.steps[step_index as usize].1 + 1);
            }
            self.sources.push(*latest);
            if access.is_write() {
                *latest = Source::Output { step_index: step_index as u32, access_index };
            }
        }
        self.steps.push((first_index, level));
        if plan.iter_writes().next().is_some() {
            self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
            self.levels[level].push(step_index);
        }
    }

    pub fn get_source(&self, step_index: usize, access_index: usize) -> Source {
        self.sources[self.steps[step_index].0 + access_index]
    }
}
