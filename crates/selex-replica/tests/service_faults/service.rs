//! Counters, in several builds. A payload is an operation's tag and the counter's index.

use std::path::Path;
use std::sync::{Arc, Barrier, Mutex, OnceLock};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use selex_service::{
    Access, AccessMode, Context, LogicVersion, ObjectId, ObjectView, Plan, Service,
};

/// Adds 1 under logic version 1, and 100 under version 2. Returns the sum.
pub const INCREMENT: u8 = 0;
/// Returns the sum. Only builds with version 2 know it.
pub const READ: u8 = 1;
pub const SEGFAULT: u8 = 2;
pub const OVERFLOW_STACK: u8 = 3;
pub const EXIT: u8 = 4;
pub const HANG: u8 = 5;
pub const SEGFAULT_ON_OWN_THREAD: u8 = 6;
pub const EXIT_IMMEDIATELY: u8 = 7;
pub const ALLOCATE_TOO_MUCH: u8 = 8;
/// Ends the process as the kernel does for lack of memory.
pub const KILL: u8 = 9;
/// Like [`SEGFAULT_ON_OWN_THREAD`], after `CRASH_DELAY`.
pub const DELAYED_SEGFAULT_ON_OWN_THREAD: u8 = 10;
/// Adds 1 after twice `CRASH_DELAY`.
pub const DELAYED_INCREMENT: u8 = 11;
/// Adds 1 in `PREDICTED_COST`, and has a prediction in the builds with a predictor.
pub const PREDICTED_INCREMENT: u8 = 12;
const PREDICTED_COST: Duration = Duration::from_millis(4);
/// Long enough for all substitutes to start their executions.
const CRASH_DELAY: Duration = Duration::from_secs(3);

pub const BUILD_FILE: &str = "build";
pub const BUILD_WITH_VERSION_2: &str = "version 2";
/// Adds 7 under logic version 1.
pub const BUILD_WITH_UNVERSIONED_CHANGE: &str = "unversioned change";
/// Crashes on every request, as a faulty machine might.
pub const BROKEN_BUILD: &str = "broken";
/// Takes `SLOW_DURATION` for each request without CPU time, as a machine that is swapping might.
pub const SLEEPING_BUILD: &str = "sleeping";
/// Takes `SLOW_DURATION` of CPU time for each request.
pub const SPINNING_BUILD: &str = "spinning";
/// Gets SIGSEGV from another process during each request.
pub const SIGNALED_BUILD: &str = "signaled";
/// Runs out of memory during each request.
pub const OUT_OF_MEMORY_BUILD: &str = "out of memory";
/// Returns from no request, as a machine without spare CPU time does.
pub const STALLED_BUILD: &str = "stalled";
/// Each request waits for a lock whose holder writes to a full pipe, as with a paused log reader.
pub const BLOCKED_LOG_BUILD: &str = "blocked log";
/// Predicts that every third increment adds 2.
pub const WRONG_PREDICTOR_BUILD: &str = "wrong predictor";
pub const CRASHING_PREDICTOR_BUILD: &str = "crashing predictor";
pub const HANGING_PREDICTOR_BUILD: &str = "hanging predictor";
/// Predicts a sum on which an execution crashes.
pub const POISONING_PREDICTOR_BUILD: &str = "poisoning predictor";
const POISONOUS_SUM: u64 = 1 << 40;
const SLOW_DURATION: Duration = Duration::from_secs(12);

static BUILD: OnceLock<String> = OnceLock::new();

/// Makes this process the build that its directory names.
pub fn load_build(process_directory: &Path) {
    BUILD.get_or_init(|| {
        std::fs::read_to_string(process_directory.join(BUILD_FILE)).unwrap_or_default()
    });
}

pub fn create_service(_settings: &[u8]) -> Result<Arc<dyn Service>, String> {
    Ok(Arc::new(Counters { build: BUILD.get().unwrap() }))
}

struct Counters {
    build: &'static str,
}

