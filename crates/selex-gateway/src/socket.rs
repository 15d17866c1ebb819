//! A caller's connection, which hyper reads and writes while handlers observe it.
//!
//! hyper knows neither how long a request has waited in the kernel, nor of a disconnect behind
//! bytes that it has not parsed. The kernel knows both.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use selex_client::CallContext;
use selex_types::timing::{GRACE_PERIOD, OPERATION_TIMEOUT};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Sleep, sleep, sleep_until};

use crate::pipelining::InputOffsets;
use crate::stalls::StallDetector;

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
    pub fn new(
        socket: Arc<TcpStream>,
        received_at: Instant,
        is_active: watch::Sender<bool>,
    ) -> Self {
        Self { socket, is_active, received_at }
    }

    /// Returns the context of a call that ends `timeout` after the request's arrival, or with a disconnect.
    /// The call is ready only now, so the time that its body took does not count as overload.
    pub fn create_context(&self, timeout: Duration) -> CallContext {
        let caller = self.clone();
        CallContext {
            started_at: self.received_at,
            ready_at: Some(Instant::now()),
            timeout,
            is_cancelled: Some(Arc::new(move || caller.is_disconnected())),
        }
    }

    /// Returns whether the caller has closed the connection, or its sending side.
    pub fn is_disconnected(&self) -> bool {
        !get_tcp_info(&self.socket).is_ok_and(|info| info.tcpi_state == TCP_ESTABLISHED)
    }

    /// Returns `None` if `future` is pending [`GRACE_PERIOD`] after a disconnect.
    pub async fn run_until_disconnected<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let disconnect = async {
            // Unlike `READABLE`, it ignores unread bytes. The socket is not registered for urgent
            // data, so only the end of its input completes it.
            let _ = self.socket.ready(Interest::PRIORITY).await;
            // The caller may have shut down only its sending side, and wait for the response.
            sleep(GRACE_PERIOD).await;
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

/// What a connection's input is at present.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InputPhase {
    /// A request's headers, which must be complete at this time.
    Headers(tokio::time::Instant),
    /// A body, whose timeout is its handler's.
    Body,
    /// Nothing, between two requests. A timeout could race with a load balancer's request.
    Idle,
}

impl InputPhase {
    pub fn start_headers() -> Self {
        Self::Headers(tokio::time::Instant::now() + OPERATION_TIMEOUT)
    }
}

/// hyper's handle of a shared socket. A write fails after [`OPERATION_TIMEOUT`] without progress, and
/// a read if a request's headers take that long.
pub(crate) struct SocketIo {
    socket: Arc<TcpStream>,
    pub phase: Arc<Mutex<InputPhase>>,
    pub offsets: Arc<Mutex<InputOffsets>>,
    header_timer: Option<Pin<Box<Sleep>>>,
    write_timer: Option<Pin<Box<Sleep>>>,
    /// When the bytes of the last read reached this machine, at the earliest.
    pub received_at: Arc<Mutex<Instant>>,
    stall_detector: StallDetector,
    /// No unread byte has arrived earlier.
    unread_since: Instant,
    /// Whether the next bytes may have waited behind earlier ones.
    has_backlog: bool,
}

impl SocketIo {
    pub fn new(socket: Arc<TcpStream>, stall_detector: StallDetector) -> Self {
        let now = Instant::now();
        Self {
            socket,
            phase: Arc::new(Mutex::new(InputPhase::start_headers())),
            offsets: Arc::default(),
            header_timer: None,
            write_timer: None,
            received_at: Arc::new(Mutex::new(now)),
            stall_detector,
            unread_since: now,
            has_backlog: false,
        }
    }

    fn read_input(&mut self, buffer: &mut ReadBuf) -> io::Result<()> {
        // Without input, the age would be that of the previous request.
        self.socket.try_io(Interest::READABLE, || self.peek_input(&mut [0]))?;
        // It precedes the read, which opens the receive window for newer segments.
        let now = Instant::now();
        let age = Duration::from_millis(get_tcp_info(&self.socket)?.tcpi_last_data_recv.into());
        let received_at = match std::mem::take(&mut self.has_backlog) {
            true => self.unread_since,
            false => self.stall_detector.find_stall_start(now - age).unwrap_or(now - age),
        };
        self.socket.try_read_buf(buffer)?;
        self.offsets.lock().record_input(buffer.filled());
        self.has_backlog = buffer.remaining() == 0;
        self.unread_since = if self.has_backlog { received_at } else { now };
        *self.received_at.lock() = received_at;
        let mut phase = self.phase.lock();
        if *phase == InputPhase::Idle && starts_request(buffer.filled()) {
            *phase = InputPhase::start_headers();
        }
        Ok(())
    }

