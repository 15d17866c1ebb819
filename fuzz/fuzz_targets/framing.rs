//! The byte stream of a connection.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| selex_transport::fuzzing::check_stream(bytes));
