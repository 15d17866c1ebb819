//! The threads that call the blocking object store.
//!
//! One thread runs the changes in order, across sessions. The others run loads by priority, and
//! the scrubber's steps. All of them end when the last handle is dropped.
//!
//! A load from the page cache costs less than the two wake-ups of a hand-off, so the session's own
//! thread tries each load first.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, select_biased, unbounded};
use selex_faults::{FaultSwitch, SLOW_DISK_BYTES_PER_SECOND, SLOW_DISK_SYNC_DELAY};
use selex_protocol::worker::{
    Input, LoadId, LoadPurpose, LoadResult, Presence, StoreOperation, StoreResult,
};
use selex_store::{JournalScrub, Loaded, ObjectStore, StoreError};
use selex_types::{LocalTime, ObjectEntry, ObjectId, ObjectVersion, Sequence, WorkerEvent};
use tokio::sync::mpsc;

/// At four steps a second, the scrubber verifies 10 GB in 80 minutes.
const SCRUB_STEP_BYTES: u64 = 512 << 10;
/// What one step of the session loads itself, in about 0.3 ms. Further loads go to the threads.
const MAX_INLINE_LOAD_BYTES: usize = 1 << 20;

type Job = Box<dyn FnOnce(&ObjectStore) + Send>;

enum Completion {
    Input(Input),
    Scrubbed { pass: ScrubPass, has_damaged_file: bool },
}

/// One pass of the scrubber through all stored versions, and then the journal.
struct ScrubPass {
    started_at: LocalTime,
    /// The last request before the pass started.
    request_number: u64,
    /// Each step follows the previous one at once.
    is_requested: bool,
    cursor: Option<ObjectId>,
    /// Present once all versions are verified.
    journal: Option<JournalScrub>,
}

impl ScrubPass {
    fn run_step(mut self, store: &ObjectStore) -> Result<Completion, StoreError> {
        if !self.is_requested {
            store.retry_unreadable_pages()?;
        }
        if self.journal.is_none() {
            store.scrub_versions(&mut self.cursor, SCRUB_STEP_BYTES)?;
        }
        let has_damaged_file = self.cursor.is_none()
            && store.scrub_journal(self.journal.get_or_insert_default(), SCRUB_STEP_BYTES)?;
        Ok(Completion::Scrubbed { pass: self, has_damaged_file })
    }
}

#[derive(Clone)]
pub struct DiskThreads {
    store: Arc<ObjectStore>,
    changes: Sender<Job>,
    foreground_loads: Sender<Job>,
    serving_loads: Sender<Job>,
    background_loads: Sender<Job>,
}

impl DiskThreads {
    pub fn spawn(store: ObjectStore, execution_thread_count: usize) -> std::io::Result<Self> {
        let store = Arc::new(store);
        let spawn_thread = |name: String, receive_job: Box<dyn Fn() -> Option<Job> + Send>| {
            let store = store.clone();
            let run_jobs = move || std::iter::from_fn(receive_job).for_each(|job| job(&store));
            std::thread::Builder::new().name(name).spawn(run_jobs)
        };
        let (changes, change_queue) = unbounded();
        spawn_thread("disk-write".into(), Box::new(move || change_queue.recv().ok()))?;
        let channels: [(Sender<Job>, Receiver<Job>); 3] = std::array::from_fn(|_| unbounded());
        for index in 0..(execution_thread_count + 1).clamp(2, 16) {
            let mut queues = channels.clone().map(|(_, queue)| queue);
            if index == 0 {
                // Otherwise peers that keep the disk busy would starve repair and scrubbing.
                queues.swap(1, 2);
            }
            let receive_job = move || {
                select_biased! {
                    recv(queues[0]) -> job => job.ok(),
                    recv(queues[1]) -> job => job.ok(),
                    recv(queues[2]) -> job => job.ok(),
                }
            };
            spawn_thread(format!("disk-read-{index}"), Box::new(receive_job))?;
        }
        let [foreground_loads, serving_loads, background_loads] = channels.map(|(queue, _)| queue);
        Ok(Self { store, changes, foreground_loads, serving_loads, background_loads })
    }

