//! A simulated process: a tokio runtime of its own, whose clock moves only when it is given a turn.
//!
//! So a process that gets no turns is frozen, as by SIGSTOP, and wakes to find all its timers overdue; and one
//! that is dropped dies with all its tasks. Timers fire up to [`TICK_MS`] late, as on a busy machine.

use std::cell::RefCell;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time;

use super::world::Life;
use crate::nemesis::Ailment;

/// A process with nothing to do gets a turn this often.
const TICK_MS: u64 = 25;

thread_local! {
    static RUNNING: RefCell<Option<Life>> = const { RefCell::new(None) };
}

/// The process whose turn it is on this thread.
pub fn running() -> Option<Life> {
    RUNNING.with_borrow(Clone::clone)
}

/// A running process.
pub struct Process {
    /// Its tie to the world.
    pub life: Life,
    /// It gets no turns while this is set.
    pub frozen: bool,
    /// It is computing, and gets no turns before this time.
    pub busy_until_ms: u64,
    /// It gets turns only between the stops of an [`Ailment::Stutter`].
    pub stutters: bool,
    /// It has been given notice.
    pub may_exit: bool,
    /// It is killed at this time.
    pub killed_at_ms: u64,
    runtime: Runtime,
    main: JoinHandle<()>,
    clock_ms: u64,
    has_work: bool,
}

impl Process {
    /// Starts `main`, which should not return without a notice.
    pub fn start(life: Life, main: impl Future<Output = ()> + Send + 'static) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        #[cfg(tokio_unstable)]
        builder.unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime).rng_seed(
            tokio::runtime::RngSeed::from_bytes(
                &life.world.roll(|rng| rng.within(0..=1 << 32)).to_le_bytes(),
            ),
        );
        let runtime =
            builder.build().expect("a runtime without threads or sockets needs nothing that can fail");
        let main = runtime.spawn(main);
        life.world.rouse(life.node);
        Self {
            clock_ms: life.world.now_ms(),
            life,
            frozen: false,
            busy_until_ms: 0,
            stutters: false,
            may_exit: false,
            killed_at_ms: u64::MAX,
            runtime,
            main,
            has_work: true,
        }
    }

    /// Whether its `main` has returned.
    pub fn has_exited(&self) -> bool {
        self.main.is_finished()
    }

    /// When it next needs a turn, unless an event rouses it sooner.
    pub fn next_turn_ms(&self) -> u64 {
        let idle_until_ms = if self.has_work { 0 } else { (self.clock_ms / TICK_MS + 1) * TICK_MS };
        let turn_ms = idle_until_ms.max(self.busy_until_ms);
        let earliest_ms = if self.stutters { turn_ms.max(self.life.world.now_ms()) } else { turn_ms };
        match earliest_ms % Ailment::STUTTER_PERIOD_MS {
            _ if self.frozen => u64::MAX,
            phase_ms if self.stutters && phase_ms < Ailment::STUTTER_STOPPED_MS => {
                earliest_ms - phase_ms + Ailment::STUTTER_STOPPED_MS
            }
            _ => turn_ms,
        }
    }

    /// If its turn has come, runs it until every task waits. Panics if any of them did.
    pub fn turn(&mut self, roused: bool) {
        let now_ms = self.life.world.now_ms();
        self.has_work |= roused;
        if now_ms < self.next_turn_ms() {
            return;
        }
        let behind = Duration::from_millis(now_ms.saturating_sub(self.clock_ms));
        RUNNING.set(Some(self.life.clone()));
        self.runtime.block_on(async {
            time::advance(behind).await;
            // A paused clock moves by itself only once the runtime is idle.
            time::sleep(Duration::from_millis(1)).await;
        });
        RUNNING.set(None);
        (self.clock_ms, self.has_work) = (now_ms.max(self.clock_ms) + 1, false);
        assert!(self.may_exit || !self.has_exited(), "the process on node {} has exited", self.life.node);
    }
}
