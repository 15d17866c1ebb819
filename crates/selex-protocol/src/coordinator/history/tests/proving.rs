use std::time::Duration;

use selex_testing::history::create_chunk;
use selex_types::*;

use super::fixture::{Fixture, SECOND};
use super::proof_access::create_writes;
use crate::coordinator::history::ProofQuery;
use crate::coordinator::{ConnectionId, Requester};

const ACCESS: KeyAccess =
    KeyAccess { roles: 1, is_read_only: false, is_limited: false, is_administrator: false };

/// Starts with ten records of an earlier release, and certifies `count` checkpoints of one record each.
fn create_fixture(count: usize) -> Fixture {
    let mut fixture = Fixture::new(1, 0, 0);
    fixture.run_until_complete();
    for _ in 0..count {
        let chunk = create_chunk(fixture.chunks.last().unwrap().range.end, 0, 1);
        fixture.history.append_chunks(&mut fixture.outbox, vec![chunk.clone()]);
        fixture.chunks.push(chunk);
        fixture.certify_checkpoint(Duration::ZERO, Duration::ZERO);
    }
    fixture.run_for(SECOND);
    fixture
}

fn query_proof(
    fixture: &mut Fixture,
    client: u32,
    access: KeyAccess,
    sequence: u64,
) -> ProofResponse {
    let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
    let query =
        ProofQuery { requester, client: ClientId(client), access, sequence: Sequence(sequence) };
    fixture.history.serve_proof(&mut fixture.outbox, query);
    let QueryResponse::Proof(response) = fixture.run_until_response() else { panic!("no proof") };
    response
}

#[test]
fn proof_in_a_quiet_cluster_ends_at_a_near_checkpoint() {
    let mut fixture = create_fixture(1100);
    for (sequence, expected_end) in [(11, 1034), (1034, 1034), (1035, 1110)] {
        let proof = query_proof(&mut fixture, 1, ACCESS, sequence).unwrap();
        let end = proof.checkpoint.summary.history;
        assert_eq!(
            (proof.path.compute_end(&proof.record), end.sequence.0),
            (Some(end), expected_end)
        );
    }
}

#[test]
fn only_a_key_with_the_senders_roles_or_an_administrator_gets_a_record() {
    let mut fixture = create_fixture(2);
    let limited = KeyAccess { roles: 0, is_limited: true, ..ACCESS };
    for (client, access, sequence, expected) in [
        (2, ACCESS, 11, Some(ProofRefusal::OtherClient)),
        (2, KeyAccess { is_administrator: true, ..ACCESS }, 11, None),
        (1, KeyAccess { roles: 0, ..ACCESS }, 11, Some(ProofRefusal::OtherClient)),
        (1, limited, 11, Some(ProofRefusal::OtherClient)),
        (1, KeyAccess { roles: 1, ..limited }, 11, None),
        (1, ACCESS, 0, Some(ProofRefusal::Discarded)),
        (1, ACCESS, 5, Some(ProofRefusal::EarlierRelease)),
        (1, ACCESS, u64::MAX, Some(ProofRefusal::Uncertified(Sequence(12)))),
    ] {
        assert_eq!(
            query_proof(&mut fixture, client, access, sequence).err(),
            expected,
            "{access:?}"
        );
    }
}

#[test]
fn proof_is_refused_after_a_denied_write_until_another_client_has_sent_a_request() {
    let mut fixture = create_fixture(0);
    for index in 0..202 {
        let base = fixture.chunks.last().unwrap().range.end;
        let chunk = match index {
            0 => create_writes(base, "d"),
            100 => create_writes(base, "o"),
            _ => create_chunk(base, 0, 1),
        };
        fixture.history.append_chunks(&mut fixture.outbox, vec![chunk.clone()]);
        fixture.chunks.push(chunk);
        fixture.certify_checkpoint(Duration::ZERO, Duration::ZERO);
    }
    fixture.run_for(SECOND);
    let refusals = [11, 110, 212].map(|it| query_proof(&mut fixture, 1, ACCESS, it).err());
    assert_eq!(refusals, [Some(ProofRefusal::Unredacted), Some(ProofRefusal::Unredacted), None]);
}
