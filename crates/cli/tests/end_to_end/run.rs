//! `trimtab run`: the same result on any hosts and through any end, and no process left behind.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::job_process::job_process;
use crate::support::{Background, PROGRAM, Workspace, digests, is_alive, signal, wait_for, wait_until};

fn sum<'a>(numbers: impl IntoIterator<Item = &'a Value>) -> u64 {
    numbers.into_iter().map(|number| number.as_u64().unwrap()).sum()
}

#[test]
fn every_digest_is_the_same_on_1_3_8_and_13_hosts() {
    let workspace = Workspace::new();
    let solo = workspace.try_run("run job.toml --dir on1 --hosts 1 --json");
    assert!(solo.stderr.contains("one copy"), "{solo:?}");
    let expected = digests(&solo.records());
    assert_eq!(expected.len(), 12);

    for hosts in [3, 8, 13] {
        let records = workspace.run(&format!("run job.toml --dir on{hosts} --hosts {hosts}"));
        assert_eq!(digests(&records), expected, "on {hosts} hosts");
        assert_eq!(workspace.survivors(&format!("on{hosts}")), [0; 0]);
        assert!(records[11]["loss"].as_f64() < records[0]["loss"].as_f64());
        assert_eq!(records[0]["layers"][0]["host_load"].as_object().unwrap().len(), hosts);
        for layer in records.iter().flat_map(|record| record["layers"].as_array().unwrap()) {
            assert_eq!(sum(layer["demand"].as_array().unwrap()), 2048);
            assert_eq!(
                sum(layer["host_load"].as_object().unwrap().values()) + sum([&layer["dropped"]]),
                2048
            );
        }
    }
}

#[test]
fn a_run_is_sized_without_a_pool_and_found_by_its_name_with_its_log_and_loss() {
    let workspace = Workspace::new();
    let estimate = workspace.run("run job.toml --hosts 2 --dry-run --thread-gflops 120");
    assert!(!workspace.path("runs").exists());
    let refused = workspace.try_run("status small");
    assert!(refused.status == Some(2) && refused.stderr.contains("runs/small"), "{refused:?}");

    let records = workspace.run("run job.toml --hosts 2");
    assert_eq!(
        workspace.run("submit job.toml --hosts 2 --dry-run --thread-gflops 120 --dir runs/small"),
        estimate
    );
    assert_eq!(workspace.run("status small")[0]["digest"], records[11]["digest"]);
    // Each command starts the stopped cluster anew, so these come from the disks.
    let loss = wait_for("the loss", || workspace.run("queue --dir runs/small")[0]["loss"].as_f64());
    assert_eq!(loss, records[11]["loss"]);
    let log = workspace.run("logs small");
    let messages = Vec::from_iter(log.iter().map(|line| line["message"].as_str().unwrap()));
    assert!(
        messages.contains(&"submitted by=admin") && messages.ends_with(&["done at step 12"]),
        "{messages:?}"
    );
    assert!(messages.iter().any(|message| message.starts_with("starting after step 0")), "{messages:?}");
    assert_eq!(workspace.run("logs small --follow"), log);
}

#[test]
fn a_followed_log_shows_a_fault_once_and_ends_with_the_job() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    workspace.run("submit job.toml --dir pool --set steps=1000000 --no-wait");
    let (_command, mut lines) = workspace.start("logs small --follow --dir pool");
    let mut seen = Vec::new();
    let mut read_until = |text: &str| {
        let has_text = |line: &Value| line["message"].as_str().unwrap().contains(text);
        assert!(lines.by_ref().inspect(|line| seen.push(line.clone())).any(|line| has_text(&line)), "{text}");
    };
    wait_until("a step", || workspace.run("status small --dir pool")[0]["saved_step"] != 0);
    signal(workspace.process("pool", "h1").pid, Signal::KILL);
    read_until("h1");
    workspace.run("cancel small --dir pool");
    read_until("cancelled at step");
    seen.extend(lines);
    assert!(workspace.run("logs small --dir pool").starts_with(&seen));
}

