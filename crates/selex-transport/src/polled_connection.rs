//! One connection's TLS state and buffers, for an owner that polls its socket's readiness.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::ops::ControlFlow;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

use selex_types::RateLimiter;
use selex_types::timing::POLL_INTERVAL;
use socket2::SockRef;
use tokio::net::TcpStream;

use crate::connection::{Stream, encode_acceptance};
use crate::conversion::FrameConverter;
use crate::frame::{Decoder, HEADER_BYTES, SegmentKind, encode_header};
use crate::liveness::Liveness;
use crate::queue::{FULL_WRITE_BYTES, WRITE_BURST, WRITE_INTERVAL};
use crate::socket::{delay_acknowledgements, send_slices};
use crate::{Connection, Limits, TransportError};

pub(crate) const MAX_WRITE_BYTES: usize = 256 << 10;
/// A larger output buffer is freed when it is empty.
const MAX_RETAINED_BYTES: usize = 4 << 10;

pub(crate) struct PolledConnection {
    pub liveness: Liveness,
    tls: rustls::Connection,
    decoder: Decoder,
    converter: FrameConverter,
    max_frame_bytes: usize,
    write_rate: RateLimiter<Instant>,
    /// Segments, of which those before `output_offset` are encrypted.
    output: Vec<u8>,
    output_offset: usize,
    /// The encrypted bytes that the socket has not taken.
    encrypted_bytes: usize,
    is_readable: bool,
    is_read_closed: bool,
    /// When a turn last read the socket.
    read_at: Instant,
}

/// What remains after a turn of reading or writing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Another turn needs a readiness event, or new output.
    Finished,
    Unfinished,
}

