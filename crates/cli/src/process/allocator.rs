//! The program's allocator: mimalloc, with a count of the bytes in use, so that a job cannot exhaust the machine.
//!
//! Rust allows neither to refuse an allocation nor to unwind from it. So a process that has a limit ends as soon as it
//! asks for more, before it gets the memory. Only a job's process has one, and its host outlives it.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use mimalloc::MiMalloc;
use trimtab_host::MemoryMeter;

/// Smaller changes are collected in a counter that few threads share, so that threads do not contend for one.
const LARGE_BYTES: i64 = 64 << 10;
const SMALL_COUNTERS: usize = 32;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

static LIMIT_BYTES: AtomicI64 = AtomicI64::new(i64::MAX / 2);
static LIVE_BYTES: AtomicI64 = AtomicI64::new(0);
static SMALL_CHANGES: [CacheLine; SMALL_COUNTERS] = [const { CacheLine(AtomicI64::new(0)) }; SMALL_COUNTERS];
static END_PROCESS: OnceLock<fn(u64) -> !> = OnceLock::new();

#[repr(align(128))]
struct CacheLine(AtomicI64);

struct Metered;

/// From now on, calls `end_process` with the bytes that the process would hold, if those are more than `limit_bytes`.
/// That function may run on any thread and under any lock, and must not allocate.
pub fn enforce(limit_bytes: u64, end_process: fn(u64) -> !) -> MemoryMeter {
    let _ = END_PROCESS.set(end_process);
    LIMIT_BYTES.store(limit_bytes.min(i64::MAX as u64 / 2) as i64, Relaxed);
    MemoryMeter { limit_bytes, live_bytes: || LIVE_BYTES.load(Relaxed).max(0) as u64 }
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
        return add_to_total(change_bytes);
    }
    let CacheLine(collected) = &SMALL_CHANGES[counter_of_this_thread()];
    if (collected.fetch_add(change_bytes, Relaxed) + change_bytes).abs() >= LARGE_BYTES {
        add_to_total(collected.swap(0, Relaxed));
    }
}

fn add_to_total(change_bytes: i64) {
    let live_bytes = LIVE_BYTES.fetch_add(change_bytes, Relaxed).saturating_add(change_bytes);
    if change_bytes > 0
        && live_bytes > LIMIT_BYTES.load(Relaxed)
        && let Some(end_process) = END_PROCESS.get()
    {
        end_process(live_bytes as u64);
    }
}

#[inline]
fn counter_of_this_thread() -> usize {
    thread_local! {
        static MARKER: u8 = const { 0 };
    }
    let address = MARKER.with(|marker| std::ptr::from_ref(marker).addr() as u64);
    (address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % SMALL_COUNTERS
}
