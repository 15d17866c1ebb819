//! `selex gateway`: serves HTTP and JSON with one client's key.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::value_parser;
use selex_client::{Client, ClientOptions};
use selex_config::provide_token;
use selex_gateway::{Gateway, GatewayOptions, Token};

use crate::Application;
use crate::connection::ClusterArgument;
use crate::runtime::block_on_threads;

/// With this many threads for signatures and JSON, the client's own task limits the rate.
const MAX_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Sign with this client key file. A new key in it is used once the cluster accepts it
    #[arg(long, env = "SELEX_KEY_FILE", value_name = "FILE")]
    key_file: PathBuf,
    /// Serve plain HTTP here. Across a network, put a TLS proxy in front
    #[arg(long, default_value = "127.0.0.1:8470", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Callers must send the bearer token in this file, which is generated if it does not exist
    /// [default: NAME.token for the key file NAME.key or NAME]
    #[arg(long, env = "SELEX_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Answer 503 or 504 after this many seconds. No block with a later time orders the request.
    /// With a faulty leader, that can be up to 2 s later in real time, or a view timeout if that is longer
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..), value_name = "SECONDS")]
    timeout: u32,
}

/// Keeps any extension but `.key`, since the gateways of `key.house` and `key.firm` must not share a token.
fn get_default_token_path(key_path: &Path) -> PathBuf {
    match key_path.extension().is_some_and(|extension| extension == "key") {
        true => key_path.with_extension("token"),
        false => key_path.with_added_extension("token"),
    }
}

pub fn run_command<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    block_on_threads(MAX_THREAD_COUNT, async {
        let directory = arguments.cluster.get_directory();
        let client = Client::open(directory.path(), ClientOptions::default())?;
        let identity = client.load_identity(&arguments.key_file)?;
        let client_id = identity.client_id();
        let token_path =
            arguments.token_file.unwrap_or_else(|| get_default_token_path(&arguments.key_file));
        let token = provide_token(&token_path).context(
            "the gateway has no token; correct its file, or choose another with --token-file",
        )?;
        let options = GatewayOptions {
            address: arguments.listen,
            key_file: arguments.key_file,
            token: Token::from_text(&token),
            timeout: Duration::from_secs(arguments.timeout.into()),
        };
        let server = Gateway::bind::<A>(client, identity, options).await?;
        let address = server.local_address();
        println!(
            "Serving client {client_id} at http://{address}/v1/call (see / for the manual). The token is in {}",
            token_path.display()
        );
        Ok(server.serve_until_signal().await?)
    })
}
