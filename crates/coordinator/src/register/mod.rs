//! The register: how a leader tells a current store from one that was lost or has gone back.
//!
//! Every change that a client may rely on, other than a further step of a running generation, makes a new *revision*
//! of the register. It goes to the store and then to every present host, and each server remembers the newest that
//! it has seen. So any of them can expose an old store, whether or not it ever held the job.
//!
//! Invariants:
//! - A revision is in the store before it is anywhere else, so a later one found elsewhere proves a loss.
//! - A change is confirmed, and a generation commits, only once its revision is on most hosts, or has been tried on all.
//! - A term writes no revision and answers nothing until half the hosts have said which revisions they hold.
//! - A job gets no hosts, takes no order and shows no status until it is *vouched* for (see `doubt`).

pub(crate) mod accounts;
pub(crate) mod doubt;
pub(crate) mod quarantine;
pub(crate) mod revision;
pub(crate) mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use accounts::Accounts;
pub(crate) use doubt::vouch;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use revision::Run;
pub(crate) use revision::{Revision, register_id};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_metastore::{MetaStore, MetaStoreError};

use crate::election::store::{Deposed, POLL, TermStore};
use crate::register::quarantine::Quarantine;
use crate::term::{State, Term};
pub(crate) use upkeep::{clear_lapses, examine, tend};

const KEY: &str = "register";
/// Longer than a frozen host stays present. Only disks that hang on half the hosts make anyone wait this long.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(5);
const OBSERVE_EVERY: Duration = Duration::from_millis(500);

/// The newest revision that this process has seen, leading or not.
pub(crate) type Memory = Arc<Mutex<Revision>>;

/// The register's record in the store.
#[derive(Default, Serialize, Deserialize)]
struct Stored {
    #[serde(rename = "edition")]
    revision: Revision,
    is_rewound: bool,
}

impl Stored {
    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("plain data always encodes")
    }

    /// A record that cannot be read counts as lost.
    fn decode(bytes: Option<&[u8]>) -> Self {
        bytes.and_then(|bytes| serde_json::from_slice(bytes).ok()).unwrap_or_default()
    }
}

/// What a term knows of the register.
#[derive(Default)]
pub(crate) struct Register {
    /// The newest revision that is known.
    head: Revision,
    /// The newest revision that this process has seen, in this term or before it.
    memory: Memory,
    /// What the next revision will say.
    runs: BTreeMap<JobId, Run>,
    pub accounts: Accounts,
    pub quarantine: Quarantine,
    pub imports: BTreeSet<JobId>,
    /// Whether enough hosts have been heard to be sure that `head` is the newest.
    pub has_quorum: bool,
    /// Whether the store has lost changes, and the jobs at rest are not yet known to be rebuilt.
    is_rewound: bool,
    /// The lapses of the lease in which the hosts say that nobody else has led.
    cleared_lapses: u64,
    /// Whether `head` is known to be on the hosts' disks.
    is_spread: bool,
    /// The hosts that this term has found with no revision, though the pool knew them.
    emptied: BTreeSet<HostId>,
    /// The revisions on the disks that have nothing more to tell.
    read: BTreeSet<FileId>,
}

impl Register {
    pub fn new(memory: Memory) -> Self {
        Self { memory, ..Self::default() }
    }

    /// Whether the store is known to have every job.
    pub fn is_settled(&self) -> bool {
        self.has_quorum && !self.is_rewound
    }

    /// That of the newest revision known.
    pub fn number(&self) -> u64 {
        self.head.number
    }

    /// Whether the newest revision may name this host.
    pub fn may_list(&self, id: &HostId) -> bool {
        !self.has_quorum || self.head.present.contains(id) || self.head.away.contains(id)
    }
}

/// Reads the store's record into `state`.
pub(crate) async fn load(store: &TermStore, state: &mut State) -> Result<(), MetaStoreError> {
    let bytes = store.inner.get(KEY).await?;
    let Stored { revision, is_rewound } = Stored::decode(bytes.as_deref());
    state.take_up(revision);
    state.register.is_rewound = is_rewound;
    let remembered = state.register.memory.lock().clone();
    state.learn_from(remembered);
    store.expect(KEY, bytes);
    Ok(())
}

/// Lets a server that does not lead keep up with the store.
pub(crate) async fn observe(store: &dyn MetaStore, memory: &Memory) -> Infallible {
    loop {
        if let Ok(bytes) = store.get(KEY).await {
            remember(memory, &Stored::decode(bytes.as_deref()).revision);
        }
        sleep(OBSERVE_EVERY).await;
    }
}

fn remember(memory: &Memory, revision: &Revision) {
    let mut newest = memory.lock();
    if revision.number >= newest.number {
        newest.clone_from(revision);
    }
}

/// Makes it known that the next steps of `job` will be found on `manifest_holders`.
pub(crate) async fn announce_run(
    term: &Arc<Term>,
    job: &JobId,
    manifest_holders: Vec<HostId>,
) -> Result<(), Deposed> {
    {
        let state = &mut *term.state.lock();
        let record = &state.jobs[job].record;
        let run = Run {
            manifest_holders,
            submission_version: record.submission.version,
            saved_step: record.saved_step(),
        };
        state.register.runs.insert(job.clone(), run);
    }
    publish(term).await
}

