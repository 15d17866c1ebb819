//! Every command of a replicated service's program. The service's author implements
//! [`Application`], and calls [`run_program`] from `main`.

#[macro_use]
pub mod output;

mod allocator;
mod application;
mod commands;
pub mod connection;
mod init_process;
mod logging;
pub mod objects;
mod outcome;
mod pipe;
pub mod progress;
pub mod runtime;
mod stop_reservation;
mod topology;

use std::process::ExitCode;

pub use application::{Application, Import, NoCommand, NoImport, ReadOwner, check_determinism};
use clap::{CommandFactory, FromArgMatches};
pub use selex_bench::workload::Cost;
pub use selex_bench::{ClientTemplate, Generator, GeneratorFactory, StateParameters};
pub use selex_checker::{Model, RequestTimes, TimeSource};
pub use selex_gateway::{Api, Report};

#[derive(clap::Parser)]
struct Arguments<A: Application> {
    #[command(subcommand)]
    command: commands::Command<A>,
    #[command(flatten)]
    log: logging::LogArguments,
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
    if std::process::id() == 1 {
        return init_process::run_program_as_child().unwrap_or_else(|error| {
            eprintln!("error: cannot run the command as a child of PID 1: {error}");
            ExitCode::FAILURE
        });
    }
    allocator::delay_purging();
    let parser = Arguments::<A>::command().name(A::NAME).about(A::DESCRIPTION).version(A::VERSION);
    let arguments = Arguments::<A>::from_arg_matches(&parser.get_matches())
        .unwrap_or_else(|error| error.exit());
    // Data, backups, logs and keys are private, whichever command writes them.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let log = logging::Log::start(&arguments.log);
    match arguments.command.run_command().and_then(|()| output::check_report()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let error = outcome::widen_to_changes(error);
            log.report_failure(&error);
            error
                .downcast_ref::<StatusError>()
                .map_or(ExitCode::FAILURE, |error| error.status.into())
        }
    }
}
