//! One user's jobs and requests must not harm another's.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;

use crate::security::{add_user, claim_id, final_status_of};
use crate::support::{Background, Process, Workspace, wait_for, wait_until};

/// Asks for a job's weights, and reads no more than the status of the answer.
fn begin_download(address: &str, job: &str, token: &str) -> (TcpStream, bool) {
    let mut stream = TcpStream::connect(address).unwrap();
    let headers = format!("Host: pool\r\nConnection: close\r\nAuthorization: Bearer {token}");
    write!(stream, "GET /v1/jobs/{job}/export/model.safetensors HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).unwrap();
    (stream, start.ends_with(b"200"))
}

#[test]
fn unread_downloads_block_nobody_else_and_end_when_their_user_is_revoked() {
    // More than the kernel buffers for a connection.
    const WEIGHT_BYTES: usize = 2 * 56 * 3 * 16 * 2048 * 4;
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    claim_id(&mut workspace, &bo);
    workspace.run("submit job.toml --id bos");
    claim_id(&mut workspace, &ada);
    workspace
        .run("submit job.toml --id adas --set steps=1 --set model.experts=56 --set model.expert_width=2048");

    let address = workspace.process("pool", "s0").address;
    let mut unread: Vec<_> = (0..20).map(|_| begin_download(&address, "adas", &ada)).collect();
    assert_eq!(final_status_of(&address, "GET", "/v1/jobs/bos/export/model.safetensors", &bo, ""), 200);

    unread.retain(|(_, has_begun)| *has_begun);
    assert!((1..20).contains(&unread.len()));
    workspace.run("user revoke ada --dir pool");
    for (mut stream, _) in unread {
        let mut received = Vec::new();
        let _ = stream.read_to_end(&mut received);
        assert!(received.len() < WEIGHT_BYTES, "a revoked user got the whole model");
    }
}

#[test]
fn a_dry_run_writes_nothing() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    workspace.run("submit job.toml --id first --dir pool");
    workspace.run("export first data/first --dir pool");
    let paths = || -> Vec<PathBuf> {
        walkdir::WalkDir::new(workspace.path("data"))
            .into_iter()
            .map(|entry| entry.unwrap().into_path())
            .collect()
    };
    let (before, dry_run) = (paths(), "submit job.toml --set init.path=data/first --dir pool --dry-run");
    workspace.run(dry_run);
    let misfit = workspace.try_run(&format!("{dry_run} --set model.experts=8"));
    assert!(misfit.stderr.contains("model.experts = 7"), "{misfit:?}");
    assert_eq!((paths(), workspace.run("queue --dir pool").len()), (before, 1));
}

/// Starts a pool of four hosts, each with these further flags.
pub fn pool_with(workspace: &Workspace, flags: &str) -> Vec<Background> {
    workspace.run("cluster up --dir pool --hosts 4 --no-restart");
    let restart = |host| {
        let mut host = workspace.process("pool", host);
        host.kill();
        let at = host.argv.iter().position(|word| word == "--memory-mib").unwrap();
        host.argv.splice(at..at + 2, flags.split(' ').map(String::from));
        host.start_by_hand(workspace)
    };
    let hosts = ["h0", "h1", "h2", "h3"].map(restart).into();
    wait_until("the hosts to be back", || {
        workspace.run("hosts --dir pool").iter().all(|host| host["state"] == "idle")
    });
    hosts
}

/// Runs a job on two hosts beside one with `keys` on the other two, which must come to `state` alone. Returns its reason.
fn stops_alone(workspace: &Workspace, hosts: &mut [Background], keys: &str, state: &str) -> String {
    workspace.ask("submit job.toml --no-wait --id neighbour --hosts 2 --set steps=3000");
    workspace.saves_on("neighbour", 2);
    workspace.ask(&format!("submit job.toml --no-wait --id greedy --hosts 2 {keys}"));
    let status = workspace.await_status("greedy", "the greedy job to end", |it| {
        ["failed", "done", state].iter().any(|end| it["state"] == *end)
    });
    assert_eq!(status["state"], state);
    assert_eq!(workspace.ask("status neighbour")["recoveries"], serde_json::json!([]));
    workspace.ask("submit job.toml --no-wait --id later --hosts 4 --set min_hosts=4 --set priority=1");
    wait_until("a later job to end on the same hosts", || workspace.ask("status later")["state"] == "done");
    assert!(hosts.iter_mut().all(|host| host.0.try_wait().unwrap().is_none()), "a host has died");
    status["reason"].as_str().unwrap().to_owned()
}

