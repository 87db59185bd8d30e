//! Hints for loops whose next addresses the processor cannot guess, or that do too little to hide the wait for them.
//!
//! Invariant: a hint changes nothing but speed. No address is ever read, so it may be stale.

use std::cell::Cell;
use std::rc::Rc;

const LINE_BYTES: usize = 64;
/// What a product fetches for each tile of its sums. That is 5 to 10 GB/s.
const RUN_BYTES: usize = 8 * LINE_BYTES;
/// More would not outlast their wait in the second-level cache.
const RUNS_MAX: usize = 1024;

/// Starts fetching `values` into the cache.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    // Past a few lines, the processor's own prefetcher takes over.
    for line in 0..size_of_val(values).min(RUN_BYTES).div_ceil(LINE_BYTES) {
        prefetch_line(values.as_ptr().wrapping_byte_add(line * LINE_BYTES));
    }
    if let Some(last) = values.last() {
        prefetch_line(last);
    }
}

/// Starts fetching one cache line. The address need not be valid.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub(crate) fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast())
    };
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
    };
}

/// [`prefetch_line`] into the second-level cache alone.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub(crate) fn prefetch_far<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast())
    };
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults.
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
    };
}

/// Has this thread's next products fetch `parts` little by little, since they leave the memory idle. The latest request is
/// served first, and the oldest are forgotten.
#[inline]
pub fn prefetch_during_products<'a, T: 'a>(parts: impl IntoIterator<Item = &'a [T]>) {
    let upcoming = Upcoming::of_this_thread();
    for part in parts {
        for run in 0..size_of_val(part).div_ceil(RUN_BYTES).min(RUNS_MAX) {
            upcoming.push(part.as_ptr().cast::<u8>().wrapping_add(run * RUN_BYTES));
        }
    }
}

/// The runs that a thread has yet to fetch, as a stack in a ring.
pub(crate) struct Upcoming {
    runs: [Cell<*const u8>; RUNS_MAX],
    top: Cell<usize>,
    count: Cell<usize>,
}

impl Upcoming {
    pub fn of_this_thread() -> Rc<Self> {
        thread_local!(static UPCOMING: Rc<Upcoming> = Rc::new(Upcoming {
            runs: [const { Cell::new(std::ptr::null()) }; RUNS_MAX],
            top: Cell::new(0),
            count: Cell::new(0),
        }));
        UPCOMING.with(Rc::clone)
    }

    #[inline]
    fn push(&self, run: *const u8) {
        self.top.set((self.top.get() + 1) % RUNS_MAX);
        self.runs[self.top.get()].set(run);
        self.count.set(RUNS_MAX.min(self.count.get() + 1));
    }

    /// Starts fetching one run into the second-level cache, if any is left.
    #[inline(always)]
    pub fn fetch_run(&self) {
        let Some(count) = self.count.get().checked_sub(1) else { return };
        let run = self.runs[self.top.get() % RUNS_MAX].get();
        self.top.set((self.top.get() + RUNS_MAX - 1) % RUNS_MAX);
        self.count.set(count);
        for line in 0..RUN_BYTES / LINE_BYTES {
            prefetch_far(run.wrapping_add(line * LINE_BYTES));
        }
    }
}

/// The same address, of which the compiler then knows nothing.
#[inline(always)]
#[allow(unsafe_code, unused_mut)]
pub(crate) fn opaque_address(address: *const f32) -> *const f32 {
    let mut bits = address.expose_provenance();
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    // SAFETY: it is only a comment.
    unsafe {
        std::arch::asm!("/* {} */", inout(reg) bits, options(pure, nomem, nostack, preserves_flags))
    };
    std::ptr::with_exposed_provenance(bits)
}
