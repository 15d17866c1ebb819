//! The replicated state of one client: its registration and its sessions.

use std::collections::VecDeque;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AdditionalKey, ClientId, Digest, PublicKey, RequestNumber, RequestResult, Sequence, SessionId,
    SortedMap, Timestamp,
};

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ClientProfile {
    pub name: String,
    pub key: PublicKey,
    /// Bits whose meaning the service defines.
    pub roles: u32,
    /// May change the registry and the membership, and read the whole state and history.
    pub is_administrator: bool,
    /// The client's share under overload, and the scale of its quotas. At least 1.
    pub weight: u16,
    /// How many objects the client may create.
    pub object_quota: u64,
}

/// The name of [`ClientTemplate::administrator`].
pub const ADMINISTRATOR_NAME: &str = "administrator";

/// A client's registration, except its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientTemplate {
    pub id: ClientId,
    /// Also names its key file.
    pub name: String,
    /// The service's role bits.
    pub roles: u32,
    pub is_administrator: bool,
    /// Its share under overload.
    pub weight: u16,
    /// How many objects it may create.
    pub object_quota: u64,
}

impl ClientTemplate {
    /// Returns a client with a weight of 1 and a quota of 10,000 objects.
    pub fn new(id: ClientId, name: impl Into<String>, roles: u32) -> Self {
        let name = name.into();
        Self { id, name, roles, is_administrator: false, weight: 1, object_quota: 10_000 }
    }

    /// Returns client 0, whose key the administrative commands use by default.
    pub fn administrator() -> Self {
        Self { is_administrator: true, ..Self::new(ClientId(0), ADMINISTRATOR_NAME, 0) }
    }

    pub fn into_profile(self, key: PublicKey) -> ClientProfile {
        let Self { id: _, name, roles, is_administrator, weight, object_quota } = self;
        ClientProfile { name, key, roles, is_administrator, weight, object_quota }
    }
}

#[derive(Clone, Debug)]
pub struct ClientRecord {
    pub profile: ClientProfile,
    pub additional_keys: Vec<AdditionalKey>,
    pub is_revoked: bool,
    pub created_object_count: u64,
    /// The running time at which the client has its whole quota of idempotency keys again.
    pub key_quota_refill_time: Timestamp,
    /// No session with a lower identifier may be opened, so an evicted one never executes again.
    pub session_floor: SessionId,
    pub sessions: SortedMap<SessionId, Session>,
    /// The latest evictions, oldest first. Only requests of revision 3 or later add to them.
    pub evictions: VecDeque<SessionEviction>,
    /// `evictions` has every evicted session from this one on. `None` stands for `session_floor`.
    pub eviction_record_floor: Option<SessionId>,
}

/// Added to the byte of [`ClientRecord::is_revoked`] if [`ClientRecord::key_quota_refill_time`]
/// follows. A time of 0 is not stored, so the records of earlier releases keep their bytes.
const REFILL_TIME_FLAG: u8 = 2;
/// Added to the same byte if the record ends with [`ClientRecord::eviction_record_floor`] and
/// [`ClientRecord::evictions`].
const EVICTIONS_FLAG: u8 = 4;
/// Added to the same byte if [`ClientRecord::additional_keys`] precede the object count.
const ADDITIONAL_KEYS_FLAG: u8 = 8;

impl BorshSerialize for ClientRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.profile.serialize(writer)?;
        let flags =
            u8::from(self.is_revoked) | self.eviction_record_floor.map_or(0, |_| EVICTIONS_FLAG);
        let has_additional_keys = !self.additional_keys.is_empty();
        let flags = flags | if has_additional_keys { ADDITIONAL_KEYS_FLAG } else { 0 };
        match self.key_quota_refill_time {
            Timestamp(0) => flags.serialize(writer)?,
            time => (flags | REFILL_TIME_FLAG, time).serialize(writer)?,
        }
        if has_additional_keys {
            self.additional_keys.serialize(writer)?;
        }
        (self.created_object_count, self.session_floor, &self.sessions).serialize(writer)?;
        self.eviction_record_floor
            .map_or(Ok(()), |floor| (floor, &self.evictions).serialize(writer))
    }
}

