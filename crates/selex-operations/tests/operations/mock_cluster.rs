//! Ten replicas on loopback that answer queries and fetches from a [`Ledger`].

use std::cell::Cell;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use selex_config::ClusterConfig;
use selex_operations::RemoteCluster;
use selex_transport::{Connection, Endpoint, Limits, Listener, Priority, Purpose};
use selex_types::*;

use crate::ledger::Ledger;
use crate::slow_link::{SlowLink, start_proxy};

const REPLICA_COUNT: usize = 10;
const CHUNK_BYTES: usize = 250;
const HISTORY_CHUNK_RECORD_COUNT: usize = 70;
const SLOW_RESPONSE_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Correct,
    Silent,
    /// Offers a checkpoint and grants leases, then delivers nothing.
    Stalling,
    /// Sends wrong tables, objects and records.
    Corrupting,
    /// Offers its first checkpoint, refuses leases, and claims to have discarded the history.
    Outdated,
    /// Offers a higher checkpoint that only it has signed.
    Forging,
    /// Sends one byte of a table, or one large false record, after each [`SLOW_RESPONSE_DELAY`].
    Slow,
    /// Offers a checkpoint with a state version that this build lacks.
    LaterRelease,
}

pub const FAULTY_BEHAVIORS: [Behavior; 5] = [
    Behavior::Silent,
    Behavior::Stalling,
    Behavior::Corrupting,
    Behavior::Outdated,
    Behavior::Forging,
];

pub struct MockState {
    pub ledger: Ledger,
    pub behaviors: [Behavior; REPLICA_COUNT],
    pub oldest_retained: Sequence,
    /// Correct replicas lack the latest checkpoint and its records.
    pub is_latest_checkpoint_private: bool,
    /// So many replicas offer an archiver the checkpoint before the latest.
    pub earlier_offer_count: usize,
    /// Each replica also announces this worker.
    pub added_worker: Option<WorkerInfo>,
    /// The replicas retain no objects of the checkpoint that they offer, unless an earlier lease
    /// covers it, as if the offer were two checkpoints old.
    pub are_offers_outdated: bool,
    /// The leases of earlier checkpoints are expiring.
    pub min_lasting_height: Height,
    /// The workers refuse every fetch.
    pub are_workers_busy: bool,
    pub fetch_count: Cell<usize>,
    pub release_count: Cell<usize>,
    /// The link gets this delay before the first fetch is answered.
    pub delay_from_first_fetch: Option<Duration>,
    min_leased_height: Cell<Height>,
    link: Option<Arc<Mutex<SlowLink>>>,
}

#[derive(Clone)]
pub struct MockCluster(Arc<Mutex<MockState>>);

impl MockCluster {
    /// Starts a cluster with two checkpoints, the second after 50 requests. Three of the four
    /// maintainers of bucket 1 have `behavior`.
    pub async fn start(behavior: Behavior) -> Self {
        Self::start_with_link(behavior, None).await
    }

    pub async fn start_with_link(behavior: Behavior, link: Option<Arc<Mutex<SlowLink>>>) -> Self {
        let behaviors = [Behavior::Correct; REPLICA_COUNT];
        let state = MockState {
            ledger: Ledger::new(),
            behaviors,
            oldest_retained: Sequence(1),
            is_latest_checkpoint_private: false,
            earlier_offer_count: 0,
            added_worker: None,
            are_offers_outdated: false,
            min_lasting_height: Height(0),
            are_workers_busy: false,
            fetch_count: Cell::new(0),
            release_count: Cell::new(0),
            delay_from_first_fetch: None,
            min_leased_height: Cell::new(Height(u64::MAX)),
            link,
        };
        let cluster = Self(Arc::new(Mutex::new(state)));
        for index in 0..REPLICA_COUNT {
            let (key, member) = cluster.start_replica(index).await;
            let ledger = &mut cluster.lock_state().ledger;
            ledger.keys.push(key);
            ledger.control.membership.members.push(member);
            ledger.control.replicas.push(ReplicaRecord::default());
        }
        let placement = cluster.lock_state().ledger.control.create_placement();
        for replica in placement.get_maintainers(BucketId(1), ReplicaSet::EMPTY).iter().take(3) {
            cluster.lock_state().behaviors[replica.index()] = behavior;
        }
        cluster.execute_requests(0);
        cluster.execute_requests(50);
        cluster
    }

