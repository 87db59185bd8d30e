//! Converts a step that an earlier version saved into today's checkpoint chunks.
//!
//! Versions differ only in where they cut the dense weights. A chunk is a run of weights and then the same run of each
//! of AdamW's moments, so the three are cut again separately. Values are moved and never computed.

use bytes::Bytes;
use trimtab_job::Job;
use trimtab_job::placement::{Chunks, Content};

use crate::TrainError;

/// The weights and their two moments.
const VECTORS: usize = 3;

/// Takes the old chunks in order, and gives the new ones in order. It holds no more than one of each.
pub struct Recut {
    old: Chunks,
    new: Chunks,
    next_old: u32,
    next_new: u32,
    waiting: [Vec<u8>; VECTORS],
}

impl Recut {
    /// `None` if `job`'s state was cut under `numerics` as it is today.
    pub fn from_version(job: &Job, numerics: u32) -> Option<Self> {
        let (old, new) = (Chunks::saved_under(job, numerics), Chunks::of(job));
        let sizes =
            |chunks: &Chunks| Vec::from_iter((0..chunks.controllers().start).map(|it| chunks.parameters(it)));
        (sizes(&old) != sizes(&new)).then(|| Self {
            old,
            new,
            next_old: 0,
            next_new: 0,
            waiting: Default::default(),
        })
    }

    /// The number of the old chunk to [`push`](Self::push) next, until all have been.
    pub fn wanted(&self) -> Option<u32> {
        (self.next_old < self.old.count()).then_some(self.next_old)
    }

    /// Takes the wanted chunk, and returns the new chunks that it completes, with their numbers.
    pub fn push(&mut self, saved: Bytes) -> Result<Vec<(u32, Bytes)>, TrainError> {
        let (number, mut complete) = (self.next_old, Vec::new());
        self.next_old += 1;
        if let Some(Content::Controller { .. }) = self.old.get(number) {
            complete.push(saved);
        } else {
            let vector_bytes = self.old.parameters(number) * size_of::<f32>();
            if saved.len() != VECTORS * vector_bytes {
                return Err(TrainError::BadChunk(format!(
                    "{} does not fit the job",
                    self.old.describe(number)
                )));
            }
            self.waiting
                .iter_mut()
                .zip(saved.chunks(vector_bytes))
                .for_each(|(to, run)| to.extend_from_slice(run));
            for number in self.next_new..self.new.controllers().start {
                let vector_bytes = self.new.parameters(number) * size_of::<f32>();
                if self.waiting[0].len() < vector_bytes {
                    break;
                }
                complete
                    .push(self.waiting.iter_mut().flat_map(|vector| vector.drain(..vector_bytes)).collect());
            }
        }
        let first = self.next_new;
        self.next_new += complete.len() as u32;
        Ok((first..).zip(complete).collect())
    }
}

#[cfg(test)]
mod tests {
    use trimtab_job::JobSpec;

    use super::*;

    /// Every value says which parameter it belongs to, and in which vector.
    fn numbered_state(chunks: &Chunks) -> Vec<Bytes> {
        let mut first = 0;
        let of_model = (0..chunks.controllers().start).map(|chunk| {
            let run = first..first + chunks.parameters(chunk) as u32;
            first = run.end;
            (0..3)
                .flat_map(|vector| run.clone().flat_map(move |at| (3 * at + vector).to_le_bytes()))
                .collect()
        });
        of_model.chain((0..chunks.controllers().len()).map(|layer| vec![layer as u8].into())).collect()
    }

    #[test]
    fn every_weight_and_moment_reaches_its_new_place() {
        let text =
            "steps = 1\ndata.path = 'data'\nmodel = { layers = 2, hidden = 72, heads = 2, experts = 4 }";
        let job = Job {
            spec: JobSpec::parse(text, &[]).unwrap(),
            vocab: 300,
            data_digest: blake3::hash(b""),
            upload: None,
        };
        assert!(Recut::from_version(&job, trimtab_numerics::NUMERICS_VERSION).is_none());

        let (old, mut recut) =
            (numbered_state(&Chunks::saved_under(&job, 3)), Recut::from_version(&job, 3).unwrap());
        let mut new = Vec::new();
        while let Some(number) = recut.wanted() {
            new.extend(recut.push(old[number as usize].clone()).unwrap());
        }
        assert!(new.into_iter().eq((0..).zip(numbered_state(&Chunks::of(&job)))));
    }
}
