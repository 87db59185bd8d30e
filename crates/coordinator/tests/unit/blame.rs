//! Whom the faults of a generation are blamed on.

use super::*;

fn id(name: &str) -> HostId {
    name.parse().unwrap()
}

#[test]
fn a_crash_is_blamed_on_its_host_unless_most_hosts_crash() {
    let faults = ["a", "b", "c"].map(|host| (id(host), Fault::Panicked));
    let found = verdicts(&faults[..1], 4, |_| 0);
    assert!(matches!(&found[..], [Verdict::SetAside { host, .. }] if *host == id("a")));
    assert_eq!(verdicts(&faults, 4, |_| 0), []);
}

/// Whether the job has failed after each of `faults`, which each end one generation.
fn fatal_after(faults: impl IntoIterator<Item = Fault>) -> Vec<bool> {
    let next = |suspicion: &mut Suspicion, fault| {
        let faults = [(id("b"), Fault::Closed(id("a"))), (id("a"), fault)];
        let judgement = judge(&faults, 4, |_| 0, suspicion.clone());
        *suspicion = judgement.suspicion;
        Some(judgement.is_fatal)
    };
    faults.into_iter().scan(Suspicion::default(), next).collect()
}

#[test]
fn a_divergence_fails_the_job_only_when_it_repeats_exactly() {
    let reports = [(7, "loss"), (7, "router"), (8, "router"), (8, "router")];
    let faults = reports.map(|(step, why)| Fault::Diverged { step, why: why.into() });
    assert_eq!(fatal_after(faults), [false, false, false, true]);
}

#[test]
fn refusals_fail_the_job_in_the_end_and_the_faults_of_hosts_never_do() {
    let first_fatal = |fault: Fault| fatal_after(vec![fault; 20]).iter().position(|&is_fatal| is_fatal);
    assert_eq!(first_fatal(Fault::Refused(String::new())), Some(7));
    assert_eq!(first_fatal(Fault::Disk(id("a"), String::new())), None);
    assert_eq!(first_fatal(Fault::Corrupt(id("a"), String::new())), None);
}

#[test]
fn the_sides_of_a_dispute_take_turns() {
    let faults = [(id("c"), Fault::Disputed { step: 3, hosts: [id("a"), id("b")], what: String::new() })];
    for (offender, blamed) in [("a", "b"), ("b", "a")] {
        let judgement = judge(&faults, 4, |host| u32::from(*host == id(offender)), Suspicion::default());
        assert!(matches!(&judgement.verdicts[..], [Verdict::SetAside { host, .. }] if *host == id(blamed)));
        assert_eq!(judgement.suspicion.unconfirmed.map(|(step, _)| step), Some(3));
    }
}

#[test]
fn a_closed_link_is_blamed_only_when_it_happens_again() {
    let faults = [(id("a"), Fault::Closed(id("b")))];
    assert_eq!(failed_links(&faults, false), []);
    assert_eq!(failed_links(&faults, true).len(), 1);
    let (host, _) = &faults[0];
    assert_eq!(failed_links(&[(host.clone(), Fault::Cut(host.clone()))], true), []);
}
