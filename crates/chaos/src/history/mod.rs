//! What clients saw of one job, and the check of it against the system's promises.
//!
//! A history is evidence, so it borrows no type from the runtime: records are parsed from the JSON that the
//! public commands print. On disk it is one JSON object a line. The simulator, the clients of real processes and scripts on
//! other machines all write the same form, and [`check()`] judges them alike.

mod accounting;
mod check;
mod load;
mod order;
mod promise;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use check::check;
pub use load::worst_window;
pub use promise::{Expected, Promise, Violation};

/// One line of `trimtab steps --json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// Counts from 1.
    pub step: u64,
    /// Seconds since 1970.
    pub saved_at: f64,
    /// Covers the whole state after the step.
    pub digest: String,
    /// Tokens in the batch.
    pub tokens: u64,
    /// Training loss.
    pub loss: f64,
    /// Present on the steps that evaluate.
    pub heldout_loss: Option<f64>,
    /// One for each layer of experts.
    pub layers: Vec<Layer>,
    /// By host and layer, the part of its load that hosts which have left had processed.
    #[serde(default)]
    pub inherited_load: BTreeMap<String, Vec<u64>>,
    /// Every other field, kept so that a change in any of them is seen.
    #[serde(flatten)]
    pub extras: serde_json::Map<String, serde_json::Value>,
}

/// The token counts of one layer in one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layer {
    /// Each expert's assignments before capacity and rerouting.
    pub demand: Vec<u64>,
    /// Assignments that no expert processed.
    pub dropped: u64,
    /// Assignments that went to another expert.
    #[serde(default)]
    pub rerouted: u64,
    /// The assignments that each host processed.
    pub host_load: BTreeMap<String, u64>,
    /// Those of them that were processed with a borrowed expert.
    #[serde(default)]
    pub spilled: u64,
}

/// One line of `trimtab drops --json`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dropped {
    /// The step.
    pub step: u64,
    /// The layer.
    pub layer: usize,
    /// The token's index in the step's batch.
    pub token: u64,
    /// The expert that it chose.
    pub expert: usize,
    /// Why it was not processed.
    pub reason: String,
}

/// One line of `trimtab drops --rerouted --json`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rerouted {
    /// The step.
    pub step: u64,
    /// The layer.
    pub layer: usize,
    /// The token's index in the step's batch.
    pub token: u64,
    /// The expert that was full.
    pub expert: usize,
    /// The expert that processed it.
    pub to: usize,
}

/// The fields of `trimtab status --json` that carry a promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// `queued`, `running`, `stalled`, `paused`, `done`, `failed` or `cancelled`.
    pub state: String,
    /// Why the job is not simply running.
    pub reason: Option<String>,
    /// The newest saved step; 0 before the first.
    pub saved_step: u64,
    /// That step's digest.
    pub digest: Option<String>,
}

/// The answer to one question.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Seen {
    /// A whole listing, which must run from step 1 to the newest.
    Steps(Vec<Step>),
    /// The next record of a stream, which must follow the same client's last.
    Followed(Step),
    /// The job's status.
    Status(Status),
    /// The whole drop log of the steps up to `through_step`.
    Drops {
        /// The last step that the listing covers.
        through_step: u64,
        /// The drop log.
        dropped: Vec<Dropped>,
        /// Its rerouted assignments.
        #[serde(default)]
        rerouted: Vec<Rerouted>,
    },
    /// A look at the disks, taken once `step` had been announced.
    Copies {
        /// The announced step.
        step: u64,
        /// The file that the fewest disks hold.
        scarcest_file: String,
        /// How many hold it.
        disks: usize,
    },
}

impl Seen {
    /// The step records in it.
    pub fn records(&self) -> &[Step] {
        match self {
            Self::Steps(steps) => steps,
            Self::Followed(step) => std::slice::from_ref(step),
            _ => &[],
        }
    }

    /// The status in it.
    pub fn status(&self) -> Option<&Status> {
        match self {
            Self::Status(status) => Some(status),
            _ => None,
        }
    }
}

/// A question and its answer. Questions that failed promise nothing, and are not kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// Who asked.
    pub client: String,
    /// When the question was sent, in seconds on a clock that all of the history's clients share.
    pub asked_at: f64,
    /// When the whole answer had come.
    pub answered_at: f64,
    /// The answer.
    pub seen: Seen,
}

/// Parses one JSON object a line.
pub fn parse_lines<T: DeserializeOwned>(text: &str) -> anyhow::Result<Vec<T>> {
    text.lines()
        .enumerate()
        .filter(|(_, line)| !line.trim().is_empty())
        .map(|(index, line)| serde_json::from_str(line).with_context(|| format!("line {}", index + 1)))
        .collect()
}

/// Reads a file of one JSON object a line.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_lines(&text).with_context(|| format!("cannot parse {}", path.display()))
}

/// Writes a file of one JSON object a line.
pub fn write_lines<T: Serialize>(path: &Path, items: &[T]) -> anyhow::Result<()> {
    let mut text = String::new();
    for item in items {
        text += &serde_json::to_string(item)?;
        text.push('\n');
    }
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