#[test]
fn after_sigkill_of_every_process_it_resumes_to_the_clean_digests() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=400");
    let line = "run job.toml --dir run --set steps=400 --hosts";
    let mut saved = 0;
    // The moments are scattered over start-up and over the phases of a step. The hosts change too.
    for (round, hosts) in (0u64..).zip([4, 4, 2, 6, 3, 3, 5, 2]) {
        let (mut command, mut records) = workspace.start(&format!("{line} {hosts}"));
        let is_during_start = round % 3 == 1;
        let mut seen: Vec<_> = records.by_ref().take(if is_during_start { 0 } else { saved + 1 }).collect();
        sleep(Duration::from_micros(round * 7_919 % if is_during_start { 200_000 } else { 20_000 }));
        let everyone = workspace.survivors("run");
        command.0.kill().unwrap();
        everyone.into_iter().for_each(|pid| signal(pid, Signal::KILL));
        seen.extend(records);
        assert!(is_during_start || seen.len() > saved.min(399), "round {round} made no progress");
        assert_eq!(digests(&seen), expected[..seen.len()], "round {round}");
        saved = saved.max(seen.len());
    }
    assert_eq!(digests(&workspace.run(&format!("{line} 3"))), expected);
    assert_eq!(workspace.survivors("run"), [0; 0]);
}

#[test]
fn a_job_begun_on_three_hosts_resumes_on_one() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=200");
    let line = "run job.toml --dir run --set steps=200 --hosts";
    let (mut command, mut records) = workspace.start(&format!("{line} 3"));
    records.next().unwrap();
    signal(command.0.id(), Signal::INT);
    command.0.wait().unwrap();
    assert_eq!(digests(&workspace.run(&format!("{line} 1"))), expected);
}

#[test]
fn each_record_is_printed_once_while_the_server_and_hosts_are_killed() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=300");
    let (mut command, records) = workspace.start("run job.toml --dir run --hosts 3 --set steps=300");
    let kill = |record: &Value| match record["step"].as_u64().unwrap() {
        5 | 150 => workspace.process("run", "s0").kill(),
        80 => workspace.process("run", "h1").kill(),
        _ => {}
    };
    assert_eq!(digests(&records.inspect(kill).collect::<Vec<_>>()), expected);
    assert!(command.0.wait().unwrap().success());
}

#[test]
fn no_process_outlives_it() {
    let workspace = Workspace::new();
    for ending in [Signal::INT, Signal::TERM, Signal::KILL] {
        let (mut command, mut records) =
            workspace.start("run job.toml --dir pool --hosts 3 --no-restart --set steps=1000000");
        records.next().unwrap();
        let host = workspace.process("pool", "h1");
        host.kill();
        let _by_hand = host.start_by_hand(&workspace);
        workspace.successor("pool", &host);
        // They do not name the cluster's folder, so `survivors` misses them.
        let job_processes = ["h0", "h2"].map(|host| job_process(&workspace, host));
        signal(workspace.process("pool", "h2").pid, Signal::STOP);

        signal(command.0.id(), ending);
        let status = command.0.wait().unwrap();
        if ending == Signal::KILL {
            wait_until("the cluster to stop", || workspace.survivors("pool").is_empty());
        } else {
            assert_eq!((status.code(), workspace.survivors("pool")), (Some(1), vec![]));
        }
        wait_until("the jobs' processes to end", || !job_processes.into_iter().any(is_alive));
    }
}

#[test]
fn a_diverged_run_fails_at_its_last_saved_step() {
    let workspace = Workspace::new();
    let line = "run job.toml --dir run --hosts 3 --json --set optimizer.lr=1e6 --set steps=200";
    let (first, again) = (workspace.try_run(line), workspace.try_run(line));
    assert_eq!((first.status, again.status), (Some(1), Some(1)), "{first:?}");
    assert!(first.stderr.contains("diverged"), "{}", first.stderr);
    let saved = digests(&first.records());
    assert_eq!(digests(&again.records()), saved);

    let status = &workspace.run("status small --dir run")[0];
    assert_eq!((&status["state"], &status["saved_step"]), (&"failed".into(), &saved.len().into()));
    assert_eq!(status["digest"], *saved.last().expect("the first step is sound"));
}

#[test]
fn an_interrupted_job_is_not_shown_as_about_to_run() {
    let workspace = Workspace::new();
    let (mut command, mut records) = workspace.start("run job.toml --dir run --hosts 2 --set steps=1000000");
    records.next().unwrap();
    let says_stopped = |line: &str| workspace.try_run(line).stderr.contains("The cluster is stopped");
    assert!(!says_stopped("status small --dir run"));
    signal(command.0.id(), Signal::INT);
    drop(records);
    command.0.wait().unwrap();
    assert!(says_stopped("status small --dir run") && says_stopped("queue --dir run"));
}

