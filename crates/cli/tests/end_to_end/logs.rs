//! A job's log is read while the leader writes to it, and outlives the leader and the store.

use std::collections::BTreeSet;
use std::process::Stdio;

use crate::security::sequencer;
use crate::support::{Background, Workspace, wait_until};

/// The leader logs each start of a generation under its own lock, and a reader of the log needs that lock too.
#[test]
fn readers_of_a_log_never_stop_the_leader() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    workspace.run("submit job.toml --dir pool --id j --no-wait --set steps=100000");
    let pool = workspace.listing("pool");
    let curl = |request: &str| {
        let line = format!("-s -m 120 --noproxy * --oauth2-bearer {} {request}", pool.token);
        let mut command = workspace.command("curl", &line);
        command.stdout(Stdio::null());
        command
    };
    // curl repeats a request for each number of the range, and does not send the fragment.
    let read = format!("{}/v1/jobs/j/logs#[1-10000000]", pool.url);
    let mut readers = [(); 4].map(|()| Background(curl(&read).spawn().unwrap()));
    for action in ["pause", "resume"].repeat(100) {
        let sequencer = sequencer(&workspace.process("pool", "s0").address, &pool.token);
        let status =
            curl(&format!("-X POST -H Trimtab-Sequencer:{sequencer} {}/v1/jobs/j/{action}", pool.url))
                .status()
                .unwrap();
        assert!(status.success(), "the leader did not answer a {action}: {status}");
    }
    assert!(readers.iter_mut().all(|reader| reader.0.try_wait().unwrap().is_none()));
    assert!(workspace.run("logs j --dir pool").len() > 10);
}

fn says(workspace: &Workspace, words: &str) -> bool {
    workspace.run("logs j --dir pool").iter().any(|line| line["message"].as_str().unwrap().contains(words))
}

#[test]
fn the_line_of_a_confirmed_order_outlives_the_leader() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let orders = [
        ("submit job.toml --id j --no-wait --set steps=100000", "submitted by=admin"),
        ("pause j", "asked to pause by=admin"),
        ("resume j", "asked to run by=admin"),
        ("cancel j", "asked to cancel by=admin"),
    ];
    for (order, line) in orders {
        let server = workspace.process("pool", "s0");
        workspace.run(&format!("{order} --dir pool"));
        server.kill();
        workspace.successor("pool", &server);
        assert!(says(&workspace, line), "{line}");
    }
}

#[test]
fn the_line_of_a_confirmed_order_outlives_the_store() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id j --dir pool");
    assert!(says(&workspace, "submitted by=admin"));
    workspace.run("cluster down --dir pool");
    std::fs::remove_dir_all(workspace.path("pool/servers/s0")).unwrap();
    assert!(says(&workspace, "submitted by=admin"), "the line is lost");
}

/// The copies of logs that each host has.
fn copies(workspace: &Workspace, host: &str) -> Vec<std::ffi::OsString> {
    let files = std::fs::read_dir(workspace.path("pool/hosts").join(host)).unwrap().flatten();
    files.map(|file| file.file_name()).filter(|name| name.to_string_lossy().ends_with(".lines")).collect()
}

#[test]
fn a_store_that_goes_back_takes_no_line_from_a_log_and_repeats_none() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 4");
    workspace.run("submit job.toml --id j --dir pool --no-wait --set steps=100000");
    workspace.run("pause j --dir pool");
    workspace.run("cluster down --dir pool");
    assert!(workspace.command("cp", "-a pool/servers/s0 backup").status().unwrap().success());
    workspace.run("cluster up --dir pool --hosts 4");
    workspace.run("resume j --dir pool");
    workspace.run("cancel j --dir pool");
    let before = workspace.run("logs j --dir pool");
    workspace.run("cluster down --dir pool");
    std::fs::remove_dir_all(workspace.path("pool/servers/s0")).unwrap();
    std::fs::rename(workspace.path("backup"), workspace.path("pool/servers/s0")).unwrap();

    workspace.run("cluster up --dir pool --hosts 4");
    let after = workspace.run("logs j --dir pool");
    assert!(says(&workspace, "asked to cancel by=admin"), "{after:?}");
    for line in before {
        assert_eq!(after.iter().filter(|it| **it == line).count(), 1, "{line} in {after:?}");
    }
}

#[test]
fn the_copies_of_a_log_leave_hosts_that_are_drained_and_go_with_their_job() {
    let (workspace, hosts) = (Workspace::new(), ["h0", "h1", "h2", "h3"]);
    let holders = || Vec::from_iter(hosts.into_iter().filter(|host| !copies(&workspace, host).is_empty()));
    workspace.run("cluster up --dir pool --hosts 4");
    workspace.run("submit job.toml --id j --dir pool");
    workspace.run("logs j --dir pool");
    wait_until("one version to be left", || {
        let all = BTreeSet::from_iter(hosts.iter().flat_map(|host| copies(&workspace, host)));
        all.len() == 1 && holders().len() >= 2
    });
    let drained = holders()[..2].to_vec();
    workspace.run(&format!("drain {} --dir pool", drained.join(" ")));
    wait_until("the drain", || {
        workspace.run("hosts --dir pool").iter().filter(|host| host["state"] == "drained").count() == 2
    });
    assert!(holders().iter().any(|host| !drained.contains(host)));
    workspace.run("delete j --dir pool");
    wait_until("the copies to go", || holders().is_empty());
}

