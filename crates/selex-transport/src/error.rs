use std::time::Duration;

use selex_types::PublicKey;

/// Why a connection could not be established, or ended.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error(
        "cannot listen on {address}: {cause}; stop the process that uses it, or choose another"
    )]
    Bind { address: String, cause: std::io::Error },
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the handshake did not finish within {0:?}")]
    HandshakeTimeout(Duration),
    #[error("the peer has key {actual}, but {expected} is expected; check the membership")]
    KeyMismatch { expected: PublicKey, actual: PublicKey },
    #[error("the peer refused the connection: {0}")]
    Refused(String),
    #[error("a frame has {byte_count} bytes; the limit is {limit}")]
    FrameTooLarge { byte_count: usize, limit: usize },
    #[error("the send queue exceeded {limit} bytes, because the peer does not read fast enough")]
    QueueOverflow { limit: usize },
    #[error("the peer sent nothing for {0:?}")]
    IdleTimeout(Duration),
    #[error("the listener is full, and gave this connection's slot to a host that has fewer")]
    Evicted,
    #[error("the connection was closed")]
    Closed,
}

/// Why a frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("a frame has {byte_count} bytes; the send queue holds {limit}")]
    FrameTooLarge { byte_count: usize, limit: usize },
    #[error("the connection is closed")]
    Closed,
}
