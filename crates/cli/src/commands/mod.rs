//! One file for each command. Each has its `Args`, and a `run` that does the work.

mod client;
mod completions;
mod data;

use clap::Subcommand;

use crate::failure::Outcome;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    // Training on one machine.

    // Data and weights.
    /// Prepare or check training data
    #[command(subcommand)]
    Data(data::Command),

    // Jobs in a pool.
    #[command(flatten)]
    Client(client::Command),

    // Processes.
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, output: Output) -> Outcome {
        match self {
            // Training on one machine.

            // Data and weights.
            Self::Data(command) => data::run(command, output),

            // Jobs in a pool.
            Self::Client(command) => block_on(command.run(output)),

            // Processes.
            Self::Completions(args) => completions::run(args, output),
        }
    }
}

/// Runs an asynchronous command on this thread alone.
fn block_on(command: impl Future<Output = Outcome>) -> Outcome {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A name lookup or a disk that hangs must not keep the process alive.
    runtime.shutdown_background();
    outcome
}
