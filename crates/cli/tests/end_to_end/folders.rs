//! A folder belongs to one pool and one host, and a copy or a second user of it is noticed.

use std::fs;

use rustix::fs::inotify;
use trimtab_metastore::{Embedded, MetaStore};

use crate::support::{Background, PROGRAM, Process, Workspace, digests, wait_for, wait_until};

/// Starts `process` by hand with other values for some flags, outside its cluster's supervision. Its log is `changed.log`.
fn start_changed(workspace: &Workspace, process: &Process, changes: &[(&str, &str)]) -> Background {
    let mut argv = process.argv[1..].to_vec();
    for (flag, value) in changes.iter().chain(&[("--register", "."), ("--listen", "127.0.0.1:0")]) {
        let place = argv.iter().position(|word| word == flag).unwrap();
        argv[place + 1] = (*value).to_owned();
    }
    let log = fs::File::create(workspace.path("changed.log")).unwrap();
    Background(workspace.command(PROGRAM, "").args(argv).stderr(log).spawn().unwrap())
}

/// Fails as soon as the process is seen to serve.
fn assert_refuses(workspace: &Workspace, mut process: Background, why: &str) {
    let log = || fs::read_to_string(workspace.path("changed.log")).unwrap();
    let status = wait_for("the process to end", || {
        assert!(!log().contains("listens on") && !log().contains(" serves "), "{}", log());
        process.0.try_wait().unwrap()
    });
    assert!(status.code() == Some(2) && log().contains(why), "{status}: {}", log());
}

#[test]
fn no_part_of_a_pool_with_a_later_format_is_used() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1");
    let [host, server] = ["h0", "s0"].map(|id| workspace.process("pool", id));
    workspace.run("cluster down --dir pool");
    let why = "has format 3, and this trimtab knows formats up to 2";
    for (folder, process) in [("control", None), ("hosts/h0", Some(&host)), ("servers/s0", Some(&server))] {
        let [ours, later] = [2, 3].map(|format| workspace.path(&format!("pool/{folder}/_format-{format}")));
        fs::rename(&ours, &later).unwrap();
        match process {
            Some(process) => assert_refuses(&workspace, start_changed(&workspace, process, &[]), why),
            None => {
                for command in ["cluster up --hosts 1", "queue", "run job.toml"] {
                    let ended = workspace.try_run(&format!("{command} --dir pool"));
                    assert!(ended.status == Some(2) && ended.stderr.contains(why), "{ended:?}");
                }
            }
        }
        assert!(!ours.exists());
        fs::rename(later, ours).unwrap();
    }

    // A store in etcd has no folder of ours, so its lease alone must tell.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = Embedded::open(&server.dir).unwrap();
        let lease = store.get("leader").await.unwrap().unwrap();
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&lease).unwrap()["format"], 2);
        assert!(store.swap("leader", Some(&lease), Some(br#"{"format":3}"#)).await.unwrap());
    });
    let mut refused = start_changed(&workspace, &server, &[]);
    let status = wait_for("the server to end", || refused.0.try_wait().unwrap());
    let log = fs::read_to_string(workspace.path("changed.log")).unwrap();
    assert!(status.code() == Some(2) && log.contains(&format!("the metadata store {why}")), "{log}");
}

#[test]
fn neither_a_host_nor_a_server_takes_the_folder_of_another_pool() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2");
    workspace.run("user add eve --admin --dir old");
    workspace.run("cluster down --dir old");
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    for (id, folder) in [("h1", "old/hosts/h1"), ("s0", "old/servers/s0")] {
        let process = workspace.process("pool", id);
        process.kill();
        assert_refuses(&workspace, start_changed(&workspace, &process, &[("--dir", folder)]), "another pool");
    }
    assert_eq!(workspace.run("user list --dir old").len(), 2);
}

