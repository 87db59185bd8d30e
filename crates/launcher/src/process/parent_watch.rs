//! Children that die with their parent, even when the parent is killed without warning.
//!
//! The child asks the kernel for this itself, so that the parent needs no code between fork and exec.
//! The tie is to the parent's *thread*: start such children from the main one.

use std::env;
use std::process::{self, Command};

use rustix::process::{Signal, set_parent_process_death_signal};

/// Also set by `cluster/engine/ray_driver.py`.
const PARENT_VARIABLE: &str = "TRIMTAB_DIE_WITH";

/// Ties the trimtab process that `command` will start to this one.
pub fn tie(command: &mut Command) -> &mut Command {
    command.env(PARENT_VARIABLE, process::id().to_string())
}

/// Takes up the tie, if the parent asked for one. It lasts through `exec`.
pub fn accept() {
    let Some(parent) = env::var(PARENT_VARIABLE).ok().and_then(|pid| pid.parse::<u32>().ok()) else { return };
    // The parent may have died before the kernel was asked.
    if set_parent_process_death_signal(Some(Signal::KILL)).is_err()
        || std::os::unix::process::parent_id() != parent
    {
        process::exit(1);
    }
}
