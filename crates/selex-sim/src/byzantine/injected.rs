//! The faults that real processes can be told to show: wrong results in collusion, wrong objects
//! and sync data, a changing mix of withheld messages, equivocation and slowness.

use selex_faults::{FaultContext, Faults, SLOW_EXECUTION_FACTOR};
use selex_protocol::coordinator::ConnectionId;
use selex_types::{FetchMessage, PeerMessage, ReplicaId, ServerMessage};

use super::{Behavior, Rewritten, Sender};
use crate::genesis::CLUSTER;

fn create_context(faults: Faults, sender: &Sender) -> FaultContext {
    FaultContext { faults, sender: sender.replica, now: selex_types::WallTime(sender.now.0) }
}

impl Behavior for Faults {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        create_context(*self, sender).rewrite_peer_message(CLUSTER, sender.key, recipient, message)
    }

    fn rewrite_client_message(
        &self,
        sender: &mut Sender,
        connection: ConnectionId,
        message: ServerMessage,
    ) -> Rewritten<ServerMessage> {
        create_context(*self, sender).rewrite_client_message(connection.0, message)
    }

    fn rewrite_fetch_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        message: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        create_context(*self, sender).rewrite_fetch_message(Some(recipient), message)
    }

    fn get_slowdown(&self) -> u32 {
        if self.slow { SLOW_EXECUTION_FACTOR } else { 1 }
    }
}
