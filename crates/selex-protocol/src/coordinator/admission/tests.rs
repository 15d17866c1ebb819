//! Admission alone, on a cluster that needs 1 ms for each request.

mod arrivals;
mod bounds;
mod replays;

use std::ops::Range;

use selex_testing::IncrementService;
use selex_types::limits::{MAX_ACCESS_COUNT, MAX_BLOCK_BYTES};
use selex_types::{
    Access, AccessMode, AddressProof, AdminCommand, Answer, BatchOffset, Block, ClientProfile,
    ClientRecord, Command, ControlState, Digest, Height, Now, ObjectEntry, ObjectId, PublicKey,
    RequestBatch, RequestNumber, RequestOptions, RequestPriority, RequestTerms, Revision,
    ServerMessage, SizeClass, Snapshot, encode, get_encoded_length,
};

use super::*;
use crate::coordinator::state::ReplicatedState;
use crate::coordinator::testing::{MILLISECOND, create_context, create_planned_request};
use crate::coordinator::{BlockVerdict, ConnectionId, OrderingAction};

const CLIENT_COUNT: u32 = 3000;
const BUSY: ClientId = ClientId(0);
const OTHER: ClientId = ClientId(1);

struct Fixture {
    admission: Admission,
    context: Context,
    outbox: Outbox,
    ancestors: Vec<Block>,
    request_count: u64,
    /// Keeps the byte window open, so that it hides no other limit.
    final_bytes_per_tick: usize,
    /// Of the next requests.
    lifetime: Duration,
    options: RequestOptions,
}

impl Fixture {
    fn new() -> Self {
        let tracking = create_context(1);
        let (config, now) =
            (tracking.config, Now { local: tracking.now, block: tracking.block_clock });
        let profile = ClientProfile {
            name: String::new(),
            key: PublicKey([0; 32]),
            roles: 0,
            is_administrator: false,
            weight: 1,
            object_quota: 0,
        };
        let clients = (0..CLIENT_COUNT)
            .map(ClientId)
            .map(|client| (client, ClientRecord::new(profile.clone())));
        let control = ControlState::new(config.parameters.clone(), config.membership.clone());
        let genesis = Arc::new(Snapshot::create_genesis(control, Sequence(0), clients, []));
        let state = ReplicatedState::decode(genesis).unwrap();
        let mut context = Context {
            is_voting: true,
            is_caught_up: true,
            ..Context::new(config, tracking.max_logic_version, state, now)
        };
        context.conditions.median_thread_count = 8;
        let admission = Admission::new(Arc::new(IncrementService { object_bytes: 1 }));
        let (outbox, ancestors, request_count, options) = Default::default();
        let mut fixture = Self {
            admission,
            context,
            outbox,
            ancestors,
            request_count,
            final_bytes_per_tick: MAX_BLOCK_BYTES,
            lifetime: 1000 * MILLISECOND,
            options,
        };
        fixture.advance_clock(Duration::ZERO);
        fixture
    }

    fn advance_clock(&mut self, duration: Duration) {
        self.context.now = self.context.now + duration;
        self.context.block_clock = self.context.block_clock + duration;
        self.context.state.position.time = self.context.block_clock;
        self.admission.byte_window.record_final_block(
            self.final_bytes_per_tick,
            Duration::ZERO,
            Duration::ZERO,
            self.context.now,
        );
        self.admission.handle_tick(&self.context, &mut self.outbox);
    }

    /// Submits a write of 20 ms for each of `objects`, and returns how many are admitted.
    fn submit_writes(&mut self, client: ClientId, objects: impl IntoIterator<Item = u64>) -> usize {
        self.submit_modified_writes(client, objects, |_| ())
    }

