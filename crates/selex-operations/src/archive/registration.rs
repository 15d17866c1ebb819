//! Decides which acknowledgements an archiver orders for its entry in the replicated state.

use selex_types::{ArchiveAcknowledgement, ArchiverEntry, ArchiverId, Sequence};

use super::identity::ArchiveIdentity;
use super::{Archiver, Attachment};
use crate::error::Result;

/// Whether a run attaches an archive that is not attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachMode {
    /// It does so, and ends.
    Start,
    /// It does so, and goes on.
    Follow,
    /// It does so only for an archive that was attached without an identity.
    Once,
}

pub struct Registration {
    identity: ArchiveIdentity,
    /// What the directory has.
    saved: Option<ArchiveIdentity>,
    mode: AttachMode,
    /// A gap may follow an archive that ends before this request, so it is not attached. Absent until
    /// the cluster's last request is known.
    min_attach_sequence: Option<Sequence>,
    /// See [`ArchiveAcknowledgement::previous_sequence`].
    previous_sequence: Sequence,
    /// Whether an acknowledgement of this run has succeeded.
    has_succeeded: bool,
    /// The position and [`ArchiveAcknowledgement::replaces_unnamed`] of this run's latest acknowledgement.
    acknowledged: Option<(Sequence, bool)>,
}

impl Registration {
    /// `applied_sequence` is the cluster's last request, if it is known.
    pub fn open(
        archiver: &Archiver,
        mode: AttachMode,
        applied_sequence: Option<Sequence>,
    ) -> Result<Self> {
        let saved = ArchiveIdentity::load(archiver.get_directory())?;
        let identity = ArchiveIdentity::resolve(archiver.get_directory(), saved.as_ref())?;
        // A new archive has no gap, and `Once` attaches only one whose records the replicas keep.
        let must_catch_up = mode != AttachMode::Once && !archiver.has_continued();
        let min_attach_sequence = if must_catch_up { applied_sequence } else { Some(Sequence(0)) };
        Ok(Self {
            identity,
            saved,
            mode,
            min_attach_sequence,
            previous_sequence: archiver.sequence(),
            has_succeeded: false,
            acknowledged: None,
        })
    }

    /// Returns whether the archive is attached only after [`Self::delay_attachment`].
    pub fn needs_applied_sequence(&self) -> bool {
        self.min_attach_sequence.is_none()
    }

    /// Attaches the archive only once it has the request `sequence`.
    pub fn delay_attachment(&mut self, sequence: Sequence) {
        self.min_attach_sequence = self.min_attach_sequence.max(Some(sequence));
    }

    pub fn has_caught_up(&self, archiver: &Archiver) -> bool {
        self.min_attach_sequence.is_some_and(|sequence| archiver.sequence() >= sequence)
    }

    pub fn get_mode(&self) -> AttachMode {
        self.mode
    }

    pub fn get_id(&self) -> ArchiverId {
        self.identity.id
    }

    /// Returns the identifier and the location of the archive of which this one is a copy.
    pub fn find_original(&self) -> Option<(ArchiverId, &str)> {
        let saved = self.saved.as_ref().filter(|saved| saved.id != self.identity.id)?;
        Some((saved.id, &saved.location))
    }

    /// Returns the attached archives that end before this one begins.
    pub fn list_earlier_archives<'a>(&self, archiver: &'a Archiver) -> Vec<&'a ArchiverEntry> {
        let (table, base) = (&archiver.get_rules().archivers, archiver.get_range().base);
        // Until this one's attachment is archived, a running archiver may merely be one checkpoint behind.
        let is_settled =
            self.mode == AttachMode::Start || table.find_entry(self.get_id()).is_some();
        let entries = table.entries.iter().filter(|entry| is_settled && entry.id != self.get_id());
        entries.filter(|entry| entry.current_sequence < base).collect()
    }

    /// Returns the acknowledgement to order, if one is due.
    pub fn prepare_acknowledgement(&self, archiver: &Archiver) -> Option<ArchiveAcknowledgement> {
        let (rules, archived_sequence) = (archiver.get_rules(), archiver.sequence());
        let replaces_unnamed = archiver.attachment() == Some(Attachment::Confirmed);
        let entry = rules.archivers.find_entry(self.identity.id);
        // The archive's end may precede a detachment. Later, a command that is on its way must not undo one.
        let may_attach = (entry.is_none() || self.acknowledged.is_none())
            && self.has_caught_up(archiver)
            && (self.mode != AttachMode::Once
                || (archiver.began_unnamed() && self.saved.is_none()));
        let is_due = may_attach
            || entry.is_some_and(|it| it.current_sequence < archived_sequence || replaces_unnamed);
        let is_new = self.acknowledged != Some((archived_sequence, replaces_unnamed));
        (archiver.can_acknowledge() && is_due && is_new).then(|| ArchiveAcknowledgement {
            archiver: self.identity.id,
            location: self.identity.location.clone(),
            archived_sequence,
            may_attach,
            replaces_unnamed,
            previous_sequence: self.previous_sequence,
            may_rewind: !self.has_succeeded,
            first_pending_dataset: rules.datasets.get_first_pending_number(),
        })
    }

    /// Records that `acknowledgement` may take effect.
    pub fn record_sent(&mut self, acknowledgement: &ArchiveAcknowledgement) {
        self.previous_sequence = self.previous_sequence.max(acknowledgement.archived_sequence);
    }

    /// Records that `acknowledgement` was ordered. If it has failed, it is not repeated at this position.
    pub fn record_ordered(&mut self, acknowledgement: &ArchiveAcknowledgement) {
        self.acknowledged =
            Some((acknowledgement.archived_sequence, acknowledgement.replaces_unnamed));
    }

    /// Call it after an acknowledgement has succeeded.
    pub fn record_success(&mut self, archiver: &Archiver) -> Result<()> {
        self.has_succeeded = true;
        self.save_identity(archiver)
    }

    /// Gives the archive a new identifier, since another copy has advanced the present one.
    pub fn separate_identity(&mut self, archiver: &Archiver) -> Result<()> {
        (self.identity, self.acknowledged) = (self.identity.derive_separate(), None);
        self.save_identity(archiver)
    }

    fn save_identity(&mut self, archiver: &Archiver) -> Result<()> {
        if self.saved.as_ref() != Some(&self.identity) {
            self.identity.save(archiver.get_directory())?;
            self.saved = Some(self.identity.clone());
        }
        Ok(())
    }
}
