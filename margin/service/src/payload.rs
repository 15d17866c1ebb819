//! The payload of a request: a version byte, the operation and a nonce.
//!
//! Version 3 appends an extension with the operation's `#[borsh(skip)]` fields. An operation in
//! which those have their defaults has version 2, so its payload, whose digest an idempotency key
//! retains, is the same in every release.

use bytes::Bytes;
use selex_service::Revision;
use selex_types::{decode, encode};

use crate::error::check_version;
use crate::revision::MarginRevision;
use crate::{MarginError, Operation, legacy};

const BASE_VERSION: u8 = 2;
const EXTENDED_VERSION: u8 = 3;

impl Operation {
    /// Returns the payload of a request.
    pub fn encode(&self) -> Bytes {
        self.encode_with_nonce(0)
    }

    /// `nonce` only varies the simulated cost, which is a hash of the payload. A load generator
    /// gives each request its own, so that repeated reads of a popular portfolio do not skew it.
    pub fn encode_with_nonce(&self, nonce: u64) -> Bytes {
        match self.encode_extension() {
            Some(extension) => encode(&(EXTENDED_VERSION, self, nonce, &extension[..])),
            None => encode(&(BASE_VERSION, self, nonce)),
        }
    }

    /// Also decodes the payloads of release 0.1, which histories and archives still have.
    pub fn decode(payload: &[u8]) -> Result<Self, MarginError> {
        Self::decode_for_revision(payload, Revision::CURRENT)
    }

    /// A request of an earlier `revision` fails with an extension that its release did not know.
    pub(crate) fn decode_for_revision(
        payload: &[u8],
        revision: Revision,
    ) -> Result<Self, MarginError> {
        if legacy::is_legacy_payload(payload) {
            return legacy::convert_operation(payload);
        }
        let Some(&version) = payload.first().filter(|&&version| version != BASE_VERSION) else {
            let (_version, operation, _nonce): (u8, Self, u64) = decode(payload)?;
            return Ok(operation);
        };
        check_version("payload", version.into(), EXTENDED_VERSION.into())?;
        let (_, mut operation, _nonce, extension): (u8, Self, u64, Vec<u8>) = decode(payload)?;
        operation.decode_extension(&extension, revision)?;
        Ok(operation)
    }

    fn encode_extension(&self) -> Option<Bytes> {
        match self {
            Self::ClearTrade { confirm, allow_deficit: true, .. } => Some(encode(&(confirm, true))),
            Self::ListInstrument { expiry, .. } => expiry.as_ref().map(encode),
            Self::BookTrade { confirm, .. }
            | Self::ClearTrade { confirm, .. }
            | Self::CorrectTrade { confirm, .. }
            | Self::FinishSettlement { confirm, .. } => confirm.then(|| encode(confirm)),
            Self::CloseOut { destination, .. } => destination.as_ref().map(encode),
            _ => None,
        }
    }

    fn decode_extension(
        &mut self,
        extension: &[u8],
        revision: Revision,
    ) -> Result<(), MarginError> {
        match self {
            Self::ClearTrade { confirm, allow_deficit, .. } if extension.len() > 1 => {
                (*confirm, *allow_deficit) = decode(extension)?
            }
            Self::ListInstrument { expiry, .. } if !extension.is_empty() => {
                *expiry = Some(decode(extension)?)
            }
            Self::BookTrade { confirm, .. }
            | Self::ClearTrade { confirm, .. }
            | Self::CorrectTrade { confirm, .. } => *confirm = decode(extension)?,
            Self::FinishSettlement { confirm, .. }
                if revision.retains_settlements() && !extension.is_empty() =>
            {
                *confirm = decode(extension)?
            }
            Self::CloseOut { destination, .. } => *destination = Some(decode(extension)?),
            _ => decode::<()>(extension)?,
        }
        Ok(())
    }
}
