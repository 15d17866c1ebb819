use selex_types::{FetchMessage, FetchResource, ReplicaId};

use super::{Behavior, Rewritten, Sender, send_at_once};

/// Refuses every fetch as busy, whether or not it has the version.
#[derive(Debug)]
pub struct AlwaysBusy;

impl Behavior for AlwaysBusy {
    fn rewrite_fetch_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        message: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        send_at_once(match message {
            FetchMessage::Response { fetch_id, .. } => {
                FetchMessage::Busy { fetch_id, resource: FetchResource::Disk }
            }
            _ => message,
        })
    }
}