#[test]
fn two_hosts_never_share_a_folder() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let host = workspace.process("pool", "h1");
    host.kill();
    let twin = start_changed(&workspace, &host, &[("--dir", "pool/hosts/h0")]);
    assert_refuses(&workspace, twin, "belongs to the host h0");
}

#[test]
fn a_running_host_ends_once_its_folder_is_another_hosts() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    fs::copy(workspace.path("pool/hosts/h0/_identity"), workspace.path("pool/hosts/h1/_identity")).unwrap();
    wait_until("the host to end", || {
        fs::read_to_string(workspace.path("pool/logs/h1.log")).unwrap().contains("belongs to the host h0")
    });
}

fn copy(workspace: &Workspace, from: &str, to: &str) {
    assert!(workspace.command("cp", &format!("-a {from} {to}")).status().unwrap().success());
}

#[test]
fn a_copy_of_a_cluster_has_its_jobs_and_shares_nothing_with_it() {
    let workspace = Workspace::new();
    let expected = digests(&workspace.run("run job.toml --dir run --hosts 2"));
    copy(&workspace, "run", "copy");
    copy(&workspace, "run", "older");
    // As an earlier version left it.
    for file in [
        "control/_format-2",
        "control/identity.json",
        "hosts/h0/_identity",
        "hosts/h1/_identity",
        "servers/s0/_store-identity",
    ] {
        let _ = fs::remove_file(workspace.path("older").join(file));
    }
    let read =
        |folder, file| fs::read_to_string(workspace.path(&format!("{folder}/control/{file}"))).unwrap();
    let name = |folder| {
        serde_json::from_str::<serde_json::Value>(&read(folder, "layout.json")).unwrap()["name"].take()
    };
    for folder in ["copy", "older"] {
        assert_eq!(digests(&workspace.run(&format!("steps small --dir {folder}"))), expected);
        assert!(["secret", "token"].into_iter().all(|file| read(folder, file) != read("run", file)));
        assert_ne!(name(folder), name("run"));
    }
    let token = read("run", "token");
    assert_eq!(digests(&workspace.run("steps small --dir run")), expected);
    assert_eq!(read("run", "token"), token);
}

#[test]
fn a_cluster_keeps_its_jobs_when_its_secret_changes_or_its_control_folder_is_lost() {
    let workspace = Workspace::new();
    let expected = digests(&workspace.run("run job.toml --dir run --hosts 2"));
    fs::write(workspace.path("run/control/secret"), "7".repeat(64)).unwrap();
    assert_eq!(digests(&workspace.run("steps small --dir run")), expected);
    fs::remove_dir_all(workspace.path("run/control")).unwrap();
    assert_eq!(digests(&workspace.run("steps small --dir run")), expected);
}

