//! Executes an archive's requests again from a backup, and compares the outcomes.
//!
//! The objects are kept in a temporary object store, so memory does not grow with their bytes. That
//! store has versions, so a request waits only for the requests that produce its inputs, and all
//! others of a batch run in parallel.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use selex_service::{Context, Service, ServiceFactory, plan_request, run_request};
use selex_store::{BulkLoader, Loaded, ObjectStore};
use selex_types::{
    Access, AccessMode, Command, Failure, HistoryPosition, HistoryRecord, Object, ObjectId,
    ObjectVersion, Plan, Sequence,
};

use super::AuditSummary;
use super::history_file::{HistoryReader, list_history_files};
use crate::Backup;
use crate::error::{OperationError, Result};

const BATCH_RECORD_COUNT: usize = 1024;

/// Executes the requests of an audited archive that come after `backup`, and returns how many it
/// executed. Administrative commands, and failures that the order alone decides, are left out.
///
/// `scratch_directory` must be empty, with room for the backup's objects. `report_progress`
/// receives the requests done and their total.
pub fn reexecute_archive(
    directory: &Path,
    audit: &AuditSummary,
    backup: &Backup,
    create_service: ServiceFactory,
    scratch_directory: &Path,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<u64> {
    let snapshot = &backup.checkpoint().snapshot;
    let start = HistoryPosition::from_manifest(snapshot.manifest());
    let (first, last) = (audit.base_sequence, audit.last_sequence);
    if backup.cluster() != audit.cluster {
        let cause = format!("it is of cluster {}; expected {}", backup.cluster(), audit.cluster);
        return Err(OperationError::invalid_file(backup.path(), cause));
    }
    if !(first..=last).contains(&start.sequence) {
        return Err(OperationError::BackupOutsideArchive { backup: start.sequence, first, last });
    }
    let service = create_service(&snapshot.control().parameters.service);
    let service = service.map_err(|cause| OperationError::invalid_file(backup.path(), cause))?;
    let loader = BulkLoader::create(scratch_directory, snapshot.bucket_count())?;
    backup.read_objects(|entry, object| Ok(loader.add_version(entry.key(), &object)?))?;
    loader.finish()?;
    let store = ObjectStore::open(scratch_directory, snapshot.bucket_count())?;
    let executor = Executor { service: &*service, store, scratch_directory };

    let (mut batch, mut position, mut executed_count) = (Vec::new(), start, 0);
    for path in list_history_files(directory)? {
        let mut reader = HistoryReader::open(&path)?;
        while reader.header.get_end().sequence > position.sequence
            && position.sequence < last
            && let Some(record) = reader.read_record()?
        {
            let Some(next) = position.append_record(&record) else { continue };
            position = next;
            batch.push(record);
            if batch.len() == BATCH_RECORD_COUNT || position.sequence == last {
                executed_count += executor.execute_batch(&std::mem::take(&mut batch))?;
                report_progress(position.sequence.0 - start.sequence.0, last.0 - start.sequence.0);
            }
        }
    }
    if position != (HistoryPosition { sequence: last, digest: audit.history_digest }) {
        return Err(OperationError::invalid_file(directory, "it does not continue the backup"));
    }
    Ok(executed_count)
}

struct Executor<'a> {
    service: &'a dyn Service,
    store: ObjectStore,
    scratch_directory: &'a Path,
}

struct PlannedRecord<'a> {
    record: &'a HistoryRecord,
    payload: &'a [u8],
    plan: Plan,
}

impl Executor<'_> {
    /// Returns how many of `records` were executed.
    fn execute_batch(&self, records: &[HistoryRecord]) -> Result<u64> {
        // A request's depth exceeds that of each request of the batch that produces an input of it.
        let mut levels: BTreeMap<usize, Vec<PlannedRecord>> = BTreeMap::new();
        let mut last_writes: HashMap<ObjectId, (Sequence, usize)> = HashMap::new();
        for record in records {
            let Some(planned) = self.plan_record(record)? else { continue };
            let producers = planned.plan.accesses.iter().filter_map(|a| last_writes.get(&a.object));
            let depth = producers.map(|&(_, depth)| depth + 1).max().unwrap_or(0);
            last_writes.extend(planned.plan.iter_writes().map(|id| (id, (record.sequence, depth))));
            levels.entry(depth).or_default().push(planned);
        }
        for level in levels.values() {
            let results: Vec<_> =
                level.par_iter().map(|planned| self.execute_record(planned)).collect();
            results.into_iter().collect::<Result<()>>()?;
        }
        let create_key = |(object, (version, _))| ObjectVersion { object, version };
        self.store
            .prune_older_versions(&last_writes.into_iter().map(create_key).collect::<Vec<_>>())?;
        // Only a sync returns the pruned versions' space.
        self.store.sync()?;
        Ok(levels.values().map(|level| level.len() as u64).sum())
    }

    /// Returns `None` if the order alone decided the record's outcome.
    fn plan_record<'a>(&self, record: &'a HistoryRecord) -> Result<Option<PlannedRecord<'a>>> {
        let (Command::Service(payload), Ok(_) | Err(Failure::Service(_))) =
            (&record.request.body.command, &record.outcome.result)
        else {
            return Ok(None);
        };
        match plan_request(self.service, payload) {
            Ok(plan) => Ok(Some(PlannedRecord { record, payload, plan })),
            Err(cause) => Err(create_mismatch(record, format!("the service rejects it: {cause}"))),
        }
    }

    fn execute_record(
        &self,
        PlannedRecord { record, payload, plan }: &PlannedRecord,
    ) -> Result<()> {
        let inputs = plan.accesses.iter().map(|&access| self.load_input(record, access));
        let inputs: Vec<Object> = inputs.collect::<Result<_>>()?;
        let context = Context::new(record.sequence, record.time, record.caller);
        let (outcome, outputs) = run_request(self.service, &context, payload, plan, &inputs);
        if outcome != record.outcome {
            let cause = format!("the outcome is {outcome:?}; expected {:?}", record.outcome);
            return Err(create_mismatch(record, cause));
        }
        for (object, output) in plan.iter_writes().zip(&outputs) {
            self.store.write_version(ObjectVersion { object, version: record.sequence }, output)?;
        }
        Ok(())
    }

    fn load_input(
        &self,
        record: &HistoryRecord,
        Access { object, mode }: Access,
    ) -> Result<Object> {
        let version = Sequence(record.sequence.0 - 1);
        match self.store.load_version(ObjectVersion { object, version })? {
            Loaded::Found { object, .. } => Ok(object),
            Loaded::Absent if mode == AccessMode::Create => Ok(Object::default()),
            Loaded::Absent => {
                Err(create_mismatch(record, format!("object {object} does not exist")))
            }
            Loaded::Damaged => {
                let cause = format!("the temporary copy of object {object} is damaged");
                Err(OperationError::invalid_file(self.scratch_directory, cause))
            }
        }
    }
}

fn create_mismatch(record: &HistoryRecord, cause: String) -> OperationError {
    OperationError::OutcomeMismatch { sequence: record.sequence, cause }
}