    pub fn create_client(&self, faults: FaultSwitch) -> DiskClient {
        let (completion_sender, completions) = mpsc::unbounded_channel();
        DiskClient {
            threads: self.clone(),
            faults,
            completion_sender,
            completions,
            new_loads: Vec::new(),
            is_scrubbing: false,
            scrub_pass: None,
            scrub_request_number: 0,
            scrub_event: None,
            has_scrub_advanced: false,
            damaged_file_count: 0,
        }
    }
}

/// Starts disk work and receives its results. The state machine bounds how much is pending.
pub struct DiskClient {
    threads: DiskThreads,
    faults: FaultSwitch,
    completion_sender: mpsc::UnboundedSender<Result<Completion, StoreError>>,
    completions: mpsc::UnboundedReceiver<Result<Completion, StoreError>>,
    new_loads: Vec<(LoadId, ObjectVersion, LoadPurpose)>,
    is_scrubbing: bool,
    /// The pass that the next step continues.
    scrub_pass: Option<ScrubPass>,
    scrub_request_number: u64,
    scrub_event: Option<WorkerEvent>,
    /// A step of a requested pass has ended since the last report.
    has_scrub_advanced: bool,
    damaged_file_count: u64,
}

impl DiskClient {
    /// The load runs in the next [`Self::poll_results`], so that it delays no message of this step.
    pub fn start_load(
        &mut self,
        context: &mut Context,
        id: LoadId,
        key: ObjectVersion,
        purpose: LoadPurpose,
    ) {
        self.new_loads.push((id, key, purpose));
        context.waker().wake_by_ref();
    }

    fn run_new_loads(&mut self, inputs: &mut Vec<Input>) {
        let mut remaining_bytes = MAX_INLINE_LOAD_BYTES;
        for (id, key, purpose) in std::mem::take(&mut self.new_loads) {
            let oldest = if purpose.needs_exact_version() { key.version } else { Sequence(0) };
            let Some(loaded) = self.threads.store.try_load_version(key, oldest, remaining_bytes)
            else {
                self.submit_load(id, key, purpose);
                continue;
            };
            if let Loaded::Found { object, .. } = &loaded {
                remaining_bytes -= object.len();
            }
            inputs.push(Input::Loaded { id, result: convert_loaded(loaded) });
        }
    }

    fn submit_load(&self, id: LoadId, key: ObjectVersion, purpose: LoadPurpose) {
        let queue = match purpose {
            LoadPurpose::Foreground | LoadPurpose::Refresh => &self.threads.foreground_loads,
            LoadPurpose::Serving => &self.threads.serving_loads,
            LoadPurpose::Repair => &self.threads.background_loads,
        };
        self.submit_job(queue, move |store| {
            Ok(Completion::Input(Input::Loaded { id, result: load_version(store, key, purpose)? }))
        });
    }

    pub fn start_operation(&self, operation: StoreOperation) {
        let faults = self.faults.clone();
        self.submit_job(&self.threads.changes, move |store| {
            let run =
                if faults.get_faults().slow_disk { run_slow_operation } else { run_operation };
            Ok(Completion::Input(Input::Stored(run(store, operation)?)))
        });
    }

    /// Does nothing while the previous step is pending.
    pub fn start_scrub_step(&mut self) {
        if std::mem::replace(&mut self.is_scrubbing, true) {
            return;
        }
        let pass = self.scrub_pass.take().unwrap_or_else(|| self.create_scrub_pass(false));
        self.submit_job(&self.threads.background_loads, |store| pass.run_step(store));
    }

    /// Starts a new pass, which runs as fast as the other loads allow.
    pub fn request_scrub(&mut self, request_number: u64) {
        self.scrub_request_number = request_number;
        self.scrub_pass = Some(self.create_scrub_pass(true));
        self.start_scrub_step();
    }