    fn submit_modified_writes(
        &mut self,
        client: ClientId,
        objects: impl IntoIterator<Item = u64>,
        modify_request: impl Fn(&mut PlannedRequest),
    ) -> usize {
        let Self { admission, context, outbox, .. } = self;
        let initial_count = admission.count_pooled_requests();
        for object in objects {
            self.request_count += 1;
            let mut planned =
                create_planned_request(client, RequestNumber(self.request_count), ObjectId(object));
            planned.request.body.terms =
                Some(RequestTerms::new(context.block_clock + self.lifetime, self.options));
            modify_request(&mut planned);
            planned.digest = planned.request.compute_digest();
            planned.request.signature.0[..32].copy_from_slice(&planned.digest.0);
            planned.encoding = encode(&planned.request);
            let requests = vec![(ConnectionId(0), UnverifiedRequest(Box::new(planned)))];
            for (connection, request) in admission.filter_new_requests(context, outbox, requests) {
                let batch = create_batch(admission, context, *request.0);
                admission.handle_submissions(context, outbox, &batch, &[connection]);
            }
        }
        admission.count_pooled_requests() - initial_count
    }

    /// Proposes a block, and returns the verdict of a voter that has the same pool.
    fn check_own_proposal(&mut self) -> BlockVerdict {
        assert!(!self.propose_block().is_empty());
        let block = DecodedBlock::new(&self.ancestors.pop().unwrap(), &[]);
        self.admission.check_block(&self.context, &block, &self.ancestors)
    }

    /// Proposes a block, applies it, and returns the object of each request.
    fn order_block(&mut self) -> Vec<u64> {
        self.propose_block();
        self.ancestors.clear();
        let Some(block) = self.admission.unapplied_blocks.pop_front() else { return Vec::new() };
        self.apply_requests(&block)
    }

    fn apply_requests(&mut self, block: &PlannedBlock) -> Vec<u64> {
        let order_request = |request: &SharedRequest| {
            let sequence = &mut self.context.state.position.sequence;
            *sequence = sequence.next();
            self.admission.remove_oldest_proposed(request);
            self.admission.backlog.apply_oldest(Some(*sequence));
            request.plan.accesses[0].object.0
        };
        block.requests.iter().map(order_request).collect()
    }

    /// Returns the object of each request of the next block.
    fn propose_block(&mut self) -> Vec<u64> {
        let time = self.context.block_clock;
        let proposal =
            self.admission.propose(&self.context, &mut Default::default(), time, &self.ancestors);
        let Some(block) = proposal else { return Vec::new() };
        let height = Height(self.ancestors.len() as u64 + 1);
        self.ancestors.push(Block {
            height,
            time,
            digest: Digest::ZERO,
            payload: block.payload.clone(),
        });
        block.requests.iter().filter_map(|it| Some(it.plan.accesses.first()?.object.0)).collect()
    }
}

fn create_batch(admission: &Admission, context: &Context, request: PlannedRequest) -> PlannedBatch {
    let requests = vec![VerifiedRequest(Box::new(request))];
    PlannedBatch::new(&admission.get_batch_context(context), requests, None)
}

#[track_caller]
fn assert_within(count: usize, expected: Range<usize>) {
    assert!(expected.contains(&count), "{count} is not in {expected:?}");
}

#[test]
fn many_clients_with_one_request_each_are_admitted_only_as_far_as_they_can_be_served() {
    let mut fixture = Fixture::new();
    let submit_write = |client| fixture.submit_writes(ClientId(client), [client.into()]);
    assert_within((0..CLIENT_COUNT).map(submit_write).sum(), 450..510);
}

#[test]
fn unfinished_work_counts_against_the_time_of_a_short_call() {
    let count_admitted = |unfinished_count: u32| {
        let mut fixture = Fixture::new();
        let submit_writes = |fixture: &mut Fixture, clients: Range<u32>| -> usize {
            clients.map(|client| fixture.submit_writes(ClientId(client), [client.into()])).sum()
        };
        submit_writes(&mut fixture, 0..unfinished_count);
        assert_eq!(fixture.order_block().len(), unfinished_count as usize);
        fixture.lifetime = 80 * MILLISECOND;
        submit_writes(&mut fixture, 100..CLIENT_COUNT)
    };
    assert_within(count_admitted(0), 36..42);
    assert_within(count_admitted(20), 26..32);
    assert_within(count_admitted(60), 17..22);
}

