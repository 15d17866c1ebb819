//! The frames to send, and a window on the bytes that are on their way to the replicas.
//!
//! An attempt that waits in a send queue expires there, and its polls and retries then lengthen that
//! queue. So calls and repeats wait in the client instead, where they cost nothing and are signed
//! late. A *marker* among the frames is a poll for no request, which a replica answers at once. The
//! answers of f + 1 replicas acknowledge all earlier bytes, and measure the queueing delay. An accepted
//! request acknowledges the bytes before it too, so light traffic needs no markers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_types::{
    ClientId, ClientMessage, Digest, Quorums, ReplicaId, ReplicaSet, RequestId, RequestNumber,
    RoundTripEstimator, SessionId, Timestamp, Window, encode,
};

use super::bandwidth::{Baseline, Burst};
use super::{MAX_RETRY_DELAY, MIN_SILENCE_DELAY};
use crate::identity::SHORT_ATTEMPT_LIFETIME;

/// The initial and the least window. It takes a quarter of a second at 1 Mbit/s.
const MIN_WINDOW_BYTES: u64 = 32 << 10;
/// The window is what the link delivers in its round trip and this time, or in 1.5 round trips.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The window grows by at most this factor per round trip.
const MAX_GROWTH_FACTOR: u64 = 16;
/// A longer round trip can lengthen attempts.
pub(super) const MAX_FAST_ROUND_TRIP: Duration = SHORT_ATTEMPT_LIFETIME.checked_div(2).unwrap();
/// Beyond this many unanswered markers, the newest is repeated.
const MAX_MARKER_COUNT: usize = 64;
/// A marker's digest is this and its number.
const MARKER_PREFIX: &[u8; 24] = b"selex link window marker";

pub(super) struct Outbox {
    /// Each encoded [`ClientMessage`] that the driver has not yet taken, with its recipients.
    pub frames: Vec<(ReplicaSet, Bytes)>,
    quorums: Quorums,
    /// A frame counts once for each recipient.
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// In bytes.
    window: Window,
    /// The round trip without this client's queue.
    base_round_trip: Duration,
    /// `base_round_trip` can include the transfer of a whole window, so it cannot serve as this.
    baseline: Baseline,
    burst: Burst,
    pub round_trip: RoundTripEstimator<Instant>,
    /// The unanswered markers, oldest first.
    markers: VecDeque<Marker>,
    marker_sent_at: Instant,
    is_measurement_due: bool,
}

struct Marker {
    /// The bytes that were sent before it. This is also its number.
    offset: u64,
    /// Those of them that were unacknowledged.
    queued_bytes: u64,
    burst: Burst,
    sent_at: Instant,
    responders: ReplicaSet,
}

