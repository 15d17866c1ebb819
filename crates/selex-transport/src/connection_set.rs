//! Many reliable connections that one task serves in rounds (journal/connection-shards.md).
//!
//! The set has its own readiness queue in the kernel, of which the runtime sees one descriptor. A ready
//! connection costs one read or one write per round, and no task, channel or timer.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use mio::net::TcpStream;
use mio::{Events, Interest, Token};
use selex_types::append_encoded;
use slab::Slab;
use tokio::io::unix::AsyncFd;
use tokio::time::Sleep;

use crate::connection_limit::ConnectionPermit;
use crate::liveness::TICK_INTERVAL;
use crate::polled_connection::{PolledConnection, Progress};
use crate::{Connection, Endpoint, Limits, TransportError};

const MAX_EVENT_COUNT: usize = 1024;
/// Bounds a turn whose bytes complete no frame.
const MAX_TURN_READ_COUNT: usize = 8;
/// A round's writes end after this many connections or bytes.
const MAX_ROUND_WRITE_COUNT: usize = 128;
const MAX_ROUND_WRITE_BYTES: usize = 512 << 10;
/// Liveness is checked for this many connections at a time, which spreads their heartbeats.
const SWEEP_LENGTH: usize = 128;
const SERIAL_BITS: u32 = 36;

/// Names a connection of one set, also after it has closed. The top eight bits are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionKey(pub u64);

impl ConnectionKey {
    fn get_index(self) -> usize {
        (self.0 >> SERIAL_BITS) as usize
    }
}

/// Holds a `T` for each connection. A connection that fails is removed.
pub struct ConnectionSet<T> {
    poll: AsyncFd<mio::Poll>,
    events: Events,
    limits: Limits,
    entries: Slab<Entry<T>>,
    next_serial: u64,
    read_queue: VecDeque<ConnectionKey>,
    write_queue: VecDeque<ConnectionKey>,
    /// Only a connection that is over a rate has a timeout.
    timeouts: BinaryHeap<Reverse<(Instant, ConnectionKey, Direction)>>,
    timer: Pin<Box<Sleep>>,
    sweep_at: Instant,
    sweep_index: usize,
    evictions: FuturesUnordered<BoxFuture<'static, ConnectionKey>>,
    sent_bytes: Arc<AtomicU64>,
}

struct Entry<T> {
    key: ConnectionKey,
    state: T,
    socket: TcpStream,
    connection: PolledConnection,
    /// It is in `read_queue`, has a timeout, or was popped and has not been read since.
    is_read_scheduled: bool,
    is_write_queued: bool,
    has_write_timeout: bool,
    _permit: Option<ConnectionPermit>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Direction {
    Read,
    Write,
}

impl<T> Entry<T> {
    fn queue_read(&mut self, queue: &mut VecDeque<ConnectionKey>) {
        if !std::mem::replace(&mut self.is_read_scheduled, true) {
            queue.push_back(self.key);
        }
    }