#[test]
fn a_folder_saved_with_other_arithmetic_is_refused() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2");
    // The first version recorded the job alone.
    let path = workspace.path("run/control/job.json");
    let job: trimtab_job::Job = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    std::fs::write(&path, serde_json::to_vec(&job).unwrap()).unwrap();
    let refused = workspace.try_run("run job.toml --dir run --hosts 2");
    assert!(refused.status == Some(2) && refused.stderr.contains("arithmetic version 1"), "{refused:?}");
}

#[test]
fn deleting_a_job_in_a_stopped_folder_frees_its_space() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2");
    workspace.run("delete small --dir run");
    let files = walkdir::WalkDir::new(workspace.path("run/hosts")).into_iter().flatten();
    assert_eq!(files.filter(|file| file.path().extension().is_some_and(|it| it == "shard")).count(), 0);
}

#[test]
fn a_dry_run_says_if_hosts_would_spill_although_the_job_turns_that_off() {
    let workspace = Workspace::new();
    for (keys, is_forced) in [
        ("--hosts 4", false),
        ("--hosts 5", true),
        ("--hosts 4 --set balance.slices=1", true),
        ("--hosts 2 --set model.seq_len=2 --set tokens_per_step=2", true),
    ] {
        let ended = workspace.try_run(&format!("run job.toml --dry-run --set balance.spill=false {keys}"));
        assert_eq!(ended.stdout.contains("would spill although"), is_forced, "{keys}: {ended:?}");
    }
}

#[test]
fn a_folder_takes_any_job_or_fork_once_its_own_is_deleted() {
    let workspace = Workspace::new();
    let (run, fork) =
        ("run job.toml --dir run --hosts 2", "fork small --dir run --set name=longer --set steps=14");
    let first = digests(&workspace.run(run));
    for _ in 0..2 {
        assert_eq!(workspace.run(fork).last().unwrap()["step"], 14);
        workspace.run("delete longer --dir run");
    }
    workspace.run("delete small --dir run");
    for _ in 0..2 {
        assert_eq!(digests(&workspace.run(run)), first);
    }
    assert_eq!(workspace.run("queue --dir run").len(), 1);
    let other = format!("{run} --set seed=2");
    assert!(workspace.try_run(&other).stderr.contains("holds a different job"));
    workspace.run("delete small --dir run");
    assert_ne!(digests(&workspace.run(&other)), first);
}

#[test]
fn a_folder_takes_another_job_whoever_has_deleted_its_own() {
    let workspace = Workspace::new();
    let run = "run job.toml --dir run --hosts 2";
    let first = digests(&workspace.run(run));
    let recorded = std::fs::read(workspace.path("run/control/job.json")).unwrap();
    workspace.run("delete small --dir run");
    // Neither an earlier version nor a client of the API changes that file.
    std::fs::write(workspace.path("run/control/job.json"), recorded).unwrap();
    assert_ne!(digests(&workspace.run(&format!("{run} --set seed=2"))), first);
    assert!(workspace.try_run(run).stderr.contains("holds a different job"));
}

#[test]
fn the_progress_line_has_the_time_left_that_the_pool_gives_for_a_ramp() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    // The steps after the ramp are 16,384 times as large, which dwarfs any change of pace between the two readings.
    let ramp = "tokens_per_step=[{from_step=1,tokens=64},{from_step=100000,tokens=1048576}]";
    let line = format!("submit job.toml --dir pool --id ramp --hosts 2 --set steps=200000 --set {ramp}");
    let mut command = workspace.command(PROGRAM, &line);
    let mut follower = Background(command.stderr(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(follower.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut times = lines.filter_map(|line| Some(line.strip_suffix(" left")?.rsplit(' ').next()?.to_owned()));
    let shown = times.next().unwrap();
    let (count, unit) = shown.split_at(shown.len() - 1);
    let unit_seconds = [1.0, 60.0, 3600.0, 86_400.0, 604_800.0, 31_536_000.0]["smhdwy".find(unit).unwrap()];
    let left = wait_for("the time left", || workspace.ask("status ramp")["seconds_left"].as_f64());
    assert!(count.parse::<f64>().unwrap() * unit_seconds > left / 200.0, "{shown}, and not {left} s");
}
