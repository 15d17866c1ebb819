//! Lets a caller read a response that precedes the end of its request (RFC 9112, section 9.6).
//!
//! Closing a socket with unread input resets the connection. Many callers read only once they have
//! sent everything, and would get that reset in place of the response.

use std::io::ErrorKind;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use selex_types::limits::MAX_DATASET_BYTES;
use selex_types::timing::OPERATION_TIMEOUT;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// More than the largest body, so that the caller of one that is too large learns that.
const MAX_DISCARDED_BYTES: u64 = 4 * MAX_DATASET_BYTES;
const BUFFER_BYTES: usize = 16 << 10;

/// A request's body, which records whether it was read to its end.
pub(crate) struct ObservedBody {
    body: Incoming,
    pub is_complete: Arc<AtomicBool>,
}

impl ObservedBody {
    pub fn new(body: Incoming) -> Self {
        Self { is_complete: Arc::new(body.is_end_stream().into()), body }
    }
}

impl Body for ObservedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.is_complete.store(frame.is_none() || self.body.is_end_stream(), Ordering::Relaxed);
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Ends the output of `socket`, and discards its input until that ends or stalls.
pub(crate) async fn discard_input(socket: &TcpStream) -> std::io::Result<()> {
    socket2::SockRef::from(socket).shutdown(Shutdown::Write)?;
    let mut discarded_bytes = 0;
    while discarded_bytes < MAX_DISCARDED_BYTES {
        timeout(OPERATION_TIMEOUT, socket.readable()).await??;
        match socket.try_read(&mut [0; BUFFER_BYTES]) {
            Ok(0) => break,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => discarded_bytes += result? as u64,
        }
        tokio::task::coop::consume_budget().await;
    }
    Ok(())
}
