//! `selex dashboard`: serves the status page.

use std::net::SocketAddr;

use selex_client::{Client, ClientOptions};
use selex_gateway::Dashboard;

use crate::connection::ClusterArgument;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The page is read-only, and has no authentication
    #[arg(long, default_value = "127.0.0.1:8471", value_name = "IP:PORT")]
    listen: SocketAddr,
}

pub fn run_command(Arguments { cluster, listen }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let client = Client::open(cluster.get_directory().path(), ClientOptions::default())?;
        let server = Dashboard::bind(client, listen).await?;
        println!("Serving the status page at http://{}/", server.local_address());
        Ok(server.serve_until_signal().await?)
    })
}
