//! Listings of a whole disk that carry only what has changed since the caller's last one. No I/O.
//!
//! Invariant: a caller gets exactly the listing that the host has just taken. Only its transfer is shortened, and only if both
//! sides have the earlier listing with the same number. So it is as fresh as any other, and can fence like any other.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{DiskListing, FileId, Held};

/// The files of one disk, sorted, as both sides remember them.
#[derive(Default)]
pub struct KnownFiles {
    /// No other listing of that disk has it. `None` before the first.
    pub(super) number: Option<u64>,
    files: Vec<Held>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Changes {
    number: u64,
    /// Its files are only those that are new or have changed.
    listing: DiskListing,
    /// The files that have gone or changed. `None` if the host has forgotten the caller's listing, so that all are new.
    stale: Option<BTreeSet<FileId>>,
}

/// The last listing that a host has reported.
#[derive(Default)]
pub(super) struct Reported(Mutex<(u64, Arc<KnownFiles>)>);

impl KnownFiles {
    /// Whether the disk had an intact copy of `file`.
    pub fn has(&self, file: &FileId) -> bool {
        self.files.binary_search_by(|held| held.id.cmp(file)).is_ok_and(|index| !self.files[index].damaged)
    }

    /// The whole listing, and what to remember of it.
    pub(super) fn apply(&self, Changes { number, mut listing, stale }: Changes) -> (DiskListing, Self) {
        if let Some(stale) = stale {
            listing.files.extend(self.files.iter().filter(|held| !stale.contains(&held.id)).cloned());
            listing.files.sort_by(|left, right| left.id.cmp(&right.id));
        }
        let known = Self { number: Some(number), files: listing.files.clone() };
        (listing, known)
    }
}

impl Reported {
    /// Numbers its listings from here on.
    pub fn begin(&self, number: u64) {
        self.0.lock().0 = number;
    }

    /// Reduces a `listing` for a caller that has the one with the number `known`.
    pub fn changes(&self, known: Option<u64>, mut listing: DiskListing) -> Changes {
        let (number, now, before) = {
            let (number, last) = &mut *self.0.lock();
            *number += 1;
            let now =
                Arc::new(KnownFiles { number: Some(*number), files: std::mem::take(&mut listing.files) });
            (*number, now.clone(), std::mem::replace(last, now))
        };
        let before = Some(&before.files[..]).filter(|_| before.number == known);
        listing.files = difference(&now.files, before.unwrap_or_default()).cloned().collect();
        let stale = before.map(|before| difference(before, &now.files).map(|held| held.id.clone()).collect());
        Changes { number, listing, stale }
    }
}

/// Those of `files` that `others` lack, or have in another condition. Both are sorted.
fn difference<'a>(files: &'a [Held], others: &'a [Held]) -> impl Iterator<Item = &'a Held> {
    let mut others = others.iter().peekable();
    files.iter().filter(move |held| {
        while others.next_if(|other| other.id < held.id).is_some() {}
        others.peek() != Some(held)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::files::{Continuity, File, Kind};

    /// Each file is a step, and whether it is damaged.
    fn listing(files: &BTreeMap<u64, bool>) -> DiskListing {
        let held = |(&step, &damaged)| {
            let id = File::new("j".parse().unwrap(), step, 1, Kind::Shard, "".into()).id().clone();
            Held { id, damaged, is_only_unsynced: false }
        };
        let (files, continuity) = (files.iter().map(held).collect(), Continuity::default());
        DiskListing {
            files,
            free_bytes: 0,
            stored_bytes: 0,
            continuity,
            fencing_token: 0,
            is_sealed: true,
            has_notice: false,
        }
    }

    #[test]
    fn only_changes_travel() {
        let (host, mut files) =
            (Reported::default(), BTreeMap::from_iter((0..1000).map(|step| (step, false))));
        let (_, known) = KnownFiles::default().apply(host.changes(None, listing(&files)));
        files.extend([(5, true), (1000, false)]);
        files.remove(&7);
        let changes = host.changes(known.number, listing(&files));
        assert_eq!((changes.listing.files.len(), changes.stale.unwrap().len()), (2, 2));
    }

    proptest! {
        #[test]
        fn two_callers_get_the_disks_files_though_answers_are_lost_and_the_host_restarts(
            calls in prop::collection::vec(
                (prop::collection::btree_map(0..8_u64, any::<bool>(), 0..8), 0..2_usize, 0..6_u8), 0..20,
            ),
        ) {
            let (mut host, mut callers) = (Reported::default(), <[KnownFiles; 2]>::default());
            for (time, (files, caller, fate)) in (1..).zip(calls) {
                if fate == 0 {
                    host = Reported::default();
                    host.begin(1000 * time);
                }
                let changes = host.changes(callers[caller].number, listing(&files));
                if fate != 1 {
                    let (found, known) = callers[caller].apply(changes);
                    prop_assert_eq!(found.files, listing(&files).files);
                    callers[caller] = known;
                }
            }
        }
    }
}
