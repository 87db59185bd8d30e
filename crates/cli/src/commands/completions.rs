//! `trimtab completions`: tab completion for the common shells.

use clap::CommandFactory;
use clap_complete::Shell;
use trimtab_launcher::failure::Outcome;

use crate::Cli;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "For bash, add to ~/.bashrc:  source <(trimtab completions bash)")]
pub struct Args {
    /// The shell to write a script for
    shell: Shell,
}

pub fn run(args: Args, output: Output) -> Outcome {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Cli::command(), "trimtab", &mut script);
    let script = String::from_utf8(script)?;
    output.result(&serde_json::json!({ "script": script }), &script)
}
