//! Messages and blocks between coordinators.

#![no_main]

use selex_fuzz::decode_canonical;
use selex_types::{BlockPayload, ClusterId, PeerMessage, ReplicaId, SyncResponse};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(PeerMessage::SyncResponse(SyncResponse::Checkpoint { certificate, manifest })) =
        decode_canonical(bytes)
    {
        let bucket_count = manifest.control.parameters.bucket_count;
        let _ = certificate.verify(ClusterId([0; 16]), &manifest.control.membership, bucket_count);
    }
    if let Some(PeerMessage::Announcement { membership, workers }) = decode_canonical(bytes) {
        let _ = membership.validate();
        assert!(!workers.iter().any(|info| info.is_worker_of(ClusterId([0; 16]), ReplicaId(0))));
    }
    let _ = BlockPayload::decode(bytes);
});