impl BorshDeserialize for ClientRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut record = Self::new(ClientProfile::deserialize_reader(reader)?);
        let flags = u8::deserialize_reader(reader)?;
        record.is_revoked = bool::try_from_slice(&[
            flags & !(REFILL_TIME_FLAG | ADDITIONAL_KEYS_FLAG | EVICTIONS_FLAG)
        ])?;
        if flags & REFILL_TIME_FLAG != 0 {
            record.key_quota_refill_time = Timestamp(NonZeroU64::deserialize_reader(reader)?.get());
        }
        if flags & ADDITIONAL_KEYS_FLAG != 0 {
            record.additional_keys = Vec::deserialize_reader(reader)?;
        }
        (record.created_object_count, record.session_floor, record.sessions) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags & EVICTIONS_FLAG != 0 {
            record.eviction_record_floor = Some(SessionId::deserialize_reader(reader)?);
            record.evictions = VecDeque::deserialize_reader(reader)?;
        }
        Ok(record)
    }
}

/// Proves which requests of an evicted session can get a new number without a second effect.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SessionEviction {
    pub session: SessionId,
    /// No request with this number or a higher one has written anything without an idempotency key.
    pub first_unused: RequestNumber,
    /// Nor has one in these ranges below it, in ascending order.
    pub unused_ranges: Vec<Range<RequestNumber>>,
    pub time: Timestamp,
}

impl ClientRecord {
    pub fn new(profile: ClientProfile) -> Self {
        Self {
            profile,
            additional_keys: Vec::new(),
            is_revoked: false,
            created_object_count: 0,
            key_quota_refill_time: Timestamp(0),
            session_floor: SessionId(0),
            sessions: SortedMap::default(),
            evictions: VecDeque::new(),
            eviction_record_floor: None,
        }
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = count_unrepeatable_replies)]
pub struct Session {
    pub last_used: Timestamp,
    pub acknowledged: RequestNumber,
    /// The sum of [`RetainedReply::reserved_bytes`].
    pub reserved_bytes: u64,
    pub replies: SortedMap<RequestNumber, RetainedReply>,
    /// The replies without [`RetainedReply::is_repeatable`].
    #[borsh(skip)]
    pub unrepeatable_count: usize,
}

impl Session {
    fn count_unrepeatable_replies(&mut self) {
        self.unrepeatable_count =
            self.replies.iter().filter(|(_, reply)| !reply.is_repeatable).count();
    }
}

/// What a duplicate of an ordered request is answered with.
#[derive(Clone, Debug)]
pub struct RetainedReply {
    pub request_digest: Digest,
    pub sequence: Sequence,
    pub reserved_bytes: u32,
    /// The request is a read or has an idempotency key, so a new request can safely replace it.
    pub is_repeatable: bool,
    pub result: ResultSlot,
}

/// The bit of the stored [`RetainedReply::reserved_bytes`] that holds
/// [`RetainedReply::is_repeatable`]. The replies of earlier releases thus keep their bytes.
const REPEATABLE_FLAG: u32 = 1 << 31;

impl BorshSerialize for RetainedReply {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flag = if self.is_repeatable { REPEATABLE_FLAG } else { 0 };
        (self.request_digest, self.sequence, self.reserved_bytes | flag, &self.result)
            .serialize(writer)
    }
}

impl BorshDeserialize for RetainedReply {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (request_digest, sequence, bits, result): (_, _, u32, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (reserved_bytes, is_repeatable) =
            (bits & !REPEATABLE_FLAG, bits & REPEATABLE_FLAG != 0);
        Ok(Self { request_digest, sequence, reserved_bytes, is_repeatable, result })
    }
}

/// A result that becomes known after its request was ordered. Clones share the slot, so a
/// checkpoint's copy of a session is completed along with the live one.
#[derive(Clone, Debug, Default)]
pub struct ResultSlot(pub Arc<OnceLock<RequestResult>>);

impl BorshSerialize for ResultSlot {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let result = self.0.get().expect("a session is encoded only once its results are known");
        result.serialize(writer)
    }
}

impl BorshDeserialize for ResultSlot {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(Arc::new(RequestResult::deserialize_reader(reader)?.into())))
    }
}
