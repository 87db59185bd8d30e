//! How the waves of a step share one host's threads.
//!
//! A wave keeps the crew from its first long task after a wait until its next wait, and waves get it in the order
//! that they asked. So they alternate, and one's rows travel while another computes. Sharing task by task would
//! instead bring them all to their exchanges together.

use tokio::sync::MutexGuard;

use super::crew::Crew;
use super::stopwatch::{Phase, Stopwatch};
use super::worker::Worker;

/// One wave's claim on the crew.
pub(super) struct Turn<'a> {
    crew: &'a Crew<Worker>,
    watch: &'a Stopwatch,
    wave: usize,
    held: Option<MutexGuard<'a, ()>>,
}

impl<'a> Turn<'a> {
    pub fn new(crew: &'a Crew<Worker>, watch: &'a Stopwatch, wave: usize) -> Self {
        Self { crew, watch, wave, held: None }
    }

    /// Says what the wave does from now on.
    pub fn enter(&self, phase: Phase) {
        self.watch.enter_wave(self.wave, Some(phase));
    }

    /// Runs long work, when it is this wave's turn.
    pub async fn compute<Task: Send>(
        &mut self,
        phase: Phase,
        tasks: Vec<Task>,
        work: impl Fn(&mut Worker, Task) + Sync,
    ) {
        if self.held.is_none() {
            self.held = Some(self.wait(self.crew.turn.lock()).await);
        }
        self.enter(phase);
        self.crew.each(tasks, work).await;
    }

    /// Runs short work that other hosts are waiting for, in the middle of another wave's turn if need be.
    pub async fn hurry<Task: Send>(
        &self,
        phase: Phase,
        tasks: Vec<Task>,
        work: impl Fn(&mut Worker, Task) + Sync,
    ) {
        self.enter(phase);
        self.crew.each_in_a_rush(tasks, work).await;
    }

    /// Leaves the crew to other waves until `event`.
    pub async fn wait<T>(&mut self, event: impl Future<Output = T>) -> T {
        self.held = None;
        self.watch.enter_wave(self.wave, None);
        let outcome = event.await;
        self.enter(Phase::Exchange);
        outcome
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.watch.enter_wave(self.wave, None);
    }
}