#[test]
fn backlog_gets_only_its_own_client_and_lower_priorities_refused() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_writes(BUSY, 0..245), 245);
    assert_within(fixture.submit_writes(BUSY, 245..3000), 240..260);
    assert_eq!(fixture.submit_writes(OTHER, 0..50), 50);
    fixture.options.priority = RequestPriority::Low;
    assert_eq!(fixture.submit_writes(OTHER, 0..50), 0);
}

#[test]
fn proposals_follow_the_fair_order_and_stop_at_the_window() {
    let mut fixture = Fixture::new();
    fixture.options.priority = RequestPriority::Low;
    fixture.submit_writes(OTHER, [2000]);
    fixture.options.priority = RequestPriority::Normal;
    fixture.submit_writes(BUSY, 0..200);
    fixture.submit_writes(OTHER, [1000]);
    let objects = fixture.propose_block();
    assert_within(objects.len(), 60..70);
    assert!(objects[..10].contains(&1000) && !objects.contains(&2000), "{objects:?}");
    assert_eq!(fixture.propose_block().len(), 0);
}

#[test]
fn full_chain_delays_and_refuses_only_the_requests_for_its_object() {
    let mut fixture = Fixture::new();
    assert_within(fixture.submit_writes(BUSY, [7; 1000]), 24..36);
    assert_eq!(fixture.submit_writes(BUSY, [1, 2, 3]), 3);
    assert_eq!(fixture.propose_block(), [7, 7, 7, 7, 1, 2, 3]);
}

#[test]
fn requests_are_proposed_again_only_if_their_block_is_abandoned() {
    let mut fixture = Fixture::new();
    for object in [1, 2] {
        fixture.submit_writes(BUSY, [object]);
        assert_eq!(fixture.propose_block(), [object]);
    }
    fixture.ancestors.pop();
    assert_eq!(fixture.propose_block(), [2]);
}

#[test]
fn admitted_request_passes_later_arrivals_before_it_expires() {
    let mut fixture = Fixture::new();
    fixture.submit_writes(BUSY, 0..100);
    fixture.advance_clock(700 * MILLISECOND);
    assert_eq!(fixture.submit_writes(OTHER, 100..120), 20);
    assert_eq!(fixture.propose_block()[..60], Vec::from_iter(0..60));
    fixture.advance_clock(320 * MILLISECOND);
    let is_expiry = |action: &OrderingAction| {
        matches!(
            action,
            OrderingAction::SendToClient {
                message: ServerMessage::Reply { answer: Answer::Expired { .. }, .. },
                ..
            }
        )
    };
    assert_eq!(fixture.outbox.drain().into_iter().filter(is_expiry).count(), 100);
    assert_eq!(fixture.admission.count_pooled_requests(), 20);
}

#[test]
fn measured_costs_raise_the_declared_ones() {
    let mut fixture = Fixture::new();
    let execution_costs =
        vec![ExecutionCost { client: BUSY, declared_us: 20_000, measured_us: 200_000 }];
    fixture.admission.record_progress(
        &fixture.context,
        &mut fixture.outbox,
        &Progress { execution_costs, ..Default::default() },
    );
    assert_within(fixture.submit_writes(BUSY, 0..1000), 18..23);
    assert_eq!(fixture.propose_block().len(), 3);
}

