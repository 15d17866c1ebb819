//! The replicated parameters that release 0.1 had as constants, the logic version and the running
//! time: what a restored cluster takes over from the control state.
//!
//! Each feeds the checkpoint root. As replicated state, they are the same on every replica whatever
//! its build's defaults, so a release can change a default without breaking a rolling upgrade.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{IDEMPOTENCY_KEY_RETENTION, SESSION_WINDOW};
use crate::{ClientRecord, DatasetTable, LogicVersion, Plan, Revision, Sequence, Timestamp};

/// A longer interval between two blocks is a stop, a stall or a step of the block clock.
pub const MAX_RUNNING_TIME_STEP: Duration = Duration::from_secs(1);
/// The block clock gains or loses at most the elapsed time divided by this, to follow system clocks.
pub const BLOCK_CLOCK_SLEW_DIVISOR: u32 = 50;
/// How far a block's time may be behind a voter's block clock, however slow the cluster is.
pub const MAX_BLOCK_TIME_LAG: Duration = Duration::from_secs(2);

/// The part of [`crate::ControlState`] that state version 3 added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rules {
    /// The revision in force. It selects the state's encoding.
    pub revision: Revision,
    /// A command has activated this revision, so this build can apply nothing more. Never stored.
    pub unimplemented_revision: Option<u8>,
    /// The clock for retention. It advances only while blocks are ordered, and not faster than real
    /// time. It starts at 0 in a new cluster, and at the last request's block time after an upgrade.
    pub running_time: Timestamp,
    /// The running time by which all idempotency keys of [`Revision::R1`] have expired.
    pub legacy_key_expiry: Timestamp,
    /// The running time by which all idempotency keys from before [`Revision::R3`], which are in no
    /// key index, have expired.
    pub unindexed_key_expiry: Timestamp,
    /// Whether [`crate::AdminCommand::ResolveEarlierCalls`] was ordered.
    pub are_earlier_calls_resolved: bool,
    pub key_horizon: KeyHorizon,
    /// Requests with an idempotency key that a client may send per retention and unit of its weight.
    pub key_quota_per_weight: u32,
    /// An object's owner may be an unregistered identifier, which requests before [`Revision::R4`] could
    /// name. Only the objects show it, so an administrator's command clears this.
    pub has_unchecked_owners: bool,
    /// The version of the service's logic under which the next request executes.
    pub logic_version: LogicVersion,
    pub datasets: DatasetTable,
    /// Empty before [`Revision::R5`].
    pub archivers: crate::ArchiverTable,
    /// A checkpoint is cut early after this many bytes of blocks.
    pub checkpoint_interval_bytes: u64,
    /// Each bucket has this many standbys, or f if that is less.
    pub max_standby_count: u8,
    pub sessions: SessionRules,
    /// How executors are chosen.
    pub selection: SelectionRules,
    /// When reports demote and restore a replica.
    pub demotion: DemotionRules,
    /// `None` until a report has evidence. It is shared, since each block copies the rules.
    pub evidence: Option<Arc<crate::EvidenceLog>>,
}

/// Tells by an object's version alone that all its idempotency keys have expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyHorizon {
    /// The keys of all requests before this one have expired.
    pub first_retained: Sequence,
    /// The next `first_retained`, and the running time from which it holds.
    next: (Sequence, Timestamp),
}

/// An object's penalty is the waiting work per thread that is worth avoiding by executing on a
/// replica or a worker that must fetch the object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SelectionRules {
    /// The penalty of an empty object.
    pub base_penalty_us: u32,
    /// What each MiB of the object adds.
    pub penalty_us_per_mib: u32,
    /// A request's penalties are scaled down until none exceeds this, so that the reads of one large
    /// object can spread too.
    pub max_penalty_us: u32,
    /// The part of the penalty that applies to a standby, which fetches only the changed pages.
    pub standby_penalty_percent: u32,
    /// A write to an object that was written within this many requests stays with the object at any
    /// load, because its owners continue a chain of writes without waiting for certification.
    pub pin_distance: u32,
    /// Imbalance per thread that selection could not correct is forgotten beyond this.
    pub max_excess_load_us: u32,
    /// How much of a replica's share of a block its proposer can shift, which bounds a faulty one.
    pub max_correction_percent: u32,
}

/// The times that govern demotion, in block time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DemotionRules {
    /// An older report does not count.
    pub report_lifetime_ms: u32,
    /// How long a first demotion lasts at least.
    pub first_backoff_ms: u32,
    /// The backoff doubles with each demotion up to this count.
    pub max_demotion_count: u8,
    /// A replica that stays restored for this long starts again at the first backoff.
    pub backoff_reset_ms: u32,
}

