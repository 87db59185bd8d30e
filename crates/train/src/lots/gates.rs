//! Lets a host copy its sums of exactly the group's first so many microbatches, while later ones are in flight.
//!
//! Each bucket has a gate. While it is closed, later microbatches may not add to the bucket. It is copied when all earlier ones have
//! passed it, and then opens. This is the aligned barrier of stream processors, and no pipeline has to drain for it.
//!
//! Invariant: a microbatch waits only for earlier ones, so gates cannot deadlock a step.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// One gate for each bucket, and a last one for the accounts.
pub(super) struct Gates {
    state: Mutex<State>,
    changed: Notify,
}

struct State {
    /// No later turn has entered any gate.
    turns_entered: usize,
    gates: Vec<Gate>,
}

#[derive(Clone, Default)]
struct Gate {
    closed_from_turn: Option<usize>,
    /// All earlier turns have passed.
    turns_passed: usize,
    passed_early: BTreeSet<usize>,
}

impl Gates {
    pub fn new(buckets: usize) -> Self {
        let state = State { turns_entered: 0, gates: vec![Gate::default(); buckets + 1] };
        Self { state: Mutex::new(state), changed: Notify::new() }
    }

    /// The gate of the accounts.
    pub fn last(&self) -> usize {
        self.state.lock().gates.len() - 1
    }

    /// Waits until `turn` may add to what lies behind `gate`.
    pub async fn enter(&self, gate: usize, turn: usize) {
        let may_enter = |state: &mut State| {
            let is_open = state.gates[gate].closed_from_turn.is_none_or(|first| turn < first);
            if is_open {
                state.turns_entered = state.turns_entered.max(turn + 1);
            }
            is_open
        };
        self.until(may_enter).await;
    }

    /// Says that `turn` will add nothing more there. It may be said twice.
    pub fn pass(&self, gates: impl IntoIterator<Item = usize>, turn: usize) {
        let state = &mut *self.state.lock();
        for gate in gates {
            let Gate { turns_passed, passed_early, closed_from_turn } = &mut state.gates[gate];
            passed_early.extend((turn >= *turns_passed).then_some(turn));
            while passed_early.remove(turns_passed) {
                *turns_passed += 1;
            }
            if closed_from_turn.is_some_and(|first| *turns_passed >= first) {
                self.changed.notify_waiters();
            }
        }
    }

    /// Closes all gates to the turns from `first` on, or from the first after all that have entered one. Returns that turn.
    pub fn close_from(&self, first: usize) -> usize {
        let state = &mut *self.state.lock();
        let first = first.max(state.turns_entered);
        state.gates.iter_mut().for_each(|gate| gate.closed_from_turn = Some(first));
        self.changed.notify_waiters();
        first
    }

    /// Waits until a closed gate has been passed by all the turns that it admits.
    pub async fn aligned(&self, gate: usize) {
        let is_aligned = |gate: &Gate| gate.closed_from_turn.is_some_and(|first| gate.turns_passed >= first);
        self.until(|state| is_aligned(&state.gates[gate])).await;
    }

    pub fn open(&self, gates: impl IntoIterator<Item = usize>) {
        let state = &mut *self.state.lock();
        gates.into_iter().for_each(|gate| state.gates[gate].closed_from_turn = None);
        self.changed.notify_waiters();
    }

    async fn until(&self, condition: impl Fn(&mut State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if condition(&mut self.state.lock()) {
                return;
            }
            changed.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_closed_gate_holds_back_later_turns_and_is_aligned_once_all_earlier_ones_have_passed() {
        let gates = Gates::new(1);
        let enters = |turn| gates.enter(0, turn).now_or_never().is_some();
        assert!(enters(1));
        assert_eq!(gates.close_from(0), 2);
        assert!(enters(0) && !enters(2));
        assert_eq!(gates.close_from(3), 3);
        assert!(enters(2) && !enters(3));
        for turn in [2, 0, 0, 1] {
            assert!(gates.aligned(0).now_or_never().is_none());
            gates.pass([0], turn);
        }
        assert!(gates.aligned(0).now_or_never().is_some() && gates.aligned(1).now_or_never().is_none());
        gates.open([0]);
        assert!(enters(3));
    }
}
