//! Requests of known sessions, which bypass the pool.

use selex_service::ObjectView;
use selex_types::{BlockPayload, Caller, Plan, Request, decode};

use super::*;
use crate::coordinator::subscribers::Subscriber;

const PRIVILEGED_ROLE: u32 = 1;
const SUSPENDED_ROLE: u32 = 2;
const FORBIDDEN_OBJECT: ObjectId = ObjectId(FIRST_READ_OBJECT - 1);
pub(super) const FIRST_READ_OBJECT: u64 = 1 << 32;

/// A payload names the object that it writes, or from [`FIRST_READ_OBJECT`] on reads with a large reply.
struct WriteService;

impl Service for WriteService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let object: ObjectId = decode(payload).map_err(|error| error.to_string())?;
        let (mode, max_reply_bytes) = match object.0 {
            ..FIRST_READ_OBJECT => (AccessMode::Write, 0),
            _ => (AccessMode::Read, selex_types::limits::MAX_REPLY_BYTES as u32),
        };
        Ok(Plan { accesses: vec![Access { object, mode }], cost_us: 100, max_reply_bytes })
    }

    fn authorize(&self, caller: Caller, payload: &[u8]) -> Result<(), String> {
        let is_allowed = decode(payload) != Ok(FORBIDDEN_OBJECT) || caller.roles == PRIVILEGED_ROLE;
        is_allowed.then_some(()).ok_or("forbidden".into())
    }

    fn authorize_result(&self, caller: Caller, _: &[u8], _: Option<&[u8]>) -> Result<(), String> {
        (caller.roles != SUSPENDED_ROLE).then_some(()).ok_or("suspended".into())
    }

    fn execute(
        &self,
        _: &selex_service::Context,
        _: &[u8],
        _: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        unreachable!("admission executes no request")
    }
}

/// Returns a fixture in which `BUSY` and `OTHER` have each had one request ordered.
pub(super) fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.admission.service = Arc::new(WriteService);
    for client in [BUSY, OTHER] {
        fixture.forward_requests(&[fixture.create_request(client, 0)]);
    }
    assert_eq!(fixture.order_and_skip_requests(), (2, 0));
    fixture
}

impl Fixture {
    /// Returns a cheap write of the object `number`.
    pub(super) fn create_request(&self, client: ClientId, number: u64) -> Request {
        let mut request =
            create_planned_request(client, RequestNumber(number), ObjectId(0)).request;
        request.body.terms =
            Some(RequestTerms::new(self.context.block_clock + self.lifetime, self.options));
        request.body.command = Command::Service(encode(&ObjectId(number)));
        request
    }

    /// Admits `requests` as one batch of another replica, and returns how many are redundant.
    pub(super) fn forward_requests(&mut self, requests: &[Request]) -> usize {
        let (quorums, entry) = (self.context.quorums, ReplicaId(1));
        let reply_address =
            AddressProof::new(Digest::ZERO, quorums, entry).verify_address(quorums, entry).unwrap();
        let wrap_request = |request| selex_types::ForwardedRequest {
            reply_address,
            call_progress: Default::default(),
            request,
        };
        let source =
            RequestBatch::new(entry, encode(&Vec::from_iter(requests.iter().map(wrap_request))));
        let decoded = decode_batch(self.admission.get_service(), &source).unwrap();
        assert_eq!(decoded.len(), requests.len());
        let verified = decoded.into_iter().map(|request| VerifiedRequest(request.0)).collect();
        let batch = PlannedBatch::new(
            &self.admission.get_batch_context(&self.context),
            verified,
            Some(&source),
        );
        self.admission.handle_forwarded_batch(&self.context, &mut self.outbox, &batch)
    }

    pub(super) fn forward_numbers(
        &mut self,
        client: ClientId,
        numbers: impl IntoIterator<Item = u64>,
    ) -> usize {
        let requests =
            Vec::from_iter(numbers.into_iter().map(|number| self.create_request(client, number)));
        self.forward_requests(&requests)
    }

    /// Proposes and applies a block. Returns how many of its requests are ordered, and how many are not.
    pub(super) fn order_and_skip_requests(&mut self) -> (usize, usize) {
        self.propose_block();
        let block = self.ancestors.pop().unwrap();
        let accounts = self.apply_block(&block);
        let ordered_count = accounts.iter().flatten().count();
        (ordered_count, accounts.len() - ordered_count)
    }

