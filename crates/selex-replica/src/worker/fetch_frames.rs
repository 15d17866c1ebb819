//! The frames of a fetch link. Each is a series of [`FetchMessage`]s, so one step's messages share a
//! frame, its limits and its system call.

use std::io;

use borsh::BorshDeserialize;
use selex_transport::{FrameSender, Priority};
use selex_types::{FetchMessage, append_encoded, get_encoded_length};

pub const MAX_MESSAGE_COUNT: usize = 32;
/// A frame ends with the message that reaches this size.
pub const FULL_FRAME_BYTES: usize = 64 << 10;

/// Collects the next frame of a link.
pub struct FrameBuilder {
    pub sender: FrameSender,
    frame: Vec<u8>,
    message_count: usize,
}

impl FrameBuilder {
    pub fn new(sender: FrameSender) -> Self {
        Self { sender, frame: Vec::new(), message_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.message_count == 0
    }

    pub fn push(&mut self, message: &FetchMessage) {
        self.frame.reserve(get_encoded_length(message));
        append_encoded(&mut self.frame, message);
        self.message_count += 1;
        if is_frame_full(self.message_count, self.frame.len()) {
            self.flush();
        }
    }

    /// A closed link loses the frame, which the requester's timeout covers.
    pub fn flush(&mut self) {
        if std::mem::take(&mut self.message_count) > 0 {
            _ = self.sender.send(std::mem::take(&mut self.frame).into(), Priority::Immediate);
        }
    }
}

fn is_frame_full(message_count: usize, byte_count: usize) -> bool {
    message_count == MAX_MESSAGE_COUNT || byte_count >= FULL_FRAME_BYTES
}

/// Fails if `frame` is empty, or continues where a [`FrameBuilder`] would have ended it.
pub fn decode_frame(frame: &[u8]) -> io::Result<Vec<FetchMessage>> {
    let (mut messages, mut remaining) = (Vec::new(), frame);
    while !is_frame_full(messages.len(), frame.len() - remaining.len()) {
        messages.push(FetchMessage::deserialize(&mut remaining)?);
        if remaining.is_empty() {
            return Ok(messages);
        }
    }
    Err(io::Error::other(format!(
        "a frame continues after {MAX_MESSAGE_COUNT} fetch messages or {FULL_FRAME_BYTES} bytes"
    )))
}

#[cfg(test)]
mod tests {
    use selex_types::{ObjectDelta, encode};

    use super::*;

    #[test]
    fn frame_has_a_bounded_number_of_whole_messages() {
        let message = encode(&FetchMessage::Response { fetch_id: 7, delta: None });
        let count_messages = |frame: &[u8]| decode_frame(frame).ok().map(|it| it.len());
        assert_eq!(count_messages(&message.repeat(MAX_MESSAGE_COUNT)), Some(MAX_MESSAGE_COUNT));
        assert_eq!(count_messages(&message.repeat(MAX_MESSAGE_COUNT + 1)), None);
        assert_eq!(count_messages(&message.repeat(2)[..message.len() + 1]), None);
        assert_eq!(count_messages(&[]), None);
    }

    #[test]
    fn no_message_follows_the_one_that_fills_a_frame() {
        let create_message = |byte_count| {
            let delta = Some(ObjectDelta { pages: vec![Some(vec![1; byte_count].into())] });
            encode(&FetchMessage::Response { fetch_id: 7, delta })
        };
        let page_bytes = FULL_FRAME_BYTES - create_message(0).len();
        let is_valid = |byte_count| decode_frame(&create_message(byte_count).repeat(2)).is_ok();
        assert_eq!([page_bytes - 1, page_bytes].map(is_valid), [true, false]);
    }
}
