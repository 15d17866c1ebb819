//! Delays the writes of an object's table that its nodes might have no space for.
//!
//! A node gets children only once a stable checkpoint shows that it is full, and an insertion beyond
//! its largest size is a final rejection (journal/bugs/quota-2-source-fills-a-shared-table.md). An insertion
//! adds at most one page, so a node's certified size and its table's unfinished writes bound its size.
//!
//! A key index is exempt: it refuses only its own client's new keys, which can be sent again.

use selex_types::limits::{MAX_ACCESS_COUNT, MAX_OBJECT_BYTES, PAGE_BYTES, TABLE_NODE_BYTES};
use selex_types::{ObjectId, Plan, Sequence};

use super::backlog::subtract_from_entry;
use super::{PlannedRequest, StoredInputs};
use crate::RandomHashMap;
use crate::coordinator::exchange::NodeSize;
use crate::coordinator::ordering::Context;

/// The difference between the largest size classes, by which a node can exceed its stated size.
const SIZE_CLASS_STEP: usize = MAX_OBJECT_BYTES / 16;
/// A write waits while its node could reach this size.
const MAX_NODE_BYTES: usize = MAX_OBJECT_BYTES - 3 * SIZE_CLASS_STEP;
/// Further space for overdue writes with a low priority, which normal ones would otherwise starve.
const RESERVE_BYTES: usize = SIZE_CLASS_STEP;
// The last step is for the admitted request's own insertions, including its key.
const _: () = assert!((MAX_ACCESS_COUNT + 1) * PAGE_BYTES <= SIZE_CLASS_STEP);

#[derive(Default)]
pub(super) struct TableSpace {
    /// The number of unfinished writes of each table, by its root.
    write_counts: RandomHashMap<ObjectId, u64>,
    /// The full nodes that have changed after the stable checkpoint.
    recent_sizes: RandomHashMap<ObjectId, NodeSize>,
}

impl TableSpace {
    pub fn add_writes(&mut self, plan: &Plan) {
        for table in iter_written_tables(plan) {
            *self.write_counts.entry(table.get_root_node()).or_default() += 1;
        }
    }

    pub fn remove_writes(&mut self, plan: &Plan) {
        for table in iter_written_tables(plan) {
            subtract_from_entry(&mut self.write_counts, table.get_root_node(), 1);
        }
    }

    /// Returns whether `size` brings its node to the limit. Outcomes are certified in any order.
    pub fn record_size(&mut self, size: NodeSize) -> bool {
        let was_at_limit = self.is_at_limit(size.node);
        let latest = self.recent_sizes.entry(size.node).or_insert(size);
        if latest.sequence < size.sequence {
            *latest = size;
        }
        !was_at_limit && self.is_at_limit(size.node)
    }

    /// Returns whether an outcome after the stable checkpoint shows that `node` is full.
    pub fn is_certified_full(&self, node: ObjectId) -> bool {
        self.recent_sizes.contains_key(&node)
    }

    fn is_at_limit(&self, node: ObjectId) -> bool {
        self.recent_sizes.get(&node).is_some_and(|size| size.byte_count >= MAX_NODE_BYTES)
    }

    /// Discards the sizes that a stable checkpoint through `last` has.
    pub fn discard_sizes_through(&mut self, last: Sequence) {
        self.recent_sizes.retain(|_, size| size.sequence > last);
    }

    /// Returns whether `plan` writes a node that has no space until a further checkpoint is stable.
    pub fn needs_checkpoint(&self, context: &Context, plan: &Plan) -> bool {
        !self.recent_sizes.is_empty()
            && iter_written_tables(plan)
                .filter_map(|table| find_written_node(context, &StoredInputs::default(), table))
                .any(|node| self.is_at_limit(node))
    }

    /// Returns the root of a table that might have no space for a write of `request`, if each table also
    /// has `added_count` further writes.
    pub fn find_blocking_table(
        &self,
        context: &Context,
        request: &PlannedRequest,
        may_use_reserve: bool,
        added_count: u64,
    ) -> Option<ObjectId> {
        let limit = MAX_NODE_BYTES + if may_use_reserve { RESERVE_BYTES } else { 0 };
        let (mut tables, inputs) =
            (iter_written_tables(request.get_declared_plan()), &request.stored_inputs);
        let table = tables.find(|&table| {
            self.compute_size_bound(context, inputs, table) + added_count as usize * PAGE_BYTES
                >= limit
        })?;
        Some(table.get_root_node())
    }

    /// Returns the size that the node for a write of `table` can have after the unfinished writes.
    fn compute_size_bound(
        &self,
        context: &Context,
        inputs: &StoredInputs,
        table: ObjectId,
    ) -> usize {
        let get_byte_count = |node| match self.recent_sizes.get(&node) {
            Some(size) => size.byte_count,
            None => inputs.get_size_class(&context.state.base, node).get_byte_count() as usize,
        };
        let may_be_full =
            !self.recent_sizes.is_empty() || inputs.may_have_full_node(&context.state.base);
        let node = may_be_full.then(|| find_written_node(context, inputs, table));
        let byte_count = node.flatten().map_or(0, get_byte_count);
        let write_count = self.write_counts.get(&table.get_root_node()).copied().unwrap_or(0);
        byte_count.max(TABLE_NODE_BYTES) + write_count as usize * PAGE_BYTES
    }
}

fn iter_written_tables(plan: &Plan) -> impl Iterator<Item = ObjectId> {
    plan.iter_writes().filter(|object| object.is_object_table_node())
}

/// Returns the node that a write of `table` in this replica's next block gets, unless that is a new one.
fn find_written_node(
    context: &Context,
    inputs: &StoredInputs,
    table: ObjectId,
) -> Option<ObjectId> {
    let common_checkpoint = context.conditions.common_checkpoint.as_deref();
    let node = context.state.find_last_node(inputs, table)?;
    (!context.state.may_declare_full(inputs, node, common_checkpoint)).then_some(node)
}
