//! The part of a unit's gradient that an engine adds after its call has returned, as in zero-bubble schedules.
//!
//! Invariants:
//! - A unit has one bound, however many parts it is added in. It reaches the sums when the last part is dropped.
//! - A unit whose checksum is taken postpones nothing, so that the checksum covers all of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use super::{GradientSums, SuspendedGradient, UnitGradient};

/// Each call adds a millisecond's worth of a gradient at most, and returns whether that was the last.
pub type Addition = Box<dyn FnMut(&UnitGradient) -> bool + Send>;

/// Has memory that an [`Allowance`] can borrow once its own is used up.
pub trait Lender: Send + Sync {
    /// Returns whether it has lent them.
    fn lend(&self, bytes: u64) -> bool;

    /// Call it when those are free again.
    fn take_back(&self, bytes: u64);
}

/// The memory that postponed additions may hold.
pub struct Allowance {
    left_bytes: AtomicU64,
    claims: AtomicU64,
    lender: Option<Arc<dyn Lender>>,
}

impl Allowance {
    /// With 0, nothing is postponed.
    pub fn new(bytes: u64) -> Arc<Self> {
        Arc::new(Self { left_bytes: bytes.into(), claims: 0.into(), lender: None })
    }

    /// One that can also borrow.
    pub fn with_lender(bytes: u64, lender: Arc<dyn Lender>) -> Arc<Self> {
        Arc::new(Self { left_bytes: bytes.into(), claims: 0.into(), lender: Some(lender) })
    }

    fn claim(self: &Arc<Self>, bytes: u64) -> Option<Claim> {
        let is_own = self.left_bytes.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok();
        let lender = if is_own { None } else { Some(self.lender.clone().filter(|it| it.lend(bytes))?) };
        self.claims.fetch_add(1, Relaxed);
        Some(Claim { allowance: self.clone(), bytes, lender })
    }

    /// What no addition holds of its own memory at this moment.
    pub fn left_bytes(&self) -> u64 {
        self.left_bytes.load(Relaxed)
    }

    /// How often some of it has been claimed.
    pub fn claims(&self) -> u64 {
        self.claims.load(Relaxed)
    }
}

/// Some of an [`Allowance`], until it is dropped.
pub struct Claim {
    allowance: Arc<Allowance>,
    bytes: u64,
    lender: Option<Arc<dyn Lender>>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        match &self.lender {
            Some(lender) => lender.take_back(self.bytes),
            None => _ = self.allowance.left_bytes.fetch_add(self.bytes, Relaxed),
        }
    }
}

/// One of a unit's postponed additions. Different threads may run them at once.
pub struct Postponed {
    addition: Addition,
    unit: Arc<Unit>,
}

struct Unit {
    vectors: Vec<Arc<GradientSums>>,
    key: u64,
    earlier: Mutex<SuspendedGradient>,
}

impl UnitGradient<'_> {
    /// Gives `work` the gradient of a unit, as [`Self::resume`] makes it, and also returns what that has postponed.
    pub fn postponing<T>(
        vectors: &[Arc<GradientSums>],
        unit: u64,
        earlier: SuspendedGradient,
        allowance: &Arc<Allowance>,
        work: impl FnOnce(&mut UnitGradient) -> T,
    ) -> (T, Vec<Postponed>) {
        let borrowed = borrow_all(vectors);
        let mut gradient = UnitGradient::resume(&borrowed, unit, earlier);
        gradient.allowance = Some(allowance.clone());
        let (output, additions) = (work(&mut gradient), std::mem::take(gradient.postponed.get_mut()));
        if additions.is_empty() {
            return (output, Vec::new());
        }
        let unit =
            Arc::new(Unit { vectors: vectors.to_vec(), key: unit, earlier: gradient.suspend().into() });
        (output, additions.into_iter().map(|addition| Postponed { addition, unit: unit.clone() }).collect())
    }

    /// Postpones the `additions` if they may hold so many `bytes`, and returns whether it has.
    pub fn try_postpone(
        &self,
        bytes: impl FnOnce() -> usize,
        additions: impl FnOnce(Claim) -> Vec<Addition>,
    ) -> bool {
        let may_have_room = |it: &&Arc<Allowance>| it.left_bytes() > 0 || it.lender.is_some();
        let allowance = self.allowance.as_ref().filter(may_have_room).filter(|_| self.checksum.is_none());
        let Some(claim) = allowance.and_then(|it| it.claim(bytes() as u64)) else { return false };
        let additions = additions(claim);
        self.postponed.lock().extend(additions);
        true
    }
}

impl Postponed {
    /// Adds some of it, and more until it `should_yield`. Returns what is left.
    #[must_use]
    pub fn add_until(mut self, should_yield: impl Fn() -> bool) -> Option<Self> {
        let vectors = borrow_all(&self.unit.vectors);
        let gradient = UnitGradient::new(&vectors, self.unit.key);
        let is_done = loop {
            let is_done = (self.addition)(&gradient);
            if is_done || should_yield() {
                break is_done;
            }
        };
        self.unit.earlier.lock().merge(gradient.suspend());
        (!is_done).then_some(self)
    }
}

impl SuspendedGradient {
    fn merge(&mut self, other: Self) {
        for (vector, others) in self.0.iter_mut().zip(other.0) {
            vector.resize(vector.len().max(others.len()), 0);
            vector.iter_mut().zip(others).for_each(|(largest, other)| *largest = other.max(*largest));
        }
    }
}

impl Drop for Unit {
    fn drop(&mut self) {
        let earlier = std::mem::take(self.earlier.get_mut());
        drop(UnitGradient::resume(&borrow_all(&self.vectors), self.key, earlier));
    }
}

fn borrow_all(vectors: &[Arc<GradientSums>]) -> Vec<&GradientSums> {
    vectors.iter().map(Arc::as_ref).collect()
}
