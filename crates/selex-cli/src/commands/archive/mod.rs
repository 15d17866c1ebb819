//! `selex archive`: follows the order, and writes requests and outcomes to files.

mod acknowledging;
mod detaching;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use selex_operations::{
    Archive, Archiver, AttachMode, Attachment, OperationError, ProgressMonitor, Registration,
};
use selex_types::Sequence;
use selex_types::timing::{OPERATION_TIMEOUT, REPEAT_INTERVAL};

use crate::connection::AdministratorArguments;
use crate::logging::queue_warning;
use crate::runtime::{block_on, block_on_until_signal};
use acknowledging::Acknowledger;
use detaching::{ArchiverName, UNNAMED, detach_archiver};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// The archive's directory; an existing archive is continued
    #[arg(long, value_name = "DIR", required_unless_present = "detach")]
    output: Option<PathBuf>,
    /// Exit once the request with this sequence number is archived, without attaching the archive; 0 starts it or brings it up to date, and attaches it [default: run until Ctrl-C]
    #[arg(long, value_name = "SEQUENCE")]
    until_sequence: Option<Sequence>,
    /// Serve /metrics, /livez and /readyz at this address, without authentication
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// Tell the replicas to keep no more records for this archiver of `selex status`, or for the only one, and exit
    #[arg(long, value_name = "ARCHIVER", conflicts_with_all = ["output", "until_sequence"])]
    detach: Option<Option<ArchiverName>>,
}

pub fn run_command(
    Arguments { administrator, output, until_sequence, metrics_address, detach }: Arguments,
) -> anyhow::Result<()> {
    let Some(output) = output else {
        return block_on(detach_archiver(&administrator, detach.flatten()));
    };
    let mut archiver = None;
    let outcome = block_on_until_signal(async {
        let cluster = administrator.connect()?;
        let monitor = ProgressMonitor::new("selex_archiver", OPERATION_TIMEOUT);
        monitor.serve_endpoints(&metrics_address).await?;
        let mut applied_sequence;
        let archiver = archiver.insert(loop {
            let status = administrator.connect_as_caller()?.0.fetch_status().await;
            applied_sequence = status.applied_sequence;
            let revision = status.find_revision().unwrap_or_default();
            match Archiver::open_in_revision(&cluster, &output, revision).await {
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
        let mode = match until_sequence {
            None => AttachMode::Follow,
            Some(Sequence(0)) => AttachMode::Start,
            Some(_) => AttachMode::Once,
        };
        let registration = Registration::open(archiver, mode, applied_sequence)?;
        let mut acknowledger = Acknowledger::new(&administrator, registration)?;
        acknowledger.attach_archive(archiver).await?;
        println!(
            "Archiving from request {} into {}.",
            archiver.sequence().next(),
            output.display()
        );
        // Only the later records show whether the archive has a gap, and which revision is in force.
        let is_catching_up = mode == AttachMode::Start && !archiver.can_acknowledge();
        let until_sequence = match is_catching_up {
            true => applied_sequence.context("too few replicas answer; see `selex status`")?,
            false => until_sequence.unwrap_or(Sequence(u64::MAX)),
        };
        let is_finished = |archiver: &Archiver, acknowledger: &Acknowledger| {
            archiver.sequence() >= until_sequence
                && (archiver.has_continued() || !is_catching_up)
                && (mode != AttachMode::Start || acknowledger.has_caught_up(archiver))
        };
        // The order may refuse the attachment until the archive has further records.
        loop {
            follow_history(archiver, &mut acknowledger, &monitor, mode, is_finished).await?;
            archiver.attach_unnamed().await;
            acknowledger.confirm_position(archiver).await?;
            if is_finished(archiver, &acknowledger) {
                break;
            }
        }
        match archiver.attachment() {
            None | Some(Attachment::Confirmed) => {}
            Some(Attachment::WaitingForOtherArchive { sequence }) => {
                eprintln!("warning: {}", describe_other_archive(UNNAMED, sequence));
            }
            Some(Attachment::Unconfirmed) => eprintln!(
                "warning: fewer than 2f + 1 replicas confirmed that they keep the later records"
            ),
        }
        anyhow::Ok(())
    })?;
    let last_sequence = archiver.as_ref().map(Archiver::sequence);
    if let Some(sequence) = last_sequence {
        println!("The archive ends at request {sequence}.");
    }
    let Some(until_sequence) = until_sequence else { return Ok(()) };
    anyhow::ensure!(
        outcome.is_some() || until_sequence > Sequence(0),
        "interrupted before the archive was attached; run this command again"
    );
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

fn describe_other_archive(name: impl std::fmt::Display, sequence: Sequence) -> String {
    format!(
        "another archive ends at request {sequence}, before this one begins, and the replicas keep \
         all later records for it; continue that one, or run `archive --detach {name}` to abandon it"
    )
}

async fn follow_history(
    archiver: &mut Archiver,
    acknowledger: &mut Acknowledger,
    monitor: &ProgressMonitor,
    mode: AttachMode,
    is_finished: impl Fn(&Archiver, &Acknowledger) -> bool,
) -> anyhow::Result<()> {
    let mut reported_sequence = None;
    while !is_finished(archiver, acknowledger) {
        let result = archiver.archive_records().await;
        monitor.set_sequence(archiver.sequence());
        if let Some(range) = archiver.take_superseded_range() {
            queue_warning(format_args!(
                "the cluster has lost outcomes of requests {} to {}, which a restore executes again; \
                 their files are now named *.superseded, so also rename them in copies of the archive",
                range.base.next(),
                range.last
            ));
        }
        acknowledger.advance_position(archiver).await?;
        if let Some(Attachment::WaitingForOtherArchive { sequence }) = archiver.attachment()
            && reported_sequence.replace(sequence) != Some(sequence)
        {
            queue_warning(format_args!("{}", describe_other_archive(UNNAMED, sequence)));
        }
        match result {
            Ok(true) => {
                monitor.record_file();
                continue;
            }
            Ok(false) => monitor.record_up_to_date(Instant::now()),
            // The download has already waited for the timeout, and a deleted version never returns.
            Err(error @ OperationError::DatasetUnavailable { .. })
                if mode != AttachMode::Follow =>
            {
                return Err(error.into());
            }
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
