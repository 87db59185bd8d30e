//! Hosts are single letters. A pool's head is revision 5, which all of its hosts hold unless a test says otherwise.

use super::*;
use crate::record::tests::{file, record_at};
use crate::register::Finding;

fn ids(letters: &str) -> BTreeSet<HostId> {
    letters.chars().map(|name| name.to_string().parse().unwrap()).collect()
}

fn job() -> JobId {
    "j".parse().unwrap()
}

struct Pool {
    register: Register,
    hosts: BTreeSet<HostId>,
    record: JobRecord,
}

impl Pool {
    /// The job `j` is at rest at step 7.
    fn of(hosts: &str) -> Self {
        let (mut register, record) = (Register::default(), record_at(7));
        let draft = register.draft(1, &[(&job(), &record)].into());
        register.adopt(Revision { number: 5, present: ids(hosts), ..draft });
        Self { register, hosts: ids(hosts), record }
    }

    fn running_on(mut self, manifest_holders: &str) -> Self {
        let run = Run {
            manifest_holders: Vec::from_iter(ids(manifest_holders)),
            state_holders: Vec::from_iter(self.hosts.difference(&ids(manifest_holders)).cloned()),
            submission_version: 1,
            saved_step: 2,
            first_revision: 5,
            ..Run::default()
        };
        self.register.runs.insert(job(), run);
        self
    }

    fn rewound(mut self) -> Self {
        self.register.is_rewound = true;
        self
    }