#[test]
fn block_interval_follows_the_backlog_only_with_an_embedded_worker() {
    for (is_embedded, expected_ms) in [(true, [5, 16, 40]), (false, [5; 3])] {
        let mut fixture = Fixture::new();
        fixture.context.config.tuning.shares_cores_with_worker = is_embedded;
        let intervals_ms = [0..10, 10..40, 40..200].map(|objects| {
            fixture.submit_writes(BUSY, objects);
            fixture.propose_block();
            fixture.admission.update_block_interval(&fixture.context, &mut fixture.outbox);
            fixture.admission.pacing.block_interval.as_millis()
        });
        assert_eq!(intervals_ms, expected_ms);
    }
}

#[test]
fn full_block_has_space_for_the_hints_of_its_requests() {
    const REQUEST_BYTES: usize = 2016;
    let mut fixture = Fixture::new();
    fixture.context.conditions.median_thread_count = 1000;
    fixture.advance_clock(Duration::ZERO);
    let admitted_count = fixture.submit_modified_writes(BUSY, 0..2048, |planned| {
        let payload = vec![0; REQUEST_BYTES - get_encoded_length(&planned.request)];
        planned.request.body.command = Command::Service(payload.into());
        let create_read = |object| Access { object: ObjectId(object), mode: AccessMode::Read };
        planned.plan.accesses = (0..MAX_ACCESS_COUNT as u64).map(create_read).collect();
        (planned.plan.cost_us, planned.byte_count) = (1, REQUEST_BYTES);
    });
    assert_eq!(admitted_count, 2048);
    fixture.propose_block();
    assert_within(fixture.ancestors[0].payload.len(), MAX_BLOCK_BYTES * 3 / 4..MAX_BLOCK_BYTES + 1);
}

#[test]
fn shared_write_is_not_proposed_behind_an_unfinished_write_of_its_key_index() {
    let mut fixture = Fixture::new();
    for (object, path) in [(ObjectId(1), 0), (ObjectId::shared(0), 1), (ObjectId(2), 2)] {
        fixture.submit_modified_writes(BUSY, [object.0], |planned| {
            let mut key = Digest::ZERO;
            key.0[8] = path;
            planned
                .plan
                .accesses
                .push(Access { object: ObjectId::key_index(BUSY, key), mode: AccessMode::Write });
        });
    }
    assert_eq!(fixture.propose_block(), [1, 2]);
}

/// Submits a later attempt of a pooled request, and expects the pool to keep the first.
fn assert_later_attempt_is_ignored(revision: Revision, lifetime: Duration) {
    let mut fixture = Fixture::new();
    fixture.submit_writes(BUSY, [1]);
    let Fixture { admission, context, outbox, options, .. } = &mut fixture;
    let first = admission.pool.iter().next().unwrap().request.clone();
    let mut later = PlannedRequest::clone(&first);
    later.request.body.terms = Some(RequestTerms {
        revision,
        deadline: context.block_clock + lifetime,
        options: *options,
    });
    let (later, connection) = (Box::new(later), ConnectionId(0));
    let unverified = vec![(connection, UnverifiedRequest(later.clone()))];
    let screened = admission.filter_new_requests(context, outbox, unverified);
    let batch = create_batch(admission, context, *later);
    admission.handle_submissions(context, outbox, &batch, &[connection]);
    let verdict = fixture.check_own_proposal();
    assert!(matches!(verdict, BlockVerdict::Valid { .. }), "{verdict:?}");
    assert!(screened.is_empty() && fixture.admission.is_pooled(&first));
}

#[test]
fn attempt_of_an_earlier_revision_does_not_replace_a_pooled_one() {
    assert_later_attempt_is_ignored(Revision::R1, 2000 * MILLISECOND);
    assert_later_attempt_is_ignored(Revision::R2, 2000 * MILLISECOND);
}

#[test]
fn attempt_with_a_far_deadline_does_not_replace_a_pooled_one() {
    assert_later_attempt_is_ignored(Revision::CURRENT, Duration::from_hours(1));
}

