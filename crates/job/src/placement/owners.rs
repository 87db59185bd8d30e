//! Which host owns each checkpoint chunk.
//!
//! Invariants:
//! - No host owns more than an even share, rounded up, of any layer's experts or of the other chunks.
//! - A chunk leaves its owner only if that host is gone or is above that share.

use crate::placement::Chunks;

/// Where a chunk has been until now.
#[derive(Clone, Debug, Default)]
pub struct OwnerHint {
    /// The rank of its last owner, if that host still takes part.
    pub last_owner: Option<u32>,
    /// The ranks that have a saved copy on their own disks.
    pub on_disk: Vec<u32>,
}

/// Proposes a chunk's owner, given its hint and what each rank owns so far: of the chunk's class, and in all.
type Chooser<'a> = &'a dyn Fn(&OwnerHint, &[usize], &[usize]) -> Option<u32>;

/// `ranks` lists all hosts, group after group. Chunks without a hint are dealt round them in that order, which
/// gives every position within the groups an equal part of each layer.
pub(super) fn assign(chunks: &Chunks, ranks: &[u32], hint: impl Fn(u32) -> OwnerHint) -> Vec<u32> {
    let mut owners = Vec::with_capacity(chunks.count() as usize);
    let mut owned_in_all = vec![0; ranks.len()];
    for class in chunks.classes() {
        let (share, hints) = (class.len().div_ceil(ranks.len()), Vec::from_iter(class.clone().map(&hint)));
        let (mut owned, mut found) = (vec![0; ranks.len()], vec![None; class.len()]);
        let mut place = |choose: Chooser| {
            for (found, hint) in found.iter_mut().zip(&hints).filter(|(found, _)| found.is_none()) {
                *found = choose(hint, &owned, &owned_in_all).filter(|&rank| owned[rank as usize] < share);
                found.iter().for_each(|&rank| owned[rank as usize] += 1);
                found.iter().for_each(|&rank| owned_in_all[rank as usize] += 1);
            }
        };
        let emptiest = |ranks: &[u32], owned: &[usize], in_all: &[usize]| {
            ranks.iter().copied().min_by_key(|&rank| (owned[rank as usize], in_all[rank as usize]))
        };
        place(&|hint, _, _| hint.last_owner);
        place(&|hint, owned, in_all| emptiest(&hint.on_disk, owned, in_all));
        place(&|_, owned, in_all| emptiest(ranks, owned, in_all));
        owners.extend(found.into_iter().map(|rank| rank.expect("the emptiest host is below the share")));
    }
    owners
}
