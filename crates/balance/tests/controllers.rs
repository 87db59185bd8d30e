//! The controllers in a closed loop, on made-up scores.

use trimtab_balance::{BalanceConfig, Controller, GroupLimit, LOGITS_PER_BIAS, Shape, capacity};
use trimtab_numerics::Random;

const ROUNDS: usize = 16;

/// One layer, whose step is routed as one group.
struct Layer {
    config: BalanceConfig,
    shape: Shape,
    tokens: usize,
    controller: Controller,
    step: u64,
}

impl Layer {
    fn new(config: &str, experts: usize, top_k: usize, tokens: usize) -> Self {
        let config: BalanceConfig = toml::from_str(config).unwrap();
        config.validate().unwrap();
        let shape = Shape { experts, top_k, group_limit: None, seed: 1, layer: 0 };
        Self { controller: Controller::new(&config, shape), config, shape, tokens, step: 0 }
    }

    fn within_groups(mut self, groups: usize, top_groups: usize) -> Self {
        self.shape.group_limit = Some(GroupLimit {
            groups,
            top_groups,
            ranks_by_best: false,
            leaves_full_groups: false,
            moves_whole_tokens: false,
        });
        Self { controller: Controller::new(&self.config, self.shape), ..self }
    }

    /// Routes a step whose scores are `score(step, token, expert)`, and returns its demand.
    fn route(&mut self, score: impl Fn(u64, u64, u64) -> f64) -> Vec<u64> {
        self.step += 1;
        let (Shape { experts, top_k, .. }, step, rows) = (self.shape, self.step, self.tokens / ROUNDS);
        let mut steering = self.controller.steering(step, self.tokens);
        let (mut demand, mut step_stats) = (vec![0; experts], vec![0; self.controller.step_words()]);
        for first in (0..self.tokens as u64).step_by(rows) {
            let cell =
                |index: u64| score(step, first + index / experts as u64, index % experts as u64) as f32;
            let scores: Vec<f32> = (0..(rows * experts) as u64).map(cell).collect();
            let (mut chosen, mut round_stats) =
                (vec![0; rows * top_k], vec![0; self.controller.round_words()]);
            steering.choose(&scores, first, &mut chosen, &mut round_stats, &mut step_stats);
            steering.correct_bias(&round_stats);
            chosen.iter().for_each(|&expert| demand[expert as usize] += 1);
        }
        steering.report(&mut step_stats);
        self.controller.finish_step(step, &demand, &step_stats);
        demand
    }

    /// The share of assignments dropped over the next `steps`.
    fn dropped(&mut self, steps: usize, score: impl Fn(u64, u64, u64) -> f64) -> f64 {
        let Shape { experts, top_k, .. } = self.shape;
        let capacity = capacity(1.25, self.tokens as u64, top_k, experts);
        let demands = (0..steps).flat_map(|_| self.route(&score));
        let dropped: u64 = demands.map(|demand| demand.saturating_sub(capacity)).sum();
        dropped as f64 / (steps * self.tokens * top_k) as f64
    }
}

fn draw(purpose: u64, a: u64, b: u64) -> f64 {
    Random::new(purpose, "").bits(a << 24 | b) as f64 / u64::MAX as f64 - 0.5
}

/// Each expert has a lasting advantage, and each token a taste of its own.
fn skewed(step: u64, token: u64, expert: u64) -> f64 {
    0.5 + 0.1 * draw(0, 0, expert) + 0.1 * draw(1, step << 20 | token, expert)
}

/// The same, from a router that moves between steps.
fn moving(step: u64, token: u64, expert: u64) -> f64 {
    skewed(step, token, expert) + 0.02 * draw(2, step, expert)
}

#[test]
fn steer_needs_no_tuning_for_the_scale_of_scores_or_the_number_of_experts() {
    for (experts, top_k) in [(4, 1), (7, 3), (64, 1), (64, 8), (300, 2)] {
        for scale in [0.01, 0.2, 4.0] {
            let scaled = |step, token, expert| 0.5 + scale * (moving(step, token, expert) - 0.5);
            let dropped = Layer::new("", experts, top_k, 8192).dropped(4, scaled);
            assert!(dropped < 0.01, "{dropped} of top-{top_k} of {experts} at scale {scale}");
        }
    }
}

#[test]
fn a_moving_router_defeats_once_a_step_rules_and_not_steer() {
    let dropped = |config: &str| {
        let mut layer = Layer::new(config, 64, 2, 4096);
        layer.dropped(20, moving);
        layer.dropped(10, moving)
    };
    for steer in ["", "count_lag = 2"] {
        assert!(dropped(steer) < 0.005, "{steer}");
    }
    for baseline in ["quantile", "pid", "sign"] {
        assert!(dropped(&format!("controller = '{baseline}'")) > 0.1, "{baseline}");
    }
}

