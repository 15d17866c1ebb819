//! A clock that moves only when its owner sets it.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use commonware_utils::sync::Mutex;

#[derive(Clone, Default)]
pub struct ManualClock(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    elapsed: Duration,
    next_sleep_id: u64,
    sleepers: BTreeMap<SleepKey, Waker>,
}

/// A deadline, and an identifier that makes it unique.
type SleepKey = (Duration, u64);

impl ManualClock {
    pub fn get_elapsed(&self) -> Duration {
        self.0.lock().elapsed
    }

    /// Moves the clock, and wakes the sleeps that are due.
    pub fn set_elapsed(&self, elapsed: Duration) {
        let mut state = self.0.lock();
        state.elapsed = elapsed;
        while let Some(sleeper) = state.sleepers.first_entry()
            && sleeper.key().0 <= elapsed
        {
            sleeper.remove().wake();
        }
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.0.lock().sleepers.keys().next().map(|&(deadline, _)| deadline)
    }

    /// The clock reads `UNIX_EPOCH` at an elapsed time of zero.
    pub fn sleep_until(&self, deadline: SystemTime) -> Sleep {
        let deadline = deadline.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut state = self.0.lock();
        state.next_sleep_id += 1;
        Sleep { clock: self.clone(), key: (deadline, state.next_sleep_id) }
    }
}

pub struct Sleep {
    clock: ManualClock,
    key: SleepKey,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.clock.0.lock();
        if self.key.0 <= state.elapsed {
            return Poll::Ready(());
        }
        state.sleepers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.clock.0.lock().sleepers.remove(&self.key);
    }
}
