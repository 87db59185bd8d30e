//! `cluster up` and `down`, `cluster.json`, and client commands on a stopped cluster.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::support::{Background, PROGRAM, Process, Workspace, digests, is_alive, signal, wait_until};

#[test]
fn a_pool_restarts_what_dies_and_grows_while_it_runs() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let listing = workspace.listing("pool");
    assert_eq!(
        listing.processes.iter().map(|process| &process.role).collect::<Vec<_>>(),
        ["server", "host", "host"]
    );
    assert_eq!(
        fs::metadata(workspace.path("pool/cluster.json")).unwrap().permissions().mode() & 0o777,
        0o600
    );
    let secret = fs::read_to_string(workspace.path("pool/control/secret")).unwrap();
    for process in &listing.processes {
        assert!(!process.argv.iter().any(|word| word.contains(&listing.token) || word.contains(&secret)));
        assert!(process.address.starts_with("127.0.0.1:"));
        process.kill();
        assert_eq!(workspace.successor("pool", process).address, process.address);
    }

    let veteran = workspace.process("pool", "h0");
    workspace.run("cluster up --dir pool --hosts 4 --data-root data");
    assert!(is_alive(veteran.pid));
    workspace.environment.extend([("TRIMTAB_URL", listing.url), ("TRIMTAB_TOKEN", listing.token)]);
    assert_eq!(workspace.run("hosts").len(), 4);
    assert_eq!(digests(&workspace.run("submit job.toml --hosts 4")), workspace.solo_digests(""));

    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.survivors("pool"), [0; 0]);
    workspace.run("cluster down --dir pool");
}

#[test]
fn a_server_that_loses_its_store_after_the_pool_has_grown_denies_no_job() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    workspace.run("submit job.toml --dir pool --hosts 3");
    let listing = workspace.listing("pool");
    listing.processes.iter().for_each(Process::kill);
    let lost = ["s0", "h0"].map(|id| workspace.process("pool", id));
    lost.iter().for_each(|process| fs::remove_dir_all(&process.dir).unwrap());
    let _restarted = lost.each_ref().map(|process| process.start_by_hand(&workspace));
    let header = format!("Authorization: Bearer {}", listing.token);
    let answer = || {
        let mut curl = workspace.command("curl", &format!("--silent {}/v1/hosts", listing.url));
        String::from_utf8(curl.args(["--header", &header]).output().unwrap().stdout).unwrap()
    };
    wait_until("the host to report", || answer().contains("h0"));
    let mut curl = workspace.command("curl", &format!("--silent {}/v1/jobs/small", listing.url));
    let denial = String::from_utf8(curl.args(["--header", &header]).output().unwrap().stdout).unwrap();
    assert!(denial.contains("start all 3"), "{denial}");
}

#[test]
fn a_process_started_by_hand_is_adopted_and_never_doubled() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let (host, server) = (workspace.process("pool", "h0"), workspace.process("pool", "s0"));
    assert_eq!(host.start_by_hand(&workspace).0.wait().unwrap().code(), Some(1));
    assert!(is_alive(host.pid));

    host.kill();
    server.kill();
    fs::remove_dir_all(&server.dir).unwrap();
    let by_hand = [&host, &server].map(|process| process.start_by_hand(&workspace));
    assert_eq!(workspace.successor("pool", &host).pid, by_hand[0].0.id());
    assert_eq!(workspace.successor("pool", &server).pid, by_hand[1].0.id());
    assert_eq!(workspace.run("submit job.toml --dir pool --hosts 2").len(), 12);

    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.survivors("pool"), [0; 0]);
}

#[test]
fn a_pool_outlives_its_supervisor_and_can_still_be_stopped() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let listed: Vec<_> = workspace.listing("pool").processes.iter().map(|process| process.pid).collect();
    let supervisor = workspace.survivors("pool").into_iter().find(|pid| !listed.contains(pid)).unwrap();
    signal(supervisor, Signal::KILL);
    wait_until("the supervisor to die", || !is_alive(supervisor));

    assert_eq!(workspace.run("submit job.toml --dir pool --hosts 2").len(), 12);
    assert!(listed.into_iter().all(is_alive));
    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.survivors("pool"), [0; 0]);
}