#[test]
fn admission_counts_router_scores_and_the_drop_log() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let needs = |keys: &str, what: &str| {
        let ended = workspace.try_run(&format!("submit job.toml --dry-run --json --dir pool {keys}"));
        let is_refused = ended.stderr.contains("does not fit");
        if is_refused { u64::MAX } else { ended.records()[0]["wanted"][what].as_u64().unwrap() }
    };
    // The model is tiny, but each token has a score for every expert.
    let wide = "--set model.experts=32768 --set model.seq_len=32768 --set tokens_per_step=65536 --set model.hidden=4 \
                --set model.heads=1 --set model.expert_width=1 --set model.layers=1";
    assert!(needs(wide, "memory_bytes") > 128 << 20);
    // Nearly 4,096 drops in each step, and each of the two hosts has a copy of all.
    assert!(needs("--set balance.capacity_factor=0.01 --set steps=100000", "disk_bytes") > 400_000_000);
}

#[test]
fn admission_counts_every_thread_of_a_host() {
    let workspace = Workspace::new();
    let job =
        "job.toml --hosts 2 --set model.hidden=512 --set model.seq_len=1024 --set tokens_per_step=65536";
    let dry_run = |flags: &str| workspace.try_run(&format!("run {job} --dry-run --json {flags}"));
    let mib = (dry_run("--threads 1").records()[0]["wanted"]["memory_bytes"].as_u64().unwrap() >> 20) + 1;
    assert_eq!(dry_run(&format!("--threads 1 --memory-mib {mib} --disk-mib 100000")).status, Some(0));
    assert_eq!(dry_run("--disk-mib 1").status, Some(2));

    // Slurm's grant is shared by the two hosts, less a fifth.
    let mut limited = Workspace::new();
    limited.environment.insert("SLURM_MEM_PER_NODE", (mib * 5 / 2 + 2).to_string());
    limited.run("cluster up --dir pool --hosts 2 --threads 8");
    let submitted = limited.try_run(&format!("submit {job} --dir pool --no-wait"));
    for refusal in [dry_run(&format!("--threads 8 --memory-mib {mib}")), submitted] {
        assert!(refusal.status == Some(2) && refusal.stderr.contains("--threads 1"), "{}", refusal.stderr);
    }
}

#[test]
fn a_job_that_takes_more_memory_than_estimated_fails_alone() {
    let workspace = Workspace::new();
    let mut hosts = pool_with(&workspace, "--memory-mib 96 --overstate-memory");
    // Each host's weights and moments alone take 110 MB.
    let reason =
        stops_alone(&workspace, &mut hosts, "--set model.experts=96 --set model.expert_width=2048", "failed");
    assert!(reason.contains("memory limit on host h"), "{reason}");
}

#[test]
fn a_job_whose_fastest_plan_passes_the_memory_limit_ends_with_the_leanest() {
    let workspace = Workspace::new();
    let _hosts = pool_with(&workspace, "--memory-mib 96 --overstate-memory");
    // The weights are small, but the activations of several microbatches are not.
    workspace.ask(
        "submit job.toml --no-wait --id deep --hosts 2 --set steps=1 --set tokens_per_step=32768 --set model.layers=24 \
         --set model.hidden=64 --set model.seq_len=64 --set parallelism.microbatch_tokens=4096",
    );
    let status = wait_for("the job to end", || {
        Some(workspace.ask("status deep")).filter(|it| it["state"] == "done" || it["state"] == "failed")
    });
    assert_eq!(status["state"], "done", "{status}");
    assert!(status["recoveries"][0].to_string().contains("memory limit"), "{status}");
}

