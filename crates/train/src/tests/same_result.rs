//! The result depends on the job and its data alone.

use std::process::Command;

use trimtab_numerics::Path;

use super::*;

/// The state after the last step of [`JOB`], in one wave and in two. If this must change, raise
/// [`NUMERICS_VERSION`] with it.
const GOLDEN: (u32, [&str; 2]) = (3, ["19c8d039745449de", "f712730b057b83bf"]);

#[tokio::test]
async fn golden_digest() {
    for (waves, digest) in ["exchange.waves=1", "exchange.waves=2"].into_iter().zip(GOLDEN.1) {
        let fixture = Fixture::new(&[waves]);
        let mut cluster = fixture.start(3, 1, None).await;
        for _ in 1..fixture.job.spec.steps {
            cluster.step().await.unwrap();
        }
        assert_eq!((NUMERICS_VERSION, &*cluster.step().await.unwrap().state_digest()), (GOLDEN.0, digest));
    }
}

/// A process chooses its path once, so each gets a process of its own.
#[test]
fn on_every_vector_path_of_this_processor() {
    for path in Path::available() {
        let mut test = Command::new(std::env::current_exe().unwrap());
        let output =
            test.arg("same_result::golden_digest").env("TRIMTAB_SIMD", path.to_string()).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && report.contains(" 1 passed"), "on {path}: {report}");
    }
}

#[tokio::test]
async fn on_any_number_of_hosts() {
    let jobs: [&[&str]; 6] = [
        &[],
        &["exchange.waves=1", "numerics.factors='bf16'"],
        &["exchange.waves=4", "balance.slices=7", "exchange.precision='int8'"],
        &["exchange.precision='f32'", "model.top_k=1", "balance.capacity_factor=inf"],
        &["model.experts=37", "model.top_k=8", "model.shared_experts=0", "steps=2"],
        // Fewer packs than hosts.
        &["tokens_per_step=60"],
    ];
    for overrides in jobs {
        let fixture = Fixture::new(overrides);
        let oracle = fixture.digests(1).await;
        for hosts in [3, 8, 13] {
            assert_eq!(fixture.digests(hosts).await, oracle, "{overrides:?} on {hosts} hosts");
        }
    }
}

#[tokio::test]
async fn with_every_controller_and_lag_across_restarts_on_other_hosts() {
    let steer: [&[&str]; 3] = [
        &["balance.count_lag=2", "balance.group_tokens=400"],
        &["balance.count_lag=1", "balance.group_tokens=100", "balance.steer.nudge='counts'"],
        &["balance.group_tokens=900", "balance.slices=3"],
    ];
    let rivals =
        ["pid", "sign", "quantile", "aux", "none"].map(|name| format!("balance.controller='{name}'"));
    let rivals = rivals.iter().map(|controller| vec![controller.as_str(), "balance.count_lag=[2, 0, 1]"]);
    let mut last_digests = Vec::new();
    for overrides in steer.map(<[_]>::to_vec).into_iter().chain(rivals) {
        let fixture = Fixture::new(&overrides);
        let oracle = fixture.digests(1).await;
        let mut saved = None;
        for (hosts, expected) in [4, 13, 1, 5].into_iter().zip(&oracle) {
            let step = fixture.start(hosts, 1, saved.as_ref()).await.step().await.unwrap();
            assert_eq!(&step.digest(), expected, "{overrides:?} on {hosts} hosts");
            saved = Some(step);
        }
        last_digests.push(saved.unwrap().state_digest());
    }
    last_digests.sort();
    assert!(last_digests.windows(2).all(|pair| pair[0] != pair[1]), "two controllers did the same");
}

