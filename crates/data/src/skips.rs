//! `data.skip_steps`: the batches that a job passes over.
//!
//! Batches are numbered by the steps that would read them if none were skipped. A job reads the rest in order, so its data is
//! exactly that of the job without the key, less the skipped batches.

use serde::{Deserialize, Serialize};

const BATCH_MAX: u64 = 1 << 31;
const RUNS_MAX: usize = 1024;

/// Runs of batches, each with its first and its last. They ascend, and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Entry>")]
pub struct SkipSteps(Vec<[u64; 2]>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "write steps and [first, last] pairs, as in [41, [50, 60]]")]
enum Entry {
    One(u64),
    Run(Vec<u64>),
}

impl TryFrom<Vec<Entry>> for SkipSteps {
    type Error = String;

    fn try_from(entries: Vec<Entry>) -> Result<Self, String> {
        let run = |entry| {
            let ends = match entry {
                Entry::One(step) => vec![step; 2],
                Entry::Run(ends) => ends,
            };
            match ends[..] {
                [first, last] if [1, first, last, BATCH_MAX].is_sorted() => Ok([first, last]),
                _ => Err(format!("{ends:?} is no [first, last] pair of steps from 1 to {BATCH_MAX}")),
            }
        };
        let mut runs = entries.into_iter().map(run).collect::<Result<Vec<_>, _>>()?;
        runs.sort_unstable();
        runs.dedup_by(|later, earlier| {
            let touches = later[0] <= earlier[1] + 1;
            if touches {
                earlier[1] = earlier[1].max(later[1]);
            }
            touches
        });
        match runs.len() {
            ..=RUNS_MAX => Ok(Self(runs)),
            _ => Err(format!("it has more than {RUNS_MAX} separate runs of steps; join some")),
        }
    }
}

impl SkipSteps {
    /// Whether no batch is skipped.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first batch that is skipped.
    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|run| run[0])
    }

    /// The batch that `step` reads.
    pub fn batch_of(&self, step: u64) -> u64 {
        self.0
            .iter()
            .fold(step, |batch, &[first, last]| batch + if first <= batch { last - first + 1 } else { 0 })
    }

    /// These runs, and the batches that the given `steps` read with them.
    pub fn and_steps(&self, steps: &Self) -> Result<Self, String> {
        let runs =
            steps.0.iter().map(|run| run.map(|step| self.batch_of(step))).chain(self.0.iter().copied());
        Vec::from_iter(runs.map(|run| Entry::Run(run.into()))).try_into()
    }

    /// The runs that are still to come after `step`, once that step's batch has been given the step's own number.
    pub fn after(&self, step: u64) -> Self {
        let batch = self.batch_of(step);
        Self(
            self.0.iter().filter(|run| run[0] > batch).map(|run| run.map(|it| it - (batch - step))).collect(),
        )
    }
}
