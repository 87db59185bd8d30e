//! A fixed piece of work, by which hosts find out whether they compute a model with the same bits.

use std::sync::Arc;

use bytemuck::cast_slice;
use trimtab_model::{
    ChunkId, Directions, Engine, EngineError, Examples, ExpertUnits, MoeGradient, Parameters, PassOptions,
    UnitGradient, Weights, chosen_scores,
};
use trimtab_numerics::Random;

use crate::TorchEngine;

const UNIT: u64 = 1;
/// The model is told step 1, and what it prints is left out.
const STEP: u64 = 0;

impl TorchEngine {
    /// Hashes the initial weights, a short pass, an expert chunk of each layer and two updates.
    pub fn self_test(&self) -> Result<blake3::Hash, EngineError> {
        let (job, model, mut hasher) = (&self.0.job, self.description(), blake3::Hasher::new());
        let initial_state = |chunk| {
            let size = model.size_of(chunk);
            let mut state = vec![0.0; size.state_values];
            self.initial_weights(chunk, &mut state[..size.parameters]).map(|()| state)
        };
        let mut dense = Vec::new();
        for (index, size) in model.stages[0].chunks.iter().enumerate() {
            dense.extend(&initial_state(ChunkId::Dense { stage: 0, index })?[..size.parameters]);
        }
        hasher.update(cast_slice(&dense));
        let stages = [self.load_stage(0, &Parameters::exact(&dense), Directions::Both)?];

        // Another shape than a token chunk's would have to be compiled too.
        let tokens =
            if job.torch.compile { job.chunk_sequences * job.model.seq_len } else { job.trial_seq_len() };
        let random = Random::new(job.seed, "self-test");
        let text: Vec<u32> =
            (0..=tokens as u64).map(|at| (random.bits(at) % job.vocab as u64) as u32).collect();
        let options = PassOptions {
            unit: UNIT,
            step: STEP,
            training: true,
            recompute: false,
            target_share: 1.0,
            checks_model: false,
        };
        let mut pass =
            self.begin_pass(Examples::unmasked(text[..tokens].to_vec(), text[1..].to_vec()), options);
        let rows = job.expert_chunk_rows.min(tokens);
        for layer in 0..model.moe_layers() {
            pass.forward(&stages, layer)?;
            let mut scores_te = vec![0.0; tokens * model.experts];
            pass.score(&stages, &Vec::from_iter(0..tokens as u32), &mut scores_te);
            hasher.update(cast_slice(&scores_te));
            let experts_tk = Vec::from_iter((0..tokens * model.top_k).map(|at| (at % model.experts) as u32));
            pass.set_choices(
                &experts_tk,
                &Vec::from_iter(chosen_scores(&scores_te, &experts_tk, model.top_k)),
            )?;
            let (chunk, mut rows_td) = (ChunkId::Expert { layer, expert: 0 }, pass.expert_inputs().to_vec());
            let mut state = initial_state(chunk)?;
            let weights = state[..model.expert.parameters].to_vec();
            let expert: Arc<dyn Weights> =
                self.load_expert(layer, 0, &Parameters::exact(&weights), Directions::Both)?;
            let (inputs_rd, rows_rd) =
                (&pass.expert_inputs()[..rows * model.hidden], &mut rows_td[..rows * model.hidden]);
            self.expert_forward(&*expert, &ExpertUnits::one(UNIT), inputs_rd, rows_rd)?;
            let (outcome, checksum) = UnitGradient::discarded().with_checksum(|gradient| {
                self.expert_backward(
                    &*expert,
                    &ExpertUnits::one(UNIT),
                    inputs_rd,
                    rows_rd,
                    &mut vec![1.0; rows],
                    std::slice::from_mut(gradient),
                )
            });
            outcome?;
            (1..=2).try_for_each(|step| self.update(chunk, step, &weights, &mut state))?;
            hasher.update(&checksum.to_le_bytes()).update(cast_slice(&state)).update(cast_slice(&rows_td));
            pass.add_moe_output(&rows_td)?;
        }
        let (loss, checksum) = UnitGradient::discarded().with_checksum(|gradient| {
            let loss = pass.loss_and_backward(&stages, gradient)?;
            for layer in (0..model.moe_layers()).rev() {
                let (d_inputs_td, d_gates_tk) = (&pass.d_moe_output().to_vec(), &pass.gates()?);
                pass.backward(
                    &stages,
                    layer,
                    MoeGradient { d_inputs_td, d_gates_tk, aux_e: None, bias_e: None },
                    gradient,
                )?;
            }
            Ok::<_, EngineError>(loss)
        });
        Ok(hasher.update(&loss?.to_le_bytes()).update(&checksum.to_le_bytes()).finalize())
    }
}