#[test]
fn every_baseline_balances_a_router_that_stands_still() {
    for (baseline, steps) in [("quantile", 8), ("pid", 25), ("sign", 80)] {
        // Sign's step is its resolution, and the default is too coarse for scores this close together.
        let mut layer = Layer::new(&format!("controller = '{baseline}'\nsign.rate = 0.001"), 16, 2, 2048);
        assert!(layer.dropped(1, skewed) > 0.3);
        layer.dropped(steps, skewed);
        assert!(layer.dropped(5, skewed) < 0.005, "{baseline}");
    }
}

#[test]
fn steer_shares_out_degenerate_scores() {
    let all_equal = |_, _, _| 0.5;
    let one_token = |step, _, expert| moving(step, 0, expert) - 0.1 * draw(1, step << 20, expert);
    let three_tokens = |_, token, expert| skewed(0, token % 3, expert);
    let saturated = |_, _, expert| f64::from(expert < 3);
    let cases: [&dyn Fn(u64, u64, u64) -> f64; 4] = [&all_equal, &one_token, &three_tokens, &saturated];
    for (case, score) in cases.into_iter().enumerate() {
        for (experts, top_k) in [(8, 1), (64, 2)] {
            let mut layer = Layer::new("", experts, top_k, 4096);
            layer.dropped(3, score);
            let dropped = layer.dropped(20, score);
            assert!(dropped < 0.05, "case {case} dropped {dropped} with {experts} experts");
        }
    }
}

/// With the least dither throughout, each token's copies move as one, and about 3% overflow.
#[test]
fn a_layer_that_overflows_gets_more_dither_and_keeps_it_when_restored() {
    let few_tokens = |_, token, expert| 0.5 + 0.3 * draw(1, token % 3, expert);
    for config in ["", "count_lag = 2"] {
        let [mut steady, mut restored] = [(); 2].map(|()| Layer::new(config, 128, 1, 8192));
        for _ in 0..6 {
            assert_eq!(steady.route(few_tokens), restored.route(few_tokens));
            let bytes = restored.controller.to_bytes();
            restored.controller = Controller::from_bytes(&restored.config, restored.shape, &bytes).unwrap();
        }
        let dropped = steady.dropped(10, few_tokens);
        assert!(dropped < 0.01, "{dropped} with {config}");
    }
}

/// Each step has a few tokens of its own, over and over, so no late count is of any use. Without the gain for bursts,
/// the single token makes experts swing.
#[test]
fn bursts_do_not_make_experts_swing_and_a_restored_layer_still_watches_for_them() {
    let cases = [(1, 3, 0.1), (2, 3, 0.1), (1, 1, 0.5), (2, 1, 0.5)];
    let rules = ["", "steer.logits = true"];
    for (rule, (lag, tokens, spread)) in rules.into_iter().flat_map(|rule| cases.map(|case| (rule, case))) {
        let config = &format!("count_lag = {lag}\n{rule}");
        let few_tokens = |step, token, expert| 0.5 + spread * draw(1, tokens * step + token % tokens, expert);
        let [mut steady, mut restored] = [(); 2].map(|()| Layer::new(config, 256, 1, 8192));
        let mut demands = Vec::new();
        for _ in 0..8 {
            demands.push(steady.route(few_tokens));
            assert_eq!(demands.last(), Some(&restored.route(few_tokens)));
            let bytes = restored.controller.to_bytes();
            assert_eq!(bytes, steady.controller.to_bytes());
            restored.controller = Controller::from_bytes(&restored.config, restored.shape, &bytes).unwrap();
        }
        let swings = |&expert: &usize| {
            let shares = || demands.iter().map(|demand| demand[expert] as f64 / 32.0);
            shares().any(|it| it >= 3.0) && shares().any(|it| it <= 0.2)
        };
        assert_eq!((0..256).filter(swings).count(), 0, "{config}, {tokens} tokens");
    }
}

#[test]
fn no_controller_winds_up_against_scores_that_it_cannot_balance() {
    for config in ["", "controller = 'pid'", "controller = 'quantile'"] {
        for hopeless in [1e9, f64::NAN] {
            let mut layer = Layer::new(config, 8, 1, 64);
            layer.dropped(500, |_, _, expert| if expert == 0 { hopeless } else { 0.5 });
            assert!(layer.controller.bias().iter().all(|bias| bias.abs() <= 1.0), "{config}");
        }
    }
}

#[test]
fn counts_reach_every_controller_exactly_as_late_as_asked() {
    for controller in ["steer", "quantile", "pid", "sign"] {
        for (lag, moves) in [("0", "xxxxxx"), ("2", "..xxxx"), ("[3, 0]", ".x.x.x"), ("[1, 2, 2]", ".x.xx.")]
        {
            let mut layer = Layer::new(&format!("controller = '{controller}'\ncount_lag = {lag}"), 8, 2, 256);
            let step = |_| {
                let before = layer.controller.bias().to_vec();
                layer.route(moving);
                if layer.controller.bias() == before { '.' } else { 'x' }
            };
            assert_eq!((0..6).map(step).collect::<String>(), moves, "{controller} with lag {lag}");
        }
    }
}

