//! The engine's durable state, held in memory: the current epoch, and the library's journal of
//! votes and certificates, which has one small section per recent view.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use commonware_utils::sync::Mutex;

use super::format::{EpochRecord, Record};

#[derive(Clone, Default)]
pub struct Journal(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    epoch: Option<EpochRecord>,
    sections: BTreeMap<Vec<u8>, Vec<u8>>,
    is_epoch_changed: bool,
    changed_sections: BTreeSet<Vec<u8>>,
}

impl Journal {
    pub fn get_epoch(&self) -> Option<EpochRecord> {
        self.0.lock().epoch.clone()
    }

    /// Discards every section.
    pub fn start_epoch(&self, epoch: EpochRecord) {
        *self.0.lock() = State { epoch: Some(epoch), is_epoch_changed: true, ..State::default() };
    }

    pub fn list_sections(&self) -> Vec<Vec<u8>> {
        self.0.lock().sections.keys().cloned().collect()
    }

    pub fn read_section(&self, name: &[u8], range: Range<usize>) -> Option<Vec<u8>> {
        Some(self.0.lock().sections.get(name)?.get(range)?.to_vec())
    }

    /// Applies `update` to a section, which is created if it is absent.
    pub fn update_section<T>(&self, name: &[u8], update: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut state = self.0.lock();
        state.changed_sections.insert(name.to_vec());
        update(state.sections.entry(name.to_vec()).or_default())
    }

    pub fn remove_section(&self, name: &[u8]) {
        let mut state = self.0.lock();
        state.changed_sections.insert(name.to_vec());
        state.sections.remove(name);
    }

    /// Returns the records that bring a log up to date since the last call. With `is_snapshot`,
    /// they depend on no earlier record.
    pub(super) fn take_records(&self, is_snapshot: bool) -> Vec<Record> {
        let mut state = self.0.lock();
        let mut names = std::mem::take(&mut state.changed_sections);
        let mut records = Vec::new();
        if std::mem::take(&mut state.is_epoch_changed) || is_snapshot {
            records.extend(state.epoch.clone().map(Record::Epoch));
            names = state.sections.keys().cloned().collect();
        }
        for name in names {
            records.push(Record::Section { contents: state.sections.get(&name).cloned(), name });
        }
        records
    }
}
