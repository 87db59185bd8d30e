//! `trimtab upcycle`: turns a dense model's folder into that of a model with experts.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use trimtab_data::StagedFolder;
use trimtab_data::pretrained::copy_tokenizer;
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_model::weights::{ExportFile, ModelFolder, Upcycled};

use crate::hub::HubName;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A Llama, Qwen2 or Qwen3 model: a Hugging Face folder, or OWNER/NAME on the hub
    dense: PathBuf,
    /// The folder to write; new or empty
    out: PathBuf,
    /// Experts in each layer, all of them copies of its MLP
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(2..))]
    experts: u16,
    /// Experts that each token chooses
    #[arg(long, value_name = "K", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=64))]
    top_k: u16,
    /// Determines the routers' random weights
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

pub fn run(Args { mut dense, out, experts, top_k, seed }: Args, output: Output) -> Outcome {
    if top_k > experts {
        return Err(Failure::bad_input(format!("--top-k is {top_k}, above --experts ({experts}); lower it")));
    }
    let hub_name = HubName::of(&dense);
    let staged = StagedFolder::create(&out).bad_input()?;
    if let Some(name) = hub_name {
        let snapshot = name.fetch()?;
        snapshot.fetch_weights()?;
        dense = snapshot.folder;
    }
    if !dense.join(ExportFile::Config.name()).is_file() {
        return Err(Failure::bad_input(format!(
            "{} has no config.json; name the folder of a model, or OWNER/NAME on the hub",
            dense.display()
        )));
    }
    let model = ModelFolder::open(&dense)
        .and_then(|it| Upcycled::new(it, experts.into(), top_k.into()))
        .bad_input()?;
    fs::write(staged.path().join(ExportFile::Config.name()), model.config_json())?;
    copy_tokenizer(&dense, staged.path()).map_err(super::data::failure)?;
    let generation = dense.join(ExportFile::GenerationConfig.name());
    if generation.is_file() {
        let settings = fs::read(&generation).with_context(|| generation.display().to_string()).bad_input()?;
        fs::write(staged.path().join(ExportFile::GenerationConfig.name()), settings)?;
    }
    write_weights(&model, seed, &staged.path().join(ExportFile::Weights.name()))?;
    staged.finish(ExportFile::Config.name())?;
    if top_k == 1 {
        output.note("warning: with --top-k 1 every gate is 1, so the loss cannot train the routers");
    }
    let (path, family, parameters) =
        (out.display().to_string(), model.config.family().name(), model.parameters());
    output.result(
        &json!({"path": path, "family": family, "experts": experts, "top_k": top_k, "parameters": parameters}),
        format_args!(
            "{path} has a {family} model of {} parameters; tune it with init.path = {path:?}",
            HumanCount(parameters as u64)
        ),
    )
}

fn write_weights(model: &Upcycled, seed: u64, path: &Path) -> Outcome {
    let (bytes, pieces) = model.weights(seed);
    let template = "writing {wide_bar} {bytes}/{total_bytes}, {eta} left";
    let bar = ProgressBar::new(bytes).with_style(ProgressStyle::with_template(template)?);
    let mut file = bar.wrap_write(File::create(path)?);
    for piece in pieces {
        file.write_all(&piece.bad_input()?)
            .with_context(|| format!("cannot write {bytes} bytes of weights"))?;
    }
    Ok(())
}
