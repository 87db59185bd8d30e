//! What a step's drop records allocate. It has a process of its own, to count that.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use trimtab_balance::{LogRecord, RerouteRecord, StepLog, decode_log};

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

// SAFETY: every call goes to the system's allocator unchanged.
#[allow(unsafe_code, unsafe_op_in_unsafe_fn)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(LIVE_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        System.alloc(layout)
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        System.dealloc(memory, layout);
    }
}

/// All tokens choose one expert. They come round by round within each microbatch, and so not in order.
#[test]
fn the_records_of_a_collapsed_router_take_the_eight_bytes_that_are_planned() {
    const TOKENS: u64 = 1 << 20;
    let record = |token| {
        LogRecord::Rerouted(RerouteRecord { step: 1, layer: 0, token, expert: 0, to: 1 + token as u32 % 255 })
    };
    let mut log = StepLog::default();
    (0..TOKENS).for_each(|at| log.push(record(at ^ 0x0f00)));
    let encoded = log.encode();
    let peak_bytes = PEAK_BYTES.load(Relaxed) as u64;
    assert!(peak_bytes <= 8 * TOKENS, "{peak_bytes}");
    assert!(decode_log(1, &encoded).unwrap().into_iter().eq((0..TOKENS).map(record)));
}