    /// Returns the reports of a requested pass's progress and of the last complete pass, once.
    pub fn take_scrub_events(&mut self) -> impl Iterator<Item = WorkerEvent> {
        let has_advanced = std::mem::take(&mut self.has_scrub_advanced);
        has_advanced
            .then_some(WorkerEvent::ScrubAdvanced)
            .into_iter()
            .chain(self.scrub_event.take())
    }

    pub fn get_damaged_file_count(&self) -> u64 {
        self.damaged_file_count
    }

    fn create_scrub_pass(&self, is_requested: bool) -> ScrubPass {
        ScrubPass {
            started_at: LocalTime::now(),
            request_number: self.scrub_request_number,
            is_requested,
            cursor: None,
            journal: None,
        }
    }

    fn finish_scrub_step(&mut self, pass: ScrubPass) {
        self.is_scrubbing = false;
        self.has_scrub_advanced |= pass.is_requested;
        if !pass.journal.as_ref().is_some_and(JournalScrub::is_finished) {
            self.scrub_pass.get_or_insert(pass);
        } else {
            let duration_us = LocalTime::now().duration_since(pass.started_at).as_micros() as u64;
            self.scrub_event =
                Some(WorkerEvent::Scrubbed { duration_us, request_number: pass.request_number });
        }
        if self.scrub_pass.as_ref().is_some_and(|next| next.is_requested) {
            self.start_scrub_step();
        }
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.threads.store.get_statistics().written_bytes
    }

    /// Appends the results so far, and has `context` woken for later ones.
    pub fn poll_results(
        &mut self,
        context: &mut Context,
        inputs: &mut Vec<Input>,
    ) -> Result<(), StoreError> {
        self.run_new_loads(inputs);
        while let Poll::Ready(Some(completion)) = self.completions.poll_recv(context) {
            match completion? {
                Completion::Input(input) => inputs.push(input),
                Completion::Scrubbed { pass, has_damaged_file } => {
                    self.damaged_file_count += u64::from(has_damaged_file);
                    self.finish_scrub_step(pass);
                }
            }
        }
        // The store has these, since the job that found them may be one of an earlier session.
        inputs.extend(self.threads.store.take_damaged_objects().into_iter().map(Input::Damaged));
        Ok(())
    }

    fn submit_job(
        &self,
        queue: &Sender<Job>,
        run_job: impl FnOnce(&ObjectStore) -> Result<Completion, StoreError> + Send + 'static,
    ) {
        let completions = self.completion_sender.clone();
        let job: Job = Box::new(move |store| drop(completions.send(run_job(store))));
        queue.send(job).expect("the disk threads run while a handle exists");
    }
}

fn load_version(
    store: &ObjectStore,
    key: ObjectVersion,
    purpose: LoadPurpose,
) -> Result<LoadResult, StoreError> {
    if purpose.needs_exact_version() && store.get_digests(&[key]) == [None] {
        return Ok(LoadResult::Absent);
    }
    store.load_version(key).map(convert_loaded)
}

fn convert_loaded(loaded: Loaded) -> LoadResult {
    match loaded {
        Loaded::Found { version, object } => LoadResult::Found { version, object },
        // `poll_results` reports the damage.
        Loaded::Absent | Loaded::Damaged => LoadResult::Absent,
    }
}

/// Runs `operation` under the injected fault `slow_disk`.
fn run_slow_operation(
    store: &ObjectStore,
    operation: StoreOperation,
) -> Result<StoreResult, StoreError> {
    if matches!(operation, StoreOperation::Sync) {
        std::thread::sleep(SLOW_DISK_SYNC_DELAY);
    }
    let earlier_bytes = store.get_statistics().written_bytes;
    let result = run_operation(store, operation)?;
    let byte_count = store.get_statistics().written_bytes - earlier_bytes;
    std::thread::sleep(Duration::from_secs_f64(byte_count as f64 / SLOW_DISK_BYTES_PER_SECOND));
    Ok(result)
}

