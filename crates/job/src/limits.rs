//! What a job file may ask for.
//!
//! Within these limits a step's assignments can be numbered in 32 bits and a whole job's in 64.
//! Whether a job fits the memory of particular hosts is a later question, asked at submission.

use std::ops::RangeInclusive;

use trimtab_model::{ModelConfig, ModelLayout, OptimizerKind};

use crate::{BatchLayout, JobError, JobSpec};

/// The records and drops of unsaved steps wait in memory.
const SAVE_EVERY_MAX: u64 = 1000;
/// A recovery reads and replays up to this many entries for each chunk.
const SNAPSHOT_EVERY_MAX: u64 = 64;
const STEPS_MAX: u64 = 1 << 31;
const ASSIGNMENTS_PER_STEP_MAX: u64 = 1 << 31;
const HOSTS_MAX: u64 = 1 << 14;
const COPIES_MAX: u64 = 16;
const HEAD_SAMPLES: RangeInclusive<u64> = 16..=4096;
const EVAL_TOKENS_MAX: u64 = 1 << 30;
const CHECKS_ONE_IN_MAX: u64 = 1 << 20;
const NAME_BYTES_MAX: usize = 64;
/// Every step's record and manifest list each expert of each layer.
const EXPERTS_IN_ALL_LAYERS_MAX: u64 = 1 << 20;
/// Every host works out who computes each microbatch.
const MICROBATCHES_MAX: u64 = 1 << 20;
/// A host keeps a count for each expert in each routing round, and a bias for each in each balance group.
const COUNTS_PER_LAYER_MAX: u64 = 1 << 22;
/// An expert is saved whole, with its optimizer state, and that must fit in one object of S3, which has at most 5 GiB.
const EXPERT_PARAMETERS_MAX: u64 = 440_000_000;
/// It decides the default of `model.router_projection`, so saved jobs rely on it.
const ROUTER_PARAMETERS_MAX: u64 = 1 << 26;
/// With more, the dense weights' chunks would be as large as the largest experts.
const DENSE_PARAMETERS_MAX: u64 = 1 << 40;

/// The three limits of [`JobSpec::check_cost`]. Planning takes time in proportion to the microbatches.
const NEW_JOB_MICROBATCHES_MAX: u64 = 1 << 16;
/// Each partition's routing leader goes through all partitions before it.
const NEW_JOB_PARTITIONS_MAX: u64 = 1 << 14;
/// With `parallelism.expert_parallel_size`, the planner may go through all hosts and microbatches for each number of groups.
const NEW_JOB_PLANNING_STEPS_MAX: u64 = 1 << 24;

impl JobSpec {
    /// Refuses a new job that would take minutes only to plan, or to begin a step, or that needs more hosts than it can load
    /// evenly. This is not part of [`Self::validate`], so that the jobs which an older release accepted can still be read.
    pub fn check_cost(&self) -> Result<(), JobError> {
        let (layout, keys) = (self.batch_layout(), self.parallelism);
        let (microbatches, hosts) =
            (layout.microbatches as u64, self.hosts.unwrap_or(self.min_hosts()) as u64);
        for (key, is_set, parts, count, most) in [
            (
                "parallelism.partition_tokens",
                keys.partition_tokens.is_some(),
                "partitions",
                layout.partitions as u64,
                NEW_JOB_PARTITIONS_MAX,
            ),
            (
                "parallelism.microbatch_tokens",
                keys.microbatch_tokens.is_some(),
                "microbatches",
                microbatches,
                NEW_JOB_MICROBATCHES_MAX,
            ),
        ] {
            if count > most {
                let (key, remedy) = if is_set {
                    (key, "raise it, or lower tokens_per_step")
                } else {
                    ("tokens_per_step", "lower it")
                };
                let problem =
                    format!("cuts a step into {count} {parts}, above the limit of {most}: {remedy}");
                return Err(JobError::key(key, problem));
            }
        }
        let groups = keys.expert_parallel_size.map_or(0, |size| (hosts / size as u64).min(microbatches));
        if groups * (hosts + microbatches) > NEW_JOB_PLANNING_STEPS_MAX {
            let problem = format!(
                "makes {groups} groups of {hosts} hosts, which are too many to plan: raise it, or leave it out"
            );
            return Err(JobError::key("parallelism.expert_parallel_size", problem));
        }
        let level_hosts = crate::placement::min_hosts_max(self);
        if self.min_hosts() > level_hosts {
            let problem = format!(
                "is {}, and a step can be shared evenly among {level_hosts} hosts at most: lower it, or raise \
                 tokens_per_step",
                self.min_hosts()
            );
            return Err(JobError::key(
                if self.min_hosts.is_some() { "min_hosts" } else { "save.copies" },
                problem,
            ));
        }
        Ok(())
    }

