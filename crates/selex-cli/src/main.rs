//! The `selex` command.

mod allocator;
mod commands;
mod connection;
mod import;
mod output;
mod progress;
mod runtime;
mod topology;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

/// A Byzantine fault-tolerant margin service in which f + 1 of 3f + 1 replicas execute a request.
#[derive(Parser)]
#[command(name = "selex", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// Log filter, such as `debug` or `warn,selex_protocol=debug`
    #[arg(long, global = true, env = "SELEX_LOG", default_value = "warn,selex=info")]
    log: String,
}

fn main() -> ExitCode {
    allocator::delay_purging();
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(&arguments.log))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .init();
    match arguments.command.run_command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