impl PolledConnection {
    pub fn new(connection: Connection, limits: Limits) -> (TcpStream, Self) {
        let liveness = connection.create_liveness(limits);
        let (socket, mut tls, output): (_, rustls::Connection, _) = match connection.stream {
            Stream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into(), Vec::new())
            }
            Stream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into(), encode_acceptance(connection.converter.version))
            }
        };
        tls.set_buffer_limit(None);
        let connection = Self {
            liveness,
            max_frame_bytes: limits.max_frame_bytes,
            write_rate: RateLimiter::new(WRITE_BURST),
            tls,
            decoder: Decoder::default(),
            converter: connection.converter,
            output,
            output_offset: 0,
            encrypted_bytes: 0,
            is_readable: false,
            is_read_closed: false,
            read_at: Instant::now(),
        };
        (socket.stream, connection)
    }

    pub fn set_readable(&mut self, is_read_closed: bool) {
        self.is_readable = true;
        self.is_read_closed |= is_read_closed;
    }

    /// Passes frames to `handle_frame` until it breaks, the input ends or `max_read_count` reads of up
    /// to 4 KiB are used. The rest stays buffered.
    pub fn read_frames(
        &mut self,
        socket: &impl AsFd,
        max_read_count: usize,
        mut handle_frame: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<Progress, TransportError> {
        let mut read_count = 0;
        loop {
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(TransportError::Closed),
                Ok(available) => {
                    let (mut unread, mut flow) = (available, ControlFlow::Continue(()));
                    while flow.is_continue() && !unread.is_empty() {
                        let frame = self.decoder.decode_frame(&mut unread, self.max_frame_bytes)?;
                        self.liveness
                            .record_read(frame.is_some() || self.decoder.has_partial_frame());
                        flow = match frame {
                            Some(frame) if self.converter.is_identity() => handle_frame(&frame),
                            frame => frame
                                .and_then(|it| {
                                    self.converter.convert_inbound(it.into_owned().into())
                                })
                                .map_or(flow, |frame| handle_frame(&frame)),
                        };
                    }
                    let consumed_bytes = available.len() - unread.len();
                    reader.consume(consumed_bytes);
                    if flow.is_break() {
                        return Ok(Progress::Unfinished);
                    }
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => {
                    return Err(TransportError::Closed);
                }
                Err(_) if !self.is_readable => return Ok(Progress::Finished),
                Err(_) if read_count == max_read_count => return Ok(Progress::Unfinished),
                Err(_) => {
                    read_count += 1;
                    self.read_socket(socket, read_count == 1)?;
                }
            }
        }
    }

    /// A short read has emptied the socket, which saves a second system call. The end of the stream
    /// has no further event, and so is read.
    fn read_socket(&mut self, socket: &impl AsFd, is_first_read: bool) -> io::Result<()> {
        // On a busy connection without writes, a delayed acknowledgement covers the next message too.
        if is_first_read {
            let now = Instant::now();
            if now < std::mem::replace(&mut self.read_at, now) + POLL_INTERVAL {
                delay_acknowledgements(socket)?;
            }
        }
        let mut socket = SocketAdapter { socket: socket.as_fd(), was_read_short: false };
        match self.tls.read_tls(&mut socket) {
            Ok(_) => self.is_readable = !socket.was_read_short || self.is_read_closed,
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
            Err(error) => return Err(error),
        }
        self.tls.process_new_packets().map(drop).map_err(io::Error::other)
    }

    /// Returns the size of the frame.
    pub fn append_frame(&mut self, append_body: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.output.len();
        self.output.extend_from_slice(&[0; HEADER_BYTES]);
        append_body(&mut self.output);
        if !self.converter.is_identity() {
            let frame = self.output.split_off(start + HEADER_BYTES);
            let Some(frame) = self.converter.convert_outbound(frame.into()) else {
                self.output.truncate(start);
                return 0;
            };
            self.output.extend_from_slice(&frame);
        }
        let frame_bytes = self.output.len() - start - HEADER_BYTES;
        self.output[start..][..HEADER_BYTES]
            .copy_from_slice(&encode_header(SegmentKind::Whole, frame_bytes));
        self.liveness.record_write(true);
        frame_bytes
    }

    /// Call it once per tick. Returns whether a heartbeat was due.
    pub fn append_due_heartbeat(&mut self) -> bool {
        let is_due = self.liveness.handle_writer_tick() && self.get_unsent_bytes() == 0;
        if is_due {
            self.output.extend_from_slice(&encode_header(SegmentKind::Heartbeat, 0));
            self.liveness.record_write(false);
        }
        is_due
    }

    /// Returns until when a write must wait, or takes its token. The owner holds `queued_bytes` more.
    pub fn pace_write(&mut self, queued_bytes: usize, now: Instant) -> Option<Instant> {
        let is_short = queued_bytes + self.get_unsent_bytes() < FULL_WRITE_BYTES;
        (is_short && !self.is_write_blocked() && !self.write_rate.try_charge(now, WRITE_INTERVAL))
            .then(|| self.write_rate.get_ready_time(now))
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.output.len() - self.output_offset + self.encrypted_bytes
    }

    /// Returns whether the last write filled the socket, whose next event resumes the output.
    pub fn is_write_blocked(&self) -> bool {
        self.encrypted_bytes > 0
    }

    /// Writes a bounded part of the output, and adds its size to `sent_bytes`.
    pub fn write_output(
        &mut self,
        socket: &impl AsFd,
        sent_bytes: &mut usize,
    ) -> io::Result<Progress> {
        if !self.is_write_blocked() {
            *sent_bytes += self.encrypt_output()?;
            delay_acknowledgements(socket)?;
        }
        let mut socket = SocketAdapter { socket: socket.as_fd(), was_read_short: false };
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(Progress::Finished);
                }
                result => result?,
            };
        }
        self.encrypted_bytes = 0;
        Ok(if self.output.is_empty() { Progress::Finished } else { Progress::Unfinished })
    }

    fn encrypt_output(&mut self) -> io::Result<usize> {
        let unsent = &self.output[self.output_offset..];
        self.encrypted_bytes = unsent.len().min(MAX_WRITE_BYTES);
        self.tls.writer().write_all(&unsent[..self.encrypted_bytes])?;
        self.output_offset += self.encrypted_bytes;
        if self.output_offset >= self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.output_offset));
            self.output.shrink_to(MAX_RETAINED_BYTES.max(2 * self.output.len()));
        }
        Ok(self.encrypted_bytes)
    }
}

struct SocketAdapter<'a> {
    socket: BorrowedFd<'a>,
    was_read_short: bool,
}

impl Read for SocketAdapter<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = (&*SockRef::from(&self.socket)).read(buffer)?;
        self.was_read_short = byte_count < buffer.len();
        Ok(byte_count)
    }
}

impl Write for SocketAdapter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        send_slices(&self.socket, slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
