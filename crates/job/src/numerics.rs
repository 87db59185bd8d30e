//! Which cheaper arithmetic a job gets.
//!
//! Invariant: in a job that has been bound, a key that is absent means the arithmetic from before there was such a key.
//! Binding writes the defaults into a new job. So they can change, and a saved job and its forks still keep their bits.

use trimtab_model::{OptimizerKind, Shortcuts, WORDS_PER_SAMPLE_MIN};
use trimtab_numerics::{IntegerFactors, Precision};

use crate::{Change, JobError, JobSpec, NumericsConfig, Rule};

const HEAD_SAMPLES: usize = 256;
/// In a narrower model, packing bytes costs about what their products save.
const BYTES_HIDDEN_MIN: usize = 256;
const SHORTCUTS: [Rule; 5] = [
    Rule::RoundsActivations,
    Rule::IntegerAttention,
    Rule::GateAndUpOfBytes,
    Rule::LongSpans,
    Rule::LongerSpans,
];
/// Those rules were timed from this width on.
const SHORTCUTS_HIDDEN_MIN: usize = 512;
/// With smaller steps, arranging the weights anew for each evaluation takes back what gate and up values from bytes save.
const GATE_AND_UP_STEP_TOKENS_MIN: usize = 32_768;

impl NumericsConfig {
    /// The values that mean what an absent key does.
    fn plain() -> Self {
        Self {
            backward_factors: Some(IntegerFactors::Int16),
            logit_factors: Some(IntegerFactors::Int16),
            forward_factors: Some(IntegerFactors::Int16),
            head_samples: Some(0),
            ..Self::default()
        }
    }

    pub(crate) fn without_plain_values(&self) -> Self {
        let (mut keys, plain) = (self.clone(), Self::plain());
        keys.backward_factors.take_if(|_| self.backward_factors == plain.backward_factors);
        keys.logit_factors.take_if(|_| self.logit_factors == plain.logit_factors);
        keys.forward_factors.take_if(|_| self.forward_factors == plain.forward_factors);
        keys.head_samples.take_if(|_| self.head_samples == plain.head_samples);
        keys
    }

    /// Takes from `other` each key of cheaper arithmetic that is left out.
    fn fill_in(&mut self, other: &Self) {
        self.backward_factors = self.backward_factors.or(other.backward_factors);
        self.logit_factors = self.logit_factors.or(other.logit_factors);
        self.forward_factors = self.forward_factors.or(other.forward_factors);
        self.head_samples = self.head_samples.or(other.head_samples);
    }

    /// These keys, and what earlier versions would have made of the same job file.
    pub(crate) fn earlier_forms(&self) -> Vec<Self> {
        let mut forms = vec![self.clone(), self.without_cheaper_arithmetic()];
        forms.dedup();
        forms
    }

    fn without_cheaper_arithmetic(&self) -> Self {
        Self { factors: self.factors, ..Self::default() }
    }
}

impl JobSpec {
    /// What a new job with the built-in model and integer factors gets, unless it names `numerics.factors`.
    fn default_arithmetic(&self, vocab: usize) -> NumericsConfig {
        let has_many_words = self.model.padded_vocab(vocab) >= WORDS_PER_SAMPLE_MIN * HEAD_SAMPLES;
        // The study of loss has passed the two only together.
        let is_large = has_many_words && self.model.hidden >= BYTES_HIDDEN_MIN;
        NumericsConfig {
            head_samples: is_large.then_some(HEAD_SAMPLES),
            backward_factors: is_large.then_some(IntegerFactors::Int7),
            ..NumericsConfig::default()
        }
    }

