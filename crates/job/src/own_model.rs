//! The keys of a job that brings its own PyTorch model.
//!
//! Invariants:
//! - A parsed spec has a `[torch]` section exactly if it has `model.code`.
//! - A bound job has its probe, and `model.layers`, `hidden`, `experts` and `top_k` are then the model's own. All that
//!   plans or checks a job therefore reads the same keys for both engines.

use trimtab_balance::{ControllerKind, GroupLimit};
use trimtab_model::torch::{Probe, Report, STOCK_CODE, TorchJob};
use trimtab_model::weights::{OwnModel, OwnModelSizes};
use trimtab_model::{EngineError, Gate, ModelConfig};
use trimtab_numerics::RowPrecision;

use crate::{JobError, JobSpec, Rule};

/// What a trial may offer within [`Probe::observed`], and its name once it is accepted.
const OFFERS: [[&str; 2]; 3] = [
    ["may_run_as_written", "runs_as_written"],
    ["may_detach_metrics", "detaches_metrics"],
    ["may_absorb_at_own_rate", "absorbs_at_own_rate"],
];

impl JobSpec {
    /// The shape of the job's own model, once the client has found it.
    pub fn probe(&self) -> Option<&Probe> {
        self.torch.as_ref()?.probe.as_ref()
    }

    /// Whether the routers take over the controller's bias as they train. Evaluations and exports then have no bias.
    pub fn absorbs_bias(&self) -> bool {
        self.probe().map_or_else(|| self.model.absorbs_bias(), |probe| !probe.absorbing_routers.is_empty())
    }

    /// The values in the model's flat vectors that are no weights.
    pub(crate) fn unexported_values(&self) -> u64 {
        let sums =
            |probe: &Probe| probe.chunks_with_sums().0.iter().sum::<usize>() - probe.dense_parameters();
        self.probe().map_or_else(|| self.model.unexported_values(), |probe| sums(probe) as u64)
    }

    /// Set if the model lets a token use only some groups of experts.
    pub fn group_limit(&self) -> Option<GroupLimit> {
        let (groups, top_groups, ranks_by_best) = match self.probe() {
            Some(probe) => (probe.groups, probe.top_groups, probe.ranks_groups_by_best),
            None => (self.model.expert_groups, self.model.top_groups, false),
        };
        (groups != top_groups).then_some(GroupLimit {
            groups,
            top_groups,
            ranks_by_best,
            leaves_full_groups: self.follows(Rule::LeavesFullGroups),
            moves_whole_tokens: self.follows(Rule::MovesWholeTokens),
        })
    }

    /// The tensors of the job's own model, if it has one. This never fails for a bound job.
    pub fn own_model(&self) -> Result<Option<OwnModel>, JobError> {
        let Some(probe) = self.probe() else { return Ok(None) };
        let sizes = OwnModelSizes {
            layers: self.model.layers,
            experts: self.model.experts,
            dense_parameters: probe.chunks.iter().map(|[parameters, _]| parameters).sum(),
            expert_parameters: probe.expert_parameters(),
        };
        let problem = "makes tensors that cannot be exported: there are too many, or two have the same name";
        OwnModel::parse(&probe.checkpoint, sizes)
            .map(Some)
            .ok_or_else(|| JobError::key("model.code", problem))
    }

    /// Has `probe` build the job's own model, for data with `vocab` tokens, and records its shape.
    pub fn probe_model(
        &mut self,
        vocab: usize,
        probe: impl FnOnce(&TorchJob) -> Result<Report, EngineError>,
    ) -> Result<(), JobError> {
        let ModelConfig { seq_len, vocab: rows, code, args, digest, .. } = self.model.clone();
        let own = ModelConfig { seq_len, vocab: rows, code, args, digest, ..ModelConfig::default() };
        let unused = Self { model: own.clone(), ..self.clone() }.changes(self).into_iter().next();
        if let Some(change) = unused {
            let problem =
                "is for the built-in model: leave it out, and give your model its sizes in model.args";
            return Err(JobError::key(change.key, problem));
        }
        let found = probe(&self.torch_job(vocab));
        let Report { layers, hidden, experts, top_k, probe } =
            found.map_err(|error| self.refusal_for(&error.to_string()))?;
        // One head and the sigmoid gate pass the built-in model's checks at every width.
        let (heads, gate) = (1, Gate::Sigmoid);
        self.model = ModelConfig { layers, hidden, experts, top_k, heads, gate, ..own };
        self.torch.get_or_insert_default().probe = Some(probe);
        self.validate()
    }

