//! The memory that decoding a peer's or a client's message takes.

use borsh::BorshDeserialize;
use bytes::Bytes;
use proptest::prelude::*;
use selex_testing::{CountingAllocator, generate_mutation, measure_peak_bytes};
use selex_types::limits::*;
use selex_types::*;

use crate::certificate::{create_certificate, create_vote};
use crate::snapshot::create_snapshot;
use crate::{CLUSTER, create_config, create_key, create_membership};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Borsh allocates up to this much for a byte string before it reads the string.
const PREALLOCATED_BYTES: usize = 1 << 20;

/// Returns whether `bytes` are valid. Panics if decoding them takes more than 8 times their size.
fn decode_within_bound<T: BorshDeserialize>(bytes: &[u8]) -> bool {
    let (result, peak_bytes) = measure_peak_bytes(|| decode::<T>(bytes));
    let limit = 8 * bytes.len() + PREALLOCATED_BYTES + (256 << 10);
    assert!(peak_bytes <= limit, "decoding {} bytes took {peak_bytes}", bytes.len());
    result.is_ok()
}

/// Returns `count` times the item whose encoding is zeros.
fn create_list<T: BorshDeserialize + Clone>(count: usize) -> Vec<T> {
    vec![decode_prefix(&mut &[0; 1024][..]).unwrap(); count]
}

/// Returns one message for each limited list, which has `excess_count` items more than its limit.
fn list_peer_messages(excess_count: usize) -> Vec<PeerMessage> {
    let exceed = |limit: usize| limit + excess_count;
    let create_inventory = |client_count: usize, dataset_count| {
        let clients = (0..client_count as u32).map(ClientId).collect();
        PeerMessage::HistoryInventory(HistoryInventory {
            refusals: HistoryRefusals { is_full: false, clients },
            missing_datasets: create_list(dataset_count),
            ..create_list::<HistoryInventory>(1).remove(0)
        })
    };
    let create_checkpoint = |vote_count, replica_count| {
        let certificate = create_certificate(vec![create_vote(0, &[true]); vote_count]);
        let mut manifest = Box::new(create_snapshot([]).manifest().clone());
        manifest.control.replicas = create_list(replica_count);
        PeerMessage::SyncResponse(SyncResponse::Checkpoint { certificate, manifest })
    };
    let create_abort_vote = |statement_count, object_statement_count| {
        let vote = AbortVote {
            object_statements: create_list(object_statement_count),
            ..AbortVote::new(ReplicaId(0), create_list(statement_count), Timestamp(0))
        };
        PeerMessage::AbortVote(create_key(0).sign(CLUSTER, vote))
    };
    let membership = create_membership(4);
    let members = vec![membership.members[0].clone(); exceed(MAX_REPLICA_COUNT)];
    let mut worker = vec![0; 1024];
    worker[2 + 32 + 4 + 2 + 64] = 1;
    let worker: WorkerInfo = decode_prefix(&mut &worker[..]).unwrap();
    vec![
        PeerMessage::ReceiptQuery(create_list(exceed(8192))),
        PeerMessage::NoResult(create_list(exceed(4096))),
        PeerMessage::CostFactors(create_list(exceed(64))),
        PeerMessage::MissingQuery(create_list(exceed(256))),
        PeerMessage::Missing {
            stable_height: Height(0),
            applied_sequence: Sequence(0),
            versions: create_list(exceed(1 << 16)),
        },
        PeerMessage::Announcement {
            membership: Membership { members, ..membership.clone() },
            workers: Vec::new(),
        },
        PeerMessage::Announcement { membership, workers: vec![worker; exceed(MAX_WORKER_COUNT)] },
        create_inventory(exceed(HistoryRefusals::MAX_CLIENT_COUNT), 0),
        create_inventory(0, exceed(MAX_FORMER_DATASET_COUNT)),
        create_checkpoint(exceed(MAX_REPLICA_COUNT), 4),
        create_checkpoint(4, exceed(MAX_REPLICA_COUNT)),
        create_abort_vote(exceed(AbortVote::MAX_STATEMENT_COUNT), 0),
        create_abort_vote(0, exceed(AbortVote::MAX_OBJECT_STATEMENT_COUNT)),
    ]
}

/// The responses are the largest that have the shortest encodings.
fn list_fetch_messages(excess_count: usize) -> Vec<FetchMessage> {
    let page_count = MAX_PAGE_COUNT + excess_count;
    let create_response = |page| FetchMessage::Response {
        fetch_id: 1,
        delta: Some(ObjectDelta { pages: vec![page; page_count] }),
    };
    let key = ObjectVersion { object: ObjectId(1), version: Sequence(1) };
    vec![
        FetchMessage::Request { fetch_id: 1, key, base: create_list(page_count) },
        FetchMessage::RequestWithDigest {
            fetch_id: 1,
            key,
            digest: selex_types::Digest::ZERO,
            base: create_list(page_count),
        },
        create_response(None),
        create_response(Some(vec![0; PAGE_BYTES].into())),
        create_response(Some(ChangedPage::Appended {
            kept_bytes: 0,
            suffix: Bytes::new(),
            is_full: true,
        })),
    ]
}

#[test]
fn list_of_a_peer_is_accepted_exactly_up_to_its_limit() {
    for excess_count in [0, 1] {
        let is_valid = |message| decode_within_bound::<PeerMessage>(&encode(&message));
        let verdicts = Vec::from_iter(list_peer_messages(excess_count).into_iter().map(is_valid));
        assert_eq!(verdicts, vec![excess_count == 0; verdicts.len()]);
    }
}

#[test]
fn fetch_message_is_accepted_up_to_the_largest_object_and_is_not_expanded() {
    for excess_count in [0, 1] {
        let is_valid = |message| decode_within_bound::<FetchMessage>(&encode(&message));
        let verdicts = Vec::from_iter(list_fetch_messages(excess_count).into_iter().map(is_valid));
        assert_eq!(verdicts, vec![excess_count == 0; verdicts.len()]);
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn mutated_message_takes_memory_in_proportion_to_its_size(
        index: prop::sample::Index,
        mutation in generate_mutation(),
    ) {
        let mutate = |bytes: Bytes| mutation.apply_to(&bytes);
        decode_within_bound::<PeerMessage>(&mutate(encode(index.get(&list_peer_messages(0)))));
        decode_within_bound::<FetchMessage>(&mutate(encode(index.get(&list_fetch_messages(0)))));
    }
}
