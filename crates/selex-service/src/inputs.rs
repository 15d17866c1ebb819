//! Gives views of the objects of one execution, whichever table nodes the order has chosen.

use crate::{Access, AccessMode, Context, Object, ObjectId, ObjectView, Plan, Revision};

/// The plan of a task, with one object per access.
#[derive(Clone, Copy)]
pub(crate) struct Inputs<'a> {
    pub plan: &'a Plan,
    pub objects: &'a [Object],
    revision: Revision,
}

impl<'a> Inputs<'a> {
    pub fn new(context: &Context, plan: &'a Plan, objects: &'a [Object]) -> Self {
        Self { plan, objects, revision: context.revision }
    }

    /// Returns a view of `object`, which is empty if it is `None`.
    fn create_object_view(self, access: Access, object: Option<&Object>) -> ObjectView {
        ObjectView::for_revision(access, object.cloned().unwrap_or_default(), self.revision)
    }

    fn iter_outputs(self) -> impl Iterator<Item = (Access, &'a Object)> {
        self.plan.accesses.iter().copied().zip(self.objects).filter(|pair| pair.0.is_write())
    }

    /// Returns the view at `index` of [`Self::create_outputs`].
    pub fn create_output(self, index: usize) -> ObjectView {
        let (access, object) = self.iter_outputs().nth(index).expect("the plan has the write");
        self.create_object_view(access, Some(object))
    }

    /// Returns a view of each object that the plan writes.
    pub fn create_outputs(self) -> Vec<ObjectView> {
        let mut views = Vec::with_capacity(self.iter_outputs().count());
        let create_view = |(access, object)| self.create_object_view(access, Some(object));
        views.extend(self.iter_outputs().map(create_view));
        views
    }

    /// Returns the view for an `access` from before [`crate::resolve_tables`]. A table that the plan
    /// lacks is empty.
    pub fn create_view(self, access: Access) -> ObjectView {
        let create_view = |access, object| self.create_object_view(access, object);
        if access.object.is_dataset() {
            let mut versions = self.plan.accesses.iter().map(|other| other.object);
            let version = versions.find(|other| other.with_dataset_number(None) == access.object);
            return create_view(access, version.and_then(|version| self.find_object(version)));
        }
        if !access.object.is_table_node() {
            return create_view(access, self.find_object(access.object));
        }
        let mut nodes = self.iter_path(access.object).map(|(_, node)| node);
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
        self.iter_path(object).next_back().map_or(object, |(id, _)| id)
    }

    /// Iterates over the plan's nodes on the path to `table`, from the root on.
    fn iter_path(self, table: ObjectId) -> impl DoubleEndedIterator<Item = (ObjectId, &'a Object)> {
        table.iter_table_path().filter_map(move |id| Some((id, self.find_object(id)?)))
    }

    pub fn find_object(self, object: ObjectId) -> Option<&'a Object> {
        self.objects.get(self.plan.accesses.iter().position(|access| access.object == object)?)
    }
}
