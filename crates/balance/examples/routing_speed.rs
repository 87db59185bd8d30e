//! Times top-k alone, and `steer` with its margins and bias updates, on random scores.
//!
//! `cargo run --release -p trimtab-balance --example routing_speed`

use std::time::Instant;

use trimtab_balance::{BalanceConfig, Controller, Shape, top_k};
use trimtab_numerics::Random;

const SEQUENCE_TOKENS: usize = 128;
/// One host's part of a round in the reference job.
const ROUND_TOKENS: usize = 4096;

/// The fastest of several runs over a round.
fn nanoseconds_per_token(mut route_round: impl FnMut()) -> f64 {
    let time = |_| {
        let began = Instant::now();
        route_round();
        began.elapsed().as_secs_f64() * 1e9 / ROUND_TOKENS as f64
    };
    (0..30).map(time).fold(f64::INFINITY, f64::min)
}

fn main() {
    println!("experts top_k   top-k  choose  update  (ns a token)");
    for (experts, k) in [(4, 1), (32, 2), (512, 2), (512, 8), (4000, 2)] {
        let random = Random::new(0, "scores");
        let scores: Vec<f32> =
            (0..SEQUENCE_TOKENS * experts).map(|index| 0.5 + 0.05 * random.normal(index as u64)).collect();
        let controller = Controller::new(
            &BalanceConfig::default(),
            Shape { experts, top_k: k, group_limit: None, seed: 0, layer: 0 },
        );
        let steering = controller.steering(1, 8 * ROUND_TOKENS);
        let mut chosen = vec![0; SEQUENCE_TOKENS * k];
        let (mut round, mut step) = (vec![0; controller.round_words()], vec![0; controller.step_words()]);
        let sequences = || (0..ROUND_TOKENS as u64).step_by(SEQUENCE_TOKENS);
        let plain = nanoseconds_per_token(|| {
            sequences().for_each(|_| top_k(&scores, controller.bias(), k, &mut chosen));
        });
        let choose = nanoseconds_per_token(|| {
            round.fill(0);
            sequences().for_each(|first| steering.choose(&scores, first, &mut chosen, &mut round, &mut step));
        });
        let update = nanoseconds_per_token(|| steering.clone().correct_bias(&round));
        println!("{experts:7} {k:5} {plain:7.1} {choose:7.1} {update:7.1}");
    }
}
