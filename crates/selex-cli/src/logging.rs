//! Logs that can neither block nor end a process.
//!
//! One thread writes standard error, from a bounded queue. A line is dropped and counted if the queue
//! is full, or if its statement has exceeded its rate.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use selex_types::timing::{GRACE_PERIOD, REFRESH_INTERVAL};
use selex_types::{LocalTime, RateLimiter};
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer, fmt};

use crate::output::escape_invisible_characters;

const MAX_QUEUED_LINE_COUNT: usize = 4096;
/// After this many lines, a statement of level `info` or above logs one per [`REFRESH_INTERVAL`].
const BURST_LINE_COUNT: u32 = 64;
const DROP_REPORT_INTERVAL: Duration = Duration::from_secs(10);

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);
static QUEUE: OnceLock<Arc<Queue>> = OnceLock::new();

#[derive(clap::Args)]
pub struct LogArguments {
    /// Log filter, such as `debug` or `warn,selex_protocol=debug`
    #[arg(long, global = true, env = "SELEX_LOG", default_value = "warn,selex=info")]
    log: String,
    /// Format of the log on standard error
    #[arg(long, global = true, env = "SELEX_LOG_FORMAT", value_enum, default_value_t = Format::Text)]
    log_format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Text,
    /// One object per line
    Json,
}

enum Entry {
    Line(Vec<u8>),
    /// Dropped once all earlier lines are written.
    Flush(SyncSender<()>),
}

struct Queue {
    sender: SyncSender<Entry>,
    /// If set, the lines of all other threads are discarded.
    exclusive_thread: RwLock<Option<ThreadId>>,
}

/// The log of this process. Dropping it writes the queued lines.
pub struct Log {
    queue: Arc<Queue>,
    format: Format,
}

impl Log {
    /// Installs the global subscriber, and routes panic messages through it.
    pub fn start(arguments: &LogArguments) -> Self {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let (queue, format) = (Arc::new(Queue::new(sender)), arguments.log_format);
        QUEUE.get_or_init(|| queue.clone());
        let output = fmt::layer().with_writer(queue.clone());
        let output = match format {
            Format::Text => output.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => output.json().flatten_event(true).boxed(),
        };
        let layers = tracing_subscriber::registry().with(output).with(RateLimit::default());
        layers.with(EnvFilter::new(&arguments.log)).init();
        let thread = std::thread::Builder::new().name("log".into());
        thread.spawn(move || write_lines(receiver)).expect("the first thread can be started");
        // A service may panic on every request, and the default hook writes synchronously.
        std::panic::set_hook(Box::new(|panic| {
            let backtrace = Backtrace::capture();
            let backtrace = (backtrace.status() == BacktraceStatus::Captured)
                .then(|| tracing::field::display(backtrace));
            tracing::error!(thread = std::thread::current().name(), backtrace, "{panic}");
        }));
        Self { queue, format }
    }

    /// Reports why the command failed, in the last line of the log. Other threads may still run.
    pub fn report_failure(&self, error: &anyhow::Error) {
        *self.queue.exclusive_thread.write().expect("no writer panics") =
            Some(std::thread::current().id());
        let message = escape_invisible_characters(format!("{error:#}"));
        match self.format {
            Format::Text => self.queue.push_line(format!("error: {message}\n").into_bytes()),
            Format::Json => tracing::error!("{message}"),
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let (sender, written) = mpsc::sync_channel(0);
        drop(self.queue.sender.try_send(Entry::Flush(sender)));
        let _ = written.recv_timeout(GRACE_PERIOD);
    }
}

/// Prints a warning through the log's queue, for a command that must not wait for its reader.
pub fn queue_warning(message: impl std::fmt::Display) {
    if let Some(queue) = QUEUE.get() {
        queue.push_line(escape_invisible_characters(format!("warning: {message}\n")).into_bytes());
    }
}

impl Queue {
    fn new(sender: SyncSender<Entry>) -> Self {
        Self { sender, exclusive_thread: RwLock::new(None) }
    }

    fn push_line(&self, line: Vec<u8>) {
        let exclusive_thread = self.exclusive_thread.read().expect("no writer panics");
        if exclusive_thread.is_some_and(|thread| thread != std::thread::current().id()) {
            return;
        }
        if self.sender.try_send(Entry::Line(line)).is_err() {
            DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
        }
    }
}

/// The formatter passes each event in one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines(entries: Receiver<Entry>) {
    let mut reported_at = Instant::now();
    loop {
        match entries.recv_timeout(DROP_REPORT_INTERVAL) {
            Ok(Entry::Line(line)) if io::stderr().write_all(&line).is_err() => {
                DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
            }
            Ok(Entry::Flush(sender)) => drop(sender),
            Ok(Entry::Line(_)) | Err(_) => {}
        }
        if reported_at.elapsed() >= DROP_REPORT_INTERVAL {
            reported_at = Instant::now();
            if let line_count @ 1.. = DROPPED_LINE_COUNT.swap(0, Relaxed) {
                tracing::warn!(
                    line_count,
                    "dropped log lines that repeated or could not be written"
                );
            }
        }
    }
}

#[derive(Default)]
struct RateLimit(Mutex<HashMap<Identifier, RateLimiter>>);

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let mut limiters = self.0.lock().expect("the limiters do not panic");
        let limiter = limiters.entry(event.metadata().callsite());
        let limiter = limiter.or_insert(RateLimiter::new(REFRESH_INTERVAL * BURST_LINE_COUNT));
        let is_admitted = limiter.try_charge(LocalTime::now(), REFRESH_INTERVAL);
        DROPPED_LINE_COUNT.fetch_add(u64::from(!is_admitted), Relaxed);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_line_of_another_thread_follows_the_failure() {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let queue = Arc::new(Queue::new(sender));
        let log = Log { queue: queue.clone(), format: Format::Text };
        log.report_failure(&anyhow::anyhow!("cause"));
        std::thread::spawn(move || queue.push_line("later".into())).join().unwrap();
        let entries: Vec<_> = receiver.try_iter().collect();
        assert!(matches!(&entries[..], [Entry::Line(line)] if line == b"error: cause\n"));
    }

    #[test]
    fn repeated_statement_is_limited_without_affecting_others() {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let output = fmt::layer().with_writer(Arc::new(Queue::new(sender)));
        let subscriber = tracing_subscriber::registry().with(output).with(RateLimit::default());
        tracing::subscriber::with_default(subscriber, || {
            (0..1000).for_each(|_| tracing::warn!("repeated"));
            tracing::warn!("other");
        });
        let entries: Vec<_> = receiver.try_iter().collect();
        assert!((65..100).contains(&entries.len()), "{} lines", entries.len());
        assert!(matches!(entries.last(), Some(Entry::Line(line)) if line.ends_with(b"other\n")));
    }
}