    pub fn lock_state(&self) -> MutexGuard<'_, MockState> {
        self.0.lock().unwrap()
    }

    pub fn get_config(&self) -> ClusterConfig {
        let ledger = &self.lock_state().ledger;
        let ControlState { parameters, membership, .. } = ledger.control.clone();
        ClusterConfig { id: ledger.cluster, parameters, membership, restored_from: Vec::new() }
    }

    pub fn connect(&self) -> RemoteCluster {
        RemoteCluster::connect(&self.get_config(), &self.lock_state().ledger.administrator)
    }

    /// Executes requests, and then cuts a checkpoint.
    pub fn execute_requests(&self, request_count: usize) {
        let ledger = &mut self.lock_state().ledger;
        (0..request_count).for_each(|_| ledger.execute_request());
        ledger.cut_checkpoint();
    }

    /// Gives a slot to a new key and address. The old member falls silent.
    pub async fn replace_replica(&self, index: usize) {
        let (key, member) = self.start_replica(index).await;
        let ledger = &mut self.lock_state().ledger;
        ledger.keys[index] = key;
        ledger.control.membership.members[index] = member;
        ledger.control.membership.epoch += 1;
    }

    async fn start_replica(&self, index: usize) -> (SecretKey, Member) {
        let key = SecretKey::generate();
        let endpoint = Endpoint::new(self.lock_state().ledger.cluster, Some(&key));
        let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
        let link = self.lock_state().link.clone();
        let client_address = match link {
            Some(link) => start_proxy(link, listener.local_address()).await.to_string(),
            None => listener.local_address().to_string(),
        };
        let peer_address = format!("unused.invalid:{}", listener.local_address().port());
        let (cluster, public_key) = (self.clone(), key.public_key());
        tokio::spawn(async move {
            loop {
                tokio::spawn(cluster.clone().serve_connection(
                    index,
                    public_key,
                    listener.accept().await,
                ));
            }
        });
        (key, Member { key: public_key, peer_address, client_address })
    }

    async fn serve_connection(self, index: usize, key: PublicKey, connection: Connection) {
        let (purpose, peer_key) = (connection.purpose(), connection.peer_key());
        let (sender, mut receiver) = connection.split(Limits::new(1 << 20, 64 << 20));
        while let Ok(frame) = receiver.receive().await {
            let state = self.lock_state();
            let mut is_slow = false;
            let response = match purpose {
                _ if state.ledger.keys[index].public_key() != key => None,
                _ if state.behaviors[index] == Behavior::Silent => None,
                Purpose::Fetch => state.answer_fetch(index, decode(&frame).unwrap()),
                _ => {
                    let Ok(ClientMessage::Query { query_id, query }) = decode(&frame) else {
                        return;
                    };
                    is_slow = state.behaviors[index] == Behavior::Slow
                        && matches!(
                            query,
                            Query::History { .. } | Query::Sync(SyncRequest::Chunk(_))
                        );
                    let is_authorized = peer_key == Some(state.ledger.administrator.public_key());
                    let response = match is_authorized {
                        true => state.answer_query(index, query),
                        false => Some(QueryResponse::Unauthorized),
                    };
                    response.map(|response| match response {
                        QueryResponse::Sync(SyncResponse::Checkpoint { ref manifest, .. })
                            if state.behaviors[index] == Behavior::LaterRelease =>
                        {
                            let manifest_bytes = get_encoded_length(manifest);
                            let mut frame =
                                encode(&ServerMessage::QueryResponse { query_id, response })
                                    .to_vec();
                            let version_offset = frame.len() - manifest_bytes;
                            frame[version_offset] = u8::MAX;
                            frame.into()
                        }
                        response => encode(&ServerMessage::QueryResponse { query_id, response }),
                    })
                }
            };
            if let Some(frame) = response {
                let sender = sender.clone();
                tokio::spawn(async move {
                    if is_slow {
                        tokio::time::sleep(SLOW_RESPONSE_DELAY).await;
                    }
                    sender.send(frame, Priority::Immediate)
                });
            }
        }
    }
}

