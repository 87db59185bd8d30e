//! Whom a series of failed links is blamed on, when every probe passes.

use super::*;

struct Pool {
    ids: Vec<HostId>,
    hosts: Hosts,
    began: Instant,
}

impl Pool {
    fn new() -> Self {
        let ids: Vec<HostId> = (0..6).map(|index| format!("h{index}").parse().unwrap()).collect();
        let hosts = ids.iter().map(|id| (id.clone(), HostEntry::default())).collect();
        Self { ids, hosts, began: Instant::now() }
    }

    /// Returns the host that is left out when `link` is reported at second `at_s`, and for how many seconds.
    fn report(&mut self, at_s: u64, link: (usize, usize)) -> (usize, u64) {
        let (ids, now) = (Vec::from_iter(&self.ids), self.began + Duration::from_secs(at_s));
        let mut dead = DeadLinks::default();
        dead.extend([link]);
        let cover = choose(&self.hosts, &ids, &dead, now);
        penalize(&mut self.hosts, &ids, &cover, &[link], now);
        assert_eq!(cover.len(), 1);
        let host = cover.into_keys().next().unwrap();
        (host, (self.hosts[ids[host]].backoff.active(now).unwrap().0 - now).as_secs())
    }

    fn save_a_step(&mut self, at_s: u64) {
        let now = self.began + Duration::from_secs(at_s);
        self.hosts.values_mut().for_each(|host| host.backoff.served(now));
    }
}

#[test]
fn a_host_that_fails_with_a_second_peer_is_left_out_whoever_reports_it() {
    for (lossy, first, second) in [(1, 2, 3), (3, 2, 1), (2, 1, 3), (2, 3, 1)] {
        for link in [(lossy, second), (second, lossy)] {
            let mut pool = Pool::new();
            pool.report(0, (lossy, first));
            let (left_out, seconds) = pool.report(30, link);
            assert!(left_out == lossy && seconds >= 60, "{link:?}: {left_out} for {seconds} s");
        }
    }
}

#[test]
fn a_suspect_stays_out_longer_each_time_although_it_saves_steps_in_between() {
    let (mut pool, mut at_s) = (Pool::new(), 15);
    pool.report(0, (1, 2));
    for (peer, seconds) in [(3, 60), (3, 120), (2, 240), (4, 480), (5, 600), (5, 600)] {
        assert_eq!(pool.report(at_s, (1, peer)), (1, seconds));
        at_s += seconds + 60;
        pool.save_a_step(at_s);
    }
}

#[test]
fn the_peers_of_a_suspect_are_cleared() {
    let mut pool = Pool::new();
    pool.report(0, (1, 2));
    pool.report(15, (1, 3));
    pool.save_a_step(50);
    assert_eq!(pool.report(50, (2, 4)), (4, 20));
    assert_eq!(pool.report(50, (3, 5)), (5, 20));
}

#[test]
fn the_ends_of_one_link_take_turns() {
    let mut pool = Pool::new();
    assert_eq!([0, 15, 30, 45].map(|at_s| pool.report(at_s, (1, 2))), [(2, 20), (1, 20), (2, 40), (1, 40)]);
}

#[test]
fn a_link_that_failed_long_ago_makes_no_suspect() {
    let mut pool = Pool::new();
    pool.report(0, (1, 2));
    assert_eq!(pool.report(1000, (1, 3)), (3, 20));
}

#[test]
fn a_host_whose_links_fail_one_at_a_time_is_blamed_from_the_second_on() {
    let blamed = |peers: &[usize], gap_s: u64| {
        let mut pool = Pool::new();
        Vec::from_iter(peers.iter().zip(1..).map(|(&peer, turn)| pool.report(turn * gap_s, (1, peer)).0))
    };
    assert_eq!(blamed(&[2, 3, 4, 2], 15), [2, 1, 1, 1]);
    assert_eq!(blamed(&[2, 3, 4], 3600), [2, 3, 4]);
}
