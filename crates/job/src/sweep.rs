//! The `[sweep]` section, which makes a job one of a group that is compared and trimmed together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use toml::Value;

use crate::limits::check_name;
use crate::{JobError, JobSpec};

const KEYS_MAX: usize = 16;

/// The `[sweep]` section. Never changes the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SweepConfig {
    /// A user's jobs with the same name are one sweep.
    pub name: String,
    /// The dotted keys that its table shows.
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

    /// The value of each of `sweep.keys` that is set.
    pub fn swept_values(&self) -> BTreeMap<String, serde_json::Value> {
        let table = Value::from(self.to_current_table());
        let value = |key: &String| key.split('.').try_fold(&table, |table, name| table.get(name)).cloned();
        let as_json = |value: Value| match serde_json::json!(value) {
            // JSON has no `inf`.
            serde_json::Value::Null => value.to_string().into(),
            json => json,
        };
        let keys = self.sweep.iter().flat_map(|sweep| &sweep.keys);
        keys.filter_map(|key| Some((key.clone(), as_json(value(key)?)))).collect()
    }
}