#[test]
fn proposal_stays_within_the_limit_of_the_voters_at_any_measured_throughput() {
    let mut fixture = Fixture::new();
    let sample = window::Sample {
        throughput: 30.0,
        is_saturated: false,
        delay: MILLISECOND,
        has_pooled_requests: true,
    };
    fixture.admission.window.record_sample(sample, 100 * MILLISECOND);
    assert_eq!(fixture.submit_writes(BUSY, 0..2000), 2000);
    let verdict = fixture.check_own_proposal();
    assert!(matches!(verdict, BlockVerdict::Valid { .. }), "{verdict:?}");
}

#[test]
fn proposer_declares_a_node_full_only_once_the_voters_have_its_checkpoint() {
    let mut fixture = Fixture::new();
    let (earlier, table) =
        (fixture.context.state.base.clone(), ObjectId::key_index(BUSY, Digest::ZERO));
    let root = table.get_root_node();
    let size_class = SizeClass::from_byte_count(root.get_full_node_bytes());
    let entry =
        ObjectEntry { size_class, ..ObjectEntry::from_digest(root, Sequence(0), Digest::ZERO) };
    let (position, control) = (earlier.position(), earlier.control().clone());
    let later = Arc::new(earlier.create_successor(position, Digest::ZERO, control, [entry], []));
    for (object, common, expected) in [(1, earlier, vec![]), (2, later.clone(), vec![root])] {
        fixture.submit_modified_writes(BUSY, [object], |planned| {
            planned.plan.accesses.push(Access { object: table, mode: AccessMode::Write })
        });
        let Fixture { admission, context, .. } = &mut fixture;
        context.state.base = later.clone();
        context.conditions.common_checkpoint = Some(common.clone());
        let time = context.block_clock;
        let proposal = admission.propose(context, &mut Default::default(), time, &[]).unwrap();
        context.state.base = common;
        let payload = proposal.payload.clone();
        let block = Block { height: Height(1), time, digest: Digest::ZERO, payload };
        let verdict = admission.check_block(context, &DecodedBlock::new(&block, &[]), &[]);
        assert!(matches!(verdict, BlockVerdict::Valid { .. }), "{verdict:?}");
        assert_eq!(proposal.hints.full_nodes, expected);
    }
}

#[test]
fn urgent_backlog_delays_another_client_by_at_most_two_windows() {
    let mut fixture = Fixture::new();
    fixture.lifetime = 10_000 * MILLISECOND;
    assert_eq!(fixture.submit_writes(BUSY, 0..2000), 2000);
    fixture.advance_clock(7000 * MILLISECOND);
    for object in 5000..5005 {
        assert_eq!(fixture.submit_writes(OTHER, [object]), 1);
        let ordered = fixture.order_block();
        fixture.admission.finish_through(Sequence(u64::MAX));
        let ordered = [ordered, fixture.order_block()].concat();
        fixture.admission.finish_through(Sequence(u64::MAX));
        assert!(ordered.contains(&object), "request {object} is pooled");
    }
}

/// Keeps the chain of object 7 full of normal writes for 4 s, with `low_count` pooled writes of a low
/// priority. Returns how many requests of each of the two priorities are ordered.
fn run_busy_chain(
    thread_count: u16,
    caller_count: usize,
    low_count: usize,
    low_lifetime_ms: u32,
) -> [usize; 2] {
    let mut fixture = Fixture::new();
    fixture.context.conditions.median_thread_count = thread_count.into();
    fixture.advance_clock(Duration::ZERO);
    fixture.lifetime = low_lifetime_ms * MILLISECOND;
    fixture.options.priority = RequestPriority::Low;
    assert_eq!(fixture.submit_writes(OTHER, vec![7; low_count]), low_count);
    fixture.options.priority = RequestPriority::Normal;
    fixture.lifetime = 30_000 * MILLISECOND;
    assert_eq!(fixture.submit_writes(BUSY, vec![7; caller_count]), caller_count);
    let count_low = |fixture: &Fixture| {
        fixture.admission.pool.iter().filter(|pooled| pooled.demand.client == OTHER).count()
    };
    let (mut ordered_count, mut ordered_low_count) = (0, 0);
    for sequence in 1..=200 {
        let pooled_low_count = count_low(&fixture);
        ordered_count += fixture.order_block().len();
        ordered_low_count += pooled_low_count - count_low(&fixture);
        fixture.advance_clock(20 * MILLISECOND);
        fixture.admission.finish_through(Sequence(sequence));
        fixture.submit_writes(BUSY, [7]);
    }
    [ordered_count - ordered_low_count, ordered_low_count]
}