impl MockState {
    fn answer_fetch(&self, index: usize, message: FetchMessage) -> Option<Bytes> {
        let FetchMessage::Request { fetch_id, key, base } = message else { return None };
        self.fetch_count.update(|count| count + 1);
        if self.are_workers_busy {
            let resource = selex_types::FetchResource::Disk;
            return Some(encode(&FetchMessage::Busy { fetch_id, resource }));
        }
        if let Some((link, delay)) = self.link.as_ref().zip(self.delay_from_first_fetch) {
            link.lock().unwrap().delay = delay;
        }
        let placement = self.ledger.control.create_placement();
        let maintainers =
            placement.get_maintainers(placement.get_bucket(key.object), ReplicaSet::EMPTY);
        let delta = match self.behaviors[index] {
            Behavior::Stalling => return None,
            Behavior::Corrupting => Some(ObjectDelta { pages: vec![Some("wrong".into())] }),
            Behavior::Correct if maintainers.contains(ReplicaId(index as u8)) => {
                self.ledger.versions.get(&key).map(|object| object.compute_delta(&base))
            }
            _ => None,
        };
        Some(encode(&FetchMessage::Response { fetch_id, delta }))
    }

    fn answer_query(&self, index: usize, query: Query) -> Option<QueryResponse> {
        let behavior = self.behaviors[index];
        Some(match query {
            Query::Sync(SyncRequest::Checkpoint) => {
                let CheckpointHeader { certificate, manifest } = self.offer_checkpoint(index);
                QueryResponse::Sync(SyncResponse::Checkpoint {
                    certificate,
                    manifest: manifest.into(),
                })
            }
            Query::HistoryCheckpoint { .. } if index < self.earlier_offer_count => {
                let checkpoint = self.ledger.checkpoints.iter().nth_back(1)?;
                let header = CheckpointHeader::from_checkpoint(checkpoint);
                QueryResponse::HistoryCheckpoint(Some(header.into()))
            }
            Query::HistoryCheckpoint { .. } => {
                QueryResponse::HistoryCheckpoint(Some(self.offer_checkpoint(index).into()))
            }
            Query::SearchVersion(key) => {
                let is_unresponsive =
                    |behavior| matches!(behavior, Behavior::Silent | Behavior::Stalling);
                let is_lost = !self.ledger.versions.contains_key(&key)
                    && !self.behaviors.into_iter().any(is_unresponsive);
                QueryResponse::SearchVersion {
                    is_lost: is_lost != (behavior == Behavior::Corrupting),
                }
            }
            Query::LeaseObjects(height) if self.are_offers_outdated => {
                if height > self.offer_checkpoint(index).manifest.position.height {
                    self.min_leased_height.update(|earlier| earlier.min(height));
                }
                QueryResponse::LeaseObjects { is_granted: height >= self.min_leased_height.get() }
            }
            Query::LeaseObjects(height) if height < self.min_lasting_height => {
                QueryResponse::LeaseExpiring
            }
            Query::ReleaseObjects(_) => {
                self.release_count.update(|count| count + 1);
                QueryResponse::LeaseObjects { is_granted: false }
            }
            Query::LeaseObjects(_) => {
                QueryResponse::LeaseObjects { is_granted: behavior != Behavior::Outdated }
            }
            Query::Workers => {
                let member = self.ledger.control.membership.members[index].clone();
                let (key, address) = (member.key, member.client_address);
                let worker = WorkerInfo {
                    id: WorkerId(0),
                    key,
                    address,
                    thread_count: 1,
                    proof: selex_types::Signature([0; 64]),
                    max_logic_version: selex_types::LogicVersion::INITIAL,
                    is_draining: false,
                };
                QueryResponse::Workers(
                    [worker].into_iter().chain(self.added_worker.clone()).collect(),
                )
            }
            _ if behavior == Behavior::Stalling => return None,
            Query::Sync(SyncRequest::Chunk(id)) if behavior == Behavior::Slow => {
                QueryResponse::Sync(SyncResponse::Chunk { id, bytes: Some("a".into()) })
            }
            Query::Sync(SyncRequest::Chunk(id))
                if id.height.0 as usize > self.count_checkpoints(behavior) =>
            {
                QueryResponse::Sync(SyncResponse::Chunk { id, bytes: None })
            }
            Query::Sync(SyncRequest::Chunk(id)) => {
                let snapshot = &self.ledger.checkpoints[id.height.0 as usize - 1].snapshot;
                let rest = &snapshot.partitions()[id.partition as usize][id.offset as usize..];
                let mut bytes = rest[..rest.len().min(CHUNK_BYTES)].to_vec();
                if let Some(first) = bytes.first_mut() {
                    *first ^= u8::from(behavior == Behavior::Corrupting);
                }
                QueryResponse::Sync(SyncResponse::Chunk { id, bytes: Some(bytes.into()) })
            }
            Query::History { first } => self.serve_history(behavior, first),
            Query::AcknowledgeArchive(range) => {
                QueryResponse::ArchiveAcknowledged(range.map(|range| range.last))
            }
            Query::Changes { .. }
            | Query::KeyAccess { .. }
            | Query::Proof { .. }
            | Query::Status
            | Query::Membership
            | Query::Clock
            | Query::Drain { .. }
            | Query::ReserveStop { .. }
            | Query::Scrub => {
                return None;
            }
        })
    }

