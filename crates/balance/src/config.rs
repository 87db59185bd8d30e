//! The `[balance]` section of a job file.
//!
//! Every key but `spill` changes a job's result.

use serde::{Deserialize, Serialize};

/// The longest `count_lag`, in steps. Counts on their way are saved with every step.
const COUNT_LAG_MAX: u32 = 64;
/// The most routing rounds in a step. Each costs an exchange of messages in every layer.
const ROUNDS_MAX: usize = 1024;
/// By default, rounds times sequences reach this. `journal/decisions/balance/controller.md` has the measurements.
const ROUNDS_TIMES_SEQUENCES: usize = 288;
const DEFAULT_ROUNDS_MAX: usize = 48;
/// A host whose experts all use the slack then stays within 1.3 times the mean load.
const SLACK_MAX: f64 = 0.2;
const LATE_GROUP_TOKENS_MAX: usize = 32_768;
const LATE_GROUPS_MIN: usize = 8;

/// How a job keeps its experts evenly loaded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BalanceConfig {
    /// The rule that sets the router's bias.
    pub controller: ControllerKind,
    /// An expert takes this many times its share of the global batch at most; `inf` is no limit.
    pub capacity_factor: f64,
    /// What happens to an assignment whose expert is full.
    pub overflow: Overflow,
    /// Steps by which global counts reach the controller late.
    // It shows how the controller bears late counts. It gains nothing itself: the lower loss that was seen with it came
    // from the groups that it turns on. It is off because it raised the drops of 512 experts from 0.001% to 0.036% at a
    // lag of 2. Set it only to study delay. See journal/decisions/balance/controller.md.
    pub count_lag: CountLag,
    /// Routing rounds in each batch partition; see [`BalanceConfig::rounds_wanted`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slices: Option<usize>,
    /// Tokens that steer together; see [`BalanceConfig::group_tokens_wanted`].
    // With 512 experts and an abrupt change of mixture, groups ended 1.2 to 3.1% lower in held-out loss, and with 128
    // experts 0.1 to 0.3%. They are off because they drop more, 0.03 to 0.06% against 0.002% or less, and send more
    // bytes. Try them for a job with hundreds of experts and such a change. See
    // journal/decisions/balance/controller.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_tokens: Option<usize>,
    /// Whether hosts may take over expert chunks from a busier host.
    pub spill: bool,
    /// Settings of the `steer` controller.
    pub steer: SteerConfig,
    /// Settings of the `pid` controller.
    pub pid: PidGains,
    /// Settings of the `sign` controller.
    pub sign: SignConfig,
    /// Settings of the `quantile` controller.
    pub quantile: QuantileConfig,
    /// Settings of the `aux` controller.
    pub aux: AuxConfig,
}

/// What happens to an assignment whose expert is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Overflow {
    /// It goes to the token's best expert that has room, and is dropped only if there is none.
    Reroute,
    /// It is dropped.
    // Dropping saves the experts' work on what overflows, which made steps of the baseline controllers up to 40%
    // longer. It is off because rerouting's loss was no worse for any of them. Choose it to compare controllers by
    // their drops. See journal/decisions/balance/rerouting.md.
    Drop,
}

/// The rule that sets the router's bias. All but `Steer` are there for comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ControllerKind {
    /// Corrects the bias after every round of a step.
    Steer,
    /// PID on the load's error, once a step (after arXiv 2609.39137).
    // This and the rules below are baselines. They are off because, with 512 experts, `quantile`, `pid`, `sign` and
    // `aux` dropped 12 to 24% where `steer` dropped 0.009% (docs/guide/balance.md). Choose one to compare with it. The
    // one measured gain is that of `aux` without a capacity, whose held-out loss can be up to 3% lower; choose that if
    // loss matters more than even load. See journal/decisions/balance/controller.md and
    // journal/bugs/balance/k10-loss-above-an-auxiliary-loss.md.
    Pid,
    /// A fixed step against the sign of the error, once a step (arXiv 2408.15664).
    Sign,
    /// The bias that would have balanced the step before (arXiv 2607.24653).
    Quantile,
    /// No bias, and a balance term over the global batch in the loss (arXiv 2501.11873).
    Aux,
    /// The bias never moves.
    None,
}

/// Steps by which global counts reach the controller late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number of steps, or a list of them")]
pub enum CountLag {
    /// The same for every step.
    Fixed(u32),
    /// Step 1's counts are late by the first entry, step 2's by the second, and so on round.
    Cycled(Vec<u32>),
}

