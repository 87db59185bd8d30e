//! Why a step failed. After any error the trainer is spent: start a new one from the last saved step.

use trimtab_data::DataError;
use trimtab_job::JobError;
use trimtab_model::EngineError;
use trimtab_net::collectives::MeshError;
use trimtab_numerics::wire::Damaged;

/// Why a trainer could not start, or a step could not be completed.
#[derive(Debug, thiserror::Error)]
pub enum TrainError {
    /// Another host, or the way to it, failed.
    #[error(transparent)]
    Mesh(#[from] MeshError),
    /// This host's copy of the data cannot be read.
    #[error(transparent)]
    Data(#[from] DataError),
    /// This host's copy of the data, or of the initial weights, is not the job's.
    #[error(transparent)]
    Job(#[from] JobError),
    /// A value is not finite. The job fails once other hosts have confirmed it.
    #[error(
        "training diverged at step {step}: {tensor} is not finite; to go on from a saved step with a lower rate, \
         use `trimtab fork JOB [--step N] --set optimizer.lr=RATE`, or lengthen optimizer.warmup_steps"
    )]
    Diverged {
        /// The step that cannot be saved.
        step: u64,
        /// What first stopped being finite.
        tensor: String,
    },
    /// A host's memory was damaged. The step can be tried again from the saved copies.
    #[error("on rank {rank}, {what} failed its checksum")]
    Corrupt {
        /// Whose memory.
        rank: usize,
        /// What was damaged.
        what: String,
    },
    /// A host contradicted itself, or two others agree against it.
    #[error("rank {culprit} computed {what} wrongly")]
    WrongResult {
        /// That host.
        culprit: usize,
        /// The unit.
        what: String,
    },
    /// Two hosts computed a unit differently, and no third agrees with either.
    #[error("ranks {ranks:?} computed {what} differently")]
    Disputed {
        /// The step that cannot be saved.
        step: u64,
        /// Those hosts.
        ranks: [usize; 2],
        /// The unit.
        what: String,
    },
    /// Rows were lost or repeated, or replicas disagree with no majority. The step may be tried again.
    #[error("the step was refused: {0}")]
    Refused(String),
    /// Saved bytes do not fit the job.
    #[error("the saved state cannot be used: {0}")]
    BadChunk(String),
    /// The operating system refused the compute threads.
    #[error("cannot start compute threads ({0}); lower --threads")]
    Threads(std::io::Error),
    /// The model's own code failed.
    #[error("the model failed: {0}")]
    Engine(#[from] EngineError),
}

/// Why a task on a compute thread failed. Such a task does not know its host's rank.
#[derive(Debug)]
pub(crate) enum TaskError {
    Corrupt(&'static str),
    /// Another host's message does not hold what it should.
    Garbled {
        from: usize,
    },
    Engine(EngineError),
    Import(JobError),
}

impl TaskError {
    pub fn on(self, rank: usize) -> TrainError {
        match self {
            Self::Corrupt(what) => TrainError::Corrupt { rank, what: what.to_owned() },
            Self::Garbled { from } => garbled(from),
            Self::Engine(error) => error.into(),
            Self::Import(error) => error.into(),
        }
    }
}

impl From<Damaged> for TaskError {
    fn from(_: Damaged) -> Self {
        Self::Corrupt("a working copy of the weights")
    }
}

impl From<EngineError> for TaskError {
    fn from(error: EngineError) -> Self {
        Self::Engine(error)
    }
}

pub(crate) fn garbled(from: usize) -> TrainError {
    TrainError::Refused(format!("what rank {from} sent is damaged, or is not what the counts announced"))
}