    /// Settles the keys that were left out, for a job that goes on with `earlier` if there is one.
    pub(crate) fn settle_arithmetic(&mut self, earlier: Option<&Self>, vocab: usize) {
        if !self.takes_default_arithmetic() {
            return;
        }
        // Any other job has had today's defaults, so what differs from those is what its user had named.
        let predates_defaults = earlier.is_some_and(|it| {
            it.takes_default_arithmetic() && it.numerics == it.numerics.without_cheaper_arithmetic()
        });
        let usual = match self.default_arithmetic(vocab) {
            _ if predates_defaults => NumericsConfig::default(),
            usual if self.optimizer.kind == OptimizerKind::Muon && !self.has_had(&usual, earlier) => {
                NumericsConfig::plain()
            }
            usual => usual,
        };
        self.numerics.fill_in(&usual);
        // Keys that mean what the earlier or the usual ones do are also written like them.
        let mut alike = self.numerics.without_cheaper_arithmetic();
        alike.fill_in(earlier.map_or(&usual, |it| &it.numerics));
        if alike.without_plain_values() == self.numerics.without_plain_values() {
            self.numerics = alike;
        }
    }

    /// Muon magnifies the sampled head's noise, so a new job with it gets no cheaper arithmetic. This tells whether the
    /// `usual` keys are none anyway, or release 1e2aad9c has given them to `earlier`. That release wrote them as they are.
    fn has_had(&self, usual: &NumericsConfig, earlier: Option<&Self>) -> bool {
        let mut filled = self.numerics.clone();
        filled.fill_in(usual);
        let meant = filled.without_plain_values();
        let had = earlier.map(|it| it.numerics.clone());
        *usual == NumericsConfig::default()
            || had.is_some_and(|had| {
                if meant == *usual { had == meant } else { had.without_plain_values() == meant }
            })
    }

    /// The keys that release 1e2aad9c may have given to this job with Muon. Binding has hidden which of them its file names.
    pub(crate) fn earlier_arithmetic_of_muon(&self, vocab: usize) -> Vec<NumericsConfig> {
        if self.optimizer.kind != OptimizerKind::Muon || !self.takes_default_arithmetic() {
            return Vec::new();
        }
        let (usual, mut forms) = (self.default_arithmetic(vocab), Vec::new());
        let bound = &self.numerics;
        for named in 0..1 << 4 {
            let mut keys = bound.without_plain_values();
            keys.fill_in(&NumericsConfig {
                backward_factors: bound.backward_factors.filter(|_| named & 1 > 0),
                logit_factors: bound.logit_factors.filter(|_| named & 2 > 0),
                forward_factors: bound.forward_factors.filter(|_| named & 4 > 0),
                head_samples: bound.head_samples.filter(|_| named & 8 > 0),
                ..NumericsConfig::default()
            });
            keys.fill_in(&usual);
            if !forms.contains(&keys) {
                forms.push(keys);
            }
        }
        forms
    }

    /// Keeps the defaults from changing a job that has been bound, if it is bound again as a new one.
    pub(crate) fn pin_arithmetic(&mut self) {
        if self.takes_default_arithmetic() {
            self.numerics.fill_in(&NumericsConfig::plain());
        }
    }

    /// A fork's keys are those of a job that was bound already.
    fn takes_default_arithmetic(&self) -> bool {
        self.fork.is_none() && self.numerics.factors.is_none() && self.has_integer_products()
    }

    /// A fork has its parent's cheaper arithmetic, unless the keys that it has `named` would give a new job none.
    pub(crate) fn settle_arithmetic_of_fork(&mut self, named: &toml::Table) {
        let named: NumericsConfig =
            named.get("numerics").and_then(|keys| keys.clone().try_into().ok()).unwrap_or_default();
        if named.factors.is_some() || self.rounds_nothing() {
            self.numerics = self.numerics.without_cheaper_arithmetic();
            self.numerics.fill_in(&named);
        }
    }

