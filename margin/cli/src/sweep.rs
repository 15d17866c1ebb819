//! `selex deficits` and `selex settle`: one request for each portfolio, at a low priority.
//!
//! The service cannot list its objects, so the portfolios are those of a verified checkpoint that
//! includes everything accepted before the command started.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::StreamExt;
use selex_cli::connection::{CallerArguments, ClusterArgument, Connection};
use selex_cli::output::print_line;
use selex_cli::progress::Progress;
use selex_cli::runtime::block_on_until_signal;
use selex_client::{CallError, Identity, Rejection};
use selex_config::{ADMINISTRATOR_NAME, ClientKey};
use selex_margin::{Decimal, Name, Operation, Reply, ReplyBody, is_portfolio_object};
use selex_operations::RemoteCluster;
use selex_types::{Object, RequestOptions, RequestPriority, Sequence};

use crate::DEFAULT_CALLER;

/// After this many failed portfolios, the cause is not in the portfolios.
const MAX_FAILURE_COUNT: usize = 100;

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

/// Prints the portfolios in deficit, the largest deficit first.
pub fn find_deficits(arguments: &Arguments) -> anyhow::Result<()> {
    let mut deficits = Vec::new();
    let result = run_sweep(
        arguments,
        |portfolio| Operation::GetMargin { portfolio },
        |reply| {
            if let ReplyBody::GetMargin { margin, .. } = reply.body
                && !margin.is_covered()
            {
                deficits.push((margin.excess.get_mantissa(), reply));
            }
            Ok(())
        },
    );
    deficits.sort_by_key(|(excess, _)| *excess);
    if !arguments.json && !deficits.is_empty() {
        print_row([&"PORTFOLIO", &"OWNER", &"EXCESS", &"EQUITY", &"REQUIREMENT"])?;
    }
    for (_, reply) in &deficits {
        if arguments.json {
            print_line(serde_json::to_string(reply)?)?;
        } else if let ReplyBody::GetMargin { portfolio: Some(name), owner: Some(owner), margin } =
            &reply.body
        {
            print_row([name, owner, &margin.excess, &margin.equity, &margin.requirement])?;
        }
    }
    eprintln!("{} in deficit of {}.", deficits.len(), result?);
    Ok(())
}

fn print_row(cells: [&dyn ToString; 5]) -> anyhow::Result<()> {
    let [name, owner, excess, equity, requirement] = cells.map(ToString::to_string);
    print_line(format_args!("{name:24} {owner:>8} {excess:>20} {equity:>20} {requirement:>20}"))
}

/// Settles every portfolio. A second run at the same prices moves nothing.
pub fn settle_portfolios(arguments: &Arguments) -> anyhow::Result<()> {
    let (mut gains, mut losses, mut scale) = (0, 0, 0);
    let summary = run_sweep(
        arguments,
        |portfolio| Operation::SettlePortfolio { portfolio },
        |reply| {
            if let ReplyBody::SettlePortfolio { amount, .. } = reply.body {
                gains += amount.get_mantissa().max(0);
                losses -= amount.get_mantissa().min(0);
                scale = amount.get_scale();
            }
            if arguments.json { print_line(serde_json::to_string(&reply)?) } else { Ok(()) }
        },
    )?;
    let [gains, losses] = [gains, losses].map(|total| Decimal::new(total, scale));
    eprintln!("Settled {summary}: {gains} of gains and {losses} of losses.");
    Ok(())
}

/// Passes each portfolio's reply to `handle_reply`, and describes what was covered.
fn run_sweep(
    arguments: &Arguments,
    create_operation: fn(Name) -> Operation,
    mut handle_reply: impl FnMut(Reply) -> anyhow::Result<()>,
) -> anyhow::Result<String> {
    let summary = block_on_until_signal(async {
        let (started_at, directory) = (Instant::now(), arguments.cluster.get_directory());
        let (connection, identity) = arguments.caller.connect(directory, DEFAULT_CALLER)?;
        let portfolios = list_portfolios(arguments, &connection, &identity).await?;
        let total_count = portfolios.len() as u64;
        let options = RequestOptions { priority: RequestPriority::Low, ..Default::default() };
        let calls = portfolios.into_iter().map(|portfolio| {
            let operation = create_operation(portfolio.into());
            let request = identity.prepare_request_with(operation.encode(), options);
            let client = connection.client.clone();
            // Each task signs its own request. It has no timeout, since live traffic may leave no
            // capacity for any length of time.
            tokio::spawn(
                async move { (portfolio, client.send_request(&request, Duration::MAX).await) },
            )
        });
        let mut results =
            futures::stream::iter(calls).buffer_unordered(arguments.concurrency.into());
        let (progress, mut price_versions) = (Progress::new("portfolios"), BTreeSet::new());
        let (mut done_count, mut failure_count) = (0, 0);
        while let Some(result) = results.next().await {
            match result? {
                (_, Ok(accepted)) => {
                    let reply = Reply::decode(&accepted.reply)?;
                    price_versions.insert(reply.price_version);
                    handle_reply(reply)?;
                }
                (portfolio, Err(CallError::Rejected(Rejection::Failed { failure, .. })))
                    if failure_count < MAX_FAILURE_COUNT =>
                {
                    eprintln!("error: portfolio {portfolio}: {failure}");
                    failure_count += 1;
                }
                (_, Err(error)) => return Err(error.into()),
            }
            done_count += 1;
            progress.set_counts(done_count, total_count);
        }
        anyhow::ensure!(failure_count == 0, "{failure_count} of {total_count} portfolios failed");
        let prices = match (price_versions.first(), price_versions.last()) {
            (Some(first), Some(last)) if first != last => {
                format!(" at price versions {first} to {last}")
            }
            (Some(version), _) => format!(" at price version {version}"),
            _ => String::new(),
        };
        Ok(format!("{total_count} portfolios{prices}, in {:.1?}", started_at.elapsed()))
    })?;
    summary.context("interrupted before the last portfolio; run the command again")
}

/// Returns the numbers of the portfolios' objects.
async fn list_portfolios(
    arguments: &Arguments,
    connection: &Connection,
    identity: &Identity,
) -> anyhow::Result<Vec<u64>> {
    let default_path = connection.directory.get_client_key_path(ADMINISTRATOR_NAME);
    let key =
        ClientKey::load(arguments.administrator_key_file.as_ref().unwrap_or(&default_path))?.key;
    let accepted = connection.client.call(identity, Operation::GetMarket {}.encode()).await?;
    let min_sequence = Sequence(Reply::decode(&accepted.reply)?.sequence);
    let cluster = RemoteCluster::connect(&connection.cluster, &key);
    let checkpoint = cluster.fetch_checkpoint(min_sequence).await?;
    // A failed `open_portfolio` leaves an empty object.
    let empty_digest = Object::default().digest();
    let entries = checkpoint.snapshot.iter_objects().filter(|entry| entry.digest != empty_digest);
    let objects = entries.map(|entry| entry.object).filter(|&object| is_portfolio_object(object));
    // The checkpoint lists one bucket after another, which would load one set of replicas at a time.
    let mut portfolios: Vec<u64> = objects.map(|object| object.0).collect();
    portfolios.sort_unstable();
    Ok(portfolios)
}
