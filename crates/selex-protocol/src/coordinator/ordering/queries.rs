//! Checks a query against the registry. The tracking half has the answers.

use selex_types::{Query, QueryResponse, ServerMessage};

use super::OrderingHalf;
use crate::coordinator::Requester;
use crate::coordinator::exchange::OrderingEvent;
use crate::coordinator::history::ChangeQuery;

impl OrderingHalf {
    pub(super) fn authorize_query(&mut self, requester: Requester, query: Query) {
        let (state, is_ready) = (&self.context.state, self.context.is_ready());
        let event = match query {
            Query::Status | Query::Membership => Some(OrderingEvent::Query(requester, query)),
            Query::Changes { client, after, is_cluster_known } => (state.registry.get(client))
                .filter(|record| !record.is_revoked && Some(record.profile.key) == requester.key)
                .map(|record| {
                    OrderingEvent::ChangeQuery(ChangeQuery {
                        requester,
                        client,
                        roles: record.profile.roles,
                        after,
                        is_cluster_known,
                        applied: state.position.sequence,
                        is_ready,
                    })
                }),
            _ => (requester.key)
                .is_some_and(|key| state.registry.get_administrator_keys().contains(&key))
                .then_some(OrderingEvent::Query(requester, query)),
        };
        match event {
            Some(event) => self.outbox.send_to_tracking(event),
            None => {
                let query_id = requester.query_id;
                let response =
                    if is_ready { QueryResponse::Unauthorized } else { QueryResponse::NotReady };
                let message = ServerMessage::QueryResponse { query_id, response };
                self.outbox.send_to_client(requester.connection, message);
            }
        }
    }
}
