//! Hosts whose memory or arithmetic is faulty.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use serde_json::{Value, json};
use tokio::runtime::Runtime;
use trimtab_checkpoint::files::{LocalDisk, Peer};
use trimtab_checkpoint::sabotage::{NO_TAMPERING, Tamper, TamperSite};
use trimtab_host::{HostConfig, Machine};
use trimtab_net::{Endpoint, Tcp};
use trimtab_protocol::HostInfo;

use crate::support::{PROGRAM, Workspace, digests, wait_for, wait_until};

const FAULTY: &str = "faulty";

/// Joins a host with this hardware to the cluster in `pool`. It runs in this process until the result is dropped.
fn start_faulty_host(workspace: &Workspace, tamper: Tamper) -> Runtime {
    let argv = workspace.process("pool", "h0").argv;
    let flag = |name: &str| argv.iter().skip_while(|word| *word != name).nth(1).unwrap();
    let secret = fs::read_to_string(flag("--secret-file")).unwrap().parse().unwrap();
    let (endpoint, runtime) = (Endpoint::new(Arc::new(Tcp), secret, false), Runtime::new().unwrap());
    let acceptor = runtime.block_on(endpoint.listen("127.0.0.1:0")).unwrap();
    let config = HostConfig {
        info: HostInfo {
            peer: Peer { id: FAULTY.parse().unwrap(), address: acceptor.address().into() },
            domain: FAULTY.into(),
            is_spot: false,
            memory_bytes: 1 << 32,
            threads: 1,
            heartbeat_timeout: HostInfo::DEFAULT_HEARTBEAT_TIMEOUT,
            python: Default::default(),
        },
        servers: flag("--servers").split(',').map(str::to_owned).collect(),
        endpoint,
        disk: Arc::new(LocalDisk::new(workspace.path(FAULTY))),
        machine: Machine { tamper, ..Machine::REAL },
        job_program: None,
        python: Default::default(),
    };
    runtime.spawn(trimtab_host::serve(config, acceptor));
    wait_until("the faulty host to join", || !faulty_host(workspace).is_null());
    runtime
}

fn faulty_host(workspace: &Workspace) -> Value {
    workspace.run("hosts --dir pool").into_iter().find(|host| host["id"] == FAULTY).unwrap_or_default()
}

fn is_in(record: &Value) -> bool {
    record["layers"][0]["host_load"].get(FAULTY).is_some()
}

/// Whether this is one of the units that a host spoils at random, one in ten.
fn is_one_in_ten(site: TamperSite) -> bool {
    site == TamperSite::UnitResult && getrandom::u64().unwrap().is_multiple_of(10)
}

/// Byte 3 holds a sign, whether values have 16 bits or 32.
fn flip_signs(values: &mut [u8]) {
    values.iter_mut().skip(3).step_by(4).for_each(|byte| *byte ^= 0x80);
}

/// These are quiet NaNs, whether values have 16 bits or 32.
fn fill_with_nan(values: &mut [u8]) {
    values.as_chunks_mut().0.fill([0xc0, 0xff]);
}

/// Runs the job on three sound hosts and a faulty one, and checks that every step is right all the same.
fn train_beside(tamper: Tamper) -> (Workspace, Runtime, Value) {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --data-root .");
    let host = start_faulty_host(&workspace, tamper);
    assert_eq!(digests(&workspace.run("submit job.toml --dir pool --hosts 4")), workspace.solo_digests(""));
    let status = workspace.run("status small --dir pool").remove(0);
    (workspace, host, status)
}

fn first_cause(status: &Value) -> &str {
    status["recoveries"][0]["cause"].as_str().unwrap()
}

