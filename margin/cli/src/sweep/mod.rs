//! `selex deficits` and `selex settle`: one request for each portfolio, at a low priority.
//!
//! The service cannot list its objects, so the portfolios are those of a verified checkpoint that
//! includes everything accepted before the command started.

pub mod deficits;
pub mod settlement;

use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use selex_cli::connection::{CallerArguments, ClusterArgument, Connection};
use selex_cli::output::escape_invisible_characters;
use selex_cli::progress::Progress;
use selex_client::{CallError, Identity, Rejection};
use selex_config::{ADMINISTRATOR_NAME, ClientKey};
use selex_margin::{Name, Operation, Reply, is_portfolio_object};
use selex_operations::RemoteCluster;
use selex_types::{Object, ObjectEntry, RequestOptions, RequestPriority, Sequence, Snapshot};

use crate::DEFAULT_CALLER;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// The key with which the portfolios are listed [default: clients/administrator.key in the
    /// cluster directory]
    #[arg(long, value_name = "FILE")]
    administrator_key_file: Option<PathBuf>,
    /// The most requests in flight
    #[arg(long, default_value_t = 1_024, value_parser = clap::value_parser!(u16).range(1..=8_192))]
    concurrency: u16,
    /// Print each portfolio's reply as a line of JSON
    #[arg(long)]
    json: bool,
}

/// The connections of the caller and of the administrator.
struct Sweep {
    connection: Connection,
    identity: Identity,
    cluster: RemoteCluster,
    concurrency: usize,
}

impl Sweep {
    fn connect(arguments: &Arguments) -> anyhow::Result<Self> {
        let directory = arguments.cluster.get_directory();
        let (connection, identity) = arguments.caller.connect(directory, DEFAULT_CALLER)?;
        let default_path = connection.directory.get_client_key_path(ADMINISTRATOR_NAME);
        let key_path = arguments.administrator_key_file.as_ref().unwrap_or(&default_path);
        let cluster = RemoteCluster::connect(&connection.cluster, &ClientKey::load(key_path)?.key);
        Ok(Self { connection, identity, cluster, concurrency: arguments.concurrency.into() })
    }

    async fn call_operation(&self, operation: Operation) -> anyhow::Result<Reply> {
        let accepted = self.connection.client.call(&self.identity, operation.encode()).await?;
        Ok(Reply::decode(&accepted.reply)?)
    }

    /// Returns a sequence number above that of every request accepted so far.
    async fn fetch_latest_sequence(&self) -> anyhow::Result<Sequence> {
        Ok(Sequence(self.call_operation(Operation::GetMarket {}).await?.sequence))
    }

    /// Passes the reply of each portfolio that exists at `min_sequence` to `handle_reply`. Prints
    /// the error of each failed request, and returns their count.
    async fn call_portfolios(
        &self,
        min_sequence: Sequence,
        create_operation: impl Fn(Name) -> Operation,
        mut handle_reply: impl FnMut(Reply) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let entries = list_portfolios(&self.cluster.fetch_checkpoint(min_sequence).await?.snapshot);
        let total_count = entries.len() as u64;
        let options = RequestOptions { priority: RequestPriority::Low, ..Default::default() };
        let calls = entries.into_iter().map(|entry| {
            let portfolio = entry.object.0;
            let operation = create_operation(portfolio.into());
            let request = self.identity.prepare_request_with(operation.encode(), options);
            let client = self.connection.client.clone();
            // Each task signs its own request. It has no timeout, since live traffic may leave no
            // capacity for any length of time.
            tokio::spawn(
                async move { (portfolio, client.send_request(&request, Duration::MAX).await) },
            )
        });
        let mut results = futures::stream::iter(calls).buffer_unordered(self.concurrency);
        let progress = Progress::new("portfolios");
        let (mut done_count, mut failure_count) = (0, 0);
        while let Some(result) = results.next().await {
            match result? {
                (_, Ok(accepted)) => handle_reply(Reply::decode(&accepted.reply)?)?,
                (portfolio, Err(CallError::Rejected(Rejection::Failed { failure, .. }))) => {
                    let line = format!("error: portfolio {portfolio}: {failure}");
                    eprintln!("{}", escape_invisible_characters(line));
                    failure_count += 1;
                }
                (_, Err(error)) => return Err(error.into()),
            }
            done_count += 1;
            progress.set_counts(done_count, total_count);
        }
        Ok(failure_count)
    }
}

fn check_failure_count(failure_count: usize) -> anyhow::Result<()> {
    anyhow::ensure!(failure_count == 0, "the totals omit {failure_count} portfolios that failed");
    Ok(())
}

fn list_portfolios(snapshot: &Snapshot) -> Vec<ObjectEntry> {
    // A failed `open_portfolio` leaves an empty object.
    let empty_digest = Object::default().digest();
    let is_portfolio =
        |entry: &ObjectEntry| is_portfolio_object(entry.object) && entry.digest != empty_digest;
    let mut entries: Vec<_> = snapshot.iter_objects().filter(is_portfolio).collect();
    // The checkpoint lists one bucket after another, which would load one set of replicas at a time.
    entries.sort_unstable_by_key(|entry| entry.object);
    entries
}
