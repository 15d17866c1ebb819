//! The `selex` command: the engine's commands for the margin service, and those particular to it.

// For its `println!` and `eprintln!`, which do not panic.
#[macro_use]
extern crate selex_cli;

mod api;
mod arrays;
mod call;
mod export;
mod import;
mod model;
mod sweep;

use std::process::ExitCode;

use selex_cli::connection::CheckpointArguments;
use selex_cli::{Application, GeneratorFactory, ReadOwner};
use selex_margin::{MarginError, Operation, Portfolio, get_portfolio_object};
use selex_service::{ObjectId, ServiceFactory};

const DEFAULT_CALLER: &str = "clearing-house-0";

struct Margin;

#[derive(clap::Subcommand)]
enum Command {
    /// Write the state at one verified checkpoint as CSV files, which `init --import` reads
    Export(CheckpointArguments),
    /// Convert a CSV file of risk arrays to the file that `dataset upload risk_arrays` takes
    ConvertArrays(arrays::Arguments),
    /// List a firm's portfolios
    Portfolios(sweep::portfolios::ListArguments),
    /// Index the portfolios of a release before 0.5 by owner, so that firms can list them
    IndexPortfolios(sweep::ConnectionArguments),
    /// List a firm's or the book's portfolios in deficit, with the capacity that live traffic leaves
    Deficits(sweep::deficits::DeficitArguments),
    /// Settle all portfolios at one version of the prices, and print the amounts
    Settle(sweep::settlement::SettlementArguments),
}

impl Application for Margin {
    const SERVICE: ServiceFactory = selex_margin::create_service;
    const GENERATOR: GeneratorFactory = model::create_generator;
    const ROLES: &[(&str, u32)] = &selex_margin::ROLES;
    const RESTRICTION_ROLES: u32 = selex_margin::RESTRICTION_ROLES;
    const DEMO_WORKLOAD: &str = include_str!("demo.toml");
    const SAMPLE_WORKLOAD: &str = include_str!("sample.toml");
    const SAMPLE_CALL: &str = "get_market";
    const OBJECT_NOUN: &str = "portfolio";
    const REQUIRED_OBJECTS: &[(ObjectId, &str)] = &[(selex_margin::MARKET_OBJECT, "market data")];
    const READ_OWNER: Option<ReadOwner> = Some(|id, object| {
        Ok(Portfolio::read_identity(id, object).map_err(|error| error.to_string())?.0)
    });

    type CallArguments = call::OperationArguments;
    type Import = import::ImportArguments;
    type Command = Command;

    fn get_default_caller(operation: &Operation) -> &'static str {
        match operation {
            Operation::UpdatePrices { .. } => "prices",
            _ => DEFAULT_CALLER,
        }
    }

    fn parse_object_name(name: &str) -> Result<ObjectId, String> {
        let name = name.parse().map_err(|error: MarginError| error.to_string())?;
        Ok(get_portfolio_object(&name))
    }

    fn run_command(command: Command) -> anyhow::Result<()> {
        match command {
            Command::Export(arguments) => export::run_command(arguments),
            Command::ConvertArrays(arguments) => arrays::run_command(arguments),
            Command::Portfolios(arguments) => sweep::portfolios::print_portfolios(arguments),
            Command::IndexPortfolios(arguments) => sweep::portfolios::index_portfolios(&arguments),
            Command::Deficits(arguments) => sweep::deficits::run_command(arguments),
            Command::Settle(arguments) => sweep::settlement::run_command(&arguments),
        }
    }
}

fn main() -> ExitCode {
    selex_cli::run_program::<Margin>()
}
