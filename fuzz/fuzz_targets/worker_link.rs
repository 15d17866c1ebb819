//! Messages to and from workers.

#![no_main]

use selex_fuzz::decode_canonical;
use selex_types::{FetchMessage, WorkerCommand, WorkerEvent};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<FetchMessage>(bytes);
    decode_canonical::<WorkerCommand>(bytes);
    decode_canonical::<WorkerEvent>(bytes);
});
