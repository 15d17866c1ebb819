//! The intervals and timeouts that all components share.
//!
//! A component defines its own only where it needs another value for a stated reason. None of these
//! affects an outcome or the replicated state.

use std::time::Duration;

/// How often a local condition is checked, or a measurement is sampled.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a message is repeated that its receiver may have missed, or a peer is queried for news.
pub const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// How often state that changes slowly is read or announced again, and a failed operation is retried.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a peer, a caller or a thread that should act promptly is awaited before work goes on without
/// it. It exceeds a change of leader and the replacement of a silent executor.
pub const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A connection, and each step of its handshake, fails after this long without a byte from the peer.
/// Restart it at each sign of progress, so that a slow link costs only time.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the reader of a checkpoint renews its lease on each replica.
pub const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// A call's default timeout. Work without progress for this long has stalled, and nobody waits for a
/// response or a cached result that is older.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of an operation with several calls or steps, such as a command or an HTTP exchange.
pub const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a connection, a lease or a record is kept without any use or progress.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Stands for a timeout that never passes, which an `Instant` cannot represent.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
