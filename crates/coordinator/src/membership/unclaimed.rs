//! Whether a host may join with files that name no pool, as those of an earlier version do.
//!
//! Invariant: such a folder never tells the pool anything. It cannot be told from this pool's own by what it holds, so it is
//! admitted only if the pool already knows its host, its jobs and all that is in its revisions. That is so in an upgrade,
//! since everything is in the store before it is on a disk.

use trimtab_checkpoint::files::{BlobStoreError, FileError, FileId, Kind, NO_POOL, Peer};
use trimtab_protocol::Greeting;

use crate::term::Term;

/// `files` are the revisions and submissions on the disk of `host`.
pub(super) async fn check(term: &Term, host: &Peer, files: &[FileId]) -> Greeting {
    let Some(news) = news(term, host, files).await else { return Ok(()) };
    Err(format!(
        "its folder does not say which pool's it is, and this pool does not know {news}; empty the folder if it is \
         another pool's, and otherwise start the host once with --former-pool {NO_POOL}"
    ))
}

async fn news(term: &Term, host: &Peer, files: &[FileId]) -> Option<String> {
    {
        let state = term.state();
        if !state.hosts.contains_key(&host.id) && !state.forgotten.contains_key(&host.id) {
            return Some(format!("the host {}", host.id));
        }
        let is_new_job =
            |file: &&FileId| file.kind == Kind::Submission && !state.jobs.contains_key(&file.job);
        if let Some(file) = files.iter().find(is_new_job) {
            return Some(format!("its job {}", file.job));
        }
    }
    for file in files.iter().filter(|file| file.kind == Kind::Register) {
        let is_known = match term.files.fetch(file, std::slice::from_ref(host)).await {
            Ok(revision) => term.state().register.includes(revision.bytes()),
            // Only its number can be learned.
            Err(FileError::Refused(_, BlobStoreError::Damaged)) => {
                file.step <= term.state().register.number()
            }
            Err(_) => false,
        };
        if !is_known {
            return Some(format!("its revision {} of the register", file.step));
        }
    }
    None
}
