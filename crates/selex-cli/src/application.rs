//! What the commands need to know about a service.

use std::path::Path;

use selex_bench::{GeneratorFactory, Workload};
use selex_gateway::Api;
use selex_replica::{StateLoader, Topology};
use selex_service::ServiceFactory;
use selex_types::{ClientId, Digest, ExecutionMode, LogicVersion, Object, ObjectId};

/// The type of [`Application::READ_OWNER`]. It gets the service's ordinary objects that are not empty.
pub type ReadOwner = fn(ObjectId, Object) -> Result<ClientId, String>;

/// A service with the parts of the command line that are particular to it.
pub trait Application: Api {
    /// Creates the service in each process that plans or executes requests.
    const SERVICE: ServiceFactory;
    /// Creates the initial state, the clients and the traffic of `init`, `bench` and `demo`.
    const GENERATOR: GeneratorFactory;
    /// The name and the bit of each role. `client add` gives the first by default.
    const ROLES: &[(&str, u32)];
    /// The bits of those roles that restrict a client. They apply to each of its keys.
    const RESTRICTION_ROLES: u32 = 0;
    /// The workload file that `demo` runs.
    const DEMO_WORKLOAD: &str;
    /// The workload file whose state `init` generates by default.
    const SAMPLE_WORKLOAD: &str = Self::DEMO_WORKLOAD;
    /// The arguments of `call` that `up` and `demo` suggest.
    const SAMPLE_CALL: &str = "--help";
    /// What the service calls its objects. `history` has a filter of this name.
    const OBJECT_NOUN: &str = "object";
    /// The objects without which the service is unusable, and their names. No restore omits one.
    const REQUIRED_OBJECTS: &[(ObjectId, &str)] = &[];

    /// Returns the client that owns an object. A service needs it if a release before 0.5 let a request
    /// name an owner, who may then be unregistered: `client add` gives no such identifier away.
    const READ_OWNER: Option<ReadOwner> = None;

    /// The subcommands of `call`. This may be the operation itself.
    type CallArguments: clap::Subcommand + Into<Self::Operation>;
    /// The flags of `init` and `load` that name existing data, or [`NoImport`].
    type Import: Import;
    /// Further commands, or [`NoCommand`].
    type Command: clap::Subcommand;

    /// Returns the name of the client that sends `operation` if the command line names none.
    fn get_default_caller(_operation: &Self::Operation) -> &'static str {
        selex_config::ADMINISTRATOR_NAME
    }

    /// Returns the object that a user calls `name`.
    fn parse_object_name(name: &str) -> Result<ObjectId, String> {
        name.parse().map_err(|_| "expected an object's number".into())
    }

    /// Runs one of the further commands.
    fn run_command(command: Self::Command) -> anyhow::Result<()>;
}

/// Runs [`selex_bench::check_determinism`] on `request_count` requests of the demo's workload.
/// Pin the returned digest in a test, for each logic version.
pub fn check_determinism<A: Application>(
    logic_version: LogicVersion,
    request_count: usize,
) -> anyhow::Result<Digest> {
    let workload = Workload::parse(A::DEMO_WORKLOAD, &[], A::GENERATOR)?;
    let generator = A::GENERATOR(&workload.describe_state())?;
    selex_bench::check_determinism(&workload, &*generator, logic_version, request_count)
}

/// The [`Application::Command`] of a service without further commands.
#[derive(clap::Subcommand)]
pub enum NoCommand {}

/// The [`Application::Import`] of a service that imports nothing.
#[derive(clap::Args)]
pub struct NoImport {}

// Without flags, the parser never creates a value.
impl Import for NoImport {
    fn create_cluster(self, _: &Path, _: &Topology, _: ExecutionMode) -> anyhow::Result<String> {
        anyhow::bail!("this service has no import")
    }

    fn load_objects(self, _: &mut StateLoader, _: &Path) -> anyhow::Result<()> {
        anyhow::bail!("this service has no import")
    }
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

    /// Gives `loader` the rules and the objects that it needs, on one machine of a host list.
    fn load_objects(
        self,
        loader: &mut StateLoader,
        temporary_directory: &Path,
    ) -> anyhow::Result<()>;
}
