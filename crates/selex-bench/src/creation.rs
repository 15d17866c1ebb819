//! Creates a cluster with generated state.
//!
//! The description of that state is saved in the cluster directory, so that other machines and the
//! checker can generate the same objects.

use std::path::Path;

use anyhow::Context;
use selex_config::{ClusterDirectory, read_toml};
use selex_filesystem::{FileKind, WriteOptions, write_file};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_types::{ClientRecord, ExecutionMode, Parameters, Rules, SecretKey, Sequence};

use crate::interrupt::{InterruptGuard, check_interrupt};
use crate::workload::Cost;
use crate::{Generator, StateParameters};

const STATE_FILE_NAME: &str = "generated_state.toml";

/// Writes keys, settings and state to a new directory. `generator` is that of `state`.
pub fn create_cluster(
    path: &Path,
    topology: &Topology,
    state: &StateParameters,
    generator: &dyn Generator,
    cost: Cost,
    execution: ExecutionMode,
) -> anyhow::Result<ClusterDirectory> {
    let _guard = InterruptGuard::acquire();
    let settings = generator.create_settings(cost)?;
    let parameters = Parameters::new(execution, generator.get_object_count(), settings);
    let mut builder =
        ClusterBuilder::create(path, topology, topology.adjust_parameters(parameters))?;
    let path = builder.directory().path().join(STATE_FILE_NAME);
    write_file(&path, toml::to_string(state)?.as_bytes(), WriteOptions::private(FileKind::New))?;
    for client in generator.list_clients() {
        let (id, key) = (client.id, SecretKey::generate());
        builder.add_client(id, ClientRecord::new(client.into_profile(key.public_key())), Some(key));
    }
    builder.loader_mut().set_rules(create_rules(generator));
    generate_state(builder.loader(), generator)?;
    builder.finish(Sequence(0))
}

/// Returns the rules with which the cluster of `generator` starts.
pub fn create_rules(generator: &dyn Generator) -> Rules {
    Rules { logic_version: generator.get_logic_version(), ..Rules::default() }
}

/// Generates the objects that `loader` needs, on all cores. Ctrl-C makes it fail.
pub fn generate_state(loader: &StateLoader, generator: &dyn Generator) -> anyhow::Result<()> {
    let _guard = InterruptGuard::acquire();
    loader.generate_objects(generator.list_object_ids().into_iter(), |object| {
        check_interrupt()?;
        generator.generate_object(object).context("the generator lacks an object that it listed")
    })
}

/// Returns the parameters of the state that [`create_cluster`] gave the cluster in `directory`.
pub fn load_state_parameters(directory: &ClusterDirectory) -> anyhow::Result<StateParameters> {
    read_toml(&directory.path().join(STATE_FILE_NAME))
        .context("the cluster has no generated state; create one with `selex init --workload`")
}
