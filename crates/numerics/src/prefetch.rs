//! A hint for loops whose next addresses the processor cannot guess.

/// Starts fetching `bytes` into the cache. It changes nothing but speed.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub fn prefetch(bytes: &[u8]) {
    // Past a few lines, the processor's own prefetcher takes over.
    #[cfg(target_arch = "x86_64")]
    for byte in bytes.iter().step_by(64).take(8).chain(bytes.last()) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) };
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
}
