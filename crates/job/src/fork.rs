//! The job file of a fork: its parent's, with changes that take effect after the step it is forked at.
//!
//! Invariants:
//! - A fork has its parent's tensors and code, controller, tokenizer and seed, so the saved state fits it.
//! - Each source goes on with the sequence that it would have given next, whatever the new data, mixture and batch are.
//! - A fork that changes none of those reads exactly its parent's batches.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use trimtab_data::{Dataset, Packing};

use crate::parse::{apply_override, parse_table};
use crate::{Job, JobError, JobSpec, Rules, retired};

/// Of the keys and sections that change the result, those that a fork may change.
const CHANGEABLE: &[&str] = &[
    "steps",
    "tokens_per_step",
    "rules",
    "optimizer",
    "model.seq_len",
    "model.rope_theta",
    "model.rope_scaling",
    "model.document_mask",
    "model.end_of_text",
    "data.mixture",
    "data.skip_steps",
    "spikes",
    "balance",
    "parallelism",
    "exchange",
    "numerics",
];
/// Except these, which decide what the saved state consists of.
const FIXED: [&str; 2] = ["balance.controller", "optimizer.kind"];

/// The `[fork]` section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForkPoint {
    /// The parent's id.
    pub job: String,
    /// The last step that the parent computed for this job.
    pub step: u64,
}

/// A key that changes the result, and differs between two job files. A value is `None` where the key is not set.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// The dotted key.
    pub key: String,
    /// Its value in the earlier job file.
    pub old: Option<Value>,
    /// Its value in the later one.
    pub new: Option<Value>,
}

impl Change {
    /// Whether a fork can make this change.
    pub fn suits_a_fork(&self) -> bool {
        let covers = |prefix: &&str| {
            self.key.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        CHANGEABLE.iter().any(covers) && !FIXED.iter().any(covers)
    }
}

impl std::fmt::Display for Change {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let show = |value: &Option<Value>| value.as_ref().map_or("unset".into(), Value::to_string);
        write!(formatter, "`{}` was {} and is now {}", self.key, show(&self.old), show(&self.new))
    }
}

impl JobSpec {
    /// The keys that change the result and differ in `later`. Keys that no longer exist are left out.
    pub fn changes(&self, later: &Self) -> Vec<Change> {
        let [old, new] = [self, later].map(|spec| Value::from(spec.result_keys().to_current_table()));
        let mut changes = Vec::new();
        compare("", Some(&old), Some(&new), &mut changes);
        changes
    }

    /// Without the keys that no longer exist.
    pub(crate) fn to_current_table(&self) -> Table {
        let mut table = Table::try_from(self).expect("a spec holds only values that TOML has");
        self.rules.write_keys(&mut table);
        if self.epochs.is_some() {
            table.remove("steps");
        }
        table
    }

    /// The last step that another job has computed for this one, or 0.
    pub fn forked_at(&self) -> u64 {
        self.fork.as_ref().map_or(0, |fork| fork.step)
    }

    pub(crate) fn check_fork(&self) -> Result<(), JobError> {
        let forked_at = self.forked_at();
        if self.steps < forked_at {
            let problem = format!(
                "is {}, before step {forked_at}, at which the job is forked; raise it, or fork an earlier --step",
                self.steps
            );
            return Err(JobError::key("steps", problem));
        }
        if self.data.position.as_ref().is_some_and(|it| self.fork.is_none() || u64::from(it.step) > forked_at)
        {
            return Err(JobError::key("data.position", "is set by `trimtab fork` alone; leave it out"));
        }
        let phases = &self.data.mixture;
        let past =
            phases.iter().skip(1).take_while(|next| next.from_step <= forked_at.saturating_add(1)).count();
        if phases[past..].iter().any(|phase| phase.sequences_per_step.is_some()) {
            let problem = "is set by `trimtab fork` alone; leave it out, and set `tokens_per_step`";
            return Err(JobError::key("data.mixture.sequences_per_step", problem));
        }
        Ok(())
    }
}

