use bytes::Bytes;
use selex_types::*;

use crate::history::{ORIGIN, create_chunk};

const CLUSTER: ClusterId = ClusterId([0; 16]);

/// The seeds of the members' keys, of which each epoch replaces one.
fn list_seeds(epoch: u8) -> [u8; 4] {
    [0, 1, 2, 3].map(|slot| slot + if slot < epoch { 20 } else { 10 })
}

fn create_membership(epoch: u8, seeds: [u8; 4]) -> Membership {
    let members = seeds.map(|seed| Member {
        key: SecretKey::from_seed([seed; 32]).public_key(),
        peer_address: format!("peer:{seed}"),
        client_address: format!("client:{seed}"),
    });
    Membership { epoch: epoch.into(), first_height: Height(0), members: members.into() }
}

/// Returns a checkpoint at `end` that the first three of `seeds` have signed.
fn certify_position(end: HistoryPosition, epoch: u8, seeds: [u8; 4]) -> CertifiedSummary {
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

fn create_proof(epoch: u8, seeds: [u8; 4], last_epoch: u8) -> ResultProof {
    let chunk = create_chunk(ORIGIN, 0, 5);
    let later = create_chunk(chunk.range.end, 0, 2);
    let (record, mut path) = RecordProof::create(&chunk, Sequence(3)).unwrap();
    path.append_chunk(&later);
    let checkpoint = certify_position(later.range.end, epoch, seeds);
    let epochs = (1..=last_epoch).map(|epoch| certify_position(ORIGIN, epoch, list_seeds(epoch)));
    ResultProof { cluster: CLUSTER, record, path, checkpoint, epoch_checkpoints: epochs.collect() }
}

fn verify_in_epoch(bytes: &[u8], epoch: u8) -> Result<ResultProof, ProofError> {
    ResultProof::verify_file(bytes, CLUSTER, &create_membership(epoch, list_seeds(epoch)))
}

#[test]
fn every_changed_missing_or_added_byte_is_an_error() {
    let file = create_proof(0, list_seeds(0), 1).encode_file();
    verify_in_epoch(&file, 0).unwrap();
    for offset in 0..file.len() {
        let mut changed = file.to_vec();
        changed[offset] ^= 1 << (offset % 8);
        assert!(verify_in_epoch(&changed, 0).is_err(), "offset {offset}");
        assert!(verify_in_epoch(&file[..offset], 0).is_err(), "length {offset}");
    }
    assert!(verify_in_epoch(&[&file[..], &[0]].concat(), 0).is_err());
}

#[test]
fn members_of_any_epoch_verify_a_proof_of_any_other_only_through_the_epochs_between() {
    for epoch in 0..=4 {
        let file = create_proof(epoch, list_seeds(epoch), 4).encode_file();
        (0..=4).for_each(|trusted| _ = verify_in_epoch(&file, trusted).unwrap());
    }
    let result = verify_in_epoch(&create_proof(4, list_seeds(4), 0).encode_file(), 0);
    assert_eq!(result, Err(ProofError::Untrusted { epoch: 4, trusted_epoch: 0 }));
}

#[test]
fn one_member_forges_no_proof_with_invented_members_or_epochs() {
    let seeds = [list_seeds(0)[0], 31, 32, list_seeds(0)[3]];
    for epoch in [0, 1] {
        let mut proof = create_proof(epoch, seeds, 0);
        proof.epoch_checkpoints.push(certify_position(ORIGIN, epoch, seeds));
        let result = verify_in_epoch(&proof.encode_file(), 0);
        assert!(matches!(result, Err(ProofError::Untrusted { .. })), "{result:?}");
    }
}
