//! Measures agreement alone: one process per replica, TLS over loopback, and real log files.
//!
//! `cargo run --release -p selex-agreement --example ordering_benchmark -- --help`

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::BoxFuture;
use rustix::process::{Pid, Signal, kill_process};
use rustix::time::{ClockId, clock_gettime};
use selex_agreement::{
    Agreement, Application, BlockId, Config, Handle, Network, Timeouts, Verdict,
};
use selex_transport::{Endpoint, Limits, Listener, Mesh, Priority};
use selex_types::{
    Block, ClusterId, Digest, Height, Member, Membership, ReplicaId, ReplicaSet, SecretKey,
    Timestamp,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLUSTER: ClusterId = ClusterId([0; 16]);
const WARM_UP: Duration = Duration::from_secs(3);
/// How many blocks the replicas keep.
const RETAINED_BLOCK_COUNT: u64 = 1000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10)]
    replica_count: u8,
    #[arg(long, default_value_t = 10)]
    block_interval_ms: u64,
    /// Zero measures an idle cluster.
    #[arg(long, default_value_t = 4000)]
    payload_bytes: usize,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    /// Applies to the last f replicas during the middle half of the measurement.
    #[arg(long)]
    fault: Option<Fault>,
    /// The logs go into a temporary directory inside this one.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
    /// Set for the child processes.
    #[arg(long, hide = true, num_args = 3, value_names = ["SLOT", "PORTS", "DIRECTORY"])]
    replica: Option<Vec<String>>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    Pause,
    Equivocate,
}

impl Arguments {
    fn is_faulty(&self, slot: u8) -> bool {
        self.fault.is_some() && slot >= self.replica_count - (self.replica_count - 1) / 3
    }

