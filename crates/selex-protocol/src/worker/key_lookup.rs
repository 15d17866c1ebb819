//! Looks a task's idempotency key up before its early execution.
//!
//! The requests of a chain often write the same node of a key index. Waiting for that input would
//! make them serial, so the cached version of the node replaces one that is still being computed.

use selex_service::{Context, is_key_listed};
use selex_types::{ObjectVersion, Sequence, Task, TaskInput};

use super::memory::Memory;

#[derive(Default)]
pub struct KeyLookup {
    /// A request has crashed or hung the service, so its key may be in any node. From then on, a lookup
    /// waits unless the cached version is at least `min_version`. That slows the start of a fast chain.
    pub follows_crash: bool,
    /// An older version may lack the key of an aborted request.
    min_version: Sequence,
}

impl KeyLookup {
    /// Records that any request through `sequence` may have been aborted.
    pub fn require_version(&mut self, sequence: Sequence) {
        self.min_version = self.min_version.max(sequence);
    }

    /// Returns whether the key of `task` is used, or `None` until `memory` has its index nodes.
    pub fn is_key_used(&self, memory: &Memory, task: &Task) -> Option<bool> {
        for (access, input) in task.plan.accesses.iter().zip(&task.inputs) {
            let TaskInput::Version { version, location } = input else { continue };
            if !access.object.is_key_index_node() {
                continue;
            }
            let key = ObjectVersion { object: access.object, version: *version };
            let digest = location.as_ref().map(|location| location.digest);
            let node = match (memory.peek_version(key, digest), memory.find_base(key)) {
                (Some(node), _) => node,
                _ if location.is_some() => return None,
                (_, Some((version, node)))
                    if !self.follows_crash || version >= self.min_version =>
                {
                    node
                }
                _ if self.follows_crash => return None,
                _ => continue,
            };
            if is_key_listed(&Context::from_task(task), key.object, node) {
                return Some(true);
            }
        }
        Some(false)
    }
}
