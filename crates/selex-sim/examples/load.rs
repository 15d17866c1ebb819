//! Runs one load scenario in the simulator, and prints its figures period by period.
//!
//! ```sh
//! cargo run --release -p selex-sim --example load -- slice --rate 5000 --fault three-down
//! ```

use std::time::Duration;

use clap::{Parser, ValueEnum};
use selex_faults::Faults;
use selex_sim::{AgreementKind, Cluster, Conditions, DataLoss, DiskSpeed, Load, Options};
use selex_types::{ReplicaId, WorkerId};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Shape {
    Slice,
    OneMachine,
    /// Virtual machines that lose time to other guests, with requests of half the cost.
    SharedHosts,
    /// One machine with the state and the mix of `workloads/wide_reads.toml`.
    WideReads,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    ThreeDown,
    /// One replica is down, and two return wrong results.
    ThreeFaulty,
    /// Three replicas have the benchmark's fault of this kind.
    Slow,
    WrongResult,
    WrongObject,
    Withhold,
    Equivocate,
    /// The benchmark's `slow_disk` on every worker.
    SlowDisks,
    /// One worker's disk has 10 MiB/s.
    OneSlowDisk,
    /// All replicas restart when the other faults end.
    PowerLoss,
    /// One replica restarts with empty disks.
    Wipe,
}

#[derive(Parser)]
struct Arguments {
    shape: Shape,
    /// Divides the slice and its rates, to run sooner. The printed figures are the divided ones.
    #[arg(long, default_value_t = 4)]
    divisor: u16,
    /// Multiplies the workers of each replica, the objects and the buckets.
    #[arg(long, default_value_t = 1)]
    worker_factor: u16,
    /// Offered requests per second.
    #[arg(long)]
    rate: u32,
    #[arg(long, default_value_t = 0.6)]
    zipf_exponent: f64,
    /// Starts after the first period, and ends before the last two.
    #[arg(long)]
    fault: Vec<Fault>,
    /// The bandwidth of every disk. The page caches then start cold.
    #[arg(long)]
    cold_disk_mib_s: Option<u64>,
    /// Overrides the share of hedges. 0 turns them off.
    #[arg(long)]
    hedge_percent: Option<u64>,
    /// Overrides the standbys per bucket.
    #[arg(long)]
    standbys: Option<u8>,
    /// What orders the blocks.
    #[arg(long, value_enum, default_value_t = AgreementKind::Model)]
    agreement: AgreementKind,
    /// Overrides the round trip of every link.
    #[arg(long)]
    round_trip_ms: Option<u64>,
    /// Executes nothing before its block is final.
    #[arg(long)]
    no_speculation: bool,
    #[arg(long, default_value_t = 7)]
    period_count: u32,
    #[arg(long, default_value_t = 10)]
    period_s: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let arguments = Arguments::parse();
    let (mut options, divisor) = match arguments.shape {
        Shape::Slice => (Options::create_slice(arguments.divisor), arguments.divisor),
        Shape::OneMachine => (Options::create_one_machine(), 1),
        Shape::SharedHosts => (Options::create_separate_machines(), 1),
        Shape::WideReads => {
            let (object_count, mean_object_bytes) = (11_000, Some(450_000));
            (Options { object_count, mean_object_bytes, ..Options::create_one_machine() }, 1)
        }
    };
    options.worker_count *= arguments.worker_factor;
    options.bucket_count *= arguments.worker_factor;
    options.object_count *= u64::from(arguments.worker_factor);
    let create_disk = |mib_s: u64| DiskSpeed::new((mib_s << 20) / u64::from(divisor));
    if let Some(mib_s) = arguments.cold_disk_mib_s {
        options.hardware.disk = create_disk(mib_s);
        options.hardware.is_page_cache_warm = false;
    }
    options.tuning.hedge_percent = arguments.hedge_percent.unwrap_or(options.tuning.hedge_percent);
    options.max_standby_count = arguments.standbys.unwrap_or(options.max_standby_count);
    options.agreement = arguments.agreement;
    if let Some(round_trip_ms) = arguments.round_trip_ms {
        options.hardware.one_way_delay = Duration::from_millis(round_trip_ms) / 2;
    }
    if arguments.no_speculation {
        options.tuning.min_speculation_cost = Duration::MAX;
    }
    let mut load = Load {
        zipf_exponent: arguments.zipf_exponent,
        ..Load::new(arguments.rate / u32::from(divisor))
    };
    if arguments.shape == Shape::WideReads {
        (load.write_share, load.transfer_share) = (0.12, 0.08);
        (load.group_read_share, load.max_group_size) = (0.3, 12);
    }
    let mut cluster = Cluster::start(Options { seed: arguments.seed, ..options });
    if arguments.shape == Shape::SharedHosts {
        load.cost_us = 1150..=3400;
        cluster.set_conditions(Conditions {
            max_message_delay: Duration::from_millis(4),
            max_disk_delay: Duration::from_micros(1200),
            ..Conditions::default()
        });
        cluster.share_hosts();
    }
    for period in 0..arguments.period_count {
        if period == 1 {
            for &fault in &arguments.fault {
                inject_fault(&mut cluster, fault, create_disk(10));
            }
        } else if period + 2 == arguments.period_count {
            cluster.restore_disk_speeds();
            for replica in cluster.get_replicas().iter() {
                if arguments.fault.iter().any(|fault| matches!(fault, Fault::PowerLoss)) {
                    cluster.crash_replica(replica, DataLoss::UnsyncedWrites);
                }
                cluster.make_correct(replica);
                cluster.resume_replica(replica);
            }
        }
        let report = cluster.run_load(&load, Duration::from_secs(arguments.period_s));
        let incomplete_count = cluster.sum_statuses(|status| status.incomplete_bucket_count.into());
        println!("{report}; demoted {:?}; {incomplete_count} incomplete", cluster.get_demoted());
    }
}

fn inject_fault(cluster: &mut Cluster, fault: Fault, slow_disk: DiskSpeed) {
    let [first, second, third] = [2, 5, 8].map(ReplicaId);
    let none = Faults::default();
    let mut add_behaviors = |faults: Faults| {
        [first, second, third].into_iter().for_each(|replica| cluster.add_behavior(replica, faults))
    };
    match fault {
        Fault::Slow => add_behaviors(Faults { slow: true, ..none }),
        Fault::WrongResult => add_behaviors(Faults { wrong_result: true, ..none }),
        Fault::WrongObject => add_behaviors(Faults { wrong_object: true, ..none }),
        Fault::Withhold => add_behaviors(Faults { withhold: true, ..none }),
        Fault::Equivocate => add_behaviors(Faults { equivocate: true, ..none }),
        Fault::ThreeDown => {
            for replica in [first, second, third] {
                cluster.crash_replica(replica, DataLoss::None);
            }
        }
        Fault::ThreeFaulty => {
            cluster.crash_replica(first, DataLoss::None);
            for replica in [second, third] {
                cluster.add_behavior(replica, Faults { wrong_result: true, ..Faults::default() });
            }
        }
        Fault::SlowDisks => {
            for replica in cluster.get_replicas().iter() {
                for worker in cluster.get_workers(replica) {
                    cluster.set_disk_speed(replica, worker, DiskSpeed::SLOW_WRITES);
                }
            }
        }
        Fault::OneSlowDisk => cluster.set_disk_speed(first, WorkerId(0), slow_disk),
        Fault::PowerLoss => {}
        Fault::Wipe => {
            cluster.crash_replica(first, DataLoss::Wipe);
            cluster.resume_replica(first);
        }
    }
}
