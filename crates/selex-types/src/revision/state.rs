//! How [`Rules`] pass from one revision to a later one, and how each revision encodes them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ClientRecord, DatasetTable, DemotionRules, LogicVersion, Revision, Rules, SelectionRules,
    SessionRules, Timestamp,
};

/// The selection rules in every state of version 3. They are kept only because its root covers them.
const VERSION_3_SELECTION_RULES: [u64; 7] = [4_000, 4096, 128, 12_000, 100_000, 40, 20_000];

impl Rules {
    /// Applies [`crate::AdminCommand::SetRevision`].
    pub fn activate_revision(&mut self, number: u8) -> Result<(), String> {
        let current = self.revision as u8;
        if number < current {
            return Err(format!(
                "revision {current} is in force, and revision {number} cannot read what it wrote"
            ));
        }
        let had_archiver_table = self.revision.has_archiver_table();
        match Revision::from_number(number) {
            Ok(revision) => self.revision = revision,
            Err(_) => self.unimplemented_revision = Some(number),
        }
        if self.revision.has_archiver_table() && !had_archiver_table {
            self.archivers.unnamed = crate::UnnamedArchiver::Unknown;
        }
        Ok(())
    }

    /// Returns the revision under which the next request is executed, if it is signed with `signed`.
    pub fn get_request_revision(&self, signed: Revision) -> Revision {
        self.revision.filter_activated().unwrap_or(signed)
    }

    /// Fails if a command has activated a revision that this build lacks.
    pub fn check_revision(&self) -> Result<(), String> {
        self.unimplemented_revision.map_or(Ok(()), |number| Revision::from_number(number).map(drop))
    }

    /// Adopts `revision` if it is newer, in a state with `clients` whose last block has `block_time`.
    pub fn adopt_revision<'a>(
        &mut self,
        revision: Revision,
        clients: impl Iterator<Item = &'a ClientRecord>,
        block_time: Timestamp,
    ) {
        let previous = self.revision;
        if revision <= previous {
            return;
        }
        let is_adopted = |other| previous < other && other <= revision;
        self.logic_version = self.logic_version.max(LogicVersion::INITIAL);
        if is_adopted(Revision::R2) {
            self.running_time = self.compute_upgraded_running_time(clients, block_time);
            self.legacy_key_expiry = self.compute_key_expiry();
        }
        if is_adopted(Revision::R3) {
            self.unindexed_key_expiry = self.compute_key_expiry();
            self.legacy_key_expiry = self.legacy_key_expiry.min(self.unindexed_key_expiry);
        }
        self.has_unchecked_owners |= is_adopted(Revision::R4);
        self.revision = revision;
    }

    /// Returns the running time of a request of the current revision in a state with `clients`.
    pub fn compute_upgraded_running_time<'a>(
        &self,
        clients: impl Iterator<Item = &'a ClientRecord>,
        block_time: Timestamp,
    ) -> Timestamp {
        if self.revision >= Revision::R2 {
            return self.running_time;
        }
        // Stored expiry times are block times. The present one already includes the stop for the
        // upgrade, and any error of the system clocks at the start after it.
        let sessions = clients.flat_map(|record| record.sessions.iter());
        let last_request_time = sessions.map(|(_, session)| session.last_used).max();
        self.running_time.max(last_request_time.unwrap_or(block_time))
    }

    /// Writes the fields that a state of `self.revision` stores.
    pub(crate) fn write_fields(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if self.revision >= Revision::R1 {
            (self.logic_version, self.checkpoint_interval_bytes).serialize(writer)?;
            self.sessions.serialize(writer)?;
            match self.revision {
                Revision::R1 => VERSION_3_SELECTION_RULES.serialize(writer)?,
                _ => self.selection.serialize(writer)?,
            }
            self.demotion.serialize(writer)?;
        }
        if self.revision >= Revision::R2 {
            (self.running_time, self.legacy_key_expiry).serialize(writer)?;
            self.max_standby_count.serialize(writer)?;
        }
        if self.revision >= Revision::R3 {
            self.key_quota_per_weight.serialize(writer)?;
            self.unindexed_key_expiry.serialize(writer)?;
        }
        if self.revision >= Revision::R4 {
            let has_datasets = self.datasets.last_number > 0;
            let flags =
                [self.has_unchecked_owners, has_datasets, self.evidence.is_some()].map(u8::from);
            (flags[0] | flags[1] << 1 | flags[2] << 2).serialize(writer)?;
            self.are_earlier_calls_resolved.serialize(writer)?;
            if has_datasets {
                self.datasets.serialize(writer)?;
            }
            self.evidence.iter().try_for_each(|log| log.serialize(writer))?;
            (self.key_horizon, self.sessions.limits).serialize(writer)?;
        }
        if self.revision.has_archiver_table() {
            self.archivers.serialize(writer)?;
        }
        Ok(())
    }

    /// Reads what [`Self::write_fields`] wrote under `revision`.
    pub(crate) fn read_fields(revision: Revision, reader: &mut impl io::Read) -> io::Result<Self> {
        let mut rules = Self { revision, ..Self::UNVERSIONED.clone() };
        if revision >= Revision::R1 {
            (rules.logic_version, rules.checkpoint_interval_bytes) =
                BorshDeserialize::deserialize_reader(reader)?;
            rules.sessions = SessionRules::deserialize_reader(reader)?;
            if revision >= Revision::R2 {
                rules.selection = SelectionRules::deserialize_reader(reader)?;
            } else if <[u64; 7]>::deserialize_reader(reader)? != VERSION_3_SELECTION_RULES {
                return Err(io::Error::other("a state of version 3 has unknown selection rules"));
            }
            rules.demotion = DemotionRules::deserialize_reader(reader)?;
            if rules.logic_version == LogicVersion::UNVERSIONED {
                let version = revision.get_state_version();
                return Err(io::Error::other(format!(
                    "a state of version {version} has no logic version"
                )));
            }
        }
        if revision >= Revision::R2 {
            rules.running_time = Timestamp::deserialize_reader(reader)?;
            rules.legacy_key_expiry = Timestamp::deserialize_reader(reader)?;
            rules.max_standby_count = u8::deserialize_reader(reader)?;
        }
        if revision >= Revision::R3 {
            rules.key_quota_per_weight = u32::deserialize_reader(reader)?;
            rules.unindexed_key_expiry = Timestamp::deserialize_reader(reader)?;
        }
        if revision >= Revision::R4 {
            let flags = u8::deserialize_reader(reader)?;
            rules.has_unchecked_owners = flags & 1 != 0;
            rules.are_earlier_calls_resolved = bool::deserialize_reader(reader)?;
            if flags & 2 != 0 {
                rules.datasets = DatasetTable::deserialize_reader(reader)?;
            }
            if flags & 4 != 0 {
                rules.evidence = Some(BorshDeserialize::deserialize_reader(reader)?);
            }
            if flags & !5 != u8::from(rules.datasets.last_number > 0) << 1 {
                return Err(io::Error::other(format!("the rules have the invalid flags {flags}")));
            }
            (rules.key_horizon, rules.sessions.limits) =
                BorshDeserialize::deserialize_reader(reader)?;
        }
        if revision.has_archiver_table() {
            rules.archivers = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(rules)
    }
}
