//! The speculative tasks that the coordinator has not confirmed.
//!
//! Their outputs stay here, so that no other task, peer or disk gets them.

use selex_types::{Object, ObjectVersion, Sequence, SpeculationId};

use crate::HashMap;

pub type Outputs = Vec<(ObjectVersion, Object)>;

/// The outputs are empty until the execution has finished.
#[derive(Default)]
pub struct Speculations(HashMap<Sequence, (SpeculationId, Outputs)>);

impl Speculations {
    pub fn insert(&mut self, id: SpeculationId, sequence: Sequence) {
        self.0.insert(sequence, (id, Outputs::new()));
    }

    /// Ends the speculation at `sequence`, if there is one, and returns its outputs so far.
    pub fn remove(&mut self, sequence: Sequence) -> Option<Outputs> {
        self.0.remove(&sequence).map(|(_, outputs)| outputs)
    }

    /// Keeps the `outputs` of an unconfirmed speculation and returns its identifier. Gives those of
    /// any other task back.
    pub fn keep_outputs(
        &mut self,
        sequence: Sequence,
        outputs: Outputs,
    ) -> Result<SpeculationId, Outputs> {
        let Some((id, kept)) = self.0.get_mut(&sequence) else { return Err(outputs) };
        *kept = outputs;
        Ok(*id)
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        self.0.contains_key(&sequence)
    }
}
