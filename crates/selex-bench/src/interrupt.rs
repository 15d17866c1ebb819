//! Ctrl-C and other termination signals, deferred while there is something to clean up.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

struct Flags {
    is_interrupted: Arc<AtomicBool>,
    terminates_immediately: Arc<AtomicBool>,
}

static GUARD_COUNT: AtomicUsize = AtomicUsize::new(0);

static FLAGS: LazyLock<Flags> = LazyLock::new(|| {
    let flags = Flags { is_interrupted: Arc::default(), terminates_immediately: Arc::default() };
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(
            signal,
            flags.terminates_immediately.clone(),
        )
        .and_then(|_| signal_hook::flag::register(signal, flags.is_interrupted.clone()))
        .expect("termination signals can be handled");
    }
    flags
});

/// While one exists, a termination signal only makes [`check_interrupt`] fail.
pub struct InterruptGuard(());

impl InterruptGuard {
    pub fn acquire() -> Self {
        GUARD_COUNT.fetch_add(1, Ordering::SeqCst);
        FLAGS.terminates_immediately.store(false, Ordering::SeqCst);
        Self(())
    }
}

impl Drop for InterruptGuard {
    fn drop(&mut self) {
        if GUARD_COUNT.fetch_sub(1, Ordering::SeqCst) == 1 {
            FLAGS.terminates_immediately.store(true, Ordering::SeqCst);
        }
    }
}

pub fn check_interrupt() -> anyhow::Result<()> {
    anyhow::ensure!(!FLAGS.is_interrupted.load(Ordering::SeqCst), "interrupted by a signal");
    Ok(())
}

/// Returns once a termination signal has arrived.
pub async fn wait_for_interrupt() -> anyhow::Error {
    loop {
        match check_interrupt() {
            Ok(()) => tokio::time::sleep(Duration::from_millis(50)).await,
            Err(error) => return error,
        }
    }
}
