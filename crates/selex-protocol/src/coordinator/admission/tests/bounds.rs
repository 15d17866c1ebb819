//! What a faulty peer or client can put into a block or a subscription.

use selex_testing::{CountingAllocator, measure_peak_bytes};
use selex_types::{
    AbortVote, BlockPayload, NoResultCause, ObjectStatement, ReplicaId, ReplySubscription,
    SelectionHints, Signature, Signed, Timestamp,
};

use super::*;
use crate::coordinator::admission::proposing::ProposalContents;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns an unsigned vote with these numbers of statements.
fn create_vote(statement_count: usize, object_statement_count: usize) -> Signed<AbortVote> {
    let zeros = vec![0; size_of::<ObjectStatement>()];
    let object_statement: ObjectStatement = selex_types::decode_prefix(&mut &zeros[..]).unwrap();
    let body = AbortVote {
        voter: ReplicaId(1),
        statements: vec![(Sequence(1), NoResultCause::ALL[3]); statement_count],
        object_statements: vec![object_statement; object_statement_count],
        deadline: Timestamp(0),
    };
    Signed { body, signature: Signature([0; 64]) }
}

fn create_largest_vote() -> Signed<AbortVote> {
    create_vote(AbortVote::MAX_STATEMENT_COUNT, AbortVote::MAX_OBJECT_STATEMENT_COUNT)
}

fn is_valid(payload: BlockPayload) -> bool {
    let mut fixture = Fixture::new();
    let (time, payload) = (fixture.context.block_clock, payload.encode());
    let block = Block { height: Height(1), time, digest: Digest::ZERO, payload };
    let block = DecodedBlock::new(&block, &[]);
    !matches!(
        fixture.admission.check_block(&fixture.context, &block, &[]),
        BlockVerdict::Invalid(_)
    )
}

#[test]
fn block_with_padded_hints_or_votes_is_invalid() {
    let with_hints = |hints| BlockPayload { hints, ..BlockPayload::default() };
    let with_vote = |vote| BlockPayload { abort_votes: vec![vote], ..BlockPayload::default() };
    let verdicts = [
        with_vote(create_largest_vote()),
        with_vote(create_vote(AbortVote::MAX_STATEMENT_COUNT + 1, 0)),
        with_vote(create_vote(0, AbortVote::MAX_OBJECT_STATEMENT_COUNT + 1)),
        with_hints(SelectionHints { chain_segments: vec![1].into(), ..Default::default() }),
    ];
    assert_eq!(verdicts.map(is_valid), [true, false, false, false]);
}

#[test]
fn full_block_has_space_for_the_largest_abort_votes() {
    const REQUEST_BYTES: usize = 2040;
    let mut fixture = Fixture::new();
    fixture.context.conditions.median_thread_count = 1000;
    fixture.advance_clock(Duration::ZERO);
    fixture.submit_modified_writes(BUSY, 0..2048, |planned| {
        let payload = vec![0; REQUEST_BYTES - get_encoded_length(&planned.request)];
        planned.request.body.command = Command::Service(payload.into());
        (planned.plan.cost_us, planned.byte_count) = (1, REQUEST_BYTES);
    });
    let Fixture { admission, context, .. } = &mut fixture;
    let vote_count = context.quorums.replica_count * AbortVote::MAX_COUNT_PER_VOTER;
    let abort_votes = vec![create_largest_vote(); vote_count];
    let mut contents = ProposalContents { abort_votes, ..Default::default() };
    let block = admission.propose(context, &mut contents, context.block_clock, &[]).unwrap();
    assert_eq!(block.abort_votes.len(), vote_count);
    assert_within(block.payload.len(), MAX_BLOCK_BYTES * 7 / 8..MAX_BLOCK_BYTES + 1);
}

#[test]
fn acknowledgement_that_has_a_sequence_number_is_applied_like_a_barrier() {
    let Fixture { admission, mut context, .. } = Fixture::new();
    let mut request = create_planned_request(BUSY, RequestNumber(0), ObjectId(1));
    let sequenced = context.state.sequence_request(&request).unwrap();
    request.request.body.command = Command::Acknowledge;
    let request = &mut SharedRequest::from(request);
    let ordered = context.state.complete_request(admission.get_service(), request, sequenced);
    assert!(matches!(ordered.decision, Err(Ok(reply)) if reply.is_empty()));
}

#[test]
fn subscriptions_of_all_connections_take_under_200_mib() {
    const CONNECTION_COUNT: usize = 64;
    const MAX_CONNECTION_COUNT: usize = 16_384;
    let Fixture { mut admission, context, mut outbox, .. } = Fixture::new();
    let create_key = |index: usize| PublicKey(Digest::of_bytes(&index.to_le_bytes()).0);
    let keys = Vec::from_iter((0..2 * ReplySubscription::MAX_KEY_COUNT).map(create_key));
    let ((), peak_bytes) = measure_peak_bytes(|| {
        for index in 0..CONNECTION_COUNT {
            let secret = Digest([index as u8; 32]);
            let proof = AddressProof::new(secret, context.quorums, context.config.replica);
            for keys in keys.chunks(700) {
                let subscription = ReplySubscription {
                    proof: Some(proof.clone()),
                    keys: keys.to_vec(),
                    options: Default::default(),
                };
                let connection = ConnectionId(index as _);
                admission.handle_subscription(&context, &mut outbox, connection, &subscription);
            }
        }
    });
    assert_within(peak_bytes / CONNECTION_COUNT * MAX_CONNECTION_COUNT, 128 << 20..200 << 20);
}
