//! Finds out whether hyper has buffered the start of a further request. It does not expose its buffer.

/// Offsets in a connection's input.
#[derive(Default)]
pub(crate) struct InputOffsets {
    end: u64,
    /// The end of the last byte that is not a line break.
    content_end: u64,
    /// The end of the first headers that were read since the last response.
    headers_end: Option<u64>,
    /// The line feeds since the last other byte of those headers, once they have started.
    line_feed_count: Option<u8>,
    /// Whether a request has started before the previous response. The start of each later one is unknown.
    has_pipelined: bool,
}

impl InputOffsets {
    pub fn record_input(&mut self, input: &[u8]) {
        if self.headers_end.is_none() {
            let index = input.iter().position(|&byte| {
                match byte {
                    b'\r' => {}
                    b'\n' => self.line_feed_count = self.line_feed_count.map(|count| count + 1),
                    _ => self.line_feed_count = Some(0),
                }
                self.line_feed_count == Some(2)
            });
            self.headers_end = index.map(|index| self.end + index as u64 + 1);
        }
        if let Some(index) = input.iter().rposition(|byte| !b"\r\n".contains(byte)) {
            self.content_end = self.end + index as u64 + 1;
        }
        self.end += input.len() as u64;
    }

    /// Ends a request whose body has `body_bytes`, or is chunked. Returns whether a further one may have started.
    pub fn end_request(&mut self, body_bytes: Option<u64>) -> bool {
        self.line_feed_count = None;
        self.has_pipelined |= match (self.headers_end.take(), body_bytes) {
            (Some(end), Some(body_bytes)) => self.content_end > end.saturating_add(body_bytes),
            // A chunked body ends with an empty line.
            (Some(_), None) => self.end - self.content_end < b"\r\n\r\n".len() as u64,
            (None, _) => true,
        };
        self.has_pipelined
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_after_a_request_start_another_for_any_read_size() {
        for (request, body_bytes) in [
            ("\r\nGET / HTTP/1.1\r\n\r\n", Some(0)),
            ("PUT / HTTP/1.1\nContent-Length: 4\n\na\n\nb", Some(4)),
            ("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n", None),
        ] {
            for read_bytes in 1..80 {
                let mut offsets = InputOffsets::default();
                let results = ["", "\r\n", "", "GET / HTTP/1.1\r\n"].map(|suffix| {
                    let input = [request, suffix].concat();
                    input.as_bytes().chunks(read_bytes).for_each(|it| offsets.record_input(it));
                    offsets.end_request(body_bytes)
                });
                assert_eq!(results, [false, false, false, true], "{request:?}, {read_bytes}");
            }
        }
    }

    #[test]
    fn empty_line_in_the_body_of_a_pipelined_request_does_not_hide_the_next_request() {
        let (headers, body) =
            ("PUT / HTTP/1.1\r\nContent-Length: 24\r\n\r\n", "a".repeat(20) + "\r\n\r\n");
        let mut offsets = InputOffsets::default();
        for input in [[headers, &body, headers].concat(), body + "GET / HT"] {
            offsets.record_input(input.as_bytes());
            assert!(offsets.end_request(Some(24)), "{input:?}");
        }
    }
}