    /// Returns the account of each request that is ordered.
    pub(super) fn apply_block(&mut self, block: &Block) -> Vec<Option<ClientId>> {
        let Self { admission, context, outbox, .. } = self;
        let block = admission.begin_final_block(context, block).unwrap();
        let apply_request = |request: &SharedRequest| match context.state.sequence_request(request)
        {
            Ok(mut sequenced) => {
                admission.handle_ordered_request(context, outbox, &block, request, &mut sequenced);
                admission.backlog.apply_oldest(None);
                sequenced.result_slot.0.set(Ok(Default::default())).unwrap();
                Some(sequenced.account)
            }
            Err(disposition) => {
                admission.handle_skipped_request(context, outbox, request, &disposition);
                None
            }
        };
        block.requests.iter().map(apply_request).collect()
    }

    fn count_arrivals_and_pooled(&self) -> (usize, usize) {
        (self.admission.arrivals.get_load().request_count, self.admission.pool.len())
    }

    /// Polls for the request `number` of `client`, and returns its digest.
    fn poll_request(&mut self, client: ClientId, number: u64, connection: ConnectionId) -> Digest {
        let request = self.create_request(client, number);
        let poll =
            (request.body.id, request.compute_digest(), request.body.get_deadline().unwrap());
        self.admission.handle_poll(&self.context, &mut self.outbox, connection, poll);
        poll.1
    }

    pub(super) fn create_block(&self, requests: Vec<Request>) -> Block {
        let payload = BlockPayload { requests, ..BlockPayload::default() }.encode();
        Block { height: Height(1), time: self.context.block_clock, digest: Digest::ZERO, payload }
    }

    /// Returns the verdict on a block of `requests` with the `copies` of another one, and its requests.
    fn check_with_copies(
        &mut self,
        requests: Vec<Request>,
        copies: &[(Range<usize>, BatchOffset)],
    ) -> (BlockVerdict, Vec<Request>) {
        let block = self.create_block(requests);
        let verdict =
            self.admission.check_block(&self.context, &DecodedBlock::new(&block, copies), &[]);
        let planned = self.admission.unapplied_blocks.iter().flat_map(|block| &block.requests);
        (verdict, planned.map(|planned| planned.request.clone()).collect())
    }
}

#[test]
fn requests_of_a_known_session_are_ordered_without_the_pool() {
    let mut fixture = create_fixture();
    assert_eq!(fixture.forward_numbers(BUSY, [1, 2, 4, 3]), 0);
    assert_eq!(fixture.count_arrivals_and_pooled(), (4, 0));
    assert_eq!(fixture.order_and_skip_requests(), (4, 0));
    assert_eq!(fixture.forward_numbers(BUSY, 0..5), 5);
    assert_eq!(fixture.count_arrivals_and_pooled(), (0, 0));
}

#[test]
fn only_a_second_subscriber_moves_a_session_to_the_pool() {
    let mut fixture = create_fixture();
    fixture.forward_numbers(BUSY, 1..4);
    fixture.forward_numbers(OTHER, 1..3);
    assert_eq!(fixture.propose_block(), [1, 2, 3, 1, 2]);
    assert_eq!(fixture.forward_numbers(BUSY, [0, 2]), 2);
    fixture.poll_request(OTHER, 1, ConnectionId(7));
    assert_eq!(fixture.count_arrivals_and_pooled(), (5, 0));

    let digest = fixture.poll_request(OTHER, 1, ConnectionId(8));
    assert_eq!(fixture.count_arrivals_and_pooled(), (3, 2));
    assert_eq!(
        fixture.admission.pool.get(digest).unwrap().subscribers.0[..],
        [7, 8].map(|id| Subscriber::from_poll(ConnectionId(id)))
    );
    assert_eq!(fixture.propose_block(), []);
    fixture.ancestors.clear();
    assert_eq!(fixture.order_and_skip_requests(), (5, 0));
    assert_eq!(fixture.count_arrivals_and_pooled(), (0, 0));
}

#[test]
fn old_arrival_moves_to_the_pool_only_while_it_is_in_no_block() {
    let mut fixture = create_fixture();
    fixture.forward_numbers(BUSY, 1..4);
    assert_eq!(fixture.propose_block(), [1, 2, 3]);
    fixture.forward_numbers(BUSY, [4]);
    fixture.advance_clock(300 * MILLISECOND);
    assert_eq!(fixture.count_arrivals_and_pooled(), (3, 1));
    fixture.ancestors.clear();
    assert_eq!(fixture.order_and_skip_requests(), (4, 0));
    assert_eq!(fixture.count_arrivals_and_pooled(), (0, 0));
}

#[test]
fn poll_subscribes_to_an_arrival() {
    let mut fixture = create_fixture();
    fixture.forward_numbers(BUSY, [1]);
    fixture.poll_request(BUSY, 1, ConnectionId(7));
    fixture.propose_block();
    let block = fixture.admission.unapplied_blocks[0].clone();
    let call = fixture.admission.remove_oldest_proposed(&block.requests[0]).unwrap();
    assert_eq!(call.subscribers.0[..], [Subscriber::from_poll(ConnectionId(7))]);
}

