//! Outstanding queries, each to one replica.

use std::collections::HashMap;

use bytes::Bytes;
use selex_types::{ClientMessage, Query, QueryResponse, ReplicaId, encode};
use tokio::sync::oneshot;

use crate::QueryError;

pub(crate) type Responder = oneshot::Sender<Result<QueryResponse, QueryError>>;

#[derive(Default)]
pub(crate) struct Queries {
    next_id: u64,
    pending: HashMap<(ReplicaId, u64), (Bytes, Responder)>,
}

impl Queries {
    /// Returns the frame to send.
    pub fn start_query(&mut self, replica: ReplicaId, query: Query, responder: Responder) -> Bytes {
        self.pending.retain(|_, (_, responder)| !responder.is_closed());
        self.next_id += 1;
        let frame = encode(&ClientMessage::Query { query_id: self.next_id, query });
        self.pending.insert((replica, self.next_id), (frame.clone(), responder));
        frame
    }

    /// Returns the frames of the queries that wait for a connection to `replica`.
    pub fn iter_frames(&self, replica: ReplicaId) -> impl Iterator<Item = Bytes> {
        let queries = self.pending.iter().filter(move |((recipient, _), _)| *recipient == replica);
        queries.map(|(_, (frame, _))| frame.clone())
    }

    pub fn handle_response(&mut self, replica: ReplicaId, query_id: u64, response: QueryResponse) {
        if let Some((_, responder)) = self.pending.remove(&(replica, query_id)) {
            // A caller that is gone needs no response.
            let _ = responder.send(match response {
                QueryResponse::Unauthorized => Err(QueryError::Unauthorized { replica }),
                QueryResponse::NotReady => {
                    Err(QueryError::Unreachable { replica, cause: "it is catching up".into() })
                }
                response => Ok(response),
            });
        }
    }

    pub fn handle_disconnected(&mut self, replica: ReplicaId, cause: &str) {
        for (_, (_, responder)) in self.pending.extract_if(|key, _| key.0 == replica) {
            let _ = responder.send(Err(QueryError::Unreachable { replica, cause: cause.into() }));
        }
    }
}
