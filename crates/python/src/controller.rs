//! One layer's controller on one rank, for the length of a step.
//!
//! A step begins from the saved state and hands back the next, so that Python keeps plain bytes, which
//! copy, pickle and save as any other part of a model does. Python does the sums over ranks.

use numpy::{PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray1, PyReadonlyArray2, PyUntypedArrayMethods};
use pyo3::prelude::*;
use trimtab_balance::{self as balance, BalanceConfig, CountLag, GroupLimit, Overflow, Shape, Steering};

use crate::value_error;

type Words<'py> = Bound<'py, PyArray1<i64>>;
type Choices<'py> = Bound<'py, PyArray2<i64>>;
type StateAndBias<'py> = (Bound<'py, PyArray1<u8>>, Bound<'py, PyArray1<f32>>);

/// Where each routing round's run of positions starts, and where the last ends.
#[pyfunction]
pub fn round_edges(positions: usize, rounds: usize) -> Vec<usize> {
    (0..rounds)
        .map(|round| balance::round_positions(positions, rounds, round).start)
        .chain([positions])
        .collect()
}

/// Here an assignment that finds no room is still computed, so its group counts toward the limit. A token therefore leaves
/// full groups only if all its choices then find room.
fn reroute_within_limit(
    scores_te: &[f32],
    bias_e: &[f32],
    limit: Option<GroupLimit>,
    chosen_tk: &mut [u32],
    room_e: &mut [u64],
) -> u64 {
    let Some(limit) = limit.filter(|it| it.leaves_full_groups && !chosen_tk.is_empty()) else {
        return balance::reroute(scores_te, bias_e, limit, chosen_tk, room_e);
    };
    let top_k = chosen_tk.len() / (scores_te.len() / bias_e.len());
    let of_token = |(scores_e, chosen_k): (&[f32], &mut [u32])| {
        let (mut tried_k, mut left_e) = (chosen_k.to_vec(), room_e.to_vec());
        let rerouted = balance::reroute(scores_e, bias_e, Some(limit), &mut tried_k, &mut left_e);
        if tried_k.iter().any(|&expert| room_e[expert as usize] == 0) {
            let staying = GroupLimit { leaves_full_groups: false, ..limit };
            return balance::reroute(scores_e, bias_e, Some(staying), chosen_k, room_e);
        }
        chosen_k.copy_from_slice(&tried_k);
        room_e.copy_from_slice(&left_e);
        rerouted
    };
    scores_te.chunks(bias_e.len()).zip(chosen_tk.chunks_mut(top_k)).map(of_token).sum()
}

#[pyclass(module = "trimtab._native")]
pub struct Controller {
    config: BalanceConfig,
    shape: Shape,
    controller: balance::Controller,
    steering: Steering,
    step: u64,
    capacity: u64,
    /// The balance group's assignments so far: for each expert its demand, then its load after rerouting, and
    /// last the number rerouted.
    counts: Vec<i64>,
    /// What this rank's last rerouting adds to those. The others learn of it with the next round's statistics.
    unshared_counts: Vec<i64>,
    /// This rank's statistics of the step.
    step_stats: Vec<i64>,
}

