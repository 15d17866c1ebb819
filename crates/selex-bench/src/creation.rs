//! Creates a margin cluster with generated state.
//!
//! The description of that state is saved in the cluster directory, so that other machines and the
//! checker can generate the same objects.

use std::path::Path;

use anyhow::Context;
use selex_config::{ClusterDirectory, read_toml};
use selex_margin::{Settings, StateDescription, StateGenerator, list_standard_clients};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_types::{ClientRecord, ExecutionMode, Parameters, SecretKey, Sequence};

use crate::interrupt::{InterruptGuard, check_interrupt};
use crate::workload::Cost;

const STATE_FILE_NAME: &str = "generated_state.toml";

/// Calibrates `cost` on this machine, and writes keys, settings and state to a new directory.
pub fn create_cluster(
    path: &Path,
    topology: &Topology,
    state: StateDescription,
    cost: Cost,
    execution: ExecutionMode,
) -> anyhow::Result<ClusterDirectory> {
    let _guard = InterruptGuard::acquire();
    let generator = StateGenerator::new(state)?;
    let settings = Settings::calibrate(cost.min_ms, cost.max_ms, state.instrument_count)?;
    let parameters = Parameters::new(execution, state.portfolio_count, settings.encode());
    let mut builder = ClusterBuilder::create(path, topology, parameters)?;
    std::fs::write(builder.directory().path().join(STATE_FILE_NAME), toml::to_string(&state)?)?;
    for client in list_standard_clients(state.firm_count) {
        let (id, key) = (client.id, SecretKey::generate());
        builder.add_client(id, ClientRecord::new(client.into_profile(key.public_key())), Some(key));
    }
    generate_state(builder.loader(), &generator)?;
    builder.finish(Sequence(0))
}

/// Generates the objects that `loader` needs, on all cores. Ctrl-C makes it fail.
pub fn generate_state(loader: &StateLoader, generator: &StateGenerator) -> anyhow::Result<()> {
    let _guard = InterruptGuard::acquire();
    loader.generate_objects(generator.iter_object_ids(), |object| {
        check_interrupt()?;
        generator.generate_object(object).context("the generator lacks an object that it listed")
    })
}

/// Returns the generator of the state that [`create_cluster`] gave the cluster in `directory`.
pub fn load_state_generator(directory: &ClusterDirectory) -> anyhow::Result<StateGenerator> {
    let state = read_toml(&directory.path().join(STATE_FILE_NAME))
        .context("the cluster has no generated state; create one with `selex init --workload`")?;
    Ok(StateGenerator::new(state)?)
}
