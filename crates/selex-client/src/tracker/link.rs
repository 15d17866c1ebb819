//! The frames to send, the link's round trip, and a window on the bytes that are on their way.
//!
//! An attempt that waits in a send queue expires there, and its polls and retries then lengthen that
//! queue. So calls and repeats wait in the client instead, where they cost nothing and are signed late.
//!
//! Each request for the time has a *marker*, which replicas echo at once. The echoes of f + 1 replicas
//! acknowledge all earlier bytes, and give one sample of the round trip. An accepted request
//! acknowledges the bytes before it too, so light traffic needs no further markers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    ClientMessage, Digest, Quorums, ReplicaId, ReplicaSet, RoundTripEstimator, Window, encode,
};

use crate::delays::{MAX_RETRY_DELAY, MIN_POLL_DELAY, MIN_SILENCE_DELAY};

/// The initial and the least window. It takes [`MIN_SILENCE_DELAY`] at 1 Mbit/s.
const MIN_WINDOW_BYTES: u64 = 32 << 10;
/// The window grows by at most this factor per round trip.
const MAX_GROWTH_FACTOR: f64 = 4.0;
/// Beyond this many unanswered markers, further ones only repeat the newest.
const MAX_MARKER_COUNT: usize = 64;

pub(super) struct Link {
    /// Each encoded [`ClientMessage`] that the driver has not yet taken, with its recipients.
    pub frames: Vec<(ReplicaSet, Bytes)>,
    quorums: Quorums,
    /// A frame counts once for each recipient.
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// In bytes.
    window: Window,
    /// The round trip without this client's queue.
    pub round_trip: RoundTripEstimator<Instant>,
    /// A marker is the nanoseconds from this instant to its sending, and exceeds all earlier ones.
    pub created_at: Instant,
    last_marker: u64,
    marker_due_at: Option<Instant>,
    /// The highest marker that each replica has echoed.
    echoes: Vec<u64>,
    /// Each replica's round trip without the replies on the downlink.
    echo_round_trips: Vec<RoundTripEstimator<Instant>>,
    /// The unanswered markers, oldest first.
    markers: VecDeque<SentMarker>,
    /// The attempts whose transfer is measured, each with the last marker before it and its sending time.
    timed_attempts: VecDeque<(u64, Instant, Digest)>,
}

#[derive(Clone, Copy)]
struct SentMarker {
    marker: u64,
    /// The bytes that were sent before it, and those of them that were unacknowledged.
    offset: u64,
    queued_bytes: u64,
}

