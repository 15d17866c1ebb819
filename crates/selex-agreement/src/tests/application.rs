//! An application that orders numbered requests, and records and checks every delivery.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use selex_types::limits::MEMBERSHIP_ACTIVATION_DELAY;
use selex_types::{Block, Height, Membership, Timestamp};
use tokio::time::Instant;

use crate::{Application, BlockId, Handle, Verdict};

/// What all replicas share: the clients' requests, and the order as first delivered.
#[derive(Default)]
pub struct World {
    /// Indexed by request.
    pub submitted_at: Vec<Instant>,
    /// Indexed by request: the time until its first delivery.
    pub latencies: Vec<Duration>,
    /// Each block, with the number of requests up to it.
    pub order: BTreeMap<Height, (BlockId, usize)>,
    /// Each is scheduled by the block `MEMBERSHIP_ACTIVATION_DELAY` before its first.
    pub memberships: Vec<Membership>,
    pub padding_bytes: usize,
    /// Indexed by instance.
    pub replicas: Vec<ReplicaState>,
}

#[derive(Clone, Copy, Default)]
pub struct ReplicaState {
    pub applied_height: Height,
    pub behavior: Behavior,
    pub check_count: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Behavior {
    #[default]
    Correct,
    ProposesNothing,
    RepeatsParent,
    ProposesInvalidBlocks,
    ProposesLate(Duration),
    WithholdsAcknowledgements,
}

impl World {
    /// Returns the memberships that a replica at `height` knows: the active one, and a later one.
    pub fn list_memberships(&self, height: Height) -> Vec<Membership> {
        let count_before = |limit: u64| {
            self.memberships.partition_point(|membership| membership.first_height.0 <= limit)
        };
        let active_index = count_before(height.0 + 1) - 1;
        self.memberships[active_index..count_before(height.0 + MEMBERSHIP_ACTIVATION_DELAY)]
            .to_vec()
    }

    /// Returns the number of requests up to the last of `ancestors`.
    fn count_requests(&self, instance: usize, height: Height, ancestors: &[Block]) -> usize {
        let delivered_height = Height(height.0 - 1 - ancestors.len() as u64);
        assert!(delivered_height <= self.replicas[instance].applied_height);
        let ends = ancestors.iter().filter_map(decode_range).map(|(_, end)| end);
        ends.fold(self.order[&delivered_height].1, usize::max)
    }
}

/// A payload is the range of requests that it orders, and padding.
fn decode_range(block: &Block) -> Option<(usize, usize)> {
    selex_types::decode(block.payload.get(..16)?).ok()
}

pub struct TestApplication {
    pub world: Arc<Mutex<World>>,
    pub instance: usize,
    pub handle: Handle,
}

impl Application for TestApplication {
    fn propose(
        &mut self,
        height: Height,
        _time: Timestamp,
        ancestors: Vec<Block>,
    ) -> BoxFuture<'static, selex_types::ProposedPayload> {
        let world = self.world.lock();
        let start = world.count_requests(self.instance, height, &ancestors);
        let end = world.submitted_at.len();
        let behavior = world.replicas[self.instance].behavior;
        let encode =
            |start: usize| selex_types::encode(&(start, end, vec![0u8; world.padding_bytes]));
        let payload = match behavior {
            Behavior::ProposesInvalidBlocks => encode(start + 1),
            Behavior::RepeatsParent => super::REPEAT_PARENT,
            _ if start == end || behavior == Behavior::ProposesNothing => Bytes::new(),
            _ => encode(start),
        };
        Box::pin(async move {
            if let Behavior::ProposesLate(delay) = behavior {
                tokio::time::sleep(delay).await;
            }
            payload.into()
        })
    }

    fn verify(
        &mut self,
        block: Block,
        _: crate::BatchCopies,
        ancestors: Vec<Block>,
    ) -> BoxFuture<'static, Verdict> {
        let mut world = self.world.lock();
        world.replicas[self.instance].check_count += 1;
        let request_count = world.count_requests(self.instance, block.height, &ancestors);
        let is_valid = decode_range(&block).is_none_or(|(start, _)| start == request_count);
        Box::pin(std::future::ready(if is_valid { Verdict::Valid } else { Verdict::Invalid }))
    }

    fn deliver(&mut self, block: Block) {
        let world = &mut *self.world.lock();
        let id = BlockId { height: block.height, digest: block.digest, time: block.time };
        let (parent, start) = world.order[&Height(block.height.0 - 1)];
        let range = decode_range(&block).unwrap_or((start, start));
        assert_eq!(range.0, start, "an invalid block is final");
        assert!(block.time > parent.time);
        assert_eq!(
            world.order.entry(block.height).or_insert((id, range.1)).0,
            id,
            "the order forked"
        );
        for request in world.latencies.len()..range.1 {
            world.latencies.push(world.submitted_at[request].elapsed());
        }
        let replica = &mut world.replicas[self.instance];
        assert!(block.height <= replica.applied_height.next(), "delivery has a gap");
        replica.applied_height = replica.applied_height.max(block.height);
        let first_height = Height(block.height.0 + MEMBERSHIP_ACTIVATION_DELAY);
        if let Some(next) = world.memberships.iter().find(|next| next.first_height == first_height)
        {
            self.handle.schedule_membership(next.clone());
        }
        if replica.behavior != Behavior::WithholdsAcknowledgements {
            self.handle.acknowledge_blocks(block.height);
        }
    }
}
