//! `selex archive`: follows the order, and writes requests and outcomes to files.

use std::path::PathBuf;
use std::time::Instant;

use selex_operations::{Archive, Archiver, Attachment, OperationError, ProgressMonitor};
use selex_types::Sequence;
use selex_types::timing::{OPERATION_TIMEOUT, REPEAT_INTERVAL};

use crate::connection::AdministratorArguments;
use crate::logging::queue_warning;
use crate::runtime::{block_on, block_on_until_signal};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// The archive's directory; an existing archive is continued
    #[arg(long, value_name = "DIR", required_unless_present = "detach")]
    output: Option<PathBuf>,
    /// Exit once the request with this sequence number is archived; 0 only starts the archive [default: run until Ctrl-C]
    #[arg(long, value_name = "SEQUENCE")]
    until_sequence: Option<Sequence>,
    /// Serve /metrics, /livez and /readyz at this address, without authentication
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// Tell the replicas that no archiver will fetch their records anymore, and exit
    #[arg(long, conflicts_with_all = ["output", "until_sequence"])]
    detach: bool,
}

pub fn run_command(
    Arguments { administrator, output, until_sequence, metrics_address, detach: _ }: Arguments,
) -> anyhow::Result<()> {
    let Some(output) = output else { return block_on(detach_archiver(&administrator)) };
    let mut archiver = None;
    block_on_until_signal(async {
        let cluster = administrator.connect()?;
        let monitor = ProgressMonitor::new("selex_archiver", OPERATION_TIMEOUT);
        monitor.serve_endpoints(&metrics_address).await?;
        let archiver = archiver.insert(loop {
            match Archiver::open(&cluster, &output).await {
                Err(error @ OperationError::CheckpointUnavailable { .. })
                    if until_sequence.is_none() =>
                {
                    monitor.record_error(&error);
                    queue_warning(format_args!("{error}; trying again"));
                    tokio::time::sleep(REPEAT_INTERVAL).await;
                }
                result => break result?,
            }
        });
        monitor.set_sequence(archiver.sequence());
        println!(
            "Archiving from request {} into {}.",
            archiver.sequence().next(),
            output.display()
        );
        follow_history(archiver, &monitor, until_sequence.unwrap_or(Sequence(u64::MAX))).await?;
        match cluster.attach_archive(archiver.get_range()).await {
            Attachment::Confirmed => {}
            Attachment::WaitingForOtherArchive { sequence } => {
                eprintln!("warning: {}", describe_other_archive(sequence));
            }
            Attachment::Unconfirmed => eprintln!(
                "warning: fewer than 2f + 1 replicas confirmed that they keep the later records"
            ),
        }
        Ok(())
    })?;
    let last_sequence = archiver.as_ref().map(Archiver::sequence);
    if let Some(sequence) = last_sequence {
        println!("The archive ends at request {sequence}.");
    }
    let Some(until_sequence) = until_sequence else { return Ok(()) };
    anyhow::ensure!(
        last_sequence >= Some(until_sequence),
        "interrupted before request {until_sequence} was archived"
    );
    let archive = Archive::open(&output, None)?;
    let base_sequence = archive.base_sequence();
    anyhow::ensure!(
        until_sequence == Sequence(0) || until_sequence > base_sequence,
        "request {until_sequence} is not in the archive, which starts after request {base_sequence}"
    );
    // The file that has the request may be missing or damaged.
    let previous_sequence = Sequence(until_sequence.0.saturating_sub(1));
    archive.read_records(previous_sequence, until_sequence, |_, _| Ok(()))
}

fn describe_other_archive(sequence: Sequence) -> String {
    format!(
        "another archive ends at request {sequence}, before this one begins, and the replicas keep \
         all later records for it; continue that one, or run `archive --detach` to abandon it"
    )
}

async fn detach_archiver(administrator: &AdministratorArguments) -> anyhow::Result<()> {
    let is_confirmed = administrator.connect()?.detach_archive().await?;
    anyhow::ensure!(
        is_confirmed,
        "fewer than 2f + 1 replicas confirmed; check the cluster and the key"
    );
    println!("The replicas no longer protect records for an archiver.");
    Ok(())
}

async fn follow_history(
    archiver: &mut Archiver,
    monitor: &ProgressMonitor,
    until_sequence: Sequence,
) -> anyhow::Result<()> {
    let mut reported_sequence = None;
    while archiver.sequence() < until_sequence {
        let result = archiver.archive_records().await;
        monitor.set_sequence(archiver.sequence());
        if let Attachment::WaitingForOtherArchive { sequence } = archiver.attachment()
            && reported_sequence.replace(sequence) != Some(sequence)
        {
            queue_warning(format_args!("{}", describe_other_archive(sequence)));
        }
        match result {
            Ok(true) => {
                monitor.record_file();
                continue;
            }
            Ok(false) => monitor.record_up_to_date(Instant::now()),
            Err(
                error @ (OperationError::HistoryUnavailable { .. }
                | OperationError::DatasetUnavailable { .. }
                | OperationError::CertificateUnavailable { .. }),
            ) => {
                monitor.record_error(&error);
                queue_warning(format_args!("{error}; trying again"));
            }
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(REPEAT_INTERVAL).await;
    }
    Ok(())
}