#[test]
fn busy_object_does_not_starve_a_request_with_a_low_priority() {
    // With 100 callers, the normal requests wait long enough to reserve the object.
    for (thread_count, caller_count) in [(8, 10), (8, 100), (1, 10)] {
        for lifetime_ms in [30_000, 900] {
            assert_eq!(run_busy_chain(thread_count, caller_count, 1, lifetime_ms)[1], 1);
        }
    }
}

#[test]
fn backlog_with_a_low_priority_leaves_most_of_a_busy_object_to_normal_requests() {
    let [normal_count, low_count] = run_busy_chain(8, 10, 150, 30_000);
    assert!(low_count > 0 && normal_count > 3 * low_count, "{normal_count} and {low_count}");
}

#[test]
fn flood_of_barriers_is_shed_and_leaves_capacity_to_another_client() {
    const FLOOD_COUNT: u64 = 100_000;
    let mut fixture = Fixture::new();
    let make_barrier = |planned: &mut PlannedRequest| {
        planned.request.body.command = Command::Barrier;
        planned.plan = selex_types::Plan { accesses: Vec::new(), cost_us: 0, max_reply_bytes: 0 };
    };
    let pooled_count = fixture.submit_modified_writes(BUSY, 0..FLOOD_COUNT, make_barrier) as u64;
    assert!((100..FLOOD_COUNT).contains(&pooled_count), "{pooled_count}");
    assert_eq!(fixture.submit_modified_writes(OTHER, 0..20, make_barrier), 20);
}

#[test]
fn only_verified_requests_count_against_the_limit_on_forbidden_ones() {
    let mut fixture = Fixture::new();
    let forbid_request = |planned: &mut PlannedRequest| {
        let (roles, weight, object_quota) = Default::default();
        let command = AdminCommand::UpdateClient { client: OTHER, roles, weight, object_quota };
        planned.request.body.command = Command::Admin(command.into());
    };
    let Fixture { admission, context, outbox, options, lifetime, .. } = &mut fixture;
    let mut unsigned = create_planned_request(BUSY, RequestNumber(0), ObjectId(0));
    unsigned.request.body.terms =
        Some(RequestTerms::new(context.block_clock + *lifetime, *options));
    forbid_request(&mut unsigned);
    let requests = vec![(ConnectionId(1), UnverifiedRequest(Box::new(unsigned))); 100];
    admission.filter_new_requests(context, outbox, requests);
    assert_eq!(fixture.submit_modified_writes(BUSY, 0..100, forbid_request), 11);
}

/// Orders a burst of 90 requests of 50 kB after an idle time, where a block becomes final after
/// `base_delay` and its transfer at `bytes_per_second`. Returns that delay for each block.
fn order_burst(base_delay: Duration, bytes_per_second: f64) -> Vec<Duration> {
    const REQUEST_BYTES: usize = 50_000;
    let mut fixture = Fixture::new();
    fixture.context.ordering_delay = base_delay;
    (fixture.final_bytes_per_tick, fixture.lifetime) = (0, 50_000 * MILLISECOND);
    fixture.advance_clock(10_000 * MILLISECOND);
    let admitted_count = fixture.submit_modified_writes(BUSY, 0..90, |planned| {
        planned.request.body.command = Command::Service(vec![0; REQUEST_BYTES].into());
        (planned.plan.cost_us, planned.byte_count) = (1, REQUEST_BYTES);
    });
    assert_eq!(admitted_count, 90);
    let mut delays = Vec::new();
    while fixture.admission.count_pooled_requests() > 0 {
        assert!(!fixture.propose_block().is_empty());
        assert_eq!(fixture.propose_block().len(), 0);
        let block = fixture.ancestors.pop().unwrap();
        let transfer_time = Duration::from_secs_f64(block.payload.len() as f64 / bytes_per_second);
        let delay = base_delay + transfer_time;
        delays.push(delay);
        fixture.context.now = fixture.context.now + delay;
        fixture.context.block_clock = fixture.context.block_clock + delay;
        let planned = fixture.admission.begin_final_block(&fixture.context, &block).unwrap();
        fixture.apply_requests(&planned);
        fixture.admission.finish_through(Sequence(u64::MAX));
    }
    delays
}

