//! What a client asks the cluster to do.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::with_encoding;
use crate::crypto::encode_signed_digest;
use crate::{
    ClientId, ClientProfile, ClusterId, Digest, IdempotencyKey, LogicVersion, Member, ObjectId,
    PublicKey, ReplicaId, RequestNumber, Revision, SessionId, Signable, Signed, SignedMessage,
    Timestamp,
};

/// A request with its client's signature.
pub type Request = Signed<RequestBody>;

/// The identity under which a request takes effect at most once.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestId {
    pub client: ClientId,
    pub session: SessionId,
    pub number: RequestNumber,
}

/// One attempt of a request. Attempts differ only in their deadline and in `acknowledged`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestBody {
    pub id: RequestId,
    /// The signing key. It makes signature checks independent of the registry, which is consulted
    /// at the request's position in the order.
    pub key: PublicKey,
    /// The client needs no reply to any lower number of this session, and none may still execute.
    pub acknowledged: RequestNumber,
    /// `None` in the legacy format of release 0.1, which is read but no longer ordered.
    pub terms: Option<RequestTerms>,
    pub command: Command,
}

/// The conditions under which an attempt is ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestTerms {
    /// At least [`Revision::R1`].
    pub revision: Revision,
    /// A block with a later time does not order the attempt.
    pub deadline: Timestamp,
    pub options: RequestOptions,
}

impl RequestTerms {
    pub fn new(deadline: Timestamp, options: RequestOptions) -> Self {
        Self { revision: Revision::CURRENT, deadline, options }
    }
}

/// What a caller may choose for a request besides its payload and its timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestOptions {
    /// All of a client's requests with this key have one effect, and get the first one's reply.
    pub idempotency_key: Option<IdempotencyKey>,
    pub priority: RequestPriority,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum RequestPriority {
    #[default]
    Normal,
    /// Bulk work, which is ordered only with capacity that normal requests leave unused.
    Low,
}

impl RequestBody {
    pub fn has_low_priority(&self) -> bool {
        self.get_options().priority == RequestPriority::Low
    }

    /// Returns whether release 0.1 signed the request.
    pub fn is_legacy_format(&self) -> bool {
        self.terms.is_none()
    }

    pub fn get_revision(&self) -> Revision {
        self.terms.map_or(Revision::R0, |terms| terms.revision)
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.terms.map(|terms| terms.deadline)
    }

    pub fn get_options(&self) -> RequestOptions {
        self.terms.map(|terms| terms.options).unwrap_or_default()
    }

    pub fn get_idempotency_key(&self) -> Option<IdempotencyKey> {
        self.get_options().idempotency_key
    }
}

impl BorshSerialize for RequestBody {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.id, self.key, self.acknowledged).serialize(writer)?;
        if let Some(RequestTerms { revision, deadline, options }) = self.terms {
            (revision.get_request_tag(), deadline, options).serialize(writer)?;
        }
        self.command.serialize(writer)
    }
}

impl BorshDeserialize for RequestBody {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, key, acknowledged, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (terms, command) = match Revision::from_request_tag(tag) {
            Some(revision) => {
                let (deadline, options, command) = BorshDeserialize::deserialize_reader(reader)?;
                (Some(RequestTerms { revision, deadline, options }), command)
            }
            None => (None, Command::deserialize_variant(reader, tag)?),
        };
        Ok(Self { id, key, acknowledged, terms, command })
    }
}

impl Signable for RequestBody {
    const DOMAIN: &'static str = "selex request";

    fn encode_signed_message(&self, cluster: ClusterId) -> SignedMessage {
        let attempt =
            self.compute_identity().and_then(|digest| self.encode_attempt(cluster, digest));
        attempt.map_or_else(
            || encode_signed_digest(self, cluster),
            |attempt| Self::frame_attempt(&attempt),
        )
    }
}