    fn queue_write(&mut self, queue: &mut VecDeque<ConnectionKey>) {
        if !std::mem::replace(&mut self.is_write_queued, true) {
            queue.push_back(self.key);
        }
    }
}

fn find_entry<T>(entries: &mut Slab<Entry<T>>, key: ConnectionKey) -> Option<&mut Entry<T>> {
    entries.get_mut(key.get_index()).filter(|entry| entry.key == key)
}

impl<T> ConnectionSet<T> {
    /// Must be called within the Tokio runtime that polls the set.
    pub fn new(endpoint: &Endpoint, limits: Limits) -> io::Result<Self> {
        let (poll, interest) = (mio::Poll::new()?, tokio::io::Interest::READABLE);
        #[expect(unsafe_code, reason = "Tokio has no safe way to register a descriptor")]
        // SAFETY: `poll` owns its descriptor, and the set never replaces `poll`.
        let poll = unsafe { AsyncFd::register_with_interest(poll, interest) }?;
        Ok(Self {
            poll,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            limits,
            entries: Slab::new(),
            next_serial: 0,
            read_queue: VecDeque::new(),
            write_queue: VecDeque::new(),
            timeouts: BinaryHeap::new(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            sweep_at: Instant::now(),
            sweep_index: 0,
            evictions: FuturesUnordered::new(),
            sent_bytes: endpoint.sent_bytes.clone(),
        })
    }

    pub fn count_connections(&self) -> usize {
        self.entries.len()
    }

    /// Takes over `connection` from [`crate::Listener::accept`], as [`Connection::split`] does.
    pub fn insert_connection(&mut self, mut connection: Connection, state: T) -> io::Result<()> {
        let mut listener_permit = connection.listener_permit.take();
        let (socket, connection) = PolledConnection::new(connection, self.limits);
        let mut socket = TcpStream::from_std(socket.into_std()?);
        let index = self.entries.vacant_key();
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.get_ref().registry().register(&mut socket, Token(index), interest)?;
        let key = ConnectionKey((index as u64) << SERIAL_BITS | self.next_serial);
        self.next_serial = (self.next_serial + 1) % (1 << SERIAL_BITS);
        if let Some(permit) = &mut listener_permit {
            self.evictions.push(permit.take_eviction().map(move |()| key).boxed());
        }
        self.entries.insert(Entry {
            key,
            state,
            socket,
            connection,
            is_read_scheduled: false,
            is_write_queued: false,
            has_write_timeout: false,
            _permit: listener_permit,
        });
        self.entries[index].queue_write(&mut self.write_queue);
        Ok(())
    }

    pub fn get_state(&mut self, key: ConnectionKey) -> Option<&mut T> {
        find_entry(&mut self.entries, key).map(|entry| &mut entry.state)
    }

    /// Closes a connection after one more attempt to write its output.
    pub fn close_connection(&mut self, key: ConnectionKey, cause: &dyn std::fmt::Display) {
        if let Some(entry) = find_entry(&mut self.entries, key) {
            let _ = entry.connection.write_output(&entry.socket, &mut 0);
            self.remove_connection(key, cause);
        }
    }

    fn remove_connection(&mut self, key: ConnectionKey, cause: &dyn std::fmt::Display) {
        tracing::debug!(%cause, "a connection ended");
        let mut entry = self.entries.remove(key.get_index());
        // A child process may still hold a copy of the descriptor, which would stay registered.
        let _ = self.poll.get_ref().registry().deregister(&mut entry.socket);
    }

    /// Begins a round: collects the ready connections, and checks the liveness of some.
    pub fn poll_events(&mut self, context: &mut Context, now: Instant) -> io::Result<()> {
        if let Poll::Ready(guard) = self.poll.poll_read_ready_mut(context) {
            let mut guard = guard?;
            match guard.get_inner_mut().poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
                Ok(()) if self.events.iter().count() < MAX_EVENT_COUNT => guard.clear_ready(),
                Ok(()) => {}
            }
            self.queue_ready_connections();
        }
        while let Poll::Ready(Some(key)) = self.evictions.poll_next_unpin(context) {
            self.close_connection(key, &TransportError::Evicted);
        }
        while let Some(&Reverse((time, key, direction))) = self.timeouts.peek()
            && time <= now
        {
            self.timeouts.pop();
            let Some(entry) = find_entry(&mut self.entries, key) else { continue };
            match direction {
                Direction::Read => self.read_queue.push_back(key),
                Direction::Write => {
                    entry.has_write_timeout = false;
                    entry.queue_write(&mut self.write_queue);
                }
            }
        }
        self.sweep_connections(now);
        Ok(())
    }

    fn queue_ready_connections(&mut self) {
        for event in &self.events {
            let Some(entry) = self.entries.get_mut(event.token().0) else { continue };
            let is_read_closed = event.is_read_closed() || event.is_error();
            if event.is_readable() || is_read_closed {
                entry.connection.set_readable(is_read_closed);
                entry.queue_read(&mut self.read_queue);
            }
            if entry.connection.is_write_blocked() {
                entry.queue_write(&mut self.write_queue);
            }
        }
    }

    /// Gives each connection one tick per interval, and none for a pause of the process.
    fn sweep_connections(&mut self, now: Instant) {
        while self.sweep_at <= now {
            let slot_count = self.entries.capacity().max(1);
            let (start, end) = (self.sweep_index, slot_count.min(self.sweep_index + SWEEP_LENGTH));
            (start..end).for_each(|index| self.handle_tick(index));
            self.sweep_index = end % slot_count;
            let interval = TICK_INTERVAL * (end - start) as u32 / slot_count as u32;
            let has_paused = now - self.sweep_at >= TICK_INTERVAL;
            self.sweep_at = if has_paused { now } else { self.sweep_at } + interval;
        }
    }

    fn handle_tick(&mut self, index: usize) {
        let Some(entry) = self.entries.get_mut(index) else { return };
        let (key, connection) = (entry.key, &mut entry.connection);
        if !entry.is_read_scheduled
            && let Err(error) = connection.liveness.handle_receiver_tick()
        {
            return self.remove_connection(key, &error);
        }
        if connection.append_due_heartbeat() {
            entry.queue_write(&mut self.write_queue);
        }
    }

    /// Returns the connection with input that has waited longest. It is not returned again until a
    /// call of [`Self::read_frames`] or [`Self::resume_reading`], which applies backpressure.
    pub fn pop_readable(&mut self) -> Option<(ConnectionKey, &mut T)> {
        let mut keys = std::iter::from_fn(|| self.read_queue.pop_front());
        let key = keys.find(|&key| find_entry(&mut self.entries, key).is_some())?;
        Some((key, &mut self.entries[key.get_index()].state))
    }

