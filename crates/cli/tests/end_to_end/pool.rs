//! Jobs that share a pool: preempted, resized, drained, archived, and watched through a change of leader.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;

use crate::archive::indices;
use crate::support::{Workspace, digests, signal, wait_for, wait_until};

const ENDLESS: &str = "--set steps=1000000";

impl Workspace {
    /// Runs a command on the cluster in `pool`, and gives the one object that it prints.
    pub fn ask(&self, line: &str) -> Value {
        self.run(&format!("{line} --dir pool")).remove(0)
    }

    pub fn saved_step(&self, job: &str) -> u64 {
        self.ask(&format!("status {job}"))["saved_step"].as_u64().unwrap()
    }

    /// The first status of a job that is the `wanted` one. It gives up only once the job saves no more steps, so the job must be finite.
    pub fn await_status(&self, job: &str, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        let mut saved_step = None;
        loop {
            let is_news = |status: &Value| wanted(status) || status["saved_step"].as_u64() > saved_step;
            match wait_for(what, || Some(self.ask(&format!("status {job}"))).filter(is_news)) {
                status if wanted(&status) => return status,
                status => saved_step = status["saved_step"].as_u64(),
            }
        }
    }

    /// Waits until the job's newest step was trained on exactly so many hosts, and gives them.
    pub fn saves_on(&self, job: &str, count: usize) -> Vec<String> {
        let from = self.saved_step(job) + 1;
        let (_follower, records) = self.start(&format!("steps {job} --from {from} --follow --dir pool"));
        let hosts =
            |record: Value| record["layers"][0]["host_load"].as_object().unwrap().keys().cloned().collect();
        records.map(hosts).find(|hosts: &Vec<String>| hosts.len() == count).expect("it never did")
    }

    fn files_of(&self, job: &str) -> usize {
        let hosts = self.listing("pool").processes.into_iter().filter(|process| process.role == "host");
        let files = hosts.flat_map(|host| walkdir::WalkDir::new(host.dir)).flatten();
        files.filter(|file| file.file_name().to_string_lossy().starts_with(&format!("{job}."))).count()
    }
}

#[test]
fn a_job_that_is_shrunk_grown_preempted_paused_and_drained_keeps_its_digests() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 5");
    let submit = |id: &str, keys: &str| {
        workspace.ask(&format!("submit job.toml --no-wait {ENDLESS} --id {id} {keys}"))
    };
    submit("long", "--hosts 5");
    workspace.saves_on("long", 5);

    submit("small", "--hosts 2 --set priority=1");
    workspace.saves_on("long", 3);
    submit("rigid", "--hosts 5 --set min_hosts=5 --set priority=2");
    workspace.saves_on("rigid", 5);
    let preempted = workspace.ask("status long");
    assert_eq!(preempted["state"], "queued");
    assert!(preempted["reason"].as_str().unwrap().contains("priority"), "{preempted}");

    workspace.ask("cancel small");
    workspace.ask("cancel rigid");
    workspace.saves_on("long", 5);
    assert_eq!(workspace.ask("pause long")["state"], "paused");
    assert_eq!(workspace.ask("drain h1")["state"], "drained");
    workspace.ask("resume long");
    workspace.saves_on("long", 4);
    assert_eq!(workspace.ask("drain h0")["state"], "drained");
    assert_eq!(workspace.saves_on("long", 3), ["h2", "h3", "h4"]);
    let steps = workspace.ask("cancel long")["saved_step"].as_u64().unwrap() as usize;

    // The drained hosts were partners, and may both go with their disks.
    let drained = ["h0", "h1"].map(|host| workspace.process("pool", host).dir);
    workspace.run("cluster down --dir pool");
    drained.iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
    let pooled = digests(&workspace.run("steps long --dir pool"));
    assert_eq!(workspace.ask("verify rigid")["recomputed"], true);
    let (_run, solo) = workspace.start(&format!("run job.toml --dir solo --hosts 1 {ENDLESS}"));
    assert_eq!(pooled, digests(&solo.take(steps).collect::<Vec<_>>()));
}

