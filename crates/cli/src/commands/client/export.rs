//! `trimtab export`: a saved step as a folder that transformers loads.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Value, json};
use trimtab_data::StagedFolder;
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_model::hugging_face::setting_that_a_reader_ignores;
use trimtab_model::torch::Code;
use trimtab_model::weights::{
    ExportFile, ModelFolder, PROCESSOR_FILES, PROCESSOR_TEMPLATE_FILE, SUSPECT_KEY, TOKENIZER_MODULE,
    side_files,
};
use trimtab_pool::api::{ExportQuery, SuspectSteps};
use trimtab_pool::{Client, ClientError};

use super::Target;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The folder to write; new or empty
    out: PathBuf,
    /// A step that `save.keep_every` kept [default: the newest saved step]
    #[arg(long, value_name = "N")]
    step: Option<u64>,
    /// What the weights are rounded to. The routers and their selection bias stay in f32
    #[arg(long, default_value = "f32", value_parser = ["f32", "bf16"])]
    dtype: String,
    /// Write only the adapters of a job with [lora], for PEFT. Without this, they are merged into the model
    #[arg(long)]
    adapter: bool,
    /// A larger model is written in shards of this size, with an index, as in transformers
    #[arg(long, value_name = "SIZE", default_value = "50GB", value_parser = shard_bytes)]
    max_shard_size: u64,
}

fn shard_bytes(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse::<bytesize::ByteSize>().ok().map(|size| size.as_u64());
    bytes.filter(|&bytes| bytes > 0).ok_or("write a size above zero, such as 5GB or 500MiB")
}

pub async fn run(
    Args { target, out, step, dtype, adapter, max_shard_size }: Args,
    output: Output,
) -> Outcome {
    let staged = StagedFolder::create(&out).bad_input()?;
    let session = target.connect().await?;
    let job = target.find_step(&session.client, step).await?;
    let dtype = serde_json::from_value(dtype.into())?;
    let query = ExportQuery { step, dtype, with_untrained: false };
    let untrained = staged.path().join(ExportFile::Untrained.name());
    let has_untrained = if adapter {
        Ok(false)
    } else {
        fetch_untrained(&session.client, &job.id, query, &untrained).await?
    };
    let query = ExportQuery { with_untrained: has_untrained == Ok(true), ..query };
    let fetch = async |file: ExportFile, step| {
        session
            .client
            .export(&job.id, file, ExportQuery { step, ..query }, &staged.path().join(file.name()))
            .await
    };
    let read_json = |file: ExportFile| -> Outcome<Value> {
        Ok(serde_json::from_slice(&fs::read(staged.path().join(file.name()))?)?)
    };
    let path = out.display().to_string();
    let suspects = async |step| {
        // A job that cannot be shown must not lock its weights in, so this is asked only once.
        let report = session.client.with_timeout(Duration::ZERO).report(&job.id).await;
        suspects_of(report.ok().and_then(|report| report.suspect), step, output)
    };
    let report = |step, suspect, call: String| {
        output.result(
            &json!({"id": job.id, "step": step, "path": path, "suspect": suspect}),
            format_args!("step {step} of {} is in {path}; load it with {call}", job.name),
        )
    };
    let weights = if adapter {
        fetch(ExportFile::AdapterWeights, step).await?
    } else {
        let untrained = query.with_untrained.then_some(&*untrained);
        session.client.export_weights(&job.id, query, staged.path(), max_shard_size, untrained).await?
    };
    if untrained.exists() {
        fs::remove_file(&untrained)?;
    }
    if let Err(problem) = has_untrained {
        output.note(format_args!(
            "warning: the export lacks the base model's layers for multi-token prediction or its vision tower: {problem}"
        ));
    }
    let step = weights.step;
    if let Some(name) = weights.rounded_base_weight {
        output.note(format_args!(
            "warning: the job has rounded weights of its base to bfloat16, such as {name}. Round the base's parameters \
             likewise, except for a selection bias, before you add these adapters, or export the merged model"
        ));
    }
    // The other files are the same at every step, and a running job may have left this one behind by now.
    let fetch = async |file| match fetch(file, None).await {
        Err(ClientError::Refused { status: 404 | 410, .. }) => fetch(file, Some(step)).await,
        fetched => fetched,
    };
    if adapter {
        fetch(ExportFile::AdapterConfig).await?;
        staged.finish(ExportFile::AdapterConfig.name())?;
        return report(
            step,
            suspects(step).await,
            format!("PeftModel.from_pretrained(base_model, {path:?})"),
        );
    }
    match fetch(ExportFile::Config).await {
        // A damaged record must not lock the weights in.
        Err(ClientError::Refused { status: 409, message }) => {
            staged.finish(ExportFile::Weights.name())?;
            return Err(Failure::other(format!(
                "{} has only the weights of step {step}: {message}. Take the other files from the export of a job with \
                 the same model and data",
                out.display()
            )));
        }
        fetched => fetched?,
    };
    for file in side_files().map(ExportFile::Side).chain([ExportFile::GenerationConfig]) {
        match fetch(file).await {
            Ok(_) | Err(ClientError::Refused { status: 404, .. }) => {}
            Err(ClientError::Refused { status: 409, message }) if matches!(file, ExportFile::Side(_)) => {
                output.note(format_args!("warning: no {}: {message}", file.name()))
            }
            Err(error) => return Err(error.into()),
        }
    }
    match fetch(ExportFile::Tokenizer).await {
        // Data gets moved and deleted. That must not lock the weights in.
        Err(ClientError::Refused { status: 409, message }) => {
            output.note(format_args!("warning: no tokenizer: {message}"))
        }
        fetched => {
            fetched.and(fetch(ExportFile::TokenizerConfig).await)?;
            add_files_for(&read_json(ExportFile::TokenizerConfig)?, staged.path())?;
        }
    }
    let mut config = read_json(ExportFile::Config)?;
    if let Some(setting) = setting_that_a_reader_ignores(&config) {
        output.note(format_args!("warning: {setting}, so it computes another model from this folder"));
    }
    let mut loader = "AutoModelForCausalLM";
    if let Some(own_model) = config.get("trimtab") {
        fetch(ExportFile::Code).await?;
        let path = staged.path().join(ExportFile::Code.name());
        let code = Code::try_from(fs::read_to_string(&path)?)?;
        fs::remove_file(&path)?;
        code.unpack(&path)?;
        loader = "trimtab.torch";
        if own_model["adds_bias"] == true && ModelFolder::open(staged.path())?.has_added_bias() {
            output.note(format_args!(
                "warning: this model's class has no place for the router's bias, which is exported as \
                 `steering.bias`. Loaded by transformers alone, the model routes without it"
            ));
        }
    }
    let suspect = suspects(step).await;
    // A job that starts from this folder inherits them.
    if let Some(marks) = suspect.as_ref().filter(|marks| !marks.is_empty()) {
        config[SUSPECT_KEY] = marks.iter().map(|mark| mark.host.as_str()).collect();
        fs::write(staged.path().join(ExportFile::Config.name()), format!("{config:#}\n"))?;
    }
    staged.finish(ExportFile::Config.name())?;
    report(step, suspect, format!("{loader}.from_pretrained({path:?})"))
}