/// Settings of the `steer` controller. The defaults need no tuning.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SteerConfig {
    /// Scales the noise that shares out equal scores; 0 turns it off.
    pub dither: f64,
    /// Whether the bias is added to the logarithms of the scores.
    // In a trial, it lowered held-out loss by 0.7% with top-2 of 512 experts after 300 steps, and by nothing with 128.
    // It is off because no long run shows a gain, and because only routers that absorb the bias can export it, which
    // then reroute more. Try it with hundreds of experts. See journal/decisions/balance/lower-loss.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub logits: bool,
    /// How far above its share an expert may be left to end a step, in shares. With 0, each step is steered to end level.
    // In a trial, 0.2 lowered held-out loss by 0.4% with top-2 of 512 experts after 300 steps. It is off because no long
    // run shows a gain, and because uneven experts make fewer steps calm and more work spill. Try 0.15 if an expert gets
    // under a few hundred assignments a step. See journal/decisions/balance/lower-loss.md.
    #[serde(skip_serializing_if = "is_zero")]
    pub slack: f64,
}

fn is_zero(value: &f64) -> bool {
    *value == 0.0
}

/// Gains of the `pid` controller, on the error `1 - load / share`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PidGains {
    /// Proportional gain.
    // It reacts to the latest error. No gain is recorded for it, and it is 0 in the gains that were tuned for drops
    // (docs/guide/balance.md). Set it only to study the rule. No journal entry covers it.
    pub kp: f64,
    /// Integral gain.
    pub ki: f64,
}

/// Settings of the `sign` controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SignConfig {
    /// How far a bias moves in a step.
    pub rate: f64,
}

/// Settings of the `quantile` controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QuantileConfig {
    /// The share of the way that a bias moves to its target in a step.
    pub gain: f64,
    /// What a token's margins are measured from.
    pub cutoff: Cutoff,
}

/// The biased score that an expert must beat to be counted as chosen by a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cutoff {
    /// That of the best expert not chosen, as quantile balancing was published.
    RunnerUp,
    /// Midway from there to the last one chosen, so that two experts that trade a token each move
    /// half the way. This is what `steer` uses.
    // For `quantile`, no gain of it is recorded. It is off there so that the baseline is the published rule. Choose it
    // to tell how much of `steer`'s lead comes from the cutoff. See journal/decisions/balance/controller.md.
    Midway,
}

/// Settings of the `aux` controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuxConfig {
    /// The weight of each layer's balance term in the loss.
    pub weight: f64,
}

/// A key of `[balance]` whose value cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("balance.{key} {remedy}")]
pub struct ConfigError {
    /// The key, without its section.
    pub key: &'static str,
    /// What the value must be.
    pub remedy: String,
}