#[test]
fn a_job_that_cannot_be_confirmed_is_listed_beside_the_others_without_a_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 6 --no-restart");
    workspace.ask("submit job.toml --no-wait --id waiting --set min_hosts=99 --hosts 99");
    workspace.ask(&format!("submit job.toml --no-wait {ENDLESS} --id running --hosts 2"));
    let (trainers, server) = (workspace.saves_on("running", 2), workspace.process("pool", "s0"));
    server.kill();
    trainers.iter().for_each(|host| workspace.process("pool", host).kill());
    let _server = server.start_by_hand(&workspace);

    let queue = workspace.run("queue --dir pool");
    assert_eq!((&queue[0]["state"], &queue[0]["saved_step"]), (&"queued".into(), &0.into()));
    assert_eq!((&queue[1]["state"], queue[1].get("saved_step")), (&"unconfirmed".into(), None));
    assert!(queue[1]["reason"].as_str().unwrap().contains("--forget"));
    let cluster: serde_json::Value =
        serde_json::from_slice(&fs::read(workspace.path("pool/cluster.json")).unwrap()).unwrap();
    let [token, url] = [&cluster["token"], &cluster["urls"][0]].map(|text| text.as_str().unwrap());
    for (job, status) in [("waiting", "200"), ("running", "503")] {
        let request = format!(
            "-s --noproxy * -o report -w %{{http_code}} --oauth2-bearer {token} {url}/v1/jobs/{job}/report"
        );
        assert_eq!(workspace.command("curl", &request).output().unwrap().stdout, status.as_bytes(), "{job}");
    }
    assert_eq!(workspace.run(&format!("drain {} --forget --dir pool", trainers.join(" "))).len(), 2);
    assert_eq!(workspace.run("hosts --dir pool").len(), 4);
}

#[test]
fn the_figures_of_status_follow_the_job_and_are_read_from_the_hosts_only_once() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.ask(&format!("submit job.toml --no-wait {ENDLESS} --id long"));
    let last_step = || workspace.ask("status long")["recent"]["to_step"].as_u64();
    let mut step = 0;
    for _ in 0..2 {
        workspace.ask("resume long");
        wait_until("a later step", || workspace.saved_step("long") > step);
        step = workspace.ask("pause long")["saved_step"].as_u64().unwrap();
        wait_until("the figures of that step", || last_step() == Some(step));
    }

    let server = workspace.process("pool", "s0");
    server.kill();
    let _server = server.start_by_hand(&workspace);
    wait_until("the figures from the hosts", || last_step() == Some(step));
    let files =
        ["h0", "h1"].into_iter().flat_map(|host| fs::read_dir(workspace.process("pool", host).dir).unwrap());
    let of_the_job = files.flatten().filter(|file| file.file_name().to_string_lossy().starts_with("long."));
    assert!(of_the_job.filter(|file| fs::remove_file(file.path()).is_ok()).count() > 0);
    assert_eq!(last_step(), Some(step));
}

