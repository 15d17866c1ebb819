//! Proofs of records from before revision 5, whose digests are plain.

use std::sync::Arc;

use selex_service::{Context, ObjectView, ReadableObjects, Service};
use selex_testing::history::{ORIGIN, create_chunk};
use selex_types::*;

use crate::coordinator::history::ProofQuery;
use crate::coordinator::history::proof_access::ProofAccess;
use crate::coordinator::{ConnectionId, Requester};

const HOUSE_ROLE: u32 = 2;

/// Each request writes one object.
struct OwnerService;

impl Service for OwnerService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        let accesses = vec![Access { object: ObjectId(7), mode: AccessMode::Write }];
        Ok(Plan { accesses, cost_us: 1, max_reply_bytes: 0 })
    }

    fn execute(&self, _: &Context, _: &[u8], _: &mut [ObjectView]) -> Result<Vec<u8>, String> {
        unreachable!("a proof executes no request")
    }

    fn get_readable_objects(&self, caller: Caller) -> ReadableObjects {
        if caller.roles & HOUSE_ROLE == 0 { ReadableObjects::Own } else { ReadableObjects::All }
    }
}

/// Returns the chunk after `base` with one write per letter: client 1's are accepted (`a`), keyed (`k`), denied
/// (`d`), denied under revision 5 (`s`), or accepted and to be proven (`A`). Client 2 has sent `o`.
/// The activation of revision 5 is `r`.
pub(super) fn create_writes(base: HistoryPosition, letters: &str) -> HistoryChunk {
    let template = create_chunk(base, 0, letters.len() as u64);
    let records = template.iter_records().flatten().zip(letters.to_lowercase().into_bytes());
    let encode_record = |(mut record, letter): (HistoryRecord, u8)| {
        record.outcome.write_digests.push(Digest::ZERO);
        if b"ds".contains(&letter) {
            record.outcome.result = Err(Failure::Service("denied".into()));
        }
        match letter {
            b'o' => record.caller.client = ClientId(2),
            b's' => (record.activated_revision, record.salt) = (Some(5), Some([1; 16])),
            b'r' => {
                (record.activated_revision, record.salt) = (Some(5), Some([1; 16]));
                record.request.body.command =
                    Command::Admin(AdminCommand::SetRevision { revision: 5 }.into());
            }
            b'k' => {
                let terms = record.request.body.terms.as_mut().unwrap();
                terms.options.idempotency_key = Some(IdempotencyKey::from_text("k"));
            }
            _ => {}
        }
        encode(&encode(&record))
    };
    HistoryChunk::from_records(base, records.flat_map(encode_record).collect()).unwrap()
}

/// Returns whether client 1 with `roles` gets the proof of the capital letter. Spaces separate the chunks.
fn is_provable(history: &str, roles: u32) -> bool {
    let mut chunks: Vec<HistoryChunk> = Vec::new();
    for letters in history.split(' ') {
        chunks.push(create_writes(chunks.last().map_or(ORIGIN, |it| it.range.end), letters));
    }
    let sequence = Sequence(history.replace(' ', "").find(char::is_uppercase).unwrap() as u64 + 1);
    let mut later = chunks.split_off(chunks.partition_point(|it| it.range.end.sequence < sequence));
    let chunk = later.remove(0);
    chunks.reverse();
    let query = ProofQuery {
        requester: Requester { connection: ConnectionId(0), query_id: 0, key: None },
        client: ClientId(1),
        access: KeyAccess {
            roles,
            is_read_only: false,
            is_limited: false,
            is_administrator: false,
        },
        sequence,
    };
    let mut access = ProofAccess::new(Arc::new(OwnerService), query);
    let (record, path) = RecordProof::create(&chunk, sequence).unwrap();
    access.check_record(&record, &path, &chunk).is_ok()
        && later.iter().all(|chunk| access.check_later_chunk(chunk).is_ok())
        && (!access.is_path_unchecked() || access.check_earlier_chunks(&chunks).is_ok())
}

#[test]
fn no_record_or_hash_of_a_proof_reveals_an_object_that_the_key_may_not_read() {
    let provable =
        ["A", "a aAa a", "S", "sS s", "Aaod", "A od", "d o a A", "od A", "d r S", "o rS"];
    for history in provable {
        assert!(is_provable(history, 1), "{history}");
    }
    let refused =
        ["D", "K", "Ad", "kA", "Aoad", "ooooA d", "Aooodaaa", "o d a A", "A a d", "dS", "d rS"];
    for history in refused {
        assert!(!is_provable(history, 1), "{history}");
        assert!(is_provable(history, 1 | HOUSE_ROLE), "{history}");
    }
}

/// Client 2 knows its own record `o`. With it, the hash of `od` tests guesses of the digest in `d`.
/// See journal/bugs/clients2-5-proof-reveals-a-portfolio.md.
#[test]
#[should_panic(expected = "the proof of Aaod has a hash of a denied write")]
fn no_hash_of_a_proof_reveals_an_object_to_two_clients_that_share_their_records() {
    for history in ["Aaad", "Aaod"] {
        assert!(!is_provable(history, 1), "the proof of {history} has a hash of a denied write");
    }
}
