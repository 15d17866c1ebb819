//! Copies of a signed request, which a faulty replica submits or proposes.

use selex_types::timing::GRACE_PERIOD;
use selex_types::{AdditionalKey, Refusal, Request, SessionId};

use super::arrivals::{FIRST_READ_OBJECT, create_fixture};
use super::*;

const READ_ONLY_KEY: PublicKey = PublicKey([1; 32]);

/// Returns a fixture with two reads of `BUSY` that no session retains: one has a large reply, and the other a
/// read-only key.
fn create_reads() -> (Fixture, [Request; 2]) {
    let mut fixture = create_fixture();
    fixture.lifetime = 30_000 * MILLISECOND;
    fixture.modify_client(BUSY, |record| {
        let key = AdditionalKey { key: READ_ONLY_KEY, roles: None, is_read_only: true };
        record.add_key(key).unwrap();
    });
    let mut barrier = fixture.create_request(BUSY, 2);
    (barrier.body.key, barrier.body.command) = (READ_ONLY_KEY, Command::Barrier);
    let reads = [fixture.create_large_read(BUSY, 1), barrier];
    (fixture, reads)
}

impl Fixture {
    pub(super) fn modify_client(
        &mut self,
        client: ClientId,
        modify_record: impl FnOnce(&mut ClientRecord),
    ) {
        let registry = &mut self.context.state.registry;
        let mut tables = vec![selex_types::ClientTable::new(); selex_types::CLIENT_PARTITION_COUNT];
        for (id, record) in registry.iter() {
            tables[selex_types::get_client_partition(id)].insert(id, Arc::new(record.clone()));
        }
        let table = &mut tables[selex_types::get_client_partition(client)];
        modify_record(Arc::make_mut(table.get_mut(&client).unwrap()));
        *registry = crate::coordinator::state::Registry::new(tables);
    }

    fn create_large_read(&self, client: ClientId, number: u64) -> Request {
        let mut request = self.create_request(client, number);
        request.body.command = Command::Service(encode(&ObjectId(FIRST_READ_OBJECT)));
        request
    }

    fn has_vote(&mut self, requests: &[&Request], ancestors: &[Block]) -> bool {
        let block = self.create_block(requests.iter().copied().cloned().collect());
        let block = DecodedBlock::new(&block, &[]);
        let verdict = self.admission.check_block(&self.context, &block, ancestors);
        matches!(verdict, BlockVerdict::Valid { .. })
    }

    /// Returns the response to a poll for `request`.
    fn fetch_response(&mut self, request: &Request) -> ServerMessage {
        let body = &request.body;
        let poll = (body.id, request.compute_digest(), body.get_deadline().unwrap());
        self.admission.handle_poll(&self.context, &mut self.outbox, ConnectionId(7), poll);
        let messages = self.outbox.drain().into_iter().filter_map(|action| match action {
            OrderingAction::SendToClient { message, .. } => Some(message),
            _ => None,
        });
        { messages }.next_back().unwrap()
    }
}

#[test]
fn read_whose_reply_is_evicted_is_not_admitted_again() {
    let (mut fixture, reads) = create_reads();
    fixture.forward_requests(&reads);
    assert_eq!(fixture.order_and_skip_requests(), (2, 0));
    for first in (1..1200).step_by(20) {
        let others = (first..first + 20).map(|number| fixture.create_large_read(OTHER, number));
        fixture.apply_block(&fixture.create_block(others.collect()));
    }
    // This one makes the session known, so that its earlier numbers could bypass the pool.
    fixture.forward_numbers(BUSY, [3]);
    assert_eq!(fixture.order_and_skip_requests(), (1, 0));
    fixture.forward_requests(&reads);
    assert_eq!(fixture.admission.count_pooled_requests(), 0);

    let request_digest = reads[0].compute_digest();
    let refusal = ServerMessage::Refusal { request_digest, reason: Refusal::NotReady };
    assert_eq!(fixture.fetch_response(&reads[0]), refusal);
    fixture.advance_clock(GRACE_PERIOD);
    let reply = ServerMessage::Reply { request_digest, answer: Answer::SessionClosed };
    assert_eq!(fixture.fetch_response(&reads[0]), reply);

    fixture.advance_clock(20_000 * MILLISECOND);
    fixture.forward_requests(&reads);
    assert_eq!(fixture.admission.count_pooled_requests(), 0);
    fixture.advance_clock(fixture.lifetime);
    assert!(
        fixture
            .admission
            .recent_reads
            .find_disposition(request_digest, fixture.context.now)
            .is_none()
    );
}

