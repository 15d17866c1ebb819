//! Waits for a future on a Python thread.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;
use std::time::Duration;

use pyo3::prelude::*;

/// The longest delay of a signal handler, such as the one that raises `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Drops `future` if a signal handler raises an exception. Only the first poll holds the
/// interpreter's lock: it submits the request, which must not race with `close` on another thread.
pub fn wait_for_future<T: Send>(
    python: Python<'_>,
    future: impl Future<Output = T> + Send,
) -> PyResult<T> {
    let mut future = pin!(future);
    let waker = Waker::from(Arc::new(ThreadWaker(std::thread::current())));
    let mut poll_future = || future.as_mut().poll(&mut Context::from_waker(&waker));
    let mut progress = poll_future();
    loop {
        if let Poll::Ready(output) = progress {
            return Ok(output);
        }
        python.check_signals()?;
        progress = python.detach(|| {
            std::thread::park_timeout(SIGNAL_CHECK_INTERVAL);
            poll_future()
        });
    }
}