#[test]
fn disks_outside_the_folder_outlast_its_layout_and_are_not_shared_with_a_copy() {
    let workspace = Workspace::new();
    let up = |folder| format!("cluster up --dir {folder} --hosts 2 --host-disks disks");
    workspace.run(&up("pool"));
    let expected = digests(&workspace.run("submit job.toml --dir pool"));
    workspace.run("cluster down --dir pool");

    fs::remove_file(workspace.path("pool/control/layout.json")).unwrap();
    workspace.run(&up("pool"));
    assert_eq!(fs::read_dir(workspace.path("disks")).unwrap().count(), 1);
    workspace.run("cluster down --dir pool");

    copy(&workspace, "pool", "copy");
    let refused = workspace.try_run(&up("copy"));
    assert!(refused.status == Some(2) && refused.stderr.contains("is a copy of"), "{refused:?}");
    fs::remove_dir_all(workspace.path("pool")).unwrap();
    fs::remove_file(workspace.path("copy/control/inode")).unwrap();
    assert_eq!(digests(&workspace.run("steps small --dir copy")), expected);

    for file in ["layout.json", "identity.json"] {
        fs::remove_file(workspace.path("copy/control").join(file)).unwrap();
    }
    let name = fs::read_dir(workspace.path("disks")).unwrap().next().unwrap().unwrap().file_name();
    let refused = workspace.try_run(&up("copy"));
    assert!(refused.status == Some(2) && refused.stderr.contains(name.to_str().unwrap()), "{refused:?}");
    fs::write(workspace.path("copy/control/identity.json"), format!(r#"{{"name": {name:?}}}"#)).unwrap();
    workspace.run(&up("copy"));
    assert_eq!(digests(&workspace.run("steps small --dir copy")), expected);
}

#[test]
fn a_restored_machine_with_half_of_the_hosts_answers_nothing_until_the_others_are_back() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 4 --no-restart";
    workspace.run(up);
    workspace.run("user add ada --dir pool");
    let listing = workspace.listing("pool");
    let machine = ["s0", "h0", "h1"].map(|id| workspace.process("pool", id));
    workspace.run("cluster down --dir pool");
    machine.iter().for_each(|it| copy(&workspace, it.dir.to_str().unwrap(), &it.id));
    workspace.run(up);
    workspace.run("user revoke ada --dir pool");
    let machine = machine.map(|process| workspace.process("pool", &process.id));
    let server = &machine[0].address;
    workspace.listing("pool").processes.iter().for_each(Process::kill);
    // The supervisor is gone too, so another pool could take these ports.
    let others = ["h2", "h3"].map(|id| workspace.process("pool", id));
    let ports =
        others.each_ref().map(|it| wait_for("the port", || std::net::TcpListener::bind(&it.address).ok()));
    for process in &machine {
        fs::remove_dir_all(&process.dir).unwrap();
        copy(&workspace, &process.id, process.dir.to_str().unwrap());
    }

    let _restored = machine.each_ref().map(|process| process.start_by_hand(&workspace));
    let ask = |path| crate::security::status_of(server, "GET", path, &listing.token, "");
    wait_until("the server to lead", || {
        std::net::TcpStream::connect(server).is_ok() && ask("/v1/hosts") == 200
    });
    assert_eq!(ask("/v1/jobs"), 503);
    drop(ports);
    let _others = others.each_ref().map(|process| process.start_by_hand(&workspace));
    assert_eq!(workspace.run("user list --dir pool").len(), 1);
}

#[test]
fn whoever_takes_the_port_of_a_server_is_sent_no_token() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let (server, token) = (workspace.process("pool", "s0"), workspace.listing("pool").token);
    server.kill();
    let squatter = wait_for("the port", || std::net::TcpListener::bind(&server.address).ok());
    workspace.environment.insert("TRIMTAB_TOKEN", token.clone());
    for (line, scheme) in [("queue", "http"), ("queue", "https"), ("queue --dir pool", "http")] {
        workspace.environment.insert("TRIMTAB_URL", format!("{scheme}://{}", server.address));
        let _command = workspace.start(line);
        let (mut received, mut call) = (Vec::new(), squatter.accept().unwrap().0);
        call.peek(&mut [0]).unwrap();
        call.shutdown(std::net::Shutdown::Write).unwrap();
        let _ = std::io::Read::read_to_end(&mut call, &mut received);
        assert!(!received.is_empty() && !String::from_utf8_lossy(&received).contains(&token), "{line}");
    }

    workspace.run("cluster down --dir pool");
    workspace.run("queue --dir pool");
    assert_ne!(workspace.process("pool", "s0").address, server.address);
}

