//! Folders whose tensors are those of transformers' own `state_dict`, as `save_original_format=False` writes them.
//!
//! There, a layer's experts are stacked in two tensors. Each tensor of the published form is a run of bytes in one of those,
//! so both forms of a model have one digest.

use std::collections::BTreeMap;

use safetensors::tensor::TensorInfo;

use super::TensorList;
use crate::ModelConfig;
use crate::families::{Stacking, Tensors};

/// Where a model with more than text has its language model.
const NESTED: &str = "model.language_model.";

/// Gives such `tensors`, each of which has the number of its shard, the names and the shapes of the published form.
pub(super) fn publish(tensors: &mut BTreeMap<String, (usize, TensorInfo)>, model: &ModelConfig) {
    let Tensors { root, block, router, expert: [gate, up, down], stacking, bias, .. } =
        model.family().class().tensors;
    let ModelConfig { experts, expert_width: width, hidden, .. } = *model;
    // A language model that was loaded by itself from a folder with more than text is saved under that folder's names.
    if root != Tensors::NESTED_ROOT {
        move_language_model(tensors, "", false);
    }
    let blocks = (model.dense_layers..model.layers).flat_map(|layer| {
        [block, Tensors::USUAL.block].map(|own| [own, block].map(|it| format!("{root}.layers.{layer}.{it}")))
    });
    for [own, published] in blocks {
        let mut replace = |name: &str, parts: Vec<String>, shapes| {
            let parts = parts.iter().map(|part| format!("{published}.{part}")).collect();
            replace(tensors, &format!("{own}.{name}"), parts, shapes);
        };
        for (name, projections, [rows, columns]) in [
            ("experts.gate_up_proj", &[gate, up][..], [width, hidden]),
            ("experts.down_proj", &[down], [hidden, width]),
        ] {
            if stacking == Stacking::Modules {
                replace(name, vec![format!("{}.weight", projections[0])], None);
            } else if stacking == Stacking::None {
                let of_expert =
                    |expert| projections.iter().map(move |it| format!("experts.{expert}.{it}.weight"));
                let shapes = ([experts, projections.len() * rows, columns], [rows, columns]);
                replace(name, (0..experts).flat_map(of_expert).collect(), Some(shapes));
            }
        }
        for name in ["gate.weight", "router.weight"] {
            replace(name, vec![format!("{router}.weight")], None);
        }
        if let Some((bias, _)) = bias {
            replace(&format!("gate.{bias}"), vec![bias.into()], None);
        }
    }
}

/// Moves the language model's tensors, whose names follow a `prefix`, below `language_model` or else out of it.
pub(super) fn move_language_model(
    tensors: &mut BTreeMap<String, (usize, TensorInfo)>,
    prefix: &str,
    nests: bool,
) {
    let [from, to] = if nests { ["model.", NESTED] } else { [NESTED, "model."] };
    for name in Vec::from_iter(tensors.keys().cloned()) {
        let rest = name.strip_prefix(prefix).and_then(|it| it.strip_prefix(from));
        if let Some(rest) =
            rest.filter(|it| ["layers.", "embed_tokens.", "norm."].iter().any(|part| it.starts_with(part)))
        {
            replace(tensors, &name, vec![format!("{prefix}{to}{rest}")], None);
        }
    }
}

/// Gives `tensors` the names of those that a class of transformers has `wanted`, and its `other_names`, where that class would
/// load them. A folder may have its language model below `language_model` or not, and its experts stacked or not.
pub(super) fn rename_for<'a>(
    tensors: &mut BTreeMap<String, (usize, TensorInfo)>,
    wanted: &'a TensorList,
    other_names: impl Iterator<Item = &'a String>,
) {
    let spelt_otherwise = |name: &str| match name.strip_prefix(NESTED) {
        Some(rest) => format!("model.{rest}"),
        None => name.replacen("model.", NESTED, 1),
    };
    let names = std::collections::BTreeSet::from_iter(wanted.iter().map(|(name, _)| name).chain(other_names));
    for &name in &names {
        let other = spelt_otherwise(name);
        if !tensors.contains_key(name)
            && !names.contains(&other)
            && let Some(place) = tensors.remove(&other)
        {
            tensors.insert(name.clone(), place);
        }
    }
    for (name, shape) in wanted {
        let missing = |part| name.strip_suffix(part).filter(|_| !tensors.contains_key(name));
        let (block, stacked, projections) =
            match (missing("0.gate_proj.weight"), missing("0.down_proj.weight")) {
                (Some(block), _) => (block, "gate_up_proj", &["gate_proj", "up_proj"][..]),
                (_, Some(block)) => (block, "down_proj", &["down_proj"][..]),
                _ => continue,
            };
        let (stacked, &[rows, columns]) = (format!("{block}{stacked}"), &shape[..]) else { continue };
        let experts = (0..).take_while(|it| names.contains(&format!("{block}{it}.down_proj.weight"))).count();
        let of_expert = |expert| projections.iter().map(move |it| format!("{block}{expert}.{it}.weight"));
        let shapes = ([experts, projections.len() * rows, columns], [rows, columns]);
        for stacked in [spelt_otherwise(&stacked), stacked].iter().filter(|_| experts > 0) {
            replace(tensors, stacked, (0..experts).flat_map(of_expert).collect(), Some(shapes));
        }
    }
}

/// Cuts a tensor into as many equal `parts` as there are, if it has the first of `shapes`. Each part gets the second.
fn replace(
    tensors: &mut BTreeMap<String, (usize, TensorInfo)>,
    name: &str,
    parts: Vec<String>,
    shapes: Option<([usize; 3], [usize; 2])>,
) {
    let Some((shard, whole)) = tensors.get(name).cloned() else { return };
    if shapes.is_some_and(|(shape, _)| whole.shape != shape)
        || parts.iter().any(|it| tensors.contains_key(it))
    {
        return;
    }
    tensors.remove(name);
    let (start, bytes) = (whole.data_offsets.0, (whole.data_offsets.1 - whole.data_offsets.0) / parts.len());
    for (index, part) in parts.into_iter().enumerate() {
        let shape = shapes.map_or(whole.shape.clone(), |(_, shape)| shape.into());
        let data_offsets = (start + index * bytes, start + (index + 1) * bytes);
        tensors.insert(part, (shard, TensorInfo { dtype: whole.dtype, shape, data_offsets }));
    }
}
