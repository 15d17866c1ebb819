//! Frees the space of a table node's expired entries (journal/bugs/K28-keys-in-another-firms-table.md).
//!
//! A compaction is a request like any other to the replicas, except that it does not call the service.

use crate::{Access, AccessMode, Context, ObjectId, Plan};

/// About what a full node takes.
const COST_US: u32 = 4000;

/// Returns the plan of [`selex_types::AdminCommand::CompactTableNode`].
pub fn plan_compaction(node: ObjectId) -> Result<Plan, String> {
    if !node.is_object_table_node() {
        return Err(format!("object {node} is no node of an object's table"));
    }
    let accesses = vec![Access { object: node, mode: AccessMode::Write }];
    Ok(Plan { accesses, cost_us: COST_US, max_reply_bytes: 0 })
}

/// A service's plan has the parent of each table, and only a request with a key loses that.
pub(crate) fn is_compaction(context: &Context, plan: &Plan) -> bool {
    context.idempotency_key.is_none()
        && matches!(plan.accesses[..], [access] if access.object.is_table_node())
}
