//! A process's identity, and the dialer's side of the handshake.
//!
//! After TLS, the dialer sends a [`Hello`]. The listener answers with a verdict: a `u16` length and
//! that many bytes of text, which is the reason for a refusal. An empty text is followed by one byte: the
//! newest wire version that both sides speak.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use selex_types::{ClusterId, PROGRESS_TIMEOUT, PublicKey, SecretKey, VersionRange, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::connection::Stream;
use crate::dialing::{connect_to_any, resolve_address};
use crate::socket::Socket;
use crate::{Connection, FrameOrigin, TransportError, WireProtocol, tls};

/// What a connection carries. One port can serve several purposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A client to a coordinator.
    Client,
    /// A coordinator to another replica's coordinator.
    Peer,
    /// A worker to its own coordinator.
    Worker,
    /// A worker or an administrator to a worker.
    Fetch,
    /// The same, for the transfer of a dataset.
    Dataset,
}

/// Every release has this encoding, so that a refusal can name the versions.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub min_version: u8,
    pub newer_version_count: u8,
    pub cluster: ClusterId,
    pub purpose: Purpose,
}

impl Hello {
    pub const ENCODED_BYTES: usize = 19;
}

/// The identity under which a process dials and listens. Clones share one byte counter.
#[derive(Clone)]
pub struct Endpoint {
    pub(crate) cluster: ClusterId,
    pub(crate) key: Option<Arc<SecretKey>>,
    pub(crate) sent_bytes: Arc<AtomicU64>,
    pub(crate) select_protocol: fn(Purpose) -> WireProtocol,
    /// Each accepted client connection holds a reference to the token of its wire version.
    client_tokens: Arc<Mutex<BTreeMap<u8, Arc<()>>>>,
    connector: TlsConnector,
    local_address: Option<IpAddr>,
}

impl Endpoint {
    /// Without a `key`, the endpoint dials anonymously and cannot listen.
    pub fn new(cluster: ClusterId, key: Option<&SecretKey>) -> Self {
        Self {
            cluster,
            key: key.cloned().map(Arc::new),
            sent_bytes: Arc::default(),
            select_protocol: WireProtocol::select,
            client_tokens: Arc::default(),
            connector: Arc::new(tls::build_client_config(key)).into(),
            local_address: None,
        }
    }

    /// Dials from `local_address`. With `None`, the operating system selects one.
    pub fn with_local_address(self, local_address: Option<IpAddr>) -> Self {
        Self { local_address, ..self }
    }

    /// Speaks the versions that `select_protocol` returns, instead of this build's.
    pub fn with_protocols(self, select_protocol: fn(Purpose) -> WireProtocol) -> Self {
        Self { select_protocol, ..self }
    }

    /// Returns the oldest wire version of the accepted client connections that are still open.
    pub fn find_oldest_client_version(&self) -> Option<u8> {
        let tokens = self.client_tokens.lock();
        tokens.iter().find(|(_, token)| Arc::strong_count(token) > 1).map(|(&version, _)| version)
    }

    pub(crate) fn acquire_client_token(&self, version: u8) -> Arc<()> {
        self.client_tokens.lock().entry(version).or_default().clone()
    }

    /// Returns the bytes of frames, with their headers, sent on all of this endpoint's connections.
    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Makes one attempt to connect to the holder of the key `expected` at `address` (`host:port`).
    /// Each of its three round trips has its own timeout.
    pub async fn connect(
        &self,
        address: &str,
        expected: PublicKey,
        purpose: Purpose,
    ) -> Result<Connection, TransportError> {
        let addresses = resolve_address(address).await?;
        let socket = connect_to_any(&addresses, self.local_address, PROGRESS_TIMEOUT).await?;
        let peer_address = socket.peer_addr()?;
        let name = ServerName::from(peer_address.ip());
        let mut stream: Stream =
            await_progress(self.connector.connect(name, prepare_socket(socket)?)).await?.into();
        let actual = tls::get_peer_key(stream.get_ref().1).ok_or(TransportError::Closed)?;
        if actual != expected {
            return Err(TransportError::KeyMismatch { expected, actual });
        }
        let protocol = (self.select_protocol)(purpose);
        let VersionRange { min, max } = protocol.get_versions();
        let hello = Hello {
            min_version: min,
            newer_version_count: max - min,
            cluster: self.cluster,
            purpose,
        };
        let reason = await_progress(async {
            stream.write_all(&encode(&hello)).await?;
            stream.flush().await?;
            let mut reason = vec![0; stream.read_u16_le().await?.into()];
            stream.read_exact(&mut reason).await.map(|_| reason)
        })
        .await?;
        if !reason.is_empty() {
            let reason = String::from_utf8_lossy(&reason).replace(char::is_control, " ");
            return Err(TransportError::Refused(reason));
        }
        let version = await_progress(stream.read_u8()).await?;
        let selected = VersionRange { min: version, max: version };
        let converter = protocol
            .negotiate_version(selected, FrameOrigin { purpose, is_from_dialer: true })
            .ok_or_else(|| {
                TransportError::Refused(format!(
                    "it selected wire version {version}, which was not offered"
                ))
            })?;
        Ok(Connection {
            converter,
            stream,
            peer_key: Some(actual),
            is_dialer_anonymous: self.key.is_none(),
            peer_address,
            purpose,
            listener_permit: None,
            sent_bytes: self.sent_bytes.clone(),
        })
    }
}

/// Runs one round trip of a handshake.
async fn await_progress<T>(
    step: impl Future<Output = std::io::Result<T>>,
) -> Result<T, TransportError> {
    let result = tokio::time::timeout(PROGRESS_TIMEOUT, step).await;
    Ok(result.map_err(|_| TransportError::HandshakeTimeout(PROGRESS_TIMEOUT))??)
}

pub(crate) fn prepare_socket(socket: TcpStream) -> std::io::Result<Socket> {
    socket.set_nodelay(true)?;
    // Unsent data stays in the send queue, where priorities and the age limit still apply.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(256 << 10)?;
    Ok(Socket::new(socket))
}