impl Service for Counters {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        if payload[0] == READ && self.build != BUILD_WITH_VERSION_2 {
            return Err("unknown operation".into());
        }
        let access = Access { object: ObjectId(payload[1].into()), mode: AccessMode::Create };
        let cost_us =
            if payload[0] == PREDICTED_INCREMENT { PREDICTED_COST.as_micros() as u32 } else { 100 };
        Ok(Plan { accesses: vec![access], cost_us, max_reply_bytes: 8 })
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        match self.build {
            SLEEPING_BUILD => std::thread::sleep(SLOW_DURATION),
            SPINNING_BUILD => consume_cpu_time(SLOW_DURATION),
            STALLED_BUILD => std::thread::sleep(Duration::MAX),
            BLOCKED_LOG_BUILD => wait_for_blocked_log(),
            SIGNALED_BUILD => signal_from_child_process(),
            OUT_OF_MEMORY_BUILD => {
                let limit = Rlimit { current: Some(1 << 30), ..getrlimit(Resource::Data) };
                setrlimit(Resource::Data, limit).unwrap();
                (0..1000).for_each(|_| _ = leak_memory(64 << 20));
            }
            _ => {}
        }
        let addend = match (payload[0], self.build) {
            (_, BROKEN_BUILD) => std::process::abort(),
            (SEGFAULT, _) => write_to_unmapped_address(),
            (OVERFLOW_STACK, _) => recurse_forever(0),
            (EXIT, _) => std::process::exit(0),
            (HANG, _) => loop {
                std::thread::park();
            },
            (SEGFAULT_ON_OWN_THREAD, _) => {
                std::thread::spawn(write_to_unmapped_address).join().unwrap()
            }
            (DELAYED_SEGFAULT_ON_OWN_THREAD, _) => {
                std::thread::sleep(CRASH_DELAY);
                std::thread::spawn(write_to_unmapped_address).join().unwrap()
            }
            (DELAYED_INCREMENT, _) => {
                std::thread::sleep(2 * CRASH_DELAY);
                1
            }
            (PREDICTED_INCREMENT, _) => {
                std::thread::sleep(PREDICTED_COST);
                1
            }
            (EXIT_IMMEDIATELY, _) => exit_immediately(),
            (ALLOCATE_TOO_MUCH, _) => leak_memory(1 << 60),
            (KILL, _) => kill_process(getpid(), Signal::KILL).map(|()| 0).unwrap(),
            (READ, _) => 0,
            _ if context.logic_version >= LogicVersion(2) => 100,
            (_, BUILD_WITH_UNVERSIONED_CHANGE) => 7,
            _ => 1,
        };
        let sum = add_to_counter(&mut objects[0], addend);
        if sum > POISONOUS_SUM {
            write_to_unmapped_address();
        }
        Ok(sum.to_le_bytes().into())
    }

    fn predict_writes(&self, context: &Context, _: &[u8], objects: &mut [ObjectView]) -> bool {
        let addend = match self.build {
            WRONG_PREDICTOR_BUILD => 1 + u64::from(context.sequence.0.is_multiple_of(3)),
            CRASHING_PREDICTOR_BUILD => write_to_unmapped_address(),
            HANGING_PREDICTOR_BUILD => loop {
                std::thread::park();
            },
            POISONING_PREDICTOR_BUILD => POISONOUS_SUM,
            _ => return false,
        };
        add_to_counter(&mut objects[0], addend);
        true
    }

    fn get_max_logic_version(&self) -> LogicVersion {
        LogicVersion(if self.build == BUILD_WITH_VERSION_2 { 2 } else { 1 })
    }

    fn get_required_logic_version(&self, payload: &[u8]) -> LogicVersion {
        LogicVersion(if payload[0] == READ { 2 } else { 1 })
    }
}

fn add_to_counter(counter: &mut ObjectView, addend: u64) -> u64 {
    let mut bytes = [0; 8];
    counter.resize(8);
    counter.read_at(0, &mut bytes);
    let sum = u64::from_le_bytes(bytes) + addend;
    counter.write_at(0, &sum.to_le_bytes());
    sum
}

fn wait_for_blocked_log() {
    let (_reader, writer) = std::io::pipe().unwrap();
    let (log, barrier) = (Mutex::new(writer), Barrier::new(2));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut writer = log.lock().unwrap();
            barrier.wait();
            std::io::copy(&mut std::io::repeat(b'\n'), &mut *writer).unwrap();
        });
        barrier.wait();
        drop(log.lock());
    });
}

fn consume_cpu_time(duration: Duration) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end = get_cpu_time() + duration;
    while get_cpu_time() < end {}
}

#[allow(unsafe_code)]
fn write_to_unmapped_address() -> u64 {
    // SAFETY: none. The first page is never mapped, so this is the crash under test.
    unsafe { std::ptr::without_provenance_mut::<u64>(8).write_volatile(1) };
    0
}

fn leak_memory(byte_count: usize) -> u64 {
    std::mem::forget(std::hint::black_box(Vec::<u8>::with_capacity(byte_count)));
    0
}

#[allow(unsafe_code)]
fn exit_immediately() -> u64 {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(1) }
}

#[allow(unsafe_code)]
fn signal_from_child_process() {
    // SAFETY: the child makes only async-signal-safe calls.
    unsafe {
        let (process, thread) = (libc::getpid(), libc::gettid());
        if libc::fork() == 0 {
            libc::syscall(libc::SYS_tgkill, process, thread, libc::SIGSEGV);
            libc::_exit(0);
        }
    }
    std::thread::sleep(Duration::MAX);
}

#[allow(unconditional_recursion)]
fn recurse_forever(depth: u64) -> u64 {
    std::hint::black_box(recurse_forever(std::hint::black_box([depth + 1; 64])[0]))
}