#[test]
fn block_with_a_pooled_request_leaves_the_later_arrivals_of_its_session() {
    let mut fixture = create_fixture();
    fixture.forward_numbers(BUSY, [1]);
    fixture.admission.pool_all_arrivals(&fixture.context);
    fixture.forward_numbers(BUSY, 2..4);
    let (verdict, _) = fixture.check_with_copies(vec![fixture.create_request(BUSY, 1)], &[]);
    assert!(matches!(&verdict, BlockVerdict::Valid { unverified } if unverified.is_empty()));
    assert_eq!(fixture.count_arrivals_and_pooled(), (2, 1));
}

#[test]
fn request_that_a_block_has_brought_first_is_not_admitted_again() {
    let mut fixture = create_fixture();
    fixture.forward_numbers(BUSY, [1]);
    fixture.order_and_skip_requests();
    let request = fixture.create_request(BUSY, 2);
    fixture.check_with_copies(vec![request.clone()], &[]);
    fixture.forward_requests(std::slice::from_ref(&request));
    assert_eq!(fixture.count_arrivals_and_pooled(), (0, 1));
}

#[test]
fn false_copies_change_neither_the_requests_of_a_block_nor_which_are_verified() {
    let mut fixture = create_fixture();
    let requests = Vec::from_iter((1..4).map(|number| fixture.create_request(BUSY, number)));
    fixture.forward_requests(&requests);
    fixture.propose_block();
    let copies = fixture.admission.unapplied_blocks[0].copies.clone();
    assert_eq!(copies.len(), 3);
    let mut forged = requests.clone();
    forged[1].signature.0[0] ^= 1;
    let [(first, source), (second, _), _] = copies[..].to_vec().try_into().unwrap();
    for (requests, copies, expected_count) in [
        (&requests, copies.clone(), 0),
        (&forged, copies, 1),
        (&forged, vec![(first.start..second.end, source)], 1),
        (&forged, vec![(first.start..first.end - 1, source)], 1),
        (&forged, vec![(first.start..usize::MAX, source)], 1),
        (&forged, vec![(second, source), (first, source)], 1),
    ] {
        let (verdict, planned) = fixture.check_with_copies(requests.clone(), &copies);
        assert!(
            matches!(&verdict, BlockVerdict::Valid { unverified } if unverified.len() == expected_count),
            "{verdict:?} with {copies:?}"
        );
        assert_eq!(&planned, requests);
    }
}

#[test]
fn repeated_copies_of_an_arrival_count_as_padding() {
    let mut fixture = create_fixture();
    let request = fixture.create_request(BUSY, 1);
    fixture.forward_requests(std::slice::from_ref(&request));
    fixture.propose_block();
    let (range, source) = fixture.admission.unapplied_blocks[0].copies[0].clone();
    let shift_range =
        |index: usize| range.start + index * range.len()..range.end + index * range.len();
    let copies = Vec::from_iter((0..1000).map(|index| (shift_range(index), source)));
    let (verdict, _) = fixture.check_with_copies(vec![request; 1000], &copies);
    assert!(matches!(verdict, BlockVerdict::Abstain), "{verdict:?}");
    fixture.ancestors.clear();
    assert_eq!(fixture.order_and_skip_requests(), (1, 0));
}

#[test]
fn other_key_cannot_use_a_known_session() {
    let mut fixture = create_fixture();
    fixture.forward_numbers(BUSY, [1]);
    let mut request = fixture.create_request(BUSY, 2);
    // The cache of roles compares only the start of a key.
    request.body.key.0[31] = 1;
    assert_eq!(fixture.forward_requests(&[request]), 1);
}

#[test]
fn arrivals_expire_and_give_way_to_another_client_like_pooled_requests() {
    let mut fixture = create_fixture();
    fixture.admission.byte_window = Default::default();
    fixture.forward_numbers(BUSY, 1..1000);
    fixture.forward_numbers(OTHER, [2000]);
    assert_eq!(fixture.count_arrivals_and_pooled(), (1000, 0));
    fixture.admission.byte_window.record_final_block(
        130_000,
        Duration::ZERO,
        Duration::ZERO,
        fixture.context.now,
    );
    let objects = fixture.propose_block();
    assert!(objects.len() < 1000 && objects.contains(&2000), "{} requests", objects.len());

    let mut fixture = Fixture { lifetime: 50 * MILLISECOND, ..create_fixture() };
    fixture.forward_numbers(BUSY, [1]);
    assert_eq!(fixture.count_arrivals_and_pooled(), (1, 0));
    fixture.advance_clock(80 * MILLISECOND);
    assert_eq!(fixture.count_arrivals_and_pooled(), (0, 0));
}