    fn serve_history(&self, behavior: Behavior, first: Sequence) -> QueryResponse {
        let start =
            (first.0 as usize - 1) / HISTORY_CHUNK_RECORD_COUNT * HISTORY_CHUNK_RECORD_COUNT;
        let (earlier, later) = self.ledger.history.split_at(start);
        let digest = crate::ledger::compute_history_digest(earlier);
        let mut base = HistoryPosition { sequence: Sequence(start as u64), digest };
        let is_chained = |record: &HistoryRecord| record.request.body.get_revision() < Revision::R4;
        let records = &later[..later.len().min(HISTORY_CHUNK_RECORD_COUNT)];
        let mut chunks = Vec::new();
        for records in records.chunk_by(|left, right| is_chained(left) && is_chained(right)) {
            let mut bytes = Vec::new();
            for mut record in records.iter().cloned() {
                record.time.0 += u64::from(behavior == Behavior::Corrupting);
                append_encoded(&mut bytes, &encode(&record));
            }
            let chunk = HistoryChunk::from_records(base, bytes.into()).unwrap();
            base = chunk.range.end;
            chunks.extend((base.sequence >= first).then_some(chunk));
        }
        if self.count_checkpoints(behavior) < self.ledger.checkpoints.len() {
            chunks.clear();
        } else if behavior == Behavior::Slow {
            chunks[0].range.base.sequence = Sequence(first.0 - 1);
            chunks[0].records = encode(&vec![0u8; 200_000]);
        }
        let is_outdated = behavior == Behavior::Outdated;
        let oldest_retained = if is_outdated { Sequence(u64::MAX) } else { self.oldest_retained };
        QueryResponse::History { oldest_retained, chunks }
    }

    fn count_checkpoints(&self, behavior: Behavior) -> usize {
        let lacks_latest = self.is_latest_checkpoint_private && behavior == Behavior::Correct;
        self.ledger.checkpoints.len() - usize::from(lacks_latest)
    }

    fn offer_checkpoint(&self, index: usize) -> CheckpointHeader {
        let Ledger { checkpoints, keys, cluster, .. } = &self.ledger;
        let is_outdated = self.behaviors[index] == Behavior::Outdated;
        let checkpoint = &checkpoints
            [if is_outdated { 0 } else { self.count_checkpoints(self.behaviors[index]) - 1 }];
        let mut certificate = Certificate::clone(&checkpoint.certificate);
        let mut manifest = checkpoint.snapshot.manifest().clone();
        if self.behaviors[index] == Behavior::Forging {
            // The certificate is valid under the forged manifest's own membership.
            manifest.position.height = Height(1000);
            for member in &mut manifest.control.membership.members {
                member.key = keys[index].public_key();
            }
            (certificate.height, certificate.root) = (Height(1000), manifest.compute_root());
            for vote in &mut certificate.votes {
                (vote.body.height, vote.body.root) = (certificate.height, certificate.root);
                *vote = keys[index].sign(*cluster, vote.body.clone());
            }
        }
        CheckpointHeader { certificate, manifest }
    }
}