    fn get_quarter(&self) -> Duration {
        Duration::from_secs(self.duration_s) / 4
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let Some([slot, ports, directory]) = arguments.replica.as_deref() else {
        return run_cluster(&arguments);
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(run_replica(&arguments, slot.parse()?, ports, Path::new(directory)))
}

fn run_cluster(arguments: &Arguments) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let slots = 0..arguments.replica_count;
    let listeners = slots.clone().map(|_| TcpListener::bind("127.0.0.1:0"));
    let ports = (listeners.collect::<Result<Vec<_>, _>>()?.into_iter())
        .map(|listener| anyhow::Ok(listener.local_addr()?.port().to_string()))
        .collect::<Result<Vec<_>, _>>()?;
    let spawn_replica = |slot: u8| {
        Command::new(std::env::current_exe()?)
            .args(std::env::args().skip(1))
            .args(["--replica", &slot.to_string(), &ports.join(",")])
            .arg(directory.path().join(slot.to_string()))
            .spawn()
    };
    let mut children = slots.clone().map(spawn_replica).collect::<Result<Vec<Child>, _>>()?;
    if arguments.fault == Some(Fault::Pause) {
        let quarter = arguments.get_quarter();
        for (delay, signal) in [(WARM_UP + quarter, Signal::STOP), (quarter * 2, Signal::CONT)] {
            std::thread::sleep(delay);
            for slot in slots.clone().filter(|&slot| arguments.is_faulty(slot)) {
                kill_process(Pid::from_child(&children[usize::from(slot)]), signal)?;
            }
        }
    }
    children.iter_mut().try_for_each(|child| child.wait().map(drop))?;
    Ok(())
}

async fn run_replica(
    arguments: &Arguments,
    slot: u8,
    ports: &str,
    directory: &Path,
) -> anyhow::Result<()> {
    let deliveries = Deliveries::default();
    let handle = start_replica(arguments, slot, ports, directory, deliveries.clone()).await?;
    tokio::time::sleep(WARM_UP).await;
    deliveries.lock().unwrap().clear();
    let (start_status, start_cpu_time) = (handle.get_status(), read_cpu_time());
    let equivocates = arguments.is_faulty(slot) && arguments.fault == Some(Fault::Equivocate);
    for is_fault_active in [false, true, true, false] {
        handle.set_equivocating(equivocates && is_fault_active);
        tokio::time::sleep(arguments.get_quarter()).await;
    }
    let (status, cpu_time) = (handle.get_status(), read_cpu_time() - start_cpu_time);
    let deliveries = std::mem::take(&mut *deliveries.lock().unwrap());
    anyhow::ensure!(deliveries.len() > 1, "replica {slot} delivered nothing: {status:?}");
    let block_count = deliveries.len();
    let gaps = deliveries.windows(2).map(|pair| pair[1].0.duration_since(pair[0].0));
    let mut latencies: Vec<Duration> = deliveries.iter().map(|&(_, latency)| latency).collect();
    latencies.sort_unstable();
    println!(
        "replica {slot}: {:.0} blocks/s, CPU {:.2?}/block, {:.2} syncs/block, \
         propose to deliver p50 {:.1?} p99 {:.1?}, longest gap {:.0?}, {} timeouts, skipped {:?}",
        block_count as f64 / arguments.duration_s as f64,
        cpu_time / block_count as u32,
        (status.sync_count - start_status.sync_count) as f64 / block_count as f64,
        latencies[block_count / 2],
        latencies[block_count * 99 / 100],
        gaps.max().unwrap_or_default(),
        status.timeout_count - start_status.timeout_count,
        status.skipped_leaders,
    );
    // The other replicas may still be measuring.
    tokio::time::sleep(Duration::from_millis(500)).await;
    Ok(())
}

async fn start_replica(
    arguments: &Arguments,
    slot: u8,
    ports: &str,
    directory: &Path,
    deliveries: Deliveries,
) -> anyhow::Result<Handle> {
    let create_key = |slot: u8| SecretKey::from_seed([slot; 32]);
    let create_member = |(slot, port)| Member {
        key: create_key(slot).public_key(),
        peer_address: format!("127.0.0.1:{port}"),
        client_address: String::new(),
    };
    let members: Vec<Member> = (0..).zip(ports.split(',')).map(create_member).collect();
    let endpoint = Endpoint::new(CLUSTER, Some(&create_key(slot)));
    let mut listener = Listener::bind(&endpoint, &members[usize::from(slot)].peer_address).await?;
    let membership = Membership { epoch: 0, first_height: Height(1), members };
    let limits = Limits::new(9 << 20, 32 << 20);
    let (mesh, mut receiver) = Mesh::new(&endpoint, ReplicaId(slot), &membership, limits);
    let agreement = Agreement::open(Config {
        cluster: CLUSTER,
        replica: ReplicaId(slot),
        key: create_key(slot),
        directory: directory.to_owned(),
        start: BlockId { height: Height(0), digest: Digest::ZERO, time: Timestamp(0) },
        memberships: vec![membership],
        timeouts: Timeouts::default(),
    })?;
    let handle = agreement.get_handle();
    handle.set_block_interval(Duration::from_millis(arguments.block_interval_ms));
    let payload = Bytes::from(vec![1; arguments.payload_bytes]);
    let application = FixedLoad { handle: handle.clone(), payload, deliveries };
    tokio::spawn(agreement.run(MeshNetwork(mesh.clone()), application));
    tokio::spawn(async move {
        loop {
            mesh.adopt_connection(listener.accept().await);
        }
    });
    let inbound = handle.clone();
    tokio::spawn(async move {
        loop {
            let (sender, frame) = receiver.receive().await;
            inbound.receive_message(sender, frame);
        }
    });
    Ok(handle)
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

struct MeshNetwork(Mesh);

impl Network for MeshNetwork {
    fn send(&self, recipients: ReplicaSet, message: Bytes) {
        self.0.send(recipients, &message, Priority::Urgent);
    }
}

/// The time of each delivery, and how long after the block's proposal it was.
type Deliveries = Arc<Mutex<Vec<(Timestamp, Duration)>>>;

/// Proposes the same payload in every block.
struct FixedLoad {
    handle: Handle,
    payload: Bytes,
    deliveries: Deliveries,
}

impl Application for FixedLoad {
    fn propose(
        &mut self,
        _: Height,
        _: Timestamp,
        _: Vec<Block>,
    ) -> BoxFuture<'static, selex_types::ProposedPayload> {
        Box::pin(std::future::ready(self.payload.clone().into()))
    }

    fn verify(
        &mut self,
        _: Block,
        _: selex_agreement::BatchCopies,
        _: Vec<Block>,
    ) -> BoxFuture<'static, Verdict> {
        Box::pin(std::future::ready(Verdict::Valid))
    }

    fn deliver(&mut self, block: Block) {
        // The block clock is within a millisecond of the system clock of this one machine.
        let now = Timestamp(selex_types::WallTime::now().0);
        self.deliveries.lock().unwrap().push((now, now.duration_since(block.time)));
        self.handle.acknowledge_blocks(block.height);
        self.handle.prune_blocks(Height(block.height.0.saturating_sub(RETAINED_BLOCK_COUNT)));
    }
}
