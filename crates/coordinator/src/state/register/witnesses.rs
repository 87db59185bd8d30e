//! Which hosts witness a job's commits, and how many its submission.

use std::collections::BTreeMap;
use std::time::Duration;

use trimtab_checkpoint::{HostId, JobId};

use crate::record::Submission;
use crate::state::State;
use crate::state::register::run::Witnesses;

/// A new leader must hear two, so a job that has more can do without a rack.
const WITNESSES_MAX: usize = 5;
/// After this long a host that has failed as a witness may be one again.
const WITNESS_RETRY: Duration = Duration::from_secs(60);

impl State {
    /// The job's own hosts, from as many racks as possible, and others until two would outlast any fault that the job does.
    /// Also says whether they are too few for that.
    pub(super) fn choose_witnesses(&self, job: &JobId, manifest_holders: &[HostId]) -> (Witnesses, bool) {
        let (live, copies) = (&self.jobs[job].live, self.jobs[job].record.submission.job.spec.save.copies);
        let is_slow =
            |id: &HostId| self.hosts[id].backoff.slow.is_some() || self.hosts[id].backoff.has_hung_disk;
        let is_fit = |id: &&HostId| {
            self.session(id).is_some_and(|it| !it.info.is_spot)
                && live.failed_witnesses.get(*id).is_none_or(|at| at.elapsed() > WITNESS_RETRY)
                && (!is_slow(id) || live.grant.contains(id))
        };
        let domain = |id: &HostId| self.session(id).map(|session| &session.info.domain);
        let mut rack_sizes = BTreeMap::<_, usize>::new();
        self.stable_hosts()
            .filter_map(|(id, _)| domain(id))
            .for_each(|rack| *rack_sizes.entry(rack).or_default() += 1);
        // No leader takes over without the larger of two racks, so that needs no provision.
        let (present, racks) = (rack_sizes.values().sum::<usize>(), rack_sizes.len());
        rack_sizes.retain(|_, size| racks > 2 || 2 * *size <= present);
        let are_enough = |witnesses: &[&HostId]| {
            let outside = |rack| witnesses.iter().filter(|id| domain(id) != Some(rack)).count();
            witnesses.len() > copies.max(2) && rack_sizes.keys().all(|&rack| outside(rack) >= 2)
        };
        let mut witnesses = Vec::from_iter(manifest_holders.iter().filter(is_fit));
        let others = Vec::from_iter(self.hosts.keys().filter(|id| !self.hosts[*id].draining));
        for (candidates, are_its_own) in [(Vec::from_iter(&live.grant), true), (others, false)] {
            let count_max = if are_its_own { WITNESSES_MAX } else { WITNESSES_MAX.max(copies) + 2 };
            while witnesses.len() < count_max && (are_its_own || !are_enough(&witnesses)) {
                let in_its_rack =
                    |id: &&HostId| witnesses.iter().filter(|it| domain(it) == domain(id)).count();
                let open = candidates.iter().copied().filter(is_fit).filter(|id| !witnesses.contains(id));
                let Some(next) = open.min_by_key(in_its_rack) else { break };
                witnesses.push(next);
            }
        }
        let are_too_few = !are_enough(&witnesses);
        (witnesses.into_iter().map(|id| (id.clone(), self.hosts[id].incarnation)).collect(), are_too_few)
    }
}

/// As many as a revision needs, unless the job keeps fewer. The repairer makes any further copies that are missing.
pub(crate) fn copies_needed(hosts: usize, submission: &Submission) -> usize {
    submission.job.spec.save.copies.min(2).min(hosts)
}
