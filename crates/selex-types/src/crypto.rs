//! Digests, by default BLAKE3, and Ed25519 signatures.
//!
//! Signatures follow ZIP 215, under which single and batch verification accept the same set.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use rand_core::{OsRng, RngCore};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use smallvec::SmallVec;

use crate::codec::with_encoding;

macro_rules! define_byte_arrays {
    ($($(#[$documentation:meta])* $name:ident($length:literal);)*) => {$(
        $(#[$documentation])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    )*};
}

define_byte_arrays! {
    Digest(32);
    PublicKey(32);
    Signature(64);
    /// Random per cluster. Every signature covers it, so none can be replayed in another cluster.
    ClusterId(16);
    /// Identifies the archiver of one archive.
    ArchiverId(8);
}

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Digest {
    pub const ZERO: Self = Self([0; 32]);
    /// Stands for the unknown digest of a version that a request with
    /// [`crate::Failure::OutcomeLost`] wrote. No bytes have it.
    pub const LOST: Self = Self([0xff; 32]);

    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }

    /// Hashes the concatenation of `parts` with SHA-256. With the CPU's instructions for it, that
    /// is more than twice as fast as BLAKE3 up to a few kilobytes.
    pub(crate) fn compute_sha256(parts: &[&[u8]]) -> Self {
        Self(parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into())
    }

    /// Hashes the encoding of `value`. `domain` separates the digests of different types.
    pub fn of_value(domain: &str, value: &impl BorshSerialize) -> Self {
        with_encoding(&(domain, value), Self::of_bytes)
    }
}

impl PublicKey {
    /// Checks that only the holder of a private key can sign for this one. ZIP 215 also accepts
    /// points of small order, for which anyone can.
    pub fn validate(self) -> Result<(), String> {
        let point = CompressedEdwardsY(self.0).decompress();
        if point.is_some_and(|point| point.is_torsion_free() && !point.is_small_order()) {
            return Ok(());
        }
        Err(format!(
            "{self} is not a public key that `selex keygen` can make; check it for typing errors"
        ))
    }
}

impl ClusterId {
    pub fn generate() -> Self {
        Self(generate_random_bytes())
    }
}

fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    OsRng.fill_bytes(&mut bytes);
    bytes
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(generate_random_bytes())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.into()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    pub fn sign<T: Signable>(&self, cluster: ClusterId, body: T) -> Signed<T> {
        let signature = Signature(self.0.sign(&body.encode_signed_message(cluster).0).to_bytes());
        Signed { body, signature }
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(for {:?})", self.public_key())
    }
}

/// A type that can be signed. `DOMAIN` is unique among such types.
pub trait Signable: BorshSerialize + Sized {
    const DOMAIN: &'static str;

    fn encode_signed_message(&self, cluster: ClusterId) -> SignedMessage {
        encode_signed_digest(self, cluster)
    }
}

/// The bytes that Ed25519 signs.
pub struct SignedMessage(pub SmallVec<[u8; 96]>);

pub(crate) fn encode_signed_digest<T: Signable>(value: &T, cluster: ClusterId) -> SignedMessage {
    SignedMessage(SmallVec::from_slice(&Digest::of_value(T::DOMAIN, &(cluster, value)).0))
}

/// A value with a signature that has not necessarily been verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn is_signed_by(&self, cluster: ClusterId, key: PublicKey) -> bool {
        let message = self.body.encode_signed_message(cluster);
        VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&self.signature.0.into(), &message.0))
            .is_ok()
    }
}