    fn poll_header_timeout(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let InputPhase::Headers(deadline) = *self.phase.lock() else { return Poll::Pending };
        let timer = self.header_timer.insert(Box::pin(sleep_until(deadline)));
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn has_unread_request(&self) -> bool {
        let mut bytes = [0; 64];
        self.peek_input(&mut bytes)
            .is_ok_and(|count| count == bytes.len() || starts_request(&bytes[..count]))
    }

    #[expect(unsafe_code, reason = "socket2 peeks only into `MaybeUninit` bytes")]
    fn peek_input(&self, bytes: &mut [u8]) -> io::Result<usize> {
        // SAFETY: both slices have one layout, and `peek` writes only initialized bytes.
        let buffer = unsafe { &mut *(std::ptr::from_mut(bytes) as *mut [MaybeUninit<u8>]) };
        socket2::SockRef::from(&*self.socket).peek(buffer)
    }
}

/// Some callers send an empty line after a request, which starts no other.
fn starts_request(input: &[u8]) -> bool {
    input.iter().any(|byte| !b"\r\n".contains(byte))
}

impl AsyncRead for SocketIo {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        while self.socket.poll_read_ready(context)?.is_ready() {
            match self.read_input(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
        self.poll_header_timeout(context)
    }
}

impl AsyncWrite for SocketIo {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        // Input that precedes the response is a pipelined request.
        self.has_backlog = self.has_unread_request();
        while self.socket.poll_write_ready(context)?.is_ready() {
            match self.socket.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => {
                    self.write_timer = None;
                    return Poll::Ready(result);
                }
            }
        }
        let timer = self.write_timer.get_or_insert_with(|| Box::pin(sleep(OPERATION_TIMEOUT)));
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const IDLE_TIME: Duration = Duration::from_millis(500);

    #[tokio::test]
    async fn call_times_out_from_its_headers_but_is_ready_only_with_its_body() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let body_received_at = Instant::now();
        let headers_received_at = body_received_at - IDLE_TIME;
        let caller = Caller::new(socket.into(), headers_received_at, watch::Sender::new(true));
        let context = caller.create_context(Duration::MAX);
        assert_eq!(context.started_at, headers_received_at);
        assert!(context.ready_at >= Some(body_received_at), "{:?}", context.ready_at);
    }

    #[tokio::test]
    async fn only_input_other_than_empty_lines_before_a_response_dates_the_next_request() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};

        for (early_input, is_pipelined) in [("\r\n", false), ("\r\nG", true)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let socket = Arc::new(listener.accept().await.unwrap().0);
            let mut io = SocketIo::new(socket, StallDetector::default());
            client.write_all(early_input.as_bytes()).unwrap();
            sleep(IDLE_TIME).await;
            io.write_all(b"response").await.unwrap();
            let started_at = Instant::now();
            client.write_all(b"request").unwrap();
            assert!(io.read(&mut [0; 64]).await.unwrap() > 0);
            let is_dated_early = *io.received_at.lock() < started_at - IDLE_TIME / 2;
            assert_eq!(is_dated_early, is_pipelined, "{early_input:?}");
        }
    }

    /// A read consults the stall detector between the segment's age and its bytes, so blocking that
    /// lets a request arrive between the two.
    #[tokio::test]
    async fn request_that_arrives_during_a_read_is_not_dated_like_the_previous_one() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = Arc::new(listener.accept().await.unwrap().0);
        let detector = StallDetector::default();
        let mut io = SocketIo::new(socket, StallDetector::default());
        let mut bytes = [0; 8];
        client.write_all(b"1").unwrap();
        std::future::poll_fn(|context| {
            Pin::new(&mut io).poll_read(context, &mut ReadBuf::new(&mut bytes))
        })
        .await
        .unwrap();
        // The socket still counts as readable, and a new detector knows no stall.
        std::thread::sleep(IDLE_TIME);
        io.stall_detector = detector.clone();
        let (guard, started_at) = (detector.block_queries(), Instant::now());
        let mut buffer = ReadBuf::new(&mut bytes);
        let result = std::thread::scope(|scope| {
            let read = scope.spawn(|| io.read_input(&mut buffer));
            std::thread::sleep(Duration::from_millis(50));
            client.write_all(b"2").unwrap();
            drop(guard);
            read.join().unwrap()
        });
        if result.is_err() {
            std::future::poll_fn(|context| Pin::new(&mut io).poll_read(context, &mut buffer))
                .await
                .unwrap();
        }
        assert_eq!(buffer.filled(), b"2");
        assert!(*io.received_at.lock() > started_at - IDLE_TIME / 2);
    }
}