#[test]
fn several_clients_at_once_read_a_stopped_cluster_and_train_nothing() {
    let workspace = Workspace::new();
    let (mut command, records) = workspace.start("run job.toml --dir run --hosts 3 --set steps=1000000");
    let seen = digests(&records.take(5).collect::<Vec<_>>());
    signal(command.0.id(), Signal::INT);
    command.0.wait().unwrap();

    let saved = digests(&workspace.run("steps small --dir run"));
    assert_eq!((&saved[..5], workspace.survivors("run")), (&seen[..], vec![]));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| assert_eq!(digests(&workspace.run("steps small --dir run")), saved));
            scope.spawn(|| assert_eq!(workspace.run("status small --dir run")[0]["saved_step"], saved.len()));
        }
    });
    assert_eq!(workspace.survivors("run"), [0; 0]);
}

#[test]
fn a_store_that_is_lost_or_damaged_while_stopped_is_rebuilt() {
    let workspace = Workspace::new();
    let expected = digests(&workspace.run("run job.toml --dir run --hosts 3"));
    let store = workspace.process("run", "s0").dir;

    fs::remove_dir_all(&store).unwrap();
    assert_eq!(digests(&workspace.run("steps small --dir run")), expected);

    for file in fs::read_dir(&store).unwrap() {
        fs::write(file.unwrap().path(), [0xab; 9000]).unwrap();
    }
    assert_eq!(digests(&workspace.run("run job.toml --dir run --hosts 2")), expected);
    assert!(store.join("damaged/records.db").exists());
}

#[test]
fn a_start_that_fails_says_why_and_leaves_nothing_in_the_way() {
    let workspace = Workspace::new();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = format!("--store etcd --port {}", taken.local_addr().unwrap().port());
    for (flags, why) in [(&port[..], "--port"), ("--tls-certificate job.toml --tls-key job.toml", "job.toml")]
    {
        let ended = workspace.try_run(&format!("cluster up --dir pool --hosts 2 {flags}"));
        assert!(ended.status != Some(0) && ended.stderr.contains(why), "{ended:?}");
        assert_eq!(workspace.survivors("pool"), [0; 0]);
    }
    workspace.run("cluster up --dir pool --hosts 2 --store embedded");
}

#[test]
fn the_pids_of_another_namespace_are_never_signalled() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let bystander = Background(workspace.command("sleep", "600").spawn().unwrap());
    // The supervisor's presence file, as it would be if the supervisor had the bystander's pid in its own namespace.
    let path = workspace.path("pool/control/supervisor");
    let true_text = fs::read_to_string(&path).unwrap();
    let mut presence: serde_json::Value = serde_json::from_str(true_text.lines().next().unwrap()).unwrap();
    presence["pid"] = bystander.0.id().into();
    presence["pid_namespace"] =
        presence["pid_namespace"].as_str().unwrap_or("pid:[").replace("pid:[", "pid:[1").into();
    fs::write(&path, presence.to_string()).unwrap();

    let ended = workspace.try_run("cluster down --dir pool");
    fs::write(&path, true_text).unwrap();
    assert!(is_alive(bystander.0.id()));
    assert!(ended.status == Some(2) && ended.stderr.contains("pid namespace"), "{ended:?}");
}

#[test]
fn a_host_that_cannot_start_leaves_the_others_running() {
    let workspace = Workspace::new();
    let up = |hosts| workspace.try_run(&format!("cluster up --dir pool --hosts {hosts} --json"));
    let break_disk = |id: &str| {
        let disk = workspace.path("pool/hosts").join(id);
        let _ = fs::remove_dir_all(&disk);
        std::os::unix::fs::symlink("/dev/null/unmounted", disk).unwrap();
    };
    assert_eq!(up(3).status, Some(0));
    let expected = digests(&workspace.run("submit job.toml --dir pool --hosts 3"));
    workspace.run("cluster down --dir pool");

    break_disk("h2");
    let ended = up(3);
    assert!(ended.status == Some(0) && ended.stderr.contains("h2 did not come up"), "{ended:?}");
    assert_eq!(ended.records()[0]["hosts"], 2);
    assert_eq!(digests(&workspace.run("submit job.toml --dir pool --hosts 2")), expected);
    workspace.run("cluster down --dir pool");

    // A host that has never joined is a failure of the command, but not of the pool.
    break_disk("h4");
    let ended = up(5);
    assert!(ended.status == Some(1) && ended.stderr.contains("h4 did not come up"), "{ended:?}");
    assert!(["s0", "h0", "h1", "h3"].iter().all(|id| is_alive(workspace.process("pool", id).pid)));
}

