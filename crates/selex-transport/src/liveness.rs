//! When a connection sends heartbeats, and how long its peer may be silent.
//!
//! A worker has hundreds of fetch connections, most of them idle. On those, a heartbeat only
//! acknowledges frames that no other write has followed, and only silence after a frame counts
//! toward the idle timeout. A coordinator treats its thousands of anonymous clients the same way. It
//! loses nothing by a client that has vanished, so clients' own heartbeats are rare. All other
//! connections are monitored continuously.
//!
//! Ticks are counted instead of time, so a pause of this process does not look like silence.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use rustls::Side;
use selex_types::timing::IDLE_TIMEOUT;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::{Purpose, TransportError};

/// A heartbeat that is due leaves after one to two intervals without a write.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Shared by a connection's writer and receiver. Each has its own timer.
#[derive(Default)]
pub(crate) struct Liveness {
    /// How the peer monitors this end, and how this end monitors the peer.
    outbound: Monitoring,
    inbound: Monitoring,
    idle_timeout: Duration,
    is_acknowledgement_due: AtomicBool,
    is_acknowledgement_expected: AtomicBool,
    since_write: TickCounter,
    since_read_attempt: TickCounter,
    /// The ticks since the last read in which the peer did not have to send, and in which it had to.
    unused: TickCounter,
    overdue: TickCounter,
}

/// When an end has to send.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Monitoring {
    #[default]
    Continuous,
    AfterFrames,
    Rare,
}

#[derive(Default)]
struct TickCounter(AtomicU32);

impl TickCounter {
    fn reset(&self) {
        self.0.store(0, Relaxed);
    }

    /// Returns what the next [`Self::count_tick`] will.
    fn get_duration(&self) -> Duration {
        TICK_INTERVAL * self.0.load(Relaxed)
    }

    /// Returns the duration of the whole intervals since the reset.
    fn count_tick(&self) -> Duration {
        TICK_INTERVAL * self.0.fetch_add(1, Relaxed)
    }
}

impl Liveness {
    pub fn new(
        purpose: Purpose,
        side: Side,
        is_dialer_anonymous: bool,
        idle_timeout: Duration,
    ) -> Self {
        let (dialer, listener) = match purpose {
            Purpose::Fetch => (Monitoring::AfterFrames, Monitoring::AfterFrames),
            Purpose::Client if is_dialer_anonymous => (Monitoring::Rare, Monitoring::AfterFrames),
            Purpose::Client => (Monitoring::Rare, Monitoring::Continuous),
            Purpose::Peer | Purpose::Worker | Purpose::Dataset => {
                (Monitoring::Continuous, Monitoring::Continuous)
            }
        };
        let (outbound, inbound) =
            if side == Side::Client { (dialer, listener) } else { (listener, dialer) };
        Self { outbound, inbound, idle_timeout, ..Self::default() }
    }

