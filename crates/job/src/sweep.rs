//! The `[sweep]` section, which makes a job one of a group that is compared and trimmed together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::limits::check_name;
use crate::{JobError, JobSpec};

const KEYS_MAX: usize = 16;

/// Adds to `sweep.keys` the values of a job file, as it was `asked` for, that `job` has lost or that binding will replace.
///
/// A key of its own for them could not be read by earlier releases, to which these are only keys without a value.
pub(crate) fn note_lost_values(asked: &Table, job: &mut Table) {
    let note = |entry: &Value| {
        let key = entry.as_str()?.split('=').next()?;
        let value = value_in(asked, key).filter(|&it| key == "epochs" || value_in(job, key) != Some(it))?;
        Some(Value::from(format!("{key}={value}")))
    };
    let Some(Value::Array(keys)) = value_in(job, "sweep.keys") else { return };
    let noted = Vec::from_iter(keys.iter().map(|entry| note(entry).unwrap_or_else(|| entry.clone())));
    job["sweep"]["keys"] = noted.into();
}

fn value_in<'a>(job: &'a Table, key: &str) -> Option<&'a Value> {
    let mut names = key.split('.');
    names.next().and_then(|first| names.try_fold(job.get(first)?, |table, name| table.get(name)))
}

/// The `[sweep]` section. Never changes the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SweepConfig {
    /// A user's jobs with the same name are one sweep.
    pub name: String,
    /// The dotted keys that its table shows. One whose value the job does not keep is followed by `=` and that value.
    pub keys: Vec<String>,
    /// Whether the pool cancels this job if it diverges or falls behind.
    pub stop: bool,
    /// It is behind if its held-out loss is higher by this part than the sweep's best at the same step.
    pub behind: f64,
    /// Before this step it is never behind. By default a quarter of its steps.
    pub grace_steps: Option<u64>,
}

impl Default for SweepConfig {
    fn default() -> Self {
        Self { name: String::new(), keys: Vec::new(), stop: true, behind: 0.15, grace_steps: None }
    }
}

impl JobSpec {
    pub(crate) fn check_sweep(&self) -> Result<(), JobError> {
        let Some(sweep) = &self.sweep else { return Ok(()) };
        if sweep.behind.is_nan() || sweep.behind <= 0.0 {
            return Err(JobError::key("sweep.behind", "must be above 0, such as 0.15"));
        }
        if sweep.keys.len() > KEYS_MAX {
            return Err(JobError::key("sweep.keys", format!("may name at most {KEYS_MAX} keys")));
        }
        check_name("sweep.name", &sweep.name)
    }

    /// The value that was asked for each of `sweep.keys` that is set.
    pub fn swept_values(&self) -> BTreeMap<String, serde_json::Value> {
        self.values_of_keys(|noted| noted.parse().ok())
    }

    /// Those values as far as the job's own keys have them, which is all that an earlier release has stored.
    pub fn kept_values(&self) -> BTreeMap<String, serde_json::Value> {
        self.values_of_keys(|_| None)
    }

    fn values_of_keys(&self, read: fn(&str) -> Option<Value>) -> BTreeMap<String, serde_json::Value> {
        let mut table = self.to_current_table();
        table.remove("epochs");
        if self.only_evaluates {
            table.insert("steps".into(), 0.into());
        }
        let value = |entry: &String| {
            let (key, noted) = entry.split_once('=').map_or((&**entry, None), |(key, it)| (key, read(it)));
            Some((key.to_owned(), noted.or_else(|| value_in(&table, key).cloned())?))
        };
        let as_json = |value: Value| match serde_json::json!(value) {
            // JSON has no `inf`.
            serde_json::Value::Null => value.to_string().into(),
            json => json,
        };
        let keys = self.sweep.iter().flat_map(|sweep| &sweep.keys);
        keys.filter_map(value).map(|(key, value)| (key, as_json(value))).collect()
    }
}