#[pymethods]
impl Controller {
    #[new]
    fn new(
        balance: &str,
        experts: usize,
        top_k: usize,
        groups: Option<(usize, usize)>,
        seed: u64,
        layer: usize,
    ) -> PyResult<Self> {
        let mut keys: toml::Table = balance.parse().map_err(value_error)?;
        // A router in a user's own loop is no job, so it names the rules that it goes without.
        let mut follows = |rule| keys.remove(rule).map_or(Ok(true), |it| it.try_into()).map_err(value_error);
        let (leaves_full_groups, moves_whole_tokens) =
            (follows("leaves_full_groups")?, follows("moves_whole_tokens")?);
        let config: BalanceConfig = keys.try_into().map_err(value_error)?;
        config.validate().map_err(value_error)?;
        if !(1..=experts).contains(&top_k) {
            return Err(value_error(format!("top_k is {top_k}; it must be from 1 to the {experts} experts")));
        }
        let group_limit = groups.map(|(groups, top_groups)| GroupLimit {
            groups,
            top_groups,
            ranks_by_best: false,
            leaves_full_groups,
            moves_whole_tokens,
        });
        if group_limit.is_some_and(|limit| !limit.suits(experts, top_k)) {
            return Err(value_error("groups must have 2 or more experts each, and top_groups top_k in all"));
        }
        let shape = Shape { experts, top_k, group_limit, seed, layer };
        let controller = balance::Controller::new(&config, shape);
        let (steering, step_stats) = (controller.steering(1, 0), vec![0; controller.step_words()]);
        Ok(Self {
            config,
            shape,
            controller,
            steering,
            step: 1,
            capacity: 0,
            counts: vec![0; 2 * experts + 1],
            unshared_counts: vec![0; 2 * experts + 1],
            step_stats,
        })
    }

    /// The longest that the state gets: with as many counts on their way as can be, and the largest step numbers.
    /// Saved buffers have this length, so it must not change. A watch for bursts fits in what real step numbers leave.
    fn state_bytes_max(&self) -> usize {
        let lag = self.config.count_lag.longest();
        let config = BalanceConfig { count_lag: CountLag::Fixed(lag), ..self.config.clone() };
        let mut controller = balance::Controller::new(&config, self.shape);
        let (demand, step_stats) = (vec![1; self.shape.experts], vec![0; controller.step_words()]);
        for step in 0..=u64::from(lag) {
            controller.finish_step((1 << 63) + step, &demand, &step_stats);
        }
        controller.to_bytes().len()
    }

    /// Call it once, before any routing. `state` is empty if only the bias was saved.
    fn begin_step(&mut self, step: u64, state: &[u8], bias: Vec<f32>) -> PyResult<()> {
        if !state.is_empty() {
            self.controller =
                balance::Controller::from_bytes(&self.config, self.shape, state).map_err(value_error)?;
        }
        if bias.len() != self.shape.experts {
            return Err(value_error(format!("the bias must have {} values", self.shape.experts)));
        }
        self.controller.set_bias(&bias);
        (self.steering, self.step) = (self.controller.steering(step, 0), step);
        Ok(())
    }

    /// Says how many tokens the balance group will have routed by the end of the step, as far as is known.
    fn expect_tokens(&mut self, tokens: usize) {
        self.steering.expect_tokens(tokens);
        let Shape { experts, top_k, .. } = self.shape;
        self.capacity = balance::capacity(self.config.capacity_factor, tokens as u64, top_k, experts);
    }

    /// Chooses by biased score alone, and counts nothing.
    fn top_k<'py>(&self, py: Python<'py>, scores: PyReadonlyArray2<'py, f32>) -> PyResult<Choices<'py>> {
        let mut chosen = vec![0; scores.shape()[0] * self.shape.top_k];
        self.steering.choose_for_evaluation(scores.as_slice()?, &mut chosen);
        self.choices(py, &chosen)
    }

