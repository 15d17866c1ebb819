//! The most recent checkpointed requests and outcomes, for archivers and for peers that lag.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{HistoryRecord, Receipt, Sequence, Timestamp, decode, encode};

const MAX_HISTORY_AGE: Duration = Duration::from_secs(60);
const MAX_HISTORY_BYTES: usize = 128 << 20;

/// The encoded records between two checkpoints.
#[derive(Debug)]
pub(super) struct Segment {
    first: Sequence,
    time: Timestamp,
    bytes: Vec<u8>,
    /// Where each record starts, then where the last one ends.
    offsets: Vec<usize>,
}

impl Segment {
    pub fn new(first: Sequence, time: Timestamp) -> Self {
        Self { first, time, bytes: Vec::new(), offsets: vec![0] }
    }

    pub fn push(&mut self, record: &HistoryRecord) {
        self.bytes.extend_from_slice(&encode(record));
        self.offsets.push(self.bytes.len());
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
    }

    fn get_encoded(&self, sequence: Sequence) -> Option<&[u8]> {
        let index = sequence.0.checked_sub(self.first.0)? as usize;
        let &[start, end] = self.offsets.get(index..)?.first_chunk()?;
        Some(&self.bytes[start..end])
    }
}

/// Consecutive segments.
#[derive(Default)]
pub(super) struct History {
    segments: VecDeque<Segment>,
    byte_count: usize,
}

impl History {
    pub fn push(&mut self, segment: Segment) {
        let time = segment.time;
        while let Some(oldest) = self.segments.pop_front_if(|oldest| {
            self.byte_count > MAX_HISTORY_BYTES
                || time.duration_since(oldest.time) > MAX_HISTORY_AGE
        }) {
            self.byte_count -= oldest.bytes.len();
        }
        self.byte_count += segment.bytes.len();
        self.segments.push_back(segment);
    }

    pub fn get_oldest_sequence(&self) -> Option<Sequence> {
        self.segments.front().map(|segment| segment.first)
    }

    pub fn create_receipt(&self, sequence: Sequence) -> Option<Receipt> {
        let HistoryRecord { request, outcome, .. } = decode(self.get_encoded(sequence)?).ok()?;
        Some(Receipt { sequence, request_digest: request.compute_digest(), outcome, worker: None })
    }

    /// Returns about one chunk of consecutive records from `first` through `last`.
    pub fn read_records(&self, first: Sequence, last: Sequence) -> Vec<HistoryRecord> {
        let mut byte_count = 0;
        let encoded = (first.0..=last.0).map_while(|sequence| {
            let bytes =
                self.get_encoded(Sequence(sequence)).filter(|_| byte_count < SYNC_CHUNK_BYTES)?;
            byte_count += bytes.len();
            decode(bytes).ok()
        });
        encoded.collect()
    }

    fn get_encoded(&self, sequence: Sequence) -> Option<&[u8]> {
        let count = self.segments.partition_point(|segment| segment.first <= sequence);
        self.segments.get(count.checked_sub(1)?)?.get_encoded(sequence)
    }
}
