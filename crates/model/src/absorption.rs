//! Moves the controller's bias into a router's weights, for a class that has no selection bias.
//!
//! Only jobs without rule 16384 do this. Nothing bounds what they add up, and a long job can ruin its routers so.
//!
//! Nearly every token's input has the same component along the batch's mean, so a router's weights in that direction act
//! as a bias on its logits. Each update adds a share of `bias / p` to them, where `p` is the mean score of a token's
//! weakest choice, and the controller gives up the same share. A bias on the logits needs no such `p`.
//! `journal/decisions/models/absorbing-the-bias.md` has the measurements.
//!
//! Invariant: all that an update needs is added up as a part of the gradient. So it is the same on any hosts, and the
//! gradient log replays it.

use crate::ABSORBED_BIAS_SHARE;

/// What the sums of a router's input are multiplied by. At this size they fit the scales that suit a gradient, and the
/// finest step of the integer sums still resolves the mean of thousands of token chunks to 1%.
pub const INPUT_SCALE: f32 = 1.0 / (1 << 15) as f32;
/// A bias and an offset of the logit are alike only while both are small.
const OFFSET_MAX: f32 = 2.0;
/// Along a shorter mean, the weights would add more noise than offset to a token's logit.
const SQUARED_MEAN_MIN: f64 = 1.0;

/// What a token chunk adds before the sums of the router's input: each expert's offset and then 1, for each token.
pub fn offset_sums(bias_e: &[f32], scores_tk: &[f32], top_k: usize) -> Vec<f32> {
    let by_token = scores_tk.chunks_exact(top_k);
    let tokens = by_token.len() as f32;
    let weakest = by_token.map(|scores| scores.iter().copied().fold(1.0, f32::min)).sum::<f32>() / tokens;
    sums_of_offsets(bias_e, weakest.max(f32::MIN_POSITIVE), tokens)
}

/// The same for a bias of which `bias_per_logit` is worth one logit.
pub fn sums_of_offsets(bias_e: &[f32], bias_per_logit: f32, tokens: f32) -> Vec<f32> {
    let offset = |bias: &f32| (bias / bias_per_logit).clamp(-OFFSET_MAX, OFFSET_MAX);
    bias_e.iter().map(offset).chain([1.0]).map(|value| value * tokens * INPUT_SCALE).collect()
}

/// Fits a token chunk's [`offset_sums`] to inputs of any size, of which many may point away from their mean.
pub struct Fit {
    /// The mean of the inputs' root mean squares.
    size: f32,
    /// What the mean token of each expert gains of an offset, from -1 to 1.
    gains_e: Vec<f32>,
}

impl Fit {
    /// `experts_tk` are the tokens' choices.
    pub fn new(inputs_td: &[f32], experts_tk: &[u32], hidden: usize, experts: usize) -> Self {
        let (inputs, tokens) = (|| inputs_td.chunks_exact(hidden), inputs_td.len() / hidden);
        let mut sum_d = vec![0.0; hidden];
        for input_d in inputs() {
            sum_d.iter_mut().zip(input_d).for_each(|(sum, &input)| *sum += f64::from(input));
        }
        let (mut size, mut total, mut along_e) = (0.0, 0.0, vec![(0.0, 0.0); experts]);
        for (input_d, experts_k) in inputs().zip(experts_tk.chunks_exact(experts_tk.len() / tokens)) {
            let input_d = || input_d.iter().map(|&it| f64::from(it));
            let squared = input_d().map(|it| it * it).sum::<f64>();
            // Along the sum of the other tokens, since in a small chunk its own part would outweigh theirs.
            let along = input_d().zip(&sum_d).map(|(it, sum)| it * sum).sum::<f64>() - squared;
            (size, total) = (size + (squared / hidden as f64).sqrt(), total + along);
            for &expert in experts_k {
                if let Some((sum, count)) = along_e.get_mut(expert as usize) {
                    (*sum, *count) = (*sum + along, *count + 1.0);
                }
            }
        }
        let gain = |(sum, count): (f64, f64)| match count > 0.0 && total > 0.0 {
            true => (sum / count / (total / tokens as f64)).clamp(-1.0, 1.0) as f32,
            false => 1.0,
        };
        Self { size: (size / tokens as f64) as f32, gains_e: along_e.into_iter().map(gain).collect() }
    }

