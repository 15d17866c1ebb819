//! A caller's connection, which hyper reads and writes while handlers observe it.
//!
//! hyper knows neither how long a request has waited in the kernel, nor of a disconnect behind
//! bytes that it has not parsed. The kernel knows both.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Sleep, sleep};

/// How long a caller may accept no byte of a response.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request is still served after the end of its connection's input. The caller may have
/// shut down only its sending side, and wait for the response.
const HALF_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The `tcpi_state` of a connection that neither side has shut down.
const TCP_ESTABLISHED: u8 = 1;

/// The origin of one HTTP request.
#[derive(Clone)]
pub(crate) struct Caller {
    socket: Arc<TcpStream>,
    /// While it is true, the connection is not evicted.
    is_active: watch::Sender<bool>,
    /// When the request's headers reached this machine.
    pub received_at: Instant,
}

impl Caller {
    pub fn new(socket: Arc<TcpStream>, is_active: watch::Sender<bool>) -> io::Result<Self> {
        let now = Instant::now();
        let age = Duration::from_millis(get_tcp_info(&socket)?.tcpi_last_data_recv.into());
        Ok(Self { socket, is_active, received_at: now - age })
    }

    /// Returns whether the caller has closed the connection, or its sending side.
    pub fn is_disconnected(&self) -> bool {
        !get_tcp_info(&self.socket).is_ok_and(|info| info.tcpi_state == TCP_ESTABLISHED)
    }

    /// Returns `None` if `future` is pending [`HALF_CLOSE_TIMEOUT`] after a disconnect.
    pub async fn run_until_disconnected<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let disconnect = async {
            // Unlike `READABLE`, it ignores unread bytes. The socket is not registered for urgent
            // data, so only the end of its input completes it.
            let _ = self.socket.ready(Interest::PRIORITY).await;
            sleep(HALF_CLOSE_TIMEOUT).await;
        };
        self.is_active.send_replace(true);
        let output = tokio::select! {
            biased;
            output = future => Some(output),
            () = disconnect => None,
        };
        self.is_active.send_replace(false);
        output
    }
}

#[expect(unsafe_code, reason = "no dependency wraps TCP_INFO")]
fn get_tcp_info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, pointer) = (socket.as_raw_fd(), (&raw mut info).cast());
        match libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
        {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// hyper's handle of a shared socket. A write fails after [`WRITE_TIMEOUT`] without progress.
pub(crate) struct SocketIo {
    socket: Arc<TcpStream>,
    write_timer: Option<Pin<Box<Sleep>>>,
}

impl SocketIo {
    pub fn new(socket: Arc<TcpStream>) -> Self {
        Self { socket, write_timer: None }
    }
}

impl AsyncRead for SocketIo {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_read_ready(context))?;
            match self.socket.try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for SocketIo {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        while self.socket.poll_write_ready(context)?.is_ready() {
            match self.socket.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => {
                    self.write_timer = None;
                    return Poll::Ready(result);
                }
            }
        }
        let timer = self.write_timer.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(socket2::SockRef::from(&*self.socket).shutdown(std::net::Shutdown::Write))
    }
}
