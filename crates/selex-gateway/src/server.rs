//! A bound HTTP server.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::http::header;
use axum::serve::Listener;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use selex_filesystem::{limit_by_open_files, raise_open_file_limit};
use selex_types::timing::GRACE_PERIOD;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;

use crate::StartError;
use crate::socket::{Caller, InputPhase, SocketIo};
use crate::stalls::StallDetector;
use crate::unread_input::{ObservedBody, discard_input};

/// A further connection evicts an idle one, or waits in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 10_000;
/// Connections take at most half of the limit on open files. The rest is for the connections to the
/// replicas, and for files.
const OPEN_FILE_DIVISOR: u64 = 2;

pub struct Server {
    listener: TcpListener,
    local_address: SocketAddr,
    router: Router,
    max_connection_count: usize,
    /// The longest time that a handler takes.
    pub(crate) request_timeout: Duration,
    /// Runs after the last response.
    pub(crate) cleanup: BoxFuture<'static, ()>,
    /// Its timer runs while the server does.
    pub(crate) stall_detector: StallDetector,
}

impl Server {
    pub(crate) async fn bind(address: SocketAddr, router: Router) -> Result<Self, StartError> {
        let convert_error = |cause| StartError::Bind { address, cause };
        let listener = selex_transport::bind_socket(address).await.map_err(convert_error)?;
        let local_address = listener.local_addr().map_err(convert_error)?;
        Ok(Self {
            local_address,
            listener,
            router,
            max_connection_count: MAX_CONNECTION_COUNT,
            request_timeout: Duration::ZERO,
            stall_detector: StallDetector::default(),
            cleanup: Box::pin(async {}),
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves until SIGINT or SIGTERM. The requests in progress then get until their timeout, or
    /// until a second signal. It first raises the process's limit on open files.
    pub async fn serve_until_signal(self) -> std::io::Result<()> {
        if let Err(error) = raise_open_file_limit() {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        let (first_signal, second_signal) = (wait_for_signals(1)?, wait_for_signals(2)?);
        tokio::select! {
            () = self.serve_until(first_signal) => {}
            () = second_signal => {}
        }
        Ok(())
    }

    /// Serves until `shutdown` completes and the requests in progress are answered or overdue.
    pub async fn serve_until(mut self, shutdown: impl Future<Output = ()>) {
        let max_count = limit_by_open_files(self.max_connection_count, OPEN_FILE_DIVISOR);
        let (permits, eviction) = (Arc::new(Semaphore::new(max_count)), Arc::new(Notify::new()));
        let (connections, mut shutdown) = (GracefulShutdown::new(), pin!(shutdown));
        let mut builder = http1::Builder::new();
        // hyper's header timeout also runs between requests.
        builder.header_read_timeout(None).half_close(true);
        let (stall_detector, mut timer_task) = (self.stall_detector.clone(), JoinSet::new());
        timer_task.spawn(stall_detector.clone().run_timer());
        loop {
            let accept = async {
                let (socket, _) = Listener::accept(&mut self.listener).await;
                if permits.available_permits() == 0 {
                    eviction.notify_one();
                }
                (permits.clone().acquire_owned().await, socket)
            };
            let (permit, socket) = tokio::select! {
                accepted = accept => accepted,
                () = &mut shutdown => break,
            };
            // A socket that refuses the option is already closed.
            let _ = socket.set_nodelay(true);
            let (socket, router) =
                (Arc::new(socket), TowerToHyperService::new(self.router.clone()));
            let io = TokioIo::new(SocketIo::new(socket.clone(), stall_detector.clone()));
            let (received_at, phase) = (io.inner().received_at.clone(), io.inner().phase.clone());
            let offsets = io.inner().offsets.clone();
            let (activity, is_active) = watch::channel(false);
            let caller = Caller::new(socket.clone(), *received_at.lock(), activity.clone());
            let service = service_fn(move |request: hyper::Request<Incoming>| {
                let (offsets, body_bytes) = (offsets.clone(), request.body().size_hint().exact());
                let (mut request, mut caller) = (request.map(ObservedBody::new), caller.clone());
                caller.received_at = *received_at.lock();
                request.extensions_mut().insert(caller);
                *phase.lock() = InputPhase::Body;
                let (phase, is_body_complete) = (phase.clone(), request.body().is_complete.clone());
                router.call(request).map_ok(move |mut response| {
                    *phase.lock() = match offsets.lock().end_request(body_bytes) {
                        true => InputPhase::start_headers(),
                        false => InputPhase::Idle,
                    };
                    // The connection ends, which a caller must know before it sends another request.
                    if !is_body_complete.load(Ordering::Relaxed) {
                        let value = header::HeaderValue::from_static("close");
                        response.headers_mut().insert(header::CONNECTION, value);
                    }
                    response
                })
            });
            let connection = connections.watch(builder.serve_connection(io, service));
            let eviction = wait_for_eviction(is_active, eviction.clone());
            tokio::spawn(async move {
                let serve = async {
                    // Malformed headers get a response too.
                    if connection.await.err().is_none_or(|error| error.is_parse()) {
                        activity.send_replace(false);
                        drop(discard_input(&socket).await);
                    }
                };
                tokio::select! {
                    biased;
                    () = serve => {}
                    () = eviction => {}
                }
                drop(permit);
            });
        }
        drop(self.listener);
        let timeout = self.request_timeout.saturating_add(GRACE_PERIOD);
        if tokio::time::timeout(timeout, connections.shutdown()).await.is_err() {
            tracing::warn!(?timeout, "closing connections that have not read their responses");
        }
        self.cleanup.await;
    }
}

/// Completes when an idle connection is notified through `eviction`, or has closed.
async fn wait_for_eviction(mut is_active: watch::Receiver<bool>, eviction: Arc<Notify>) {
    while is_active.wait_for(|is_active| !is_active).await.is_ok() {
        let notification = async {
            tokio::time::sleep(GRACE_PERIOD).await;
            eviction.notified().await;
        };
        tokio::select! {
            biased;
            _ = is_active.changed() => {}
            () = notification => return,
        }
    }
}

fn wait_for_signals(count: usize) -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        for _ in 0..count {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use selex_types::timing::OPERATION_TIMEOUT;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connection_with_incomplete_headers_is_closed() {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), Router::new()).await.unwrap();
        let mut socket = tokio::net::TcpStream::connect(server.local_address()).await.unwrap();
        let started_at = tokio::time::Instant::now();
        socket.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
        tokio::spawn(server.serve_until(std::future::pending()));
        // A reset closes the connection too.
        let _ = socket.read_to_end(&mut Vec::new()).await;
        assert!(started_at.elapsed() >= OPERATION_TIMEOUT);
    }

    async fn connect_to_empty_server() -> tokio::net::TcpStream {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), Router::new()).await.unwrap();
        let socket = tokio::net::TcpStream::connect(server.local_address()).await.unwrap();
        tokio::spawn(server.serve_until(std::future::pending()));
        socket
    }