/// Trains a job on a disk of `mib`, stops its cluster, and fills the disk before each of the `commands`.
fn on_a_full_disk(store: &str, mib: u32, commands: &[&str]) {
    on_a_full_disk_after(&format!("$1 run job.toml --dir disk/run --hosts 3 --store {store}"), mib, commands);
}

/// Runs the shell's `lines` with a disk of `mib`, and then fills the disk before each of the `commands`.
fn on_a_full_disk_after(lines: &str, mib: u32, commands: &[&str]) {
    let workspace = Workspace::new();
    let commands =
        commands.iter().map(|line| format!("cat /dev/zero >> disk/fill || $1 {line} --dir disk/run\n"));
    let script = format!(
        "set -e\nmkdir disk\nmount -t tmpfs -o size={mib}m none disk\n{lines}\n{}",
        String::from_iter(commands)
    );
    fs::write(workspace.path("script"), script).unwrap();
    let mut unshare =
        workspace.command("unshare", "--map-root-user --mount --pid --fork --mount-proc sh script");
    let output = unshare.arg(PROGRAM).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_stopped_cluster_on_a_full_disk_can_be_read_and_freed() {
    on_a_full_disk("embedded", 60, &["status small", "export small weights", "delete small"]);
}

#[test]
fn a_stopped_cluster_with_etcd_on_a_full_disk_can_be_read() {
    on_a_full_disk("etcd", 1000, &["status small"]);
}

#[test]
fn a_stopped_cluster_with_etcd_on_a_full_disk_can_be_freed() {
    on_a_full_disk("etcd", 1000, &["status small", "export small weights", "delete small"]);
}

/// N752 and N753. Each member's log passes into its second segment. The disk fills once the ballast has had time to follow.
#[test]
fn a_cluster_whose_etcd_has_grown_can_be_read_and_freed_after_its_disk_has_filled_under_it() {
    let lines = r#"
        $1 cluster up --dir disk/run --hosts 3 --store etcd
        $1 submit job.toml --dir disk/run
        control=disk/run/control
        export ETCDCTL_API=3 ETCDCTL_ENDPOINTS=https://$(grep -o '127.0.0.1:[0-9]*' $control/live/e0)
        export ETCDCTL_CACERT=$control/etcd-ca.pem ETCDCTL_CERT=$control/etcd.pem ETCDCTL_KEY=$control/etcd-key.pem
        for key in $(seq 70); do yes | head -c 1000000 | etcdctl --dial-timeout=60s --command-timeout=60s put bulk$key; done
        for second in $(seq 30); do [ $(du -m $control/ballast | cut -f1) -gt 550 ] || sleep 1; done
        cat /dev/zero >> disk/fill || $1 cluster down --dir disk/run"#;
    on_a_full_disk_after(lines, 2200, &["status small", "delete small"]);
}

/// N754. The disk has too little room for the ballast to be kept during the second start.
#[test]
fn a_cluster_with_etcd_takes_back_the_ballast_that_its_start_has_freed() {
    let lines = "
        $1 run job.toml --dir disk/run --hosts 3 --store etcd
        $1 cluster up --dir disk/run --hosts 3
        cat /dev/zero >> disk/fill || $1 cluster down --dir disk/run";
    on_a_full_disk_after(lines, 1000, &["status small"]);
}

#[test]
fn a_pool_keeps_its_flags_until_they_are_dropped() {
    let workspace = Workspace::new();
    let flags = || {
        let server = workspace.process("pool", "s0");
        ["--archive", "--data-root", "--encrypt"].map(|flag| server.argv.iter().any(|word| word == flag))
    };
    workspace.run("cluster up --dir pool --hosts 2 --archive archive --data-root data --encrypt");
    let server = workspace.process("pool", "s0");
    workspace.run("cluster up --dir pool --hosts 3");
    assert!(is_alive(server.pid) && workspace.process("pool", "h2").argv.contains(&"--encrypt".into()));

    workspace.run("cluster down --dir pool");
    workspace.run("hosts --dir pool");
    workspace.run("run job.toml --dir pool --hosts 2 --no-encrypt");
    workspace.run("cluster up --dir pool --hosts 3");
    assert_eq!(flags(), [true; 3]);
    workspace.run("cluster up --dir pool --hosts 3 --no-archive");
    assert_eq!(flags(), [false, true, true]);
    workspace.run("cluster up --dir pool --hosts 3 --no-data-root --no-encrypt");
    assert_eq!(flags(), [false; 3]);
}
