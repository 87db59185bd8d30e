//! The search for the way in which release 1e2aad9c may have computed some steps.
//!
//! Where a microbatch's replica group had several hosts for a layer, that release counted the shared experts apart in the
//! gradients' bounds. No record says which group took which microbatch. But a split only raises a bound, and only a bound's
//! number of bits counts. So splits that together leave the digest as it is need not be tried one by one.
//!
//! Invariant: a search that could not be finished never says that the saved digest is wrong.

use std::collections::BTreeMap;

use blake3::Hash;
use trimtab_job::{LayerRecord, StepRecord};
use trimtab_protocol::recompute::{Answer, SplitLayers};

const TRIES_MAX: usize = 256;

/// The layers that may have been split, as their step and number, each with the hosts that its experts had.
#[derive(Default)]
pub(super) struct Suspects(BTreeMap<(u64, usize), usize>);

impl Suspects {
    pub fn note(&mut self, record: &StepRecord) {
        let hosts = |layer: &LayerRecord| layer.host_load.values().filter(|&&load| load > 0).count();
        if record.host_speed.len() != 1 {
            self.0.extend(record.layers.iter().enumerate().map(|(at, it)| ((record.step, at), hosts(it))));
        }
    }
}

pub(super) struct Search<Compute> {
    layers: Vec<((u64, usize), usize)>,
    microbatches: usize,
    saved: Hash,
    tried: Vec<(SplitLayers, Hash)>,
    compute: Compute,
}

/// Why a search ends early.
enum End {
    Found,
    Failed(String),
}

impl<Compute: Fn(SplitLayers) -> Digest, Digest: Future<Output = Answer>> Search<Compute> {
    /// Without any split, the steps have the digest `whole`.
    pub fn new(suspects: Suspects, microbatches: usize, [saved, whole]: [Hash; 2], compute: Compute) -> Self {
        let (layers, tried) = (Vec::from_iter(suspects.0), vec![(SplitLayers::new(), whole)]);
        Self { layers, microbatches, saved, tried, compute }
    }

    /// Whether some splits give the saved digest.
    pub async fn finds_saved_digest(mut self) -> Result<bool, String> {
        match self.try_all().await {
            Ok(()) => Ok(false),
            Err(End::Found) => Ok(true),
            Err(End::Failed(why)) => Err(why),
        }
    }

    async fn try_all(&mut self) -> Result<(), End> {
        // Groups that are alike have split all layers, or those of a pipeline that had more hosts than others.
        for hosts_above in [None, self.layers.iter().map(|&(_, hosts)| hosts).min()] {
            let mut splits = SplitLayers::new();
            for &((step, layer), _) in self.layers.iter().filter(|it| Some(it.1) > hosts_above) {
                splits.entry(step).or_default().insert(layer, 0..self.microbatches);
            }
            self.digest(splits).await?;
        }
        self.bisect(false).await?;
        self.bisect(true).await
    }

    /// Splits ever more microbatches, layer after layer. At each that changes the digest, it goes on both with it and without.
    async fn bisect(&mut self, last_first: bool) -> Result<(), End> {
        let end = self.layers.len() * self.microbatches;
        let mut open = vec![(SplitLayers::new(), 0)];
        while let Some((decided, start)) = open.pop() {
            let (mut same, mut other, before) = (start, end, self.digest(decided.clone()).await?);
            if self.digest(self.with_more(&decided, start..end, last_first)).await? == before {
                continue;
            }
            while other - same > 1 {
                let middle = same.midpoint(other);
                let digest = self.digest(self.with_more(&decided, start..middle, last_first)).await?;
                if digest == before { same = middle } else { other = middle }
            }
            let with_it = self.with_more(&decided, start..other, last_first);
            open.extend([(decided, other.next_multiple_of(self.microbatches)), (with_it, other)]);
        }
        Ok(())
    }

    /// `more` counts the microbatches of all layers in a row. If it begins within a layer, `splits` has the earlier ones of that.
    fn with_more(&self, splits: &SplitLayers, more: std::ops::Range<usize>, last_first: bool) -> SplitLayers {
        let (mut splits, all) = (splits.clone(), self.microbatches);
        for index in more.start / all..more.end.div_ceil(all) {
            let ((step, layer), count) = (self.layers[index].0, all.min(more.end - index * all));
            splits
                .entry(step)
                .or_default()
                .insert(layer, if last_first { all - count..all } else { 0..count });
        }
        splits
    }

    async fn digest(&mut self, splits: SplitLayers) -> Result<Hash, End> {
        if let Some((_, digest)) = self.tried.iter().find(|it| it.0 == splits) {
            return Ok(*digest);
        }
        if self.tried.len() > TRIES_MAX {
            return Err(End::Failed(format!("there are more than {TRIES_MAX}")));
        }
        let digest = (self.compute)(splits.clone()).await.map_err(End::Failed)?;
        self.tried.push((splits, digest));
        if digest == self.saved { Err(End::Found) } else { Ok(digest) }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use super::*;

    /// For each bound that may gain a bit: its step, its layer, and the microbatches that must be split for that.
    const BOUNDS: [(u64, usize, &[usize]); 4] =
        [(1, 0, &[1]), (1, 3, &[0]), (1, 3, &[2]), (2, 5, &[0, 1, 2])];

    fn digest(splits: SplitLayers) -> Hash {
        let gains = |&(step, layer, needed): &(u64, usize, &[usize])| {
            let split = splits.get(&step).and_then(|layers| layers.get(&layer));
            if split.is_some_and(|it| needed.iter().all(|one| it.contains(one))) { '1' } else { '0' }
        };
        hash(&String::from_iter(BOUNDS.iter().map(gains)))
    }

    fn hash(text: &str) -> Hash {
        blake3::hash(text.as_bytes())
    }

    async fn search(saved: &str, compute: impl Fn(SplitLayers) -> Answer) -> Result<bool, String> {
        let suspects = Suspects((1..=2).flat_map(|step| (0..6).map(move |at| ((step, at), 3))).collect());
        let digests = [saved, "0000"].map(hash);
        Search::new(suspects, 3, digests, |splits| ready(compute(splits))).finds_saved_digest().await
    }

    #[tokio::test]
    async fn any_bounds_may_have_gained_a_bit_and_no_other_digest_passes() {
        for saved in (1..16).map(|bits| format!("{bits:04b}")) {
            assert_eq!(search(&saved, |splits| Ok(digest(splits))).await, Ok(true), "{saved}");
        }
        assert_eq!(search("wrong", |splits| Ok(digest(splits))).await, Ok(false));
    }

    #[tokio::test]
    async fn one_try_shows_that_no_split_matters() {
        let tries = Cell::new(0);
        let same = |_| {
            tries.set(tries.get() + 1);
            Ok(hash("0000"))
        };
        assert_eq!((search("wrong", same).await, tries.get()), (Ok(false), 1));
    }

    #[tokio::test]
    async fn without_a_host_that_can_split_there_is_no_verdict() {
        assert_eq!(search("1111", |_| Err("no host".into())).await, Err("no host".into()));
    }
}