    pub fn has_readable(&self) -> bool {
        !self.read_queue.is_empty()
    }

    /// Makes [`Self::pop_readable`] return a popped connection again, from `time` on.
    pub fn resume_reading(&mut self, key: ConnectionKey, time: Instant) {
        self.timeouts.push(Reverse((time, key, Direction::Read)));
    }

    /// Gives a popped connection its turn, which ends when `handle_frame` breaks. After an error, the
    /// caller may queue a last frame, and must close the connection.
    pub fn read_frames(
        &mut self,
        key: ConnectionKey,
        handle_frame: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<(), TransportError> {
        let entry = find_entry(&mut self.entries, key).ok_or(TransportError::Closed)?;
        entry.is_read_scheduled = false;
        let progress =
            entry.connection.read_frames(&entry.socket, MAX_TURN_READ_COUNT, handle_frame)?;
        if progress == Progress::Unfinished {
            entry.queue_read(&mut self.read_queue);
        }
        Ok(())
    }

    /// Queues the encoding of `message` as a frame, and returns its size unless the connection is
    /// closed. A full queue closes it.
    pub fn queue_frame(
        &mut self,
        key: ConnectionKey,
        message: &impl BorshSerialize,
    ) -> Option<usize> {
        let entry = find_entry(&mut self.entries, key)?;
        let frame_bytes = entry.connection.append_frame(|output| append_encoded(output, message));
        let limit = self.limits.max_queue_bytes;
        if entry.connection.get_unsent_bytes() > limit {
            self.remove_connection(key, &TransportError::QueueOverflow { limit });
            return None;
        }
        if !entry.connection.is_write_blocked() {
            entry.queue_write(&mut self.write_queue);
        }
        Some(frame_bytes)
    }

    /// Writes the output of a bounded number of connections, and returns that number. Short writes
    /// are paced as those of [`crate::Priority::Immediate`].
    pub fn write_frames(&mut self, now: Instant) -> usize {
        let (mut write_count, mut sent_bytes) = (0, 0);
        while write_count < MAX_ROUND_WRITE_COUNT
            && sent_bytes < MAX_ROUND_WRITE_BYTES
            && let Some(key) = self.write_queue.pop_front()
        {
            let Some(entry) = find_entry(&mut self.entries, key) else { continue };
            entry.is_write_queued = false;
            let connection = &mut entry.connection;
            if connection.get_unsent_bytes() == 0 {
                continue;
            }
            if let Some(time) = connection.pace_write(0, now) {
                if !std::mem::replace(&mut entry.has_write_timeout, true) {
                    self.timeouts.push(Reverse((time, key, Direction::Write)));
                }
                continue;
            }
            write_count += 1;
            match connection.write_output(&entry.socket, &mut sent_bytes) {
                Ok(Progress::Finished) => {}
                Ok(Progress::Unfinished) => entry.queue_write(&mut self.write_queue),
                Err(error) => self.remove_connection(key, &error),
            }
        }
        self.sent_bytes.fetch_add(sent_bytes as u64, Ordering::Relaxed);
        write_count
    }

    /// Closes the connections with the most unsent bytes, until at most `limit` remain in all.
    pub fn enforce_unsent_limit(&mut self, limit: usize) {
        let entries = self.entries.iter();
        let sizes = entries.map(|(_, entry)| (entry.connection.get_unsent_bytes(), entry.key));
        let mut sizes: BinaryHeap<_> = sizes.filter(|&(byte_count, _)| byte_count > 0).collect();
        let mut total_bytes: usize = sizes.iter().map(|(byte_count, _)| byte_count).sum();
        while let Some((byte_count, key)) = sizes.pop().filter(|_| total_bytes > limit) {
            tracing::warn!(unsent_bytes = byte_count, "closed a connection that does not read");
            self.remove_connection(key, &TransportError::QueueOverflow { limit });
            total_bytes -= byte_count;
        }
    }

    /// Ends a round. It is ready if another has work besides the readable connections.
    pub fn poll_ready(&mut self, context: &mut Context) -> Poll<()> {
        let timeout = self.timeouts.peek().map_or(self.sweep_at, |&Reverse((time, ..))| time);
        let deadline = timeout.min(self.sweep_at).into();
        if deadline != self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        let is_ready = !self.write_queue.is_empty()
            || self.poll.poll_read_ready(context).is_ready()
            || self.timer.as_mut().poll(context).is_ready();
        if is_ready { Poll::Ready(()) } else { Poll::Pending }
    }
}