#[test]
fn the_log_of_a_finished_job_is_copied_again_when_every_copy_is_lost() {
    let (workspace, hosts) = (Workspace::new(), ["h0", "h1", "h2"]);
    workspace.run("cluster up --dir pool --hosts 3");
    workspace.run("submit job.toml --id j --dir pool");
    workspace.run("logs j --dir pool");
    workspace.run("cluster down --dir pool");
    for host in hosts {
        for name in copies(&workspace, host) {
            std::fs::remove_file(workspace.path("pool/hosts").join(host).join(name)).unwrap();
        }
    }
    workspace.run("cluster up --dir pool --hosts 3");
    wait_until("two copies", || {
        hosts.iter().filter(|host| !copies(&workspace, host).is_empty()).count() >= 2
    });
}

/// Starts two hosts. While the file `fault` exists, they refuse to store a file whose name has this end, or else stop just
/// before it. Either creates the file `met`.
fn start_with_a_fault(workspace: &mut Workspace, end: &str, refuses: bool) {
    const SOURCE: &str = r#"
        #define _GNU_SOURCE
        #include <errno.h>
        #include <fcntl.h>
        #include <stdlib.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int rename(const char *from, const char *to) {
            while (strstr(to, END) && !access(getenv("FAULT"), F_OK)) {
                close(creat(getenv("MET"), 0600));
                if (REFUSES) return errno = EIO, -1;
                usleep(10000);
            }
            return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
        }
    "#;
    let source = format!("#define END {end:?}\n#define REFUSES {}\n{SOURCE}", u8::from(refuses));
    std::fs::write(workspace.path("fault.c"), source).unwrap();
    assert!(workspace.command("cc", "-shared -fPIC -o fault.so fault.c").status().unwrap().success());
    for (name, file) in [("LD_PRELOAD", "fault.so"), ("FAULT", "fault"), ("MET", "met")] {
        workspace.environment.insert(name, workspace.path(file).display().to_string());
    }
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.environment.remove("LD_PRELOAD");
}

#[test]
fn an_order_whose_client_has_gone_is_in_the_log() {
    let mut workspace = Workspace::new();
    start_with_a_fault(&mut workspace, ".card", false);
    for (order, line) in [
        ("submit job.toml --id j --no-wait --set steps=100000", "submitted by=admin"),
        ("pause j", "asked to pause by=admin"),
    ] {
        std::fs::write(workspace.path("fault"), "").unwrap();
        let client = workspace.start(&format!("{order} --dir pool"));
        wait_until("the order to reach a disk", || workspace.path("met").exists());
        drop(client);
        workspace.run("hosts --dir pool");
        std::fs::remove_file(workspace.path("fault")).unwrap();
        wait_until("the job", || workspace.try_run("status j --dir pool").status == Some(0));
        wait_until(line, || says(&workspace, line));
        let log = workspace.run("logs j --dir pool");
        assert_eq!(log.iter().filter(|it| it["message"] == line).count(), 1, "{log:?}");
        std::fs::remove_file(workspace.path("met")).unwrap();
    }
}

#[test]
fn a_submission_whose_server_died_before_it_answered_is_in_the_log() {
    let mut workspace = Workspace::new();
    start_with_a_fault(&mut workspace, ".card", false);
    std::fs::write(workspace.path("fault"), "").unwrap();
    let client = workspace.start("submit job.toml --id j --no-wait --dir pool");
    wait_until("the order to reach a disk", || workspace.path("met").exists());
    drop(client);
    let server = workspace.process("pool", "s0");
    server.kill();
    std::fs::remove_file(workspace.path("fault")).unwrap();
    workspace.successor("pool", &server);
    wait_until("the job", || workspace.try_run("status j --dir pool").status == Some(0));
    assert_eq!(workspace.run("logs j --dir pool")[0]["message"], "submitted by=admin");
}

#[test]
fn a_log_that_could_not_be_copied_is_copied_by_the_next_leader() {
    let mut workspace = Workspace::new();
    start_with_a_fault(&mut workspace, ".lines", true);
    let all_copies = || {
        let of_host = |host: &'static str| copies(&workspace, host).into_iter().map(move |name| (host, name));
        Vec::from_iter(["h0", "h1"].into_iter().flat_map(of_host))
    };
    workspace.run("submit job.toml --id j --dir pool --no-wait --set steps=100000");
    workspace.run("pause j --dir pool");
    wait_until("one version to be left", || {
        says(&workspace, "paused at") && matches!(&all_copies()[..], [(_, one), (_, other)] if one == other)
    });
    std::fs::write(workspace.path("fault"), "").unwrap();
    workspace.run("cancel j --dir pool");
    wait_until("the last line", || says(&workspace, "cancelled at"));
    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 2");
    wait_until("two copies with that line", || {
        let read = |(host, name)| std::fs::read_to_string(workspace.path("pool/hosts").join(host).join(name));
        all_copies().into_iter().flat_map(read).filter(|log| log.contains("cancelled at")).count() == 2
    });
}
