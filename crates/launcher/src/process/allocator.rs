//! The program's allocator: mimalloc, with a count of the bytes in use, so that a job cannot exhaust the machine.
//!
//! Normally the host sees the count pass its limit and drops the job, whose threads free everything when they next
//! yield. But one allocation can be far too large, and Rust allows neither to refuse it nor to unwind from it. So a
//! compute thread that would go an eighth past the limit is stopped for good, before it gets the memory.
//!
//! Invariants:
//! - Only compute threads are ever stopped, and only in a large allocation, which no lock of the process surrounds.
//! - What stopped threads hold is never charged to a later job. If it is more than a sixteenth of the limit, the
//!   process frees it by replacing itself with a fresh copy, under the same process id.

use std::alloc::{GlobalAlloc, Layout};
use std::os::unix::process::CommandExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{env, io, process};

use mimalloc::MiMalloc;
use trimtab_protocol::MemoryMeter;
use trimtab_protocol::watchdog::THREAD_NAME;

/// Smaller changes are collected in a counter that few threads share, so that threads do not contend for one.
const LARGE_BYTES: i64 = 64 << 10;
const SMALL_COUNTERS: usize = 32;
/// Time for the host to report the job, and for the leader to record that.
const RESTART_DELAY: Duration = Duration::from_secs(2);

#[global_allocator]
static ALLOCATOR: Metered = Metered;

static LIMIT_BYTES: AtomicI64 = AtomicI64::new(i64::MAX / 2);
/// Without `STRANDED_BYTES`.
static LIVE_BYTES: AtomicI64 = AtomicI64::new(0);
static PEAK_BYTES: AtomicI64 = AtomicI64::new(0);
/// What stopped threads hold, at most.
static STRANDED_BYTES: AtomicI64 = AtomicI64::new(0);
static SMALL_CHANGES: [CacheLine; SMALL_COUNTERS] = [const { CacheLine(AtomicI64::new(0)) }; SMALL_COUNTERS];
static HAS_STOPPED_A_THREAD: AtomicBool = AtomicBool::new(false);
static MUST_RESTART: AtomicBool = AtomicBool::new(false);
static RESTARTER: OnceLock<Thread> = OnceLock::new();

#[repr(align(128))]
struct CacheLine(AtomicI64);

struct Metered;

/// From now on, holds this process to `limit_bytes`. Call it once, from the main thread.
pub fn enforce(limit_bytes: u64) -> io::Result<MemoryMeter> {
    // A thread of its own, since a new program inherits the priority of the thread that starts it.
    let program = env::current_exe()?;
    let restarter = thread::Builder::new().name("restarter".into()).spawn(move || {
        while !MUST_RESTART.load(Relaxed) {
            thread::park();
        }
        thread::sleep(RESTART_DELAY);
        tracing::warn!("restarting in place, to free the memory of a job that passed its limit");
        let error = process::Command::new(program).args(env::args_os().skip(1)).exec();
        tracing::error!("cannot restart: {error}");
        process::exit(1)
    })?;
    let _ = RESTARTER.set(restarter.thread().clone());
    LIMIT_BYTES.store(limit_bytes.min(i64::MAX as u64 / 2) as i64, Relaxed);
    Ok(MemoryMeter {
        limit_bytes,
        live_bytes: || LIVE_BYTES.load(Relaxed).max(0) as u64,
        free_stranded_memory: restart_if_a_thread_was_stopped,
        take_peak_bytes: || PEAK_BYTES.swap(0, Relaxed).max(LIVE_BYTES.load(Relaxed)).max(0) as u64,
    })
}

// SAFETY: every call goes to mimalloc unchanged. Counting never unwinds, and does not touch the memory.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        counted(layout.size() as i64, || unsafe { MiMalloc.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise.
        counted(layout.size() as i64, || unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: likewise.
        counted(new_size as i64 - layout.size() as i64, || unsafe {
            MiMalloc.realloc(memory, layout, new_size)
        })
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        count(-(layout.size() as i64));
        // SAFETY: likewise.
        unsafe { MiMalloc.dealloc(memory, layout) }
    }
}

#[inline]
fn counted(change_bytes: i64, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    count(change_bytes);
    let memory = allocate();
    if memory.is_null() {
        count(-change_bytes);
    }
    memory
}

#[inline]
fn count(change_bytes: i64) {
    if change_bytes.abs() >= LARGE_BYTES {
        let (live_bytes, limit_bytes) = (add_to_total(change_bytes), LIMIT_BYTES.load(Relaxed));
        if change_bytes > 0 && live_bytes > limit_bytes + limit_bytes / 8 && is_compute_thread() {
            stop_thread(change_bytes);
        }
        return;
    }
    let CacheLine(collected) = &SMALL_CHANGES[counter_of_this_thread()];
    if (collected.fetch_add(change_bytes, Relaxed) + change_bytes).abs() >= LARGE_BYTES {
        add_to_total(collected.swap(0, Relaxed));
    }
}

fn add_to_total(change_bytes: i64) -> i64 {
    let live_bytes = LIVE_BYTES.fetch_add(change_bytes, Relaxed).saturating_add(change_bytes);
    PEAK_BYTES.fetch_max(live_bytes, Relaxed);
    live_bytes
}

#[inline]
fn counter_of_this_thread() -> usize {
    thread_local! {
        static MARKER: u8 = const { 0 };
    }
    let address = MARKER.with(|marker| std::ptr::from_ref(marker).addr() as u64);
    (address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % SMALL_COUNTERS
}

/// The name takes a small allocation, which cannot lead back here.
#[cold]
fn is_compute_thread() -> bool {
    rustix::thread::name().is_ok_and(|name| name.to_bytes().starts_with(THREAD_NAME.as_bytes()))
}

#[cold]
fn stop_thread(refused_bytes: i64) -> ! {
    LIVE_BYTES.fetch_sub(refused_bytes, Relaxed);
    HAS_STOPPED_A_THREAD.store(true, Relaxed);
    // By then the host has dropped the job, and other threads that were refused have taken back their requests.
    thread::sleep(RESTART_DELAY / 8);
    let held_bytes = LIVE_BYTES.load(Relaxed).max(0);
    if STRANDED_BYTES.load(Relaxed) + held_bytes <= LIMIT_BYTES.load(Relaxed) / 16 {
        STRANDED_BYTES.fetch_add(LIVE_BYTES.swap(0, Relaxed), Relaxed);
    } else {
        restart_if_a_thread_was_stopped();
    }
    loop {
        thread::sleep(Duration::from_secs(1 << 30));
    }
}

fn restart_if_a_thread_was_stopped() {
    if let Some(restarter) = RESTARTER.get().filter(|_| HAS_STOPPED_A_THREAD.load(Relaxed)) {
        MUST_RESTART.store(true, Relaxed);
        restarter.unpark();
    }
}
