//! `selex deficits` and `selex settle`: one request for each portfolio, at a low priority.
//!
//! The portfolios of the whole book are those of a verified checkpoint that includes everything
//! accepted before the command started.

pub mod deficits;
pub mod portfolios;
pub mod settlement;

use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use selex_cli::connection::{CallerArguments, ClusterArgument, Connection};
use selex_cli::objects::list_ordinary_objects;
use selex_cli::output::escape_invisible_characters;
use selex_cli::progress::Progress;
use selex_client::{CallError, Identity, Rejection};
use selex_config::{ADMINISTRATOR_NAME, ClientKey};
use selex_margin::{MarginError, Name, Operation, Reply};
use selex_operations::RemoteCluster;
use selex_types::{Failure, RequestOptions, RequestPriority, Sequence};

use crate::DEFAULT_CALLER;

#[derive(clap::Args)]
pub struct ConnectionArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// The key with which the whole book is listed [default: clients/administrator.key in the
    /// cluster directory]
    #[arg(long, value_name = "FILE")]
    administrator_key_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The most requests in flight
    #[arg(long, default_value_t = 1_024, value_parser = clap::value_parser!(u16).range(1..=8_192))]
    concurrency: u16,
    /// Print each portfolio's reply as a line of JSON
    #[arg(long)]
    json: bool,
}

struct Sweep {
    connection: Connection,
    identity: Identity,
    administrator_key_path: PathBuf,
}

impl Sweep {
    fn connect(
        cluster: &ClusterArgument,
        caller: &CallerArguments,
        administrator_key_path: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let (connection, identity) = caller.connect(cluster.get_directory(), DEFAULT_CALLER)?;
        let administrator_key_path = administrator_key_path
            .unwrap_or_else(|| connection.directory.get_client_key_path(ADMINISTRATOR_NAME));
        Ok(Self { connection, identity, administrator_key_path })
    }

    fn from_arguments(arguments: &ConnectionArguments) -> anyhow::Result<Self> {
        let ConnectionArguments { cluster, caller, administrator_key_file } = arguments;
        Self::connect(cluster, caller, administrator_key_file.clone())
    }

    fn connect_administrator(&self) -> anyhow::Result<RemoteCluster> {
        let ClientKey { key, .. } = ClientKey::load(&self.administrator_key_path)?;
        Ok(RemoteCluster::connect(&self.connection.cluster, &key))
    }

    async fn call_operation(&self, operation: Operation) -> anyhow::Result<Reply> {
        let accepted = self.connection.client.call(&self.identity, operation.encode()).await?;
        Ok(Reply::decode(&accepted.reply)?)
    }

    /// Returns a sequence number above that of every request accepted so far.
    async fn fetch_latest_sequence(&self) -> anyhow::Result<Sequence> {
        Ok(Sequence(self.call_operation(Operation::GetMarket {}).await?.sequence))
    }

    /// Passes the reply of each of `portfolios` to `handle_reply`. Prints the error of each failed
    /// request.
    async fn call_portfolios(
        &self,
        portfolios: Vec<Name>,
        concurrency: u16,
        create_operation: impl Fn(Name) -> Operation,
        mut handle_reply: impl FnMut(Reply) -> anyhow::Result<()>,
    ) -> anyhow::Result<FailureCounts> {
        let total_count = portfolios.len() as u64;
        let options = RequestOptions { priority: RequestPriority::Low, ..Default::default() };
        let calls = portfolios.into_iter().map(|portfolio| {
            let operation = create_operation(portfolio.clone());
            let request = self.identity.prepare_request_with(operation.encode(), options);
            let client = self.connection.client.clone();
            // Each task signs its own request. It has no timeout, since live traffic may leave no
            // capacity for any length of time.
            tokio::spawn(
                async move { (portfolio, client.send_request(&request, Duration::MAX).await) },
            )
        });
        let mut results = futures::stream::iter(calls).buffer_unordered(concurrency.into());
        let progress = Progress::new("portfolios");
        let (mut done_count, mut failures) = (0, FailureCounts::default());
        while let Some(result) = results.next().await {
            match result? {
                (_, Ok(accepted)) => handle_reply(Reply::decode(&accepted.reply)?)?,
                (portfolio, Err(CallError::Rejected(Rejection::Failed { failure, .. }))) => {
                    failures.add_failure(&portfolio, &failure)
                }
                (_, Err(error)) => return Err(error.into()),
            }
            done_count += 1;
            progress.set_counts(done_count, total_count);
        }
        self.connection.close_sessions(&self.identity).await;
        Ok(failures)
    }
}

/// The portfolios that a sweep omits.
#[derive(Default)]
struct FailureCounts {
    /// Those with a position in a removed instrument, which fail in every later sweep too.
    unusable_count: usize,
    other_count: usize,
}

impl FailureCounts {
    /// Also prints `failure`.
    fn add_failure(&mut self, portfolio: &Name, failure: &Failure) {
        let line = match failure {
            Failure::Service(message) if MarginError::is_removed_position(message) => {
                self.unusable_count += 1;
                format!("warning: {message}")
            }
            _ => {
                self.other_count += 1;
                format!("error: portfolio {portfolio}: {failure}")
            }
        };
        eprintln!("{}", escape_invisible_characters(line));
    }

    /// Fails if a repeat of the sweep could be more complete.
    fn check_counts(&self) -> anyhow::Result<()> {
        let Self { unusable_count, other_count } = *self;
        if unusable_count > 0 {
            eprintln!("warning: the totals omit {unusable_count} unusable portfolios");
        }
        anyhow::ensure!(other_count == 0, "the totals omit {other_count} portfolios that failed");
        Ok(())
    }
}

/// Returns the numbers of all portfolios that exist at `min_sequence`.
async fn list_book(cluster: &RemoteCluster, min_sequence: Sequence) -> anyhow::Result<Vec<Name>> {
    let entries = list_ordinary_objects(&cluster.fetch_checkpoint(min_sequence).await?.snapshot);
    Ok(entries.into_iter().map(|entry| entry.object.0.into()).collect())
}
