//! Held-out loss, as an exported model would score: the saved bias, no steering and no drops.
//!
//! It changes no state. The sample goes through in rounds no larger than a training batch, give or take a
//! small floor, so it needs no more memory than training does.

use futures::future::try_join_all;
use parking_lot::Mutex;
use trimtab_job::Geometry;

use super::districts::Districts;
use super::packs::{Division, Pack};
use super::step::Limits;
use super::stopwatch::Phase;
use super::trainer::Kernels;
use super::wave::Wave;
use super::worker::{Site, Worker};
use super::{TrainError, Trainer};

/// Jobs with smaller batches still evaluate this many tokens at once.
const ROUND_TOKENS_MIN: usize = 16_384;
/// Losses are summed as high and low halves, because a sample may be far larger than the batch that the
/// fixed point was chosen for.
const HALF_BITS: u32 = 32;
/// Spill is always on, or one popular expert could fill its host's memory.
const NO_DROPS: Limits = Limits { capacity: u64::MAX, spill: true };

impl Trainer {
    /// The mean held-out loss of each source under the current state.
    pub(super) async fn evaluate(&mut self) -> Result<Vec<f64>, TrainError> {
        let Geometry { sequences, seq_len, waves, .. } = self.geometry;
        let (sample, round) = (self.heldout.sequences(), sequences.max(ROUND_TOKENS_MIN / seq_len));
        let halves = Mutex::new(vec![[0i64; 2]; self.source_names.len()]);
        for first in (0..sample).step_by(round) {
            let geometry =
                Geometry { sequences: round.min(sample - first), slices: waves, zones: 1, ..self.geometry };
            let division = Division::new(geometry, Districts::whole(self.hosts), &self.pace.pack_shares());
            let mut tracks = std::mem::take(&mut self.tracks);
            try_join_all(self.waves(&mut tracks, &division).map(|wave| wave.evaluate(first, &halves)))
                .await?;
            self.tracks = tracks;
        }

        self.samples.discard();
        let mut words = halves.into_inner().into_flattened();
        words.extend(self.my_fault());
        self.all_reduce(&mut words).await?;
        let (halves, faults) = words.split_at(2 * self.source_names.len());
        self.check_faults(self.state.step, faults)?;
        let value = |sum| self.kernels.model.value_of(sum);
        let mean = |(source, &[high, low]): (usize, &[i64; 2])| {
            let tokens = self.heldout.sequences_of(source) * seq_len;
            (value(high) * (1u64 << HALF_BITS) as f64 + value(low)) / tokens as f64
        };
        Ok(halves.as_chunks().0.iter().enumerate().map(mean).collect())
    }
}

impl Wave<'_> {
    /// Adds to `halves` the losses of this wave of the round that starts at held-out sequence `first`.
    async fn evaluate(mut self, first: usize, halves: &Mutex<Vec<[i64; 2]>>) -> Result<(), TrainError> {
        let Trainer { heldout, kernels: Kernels { model, dense, .. }, .. } = self.trainer;
        self.read_packs(|sequence, tokens| heldout.read(first + sequence, tokens))?;
        let no_earlier_demand = vec![0; model.config().experts];
        for layer in 0..model.config().layers {
            self.attend(layer).await;
            self.route_with_saved_bias(layer).await;
            let schedule = self.schedule(layer, &no_earlier_demand, NO_DROPS, &mut []).await?;
            self.visit_experts(schedule, Default::default()).await?;
        }
        let score = |worker: &mut Worker, pack: &Pack| {
            let mut losses = vec![0; pack.sequences.len()];
            let outcome =
                model.head_losses(dense, &pack.stream, &pack.targets, &mut losses, &mut worker.scratch);
            worker.note(Site::Head, outcome);
            let mut halves = halves.lock();
            for (&source, loss) in pack.sources.iter().zip(losses) {
                halves[source][0] += loss >> HALF_BITS;
                halves[source][1] += loss & ((1 << HALF_BITS) - 1);
            }
        };
        self.turn.compute(Phase::Dense, self.packs.iter().collect(), score).await;
        Ok(())
    }
}