impl Link {
    pub fn new(quorums: Quorums, now: Instant) -> Self {
        Self {
            frames: Vec::new(),
            quorums,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            window: Window::new(MIN_WINDOW_BYTES, MIN_WINDOW_BYTES),
            round_trip: RoundTripEstimator::default(),
            created_at: now,
            last_marker: 0,
            marker_due_at: None,
            echoes: vec![0; quorums.replica_count],
            echo_round_trips: vec![RoundTripEstimator::default(); quorums.replica_count],
            markers: VecDeque::new(),
            timed_attempts: VecDeque::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.window.is_full(self.sent_bytes - self.acknowledged_bytes)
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
        self.push_without_marker(recipients, frame);
        let marked = self.markers.back().map_or(0, |sent| sent.offset).max(self.acknowledged_bytes);
        if self.sent_bytes - marked >= self.window.get_limit() / 4
            && self.markers.len() < MAX_MARKER_COUNT
        {
            self.push_marker(self.quorums.all(), now);
        }
    }

    pub fn push_without_marker(&mut self, recipients: ReplicaSet, frame: Bytes) {
        self.sent_bytes += (frame.len() * recipients.len()) as u64;
        self.frames.push((recipients, frame));
    }

    /// Asks `recipients` for the time.
    pub fn push_marker(&mut self, recipients: ReplicaSet, now: Instant) {
        let marker = ((now - self.created_at).as_nanos() as u64).max(self.last_marker + 1);
        (self.last_marker, self.marker_due_at) = (marker, None);
        // The echo of a repeat answers the first, so a queue that has just drained does not look short.
        let is_repeat = self.markers.back().is_some_and(|sent| sent.offset == self.sent_bytes);
        if !is_repeat && self.markers.len() < MAX_MARKER_COUNT {
            let (offset, queued_bytes) =
                (self.sent_bytes, self.sent_bytes - self.acknowledged_bytes);
            self.markers.push_back(SentMarker { marker, offset, queued_bytes });
        }
        self.frames.push((recipients, encode(&ClientMessage::GetTime { marker })));
    }

    /// Returns when `marker` was sent. A replica may have invented it.
    pub fn get_sending_time(&self, marker: u64) -> Instant {
        self.created_at + Duration::from_nanos(marker.min(self.last_marker))
    }

    /// A replica cannot guess a marker's nanoseconds, so it has received the last one if this returns true.
    pub fn is_last_marker(&self, marker: u64) -> bool {
        marker == self.last_marker
    }

    pub fn get_last_marker_time(&self) -> Instant {
        self.get_sending_time(self.last_marker)
    }

    /// Returns the sending time of the highest marker that `replica` has echoed.
    pub fn get_echoed_time(&self, replica: ReplicaId) -> Instant {
        self.get_sending_time(self.echoes[replica.index()])
    }

    /// Returns when the next echo of `replica` is overdue, if markers have left regularly since `marked_since`.
    pub fn get_echo_deadline(&self, replica: ReplicaId, marked_since: Instant) -> Instant {
        let round_trip = self.echo_round_trips[replica.index()].get_estimate();
        self.get_echoed_time(replica).max(marked_since)
            + self.round_trip.get_timeout(2 * POLL_INTERVAL)
            + round_trip.saturating_sub(self.round_trip.get_estimate())
    }

    /// Sends a marker once the last one is `interval` old.
    pub fn request_marker(&mut self, interval: Duration) {
        let due_at = self.get_last_marker_time() + interval;
        self.marker_due_at = Some(self.marker_due_at.map_or(due_at, |time| time.min(due_at)));
    }

    /// Measures the round trip of the attempt that was just pushed, including its transfer.
    pub fn time_attempt(&mut self, digest: Digest, now: Instant) {
        self.timed_attempts.push_back((self.last_marker, now, digest));
        self.request_marker(MIN_POLL_DELAY);
    }

    /// Returns when to call [`Self::push_marker`]. A full window's earlier markers may be lost.
    pub fn get_marker_time(&self) -> Option<Instant> {
        let get_repeat_time = || self.get_last_marker_time() + MIN_SILENCE_DELAY;
        self.marker_due_at.or_else(|| self.is_full().then(get_repeat_time))
    }

    /// Returns the highest marker that f + 1 replicas have echoed, and `entry`, which gets most bytes.
    fn find_answered_marker(&self, entry: Option<ReplicaId>) -> u64 {
        let is_answered = |marker: &u64| {
            self.echoes.iter().filter(|echo| *echo >= marker).count() >= self.quorums.weak()
        };
        let marker = self.echoes.iter().copied().filter(is_answered).max().unwrap_or(0);
        entry.map_or(marker, |entry| marker.min(self.echoes[entry.index()]))
    }

    /// Returns whether a marker has timed out, and lacks only the echo of `entry`.
    pub fn is_entry_overdue(&self, entry: ReplicaId, now: Instant) -> bool {
        self.markers.front().is_some_and(|&SentMarker { marker, .. }| {
            self.get_sending_time(marker) + self.round_trip.get_timeout(MAX_RETRY_DELAY) <= now
                && (self.echoes[entry.index()] + 1..=self.find_answered_marker(None))
                    .contains(&marker)
        })
    }

    pub fn record_echo(
        &mut self,
        replica: ReplicaId,
        marker: u64,
        is_downlink_loaded: bool,
        now: Instant,
    ) {
        let sent_at = self.get_sending_time(marker);
        let round_trip = &mut self.echo_round_trips[replica.index()];
        match is_downlink_loaded {
            true => round_trip.record_upper_bound(now - sent_at),
            false => round_trip.record_sample(sent_at, now - sent_at),
        }
        let echo = &mut self.echoes[replica.index()];
        *echo = marker.min(self.last_marker).max(*echo);
    }

    /// Acknowledges the bytes before the answered markers. Returns the round trips of the timed
    /// attempts among them.
    pub fn complete_markers(
        &mut self,
        entry: Option<ReplicaId>,
        is_downlink_loaded: bool,
        now: Instant,
    ) -> impl Iterator<Item = (Digest, Duration)> {
        let answered = self.find_answered_marker(entry);
        let marker_count = self.markers.partition_point(|sent| sent.marker <= answered);
        let latest = self.markers.drain(..marker_count).next_back();
        if let Some(sent) = latest {
            self.acknowledge_bytes(sent.offset);
            self.record_sample(sent, is_downlink_loaded, now);
        }
        let attempt_count = self.timed_attempts.partition_point(|&(marker, ..)| marker < answered);
        self.timed_attempts
            .drain(..attempt_count)
            .map(move |(_, sent_at, digest)| (digest, now - sent_at))
    }

    fn record_sample(&mut self, sent: SentMarker, is_downlink_loaded: bool, now: Instant) {
        let SentMarker { marker, queued_bytes, .. } = sent;
        let sent_at = self.get_sending_time(marker);
        let (sample, previous) = (now - sent_at, self.round_trip.get_tentative_estimate());
        // Only a delay that persists behind few bytes is not this client's queue.
        if !is_downlink_loaded && (self.window.is_minimal() || queued_bytes <= MIN_WINDOW_BYTES) {
            self.round_trip.record_sample(sent_at, sample);
        } else if sample <= 2 * previous {
            self.round_trip.record_sample(sent_at, sample.min(previous));
        }
        let round_trip = self.round_trip.get_tentative_estimate();
        // Only a further sample can raise the estimate.
        if sample > self.round_trip.get_timeout(MIN_SILENCE_DELAY / 2)
            && self.markers.is_empty()
            && !is_downlink_loaded
        {
            self.request_marker(Duration::ZERO);
        }
        // The window is what the link delivers in its round trip and the target delay. While the bytes
        // have added almost no delay, the link is not full, and delivers more than the sample shows.
        let target_delay = MIN_SILENCE_DELAY.max(round_trip / 2);
        let ratio = (round_trip + target_delay).div_duration_f64(sample);
        let burst_ratio = target_delay.div_duration_f64(sample.saturating_sub(round_trip));
        let factor = ratio.max(burst_ratio).min(MAX_GROWTH_FACTOR);
        let byte_count = (queued_bytes as f64 * factor) as u64;
        match factor >= 1.0 {
            true => self.window.grow_to(byte_count),
            false => self.window.shrink_to(byte_count),
        }
    }
}