#[test]
fn bits_flipped_in_a_live_host_change_no_saved_step() {
    let workspace = Workspace::new();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/bit_flips.py");
    let job = "job.toml --set tokens_per_step=16384 --set steps=8 --set model.expert_width=128";
    let line = format!("{script} {job} --trimtab {PROGRAM} --hosts 3 --flips 4");
    let output = workspace.command("python3", &line).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn damage_to_the_state_or_to_its_snapshot_costs_a_step_and_no_quarantine() {
    static VISITS: AtomicU64 = AtomicU64::new(0);
    fn flip_once(is_here: bool, bytes: &mut [u8]) {
        if is_here && VISITS.fetch_add(1, Relaxed) == 2 {
            bytes[3] ^= 0x40;
        }
    }
    let in_state: Tamper = |site, bytes| flip_once(site == TamperSite::State, bytes);
    let in_snapshot: Tamper = |site, bytes| flip_once(site == TamperSite::Snapshot, bytes);
    for tamper in [in_state, in_snapshot] {
        VISITS.store(0, Relaxed);
        let (workspace, _host, status) = train_beside(tamper);
        assert!(
            first_cause(&status).contains("on faulty,") && first_cause(&status).contains("checksum"),
            "{status}"
        );
        let had_saved_a_step = status["recoveries"][0]["step"] != 1;
        assert_eq!(status["suspect"] != json!([]), had_saved_a_step, "{status}");
        assert_ne!(faulty_host(&workspace)["state"], "quarantined");
    }
}

#[test]
fn a_failed_checksum_marks_the_jobs_of_its_host_whose_every_unit_is_then_checked() {
    static PRODUCT_FAILS_IN: AtomicI64 = AtomicI64::new(-1);
    static UNIT_IS_WRONG_IN: AtomicI64 = AtomicI64::new(-1);
    let (workspace, _host, status) = train_beside(|site, bytes| {
        if site == TamperSite::UnitResult && PRODUCT_FAILS_IN.fetch_sub(1, Relaxed) == 0 {
            std::panic::resume_unwind(Box::new(trimtab_numerics::WrongProduct));
        }
        if site == TamperSite::UnitResult && UNIT_IS_WRONG_IN.fetch_sub(1, Relaxed) == 0 {
            flip_signs(bytes);
        }
    });
    assert_eq!(workspace.run("export small sound --dir pool")[0]["suspect"], json!([]));
    let train = |id: &str| {
        let records =
            workspace.run(&format!("submit job.toml --dir pool --hosts 4 --set min_hosts=3 --set name={id}"));
        assert_eq!(records.last().unwrap()["digest"], status["digest"]);
        workspace.run(&format!("status {id} --dir pool")).remove(0)
    };
    PRODUCT_FAILS_IN.store(40, Relaxed);
    assert!(first_cause(&train("second")).contains("a matrix product failed its checksum"));
    let exported = workspace.try_run("export small marked --dir pool --json");
    assert_eq!(exported.records()[0]["suspect"], json!([{ "host": FAULTY, "last_step_before": 0 }]));
    assert!(exported.stderr.contains("warning: host faulty helped compute"), "{}", exported.stderr);

    wait_until("its return", || faulty_host(&workspace)["reason"].to_string().contains("computed twice"));
    UNIT_IS_WRONG_IN.store(41, Relaxed);
    assert!(first_cause(&train("third")).contains("quarantined"));

    // The mark passes through exports, also of a job that began from one.
    let inherited = json!([{ "host": format!("{FAULTY} of init.path"), "last_step_before": 0 }]);
    for (from, to, wanted) in
        [("sound", "a", &json!([])), ("marked", "b", &inherited), ("b", "c", &inherited)]
    {
        workspace.run(&format!("submit job.toml --dir pool --id {to} --set steps=1 --set init.path={from}"));
        assert_eq!(&workspace.ask(&format!("export {to} {to}"))["suspect"], wanted);
    }
    let verified = workspace.try_run("verify c --dir pool");
    assert!(
        verified.status == Some(1) && format!("{verified:?}").contains("export that this job began from"),
        "{verified:?}"
    );
}

/// Known issue K11, for an error outside the products of integers. One unit in 64 is computed twice, so five errors are all caught once in a billion runs.
#[test]
#[should_panic(expected = "a wrong step was saved")]
fn one_wrong_result_of_a_processor_changes_no_saved_step() {
    static UNITS_BEFORE_IT: AtomicI64 = AtomicI64::new(0);
    for units in 40..45 {
        UNITS_BEFORE_IT.store(units, Relaxed);
        let workspace = Workspace::new();
        workspace.run("cluster up --dir pool --hosts 3 --data-root .");
        let _host = start_faulty_host(&workspace, |site, bytes| {
            if site == TamperSite::UnitResult && UNITS_BEFORE_IT.fetch_sub(1, Relaxed) == 0 {
                flip_signs(bytes);
            }
        });
        let saved = digests(&workspace.run("submit job.toml --dir pool --hosts 4"));
        assert_eq!(saved, workspace.solo_digests(""), "a wrong step was saved");
    }
}

#[test]
fn a_host_that_panics_is_left_out() {
    let (_workspace, _host, status) = train_beside(|_, _| panic!("a planted panic"));
    assert!(first_cause(&status).contains("host faulty reports that its computation crashed"), "{status}");
}

#[test]
fn one_non_finite_result_does_not_fail_the_job() {
    static UNITS: AtomicU64 = AtomicU64::new(0);
    train_beside(|site, bytes| {
        if site == TamperSite::UnitResult && UNITS.fetch_add(1, Relaxed) == 40 {
            fill_with_nan(bytes);
        }
    });
    assert!(UNITS.load(Relaxed) > 40);
}

#[test]
fn a_host_that_keeps_giving_non_finite_results_is_named_and_the_job_goes_on() {
    let (workspace, _host, _) = train_beside(|site, bytes| {
        if is_one_in_ten(site) {
            fill_with_nan(bytes);
        }
    });
    assert_eq!(faulty_host(&workspace)["state"], "quarantined");
}

#[test]
fn a_host_that_spoils_one_unit_in_ten_is_quarantined_and_its_jobs_are_marked() {
    static MODE: AtomicU64 = AtomicU64::new(0);
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --data-root .");
    workspace.run("submit job.toml --dir pool --id before --hosts 3");
    workspace.run("submit job.toml --dir pool --id long --hosts 4 --set steps=100000 --no-wait");
    let status = |job: &str| workspace.run(&format!("status {job} --dir pool")).remove(0);
    let saved_step = || status("long")["saved_step"].as_u64().unwrap();
    let steps = || workspace.run("steps long --dir pool");
    wait_until("some steps on sound hosts", || saved_step() >= 3);

    let _host = start_faulty_host(&workspace, |site, bytes| {
        if MODE.load(Relaxed) == 1 && is_one_in_ten(site) {
            flip_signs(bytes);
        }
    });
    let last_step_before = wait_for("the host to take part", || steps().iter().position(is_in));
    MODE.store(1, Relaxed);
    wait_until("a quarantine", || faulty_host(&workspace)["state"] == "quarantined");
    let found_at = saved_step();
    wait_until("the job to go on", || saved_step() > found_at + 3);
    assert!(!steps()[found_at as usize..].iter().any(is_in));
    workspace.run("pause long --dir pool");

    let assert_marked = || {
        let suspect = json!([{ "host": FAULTY, "last_step_before": last_step_before }]);
        assert_eq!(
            (status("long")["suspect"].take(), status("before")["suspect"].take()),
            (suspect.clone(), json!([]))
        );
        let verified = workspace.try_run("verify long --dir pool --json");
        assert_eq!((verified.status, &verified.records()[0]["suspect"]), (Some(1), &suspect));
        let text = workspace.try_run("status long --dir pool").stdout;
        assert!(
            text.contains(&format!("after step {last_step_before}, the last before it joined")),
            "{text}"
        );
    };
    assert_marked();

    // The finding outlives the leader, and even its metadata store.
    let server = workspace.process("pool", "s0");
    crate::support::signal(server.pid, rustix::process::Signal::STOP);
    fs::rename(&server.dir, workspace.path("lost")).unwrap();
    server.kill();
    workspace.successor("pool", &server);
    wait_until("the host to rejoin", || faulty_host(&workspace)["state"] == "quarantined");
    assert!(faulty_host(&workspace)["reason"].as_str().unwrap().contains("trimtab readmit faulty"));
    assert_marked();

    MODE.store(0, Relaxed);
    workspace.run("readmit faulty --dir pool");
    assert!(workspace.run("submit job.toml --dir pool --id after --hosts 4").iter().any(is_in));
    assert_eq!(status("after")["suspect"], json!([]));
    assert_marked();
}

#[test]
fn a_dispute_marks_a_fork_that_was_made_before_it_although_its_parent_is_deleted() {
    static MODE: AtomicU64 = AtomicU64::new(0);
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --data-root .");
    let _host = start_faulty_host(&workspace, |site, bytes| {
        if MODE.load(Relaxed) == 1 && site == TamperSite::UnitResult {
            flip_signs(bytes);
        }
    });
    let suspect = |job: &str| workspace.ask(&format!("status {job}"))["suspect"].take();
    workspace.ask("submit job.toml --id parent --hosts 2 --set steps=100000 --no-wait");
    wait_until("the host to take part", || workspace.run("steps parent --dir pool").iter().any(is_in));
    workspace.ask("pause parent");
    let steps = workspace.saved_step("parent") + 1;
    workspace.run(&format!("fork parent --id fork --set steps={steps} --dir pool"));
    assert_eq!(suspect("fork"), json!([]));

    // With only two hosts, nobody can say which one is wrong.
    MODE.store(1, Relaxed);
    workspace.ask("resume parent");
    wait_until("a mark", || suspect("parent") != json!([]));
    let marks = suspect("parent");
    // No finding of the pool is against the sound host, so only the dispute can mark a job for it.
    assert!(marks.as_array().unwrap().iter().any(|mark| mark["host"] == "h0"), "{marks}");
    workspace.try_run("cancel parent --dir pool");
    workspace.ask("delete parent");
    MODE.store(0, Relaxed);
    assert_eq!(suspect("fork"), marks);
    assert_eq!(workspace.try_run("verify fork --dir pool").status, Some(1));
}

/// Starts a pool with the archive, in the place of the one before if there was one.
fn start_next_pool(workspace: &Workspace) {
    if workspace.path("pool").exists() {
        workspace.run("cluster down --dir pool");
        for folder in ["pool", FAULTY] {
            fs::rename(workspace.path(folder), workspace.path(&format!("earlier-{folder}"))).unwrap();
        }
    }
    workspace.run("cluster up --dir pool --hosts 3 --data-root . --archive archive");
}

/// Lets a faulty host join the running job `id` until it is quarantined, and pauses that job.
fn catch_a_faulty_host_in(workspace: &Workspace, id: &str) {
    let _host = start_faulty_host(workspace, |site, bytes| {
        if is_one_in_ten(site) {
            flip_signs(bytes);
        }
    });
    wait_until("a quarantine", || faulty_host(workspace)["state"] == "quarantined");
    workspace.run(&format!("pause {id} --dir pool"));
}

/// Has a host with the faulty one's name, but sound, compute some steps of the running job `id`, and pauses that job.
fn let_a_sound_host_join(workspace: &Workspace, id: &str) {
    let _host = start_faulty_host(workspace, NO_TAMPERING);
    let steps = || workspace.run(&format!("steps {id} --dir pool"));
    wait_until("the host to take part", || steps().last().is_some_and(is_in));
    workspace.run(&format!("pause {id} --dir pool"));
}

const LONG_JOB: &str = "submit job.toml --dir pool --hosts 4 --set steps=100000 --no-wait --id";

/// N1187. In the first pool, a host of that name had been quarantined and readmitted before it joined the job.
#[test]
fn a_restored_job_is_marked_when_a_host_of_its_new_pool_is_caught() {
    let workspace = Workspace::new();
    start_next_pool(&workspace);
    workspace.run(&format!("{LONG_JOB} earlier"));
    catch_a_faulty_host_in(&workspace, "earlier");
    workspace.run("readmit faulty --dir pool");
    workspace.run(&format!("{LONG_JOB} moved"));
    let_a_sound_host_join(&workspace, "moved");
    workspace.run("archive moved --dir pool");

    start_next_pool(&workspace);
    workspace.run("restore moved --dir pool");
    let host = start_faulty_host(&workspace, NO_TAMPERING);
    let saved_step = || workspace.run("status moved --dir pool")[0]["saved_step"].as_u64().unwrap();
    let restored_at = saved_step() as usize;
    workspace.run("resume moved --dir pool");
    wait_until("the host to take part", || {
        workspace.run("steps moved --dir pool")[restored_at..].iter().any(is_in)
    });
    drop(host);
    catch_a_faulty_host_in(&workspace, "moved");
    assert_eq!(workspace.run("status moved --dir pool")[0]["suspect"][0]["host"], FAULTY);
}

#[test]
fn a_mark_that_is_made_after_a_job_was_archived_follows_it_to_another_pool() {
    let workspace = Workspace::new();
    start_next_pool(&workspace);
    workspace.run(&format!("{LONG_JOB} moved"));
    let_a_sound_host_join(&workspace, "moved");
    let step = workspace.ask("archive moved")["step"].as_u64();
    // Another pool takes the job over before the mark, and will archive a later step without it.
    workspace.run("cluster up --dir unaware --hosts 2 --archive archive");
    workspace.run("restore moved --dir unaware");
    workspace.run(&format!("{LONG_JOB} other"));
    catch_a_faulty_host_in(&workspace, "other");
    let marks = workspace.ask("status moved")["suspect"].take();
    assert_eq!(marks[0]["host"], FAULTY);
    wait_until("an index with the mark", || {
        let mut indices = crate::archive::indices(&workspace, "moved").into_iter();
        indices.any(|index| fs::read_to_string(index).unwrap().contains("last_step_before"))
    });
    workspace.run("resume moved --dir unaware");
    wait_until("a later step", || {
        workspace.run("status moved --dir unaware")[0]["saved_step"].as_u64() > step
    });
    for command in ["pause moved", "archive moved", "archive prune", "cluster down"] {
        workspace.run(&format!("{command} --dir unaware"));
    }

    start_next_pool(&workspace);
    assert!(workspace.ask("restore moved")["saved_step"].as_u64() > step);
    assert_eq!(workspace.ask("status moved")["suspect"], marks);
    assert_eq!(workspace.try_run("verify moved --dir pool").status, Some(1));
}

#[test]
fn a_restored_job_is_not_marked_for_a_host_that_only_has_the_name_of_one_of_its_own() {
    let workspace = Workspace::new();
    start_next_pool(&workspace);
    workspace.run(&format!("{LONG_JOB} moved"));
    let_a_sound_host_join(&workspace, "moved");
    workspace.run("archive moved --dir pool");

    start_next_pool(&workspace);
    workspace.run(&format!("{LONG_JOB} other"));
    catch_a_faulty_host_in(&workspace, "other");
    workspace.run("restore moved --dir pool");
    assert_eq!(workspace.run("status moved --dir pool")[0]["suspect"], json!([]), "a sound job is marked");
}

#[test]
fn a_job_whose_index_names_no_pool_is_not_marked_for_a_host_of_the_pool_that_restores_it() {
    let workspace = Workspace::new();
    start_next_pool(&workspace);
    workspace.run(&format!("{LONG_JOB} moved"));
    let_a_sound_host_join(&workspace, "moved");
    let step = workspace.ask("archive moved")["step"].as_u64().unwrap();

    start_next_pool(&workspace);
    let newest = crate::archive::indices(&workspace, "moved").pop().unwrap();
    let mut index: Value = serde_json::from_slice(&fs::read(&newest).unwrap()).unwrap();
    index.as_object_mut().unwrap().remove("pool").unwrap();
    fs::write(workspace.path(&format!("archive/moved/{step:09}.json")), index.to_string()).unwrap();
    fs::remove_dir_all(newest.parent().unwrap()).unwrap();
    workspace.run(&format!("{LONG_JOB} other"));
    catch_a_faulty_host_in(&workspace, "other");
    workspace.ask("restore moved");
    assert_eq!(workspace.ask("status moved")["suspect"], json!([]), "a sound job is marked");
}

#[test]
fn a_job_that_was_deleted_before_a_finding_is_marked_wherever_it_is_restored() {
    let workspace = Workspace::new();
    start_next_pool(&workspace);
    workspace.run(&format!("{LONG_JOB} moved"));
    let_a_sound_host_join(&workspace, "moved");
    for command in ["cancel moved", "drain faulty --forget", "delete moved", "cluster down"] {
        workspace.ask(command);
    }
    // Each move gives the pool a new secret.
    fs::rename(workspace.path("pool"), workspace.path("elsewhere")).unwrap();
    workspace.run("queue --dir elsewhere");
    workspace.run("cluster down --dir elsewhere");
    fs::rename(workspace.path("elsewhere"), workspace.path("pool")).unwrap();
    fs::remove_dir_all(workspace.path(FAULTY)).unwrap();
    workspace.run("cluster up --dir pool --hosts 3");
    workspace.ask("restore moved --id before");
    workspace.run(&format!("{LONG_JOB} other"));
    catch_a_faulty_host_in(&workspace, "other");
    assert_eq!(workspace.ask("status before")["suspect"][0]["host"], FAULTY);
    wait_until("the finding to be archived", || {
        crate::archive::files(&workspace, "archive").iter().any(|it| it.ends_with("faulty.1"))
    });
    workspace.run("cluster up --dir next --hosts 2 --archive archive");
    workspace.run("restore moved --dir next");
    assert_eq!(workspace.run("status moved --dir next")[0]["suspect"][0]["host"], FAULTY);
}

/// `TRIMTAB_DATA=data/reference cargo test -p trimtab-cli -- --ignored --nocapture on_tide_8`
#[test]
#[ignore = "a measurement, which needs the reference corpus and eight cores"]
fn steps_until_a_host_that_spoils_one_unit_in_ten_is_left_out_on_tide_8() {
    let data = fs::canonicalize(std::env::var("TRIMTAB_DATA").unwrap()).unwrap();
    let workspace = Workspace::new();
    workspace.run(&format!("cluster up --dir pool --hosts 7 --data-root {}", data.display()));
    let _host = start_faulty_host(&workspace, |site, bytes| {
        if is_one_in_ten(site) {
            flip_signs(bytes);
        }
    });
    let job = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/tide.toml");
    let spoiled_steps = (0..10).map(|trial| {
        workspace.run(&format!("submit {job} --dir pool --id t{trial} --set data.path={data:?} --no-wait"));
        wait_until("a quarantine", || faulty_host(&workspace)["state"] == "quarantined");
        workspace.run(&format!("cancel t{trial} --dir pool"));
        workspace.run("readmit faulty --dir pool");
        workspace.run(&format!("steps t{trial} --dir pool")).into_iter().filter(is_in).count()
    });
    let spoiled_steps: Vec<usize> = spoiled_steps.collect();
    println!("steps saved with the faulty host in each trial: {spoiled_steps:?}");
    assert!(spoiled_steps.iter().all(|&steps| steps < 10));
}

/// The host in this process is sound here, and has the widest vectors.
#[test]
fn sound_hosts_with_different_vector_instructions_never_disagree() {
    for path in trimtab_numerics::Path::available() {
        let mut workspace = Workspace::new();
        workspace.environment.insert("TRIMTAB_SIMD", path.to_string());
        workspace.run("cluster up --dir pool --hosts 2 --data-root .");
        let _host = start_faulty_host(&workspace, NO_TAMPERING);
        let job = "--set model.hidden=40 --set model.expert_width=72 --set model.shared_experts=1";
        assert!(workspace.run(&format!("submit job.toml --dir pool --hosts 3 {job}")).iter().any(is_in));
        let status = workspace.run("status small --dir pool").remove(0);
        // A host may be left out because it "computed at" a low speed, which is no disagreement.
        let causes = status["recoveries"].to_string().replace("computed at", "");
        assert!(!causes.contains("computed"), "on {path}: {status}");
        for host in workspace.run("hosts --dir pool") {
            assert!(host["state"] != "quarantined" && !host.to_string().contains("probation"), "{host}");
        }
    }
}
