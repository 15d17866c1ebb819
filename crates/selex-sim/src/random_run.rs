//! One run whose cluster, workload and faults all follow from a seed.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use selex_protocol::Tuning;
use selex_types::{Digest, ExecutionMode};

use crate::random_faults::FaultClass;
use crate::{
    ADMINISTRATOR, AgreementKind, Cluster, Conditions, DiskSpeed, Hardware, Load, Options,
    Predictor,
};

const FAULT_STEP_COUNT: usize = 16;
/// More requests per second than most simulated clusters can execute.
const BURST_RATE: u32 = 4000;
const BURST_DURATION: Duration = Duration::from_millis(100);
/// A chain of writes at this rate is spread over the replicas if they have several threads.
const CHAIN_RATE: u32 = 800;
const CHAIN_DURATION: Duration = Duration::from_millis(500);
/// Callers give up during this overload.
const OVERLOAD_DURATION: Duration = Duration::from_millis(600);
/// Long enough for peers to prune the blocks that an absent replica lacks.
const LONG_STEP_DURATION: Duration = Duration::from_secs(10);
const MAX_STEP_DURATION: Duration = Duration::from_millis(1000);
const PREDICTORS: [Predictor; 5] = [
    Predictor::Absent,
    Predictor::AssumingSuccess,
    Predictor::AssumingSuccess,
    Predictor::Faulty { percent: 3 },
    Predictor::Faulty { percent: 40 },
];

/// What a run did. Equal seeds give equal summaries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub request_count: usize,
    pub duration: Duration,
    pub final_root: Digest,
}

/// Runs `seed` on a cluster with f = 1 + `seed` % 3, and panics on any violation.
pub fn run_seed(seed: u64) -> RunSummary {
    run_seed_with_agreement(seed, AgreementKind::Model)
}

/// Does what [`run_seed`] does, over a choice of agreement.
pub fn run_seed_with_agreement(seed: u64, agreement: AgreementKind) -> RunSummary {
    run_seed_with_options(seed, |options| Options { agreement, ..options })
}

/// Does what [`run_seed`] does, with the revision of an upgraded cluster and no abandoned blocks.
pub fn run_seed_before_activation(seed: u64) -> RunSummary {
    let revision = selex_types::Revision::CURRENT;
    run_seed_with_options(seed, |options| Options { revision, abandons_blocks: false, ..options })
}

fn run_seed_with_options(seed: u64, change_options: impl FnOnce(Options) -> Options) -> RunSummary {
    let mut random = SmallRng::seed_from_u64(!seed);
    let mut cluster = Cluster::start(change_options(draw_options(seed, &mut random)));
    let start = cluster.now();
    let rate = random.random_range(10..60);
    let overload =
        Load { cost_us: 10_000..=90_000, timeout: OVERLOAD_DURATION / 2, ..Load::new(1000) };

    // Each run has its own mix of classes, so that a disruptive one does not mask the others.
    let classes: Vec<FaultClass> = (0..random.random_range(1..8))
        .flat_map(|_| FaultClass::ALL.choose(&mut random).copied())
        .collect();
    for _ in 0..FAULT_STEP_COUNT {
        cluster.inject_fault(*classes.choose(&mut random).expect("a run has a class"));
        if random.random_bool(0.3) {
            cluster.send_unusual_request();
        }
        let duration = cluster.draw_delay(MAX_STEP_DURATION);
        cluster.run_workload(duration, rate);
        match random.random_range(0..100) {
            0 => cluster.run_workload(BURST_DURATION, BURST_RATE),
            2 => drop(cluster.run_load(&overload, OVERLOAD_DURATION)),
            3..6 if cluster.options.predictor != Predictor::Absent => {
                let (object, client) = (cluster.draw_object(), ADMINISTRATOR);
                cluster.run_chain(client, object, CHAIN_RATE, CHAIN_DURATION, 1);
            }
            1 => cluster.run_workload(LONG_STEP_DURATION, 3),
            _ => {}
        }
        cluster.heal_some_faults();
    }

    tracing::info!("healing all but f replicas");
    cluster.set_conditions(Conditions::default());
    cluster.restore_links();
    cluster.restore_disk_speeds();
    cluster.restore_link_speeds();
    cluster.get_replicas().iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.finish_replacement();
    cluster.stop_tolerated_replicas();
    cluster.run_workload(MAX_STEP_DURATION, rate);
    cluster.wait_for_all_answers();
    cluster.wait_until_throughput_recovers();
    cluster.wait_for_checkpoint();
    cluster.wait_until_repaired();

    tracing::info!("making every replica correct");
    for replica in cluster.get_replicas().iter() {
        cluster.make_correct(replica);
        cluster.resume_replica(replica);
    }
    cluster.run_workload(MAX_STEP_DURATION, rate);
    cluster.wait_until_throughput_recovers();
    cluster.wait_until_settled();
    cluster.wait_until_request_cost_recovers();
    cluster.wait_for_all_answers();
    RunSummary {
        request_count: cluster.get_submissions().len(),
        duration: cluster.now().duration_since(start),
        final_root: cluster.get_stable_snapshot().root(),
    }
}

fn draw_options(seed: u64, random: &mut SmallRng) -> Options {
    let mut options = Options {
        seed,
        execution: match random.random_range(0..10) {
            0 => ExecutionMode::Full,
            1 => ExecutionMode::Replay,
            _ => ExecutionMode::Selective,
        },
        object_count: random.random_range(4..40),
        bucket_count: random.random_range(2..16),
        max_standby_count: random.random_range(0..6),
        checkpoint_interval_ms: if random.random_bool(0.2) { 300 } else { 1000 },
        worker_count: random.random_range(1..=3),
        thread_count: random.random_range(1..=3),
        cache_bytes: if random.random() { 1 << 20 } else { 1 << 10 },
        keyed_share: 0.2,
        abandons_blocks: seed.is_multiple_of(2),
        has_direct_replies: seed.is_multiple_of(7),
        predictor: PREDICTORS[(seed / 3) as usize % PREDICTORS.len()],
        max_clock_skew_ms: if random.random() { 0 } else { 100 },
        max_verification_delay: Duration::from_millis([0, 1, 30][(seed / 3 % 3) as usize]),
        max_exchange_delay: Duration::from_micros(if random.random() { 200 } else { 30_000 }),
        // These states are so small that substitutes would otherwise never wait.
        tuning: Tuning {
            max_direct_client_count: usize::from(seed % 7 == 1),
            max_prompt_copy_count: if random.random() { 0 } else { 256 },
            min_hedge_delay: Duration::from_millis(random.random_range(1..20)),
            persist_batch_entry_count: if random.random() { 1 } else { 1024 },
            min_speculation_cost: Duration::from_micros(random.random_range(0..1000)),
            max_replay_time: Duration::from_secs(if random.random_bool(0.2) { 1 } else { 60 }),
            ..Tuning::default()
        },
        mean_object_bytes: random.random_bool(0.3).then_some(40_000),
        hardware: Hardware {
            disk: DiskSpeed::new(20_000_000 << random.random_range(0..4)),
            link_bytes_per_second: 20_000_000 << random.random_range(0..4),
            one_way_delay: Duration::from_micros(random.random_range(0..1000)),
            cpu_bytes_per_second: 1_000_000_000,
            max_stall: Duration::from_millis(if random.random() { 0 } else { 100 }),
            is_page_cache_warm: random.random(),
        },
        ..Options::new(1 + (seed % 3) as usize)
    };
    options.tuning.min_busy_hedge_delay = options.tuning.min_hedge_delay / 2;
    options
}
