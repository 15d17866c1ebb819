//! Reads frames in the caller's task.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncBufRead;
use tokio::sync::oneshot;
use tokio::time::Interval;

use crate::connection::Stream;
use crate::conversion::FrameConverter;
use crate::frame::Decoder;
use crate::liveness::Liveness;
use crate::{Limits, TransportError};

/// The inbound half of a connection. Dropping it, or its first error, closes the connection.
pub struct FrameReceiver(Option<Input>);

struct Input {
    stream: Arc<Mutex<Stream>>,
    decoder: Decoder,
    converter: FrameConverter,
    limits: Limits,
    writer_failure: oneshot::Receiver<TransportError>,
    idle_timer: Interval,
    liveness: Arc<Liveness>,
    received_bytes: u64,
    conversion_time: Duration,
}

impl FrameReceiver {
    pub(crate) fn new(
        stream: Arc<Mutex<Stream>>,
        limits: Limits,
        liveness: Arc<Liveness>,
        writer_failure: oneshot::Receiver<TransportError>,
        converter: FrameConverter,
    ) -> Self {
        let (decoder, idle_timer) = (Decoder::default(), liveness.create_timer());
        Self(Some(Input {
            stream,
            decoder,
            converter,
            limits,
            writer_failure,
            idle_timer,
            liveness,
            received_bytes: 0,
            conversion_time: Duration::ZERO,
        }))
    }

    /// Returns the bytes that were read since the last call.
    pub(crate) fn take_received_bytes(&mut self) -> u64 {
        self.0.as_mut().map_or(0, |input| std::mem::take(&mut input.received_bytes))
    }

    /// Returns the time spent on converting frames from an earlier wire version since the last call.
    pub(crate) fn take_conversion_time(&mut self) -> Duration {
        self.0.as_mut().map_or(Duration::ZERO, |input| std::mem::take(&mut input.conversion_time))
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
            let mut unread = available;
            let frame = self.decoder.decode_frame(&mut unread, self.limits.max_frame_bytes)?;
            let frame = frame.map(|frame| Bytes::from(frame.into_owned()));
            self.liveness.record_read(frame.is_some() || self.decoder.has_partial_frame());
            let consumed_bytes = available.len() - unread.len();
            Pin::new(&mut *stream).consume(consumed_bytes);
            self.received_bytes += consumed_bytes as u64;
            let started_at = (frame.is_some() && !self.converter.is_identity()).then(Instant::now);
            let frame = frame.and_then(|frame| self.converter.convert_inbound(frame));
            self.conversion_time += started_at.map_or(Duration::ZERO, |time| time.elapsed());
            if let Some(frame) = frame {
                return Poll::Ready(Ok(frame));
            }
            // Tokio's budget counts socket reads, each of which can hold thousands of records that
            // complete no frame. Counting the records bounds how long one peer holds the thread.
            ready!(tokio::task::coop::poll_proceed(context)).made_progress();
        }
    }

    fn poll_failure(&mut self, context: &mut Context) -> Poll<TransportError> {
        if let Poll::Ready(failure) = Pin::new(&mut self.writer_failure).poll(context) {
            return Poll::Ready(failure.unwrap_or(TransportError::Closed));
        }
        loop {
            ready!(self.idle_timer.poll_tick(context));
            if let Err(error) = self.liveness.handle_receiver_tick() {
                return Poll::Ready(error);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use selex_types::{ClusterId, SecretKey};
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::frame::SegmentKind::{Heartbeat, Whole};
    use crate::frame::encode_header;
    use crate::{Endpoint, Listener, Purpose};

    #[tokio::test]
    async fn many_records_without_a_frame_do_not_hold_the_thread() {
        let key = SecretKey::generate();
        let endpoint = Endpoint::new(ClusterId([1; 16]), Some(&key));
        let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
        let address = listener.local_address().to_string();
        let (dialer, (_sender, mut receiver)) =
            tokio::join!(endpoint.connect(&address, key.public_key(), Purpose::Client), async {
                listener.accept().await.split(Limits::new(8, 8))
            });
        let Stream::Client(mut stream) = dialer.unwrap().stream else { unreachable!() };
        // Each write is one TLS record, and the flush sends them all together.
        for kind in [Whole].into_iter().chain([Heartbeat; 400]).chain([Whole]) {
            let mut writer = stream.get_mut().1.writer();
            std::io::Write::write_all(&mut writer, &encode_header(kind, 0)).unwrap();
        }
        stream.flush().await.unwrap();
        receiver.receive().await.unwrap();
        assert!(receiver.receive().now_or_never().is_none());
        receiver.receive().await.unwrap();
    }
}
