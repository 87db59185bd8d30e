//! A simulated metadata store: linearizable, and otherwise as unhelpful as its contract allows.
//!
//! A request may be lost, take effect and lose its answer, or take effect long after its caller gave up or died.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use trimtab_metastore::{Entry, MetaStore, MetaStoreError};

use super::network::Links;
use super::world::Life;
use crate::nemesis::{Files, Node, Position};

const TIMEOUT_MS: u64 = 3000;

/// A record has gone back from `step`, which must be lost, to `to`, which must be whole.
pub struct LostStep {
    /// The record's key.
    pub key: String,
    /// The step that it had.
    pub step: u64,
    /// The step that it has now.
    pub to: u64,
    /// Whether a later generation had saved that one.
    pub has_saved_since: bool,
    /// The step that such a generation had committed after that one, if any. Nobody may have learned of it.
    pub dropped: Option<u64>,
}

/// A swap that was sent, and has not reached the store.
pub struct HeldSwap {
    /// The server that sent it.
    pub sender: Node,
    /// The key to set.
    pub key: String,
    /// What it must hold.
    pub expected: Option<Entry>,
    /// What it is to hold.
    pub new: Option<Entry>,
    /// Takes the outcome, unless the sender has given up.
    pub answer: oneshot::Sender<bool>,
}

/// The store itself.
#[derive(Default)]
pub struct Store {
    /// What it holds.
    pub table: Files,
    /// It is a restored copy, which the next server to start will see by its seal.
    pub is_unsealed: bool,
    /// It has no quorum.
    pub down: bool,
    /// One call in this many goes wrong; none if zero.
    pub mishap_odds: usize,
    /// The next swap of this key gets no answer, and has no effect until it is let through.
    pub key_to_hold: Option<String>,
    /// Commits are not held.
    pub lets_commits_pass: bool,
    /// That swap.
    pub held_swap: Option<HeldSwap>,
    /// Each change of a job's record since the simulator last looked: the key, before, and after.
    pub moves: Vec<(String, Position, Position)>,
    /// The steps that were taken back since then, with their keys.
    pub withdrawn: Vec<(String, u64)>,
    /// The same for the steps without which a later generation had gone on before the store went back.
    pub lost: Vec<LostStep>,
    /// The highest step that each job's record has ever held, by key.
    pub newest_steps: BTreeMap<String, u64>,
    /// The highest generation that each job's record has had at each step.
    generations: BTreeMap<(String, u64), u64>,
    /// For each job and step, the step that the record last came to it from, and the generation with which it did.
    commits: BTreeMap<(String, u64), (u64, u64)>,
}

