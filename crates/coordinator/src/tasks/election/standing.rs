//! Whether the hosts that call a standby would serve the jobs better than those that the leader has. No I/O.
//!
//! Invariants:
//! - The leader judges both sides at one instant, and counts a host that claims to have a leader only if it has that host.
//! - A standing depends only on what hosts say of themselves and on what every leader inherits. Two servers therefore agree on
//!   which of them is better, and do not take turns. What the leader alone knows only ever lowers a standby's standing.
//! - A user whose jobs take too long to size counts for neither side, so nobody's job file can make the lease run out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::HostId;
use trimtab_job::Job;
use trimtab_protocol::HostInfo;
use trimtab_replication::rule::Rule;

use crate::scheduler::fits_in_memory;
use crate::scheduler::workers::Workers;
use crate::state::jobs::suitability::copy_rule;
use crate::state::{JobEntry, State};
use crate::tasks::election::reach::counted_info;
use crate::tasks::term::Term;

const JOBS_COMPARED_MAX: usize = 64;
/// The lease is not renewed meanwhile.
const SIZING_WAIT: Duration = Duration::from_millis(500);

/// Counts each user's jobs that could run on either side.
#[derive(Default)]
pub(crate) struct Counters {
    /// A count carries the number of its comparison, since it may come too late for that.
    workers: Option<Workers<(u64, [usize; 2])>>,
    comparisons: u64,
}

impl Counters {
    fn sum<'a>(
        &mut self,
        has_threads: bool,
        counts: impl Iterator<Item = (&'a str, impl FnOnce() -> [usize; 2] + Send + 'static)>,
    ) -> [usize; 2] {
        let new = || if has_threads { Workers::on_threads(SIZING_WAIT) } else { Workers::default() };
        self.comparisons += 1;
        let (workers, number) = (self.workers.get_or_insert_with(new), self.comparisons);
        workers.take_results();
        workers.start(counts.map(|(user, count)| (user, std::iter::once_with(move || (number, count())))));
        let in_time = workers.take_results().into_iter().filter(|it| it.0 == number);
        in_time.fold([0; 2], |sum, (_, count)| [sum[0] + count[0], sum[1] + count[1]])
    }
}

/// The hosts that call a standby.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// Those that say that they have a leader.
    pub led: Vec<HostId>,
    pub leaderless: Vec<HostInfo>,
}

impl Roster {
    pub fn count(&self) -> usize {
        self.led.len() + self.leaderless.len()
    }
}

/// Greater for the better leader.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Standing {
    /// The jobs that could each run on its hosts. `None` if those are no majority, since it could not take over then.
    pub jobs: Option<usize>,
    hosts: usize,
}

