//! An index of several history files. Requests and initial objects stay on disk until they are needed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use selex_types::{LogicVersion, Object, ObjectId, Revision, Sequence};

use crate::clocks::Clock;
use crate::file::HistoryReader;
use crate::{
    FinalState, Header, HistoryError, LateRequest, Model, Record, RequestRecord, RequestTimes,
};

pub(crate) struct HistoryFile {
    reader: HistoryReader,
    /// An index into [`History::clocks`].
    pub clock_index: usize,
    pub logic_version: LogicVersion,
    /// The identifier of each request record.
    pub requests: Vec<(u64, RecordLocation)>,
}

#[derive(Clone, Copy)]
pub(crate) struct RecordLocation {
    pub file_index: u32,
    byte_count: u32,
    offset: u64,
}

pub(crate) struct History {
    pub settings: Bytes,
    pub model: Arc<dyn Model>,
    pub start_sequence: Sequence,
    pub files: Vec<HistoryFile>,
    /// One for each machine.
    pub clocks: Vec<Clock>,
    /// In sequence order, each with its digests in the order of their objects.
    pub final_states: Vec<FinalState>,
    /// `None` if the cluster's history was not read, so that any failed request may have taken effect.
    pub late_requests: Option<Vec<LateRequest>>,
    pub retried_sequences: BTreeSet<Sequence>,
    block_times: BTreeMap<Sequence, RequestTimes>,
    /// See [`Record::RevisionUntil`].
    revisions: BTreeMap<Sequence, Revision>,
    initial_objects: HashMap<ObjectId, RecordLocation>,
}

impl History {
    pub fn load(
        paths: &[impl AsRef<Path>],
        create_model: impl FnOnce(&str) -> Result<Arc<dyn Model>, String>,
    ) -> Result<Self, HistoryError> {
        let opened = paths.iter().map(|path| HistoryReader::open(path.as_ref()));
        let (readers, headers): (Vec<_>, Vec<Header>) = opened.collect::<Result<_, _>>()?;
        let earliest = headers.iter().min_by_key(|header| header.start_sequence);
        let Header { settings, state, start_sequence, .. } =
            earliest.ok_or(HistoryError::NoFiles)?;
        let get_cluster = |header: &Header| (header.settings.clone(), header.state.clone());
        if let Some(index) = headers.iter().position(|h| get_cluster(h) != get_cluster(&headers[0]))
        {
            let [first, second] = [0, index].map(|index| paths[index].as_ref().into());
            return Err(HistoryError::DifferentClusters { first, second });
        }
        let machines = BTreeSet::from_iter(headers.iter().map(|header| &header.machine));
        let mut history = Self {
            settings: settings.clone(),
            model: create_model(state).map_err(HistoryError::InvalidHeader)?,
            start_sequence: *start_sequence,
            files: Vec::new(),
            clocks: vec![Clock::default(); machines.len()],
            final_states: Vec::new(),
            late_requests: None,
            retried_sequences: BTreeSet::new(),
            block_times: BTreeMap::new(),
            revisions: BTreeMap::new(),
            initial_objects: HashMap::new(),
        };
        for (mut reader, header) in readers.into_iter().zip(&headers) {
            let clock_index = machines.range::<&String, _>(..&header.machine).count();
            let requests = history.read_records(&mut reader, header.start_sequence, clock_index)?;
            history.files.push(HistoryFile {
                reader,
                clock_index,
                logic_version: header.logic_version,
                requests,
            });
        }
        history.final_states.sort_by_key(|state| state.sequence);
        Ok(history)
    }

    /// Returns the next file's requests, and stores its other records.
    fn read_records(
        &mut self,
        reader: &mut HistoryReader,
        start_sequence: Sequence,
        clock_index: usize,
    ) -> Result<Vec<(u64, RecordLocation)>, HistoryError> {
        let mut requests = Vec::new();
        loop {
            let record = reader.read_record()?;
            let (offset, byte_count) = reader.get_frame_extent();
            let location =
                RecordLocation { file_index: self.files.len() as u32, byte_count, offset };
            match record {
                Some(Record::Request(request)) => requests.push((request.request_id, location)),
                Some(Record::FinalState(mut state)) => {
                    state.digests.par_sort_unstable_by_key(|&(object, _)| object);
                    self.final_states.push(state);
                }
                Some(Record::RetriedSequences(sequences)) => {
                    self.retried_sequences.extend(sequences)
                }
                Some(Record::ClockSample(sample)) => self.clocks[clock_index].add_sample(&sample),
                Some(Record::LateRequests(late)) => {
                    self.late_requests.get_or_insert_default().extend(late)
                }
                Some(Record::BlockTimes(times)) => self.block_times.extend(times),
                Some(Record::RevisionUntil(sequence, revision)) => {
                    self.revisions.insert(sequence, revision);
                }
                Some(Record::InitialObject { object, .. }) => {
                    // Those of a later run follow from the earlier run's requests.
                    if start_sequence == self.start_sequence {
                        self.initial_objects.insert(object, location);
                    }
                }
                None => return Ok(requests),
            }
        }
    }

    /// Iterates over the objects that exist at `start_sequence`, some of them twice.
    pub fn iter_initial_object_ids(&self) -> impl Iterator<Item = ObjectId> {
        self.model.list_object_ids().into_iter().chain(self.initial_objects.keys().copied())
    }

    /// Returns the contents of `object` at `start_sequence`, or `None` if it does not exist.
    pub fn load_initial_object(&self, object: ObjectId) -> Result<Option<Object>, HistoryError> {
        let Some(location) = self.initial_objects.get(&object) else {
            return Ok(self.model.generate_object(object));
        };
        let reader = &self.get_file(*location).reader;
        match reader.read_record_at(location.offset, location.byte_count)? {
            Record::InitialObject { bytes, .. } => {
                Object::from_bytes(bytes).map(Some).map_err(|error| reader.describe_damage(error))
            }
            _ => Err(reader.describe_damage("it changed during the check")),
        }
    }

    pub fn load_request(&self, location: RecordLocation) -> Result<RequestRecord, HistoryError> {
        let reader = &self.get_file(location).reader;
        match reader.read_record_at(location.offset, location.byte_count)? {
            Record::Request(request) => Ok(request),
            _ => Err(reader.describe_damage("it changed during the check")),
        }
    }

    pub fn get_file(&self, location: RecordLocation) -> &HistoryFile {
        &self.files[location.file_index as usize]
    }

    /// Returns the revision in force for the request at `sequence`.
    pub fn get_revision(&self, sequence: Sequence) -> Revision {
        let entry = self.revisions.range(sequence..).next().or(self.revisions.last_key_value());
        entry.map_or(Revision::CURRENT, |(_, &revision)| revision)
    }

    /// Returns the block time of the request at `sequence`, if the histories have it.
    pub fn find_block_time(&self, sequence: Sequence) -> Option<RequestTimes> {
        self.block_times.range(..=sequence).next_back().map(|(_, &time)| time)
    }
}
