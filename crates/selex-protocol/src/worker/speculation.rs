//! The speculative tasks that no final task has confirmed.
//!
//! Their outputs stay here, so that no other task, peer or disk gets them.

use selex_types::{Object, ObjectVersion, Sequence, SpeculationId, Task};

use crate::HashMap;

pub type Outputs = Vec<(ObjectVersion, Object)>;

struct Speculation {
    id: SpeculationId,
    task: Task,
    outputs: Option<Outputs>,
}

/// What a final task finds.
pub enum Confirmation {
    NoSpeculation,
    /// The speculation at its sequence was for another task, and must be abandoned.
    Mismatch,
    /// The scheduler has the task, which is now an ordinary one.
    Pending,
    Finished(Outputs),
}

#[derive(Default)]
pub struct Speculations(HashMap<Sequence, Speculation>);

impl Speculations {
    pub fn insert(&mut self, id: SpeculationId, task: Task) {
        self.0.insert(task.sequence, Speculation { id, task, outputs: None });
    }

    /// Returns whether there was a speculation at `sequence`.
    pub fn remove(&mut self, sequence: Sequence) -> bool {
        self.0.remove(&sequence).is_some()
    }

    /// Ends the speculation at the sequence of the final `task`.
    pub fn confirm_task(&mut self, task: &Task) -> Confirmation {
        match self.0.remove(&task.sequence) {
            None => Confirmation::NoSpeculation,
            Some(speculation) if !speculation.task.has_same_outcome(task) => Confirmation::Mismatch,
            Some(speculation) => {
                speculation.outputs.map_or(Confirmation::Pending, Confirmation::Finished)
            }
        }
    }

    /// Keeps the `outputs` of an unconfirmed speculation and returns its identifier. Gives those of
    /// any other task back.
    pub fn keep_outputs(
        &mut self,
        sequence: Sequence,
        outputs: Outputs,
    ) -> Result<SpeculationId, Outputs> {
        let Some(speculation) = self.0.get_mut(&sequence) else { return Err(outputs) };
        speculation.outputs = Some(outputs);
        Ok(speculation.id)
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        self.0.contains_key(&sequence)
    }
}
