//! Lets one request in [`SWEEP_INTERVAL`] drop the expired entries of another table node.

use crate::{Access, AccessMode, ClientId, Digest, ObjectId, Plan, Revision, Sequence};

const SWEEP_INTERVAL: u64 = 16;

pub(crate) fn is_sweep(sequence: Sequence, revision: Revision) -> bool {
    revision >= Revision::R3 && sequence.0.is_multiple_of(SWEEP_INTERVAL)
}

/// Adds to a resolved `plan` the write of one node of a table that it writes. All tables of the key
/// index of `client` count as one. A pseudorandom walk over the existing nodes selects it.
pub fn add_swept_node(
    plan: &mut Plan,
    client: ClientId,
    sequence: Sequence,
    revision: Revision,
    exists: impl Fn(ObjectId) -> bool,
) {
    let written: Vec<_> = plan.iter_writes().filter(|node| node.is_table_node()).collect();
    if written.is_empty() || !is_sweep(sequence, revision) {
        return;
    }
    let Digest(random) = Digest::of_value("selex sweep", &sequence);
    let mut random = random.as_chunks().0.iter().map(|&pair| usize::from(u16::from_le_bytes(pair)));
    let mut draw_index = |count: usize| random.next().expect("a path has 7 nodes") % count;
    let mut node = written[draw_index(written.len())].get_root_node();
    if node.is_key_index_node() {
        let roots = (0..=u8::MAX).map(|shard| ObjectId::key_index(client, Digest([shard; 32])));
        let roots: Vec<_> = roots.map(ObjectId::get_root_node).filter(|&id| exists(id)).collect();
        node = roots.get(draw_index(roots.len().max(1))).copied().unwrap_or(node);
    }
    while !node.is_deepest_node() {
        let (table, index) = (node.0 >> 25 << 25, node.0 % (1 << 25));
        let children = (0..16).map(|child| ObjectId(table | index << 4 | child));
        let children: Vec<_> = children.filter(|&child| exists(child)).collect();
        let Some(&child) = children.get(draw_index(children.len() + 1)) else { break };
        node = child;
    }
    if exists(node) && plan.accesses.iter().all(|access| access.object != node) {
        plan.accesses.push(Access { object: node, mode: AccessMode::Write });
    }
}
