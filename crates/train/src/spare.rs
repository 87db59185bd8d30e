//! The memory in which a host keeps what it could compute again. Nothing here can change a bit.
//!
//! A replica of whole layers must have room for far more token chunks than it usually holds. Its experts' gate and up values
//! borrow that room, and are dropped when a chunk needs it. Postponed gradients borrow it too, so that a host which has fallen
//! behind holds up no other. Those cannot be dropped, so the host takes fewer visits until it has added them.
//!
//! What is set aside for [charges](crate::charges) comes out of the same budget, and so makes the rooms smaller if it must.
//!
//! Invariant: what is held, kept, lent and set aside adds up to no more than the budget, as long as visits keep to their rooms.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trimtab_job::Job;
use trimtab_job::placement::{Holders, POSTPONED_CHUNKS, Placement, postponed_bytes_wanted};
use trimtab_model::{Allowance, ExpertUnits, Lender};

/// Postponed gradients borrow at most so many times their own allowance. A host that has to leave must add them first.
const LENT_ALLOWANCES_MAX: u64 = 4;

/// One host's.
pub(crate) struct Spare {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// It is negative only while nothing is kept.
    free_bytes: i128,
    /// What is left for activations that need not be recomputed. Those cannot be dropped.
    storable_bytes: u64,
    /// The budget, less those activations and what is lent or set aside.
    unspent_bytes: i128,
    /// What the host's visits need at least, including those that hold nothing yet.
    promised_bytes: u64,
    lent_bytes: u64,
    aside_bytes: u64,
    /// What its visits need at least when all of its rooms are full, and when it has one in each layer.
    rooms_bytes: u64,
    visit_bytes: u64,
    /// The allowance that postponed gradients want. So much stays free for the next visits.
    wanted_bytes: u64,
    is_frugal: bool,
    /// By age, with their bytes.
    kept: BTreeMap<u64, (Arc<[ExpertUnits]>, u64)>,
    next_number: u64,
}

impl State {
    /// Unless some is lent or set aside, the plan has room for all visits and for all that may be stored.
    fn can_spend(&self, bytes: u64) -> bool {
        // Rooms that have shrunk cannot hold the window, so the oldest run will overdraw.
        let overdraft_bytes = if self.leaves_the_rooms(0) { 0 } else { self.visit_bytes };
        self.lent_bytes == 0 && self.aside_bytes == 0
            || self.unspent_bytes >= (self.promised_bytes + bytes + overdraft_bytes).into()
    }

    /// Whether all rooms can be filled beside what is set aside, and so many more `bytes`.
    fn leaves_the_rooms(&self, bytes: u64) -> bool {
        self.aside_bytes == 0 || self.unspent_bytes >= (self.rooms_bytes + bytes).into()
    }

    /// Returns the kept values that have had to go, to be freed without the lock.
    fn make_room(&mut self) -> Vec<Arc<[ExpertUnits]>> {
        let mut dropped = Vec::new();
        // The newest would have had their room the longest.
        while self.free_bytes < 0
            && let Some((_, (units, bytes))) = self.kept.pop_last()
        {
            self.free_bytes += i128::from(bytes);
            dropped.push(units);
        }
        dropped
    }
}

/// A token chunk's activations, until this is dropped.
pub(crate) struct Held {
    spare: Arc<Spare>,
    least_bytes: u64,
    stored_bytes: Option<u64>,
}

/// Some expert chunks that keep their values, until this is dropped or their room is needed.
pub(crate) struct Kept {
    spare: Arc<Spare>,
    number: u64,
}

impl Spare {
    /// Also returns the host's allowance for postponed gradients.
    pub fn new(
        job: &Job,
        placement: &Placement,
        holders: &Holders,
        rank: usize,
    ) -> (Arc<Self>, Arc<Allowance>) {
        let postponed_bytes = placement.postponed_bytes(job, rank);
        match holders.budget(rank) {
            Some(it) => {
                let spare =
                    Self::with(it.activation_bytes, it.stored_bytes).in_rooms(it.rooms_bytes, it.visit_bytes);
                let allowance = match postponed_bytes_wanted(job) {
                    0 => Allowance::new(0),
                    wanted_bytes => spare.lend_to(it.postponed_bytes, wanted_bytes),
                };
                (spare, allowance)
            }
            None => (
                Self::with(placement.spare_bytes(rank) - postponed_bytes, 0),
                Allowance::new(postponed_bytes),
            ),
        }
    }

