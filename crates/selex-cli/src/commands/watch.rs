//! `selex watch`: follows the changes of the caller's own objects.

use std::io::{self, ErrorKind, stderr, stdout};

use anyhow::Context;
use selex_client::{ChangeFeed, WatchError};
use selex_config::ADMINISTRATOR_NAME;
use selex_types::timing::{OPERATION_TIMEOUT, REFRESH_INTERVAL};
use selex_types::{ChangeBatch, ClusterId, FeedPosition, ParsePositionError, Sequence};

use crate::connection::DEFAULT_TIMEOUT;
use crate::connection::{CallerArguments, ClusterArgument};
use crate::pipe::{poll_writable, write_line};
use crate::runtime::block_on_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// Begin at the `next_position` of the last line that you have, or `now`. Also prints lines
    /// with only `next_position` while there are no changes
    #[arg(long, value_name = "POSITION", value_parser = parse_start)]
    from_position: Option<Start>,
    /// Begin with this request, and print only changes [default: the present]
    #[arg(long, value_name = "SEQUENCE", conflicts_with = "from_position")]
    from_sequence: Option<Sequence>,
    /// Exit after this request [default: run until Ctrl-C]
    #[arg(long, value_name = "SEQUENCE")]
    until_sequence: Option<Sequence>,
}

/// `None` is the present.
#[derive(Clone, Copy)]
struct Start(Option<FeedPosition>);

fn parse_start(text: &str) -> Result<Start, ParsePositionError> {
    (text != "now").then(|| text.parse()).transpose().map(Start)
}

pub fn run_command(
    Arguments { cluster, caller, from_position, from_sequence, until_sequence }: Arguments,
) -> anyhow::Result<()> {
    let start =
        from_position.map_or(from_sequence.map(FeedPosition::from_sequence), |start| start.0);
    let mut printer = None;
    block_on_until_signal(async {
        let (connection, identity) = caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
        let feed = ChangeFeed::connect(&connection.client, &identity);
        let position = match start {
            Some(position) => position,
            None => {
                FeedPosition::new(feed.cluster_id(), feed.fetch_position(OPERATION_TIMEOUT).await?)
            }
        };
        let (client, first) = (identity.client_id(), position.get_next_sequence());
        let printer = printer.insert(Printer {
            start_message: Some(format!("Watching as client {client} from request {first}.")),
            position,
            printed_position: None,
            last: until_sequence.unwrap_or(Sequence(u64::MAX)),
            prints_positions: from_position.is_some(),
        });
        printer.follow_changes(&feed).await
    })?;
    // Standard error may be the same full pipe as standard output.
    if let Some(printer) = printer
        && poll_writable(stderr())?
    {
        eprintln!("{}", printer.describe_resumption());
    }
    Ok(())
}

struct Printer {
    /// Printed once the cluster has accepted the key and the position.
    start_message: Option<String>,
    /// All changes before it have been written completely.
    position: FeedPosition,
    /// The `next_position` of the last line.
    printed_position: Option<FeedPosition>,
    last: Sequence,
    prints_positions: bool,
}

impl Printer {
    async fn follow_changes(&mut self, feed: &ChangeFeed) -> anyhow::Result<()> {
        feed.check_cluster(self.position)?;
        let mut timeout = REFRESH_INTERVAL;
        while self.position.after < self.last {
            let batch = match feed.fetch_changes_from(Some(self.position), timeout).await {
                Err(error @ WatchError::Timeout(_)) => {
                    if timeout == DEFAULT_TIMEOUT {
                        write_line(stderr(), format!("warning: {error}; trying again")).await?;
                    }
                    timeout = DEFAULT_TIMEOUT;
                    continue;
                }
                result => result?,
            };
            timeout = REFRESH_INTERVAL;
            if let Some(message) = self.start_message.take() {
                write_line(stderr(), message).await?;
            }
            match self.print_batch(feed.cluster_id(), &batch).await {
                // A reader that has exited, such as `head`, is no error.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
                result => result.context("cannot write to standard output")?,
            }
        }
        Ok(())
    }

    async fn print_batch(&mut self, cluster: ClusterId, batch: &ChangeBatch) -> io::Result<()> {
        for change in batch.changes.iter().take_while(|change| change.sequence <= self.last) {
            write_line(stdout(), change.format_json(cluster)).await?;
            self.position = FeedPosition::new(cluster, change.sequence);
            self.printed_position = Some(self.position);
        }
        self.position = FeedPosition::new(cluster, batch.through.min(self.last));
        if self.prints_positions && self.printed_position != Some(self.position) {
            write_line(stdout(), format!(r#"{{"next_position":"{}"}}"#, self.position)).await?;
            self.printed_position = Some(self.position);
        }
        Ok(())
    }

    fn describe_resumption(&self) -> String {
        let (position, sequence) = (self.position, self.position.get_next_sequence());
        if self.prints_positions {
            return format!("Resume with --from-position {position}.");
        }
        format!(
            "note: a sequence number does not detect a restore; --from-position {position} does\n\
             Resume with --from-sequence {sequence}."
        )
    }
}
