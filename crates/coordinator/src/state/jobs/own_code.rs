//! Decides what follows when a job that runs its own code goes wrong. No I/O and no clock.
//!
//! Such code can crash, or compute differently, on any host that it chooses. Invariants:
//! - Nothing that it can cause counts against a host in the pool. At most, this one job stops using the host.
//! - One failure only costs the unsaved steps. A second fails the job, unless both were on one host that it can do without.

use std::collections::BTreeSet;

use trimtab_checkpoint::HostId;
use trimtab_job::SelfTest;
use trimtab_protocol::Fault;

/// A job that kills its own process cannot be told from bad luck, except by how often it happens in a row.
/// Kills on one host alone are that host's, and `following` takes the job off it.
const KILLS_MAX: u32 = 8;
const NOT_REPRODUCIBLE: &str = "the model is probably not reproducible. It may draw randomness only from torch's own \
                                generator, and must not depend on the time, the process or earlier calls";

/// The recent evidence against a job's code.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Strikes {
    /// The hosts on which it has failed.
    pub hosts: BTreeSet<HostId>,
    pub kills: Kills,
}

/// The generations since the last saved step that ended because a worker was killed, and the hosts where that was.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Kills {
    generations: u32,
    hosts: BTreeSet<HostId>,
}

#[derive(Debug, Default)]
pub(crate) struct Judgement {
    /// The likeliest cause, in words for the job's owner.
    pub cause: String,
    pub is_fatal: bool,
    /// Hosts that this job is to do without, and why.
    pub unsuitable: Vec<(HostId, String)>,
}

/// Judges the `faults` that ended a generation, unless the job's code can have caused none of them.
///
/// `can_spare_a_host` says whether the job could still run if it were denied one more host.
pub(crate) fn judge(
    faults: &[(HostId, Fault)],
    can_spare_a_host: bool,
    strikes: &mut Strikes,
) -> Option<Judgement> {
    let (mut failures, mut killed, mut unsuitable) = (Vec::new(), None, Vec::new());
    for (reporter, fault) in faults {
        let differs = || format!("{fault}; {NOT_REPRODUCIBLE}");
        match fault {
            Fault::Model(why) => failures.push((reporter, format!("on host {reporter}, {why}"))),
            Fault::Panicked => failures.push((reporter, format!("on host {reporter}, {fault}"))),
            // An optimizer that is not reproducible looks like damaged memory.
            Fault::Corrupt(host, _) | Fault::WrongResult(host, _) => failures.push((host, differs())),
            Fault::Disputed { hosts, .. } => failures.extend(hosts.iter().map(|host| (host, differs()))),
            Fault::WorkerKilled(why) => {
                strikes.kills.hosts.insert(reporter.clone());
                killed = Some(format!("on host {reporter}, {why}"));
            }
            Fault::Unsuitable(why) => unsuitable.push((reporter.clone(), why.clone())),
            _ => {}
        }
    }
    let Some((host, cause)) = failures.first().cloned() else {
        strikes.kills.generations += u32::from(killed.is_some());
        let left_out = unsuitable.first().map(|(host, why)| format!("host {host} is left out: {why}"));
        return Some(Judgement {
            cause: killed.or(left_out)?,
            is_fatal: strikes.kills.generations >= KILLS_MAX && strikes.kills.hosts.len() > 1,
            unsuitable,
        });
    };
    let is_repeat = !strikes.hosts.is_empty();
    strikes.hosts.extend(failures.into_iter().map(|(host, _)| host.clone()));
    let may_be_the_host = strikes.hosts.len() == 1 && can_spare_a_host;
    // If the host really computes wrongly, it must not get a second chance to spoil a step.
    let is_convicted = faults.iter().any(|(_, fault)| matches!(fault, Fault::WrongResult(..)));
    if may_be_the_host && (is_repeat || is_convicted) {
        unsuitable.push((host.clone(), format!("the model has failed on no other host: {cause}")));
    }
    Some(Judgement { cause, is_fatal: is_repeat && !may_be_the_host, unsuitable })
}

