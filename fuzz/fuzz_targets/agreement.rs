//! Agreement's wire frames and log records.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    selex_agreement::fuzzing::check_wire_frame(bytes);
    selex_agreement::fuzzing::check_log_bytes(bytes);
});