    /// The changes with which a fork of this job has the keys of `edited`. A fork cannot unset a key of its arithmetic, so
    /// it names the value that means the same.
    pub fn settings_for_a_fork(&self, edited: &Self) -> Vec<Change> {
        let mut changes = self.changes(edited);
        // Binding gives a fork these keys as it gives them to a new job.
        let named = toml::Value::from(edited.to_current_table());
        changes.retain_mut(|change| {
            if change.key == "rules" {
                return self.is_asked_for_other_rules(edited);
            }
            if change.new.is_none() && (change.old == Some(true.into()) || change.key == "model.end_of_text")
            {
                change.new = change.key.split('.').try_fold(&named, |it, name| it.get(name)).cloned();
                return change.new.is_some() && change.suits_a_fork();
            }
            change.suits_a_fork()
        });
        let mut wanted = edited.numerics.clone();
        wanted.fill_in(&NumericsConfig::plain());
        wanted.factors = Some(edited.factors());
        let table = |keys| toml::Table::try_from(keys).expect("the keys are TOML");
        let (wanted, cheaper) = (table(wanted), table(edited.numerics.without_plain_values()));
        let names_factors = changes.iter().any(|it| it.key == "numerics.factors");
        for (name, value) in wanted {
            let (key, new) = (format!("numerics.{name}"), Some(value));
            match changes.iter_mut().find(|it| it.key == key) {
                Some(change) => change.new = new,
                // Naming the factors takes the parent's cheaper arithmetic away.
                None if names_factors && cheaper.contains_key(&name) => {
                    changes.push(Change { key, old: new.clone(), new });
                }
                None => {}
            }
        }
        changes
    }

    pub(crate) fn check_bytes(&self) -> Result<(), JobError> {
        let NumericsConfig { backward_factors, logit_factors, forward_factors, .. } = self.numerics;
        for (key, factors) in [
            ("numerics.backward_factors", backward_factors),
            ("numerics.logit_factors", logit_factors),
            ("numerics.forward_factors", forward_factors),
        ] {
            if factors.unwrap_or_default() != IntegerFactors::Int16 && !self.has_integer_products() {
                let problem = "needs the built-in model, and `numerics.factors = \"int16\"`; leave it out";
                return Err(JobError::key(key, problem));
            }
        }
        Ok(())
    }

    /// The rules of cheaper arithmetic hold only beside backward products of bytes, so whatever ends those ends them all.
    pub(crate) fn shortcuts(&self) -> Shortcuts {
        let has_bytes = self.numerics.backward_factors.unwrap_or_default() != IntegerFactors::Int16;
        let [rounds_activations, integer_attention, gate_and_up_of_bytes, long_spans, longer_spans] =
            SHORTCUTS.map(|rule| has_bytes && self.follows(rule));
        let causal_order = self.follows(Rule::CausalOrder);
        Shortcuts {
            rounds_activations,
            integer_attention,
            gate_and_up_of_bytes,
            long_spans,
            causal_order,
            longer_spans,
        }
    }

    /// Whether it is a job like those that passed the study. See journal/decisions/arithmetic/cheaper-formats.md.
    pub(crate) fn takes_shortcuts(&self) -> bool {
        self.numerics.backward_factors == Some(IntegerFactors::Int7)
            && self.model.hidden >= SHORTCUTS_HIDDEN_MIN
            && self.optimizer.kind != OptimizerKind::Muon
            && self.lora.is_none()
    }

    pub(crate) fn takes_gate_and_up_of_bytes(&self) -> bool {
        self.takes_shortcuts()
            && self.numerics.forward_factors.unwrap_or_default() == IntegerFactors::Int16
            && self.tokens_per_step.largest() >= GATE_AND_UP_STEP_TOKENS_MIN
    }

    /// The sum of the rules that a job file declines by naming its factors. Binding hides which keys it has named.
    pub(crate) fn declined_shortcuts(&self) -> u64 {
        let declined = match self.numerics {
            NumericsConfig { factors: Some(_), .. } => &SHORTCUTS[..],
            NumericsConfig { forward_factors: Some(_), .. } => &[Rule::GateAndUpOfBytes],
            _ => &[],
        };
        declined.iter().map(|&rule| rule as u64).sum()
    }

    fn has_integer_products(&self) -> bool {
        self.model.code.is_none() && self.factors() == Precision::Int16
    }
}
