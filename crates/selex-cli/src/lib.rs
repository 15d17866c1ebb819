//! Every command of a replicated service's program. The service's author implements
//! [`Application`], and calls [`run_program`] from `main`.

mod allocator;
mod application;
mod commands;
pub mod connection;
pub mod output;
pub mod progress;
pub mod runtime;
mod topology;

use std::io::IsTerminal;
use std::process::ExitCode;

pub use application::{Application, Import, NoCommand, NoImport, check_determinism};
use clap::{CommandFactory, FromArgMatches};
pub use selex_bench::workload::Cost;
pub use selex_bench::{ClientTemplate, Generator, GeneratorFactory, StateParameters};
pub use selex_checker::{Model, TimeSource};
pub use selex_gateway::Api;
use tracing_subscriber::EnvFilter;

#[derive(clap::Parser)]
struct Arguments<A: Application> {
    #[command(subcommand)]
    command: commands::Command<A>,
    /// Log filter, such as `debug` or `warn,selex_protocol=debug`
    #[arg(long, global = true, env = "SELEX_LOG", default_value = "warn,selex=info")]
    log: String,
}

/// An error that ends the program with an exit status other than 1.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct StatusError {
    pub status: u8,
    pub message: String,
}

/// Parses the command line and runs its command. It must be called before any thread is started.
pub fn run_program<A: Application>() -> ExitCode {
    allocator::delay_purging();
    let parser = Arguments::<A>::command().name(A::NAME).about(A::DESCRIPTION).version(A::VERSION);
    let arguments = Arguments::<A>::from_arg_matches(&parser.get_matches())
        .unwrap_or_else(|error| error.exit());
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(&arguments.log))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .init();
    match arguments.command.run_command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            error
                .downcast_ref::<StatusError>()
                .map_or(ExitCode::FAILURE, |error| error.status.into())
        }
    }
}