#[test]
fn proposed_bytes_follow_the_speed_of_the_links() {
    // 5 Mbit/s, shared by three recipients.
    let slow_delays = order_burst(10 * MILLISECOND, 5e6 / 8.0 / 3.0);
    assert!(slow_delays.iter().all(|&delay| delay < 1000 * MILLISECOND), "{slow_delays:?}");
    let fast_delays = order_burst(10 * MILLISECOND, 1e9);
    assert!(fast_delays.len() <= 7, "{fast_delays:?}");
}

#[test]
fn proposed_bytes_grow_while_log_writes_are_slow() {
    for base_delay in [1000 * MILLISECOND, 2000 * MILLISECOND, 5000 * MILLISECOND] {
        let delays = order_burst(base_delay, 1e9);
        assert!(delays.len() <= 9, "{delays:?}");
    }
    let slow_delays = order_burst(1000 * MILLISECOND, 20e6 / 8.0 / 3.0);
    assert!(slow_delays.iter().all(|&delay| delay < 2000 * MILLISECOND), "{slow_delays:?}");
}

#[test]
fn stop_for_an_upgrade_is_no_running_time_in_a_state_without_sessions() {
    let mut fixture = Fixture::new();
    let state = &mut fixture.context.state;
    (state.control.rules.revision, state.position.sequence) = (Revision::R1, Sequence(5));
    let stopped_at = state.position.time;
    fixture.context.block_clock = stopped_at + Duration::from_hours(48);
    fixture.propose_block();
    let block = fixture.ancestors.pop().expect("the proposal is not empty");
    let planned = fixture.admission.unapplied_blocks.pop_front().unwrap();
    let state = &mut fixture.context.state;
    state.begin_block(&block, planned.find_revision());
    let running_time = state.control.rules.get_running_time(block.time);
    assert!((stopped_at..=stopped_at + Duration::from_secs(1)).contains(&running_time));
    fixture.propose_block();
    assert!(fixture.ancestors.is_empty());
}

#[test]
fn empty_block_of_an_earlier_release_keeps_the_rules_of_a_state_without_sessions() {
    let mut fixture = Fixture::new();
    let state = &mut fixture.context.state;
    (state.control.rules.revision, state.position.sequence) = (Revision::R1, Sequence(5));
    let (expected, time) = (state.control.rules.clone(), state.position.time + MILLISECOND);
    let block =
        Block { height: Height(1), time, digest: Digest::ZERO, payload: Default::default() };
    let planned = fixture.admission.begin_final_block(&fixture.context, &block).unwrap();
    fixture.context.state.begin_block(&block, planned.find_revision());
    assert_eq!(fixture.context.state.control.rules, expected);
}

