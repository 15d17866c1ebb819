//! An administrator's connections to all coordinators.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use selex_config::{ClusterConfig, SourceCluster};
use selex_transport::{Endpoint, Purpose};
use selex_types::timing::OPERATION_TIMEOUT;
use selex_types::{
    CheckpointHeader, ClientMessage, ClusterId, DecodeError, Height, Member, Membership, Query,
    QueryResponse, Quorums, ReplicaId, SecretKey, ServerMessage, SyncRequest, SyncResponse, decode,
    decode_prefix, encode,
};

use super::channel::{Channel, RESPONSE_TIMEOUT};
use crate::error::{OperationError, Result};
use crate::trust::verify_trust;

/// A running cluster. It follows the membership of the checkpoints that it verifies.
/// Cloning is cheap.
#[derive(Clone)]
pub struct RemoteCluster {
    id: ClusterId,
    pub(crate) restored_from: Vec<SourceCluster>,
    pub(crate) endpoint: Endpoint,
    pub(crate) timeout: Duration,
    /// One element for each lease that exists.
    pub(super) leased_heights: Arc<Mutex<Vec<Height>>>,
    coordinators: Arc<RwLock<Coordinators>>,
}

type Response = Result<QueryResponse, DecodeError>;

struct Coordinators {
    membership: Membership,
    channels: Vec<Arc<Channel<Response>>>,
}

/// What the replicas offered as their stable checkpoints.
pub(crate) struct Offers {
    /// The distinct ones among the f + 1 highest with a valid certificate, highest first. A faulty
    /// replica can have a certificate of its own, but one of these is from a correct replica.
    pub headers: Vec<CheckpointHeader>,
    pub response_count: usize,
}

impl RemoteCluster {
    /// Starts connecting with an administrator's `key`. Must be called within a Tokio runtime.
    pub fn connect(config: &ClusterConfig, key: &SecretKey) -> Self {
        let cluster = Self::connect_to_members(config.id, config.membership.clone(), key);
        Self { restored_from: config.restored_from.clone(), ..cluster }
    }

    /// Like [`Self::connect`], for reading only the current state.
    pub fn connect_to_members(id: ClusterId, membership: Membership, key: &SecretKey) -> Self {
        let endpoint = Endpoint::new(id, Some(key));
        let channels = membership.members.iter().map(|member| dial_member(&endpoint, member));
        let coordinators = Coordinators { channels: channels.collect(), membership };
        let coordinators = Arc::new(RwLock::new(coordinators));
        Self {
            id,
            restored_from: Vec::new(),
            endpoint,
            timeout: OPERATION_TIMEOUT,
            leased_heights: Arc::default(),
            coordinators,
        }
    }