/// Whether the file at `path` now has the base model's untrained tensors, or why it cannot. A lost folder must not lock the
/// weights in.
async fn fetch_untrained(
    client: &Client,
    id: &str,
    query: ExportQuery,
    path: &Path,
) -> Outcome<Result<bool, String>> {
    Ok(match client.export(id, ExportFile::Untrained, query, path).await {
        Ok(file) => {
            let hash = blake3::Hasher::new().update_reader(fs::File::open(path)?)?.finalize();
            let is_same = file.expected_hash == Some(hash.to_string());
            is_same.then_some(true).ok_or("its folder has changed since the job was submitted".to_owned())
        }
        Err(ClientError::Refused { status: 404 | 410, .. }) => Ok(false),
        Err(ClientError::Refused { status: 409, message }) => Err(message),
        Err(error @ ClientError::Unavailable { .. }) if path.exists() => Err(error.to_string()),
        Err(error) => return Err(error.into()),
    })
}

/// The module that a tokenizer's settings name, and the chat template where a processor looks for it.
fn add_files_for(tokenizer: &Value, folder: &Path) -> Outcome {
    if tokenizer.get("auto_map").is_some() {
        fs::write(folder.join(TOKENIZER_MODULE.0), TOKENIZER_MODULE.1)?;
    }
    let has = |name: &str| folder.join(name).exists();
    if let Some(template) = tokenizer["chat_template"].as_str()
        && PROCESSOR_FILES.into_iter().any(has)
        && !has(PROCESSOR_TEMPLATE_FILE)
    {
        fs::write(folder.join("chat_template.jinja"), template)?;
    }
    Ok(())
}

/// Those of a job's marks that concern `step`, with a warning for each.
fn suspects_of(mut marks: Option<Vec<SuspectSteps>>, step: u64, output: Output) -> Option<Vec<SuspectSteps>> {
    match &mut marks {
        Some(marks) => marks.retain(|mark| mark.last_step_before < step),
        None => {
            output.note("warning: the pool cannot tell now whether a faulty host helped compute this job")
        }
    }
    marks.iter().flatten().for_each(|mark| output.note(format_args!("warning: {mark}")));
    marks
}
