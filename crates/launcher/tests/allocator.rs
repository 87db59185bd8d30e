//! The allocator's last resort. It is a test program of its own, because the limit holds for a whole process.

use std::hint::black_box;
use std::thread;
use std::time::Duration;

use trimtab_launcher::process::allocator;

const MIB: u64 = 1 << 20;

#[test]
fn a_compute_thread_that_asks_for_far_too_much_is_stopped_and_later_jobs_are_not_charged() {
    let meter = allocator::enforce(1024 * MIB).unwrap();
    let on_thread = |name: &str, work: fn()| thread::Builder::new().name(name.into()).spawn(work).unwrap();
    let wait_until = |holds: &dyn Fn() -> bool| {
        assert!((0..6000).any(|_| holds() || {
            thread::sleep(Duration::from_millis(10));
            false
        }));
    };

    // Small allocations count too, and so do those of other threads, which are never stopped.
    let small: Vec<Vec<u8>> = (0..16 * 1024).map(|_| black_box(vec![1; 1024])).collect();
    assert!((meter.live_bytes)() > 15 * MIB);
    drop(small);
    on_thread("network", || drop(black_box(Vec::<u8>::with_capacity(2 << 30)))).join().unwrap();
    assert!((meter.take_peak_bytes)() >= 2048 * MIB && (meter.take_peak_bytes)() < 4 * MIB);

    // The system would refuse this, and the process would abort.
    let greedy = on_thread("compute-0", || {
        let _held = black_box(vec![1_u8; 32 << 20]);
        black_box(vec![1_u8; 1 << 60]);
    });
    wait_until(&|| (meter.take_peak_bytes)() >= 1 << 60);
    wait_until(&|| (meter.live_bytes)() < 4 * MIB);
    assert!(!greedy.is_finished());
    on_thread("compute-0", || drop(black_box(Vec::<u8>::with_capacity(1100 << 20)))).join().unwrap();
}
