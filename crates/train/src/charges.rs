//! What a host holds beside its pass, and for longer: shares with their books, the stripes of leavers, and the state that the next
//! generation loads. No plan has room for those, so the pass gives way to them. Nothing here can change a bit.
//!
//! It first keeps less of what it could compute again, and then takes fewer visits. If that is not enough:
//! - The pass waits for the commit that frees an earlier step's share.
//! - The shares of its own step go to their owners before it begins.
//! - An heir refuses a stripe, and a load waits for the end of the pass.
//!
//! Invariant: memory is charged before it is taken, unless it takes the place of a pass's sums.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use trimtab_job::placement::{Bucket, packed_gradient_bytes};

use crate::Trainer;
use crate::context::Context;
use crate::dealing::Units;
use crate::spare::Spare;

const ROOM_POLL: Duration = Duration::from_millis(100);
const SUM_BYTES: u64 = size_of::<i32>() as u64;

/// Those of one job's process. Cheap to clone.
#[derive(Clone, Default)]
pub struct Charges(watch::Sender<Ledger>);

#[derive(Default)]
struct Ledger {
    bytes: u64,
    /// That of the pass that is under way, and what may be charged before it gives way.
    pass: Option<(Arc<Spare>, u64)>,
}

/// Some memory, until this is dropped.
pub struct Charge {
    charges: Charges,
    bytes: u64,
}

/// Has a pass give way to the charges, until it is dropped.
pub(crate) struct GivingWay(Charges, Arc<Spare>);

impl Ledger {
    fn has_room_for(&self, bytes: u64, rooms_share: f64) -> bool {
        let beyond = |free_bytes| self.bytes.saturating_add(bytes).saturating_sub(free_bytes);
        self.pass
            .as_ref()
            .is_none_or(|(spare, free_bytes)| spare.can_set_aside(beyond(*free_bytes), rooms_share))
    }
}

impl Charges {
    fn change(&self, change: impl FnOnce(&mut Ledger)) {
        self.0.send_modify(|ledger| {
            change(ledger);
            if let Some((spare, free_bytes)) = &ledger.pass {
                spare.set_aside(ledger.bytes.saturating_sub(*free_bytes));
            }
        });
    }

    /// For what is there already.
    pub(crate) fn charge(&self, bytes: u64) -> Charge {
        self.change(|ledger| ledger.bytes += bytes);
        Charge { charges: self.clone(), bytes }
    }

    /// Nothing unless the pass can go on beside so many more `bytes`, with at least this share of its rooms.
    pub(crate) fn charge_if_it_leaves(&self, rooms_share: f64, bytes: u64) -> Option<Charge> {
        let mut has_room = false;
        self.change(|ledger| {
            has_room = ledger.has_room_for(bytes, rooms_share);
            ledger.bytes += if has_room { bytes } else { 0 };
        });
        has_room.then(|| Charge { charges: self.clone(), bytes })
    }

    /// Nothing unless the pass can take as many visits as ever beside so many more `bytes`.
    pub fn try_charge(&self, bytes: u64) -> Option<Charge> {
        self.charge_if_it_leaves(1.0, bytes)
    }

    /// Waits until it can, or has ended.
    pub async fn await_charge(&self, bytes: u64) -> Charge {
        loop {
            match self.try_charge(bytes) {
                Some(charge) => return charge,
                None => sleep(ROOM_POLL).await,
            }
        }
    }

    /// Waits until `is_met`, which only the end of a charge may bring about.
    async fn until(&self, is_met: impl Fn() -> bool) {
        let mut changes = self.0.subscribe();
        while !is_met() && changes.changed().await.is_ok() {}
    }
}

impl Charge {
    /// Keeps no more than so many `bytes` of it.
    pub fn shrink_to(&mut self, bytes: u64) {
        let freed_bytes = self.bytes.saturating_sub(bytes);
        self.bytes -= freed_bytes;
        self.charges.change(|ledger| ledger.bytes -= freed_bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl GivingWay {
    /// Whether the pass can do its work beside what is charged now.
    pub fn has_room(&self) -> bool {
        self.0.0.borrow().has_room_for(0, 0.0)
    }
}

impl Drop for GivingWay {
    fn drop(&mut self) {
        self.0.change(|ledger| drop(ledger.pass.take_if(|(spare, _)| Arc::ptr_eq(spare, &self.1))));
        self.1.set_aside(0);
    }
}

impl Trainer {
    /// For a training pass that adds only what is not `done`. The sums of the other layers take no memory.
    pub(crate) fn give_way(&self, done: &Units) -> Option<GivingWay> {
        let (context, microbatches) = (&self.context, self.layout.microbatches);
        let (charges, spare) = (context.keeper.as_ref()?.lots.charges(), context.spare.clone());
        let is_unused = |&bucket: &Bucket| done.has_all(context.model(), bucket, microbatches);
        let unused =
            context.chunks.buckets().filter(is_unused).map(|it| self.replicas.held_weights(context, it));
        let free_bytes =
            context.placement.unplanned_bytes(context.rank).saturating_add(SUM_BYTES * unused.sum::<u64>());
        charges.change(|ledger| ledger.pass = Some((spare.clone(), free_bytes)));
        Some(GivingWay(charges, spare))
    }

    /// Replica groups have room for lots of the usual width. A wider one is given up, since its step may never be saved.
    pub(crate) fn fit_lots(&self, step: u64) {
        let Context { job, chunks, placement, rank, keeper, .. } = &self.context;
        let weights: u64 = chunks.buckets().map(|it| self.replicas.held_weights(&self.context, it)).sum();
        let planned_bytes =
            (weights as f64 * packed_gradient_bytes(&job.spec)) as u64 + placement.parallelism.delivery_bytes;
        keeper.iter().for_each(|it| {
            it.lots.fit_parts(step, planned_bytes.saturating_add(placement.unplanned_bytes(*rank)))
        });
    }

    /// A plan gives the gradients that a host owns the memory of the last step's save. This charges them until that has ended, and
    /// never returns.
    pub(crate) async fn charge_beside_the_save<Never>(&self, step: u64) -> Never {
        if let Some(lots) =
            self.context.keeper.as_ref().map(|it| &it.lots).filter(|it| it.has_shares_before(step))
        {
            let (Self { context, .. }, charges) = (self, lots.charges());
            let owned =
                context.placement.owned_by(context.rank).map(|it| context.chunks.trained_parameters(it));
            let _charge = charges.charge(SUM_BYTES * owned.sum::<u64>());
            charges.until(|| !lots.has_shares_before(step)).await;
        }
        std::future::pending().await
    }

    /// Waits until the pass of `step` has room for its sums, or no commit can give it more.
    pub(crate) async fn await_room(&self, step: u64, way: &GivingWay) {
        let Some(keeper) = &self.context.keeper else { return };
        let may_begin = || way.has_room() || !keeper.lots.has_shares_before(step);
        if !may_begin() {
            tracing::debug!(target: "step", rank = self.context.rank, waits_for_memory_in = step);
            let since = Instant::now();
            way.0.until(may_begin).await;
            self.context.pool.timer.note_save_wait(since.elapsed());
        }
    }
}
