//! Which microbatches are in a host's gradient sums. Token accounting sees rows, and cannot tell whether sums have them.
//!
//! Invariant: a list is sealed before its sums are taken away, so whatever is added to them later is in no list.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trimtab_job::placement::{Bucket, Holders};
use trimtab_model::ModelDescription;

/// By a bucket's index and a layer that adds to it, the microbatches that have done so.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Units(pub BTreeMap<(usize, usize), Vec<u32>>);

impl Units {
    pub(super) fn add(&mut self, bucket: Bucket, layer: usize, microbatch: usize) {
        self.0.entry((bucket.index(), layer)).or_default().push(microbatch as u32);
    }

    /// Moves a bucket's lists to those that are `sealed`.
    pub(super) fn seal(&mut self, bucket: Bucket, sealed: &mut Self) {
        let mut lists = self.0.split_off(&(bucket.index(), 0));
        self.0.append(&mut lists.split_off(&(bucket.index() + 1, 0)));
        lists.into_iter().for_each(|(key, list)| sealed.0.entry(key).or_default().extend(list));
    }

    /// The microbatches that have added to the dense weights of a layer.
    pub(super) fn of(&self, layer: usize) -> BTreeSet<u32> {
        self.0.get(&(Bucket::Stage(layer).index(), layer)).into_iter().flatten().copied().collect()
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|(key, list)| self.0.entry(*key).or_default().extend(list));
    }

    /// How many of the `microbatches` some layer lacks.
    pub fn lacking(&self, model: &ModelDescription, microbatches: usize) -> usize {
        let layers = Vec::from_iter((0..model.stages.len()).map(|layer| self.of(layer)));
        (0..microbatches as u32).filter(|it| !layers.iter().all(|done| done.contains(it))).count()
    }

    /// Whether nothing is left to add to a bucket.
    pub fn has_all(&self, model: &ModelDescription, bucket: Bucket, microbatches: usize) -> bool {
        layers_adding_to(model, bucket).all(|layer| self.of(layer).len() == microbatches)
    }

    /// Whether a pass can add what these lists lack. A visit adds to all layers of its span, or to none.
    pub fn suit_the_spans(&self, holders: &Holders) -> bool {
        let is_alike = |layers: &Range<usize>| layers.clone().all(|it| self.of(it) == self.of(layers.start));
        holders.spans.iter().all(|span| is_alike(&span.layers))
    }

    /// Fails unless the lists of `all` hosts have each of so many `microbatches` exactly once, for every bucket and layer.
    pub fn check<'a>(
        model: &ModelDescription,
        microbatches: usize,
        all: impl Iterator<Item = &'a Self> + Clone,
    ) -> Result<(), String> {
        let buckets =
            (0..model.stages.len()).map(Bucket::Stage).chain((0..model.moe_layers()).map(Bucket::Experts));
        for (bucket, layer) in
            buckets.flat_map(|it| layers_adding_to(model, it).map(move |layer| (it, layer)))
        {
            let lists = all.clone().filter_map(|units| units.0.get(&(bucket.index(), layer)));
            let mut times = BTreeMap::from_iter((0..microbatches as u32).map(|it| (it, 0)));
            lists.flatten().for_each(|&microbatch| *times.entry(microbatch).or_default() += 1);
            let is_wrong = |&(it, times): &(u32, usize)| times != usize::from((it as usize) < microbatches);
            if let Some((microbatch, times)) = times.into_iter().find(is_wrong) {
                return Err(format!(
                    "in layer {layer}, the gradient sums have microbatch {microbatch} {times} times"
                ));
            }
        }
        Ok(())
    }
}

/// The bucket's own layer, and the head if that shares its weights.
pub(super) fn layers_adding_to(
    model: &ModelDescription,
    bucket: Bucket,
) -> impl Iterator<Item = usize> + use<> {
    let (layer, head) = (bucket.index() / 2, model.moe_layers());
    let is_tied = bucket == Bucket::Stage(model.head_stage) && layer != head;
    [layer].into_iter().chain(is_tied.then_some(head))
}
