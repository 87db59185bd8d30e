//! Who is still in a pass on whole layers that has outlived its generation. Each later generation asks all its hosts as it begins.
//!
//! Invariant: a rank that is out stays out. A wrong verdict costs only time, since a step counts only if its lists are complete.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::Peer;
use trimtab_net::collectives::Communicator;
use trimtab_protocol::Fault;
use trimtab_train::OUT_ONE_IN_MAX;

use crate::faults::link_fault;
use crate::saver::{decode, encode};

/// From a host that is in a pass of the step which the generation is to take. All ranks are those of the pass.
#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    pub mesh_id: u128,
    pub size: usize,
    pub rank: usize,
    /// What earlier verdicts have told it.
    pub out: BTreeSet<usize>,
    /// The others to which its link has failed.
    pub broken_links: Vec<usize>,
    /// Whether it has only its share left to seal. Those that have done so no longer answer.
    pub is_complete: bool,
}

/// The pass that goes on.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Verdict {
    pub mesh_id: u128,
    pub out: BTreeSet<usize>,
}

/// All hosts of a generation call it together.
pub(super) async fn take(
    communicator: &Communicator,
    members: &[Peer],
    own: Option<Answer>,
) -> Result<Option<Verdict>, Fault> {
    let fault = |error| link_fault(members, &error);
    let answers = communicator.gather(encode(&own)).await.map_err(fault)?;
    let answers: Vec<Option<Answer>> =
        answers.iter().flatten().map(|it| decode(it)).collect::<Result<_, _>>()?;
    let verdict = decide(answers.into_iter().flatten().collect());
    decode(&communicator.broadcast(encode(&verdict)).await.map_err(fault)?)
}

/// Of the pass with the most hosts, those stay that have answered, were never out, and can reach each other.
fn decide(mut answers: Vec<Answer>) -> Option<Verdict> {
    let mesh_id = most_frequent(answers.iter().map(|it| it.mesh_id))?;
    answers.retain(|it| it.mesh_id == mesh_id);
    let present = BTreeSet::from_iter(answers.iter().map(|it| it.rank));
    let absent = (0..answers[0].size).filter(|rank| !present.contains(rank));
    let mut out = BTreeSet::from_iter(absent.chain(answers.iter().flat_map(|it| &it.out).copied()));
    let link = |one: usize, other: usize| [one.min(other), one.max(other)];
    let broken = answers.iter().flat_map(|it| it.broken_links.iter().map(|&peer| link(it.rank, peer)));
    let mut broken = BTreeSet::from_iter(broken);
    loop {
        broken.retain(|ends| !ends.iter().any(|end| out.contains(end)));
        // No pass goes on without its rank 0.
        match most_frequent(broken.iter().flatten().copied().filter(|&rank| rank != 0)) {
            Some(rank) => out.insert(rank),
            None => break,
        };
    }
    // Without its rank 0 it ends by itself, and that may have been the first to seal its share.
    let is_ending = out.contains(&0) || answers.iter().any(|it| it.is_complete);
    (is_ending || OUT_ONE_IN_MAX * out.len() <= answers[0].size).then_some(Verdict { mesh_id, out })
}

fn most_frequent<T: Ord>(items: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(item, _)| item)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who is out of a pass of six hosts, which all answer alike but for the `change`.
    fn out(change: impl FnOnce(&mut Vec<Answer>)) -> Option<Vec<usize>> {
        let answer = |rank| Answer {
            mesh_id: 1,
            size: 6,
            rank,
            out: BTreeSet::new(),
            broken_links: Vec::new(),
            is_complete: false,
        };
        let mut answers = (0..6).map(answer).collect();
        change(&mut answers);
        decide(answers).map(|verdict| verdict.out.into_iter().collect())
    }

    #[test]
    fn a_host_is_out_if_it_is_absent_or_in_another_pass_or_was_out_before() {
        assert_eq!(out(Vec::clear), None);
        assert_eq!(out(|it| it.truncate(5)), Some(vec![5]));
        assert_eq!(out(|it| it[2].mesh_id = 2), Some(vec![2]));
        assert_eq!(out(|it| (it[0].out, it[2].broken_links) = ([2].into(), vec![0, 1, 3])), Some(vec![2]));
    }

    #[test]
    fn few_hosts_are_put_out_for_broken_links_and_never_rank_0() {
        assert_eq!(out(|it| (it[1].broken_links, it[2].broken_links) = (vec![2, 3], vec![1])), Some(vec![1]));
        assert_eq!(out(|it| it[0].broken_links = vec![1, 2]), Some(vec![1, 2]));
    }

    #[test]
    fn a_pass_that_has_lost_over_a_third_is_given_up_unless_it_is_complete() {
        assert_eq!(out(|it| it.truncate(3)), None);
        let is_sealing = |answers: &mut Vec<Answer>| {
            answers.truncate(3);
            answers[1].is_complete = true;
        };
        assert_eq!(out(is_sealing), Some(vec![3, 4, 5]));
    }
}
