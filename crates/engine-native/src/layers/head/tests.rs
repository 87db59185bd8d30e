//! The sampled head has the exact loss and, on average, the exact gradient. Its bits depend on its unit alone.

use std::rc::Rc;

use trimtab_model::{GradientSums, ModelConfig, NativeJob, OptimizerConfig, SCALE_BLOCK};
use trimtab_numerics::sharing::{EagerTeam, join_team};
use trimtab_numerics::{Path, Precision, Random, Rounding};

use super::*;
use crate::weights::Norm;

/// Two groups of words, of which the second ends within a block and within a run.
const VOCAB: usize = 4500;
const TOKENS: usize = 150;
const SAMPLES: usize = 64;
/// With the first the tokens make two bands, and with the second one band and two slabs.
const WIDTHS: [usize; 2] = [38, 102];

struct Rig {
    model: Model,
    norm: Norm,
    head: HeadMatrix,
    hidden_td: Vec<f32>,
}

/// The losses, the gradient of the inputs, and that of the last stage.
type Outcome = [Vec<f32>; 3];

impl Rig {
    fn new(hidden: usize, head_samples: usize, path: Path) -> Self {
        let model = &ModelConfig { hidden, heads: 1, ..Default::default() };
        let optimizer = &OptimizerConfig { z_loss: 0.02, ..Default::default() };
        let job = NativeJob { head_samples, ..crate::tests::job(model, VOCAB, Precision::Int16, optimizer) };
        let (mut matrix, mut hidden_td) = (vec![0.0; VOCAB * hidden], vec![0.0; TOKENS * hidden]);
        Random::new(1, "head").fill_normal(0, 2.5 / (hidden as f32).sqrt(), &mut matrix);
        Random::new(1, "rows").fill_normal(0, 1.0, &mut hidden_td);
        let (model, norm) = (Model::new(job, path), Norm { weight: vec![1.0; hidden], eps: 1e-5 });
        Self { head: load(&model, &matrix), model, norm, hidden_td }
    }

    fn pass(&self, unit: u64) -> Outcome {
        let target = |token| if token % 7 == 3 { IGNORED_TARGET } else { (token * 31 % VOCAB) as u32 };
        let (targets_t, mut hidden_td) = (Vec::from_iter((0..TOKENS).map(target)), self.hidden_td.clone());
        let stages = &self.model.layout.stages;
        let parameters = stages[stages.len() - 1].parameters();
        let sums = GradientSums::new([(parameters, &vec![-20; parameters.div_ceil(SCALE_BLOCK)][..])]);
        let (vectors, weights) =
            (vec![&sums; stages.len()], HeadWeights { norm: &self.norm, head: &self.head });
        let losses_t = with_scratch(|scratch| {
            let gradient = UnitGradient::new(&vectors, 1 << 63);
            self.model.head_backward(&weights, &mut hidden_td, &targets_t, unit, &gradient, &mut scratch.head)
        });
        [losses_t, hidden_td, sums.take(0).sums.into_iter().map(|sum| sum as f32).collect()]
    }
}

fn load(model: &Model, matrix: &[f32]) -> HeadMatrix {
    let parameters = &trimtab_model::Parameters::exact(&[&vec![0.0; model.layout.head.1], matrix].concat());
    HeadMatrix::load(
        Loader {
            model,
            layout: &model.layout.stages[model.layout.head.0],
            parameters,
            directions: Directions::Both,
        },
        (),
    )
}

fn error(found: &[f32], exact: &[f32]) -> f32 {
    let squares = found.iter().zip(exact).map(|(found, exact)| (found - exact).powi(2)).sum::<f32>();
    (squares / exact.iter().map(|exact| exact * exact).sum::<f32>()).sqrt()
}

#[test]
fn logits_from_bytes_are_close_and_the_same_on_every_path() {
    for samples in [0, SAMPLES] {
        let pass = |path, rounding| {
            let (mut rig, mut matrix) = (Rig::new(200, samples, path), vec![0.0; VOCAB * 200]);
            Random::new(2, "head").fill_normal(0, 0.15, &mut matrix);
            rig.model.logits.rounding = rounding;
            rig.head = load(&rig.model, &matrix);
            rig.pass(0)
        };
        let [exact, rounded] = [Rounding::Int16, Rounding::Int7].map(|it| pass(Path::chosen(), it));
        assert!((1e-3..0.01).contains(&error(&rounded[0], &exact[0])));
        assert!(samples > 0 || (1..3).all(|part| error(&rounded[part], &exact[part]) < 0.03));
        assert!(Path::available().into_iter().all(|path| pass(path, Rounding::Int7) == rounded));
    }
}

#[test]
fn the_loss_is_exact_and_the_gradients_error_averages_away() {
    const UNITS: u64 = 256;
    for hidden in WIDTHS {
        let (exact, rig) =
            (Rig::new(hidden, 0, Path::chosen()).pass(0), Rig::new(hidden, SAMPLES, Path::chosen()));
        let (first, mut mean) = (rig.pass(0), exact.clone().map(|values| vec![0.0; values.len()]));
        assert_eq!(first[0], exact[0]);
        assert!(first[1][3 * hidden..4 * hidden].iter().all(|&ignored| ignored == 0.0));
        for outcome in (0..UNITS).map(|unit| rig.pass(unit)) {
            let values = mean.iter_mut().flatten().zip(outcome.iter().flatten());
            values.for_each(|(mean, value)| *mean += value / UNITS as f32);
        }
        for part in 1..3 {
            let (of_one, of_mean) = (error(&first[part], &exact[part]), error(&mean[part], &exact[part]));
            // Independent errors fall to a sixteenth, and the rounding to bfloat16 stays.
            assert!((0.02..0.2).contains(&of_one) && of_mean < of_one / 14.0, "{part}: {of_one}, {of_mean}");
        }
    }
}

#[test]
fn no_bit_depends_on_the_path_the_threads_or_what_the_scratch_held() {
    let mut diverged = Rig::new(130, SAMPLES, Path::chosen());
    diverged.hidden_td.fill(f32::NAN);
    for (hidden, samples) in WIDTHS.into_iter().flat_map(|hidden| [(hidden, 0), (hidden, SAMPLES)]) {
        let in_a_team = || {
            join_team(Rc::new(EagerTeam(3)));
            Rig::new(hidden, samples, Path::chosen()).pass(5)
        };
        let expected = std::thread::scope(|scope| scope.spawn(in_a_team).join().unwrap());
        for path in Path::available() {
            assert!(diverged.pass(0)[1][0].is_nan());
            assert!(Rig::new(hidden, samples, path).pass(5) == expected, "{path}, {hidden}, {samples}");
        }
    }
}

#[test]
fn a_vocabulary_that_is_small_for_the_sample_gets_the_exact_pass() {
    let pass = |samples| Rig::new(WIDTHS[0], samples, Path::chosen()).pass(0);
    assert!(pass(VOCAB / 16 + 1) == pass(0) && pass(VOCAB / 16) != pass(0));
}

#[test]
fn the_checksum_covers_the_weights_that_a_sample_reads() {
    let mut rig = Rig::new(WIDTHS[1], SAMPLES, Path::chosen());
    let mut checksum_with = |last| {
        let (mut matrix, mut checksum) = (vec![0.0; VOCAB * WIDTHS[1] - 1], Checksum::default());
        matrix.push(last);
        rig.head.backward = load(&rig.model, &matrix).backward;
        rig.head.add_to(&mut checksum);
        checksum.finish()
    };
    assert_ne!(checksum_with(0.0), checksum_with(1.0));
}