/// The limits on what sessions order and retain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionRules {
    /// Open sessions per client. One more evicts the client's least recently used session.
    pub max_count: u32,
    /// Beyond this many, a client keeps only the sessions that have not expired.
    pub base_count: u32,
    /// A session that is unused for this long is idle. It has then expired, unless it retains a write without a key.
    pub min_idle_ms: u32,
    /// Bytes of unacknowledged replies that a client may retain, per unit of its weight.
    pub reply_bytes_per_weight: u64,
    /// The reply to a read is not retained if it may be longer.
    pub max_read_reply_bytes: u32,
    /// How far an attempt's deadline, and the time in its session's identifier, may be ahead of the
    /// block that orders it.
    pub max_lead_ms: u32,
    /// Stored separately, from [`Revision::R4`] on.
    #[borsh(skip)]
    pub limits: SessionLimits,
}

/// The part of [`SessionRules`] that release 0.4 had as constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionLimits {
    /// How far the time in a session's identifier may be ahead of the block. It covers the error in a
    /// client's estimate, and bounds how long the sessions of a stolen key can exclude the next key's.
    pub max_session_lead_ms: u32,
    /// What a retained reply costs beyond its declared size.
    pub reply_overhead_bytes: u32,
    /// A higher weight does not raise the quota of reply bytes, since every checkpoint copies, hashes and
    /// writes all replies of an active client.
    pub max_quota_weight: u16,
    /// How long an idle session keeps the reply to a write without a key, within the other limits.
    pub unrepeatable_reply_ttl_ms: u32,
    /// How far the replies of a client's inactive sessions may take it beyond its quota and the reserve.
    pub max_inactive_bytes: u64,
    /// The latest records of evictions are kept whatever their age.
    pub min_eviction_record_count: u32,
    /// The limit on [`crate::SessionEviction::unused_ranges`] in all records of a client.
    pub max_unused_range_count: u32,
    /// A session is inactive once it is unused for this long.
    pub inactivity_timeout_ms: u32,
}

impl SessionLimits {
    /// The values in a state that does not store them.
    pub const INITIAL: Self = Self {
        max_session_lead_ms: 1_000,
        reply_overhead_bytes: 160,
        max_quota_weight: 16,
        unrepeatable_reply_ttl_ms: 3_600_000,
        max_inactive_bytes: 32 << 20,
        min_eviction_record_count: 256,
        max_unused_range_count: SESSION_WINDOW as u32 / 2,
        inactivity_timeout_ms: 1_000,
    };
}

impl Default for SessionLimits {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl SessionRules {
    /// Returns false for a read with a large reply. Retained replies are part of every checkpoint until
    /// they are acknowledged, and a repeat of a read can simply read again.
    pub fn retains_reply(&self, plan: &Plan) -> bool {
        plan.max_reply_bytes <= self.max_read_reply_bytes || plan.iter_writes().next().is_some()
    }

    /// Returns the size of the reserve beyond `quota`. See [`Self::is_within_reserve`].
    pub fn get_reserve_bytes(quota: u64) -> u64 {
        quota / 4
    }

    /// Returns whether a client that retains `retained_bytes` may exceed `quota` for a reply of
    /// `reply_bytes`, whose number is `lead` beyond its session's acknowledgement.
    ///
    /// A reply is acknowledged only with all earlier ones. So a reserve of a quarter of `quota` takes
    /// it only if as many bytes remain for each of those, and later requests cannot fill the reserve.
    /// This affects checkpoints, so another rule needs a new revision.
    pub fn is_within_reserve(quota: u64, retained_bytes: u64, reply_bytes: u64, lead: u64) -> bool {
        let free_bytes = (quota + Self::get_reserve_bytes(quota)).saturating_sub(retained_bytes);
        lead.saturating_add(1).saturating_mul(reply_bytes) <= free_bytes
    }
}

impl Rules {
    /// The rules of a state of version 2, which does not store them. Those that affect outcomes
    /// never change.
    pub const UNVERSIONED: &Self = &Self {
        revision: Revision::R0,
        unimplemented_revision: None,
        running_time: Timestamp(0),
        legacy_key_expiry: Timestamp(0),
        unindexed_key_expiry: Timestamp(0),
        are_earlier_calls_resolved: false,
        key_horizon: KeyHorizon { first_retained: Sequence(0), next: (Sequence(0), Timestamp(0)) },
        key_quota_per_weight: 100 * IDEMPOTENCY_KEY_RETENTION.as_secs() as u32,
        has_unchecked_owners: false,
        logic_version: LogicVersion::UNVERSIONED,
        datasets: DatasetTable::EMPTY,
        archivers: crate::ArchiverTable::EMPTY,
        checkpoint_interval_bytes: 32 << 20,
        max_standby_count: u8::MAX,
        sessions: SessionRules {
            max_count: 1024,
            base_count: 64,
            min_idle_ms: 30_000,
            reply_bytes_per_weight: 4 << 20,
            max_read_reply_bytes: 4 << 10,
            max_lead_ms: 60_000,
            limits: SessionLimits::INITIAL,
        },
        selection: SelectionRules {
            base_penalty_us: 3_000,
            penalty_us_per_mib: 26_000,
            max_penalty_us: 24_000,
            standby_penalty_percent: 25,
            pin_distance: 1024,
            max_excess_load_us: 64_000,
            max_correction_percent: 40,
        },
        demotion: DemotionRules {
            report_lifetime_ms: 5_000,
            first_backoff_ms: 2_000,
            max_demotion_count: 6,
            backoff_reset_ms: 60_000,
        },
        evidence: None,
    };