#[test]
fn only_requests_that_hide_their_token_succeed_by_default() {
    let mut workspace = Workspace::new();
    workspace.environment.remove("TRIMTAB_ALLOW_PLAIN_HTTP");
    let printed = workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    let (address, listing) = (workspace.process("pool", "s0").address, workspace.listing("pool"));
    assert!(printed[0]["url"] == listing.url && listing.url == format!("https://{address}"));
    let curl = |words: String| {
        let mut command = workspace.command("curl", &format!("-si --noproxy * {words}/v1/hosts"));
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    let with_token = format!("--cacert pool/control/api-ca.pem --oauth2-bearer {}", listing.token);
    assert!(curl(format!("{with_token} {}", listing.url)).starts_with("HTTP/1.1 200"));
    let refusal = curl(format!("{with_token} http://{address}"));
    assert!(refusal.starts_with("HTTP/1.1 403") && refusal.contains("api-ca.pem"), "{refusal}");
    let denial = curl(format!("http://{address}"));
    assert!(denial.starts_with("HTTP/1.1 401") && !denial.contains("Bearer"), "{denial}");

    workspace.environment.insert("TRIMTAB_TOKEN", listing.token);
    for url in [listing.url, format!("http://{address}")] {
        workspace.environment.insert("TRIMTAB_URL", url);
        let ended = workspace.try_run("user list");
        assert!(ended.stdout.contains("admin") && !ended.stderr.contains("ERROR"), "{ended:?}");
    }
}

#[test]
fn curl_sends_no_token_to_whoever_takes_the_port_of_a_server() {
    let mut workspace = Workspace::new();
    workspace.environment.remove("TRIMTAB_ALLOW_PLAIN_HTTP");
    workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    let (server, listing) = (workspace.process("pool", "s0"), workspace.listing("pool"));
    server.kill();
    let squatter = wait_for("the port", || std::net::TcpListener::bind(&server.address).ok());
    let words = format!("-s --noproxy * --oauth2-bearer {} {}/v1/jobs", listing.token, listing.url);
    let _curl = Background(workspace.command("curl", &words).spawn().unwrap());
    let (mut received, mut call) = (Vec::new(), squatter.accept().unwrap().0);
    call.peek(&mut [0]).unwrap();
    call.shutdown(std::net::Shutdown::Write).unwrap();
    let _ = std::io::Read::read_to_end(&mut call, &mut received);
    assert!(!String::from_utf8_lossy(&received).contains(&listing.token), "the token has leaked");
}

#[test]
fn a_folder_can_be_read_and_its_job_forked_after_the_data_has_moved() {
    let workspace = Workspace::new();
    let expected = digests(&workspace.run("run job.toml --dir run --hosts 2"));
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    workspace.run("submit job.toml --dir pool");
    workspace.run("cluster down --dir pool");
    fs::rename(workspace.path("data"), workspace.path("moved")).unwrap();
    for folder in ["run", "pool"] {
        assert_eq!(digests(&workspace.run(&format!("steps small --dir {folder}"))), expected);
        workspace.run(&format!("export small from-{folder} --dir {folder}"));
    }
    let fork = format!("fork small --set steps=14 --set data.path={}", workspace.path("moved").display());
    assert_eq!(workspace.run(&format!("{fork} --dir run")).len(), 14);
    assert!(workspace.try_run(&format!("{fork} --dir pool")).stderr.contains("--data-root"));
}

#[test]
fn a_fork_on_one_host_in_the_folder_of_a_run_has_a_host_for_its_second_copy() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2");
    assert_eq!(workspace.run("fork small --dir run --hosts 1 --set steps=14").len(), 14);
}

#[test]
fn a_follower_gets_every_saved_step_and_ends_after_its_run_has() {
    let workspace = Workspace::new();
    let (mut run, mut records) = workspace.start("run job.toml --dir run --hosts 2 --set steps=1000000");
    records.next().unwrap();
    let (mut follower, mut followed) = workspace.start("steps small --dir run --follow");
    let (mut log_follower, mut lines) = workspace.start("logs small --dir run --follow");
    let mut seen = vec![followed.next().unwrap()];
    lines.next().unwrap();
    crate::support::signal(run.0.id(), rustix::process::Signal::INT);
    run.0.wait().unwrap();

    seen.extend(followed);
    for command in [&mut follower, &mut log_follower] {
        assert!(wait_for("a follower to end", || command.0.try_wait().unwrap()).success());
    }
    assert_eq!(digests(&seen), digests(&workspace.run("steps small --dir run")));
}

