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
        if self.message_count == MAX_MESSAGE_COUNT || self.frame.len() >= FULL_FRAME_BYTES {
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

/// Fails unless `frame` has 1 to [`MAX_MESSAGE_COUNT`] messages.
pub fn decode_frame(mut frame: &[u8]) -> io::Result<Vec<FetchMessage>> {
    let mut messages = Vec::new();
    while messages.len() < MAX_MESSAGE_COUNT {
        messages.push(FetchMessage::deserialize(&mut frame)?);
        if frame.is_empty() {
            return Ok(messages);
        }
    }
    Err(io::Error::other(format!("a frame has more than {MAX_MESSAGE_COUNT} fetch messages")))
}

#[cfg(test)]
mod tests {
    use selex_types::encode;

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
}