#[test]
fn backlog_of_one_client_keeps_no_other_off_the_fast_path() {
    let mut fixture = create_fixture();
    fixture.admission.heavy_clients_limited_until = LocalTime(u64::MAX);
    for number in 1..5 {
        // The pool holds as many costly requests of `BUSY` as it admits.
        fixture.request_count = 1000 * number;
        assert!(fixture.submit_writes(BUSY, 1000 * number..1000 * number + 900) < 900);
        fixture.forward_numbers(OTHER, [number]);
        fixture.submit_writes(BUSY, [1000 * number + 999]);
        assert!(fixture.propose_block().contains(&number));
        assert_eq!(fixture.count_arrivals_and_pooled().0, number as usize);
    }
}

#[test]
fn refused_request_that_the_leader_orders_keeps_its_subscriber() {
    let mut fixture = create_fixture();
    let (quorums, replica) = (fixture.context.quorums, fixture.context.config.replica);
    let subscription = selex_types::ReplySubscription {
        proof: Some(AddressProof::new(Digest::ZERO, quorums, replica)),
        keys: vec![PublicKey([0; 32])],
        options: Default::default(),
    };
    let Fixture { admission, context, outbox, .. } = &mut fixture;
    admission.handle_subscription(context, outbox, ConnectionId(7), &subscription);
    fixture.submit_writes(BUSY, 1000..3000);
    fixture.lifetime = MILLISECOND;
    let (request, pooled_count) =
        (fixture.create_request(BUSY, 5000), fixture.admission.count_pooled_requests());
    fixture.forward_requests(std::slice::from_ref(&request));
    assert_eq!(fixture.admission.count_pooled_requests(), pooled_count);

    let block = fixture.create_block(vec![request]);
    let Fixture { admission, context, outbox, .. } = &mut fixture;
    let block = admission.begin_final_block(context, &block).unwrap();
    let mut sequenced = context.state.sequence_request(&block.requests[0]).ok().unwrap();
    let call = admission.handle_ordered_request(
        context,
        outbox,
        &block,
        &block.requests[0],
        &mut sequenced,
    );
    let [subscriber] = call.subscribers.0[..] else { panic!("the call has not one subscriber") };
    assert_eq!((subscriber.connection, subscriber.has_polled), (ConnectionId(7), false));
}

#[test]
fn keyed_request_that_another_key_may_send_is_admitted_only_from_revision_5_on() {
    for (revision, key, client_roles, expected_count) in [
        (Revision::R4, Some("a"), PRIVILEGED_ROLE, 0),
        (Revision::R4, Some("a"), SUSPENDED_ROLE, 0),
        (Revision::R4, Some("a"), 0, 1),
        (Revision::R4, None, PRIVILEGED_ROLE, 1),
        (Revision::R5, Some("a"), PRIVILEGED_ROLE, 1),
    ] {
        let (mut fixture, limited_key) = (create_fixture(), PublicKey([1; 32]));
        fixture.modify_client(BUSY, |record| {
            let roles = Some(selex_types::KeyRoles { bits: 0, restriction_mask: SUSPENDED_ROLE });
            record.profile.roles = client_roles;
            record
                .add_key(selex_types::AdditionalKey {
                    key: limited_key,
                    roles,
                    is_read_only: false,
                })
                .unwrap();
        });
        fixture.context.state.control.rules.revision = revision;
        fixture.options.idempotency_key = key.map(selex_types::IdempotencyKey::from_text);
        let mut forbidden = fixture.create_request(BUSY, 1);
        (forbidden.body.key, forbidden.body.command) =
            (limited_key, Command::Service(encode(&FORBIDDEN_OBJECT)));
        fixture.forward_requests(&[forbidden]);
        assert_eq!(
            fixture.admission.count_pooled_requests(),
            expected_count,
            "roles {client_roles}"
        );
    }
}

/// See journal/bugs/start-1-new-clients-cause-a-lasting-backlog.md.
#[test]
#[should_panic(expected = "requests of the backlog are pooled")]
fn backlog_of_equal_clients_stays_out_of_the_pool() {
    let mut fixture = Fixture { lifetime: 10_000 * MILLISECOND, ..create_fixture() };
    for client in [BUSY, OTHER] {
        fixture.forward_numbers(client, 1..14);
    }
    assert_eq!(fixture.count_arrivals_and_pooled(), (26, 0));
    fixture.advance_clock(1000 * MILLISECOND);
    let (_, pooled_count) = fixture.count_arrivals_and_pooled();
    assert!(pooled_count == 0, "{pooled_count} requests of the backlog are pooled");
}