    /// Sets how long to try for a checkpoint, and for each object while no bytes arrive. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub fn id(&self) -> ClusterId {
        self.id
    }

    pub(crate) fn get_quorums(&self) -> Quorums {
        self.coordinators.read().membership.quorums()
    }

    /// Trusts and dials `membership` from now on, if it is newer.
    pub fn adopt_membership(&self, membership: &Membership) {
        let current = &mut *self.coordinators.write();
        if membership.epoch <= current.membership.epoch {
            return;
        }
        let members = current.membership.members.iter().zip(&membership.members);
        for (channel, (old, new)) in current.channels.iter_mut().zip(members) {
            if old != new {
                *channel = dial_member(&self.endpoint, new);
            }
        }
        current.membership = membership.clone();
    }

    /// Returns `None` if the replica does not respond.
    pub(crate) async fn send_query(
        &self,
        replica: ReplicaId,
        query: Query,
    ) -> Option<QueryResponse> {
        self.fetch_response(replica, query).await?.ok()
    }

    async fn fetch_response(&self, replica: ReplicaId, query: Query) -> Option<Response> {
        let response = self.await_response(replica, query);
        tokio::time::timeout(self.timeout.max(RESPONSE_TIMEOUT), response).await.ok()?
    }

    pub(super) fn get_received_bytes(&self, replica: ReplicaId) -> u64 {
        let coordinators = self.coordinators.read();
        coordinators.channels.get(replica.index()).map_or(0, |channel| channel.get_received_bytes())
    }

    /// Like [`Self::send_query`], but waits as long as bytes arrive. The caller must hedge.
    pub(super) async fn send_transfer_query(
        &self,
        replica: ReplicaId,
        query: Query,
    ) -> Option<QueryResponse> {
        self.await_response(replica, query).await?.ok()
    }

    async fn await_response(&self, replica: ReplicaId, query: Query) -> Option<Response> {
        let channel = self.coordinators.read().channels.get(replica.index())?.clone();
        channel.send_request(|query_id| encode(&ClientMessage::Query { query_id, query })).await
    }

    /// Asks all replicas for their stable checkpoints. At least f + 1 must respond, so that the
    /// result includes a correct replica.
    pub(crate) async fn collect_offers(&self) -> Result<Offers> {
        let (headers, response_count) =
            self.collect_headers(Query::Sync(SyncRequest::Checkpoint)).await?;
        let quorums = self.get_quorums();
        let mut stable = headers.into_iter().rev().filter(|header| {
            let bucket_count = header.manifest.control.parameters.bucket_count;
            response_count >= quorums.weak()
                && header.certificate.check_holders(quorums, bucket_count).is_ok()
        });
        let trusted = std::iter::from_fn(|| self.select_trusted(&mut stable));
        let mut headers: Vec<_> = trusted.take(quorums.weak()).collect();
        headers.dedup_by_key(|header| header.certificate.root);
        Ok(Offers { headers, response_count })
    }

    /// Sends `query` to all replicas, and waits for 2f + 1 responses or for the timeout. Returns
    /// their unverified checkpoints, lowest first, and how many responded.
    pub(super) async fn collect_headers(
        &self,
        query: Query,
    ) -> Result<(Vec<CheckpointHeader>, usize)> {
        let quorums = self.get_quorums();
        let send_query = |replica| self.fetch_response(replica, query.clone());
        let mut responses: FuturesUnordered<_> = quorums.all().iter().map(send_query).collect();
        let (mut offers, mut refusal_count, mut errors) = (Vec::new(), 0, Vec::new());
        while offers.len() < quorums.strong()
            && let Some(response) = responses.next().await
        {
            match response {
                Some(Ok(QueryResponse::Sync(SyncResponse::Checkpoint {
                    certificate,
                    manifest,
                }))) => {
                    offers.push(Some(CheckpointHeader { certificate, manifest: *manifest }));
                }
                Some(Ok(QueryResponse::HistoryCheckpoint(header))) => {
                    offers.push(header.map(|h| *h))
                }
                Some(Ok(QueryResponse::Unauthorized)) => refusal_count += 1,
                Some(Err(error)) => errors.push(error),
                _ => {}
            }
        }
        if errors.len() >= quorums.weak() {
            return Err(OperationError::UnreadableCheckpoint(errors.swap_remove(0)));
        }
        if refusal_count >= quorums.strong() {
            return Err(OperationError::Unauthorized);
        }
        let response_count = offers.len();
        let mut headers: Vec<_> = offers.into_iter().flatten().collect();
        headers.sort_by_key(|header| header.manifest.position.height);
        Ok((headers, response_count))
    }

    /// Returns the first of `headers` with a valid certificate, and follows its membership.
    pub(super) fn select_trusted(
        &self,
        mut headers: impl Iterator<Item = CheckpointHeader>,
    ) -> Option<CheckpointHeader> {
        let trusted = self.coordinators.read().membership.clone();
        let header = headers.find(|header| verify_trust(header, self.id, &trusted).is_ok());
        header.inspect(|header| self.adopt_membership(header.membership()))
    }
}

fn dial_member(endpoint: &Endpoint, member: &Member) -> Arc<Channel<Response>> {
    // The response is decoded separately, since that of a later release may be unreadable.
    let parse_response = |mut frame: &[u8]| {
        let (tag, query_id): (u8, u64) = decode_prefix(&mut frame).ok()?;
        (tag == ServerMessage::QUERY_RESPONSE_TAG).then(|| (query_id, decode(frame)))
    };
    let peer = (member.client_address.as_str(), member.key);
    Arc::new(Channel::dial(endpoint, peer, Purpose::Client, parse_response))
}