#[test]
fn a_restored_controller_goes_on_as_if_never_stopped() {
    for controller in ["steer", "quantile", "pid", "sign", "aux", "none"] {
        let config = format!("controller = '{controller}'\ncount_lag = [2, 0, 1]\npid = {{ kp = 0.01 }}");
        let [mut steady, mut restored] = [(); 2].map(|()| Layer::new(&config, 8, 2, 256));
        for _ in 0..10 {
            assert_eq!(steady.route(moving), restored.route(moving), "{controller}");
            let bytes = restored.controller.to_bytes();
            assert_eq!(bytes, steady.controller.to_bytes());
            restored.controller = Controller::from_bytes(&restored.config, restored.shape, &bytes).unwrap();
            assert!(Controller::from_bytes(&steady.config, steady.shape, &bytes[1..]).is_err());
            assert!(
                Controller::from_bytes(&steady.config, Shape { experts: 9, ..steady.shape }, &bytes).is_err()
            );
        }
    }
}

#[test]
fn the_aux_term_is_its_weight_when_load_and_scores_are_even() {
    let controller = Layer::new("controller = 'aux'\naux.weight = 0.5", 4, 2, 100).controller;
    let term = |demand: [u64; 4], scores: [f32; 4]| -> f32 {
        let coefficients = controller.aux_coefficients(&demand).unwrap();
        100.0 * coefficients.iter().zip(scores).map(|(coefficient, score)| coefficient * score).sum::<f32>()
    };
    assert!((term([50; 4], [0.25; 4]) - 0.5).abs() < 1e-6);
    assert!((term([100, 100, 0, 0], [0.5, 0.5, 0.0, 0.0]) - 1.0).abs() < 1e-6);
}

#[test]
fn bad_values_name_their_key() {
    for key in ["capacity_factor = 0", "count_lag = []", "count_lag = 65", "slices = 0", "sign.rate = nan"] {
        let error = toml::from_str::<BalanceConfig>(key).unwrap().validate().unwrap_err();
        assert!(key.starts_with(error.key), "{error}");
    }
}

/// Masking the other groups' scores, with no margins for the choice of groups, drops 7% in the last case.
#[test]
fn steer_balances_experts_that_are_chosen_by_groups() {
    for (experts, top_k, groups, top_groups) in [(8, 2, 4, 1), (64, 6, 8, 3), (256, 8, 8, 4), (64, 2, 8, 1)] {
        let dropped =
            Layer::new("", experts, top_k, 8192).within_groups(groups, top_groups).dropped(2, moving);
        assert!(dropped < 0.001, "{dropped} of top-{top_k} of {experts} in {top_groups} of {groups} groups");
    }
}

/// Probabilities that span ten orders of magnitude.
fn sharp(step: u64, token: u64, expert: u64) -> f64 {
    (100.0 * (moving(step, token, expert) - 0.62)).exp()
}

#[test]
fn a_bias_on_the_logits_balances_and_is_blind_to_a_factor_on_a_tokens_scores() {
    let [mut plain, mut scaled] = [(); 2].map(|()| Layer::new("steer.logits = true", 64, 2, 4096));
    assert!(plain.dropped(4, sharp) < 0.002);
    scaled.dropped(4, |step, token, expert| sharp(step, token, expert) / f64::from(1 << (token % 20)));
    let biases = plain.controller.bias().iter().zip(scaled.controller.bias());
    assert!(biases.into_iter().all(|(plain, scaled)| (plain - scaled).abs() < 0.01));
    // An expert's lasting advantage is 10 times its draw, in logits.
    for (expert, bias) in (0..).zip(plain.controller.bias()) {
        assert!((f64::from(bias * LOGITS_PER_BIAS) + 10.0 * draw(0, 0, expert)).abs() < 2.0, "{expert}");
    }
}

#[test]
fn a_lazy_bias_uses_its_slack_and_no_more_and_leaves_no_expert_cold() {
    let shares = |config: &str| {
        let mut layer = Layer::new(config, 64, 2, 8192);
        layer.dropped(5, moving);
        Vec::from_iter((0..20).flat_map(|_| layer.route(moving)).map(|demand| demand as f64 / 256.0))
    };
    let spread = |shares: &[f64]| shares.iter().map(|it| (it - 1.0).abs()).sum::<f64>();
    let (level, lazy) = (shares(""), shares("steer.slack = 0.1"));
    assert!(spread(&lazy) > 2.0 * spread(&level));
    // Nothing can correct what chance does to the last round.
    let chance = level.iter().map(|it| (it - 1.0).abs()).fold(0.0, f64::max) + 0.01;
    assert!(lazy.iter().all(|it| (0.3 - chance..1.1 + chance).contains(it)), "{lazy:?}");
    assert!(lazy.iter().all(|&it| it < 1.18), "{lazy:?}");
    assert!((0..64).all(|expert| lazy[expert..].iter().step_by(64).sum::<f64>() > 0.75 * 20.0));
}
