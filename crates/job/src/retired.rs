//! Keys that a job file may not set: those that the program fills in, and those that no longer exist.
//!
//! Invariants:
//! - A saved job parses whichever keys it has, and keeps its fingerprint.
//! - A saved job that asks for behaviour which is gone is never trained with another. Its fork is.

use toml::{Table, Value};

use crate::{JobError, JobSpec};

const FILLED_IN: [&str; 7] = [
    "base",
    "data.doubt",
    "data.stop_tokens",
    "data.truncated_share",
    "model.digest",
    "torch.probe",
    "init.digest",
];
const ONLY_MARGINS: &str = "`steer` has one update rule, which needs no gains";
const EXPORT_INSTEAD: &str = "use `trimtab fork`, or `trimtab export` with init.path";
/// Each key, the value that this version always behaves as, in TOML, and what to do instead.
const RETIRED: [(&str, Option<&str>, &str); 12] = [
    ("balance.capacity_scope", Some("'batch'"), "the whole batch shares each expert's capacity"),
    ("balance.steer.nudge", Some("'margins'"), ONLY_MARGINS),
    ("balance.steer.kp", Some("0.0"), ONLY_MARGINS),
    ("balance.steer.ki", Some("0.005"), ONLY_MARGINS),
    ("balance.steer.kd", Some("0.0"), ONLY_MARGINS),
    ("balance.pid.kd", Some("0.0"), "`pid` has only the gains kp and ki"),
    ("torch.device", Some("'cpu'"), "models run on the hosts' cores"),
    ("init.job", None, EXPORT_INSTEAD),
    ("init.step", None, EXPORT_INSTEAD),
    ("exchange.waves", None, "use parallelism.microbatch_tokens"),
    ("exchange.zones", None, "use parallelism.partition_tokens"),
    (NEVER_COUNTED, None, "use parallelism.expert_parallel_size"),
];
/// It could not change the result.
const NEVER_COUNTED: &str = "exchange.district_hosts";

/// Fails if a job file has any such key.
pub(crate) fn refuse_in(job_file: &mut Table) -> Result<(), JobError> {
    if let Some(key) = FILLED_IN.into_iter().find(|key| take(job_file, key).is_some()) {
        return Err(JobError::key(key, "is filled in when the job is submitted; leave it out"));
    }
    match RETIRED.into_iter().find(|(key, ..)| take(job_file, key).is_some()) {
        Some((key, _, remedy)) => Err(JobError::key(key, format!("no longer exists: {remedy}"))),
        None => Ok(()),
    }
}

/// Takes what submission has filled in out of a fork's job file as a report gives it. A fork has no other job file.
pub(crate) fn unbind_fork(job_file: &mut Table) {
    if job_file.contains_key("fork") {
        take(job_file, "base");
    }
    if job_file.contains_key("fork") && take(job_file, "torch.probe").is_some() {
        for key in ["digest", "layers", "hidden", "experts", "top_k", "heads", "gate"] {
            take(job_file, &format!("model.{key}"));
        }
    }
}

/// Takes the retired keys out of a saved job, and returns its [`JobSpec::retired`].
pub(crate) fn take_from(saved: &mut Table) -> Table {
    let mut retired = Table::new();
    for (key, usual, _) in RETIRED {
        let value =
            take(saved, key).filter(|value| key != NEVER_COUNTED && Some(value) != usual.map(parse).as_ref());
        retired.extend(value.map(|value| (key.to_owned(), value)));
    }
    retired
}

fn parse(value: &str) -> Value {
    value.parse().expect("the table holds TOML")
}

pub(crate) fn take(table: &mut Table, key: &str) -> Option<Value> {
    match key.split_once('.') {
        Some((section, rest)) => take(table.get_mut(section)?.as_table_mut()?, rest),
        None => table.remove(key),
    }
}

impl JobSpec {
    /// This spec as a job file that can be submitted, with every default written out that is settled.
    pub fn to_job_file(&self) -> String {
        let mut table = self.to_current_table();
        FILLED_IN.into_iter().for_each(|key| drop(take(&mut table, key)));
        self.left_out.iter().for_each(|key| drop(take(&mut table, key)));
        table.to_string()
    }

    /// Fails if an earlier version saved this job, with a key that this one cannot honour.
    pub fn check_trainable(&self) -> Result<(), JobError> {
        self.retired.iter().next().map_or(Ok(()), |(key, value)| {
            let problem = format!("is {value}, which this version no longer offers; fork the job, or submit it again without that key");
            Err(JobError::key(key.clone(), problem))
        })
    }

    /// The retired keys as they count in the fingerprint. Later entries override earlier ones.
    pub(crate) fn retired_values(&self) -> impl Iterator<Item = (&str, Value)> {
        let has_section = |key: &str| self.torch.is_some() || !key.starts_with("torch.");
        let usual = RETIRED.into_iter().filter(move |(key, ..)| has_section(key));
        let usual = usual.filter_map(|(key, value, _)| Some((key, parse(value?))));
        usual.chain(self.retired.iter().map(|(key, value)| (key.as_str(), value.clone())))
    }
}
