//! One step of one layer's controller, on one rank.
//!
//! It is made from the saved state and hands back the next, so that Python keeps plain bytes, which
//! copy, pickle and save as any other part of a model does. Python does the sums over ranks.

use numpy::{PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray1, PyReadonlyArray2, PyUntypedArrayMethods};
use pyo3::prelude::*;
use trimtab_balance::{BalanceConfig, Controller, Shape, Steering};

use crate::value_error;

type Words<'py> = Bound<'py, PyArray1<i64>>;

#[pyclass(module = "trimtab._native")]
pub struct Step {
    controller: Controller,
    steering: Steering,
    shape: Shape,
    step: u64,
    /// This rank's demand for each expert, and then its statistics of the step.
    totals: Vec<i64>,
}

#[pymethods]
impl Step {
    #[new]
    #[pyo3(signature = (*, balance, state, bias, top_k, seed, layer, step, tokens))]
    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn new(
        balance: &str,
        state: &[u8],
        bias: Vec<f32>,
        top_k: usize,
        seed: u64,
        layer: usize,
        step: u64,
        tokens: usize,
    ) -> PyResult<Self> {
        let config: BalanceConfig = toml::from_str(balance).map_err(value_error)?;
        config.validate().map_err(value_error)?;
        let shape = Shape { experts: bias.len(), top_k, group_limit: None, seed, layer };
        let mut controller = match state {
            [] => Controller::new(&config, shape),
            saved => Controller::from_bytes(&config, shape, saved).map_err(value_error)?,
        };
        controller.set_bias(&bias);
        let totals = vec![0; shape.experts + controller.step_words()];
        Ok(Self { steering: controller.steering(step, tokens), controller, shape, step, totals })
    }

    /// The bias that routes the current routing round.
    fn bias<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<f32>> {
        PyArray1::from_slice(py, self.steering.bias())
    }

    /// Routes this rank's rows of a routing round. Returns their experts, and statistics to sum over ranks.
    fn choose<'py>(
        &mut self,
        py: Python<'py>,
        scores: PyReadonlyArray2<'py, f32>,
        first_token: u64,
    ) -> PyResult<(Bound<'py, PyArray2<i64>>, Words<'py>)> {
        let (rows, Shape { experts, top_k, .. }) = (scores.shape()[0], self.shape);
        let (mut chosen, mut round_stats) = (vec![0; rows * top_k], vec![0; self.controller.round_words()]);
        let (demand, step_stats) = self.totals.split_at_mut(experts);
        let (scores, steering) = (scores.as_slice()?, &self.steering);
        py.detach(|| steering.choose(scores, first_token, &mut chosen, &mut round_stats, step_stats));
        chosen.iter().for_each(|expert| demand[*expert as usize] += 1);
        let chosen = PyArray1::from_iter(py, chosen.into_iter().map(i64::from)).reshape([rows, top_k])?;
        Ok((chosen, PyArray1::from_vec(py, round_stats)))
    }

    /// Ends a routing round, given its statistics summed over ranks.
    fn correct_bias(&mut self, round_stats: PyReadonlyArray1<'_, i64>) -> PyResult<()> {
        self.steering.correct_bias(round_stats.as_slice()?);
        Ok(())
    }

    /// What this rank adds to the step's sum. Exactly one rank `reports`.
    fn totals<'py>(&self, py: Python<'py>, reports: bool) -> Words<'py> {
        let mut totals = self.totals.clone();
        if reports {
            self.steering.report(&mut totals[self.shape.experts..]);
        }
        PyArray1::from_vec(py, totals)
    }

    /// Ends the step, given `totals` summed over ranks. Returns the next state and bias.
    fn finish(&mut self, totals: PyReadonlyArray1<'_, i64>) -> PyResult<(Vec<u8>, Vec<f32>)> {
        let (demand, step_stats) = totals.as_slice()?.split_at(self.shape.experts);
        let demand: Vec<u64> = demand.iter().map(|count| *count as u64).collect();
        self.controller.finish_step(self.step, &demand, step_stats);
        Ok((self.controller.to_bytes(), self.controller.bias().to_vec()))
    }
}
