//! `selex portfolios` and `selex index-portfolios`: read and complete the index by owner.

use std::collections::BTreeMap;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use selex_cli::connection::{CallerArguments, ClusterArgument};
use selex_cli::objects::read_ordinary_objects;
use selex_cli::output::{escape_invisible_characters, print_line};
use selex_cli::progress::Progress;
use selex_cli::runtime::block_on_until_signal;
use selex_client::{CallError, Rejection};
use selex_margin::limits::{MAX_LISTED_PORTFOLIO_COUNT, MAX_NAME_BYTES};
use selex_margin::{MarginError, Name, Operation, Portfolio, ReplyBody, Status};
use selex_operations::CheckpointReader;
use selex_types::limits::MAX_PAYLOAD_BYTES;
use selex_types::{Failure, Sequence};

use super::{ConnectionArguments, Sweep};

/// This many of the longest names fit in a payload, beside its other fields.
const NAMES_PER_REQUEST: usize = MAX_PAYLOAD_BYTES / (MAX_NAME_BYTES + 2);
const INDEXING_CONCURRENCY: usize = 16;

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// A client's name or identifier [default: the caller, unless it is the clearing house]
    #[arg(long)]
    owner: Option<Name>,
}

impl Sweep {
    /// Returns the portfolios of `owner` or else of the caller, sorted by name.
    pub(super) async fn list_portfolios(&self, owner: Option<Name>) -> anyhow::Result<Vec<Name>> {
        let (mut names, mut next_cursor) = (Vec::new(), Some(0));
        while let Some(cursor) = next_cursor {
            let (owner, limit) = (owner.clone(), MAX_LISTED_PORTFOLIO_COUNT);
            let reply = self.call_operation(Operation::ListPortfolios { owner, cursor, limit });
            let ReplyBody::ListPortfolios { portfolios, next_cursor: cursor, .. } =
                reply.await?.body
            else {
                anyhow::bail!("the reply to list_portfolios is of another operation");
            };
            names.extend(portfolios);
            next_cursor = cursor;
        }
        names.sort_unstable();
        Ok(names)
    }
}

/// Returns whether a listing has failed because its caller is the clearing house, and named no owner.
pub(super) fn is_owner_missing(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(CallError::Rejected(Rejection::Failed { failure: Failure::Service(cause), .. }))
            if *cause == MarginError::MissingOwner.to_string()
    )
}

pub fn print_portfolios(
    ListArguments { cluster, caller, owner }: ListArguments,
) -> anyhow::Result<()> {
    let listing = async { Sweep::connect(&cluster, &caller, None)?.list_portfolios(owner).await };
    let names = block_on_until_signal(listing)?.context("interrupted")?;
    names.iter().try_for_each(|name| print_line(escape_invisible_characters(name.to_string())))
}

pub fn index_portfolios(arguments: &ConnectionArguments) -> anyhow::Result<()> {
    let result =
        block_on_until_signal(async { complete_index(&Sweep::from_arguments(arguments)?).await });
    match result?.context("interrupted; run the command again")? {
        Some(count) => println!("Indexed {count} portfolios by their owners."),
        None => println!("All portfolios are already indexed."),
    }
    Ok(())
}

/// Returns the number of portfolios, unless the index was complete.
async fn complete_index(sweep: &Sweep) -> anyhow::Result<Option<usize>> {
    let add_names = |owner, names: &[Name], is_last| {
        let portfolios = names.to_vec();
        sweep.call_operation(Operation::IndexPortfolios { owner, portfolios, is_last })
    };
    // Every portfolio that is opened after this request is indexed at once.
    let first = add_names(0, &[], false).await?;
    if first.body.get_status() == Some(Status::Unchanged) {
        return Ok(None);
    }
    let cluster = sweep.connect_administrator()?;
    let reader = CheckpointReader::open(&cluster, Sequence(first.sequence)).await?;
    let mut names_by_owner: BTreeMap<_, Vec<_>> = BTreeMap::new();
    read_ordinary_objects(&reader, |id, object| {
        let (owner, name) = Portfolio::read_identity(id, object)?;
        names_by_owner.entry(owner.0).or_default().push(name);
        Ok(())
    })
    .await?;
    let total_count = names_by_owner.values().map(Vec::len).sum::<usize>();
    let calls = names_by_owner.iter().flat_map(|(&owner, names)| {
        names.chunks(NAMES_PER_REQUEST).map(move |names| async move {
            add_names(owner, names, false).await.map(|_| names.len() as u64)
        })
    });
    let mut counts = futures::stream::iter(calls).buffer_unordered(INDEXING_CONCURRENCY);
    let (progress, mut done_count) = (Progress::new("portfolios"), 0);
    while let Some(count) = counts.try_next().await? {
        done_count += count;
        progress.set_counts(done_count, total_count as u64);
    }
    add_names(0, &[], true).await?;
    Ok(Some(total_count))
}
