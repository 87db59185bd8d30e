//! Bounds the activations that a host holds to those of so many microbatches.
//!
//! A microbatch holds all of its activations only at the head. So the next one need not wait for its end, and may go up
//! through the layers as it comes back down. More are then under way in the same memory, and fill each other's waits.
//!
//! Invariants:
//! - A microbatch waits only for earlier ones, so the window cannot deadlock a step.
//! - Without a pipeline those in the window are consecutive, so that no lane has more than its part of them.

use tokio::sync::{Semaphore, SemaphorePermit, watch};
use trimtab_job::BatchLayout;
use trimtab_job::placement::{Bucket, Overlap, TokenHolders};

use crate::context::Context;

/// One host's window in one pass.
pub(crate) struct Window<'a> {
    /// A microbatch takes the place of the one that is so many turns earlier.
    places: usize,
    /// A pipeline counts these instead, since microbatches of half the size would leave it half empty.
    token_chunks: Option<Semaphore>,
    overlap: Overlap,
    _spare_kib: Option<SemaphorePermit<'a>>,
    /// By turn, the layers that are still to be passed backward here: as a token holder, and as an expert host.
    layers_left: watch::Sender<Vec<[usize; 2]>>,
}

/// Dropping it says that a microbatch has ended on this host.
pub(crate) struct Admission<'a> {
    window: &'a Window<'a>,
    turn: usize,
    _token_chunks: Option<SemaphorePermit<'a>>,
}

impl<'a> Window<'a> {
    /// For the group's `microbatches`, of which the plan has room for so many `in_flight`.
    pub fn new(
        context: &'a Context,
        layout: &BatchLayout,
        holders: &TokenHolders,
        microbatches: &[usize],
        in_flight: usize,
    ) -> Self {
        let (Context { job, placement, spare_kib, .. }, turns) = (context, microbatches.len());
        if turns <= in_flight || context.has_pipelines() {
            let token_chunks = Some(Semaphore::new(in_flight.min(turns) * layout.chunks_in(0)));
            return Self { token_chunks, ..Self::with_places(turns, turns, Overlap::default()) };
        }
        let own_chunks = |&microbatch: &usize| {
            holders
                .of(microbatch, 0)
                .iter()
                .find(|it| it.rank == context.rank)
                .map_or(0, |it| it.chunks.len())
        };
        let own_chunks = Vec::from_iter(microbatches.iter().map(own_chunks));
        let chunks = own_chunks.windows(in_flight).map(|it| it.iter().sum()).fold(1, usize::max);
        let sizes = [chunks * layout.chunk_sequences * layout.seq_len, spare_kib.available_permits() << 10];
        let overlap =
            Overlap::new(job, context.model(), placement, context.group(), sizes.map(|it| it as u64));
        let _spare_kib = spare_kib.try_acquire_many((overlap.spare_bytes >> 10) as u32).ok();
        Self { _spare_kib, ..Self::with_places(turns, in_flight, overlap) }
    }

    fn with_places(turns: usize, places: usize, overlap: Overlap) -> Self {
        let layers_left = watch::Sender::new(vec![[usize::MAX; 2]; turns]);
        Self { places, token_chunks: None, overlap, _spare_kib: None, layers_left }
    }

    /// Waits until a microbatch of so many `token_chunks` may begin. Call it in the order of the turns.
    pub async fn admit(&self, turn: usize, token_chunks: usize) -> Admission<'_> {
        self.enter(turn, 0).await;
        let _token_chunks = match &self.token_chunks {
            Some(room) => room.acquire_many(token_chunks as u32).await.ok(),
            None => None,
        };
        Admission { window: self, turn, _token_chunks }
    }

    /// Waits until there is room for a microbatch's activations up to the dense `stage`.
    pub async fn enter(&self, turn: usize, stage: usize) {
        let Some(last) = turn.checked_sub(self.places) else { return };
        // Any that are earlier still had to end before `last` could reach the head.
        let (first, most) =
            (last.saturating_sub(self.places), self.overlap.layers_left.get(stage).unwrap_or(&0));
        let has_room = |left: &Vec<[usize; 2]>| left[first..=last].as_flattened().iter().all(|it| it <= most);
        drop(self.layers_left.subscribe().wait_for(has_room).await);
    }

    /// Call it when a microbatch has passed a bucket backward.
    pub fn note_passed(&self, turn: usize, bucket: Bucket) {
        let (role, layer) = match bucket {
            Bucket::Stage(layer) => (0, layer),
            Bucket::Experts(layer) => (1, layer),
        };
        if !self.overlap.layers_left.is_empty() {
            // Something is left until the microbatch has ended.
            self.layers_left.send_modify(|left| left[turn][role] = left[turn][role].min(layer.max(1)));
        }
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.window.layers_left.send_modify(|left| left[self.turn] = [0; 2]);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_microbatch_climbs_as_all_those_before_its_place_come_down_in_both_roles() {
        let window = Window::with_places(4, 2, Overlap { layers_left: vec![2, 1], spare_bytes: 0 });
        let stages =
            |turn| (0..5).take_while(|&stage| window.enter(turn, stage).now_or_never().is_some()).count();
        let pass = |turn, layer| {
            [Bucket::Experts(layer), Bucket::Stage(layer)].map(|it| window.note_passed(turn, it))
        };
        let [first, second] = [0, 1].map(|turn| window.admit(turn, 1).now_or_never().unwrap());
        pass(1, 1);
        window.note_passed(0, Bucket::Experts(2));
        assert_eq!([1, 2, 3].map(stages), [5, 0, 0]);
        pass(0, 2);
        assert_eq!([2, 3].map(stages), [1, 1]);
        pass(0, 0);
        assert_eq!([2, 3].map(stages), [2, 2]);
        drop(first);
        assert_eq!([2, 3].map(stages), [5, 2]);
        drop(second);
        assert_eq!(stages(3), 5);
    }
}
