//! A bound HTTP server.

use std::net::SocketAddr;

use axum::Router;
use axum::serve::ListenerExt;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::StartError;

pub struct Server {
    listener: TcpListener,
    local_address: SocketAddr,
    router: Router,
}

impl Server {
    pub(crate) async fn bind(address: SocketAddr, router: Router) -> Result<Self, StartError> {
        let convert_error = |cause| StartError::Bind { address, cause };
        let listener = TcpListener::bind(address).await.map_err(convert_error)?;
        Ok(Self { local_address: listener.local_addr().map_err(convert_error)?, listener, router })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves until SIGINT or SIGTERM. The requests in progress then get until their timeout, or
    /// until a second signal.
    pub async fn serve_until_signal(self) -> std::io::Result<()> {
        let (first_signal, second_signal) = (wait_for_signals(1)?, wait_for_signals(2)?);
        tokio::select! {
            result = self.serve(first_signal) => result,
            () = second_signal => Ok(()),
        }
    }

    /// Serves until `shutdown` completes and the requests in progress are answered.
    pub async fn serve(
        self,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) -> std::io::Result<()> {
        // A socket that refuses the option is already closed.
        let listener = self.listener.tap_io(|socket| drop(socket.set_nodelay(true)));
        axum::serve(listener, self.router).with_graceful_shutdown(shutdown).await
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
