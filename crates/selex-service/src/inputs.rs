//! Gives views of the objects of one execution, whichever table nodes the order has chosen.

use crate::{Access, AccessMode, Object, ObjectId, ObjectView, Plan};

/// The plan of a task, with one object per access.
#[derive(Clone, Copy)]
pub(crate) struct Inputs<'a> {
    pub plan: &'a Plan,
    pub objects: &'a [Object],
}

impl Inputs<'_> {
    /// Returns a view of each object that the plan writes.
    pub fn create_outputs(self) -> Vec<ObjectView> {
        let writes = self.plan.accesses.iter().zip(self.objects).filter(|pair| pair.0.is_write());
        writes.map(|(&access, object)| ObjectView::new(access, object.clone())).collect()
    }

    /// Returns the view for an `access` from before [`crate::resolve_tables`]. A table that the plan
    /// lacks is empty.
    pub fn create_view(self, access: Access) -> ObjectView {
        let create_view = |access, object: Option<&Object>| {
            ObjectView::new(access, object.cloned().unwrap_or_default())
        };
        if access.object.is_dataset() {
            let mut versions = self.plan.accesses.iter().map(|other| other.object);
            let version = versions.find(|other| other.with_dataset_number(None) == access.object);
            return create_view(access, version.and_then(|version| self.find_object(version)));
        }
        if !access.object.is_table_node() {
            return create_view(access, self.find_object(access.object));
        }
        let mut nodes = access.object.iter_table_path().filter_map(|node| self.find_object(node));
        let mut view = create_view(access, nodes.next_back());
        let read = Access { mode: AccessMode::Read, ..access };
        view.ancestors.extend(nodes.rev().map(|node| create_view(read, Some(node))));
        view
    }

    /// Returns whether the plan has `object`, or a node on the path to it.
    pub fn contains_table(self, object: ObjectId) -> bool {
        self.find_object(self.resolve_id(object)).is_some()
    }

    /// Returns the index in [`Self::create_outputs`] for a write of `object` from before
    /// [`crate::resolve_tables`].
    pub fn find_output_index(self, object: ObjectId) -> Option<usize> {
        let resolved = self.resolve_id(object);
        self.plan.iter_writes().position(|written| written == resolved)
    }

    /// Returns the last node of the plan on the path to `object`, or else `object`.
    pub fn resolve_id(self, object: ObjectId) -> ObjectId {
        if !object.is_table_node() {
            return object;
        }
        object.iter_table_path().rfind(|&node| self.find_object(node).is_some()).unwrap_or(object)
    }

    pub fn find_object(&self, object: ObjectId) -> Option<&Object> {
        self.objects.get(self.plan.accesses.iter().position(|access| access.object == object)?)
    }
}
