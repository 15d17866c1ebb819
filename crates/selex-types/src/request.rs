//! What a client asks the cluster to do.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    ClientId, ClientProfile, Digest, Member, ObjectId, PublicKey, ReplicaId, RequestNumber,
    SessionId, Signable, Signed,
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

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestBody {
    pub id: RequestId,
    /// The signing key. It makes signature checks independent of the registry, which is consulted
    /// at the request's position in the order.
    pub key: PublicKey,
    /// The client needs no reply to any lower number of this session, and none may still execute.
    pub acknowledged: RequestNumber,
    pub command: Command,
}

impl Signable for RequestBody {
    const DOMAIN: &'static str = "selex request";
}

impl Request {
    /// The digest covers the signature, so only a holder of the request can poll for its reply.
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("selex signed request", self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// A payload for the service, which derives the objects that it names.
    Service(Bytes),
    Admin(Box<AdminCommand>),
    /// Only delivers [`RequestBody::acknowledged`], to free the reply quota for requests that were
    /// signed earlier. It uses neither its number nor a sequence number.
    Acknowledge,
}

/// A change to the registry or the membership. It needs [`ClientProfile::is_administrator`].
/// On success the reply is empty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AdminCommand {
    AddClient {
        client: ClientId,
        profile: ClientProfile,
    },
    RevokeClient {
        client: ClientId,
    },
    /// Replaces a client's key, and lifts a revocation.
    RekeyClient {
        client: ClientId,
        key: PublicKey,
    },
    ReplaceReplica {
        replica: ReplicaId,
        member: Member,
    },
}

/// The authenticated sender of a request, as the service sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Caller {
    pub client: ClientId,
    /// [`ClientProfile::roles`].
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
    pub fn iter_writes(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.accesses.iter().filter(|access| access.is_write()).map(|access| access.object)
    }
}
