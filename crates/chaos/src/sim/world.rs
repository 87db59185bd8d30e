//! The clock, the chance and the trace that all simulated parts share.
//!
//! Invariants:
//! - Whatever passes between processes is an event in one queue, ordered by time and then by arrival.
//! - A [`Life`] that has ended has no further effect on anything, though its code may still be running.
//! - The lock is never held while an event runs.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::hardware::Hardware;
use crate::nemesis::{Disruption, Node};
use crate::rng::Rng;

type Event = Box<dyn FnOnce() + Send>;

/// The shared state of one simulation. Cheap to clone.
#[derive(Clone)]
pub struct World(Arc<Mutex<State>>, Arc<Mutex<Hardware>>);

struct State {
    now_ms: u64,
    rng: Rng,
    trace: DefaultHasher,
    events: BTreeMap<(u64, u64), Event>,
    events_made: u64,
    roused: BTreeSet<Node>,
}

impl World {
    /// A world at time zero.
    pub fn new(seed: u64) -> Self {
        Self(
            Arc::new(Mutex::new(State {
                now_ms: 0,
                rng: Rng::new(seed, "world"),
                trace: DefaultHasher::new(),
                events: BTreeMap::new(),
                events_made: 0,
                roused: BTreeSet::new(),
            })),
            Arc::default(),
        )
    }

    /// The hosts' defects.
    pub fn hardware(&self) -> MutexGuard<'_, Hardware> {
        self.1.lock()
    }

    /// The simulated time.
    pub fn now_ms(&self) -> u64 {
        self.0.lock().now_ms
    }

    /// The simulated time in seconds, which stands in for the date too.
    pub fn now_s(&self) -> f64 {
        self.now_ms() as f64 / 1e3
    }

    /// Draws from the world's rng.
    pub fn roll<T>(&self, draw: impl FnOnce(&mut Rng) -> T) -> T {
        draw(&mut self.0.lock().rng)
    }

    /// Adds something that happened, and when, to the trace.
    pub fn trace(&self, what: impl Hash) {
        let state = &mut *self.0.lock();
        (state.now_ms, what).hash(&mut state.trace);
    }

    /// Two runs with the same hash did the same things at the same times.
    pub fn trace_hash(&self) -> u64 {
        self.0.lock().trace.finish()
    }

    /// Runs `event` later, and at least a millisecond from now.
    pub fn after(&self, delay_ms: u64, event: impl FnOnce() + Send + 'static) {
        let mut state = self.0.lock();
        state.events_made += 1;
        let key = (state.now_ms + delay_ms.max(1), state.events_made);
        state.events.insert(key, Box::new(event));
    }

    /// Says that a task of `node` has been woken.
    pub fn rouse(&self, node: Node) {
        self.0.lock().roused.insert(node);
    }

    /// Moves to the next event, or to `limit_ms` if that is sooner, and returns the nodes that have work.
    pub fn advance(&self, limit_ms: u64) -> BTreeSet<Node> {
        let due = {
            let mut state = self.0.lock();
            let next_ms = state.events.first_key_value().map_or(limit_ms, |(key, _)| key.0.min(limit_ms));
            state.now_ms =
                if state.roused.is_empty() { next_ms.max(state.now_ms + 1) } else { state.now_ms + 1 };
            let first_later = (state.now_ms + 1, 0);
            let later = state.events.split_off(&first_later);
            mem::replace(&mut state.events, later)
        };
        due.into_values().for_each(|event| event());
        mem::take(&mut self.0.lock().roused)
    }

    /// Forgets the events to come, which hold the world itself.
    pub fn end(&self) {
        let events = mem::take(&mut self.0.lock().events);
        drop(events);
    }
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Death {
    /// As by `kill -9`: its connections are closed, and what it wrote reaches the disk in time.
    Killed,
    /// Its peers hear nothing, and unsynced writes may be lost.
    PowerLost,
}

/// One run of a process, from its start to its death. Cheap to clone.
#[derive(Clone)]
pub struct Life {
    /// Where it runs.
    pub world: World,
    /// Its machine.
    pub node: Node,
    death: Arc<OnceLock<Death>>,
}

impl Life {
    /// A process that has just started.
    pub fn new(world: &World, node: Node) -> Self {
        Self { world: world.clone(), node, death: Arc::default() }
    }

    /// Ends it this instant, even in the middle of a task.
    pub fn end(&self, death: Death) {
        self.death.get_or_init(|| death);
    }

    /// How it ended, if it has.
    pub fn death(&self) -> Option<Death> {
        self.death.get().copied()
    }

    /// Runs `effect` after `request_ms`, whether or not the caller still waits, and answers `reply_ms` after
    /// that. An effect that returns `None` is never answered.
    pub async fn call<T: Send + 'static>(
        &self,
        (request_ms, reply_ms): (u64, u64),
        effect: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        if self.death().is_none() {
            let Self { world, node, .. } = self.clone();
            self.world.after(request_ms, move || {
                let Some(value) = effect() else { return };
                let later = world.clone();
                let deliver = move || {
                    if reply.send(value).is_ok() {
                        later.rouse(node);
                    }
                };
                if reply_ms == 0 { deliver() } else { world.after(reply_ms, deliver) }
            });
        }
        match answer.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}

impl From<Disruption> for Death {
    fn from(disruption: Disruption) -> Self {
        if disruption == Disruption::CutPower { Self::PowerLost } else { Self::Killed }
    }
}
