//! The units that a step is cut into.
//!
//! They come from the job file alone, never from `hosts`. Floating-point sums happen inside a unit
//! and exact ones across units, so changing anything here changes every job's result.

use std::ops::Range;

use crate::JobSpec;

/// Rows enough for matrix products to run at full speed, and few enough to stay in cache.
const PACK_TOKENS: usize = 1024;
/// Small jobs get smaller packs, so that there are this many to share among hosts.
const PACKS_WANTED: usize = 64;
const BLOCK_ROWS_MAX: usize = 512;
const BLOCK_ROWS_MIN: usize = 4;
/// Small jobs get smaller blocks, so that hosts can be levelled to within a few percent.
const BLOCKS_WANTED: usize = 512;
/// A job with many small experts may have a host for each, so their queues are cut too...
const BLOCKS_PER_EXPERT_WANTED: usize = 4;
/// ...but not below this, where converting a block's gradient costs as much as computing it.
const BLOCK_ROWS_EFFICIENT: usize = 64;
const ZONE_TOKENS_MIN: usize = 786_432;
/// An expert's weights and gradient take as many bytes as the four journeys of 3.4 rows for each unit of its width.
const ZONE_ROWS_PER_EXPERT_WIDTH_MIN: usize = 12;

/// How a job's batch is cut. A token's index is `sequence * seq_len + position`, and canonical
/// order is (slice, sequence, position, choice).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    /// Sequences in a step.
    pub sequences: usize,
    /// Tokens in a sequence.
    pub seq_len: usize,
    /// Rounds that a step is routed in; at most `sequences`.
    pub slices: usize,
    /// Parts of the batch that visit the experts separately; at most `slices`, and at most the packs. Packs are
    /// dealt round the waves, and each wave has a run of the slices.
    pub waves: usize,
    /// Equal runs of packs, each with queues of its own at the experts. A power of two, and at most the packs.
    pub zones: usize,
    /// Consecutive sequences whose dense gradients are summed together. The last pack may be short.
    pub pack_sequences: usize,
    /// Consecutive sequences that steer together. The last group may be short; the others have a
    /// multiple of `slices`.
    pub group_sequences: usize,
    /// Consecutive places of an expert's queue in one wave and zone, whose gradients are summed together.
    pub block_rows: usize,
}

impl JobSpec {
    /// The units of this job's steps.
    pub fn geometry(&self) -> Geometry {
        let (tokens, seq_len) = (self.tokens_per_step, self.model.seq_len);
        let sequences = tokens / seq_len;
        let assignments = tokens * self.model.top_k;
        let slices = self.balance.slices_wanted(assignments / self.model.experts).min(sequences);
        let groups =
            self.balance.group_tokens_wanted().map_or(1, |wanted| ((tokens + wanted / 2) / wanted).max(1));
        let pack_sequences = (PACK_TOKENS / seq_len).min(sequences / PACKS_WANTED).max(1);
        let waves = self.exchange.waves.unwrap_or(waves_wanted(tokens));
        let packs = sequences.div_ceil(pack_sequences);
        let waves = waves.min(slices).min(packs);
        let zones = self.exchange.zones.unwrap_or(self.zones_wanted()).min(packs);
        let assignments = assignments / waves;
        let by_expert =
            (assignments / self.model.experts / BLOCKS_PER_EXPERT_WANTED).max(BLOCK_ROWS_EFFICIENT);
        let block_rows = (assignments / BLOCKS_WANTED).min(by_expert).clamp(BLOCK_ROWS_MIN, BLOCK_ROWS_MAX);
        Geometry {
            sequences,
            seq_len,
            slices,
            waves,
            zones: 1 << zones.ilog2(),
            pack_sequences,
            group_sequences: sequences.div_ceil(groups).next_multiple_of(slices).min(sequences),
            block_rows: 1 << block_rows.ilog2(),
        }
    }

    /// A zone should fill a few dozen hosts, and send each expert far more bytes of rows than the expert has of
    /// weights and gradients. `journal/zones.md` has the measurements.
    fn zones_wanted(&self) -> usize {
        let by_tokens = self.tokens_per_step / ZONE_TOKENS_MIN;
        let rows_each = self.tokens_per_step * self.model.top_k / self.model.experts;
        let by_bytes = rows_each / (ZONE_ROWS_PER_EXPERT_WIDTH_MIN * self.model.expert_width);
        by_tokens.min(by_bytes).clamp(1, Geometry::ZONES_MAX)
    }
}

/// Each wave hides more waiting and costs a set of messages. A short step cannot pay for them, and a very large one
/// runs on so many hosts that they are dear. `journal/waves.md` has the measurements.
fn waves_wanted(tokens: usize) -> usize {
    match tokens {
        0..65_536 => 1,
        196_608..2_097_152 => 3,
        _ => 2,
    }
}

impl Geometry {
    /// The most waves that a job may ask for.
    pub const WAVES_MAX: usize = 4;
    /// The most zones that a job may ask for.
    pub const ZONES_MAX: usize = 64;

    /// Tokens in a step.
    pub fn tokens(&self) -> usize {
        self.sequences * self.seq_len
    }

    /// Slices interleave, so every host has work in every slice.
    pub fn slice_of(&self, sequence: usize) -> usize {
        let pack = sequence / self.pack_sequences;
        let slices = self.slices_in(self.wave_of(pack));
        let place_in_wave = pack / self.waves * self.pack_sequences + sequence % self.pack_sequences;
        slices.start + place_in_wave % slices.len()
    }

    /// Waves interleave too.
    pub fn wave_of(&self, pack: usize) -> usize {
        pack % self.waves
    }

    /// The slices of a wave, which come after all those of earlier waves.
    pub fn slices_in(&self, wave: usize) -> Range<usize> {
        wave * self.slices / self.waves..(wave + 1) * self.slices / self.waves
    }

    /// The zone that holds a sequence.
    pub fn zone_of(&self, sequence: usize) -> usize {
        ((sequence / self.pack_sequences + 1) * self.zones - 1) / self.packs()
    }

    /// The packs of a run of zones.
    pub fn packs_in(&self, zones: Range<usize>) -> Range<usize> {
        zones.start * self.packs() / self.zones..zones.end * self.packs() / self.zones
    }

    /// Packs in a step.
    pub fn packs(&self) -> usize {
        self.sequences.div_ceil(self.pack_sequences)
    }

    /// The sequences of a pack.
    pub fn pack(&self, pack: usize) -> Range<usize> {
        self.run(pack, self.pack_sequences)
    }

    /// Groups in a step.
    pub fn groups(&self) -> usize {
        self.sequences.div_ceil(self.group_sequences)
    }

    /// The sequences of a group.
    pub fn group(&self, group: usize) -> Range<usize> {
        self.run(group, self.group_sequences)
    }

    fn run(&self, index: usize, length: usize) -> Range<usize> {
        (index * length).min(self.sequences)..((index + 1) * length).min(self.sequences)
    }
}
