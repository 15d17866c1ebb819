//! Flow control for the messages that a timer repeats (journal/bugs/liars-9-repeats-saturate-links.md).
//!
//! Each heartbeat has its sender's time, and echoes that of the last one from its recipient. Links are
//! ordered, so an echo acknowledges that the earlier messages and their answers have left both queues.
//! A repeat is sent only while few bytes are unacknowledged. Each peer has its own windows, so a faulty
//! one cannot delay the repeats to another.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{Heartbeat, LocalTime, PeerMessage, RoundTripEstimator};

/// The window without any prompt acknowledgement.
const INITIAL_WINDOW_BYTES: usize = 8 << 10;
/// The same for `CONGESTION_TTL` after a late echo. What seems lost is then probably in a queue.
const CONGESTED_WINDOW_BYTES: usize = 512;
const CONGESTION_TTL: Duration = Duration::from_secs(5);
/// An acknowledgement is prompt if it takes at most this much longer than the base round trip.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);

/// Each kind has its own window, so that none starves another.
#[derive(Clone, Copy)]
pub(crate) enum RepeatKind {
    ReceiptQuery,
    NoResult,
    MissingQuery,
    MissingHolders,
    AbortVote,
    CostFactors,
    Announcement,
}

impl RepeatKind {
    const COUNT: usize = Self::Announcement as usize + 1;

    /// Returns `None` if a broadcast of `message` is not repeated, or has a small fixed size.
    pub fn from_broadcast(message: &PeerMessage) -> Option<Self> {
        match message {
            PeerMessage::NoResult(_) => Some(Self::NoResult),
            PeerMessage::MissingQuery(_) => Some(Self::MissingQuery),
            PeerMessage::MissingHolders { .. } => Some(Self::MissingHolders),
            PeerMessage::AbortVote(_) => Some(Self::AbortVote),
            PeerMessage::CostFactors(_) => Some(Self::CostFactors),
            PeerMessage::Announcement { .. } => Some(Self::Announcement),
            _ => None,
        }
    }
}

/// Byte counts with their times, oldest first, and their sum.
#[derive(Default)]
struct ByteLog {
    entries: VecDeque<(LocalTime, usize)>,
    total_bytes: usize,
}

impl ByteLog {
    fn push_bytes(&mut self, time: LocalTime, byte_count: usize) {
        match self.entries.back_mut() {
            Some(last) if last.0 == time => last.1 += byte_count,
            _ => self.entries.push_back((time, byte_count)),
        }
        self.total_bytes += byte_count;
    }

    fn pop_if(&mut self, is_due: impl Fn(LocalTime) -> bool) -> Option<(LocalTime, usize)> {
        let entry = self.entries.pop_front_if(|entry| is_due(entry.0))?;
        self.total_bytes -= entry.1;
        Some(entry)
    }
}

#[derive(Default)]
struct Window {
    unacknowledged: ByteLog,
    /// The recent prompt acknowledgements. The link has drained those bytes, so they widen the window.
    acknowledged: ByteLog,
}

/// The windows of the link to one peer.
#[derive(Default)]
pub(crate) struct RepeatWindows {
    /// [`Heartbeat::sent_at_us`] of the peer's last heartbeat.
    echo_us: u64,
    round_trip: RoundTripEstimator,
    congested_until: LocalTime,
    windows: [Window; RepeatKind::COUNT],
}