    fn with_snapshot<T>(
        &mut self,
        inventory: &Inventory,
        visit: impl FnOnce(&mut Register, &Snapshot<'_>) -> T,
    ) -> T {
        let (id, hosts) = (job(), self.hosts.iter().collect());
        let absent = self.hosts.iter().filter(|id| inventory.host(id).is_none()).collect();
        let records = [(&id, &self.record)].into();
        visit(&mut self.register, &Snapshot { inventory, records, hosts, absent, expected_hosts: 0 })
    }

    /// Whether the job is current when `answered` list `files`, and `voters` among them hold the head.
    fn is_current(&mut self, answered: &str, voters: &str, files: &[(&FileId, &str)]) -> bool {
        let head = self.register.head.to_file();
        let inventory = Inventory::for_test(answered, &[&[(head.id(), voters)], files].concat());
        self.with_snapshot(&inventory, |register, pool| {
            register.review(pool);
            register.find_old_holders(&job(), pool);
            register.job_is_current(&job(), pool)
        })
    }
}

#[test]
fn half_of_the_hosts_are_a_quorum_and_an_empty_disk_has_no_vote() {
    assert!(Pool::of("abcd").is_current("ab", "ab", &[]));
    assert!(!Pool::of("abcd").is_current("a", "a", &[]));
    assert!(!Pool::of("abcd").is_current("abc", "a", &[]));
    assert!(Pool::of("abcd").is_current("abcd", "", &[]), "nobody is left to wait for");
}

#[test]
fn a_store_with_a_job_and_no_revision_is_not_a_new_pool() {
    let mut pool = Pool { register: Register::default(), ..Pool::of("") };
    let nobody = Inventory::for_test("", &[]);
    pool.with_snapshot(&nobody, |register, pool| register.review(pool));
    assert!(!pool.register.has_quorum);

    pool.with_snapshot(&nobody, |register, pool| {
        let (hosts, absent) = (BTreeSet::new(), BTreeSet::new());
        register.review(&Snapshot { records: JobRecords::new(), hosts, absent, ..*pool });
    });
    assert!(pool.register.has_quorum, "without the job it is one");

    let pool = || Pool { register: Register::default(), ..Pool::of("abc") };
    assert!(!pool().is_current("a", "", &[]), "an absent host may have a revision");
    assert!(pool().is_current("abc", "", &[]));
}

#[test]
fn after_a_known_loss_half_are_too_few_unless_the_others_were_draining() {
    assert!(!Pool::of("abcd").rewound().is_current("ab", "ab", &[]));
    assert!(Pool::of("abcd").rewound().is_current("abc", "abc", &[]));
    let mut pool = Pool::of("abcd").rewound();
    pool.register.head.draining = ids("cd");
    assert!(pool.is_current("ab", "ab", &[]));
}

#[test]
fn a_later_revision_on_one_disk_blocks_the_quorum_until_it_is_read_or_known_to_be_lost() {
    let later = Revision { number: 6, ..Revision::default() }.to_file();
    assert!(!Pool::of("abc").is_current("abc", "abc", &[(later.id(), "c")]));
    for (answered, holders, lost) in [("abc", "c", None), ("ac", "C", None), ("abc", "C", Some(6))] {
        let inventory = Inventory::for_test(answered, &[(later.id(), holders)]);
        assert_eq!(
            Pool::of("abc").with_snapshot(&inventory, |register, pool| register.lost_revision(pool)),
            lost
        );
    }
}

#[test]
fn only_a_later_or_a_different_revision_shows_a_loss() {
    let head = Pool::of("ab").register.head;
    for (number, term_id, finding) in [
        (4, 9, Finding::Consistent),
        (5, 1, Finding::Consistent),
        (5, 9, Finding::Forked),
        (6, 1, Finding::Behind),
    ] {
        let mut register = Pool::of("ab").register;
        assert_eq!(register.learn_from(Revision { number, term_id, ..head.clone() }), finding);
        assert_eq!(
            (register.is_rewound, register.head.number),
            (finding != Finding::Consistent, number.max(5))
        );
    }
}

#[test]
fn a_hash_that_differs_waits_for_even_one_absent_host() {
    let mut pool = Pool { record: record_at(6), ..Pool::of("abcde").rewound() };
    assert!(!pool.is_current("abcd", "abcd", &[]));
    assert!(pool.is_current("abcde", "abcde", &[]));
}

#[test]
fn without_a_hash_one_absent_host_hides_nothing_unless_another_has_lost_its_disk() {
    for (voters, is_current) in [("abcd", true), ("abc", false)] {
        let mut pool = Pool::of("abcde").rewound();
        pool.register.head.resting = None;
        assert_eq!(pool.is_current("abcd", voters, &[]), is_current);
    }
}

#[test]
fn a_damaged_newer_submission_keeps_its_job_in_doubt_while_a_host_is_absent() {
    let newer = file(2, 0, Kind::Submission);
    assert!(!Pool::of("abc").is_current("ab", "ab", &[(&newer, "A")]));
    assert!(Pool::of("abc").is_current("abc", "abc", &[(&newer, "A")]));
}

#[test]
fn a_running_job_needs_an_answer_from_a_holder_of_its_manifests() {
    let (seventh, eighth) = (file(7, 1, Kind::Manifest), file(8, 1, Kind::Manifest));
    let pool = || Pool::of("abcde").running_on("ab");
    assert!(pool().is_current("bcd", "bcd", &[(&seventh, "ab")]));
    assert!(!pool().is_current("cde", "cde", &[(&seventh, "ab")]));
    assert!(!pool().is_current("bcd", "bcd", &[(&seventh, "a")]), "b may have lost its disk");
    assert!(!pool().is_current("bcd", "bcd", &[(&seventh, "ab"), (&eighth, "ab")]));
}

#[test]
fn after_a_loss_a_holder_with_a_disk_from_before_the_run_does_not_answer_for_an_absent_one() {
    let (seventh, earlier) =
        (file(7, 1, Kind::Manifest), Revision { number: 4, ..Revision::default() }.to_file());
    let files = [(&seventh, "abc"), (earlier.id(), "a")];
    let pool = |holders| {
        let mut pool = Pool::of("abcde").running_on(holders);
        pool.register.head.resting = None;
        pool
    };
    let mut after_a_loss = pool("ab").rewound();
    assert!(!after_a_loss.is_current("acde", "cde", &files));
    assert!(!after_a_loss.is_current("acde", "acde", &files), "a new revision does not make it whole");
    assert!(after_a_loss.is_current("abcde", "abcde", &files));
    assert!(pool("abc").rewound().is_current("acde", "cde", &files), "c is a holder too");
    assert!(pool("ab").is_current("acde", "cde", &files), "the last leader died before it had told a");
}

#[test]
fn a_step_without_a_manifest_is_in_doubt_while_a_holder_is_absent() {
    let (seventh, shard) = (file(7, 1, Kind::Manifest), file(8, 1, Kind::Shard));
    let doubt = |mut pool: Pool, answered, shard_holders| {
        let files = [(&seventh, "ab"), (&shard, shard_holders)];
        assert!(pool.is_current(answered, answered, &files));
        pool.with_snapshot(&Inventory::for_test(answered, &files), |register, pool| {
            register.raise_doubt(&job(), pool);
            register.doubt(&job(), pool.records[&job()]).map(|doubt| doubt.step)
        })
    };
    let pool = || {
        let mut pool = Pool::of("abcde").running_on("ab");
        pool.register.head.resting = None;
        pool
    };
    assert_eq!(doubt(pool().rewound(), "acde", "cd"), Some(8));
    assert_eq!(doubt(pool().rewound(), "abcd", "cd"), None, "both holders have answered");
    assert_eq!(doubt(pool(), "acde", "cd"), Some(8), "the store may have gone back by one step");
    assert_eq!(doubt(pool(), "acde", ""), None, "it was never begun");
}

#[test]
fn after_a_loss_one_disk_alone_does_not_answer_for_an_absent_holder() {
    let seventh = file(7, 1, Kind::Manifest);
    let is_current = |pool: Pool, state_holders, answered, voters| {
        let mut pool = pool.running_on("ab");
        pool.register.head.resting = Some(pool.register.hash_of_resting(&JobRecords::new()));
        pool.register.runs.get_mut(&job()).unwrap().state_holders = Vec::from_iter(ids(state_holders));
        pool.is_current(answered, voters, &[(&seventh, "ab")])
    };
    let after_a_loss = || Pool::of("abcdefg").rewound();
    assert!(!is_current(after_a_loss(), "", "acdefg", "acdefg"));
    assert!(is_current(after_a_loss(), "c", "acdefg", "acdefg"));
    assert!(!is_current(after_a_loss(), "c", "adefg", "adefg"), "c is away too");
    assert!(!is_current(after_a_loss(), "c", "acdefg", "adefg"), "c has lost its disk");
    assert!(is_current(after_a_loss(), "", "abcd", "abcd"), "both holders have answered");
    assert!(is_current(Pool::of("abcdefg"), "", "acdefg", "acdefg"), "the store would have a later step");
}

/// A host that owns no chunk of a small job writes none of its state.
#[test]
fn after_a_loss_a_witness_gives_the_second_opinion_too() {
    let seventh = file(7, 1, Kind::Manifest);
    let is_current = |witnesses, voters| {
        let mut pool = Pool::of("abcdefg").rewound().running_on("ab");
        pool.register.head.resting = Some(pool.register.hash_of_resting(&JobRecords::new()));
        let run = pool.register.runs.get_mut(&job()).unwrap();
        (run.state_holders, run.witnesses) = (Vec::new(), Vec::from_iter(ids(witnesses)));
        pool.is_current("acdefg", voters, &[(&seventh, "ab")])
    };
    assert!(is_current("abc", "acdefg"));
    assert!(!is_current("abc", "adefg"), "c has lost its disk");
    assert!(!is_current("a", "acdefg"), "a counts once");
}

#[test]
fn a_doubt_ends_with_its_step_or_once_no_host_can_have_that() {
    let eighth = file(8, 1, Kind::Manifest);
    let ends = |hosts, answered, manifest_holders, saved_step| {
        let mut pool = Pool { record: record_at(saved_step), ..Pool::of(hosts).running_on("ac") };
        pool.register.runs.get_mut(&job()).unwrap().doubt = Some(Doubt { step: 8, holders: ids("b") });
        let inventory = Inventory::for_test(answered, &[(&eighth, manifest_holders)]);
        pool.with_snapshot(&inventory, |register, pool| register.end_doubts(pool))
    };
    assert!(!ends("abc", "ac", "", 7));
    assert!(!ends("abc", "abc", "b", 7), "it has returned with the step");
    assert!(ends("abc", "abc", "", 7), "it has returned without");
    assert!(ends("ac", "ac", "", 7), "it is forgotten");
    assert!(ends("abc", "ac", "ac", 8));
}

#[test]
fn a_damaged_later_manifest_keeps_its_job_in_doubt_while_one_host_is_absent() {
    let (seventh, eighth) = (file(7, 1, Kind::Manifest), file(8, 1, Kind::Manifest));
    let pool = || Pool::of("abc").running_on("ab");
    assert!(pool().is_current("ac", "ac", &[(&seventh, "ab")]));
    assert!(!pool().is_current("ac", "ac", &[(&seventh, "ab"), (&eighth, "Ab")]));
    assert!(
        pool().is_current("abc", "abc", &[(&seventh, "ab"), (&eighth, "AB")]),
        "nobody is left to wait for"
    );
}
