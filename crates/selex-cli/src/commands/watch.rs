//! `selex watch`: follows the changes of the caller's own objects.

use std::io::{ErrorKind, Write, stdout};
use std::time::Duration;

use anyhow::Context;
use selex_client::{ChangeFeed, WatchError};
use selex_config::ADMINISTRATOR_NAME;
use selex_types::Sequence;

use crate::connection::{CallerArguments, ClusterArgument};
use crate::runtime::block_on_until_signal;

/// How often the position advances while there are no changes.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// Begin with this request: one after the last line that you have [default: the present]
    #[arg(long, value_name = "SEQUENCE")]
    from_sequence: Option<Sequence>,
    /// Exit after this request [default: run until Ctrl-C]
    #[arg(long, value_name = "SEQUENCE")]
    until_sequence: Option<Sequence>,
}

pub fn run_command(
    Arguments { cluster, caller, from_sequence, until_sequence }: Arguments,
) -> anyhow::Result<()> {
    let mut position = from_sequence.map(|first| Sequence(first.0.saturating_sub(1)));
    let result = block_on_until_signal(async {
        let (connection, identity) = caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
        let feed = ChangeFeed::connect(&connection.client, &identity);
        let position = match &mut position {
            Some(position) => position,
            None => position.insert(feed.fetch_position(WARNING_INTERVAL).await?),
        };
        eprintln!("Watching as client {} from request {}.", identity.client_id(), position.next());
        print_changes(&feed, position, until_sequence.unwrap_or(Sequence(u64::MAX))).await
    });
    if let (Ok(_), Some(position)) = (&result, position) {
        eprintln!("Resume with --from-sequence {}.", position.next());
    }
    result.map(drop)
}

/// Advances `position` over the changes that it has printed.
async fn print_changes(
    feed: &ChangeFeed,
    position: &mut Sequence,
    last: Sequence,
) -> anyhow::Result<()> {
    let mut timeout = FETCH_TIMEOUT;
    while *position < last {
        let batch = match feed
            .fetch_changes(*position, std::mem::replace(&mut timeout, FETCH_TIMEOUT))
            .await
        {
            Err(error @ WatchError::Timeout(duration)) => {
                if duration == WARNING_INTERVAL {
                    eprintln!("warning: {error}; trying again");
                }
                timeout = WARNING_INTERVAL;
                continue;
            }
            result => result?,
        };
        let changes = batch.changes.iter().take_while(|change| change.sequence <= last);
        let lines: String = changes.map(|change| change.format_json() + "\n").collect();
        match stdout().write_all(lines.as_bytes()) {
            // A reader that has exited, such as `head`, is no error.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result.context("cannot write to standard output")?,
        }
        *position = batch.through.min(last);
    }
    Ok(())
}
