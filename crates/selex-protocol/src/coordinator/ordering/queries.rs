//! Checks a query against the registry. The tracking half has the answers.

use selex_types::{Query, QueryResponse, ServerMessage};

use super::OrderingHalf;
use crate::coordinator::Requester;
use crate::coordinator::exchange::OrderingEvent;
use crate::coordinator::history::{ChangeQuery, ProofQuery};

impl OrderingHalf {
    pub(super) fn authorize_query(&mut self, requester: Requester, query: Query) {
        let (state, is_ready) = (&self.context.state, self.context.is_ready());
        let find_access = |client| state.registry.get(client)?.find_access(requester.key?);
        let event = match query {
            Query::Status | Query::Membership => Some(OrderingEvent::Query(requester, query)),
            Query::KeyAccess { client } => match find_access(client) {
                Some(access) => {
                    return self.respond_to_query(requester, QueryResponse::KeyAccess(access));
                }
                None => None,
            },
            Query::Changes { client, after, is_cluster_known } => {
                find_access(client).map(|access| {
                    OrderingEvent::ChangeQuery(ChangeQuery {
                        requester,
                        client,
                        roles: access.roles,
                        after,
                        is_cluster_known,
                        applied: state.position.sequence,
                        is_ready,
                    })
                })
            }
            Query::Proof { client, sequence } => find_access(client).map(|access| {
                OrderingEvent::ProofQuery(ProofQuery { requester, client, access, sequence })
            }),
            _ => (requester.key)
                .is_some_and(|key| state.registry.get_administrator_keys().contains(&key))
                .then_some(OrderingEvent::Query(requester, query)),
        };
        match event {
            Some(event) => self.outbox.send_to_tracking(event),
            None if is_ready => self.respond_to_query(requester, QueryResponse::Unauthorized),
            None => self.respond_to_query(requester, QueryResponse::NotReady),
        }
    }

    fn respond_to_query(&mut self, requester: Requester, response: QueryResponse) {
        let message = ServerMessage::QueryResponse { query_id: requester.query_id, response };
        self.outbox.send_to_client(requester.connection, message);
    }
}
