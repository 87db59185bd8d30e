//! Growing, stopping and reopening a pool loses nothing.

use rustix::process::Signal;

use crate::support::{Workspace, signal, wait_for, wait_until};

#[test]
fn a_job_of_one_copy_gets_a_second_when_a_host_joins() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    workspace.run("submit job.toml --id first --hosts 1 --set save.copies=1 --dir pool");
    workspace.ask("archive first");
    workspace.ask("restore first --id restored");
    workspace.run("cluster up --dir pool --hosts 2");
    for job in ["first", "restored"] {
        wait_until("the job asks for two copies", || {
            workspace.ask(&format!("status {job}"))["job_file"].as_str().unwrap().contains("copies = 2")
        });
        wait_until("it has them", || {
            workspace.try_run(&format!("verify {job} --dir pool")).status == Some(0)
        });
    }
}

#[test]
fn a_second_host_can_be_drained_again_once_the_job_is_submitted_with_one_copy() {
    let workspace = Workspace::new();
    let submit = "submit job.toml --id small --hosts 1 --set save.copies=1 --dir pool";
    workspace.run("cluster up --dir pool --hosts 1");
    workspace.run(submit);
    workspace.run("cluster up --dir pool --hosts 2");
    wait_until("the job asks for two copies", || {
        workspace.ask("status small")["job_file"].as_str().unwrap().contains("copies = 2")
    });
    workspace.run("drain h1 --no-wait --dir pool");
    workspace.run(submit);
    workspace.run("drain h1 --dir pool");
    workspace.ask("verify small");
}

#[test]
fn a_host_that_only_stores_gives_a_job_its_second_copy() {
    let workspace = Workspace::new();
    let submit = "submit job.toml --hosts 1 --set save.copies=1";
    workspace.run("cluster up --dir small --hosts 1 --archive archive");
    workspace.run(&format!("{submit} --id archived --dir small"));
    workspace.run("archive archived --dir small");
    workspace.run("cluster down --dir small");
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 1");
    assert!(workspace.process("pool", "h1").argv.contains(&"--storage-only".into()));
    workspace.ask("restore archived");
    workspace.run(&format!("{submit} --id submitted --dir pool"));
    for job in ["archived", "submitted"] {
        assert!(workspace.ask(&format!("status {job}"))["job_file"].as_str().unwrap().contains("copies = 2"));
        workspace.ask(&format!("verify {job}"));
    }
}

#[test]
fn neither_a_drain_nor_its_end_is_confirmed_without_a_majority() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 5 --no-restart");
    workspace.run("submit job.toml --hosts 2 --dir pool");
    let (pool, stopped) =
        (workspace.listing("pool"), ["s0", "h0", "h1", "h2"].map(|id| workspace.process("pool", id)));
    stopped.iter().for_each(|process| process.kill());
    let _server = stopped[0].start_by_hand(&workspace);
    let ask = |method: &str, header: &str| {
        let words = format!(
            "-si -m 20 --noproxy * --oauth2-bearer {} -X {method} {}/v1/hosts/h4/drain",
            pool.token, pool.url
        );
        String::from_utf8(workspace.command("curl", &words).args(["-H", header]).output().unwrap().stdout)
            .unwrap()
    };
    // The refusal of an order without a sequencer quotes the header to send.
    let is_confirmed = |method| {
        ask(method, "Accept: */*")
            .split('\'')
            .nth(1)
            .is_some_and(|header| ask(method, header).starts_with("HTTP/1.1 200"))
    };
    let has_the_order = |host: &str| {
        let mut files = std::fs::read_dir(workspace.process("pool", host).dir).unwrap().flatten();
        files.any(|file| file.path().extension().is_some_and(|it| it == "drain"))
    };
    wait_until("both hosts that are left have the order", || {
        assert!(!is_confirmed("PUT"));
        has_the_order("h3") && has_the_order("h4")
    });
    assert!(!is_confirmed("DELETE"));
    let _host = stopped[1].start_by_hand(&workspace);
    wait_until("a majority confirms it", || is_confirmed("PUT"));
}

#[test]
fn the_disks_of_spot_hosts_are_served_however_the_pool_is_started() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --spot 1");
    workspace.run("submit job.toml --dir pool");
    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.ask("verify small")["recomputed"], true);
    for (spot, only_stores) in [(0, true), (1, false)] {
        workspace.run(&format!("cluster up --dir pool --hosts 1 --spot {spot}"));
        assert_eq!(workspace.process("pool", "p0").argv.contains(&"--storage-only".into()), only_stores);
    }
}

#[test]
fn sigterm_has_a_run_save_its_finished_steps_even_if_it_reaches_every_process() {
    for reaches_all in [false, true] {
        let workspace = Workspace::new();
        let keys = "--set steps=300000 --set tokens_per_step=32768 --set save.every=1000";
        let (mut run, _records) = workspace.start(&format!("run job.toml --dir pool --hosts 2 {keys}"));
        wait_until("the cluster runs", || workspace.path("pool/cluster.json").exists());
        let computing = wait_for("finished steps", || {
            let status = workspace.try_run("status small --dir pool --json").records().pop()?;
            status["computing"]["step"].as_u64().filter(|step| step % 1000 > 5)
        });
        let processes = workspace.listing("pool").processes;
        processes.iter().filter(|_| reaches_all).for_each(|process| signal(process.pid, Signal::TERM));
        signal(run.0.id(), Signal::TERM);
        run.0.wait().unwrap();
        // A step begins while the update of the one before it is still being made.
        assert!(workspace.saved_step("small") >= computing - 2, "{reaches_all}");
    }
}
