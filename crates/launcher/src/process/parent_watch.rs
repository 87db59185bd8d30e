//! Makes child processes die with their parent, even when the parent is killed without warning.
//!
//! The child asks the kernel for the death signal itself, so the parent needs no code between fork and exec.
//! The signal is tied to the parent's *thread*, so start such children from the main thread.

use std::env;
use std::process::{self, Command};

use rustix::process::{Signal, set_parent_process_death_signal};

const PARENT_VARIABLE: &str = "TRIMTAB_DIE_WITH";

/// Makes the trimtab process that `command` starts die when this one does.
pub fn tie(command: &mut Command) -> &mut Command {
    command.env(PARENT_VARIABLE, process::id().to_string())
}

/// Sets the parent death signal, if the parent asked for it. The setting survives `exec`.
pub fn accept() {
    let Some(parent) = env::var(PARENT_VARIABLE).ok().and_then(|pid| pid.parse::<u32>().ok()) else { return };
    // The parent may have died before the kernel was asked.
    if set_parent_process_death_signal(Some(Signal::KILL)).is_err()
        || std::os::unix::process::parent_id() != parent
    {
        process::exit(1);
    }
}