impl BalanceConfig {
    /// Checks every key's range.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let refuse = |key, remedy: String| Err(ConfigError { key, remedy });
        if self.capacity_factor.is_nan() || self.capacity_factor <= 0.0 {
            return refuse("capacity_factor", "must be above 0; use 1.25, or inf to drop nothing".into());
        }
        if self.count_lag.cycle().is_empty() || self.count_lag.longest() > COUNT_LAG_MAX {
            let remedy = format!("must be 0 to {COUNT_LAG_MAX} steps, or a list of one or more such numbers");
            return refuse("count_lag", remedy);
        }
        if self.slices.is_some_and(|slices| !(1..=ROUNDS_MAX).contains(&slices)) {
            return refuse("slices", format!("must be 1 to {ROUNDS_MAX}; leave it out for the default"));
        }
        if self.group_tokens == Some(0) {
            return refuse("group_tokens", "must be at least 1; leave it out for the default".into());
        }
        if self.steer.slack > 0.0 && 1.0 + self.steer.slack >= self.capacity_factor {
            let remedy =
                "would steer experts beyond their capacity; keep it below balance.capacity_factor - 1";
            return refuse("steer.slack", remedy.into());
        }
        if self.steer.slack > 0.0 && self.count_lag.longest() > 0 {
            let remedy = "trusts the bias that a step begins with, so experts could swing under balance.count_lag; leave one out";
            return refuse("steer.slack", remedy.into());
        }
        let gains = [
            ("steer.dither", self.steer.dither, 100.0),
            ("steer.slack", self.steer.slack, SLACK_MAX),
            ("pid.kp", self.pid.kp, 1.0),
            ("pid.ki", self.pid.ki, 1.0),
            ("sign.rate", self.sign.rate, 1.0),
            ("quantile.gain", self.quantile.gain, 2.0),
            ("aux.weight", self.aux.weight, 100.0),
        ];
        match gains.into_iter().find(|&(_, value, most)| !(0.0..=most).contains(&value)) {
            Some((key, value, most)) => refuse(key, format!("is {value}; it must be from 0 to {most}")),
            None => Ok(()),
        }
    }

    /// Routing rounds in a step. `share` is an expert's mean assignments in a step, and `sequences` are those that
    /// steer together.
    ///
    /// Each round costs a set of messages. Few are enough when each holds a large sample for every expert. The
    /// tokens of one sequence favour the same experts, so the fewer the sequences, the more rounds they need.
    pub fn rounds_wanted(&self, share: usize, sequences: usize) -> usize {
        let large_sample = share >= 8192 && self.group_tokens.is_none() && self.count_lag.longest() == 0;
        let for_few_sequences = (ROUNDS_TIMES_SEQUENCES / sequences).min(DEFAULT_ROUNDS_MAX);
        self.slices.unwrap_or(for_few_sequences.max(if large_sample { 8 } else { 16 }))
    }

    /// Whether the controller changes the bias at all.
    pub fn moves_bias(&self) -> bool {
        !matches!(self.controller, ControllerKind::None | ControllerKind::Aux)
    }

    /// Whether the bias is corrected within a step.
    pub fn steers(&self) -> bool {
        self.controller == ControllerKind::Steer
    }

    /// Whether it is, with prompt counts and with the default rounds, groups, dither and slack.
    pub fn steers_unhindered(&self) -> bool {
        let steer = SteerConfig { logits: self.steer.logits, ..SteerConfig::default() };
        let has_defaults = self.slices.is_none() && self.group_tokens.is_none() && self.steer == steer;
        self.steers() && has_defaults && self.count_lag.longest() == 0
    }

    /// Whether the bias is added to the logarithms of the scores. See [`on_scale_of_bias`](crate::on_scale_of_bias).
    pub fn is_on_logits(&self) -> bool {
        self.steers() && self.steer.logits
    }

    /// What a bias of 1 is then worth.
    pub fn logits_per_bias(&self) -> Option<f32> {
        self.is_on_logits().then_some(crate::LOGITS_PER_BIAS)
    }

    /// Whether bursts may raise the dither within a step.
    pub(crate) fn watches_for_bursts(&self) -> bool {
        self.steers() && self.count_lag.longest() > 0
    }

    /// The most tokens that steer together, in a step of `tokens`, or `None` for a whole batch partition.
    ///
    /// While global counts are late, a group stands for what one host knows by itself. So even in a small job it is
    /// only a small part of the batch.
    pub fn group_tokens_wanted(&self, tokens: usize) -> Option<usize> {
        let one_host = (tokens / LATE_GROUPS_MIN).clamp(1, LATE_GROUP_TOKENS_MAX);
        self.group_tokens.or((self.count_lag.longest() > 0).then_some(one_host))
    }
}

impl CountLag {
    /// How late the counts of `step` (from 1) arrive.
    pub fn of_step(&self, step: u64) -> u32 {
        let cycle = self.cycle();
        cycle[(step.saturating_sub(1) % cycle.len() as u64) as usize]
    }

    /// The longest lag of any step.
    pub fn longest(&self) -> u32 {
        self.cycle().iter().copied().max().unwrap_or(0)
    }

    fn cycle(&self) -> &[u32] {
        match self {
            Self::Fixed(lag) => std::slice::from_ref(lag),
            Self::Cycled(lags) => lags,
        }
    }
}

impl Default for BalanceConfig {
    fn default() -> Self {
        Self {
            controller: ControllerKind::Steer,
            capacity_factor: 1.25,
            overflow: Overflow::Reroute,
            count_lag: CountLag::Fixed(0),
            slices: None,
            group_tokens: None,
            spill: true,
            steer: SteerConfig::default(),
            pid: PidGains::default(),
            sign: SignConfig::default(),
            quantile: QuantileConfig::default(),
            aux: AuxConfig::default(),
        }
    }
}

impl Default for SteerConfig {
    fn default() -> Self {
        Self { dither: 1.0, logits: false, slack: 0.0 }
    }
}

impl Default for PidGains {
    fn default() -> Self {
        Self { kp: 0.0, ki: 0.012 }
    }
}

impl Default for SignConfig {
    fn default() -> Self {
        Self { rate: 0.01 }
    }
}

impl Default for QuantileConfig {
    fn default() -> Self {
        Self { gain: 1.0, cutoff: Cutoff::RunnerUp }
    }
}

impl Default for AuxConfig {
    fn default() -> Self {
        Self { weight: 0.1 }
    }
}