/// Like [`announce_run`], for a step that is about to be adopted from `holders`.
pub(crate) async fn announce_adoption(
    term: &Arc<Term>,
    job: &JobId,
    holders: Vec<HostId>,
) -> Result<(), Deposed> {
    let is_news = {
        let state = term.state.lock();
        let manifest_holders = state.register.runs.get(job).map_or(&[][..], |run| &run.manifest_holders);
        state.jobs[job].live.is_current
            && !manifest_holders.iter().any(|manifest_writer| holders.contains(manifest_writer))
    };
    if is_news { announce_run(term, job, holders).await } else { Ok(()) }
}

/// Returns once a revision that describes the pool as it is now is safe. Without a quorum it does nothing.
pub(crate) async fn publish(term: &Arc<Term>) -> Result<(), Deposed> {
    let (term, (safe, is_safe)) = (term.clone(), oneshot::channel());
    // In a task of its own, for the same reason as a job's swap, and so that slow disks are not waited for.
    tokio::spawn(async move { term.over.run_until_cancelled(write(&term, safe)).await });
    is_safe.await.map_err(|_| Deposed)
}

async fn write(term: &Term, safe: oneshot::Sender<()>) -> Result<(), Deposed> {
    let mut stored = term.store.lock(KEY).await;
    // A lapse is judged by the hosts of the revision before it. The wait ends with that verdict, or with the term.
    while term.has_lapsed() {
        sleep(POLL).await;
    }
    let (mut next, voters, has_quorum, is_spread) = {
        let state = term.state.lock();
        let Register { head, has_quorum, is_spread, is_rewound, .. } = &state.register;
        (
            Stored { revision: state.draft(term.id), is_rewound: *is_rewound },
            head.present.clone(),
            *has_quorum,
            *is_spread,
        )
    };
    let is_stored = stored.last_seen() == Some(&next.encode());
    if !has_quorum || is_stored && is_spread {
        let _ = safe.send(());
        return Ok(());
    }
    if !is_stored {
        next.revision.number += 1;
        stored.swap(next.encode()).await?;
    }
    let file = next.revision.to_file();
    {
        let register = &mut term.state.lock().register;
        remember(&register.memory, &next.revision);
        register.read.insert(file.id().clone());
        // A later one may have turned up on a disk meanwhile.
        if next.revision.number >= register.head.number {
            (register.head, register.is_spread) = (next.revision, false);
        }
    }

    let (file, hosts) = (&file, &term.present_hosts());
    let put = |host| async move { hosts.write(host, file.id(), Some(file)).await.then_some(host) };
    let mut puts: FuturesUnordered<_> = hosts.hosts.iter().map(put).collect();
    // Most of the last revision's hosts, for a leader that starts from that one; and most of this one's.
    let (mut copies, mut votes) = (0, 0);
    let most = async {
        while (2 * votes <= voters.len() || 2 * copies <= hosts.hosts.len())
            && let Some(outcome) = puts.next().await
        {
            copies += usize::from(outcome.is_some());
            votes += usize::from(outcome.is_some_and(|host| voters.contains(&host.peer.id)));
        }
    };
    let _ = timeout(SPREAD_TIMEOUT, most).await;
    term.state.lock().register.is_spread = true;
    drop(stored);
    let _ = safe.send(());
    puts.count().await;
    Ok(())
}

impl Term {
    /// Whether another server may have led since this term began, for all that is known yet.
    pub(crate) fn has_lapsed(&self) -> bool {
        let lapses = self.tenure.borrow().lapses();
        lapses != self.state.lock().register.cleared_lapses && !planted(Bug::TrustsAnOldLease)
    }
}

impl State {
    /// The pool as it is now, under the number of the newest revision.
    fn draft(&self, term_id: u128) -> Revision {
        let Register { head, runs, accounts, imports, is_rewound, .. } = &self.register;
        let (present, away) = self.hosts.keys().cloned().partition(|id| self.hosts[id].session.is_some());
        let draining =
            self.hosts.iter().filter(|(_, host)| host.draining).map(|(id, _)| id.clone()).collect();
        let mut running = runs.clone();
        for (id, run) in &mut running {
            let version = self.jobs.get(id).map_or(0, |entry| entry.record.submission.version);
            run.submission_version = run.submission_version.max(version);
        }
        // Records that may be behind must not pass for the truth.
        let resting = if *is_rewound { head.resting } else { Some(self.hash_of_resting_jobs()) };
        let (accounts, imports, quarantine) =
            (accounts.clone(), imports.clone(), self.register.quarantine.clone());
        Revision {
            number: head.number,
            term_id,
            present,
            away,
            draining,
            running,
            resting,
            accounts,
            quarantine,
            imports,
        }
    }

    fn hash_of_resting_jobs(&self) -> blake3::Hash {
        let resting = self.jobs.iter().filter(|(id, _)| !self.register.runs.contains_key(id));
        revision::hash_of(resting.map(|(id, entry)| (id, &entry.record)))
    }
}