#[test]
fn a_command_that_waits_for_a_job_in_the_folder_of_a_run_ends_after_that_run_has() {
    let workspace = Workspace::new();
    let (mut run, mut records) = workspace.start("run job.toml --dir run --hosts 2 --set steps=1000000");
    records.next().unwrap();
    // It prints the steps that it has from its parent.
    let (mut fork, mut records) = workspace.start("fork small --dir run --set steps=1000001");
    records.next().unwrap();
    crate::support::signal(run.0.id(), rustix::process::Signal::INT);
    run.0.wait().unwrap();
    assert_eq!(wait_for("the command to end", || fork.0.try_wait().unwrap()).code(), Some(1));
    let log = fs::read_to_string(workspace.path("commands/logs/stderr.log")).unwrap();
    assert!(log.contains("that had this folder has ended"), "{log}");
}

#[test]
fn the_job_of_an_earlier_versions_run_can_be_forked_after_the_data_has_moved() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2");
    // As 4fcd48e left it.
    let file = workspace.path("run/control/layout.json");
    let mut layout: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    let roots = layout.pointer_mut("/settings/data_roots").unwrap();
    *roots = serde_json::json!([workspace.path("data").canonicalize().unwrap()]);
    fs::write(file, layout.to_string()).unwrap();
    fs::remove_file(workspace.path("run/control/identity.json")).unwrap();
    fs::remove_file(workspace.path("run/control/_format-2")).unwrap();

    fs::rename(workspace.path("data"), workspace.path("moved")).unwrap();
    let moved = workspace.path("moved");
    let fork = format!("fork small --set steps=14 --set data.path={} --dir run", moved.display());
    assert_eq!(workspace.run(&fork).len(), 14);
}

#[test]
fn a_copy_that_is_made_of_hard_links_commands_nothing_of_its_original() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("cluster down --dir pool");
    copy(&workspace, "-l pool", "copy");
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --set steps=1 --dir pool");
    for command in ["delete small", "cluster down"] {
        let ended = workspace.try_run(&format!("{command} --dir copy"));
        assert!(ended.status == Some(2) && ended.stderr.contains("hard links"), "{ended:?}");
    }
    assert_eq!(workspace.run("queue --dir pool").len(), 1);
}

/// N1062.
#[test]
fn a_copy_that_is_made_of_hard_links_is_refused_after_its_original_was_moved() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --set steps=1 --dir pool");
    workspace.run("cluster down --dir pool");
    copy(&workspace, "-l pool", "copy");
    let rename = |from, to| fs::rename(workspace.path(from), workspace.path(to)).unwrap();
    let assert_refused = |folder: &str| {
        let ended = workspace.try_run(&format!("delete small --dir {folder}"));
        assert!(ended.status == Some(2) && ended.stderr.contains("hard links"), "{ended:?}");
    };
    rename("pool", "moved");
    assert_refused("copy");
    rename("copy", "pool");
    assert_refused("pool");
    rename("pool", "copy");
    // As b61307be left it.
    fs::remove_file(workspace.path("copy/control/inode")).unwrap();
    assert_refused("copy");
    assert_eq!(workspace.run("export small out --dir moved")[0]["step"], 1);
}

#[test]
fn a_damaged_event_file_is_kept() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2");
    let path = workspace.path(workspace.run("tensorboard small logs --dir run")[0]["path"].as_str().unwrap());
    let whole = fs::read(&path).unwrap();
    let mut damaged = whole.clone();
    damaged[whole.len() / 4] ^= 1;
    for (before, kept) in [(&whole[..whole.len() - 1], vec![]), (&damaged, vec![damaged.clone()])] {
        fs::write(&path, before).unwrap();
        workspace.run("tensorboard small logs --dir run");
        let files = fs::read_dir(path.parent().unwrap()).unwrap().map(|it| it.unwrap().path());
        let files = files.filter(|it| !it.ends_with(".job-id"));
        assert!(Vec::from_iter(files.filter(|it| *it != path).map(|it| fs::read(it).unwrap())) == kept);
        assert!(fs::read(&path).unwrap() == whole);
    }
}