#[test]
fn leader_repeats_a_read_at_most_once_and_not_on_its_signers_account() {
    for (index, is_admitted) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut fixture, reads) = create_reads();
        let read = &reads[index];
        if is_admitted {
            fixture.forward_requests(std::slice::from_ref(read));
        }
        let block = fixture.create_block(vec![read.clone()]);
        assert!(!fixture.has_vote(&[read, read], &[]), "twice in one block");
        assert!(!fixture.has_vote(&[read], std::slice::from_ref(&block)), "in its parent");
        assert!(fixture.has_vote(&[read], &[]));
        let account = fixture.context.state.registry.get_account(&read.body);
        assert_eq!(fixture.apply_block(&block), [Some(account)]);
        assert!(fixture.has_vote(&[read], &[]), "from a leader that has skipped the first block");
        assert_eq!(fixture.apply_block(&block), [Some(planning::ANONYMOUS_ACCOUNT)]);
        assert!(!fixture.has_vote(&[read], &[]), "for the third time");
    }
}

#[test]
fn applied_acknowledgement_is_not_admitted_again() {
    let mut fixture = create_fixture();
    let mut request = fixture.create_request(BUSY, 1);
    (request.body.acknowledged, request.body.command) = (RequestNumber(1), Command::Acknowledge);
    fixture.forward_requests(std::slice::from_ref(&request));
    assert_eq!(fixture.order_and_skip_requests(), (0, 1));
    fixture.forward_requests(&[request]);
    assert_eq!(fixture.admission.count_pooled_requests(), 0);
}

#[test]
fn sessions_do_not_end_the_polled_request_of_a_read_only_key() {
    let (mut fixture, [_, mut read]) = create_reads();
    read.body.id.session = SessionId(5);
    fixture.modify_client(BUSY, |record| record.session_floor = SessionId(6));
    let (request_digest, reason) = (read.compute_digest(), Refusal::UnknownRequest);
    assert_eq!(fixture.fetch_response(&read), ServerMessage::Refusal { request_digest, reason });
}

#[test]
fn read_without_a_result_is_not_ordered_again_after_its_deadline() {
    let (mut fixture, [read, _]) = create_reads();
    let block = fixture.create_block(vec![read.clone()]);
    let Fixture { admission, context, outbox, .. } = &mut fixture;
    let block = admission.begin_final_block(context, &block).unwrap();
    let mut sequenced = context.state.sequence_request(&block.requests[0]).unwrap();
    admission.handle_ordered_request(context, outbox, &block, &block.requests[0], &mut sequenced);
    admission.backlog.apply_oldest(None);
    fixture.advance_clock(2 * fixture.lifetime);
    fixture.forward_requests(&[fixture.create_large_read(BUSY, 1)]);
    assert_eq!(fixture.admission.count_pooled_requests(), 0);

    sequenced.result_slot.0.set(Err(selex_types::Failure::Aborted)).unwrap();
    fixture.advance_clock(GRACE_PERIOD);
    let response = fixture.fetch_response(&read);
    assert!(matches!(response, ServerMessage::Reply { answer: Answer::Ordered { .. }, .. }));
    fixture.advance_clock(fixture.lifetime);
    let response = fixture.fetch_response(&read);
    assert!(matches!(response, ServerMessage::Reply { answer: Answer::Expired { .. }, .. }));
}