    /// Returns the latest demotions for wrong results, oldest first.
    pub fn get_demotions(&self) -> &[crate::Demotion] {
        self.evidence.as_ref().map_or(&[], |log| &log.demotions)
    }

    /// Returns whether the replicas may keep records for an archiver that is not in [`Self::archivers`].
    pub fn may_have_unnamed_archiver(&self) -> bool {
        !self.revision.has_archiver_table()
            || self.archivers.unnamed == crate::UnnamedArchiver::Unknown
    }

    /// Counts the `interval` of block time between two consecutive blocks.
    pub fn advance_running_time(&mut self, interval: Duration) {
        if self.revision.has_running_time() {
            let step = interval.min(MAX_RUNNING_TIME_STEP);
            self.running_time = self.running_time + (step - step / (BLOCK_CLOCK_SLEW_DIVISOR + 1));
        }
    }

    /// Returns the running time of the requests in the latest block, which has `block_time`.
    pub fn get_running_time(&self, block_time: Timestamp) -> Timestamp {
        if self.revision.has_running_time() { self.running_time } else { block_time }
    }

    /// Returns how many requests with an idempotency key `client` may send per retention.
    pub fn get_key_quota(&self, client: &ClientRecord) -> u64 {
        u64::from(self.key_quota_per_weight) * u64::from(client.profile.weight)
    }

    /// Returns whether an idempotency key from before [`Revision::R3`] may still be retained.
    pub fn has_unindexed_keys(&self) -> bool {
        !self.revision.has_key_index() || self.running_time < self.unindexed_key_expiry
    }

    /// Returns whether a key that is not found may belong to a call of a release before 0.4. Those
    /// stored keys under other texts, in other tables, at a gateway or not at all.
    pub fn has_unresolved_earlier_calls(&self) -> bool {
        self.has_unindexed_keys() && !self.are_earlier_calls_resolved
    }

    /// Returns the running time by which every idempotency key that exists now has expired.
    pub fn compute_key_expiry(&self) -> Timestamp {
        // A table rounds an expiry up to the next minute.
        self.running_time + IDEMPOTENCY_KEY_RETENTION + Duration::from_mins(1)
    }

    /// Moves [`Self::key_horizon`], about once per retention, at the request `sequence`.
    pub fn advance_key_horizon(&mut self, sequence: Sequence) {
        let (first_retained, time) = self.key_horizon.next;
        if self.revision.has_exact_keys() && self.running_time >= time {
            self.key_horizon =
                KeyHorizon { first_retained, next: (sequence, self.compute_key_expiry()) };
        }
    }
}

/// The rules of a new cluster.
impl Default for Rules {
    fn default() -> Self {
        Self {
            revision: Revision::NEWEST,
            logic_version: LogicVersion::INITIAL,
            ..Self::UNVERSIONED.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datasets_and_the_flag_for_owners_are_encoded_independently() {
        for (has_unchecked_owners, has_dataset) in [(true, false), (false, true), (true, true)] {
            let (mut rules, mut bytes) =
                (Rules { has_unchecked_owners, ..Rules::default() }, vec![]);
            rules.sessions.limits.max_quota_weight += 1;
            if has_dataset {
                let content = crate::DatasetContent { digest: crate::Digest::ZERO, byte_count: 1 };
                rules.datasets.stage_version("risk", content).unwrap();
            }
            rules.write_fields(&mut bytes).unwrap();
            assert_eq!(Rules::read_fields(rules.revision, &mut &bytes[..]).unwrap(), rules);
        }
    }

    #[test]
    fn running_time_is_not_faster_than_real_time_under_a_slewing_block_clock() {
        let (mut rules, interval) = (Rules::default(), Duration::from_millis(200));
        rules.advance_running_time(interval + interval / BLOCK_CLOCK_SLEW_DIVISOR);
        assert_eq!(rules.running_time, Timestamp(0) + interval);
        rules.advance_running_time(Duration::from_hours(72));
        assert!(rules.running_time <= Timestamp(0) + interval + MAX_RUNNING_TIME_STEP);
    }
}