impl RequestBody {
    /// Returns the signed message for the result of [`Self::encode_attempt`]. It starts with the domain's
    /// length in one byte and the domain, which the library that verifies batches requires.
    pub fn frame_attempt(attempt: &[u8]) -> SignedMessage {
        let mut message = smallvec::SmallVec::from_slice(&[Self::DOMAIN.len() as u8]);
        message.extend_from_slice(Self::DOMAIN.as_bytes());
        message.extend_from_slice(attempt);
        SignedMessage(message)
    }

    /// Returns the request's `digest` with the fields that it does not cover, so that signing needs no
    /// second hash. Returns `None` for a revision that signs a digest of the whole body instead.
    pub fn encode_attempt(&self, cluster: ClusterId, digest: Digest) -> Option<[u8; 65]> {
        let terms = self.terms.filter(|terms| terms.revision.signs_request_digest())?;
        let fields =
            (cluster, terms.revision.get_request_tag(), digest, self.acknowledged, terms.deadline);
        Some(with_encoding(&fields, |bytes| bytes.try_into().expect("the fields have 65 bytes")))
    }

    /// Returns [`Request::compute_digest`], except in the legacy format.
    fn compute_identity(&self) -> Option<Digest> {
        const DOMAIN: &str = "selex request identity";
        let terms = self.terms?;
        let fields = (self.id, self.key, terms.options, &self.command);
        Some(match terms.revision.signs_request_digest() {
            true => with_encoding(&(DOMAIN, fields), |bytes| Digest::compute_sha256(&[bytes])),
            false => Digest::of_value(DOMAIN, &fields),
        })
    }
}

