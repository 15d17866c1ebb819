//! The listener's side of the handshake.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use selex_filesystem::limit_by_open_files;
use selex_types::{VersionRange, decode};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, ToSocketAddrs, lookup_host};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;

use crate::connection::{Stream, send_refusal};
use crate::connection_limit::ConnectionLimit;
use crate::conversion::FrameConverter;
use crate::dialer::MAX_BACKOFF;
use crate::endpoint::{Hello, prepare_socket};
use crate::{Connection, Endpoint, FrameOrigin, Purpose, TransportError, tls};

/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// What the stores and the other ports can need of the limit on open files.
const RESERVED_FILE_COUNT: usize = 9216;

/// The bounds of a listener. A low limit on open files lowers them, so that connections cannot take
/// the descriptors that the stores need.
#[derive(Clone, Copy, Debug)]
pub struct ListenerCapacity {
    max_connection_count: usize,
    /// One more handshake aborts another, so stalled dialers cannot lock others out.
    max_handshake_count: usize,
}

impl ListenerCapacity {
    fn new(max_connection_count: usize, max_handshake_count: usize) -> Self {
        Self {
            max_connection_count: limit_by_open_files(max_connection_count, 4),
            max_handshake_count: limit_by_open_files(max_handshake_count, 16),
        }
    }

    /// For a coordinator's peers and workers.
    pub fn for_peers() -> Self {
        Self::new(1024, 256)
    }

    /// For a coordinator's clients, which may all connect at once.
    pub fn for_clients() -> Self {
        const MAX_COUNT: usize = 16_384;
        let mut capacity = Self::new(MAX_COUNT, 4096);
        let file_count = limit_by_open_files(MAX_COUNT + RESERVED_FILE_COUNT, 1);
        let unreserved_count = file_count.saturating_sub(RESERVED_FILE_COUNT);
        capacity.max_connection_count = capacity.max_connection_count.max(unreserved_count);
        capacity
    }
}

/// Accepts connections, and runs their handshakes concurrently.
pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    context: HandshakeContext,
    handshakes: JoinSet<Result<Connection, TransportError>>,
    handshakes_by_age: Vec<(IpAddr, AbortHandle)>,
    max_handshake_count: usize,
}

#[derive(Clone)]
struct HandshakeContext {
    endpoint: Endpoint,
    acceptor: TlsAcceptor,
    limit: ConnectionLimit,
}

impl Listener {
    /// Listens on `address` (`host:port`).
    ///
    /// # Panics
    /// If `endpoint` has no key.
    pub async fn bind(endpoint: &Endpoint, address: &str) -> Result<Self, TransportError> {
        Self::bind_with_capacity(endpoint, address, ListenerCapacity::new(4096, 256)).await
    }

