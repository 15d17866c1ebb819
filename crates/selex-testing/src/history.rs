//! Signed records of client 1, and their proofs in a cluster of four replicas.

use bytes::Bytes;
use selex_types::*;

pub const ORIGIN: HistoryPosition = HistoryPosition { sequence: Sequence(0), digest: Digest::ZERO };

/// Returns the chunk after `base` with `old_count` records of revision 0, then `new_count` current ones.
pub fn create_chunk(base: HistoryPosition, old_count: u64, new_count: u64) -> HistoryChunk {
    let (key, mut builder) = (SecretKey::from_seed([1; 32]), ChunkBuilder::default());
    for index in 0..old_count + new_count {
        let (client, time) = (ClientId(1), Timestamp(index));
        let body = RequestBody {
            id: RequestId { client, session: SessionId(1), number: RequestNumber(index) },
            key: key.public_key(),
            acknowledged: RequestNumber(0),
            command: Command::Service(Bytes::new()),
            terms: (index >= old_count).then(|| RequestTerms::new(time, RequestOptions::default())),
        };
        builder.push_record(HistoryRecord {
            sequence: Sequence(base.sequence.0 + index + 1),
            time,
            caller: Caller { client, roles: 1 },
            request: EncodedRequest {
                revision: body.get_revision(),
                bytes: &encode(&key.sign(CLUSTER, body)),
            },
            outcome: &(&Outcome::from_result(Ok(Bytes::new()))).into(),
            running_time: time,
            full_node: None,
            activated_revision: None,
            salt: None,
        });
    }
    builder.finish(base).0.remove(0)
}

pub const CLUSTER: ClusterId = ClusterId([0; 16]);

/// The seeds of the members' keys, of which each epoch replaces one.
pub fn list_seeds(epoch: u8) -> [u8; 4] {
    [0, 1, 2, 3].map(|slot| slot + if slot < epoch { 20 } else { 10 })
}

pub fn create_membership(epoch: u8, seeds: [u8; 4]) -> Membership {
    let members = seeds.map(|seed| Member {
        key: SecretKey::from_seed([seed; 32]).public_key(),
        peer_address: format!("peer:{seed}"),
        client_address: format!("client:{seed}"),
    });
    Membership { epoch: epoch.into(), first_height: Height(0), members: members.into() }
}

/// Returns a checkpoint at `end` that the first three of `seeds` have signed.
pub fn certify_position(end: HistoryPosition, epoch: u8, seeds: [u8; 4]) -> CertifiedSummary {
    let parameters = Parameters::new(ExecutionMode::Selective, 0, Bytes::new());
    let control = ControlState::new(parameters, create_membership(epoch, seeds));
    let genesis = Snapshot::create_genesis(control, end.sequence, [], []);
    let manifest = Manifest { history_digest: end.digest, ..genesis.manifest().clone() };
    let (height, root) = (Height(1), manifest.compute_root());
    let votes = (0..3).zip(seeds).map(|(voter, seed)| {
        let (holds_changes, holds_all) = Default::default();
        let vote =
            CheckpointVote { voter: ReplicaId(voter), height, root, holds_changes, holds_all };
        SecretKey::from_seed([seed; 32]).sign(CLUSTER, vote)
    });
    let certificate = Certificate { height, root, votes: votes.collect() };
    CertifiedSummary::from_header(&CheckpointHeader { certificate, manifest }).unwrap()
}

/// Returns the proof of request 3 that `seeds` have signed in `epoch`, with the epochs up to `last_epoch`.
pub fn create_proof(epoch: u8, seeds: [u8; 4], last_epoch: u8) -> ResultProof {
    let chunk = create_chunk(ORIGIN, 0, 5);
    let later = create_chunk(chunk.range.end, 0, 2);
    let (record, mut path) = RecordProof::create(&chunk, Sequence(3)).unwrap();
    path.append_chunk(&later);
    let checkpoint = certify_position(later.range.end, epoch, seeds);
    let epochs = (1..=last_epoch).map(|epoch| certify_position(ORIGIN, epoch, list_seeds(epoch)));
    ResultProof { cluster: CLUSTER, record, path, checkpoint, epoch_checkpoints: epochs.collect() }
}
