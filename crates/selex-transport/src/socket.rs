//! A TCP socket that never raises SIGPIPE.
//!
//! Tokio's vectored write is `writev`, which does. A program that embeds the client, such as a Python
//! script, may have restored that signal's default action.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// rustls reads 4 KiB at a time. This buffer turns those reads into few system calls.
const READ_BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct Socket {
    pub stream: TcpStream,
    /// Without capacity, reads are unbuffered.
    buffer: Vec<u8>,
    buffer_offset: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, buffer: Vec::new(), buffer_offset: 0 }
    }

    /// Until this call, `stream` can be taken without a loss of input.
    pub fn enable_buffer(&mut self) {
        self.buffer.reserve_exact(READ_BUFFER_BYTES);
    }
}

pub(crate) fn send_slices(socket: &impl AsFd, slices: &[IoSlice]) -> io::Result<usize> {
    SockRef::from(socket).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL)
}

/// Makes TCP wait 40 ms for a write that can carry its next acknowledgement. Linux ends this mode whenever
/// that time passes, and then acknowledges each small message at once (journal/client-packets.md).
pub(crate) fn delay_acknowledgements(socket: &impl AsFd) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_quickack(false)?;
    Ok(())
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { stream, buffer, buffer_offset } = &mut *self;
        if buffer.capacity() == 0 {
            return Pin::new(stream).poll_read(context, output);
        }
        if *buffer_offset == buffer.len() {
            buffer.clear();
            *buffer_offset = 0;
            ready!(pin!(stream.read_buf(buffer)).poll(context))?;
        }
        let byte_count = output.remaining().min(buffer.len() - *buffer_offset);
        output.put_slice(&buffer[*buffer_offset..][..byte_count]);
        *buffer_offset += byte_count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let send = || send_slices(&self.stream, slices);
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;
    use tokio::signal::unix::{SignalKind, signal};

    use super::*;

    #[tokio::test]
    async fn write_to_a_closed_connection_raises_no_signal() {
        let mut signals = signal(SignalKind::pipe()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = crate::endpoint::prepare_socket(socket).unwrap();
        socket.shutdown().await.unwrap();
        let error = socket.write_vectored(&[IoSlice::new(b"a")]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::BrokenPipe);
        assert!(tokio::time::timeout(Duration::from_millis(200), signals.recv()).await.is_err());
    }
}