/// The standings of the leader, and of a standby with this `roster`.
pub(crate) fn compare(term: &Term, roster: &Roster, counters: &mut Counters) -> [Standing; 2] {
    let (jobs, sides, are_majorities, would_stop_a_job) = {
        let state = term.state();
        let own =
            BTreeMap::from_iter(state.hosts.iter().filter_map(|(id, it)| Some((id, counted_info(it)?))));
        let led = roster.led.iter().filter_map(|id| own.get(id).copied());
        let leaderless = roster.leaderless.iter().map(|info| own.get(&info.peer.id).copied().unwrap_or(info));
        let sides = [Vec::from_iter(own.values().copied()), led.chain(leaderless).collect()];
        let usable = |hosts: &[&HostInfo]| {
            Vec::from_iter(hosts.iter().filter(|info| is_usable(&state, info)).map(|&info| info.clone()))
        };
        let would_stop_a_job = lacks_a_running_jobs_file(&state, &sides[1]);
        let [own, theirs] =
            sides.each_ref().map(|hosts| BTreeSet::from_iter(hosts.iter().map(|info| &info.peer.id)));
        let oldest = oldest_jobs(&state);
        let jobs_except = |lacks_files: &dyn Fn(&JobEntry, u64) -> bool| {
            let jobs = oldest.iter().filter(|entry| !lacks_files(entry, entry.record.saved_step()));
            Vec::from_iter(jobs.map(|it| {
                (it.record.submission.user.clone(), (it.record.submission.job.clone(), copy_rule(&state, it)))
            }))
        };
        // The leader's own failure counts only once its successor would know of it.
        let jobs = [
            jobs_except(&|entry, step| {
                entry.lacks_files() && entry.live.lacked_in_handover.rules_out(step, &own)
            }),
            jobs_except(&|entry, step| entry.live.lacked.rules_out(step, &theirs)),
        ];
        let are_majorities = [own, theirs].map(|side| state.is_majority(|id| side.contains(id)));
        (jobs, sides.map(|hosts| (hosts.len(), usable(&hosts))), are_majorities, would_stop_a_job)
    };
    let (sides, mut by_user) = (Arc::new(sides), BTreeMap::<&str, [Vec<_>; 2]>::new());
    for side in (0..2).filter(|&side| are_majorities[side]) {
        jobs[side].iter().for_each(|(user, job)| by_user.entry(user).or_default()[side].push(job.clone()));
    }
    let counts = by_user.into_iter().map(|(user, jobs)| {
        let sides = sides.clone();
        (user, move || {
            [0, 1].map(|side| jobs[side].iter().filter(|job| can_run(job, &sides[side].1)).count())
        })
    });
    let counts = counters.sum(term.config.platform.compute_thread, counts);
    let [own, theirs] = [0, 1]
        .map(|side| Standing { jobs: are_majorities[side].then_some(counts[side]), hosts: sides[side].0 });
    [own, Standing { jobs: theirs.jobs.map(|jobs| if would_stop_a_job { 0 } else { jobs }), ..theirs }]
}

/// Whether a job that is running has a file that none of these `hosts` holds.
fn lacks_a_running_jobs_file(state: &State, hosts: &[&HostInfo]) -> bool {
    let hosts = BTreeSet::from_iter(hosts.iter().map(|info| &info.peer.id));
    let running = state.jobs.values().filter(|entry| entry.live.phase.has_generation());
    let mut holder_sets =
        running.flat_map(|entry| entry.live.copies.iter().flat_map(|(_, sets)| sets.keys()));
    holder_sets.any(|holders| !holders.is_empty() && !holders.iter().any(|(host, _)| hosts.contains(host)))
}

fn is_usable(state: &State, info: &HostInfo) -> bool {
    let is_draining = state.hosts.get(&info.peer.id).is_some_and(|host| host.draining);
    !is_draining && !state.register.quarantine().holds(&info.peer.id)
}

fn oldest_jobs(state: &State) -> Vec<&JobEntry> {
    let mut wanting = Vec::from_iter(state.jobs.values().filter(|entry| entry.record.wants_hosts()));
    wanting.sort_by(|one, other| {
        one.record.submission.submitted_at.total_cmp(&other.record.submission.submitted_at)
    });
    wanting.truncate(JOBS_COMPARED_MAX);
    wanting
}

fn can_run((job, rule): &(Arc<Job>, Rule), hosts: &[HostInfo]) -> bool {
    let allowed = hosts.iter().filter(|info| info.threads > 0 && info.python.refusal(job).is_none());
    rule.is_met_by(hosts.iter().map(HostInfo::site))
        && fits_in_memory(job, allowed.map(|info| (info.memory_bytes, info.threads)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_whose_jobs_are_never_sized_holds_up_no_comparison() {
        type Count = Box<dyn FnOnce() -> [usize; 2] + Send>;
        let (mut counters, (release, held)) = (Counters::default(), std::sync::mpsc::channel::<()>());
        let endless: Count = Box::new(move || held.recv().map_or([9, 9], |()| [7, 7]));
        assert_eq!(counters.sum(true, [("ada", endless)].into_iter()), [0, 0]);
        let mut sum_of = |users: &[&str]| counters.sum(true, users.iter().map(|&user| (user, || [1, 2])));
        assert_eq!(std::iter::repeat_with(|| sum_of(&["ada", "bo"])).find(|it| it[0] > 0), Some([1, 2]));
        drop(release);
        assert_eq!(std::iter::repeat_with(|| sum_of(&["ada"])).find(|it| it[0] > 0), Some([1, 2]));
    }
}
