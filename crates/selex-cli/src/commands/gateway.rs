//! `selex gateway`: serves HTTP and JSON with one client's key.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use selex_client::{Client, ClientOptions};
use selex_gateway::{Gateway, GatewayOptions, Token};

use crate::Application;
use crate::connection::ClusterArgument;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Sign with this client key file
    #[arg(long, env = "SELEX_KEY_FILE", value_name = "FILE")]
    key_file: PathBuf,
    /// An address other than loopback needs --token-file
    #[arg(long, default_value = "127.0.0.1:8470", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Require the bearer token in this file
    #[arg(long, env = "SELEX_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Answer 503 or 504 after this many seconds
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..), value_name = "SECONDS")]
    timeout: u32,
    /// Store idempotency keys here [default: gateway-CLIENT_ID in the cluster directory]
    #[arg(long, value_name = "DIR")]
    state_directory: Option<PathBuf>,
    /// Remember an idempotency key for this many seconds after its first use
    #[arg(long, default_value_t = 3600, value_parser = value_parser!(u32).range(1..), value_name = "SECONDS")]
    retention: u32,
    /// Refuse new idempotency keys while the remembered ones take this much memory
    #[arg(long, default_value_t = 2048, value_name = "MIB")]
    retention_memory: u32,
}

pub fn run_command<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let directory = arguments.cluster.get_directory();
        let client = Client::open(directory.path(), ClientOptions::default())?;
        let identity = client.load_identity(&arguments.key_file)?;
        let client_id = identity.client_id();
        let default_state_directory = directory.path().join(format!("gateway-{client_id}"));
        let options = GatewayOptions {
            address: arguments.listen,
            token: arguments.token_file.as_deref().map(Token::load).transpose()?,
            timeout: Duration::from_secs(arguments.timeout.into()),
            state_directory: arguments.state_directory.unwrap_or(default_state_directory),
            retention: Duration::from_secs(arguments.retention.into()),
            max_retained_bytes: (arguments.retention_memory as usize) << 20,
        };
        let server = Gateway::bind::<A>(client, identity, options).await?;
        let address = server.local_address();
        println!("Serving client {client_id} at http://{address}/v1/call (see /openapi.json).");
        Ok(server.serve_until_signal().await?)
    })
}
