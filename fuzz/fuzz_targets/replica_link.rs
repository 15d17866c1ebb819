//! Messages and blocks between coordinators.

#![no_main]

use selex_fuzz::decode_canonical;
use selex_types::{BlockPayload, ClusterId, PeerMessage, SyncResponse};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(PeerMessage::SyncResponse(SyncResponse::Checkpoint { certificate, manifest })) =
        decode_canonical(bytes)
    {
        let bucket_count = manifest.control.parameters.bucket_count;
        let _ = certificate.verify(ClusterId([0; 16]), &manifest.control.membership, bucket_count);
    }
    let _ = BlockPayload::decode(bytes);
});
