//! Writes a job's batches to standard output, so that another program can train on the very same tokens.
//!
//! `cargo run --release --example batches -- JOB.toml [KEY=VALUE]... > batches.bin`
//!
//! The output is `[steps, sequences, seq_len + 1]` in little-endian u32. The held-out sample follows: each of its
//! sequences comes after an f32, its weight in the last step's held-out loss.

use std::error::Error;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use trimtab_data::{Dataset, Sequence};
use trimtab_job::{Job, JobSpec};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (file, overrides) = arguments.split_first().ok_or("usage: batches JOB.toml [KEY=VALUE]...")?;
    let spec = JobSpec::read(Path::new(file), overrides)?;
    let data = Arc::new(Dataset::open(&spec.data.path)?);
    let job = Job::bind(spec, &data)?;
    let (batches, geometry) = (job.batches(data.clone())?, job.batch_layout());
    let mut out = BufWriter::new(std::io::stdout().lock());
    for step in 1..=job.spec.steps {
        for sequence in 0..geometry.sequences {
            let tokens = batches.read(step, sequence)?.tokens;
            tokens.iter().try_for_each(|token| out.write_all(&token.to_le_bytes()))?;
        }
    }
    let (heldout, weights) = (job.heldout(data)?, batches.weights(job.spec.steps));
    for sequence in 0..heldout.sequences() {
        let Sequence { source, tokens, .. } = heldout.read(sequence)?;
        let weight = weights[source] / heldout.sequences_of(source) as f64;
        out.write_all(&(weight as f32).to_le_bytes())?;
        tokens.iter().try_for_each(|token| out.write_all(&token.to_le_bytes()))?;
    }
    Ok(out.flush()?)
}