    fn with(bytes: u64, storable_bytes: u64) -> Arc<Self> {
        let (free_bytes, unspent_bytes) = (bytes.into(), bytes.into());
        Arc::new(Self {
            state: State { free_bytes, unspent_bytes, storable_bytes, ..State::default() }.into(),
        })
    }

    fn in_rooms(self: Arc<Self>, rooms_bytes: u64, visit_bytes: u64) -> Arc<Self> {
        let mut state = self.state.lock();
        (state.rooms_bytes, state.visit_bytes) = (rooms_bytes, visit_bytes);
        drop(state);
        self
    }

    /// Whether so many `bytes` in all leave the visits that the host has now, at least one, and a `share` of its rooms.
    pub fn can_set_aside(&self, bytes: u64, share: f64) -> bool {
        let state = self.state.lock();
        let rooms_bytes = (state.rooms_bytes as f64 * share) as u64;
        let needed_bytes = rooms_bytes.max(state.promised_bytes.max(state.visit_bytes) + state.visit_bytes);
        bytes == 0
            || state.unspent_bytes + i128::from(state.aside_bytes)
                >= i128::from(bytes) + i128::from(needed_bytes)
    }

    /// From now on so many `bytes` in all are set aside.
    pub fn set_aside(&self, bytes: u64) {
        let mut state = self.state.lock();
        let more_bytes = i128::from(bytes) - i128::from(std::mem::replace(&mut state.aside_bytes, bytes));
        state.free_bytes -= more_bytes;
        state.unspent_bytes -= more_bytes;
        let _dropped = state.make_room();
        drop(state);
    }

    fn lend_to(self: &Arc<Self>, own_bytes: u64, wanted_bytes: u64) -> Arc<Allowance> {
        self.state.lock().wanted_bytes = wanted_bytes;
        Allowance::with_lender(own_bytes, self.clone())
    }

    /// Says what all visits that the host has now need at least.
    pub fn promise(&self, bytes: u64) {
        self.state.lock().promised_bytes = bytes;
    }

    /// Whether its loans and charges leave room for another visit of so many `bytes`.
    pub fn can_promise(&self, bytes: u64) -> bool {
        self.state.lock().can_spend(bytes)
    }

    /// The token chunks whose postponed gradients it has lent memory to.
    pub fn lent_chunks(&self) -> f64 {
        let state = self.state.lock();
        (POSTPONED_CHUNKS as u64 * state.lent_bytes) as f64 / state.wanted_bytes.max(1) as f64
    }

    /// A frugal host keeps nothing, since the cross-check may need its memory.
    pub fn set_frugal(&self, is_frugal: bool) {
        self.state.lock().is_frugal = is_frugal;
    }

    /// Makes room for a token chunk that needs `least_bytes`, and `stored_bytes` more unless it recomputes.
    pub fn hold(self: &Arc<Self>, [least_bytes, stored_bytes]: [u64; 2]) -> Held {
        let mut state = self.state.lock();
        let stored_bytes = Some(stored_bytes)
            .filter(|&it| it <= state.storable_bytes && state.can_spend(it) && !state.is_frugal)
            .filter(|&it| state.leaves_the_rooms(it));
        state.unspent_bytes -= i128::from(stored_bytes.unwrap_or(0));
        state.storable_bytes -= stored_bytes.unwrap_or(0);
        state.free_bytes -= i128::from(least_bytes + stored_bytes.unwrap_or(0));
        let _dropped = state.make_room();
        drop(state);
        Held { spare: self.clone(), least_bytes, stored_bytes }
    }

    /// Keeps the `units`, whose values will take so many `bytes`, if there is room.
    pub fn keep(self: &Arc<Self>, bytes: u64, units: impl FnOnce() -> Arc<[ExpertUnits]>) -> Option<Kept> {
        let mut state = self.state.lock();
        if state.is_frugal || state.free_bytes < bytes.into() {
            return None;
        }
        let number = state.next_number;
        state.next_number += 1;
        state.free_bytes -= i128::from(bytes);
        state.kept.insert(number, (units(), bytes));
        Some(Kept { spare: self.clone(), number })
    }

    #[cfg(test)]
    pub fn free_bytes(&self) -> i128 {
        self.state.lock().free_bytes
    }
}

impl Lender for Spare {
    fn lend(&self, bytes: u64) -> bool {
        let state = &mut *self.state.lock();
        let unused_bytes = state.free_bytes.min(state.unspent_bytes - i128::from(state.promised_bytes));
        let lends = !state.is_frugal
            && unused_bytes >= (bytes + state.wanted_bytes).into()
            && state.lent_bytes + bytes <= LENT_ALLOWANCES_MAX * state.wanted_bytes;
        if lends {
            state.lent_bytes += bytes;
            state.free_bytes -= i128::from(bytes);
            state.unspent_bytes -= i128::from(bytes);
        }
        lends
    }