fn compare(key: &str, old: Option<&Value>, new: Option<&Value>, changes: &mut Vec<Change>) {
    if let (Some(Value::Table(old)), Some(Value::Table(new))) = (old, new) {
        for name in old.keys().chain(new.keys().filter(|name| !old.contains_key(*name))) {
            compare(&format!("{key}.{name}"), old.get(name), new.get(name), changes);
        }
    } else if old != new {
        changes.push(Change { key: key[1..].to_owned(), old: old.cloned(), new: new.cloned() });
    }
}

impl Job {
    /// The job that goes on from `point` of this one, with `KEY=VALUE` overrides. `open_data` is given its `data.path`.
    pub fn fork<E: From<JobError>>(
        &self,
        point: ForkPoint,
        overrides: &[String],
        open_data: impl Fn(&std::path::Path) -> Result<Dataset, E>,
    ) -> Result<Self, E> {
        self.fork_again(point, overrides, None, |_, path| open_data(path))
    }

    /// This fork, for the very `overrides` that have made it. Those that leave the result alone are applied again. Fails if a
    /// `data.path` among them now leads to other data. `open_data` is also given the key that names a path.
    pub fn repeat_fork<E: From<JobError>>(
        &self,
        overrides: &[String],
        open_data: impl Fn(&str, &std::path::Path) -> Result<Dataset, E>,
    ) -> Result<Self, E> {
        let mut spec = self.spec.clone();
        for argument in overrides {
            let mut table = spec.to_current_table();
            apply_override(&mut table, argument)
                .map_err(|problem| JobError::Override { argument: argument.clone(), problem })?;
            let changed = JobSpec::from_keys(table)?;
            // The others have had their effect, and some would have it twice, as skipped steps would.
            if spec.changes(&changed).is_empty() {
                spec = changed;
            }
        }
        let names_data = parse_table("", overrides)?.get("data").is_some_and(|it| it.get("path").is_some());
        if !names_data && spec.to_current_table() == self.spec.to_current_table() {
            return Ok(self.clone());
        }
        let data = open_data("data.path", &spec.data.path)?;
        self.check_data(&data)?;
        spec.find_eval_sets(|key, path| open_data(key, path).map(|set| set.path().to_owned()))?;
        spec.eval.digests = spec.digests_of_sets_in(&self.spec);
        Ok(Self { upload: self.upload.clone(), ..Self::bind_again(spec, &data, Some(self))? })
    }

