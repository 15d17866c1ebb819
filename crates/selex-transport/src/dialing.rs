//! Opens a TCP connection to a host name or an address.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_types::PROGRESS_TIMEOUT;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::TransportError;

/// Takes as long as the system's resolver does, which has its own timeouts.
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    // Tokio's blocking pool would panic if it cannot create a thread, and its shutdown would wait
    // for the lookup.
    let (address, (sender, receiver)) = (address.to_owned(), oneshot::channel());
    let resolve = move || sender.send(address.to_socket_addrs().map(Vec::from_iter));
    std::thread::Builder::new().name("resolver".into()).spawn(resolve)?;
    receiver.await.map_err(io::Error::other)?
}

/// Returns the first connection that succeeds. Each address gets `timeout`.
pub(crate) async fn connect_to_any(
    addresses: &[SocketAddr],
    local_address: Option<IpAddr>,
    timeout: Duration,
) -> Result<TcpStream, TransportError> {
    let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::Error::other("the host name has no address").into();
    loop {
        attempts.extend(
            untried.next().map(|&address| connect_to_address(address, local_address, timeout)),
        );
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            // The next address is then tried too, as in RFC 8305.
            () = sleep(crate::dialer::MAX_BACKOFF), if untried.len() > 0 => {}
        }
    }
}

async fn connect_to_address(
    address: SocketAddr,
    local_address: Option<IpAddr>,
    timeout: Duration,
) -> Result<TcpStream, TransportError> {
    // TCP retransmits a lost SYN after 1 s and then backs off, so a new attempt is faster.
    let second_attempt = async {
        sleep(PROGRESS_TIMEOUT / 2).await;
        connect_socket(address, local_address).await
    };
    tokio::select! {
        biased;
        result = connect_socket(address, local_address) => Ok(result?),
        () = sleep(timeout) => Err(TransportError::HandshakeTimeout(timeout)),
        result = second_attempt => Ok(result?),
    }
}

async fn connect_socket(
    address: SocketAddr,
    local_address: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(local_address) = local_address {
        socket.bind((local_address, 0).into())?;
    }
    socket.connect(address).await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_does_not_hide_the_next() {
        // A listener with a full backlog drops each SYN.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listeners =
            [socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let socket = connect_to_any(&addresses, None, Duration::from_secs(20)).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), addresses[1]);
    }
}