#[test]
fn a_job_that_drops_more_than_estimated_stalls_before_it_fills_a_disk() {
    let workspace = Workspace::new();
    let mut hosts = pool_with(&workspace, "--disk-mib 8");
    // Nothing steers, and the data has fewer different tokens than there are experts.
    let keys = "--set balance.controller=none --set balance.capacity_factor=1 --set model.experts=128 \
                --set model.hidden=4 --set model.heads=1 --set model.expert_width=1 --set model.layers=1 \
                --set tokens_per_step=65536 --set steps=300 --set balance.overflow=drop";
    let reason = stops_alone(&workspace, &mut hosts, keys, "stalled");
    assert!(reason.contains("waits for disk space: the disk of host h"), "{reason}");

    // It takes the neighbour's disks too, and must still leave room on each.
    workspace.try_run("cancel neighbour --dir pool");
    workspace.await_status("greedy", "the greedy job to fill the pool", |status| {
        let says = |words| status["reason"].as_str().is_some_and(|reason| reason.contains(words));
        status["state"] == "stalled" && (says("2 more are full") || says("3 more are full"))
    });
    workspace.ask("submit job.toml --no-wait --id last --hosts 4 --set min_hosts=4");
    wait_until("a job to end in the full pool", || workspace.ask("status last")["state"] == "done");
    assert_eq!(workspace.ask("verify greedy")["problems"], serde_json::json!([]));
}

#[test]
fn a_host_keeps_its_own_writes_within_its_disk_limit() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    let mut host = workspace.process("pool", "h0");
    host.kill();
    host.argv.extend(["--disk-mib", "2"].map(String::from));
    let _host = host.start_by_hand(&workspace);
    wait_until("the host to be back", || workspace.ask("hosts")["state"] == "idle");
    // No other host takes a copy, and so none can refuse one in its place.
    workspace.ask(
        "submit job.toml --no-wait --id greedy --hosts 1 --set save.copies=1 --set balance.controller=none \
         --set balance.capacity_factor=1 --set model.experts=128 --set model.hidden=4 --set model.heads=1 \
         --set model.expert_width=1 --set model.layers=1 --set tokens_per_step=65536 --set steps=60 \
         --set balance.overflow=drop",
    );
    let status = workspace.await_status("greedy", "the job to stop", |it| {
        it["state"] == "done" || it["reason"].as_str().is_some_and(|why| why.contains("disk space"))
    });
    assert_eq!(status["state"], "stalled", "{status}");
}

#[test]
fn a_large_drop_log_is_spread_over_the_hosts_and_reads_like_that_of_one() {
    let workspace = Workspace::new();
    let keys = "--set balance.capacity_factor=0.01 --set tokens_per_step=16384";
    workspace.run("cluster up --dir pool --hosts 6");
    workspace.run(&format!("submit job.toml --id lossy --hosts 6 {keys} --dir pool"));
    let log_bytes = |host: Process| -> u64 {
        let files = fs::read_dir(host.dir).unwrap().flatten();
        let logs = files.filter(|file| file.path().extension().is_some_and(|kind| kind == "ledgers"));
        logs.map(|file| file.metadata().map_or(0, |it| it.len())).sum()
    };
    // Files that the last step merged may still await their removal.
    wait_until("every host to hold under a quarter of the log", || {
        let hosts = workspace.listing("pool").processes.into_iter().filter(|process| process.role == "host");
        let bytes: Vec<u64> = hosts.map(log_bytes).collect();
        bytes.iter().all(|&held| 4 * held < bytes.iter().sum())
    });

    workspace.solo_digests(keys);
    let drops = |dir| workspace.try_run(&format!("drops small --json --dir {dir}")).stdout;
    let spread = drops("pool");
    assert_eq!(workspace.ask("verify lossy")["drops"], spread.lines().count());
    assert!(spread == drops("solo"));
}

#[test]
fn rerouted_assignments_are_counted_listed_and_warned_of_as_on_one_host() {
    let workspace = Workspace::new();
    let keys = "--set balance.controller=none --set balance.capacity_factor=1 --set tokens_per_step=4096";
    workspace.run("cluster up --dir pool --hosts 3");
    let records = workspace.run(&format!("submit job.toml --id skewed --hosts 3 {keys} --dir pool"));
    let layers = records.iter().flat_map(|record| record["layers"].as_array().unwrap());
    let rerouted: u64 = layers.map(|layer| layer["rerouted"].as_u64().unwrap()).sum();
    let listed = workspace.run("drops skewed --rerouted --dir pool");
    assert_eq!(listed.len() as u64, rerouted);
    assert!(listed.iter().all(|it| it["to"].is_u64() && it["to"] != it["expert"]));
    assert_eq!(workspace.ask("verify skewed")["problems"], serde_json::json!([]));
    let status = workspace.ask("status skewed");
    assert!(status["recent"]["rerouted_share"].as_f64() > Some(0.05), "{status}");
    assert!(status["warnings"].to_string().contains("were rerouted"), "{status}");

    workspace.solo_digests(keys);
    assert!(listed == workspace.run("drops small --rerouted --dir solo"));
    assert!(workspace.run("drops skewed --dir pool") == workspace.run("drops small --dir solo"));
}

