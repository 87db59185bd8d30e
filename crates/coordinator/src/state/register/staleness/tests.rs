//! Hosts are single letters. A pool's head is revision 5, which all of its hosts hold unless a test says otherwise.

use super::*;
use crate::record::JobRecord;
use crate::record::tests::{file, record_at};
use crate::state::register::Finding;
use crate::state::register::revision::Revision;
use crate::state::register::run::Doubt;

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

    /// Its run began with revision 5. The first two of the `witnesses` hold its manifests, and all have restarted since.
    fn witnessed_by(mut self, witnesses: &str) -> Self {
        let run = Run {
            manifest_holders: Vec::from_iter(ids(&witnesses[..2])),
            witnesses: ids(witnesses).into_iter().map(|host| (host, Some(1))).collect(),
            generation: 1,
            submission_version: 1,
            saved_step: 2,
            first_revision: 5,
            ..Run::default()
        };
        self.register.runs.insert(job(), run);
        self.register.head.resting = Some(self.register.hash_of_resting(&JobRecords::new()));
        self
    }

    fn with_run(mut self, change: impl FnOnce(&mut Run)) -> Self {
        change(self.register.runs.get_mut(&job()).unwrap());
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
            register.find_old_witnesses(&job(), pool);
            register.job_is_current(&job(), pool)
        })
    }
}

#[test]
fn half_of_the_hosts_with_the_tie_breaker_are_a_quorum_and_an_empty_disk_has_no_vote() {
    assert!(Pool::of("abcd").is_current("ab", "ab", &[]));
    assert!(!Pool::of("abcd").is_current("cd", "cd", &[]));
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
fn a_running_job_needs_two_witnesses_and_a_holder_of_its_manifests() {
    for after_a_loss in [false, true] {
        let is_current = |witnesses, answered| {
            let mut pool = Pool::of("abcdefg").witnessed_by(witnesses);
            pool.register.is_rewound = after_a_loss;
            pool.is_current(answered, answered, &[])
        };
        assert!(is_current("abc", "acdefg") && is_current("abc", "abdefg"));
        assert!(!is_current("abc", "adefg"), "its disk may have gone back");
        assert!(!is_current("abcde", "cdefg"));
    }
}

#[test]
fn one_witness_answers_alone_only_if_it_has_run_since_it_was_chosen() {
    let is_current = |incarnation| {
        let chosen = |run: &mut Run| run.witnesses.values_mut().for_each(|it| *it = incarnation);
        Pool::of("abcdefg").witnessed_by("abc").with_run(chosen).is_current("adefg", "adefg", &[])
    };
    assert!(is_current(Some(0)));
    assert!(!is_current(Some(1)) && !is_current(None));
}

#[test]
fn a_witness_with_a_disk_from_before_the_run_does_not_answer_for_an_absent_one() {
    let earlier = Revision { number: 4, ..Revision::default() }.to_file();
    let (files, pool) = ([(earlier.id(), "a")], |witnesses| Pool::of("abcde").witnessed_by(witnesses));
    let mut three = pool("abc");
    assert!(!three.is_current("acde", "cde", &files));
    assert!(!three.is_current("acde", "acde", &files), "a new revision does not make it whole");
    assert!(three.is_current("abcde", "abcde", &files));
    assert!(pool("abcd").is_current("acde", "cde", &files), "c and d are enough");
    let mut never_sent = pool("abc");
    assert!(never_sent.is_current("acde", "", &[(earlier.id(), "acde")]), "the last leader died too soon");
}

#[test]
fn a_commit_beyond_the_floor_must_be_read_unless_no_witness_is_left_to_wait_for() {
    let eighth = file(8, 1, Kind::Commit);
    let is_current = |answered, holders| {
        Pool::of("abcde").witnessed_by("abc").is_current(answered, answered, &[(&eighth, holders)])
    };
    assert!(!is_current("abcde", "abc") && !is_current("acde", "AbC"));
    assert!(is_current("abcde", "ABC"));
}

#[test]
fn a_run_that_an_older_version_began_needs_both_holders_of_its_manifests() {
    let older = |run: &mut Run| (run.generation, run.witnesses) = Default::default();
    let pool = || Pool::of("abcde").witnessed_by("ab").with_run(older);
    assert!(pool().is_current("abc", "abc", &[]));
    assert!(!pool().is_current("acde", "acde", &[]));
}

#[test]
fn a_doubt_ends_with_its_step_or_once_no_host_can_have_that() {
    let eighth = file(8, 1, Kind::Manifest);
    let ends = |hosts, answered, manifest_holders, saved_step| {
        let mut pool = Pool { record: record_at(saved_step), ..Pool::of(hosts).witnessed_by("ac") };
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