impl Outbox {
    pub fn new(quorums: Quorums, now: Instant) -> Self {
        Self {
            frames: Vec::new(),
            quorums,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            window: Window::new(MIN_WINDOW_BYTES, MIN_WINDOW_BYTES),
            base_round_trip: Duration::MAX,
            baseline: Baseline { round_trip: Duration::MAX, byte_count: u64::MAX },
            burst: Burst::new(now),
            round_trip: RoundTripEstimator::default(),
            markers: VecDeque::new(),
            marker_sent_at: now,
            is_measurement_due: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.window.is_full(self.sent_bytes - self.acknowledged_bytes)
    }

    /// Returns the round trip without this client's queue, or zero. A pause can raise it briefly.
    pub fn get_base_round_trip(&self) -> Duration {
        if self.base_round_trip == Duration::MAX { Duration::ZERO } else { self.base_round_trip }
    }

    /// Returns the bytes that were sent before the next frame.
    pub fn get_offset(&self) -> u64 {
        self.sent_bytes
    }

    /// Records that the bytes before `offset` have left the link.
    pub fn acknowledge_bytes(&mut self, offset: u64) {
        self.acknowledged_bytes = self.acknowledged_bytes.max(offset);
    }

    /// Adds a frame even if the window is full, and a marker after each quarter of the window.
    pub fn push_frame(&mut self, recipients: ReplicaSet, frame: Bytes, now: Instant) {
        self.burst.add_bytes((frame.len() * recipients.len()) as u64, now);
        self.push_without_marker(recipients, frame);
        let marked =
            self.markers.back().map_or(0, |marker| marker.offset).max(self.acknowledged_bytes);
        if self.sent_bytes - marked >= self.window.get_limit() / 4
            && self.markers.len() < MAX_MARKER_COUNT
        {
            self.push_marker(now);
        }
    }

    pub fn push_without_marker(&mut self, recipients: ReplicaSet, frame: Bytes) {
        self.sent_bytes += (frame.len() * recipients.len()) as u64;
        self.frames.push((recipients, frame));
    }

    /// Measures the round trip with a new marker, at most [`MIN_SILENCE_DELAY`] from now.
    pub fn request_measurement(&mut self) {
        self.is_measurement_due = true;
    }

    /// Returns when to call [`Self::repeat_marker`]. A full window's earlier markers may be lost.
    pub fn get_marker_retry_time(&self) -> Option<Instant> {
        (self.is_full() || self.is_measurement_due).then(|| self.marker_sent_at + MIN_SILENCE_DELAY)
    }

    pub fn repeat_marker(&mut self, now: Instant) {
        if self.get_marker_retry_time().is_some_and(|time| time <= now) {
            self.push_marker(now);
        }
    }

    fn push_marker(&mut self, now: Instant) {
        // A measurement needs a new number, since responses to earlier markers may still arrive.
        self.sent_bytes += u64::from(std::mem::take(&mut self.is_measurement_due));
        let newest = self.markers.back().map(|marker| marker.offset);
        if newest != Some(self.sent_bytes) && self.markers.len() < MAX_MARKER_COUNT {
            self.markers.push_back(Marker {
                offset: self.sent_bytes,
                queued_bytes: self.sent_bytes - self.acknowledged_bytes,
                burst: self.burst,
                sent_at: now,
                responders: ReplicaSet::EMPTY,
            });
        }
        self.marker_sent_at = now;
        let offset = self.markers.back().expect("a marker is unanswered").offset;
        let mut request_digest = Digest::ZERO;
        request_digest.0[..24].copy_from_slice(MARKER_PREFIX);
        request_digest.0[24..].copy_from_slice(&offset.to_le_bytes());
        let id = RequestId { client: ClientId(0), session: SessionId(0), number: RequestNumber(0) };
        let marker = ClientMessage::Poll { id, request_digest, deadline: Timestamp(1) };
        self.frames.push((self.quorums.all(), encode(&marker)));
    }

    /// Returns whether a marker has timed out, and lacks only the response of `entry`.
    pub fn is_entry_overdue(&self, entry: ReplicaId, now: Instant) -> bool {
        let timeout = self.round_trip.get_timeout(MAX_RETRY_DELAY);
        self.markers.iter().any(|Marker { responders, sent_at, .. }| {
            responders.len() >= self.quorums.weak()
                && !responders.contains(entry)
                && *sent_at + timeout <= now
        })
    }

    /// Handles any reply or refusal for the marker with `offset`. Most bytes go to `entry`, so its
    /// response is necessary.
    pub fn record_marker_response(
        &mut self,
        replica: ReplicaId,
        entry: Option<ReplicaId>,
        offset: u64,
        now: Instant,
    ) {
        let Ok(index) = self.markers.binary_search_by_key(&offset, |marker| marker.offset) else {
            return;
        };
        let marker = &mut self.markers[index];
        marker.responders.insert(replica);
        if marker.responders.len() < self.quorums.weak()
            || entry.is_some_and(|entry| !marker.responders.contains(entry))
        {
            return;
        }
        let (queued_bytes, round_trip) = (marker.queued_bytes, now - marker.sent_at);
        let bandwidth = self.baseline.estimate_bandwidth(marker.burst, now);
        self.round_trip.record_sample(marker.sent_at, round_trip);
        self.markers.drain(..=index);
        // Only a further sample can raise the estimate.
        self.is_measurement_due |= round_trip > MAX_FAST_ROUND_TRIP
            && self.round_trip.get_estimate() <= MAX_FAST_ROUND_TRIP;
        self.acknowledge_bytes(offset);
        // A delay that persists at the least window is not this client's queue.
        if round_trip < self.base_round_trip || self.window.is_minimal() {
            self.base_round_trip = round_trip;
        }
        let queue_delay = TARGET_QUEUE_DELAY.max(self.base_round_trip / 2);
        let ratio = (self.base_round_trip + queue_delay).div_duration_f64(round_trip);
        let delivered_bytes = (queued_bytes as f64 * ratio) as u64;
        match ratio >= 1.0 {
            true => self.window.grow_to(delivered_bytes.min(4 * queued_bytes)),
            false => self.window.shrink_to(delivered_bytes),
        }
        // A marker behind few bytes also shows that the link has become longer.
        if round_trip < self.baseline.round_trip || queued_bytes <= MIN_WINDOW_BYTES / 2 {
            let is_shorter = round_trip < self.baseline.round_trip;
            let byte_count =
                if is_shorter { queued_bytes.min(self.baseline.byte_count) } else { queued_bytes };
            self.baseline = Baseline { round_trip, byte_count };
        }
        if ratio >= 1.0 {
            let duration = self.baseline.round_trip + TARGET_QUEUE_DELAY;
            let capacity_bytes = (bandwidth * duration.as_secs_f64()) as u64;
            let grown_bytes = capacity_bytes.min(MAX_GROWTH_FACTOR * queued_bytes);
            self.window.grow_to(grown_bytes);
        }
    }
}

/// Returns the offset of the marker that `digest` names, if it names one.
pub(super) fn parse_marker(digest: Digest) -> Option<u64> {
    Some(u64::from_le_bytes(digest.0.strip_prefix(MARKER_PREFIX)?.try_into().ok()?))
}
