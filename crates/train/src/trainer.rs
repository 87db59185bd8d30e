//! One host's part in training a job, and how it starts: from the seed, or from saved pieces.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trimtab_collectives::Lane;
use trimtab_data::{Batches, Dataset, Heldout};
use trimtab_engine_native::{DenseWeights, Model};
use trimtab_job::{Geometry, Job};

use super::courier::Courier;
use super::crew::Crew;
use super::deal::deal;
use super::districts::{Districts, Zoning};
use super::pace::Pace;
use super::peers::Peers;
use super::pieces::Pieces;
use super::rows::RowFormat;
use super::state::State;
use super::stopwatch::{Phase, Stopwatch};
use super::transfer::import;
use super::wave::Track;
use super::worker::Worker;
use super::{Checks, LANES, TrainError};
use crate::samples::Samples;

/// One rank of a job's training. All ranks of a mesh start together and take each step together.
///
/// Its futures compute inline, on whatever thread polls them. They yield between packs, so dropping one
/// cancels it promptly; the trainer is then spent, as it is after an error.
pub struct Trainer {
    pub(super) job: Arc<Job>,
    pub(super) geometry: Geometry,
    pub(super) rank: usize,
    pub(super) hosts: usize,
    pub(super) districts: Districts,
    pub(super) pieces: Pieces,
    pub(super) batches: Batches,
    pub(super) heldout: Heldout,
    pub(super) source_names: Vec<String>,

    pub(super) state: State,
    pub(super) kernels: Kernels,
    /// One for each wave. What concerns the whole batch goes over the first.
    pub(super) tracks: Vec<Track>,
    /// Away during a step.
    pub(super) courier: Option<Courier>,
    pub(super) crew: Crew<Worker>,
    pub(super) watch: Stopwatch,
    pub(crate) pace: Pace,
    pub(crate) samples: Samples,
}

/// What every compute thread reads.
pub(super) struct Kernels {
    pub model: Model,
    /// The state's dense weights, arranged for the model.
    pub dense: DenseWeights,
    pub format: RowFormat,
}

impl Trainer {
    /// `saved` is the step to go on from, with some of its pieces; each must be given to one rank, whichever.
    /// `None` starts from `[init]` or the seed. `lane` is a mesh's lane 0; the trainer takes [`LANES`].
    pub async fn start(
        job: Arc<Job>,
        data: Arc<Dataset>,
        mut lane: Lane,
        threads: usize,
        saved: Option<(u64, Vec<(u32, Bytes)>)>,
    ) -> Result<Self, TrainError> {
        let (spec, precision) = (&job.spec, job.spec.exchange.precision);
        let districts = Zoning::of(spec).districts(lane.size());
        lane.open_links_among(districts.count);
        let courier = Some(Courier::new(lane.sibling(LANES - 1), districts));
        let batches = job.batches(data.clone())?;
        let model = Model::new(&spec.model, job.vocab, spec.tokens_per_step as u64, spec.factors());
        let mut state = match (saved, &spec.init) {
            (None, Some(init)) => import(&job, init, &mut lane).await?,
            (None, None) => State::initial(&job, &model, lane.rank(), lane.size()),
            (Some((step, read)), _) => State::decode(&job, step, &deal(&job, &mut lane, read).await?)?,
        };
        state.seal();
        let format = RowFormat { precision, hidden: spec.model.hidden };
        let mut dense = DenseWeights::default();
        model.load_dense(&state.dense.weights, &mut dense);
        let (geometry, rank, hosts) = (job.geometry(), lane.rank(), lane.size());
        let siblings: Vec<Lane> = (1..geometry.waves).map(|wave| lane.sibling(wave)).collect();
        let track = |lane| Track { packs: Vec::new(), peers: Peers::new(lane, format.bf16_shape()) };
        Ok(Self {
            geometry,
            rank,
            hosts,
            districts,
            courier,
            pieces: Pieces::of(&job),
            batches,
            source_names: data.source_names().into_iter().map(str::to_owned).collect(),
            heldout: job.heldout(data),
            state,
            kernels: Kernels { model, dense, format },
            tracks: std::iter::once(lane).chain(siblings).map(track).collect(),
            crew: Crew::new(threads, Worker::default)?,
            pace: Pace::new(hosts),
            samples: Samples::new(Checks::default(), rank),
            watch: Stopwatch::new(),
            job,
        })
    }

    /// The last step taken, or the one that it started from.
    pub fn last_step(&self) -> u64 {
        self.state.step
    }

    /// Gives the breakdown a clock of the process's processor time, to tell moving bytes from waiting for them.
    /// Without one, all time in collectives counts as waiting.
    pub fn use_processor_clock(&mut self, processor_time: fn() -> Duration) {
        self.watch.use_processor_clock(processor_time);
    }

    /// Call it before the first step.
    pub fn set_checks(&mut self, checks: Checks) {
        self.samples = Samples::new(checks, self.rank);
    }

    /// Counts time that the host spent waiting for the saver into the next step's breakdown.
    pub fn note_save_wait(&mut self, waited: Duration) {
        self.watch.charge(Phase::Saving, waited);
    }
}
