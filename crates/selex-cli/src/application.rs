//! What the commands need to know about a service.

use std::path::Path;

use selex_margin::Operation;
use selex_replica::{StateLoader, Topology};
use selex_service::ServiceFactory;
use selex_types::ExecutionMode;

/// A service with the parts of the command line that are particular to it.
pub trait Application: 'static {
    /// The program's name.
    const NAME: &str;
    /// The first line of `--help`.
    const DESCRIPTION: &str;
    /// What `--version` prints.
    const VERSION: &str;
    /// Creates the service in each process that plans or executes requests.
    const SERVICE: ServiceFactory;

    /// The subcommands of `call`.
    type CallArguments: clap::Subcommand + Into<Operation>;
    /// The flags of `init` and `load` that name existing data.
    type Import: Import;
    /// Further commands.
    type Command: clap::Subcommand;

    /// Returns the name of the client that sends `operation` if the command line names none.
    fn get_default_caller(operation: &Operation) -> &'static str;

    /// Runs one of the further commands.
    fn run_command(command: Self::Command) -> anyhow::Result<()>;
}

/// A source of the initial state other than a workload. Its flags should conflict with the
/// argument `source`, which is `--workload` of `init` and `--backup` of `load`.
pub trait Import: clap::Args {
    /// Creates the cluster at `path`, and returns a description of its state, such as `5 accounts`.
    fn create_cluster(
        self,
        path: &Path,
        topology: &Topology,
        execution: ExecutionMode,
    ) -> anyhow::Result<String>;

    /// Gives `loader` the objects that it needs, on one machine of a host list.
    fn load_objects(self, loader: &StateLoader, temporary_directory: &Path) -> anyhow::Result<()>;
}
