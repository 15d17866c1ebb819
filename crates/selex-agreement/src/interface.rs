//! What the caller supplies: a network and an application.

use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use selex_types::{BatchOffset, Block, Height, ProposedPayload, ReplicaSet, Timestamp};

/// Ranges of a payload in ascending order, each with the location in a batch from which it was copied.
pub type BatchCopies = Vec<(Range<usize>, BatchOffset)>;

/// Authenticated, lossy, bounded links to the other replicas.
pub trait Network: Send + 'static {
    /// Queues `message` (at most 8 MiB) without blocking. `recipients` excludes this replica.
    fn send(&self, recipients: ReplicaSet, message: Bytes);
}

/// Builds, checks and consumes blocks.
///
/// One task calls all methods in order, and none may block. `ancestors` lists, oldest first, the
/// blocks after the last one passed to [`deliver`](Self::deliver), up to the parent. A returned
/// future may be dropped at any time.
pub trait Application: Send + 'static {
    /// Returns the payload of a new block, of at most `MAX_BLOCK_BYTES`. The block may never
    /// become final.
    ///
    /// An empty payload means that there is nothing to order: agreement asks again after the next
    /// [`Handle::notify_work`](crate::Handle::notify_work), or when an empty block is due.
    fn propose(
        &mut self,
        height: Height,
        time: Timestamp,
        ancestors: Vec<Block>,
    ) -> BoxFuture<'static, ProposedPayload>;

    /// Validates another replica's proposal. Its height, time and size are already checked.
    ///
    /// `copies` may be incomplete, and an entry replica can give two batches one identifier. So compare the
    /// bytes before reusing what is known about a batch.
    fn verify(
        &mut self,
        block: Block,
        copies: BatchCopies,
        ancestors: Vec<Block>,
    ) -> BoxFuture<'static, Verdict>;

    /// Receives each final block, in height order without gaps, except after
    /// [`Handle::skip_to`](crate::Handle::skip_to). At most
    /// [`DELIVERY_WINDOW`](crate::DELIVERY_WINDOW) blocks are unacknowledged.
    fn deliver(&mut self, block: Block);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    /// No correct replica proposes this block. The leader is suspected.
    Invalid,
    /// This replica does not vote for the block, but accepts it if a quorum does.
    Abstain,
}
