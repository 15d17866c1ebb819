//! A lossy link: one send queue that outlives a series of connections.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use selex_types::PublicKey;
use tokio::sync::mpsc;

use crate::dialer::Dialer;
use crate::queue::{Overflow, Queue};
use crate::{Connection, Endpoint, FrameReceiver, FrameSender, Limits, Purpose, TransportError};

#[derive(Debug)]
pub enum LinkEvent<F = Bytes> {
    Connected,
    Frame(F),
    /// The connection ended, or an attempt to connect failed. Frames may have been lost.
    Disconnected(TransportError),
}

impl<F> LinkEvent<F> {
    pub fn map_frame<G>(self, convert: impl FnOnce(F) -> G) -> LinkEvent<G> {
        match self {
            Self::Connected => LinkEvent::Connected,
            Self::Frame(frame) => LinkEvent::Frame(convert(frame)),
            Self::Disconnected(error) => LinkEvent::Disconnected(error),
        }
    }
}

type Attempt = Result<FrameReceiver, TransportError>;

/// The inbound half of a lossy link. The caller must keep receiving, because that is how failures
/// are detected. Dropping it closes the link.
///
/// Frames that are sent while the link is down or stalled wait for up to 2 s, and the oldest are
/// dropped when the queue is full.
pub struct Link {
    attempts: mpsc::Receiver<Attempt>,
    receiver: Option<FrameReceiver>,
}

/// The background task's half of a link.
struct Driver {
    queue: Arc<Queue>,
    limits: Limits,
    attempts: mpsc::Sender<Attempt>,
}

impl Link {
    /// Keeps a connection to the holder of `key` at `address`, until the link or all its senders
    /// are dropped. Must be called within a Tokio runtime.
    pub fn dial(
        endpoint: &Endpoint,
        address: &str,
        key: PublicKey,
        purpose: Purpose,
        limits: Limits,
    ) -> (FrameSender, Self) {
        let mut dialer = Dialer::new(endpoint, address, key, purpose);
        Self::spawn(limits, |driver| async move {
            while driver.queue.has_senders() {
                match dialer.connect().await {
                    Ok(connection) => driver.run_connection(connection).await,
                    Err(error) => drop(driver.attempts.send(Err(error)).await),
                }
            }
        })
    }

    /// Runs the link over the newest connection from `connections`, until that channel closes.
    pub(crate) fn accept(
        mut connections: mpsc::Receiver<Connection>,
        limits: Limits,
    ) -> (FrameSender, Self) {
        Self::spawn(limits, |driver| async move {
            let mut next = connections.recv().await;
            while let Some(mut connection) = next {
                if let Err(error) = connection.move_to_current_runtime() {
                    tracing::warn!(%error, "a peer's connection stays on the listener's threads");
                }
                next = tokio::select! {
                    biased;
                    () = driver.run_connection(connection) => connections.recv().await,
                    newer = connections.recv() => newer,
                };
            }
        })
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(
        limits: Limits,
        drive: impl FnOnce(Driver) -> F,
    ) -> (FrameSender, Self) {
        let sender = FrameSender::new(limits.max_queue_bytes, Overflow::DropOldest);
        let (attempt_sender, attempts) = mpsc::channel(1);
        let queue = sender.get_queue();
        let task = drive(Driver { queue: queue.clone(), limits, attempts: attempt_sender.clone() });
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = task => {}
                () = attempt_sender.closed() => {}
            }
            queue.close();
        });
        (sender, Self { attempts, receiver: None })
    }

    /// Returns the bytes that were read since the last call, including those of incomplete frames.
    pub fn take_received_bytes(&mut self) -> u64 {
        self.receiver.as_mut().map_or(0, FrameReceiver::take_received_bytes)
    }

    /// See [`FrameReceiver::take_conversion_time`].
    pub(crate) fn take_conversion_time(&mut self) -> Duration {
        self.receiver.as_mut().map_or(Duration::ZERO, FrameReceiver::take_conversion_time)
    }

    /// Returns the next event, or `None` once the senders are gone. Cancel-safe.
    pub async fn receive(&mut self) -> Option<LinkEvent> {
        poll_fn(|context| Pin::new(&mut *self).poll_next(context)).await
    }
}

impl Stream for Link {
    type Item = LinkEvent;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<LinkEvent>> {
        let event = match &mut self.receiver {
            Some(receiver) => match ready!(receiver.poll_receive(context)) {
                Ok(frame) => LinkEvent::Frame(frame),
                Err(error) => {
                    self.receiver = None;
                    LinkEvent::Disconnected(error)
                }
            },
            None => match ready!(self.attempts.poll_recv(context)) {
                Some(Ok(receiver)) => {
                    self.receiver = Some(receiver);
                    LinkEvent::Connected
                }
                Some(Err(error)) => LinkEvent::Disconnected(error),
                None => return Poll::Ready(None),
            },
        };
        Poll::Ready(Some(event))
    }
}

impl Driver {
    async fn run_connection(&self, connection: Connection) {
        let (writer, receiver) = connection.attach_queue(self.queue.clone(), self.limits);
        if self.attempts.send(Ok(receiver)).await.is_ok() {
            writer.run().await;
        }
    }
}