    /// Returns a timer that ticks once after a pause of the process, however long that was. The
    /// timers that rarely cause a write tick together, in one wake-up.
    pub fn create_timer(&self) -> Interval {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        let origin = if self.outbound == Monitoring::Continuous { Instant::now() } else { *ORIGIN };
        let tick_count = origin.elapsed().div_duration_f64(TICK_INTERVAL) as u32 + 1;
        let mut timer =
            tokio::time::interval_at(origin + TICK_INTERVAL * tick_count, TICK_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        timer
    }

    /// Call it before the bytes reach the socket.
    pub fn record_write(&self, has_frame_bytes: bool) {
        self.since_write.reset();
        self.is_acknowledgement_due.store(false, Relaxed);
        if has_frame_bytes {
            self.is_acknowledgement_expected.store(true, Relaxed);
        }
    }

    pub fn record_read(&self, has_frame_bytes: bool) {
        self.unused.reset();
        self.overdue.reset();
        self.is_acknowledgement_expected.store(false, Relaxed);
        // A response that follows within a tick replaces the heartbeat. Frames that were already waiting at
        // the last tick have used up that time.
        if has_frame_bytes
            && !self.is_acknowledgement_due.swap(true, Relaxed)
            && self.outbound == Monitoring::AfterFrames
            && self.since_read_attempt.get_duration() <= TICK_INTERVAL
        {
            self.since_write.reset();
        }
    }

    /// Returns whether to send a heartbeat.
    pub fn handle_writer_tick(&self) -> bool {
        // A caller that applies backpressure leaves frames unread, and their sender must not time out.
        let is_reading = self.since_read_attempt.count_tick() <= TICK_INTERVAL;
        let is_unused = match self.outbound {
            Monitoring::Continuous => false,
            Monitoring::AfterFrames => is_reading && !self.is_acknowledgement_due.load(Relaxed),
            Monitoring::Rare => true,
        };
        // The rare heartbeats also keep the connection in the tables of firewalls.
        let interval = if is_unused { IDLE_TIMEOUT / 3 } else { TICK_INTERVAL };
        self.since_write.count_tick() >= interval
    }

    /// Call it only while the socket has nothing to read.
    pub fn handle_receiver_tick(&self) -> Result<(), TransportError> {
        self.since_read_attempt.reset();
        let is_expected = match self.inbound {
            Monitoring::Continuous => true,
            Monitoring::AfterFrames => self.is_acknowledgement_expected.load(Relaxed),
            Monitoring::Rare => false,
        };
        let (counter, timeout) = match is_expected {
            true => (&self.overdue, self.idle_timeout),
            false => (&self.unused, IDLE_TIMEOUT),
        };
        if counter.count_tick() >= timeout {
            return Err(TransportError::IdleTimeout(timeout));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use selex_types::PROGRESS_TIMEOUT;

    use super::*;

    /// Runs both ends for a minute, and returns the number of heartbeats from each.
    fn count_heartbeats(ends: [&Liveness; 2], is_second_reading: bool) -> [u32; 2] {
        let (mut counts, is_reading) = ([0; 2], [true, is_second_reading]);
        for index in [0, 1].repeat(120) {
            if is_reading[index] {
                ends[index].handle_receiver_tick().unwrap();
            }
            if ends[index].handle_writer_tick() {
                counts[index] += 1;
                ends[index].record_write(false);
                ends[1 - index].record_read(false);
            }
        }
        counts
    }

    fn measure_timeout(liveness: &Liveness) -> Duration {
        TICK_INTERVAL * (0..).find(|_| liveness.handle_receiver_tick().is_err()).unwrap()
    }

    fn create_ends(purpose: Purpose) -> [Liveness; 2] {
        [Side::Client, Side::Server]
            .map(|side| Liveness::new(purpose, side, false, PROGRESS_TIMEOUT))
    }

    #[test]
    fn unused_fetch_connections_have_rare_heartbeats() {
        assert_eq!(count_heartbeats(create_ends(Purpose::Peer).each_ref(), true), [60, 60]);
        assert_eq!(count_heartbeats(create_ends(Purpose::Fetch).each_ref(), true), [2, 2]);
    }

    #[test]
    fn client_has_rare_heartbeats_and_still_detects_a_silent_replica() {
        assert_eq!(count_heartbeats(create_ends(Purpose::Client).each_ref(), true), [2, 60]);
        let timeouts = create_ends(Purpose::Client).each_ref().map(measure_timeout);
        assert_eq!(timeouts, [PROGRESS_TIMEOUT, IDLE_TIMEOUT]);
    }

    #[test]
    fn anonymous_client_gets_rare_heartbeats_and_detects_silence_after_a_frame() {
        let ends = [Side::Client, Side::Server]
            .map(|side| Liveness::new(Purpose::Client, side, true, PROGRESS_TIMEOUT));
        assert_eq!(count_heartbeats(ends.each_ref(), true), [2, 2]);
        ends[0].record_write(true);
        assert_eq!(measure_timeout(&ends[0]), PROGRESS_TIMEOUT);
    }

    #[test]
    fn frame_without_a_response_causes_no_timeout_whether_or_not_it_is_read() {
        for is_read in [true, false] {
            let [sender, receiver] = create_ends(Purpose::Fetch);
            sender.record_write(true);
            if is_read {
                receiver.record_read(true);
            }
            let [_, count] = count_heartbeats([&sender, &receiver], is_read);
            assert_eq!(count, if is_read { 3 } else { 59 });
        }
    }

    #[test]
    fn response_has_one_tick_to_replace_the_heartbeat_unless_its_request_was_read_late() {
        for (unread_tick_count, expected) in [(0, [false, true]), (1, [true, true])] {
            let listener = Liveness::new(Purpose::Client, Side::Server, true, PROGRESS_TIMEOUT);
            let handle_tick = || {
                listener.handle_receiver_tick().unwrap();
                listener.handle_writer_tick()
            };
            assert!(!(0..10).any(|_| handle_tick()));
            assert!(!(0..unread_tick_count).any(|_| listener.handle_writer_tick()));
            listener.record_read(true);
            assert_eq!([(); 2].map(|()| handle_tick()), expected);
        }
    }

    #[test]
    fn idle_timeout_of_a_fetch_connection_starts_at_its_use() {
        let [used, unused] = create_ends(Purpose::Fetch);
        (0..30).try_for_each(|_| used.handle_receiver_tick()).unwrap();
        used.record_write(true);
        assert_eq!(measure_timeout(&used), PROGRESS_TIMEOUT);
        assert_eq!(measure_timeout(&unused), IDLE_TIMEOUT);
    }
}