    /// For a model whose trial has failed. A traceback helps only those who have written its code.
    fn refusal_for(&self, failure: &str) -> JobError {
        if self.init.is_none() || self.model.code.as_deref() != Some(STOCK_CODE.as_ref()) {
            return JobError::key("model.code", format!("cannot be trained: {failure}"));
        }
        let after_frames = failure.rsplit_once("\n  File \"").map(|(_, rest)| rest.lines().skip(1));
        let exception = after_frames.and_then(|mut lines| lines.find(|it| !it.starts_with(' ')));
        let reason = match exception {
            None => failure.to_owned(),
            Some(line) if line.starts_with("ModuleNotFoundError") => {
                format!("{line:.300}; install torch and transformers for the python3 on your PATH")
            }
            Some(line) if line.contains("for this kind of AutoModel") => {
                "transformers has no causal language model for its model_type; choose another model"
                    .to_owned()
            }
            Some(line) if line.contains("does not recognize this architecture") => {
                "transformers does not know its model_type; upgrade transformers, or choose another model"
                    .to_owned()
            }
            Some(line) => format!("{line:.300}"),
        };
        JobError::key(
            "init.path",
            format!("holds a model for the PyTorch engine, and it cannot be trained: {reason}"),
        )
    }

    /// Gives a new job with [`Rule::TinyGradients`] the [`Probe::aligned_chunks`], if its trial has offered any. Saved
    /// state cannot be cut anew, so a fork keeps its parent's chunks, and a spec that goes on with `earlier` gets that job's.
    pub(crate) fn align_chunks(&mut self, earlier: Option<&Self>) -> Result<(), JobError> {
        let is_new_and_tiny = self.fork.is_none() && self.follows(Rule::TinyGradients);
        let Some(probe) = self.torch.as_mut().and_then(|torch| torch.probe.as_mut()) else { return Ok(()) };
        let is_wanted = |aligned: &Vec<_>| {
            earlier.and_then(Self::probe).map_or(is_new_and_tiny, |saved| saved.chunks == *aligned)
        };
        let Some(aligned) = probe.aligned_chunks().filter(is_wanted) else { return Ok(()) };
        probe.chunks = aligned;
        // They come from a user, as the others did.
        self.validate()
    }