impl Store {
    /// Sets `key` to `new` if it holds `expected`.
    pub fn swap(&mut self, key: String, expected: Option<Entry>, new: Option<Entry>) -> bool {
        if self.table.get(&key).map(|value| &value[..]) != expected.as_deref() {
            return false;
        }
        let position = |value: &Option<Entry>| value.as_deref().and_then(Position::of);
        if let Some(after) = position(&new) {
            tracing::debug!(target: "store", "{key} is now at {after:?}");
            let newest_step = self.newest_steps.entry(key.clone()).or_default();
            let mut before = position(&expected).unwrap_or_default();
            let commit =
                self.commits.get(&(key.clone(), before.step)).filter(|_| after.step < before.step).copied();
            // The newest step below its own that the record has had under a later generation than that of its commit.
            let fenced_at = commit.and_then(|(_, by)| {
                let mut lower = self.generations.range((key.clone(), 0)..(key.clone(), before.step));
                lower.rfind(|(_, generation)| by < **generation).map(|((_, step), _)| *step)
            });
            // The commit of that step may have reached no witness.
            let before_it = fenced_at.and_then(|step| self.commits.get(&(key.clone(), step)));
            let is_where_it_went_on = |&(from, by): &(u64, u64)| {
                fenced_at == Some(after.step)
                    || from != after.step && before_it.is_some_and(|it| it.0 == after.step && by < it.1)
            };
            let taken_back = commit.filter(is_where_it_went_on);
            if after.step > before.step {
                self.commits.insert((key.clone(), after.step), (before.step, after.generation));
            } else if let Some((from, by)) = taken_back {
                if from == after.step {
                    // A later generation had fenced that commit, so it may be taken back if no client has seen it.
                    self.withdrawn.push((key.clone(), before.step));
                    if *newest_step == before.step {
                        *newest_step = after.step;
                    }
                } else {
                    let has_saved_since =
                        self.commits.get(&(key.clone(), after.step)).is_some_and(|it| by < it.1);
                    self.lost.push(LostStep {
                        key: key.clone(),
                        step: before.step,
                        to: after.step,
                        has_saved_since,
                        dropped: fenced_at.filter(|step| *step > after.step),
                    });
                    *newest_step = after.step;
                }
                before.step = after.step;
            }
            let generation = self.generations.entry((key.clone(), after.step)).or_default();
            (*newest_step, *generation) = (after.step.max(*newest_step), after.generation.max(*generation));
            self.moves.push((key.clone(), before, after));
        }
        match new {
            Some(new) => self.table.insert(key, new.into()),
            None => self.table.remove(&key),
        };
        true
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    RequestLost,
    AnswerLost,
    RequestLate,
}

/// The store, as one process sees it.
pub struct SimMetaStore {
    /// The process.
    pub life: Life,
    /// The store.
    pub store: Arc<Mutex<Store>>,
    /// The store's machine.
    pub store_node: Node,
    /// The way there.
    pub links: Links,
}

impl SimMetaStore {
    async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Store) -> T + Send + 'static,
    ) -> Result<T, MetaStoreError> {
        let (world, store, links) = (self.life.world.clone(), self.store.clone(), self.links.clone());
        let (caller, store_node, odds) = (self.life.node, self.store_node, store.lock().mishap_odds);
        let (mishap, late_ms) = world.roll(|rng| {
            let mishap = rng.pick(&[Mishap::RequestLost, Mishap::AnswerLost, Mishap::RequestLate]);
            ((odds > 0 && rng.one_in(odds)).then_some(mishap), TIMEOUT_MS + rng.any_scale(20_000))
        });
        let request_ms = if mishap == Some(Mishap::RequestLate) { late_ms } else { links.latency_ms() };
        let effect = move || {
            let mut store = store.lock();
            if store.down || mishap == Some(Mishap::RequestLost) || links.is_cut(caller, store_node) {
                return None;
            }
            let answer = operation(&mut store);
            let answered = mishap.is_none() && !links.is_cut(store_node, caller);
            world.trace((caller, "store", answered));
            answered.then_some(answer)
        };
        let call = self.life.call((request_ms, self.links.latency_ms()), effect);
        timeout(Duration::from_millis(TIMEOUT_MS), call).await.map_err(|_| MetaStoreError("timed out".into()))
    }
}

#[async_trait]
impl MetaStore for SimMetaStore {
    async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError> {
        let key = key.to_owned();
        self.call(move |store| store.table.get(&key).map(|value| value.to_vec())).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
        let prefix = prefix.to_owned();
        self.call(move |store| {
            let found = store.table.iter().filter(|(key, _)| key.starts_with(&prefix));
            found.map(|(key, value)| (key.clone(), value.to_vec())).collect()
        })
        .await
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, MetaStoreError> {
        let (key, expected, new) = (key.to_owned(), expected.map(<[u8]>::to_vec), new.map(<[u8]>::to_vec));
        let step = |value: &Option<Entry>| Some(Position::of(value.as_ref()?)?.step);
        let passes = self.store.lock().lets_commits_pass && step(&new) > step(&expected);
        if !passes && self.store.lock().key_to_hold.take_if(|held| *held == key).is_some() {
            let (answer, outcome) = oneshot::channel();
            self.store.lock().held_swap =
                Some(HeldSwap { sender: self.life.node, key, expected, new, answer });
            return tokio::select! {
                biased;
                Ok(is_swapped) = outcome => Ok(is_swapped),
                () = sleep(Duration::from_millis(TIMEOUT_MS)) => Err(MetaStoreError("timed out".into())),
            };
        }
        self.call(move |store| store.swap(key, expected, new)).await
    }
}