#[tokio::test]
async fn in_any_districts_across_restarts_on_other_hosts() {
    let jobs: [&[&str]; 4] = [
        &["exchange.zones=4", "balance.capacity_factor=1.25"],
        &["exchange.zones=8", "model.experts=37", "balance.count_lag=1", "balance.group_tokens=400"],
        // Later zones lose so much to capacity that districts must often share their work.
        &["exchange.zones=4", "balance.controller='none'", "balance.capacity_factor=0.6"],
        &["exchange.zones=64", "exchange.waves=3", "model.experts=3", "eval.every=1"],
    ];
    for overrides in jobs {
        let oracle = Fixture::new(overrides).digests(1).await;
        for district_hosts in ["exchange.district_hosts=1", "exchange.district_hosts=6"] {
            let (fixture, mut saved) = (Fixture::new(&[overrides, &[district_hosts]].concat()), None);
            for (hosts, expected) in [8, 25, 13, 24].into_iter().zip(&oracle) {
                let step = fixture.start(hosts, 1, saved.as_ref()).await.step().await.unwrap();
                assert_eq!(&step.digest(), expected, "{overrides:?}, {district_hosts}, on {hosts} hosts");
                assert!(
                    step.record.busiest_host() <= 1.25,
                    "{overrides:?}, {district_hosts}, on {hosts} hosts"
                );
                saved = Some(step);
            }
        }
    }
}

#[tokio::test]
async fn districts_keep_their_rows() {
    for (district_hosts, rows_travel) in
        [("exchange.district_hosts=1", false), ("exchange.district_hosts=4", true)]
    {
        let keys = ["exchange.zones=4", "balance.capacity_factor=inf", "eval.every=100", district_hosts];
        let mut cluster = Fixture::new(&keys).start(4, 1, None).await;
        cluster.step().await.unwrap();
        // The second wave's lane carries its rows, and a little for its counts.
        let (sent_bytes, row_bytes) = (cluster.trainers[1].tracks[1].peers.bytes_sent(), 8 * 450 * 44);
        assert_eq!(sent_bytes > row_bytes / 2, rows_travel, "{sent_bytes} bytes with {district_hosts}");
    }
}

#[tokio::test]
async fn without_spill_and_with_threads() {
    let (spilling, staying) = (Fixture::new(&[]), Fixture::new(&["balance.spill=false"]));
    for (fixture, spills) in [(&spilling, true), (&staying, false)] {
        let record = fixture.start(5, 1, None).await.step().await.unwrap().record;
        assert_eq!(record.layers[0].spilled > 0, spills);
    }
    let oracle = spilling.digests(1).await;
    assert_eq!(staying.digests(5).await, oracle);
    for (hosts, threads) in [(1, 4), (3, 2)] {
        assert_eq!(spilling.start(hosts, threads, None).await.finish().await, oracle);
    }
}

#[tokio::test]
async fn when_a_slow_host_is_given_less() {
    let fixture = Fixture::new(&["balance.count_lag=1", "balance.group_tokens=400"]);
    let oracle = fixture.digests(1).await;
    let mut cluster = fixture.start(8, 1, None).await;
    for trainer in &mut cluster.trainers {
        (0..20).for_each(|_| trainer.pace.observe(&[10, 10, 5, 10, 10, 10, 10, 10]));
    }
    let first = cluster.step().await.unwrap();
    assert!(3 * cluster.trainers[2].packs().count() < 2 * cluster.trainers[0].packs().count());
    let loads = &first.record.layers[0].host_load;
    assert!(3 * loads["h2"] < 2 * loads["h0"] && first.record.busiest_host() <= 1.25, "{loads:?}");
    assert_eq!([vec![first.digest()], cluster.finish().await].concat(), oracle);
}

#[tokio::test]
async fn whether_or_not_it_evaluates() {
    let mut states = Vec::new();
    // The second sample takes two rounds.
    for eval in [["eval.every=100", "eval.tokens=600"], ["eval.every=1", "eval.tokens=100000"]] {
        let fixture = Fixture::new(&eval);
        let mut cluster = fixture.start(2, 1, None).await;
        cluster.step().await.unwrap();
        states.push(cluster.step().await.unwrap().state_digest());
    }
    assert_eq!(states[0], states[1]);
}
