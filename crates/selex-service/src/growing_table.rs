//! Chooses the nodes of a growing table that a request accesses (journal/growing-tables.md).
//!
//! A table is a trie whose nodes are [`crate::RetentionTable`] objects. A request reads the nodes
//! that exist on its key's path, and inserts into the last one, or into a new child if that is full.
//! Entries never move and nodes are never removed, so no result depends on when a table grew.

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