    /// Like [`Job::fork`], for a request that may have `made` its fork already, perhaps in an earlier version.
    /// `open_data` is also given the key that names the path.
    pub fn fork_again<E: From<JobError>>(
        &self,
        point: ForkPoint,
        overrides: &[String],
        made: Option<&Self>,
        open_data: impl Fn(&str, &std::path::Path) -> Result<Dataset, E>,
    ) -> Result<Self, E> {
        // The initial weights are not needed again, so the fork does not depend on their folder.
        let parent = JobSpec { init: None, fork: None, sweep: None, ..self.spec.clone() };
        // A repeated request takes none of the keys that the parent has been given since.
        let JobSpec { hosts, min_hosts, priority, save, eval, checks, .. } =
            made.unwrap_or(self).spec.clone();
        let mut table =
            JobSpec { hosts, min_hosts, priority, save, eval, checks, ..parent.clone() }.to_current_table();
        for argument in overrides {
            apply_override(&mut table, argument)
                .map_err(|problem| JobError::Override { argument: argument.clone(), problem })?;
        }
        let mut named = parse_table("", overrides)?;
        retired::refuse_in(&mut named)?;
        let named_rules = Rules::take_from(&mut named)?;
        let adopts_rules = !named_rules.has_number();
        let mut spec = JobSpec::from_keys(table)?;
        spec.rules = Rules::inherit(named_rules, &parent.rules);
        spec.settle_arithmetic_of_fork(&named);
        if let Some(change) = parent.changes(&spec).into_iter().find(|change| !change.suits_a_fork()) {
            return Err(refusal(change, &point).into());
        }
        // That path is no part of the result, since the code is sent with a job. A fork has its parent's.
        if spec.model.code != parent.model.code && made.is_none() {
            let old = parent.model.code.as_ref().map(|path| path.display().to_string().into());
            return Err(refusal(Change { key: "model.code".into(), old, new: None }, &point).into());
        }
        if made.is_none() {
            spec.check_own_model_of_fork(&parent)?;
        }
        if spec.save.copies == 1 && parent.save.copies == 1 && spec.hosts != Some(1) {
            spec.save.copies = 2;
        }

        let (old, new) = (&parent.model, &spec.model);
        let (has_new_theta, has_new_scaling) =
            (new.rope_theta != old.rope_theta, new.rope_scaling != old.rope_scaling);
        if self.runs_code() && (has_new_theta || has_new_scaling) {
            let key = if has_new_theta { "model.rope_theta" } else { "model.rope_scaling" };
            let problem = "is for the built-in model, and a fork cannot change model.args; start a new job from an export";
            return Err(JobError::key(key, problem).into());
        }
        if let Some(base) = spec.base.as_mut().filter(|_| has_new_theta) {
            base.set_rope_theta(new.rope_theta);
        }
        if let Some(base) = spec.base.as_mut().filter(|_| has_new_scaling) {
            base.set_rope_scaling(old.rope_scaling, new.rope_scaling, new.seq_len);
        }

        let data = Arc::new(open_data("data.path", &spec.data.path)?);
        let is_new = data.digest() != self.data_digest && data.path() != parent.data.path;
        let old_data =
            if is_new { Arc::new(open_data("data.path", &parent.data.path)?) } else { data.clone() };
        self.check_data(&old_data)?;
        let names_mixture = named.get("data").is_some_and(|it| it.get("mixture").is_some());
        let has_new_sequences =
            spec.model.seq_len != parent.model.seq_len && parent.follows(crate::Rule::WeighsSequences);
        if (is_new || has_new_sequences) && !names_mixture {
            spec.forget_default_shares(&parent, &old_data, point.step, made.map(|made| &made.spec))?;
        }
        if is_new {
            spec.change_data(&old_data, &data, names_mixture)?;
        }
        if data.has_loss_mask() && (is_new || !parent.model.document_mask) {
            let mut as_packed = spec.clone();
            as_packed.data.packing.get_or_insert(Packing::Wrapped);
            as_packed.check_mask_shows_prompts(&data)?;
        }
        spec.find_eval_sets(|key, path| open_data(key, path).map(|set| set.path().to_owned()))?;
        spec.eval.digests = spec.digests_of_sets_in(&made.unwrap_or(self).spec);
        let step = point.step;
        if made.is_none() && spec.steps == step {
            let is_new_set = |(name, path)| parent.eval.sets.get(name) != Some(path);
            let idle = [
                ("data.path", is_new),
                ("eval.sets", spec.eval.sets.iter().any(is_new_set)),
                ("eval.tokens", spec.eval.tokens != parent.eval.tokens),
            ];
            if let Some((key, _)) = idle.into_iter().find(|(_, is_changed)| *is_changed) {
                let problem = format!(
                    "would have no effect, since the fork ends at step {step}, where it begins; raise `steps`. To only \
                     evaluate that step, export it, and name that as init.path of a job with steps = 0"
                );
                return Err(JobError::key(key, problem).into());
            }
        }
        spec.fork = Some(point);
        if named.get("data").is_some_and(|it| it.get("skip_steps").is_some()) {
            spec.add_skips_to_those_of(&parent, step)?;
        }
        let made_spec = made.map(|made| &made.spec);
        spec.take_up_data(&parent, made_spec, step, [&old_data, &data], adopts_rules)?;
        if adopts_rules {
            spec.settle_rules_of_fork(&parent, made_spec);
        }
        Ok(Self { upload: self.upload.clone(), ..Self::bind_again(spec, &data, made)? })
    }
}

fn refusal(Change { key, old, .. }: Change, ForkPoint { job, step }: &ForkPoint) -> JobError {
    let remedy = if key.starts_with("model.") {
        "leave it out, or submit a new job".to_owned()
    } else {
        format!(
            "leave it out, or take the weights alone: `trimtab export {job} OUT --step {step}`, and a new job with init.path"
        )
    };
    let old = old.map_or("unset".into(), |old| old.to_string());
    JobError::key(key, format!("is {old} in job {job}, and a fork cannot change it; {remedy}"))
}