#[test]
fn a_job_goes_on_in_a_new_pool_from_its_archive() {
    let workspace = Workspace::new();
    let job = "job.toml --set steps=20000 --set save.keep_every=5 --set balance.capacity_factor=1.0 --set balance.overflow=drop";
    workspace.run("cluster up --dir old --hosts 3 --archive archive");
    workspace.run(&format!("submit {job} --id moved --no-wait --dir old"));
    // The first timed copy and the leader's check account for two at most.
    wait_until("a kept step to be archived unasked", || indices(&workspace, "moved").len() >= 3);
    workspace.run("pause moved --dir old");
    workspace.run("archive moved --dir old");
    let before = ["steps", "drops"].map(|command| workspace.run(&format!("{command} moved --dir old")));
    workspace.run("resume moved --dir old");
    workspace.run("cluster down --dir old");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    assert_eq!(workspace.ask("restore moved")["state"], "paused");
    assert!(!before[1].is_empty());
    assert_eq!(workspace.ask("verify moved")["recomputed"], true);
    let step = workspace.saved_step("moved");
    assert!(step >= before[0].len() as u64);
    for (command, before) in ["steps", "drops"].into_iter().zip(before) {
        assert!(workspace.run(&format!("{command} moved --dir pool")).starts_with(&before));
    }
    workspace.ask("resume moved");
    workspace.saves_on("moved", 2);
    workspace.ask("cancel moved");
    workspace.ask("archive moved");
    let ended = workspace.ask("status moved");

    workspace.ask("delete moved");
    wait_until("only its submission to be left", || workspace.files_of("moved") == 2);
    assert_eq!(workspace.try_run("restore moved --dir pool").status, Some(2));
    assert_eq!(workspace.ask("restore moved --id again")["digest"], ended["digest"]);
    assert_eq!(workspace.ask("verify again")["recomputed"], true);

    workspace.run("archive prune archive");
    let mut files =
        fs::read_dir(workspace.path("archive/moved/files")).unwrap().map(|file| file.unwrap().path());
    let shard = files.find(|file| file.extension().unwrap() == "shard").unwrap();
    fs::write(&shard, vec![0; fs::metadata(&shard).unwrap().len() as usize]).unwrap();
    assert!(workspace.try_run("restore moved --id broken --dir pool").stderr.contains("is damaged"));
    assert_eq!(workspace.try_run("status broken --dir pool").status, Some(2));
}

#[test]
fn a_job_is_not_taken_for_archived_because_another_of_its_id_is() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --dir old");
    workspace.run("archive twin --dir old");
    workspace.run("cluster down --dir old");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --set steps=5 --dir pool");
    wait_until("the server to say that the job is not archived", || {
        fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap().contains("holds a different job")
    });
}

#[test]
fn the_same_job_file_under_another_arithmetic_is_another_job_to_the_archive() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --dir pool");
    wait_until("the job to be archived", || {
        fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap().contains("archived step 12")
    });
    workspace.ask("restore twin");
    workspace.run("cluster down --dir pool");

    let (index_path, files) =
        (workspace.path("archive/twin/000000012.json"), workspace.path("archive/twin/files"));
    let mut index: serde_json::Value =
        serde_json::from_slice(&fs::read(indices(&workspace, "twin").pop().unwrap()).unwrap()).unwrap();
    let name = FileId::parse(index["manifest"].as_str().unwrap()).unwrap();
    let file = File::checked(&name, fs::read(files.join(name.to_string())).unwrap().into()).unwrap();
    let mut manifest = Manifest::from_file(&file).unwrap();
    manifest.numerics -= 1;
    let older = manifest.to_file(name.job, name.generation);
    fs::write(files.join(older.id().to_string()), older.bytes()).unwrap();
    index["manifest"] = older.id().to_string().into();
    fs::remove_dir_all(workspace.path("archive/twin/indices")).unwrap();
    fs::write(&index_path, index.to_string()).unwrap();

    for (command, why) in [("archive", "holds a different job"), ("restore", "has been used")] {
        let ended = workspace.try_run(&format!("{command} twin --dir pool"));
        assert!(ended.status == Some(2) && ended.stderr.contains(why), "{ended:?}");
    }
    assert_eq!(fs::read_to_string(&index_path).unwrap(), index.to_string());
}