    /// Weighs each offset by its gain. An expert that is lowered along the mean is left with the tokens that point away
    /// from it, and to lower it further would raise it for those, without end.
    ///
    /// Each token also counts as `size`. That cancels between the offsets and their direction, but for the floor of the
    /// mean's length, which thus follows the inputs' own.
    pub fn apply(&self, offset_sums: &mut [f32]) {
        let factors = self.gains_e.iter().chain([&self.size]);
        offset_sums.iter_mut().zip(factors).for_each(|(sum, factor)| *sum *= factor);
    }
}

/// The part of an expert's `bias` that an update takes over, and that the controller therefore gives up.
///
/// A bias on the logits can be many times the greatest offset. To give up a share of all of it would start each step far off.
pub fn absorbed(bias: f32, logits_per_bias: Option<f32>) -> f32 {
    let most = logits_per_bias.map_or(f32::INFINITY, |logits| OFFSET_MAX / logits);
    bias.clamp(-most, most) * ABSORBED_BIAS_SHARE
}

/// A step's offset of each expert's logit, and what raises a logit by 1 when it is added to that expert's weights.
///
/// `sums` are the step's [`offset_sums`], and then those of the router's input. Without any, it is `None`.
pub fn offsets_and_direction(sums: &[f32], experts: usize) -> Option<(Vec<f32>, Vec<f32>)> {
    let (offsets_e, unit, sum_d) = (&sums[..experts], f64::from(sums[experts]), &sums[experts + 1..]);
    if unit <= 0.0 {
        return None;
    }
    let mean_d = || sum_d.iter().map(|&sum| f64::from(sum) / unit);
    let squared_mean = mean_d().map(|mean| mean * mean).sum::<f64>().max(SQUARED_MEAN_MIN);
    let offsets_e = offsets_e.iter().map(|&sum| ABSORBED_BIAS_SHARE * (f64::from(sum) / unit) as f32);
    Some((offsets_e.collect(), mean_d().map(|mean| (mean / squared_mean) as f32).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_controller_gives_up_as_many_logits_as_the_router_takes_over() {
        let bias_e = [-0.6, -0.01, 0.0, 0.03, 0.2];
        let sums = [sums_of_offsets(&bias_e, 1.0 / 32.0, 100.0), vec![1.0]].concat();
        let (offsets_e, _) = offsets_and_direction(&sums, bias_e.len()).unwrap();
        for (bias, offset) in bias_e.into_iter().zip(offsets_e) {
            assert!((32.0 * absorbed(bias, Some(32.0)) - offset).abs() < 1e-6, "{bias}");
        }
    }

    #[test]
    fn the_logits_gain_the_same_whatever_the_size_of_the_inputs() {
        // The first mean is below the floor, and so gets a quarter of its offset.
        for (mean, expected) in [(0.5, 0.025), (3.0, 0.1)] {
            for size in [0.02, 1.0, 30.0] {
                let mut offsets = sums_of_offsets(&[1.0], 1.0, 100.0);
                Fit::new(&[size; 100], &[0; 100], 1, 1).apply(&mut offsets);
                let sums = [offsets, vec![100.0 * mean * size * INPUT_SCALE]].concat();
                let (offsets_e, direction_d) = offsets_and_direction(&sums, 1).unwrap();
                let gain = offsets_e[0] * direction_d[0] * mean * size;
                assert!((gain - expected).abs() < 1e-6, "{mean}, {size}: {gain}");
            }
        }
    }

    #[test]
    fn a_busy_expert_is_lowered_for_its_own_tokens_even_if_they_point_away_from_the_mean() {
        let (inputs_t, experts_t) = ([4.0, 4.0, 4.0, -2.0], [0, 0, 0, 1]);
        let mut offsets = sums_of_offsets(&[0.0, -1.0], 1.0, 4.0);
        Fit::new(&inputs_t, &experts_t, 1, 2).apply(&mut offsets);
        let sums = [offsets, vec![10.0 * INPUT_SCALE]].concat();
        let (offsets_e, direction_d) = offsets_and_direction(&sums, 2).unwrap();
        assert!(offsets_e[1] * direction_d[0] * inputs_t[3] < 0.0);
    }
}
