//! Which release's rules apply to a request, and everything in which the revisions differ.
//!
//! Other code never compares revisions. It asks a predicate of this module, which is false only
//! before a revision's activation, and in a replay of older requests: after a restart, in an audit or
//! in a restore.

mod state;

use borsh::{BorshDeserialize, BorshSerialize};

/// The generation of a request's format. A request is executed again after a restart and in an
/// audit, possibly by a later release, which must then apply the rules that gave its outcome.
///
/// The state has a revision too, which selects its encoding and the coordinator's rules. Up to
/// [`Self::CURRENT`] it is that of the newest request. Only a command raises it further, and it then
/// applies to all later requests, although they are still signed with [`Self::CURRENT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Revision {
    /// Release 0.1: no deadlines, idempotency keys or logic versions.
    R0,
    /// Retention counts in block time.
    R1,
    /// Retention counts in running time.
    R2,
    /// Release 0.4.
    R3,
    /// Release 0.5.
    R4,
    /// Release 0.6.
    R5,
}

impl Revision {
    /// The revision of the requests that clients sign and replicas order.
    pub const CURRENT: Self = Self::R4;
    /// The newest revision that this build implements.
    pub const NEWEST: Self = Self::ALL[Self::ALL.len() - 1];
    pub const ALL: [Self; 6] = [Self::R0, Self::R1, Self::R2, Self::R3, Self::R4, Self::R5];

    /// Returns the format version of a replicated state whose newest request has this revision.
    pub const fn get_state_version(self) -> u16 {
        self as u16 + 2
    }

    /// Fails, with the reason why the process must stop, if this build lacks the revision.
    pub fn from_number(number: u8) -> Result<Self, String> {
        Self::ALL.get(usize::from(number)).copied().ok_or_else(|| {
            format!(
                "revision {number} is in force, and this build of selex implements only revisions up \
                 to {}; install a newer build",
                Self::NEWEST as u8
            )
        })
    }

    /// Returns `self` if no request is signed with it, so that only a command puts it in force.
    pub fn filter_activated(self) -> Option<Self> {
        Some(self).filter(|_| self > Self::CURRENT)
    }

    /// Returns the revision with which a request was signed that is executed under `self`.
    pub fn get_signed_revision(self) -> Self {
        self.min(Self::CURRENT)
    }

    /// Returns the revisions before this one, oldest first.
    pub fn iter_earlier(self) -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().take(self as usize)
    }

    /// Returns the byte before a request's terms. [`Self::R0`] has its command's tag there instead.
    pub(crate) fn get_request_tag(self) -> u8 {
        u8::MAX - (self as u8).saturating_sub(1)
    }

    pub(crate) fn from_request_tag(tag: u8) -> Option<Self> {
        Self::ALL[..=Self::CURRENT as usize].get(usize::from(u8::MAX - tag) + 1).copied()
    }
}

/// Defines for each `name: REVISION` a predicate that holds from that revision on.
macro_rules! define_predicates {
    ($($(#[$doc:meta])* $name:ident: $first:ident,)*) => {
        impl Revision {$(
            $(#[$doc])*
            pub const fn $name(self) -> bool {
                self as u8 >= Self::$first as u8
            }
        )*}
    };
}

define_predicates! {
    /// Requests have a deadline, and may have an idempotency key.
    has_deadlines: R1,
    /// An object cannot be created if its identifier conflicts with an existing one.
    checks_conflicting_ids: R1,
    /// Retention counts in [`crate::Rules::running_time`] instead of block time.
    has_running_time: R2,
    /// Outcomes state the sizes of objects, and selection uses them.
    has_size_classes: R2,
    /// The identifiers of one plan must not conflict with each other either.
    checks_conflicts_within_plan: R2,
    /// An administrative command cannot have an idempotency key.
    refuses_keyed_admin_commands: R2,
    /// An idempotency key also retains a failure that no execution produced.
    retains_keyed_rejections: R2,
    /// A key covers the canonical form of its payload instead of the bytes.
    has_canonical_payloads: R2,
    /// Each idempotency key is also in its client's key index.
    has_key_index: R3,
    /// The history store has metadata.
    has_history_metadata: R3,
    /// Blocks decide aborts and the losses of objects.
    has_ordered_failures: R3,
    /// The state has the keys of former members, and a new member starts demoted.
    has_retired_keys: R3,
    /// Two clients cannot have the same name.
    has_unique_client_names: R3,
    /// The service authorizes the creation of objects before it executes.
    authorizes_creation: R3,
    /// A request's number and its session's opening time have upper limits.
    limits_session_numbers: R3,
    /// The quota of reply bytes has an upper limit and a reserve.
    has_reply_reserve: R3,
    /// Eviction prefers sessions whose requests can be repeated, and leaves a record.
    protects_unrepeatable_replies: R3,
    /// A write to a full node of an object's table fails before its execution.
    reports_full_table_nodes: R3,
    /// [`crate::Command::Barrier`] exists.
    has_barriers: R4,
    /// An idempotency key is found only under its exact text, and expires by [`crate::KeyHorizon`].
    has_exact_keys: R4,
    /// A table appends an entry to its leaf, instead of keeping the leaf in key order.
    appends_table_entries: R4,
    /// [`crate::AdminCommand::CompactTableNode`] exists.
    compacts_tables: R4,
    /// An object's table takes the replies of keyed writes only while it is small.
    limits_replies_to_one_page: R4,
    /// Inactive sessions' replies count only against a retention limit, which evicts by last use.
    has_retention_limit: R4,
    /// An object's owner must be a registered client.
    checks_owners: R4,
    /// A revoked client or a former member gets access again only by an explicit command.
    protects_revoked_keys: R4,
    /// A request's digest is SHA-256, and its signature covers that digest instead of its own.
    signs_request_digest: R4,
    /// A chunk of the history is hashed as a Merkle tree.
    has_history_tree: R4,
    /// A checkpoint's root is the digest of a [`crate::ManifestSummary`].
    has_manifest_summary: R4,
    /// The state keeps the evidence of demotions for wrong results.
    has_evidence_log: R4,
    /// A proposer may avoid f replicas besides the demoted ones, instead of f with them.
    avoids_besides_demoted: R4,
    /// A record has a salt, and a proof shows none of its digests and sizes.
    redacts_records: R5,
    /// The repeat of an idempotency key shows only a result that the signing key may read, and a key with fewer
    /// roles does not occupy an idempotency key for one with further roles.
    authorizes_repeats: R5,
    /// A repeat is also recognized by its signed payload, whose clients may not have been registered at first.
    compares_signed_payloads: R5,
    /// Archivers and their positions are in [`crate::Rules::archivers`].
    has_archiver_table: R5,
    /// Each change feed has a line for a write with [`crate::Failure::OutcomeLost`].
    reports_lost_outcomes: R5,
    /// A forced abort needs the votes of all replicas that are not excluded, instead of any 2f + 1.
    forces_aborts_unanimously: R5,
    /// The block that gives a request [`crate::Failure::OutcomeLost`] can decide that its key index is lost.
    orders_index_losses: R5,
}
