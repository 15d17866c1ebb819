//! Makes values wrong but well-formed. The same `variant` gives the same wrong value everywhere.

use bytes::Bytes;
use selex_types::{
    Digest, HistoryChunk, ObjectDelta, ProofRefusal, ProofResponse, ReceiptContent, RequestResult,
    SyncResponse,
};

pub(crate) fn corrupt_digest(digest: Digest, variant: u64) -> Digest {
    Digest::of_value("selex corruption", &(digest, variant))
}

/// Changes the last byte, which keeps most encodings decodable.
fn corrupt_bytes(bytes: &[u8], variant: u64) -> Bytes {
    let mut bytes = if bytes.is_empty() { vec![0] } else { bytes.to_vec() };
    *bytes.last_mut().expect("bytes is not empty") ^= 1 + (variant % 255) as u8;
    bytes.into()
}

pub(crate) fn corrupt_result(result: &mut RequestResult, variant: u64) {
    *result = Ok(corrupt_bytes(result.as_deref().unwrap_or_default(), variant));
}

pub(crate) fn corrupt_receipt(content: &mut ReceiptContent, variant: u64) {
    match content {
        ReceiptContent::Full { outcome, .. } => {
            corrupt_result(&mut outcome.result, variant);
            for digest in &mut outcome.write_digests {
                *digest = corrupt_digest(*digest, variant);
            }
        }
        ReceiptContent::Abbreviated(digest) => {
            let corrupted = corrupt_bytes(&digest.0, variant);
            digest.0.copy_from_slice(&corrupted)
        }
    }
}

pub(crate) fn corrupt_delta(delta: &mut ObjectDelta) {
    match delta.pages.iter_mut().flatten().next() {
        Some(page) => *page = corrupt_bytes(page.get_bytes(), 0).into(),
        None => delta.pages = vec![Some(corrupt_bytes(&[], 0).into())],
    }
}

pub(crate) fn corrupt_sync_response(response: &mut SyncResponse) {
    match response {
        SyncResponse::Checkpoint { manifest, .. } => {
            manifest.history_digest = corrupt_digest(manifest.history_digest, 0);
        }
        SyncResponse::Chunk { bytes, .. } => {
            *bytes = Some(corrupt_bytes(bytes.as_deref().unwrap_or_default(), 0));
        }
    }
}

pub(crate) fn corrupt_chunks(chunks: &mut [HistoryChunk], variant: u64) {
    chunks.iter_mut().for_each(|chunk| chunk.records = corrupt_bytes(&chunk.records, variant));
}

/// The kind of lie depends on the request, so that one replica shows each.
pub(crate) fn corrupt_proof(response: &mut ProofResponse, variant: u64) {
    let Ok(proof) = response else { return };
    match proof.record.sequence.0 % 4 {
        0 => corrupt_result(&mut proof.record.outcome.result, variant),
        1 => proof.epoch_checkpoints.clear(),
        2 => *response = Err(ProofRefusal::OtherClient),
        _ => *response = Err(ProofRefusal::Discarded),
    }
}
