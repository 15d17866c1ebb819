//! Orders an archiver's acknowledgements in the background, so that it also archives a cluster that
//! orders nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_client::{Accepted, CallError, Identity, Rejection};
use selex_operations::{Archiver, AttachMode, Registration};
use selex_types::timing::STALL_TIMEOUT;
use selex_types::{AdminCommand, ArchiveAcknowledgement, ArchiverId, Sequence};
use tokio::task::JoinHandle;

use super::describe_other_archive;
use crate::connection::{AdministratorArguments, Connection};
use crate::logging::queue_warning;

pub struct Acknowledger {
    registration: Registration,
    connection: Connection,
    identity: Identity,
    timeout: Duration,
    running: Option<(ArchiveAcknowledgement, JoinHandle<Result<Accepted, CallError>>)>,
    reported_archivers: BTreeSet<ArchiverId>,
}

impl Acknowledger {
    pub fn new(
        administrator: &AdministratorArguments,
        registration: Registration,
    ) -> anyhow::Result<Self> {
        let (connection, identity) = administrator.connect_as_caller()?;
        Ok(Self {
            registration,
            connection,
            identity,
            timeout: administrator.get_timeout().min(STALL_TIMEOUT),
            running: None,
            reported_archivers: BTreeSet::new(),
        })
    }

    pub fn has_caught_up(&self, archiver: &Archiver) -> bool {
        self.registration.has_caught_up(archiver)
    }

    /// Waits for one attempt to attach the archive, if one is due.
    pub async fn attach_archive(&mut self, archiver: &Archiver) -> anyhow::Result<()> {
        self.start_acknowledgement(archiver);
        if self.is_attaching()
            && let Some(error) = self.wait_for_outcome(archiver).await?
        {
            queue_warning(format_args!("the archive is not yet attached: {error}"));
        }
        Ok(())
    }

    /// Starts an acknowledgement if one is due and none is running. It does not wait.
    pub async fn advance_position(&mut self, archiver: &Archiver) -> anyhow::Result<()> {
        if self.running.as_ref().is_some_and(|(_, task)| !task.is_finished()) {
            return Ok(());
        }
        if let Some(error) = self.wait_for_outcome(archiver).await? {
            queue_warning(format_args!("the archive's position is not confirmed: {error}"));
        }
        if self.registration.needs_applied_sequence()
            && let Some(sequence) = self.connection.fetch_status().await.applied_sequence
        {
            self.registration.delay_attachment(sequence);
        }
        self.start_acknowledgement(archiver);
        self.list_new_warnings(archiver).await.into_iter().for_each(queue_warning);
        Ok(())
    }

    /// Waits until the replicas know the archive's end. It fails if the archive may not be attached.
    pub async fn confirm_position(&mut self, archiver: &Archiver) -> anyhow::Result<()> {
        self.wait_for_outcome(archiver).await?;
        self.start_acknowledgement(archiver);
        while self.running.is_some() {
            let is_attaching = self.is_attaching();
            match self.wait_for_outcome(archiver).await? {
                Some(error) if is_attaching => anyhow::bail!(
                    "the replicas may not keep the later records, so run this command again: {error}"
                ),
                Some(error) => {
                    eprintln!("warning: the archive's position is not confirmed: {error}")
                }
                // A further one is due only under a new identifier.
                None => self.start_acknowledgement(archiver),
            }
        }
        let warnings = self.list_new_warnings(archiver).await;
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(())
    }

    fn is_attaching(&self) -> bool {
        self.running.as_ref().is_some_and(|(acknowledgement, _)| acknowledgement.may_attach)
    }

    fn start_acknowledgement(&mut self, archiver: &Archiver) {
        self.running = self.registration.prepare_acknowledgement(archiver).map(|acknowledgement| {
            self.registration.record_sent(&acknowledgement);
            let command = AdminCommand::AcknowledgeArchive(acknowledgement.clone());
            let request = self.identity.prepare_admin_request(command);
            let (client, timeout) = (self.connection.client.clone(), self.timeout);
            let task = tokio::spawn(async move { client.send_request(&request, timeout).await });
            (acknowledgement, task)
        });
    }

    /// Returns the error of the running acknowledgement, if a repeat may succeed.
    async fn wait_for_outcome(&mut self, archiver: &Archiver) -> anyhow::Result<Option<CallError>> {
        let Some((acknowledgement, task)) = self.running.take() else { return Ok(None) };
        match task.await? {
            Ok(_) => {
                if let Some((id, location)) = self.registration.find_original() {
                    eprintln!(
                        "warning: this archive is a copy of that at {location}, so it is the new \
                         archiver {}; if it replaces that one, run `archive --detach {id}`",
                        acknowledgement.archiver
                    );
                }
                self.registration.record_success(archiver)?;
            }
            Err(CallError::Rejected(Rejection::Failed { failure, sequence })) => {
                let cause = failure.to_string();
                if cause.ends_with(ArchiveAcknowledgement::SHARED_IDENTIFIER) {
                    self.registration.separate_identity(archiver)?;
                    anyhow::ensure!(
                        self.registration.get_mode() != AttachMode::Once,
                        "{cause}, so this archive is no longer attached; attach it with \
                         `archive --until-sequence 0`"
                    );
                    eprintln!(
                        "warning: {cause}, so this archive is the new archiver {}; if it replaces that \
                         one, run `archive --detach {}`",
                        self.registration.get_id(),
                        acknowledgement.archiver
                    );
                    return Ok(None);
                } else if cause.ends_with(ArchiveAcknowledgement::UNPROTECTED_DATASET) {
                    eprintln!(
                        "warning: {cause}, so it must catch up before they keep records for it"
                    );
                    self.registration.delay_attachment(Sequence(sequence.0 - 1));
                } else if acknowledgement.may_attach {
                    anyhow::bail!("cannot attach the archive: {cause}");
                }
            }
            Err(error) => return Ok(Some(error)),
        }
        self.registration.record_ordered(&acknowledgement);
        Ok(None)
    }

    async fn list_new_warnings(&mut self, archiver: &Archiver) -> Vec<String> {
        let mut entries = self.registration.list_earlier_archives(archiver);
        entries.retain(|entry| self.reported_archivers.insert(entry.id));
        if !entries.is_empty() {
            // The archive's last checkpoint may precede a detachment.
            let status = self.connection.fetch_status().await;
            let is_attached = |id| status.archivers.iter().any(|entry| entry.id == id);
            entries.retain(|entry| status.applied_sequence.is_none() || is_attached(entry.id));
        }
        entries.iter().map(|it| describe_other_archive(it.id, it.archived_sequence)).collect()
    }
}