impl Request {
    /// Returns the digest that all attempts of the request share. It covers the request's number,
    /// which starts at a random value, so only a holder of the request can poll for its reply.
    pub fn compute_digest(&self) -> Digest {
        self.body
            .compute_identity()
            .unwrap_or_else(|| Digest::of_value("selex signed request", self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// A payload for the service, which derives the objects that it names.
    Service(Bytes),
    Admin(Box<AdminCommand>),
    /// Only delivers [`RequestBody::acknowledged`], and uses neither its number nor a sequence
    /// number. A client sends it when it leaves a session. It is valid where [`Self::Barrier`] is, and
    /// in the legacy format.
    Acknowledge,
    /// Has no effect, and an empty reply. Its sequence number is above that of every request accepted
    /// before it was sent, and below that of every request sent after it was accepted. Any client may
    /// send it, from [`Revision::R4`] on.
    Barrier,
}

/// A change to the registry, the membership or the rules. It needs [`ClientProfile::is_administrator`].
/// On success the reply is empty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(tag = "command", rename_all = "snake_case")]
pub enum AdminCommand {
    /// Refused while [`crate::Rules::has_unchecked_owners`] holds.
    AddClient {
        client: ClientId,
        profile: ClientProfile,
    },
    RevokeClient {
        client: ClientId,
    },
    /// Replaces all keys of a client that is not revoked. Before [`Revision::R4`] it lifted a revocation.
    RekeyClient {
        client: ClientId,
        key: PublicKey,
    },
    /// Refused while f other replicas are demoted, because the new member starts as a faulty one.
    ReplaceReplica {
        replica: ReplicaId,
        member: Member,
    },
    /// Like [`Self::ReplaceReplica`], however many replicas are demoted.
    ForceReplaceReplica {
        replica: ReplicaId,
        member: Member,
    },
    /// Changes the given fields of a client's profile.
    UpdateClient {
        client: ClientId,
        roles: Option<u32>,
        weight: Option<u16>,
        object_quota: Option<u64>,
    },
    /// Executes all later requests under this version. Only replicas that implement it vote for it.
    SetLogicVersion {
        version: LogicVersion,
    },
    /// Lets all replicas that are not excluded abort this earlier request, even if they may have answered
    /// it before a restart. Each such replica then counts among the f faulty ones. Before
    /// [`crate::Revision::forces_aborts_unanimously`], any 2f + 1 suffice, which can undo an accepted result.
    AbortRequest {
        sequence: crate::Sequence,
    },
    /// Lets all other replicas than these, which are at most f, abort this earlier request if none
    /// of them has answered it. The excluded replicas count among the f faulty ones.
    ExcludeFromAbort {
        sequence: crate::Sequence,
        replicas: crate::ReplicaSet,
    },
    /// Like [`Self::ReplaceReplica`], but refused unless `epoch` is in force. The sender has checked
    /// the health of that epoch's members, which demotions show only in part.
    #[serde(rename = "replace_replica")]
    ReplaceReplicaInEpoch {
        replica: ReplicaId,
        member: Member,
        epoch: u64,
    },
    /// Like [`Self::AddClient`], and the client gets any object that its identifier already owns.
    AddOwner {
        client: ClientId,
        profile: ClientProfile,
    },
    /// Clears [`crate::Rules::has_unchecked_owners`]. The sender has found every object's owner in the
    /// registry, at a checkpoint of [`Revision::R4`] or later.
    ConfirmOwners,
    /// Replaces all keys of a client, and lifts its revocation.
    ReinstateClient {
        client: ClientId,
        key: PublicKey,
    },
    /// Like [`Self::ReplaceReplicaInEpoch`], or without `epoch` like [`Self::ForceReplaceReplica`]. The
    /// sender knows that the key was never a member's, which the replicas cannot check if a release
    /// before 0.4 has replaced one.
    #[serde(rename = "replace_replica")]
    ReplaceReplicaWithNewKey {
        replica: ReplicaId,
        member: Member,
        epoch: Option<u64>,
    },
    /// Ends [`crate::Rules::has_unresolved_earlier_calls`]. The sender declares that no caller will repeat
    /// a keyed call of a release before 0.4 whose outcome it does not know.
    ResolveEarlierCalls,
    /// Lets the workers accept `content` as the next version of the dataset `name`, in place of any
    /// other staged version. Content that is already staged or active keeps its number.
    StageDataset {
        name: String,
        content: crate::DatasetContent,
    },
    /// Makes all later requests read the staged `version`, if 2f + 1 members state that they have stored
    /// it. Requests that read it wait until their workers have it.
    ActivateDataset {
        name: String,
        version: crate::DatasetVersion,
        #[serde(skip)]
        statements: Vec<Signed<crate::DatasetStatement>>,
    },
    /// Removes the active and the staged version of the dataset `name`.
    RemoveDataset {
        name: String,
    },
    /// Puts the [`Revision`] with this number in force. Only replicas that implement it vote for it.
    SetRevision {
        revision: u8,
    },
    /// Frees the space of the expired entries in a node of an object's growing table. It changes no
    /// later result. Unlike the other commands, it has executors.
    CompactTableNode {
        node: crate::ObjectId,
    },
    /// Gives a client that is not revoked one more key.
    AddClientKey {
        client: ClientId,
        key: crate::AdditionalKey,
    },
    /// Refused for the client's last key that is not [`crate::KeyAccess::is_limited`].
    RemoveClientKey {
        client: ClientId,
        key: PublicKey,
    },
    /// Sets an archiver's position. The replicas keep all later records, and the datasets that those activate.
    AcknowledgeArchive(crate::ArchiveAcknowledgement),
    /// Lets the replicas release what only this archiver lacks.
    DetachArchiver {
        archiver: crate::ArchiverId,
    },
}

impl AdminCommand {
    /// Returns the revision that must be in force before the command is ordered, since the builds
    /// without it cannot decode the command.
    pub fn get_required_revision(&self) -> Revision {
        match self {
            Self::AcknowledgeArchive(_) | Self::DetachArchiver { .. } => Revision::R5,
            _ => Revision::CURRENT,
        }
    }
}

/// Why [`AdminCommand::AddClient`] fails while [`crate::Rules::has_unchecked_owners`] holds.
pub const UNCHECKED_OWNERS_ERROR: &str =
    "an unregistered identifier may own objects; use the command `client add`, which checks that";

/// The authenticated sender of a request, as the service sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Caller {
    pub client: ClientId,
    /// The [`crate::KeyAccess::roles`] of the signing key.
    pub roles: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccessMode {
    Read,
    Write,
    /// A write that first creates the object, empty and under the client's quota, if it is absent.
    Create,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Access {
    pub object: ObjectId,
    pub mode: AccessMode,
}

impl Access {
    pub fn is_write(self) -> bool {
        self.mode != AccessMode::Read
    }
}

/// What a service declares about a payload before it is ordered.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// The distinct objects that execution may touch. A request that writes a shared object names
    /// only shared objects.
    pub accesses: Vec<Access>,
    /// The estimated CPU time of execution. Admission and load balancing use it.
    pub cost_us: u32,
    /// A longer reply fails the request.
    pub max_reply_bytes: u32,
}

impl Plan {
    /// Iterates over the accessed objects for which [`ObjectId::is_ordinary`] holds.
    pub fn iter_ordinary_objects(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.accesses.iter().map(|access| access.object).filter(|object| object.is_ordinary())
    }

    pub fn iter_writes(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.accesses.iter().filter(|access| access.is_write()).map(|access| access.object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SecretKey, Signature, decode, encode};

    fn sign_request(acknowledged: u64, terms: Option<RequestTerms>) -> Request {
        let key = SecretKey::from_seed([1; 32]);
        let id = RequestId { client: ClientId(2), session: SessionId(3), number: RequestNumber(4) };
        let (acknowledged, command) = (RequestNumber(acknowledged), Command::Service("a".into()));
        let body = RequestBody { id, key: key.public_key(), acknowledged, terms, command };
        key.sign(ClusterId([5; 16]), body)
    }

    #[test]
    fn legacy_request_keeps_its_encoding_and_its_digest() {
        let request = sign_request(0, None);
        let RequestBody { id, key, acknowledged, command, .. } = &request.body;
        let fields: (_, Signature) = ((id, key, acknowledged, command), request.signature);
        assert_eq!(encode(&request), encode(&fields));
        assert_eq!(decode::<Request>(&encode(&fields)).unwrap(), request);
        assert_eq!(request.compute_digest(), Digest::of_value("selex signed request", &fields));
    }

    #[test]
    fn signature_covers_each_byte_of_a_request_in_each_revision() {
        for revision in Revision::CURRENT.iter_earlier().skip(1).chain([Revision::CURRENT]) {
            let idempotency_key = Some(IdempotencyKey::from_text("key"));
            let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
            let request =
                sign_request(1, Some(RequestTerms { revision, deadline: Timestamp(9), options }));
            let (cluster, key) = (ClusterId([5; 16]), request.body.key);
            assert!(
                request.is_signed_by(cluster, key)
                    && !request.is_signed_by(ClusterId([6; 16]), key)
            );
            for index in 0..encode(&request).len() {
                let mut bytes = encode(&request).to_vec();
                bytes[index] ^= 1;
                let is_valid =
                    decode(&bytes).is_ok_and(|changed: Request| changed.is_signed_by(cluster, key));
                assert!(!is_valid, "byte {index} in revision {revision:?}");
            }
        }
    }

    #[test]
    fn attempts_share_a_digest_unless_their_options_differ() {
        let create_terms = |deadline, idempotency_key| {
            let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
            Some(RequestTerms::new(Timestamp(deadline), options))
        };
        let first = sign_request(0, create_terms(10, None));
        let second = sign_request(1, create_terms(20, None));
        let keyed = sign_request(0, create_terms(10, Some(IdempotencyKey::from_text("key"))));
        assert_eq!(decode::<Request>(&encode(&keyed)).unwrap(), keyed);
        assert_eq!(first.compute_digest(), second.compute_digest());
        assert_ne!(first.compute_digest(), keyed.compute_digest());
    }
}
