//! What an ordered request produced.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Caller, Digest, EncodedOutcome, EncodedValue, ObjectId, Plan, RecordSalt, Request, Revision,
    Sequence, SizeClass, SizeClasses, Timestamp,
};

/// Why an ordered request changed no object's bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Failure {
    /// The service returned this error, panicked, or exceeded a limit.
    #[error("{0}")]
    Service(String),
    #[error("object {0} does not exist")]
    UnknownObject(ObjectId),
    #[error("the client has created its quota of {quota} objects")]
    ObjectQuotaExceeded { quota: u64 },
    #[error("administrative command refused: {0}")]
    Admin(String),
    /// An earlier request with the same idempotency key and payload took effect at `sequence`. A
    /// client reports this as that request's acceptance.
    #[error("the request repeats the one at sequence {sequence}")]
    Repeated { sequence: Sequence, reply: Bytes },
    /// The client used the request's idempotency key with another payload.
    #[error("the idempotency key was used for another operation, at sequence {sequence}")]
    IdempotencyKeyConflict { sequence: Sequence },
    /// The request's idempotency key is new, and exceeds the client's quota or the size of its table.
    #[error("the client has its quota of idempotency keys; each expires 24 hours after its use")]
    IdempotencyKeyQuotaExceeded,
    /// The request crashed or hung the service, so no replica executes it again.
    #[error("the request crashed the service or never returned, and was aborted")]
    Aborted,
    /// No replica has the object any more, which takes more than f faults. From [`crate::Revision::R4`] on,
    /// a block has listed that loss before the request.
    #[error("every copy of object {0} is lost; restore the cluster from a backup and its archive")]
    ObjectLost(ObjectId),
    /// The object was not created, because it would have the companions of an existing one.
    #[error(
        "object {0} would share its companions with an existing object; choose another identifier"
    )]
    ObjectIdConflict(ObjectId),
    /// Not a rejection: the request may have been accepted, but an input was lost before a checkpoint
    /// covered it. The objects that it writes are lost too.
    #[error(
        "the request may have taken effect, but an object that it needs is lost; restore the cluster from a backup and its archive"
    )]
    OutcomeLost,
    /// Not a rejection: a request up to `sequence` may have used the idempotency key for the same
    /// operation. An earlier release retained it in another notation, or a restore omitted its table.
    #[error(
        "a request at or before sequence {sequence} may have used the idempotency key for the same operation; read the state or the history before you send it with another key"
    )]
    IdempotencyKeyUnresolved { sequence: Sequence },
    /// Not a rejection: the request failed while this table node had no space and lacked a child. Its
    /// idempotency key stays unused, and a client sends its command again as a new request.
    #[error("table node {0} has no space until it gets a child; send the request again")]
    TableNodeFull(ObjectId),
    /// Not a rejection: an input is lost that no block had listed before the request. The request has
    /// changed no object of the service, but an earlier one with its idempotency key may have.
    #[error("the request was not executed, because an object that it needs is lost")]
    InputLost,
    /// Not a rejection: the idempotency key was not found while
    /// [`crate::Rules::has_unresolved_earlier_calls`] held. The key stays unused.
    #[error(
        "this request had no effect, but a release before 0.4 may have answered its idempotency key; new keys are accepted once an administrator has run `selex finish-upgrade`, or 24 hours after the upgrade"
    )]
    EarlierCallsUnresolved,
    /// Not a rejection: the request would create an object, so it has only reserved its idempotency key
    /// for its operation. A client sends the command again, and marks the key as reserved.
    #[error("the idempotency key is reserved for the creation; send the request again")]
    IdempotencyKeyReserved,
}

impl Failure {
    /// Returns whether the replicas gave the failure in place of a call of the service.
    pub fn is_imposed(&self) -> bool {
        matches!(self, Self::Aborted | Self::ObjectLost(_) | Self::OutcomeLost | Self::InputLost)
    }

    /// Returns whether executors produced the failure. The order decides all others, and executors
    /// return those only for a request with an idempotency key.
    pub fn is_from_execution(&self) -> bool {
        !matches!(
            self,
            Self::UnknownObject(_)
                | Self::ObjectQuotaExceeded { .. }
                | Self::ObjectIdConflict(_)
                | Self::Admin(_)
        )
    }
}

pub type RequestResult = Result<Bytes, Failure>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub result: RequestResult,
    /// The digest of each declared write, changed or not, in the order of the plan's accesses.
    /// Empty if the order alone decided the result, without execution.
    pub write_digests: Vec<Digest>,
    /// The size after the request of each written table node, or [`SizeClass::UNKNOWN`] if it has not
    /// changed. Unless `result` is a failure, those of [`Plan::iter_ordinary_objects`] follow. Empty
    /// before [`crate::Revision::R2`].
    pub size_classes: SizeClasses,
}

impl Outcome {
    /// Returns whether a written version has [`Digest::LOST`], which no execution gives.
    pub fn has_lost_output(&self) -> bool {
        self.write_digests.contains(&Digest::LOST)
    }

