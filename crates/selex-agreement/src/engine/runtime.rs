//! The runtime that the library's actors run on: no threads, no I/O and no real time.
//!
//! [`Executor::run_until_stalled`] polls the actors on the caller's stack, which turns the library
//! into a synchronous state machine.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Wake, Waker};
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::{Signal, Stopper};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
};
use commonware_utils::channel::oneshot;
use commonware_utils::sync::Mutex;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rand::rngs::StdRng;
use rand::{TryCryptoRng, TryRng};

use super::clock::{ManualClock, Sleep};
use super::storage::SectionBlob;
use crate::log::Journal;

/// The label under which the library creates the actor that owns the view timeouts.
const VOTER_LABEL: &str = "voter";

pub struct Executor {
    shared: Arc<Shared>,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
    wakeup: Arc<WakeupFlag>,
}

pub struct Shared {
    /// The voter's clock. It stands still, except to make the current view time out.
    pub view_clock: ManualClock,
    /// The clock of all other actors. It follows real time.
    pub real_clock: ManualClock,
    journal: Journal,
    random: Mutex<StdRng>,
    stopper: Mutex<Stopper>,
    spawned: Mutex<Vec<BoxFuture<'static, ()>>>,
}

#[derive(Default)]
struct WakeupFlag(AtomicBool);

impl Wake for WakeupFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Executor {
    pub fn new(journal: Journal, random: StdRng) -> Self {
        let shared = Arc::new(Shared {
            view_clock: ManualClock::default(),
            real_clock: ManualClock::default(),
            journal,
            random: Mutex::new(random),
            stopper: Mutex::default(),
            spawned: Mutex::default(),
        });
        let wakeup = Arc::new(WakeupFlag(AtomicBool::new(true)));
        Self { shared, tasks: FuturesUnordered::new(), wakeup }
    }

    pub fn get_shared(&self) -> &Shared {
        &self.shared
    }

    pub fn create_context(&self) -> Context {
        Context { shared: self.shared.clone(), clock: self.shared.real_clock.clone() }
    }

    /// Polls the actors until all of them wait for input.
    pub fn run_until_stalled(&mut self) {
        let waker = Waker::from(self.wakeup.clone());
        let mut context = std::task::Context::from_waker(&waker);
        while self.wakeup.0.swap(false, Ordering::Relaxed) {
            // Tokio's channels would otherwise defer wakeups once the caller's budget is spent.
            let next = pin!(tokio::task::unconstrained(self.tasks.next()));
            let has_finished_task = matches!(next.poll(&mut context), Poll::Ready(Some(())));
            let spawned = std::mem::take(&mut *self.shared.spawned.lock());
            if has_finished_task || !spawned.is_empty() {
                self.tasks.extend(spawned);
                waker.wake_by_ref();
            }
        }
    }
}

pub struct Context {
    shared: Arc<Shared>,
    clock: ManualClock,
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, label: &'static str) -> Self {
        let clock = if label == VOTER_LABEL { &self.shared.view_clock } else { &self.clock };
        Self { shared: self.shared.clone(), clock: clock.clone() }
    }

    fn with_attribute(self, _key: &'static str, _value: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for Context {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    /// The task lives until it finishes or the executor is dropped.
    fn spawn<F, Task, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Task + Send + 'static,
        Task: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let shared = self.shared.clone();
        let (sender, receiver) = oneshot::channel();
        let task = create_task(self);
        shared.spawned.lock().push(Box::pin(async move {
            let _ = sender.send(Ok(task.await));
        }));
        Handle::from_receiver(receiver)
    }

    async fn stop(self, value: i32, _timeout: Option<Duration>) -> Result<(), Error> {
        let completion = self.shared.stopper.lock().stop(value);
        completion.await.map_err(|_| Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.shared.stopper.lock().stopped()
    }
}

/// The library's metrics are not exported.
impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _name: N,
        _help: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.clock.get_elapsed()
    }

    #[expect(refining_impl_trait)]
    fn sleep(&self, duration: Duration) -> Sleep {
        self.clock.sleep_until(self.current() + duration)
    }

    #[expect(refining_impl_trait)]
    fn sleep_until(&self, deadline: SystemTime) -> Sleep {
        self.clock.sleep_until(deadline)
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.shared.random.lock().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.shared.random.lock().try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.shared.random.lock().try_fill_bytes(destination)
    }
}

impl TryCryptoRng for Context {}

/// The voter's journal is the only partition, and its sections are the only blobs.
impl Storage for Context {
    type Blob = SectionBlob;

    async fn open_versioned(
        &self,
        _partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(SectionBlob, u64, BlobVersion), Error> {
        let (blob, length) = SectionBlob::open(self.shared.journal.clone(), name);
        Ok((blob, length, *versions.end()))
    }

    async fn remove(&self, _partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let journal = &self.shared.journal;
        let names = name.map_or_else(|| journal.list_sections(), |name| vec![name.to_vec()]);
        names.iter().for_each(|name| journal.remove_section(name));
        Ok(())
    }

    async fn scan(&self, _partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.shared.journal.list_sections())
    }
}
