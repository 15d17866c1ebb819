//! An authenticated connection, before its frames flow.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::Side;
use selex_types::limits::MAX_TEXT_BYTES;
use selex_types::{PROGRESS_TIMEOUT, PublicKey};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use crate::connection_limit::ConnectionPermit;
use crate::conversion::FrameConverter;
use crate::liveness::Liveness;
use crate::queue::{Overflow, Queue};
use crate::socket::Socket;
use crate::writer::Writer;
use crate::{FrameReceiver, FrameSender, Purpose};

pub(crate) type Stream = tokio_rustls::TlsStream<Socket>;

/// The bounds of one connection or link.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A longer inbound frame closes the connection as soon as its header arrives.
    pub max_frame_bytes: usize,
    /// The bound of the send queue. [`Priority::Bulk`](crate::Priority::Bulk) frames have a second
    /// queue of this size.
    pub max_queue_bytes: usize,
    /// The connection closes after this long without a byte from the peer. At least 2 s. For
    /// [`Purpose::Fetch`] and an anonymous client, it starts when a frame is sent. A listener
    /// does not apply it to clients.
    pub idle_timeout: Duration,
}

impl Limits {
    pub const fn new(max_frame_bytes: usize, max_queue_bytes: usize) -> Self {
        Self { max_frame_bytes, max_queue_bytes, idle_timeout: PROGRESS_TIMEOUT }
    }
}

/// A connection whose peer has proved its key.
pub struct Connection {
    pub(crate) stream: Stream,
    pub(crate) peer_key: Option<PublicKey>,
    pub(crate) is_dialer_anonymous: bool,
    pub(crate) peer_address: SocketAddr,
    pub(crate) purpose: Purpose,
    pub(crate) converter: FrameConverter,
    /// Present on the listener's side, which has yet to send its verdict.
    pub(crate) listener_permit: Option<ConnectionPermit>,
    pub(crate) sent_bytes: Arc<AtomicU64>,
}

impl Connection {
    /// `None` if the dialer is anonymous.
    pub fn peer_key(&self) -> Option<PublicKey> {
        self.peer_key
    }

    pub fn peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// Returns the newest wire version that both sides speak.
    pub fn get_version(&self) -> u8 {
        self.converter.version
    }

    /// Closes an accepted connection. The dialer's error includes `reason`.
    pub fn refuse(mut self, reason: impl Into<String>) {
        let reason = reason.into();
        tracing::debug!(peer = %self.peer_address, reason, "refused a connection");
        tokio::spawn(tokio::time::timeout(PROGRESS_TIMEOUT, async move {
            let _permit = self.listener_permit;
            send_refusal(&mut self.stream, &reason).await
        }));
    }

    /// Starts reliable delivery: frames of one queue arrive in order and without gaps until the
    /// connection fails. A full send queue fails it.
    ///
    /// Dropping the receiver closes the connection. Dropping the last sender closes it after the
    /// queued frames.
    pub fn split(self, limits: Limits) -> (FrameSender, FrameReceiver) {
        let sender = FrameSender::new(limits.max_queue_bytes, Overflow::Close);
        let queue = sender.get_queue();
        let (writer, receiver) = self.attach_queue(queue.clone(), limits);
        tokio::spawn(async move {
            writer.run().await;
            queue.close();
        });
        (sender, receiver)
    }

    /// Makes the calling task's runtime poll the socket, in place of the one that accepted it.
    pub fn move_to_current_runtime(&mut self) -> std::io::Result<()> {
        let socket = &mut self.stream.get_mut().0.stream;
        *socket = TcpStream::from_std(socket2::SockRef::from(&*socket).try_clone()?.into())?;
        Ok(())
    }

    pub(crate) fn create_liveness(&self, limits: Limits) -> Liveness {
        let side =
            if matches!(self.stream, Stream::Server(_)) { Side::Server } else { Side::Client };
        Liveness::new(self.purpose, side, self.is_dialer_anonymous, limits.idle_timeout)
    }

    pub(crate) fn attach_queue(
        mut self,
        queue: Arc<Queue>,
        limits: Limits,
    ) -> (Writer, FrameReceiver) {
        // The writer bounds each batch. Without rustls's own bound, a batch is one system call.
        match &mut self.stream {
            Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(None),
            Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(None),
        }
        self.stream.get_mut().0.enable_buffer();
        let liveness = Arc::new(self.create_liveness(limits));
        let stream = Arc::new(Mutex::new(self.stream));
        let (failure_sender, failure_receiver) = oneshot::channel();
        let receiver = FrameReceiver::new(
            stream.clone(),
            limits,
            liveness.clone(),
            failure_receiver,
            self.converter,
        );
        let permit = self.listener_permit;
        (
            Writer::new(
                stream,
                queue,
                liveness,
                self.sent_bytes,
                permit,
                failure_sender,
                self.converter,
            ),
            receiver,
        )
    }
}

/// Returns the verdict that accepts a connection: an empty reason, and the wire version.
pub(crate) fn encode_acceptance(version: u8) -> Vec<u8> {
    vec![0, 0, version]
}

pub(crate) async fn send_refusal(stream: &mut Stream, reason: &str) -> std::io::Result<()> {
    let reason = if reason.is_empty() { "no reason given" } else { reason };
    let reason = &reason.as_bytes()[..reason.len().min(MAX_TEXT_BYTES)];
    stream.write_all(&[&(reason.len() as u16).to_le_bytes(), reason].concat()).await?;
    stream.shutdown().await
}
