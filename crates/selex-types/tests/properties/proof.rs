use selex_testing::history::*;
use selex_types::*;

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
