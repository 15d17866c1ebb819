use selex_types::{Access, AccessMode, ClientId, FaultKind, ObjectId, RequestNumber};

use super::*;
use crate::coordinator::testing::{create_context, create_planned_request};

const SEQUENCE: Sequence = Sequence(10_000);
const OLD: Sequence = Sequence(1);
const RECENT: Sequence = Sequence(9_990);

struct Fixture {
    control: ControlState,
    placement: Placement,
    thread_count: u16,
    /// They have no maintainer in common.
    objects: [ObjectId; 2],
}

impl Fixture {
    fn new() -> Self {
        let control = create_context(1).state.control.clone();
        let placement = control.create_placement();
        let mut fixture = Self { control, placement, thread_count: 1, objects: [ObjectId(0); 2] };
        while !fixture.get_maintainers(0).intersection(fixture.get_maintainers(1)).is_empty() {
            fixture.objects[1].0 += 1;
        }
        fixture
    }

    fn get_bucket(&self, index: usize) -> BucketId {
        self.placement.get_bucket(self.objects[index])
    }

    fn get_maintainers(&self, index: usize) -> ReplicaSet {
        self.placement.get_maintainers(self.get_bucket(index), ReplicaSet::EMPTY)
    }

    fn set_loads(&mut self, replicas: ReplicaSet, load_us: u64) {
        for replica in replicas.iter() {
            self.control.replicas[replica.index()].excess_load_us = load_us;
        }
    }

    /// Assigns a request for the first objects, which have the sizes and versions of `inputs`.
    /// In its block it follows a request that is not executed.
    fn assign_request(&self, mode: AccessMode, inputs: &[(usize, Sequence)]) -> Assignment {
        let sizes = std::iter::once(1 << 20).chain(inputs.iter().map(|input| input.0));
        let size_classes = sizes.map(|size| SizeClass::from_byte_count(size).0).collect();
        let hints =
            SelectionHints { thread_count: self.thread_count, size_classes, ..Default::default() };
        let mut control = self.control.clone();
        let mut selector = Selector::new(&mut control, &hints, 0);
        let mut request = create_planned_request(ClientId(1), RequestNumber(0), ObjectId(0));
        selector.begin_request(&request.plan);
        let objects = &self.objects[..inputs.len()];
        request.plan.accesses = objects.iter().map(|&object| Access { object, mode }).collect();
        selector.begin_request(&request.plan);
        let versions = inputs.iter().map(|input| Some(input.1)).collect();
        selector.select_executors(&mut control, &self.placement, SEQUENCE, &request, versions)
    }
}

#[test]
fn request_runs_at_its_largest_object() {
    let fixture = Fixture::new();
    for (sizes, index) in [([300_000, 100_000], 0), ([2 << 20, 8 << 20], 1)] {
        let assignment = fixture.assign_request(AccessMode::Write, &sizes.map(|size| (size, OLD)));
        assert_eq!(assignment.primary_bucket, fixture.get_bucket(index));
        for executor in assignment.executors.iter() {
            let anchor = assignment.get_anchor(executor);
            assert!(
                anchor.bucket == fixture.get_bucket(index) && anchor.holders.contains(executor)
            );
        }
    }
}

#[test]
fn replica_without_the_largest_object_uses_the_one_that_it_stores() {
    let fixture = Fixture::new();
    let assignment = fixture.assign_request(AccessMode::Read, &[(300_000, OLD), (100, OLD)]);
    let replicas = fixture.get_maintainers(1).difference(assignment.anchors[0].holders);
    let replica = replicas.iter().next().unwrap();
    assert_eq!(assignment.get_anchor(replica).bucket, fixture.get_bucket(1));
}

#[test]
fn load_that_moves_a_request_grows_with_its_size_and_the_thread_count() {
    let mut fixture = Fixture::new();
    let maintainers = fixture.get_maintainers(0);
    fixture.set_loads(maintainers, 40_000);
    for (byte_count, thread_count, expected_maintainer_count) in
        [(1000, 10, 0), (1 << 20, 10, 4), (1000, 160, 4), (8 << 20, 1, 0)]
    {
        fixture.thread_count = thread_count;
        let executors = fixture.assign_request(AccessMode::Read, &[(byte_count, OLD)]).executors;
        let count = executors.intersection(maintainers).len();
        assert_eq!(count, expected_maintainer_count, "{byte_count} bytes, {thread_count} threads");
    }
}

#[test]
fn standbys_replace_busy_maintainers_first() {
    let mut fixture = Fixture::new();
    let maintainers = fixture.get_maintainers(0);
    fixture.set_loads(maintainers, 6_000);
    let executors = fixture.assign_request(AccessMode::Read, &[(200_000, OLD)]).executors;
    let standbys = fixture.placement.get_standbys(fixture.get_bucket(0));
    assert_eq!(executors.difference(maintainers), standbys);
}

#[test]
fn write_stays_with_its_most_recently_written_object_at_any_load() {
    let mut fixture = Fixture::new();
    let maintainers = fixture.get_maintainers(1);
    fixture.set_loads(maintainers, 1_000_000);
    let inputs = [(1 << 20, RECENT), (100, RECENT.next())];
    assert_eq!(fixture.assign_request(AccessMode::Write, &inputs).executors, maintainers);
    let readers = fixture.assign_request(AccessMode::Read, &inputs).executors;
    assert!(readers.intersection(maintainers).is_empty());
}

#[test]
fn proposer_excludes_at_most_f_replicas_besides_the_demoted_ones() {
    let mut control = Fixture::new().control;
    control.replicas[9].demotion = Some(FaultKind::Silent);
    let hints =
        SelectionHints { load_corrections_us: vec![AVOID_REPLICA; 10], ..Default::default() };
    let selector = Selector::new(&mut control, &hints, 4000);
    assert_eq!(selector.excluded, [0, 1, 2, 9].map(ReplicaId).into_iter().collect());
}