    /// No class of transformers has a bias on its logits, so only routers that absorb the bias export to the job's loss.
    fn check_bias_on_logits(&self) -> Result<(), JobError> {
        if !self.balance.is_on_logits() || self.model.code.is_none() && self.model.absorbs_bias() {
            return Ok(());
        }
        let problem = "needs a built-in model whose routers absorb the bias, or an export would route otherwise than \
                       the job: leave it out, or set model.family to mixtral, qwen3_moe, olmoe or granitemoe";
        Err(JobError::key("balance.steer.logits", problem))
    }

    /// Checks every key, and the keys against each other. Call it after changing a field.
    pub fn validate(&self) -> Result<(), JobError> {
        self.model.validate()?;
        self.optimizer.validate()?;
        self.check_own_model()?;
        self.check_tuning_keys()?;
        self.check_bytes()?;
        self.balance.validate()?;
        self.check_bias_on_logits()?;
        self.data.validate()?;
        check_name("name", &self.name)?;
        self.check_sweep()?;
        self.check_epochs()?;
        self.check_only_evaluating()?;
        within("steps", self.steps, 1..=STEPS_MAX)?;
        // `trimtab run --hosts 1` has nowhere to put a second copy.
        let copies_min = if self.hosts == Some(1) { 1 } else { 2 };
        within("save.copies", self.save.copies as u64, copies_min..=COPIES_MAX)?;
        within("checks.one_in", self.checks.one_in, 1..=CHECKS_ONE_IN_MAX)?;
        within("save.min_racks", self.save.min_racks.unwrap_or(1) as u64, 1..=self.save.copies as u64)?;
        within("save.every", self.save.every, 1..=SAVE_EVERY_MAX)?;
        // Only the built-in optimizers can be replayed without a job's own code.
        let snapshot_every_max = if self.torch.is_some() { 1 } else { SNAPSHOT_EVERY_MAX };
        within("save.snapshot_every", self.save.snapshot_every.unwrap_or(1), 1..=snapshot_every_max)?;
        within("eval.tokens", self.eval.tokens as u64, 1..=EVAL_TOKENS_MAX)?;
        for (key, hosts) in [("hosts", self.hosts), ("min_hosts", self.min_hosts)] {
            within(key, hosts.unwrap_or(1) as u64, 1..=HOSTS_MAX)?;
        }
        self.check_head_samples()?;
        self.check_spikes()?;
        self.check_eval_sets()?;
        self.check_fork()?;
        self.check_parallelism()?;
        self.tokens_per_step.check_order()?;
        self.tokens_per_step.sizes().try_for_each(|tokens| self.check_batch(tokens as u64))?;
        self.check_model_size(0)
    }

    fn check_spikes(&self) -> Result<(), JobError> {
        if !(0.0..=1.0).contains(&self.save.rollback_share()) {
            return Err(JobError::key("save.rollback_share", "must be from 0 to 1"));
        }
        if self.spikes.skip_above.is_some_and(|it| it.is_nan() || it < 1.0) {
            return Err(JobError::key(
                "spikes.skip_above",
                "must be 1 or more, such as 6; inf skips nothing",
            ));
        }
        Ok(())
    }

    fn check_head_samples(&self) -> Result<(), JobError> {
        const KEY: &str = "numerics.head_samples";
        let Some(samples @ 1..) = self.numerics.head_samples else { return Ok(()) };
        if self.has_exact_weights() {
            return Err(JobError::key(
                KEY,
                "needs the built-in model, and factors other than f32; leave it out",
            ));
        }
        within(KEY, samples as u64, HEAD_SAMPLES)
    }

    fn check_parallelism(&self) -> Result<(), JobError> {
        let keys = self.parallelism;
        if self.torch.is_some() && keys.pipeline_stages.is_some_and(|stages| stages > 1) {
            let problem =
                "must be 1 in the PyTorch engine, which runs a model's layers on one host: leave it out";
            return Err(JobError::key("parallelism.pipeline_stages", problem));
        }
        if keys.whole_layers == Some(true) {
            let refuse = |problem| Err(JobError::key("parallelism.whole_layers", problem));
            if self.torch.is_some() {
                return refuse(
                    "must be false in the PyTorch engine, which runs a model's layers on one host: leave it out",
                );
            }
            if keys.pipeline_stages.is_some() || keys.expert_parallel_size.is_some() {
                return refuse(
                    "gives each host a stage of its own: leave out pipeline_stages and expert_parallel_size",
                );
            }
        }
        [
            ("parallelism.pipeline_stages", keys.pipeline_stages, HOSTS_MAX),
            ("parallelism.microbatch_tokens", keys.microbatch_tokens, ASSIGNMENTS_PER_STEP_MAX),
            ("parallelism.partition_tokens", keys.partition_tokens, ASSIGNMENTS_PER_STEP_MAX),
            ("parallelism.expert_parallel_size", keys.expert_parallel_size, HOSTS_MAX),
            ("parallelism.microbatches_in_flight", keys.microbatches_in_flight, MICROBATCHES_MAX),
        ]
        .into_iter()
        .try_for_each(|(key, value, most)| within(key, value.unwrap_or(1) as u64, 1..=most))
    }

