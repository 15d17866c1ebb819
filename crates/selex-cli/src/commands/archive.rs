//! `selex archive`: follows the order, and writes requests and outcomes to files.

use std::path::PathBuf;
use std::time::Duration;

use selex_operations::{Archiver, OperationError};
use selex_types::Sequence;

use crate::connection::AdministratorArguments;
use crate::runtime::block_on_until_signal;

/// Replicas certify about one checkpoint a second.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// The archive's directory; an existing archive is continued
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Exit once the request with this sequence number is archived [default: run until Ctrl-C]
    #[arg(long, value_name = "SEQUENCE")]
    until_sequence: Option<Sequence>,
}

pub fn run_command(
    Arguments { administrator, output, until_sequence }: Arguments,
) -> anyhow::Result<()> {
    let mut archiver = None;
    block_on_until_signal(async {
        let archiver = archiver.insert(Archiver::open(&administrator.connect()?, &output).await?);
        println!(
            "Archiving from request {} into {}.",
            archiver.sequence().next(),
            output.display()
        );
        follow_history(archiver, until_sequence.unwrap_or(Sequence(u64::MAX))).await
    })?;
    if let Some(archiver) = archiver {
        println!("The archive ends at request {}.", archiver.sequence());
    }
    Ok(())
}

async fn follow_history(archiver: &mut Archiver, until_sequence: Sequence) -> anyhow::Result<()> {
    while archiver.sequence() < until_sequence {
        match archiver.archive_records().await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error @ OperationError::HistoryUnavailable { .. }) => {
                eprintln!("warning: {error}; trying again");
            }
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
