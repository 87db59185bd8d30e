//! The list of promises, and the check of a history against them all.
//!
//! Silence is not success: a history in which no client saw the job's last step breaks [`Promise::Finishes`].

use std::collections::BTreeMap;
use std::fmt;

use trimtab_balance::CapacityScope;
use trimtab_job::{BatchLayout, JobSpec};

use super::{Dropped, Observation, Seen, Step, accounting, load, order};

/// What the system promises its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Steps come in order without gaps, and no answer is older than one that came before it was asked for.
    NeverGoesBack,
    /// A step that was shown stays as it was shown. One that was shown while unsaved does not.
    NeverChanges,
    /// Every file of an announced step is on `save.copies` disks, and lost copies are made again.
    EnoughCopies,
    /// Every assignment is processed once or dropped, and exactly those past capacity, or past an allowance, are dropped.
    TokensAddUp,
    /// The drop log names each dropped assignment once, with a reason.
    DropsMatchLog,
    /// Every step equals that of a run without faults on one host.
    SameAsCleanRun,
    /// In no window does a host process more than 1.3 times the mean.
    HostsLevel,
    /// Steps are saved again within 30 seconds of a fault, and hosts that return are taken back in.
    Recovers,
    /// Once the faults end, the job reaches its last step.
    Finishes,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// The evidence.
    pub detail: String,
}

impl Promise {
    pub(crate) fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// What the job file and a clean run say must happen.
#[derive(Clone, Debug)]
pub struct Expected {
    /// The step that the job must reach.
    pub last_step: u64,
    /// Experts that each token chooses.
    pub top_k: u64,
    /// `balance.capacity_factor`.
    pub capacity_factor: f64,
    /// The batch's layout, if its partitions each have an allowance instead of sharing the capacity.
    pub allowances: Option<BatchLayout>,
    /// `save.copies`.
    pub copies: usize,
    /// The clean run's records, from step 1 to the newest in the history; `None` skips the comparison.
    pub clean_steps: Option<Vec<Step>>,
    /// The clean run's drop log, if it was fetched.
    pub clean_drops: Option<Vec<Dropped>>,
}

impl Expected {
    /// What follows from the job file alone.
    pub fn of(spec: &JobSpec) -> Self {
        Self {
            last_step: spec.steps,
            top_k: spec.model.top_k as u64,
            capacity_factor: spec.balance.capacity_factor,
            allowances: Some(spec.batch_layout()).filter(|layout| {
                layout.partitions > 1 && spec.balance.capacity_scope == CapacityScope::Partition
            }),
            copies: spec.save.copies,
            clean_steps: None,
            clean_drops: None,
        }
    }
}

/// Returns the first violation of each check. An empty list is a pass.
pub fn check(history: &[Observation], expected: &Expected) -> Vec<Violation> {
    let steps = first_sightings(history);
    [
        order::listings_are_whole(history),
        order::never_goes_back(history),
        order::never_changes(history, &steps),
        enough_copies(history, expected.copies),
        steps.values().try_for_each(|step| accounting::balance(step, expected)),
        accounting::drops_match_log(history, &steps, expected),
        same_as_clean_run(&steps, expected),
        same_drops_as_clean_run(history, expected),
        load::hosts_level(&steps.values().copied().collect::<Vec<_>>()),
        finishes(history, &steps, expected.last_step),
    ]
    .into_iter()
    .filter_map(Result::err)
    .collect()
}

/// Each step as it was first shown to anyone.
pub(super) type Sightings<'a> = BTreeMap<u64, &'a Step>;

fn first_sightings(history: &[Observation]) -> Sightings<'_> {
    let mut steps = BTreeMap::new();
    for record in history.iter().flat_map(|observation| observation.seen.records()) {
        steps.entry(record.step).or_insert(record);
    }
    steps
}

fn enough_copies(history: &[Observation], copies: usize) -> Result<(), Violation> {
    for observation in history {
        if let Seen::Copies { step, scarcest_file, disks } = &observation.seen
            && *disks < copies
        {
            return Err(Promise::EnoughCopies.broken(format!(
                "step {step} was announced with {scarcest_file} on {disks} disks, not {copies}"
            )));
        }
    }
    Ok(())
}

/// The fields of a record that the job file and the data alone decide.
fn outcome(step: &Step) -> impl PartialEq + fmt::Debug {
    let layers: Vec<_> = step.layers.iter().map(|layer| (layer.dropped, &layer.demand)).collect();
    (&step.digest, step.tokens, step.loss, step.heldout_loss, layers)
}

fn same_as_clean_run(steps: &Sightings, expected: &Expected) -> Result<(), Violation> {
    let Some(clean) = &expected.clean_steps else { return Ok(()) };
    let clean: Sightings = clean.iter().map(|step| (step.step, step)).collect();
    for (number, step) in steps {
        let detail = match clean.get(number) {
            Some(clean) if outcome(clean) == outcome(step) => continue,
            Some(clean) => format!("step {number} is {:?}, not {:?}", outcome(step), outcome(clean)),
            None => format!("the clean run has no step {number}"),
        };
        return Err(Promise::SameAsCleanRun.broken(detail));
    }
    Ok(())
}

fn same_drops_as_clean_run(history: &[Observation], expected: &Expected) -> Result<(), Violation> {
    fn sorted(drop_log: &[Dropped], through_step: u64) -> Vec<&Dropped> {
        let mut drop_log: Vec<_> = drop_log.iter().filter(|dropped| dropped.step <= through_step).collect();
        drop_log.sort();
        drop_log
    }
    let Some(clean) = &expected.clean_drops else { return Ok(()) };
    for observation in history {
        if let Seen::Drops { through_step, dropped } = &observation.seen
            && sorted(dropped, *through_step) != sorted(clean, *through_step)
        {
            let detail = format!("the drop log through step {through_step} names other assignments");
            return Err(Promise::SameAsCleanRun.broken(detail));
        }
    }
    Ok(())
}

fn finishes(history: &[Observation], steps: &Sightings, last_step: u64) -> Result<(), Violation> {
    let mut statuses = history.iter().filter_map(|observation| observation.seen.status());
    if let Some(failed) = statuses.clone().find(|status| status.state == "failed") {
        return Err(Promise::Finishes.broken(format!("the job failed: {failed:?}")));
    }
    match (1..=last_step).find(|step| !steps.contains_key(step)) {
        None => Ok(()),
        Some(missing) => Err(Promise::Finishes.broken(format!(
            "no client saw step {missing} of {last_step}; the last status was {:?}",
            statuses.next_back()
        ))),
    }
}