#[test]
fn archived_files_that_rot_are_replaced_when_asked_and_unasked() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id old --dir pool");
    workspace.ask("archive old");
    assert_eq!(workspace.ask("archive old")["copied_bytes"], 0);
    workspace.run("archive prune archive");
    let paths = fs::read_dir(workspace.path("archive/old/files")).unwrap().map(|file| file.unwrap().path());
    let is_whole =
        |path: &std::path::PathBuf| FileId::parse(&path.file_name().unwrap().to_string_lossy()).is_some();
    let files: Vec<_> = paths.filter(is_whole).map(|path| (fs::read(&path).unwrap(), path)).collect();
    let rot = || files.iter().for_each(|(bytes, path)| fs::write(path, vec![1; bytes.len()]).unwrap());
    let are_intact = || files.iter().all(|(bytes, path)| fs::read(path).unwrap() == *bytes);

    rot();
    workspace.ask("archive old");
    assert!(!files.is_empty() && are_intact());

    workspace.run("cluster down --dir pool");
    rot();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    wait_until("the files to be replaced unasked", are_intact);
    assert_eq!(workspace.ask("restore old --id again")["digest"], workspace.ask("status old")["digest"]);
}

#[test]
fn a_damaged_archive_index_is_repaired_unless_the_files_are_another_jobs() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id old --dir pool");
    workspace.ask("archive old");
    workspace.run("archive prune archive");
    let path = indices(&workspace, "old").pop().unwrap();
    let index = fs::read_to_string(&path).unwrap();
    let is_intact = || fs::read_to_string(&path).is_ok_and(|now| now == index);
    // The last two still parse, and one of them even describes the same job.
    for damaged in [&index[..99], &index.replace("admin", "admim"), &index.replace("small", "smalm")] {
        fs::write(&path, damaged).unwrap();
        workspace.ask("archive old");
        assert!(is_intact(), "{damaged}");
    }

    workspace.run("cluster down --dir pool");
    fs::write(&path, "").unwrap();
    fs::write(path.with_extension("copy"), "").unwrap();
    workspace.run("cluster up --dir other --hosts 2 --archive archive");
    workspace.run("submit job.toml --id old --set seed=2 --dir other");
    assert!(workspace.try_run("archive old --dir other").stderr.contains("holds a different job"));
    workspace.run("cluster down --dir other");
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    wait_until("the index to be repaired unasked", is_intact);
    assert_eq!(workspace.ask("restore old --id again")["digest"], workspace.ask("status old")["digest"]);
}

/// N864.
#[test]
fn a_run_in_a_pools_folder_keeps_its_archive() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("cluster down --dir pool");
    workspace.run("run job.toml --dir pool --hosts 2");
    workspace.run("archive small --dir pool");
    assert!(fs::read_dir(workspace.path("archive")).unwrap().count() > 1, "it has only its marker");
}

#[test]
fn a_run_in_a_pools_folder_archives_its_last_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("cluster down --dir pool");
    let expected = digests(&workspace.run("run job.toml --dir pool --hosts 2"));
    let mut archived = fs::read_dir(workspace.path("archive")).unwrap().flatten().map(|it| it.file_name());
    let id = archived.find_map(|it| it.into_string().ok().filter(|it| it.starts_with("run-"))).unwrap();
    workspace.run("cluster up --dir other --hosts 2 --archive archive");
    workspace.run(&format!("restore {id} --dir other"));
    assert_eq!(digests(&workspace.run("steps small --dir other")), expected);
}

#[test]
fn a_run_in_a_pools_folder_keeps_its_data_roots() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("root")).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --data-root root");
    workspace.run("cluster down --dir pool");
    let refused = workspace.try_run("run job.toml --dir pool --hosts 2");
    assert!(refused.status == Some(2) && refused.stderr.contains("--data-root"), "{refused:?}");
}

#[test]
fn a_run_in_a_pools_folder_does_without_a_data_root_that_is_gone() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("root")).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --data-root root --data-root /");
    workspace.run("cluster down --dir pool");
    fs::remove_dir(workspace.path("root")).unwrap();
    workspace.run("run job.toml --dir pool --hosts 2");
}

