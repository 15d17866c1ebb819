//! Reads frames in the caller's task.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncBufRead;
use tokio::sync::oneshot;
use tokio::time::Interval;

use crate::connection::Stream;
use crate::frame::Decoder;
use crate::writer::{HEARTBEAT_INTERVAL, create_heartbeat_timer};
use crate::{Limits, TransportError};

/// The inbound half of a connection. Dropping it, or its first error, closes the connection.
pub struct FrameReceiver(Option<Input>);

struct Input {
    stream: Arc<Mutex<Stream>>,
    decoder: Decoder,
    limits: Limits,
    writer_failure: oneshot::Receiver<TransportError>,
    idle_timer: Interval,
    /// Ticks are counted instead of time, so a pause of this process does not look like silence.
    silent_tick_count: u32,
}

impl FrameReceiver {
    pub(crate) fn new(
        stream: Arc<Mutex<Stream>>,
        limits: Limits,
        writer_failure: oneshot::Receiver<TransportError>,
    ) -> Self {
        let (decoder, idle_timer) = (Decoder::default(), create_heartbeat_timer());
        Self(Some(Input {
            stream,
            decoder,
            limits,
            writer_failure,
            idle_timer,
            silent_tick_count: 0,
        }))
    }

    /// Returns the next frame. Cancel-safe.
    pub async fn receive(&mut self) -> Result<Bytes, TransportError> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    pub fn poll_receive(&mut self, context: &mut Context) -> Poll<Result<Bytes, TransportError>> {
        let Some(input) = &mut self.0 else { return Poll::Ready(Err(TransportError::Closed)) };
        let result = match input.poll_frame(context) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(ready!(input.poll_failure(context))),
        };
        if result.is_err() {
            self.0 = None;
        }
        Poll::Ready(result)
    }
}

impl Input {
    fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<Bytes, TransportError>> {
        let mut stream = self.stream.lock();
        loop {
            let available = match ready!(Pin::new(&mut *stream).poll_fill_buf(context)) {
                Ok(available) if !available.is_empty() => available,
                Err(error) if error.kind() != std::io::ErrorKind::UnexpectedEof => {
                    return Poll::Ready(Err(error.into()));
                }
                _ => return Poll::Ready(Err(TransportError::Closed)),
            };
            self.silent_tick_count = 0;
            let mut unread = available;
            let frame = self.decoder.decode_frame(&mut unread, self.limits.max_frame_bytes)?;
            let consumed_bytes = available.len() - unread.len();
            Pin::new(&mut *stream).consume(consumed_bytes);
            if let Some(frame) = frame {
                return Poll::Ready(Ok(frame));
            }
        }
    }

    fn poll_failure(&mut self, context: &mut Context) -> Poll<TransportError> {
        if let Poll::Ready(failure) = Pin::new(&mut self.writer_failure).poll(context) {
            return Poll::Ready(failure.unwrap_or(TransportError::Closed));
        }
        while HEARTBEAT_INTERVAL * self.silent_tick_count <= self.limits.idle_timeout {
            ready!(self.idle_timer.poll_tick(context));
            self.silent_tick_count += 1;
        }
        Poll::Ready(TransportError::IdleTimeout(self.limits.idle_timeout))
    }
}