    /// Chooses for the rows that `rank` of the balance group's `ranks` has in a routing round.
    ///
    /// Returns their experts, and statistics to sum over the group: counts, the controller's, and each rank's demand.
    fn choose<'py>(
        &mut self,
        py: Python<'py>,
        scores: PyReadonlyArray2<'py, f32>,
        first_token: u64,
        rank: usize,
        ranks: usize,
    ) -> PyResult<(Bound<'py, PyArray1<u32>>, Words<'py>)> {
        let experts = self.shape.experts;
        let mut chosen = vec![0; scores.shape()[0] * self.shape.top_k];
        let mut counts = std::mem::replace(&mut self.unshared_counts, vec![0; self.counts.len()]);
        let (mut round_stats, mut demands) =
            (vec![0; self.controller.round_words()], vec![0; ranks * experts]);
        let (scores, steering, step_stats) = (scores.as_slice()?, &self.steering, &mut self.step_stats);
        if self.config.is_on_logits() && scores.iter().any(|&score| score < 0.0) {
            return Err(value_error("with steer.logits the scores must not be negative; pass probabilities"));
        }
        py.detach(|| steering.choose(scores, first_token, &mut chosen, &mut round_stats, step_stats));
        for expert in chosen.iter().map(|&expert| expert as usize) {
            counts[expert] += 1;
            demands[rank * experts + expert] += 1;
        }
        Ok((PyArray1::from_vec(py, chosen), PyArray1::from_vec(py, [counts, round_stats, demands].concat())))
    }

    /// Given the summed statistics, reroutes this rank's choices and returns them, and corrects the bias.
    ///
    /// A rank gets the room that the lower ranks' choices leave. It cannot know what they reroute at the same time.
    fn end_round<'py>(
        &mut self,
        py: Python<'py>,
        scores: PyReadonlyArray2<'py, f32>,
        chosen: PyReadonlyArray1<'py, u32>,
        stats: PyReadonlyArray1<'py, i64>,
        rank: usize,
    ) -> PyResult<Choices<'py>> {
        let (experts, mut chosen) = (self.shape.experts, chosen.to_vec()?);
        let (counts, rest) = stats.as_slice()?.split_at(self.counts.len());
        let (round_stats, demands) = rest.split_at(self.controller.round_words());
        self.counts.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
        if self.config.overflow == Overflow::Reroute {
            let room = |expert: usize| {
                let of_lower_ranks: i64 = (0..rank).map(|lower| demands[lower * experts + expert]).sum();
                self.capacity.saturating_sub((self.counts[experts + expert] + of_lower_ranks) as u64)
            };
            let (mut room, limit) = (Vec::from_iter((0..experts).map(room)), self.shape.group_limit);
            let ranked = self.steering.on_scale_of_bias(scores.as_slice()?);
            self.unshared_counts[2 * experts] =
                reroute_within_limit(&ranked, self.steering.bias(), limit, &mut chosen, &mut room) as i64;
        }
        chosen.iter().for_each(|&expert| self.unshared_counts[experts + expert as usize] += 1);
        self.steering.correct_bias(round_stats);
        self.choices(py, &chosen)
    }

    /// Each expert's demand so far, then each one's load, and last the number of assignments rerouted.
    fn counts<'py>(&self, py: Python<'py>) -> Words<'py> {
        PyArray1::from_slice(py, &self.counts)
    }

    /// What this rank adds to the step's sum over all ranks. Exactly one rank of each balance group `reports`.
    fn totals<'py>(&self, py: Python<'py>, reports: bool) -> Words<'py> {
        let (mut demand, mut step_stats) = (vec![0; self.shape.experts], self.step_stats.clone());
        if reports {
            demand.copy_from_slice(&self.counts[..self.shape.experts]);
            self.steering.report(&mut step_stats);
        }
        PyArray1::from_vec(py, [demand, step_stats].concat())
    }

    /// Ends the step, given `totals` summed over all ranks. Returns the next state and bias.
    fn finish_step<'py>(
        &mut self,
        py: Python<'py>,
        totals: PyReadonlyArray1<'py, i64>,
    ) -> PyResult<StateAndBias<'py>> {
        let (demand, step_stats) = totals.as_slice()?.split_at(self.shape.experts);
        let demand: Vec<u64> = demand.iter().map(|count| *count as u64).collect();
        // A step of nothing but padding has measured nothing.
        if demand.iter().any(|count| *count > 0) {
            self.controller.finish_step(self.step, &demand, step_stats);
        }
        let state = PyArray1::from_vec(py, self.controller.to_bytes());
        Ok((state, PyArray1::from_slice(py, self.controller.bias())))
    }
}

impl Controller {
    fn choices<'py>(&self, py: Python<'py>, chosen: &[u32]) -> PyResult<Choices<'py>> {
        let top_k = self.shape.top_k;
        PyArray1::from_iter(py, chosen.iter().copied().map(i64::from)).reshape([chosen.len() / top_k, top_k])
    }
}
