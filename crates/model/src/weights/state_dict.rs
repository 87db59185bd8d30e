//! Folders whose tensors are those of transformers' own `state_dict`, as `save_original_format=False` writes them.
//!
//! There, a layer's experts are stacked in two tensors. Each tensor of the published form is a run of bytes in one of those,
//! so both forms of a model have one digest.

use std::collections::BTreeMap;

use safetensors::tensor::TensorInfo;

use crate::ModelConfig;
use crate::families::Tensors;

/// Gives such `tensors`, each of which has the number of its shard, the names and the shapes of the published form.
pub(super) fn publish(tensors: &mut BTreeMap<String, (usize, TensorInfo)>, model: &ModelConfig) {
    let Tensors { block, router, expert: [gate, up, down], stacks_experts, bias, .. } =
        model.family().class().tensors;
    let ModelConfig { experts, expert_width: width, hidden, .. } = *model;
    let blocks = (model.dense_layers..model.layers).flat_map(|layer| {
        [block, Tensors::USUAL.block].map(|own| [own, block].map(|it| format!("model.layers.{layer}.{it}")))
    });
    for [own, published] in blocks {
        // The tensor is cut into as many equal `parts` as there are, if it has the shape that those have together.
        let mut replace = |name: &str, parts: Vec<String>, shapes: Option<([usize; 3], [usize; 2])>| {
            let name = format!("{own}.{name}");
            let Some((shard, whole)) = tensors.get(&name).cloned() else { return };
            let parts = Vec::from_iter(parts.iter().map(|part| format!("{published}.{part}")));
            if shapes.is_some_and(|(shape, _)| whole.shape != shape)
                || parts.iter().any(|it| tensors.contains_key(it))
            {
                return;
            }
            tensors.remove(&name);
            let (start, bytes) =
                (whole.data_offsets.0, (whole.data_offsets.1 - whole.data_offsets.0) / parts.len());
            for (index, part) in parts.into_iter().enumerate() {
                let shape = shapes.map_or(whole.shape.clone(), |(_, shape)| shape.into());
                let data_offsets = (start + index * bytes, start + (index + 1) * bytes);
                tensors.insert(part, (shard, TensorInfo { dtype: whole.dtype, shape, data_offsets }));
            }
        };
        for (name, projections, [rows, columns]) in [
            ("experts.gate_up_proj", &[gate, up][..], [width, hidden]),
            ("experts.down_proj", &[down], [hidden, width]),
        ] {
            if stacks_experts {
                replace(name, vec![format!("{}.weight", projections[0])], None);
            } else {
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