#[test]
fn a_folder_that_an_earlier_version_wrote_for_another_pool_brings_no_user_along() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2");
    workspace.run("user add eve --admin --dir old");
    // Each is a revision of the register, so that this pool's has the higher number.
    (0..30).for_each(|user| drop(workspace.run(&format!("user add user{user} --dir old"))));
    workspace.run("cluster down --dir old");
    // As 4fcd48e left it.
    ["_identity", "_seal"]
        .iter()
        .for_each(|it| drop(fs::remove_file(workspace.path("old/hosts/h1").join(it))));

    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let changes = [("--id", "moved"), ("--dir", "old/hosts/h1")];
    let _host = start_changed(&workspace, &workspace.process("pool", "h1"), &changes);
    let has_eve = || workspace.run("user list --dir pool").iter().any(|user| user["user"] == "eve");
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(120);
    while std::time::Instant::now() < deadline {
        assert!(!has_eve(), "another pool's administrator is one here");
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

/// Leaves a host's folder as 4fcd48e did.
fn remove_identity(workspace: &Workspace, folder: &str) {
    ["_identity", "_seal"].iter().for_each(|it| drop(fs::remove_file(workspace.path(folder).join(it))));
}

/// This pool knows the host's id and the job's, and nothing in the folder is later than its own.
#[test]
fn a_folder_with_files_and_no_identity_is_refused_and_left_as_it_is() {
    let workspace = Workspace::new();
    for (pool, steps) in [("old", 1), ("pool", 2)] {
        workspace.run(&format!("cluster up --dir {pool} --hosts 2 --no-restart"));
        workspace.run(&format!("submit job.toml --set steps={steps} --id same --dir {pool}"));
    }
    workspace.run("cluster down --dir old");
    // Each is a revision of the register, so that this pool's has the higher number.
    (0..15).for_each(|user| drop(workspace.run(&format!("user add user{user} --dir pool"))));
    remove_identity(&workspace, "old/hosts/h1");
    let count_files = || fs::read_dir(workspace.path("old/hosts/h1")).unwrap().count();
    let (files, host) = (count_files(), workspace.process("pool", "h1"));
    host.kill();
    let _host = start_changed(&workspace, &host, &[("--dir", "old/hosts/h1")]);
    wait_until("the host to be refused", || {
        assert!(!workspace.path("old/hosts/h1/_identity").exists(), "the pool has taken the folder");
        fs::read_to_string(workspace.path("changed.log")).unwrap().contains("--former-pool none")
    });
    assert_eq!(count_files(), files);
}

/// The processes are started by hand, as systemd does it, so that no launcher speaks for the folders.
#[test]
fn a_pool_that_is_told_to_takes_over_its_own_folders_with_no_identity() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("user add ada --dir pool");
    let expected = digests(&workspace.run("submit job.toml --dir pool"));
    let ids = ["h0", "h1", "s0"];
    let mut by_hand = Vec::new();
    for is_store_lost in [false, true] {
        let mut processes = ids.map(|id| workspace.process("pool", id));
        processes.iter().for_each(Process::kill);
        wait_until("all to end", || {
            ["pool/hosts", "pool/servers"].iter().all(|it| workspace.survivors(it).is_empty())
        });
        ["pool/hosts/h0", "pool/hosts/h1"].iter().for_each(|folder| remove_identity(&workspace, folder));
        if is_store_lost {
            fs::remove_dir_all(&processes[2].dir).unwrap();
        }
        processes[..2]
            .iter_mut()
            .for_each(|host| host.argv.extend(["--former-pool", "none"].map(Into::into)));
        by_hand.extend(processes.iter().map(|process| process.start_by_hand(&workspace)));
        processes.iter().for_each(|process| drop(workspace.successor("pool", process)));
        wait_until("both folders to be sealed", || {
            processes[..2].iter().all(|host| host.dir.join("_seal").exists())
        });
        assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
        assert_eq!(workspace.run("user list --dir pool").len(), 2);
    }
}