    fn check_batch(&self, tokens: u64) -> Result<(), JobError> {
        let seq_len = self.model.seq_len as u64;
        within("tokens_per_step", tokens, seq_len..=ASSIGNMENTS_PER_STEP_MAX / self.model.top_k as u64)?;
        if !tokens.is_multiple_of(seq_len) {
            let nearest = tokens / seq_len * seq_len;
            let problem =
                format!("is {tokens}: make it a multiple of model.seq_len ({seq_len}), such as {nearest}");
            return Err(JobError::key("tokens_per_step", problem));
        }
        let BatchLayout { microbatches, rounds, balance_groups, .. } = self.layout_of(tokens as usize);
        at_most(
            "tokens_per_step",
            "over parallelism.microbatch_tokens",
            microbatches as u64,
            MICROBATCHES_MAX,
        )?;
        let counts = rounds.max(balance_groups) as u64 * self.model.experts as u64;
        at_most("model.experts", "times the routing rounds or balance groups", counts, COUNTS_PER_LAYER_MAX)
    }

    pub(crate) fn check_model_size(&self, vocab: usize) -> Result<(), JobError> {
        let model = &self.model;
        let [layers, hidden, experts] =
            [model.moe_layers(), model.hidden, model.experts].map(|size| size as u64);
        at_most("model.experts", "times model.layers", layers * experts, EXPERTS_IN_ALL_LAYERS_MAX)?;
        if self.torch.is_some() {
            return Ok(());
        }
        let expert = 3 * hidden * model.expert_width as u64;
        at_most("model.expert_width", "times 3 times model.hidden", expert, EXPERT_PARAMETERS_MAX)?;
        let layout = ModelLayout::new(model, vocab);
        if self.optimizer.kind == OptimizerKind::Muon {
            let what = "is muon, which keeps each matrix on one host, and the size of the model's largest";
            at_most("optimizer.kind", what, layout.largest_muon_matrix() as u64, EXPERT_PARAMETERS_MAX)?;
        }
        if model.router_projection && !router_fits_one_chunk(model) {
            let problem = "keeps each router on one host, and this model's are too large; set it to false";
            return Err(JobError::key("model.router_projection", problem));
        }
        if model.absorbs_bias() {
            at_most("model.experts", "times model.hidden", experts * hidden, ROUTER_PARAMETERS_MAX)?;
        }
        let dense: u64 = layout.stages.iter().map(|stage| stage.parameters() as u64).sum();
        if dense <= DENSE_PARAMETERS_MAX {
            return Ok(());
        }
        let problem = format!(
            "has {dense} weights outside the routed experts, and the limit is {DENSE_PARAMETERS_MAX}"
        );
        Err(match self.init {
            // The sizes are the folder's, and the job cannot choose others.
            Some(_) => {
                JobError::key("init", format!("holds a model that {problem}: start from a smaller model"))
            }
            None => JobError::key(
                "model",
                format!(
                    "{problem}: lower model.hidden, model.layers, model.shared_experts or the vocabulary"
                ),
            ),
        })
    }
}

pub(crate) fn check_name(key: &str, name: &str) -> Result<(), JobError> {
    let allowed = |c: char| c.is_alphanumeric() || "-_.+=@, ".contains(c);
    if name.len() <= NAME_BYTES_MAX && name.starts_with(char::is_alphanumeric) && name.chars().all(allowed) {
        return Ok(());
    }
    let problem = format!(
        "must start with a letter or digit, and have at most {NAME_BYTES_MAX} of those, spaces and - _ . + = @ ,"
    );
    Err(JobError::key(key, problem))
}

fn within(key: &str, value: u64, range: RangeInclusive<u64>) -> Result<(), JobError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(JobError::key(key, format!("is {value}: set it from {} to {}", range.start(), range.end())))
}

fn at_most(key: &str, what: &str, value: u64, most: u64) -> Result<(), JobError> {
    if value <= most {
        return Ok(());
    }
    Err(JobError::key(key, format!("{what} is {value}, above the limit of {most}: lower it")))
}

pub(crate) fn router_fits_one_chunk(model: &ModelConfig) -> bool {
    (model.experts as u64).saturating_mul(model.hidden as u64) <= ROUTER_PARAMETERS_MAX
}
