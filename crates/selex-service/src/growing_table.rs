//! Chooses the nodes of a growing table that a request accesses (journal/growing-tables.md).
//!
//! A table is a trie whose nodes are [`crate::RetentionTable`] objects. A request reads the nodes
//! that exist on its key's path, and inserts into the last one, or into a new child if that is full.
//! Entries never move and nodes are never removed, so no result depends on when a table grew.
//!
//! | Property | Value |
//! |---|---|
//! | Entry | 18 bytes plus its value, in pages that are about 70% full. A key's value is 29 bytes plus the reply |
//! | Growth | Decided by the order, from a hint of the block's proposer. The history records it, so an audit or a restore builds the same nodes |
//! | Expiry | An insertion is appended to its page, and removes the page's expired entries once they are a quarter of it. Run `selex compact` daily: it rewrites each node of an object's table that would shrink to half. Nodes are never removed |
//! | Omitted node | A restore replaces a lost node by one with a single entry of the engine under the key 0: the sequence number, the running time, and the expiry of the lost idempotency keys |
//! | Key index | Each client has 256 further tables, which list all its idempotency keys and do not count against its object quota. Their nodes are full at 64 KiB. They hold every result that no object's table has, and 16 bytes for each other one (34 before revision 4) |
//! | Expired nodes | A request does not read an inner node of a key index whose keys have all expired. The order knows that from the node's version, one to two days after its last write |
//! | Bound on a key index | A node below a root has at most 512 KiB, and then merges sparse pages or refuses new keys. The depth is 2 for a weight of 1, 3 up to 16, 4 up to 256, and else 5. That holds the quota with the longest replies, in at most 36 GiB, 548 GiB or 8.5 TiB for the first three depths |
//! | Replies | An object's table takes them while it has under 6 KiB, and the key index afterwards |
//! | Keys of release 0.3 | Stay in their tables, which are read for 24 hours after the upgrade: the first object's, up to 4,096 per client for absent objects, and 8 shared objects per client for shared writes |
//! | Keys of release 0.2 | Stay in their 256 tables per client. Requests read those for 24 hours of running time after the upgrade, which can cost a fetch |

use crate::{Access, AccessMode, ObjectId, Plan};

/// Returns the last node that exists on the path to `node`.
pub fn find_last_node(node: ObjectId, exists: impl Fn(ObjectId) -> bool) -> Option<ObjectId> {
    node.iter_table_path().take_while(|&node| exists(node)).last()
}

/// Replaces each [`ObjectId::table`] in `plan` by the nodes to access, and removes the reads of key
/// tables that do not exist. A request adds a child to at most one full node, which is returned.
pub fn resolve_tables(
    plan: &mut Plan,
    exists: impl Fn(ObjectId) -> bool,
    is_full: impl Fn(ObjectId) -> bool,
) -> Option<ObjectId> {
    let mut accesses = Vec::<Access>::with_capacity(plan.accesses.len());
    let mut full_node = None;
    for &access in &plan.accesses {
        let object = access.object;
        if !object.is_table_node() {
            if access.is_write() || !object.is_key_table() || exists(object) {
                accesses.push(access);
            }
            continue;
        }
        let mut last_node = find_last_node(object, &exists);
        // A plan with tables keeps at least one, by which an executor knows that it was resolved.
        if access.is_write() || !accesses.iter().any(|earlier| earlier.object.is_table_node()) {
            last_node.get_or_insert(object.get_root_node());
        }
        if access.is_write()
            && full_node.is_none()
            && last_node.is_some_and(|node| node != object && is_full(node) && exists(node))
        {
            full_node = last_node;
            last_node = object.iter_table_path().find(|node| node.get_parent_node() == full_node);
        }
        for node in last_node.into_iter().flat_map(ObjectId::iter_table_path) {
            let mode = if Some(node) == last_node { access.mode } else { AccessMode::Read };
            merge_access(&mut accesses, Access { object: node, mode });
        }
    }
    plan.accesses = accesses;
    full_node
}

/// Appends `access`, unless `accesses` has its object. A write then replaces a read.
pub(crate) fn merge_access(accesses: &mut Vec<Access>, access: Access) {
    match accesses.iter_mut().find(|earlier| earlier.object == access.object) {
        Some(earlier) if earlier.is_write() => {}
        Some(earlier) => *earlier = access,
        None => accesses.push(access),
    }
}
