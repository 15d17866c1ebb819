//! Messages to and from workers.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/selex-replica/src/worker/fetch_frames.rs"]
mod fetch_frames;

use selex_fuzz::decode_canonical;
use selex_types::{FetchMessage, WorkerCommand, WorkerEvent, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(messages) = fetch_frames::decode_frame(bytes) {
        assert_eq!(Vec::from_iter(messages.iter().flat_map(encode)), bytes);
    }
    decode_canonical::<FetchMessage>(bytes);
    decode_canonical::<WorkerCommand>(bytes);
    decode_canonical::<WorkerEvent>(bytes);
});
