//! Whatever a pool confirms, it can read back after a restart, and every host can decode.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;

use proptest::prelude::*;
use proptest::test_runner::{Config, TestRunner};
use serde_json::{Value, json};

use crate::security::final_status_of;
use crate::support::{PROGRAM, Workspace, wait_for};

/// One argument of a command may have 128 KiB.
const LIST_ITEMS_PER_ARGUMENT_MAX: usize = 60_000;

#[derive(Clone, Copy, Debug)]
enum Route {
    Submit,
    Fork,
    Api,
}

/// Keys whose stored text differs from the submitted one: lists gain spaces, and numbers and strings are respelt.
#[derive(Clone, Debug)]
struct Keys {
    lags: usize,
    phases: usize,
    lr: f64,
    capacity_factor: &'static str,
    name: String,
}

impl Keys {
    fn lines(&self, lags: usize) -> [String; 5] {
        let phase = |index| format!("{{from_step={},weights={{a=1,b=1e-{}}}}}", index + 1, index % 300);
        [
            format!("balance.count_lag=[{}]", vec!["0"; lags].join(",")),
            format!("data.mixture=[{}]", Vec::from_iter((0..self.phases).map(phase)).join(",")),
            format!("optimizer.lr={:e}", self.lr),
            format!("balance.capacity_factor={}", self.capacity_factor),
            format!("name='{}'", self.name),
        ]
    }
}

fn keys() -> impl Strategy<Value = Keys> {
    let lags = prop_oneof![1..4_usize, 50_000..120_000_usize];
    let factors = prop::sample::select(vec!["inf", "1.1", "1e-300", "1e300", "0.30000000000000004", "nan"]);
    (
        lags,
        prop_oneof![1..4_usize, 100..1000_usize],
        1e-30..0.1,
        factors,
        "[a-z\u{e9}\u{4e16}][a-z .=@,+\u{e9}]{0,30}",
    )
        .prop_map(|(lags, phases, lr, capacity_factor, name)| Keys {
            lags,
            phases,
            lr,
            capacity_factor,
            name,
        })
}

/// Whether the pool confirmed the job. It must otherwise have refused it as bad input.
fn offer(workspace: &Workspace, id: &str, route: Route, keys: &Keys) -> bool {
    let model = "model={layers=1,hidden=16,heads=2,seq_len=16,experts=4,expert_width=16}";
    let (data, lines) = (workspace.path("data"), keys.lines(keys.lags).join("\n"));
    let text = format!("steps=2\ntokens_per_step=64\neval.tokens=16\n{model}\ndata.path={data:?}\n{lines}");
    let mut command = workspace.command(PROGRAM, "--json");
    match route {
        Route::Api => {
            let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
            let body = json!({"id": id, "job_file": text}).to_string();
            let status = final_status_of(&address, "POST", "/v1/jobs", &token, &body);
            assert!([200, 400, 422].contains(&status), "{status}");
            return status == 200;
        }
        Route::Submit => {
            fs::write(workspace.path("offered.toml"), text).unwrap();
            command.args(["submit", "offered.toml"]);
        }
        Route::Fork => {
            command.args(["fork", "parent", "--set", "steps=13"]);
            for line in keys.lines(keys.lags.min(LIST_ITEMS_PER_ARGUMENT_MAX)) {
                command.args(["--set", &line]);
            }
        }
    }
    let ended = command.args(["--id", id, "--no-wait", "--dir", "pool"]).output().unwrap();
    assert!(matches!(ended.status.code(), Some(0 | 2)), "{}", String::from_utf8_lossy(&ended.stderr));
    ended.status.success()
}

#[test]
fn a_confirmed_job_is_trained_and_outlives_a_restart() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id parent --dir pool");
    let (offered, confirmed) = (RefCell::new(0), RefCell::new(BTreeMap::new()));
    let check = |(route, keys): (Route, Keys)| {
        let id = format!("job{}", offered.replace_with(|count| *count + 1));
        if offer(&workspace, &id, route, &keys) {
            // Its hosts have decoded it if it has run.
            let ended = || Some(workspace.ask(&format!("status {id}"))).filter(|job| job["state"] == "done");
            confirmed.borrow_mut().insert(id.clone(), wait_for(&format!("{id} to be done"), ended));
        }
        Ok(())
    };

    // These two are short enough as they are given, and grow past the limit.
    let plain = Keys { lags: 1, phases: 1, lr: 0.01, capacity_factor: "1.25", name: "plain".into() };
    let long_fork = Keys { lags: LIST_ITEMS_PER_ARGUMENT_MAX, phases: 1000, ..plain.clone() };
    assert!(!offer(&workspace, "long", Route::Api, &Keys { lags: 100_000, ..plain.clone() }));
    assert!(!offer(&workspace, "long", Route::Fork, &long_fork));
    let routes = [Route::Submit, Route::Fork, Route::Api];
    routes.into_iter().try_for_each(|route| check((route, plain.clone()))).unwrap();
    assert_eq!(confirmed.borrow().len(), routes.len());
    let config = Config { cases: 24, max_shrink_iters: 0, failure_persistence: None, ..Config::default() };
    TestRunner::new(config).run(&(prop::sample::select(routes.to_vec()), keys()), check).unwrap();

    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 2");
    let kept = |job: &Value| ["name", "state", "digest", "job_file"].map(|field| job[field].clone());
    for (id, before) in confirmed.take() {
        assert!(kept(&workspace.ask(&format!("status {id}"))) == kept(&before), "{id} has changed");
    }
}
