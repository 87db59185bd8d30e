//! transformers' classes with sigmoid gates cannot run with one routed expert, since they take the best two of each group.
//!
//! Such a model is exported with that expert twice, and with its row of the router and its bias twice. Whichever
//! twin a token goes to, the output is the same.

use std::ops::Range;

use super::TensorList;
use crate::{Gate, ModelConfig};

const FIRST: &str = ".mlp.experts.0.";
const SECOND: &str = ".mlp.experts.1.";

/// The model as its export describes it, if that has twin experts.
pub fn with_twin_experts(config: &ModelConfig) -> Option<ModelConfig> {
    (config.gate == Gate::Sigmoid && config.experts == 1)
        .then(|| ModelConfig { experts: 2, ..config.clone() })
}

/// The tensors of such an export, given the model's own. Their values are these ranges of the latter's, end to end.
pub fn twin_tensors(tensors: TensorList) -> (TensorList, Vec<Range<usize>>) {
    let (mut exported, mut ranges, mut end) = (Vec::new(), Vec::new(), 0);
    for (name, mut shape) in tensors {
        let values = end..end + shape.iter().product::<usize>();
        end = values.end;
        if let Some(twin) = twin_of(&name) {
            exported.push((twin, shape.clone()));
            ranges.push(values.clone());
        } else if has_a_row_for_each_expert(&name) {
            shape[0] = 2;
            ranges.push(values.clone());
        }
        exported.push((name, shape));
        ranges.push(values);
    }
    (exported, ranges)
}

/// The name of the second expert's tensor, if this is the first's.
pub(super) fn twin_of(name: &str) -> Option<String> {
    name.contains(FIRST).then(|| name.replace(FIRST, SECOND))
}

pub(super) fn has_a_row_for_each_expert(name: &str) -> bool {
    name.ends_with(".mlp.gate.weight") || name.ends_with(".mlp.gate.e_score_correction_bias")
}