    /// Has a new job's workers run its code as written, if its trial has offered that. The workers of earlier versions cannot,
    /// and their servers pass over the offer. So a job that one of those admitted keeps its bits, and so do its forks.
    pub fn accept_running_as_written(&mut self) {
        if let Some(observed) = self.torch.as_mut().and_then(|it| it.probe.as_mut()?.observed.as_mut()) {
            for [offered, accepted] in OFFERS.map(|names| names.map(|name| format!(r#""{name}":true"#))) {
                *observed = observed.replace(&offered, &accepted);
            }
        }
    }

    /// Whether processes of protocol 14 could not read its `[torch]` section, or would compute something else.
    pub(crate) fn has_own_model_of_protocol_15(&self) -> bool {
        let differs =
            |it: &Probe| it.detaches_metrics() || self.optimizer.lr == 0.0 && it.absorbs_at_own_rate();
        self.torch.as_ref().is_some_and(|torch| torch.allow_added_bias) || self.probe().is_some_and(differs)
    }

    /// A fork has no trial. So this fails if it asks something of its own model that the parent's trial has not found sound.
    pub(crate) fn check_own_model_of_fork(&self, parent: &Self) -> Result<(), JobError> {
        let Some(probe) = self.probe() else { return Ok(()) };
        let rows = match (parent.exchange.precision, self.exchange.precision) {
            (RowPrecision::F32, RowPrecision::Bf16) => Some("bf16"),
            (RowPrecision::F32 | RowPrecision::Bf16, RowPrecision::Int8) => Some("int8"),
            _ => None,
        };
        let choices = (self.overrides_choices() && !parent.overrides_choices()).then_some("other_choices");
        let is_stock = self.model.code.as_ref().is_some_and(|it| it.as_os_str() == STOCK_CODE);
        for (key, need, harm) in [
            (
                "balance.capacity_factor",
                choices,
                "give a rerouted token the gate of another expert, or a gate of zero",
            ),
            ("exchange.precision", rows, "ruin the rows that this model sends to its experts"),
        ] {
            let problem = match need.map(|it| probe.bears(it)) {
                Some(Some(false)) => format!("would {harm}, as the model's trial has found; leave it out"),
                Some(None) if !is_stock => format!(
                    "could {harm}, and the earlier release that began the job did not check that; leave it out, or start a \
                     new job from an export"
                ),
                _ => continue,
            };
            return Err(JobError::key(key, problem));
        }
        Ok(())
    }

    fn overrides_choices(&self) -> bool {
        self.balance.capacity_factor.is_finite() || self.balance.moves_bias()
    }

    /// What the PyTorch engine needs to know of this job, on data with `vocab` tokens.
    pub fn torch_job(&self, vocab: usize) -> TorchJob {
        let layout = self.batch_layout();
        let moves_bias = self.balance.moves_bias();
        TorchJob {
            model: self.model.clone(),
            torch: self.torch.clone().unwrap_or_default(),
            optimizer: self.optimizer.clone(),
            vocab: self.model.padded_vocab(vocab),
            steps: self.steps,
            seed: self.seed,
            sequences: layout.sequences,
            chunk_sequences: layout.chunk_sequences,
            expert_chunk_rows: self.batch_layouts().map(|it| it.expert_chunk_rows).fold(0, usize::max),
            has_aux_loss: self.balance.controller == ControllerKind::Aux || self.routers_learn_bias(),
            overrides_choices: self.overrides_choices(),
            moves_bias,
            learns_bias: self.routers_learn_bias(),
            row_precision: self.exchange.precision,
            asked: Default::default(),
        }
    }

    /// Fails if the job could differ from plain PyTorch in ways that a new one cannot, and its owner has not accepted that.
    pub fn check_guard(&self) -> Result<(), JobError> {
        let is_allowed = self.torch.as_ref().is_some_and(|torch| torch.allow_weaker_guard);
        if is_allowed || self.probe().is_none_or(Probe::has_whole_guard) {
            return Ok(());
        }
        let problem = "must be true for this job to go on: an early release began it, so a function or a global module that \
                       its code changes in training can go unnoticed. If it changes none, fork the job, or submit it again \
                       and resume it, with --set torch.allow_weaker_guard=true. Otherwise start a new job from its export";
        Err(JobError::key("torch.allow_weaker_guard", problem))
    }

    pub(crate) fn check_own_model(&self) -> Result<(), JobError> {
        let (model, optimizer) = (&self.model, &self.optimizer);
        let first_set = |keys: &[(&'static str, bool)]| keys.iter().find(|key| key.1).map(|key| key.0);
        let Some(torch) = self.torch.as_ref().filter(|_| model.code.is_some()) else {
            let keys = [("torch", self.torch.is_some()), ("model.args", !model.args.is_empty())];
            let problem = "is for a model of your own: set model.code, or leave it out";
            return first_set(&keys).map_or(Ok(()), |key| Err(JobError::key(key, problem)));
        };
        let keys = [
            ("optimizer.z_loss", optimizer.z_loss != 0.0),
            ("model.document_mask", model.document_mask),
            ("model.dense_layers", model.dense_layers != 0),
        ];
        if let Some(key) = first_set(&keys) {
            return Err(JobError::key(
                key,
                "is for the built-in model: leave it out, and do the same in model.py",
            ));
        }
        if self.group_limit().is_some_and(|limit| !limit.suits(model.experts, model.top_k)) {
            let problem = "has groups that do not suit the experts; submit the job with `trimtab submit`";
            return Err(JobError::key("torch.probe", problem));
        }
        if self.probe().is_some_and(|probe| !probe.routers_suit(model.layers, model.experts, model.hidden)) {
            let problem = "names other routers than its layers have; submit the job with `trimtab submit`";
            return Err(JobError::key("torch.probe", problem));
        }
        Ok(torch.validate()?)
    }

    /// Fails unless the job's own model, if it has one, was probed for data with `vocab` tokens.
    pub(crate) fn check_probed(&self, vocab: usize) -> Result<(), JobError> {
        let rows = self.model.padded_vocab(vocab);
        match self.probe() {
            None if self.torch.is_some() => Err(JobError::key(
                "torch.probe",
                "is missing; submit the job with `trimtab submit`, which fills it in",
            )),
            Some(probe) if probe.vocab != rows => Err(JobError::key(
                "torch.probe",
                format!(
                    "was made for a vocabulary of {}, and the job's is {rows}; submit it again",
                    probe.vocab
                ),
            )),
            _ => Ok(()),
        }
    }
}
