//! Moves frames from a queue to the socket, one batch per system call.

use std::future::poll_fn;
use std::io::IoSlice;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::oneshot;
use tokio::time::{Interval, Sleep};

use crate::TransportError;
use crate::connection::{Stream, encode_acceptance};
use crate::connection_limit::ConnectionPermit;
use crate::conversion::FrameConverter;
use crate::frame::{SegmentKind, encode_header};
use crate::liveness::Liveness;
use crate::queue::{Batch, Queue, QueueStatus};

const BATCH_BYTES: usize = 256 << 10;
const FRAGMENT_BYTES: usize = 64 << 10;
/// A longer body is encrypted from its own buffer, instead of being copied next to the headers.
const MAX_COPIED_BYTES: usize = 16 << 10;

pub(crate) struct Writer {
    output: Output,
    failure: oneshot::Sender<TransportError>,
    listener_permit: Option<ConnectionPermit>,
}

struct Output {
    stream: Arc<Mutex<Stream>>,
    queue: Arc<Queue>,
    sent_bytes: Arc<AtomicU64>,
    converter: FrameConverter,
    batch: Batch,
    /// Whether the first fragment of `batch.bulk_frame` is written.
    is_within_bulk_frame: bool,
    /// Headers and short bodies.
    buffer: Vec<u8>,
    /// Long bodies, each with the offset in `buffer` at which it belongs.
    long_bodies: Vec<(usize, Bytes)>,
    write_timer: Pin<Box<Sleep>>,
    heartbeat_timer: Interval,
    liveness: Arc<Liveness>,
}

impl Writer {
    pub fn new(
        stream: Arc<Mutex<Stream>>,
        queue: Arc<Queue>,
        liveness: Arc<Liveness>,
        sent_bytes: Arc<AtomicU64>,
        listener_permit: Option<ConnectionPermit>,
        failure: oneshot::Sender<TransportError>,
        converter: FrameConverter,
    ) -> Self {
        let output = Output {
            stream,
            queue,
            sent_bytes,
            converter,
            batch: Batch::default(),
            is_within_bulk_frame: false,
            buffer: if listener_permit.is_some() {
                encode_acceptance(converter.version)
            } else {
                Vec::new()
            },
            long_bodies: Vec::new(),
            write_timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            heartbeat_timer: liveness.create_timer(),
            liveness,
        };
        Self { output, failure, listener_permit }
    }

    /// Runs until the connection fails, its receiver is dropped, or its senders have finished.
    pub async fn run(mut self) {
        let queue = self.output.queue.clone();
        let eviction = self.listener_permit.as_mut().map(ConnectionPermit::take_eviction);
        let result = tokio::select! {
            biased;
            result = self.output.write_batches() => result,
            error = queue.wait_for_overflow() => Err(error),
            Some(()) = OptionFuture::from(eviction) => Err(TransportError::Evicted),
            () = self.failure.closed() => Ok(()),
        };
        // The receiver may be gone, and then nobody needs the cause.
        let _ = self.failure.send(result.err().unwrap_or(TransportError::Closed));
    }
}

impl Output {
    async fn write_batches(&mut self) -> Result<(), TransportError> {
        loop {
            if !self.buffer.is_empty() {
                self.write_buffer().await?;
            }
            if !poll_fn(|context| self.poll_batch(context)).await {
                let shutdown = |context: &mut Context| {
                    Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
                };
                return Ok(poll_fn(shutdown).await?);
            }
        }
    }

    /// Fills the buffer, or returns false if nothing will ever be queued again.
    fn poll_batch(&mut self, context: &mut Context) -> Poll<bool> {
        loop {
            let is_timer_armed = self.write_timer.as_mut().poll(context).is_pending();
            let timer_deadline = is_timer_armed.then(|| self.write_timer.deadline());
            let waker = context.waker();
            match self.queue.take_batch(&mut self.batch, BATCH_BYTES, timer_deadline, waker) {
                QueueStatus::Ready => break,
                QueueStatus::Finished => return Poll::Ready(false),
                QueueStatus::Waiting(Some(deadline)) if timer_deadline != Some(deadline) => {
                    self.write_timer.as_mut().reset(deadline);
                    ready!(tokio::task::coop::poll_proceed(context)).made_progress();
                }
                QueueStatus::Waiting(_) => {
                    ready!(self.heartbeat_timer.poll_tick(context));
                    if self.liveness.handle_writer_tick() {
                        self.liveness.record_write(false);
                        self.append_segment(SegmentKind::Heartbeat, Bytes::new());
                        return Poll::Ready(true);
                    }
                }
            }
        }
        self.append_batch();
        self.liveness.record_write(true);
        Poll::Ready(true)
    }

    fn append_batch(&mut self) {
        let mut frames = std::mem::take(&mut self.batch.frames);
        let converter = self.converter;
        for frame in frames.drain(..).filter_map(|frame| converter.convert_outbound(frame)) {
            self.append_segment(SegmentKind::Whole, frame);
        }
        self.batch.frames = frames;
        let mut bulk_frame = self.batch.bulk_frame.take();
        if !self.is_within_bulk_frame {
            bulk_frame = bulk_frame.and_then(|frame| converter.convert_outbound(frame));
        }
        match bulk_frame {
            Some(mut rest) if rest.len() > FRAGMENT_BYTES => {
                self.append_segment(SegmentKind::Fragment, rest.split_to(FRAGMENT_BYTES));
                self.batch.bulk_frame = Some(rest);
            }
            Some(rest) => self.append_segment(SegmentKind::LastFragment, rest),
            None => {}
        }
        self.is_within_bulk_frame = self.batch.bulk_frame.is_some();
    }

    fn append_segment(&mut self, kind: SegmentKind, body: Bytes) {
        self.buffer.extend_from_slice(&encode_header(kind, body.len()));
        if body.len() <= MAX_COPIED_BYTES {
            self.buffer.extend_from_slice(&body);
        } else {
            self.long_bodies.push((self.buffer.len(), body));
        }
    }

    async fn write_buffer(&mut self) -> std::io::Result<()> {
        let mut slices = Vec::with_capacity(2 * self.long_bodies.len() + 1);
        let mut start = 0;
        for (offset, body) in &self.long_bodies {
            slices.extend([IoSlice::new(&self.buffer[start..*offset]), IoSlice::new(body)]);
            start = *offset;
        }
        slices.push(IoSlice::new(&self.buffer[start..]));
        let mut unwritten = &mut slices[..];
        poll_fn(|context| {
            let mut stream = self.stream.lock();
            while !unwritten.is_empty() {
                let count = ready!(Pin::new(&mut *stream).poll_write_vectored(context, unwritten))?;
                if count == 0 {
                    return Poll::Ready(Err(std::io::ErrorKind::WriteZero.into()));
                }
                self.sent_bytes.fetch_add(count as u64, Ordering::Relaxed);
                IoSlice::advance_slices(&mut unwritten, count);
            }
            Pin::new(&mut *stream).poll_flush(context)
        })
        .await?;
        self.buffer.clear();
        self.long_bodies.clear();
        Ok(())
    }
}
