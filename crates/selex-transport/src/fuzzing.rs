//! The properties of the frame decoder, for property tests and fuzz targets.

use bytes::Bytes;

use crate::TransportError;
use crate::frame::Decoder;

const MAX_FRAME_BYTES: usize = 8;

/// Panics if the frames of `stream` exceed the limit, or depend on how it is sliced.
pub fn check_stream(stream: &[u8]) {
    let expected = decode_stream(stream, usize::MAX).ok();
    assert!(expected.iter().flatten().all(|frame| frame.len() <= MAX_FRAME_BYTES));
    for slice_bytes in 1..20 {
        assert_eq!(decode_stream(stream, slice_bytes).ok(), expected);
    }
}

pub(crate) fn decode_stream(
    stream: &[u8],
    slice_bytes: usize,
) -> Result<Vec<Bytes>, TransportError> {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
    for mut slice in stream.chunks(slice_bytes) {
        while !slice.is_empty() {
            let frame = decoder.decode_frame(&mut slice, MAX_FRAME_BYTES)?;
            frames.extend(frame.map(|frame| Bytes::from(frame.into_owned())));
        }
    }
    Ok(frames)
}
