//! A job's weights as the tensors of a model folder, and reading those that its `[init]` section names.

use std::collections::BTreeSet;

use trimtab_data::Opener;
use trimtab_model::weights::{
    AdapterFolder, ModelFolder, OwnModel, TensorList, TensorSum, Vector, with_twin_experts,
};
use trimtab_model::{ChunkId, ModelConfig, ModelLayout, Role, hugging_face};

use crate::earlier_exports::ExportChanges;
use crate::{InitConfig, Job, JobError, JobSpec, Routers};

/// See `route_as_before_the_guard` in `python/trimtab/torch/_model.py`.
const FIRST_NUMERICS_THAT_UNMASKS_GATES: u32 = 6;

/// A share of the digest of imported weights. Shares add word by word, with wrapping.
pub type ImportSum = [i64; 2];

impl JobSpec {
    /// The tensors of an export, in order, for data with `vocab` tokens.
    pub fn tensors(&self, vocab: usize) -> Result<TensorList, JobError> {
        Ok(self
            .own_model()?
            .map_or_else(|| trimtab_model::weights::tensors(&self.model, vocab), |it| it.tensors()))
    }

    /// The names of those that no export rounds, beside the selection biases. Small differences in a router choose the experts.
    pub(crate) fn exact_tensors(&self, vocab: usize) -> Result<BTreeSet<String>, JobError> {
        let native = || ModelLayout::new(&self.model, vocab).names_of_exact_tensors();
        Ok(self.own_model()?.map_or_else(native, |it| it.router_tensors()))
    }
}

impl Job {
    /// The contents of `config.json`, in the export of a step that version `numerics` of the arithmetic computed.
    pub fn config_json(
        &self,
        stop_tokens: impl IntoIterator<Item = u32>,
        numerics: u32,
    ) -> Result<Vec<u8>, JobError> {
        let twin = with_twin_experts(&self.spec.model);
        let native = || hugging_face::config_json(twin.as_ref().unwrap_or(&self.spec.model), self.vocab);
        let mut config = self.spec.own_model()?.map_or_else(native, |it| it.config());
        let predates_guard = self.spec.probe().is_some_and(|probe| probe.observed.is_none());
        if let Some(keys) = config.get_mut("trimtab").and_then(|it| it.as_object_mut())
            && predates_guard
            && numerics >= FIRST_NUMERICS_THAT_UNMASKS_GATES
        {
            keys.insert("unmasks_gates".into(), true.into());
        }
        let (base, stop_tokens) = (self.spec.base.clone().unwrap_or_default(), Vec::from_iter(stop_tokens));
        Ok(trimtab_model::weights::config_json(config, &base, self.spec.model.seq_len, &stop_tokens))
    }

    /// Opens the folder of `[init]`, if the job has one. No weights are read yet.
    pub fn import(&self, opener: &Opener) -> Result<Option<Import>, JobError> {
        let Some(init) = self.spec.init.clone() else { return Ok(None) };
        let folder = init.open(&self.spec, self.vocab, opener)?;
        let layout = match self.spec.own_model()?.zip(self.spec.probe()) {
            Some((model, probe)) => Layout::Own(model, probe.chunks.iter().map(|it| it[0]).collect()),
            None => Layout::Native(self.native().layout()),
        };
        let changes = ExportChanges::of(&self.spec, self.vocab, &folder)?;
        let adapter = init.open_adapter(&self.spec, self.vocab, opener)?.map(|(folder, _)| folder);
        Ok(Some(Import { init, folder, adapter, changes, model: self.spec.model.clone(), layout }))
    }
}

/// Reads a job's initial weights one checkpoint chunk at a time, so that no host holds more than it owns.
#[derive(Debug)]
pub struct Import {
    init: InitConfig,
    folder: ModelFolder,
    adapter: Option<AdapterFolder>,
    changes: ExportChanges,
    model: ModelConfig,
    layout: Layout,
}

#[derive(Debug)]
enum Layout {
    Native(ModelLayout),
    /// With the number of weights in each dense chunk.
    Own(OwnModel, Vec<usize>),
}

impl Import {
    /// Whether the folders have a chunk's weights. Without `init.adapter`, adapters are drawn from the seed.
    pub fn has(&self, chunk: ChunkId) -> bool {
        let Layout::Native(layout) = &self.layout else { return true };
        self.adapter.is_some() || !layout.is_of_adapters(chunk)
    }

    /// Reads exactly the weights of one chunk.
    pub fn weights(&self, chunk: ChunkId, weights: &mut [f32]) -> Result<ImportSum, JobError> {
        match (&self.layout, chunk) {
            (Layout::Native(layout), _) => {
                let mut sum = TensorSum::default();
                for part in layout
                    .parts_of(chunk)
                    .filter(|it| it.role != Role::RouterInput && !it.role.is_of_adapter())
                {
                    sum +=
                        self.folder.read(&part.name, &part.shape, part.first, &mut weights[part.in_chunk])?;
                }
                layout.unpublish(chunk, weights);
                if let Some(adapter) = &self.adapter {
                    sum += adapter
                        .read(layout, self.model.experts, chunk, weights)
                        .map_err(JobError::Adapter)?;
                }
                Ok(sum.0)
            }
            (
                Layout::Own(model, _),
                ChunkId::Expert { layer, expert } | ChunkId::Adapters { layer, expert },
            ) => self.read(model, Vector::Expert(layer, expert), 0, weights),
            (Layout::Own(model, chunks), ChunkId::Dense { index, .. }) => {
                self.read(model, Vector::Dense, chunks[..index].iter().sum(), &mut weights[..chunks[index]])
            }
        }
    }

    /// Reads the routing bias of one MoE layer. It is zeros if the model has none.
    pub fn bias(&self, layer: usize) -> Result<(Vec<f32>, ImportSum), JobError> {
        let mut bias = vec![0.0; self.model.experts];
        let sum = match &self.layout {
            Layout::Own(model, _) => self.read(model, Vector::Bias(layer), 0, &mut bias)?,
            Layout::Native(layout) => match layout.bias_tensor(layer) {
                Some((name, shape)) => self.folder.read(&name, &shape, 0, &mut bias)?.0,
                None => ImportSum::default(),
            },
        };
        Ok((bias, sum))
    }

    /// Fails unless `sum`, over every chunk and every bias once, shows that the values read are the job's, or
    /// would be [`Self::with_rounded_routers`].
    pub fn check(&self, sum: ImportSum) -> Result<Routers, JobError> {
        self.changes.reading_for(&self.init, &self.folder, TensorSum(sum))
    }

    /// For a job that began from an export whose routers were rounded, and which has been made again since.
    pub fn with_rounded_routers(self, routers: Routers) -> Self {
        Self { folder: self.folder.with_rounded(&self.changes.rounded_for(routers)), ..self }
    }

    /// Fills `values` with those of `vector` from index `start` on.
    fn read(
        &self,
        model: &OwnModel,
        vector: Vector,
        start: usize,
        values: &mut [f32],
    ) -> Result<ImportSum, JobError> {
        let mut sum = TensorSum::default();
        for part in model.parts_of(vector) {
            let (from, to) = (part.in_vector.start.max(start), part.in_vector.end.min(start + values.len()));
            if from < to && (!part.is_added || self.folder.has(&part.name)) {
                let first = part.first + from - part.in_vector.start;
                sum += self.folder.read(
                    &part.name,
                    &part.shape,
                    first,
                    &mut values[from - start..to - start],
                )?;
            }
        }
        Ok(sum.0)
    }
}