impl RepeatWindows {
    pub fn get_echo_us(&self) -> u64 {
        self.echo_us
    }

    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now: LocalTime) {
        self.echo_us = heartbeat.sent_at_us;
        let echoed_at = LocalTime(heartbeat.echo_us);
        // The peer has had no heartbeat, or its last one was from an earlier process.
        if heartbeat.echo_us == 0 || echoed_at > now {
            return;
        }
        let round_trip = now.duration_since(echoed_at);
        let has_risen =
            self.round_trip.record_loaded_sample(echoed_at, round_trip, now < self.congested_until);
        let max_delay = self.get_max_prompt_delay();
        if round_trip > max_delay {
            self.congested_until = now + CONGESTION_TTL;
        } else if has_risen {
            self.congested_until = now;
        }
        for window in &mut self.windows {
            while let Some((sent_at, byte_count)) =
                window.unacknowledged.pop_if(|sent_at| sent_at < echoed_at)
            {
                if now <= sent_at + max_delay {
                    window.acknowledged.push_bytes(now, byte_count);
                }
            }
        }
    }

    /// Counts `byte_count` as sent and returns `true`, unless the window of `kind` is full.
    pub fn try_reserve(&mut self, kind: RepeatKind, byte_count: usize, now: LocalTime) -> bool {
        let max_delay = self.get_max_prompt_delay();
        let Window { unacknowledged, acknowledged } = &mut self.windows[kind as usize];
        // Unacknowledged bytes expire, so that repeats also cross a link that works one way.
        while unacknowledged.pop_if(|sent_at| now > sent_at + STALL_TIMEOUT).is_some() {}
        while acknowledged.pop_if(|received_at| now > received_at + max_delay).is_some() {}
        let min_bytes =
            if now < self.congested_until { CONGESTED_WINDOW_BYTES } else { INITIAL_WINDOW_BYTES };
        let is_open = unacknowledged.total_bytes < min_bytes + 2 * acknowledged.total_bytes;
        if is_open {
            unacknowledged.push_bytes(now, byte_count);
        }
        is_open
    }

    fn get_max_prompt_delay(&self) -> Duration {
        self.round_trip.get_estimate() + MAX_QUEUE_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::TICK_INTERVAL;

    /// Repeats 1,000 bytes as often as the window allows, for 30 s. Returns the bytes that were sent in
    /// the last 10 s, and the longest wait in the link's queue.
    fn saturate_link(bytes_per_second: u32, round_trip: Duration) -> (usize, Duration) {
        let (mut windows, mut echoes) = (RepeatWindows::default(), VecDeque::new());
        let (mut idle_at, mut sent_bytes, mut max_wait) = (LocalTime(0), 0, Duration::ZERO);
        for tick in 1..=3000 {
            let now = LocalTime(0) + TICK_INTERVAL * tick;
            while let Some((_, echo_us)) = echoes.pop_front_if(|(arrival, _)| *arrival <= now) {
                windows.record_heartbeat(&Heartbeat { echo_us, ..Heartbeat::default() }, now);
            }
            idle_at = idle_at.max(now);
            if tick % 5 == 1 {
                echoes.push_back((idle_at + round_trip, now.0));
            }
            while windows.try_reserve(RepeatKind::NoResult, 1000, now) {
                idle_at = idle_at + Duration::from_secs(1000) / bytes_per_second;
                sent_bytes += if tick > 2000 { 1000 } else { 0 };
            }
            max_wait = max_wait.max(idle_at.duration_since(now));
        }
        (sent_bytes, max_wait)
    }

    #[test]
    fn repeats_keep_the_queue_of_a_slow_link_short() {
        for bytes_per_second in [32_000, 125_000, 1_000_000] {
            let (_, max_wait) = saturate_link(bytes_per_second, Duration::from_millis(1));
            assert!(
                max_wait < Duration::from_millis(1200),
                "{max_wait:?} at {bytes_per_second} B/s"
            );
        }
    }

    #[test]
    fn window_grows_on_a_fast_link_at_any_distance() {
        for round_trip_ms in [1, 200, 1600] {
            let (sent_bytes, _) = saturate_link(10_000_000, Duration::from_millis(round_trip_ms));
            assert!(
                sent_bytes > 100 * INITIAL_WINDOW_BYTES,
                "{sent_bytes} bytes at {round_trip_ms} ms"
            );
        }
    }

    #[test]
    fn peer_without_echoes_gets_one_window_per_timeout() {
        let (sent_bytes, _) = saturate_link(10_000_000, Duration::from_secs(100));
        assert_eq!(sent_bytes, INITIAL_WINDOW_BYTES.next_multiple_of(1000));
    }
}
