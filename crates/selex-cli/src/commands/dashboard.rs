//! `selex dashboard`: serves the status page.

use std::net::SocketAddr;
use std::path::PathBuf;

use selex_client::{Client, ClientOptions};
use selex_gateway::Dashboard;

use crate::connection::ClusterArgument;
use crate::runtime::block_on_threads;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The page is read-only, and has no authentication
    #[arg(long, default_value = "127.0.0.1:8471", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Keep the list of events here [default: dashboard-events.json in the cluster directory]
    #[arg(long, value_name = "FILE")]
    event_file: Option<PathBuf>,
}

pub fn run_command(Arguments { cluster, listen, event_file }: Arguments) -> anyhow::Result<()> {
    block_on_threads(1, async {
        let client = Client::open(cluster.get_directory().path(), ClientOptions::default())?;
        let default_path = cluster.get_directory().path().join("dashboard-events.json");
        let server = Dashboard::bind(client, listen, event_file.or(Some(default_path))).await?;
        println!("Serving the status page at http://{}/", server.local_address());
        Ok(server.serve_until_signal().await?)
    })
}
