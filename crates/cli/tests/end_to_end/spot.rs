//! Spot hosts, and SIGTERM as a notice.

use std::fs;

use rustix::process::Signal;

use crate::job_process::job_process;
use crate::support::{Workspace, digests, is_alive, signal, wait_until};

impl Workspace {
    /// Starts a job that saves nothing by itself, has `give_notice` end the host `id`, and checks that its work was saved.
    pub fn check_notice(&self, id: &str, give_notice: impl FnOnce(u32)) {
        let keys = "--set steps=300000 --set tokens_per_step=16384 --set min_hosts=3 --set save.every=1000";
        self.ask(&format!("submit job.toml --no-wait --id long --hosts 3 {keys}"));
        // Only a job that is stepping takes so much of the processor.
        let worker = job_process(self, id);
        wait_until("it has trained", || {
            let stat = fs::read_to_string(format!("/proc/{worker}/stat")).unwrap();
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(11).unwrap().parse::<u64>().unwrap() > 100
        });
        let host = self.process("pool", id).pid;
        give_notice(host);
        wait_until("the host to exit", || !is_alive(host));
        let status = self.ask("status long");
        assert!(!status["saved_step"].as_u64().unwrap().is_multiple_of(1000), "{status}");
        assert!(status["recovering"].is_null(), "{status}");
    }
}

#[test]
fn a_job_outlasts_all_its_spot_hosts_and_their_disks() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=60");
    let up = "cluster up --dir pool --hosts 1 --no-restart";
    workspace.run(&format!("{up} --spot 2"));
    let server = workspace.process("pool", "s0");
    workspace.run(&format!("{up} --spot 3"));
    assert!(is_alive(server.pid) && server.flag("--expect-hosts") == "1");
    let hosts = workspace.run("hosts --dir pool");
    assert_eq!(Vec::from_iter(hosts.iter().map(|host| host["spot"] == true)), [false, true, true, true]);

    let (_command, mut stream) = workspace.start("submit job.toml --dir pool --hosts 4 --set steps=60");
    let mut records: Vec<_> = stream.by_ref().take(10).collect();
    let spot_hosts = ["p0", "p1", "p2"].map(|id| workspace.process("pool", id));
    spot_hosts.iter().for_each(|host| signal(host.pid, Signal::KILL));
    for host in &spot_hosts {
        assert_eq!(host.role, "host");
        host.kill();
        wait_until("its disk to go", || fs::remove_dir_all(&host.dir).is_ok());
    }
    workspace.run(up);
    records.extend(stream);
    assert_eq!(digests(&records), expected);
    assert_eq!(workspace.ask("verify small")["recomputed"], true);
}

#[test]
fn a_pool_remembers_its_notice_and_its_hosts_that_only_store() {
    let workspace = Workspace::new();
    let only_stores = |id| workspace.process("pool", id).argv.contains(&"--storage-only".into());
    workspace.run("cluster up --dir pool --hosts 1 --spot 1 --storage-only 1 --notice 110");
    let server = workspace.process("pool", "s0");
    workspace.run("cluster up --dir pool --hosts 1 --storage-only 2");
    assert!(is_alive(server.pid));
    assert_eq!(["h0", "h1", "h2", "p0"].map(only_stores), [false, true, true, false]);

    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 2");
    assert_eq!(["h0", "h1", "h2", "h3"].map(only_stores), [false, false, true, true]);
    assert_eq!(workspace.process("pool", "s0").flag("--expect-hosts"), "4");
    assert!(["h0", "h3", "p0"].iter().all(|id| workspace.process("pool", id).flag("--notice") == "110"));
    assert_eq!(workspace.run("submit job.toml --dir pool --hosts 3").len(), 12);
}

#[test]
fn sigterm_has_finished_work_saved_even_if_it_reaches_the_jobs_process_too() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --spot 1 --no-restart");
    workspace.check_notice("p0", |host| {
        [job_process(&workspace, "p0"), host].into_iter().for_each(|pid| signal(pid, Signal::TERM));
    });
}

#[test]
fn a_host_that_nobody_lets_go_ignores_further_sigterms_and_ends_at_sigint() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    let mut host = workspace.process("pool", "h0");
    host.kill();
    host.argv.extend(["--notice=3600".into(), "--heartbeat-timeout=600".into()]);
    let mut child = host.start_by_hand(&workspace);
    let pid = workspace.successor("pool", &host).pid;
    wait_until("it has joined", || workspace.ask("hosts")["state"] == "idle");
    signal(workspace.process("pool", "s0").pid, Signal::STOP);
    signal(pid, Signal::TERM);
    let log = || fs::read_to_string(workspace.path("pool/logs/h0.log")).unwrap();
    wait_until("it has its notice", || log().contains("given notice"));
    for gap_ms in [0, 1100, 500] {
        std::thread::sleep(std::time::Duration::from_millis(gap_ms));
        assert!(is_alive(pid));
        signal(pid, Signal::TERM);
    }
    signal(pid, Signal::INT);
    wait_until("it exits", || !is_alive(pid));
    assert!(child.0.wait().unwrap().success());
}

#[test]
fn a_job_is_refused_with_the_number_of_stable_hosts_that_it_needs() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --spot 2 --no-restart");
    let mut host = workspace.process("pool", "h0");
    host.kill();
    host.argv.extend(["--disk-mib=16".into(), "--storage-only".into()]);
    let _host = host.start_by_hand(&workspace);
    let free_bytes = || workspace.ask("hosts")["disk_free_bytes"].as_u64();
    wait_until("its disk is known", || free_bytes().is_some_and(|bytes| bytes <= 16 << 20));

    let refused = workspace.try_run("submit job.toml --dir pool --set model.experts=1024");
    assert_eq!(refused.status, Some(2), "{}", refused.stderr);
    assert!(refused.stderr.contains("It needs 7 stable hosts"), "{}", refused.stderr);
    assert_eq!(digests(&workspace.run("submit job.toml --dir pool")), workspace.solo_digests(""));
}
