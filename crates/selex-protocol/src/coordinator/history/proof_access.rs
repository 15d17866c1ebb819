//! Decides whether the key that asks may have a proof (journal/disclosure.md).
//!
//! A record from before [`selex_types::Revision::R5`] has plain digests and sizes of objects. Its sender knows
//! the rest of it, so each hash in a proof that covers only such records of that sender reveals them too.

use std::fmt;
use std::sync::Arc;

use selex_service::{ReadableObjects, Service, may_read_objects, may_read_result};
use selex_types::{
    AdminCommand, Caller, Command, HistoryChunk, HistoryRecord, KeyAccess, ProofRefusal,
    RecordProof, decode, split_records,
};

use super::ProofQuery;

pub(super) struct ProofAccess {
    service: Arc<dyn Service>,
    caller: Caller,
    access: KeyAccess,
    is_path_unchecked: bool,
}

impl fmt::Debug for ProofAccess {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("ProofAccess").field(&self.caller).finish()
    }
}

/// What a hash of some records reveals to the caller.
#[derive(PartialEq)]
enum Exposure {
    /// One record has a salt or another client's signature, so the caller cannot test guesses.
    Nothing,
    ReadableObjects,
    OtherObjects,
}

impl ProofAccess {
    pub fn new(service: Arc<dyn Service>, ProofQuery { client, access, .. }: ProofQuery) -> Self {
        let caller = Caller { client, roles: access.roles };
        Self { service, caller, access, is_path_unchecked: false }
    }

    /// Returns whether [`Self::check_earlier_chunks`] needs further chunks.
    pub fn is_path_unchecked(&self) -> bool {
        self.is_path_unchecked
    }

    /// Checks the proof's own `record`, and its `path` through its `chunk`.
    pub fn check_record(
        &mut self,
        record: &HistoryRecord,
        path: &RecordProof,
        chunk: &HistoryChunk,
    ) -> Result<(), ProofRefusal> {
        if self.access.is_administrator {
            return Ok(());
        }
        let is_command = matches!(record.request.body.command, Command::Admin(_));
        if is_command && self.access.is_limited
            || !may_read_result(&*self.service, self.caller, record)
        {
            return Err(ProofRefusal::OtherClient);
        }
        if record.activated_revision.is_none()
            && !may_read_objects(&*self.service, self.caller, record)
        {
            return Err(ProofRefusal::Unredacted);
        }
        let records = Vec::from_iter(split_records(&chunk.records));
        self.is_path_unchecked = self.service.get_readable_objects(self.caller)
            != ReadableObjects::All
            && decode(records[0]).is_ok_and(|first| may_follow_unsalted_record(&first));
        let mut siblings = path.iter_sibling_ranges(record.sequence);
        siblings.try_for_each(|range| self.check_hash(records[range].iter().copied()))
    }

    pub fn check_later_chunk(&self, chunk: &HistoryChunk) -> Result<(), ProofRefusal> {
        self.check_hash(split_records(&chunk.records))
    }

    /// Checks the next `chunks` before the record's, newest first. The path starts at a hash of them, and the caller
    /// may have the hash before any of them from another proof.
    pub fn check_earlier_chunks(&mut self, chunks: &[HistoryChunk]) -> Result<(), ProofRefusal> {
        let mut exposures = chunks.iter().map(|it| self.find_exposure(split_records(&it.records)));
        match exposures.find(|exposure| *exposure != Exposure::ReadableObjects) {
            Some(Exposure::OtherObjects) => return Err(ProofRefusal::Unredacted),
            Some(_) => self.finish_path(),
            None => {}
        }
        Ok(())
    }

    /// Call it once no earlier chunk is retained.
    pub fn finish_path(&mut self) {
        self.is_path_unchecked = false;
    }

    fn check_hash<'a>(&self, records: impl Iterator<Item = &'a [u8]>) -> Result<(), ProofRefusal> {
        match self.is_path_unchecked && self.find_exposure(records) == Exposure::OtherObjects {
            true => Err(ProofRefusal::Unredacted),
            false => Ok(()),
        }
    }

    fn find_exposure<'a>(&self, records: impl Iterator<Item = &'a [u8]>) -> Exposure {
        let mut exposure = Exposure::ReadableObjects;
        for record in records.flat_map(decode::<HistoryRecord>) {
            if record.salt.is_some() || record.caller.client != self.caller.client {
                return Exposure::Nothing;
            } else if !may_read_objects(&*self.service, self.caller, &record) {
                exposure = Exposure::OtherObjects;
            }
        }
        exposure
    }
}

/// The first record with a salt is the activation's own.
fn may_follow_unsalted_record(record: &HistoryRecord) -> bool {
    record.salt.is_none()
        || matches!(&record.request.body.command, Command::Admin(command)
            if matches!(**command, AdminCommand::SetRevision { .. }))
}
