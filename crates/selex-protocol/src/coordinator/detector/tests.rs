use super::*;
use crate::coordinator::testing::{MILLISECOND, create_context};

const PEER: ReplicaId = ReplicaId(1);

struct Harness {
    context: Context,
    detector: FailureDetector,
    sequence: Sequence,
}

impl Harness {
    fn new(worker_count: u16) -> Self {
        let mut context = create_context(worker_count);
        let mut detector = FailureDetector::new(&context);
        context.suspicion = detector.compute_suspicion(&context);
        Self { context, detector, sequence: Sequence(0) }
    }

    /// Gives each worker one request every 10 ms, whose receipt has the lag from `get_lag_ms`.
    fn run_for(
        &mut self,
        duration_ms: u32,
        get_lag_ms: impl Fn(ReplicaId, WorkerId) -> u32,
    ) -> &Suspicion {
        let Self { context, detector, sequence } = self;
        for _ in 0..duration_ms / 10 {
            context.now = context.now + 10 * MILLISECOND;
            *sequence = sequence.next();
            for peer in context.get_peer_ids().iter() {
                let mut observe =
                    |observation| detector.record_observation(context, peer, observation);
                observe(Observation::Ready);
                for worker in context.workers.iter_ids() {
                    let (sequence, lag) = (*sequence, get_lag_ms(peer, worker) * MILLISECOND);
                    if lag > context.suspicion.hedge_delay {
                        observe(Observation::Late { worker, sequence });
                    }
                    observe(if lag > context.suspicion.receipt_timeout {
                        Observation::Overdue { worker }
                    } else {
                        Observation::Receipt { worker, sequence, lag }
                    });
                }
            }
            context.suspicion = detector.compute_suspicion(context);
        }
        &context.suspicion
    }

    fn find_fault(&self, peer: ReplicaId) -> Option<FaultKind> {
        self.detector.faults[peer.index()].find_fault(&self.context.config.tuning, self.context.now)
    }
}

#[test]
fn stalled_worker_is_marked_until_it_is_on_time_again() {
    let (mut harness, address) =
        (Harness::new(2), WorkerAddress { replica: PEER, worker: WorkerId(1) });
    let suspicion = harness.run_for(20, |replica, worker| {
        50 * u32::from(WorkerAddress { replica, worker } == address)
    });
    assert_eq!(suspicion.slow_workers, [(address, WorkerHealth::Stalled)]);
    assert_eq!(harness.run_for(10, |_, _| 0).slow_workers, []);
}

#[test]
fn one_failing_worker_of_two_does_not_make_its_replica_a_suspect() {
    let (mut harness, address) =
        (Harness::new(2), WorkerAddress { replica: PEER, worker: WorkerId(0) });
    let suspicion = harness.run_for(5000, |replica, worker| {
        900 * u32::from(WorkerAddress { replica, worker } == address)
    });
    assert_eq!(suspicion.slow_workers, [(address, WorkerHealth::Failing)]);
    assert_eq!(suspicion.suspected, ReplicaSet::EMPTY);
}

#[test]
fn late_replicas_are_avoided_but_never_reported_and_do_not_raise_the_delays() {
    for lag_ms in [70, 900] {
        let (mut harness, late): (_, ReplicaSet) =
            (Harness::new(2), (1..=3).map(ReplicaId).collect());
        let suspicion =
            harness.run_for(5000, |replica, _| lag_ms * u32::from(late.contains(replica)));
        assert_eq!((suspicion.avoided, suspicion.hedge_delay), (late, 12 * MILLISECOND));
        assert_eq!(harness.find_fault(PEER), None);
        assert_eq!(harness.run_for(9000, |_, _| 0).suspected, ReplicaSet::EMPTY);
    }
}

#[test]
fn lateness_of_all_replicas_raises_the_delays_and_leaves_no_suspect() {
    for lag_ms in [40, 900] {
        let mut harness = Harness::new(1);
        let suspicion = harness.run_for(20_000, |_, _| lag_ms);
        assert!(suspicion.hedge_delay > lag_ms * MILLISECOND * 9 / 10, "{suspicion:?}");
        assert_eq!(suspicion.suspected, ReplicaSet::EMPTY);
    }
}

#[test]
fn proof_and_long_silence_are_faults_and_outrank_lateness() {
    let (mut harness, liars): (_, ReplicaSet) = (Harness::new(1), (1..=3).map(ReplicaId).collect());
    for liar in liars.iter() {
        let observation = Observation::Fault(FaultKind::WrongOutcome);
        harness.detector.record_observation(&harness.context, liar, observation);
    }
    assert_eq!(harness.run_for(200, |replica, _| 900 * u32::from(replica.0 == 9)).suspected, liars);
    assert_eq!(harness.find_fault(PEER), Some(FaultKind::WrongOutcome));
    for (silence_ms, expected) in [(1900, None), (200, Some(FaultKind::Silent))] {
        harness.context.now = harness.context.now + silence_ms * MILLISECOND;
        assert_eq!(harness.find_fault(ReplicaId(4)), expected);
    }
}

#[test]
fn any_lag_leaves_the_delays_within_their_limits() {
    let mut harness = Harness::new(1);
    let hedge_delay = harness.run_for(1000, |_, _| u32::MAX).hedge_delay;
    assert_eq!(hedge_delay, harness.context.config.tuning.max_hedge_delay);
    assert_eq!(harness.run_for(2100, |_, _| 0).hedge_delay, 12 * MILLISECOND);
}

/// A replica's receipts arrive in bursts of 50 with one lag, as those of a block do.
#[test]
fn hedge_delay_exceeds_jitter_but_not_rare_stalls() {
    for stall_ms in [0, 70] {
        let mut harness = Harness::new(50);
        for index in 0..500 {
            let lag_ms = if index % 100 == 0 { stall_ms } else { [2, 5, 20, 9][index % 4] };
            harness.run_for(10, |_, _| lag_ms);
        }
        assert_eq!(harness.context.suspicion.hedge_delay, 24 * MILLISECOND);
    }
}

/// See journal/bugs/scale-2-scale-3-restart-and-second-demotion.md.
#[test]
fn restored_replica_is_reported_only_for_a_request_after_its_restoration() {
    let mut harness = Harness::new(1);
    let observe_wrong_receipt = |harness: &mut Harness, sequence| {
        let receipt = WrongReceipt::new(
            Sequence(sequence),
            selex_types::Digest::ZERO,
            None,
            Default::default(),
        );
        harness.detector.record_observation(
            &harness.context,
            PEER,
            Observation::WrongReceipt(receipt),
        );
        harness.run_for(10, |_, _| 0);
        harness.find_fault(PEER)
    };
    assert_eq!(observe_wrong_receipt(&mut harness, 50), Some(FaultKind::WrongOutcome));
    let state = &mut harness.context.state;
    state.position.sequence = Sequence(100);
    state.control.replicas[PEER.index()].changed_at = harness.context.block_clock;
    assert_eq!(harness.run_for(10, |_, _| 0).suspected, ReplicaSet::EMPTY);
    assert_eq!(observe_wrong_receipt(&mut harness, 100), None);
    assert_eq!(observe_wrong_receipt(&mut harness, 101), Some(FaultKind::WrongOutcome));
}