#[test]
fn submitting_twice_queues_once_and_what_cannot_fit_is_refused() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let first = workspace.run("submit job.toml --id once --dir pool");
    assert_eq!(workspace.run("submit job.toml --id once --dir pool"), first);
    let huge = "--set model.experts=16384 --set model.hidden=4096 --set model.expert_width=4096";
    for (line, named) in [
        ("submit job.toml --id once --set seed=2", "another job"),
        (&format!("submit job.toml {huge}"), "memory"),
        ("submit job.toml --set steps=2000000000 --set save.keep_every=1", "disk"),
        ("submit job.toml --hosts 1 --set save.copies=1", "save.copies"),
        ("drops once --step 13", "not saved"),
        ("cancel once", "done"),
    ] {
        let ended = workspace.try_run(&format!("{line} --dir pool"));
        assert!(ended.status == Some(2) && ended.stderr.contains(named), "{line}: {ended:?}");
    }
    assert!(workspace.ask("submit job.toml --dry-run")["parameters"].as_u64().unwrap() > 10_000);
    assert_eq!(workspace.run("queue --dir pool").len(), 1);

    workspace.ask("submit job.toml --no-wait --id wide --hosts 9 --set min_hosts=9");
    assert!(workspace.ask("status wide")["reason"].as_str().unwrap().contains("9 hosts"));
    assert!(workspace.try_run("status small --dir pool").stderr.contains("2 jobs are named"));
    assert!(workspace.try_run("delete wide --dir pool").stderr.contains("cancel"));
}

#[test]
fn a_standby_forwards_and_a_leader_that_wakes_late_never_shows_the_past() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd");
    workspace.ask(&format!("submit job.toml --no-wait --id long {ENDLESS}"));
    workspace.environment.insert("TRIMTAB_TOKEN", workspace.listing("pool").token);
    let servers = ["s0", "s1"].map(|id| workspace.process("pool", id));
    let mut step_at = |server: usize| {
        workspace.environment.insert("TRIMTAB_URL", format!("http://{}", servers[server].address));
        workspace.run("status long")[0]["saved_step"].as_u64().unwrap()
    };
    // Each is frozen in turn, so at least one is frozen while it leads.
    for (frozen, other) in [(0, 1), (1, 0)] {
        let before = step_at(frozen);
        signal(servers[frozen].pid, Signal::STOP);
        let mut newest = 0;
        wait_until("the other server to save steps", || {
            newest = step_at(other);
            newest > before + 50
        });
        signal(servers[frozen].pid, Signal::CONT);
        assert!(step_at(frozen) >= newest);
    }
}

/// N1199. The standby cannot learn that its leader is gone.
#[test]
fn a_standby_that_is_cut_off_forwards_nothing_to_another_pool_at_its_leaders_address() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd --no-restart");
    workspace.run("cluster up --dir other --hosts 2 --no-restart");
    let token = workspace.listing("other").token;
    let get = |address: &str, path: &str| {
        let mut curl = workspace.command("curl", &format!("--silent http://{address}/v1/{path}"));
        String::from_utf8(curl.args(["--oauth2-bearer", &token]).output().unwrap().stdout).unwrap()
    };
    let servers = ["s0", "s1"].map(|id| workspace.process("pool", id));
    let standby = wait_for("a standby", || {
        servers.iter().position(|it| get(&it.address, "health").contains("following"))
    });
    let (standby, leader) = (&servers[standby], &servers[1 - standby]);
    workspace.listing("pool").processes.iter().filter(|it| it.role == "etcd").for_each(|it| it.kill());
    leader.kill();

    let mut stranger = workspace.process("other", "s0");
    stranger.kill();
    stranger
        .argv
        .iter_mut()
        .filter(|it| **it == stranger.address)
        .for_each(|it| it.clone_from(&leader.address));
    // An operator may give both pools one certificate.
    stranger.argv.iter_mut().for_each(|it| *it = it.replace("other/control/api", "pool/control/api"));
    let _stranger = stranger.start_by_hand(&workspace);
    wait_until("the other pool to answer there", || get(&leader.address, "hosts").contains("h0"));
    let answer = get(&standby.address, "hosts");
    assert!(!answer.contains("h0"), "the other pool has answered: {answer}");
}