#[test]
fn disks_outside_the_folder_outlast_the_loss_of_its_control_folder() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --host-disks disks";
    workspace.run(up);
    let expected = digests(&workspace.run("submit job.toml --dir pool"));
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool/control")).unwrap();

    let name = fs::read_dir(workspace.path("disks")).unwrap().next().unwrap().unwrap().file_name();
    let refused = workspace.try_run(up);
    assert!(refused.status == Some(2) && refused.stderr.contains(name.to_str().unwrap()), "{refused:?}");
    fs::write(workspace.path("pool/control/identity.json"), format!(r#"{{"name": {name:?}}}"#)).unwrap();
    workspace.run(up);
    assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
}

/// N755.
#[test]
fn a_start_that_forgets_the_disks_outside_the_folder_is_refused_when_the_layout_is_lost() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --host-disks disks";
    workspace.run(up);
    let expected = digests(&workspace.run("submit job.toml --dir pool"));
    workspace.run("cluster down --dir pool");
    let is_refused_with = |words: &str| {
        for line in ["cluster up --dir pool --hosts 2", "run job.toml --dir pool --hosts 2"] {
            let refused = workspace.try_run(line);
            assert!(refused.status == Some(2) && refused.stderr.contains(words), "{refused:?}");
        }
    };
    fs::remove_file(workspace.path("pool/control/layout.json")).unwrap();
    is_refused_with("--host-disks that it had, which was");
    fs::remove_dir_all(workspace.path("pool/control")).unwrap();
    is_refused_with("--host-disks that it had, which was");
    fs::remove_file(workspace.path("pool/cluster.json")).unwrap();
    is_refused_with("--host-disks that it had.");

    let name = fs::read_dir(workspace.path("disks")).unwrap().next().unwrap().unwrap().file_name();
    fs::write(workspace.path("pool/control/identity.json"), format!(r#"{{"name": {name:?}}}"#)).unwrap();
    is_refused_with("--host-disks that it had.");
    workspace.run(up);
    assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
}

#[test]
fn a_start_that_names_other_disks_is_refused_when_the_layout_is_lost() {
    for (flag, remedy) in [("--host-disks disks", "that it had, which was"), ("", "leave --host-disks out")] {
        let workspace = Workspace::new();
        let up = format!("cluster up --dir pool --hosts 2 {flag}");
        workspace.run(&up);
        let expected = digests(&workspace.run("submit job.toml --dir pool"));
        workspace.run("cluster down --dir pool");
        fs::remove_file(workspace.path("pool/control/layout.json")).unwrap();
        let refused = workspace.try_run("cluster up --dir pool --hosts 2 --host-disks disk");
        assert!(refused.status == Some(2) && refused.stderr.contains(remedy), "{refused:?}");
        workspace.run(&up);
        assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
    }
}

/// The folder is sealed and no server asks for a listing, so only the watch can make the host open the file, as it must to sync it.
#[test]
fn a_host_syncs_a_restored_file_without_being_asked() {
    restore_a_file_under_a_host(&[]);
}

#[test]
fn so_does_a_host_of_a_crowded_machine_which_has_no_watch() {
    restore_a_file_under_a_host(&["--nice", "1"]);
}

/// No server runs, so nobody asks the host for a listing.
fn restore_a_file_under_a_host(flags: &[&str]) {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("submit job.toml --set steps=1 --dir pool");
    let mut host = workspace.process("pool", "h0");
    wait_until("the folder to be sealed", || host.dir.join("_seal").exists());
    workspace.run("cluster down --dir pool");
    if let Some(place) = host.argv.iter().position(|word| word == "--nice") {
        host.argv.drain(place..place + 2);
    }
    host.argv.extend(flags.iter().map(ToString::to_string));
    let _host = start_changed(&workspace, &host, &[]);
    let mut files = fs::read_dir(&host.dir).unwrap().map(|entry| entry.unwrap().path());
    let file = files.find(|path| path.extension().is_some_and(|kind| kind == "manifest")).unwrap();
    let flags = inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC;
    let events = wait_for("an inotify instance that no other test has", || inotify::init(flags).ok());
    let content = fs::read(&file).unwrap();
    let restore = || {
        let copy = workspace.path("copy");
        fs::write(&copy, &content).unwrap();
        inotify::add_watch(&events, &copy, inotify::WatchFlags::OPEN | inotify::WatchFlags::ONESHOT).unwrap();
        fs::rename(&copy, &file).unwrap();
    };
    // The scrubber opens it too, but only once in ten seconds, which is too seldom for this many in one wait.
    let (mut opened, mut buffer) = (0, [std::mem::MaybeUninit::uninit(); 1024]);
    let mut reader = inotify::Reader::new(&events, &mut buffer);
    restore();
    wait_until("the host to open each restored file", || {
        if reader.next().is_ok_and(|event| event.events().contains(inotify::ReadFlags::OPEN)) {
            opened += 1;
            restore();
        }
        opened == 100
    });
}

/// An upgraded pool waits for every host, so one that is refused stops it.
#[test]
fn a_damaged_revision_does_not_keep_a_folder_with_no_identity_out_of_its_own_pool() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("user add ada --dir pool");
    let mut host = workspace.process("pool", "h1");
    host.kill();
    wait_until("the host to end", || workspace.survivors("pool/hosts/h1").is_empty());
    remove_identity(&workspace, "pool/hosts/h1");
    for path in fs::read_dir(&host.dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|kind| kind == "register") {
            fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
        }
    }
    host.argv.extend(["--former-pool", "none"].map(Into::into));
    let _host = start_changed(&workspace, &host, &[]);
    wait_until("the folder to be sealed", || host.dir.join("_seal").exists());
}

