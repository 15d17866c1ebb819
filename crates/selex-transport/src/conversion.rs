//! Translates frames for a peer with an earlier wire version.
//!
//! All other code encodes and decodes only this build's newest version. A connection converts a
//! frame when it writes it, so a queued frame is still valid after a reconnection to another build.

mod version_7;

use bytes::Bytes;
use selex_types::{SupportedVersions, VersionRange};

use crate::Purpose;

/// Which kind of message a frame has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameOrigin {
    pub purpose: Purpose,
    pub is_from_dialer: bool,
}

/// The difference between two consecutive wire versions. A function returns `None` to drop a frame
/// that has no equivalent. It returns a malformed frame unchanged, so that its decoder rejects it.
#[derive(Clone, Copy)]
pub struct Conversion {
    pub downgrade: fn(FrameOrigin, Bytes) -> Option<Bytes>,
    pub upgrade: fn(FrameOrigin, Bytes) -> Option<Bytes>,
}

/// The versions of one protocol that an endpoint speaks.
#[derive(Clone, Copy)]
pub struct WireProtocol {
    versions: VersionRange,
    conversions: &'static [Conversion],
}

impl WireProtocol {
    const CLIENT: Self = Self::new(SupportedVersions::BUILD.client, &[version_7::CLIENT]);
    const PEER: Self = Self::new(SupportedVersions::BUILD.peer, &[version_7::PEER]);
    const WORKER: Self = Self::new(SupportedVersions::BUILD.worker, &[version_7::WORKER]);

    /// `conversions` has one element for each version after the first, oldest first.
    pub const fn new(versions: VersionRange, conversions: &'static [Conversion]) -> Self {
        assert!(
            conversions.len() == (versions.max - versions.min) as usize,
            "each version after the first needs a conversion"
        );
        Self { versions, conversions }
    }

    /// Returns this build's protocol for `purpose`.
    pub(crate) fn select(purpose: Purpose) -> Self {
        match purpose {
            Purpose::Client => Self::CLIENT,
            Purpose::Peer | Purpose::Fetch | Purpose::Dataset => Self::PEER,
            Purpose::Worker => Self::WORKER,
        }
    }

    pub(crate) fn get_versions(self) -> VersionRange {
        self.versions
    }

    /// Selects the newest version that is also in `offered`. `outbound` describes this side's frames.
    pub(crate) fn negotiate_version(
        self,
        offered: VersionRange,
        outbound: FrameOrigin,
    ) -> Option<FrameConverter> {
        let version = self.versions.find_common_version(offered)?;
        let conversions = &self.conversions[usize::from(version - self.versions.min)..];
        Some(FrameConverter { version, outbound, conversions })
    }
}

/// Converts between a connection's version and the newest one.
#[derive(Clone, Copy)]
pub(crate) struct FrameConverter {
    pub version: u8,
    outbound: FrameOrigin,
    conversions: &'static [Conversion],
}

impl FrameConverter {
    pub fn is_identity(&self) -> bool {
        self.conversions.is_empty()
    }

    pub fn convert_outbound(&self, frame: Bytes) -> Option<Bytes> {
        let mut conversions = self.conversions.iter().rev();
        conversions.try_fold(frame, |frame, step| (step.downgrade)(self.outbound, frame))
    }

    pub fn convert_inbound(&self, frame: Bytes) -> Option<Bytes> {
        let origin = FrameOrigin { is_from_dialer: !self.outbound.is_from_dialer, ..self.outbound };
        self.conversions.iter().try_fold(frame, |frame, step| (step.upgrade)(origin, frame))
    }
}