fn run_operation(
    store: &ObjectStore,
    operation: StoreOperation,
) -> Result<StoreResult, StoreError> {
    match operation {
        StoreOperation::CheckPresence(entries) => {
            store.confirm_versions(&entries);
            let keys: Vec<ObjectVersion> = entries.iter().map(ObjectEntry::key).collect();
            let stored = store.get_digests(&keys).into_iter().zip(entries);
            let presence = stored.map(|(digest, entry)| match digest == Some(entry.digest) {
                true => Presence::Present,
                false if store.has_unreadable_copy(&entry) => Presence::Unreadable,
                false => store
                    .find_base_digests(entry.key())
                    .map_or(Presence::Absent, Presence::Outdated),
            });
            return Ok(StoreResult::Presence(presence.collect()));
        }
        StoreOperation::Write(writes) => {
            let versions = writes.iter().map(|it| (it.key, &it.object, it.verifies_stored_pages));
            store.write_versions(versions)?;
        }
        StoreOperation::Patch(patches) => {
            return store.write_patches(&patches).map(StoreResult::Patched);
        }
        StoreOperation::Sync => store.sync()?,
        StoreOperation::Prune(sequence) => store.prune_superseded_versions(sequence)?,
        StoreOperation::Release { bucket, sequence } => store.release_bucket(bucket, sequence)?,
    }
    Ok(StoreResult::Done(store.get_disk_space()?))
}

#[cfg(test)]
mod tests {
    use std::fs::{File, read_dir};
    use std::os::unix::fs::FileExt;

    use selex_protocol::worker::VersionWrite;
    use selex_types::Object;

    use super::*;

    #[test]
    fn session_reports_the_damage_that_a_job_of_an_earlier_session_found() {
        let directory = tempfile::tempdir().unwrap();
        let store = ObjectStore::open(directory.path(), 2).unwrap();
        let key = ObjectVersion { object: ObjectId(1), version: Sequence(1) };
        store.write_version(key, &Object::from_bytes(vec![7; 1000].into()).unwrap()).unwrap();
        std::fs::write(directory.path().join("0000000000.pages"), [8; 1000]).unwrap();
        let threads = DiskThreads::spawn(store, 1).unwrap();
        let mut earlier = threads.create_client(FaultSwitch::new(false));
        earlier.start_scrub_step();
        assert!(earlier.completions.blocking_recv().unwrap().is_ok());
        drop(earlier);
        let (mut context, mut inputs) = (Context::from_waker(std::task::Waker::noop()), Vec::new());
        threads
            .create_client(FaultSwitch::new(false))
            .poll_results(&mut context, &mut inputs)
            .unwrap();
        assert!(matches!(inputs[..], [Input::Damaged(ObjectId(1))]));
    }

    #[test]
    fn verifying_write_does_not_reuse_the_damaged_page_of_an_outdated_copy() {
        for verifies_stored_pages in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let store = ObjectStore::open(directory.path(), 2).unwrap();
            let object = Object::from_bytes(vec![7; 1000].into()).unwrap();
            let write_version = |version, verifies_stored_pages| {
                let key = ObjectVersion { object: ObjectId(1), version };
                let write = VersionWrite { key, object: object.clone(), verifies_stored_pages };
                run_operation(&store, StoreOperation::Write(vec![write])).unwrap();
                run_operation(&store, StoreOperation::Sync).unwrap();
                key
            };
            write_version(Sequence(1), false);
            let path = (read_dir(directory.path()).unwrap().map(|entry| entry.unwrap()))
                .find(|entry| entry.file_name().to_string_lossy().contains("pages"))
                .unwrap()
                .path();
            File::options().write(true).open(path).unwrap().write_all_at(&[0], 500).unwrap();
            let key = write_version(Sequence(2), verifies_stored_pages);
            let expected = match verifies_stored_pages {
                true => Loaded::Found { version: key.version, object },
                false => Loaded::Damaged,
            };
            assert_eq!(store.load_version(key).unwrap(), expected);
        }
    }
}