#[test]
fn a_copy_whose_links_lead_to_its_originals_disks_does_not_start() {
    let workspace = Workspace::new();
    fs::create_dir_all(workspace.path("pool/hosts")).unwrap();
    for host in ["h0", "h1"] {
        let drive = workspace.path(&format!("drive-{host}"));
        fs::create_dir(&drive).unwrap();
        std::os::unix::fs::symlink(drive, workspace.path("pool/hosts").join(host)).unwrap();
    }
    workspace.run("cluster up --dir pool --hosts 2");
    let records = workspace.run("submit job.toml --dir pool");
    workspace.run("cluster down --dir pool");
    copy(&workspace, "pool", "copy");
    let ended = workspace.try_run("delete small --dir copy");
    assert!(ended.status == Some(2) && ended.stderr.contains("through a link"), "{ended:?}");
    assert_eq!(workspace.run("steps small --dir pool"), records);
}

#[test]
fn a_copy_does_not_take_the_disks_of_an_original_that_was_moved() {
    for flags in ["", "--host-disks disks"] {
        let workspace = Workspace::new();
        if flags.is_empty() {
            fs::create_dir(workspace.path("pool")).unwrap();
            fs::create_dir(workspace.path("drive")).unwrap();
            std::os::unix::fs::symlink(workspace.path("drive"), workspace.path("pool/hosts")).unwrap();
        }
        workspace.run(&format!("cluster up --dir pool --hosts 2 {flags}"));
        let records = workspace.run("submit job.toml --dir pool");
        workspace.run("cluster down --dir pool");
        copy(&workspace, "pool", "copy");
        fs::rename(workspace.path("pool"), workspace.path("moved")).unwrap();
        let ended = workspace.try_run("delete small --dir copy");
        assert!(ended.status == Some(2) && ended.stderr.contains("only moved"), "{ended:?}");
        assert_eq!(workspace.run("steps small --dir moved"), records);
    }
}
