//! Messages between a client and a coordinator.

#![no_main]

use selex_fuzz::decode_canonical;
use selex_types::{ClientMessage, ClusterId, ServerMessage};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(ClientMessage::Submit(request, _)) = decode_canonical(bytes) {
        request.is_signed_by(ClusterId([0; 16]), request.body.key);
    }
    decode_canonical::<ServerMessage>(bytes);
});