    async fn read_headers(socket: &mut tokio::net::TcpStream) -> String {
        let mut response = Vec::new();
        while !response.ends_with(b"\r\n\r\n") {
            response.push(socket.read_u8().await.unwrap());
        }
        String::from_utf8(response).unwrap()
    }

    #[tokio::test]
    async fn connection_that_stalls_in_the_headers_of_a_later_request_is_closed() {
        let mut socket = connect_to_empty_server().await;
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        read_headers(&mut socket).await;
        socket.write_all(b"GET / HTTP/1.1\r\nHo").await.unwrap();
        tokio::time::pause();
        // The paused clock jumps to the next timer, so short ones let the server read first.
        for _ in 0..100_000 {
            if let Ok(result) = tokio::time::timeout(OPERATION_TIMEOUT, socket.read_u8()).await {
                return assert!(result.is_err());
            }
        }
        panic!("the connection is still open");
    }

    #[tokio::test]
    async fn connection_that_stalls_in_pipelined_headers_is_closed() {
        let mut socket = connect_to_empty_server().await;
        // hyper buffers the start of the second request, so no further read shows it.
        socket.write_all(b"GET / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nHo").await.unwrap();
        read_headers(&mut socket).await;
        tokio::time::pause();
        tokio::time::sleep(2 * OPERATION_TIMEOUT).await;
        let result = tokio::time::timeout(OPERATION_TIMEOUT, socket.read_u8()).await;
        assert!(result.expect("the connection is still open").is_err());
    }

    #[tokio::test]
    async fn caller_that_sends_its_whole_request_first_reads_an_early_response() {
        const BODY_BYTES: usize = 64 << 20;
        let length_header = format!("Content-Length: {BODY_BYTES}\r\n\r\n");
        for (header, expected) in [(&length_header[..], "404"), ("Large: ", "431")] {
            let mut socket = connect_to_empty_server().await;
            socket.write_all(format!("PUT / HTTP/1.1\r\n{header}").as_bytes()).await.unwrap();
            socket.write_all(&vec![b'a'; BODY_BYTES]).await.unwrap();
            let response = read_headers(&mut socket).await;
            assert!(response.starts_with(&format!("HTTP/1.1 {expected}")), "{response}");
            assert!(response.contains("connection: close"), "{response}");
        }
    }

    #[tokio::test]
    async fn keep_alive_connection_has_no_idle_timeout() {
        let mut socket = connect_to_empty_server().await;
        for _ in 0..2 {
            socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            read_headers(&mut socket).await;
            tokio::time::pause();
            tokio::time::sleep(Duration::from_secs(24 * 3600)).await;
            tokio::time::resume();
        }
    }

    #[tokio::test]
    async fn idle_connection_does_not_keep_a_caller_out() {
        let mut server = Server::bind(([127, 0, 0, 1], 0).into(), Router::new()).await.unwrap();
        server.max_connection_count = 1;
        let _idle = tokio::net::TcpStream::connect(server.local_address()).await.unwrap();
        let mut socket = tokio::net::TcpStream::connect(server.local_address()).await.unwrap();
        tokio::spawn(server.serve_until(std::future::pending()));
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        tokio::time::timeout(OPERATION_TIMEOUT / 2, socket.read_u8()).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn unread_response_holds_neither_its_connection_nor_the_shutdown() {
        const RESPONSE_BYTES: usize = 64 << 20;
        for is_shut_down in [false, true] {
            let router =
                Router::new().route("/", axum::routing::get(async || vec![0_u8; RESPONSE_BYTES]));
            let server = Server::bind(([127, 0, 0, 1], 0).into(), router).await.unwrap();
            let mut socket = tokio::net::TcpStream::connect(server.local_address()).await.unwrap();
            let (shutdown, signal) = tokio::sync::oneshot::channel::<()>();
            let task = tokio::spawn(server.serve_until(async { drop(signal.await) }));
            socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            socket.read_u8().await.unwrap();
            let _shutdown = Some(shutdown).filter(|_| !is_shut_down);
            tokio::time::pause();
            let timeout = if is_shut_down { GRACE_PERIOD } else { OPERATION_TIMEOUT };
            tokio::time::sleep(10 * timeout).await;
            tokio::time::resume();
            assert_eq!(task.is_finished(), is_shut_down);
            assert!(is_shut_down || socket.read_exact(&mut vec![0; RESPONSE_BYTES]).await.is_err());
        }
    }
}