    /// Does what [`Self::bind`] does, with other bounds.
    pub async fn bind_with_capacity(
        endpoint: &Endpoint,
        address: &str,
        capacity: ListenerCapacity,
    ) -> Result<Self, TransportError> {
        let key = endpoint.key.as_deref().expect("a listening endpoint has a key");
        let socket = bind_socket(address)
            .await
            .map_err(|cause| TransportError::Bind { address: address.to_owned(), cause })?;
        Ok(Self {
            local_address: socket.local_addr()?,
            socket,
            context: HandshakeContext {
                endpoint: endpoint.clone(),
                acceptor: Arc::new(tls::build_server_config(key)).into(),
                limit: ConnectionLimit::new(capacity.max_connection_count),
            },
            handshakes: JoinSet::new(),
            handshakes_by_age: Vec::new(),
            max_handshake_count: capacity.max_handshake_count,
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the next connection of this cluster and wire version. Its dialer waits until the
    /// caller has checked its purpose and key, and calls [`Connection::split`] or
    /// [`Connection::refuse`]. Cancel-safe.
    pub async fn accept(&mut self) -> Connection {
        loop {
            tokio::select! {
                biased;
                Some(result) = self.handshakes.join_next() => match result {
                    Ok(Ok(connection)) => return connection,
                    Ok(Err(error)) => tracing::debug!(%error, "inbound handshake failed"),
                    Err(_) => tracing::debug!("inbound handshake was displaced by a newer one"),
                },
                // An aborted handshake holds its socket until it is joined.
                socket = accept_socket(&self.socket), if self.handshakes.len() <= self.max_handshake_count => {
                    self.start_handshake(socket)
                }
            }
        }
    }

    fn start_handshake(&mut self, socket: TcpStream) {
        let Ok(peer_address) = socket.peer_addr() else { return };
        self.handshakes_by_age.retain(|(_, handshake)| !handshake.is_finished());
        if self.handshakes_by_age.len() >= self.max_handshake_count.max(1) {
            let index = select_displaced(self.handshakes_by_age.iter().map(|(host, _)| *host));
            self.handshakes_by_age.remove(index).1.abort();
        }
        let handshake = self.context.clone().run_handshake(socket);
        let task = self.handshakes.spawn(async {
            // Behind a proxy, a connection is accepted up to a round trip before its first bytes
            // arrive, so the handshake takes two round trips on this side too.
            let timeout = 2 * selex_types::PROGRESS_TIMEOUT;
            let result = tokio::time::timeout(timeout, handshake).await;
            result.map_err(|_| TransportError::HandshakeTimeout(timeout))?
        });
        self.handshakes_by_age.push((peer_address.ip(), task));
    }
}

/// Returns the index of the handshake to abort, given the hosts of all, oldest first.
///
/// It is the median one of the hosts with the most. The older ones thus finish however many dialers
/// retry, and a new one outlasts many arrivals.
fn select_displaced(hosts: impl Iterator<Item = IpAddr> + Clone) -> usize {
    let mut counts = HashMap::<IpAddr, usize>::new();
    hosts.clone().for_each(|host| *counts.entry(host).or_default() += 1);
    let max_count = counts.values().max();
    let candidates =
        Vec::from_iter(hosts.enumerate().filter(|(_, host)| counts.get(host) == max_count));
    candidates[candidates.len() / 2].0
}

impl HandshakeContext {
    async fn run_handshake(self, socket: TcpStream) -> Result<Connection, TransportError> {
        let peer_address = socket.peer_addr()?;
        let mut stream: Stream = self.acceptor.accept(prepare_socket(socket)?).await?.into();
        let mut hello = [0; Hello::ENCODED_BYTES];
        stream.read_exact(&mut hello).await?;
        let verdict = check_hello(&hello, &self.endpoint).and_then(|(purpose, converter)| {
            let mut permit = self.limit.acquire_permit(peer_address.ip())?;
            permit.client_token = (purpose == Purpose::Client)
                .then(|| self.endpoint.acquire_client_token(converter.version));
            Ok((purpose, converter, permit))
        });
        let peer_key = tls::get_peer_key(stream.get_ref().1);
        match verdict {
            Ok((purpose, converter, permit)) => Ok(Connection {
                converter,
                is_dialer_anonymous: peer_key.is_none(),
                peer_key,
                stream,
                peer_address,
                purpose,
                listener_permit: Some(permit),
                sent_bytes: self.endpoint.sent_bytes,
            }),
            Err(reason) => {
                send_refusal(&mut stream, &reason).await?;
                Err(TransportError::Refused(reason))
            }
        }
    }
}

/// Does what [`TcpListener::bind`] does, with a backlog that holds a burst of connections.
pub async fn bind_socket(address: impl ToSocketAddrs) -> io::Result<TcpListener> {
    let listen = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let no_address = Err(io::Error::other("the host name has no address"));
    lookup_host(address)
        .await?
        .fold(no_address, |result, address| result.or_else(|_| listen(address)))
}

/// Returns the next socket of `listener`, and retries after errors. Cancel-safe.
pub async fn accept_socket(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => {
                tracing::warn!(%error, address = ?listener.local_addr().ok(), "accept failed");
                tokio::time::sleep(MAX_BACKOFF).await;
            }
        }
    }
}

fn check_hello(
    bytes: &[u8; Hello::ENCODED_BYTES],
    endpoint: &Endpoint,
) -> Result<(Purpose, FrameConverter), String> {
    let cluster = endpoint.cluster;
    let hello: Hello = decode(bytes).map_err(|error| error.to_string())?;
    if hello.cluster != cluster {
        return Err(format!(
            "the dialer belongs to cluster {} and the listener to {cluster}; check the address",
            hello.cluster
        ));
    }
    let Hello { min_version: min, newer_version_count, purpose, .. } = hello;
    let offered = VersionRange { min, max: min.saturating_add(newer_version_count) };
    let protocol = (endpoint.select_protocol)(purpose);
    let outbound = FrameOrigin { purpose, is_from_dialer: false };
    let converter = protocol.negotiate_version(offered, outbound).ok_or_else(|| {
        let own = protocol.get_versions();
        let older = if offered.max < own.min { "dialer" } else { "listener" };
        format!("the dialer has wire version {offered} and the listener {own}; upgrade the {older}")
    })?;
    Ok((purpose, converter))
}

#[cfg(test)]
mod tests {
    use selex_types::ClusterId;

    use super::*;

    #[tokio::test]
    async fn eviction_closes_a_connection() {
        let key = selex_types::SecretKey::generate();
        let endpoint = Endpoint::new(ClusterId([1; 16]), Some(&key));
        let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
        let (address, limit) = (listener.local_address(), ConnectionLimit::new(4096));
        listener.context.limit = limit.clone();
        let acquire_permit = |host| limit.acquire_permit(host).unwrap();
        let _older_permit = acquire_permit(address.ip());
        let address = address.to_string();
        let (dialer, (_sender, mut receiver)) =
            tokio::join!(endpoint.connect(&address, key.public_key(), Purpose::Client), async {
                listener.accept().await.split(crate::Limits::new(8, 8))
            });
        let (_dialer_sender, mut dialer_receiver) = dialer.unwrap().split(crate::Limits::new(8, 8));
        let hosts = (0..4095).map(|index| std::net::Ipv4Addr::from_bits(0x7f01_0000 + index));
        let _permits: Vec<_> = hosts.map(|host| acquire_permit(host.into())).collect();
        assert!(matches!(receiver.receive().await, Err(TransportError::Evicted)));
        assert!(dialer_receiver.receive().await.is_err());
    }

    #[test]
    fn other_wire_version_is_refused_by_number() {
        let endpoint = Endpoint::new(ClusterId([9; 16]), None);
        // What release 0.4 sends.
        let hello = selex_types::encode(&(5u16, endpoint.cluster, Purpose::Client));
        let reason = check_hello(&hello[..].try_into().unwrap(), &endpoint).err().unwrap();
        assert!(reason.contains("dialer has wire version 5 and"), "{reason}");
        assert!(reason.ends_with("upgrade the dialer"), "{reason}");
    }
}
