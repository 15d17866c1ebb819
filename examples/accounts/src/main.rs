//! The `accounts` command: every command of selex, for the account service.

mod generator;
mod interest;
mod service;

use std::process::ExitCode;

use bytes::Bytes;
use selex_cli::{Api, Application, GeneratorFactory, NoCommand, NoImport};
use selex_service::ServiceFactory;
use service::{Operation, ROLE_BANK, Reply, decode_value, encode_value};

struct Accounts;

impl Api for Accounts {
    const NAME: &str = env!("CARGO_PKG_NAME");
    const DESCRIPTION: &str = env!("CARGO_PKG_DESCRIPTION");
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    type Operation = Operation;
    type Reply = Reply;

    fn encode_operation(operation: &Operation) -> Bytes {
        encode_value(operation).into()
    }

    fn decode_operation(payload: &[u8]) -> Result<Operation, String> {
        decode_value(payload)
    }

    fn decode_reply(_payload: &[u8], reply: &[u8]) -> Result<Reply, String> {
        Reply::decode(reply)
    }
}

impl Application for Accounts {
    const SERVICE: ServiceFactory = service::create_service;
    const GENERATOR: GeneratorFactory = generator::create_generator;
    const ROLES: &[(&str, u32)] = &[("customer", 0), ("bank", ROLE_BANK)];
    const DEMO_WORKLOAD: &str = include_str!("../workload.toml");

    type CallArguments = Operation;
    type Import = NoImport;
    type Command = NoCommand;

    fn run_command(command: NoCommand) -> anyhow::Result<()> {
        match command {}
    }
}

fn main() -> ExitCode {
    selex_cli::run_program::<Accounts>()
}

#[test]
fn results_are_the_same_in_every_build() {
    let digest =
        selex_cli::check_determinism::<Accounts>(selex_service::LogicVersion::INITIAL, 20_000);
    assert_eq!(
        digest.unwrap().to_string(),
        "d0748da4a82f4cc656f74edd4558867e8fb21c6e43891736d223325a14838414"
    );
}
