//! One module per command, with its arguments and a `run_command` function.

mod abort;
mod add_worker;
mod archive;
mod audit;
mod backup;
mod bench;
mod call;
mod check;
mod client;
mod codec;
mod compact;
mod dashboard;
mod dataset;
mod demo;
mod drain;
mod finish_upgrade;
mod gateway;
mod history;
mod init;
mod keygen;
mod load;
mod logic;
mod migrate;
mod proof;
mod recovery;
mod remove_worker;
mod replace;
mod restore;
mod scrub;
mod status;
mod up;
mod upgrade;
mod watch;

use crate::Application;
use crate::allocator::maintain_headroom;

#[derive(clap::Subcommand)]
pub enum Command<A: Application> {
    /// Run ten replicas under load while one goes silent and another lies, and check every result
    Demo(demo::Arguments),
    /// Write the keys, configuration and initial state of a new cluster
    Init(init::Arguments<A>),
    /// Run all of a cluster's processes on this machine, until Ctrl-C
    Up(up::Arguments),
    /// Send one request, and print the accepted result
    Call(call::Arguments<A>),
    /// Follow the changes of the caller's own objects, as JSON lines
    Watch(watch::Arguments),
    /// Print each replica's state, and how many more faults the cluster tolerates
    Status(status::Arguments),
    /// Serve HTTP and JSON for one client, with that client's key
    Gateway(gateway::Arguments),
    /// Serve a status page
    Dashboard(dashboard::Arguments),
    /// Run a workload with its faults, check the history and write a report
    Bench(Box<bench::Arguments>),
    /// Check recorded histories offline
    Check(check::Arguments),
    /// Run one replica's coordinator, with its embedded worker if it has one
    Replica(selex_replica::ReplicaArguments),
    /// Run one separate worker of a replica
    Worker(selex_replica::WorkerArguments),
    /// Generate one process's share of the initial state, after `init --hosts`
    Load(load::Arguments<A>),
    /// List, add, update, revoke or re-key clients
    Client(client::Arguments),
    /// Upload, list or remove datasets. Calls as `administrator` by default
    Dataset(dataset::Arguments),
    /// Give a replica's slot to a new machine with a new key
    Replace(replace::Arguments),
    /// Show or change the version of the service's logic that is in force
    Logic(logic::Arguments),
    /// Show the versions of all processes, or activate the revision of a new release
    Upgrade(upgrade::Arguments),
    /// Abort a request that hangs the service while a replica is down or faulty
    Abort(abort::Arguments),
    /// Bring the data of stopped processes from an earlier release's formats to the current ones
    Migrate(migrate::Arguments),
    /// Accept new idempotency keys after an upgrade from a release before 0.4
    ///
    /// This declares that no caller will repeat a call from before the upgrade whose outcome it does
    /// not know. Such a repeat could apply a second time. Calls as `administrator` by default.
    FinishUpgrade(finish_upgrade::Arguments),
    /// Add a separate worker to a replica
    AddWorker(add_worker::Arguments),
    /// Remove a worker that its replica no longer needs, so that its disk can be erased
    RemoveWorker(remove_worker::Arguments),
    /// Move the work of a worker or a coordinator to the others, so that it can be stopped
    Drain(drain::Arguments),
    /// Verify all stored data on the replicas now, and wait until the damage is repaired
    Scrub(scrub::Arguments),
    /// Free the space of expired trade identifiers and other table entries. Run it daily
    Compact(compact::Arguments),
    /// Write one verified checkpoint of a running cluster to a directory, or keep it up to date
    Backup(backup::Arguments),
    /// Create a new cluster from a backup, and from the archived requests after it
    Restore(restore::Arguments),
    /// Follow the order, and write requests and outcomes to verifiable files
    Archive(archive::Arguments),
    /// Verify an archive offline, and execute it again from a backup
    Audit(audit::Arguments),
    /// Print an archive's requests and outcomes as JSON lines
    History(history::Arguments<A>),
    /// Fetch the proof of one result, or verify one offline
    Proof(proof::Arguments),
    /// Create a private key file and print its public key
    Keygen(keygen::Arguments),
    /// Convert JSON lines to payloads, and replies to JSON lines, for the Python package
    #[command(hide = true)]
    Codec,
    #[command(flatten)]
    Application(A::Command),
}

impl<A: Application> Command<A> {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run_command::<A>(arguments),
            Self::Init(arguments) => init::run_command(arguments),
            Self::Up(arguments) => up::run_command::<A>(arguments),
            Self::Call(arguments) => call::run_command(arguments),
            Self::Watch(arguments) => watch::run_command(arguments),
            Self::Status(arguments) => status::run_command(arguments),
            Self::Gateway(arguments) => gateway::run_command::<A>(arguments),
            Self::Dashboard(arguments) => dashboard::run_command(arguments),
            Self::Bench(arguments) => bench::run_command::<A>(*arguments),
            Self::Check(arguments) => check::run_command::<A>(arguments),
            Self::Replica(arguments) => {
                maintain_headroom()?;
                selex_replica::run_replica(arguments, A::SERVICE)
            }
            Self::Worker(arguments) => {
                maintain_headroom()?;
                selex_replica::run_worker(arguments, A::SERVICE)
            }
            Self::Load(arguments) => load::run_command(arguments),
            Self::Replace(arguments) => replace::run_command(arguments),
            Self::Abort(arguments) => abort::run_command(arguments),
            Self::Logic(arguments) => logic::run_command(arguments),
            Self::Upgrade(arguments) => upgrade::run_command(arguments),
            Self::Migrate(arguments) => migrate::run_command::<A>(arguments),
            Self::FinishUpgrade(arguments) => finish_upgrade::run_command(arguments),
            Self::AddWorker(arguments) => add_worker::run_command(arguments),
            Self::RemoveWorker(arguments) => remove_worker::run_command(arguments),
            Self::Drain(arguments) => drain::run_command(arguments),
            Self::Client(arguments) => client::run_command::<A>(arguments),
            Self::Dataset(arguments) => dataset::run_command::<A>(arguments),
            Self::Scrub(arguments) => scrub::run_command(arguments),
            Self::Compact(arguments) => compact::run_command(arguments),
            Self::Backup(arguments) => backup::run_command(arguments),
            Self::Restore(arguments) => restore::run_command::<A>(arguments),
            Self::Archive(arguments) => archive::run_command(arguments),
            Self::Audit(arguments) => audit::run_command(arguments, A::SERVICE),
            Self::History(arguments) => history::run_command(arguments),
            Self::Proof(arguments) => proof::run_command::<A>(arguments),
            Self::Keygen(arguments) => keygen::run_command(arguments),
            Self::Codec => codec::run_command::<A>(),
            Self::Application(command) => A::run_command(command),
        }
    }
}
