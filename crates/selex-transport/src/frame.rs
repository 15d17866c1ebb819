//! The format of the byte stream.
//!
//! The stream is a sequence of segments. Each has a little-endian `u32` header, with the kind in
//! the top two bits and the length in the rest. Bulk frames travel in fragments, so that other
//! frames can pass between them.

use std::borrow::Cow;

use crate::TransportError;

pub(crate) const HEADER_BYTES: usize = 4;
const KIND_SHIFT: u32 = 30;
pub(crate) const MAX_SEGMENT_BYTES: usize = (1 << KIND_SHIFT) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SegmentKind {
    Whole,
    Fragment,
    LastFragment,
    Heartbeat,
}

pub(crate) fn encode_header(kind: SegmentKind, byte_count: usize) -> [u8; HEADER_BYTES] {
    assert!(byte_count <= MAX_SEGMENT_BYTES, "byte_count {byte_count} does not fit in a header");
    ((kind as u32) << KIND_SHIFT | byte_count as u32).to_le_bytes()
}

fn decode_header(header: [u8; HEADER_BYTES]) -> (SegmentKind, usize) {
    use SegmentKind::*;
    let header = u32::from_le_bytes(header);
    let kind = [Whole, Fragment, LastFragment, Heartbeat][(header >> KIND_SHIFT) as usize];
    (kind, header as usize & MAX_SEGMENT_BYTES)
}

/// Reassembles frames from arbitrary slices of the stream.
#[derive(Default)]
pub(crate) struct Decoder {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// The bytes that the current segment's body still lacks.
    missing_bytes: usize,
    whole: Vec<u8>,
    fragments: Vec<u8>,
}

impl Decoder {
    /// Advances `input` to the end of the next frame, or to its own end if it completes none. A
    /// frame that lies within `input` is not copied.
    pub fn decode_frame<'a>(
        &mut self,
        input: &mut &'a [u8],
        limit: usize,
    ) -> Result<Option<Cow<'a, [u8]>>, TransportError> {
        while !input.is_empty() {
            let is_new_segment = self.header_length < HEADER_BYTES;
            let header_part = take_prefix(input, HEADER_BYTES - self.header_length);
            self.header[self.header_length..][..header_part.len()].copy_from_slice(header_part);
            self.header_length += header_part.len();
            if self.header_length < HEADER_BYTES {
                break;
            }
            let (kind, length) = decode_header(self.header);
            let body = match kind {
                SegmentKind::Whole | SegmentKind::Heartbeat => &mut self.whole,
                SegmentKind::Fragment | SegmentKind::LastFragment => &mut self.fragments,
            };
            if is_new_segment {
                let byte_count = body.len() + length;
                if byte_count > limit {
                    return Err(TransportError::FrameTooLarge { byte_count, limit });
                }
                if kind == SegmentKind::Whole && length <= input.len() {
                    self.header_length = 0;
                    return Ok(Some(take_prefix(input, length).into()));
                }
                body.reserve_exact(length);
                self.missing_bytes = length;
            }
            let body_part = take_prefix(input, self.missing_bytes);
            body.extend_from_slice(body_part);
            self.missing_bytes -= body_part.len();
            if self.missing_bytes == 0 {
                self.header_length = 0;
                match kind {
                    SegmentKind::Fragment => {}
                    SegmentKind::Heartbeat => *body = Vec::new(),
                    _ => return Ok(Some(std::mem::take(body).into())),
                }
            }
        }
        Ok(None)
    }

    pub fn has_partial_frame(&self) -> bool {
        !self.whole.is_empty() || !self.fragments.is_empty()
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_bytes: usize) -> &'a [u8] {
    let prefix;
    (prefix, *input) = input.split_at(max_bytes.min(input.len()));
    prefix
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::SegmentKind::*;
    use super::*;
    use crate::fuzzing::{check_stream, decode_stream};

    fn encode_segments(segments: &[(SegmentKind, &[u8])]) -> Vec<u8> {
        let encode = |&(kind, body): &(_, &[u8])| [&encode_header(kind, body.len()), body].concat();
        segments.iter().flat_map(encode).collect()
    }

    #[test]
    fn frames_pass_between_fragments_at_any_slicing() {
        let stream = encode_segments(&[
            (Fragment, b"bu"),
            (Whole, b"vote"),
            (Heartbeat, b""),
            (LastFragment, b"lk"),
            (Whole, b""),
        ]);
        for slice_bytes in 1..=stream.len() {
            assert_eq!(decode_stream(&stream, slice_bytes).unwrap(), ["vote", "bulk", ""]);
        }
    }

    #[test]
    fn limit_applies_at_the_header_and_across_fragments() {
        assert!(decode_stream(&encode_header(Whole, 9), 4).is_err());
        assert!(decode_stream(&encode_segments(&[(Fragment, &b"12345"[..]); 2]), 64).is_err());
    }

    proptest! {
        #![proptest_config(selex_testing::create_config())]

        #[test]
        fn arbitrary_input_yields_the_same_bounded_frames_at_any_slicing(
            stream in prop::collection::vec(prop::sample::select(&[0u8, 0, 0, 3, 64, 128, 192]), 0..99),
        ) {
            check_stream(&stream);
        }
    }
}
