//! The allocator's limit. This is a test program of its own, because the limit holds for a whole process.

use std::hint::black_box;
use std::process::Command;
use std::{env, process, thread};

#[path = "../src/process/allocator.rs"]
mod allocator;

const MIB: u64 = 1 << 20;
const CASE_VARIABLE: &str = "TRIMTAB_ALLOCATOR_CASE";
const OVER_LIMIT_STATUS: i32 = 77;

/// Does nothing, unless the other test runs it in a process of its own.
#[test]
fn allocate() {
    let Ok(case) = env::var(CASE_VARIABLE) else { return };
    let meter = allocator::enforce(64 * MIB, |needed_bytes| {
        process::exit(if needed_bytes > 64 * MIB { OVER_LIMIT_STATUS } else { 1 })
    });
    let small_pieces = |mib| Vec::from_iter((0..mib * 1024).map(|_| black_box(vec![1_u8; 1024])));
    match case.as_str() {
        "within" => {
            for _ in 0..8 {
                let _held = small_pieces(48);
                assert!((meter.live_bytes)() > 47 * MIB);
            }
            assert!((meter.live_bytes)() < 4 * MIB);
        }
        "small" => drop(small_pieces(80)),
        // The system would refuse this, and the process would abort.
        "huge" => drop(black_box(vec![1_u8; 1 << 60])),
        // Stopping only this thread would leave the lock held for good.
        _ => {
            let outbox = std::sync::Mutex::new(Vec::<u8>::new());
            let grow = || black_box(outbox.lock().unwrap()).reserve(2 << 30);
            thread::scope(|scope| {
                drop(thread::Builder::new().name("compute".into()).spawn_scoped(scope, grow))
            });
        }
    }
}

#[test]
fn a_process_ends_when_it_asks_for_more_than_its_limit_however_it_asks() {
    for (case, status) in [
        ("within", 0),
        ("small", OVER_LIMIT_STATUS),
        ("huge", OVER_LIMIT_STATUS),
        ("locked", OVER_LIMIT_STATUS),
    ] {
        let mut command = Command::new(env::current_exe().unwrap());
        let ended = command.args(["--exact", "allocate"]).env(CASE_VARIABLE, case).output().unwrap();
        assert_eq!(ended.status.code(), Some(status), "{case}: {ended:?}");
    }
}
