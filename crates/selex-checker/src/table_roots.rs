//! The expected bytes of the growing tables that still have one node.
//!
//! The serial execution keeps each entry in a deepest node, since the blocks decide when a table
//! grows. Until it does, its root is the result of inserting those entries in the requests' order.

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use selex_service::copy_new_entries;
use selex_types::{Digest, Object, ObjectId, Revision, Timestamp};

/// A deepest node before and after one request.
pub(crate) struct NodeWrite {
    pub node: ObjectId,
    pub input: Object,
    pub output: Object,
    pub revision: Revision,
}

#[derive(Default)]
pub(crate) struct TableRoots {
    roots: HashMap<ObjectId, Object>,
    /// The roots whose bytes the clients' records do not determine.
    unknown_roots: HashSet<ObjectId>,
    /// For a root of a key index, the roots that its keys' requests also wrote. Those decide which
    /// replies it has.
    scope_roots: HashMap<ObjectId, HashSet<ObjectId>>,
}

impl TableRoots {
    /// Returns whether the table that has `node` is still compared.
    pub fn is_compared(&self, node: ObjectId) -> bool {
        !self.unknown_roots.contains(&node.get_root_node())
    }

    /// Applies the writes of consecutive `requests`, each with its running time. Different tables
    /// are updated in parallel.
    pub fn apply_writes(&mut self, requests: Vec<(Vec<NodeWrite>, Timestamp)>) {
        for (writes, _) in &requests {
            let roots = writes.iter().map(|write| write.node.get_root_node());
            if let Some(index) = roots.clone().find(|root| root.is_key_index_node())
                && self.is_compared(index)
            {
                self.scope_roots
                    .entry(index)
                    .or_default()
                    .extend(roots.filter(|&root| root != index));
            }
        }
        let moved_replies = self.apply_to_tables(&requests, false, &HashMap::default());
        self.apply_to_tables(&requests, true, &moved_replies);
    }

    /// Applies the writes of key indexes if `is_index`, and else the others. Returns the replies that
    /// belong in a key index instead, by the index of their request.
    fn apply_to_tables(
        &mut self,
        requests: &[(Vec<NodeWrite>, Timestamp)],
        is_index: bool,
        moved_replies: &HashMap<usize, Vec<u8>>,
    ) -> HashMap<usize, Vec<u8>> {
        let mut tables = HashMap::<ObjectId, (Object, Vec<_>)>::default();
        for (index, (writes, _)) in requests.iter().enumerate() {
            for write in writes.iter().filter(|write| write.node.is_key_index_node() == is_index) {
                let id = write.node.get_root_node();
                if self.is_compared(id) {
                    let take_root = || (self.roots.remove(&id).unwrap_or_default(), Vec::new());
                    tables.entry(id).or_insert_with(take_root).1.push((index, write));
                }
            }
        }
        let roots = tables.into_par_iter().map(|(id, (root, writes))| {
            let mut replies = Vec::new();
            let root = writes.into_iter().try_fold(root, |root, (index, write)| {
                let NodeWrite { input, output, revision, .. } = write;
                let (mut reply, now) = (moved_replies.get(&index).cloned(), requests[index].1);
                let root =
                    copy_new_entries((id, root), [input, output], now, *revision, &mut reply);
                replies.extend(reply.map(|reply| (index, reply)));
                root.ok().filter(|root| root.len() <= id.get_full_node_bytes())
            });
            (id, root, replies)
        });
        let mut all_replies = HashMap::default();
        for (id, root, replies) in roots.collect::<Vec<_>>() {
            all_replies.extend(replies);
            match root {
                Some(root) => drop(self.roots.insert(id, root)),
                None => self.exclude_tables([id]),
            }
        }
        all_replies
    }

    /// Ends the comparison of each table that has one of `objects` as a node.
    pub fn exclude_tables(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        for node in objects.into_iter().filter(|object| object.is_table_node()) {
            self.roots.remove(&node.get_root_node());
            self.unknown_roots.insert(node.get_root_node());
        }
    }

    /// Returns each comparable root with its expected digest and that in `digests`. An empty root
    /// counts as absent, since a request that inserts nothing creates one.
    pub fn list_digests(
        &mut self,
        digests: &HashMap<ObjectId, Digest>,
    ) -> Vec<(ObjectId, Option<Digest>, Option<Digest>)> {
        let nodes = digests.keys().copied().filter(|object| object.is_table_node());
        let children = nodes.clone().filter(|&node| node != node.get_root_node());
        self.exclude_tables(children);
        let indexes =
            self.scope_roots.iter().filter(|(_, roots)| !roots.is_disjoint(&self.unknown_roots));
        self.exclude_tables(Vec::from_iter(indexes.map(|(&index, _)| index)));
        let mut ids = Vec::from_iter(nodes.chain(self.roots.keys().copied()));
        ids.retain(|id| !self.unknown_roots.contains(&id.get_root_node()));
        ids.sort_unstable();
        ids.dedup();
        let empty_digest = Object::default().digest();
        let omit_empty = |digest: Option<Digest>| digest.filter(|&digest| digest != empty_digest);
        let find_digests = |id| {
            let expected = self.roots.get(&id).map(Object::digest);
            (id, omit_empty(expected), omit_empty(digests.get(&id).copied()))
        };
        ids.into_iter().map(find_digests).collect()
    }
}