    /// Returns the outcome of a request that accessed no object.
    pub fn from_result(result: RequestResult) -> Self {
        Self { result, write_digests: Vec::new(), size_classes: SizeClasses::default() }
    }
}

impl Plan {
    /// Iterates over the sizes that an outcome with `size_classes` states for the plan's objects.
    pub fn iter_sizes(
        &self,
        size_classes: impl IntoIterator<Item = SizeClass>,
    ) -> impl Iterator<Item = (ObjectId, SizeClass)> {
        let nodes = self.iter_writes().filter(|object| object.is_table_node());
        let sizes = nodes.chain(self.iter_ordinary_objects()).zip(size_classes);
        sizes.filter(|&(object, class)| object.is_ordinary() || class != SizeClass::UNKNOWN)
    }
}

/// One position of the order with its outcome: enough to execute the request again.
/// With an [`EncodedRequest`] and an [`EncodedOutcome`], it has the same encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryRecord<R = Request, O = Outcome> {
    pub sequence: Sequence,
    pub time: Timestamp,
    pub caller: Caller,
    pub request: R,
    pub outcome: O,
    /// See [`crate::Rules::running_time`]. Before [`crate::Revision::R2`] it is `time`, and not stored.
    pub running_time: Timestamp,
    /// The one of its block's [`crate::SelectionHints::full_nodes`] to which the request added a child.
    pub full_node: Option<ObjectId>,
    /// The number of the revision in force, if a command has activated it. Otherwise the request's own
    /// revision applies. It is a number, so that a proof also verifies in a build without that revision.
    pub activated_revision: Option<u8>,
    /// A record has one if it has `activated_revision`, except in a proof. It is stored before that number.
    pub salt: Option<RecordSalt>,
}

/// A record's size classes end with this value plus [`HistoryRecord::activated_revision`], if there is
/// one. No size has such a class, and release 0.5 retains it, so that release's clients verify the proofs.
pub(crate) const REVISION_CLASS_BASE: u8 = 192;

impl HistoryRecord {
    /// Returns the revision under which the request was executed. It fails if this build lacks it.
    pub fn get_revision(&self) -> Result<Revision, String> {
        self.activated_revision.map_or(Ok(self.request.body.get_revision()), Revision::from_number)
    }
}

/// The encoding of a [`Request`] of `revision`.
#[derive(Clone, Copy)]
pub struct EncodedRequest<'a> {
    pub revision: Revision,
    pub bytes: &'a [u8],
}

impl<R, O> HistoryRecord<R, O> {
    /// `outputs` are the outcome's result and write digests.
    fn serialize_parts(
        &self,
        (request, revision): (impl BorshSerialize, Revision),
        (outputs, size_classes): (impl BorshSerialize, impl ExactSizeIterator<Item = SizeClass>),
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        (self.sequence, self.time, self.caller, request, outputs).serialize(writer)?;
        if revision.has_size_classes() {
            let revision_class =
                self.activated_revision.map(|it| SizeClass(REVISION_CLASS_BASE + it));
            let salt = self.salt.as_ref().map_or(&[][..], |salt| salt);
            let class_count =
                size_classes.len() + salt.len() + usize::from(revision_class.is_some());
            let class_count = u8::try_from(class_count).map_err(io::Error::other)?;
            (self.running_time, class_count).serialize(writer)?;
            { size_classes }.try_for_each(|class| class.serialize(writer))?;
            writer.write_all(salt)?;
            revision_class.iter().try_for_each(|class| class.serialize(writer))?;
            self.full_node.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshSerialize for HistoryRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Outcome { result, write_digests, size_classes } = &self.outcome;
        let request = (&self.request, self.request.body.get_revision());
        self.serialize_parts(
            request,
            ((result, write_digests), size_classes.0.iter().copied()),
            writer,
        )
    }
}

impl BorshSerialize for HistoryRecord<EncodedRequest<'_>, &EncodedOutcome> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (outputs, size_classes) =
            (self.outcome.get_output_bytes(), self.outcome.iter_size_classes());
        let request = (EncodedValue(self.request.bytes), self.request.revision);
        self.serialize_parts(request, (EncodedValue(outputs), size_classes), writer)
    }
}

impl BorshDeserialize for HistoryRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (sequence, time, caller, request): (_, _, _, Request) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (result, write_digests) = BorshDeserialize::deserialize_reader(reader)?;
        let (running_time, mut size_classes, full_node) =
            if request.body.get_revision().has_size_classes() {
                BorshDeserialize::deserialize_reader(reader)?
            } else {
                (time, SizeClasses::default(), None)
            };
        let activated_revision =
            size_classes.0.last().and_then(|class| class.0.checked_sub(REVISION_CLASS_BASE));
        let salt = activated_revision.and_then(|_| {
            size_classes.0.pop();
            let salt: RecordSalt = size_classes.0.last_chunk()?.map(|class| class.0);
            size_classes.0.truncate(size_classes.0.len() - salt.len());
            Some(salt)
        });
        let outcome = Outcome { result, write_digests, size_classes };
        Ok(Self {
            sequence,
            time,
            caller,
            request,
            outcome,
            running_time,
            full_node,
            activated_revision,
            salt,
        })
    }
}
