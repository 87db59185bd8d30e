//! Migrates the folder of a cluster that an earlier release ran.
//!
//! In format 0, nothing says whose the hosts' disks are, and `trimtab run` has made data roots of its job's own paths.
//! Format 2 only adds keys to jobs, which a program of format 1 would take for damage.
//!
//! Invariants:
//! - The folder has its old number before anything in it changes, and gets the next one after that migration has ended.
//! - Every migration can be repeated, so the next start finishes one that was interrupted.

use std::fs;

use trimtab_checkpoint::files::{Identity, NO_POOL, Owner, pool_id};
use trimtab_checkpoint::format::{POOL_FORMAT, format_of, stamp};
use trimtab_job::Job;

use super::folder::Folder;
use super::home::{Home, secret};
use super::layout::{Layout, Lifetime};
use crate::failure::{BadInput, Failure, Outcome};

/// Each leads from the format of its index to the next.
const MIGRATIONS: [fn(&Folder, &Layout); POOL_FORMAT as usize] = [claim_disks, |_, _| ()];

/// The folder's format. Fails if that is a later one.
pub(super) fn format(folder: &Folder) -> Outcome<u32> {
    let unnumbered = || {
        let home = Home::read(folder);
        u32::from(!home.name.is_empty() && !home.pools.is_empty())
    };
    Ok(format_of(&folder.join("control")).bad_input()?.unwrap_or_else(unnumbered))
}

/// Fails if a start would migrate the folder, after which its own release refuses it.
pub fn check_needs_no_migration(folder: &Folder) -> Outcome {
    if format(folder)? == POOL_FORMAT {
        return Ok(());
    }
    Err(Failure::bad_input(format!(
        "{} is a stopped pool of an earlier release, and a dry run must not upgrade it; use that release, or upgrade the \
         pool for good with `trimtab cluster up`",
        folder.path().display()
    )))
}

/// Settles a stopped cluster in its `home`, and brings it to today's format.
pub(super) fn settle_and_migrate(home: Home, folder: &Folder, layout: &mut Layout) -> Outcome {
    let (control, first) = (folder.join("control"), format(folder)?);
    stamp(&control, format_of(&control).bad_input()?, first);
    home.settle(folder, layout)?;
    for format in first..POOL_FORMAT {
        MIGRATIONS[format as usize](folder, layout);
        stamp(&control, Some(format), format + 1);
    }
    Ok(())
}

/// Converts a layout that was read from a folder of this `format`. The next start saves it.
pub(super) fn convert_layout(folder: &Folder, format: u32, layout: &mut Layout) {
    let roots = &mut layout.settings.data_roots;
    let may_be_the_jobs = format == 0 && layout.lifetime != Lifetime::UntilDown && !roots.is_empty();
    let recorded_job = || serde_json::from_slice(&fs::read(folder.job()).ok()?).ok();
    let Some(Job { mut spec, .. }) = may_be_the_jobs.then(recorded_job).flatten() else { return };
    // The path of `[init]` may be spelt otherwise, since links in it were not resolved.
    if roots[0] == spec.data.path && roots.len() == spec.paths_mut().count() {
        roots.clear();
    }
}

/// The disks in the cluster are that cluster's, even if its store is lost.
fn claim_disks(folder: &Folder, layout: &Layout) {
    let Some(secret) = secret(folder) else { return };
    for disk in fs::read_dir(layout.host_folders(folder)).into_iter().flatten().flatten() {
        let owner = disk.file_name().to_str().and_then(|name| name.parse().ok()).map(Owner::Host);
        if let Some(owner) = owner.filter(|owner| Identity::pool_of(&disk.path(), owner).is_none()) {
            // If this fails, the host says what to do.
            let _ = Identity::claim(&disk.path(), owner, pool_id(&secret), vec![NO_POOL.into()]);
        }
    }
}