#[test]
fn a_step_with_too_many_drops_to_sort_is_listed_whole_across_pages() {
    let workspace = Workspace::new();
    let keys = "--set balance.capacity_factor=0.01 --set tokens_per_step=300000 --set steps=1";
    let record = workspace.run(&format!("run job.toml --dir pool --hosts 3 {keys}")).remove(0);
    let dropped: u64 =
        record["layers"].as_array().unwrap().iter().map(|it| it["dropped"].as_u64().unwrap()).sum();
    let listed = workspace.try_run("drops small --json --dir pool").stdout;
    assert!(dropped > 1 << 20);
    assert_eq!(listed.lines().count() as u64, dropped);
    assert_eq!(listed.lines().collect::<BTreeSet<_>>().len() as u64, dropped);
}

#[test]
fn a_job_is_not_refused_for_the_disk_space_that_it_has_taken_itself() {
    let workspace = Workspace::new();
    let submit = "submit job.toml --id kept --dir pool --hosts 2 --set save.keep_every=1 --set steps=60";
    let mut hosts = pool_with(&workspace, "--disk-mib 20");
    hosts.truncate(2);
    // The two may have been most of the voters.
    wait_until("two hosts to be forgotten", || {
        workspace.try_run("drain h2 h3 --forget --dir pool").status == Some(0)
    });
    workspace.run(submit);
    wait_until("the hosts to be too full for another such job", || {
        workspace
            .try_run(&format!("{} --dry-run", submit.replace("kept", "other")))
            .stderr
            .contains("does not fit")
    });
    workspace.run(submit);
    workspace.ask("fork kept --id fork --step 50 --no-wait");
}

/// N1191. Hosts let a job hold its estimate, even in the reserve of their disks.
#[test]
fn a_job_cannot_keep_more_steps_than_fit_by_being_submitted_again() {
    let workspace = Workspace::new();
    let _hosts = pool_with(&workspace, "--disk-mib 20");
    let submit = "submit job.toml --id kept --dir pool --hosts 2 --no-wait --set steps=100000";
    workspace.run(submit);
    wait_until("a saved step", || workspace.ask("status kept")["saved_step"] != 0);
    workspace.ask("pause kept");
    let refused = workspace.try_run(&format!("{submit} --set save.keep_every=1"));
    assert!(refused.stderr.contains("does not fit"), "{}", refused.stderr);
    workspace.run(&format!("{submit} --set save.keep_every=50000"));
}

/// N1194. Its kept steps would fit the hosts that it asks for.
#[test]
fn a_job_that_asks_for_more_hosts_than_there_are_keeps_no_step_in_the_reserve() {
    let workspace = Workspace::new();
    let _hosts = pool_with(&workspace, "--disk-mib 20");
    let submit = "submit job.toml --id kept --dir pool --no-wait --set steps=100 --set save.keep_every=1 \
                  --set model.experts=64 --set tokens_per_step=16384";
    // A job that has saved nothing gets no host whose disk is known to be too small for it.
    workspace.run(&submit.replace("keep_every=1", "keep_every=0 --hosts 4"));
    workspace.saves_on("kept", 4);
    workspace.run(&format!("{submit} --hosts 64"));
    wait_until("the job to fill the pool", || {
        workspace.ask("status kept")["reason"].as_str().is_some_and(|it| it.contains("waits for disk space"))
    });
    for host in workspace.run("hosts --dir pool") {
        assert!(host["disk_free_bytes"].as_u64().unwrap() > 1 << 20, "{host}");
    }
    let refused = workspace.try_run(&format!("{submit} --hosts 4"));
    assert!(refused.stderr.contains("does not fit"), "{}", refused.stderr);
}
