//! Random faults from a seed: safety throughout, and liveness after they heal.
//!
//! `SELEX_AGREEMENT_SEEDS=START..END` selects other seeds.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selex_types::ReplicaId;

use super::cluster::Cluster;
use super::millis;

fn get_seeds() -> Range<u64> {
    let text = std::env::var("SELEX_AGREEMENT_SEEDS").unwrap_or_else(|_| "0..6".to_owned());
    let (start, end) = text.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

/// Runs one seed on its own runtime, and returns the digest of the last block.
fn run_seed(seed: u64) -> selex_types::Digest {
    println!("seed {seed}");
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(async {
        let cluster = run_faults(seed).await;
        cluster.world.lock().order.last_key_value().unwrap().1.0.digest
    })
}

#[test]
fn random_faults_keep_one_order_and_heal() {
    get_seeds().for_each(|seed| _ = run_seed(seed));
}

#[test]
fn seed_reproduces_a_run() {
    assert_eq!(run_seed(0), run_seed(0));
}

/// The first f slots are Byzantine. Every replica may crash, pause, or be cut off.
async fn run_faults(seed: u64) -> Cluster {
    let mut random = StdRng::seed_from_u64(seed);
    let max_faults = [1, 1, 2, 1, 1, 3][seed as usize % 6];
    let mut cluster = Cluster::start(3 * max_faults + 1, seed).await;
    let mut byzantine: Vec<usize> = (0..max_faults.into()).collect();
    if random.random_bool(0.5) {
        let twin = cluster.add_instance(ReplicaId(0), 0);
        cluster.restart_instance(twin);
        byzantine.push(twin);
    }
    for &index in &byzantine {
        cluster.update_endpoint(index, |endpoint| endpoint.is_faulty = true);
    }
    for round in 0..40 {
        if round == 10 && random.random_bool(0.3) {
            cluster.replace_key(0, 0);
        }
        inject_fault(&mut cluster, &byzantine, &mut random);
        cluster.run_for(millis(random.random_range(0..400))).await;
    }
    remove_faults(&mut cluster);
    byzantine.into_iter().for_each(|index| cluster.crash_instance(index));
    cluster.wait_for_recovery(millis(10_000)).await;
    cluster
}

fn inject_fault(cluster: &mut Cluster, byzantine: &[usize], random: &mut StdRng) {
    let instance_count = cluster.instances.len();
    let index = random.random_range(0..instance_count);
    let byzantine_index = byzantine[random.random_range(0..byzantine.len())];
    match random.random_range(0..14) {
        0 => cluster.crash_instance(index),
        1 => cluster.restart_instance(index),
        2 => cluster.set_paused(index, true),
        3 => cluster.links.lock().loss_probability = random.random_range(0.0..0.3),
        4 | 5 => {
            let endpoints = &mut cluster.links.lock().endpoints;
            endpoints
                .iter_mut()
                .for_each(|endpoint| endpoint.side = random.random_bool(0.3).into());
        }
        6 => {
            let delay = millis(random.random_range(0..150));
            cluster.update_endpoint(index, |endpoint| endpoint.delay = delay);
        }
        7 => cluster.instances[index].disk.0.lock().latency = millis(random.random_range(1..40)),
        8 => {
            cluster.wipe_instance(byzantine_index);
            cluster.restart_instance(byzantine_index);
        }
        9 if cluster.list_running().contains(&byzantine_index) => {
            cluster.set_equivocating(byzantine_index);
        }
        10 if random.random_bool(0.3) => {
            (0..instance_count).for_each(|index| cluster.restart_instance(index))
        }
        _ => remove_faults(cluster),
    }
}

fn remove_faults(cluster: &mut Cluster) {
    cluster.links.lock().loss_probability = 0.0;
    for index in 0..cluster.instances.len() {
        cluster.update_endpoint(index, |endpoint| (endpoint.side, endpoint.delay) = (0, millis(0)));
        cluster.set_paused(index, false);
        if cluster.instances[index].task.is_none() {
            cluster.restart_instance(index);
        }
    }
}