    fn take_back(&self, bytes: u64) {
        let state = &mut *self.state.lock();
        state.lent_bytes -= bytes;
        state.free_bytes += i128::from(bytes);
        state.unspent_bytes += i128::from(bytes);
    }
}

impl Held {
    /// Whether there is no room for all of the chunk's activations.
    pub fn must_recompute(&self) -> bool {
        self.stored_bytes.is_none()
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let (mut state, stored_bytes) = (self.spare.state.lock(), self.stored_bytes.unwrap_or(0));
        state.storable_bytes += stored_bytes;
        state.unspent_bytes += i128::from(stored_bytes);
        state.free_bytes += i128::from(self.least_bytes + stored_bytes);
    }
}

impl Kept {
    /// Nothing if they have had to go.
    pub fn units(&self) -> Option<Arc<[ExpertUnits]>> {
        self.spare.state.lock().kept.get(&self.number).map(|(units, _)| units.clone())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let mut state = self.spare.state.lock();
        let removed = state.kept.remove(&self.number);
        state.free_bytes += removed.as_ref().map_or(0, |&(_, bytes)| i128::from(bytes));
        // Their memory is freed without the lock.
        drop(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn postponed_gradients_borrow_only_what_no_visit_needs_and_leave_room_for_fewer() {
        let spare = Spare::with(100, 20);
        let allowance = spare.lend_to(5, 10);
        let postpone = |bytes| {
            let mut claim = None;
            let keep = |it| {
                claim = Some(it);
                Vec::new()
            };
            let work = |unit: &mut trimtab_model::UnitGradient| unit.try_postpone(|| bytes, keep);
            trimtab_model::UnitGradient::postponing(&[], 0, Default::default(), &allowance, work);
            claim
        };
        spare.promise(60);
        let claims = [5, 31, 30, 1].map(postpone);
        assert_eq!(claims.each_ref().map(Option::is_some), [true, false, true, false]);
        assert!(spare.can_promise(10) && !spare.can_promise(11));
        assert_eq!([11, 10].map(|stored| spare.hold([20, stored]).must_recompute()), [true, false]);
        assert!(spare.keep(71, || Arc::new([])).is_none());
        drop(claims);
        spare.promise(0);
        assert_eq!((spare.free_bytes(), allowance.left_bytes()), (100, 5));
        assert!(postpone(41).is_none() && postpone(40).is_some());
        spare.set_frugal(true);
        assert!(postpone(6).is_none());
    }

    #[test]
    fn what_is_set_aside_takes_kept_values_then_stored_activations_and_then_rooms() {
        let spare = Spare::with(100, 40).in_rooms(60, 20);
        let kept = spare.keep(90, || Arc::new([])).unwrap();
        spare.set_aside(30);
        assert!(kept.units().is_none());
        assert_eq!([11, 10].map(|stored| spare.hold([20, stored]).must_recompute()), [true, false]);
        spare.promise(40);
        assert!(spare.can_promise(20) && spare.can_set_aside(40, 0.0) && !spare.can_set_aside(41, 0.0));
        spare.promise(0);
        assert!(spare.can_set_aside(40, 1.0) && !spare.can_set_aside(41, 1.0));
        spare.set_aside(60);
        assert!(spare.can_promise(20) && !spare.can_promise(21) && !spare.can_set_aside(61, 0.0));
        spare.set_aside(0);
        assert_eq!((spare.free_bytes(), spare.hold([20, 40]).must_recompute()), (100, false));
    }

    #[test]
    fn token_chunks_take_the_room_of_the_newest_kept_values_and_recompute_beyond_their_own_part() {
        let spare = Spare::with(100, 15);
        let kept = Vec::from_iter(std::iter::from_fn(|| spare.keep(30, || Arc::new([]))));
        let are_kept = || Vec::from_iter(kept.iter().map(|it| it.units().is_some()));
        assert_eq!(are_kept(), [true; 3]);
        let held = [(); 2].map(|()| spare.hold([20, 10]));
        assert_eq!(held.each_ref().map(Held::must_recompute), [false, true]);
        assert_eq!((are_kept(), spare.free_bytes()), (vec![true, false, false], 20));
        drop((held, kept));
        assert_eq!((spare.free_bytes(), spare.hold([20, 15]).must_recompute()), (100, false));
        spare.set_frugal(true);
        assert!(spare.keep(1, || Arc::new([])).is_none() && spare.hold([20, 10]).must_recompute());
    }
}