#[test]
fn request_that_the_history_limits_leaves_the_pool_and_gets_no_vote() {
    let mut fixture = Fixture::new();
    fixture.context.conditions.history.enforced.clients.insert(BUSY);
    fixture.submit_writes(OTHER, [1]);
    assert!(matches!(fixture.check_own_proposal(), BlockVerdict::Valid { .. }));

    for is_full in [false, true] {
        let mut fixture = Fixture::new();
        let clients = (!is_full).then_some(BUSY).into_iter().collect();
        let refusals = selex_types::HistoryRefusals { is_full, clients };
        fixture.submit_writes(BUSY, [1]);
        fixture.context.conditions.history.enforced = refusals.clone();
        assert!(matches!(fixture.check_own_proposal(), BlockVerdict::Abstain));

        fixture.context.conditions.history.refused = refusals;
        fixture.advance_clock(MILLISECOND);
        assert_eq!(fixture.admission.count_pooled_requests(), 0);
        assert_eq!(fixture.submit_writes(OTHER, [2]), usize::from(!is_full));
    }
}

#[test]
fn entry_replica_cannot_subscribe_a_connection_to_requests_of_others() {
    let mut fixture = Fixture::new();
    let (quorums, replica) = (fixture.context.quorums, fixture.context.config.replica);
    let proof = AddressProof::new(Digest::ZERO, quorums, replica);
    fixture.submit_writes(OTHER, [1]);
    let Fixture { admission, context, outbox, .. } = &mut fixture;
    let route = Some(forwarding::Route {
        source: BatchOffset { batch: RequestBatch::new(replica, "".into()).get_id(), offset: 0 },
        reply_address: proof.verify_address(quorums, replica).unwrap(),
    });
    let pooled = admission.pool.iter().next().unwrap();
    let request = PlannedRequest { route, ..(*pooled.request).clone() };
    let batch = create_batch(admission, context, request.clone());
    let mut subscribe_and_forward = |proof, key| {
        let subscription =
            selex_types::ReplySubscription { proof, keys: vec![key], options: Default::default() };
        admission.handle_subscription(context, outbox, ConnectionId(1), &subscription);
        admission.handle_forwarded_batch(context, outbox, &batch);
        admission
            .pool
            .iter()
            .next()
            .unwrap()
            .subscribers
            .0
            .iter()
            .map(|it| (it.connection, it.has_polled))
            .collect::<Vec<_>>()
    };
    let victim_key = selex_types::SecretKey::from_seed([77; 32]).public_key();
    assert_eq!(
        subscribe_and_forward(Some(proof), victim_key),
        [(ConnectionId(0), false)],
        "the connection gets the reply to a request that it has not sent"
    );
    assert_eq!(
        subscribe_and_forward(None, request.request.body.key),
        [(ConnectionId(0), false), (ConnectionId(1), false)]
    );
}

/// See journal/bugs/start-1-new-clients-cause-a-lasting-backlog.md.
#[test]
fn idle_replica_forwards_and_proposes_the_first_request_of_each_connected_client() {
    let mut fixture = Fixture { final_bytes_per_tick: 0, ..Fixture::new() };
    let (quorums, replica) = (fixture.context.quorums, fixture.context.config.replica);
    for index in 0..CLIENT_COUNT {
        let secret = Digest::of_value("secret", &index);
        let subscription = selex_types::ReplySubscription {
            proof: Some(AddressProof::new(secret, quorums, replica)),
            keys: Vec::new(),
            options: Default::default(),
        };
        let Fixture { admission, context, outbox, .. } = &mut fixture;
        admission.handle_subscription(context, outbox, ConnectionId(index.into()), &subscription);
    }
    fixture.advance_clock(Duration::from_secs(60));
    let request_count = CLIENT_COUNT / 3;
    for index in 0..request_count {
        fixture.submit_modified_writes(ClientId(index), [index.into()], |request| {
            (request.plan.cost_us, request.byte_count) = (100, 300);
            request.call_progress.needs_forwarding = true;
        });
    }
    let actions = fixture.outbox.drain();
    let forwarded_count =
        actions.iter().filter(|it| matches!(it, OrderingAction::Forward(_))).count();
    assert_eq!([forwarded_count, fixture.propose_block().len()], [request_count as usize; 2]);
}