/// The self-test that the job's hosts must reproduce from now on, which is the most common of `tests`. There is at least one.
///
/// If hosts of one platform all differ from each other, the result is the faults that say so.
pub(crate) fn choose_reference(tests: &[(HostId, SelfTest)]) -> Result<SelfTest, Vec<(HostId, Fault)>> {
    let votes = |test: &SelfTest| tests.iter().filter(|(_, other)| other == test).count();
    let alike = |test: &SelfTest| tests.iter().filter(|(_, other)| other.platform == test.platform).count();
    let best = tests.iter().max_by_key(|(host, test)| (votes(test), alike(test), std::cmp::Reverse(host)));
    let (_, best) = best.expect("a host has tested itself");
    if votes(best) > 1 || alike(best) == 1 {
        return Ok(best.clone());
    }
    let why = format!(
        "the model's self-test gave other bits than on every other host with {}; {NOT_REPRODUCIBLE}. If the hosts' \
         processors differ, set `torch.kernels`",
        best.platform
    );
    let differing = tests.iter().filter(|(_, test)| test.platform == best.platform);
    Err(differing.map(|(host, _)| (host.clone(), Fault::Model(why.clone()))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(name: &str) -> HostId {
        name.parse().unwrap()
    }

    fn error() -> Fault {
        Fault::Model("ZeroDivisionError".into())
    }

    /// What follows each of `faults`, which each end one generation.
    fn outcomes(can_spare_a_host: bool, faults: &[(&str, Fault)]) -> Vec<String> {
        let outcome = |strikes: &mut Strikes, (host, fault): &(&str, Fault)| {
            let faults = [(id("z"), Fault::Closed(id(host))), (id(host), fault.clone())];
            Some(match judge(&faults, can_spare_a_host, strikes) {
                None => "not the code".into(),
                Some(Judgement { is_fatal: true, .. }) => "fail".into(),
                Some(Judgement { unsuitable, .. }) => {
                    unsuitable.first().map_or("retry".into(), |(host, _)| format!("without {host}"))
                }
            })
        };
        faults.iter().scan(Strikes::default(), outcome).collect()
    }

    #[test]
    fn an_error_fails_the_job_once_it_cannot_be_one_hosts() {
        assert_eq!(outcomes(true, &[("a", error()), ("b", error())]), ["retry", "fail"]);
        let twice_on_one = [("a", error()), ("a", error()), ("b", error())];
        assert_eq!(outcomes(true, &twice_on_one), ["retry", "without a", "fail"]);
        assert_eq!(outcomes(false, &twice_on_one[..2]), ["retry", "fail"]);
    }

    #[test]
    fn differing_results_cost_the_job_a_host_and_then_fail_it() {
        let wrong = |host| ("z", Fault::WrongResult(id(host), String::new()));
        assert_eq!(outcomes(true, &[wrong("a"), wrong("b")]), ["without a", "fail"]);
        let corrupt = |host| (host, Fault::Corrupt(id(host), String::new()));
        assert_eq!(outcomes(true, &[corrupt("a"), corrupt("b")]), ["retry", "fail"]);
    }

    #[test]
    fn kills_and_the_faults_of_hosts_are_not_errors_of_the_code() {
        let fails_at = |hosts: &[&str]| {
            let kills = hosts.iter().cycle().take(20).map(|&host| (host, Fault::WorkerKilled(String::new())));
            outcomes(true, &Vec::from_iter(kills)).iter().position(|outcome| outcome != "retry")
        };
        assert_eq!([fails_at(&["a", "b"]), fails_at(&["a"])], [Some(7), None]);
        let others = [("a", Fault::Cut(id("b"))), ("a", Fault::Unsuitable(String::new())), ("b", error())];
        assert_eq!(outcomes(true, &others), ["not the code", "without a", "retry"]);
    }

    #[test]
    fn the_reference_is_the_most_common_self_test() {
        let choose = |tests: &[(&str, u8)]| {
            let test = |(&(platform, digest), host): (&(&str, u8), char)| {
                (id(&host.to_string()), SelfTest { platform: platform.into(), digest: [digest; 32].into() })
            };
            let tests: Vec<_> = tests.iter().zip('a'..).map(test).collect();
            choose_reference(&tests).map(|test| test.digest.as_bytes()[0]).map_err(|faults| faults.len())
        };
        assert_eq!(choose(&[("x", 1), ("x", 2), ("x", 2), ("y", 3)]), Ok(2));
        assert_eq!(choose(&[("x", 1), ("y", 2)]), Ok(1));
        assert_eq!(choose(&[("y", 1), ("x", 2), ("x", 3)]), Err(2));
    }
}
