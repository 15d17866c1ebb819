//! The counter service's command line. Only the commands that take no operation work.

use bytes::Bytes;
use selex_cli::{Api, Application, GeneratorFactory, NoCommand, NoImport};
use selex_service::ServiceFactory;

pub struct Program;

#[derive(clap::Subcommand)]
pub enum NoCall {}

impl From<NoCall> for () {
    fn from(call: NoCall) {
        match call {}
    }
}

impl Api for Program {
    const NAME: &str = "counters";
    const DESCRIPTION: &str = "A service that crashes and hangs";
    const VERSION: &str = "0";
    type Operation = ();
    type Reply = ();

    fn encode_operation(_: &()) -> Bytes {
        Bytes::new()
    }

    fn decode_operation(_: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn decode_reply(_: &[u8], _: &[u8]) -> Result<(), String> {
        Ok(())
    }
}

impl Application for Program {
    const SERVICE: ServiceFactory = crate::service::create_service;
    const GENERATOR: GeneratorFactory = |_| anyhow::bail!("this service has no generator");
    const ROLES: &[(&str, u32)] = &[];
    const DEMO_WORKLOAD: &str = "";
    type CallArguments = NoCall;
    type Import = NoImport;
    type Command = NoCommand;

    fn run_command(command: NoCommand) -> anyhow::Result<()> {
        match command {}
    }
}
