//! The promise that over 100 steps no host has more than 1.3 times the mean load. The planner, the schedule and the spill
//! plan are the real ones, and the demand is made up.

use trimtab_balance::{Plan, capacity};
use trimtab_job::placement::*;
use trimtab_job::{Job, JobSpec};
use trimtab_numerics::Random;

fn job(keys: &str) -> Job {
    let keys = Vec::from_iter(keys.split(' ').map(str::to_owned));
    let spec = JobSpec::parse("steps = 1\ndata.path = 'data'\nmodel = { layers = 1, seq_len = 16 }", &keys);
    Job { spec: spec.unwrap(), vocab: 256, data_digest: blake3::hash(b""), upload: None }
}

/// The busiest host's load over the mean, in 100 steps.
fn busiest(job: &Job, hosts: usize) -> f64 {
    let (spec, layout) = (&job.spec, job.batch_layout());
    let (experts, top_k) = (spec.model.experts, spec.model.top_k);
    let placement = Placement::fresh(job, HostShape::uniform(hosts, 8, 1));
    let (speeds, mut loads) = (Speeds::new(&vec![1; hosts]), vec![0; hosts]);
    let (groups, holders) =
        (&placement.parallelism.groups, Holders::new(&placement, &Chunks::of(job), &speeds));
    // Without steering, or if it is hindered, the same experts may always be popular.
    let popularity =
        |expert: usize| if spec.balance.steers_unhindered() { 1.0 } else { 1.0 / (expert + top_k) as f64 };
    let all: f64 = (0..experts).map(popularity).sum();
    for step in 1..=100 {
        let schedule = Schedule::new(&layout, |_| LoadModel::of(spec), groups, &speeds, step);
        let room = capacity(spec.balance.capacity_factor, layout.tokens() as u64, top_k, experts);
        let mut room_e = vec![room; experts];
        for (microbatch, &group) in schedule.group_of.iter().enumerate() {
            let random = Random::new(step, "demand").fork(microbatch as u64);
            let rows = (layout.sequences_in(microbatch) * layout.seq_len * top_k) as f64;
            let keep = |(expert, room): (usize, &mut u64)| {
                let (mean, noise) = (rows * popularity(expert) / all, random.bits(expert as u64) as u16);
                let noise = f64::from(noise) / 65_536.0;
                let kept = ((mean + mean.sqrt() * (2.0 * noise - 1.0) + noise) as u64).min(*room);
                *room -= kept;
                kept
            };
            let kept_e = Vec::from_iter(room_e.iter_mut().enumerate().map(keep));
            let share = layout.microbatches as f64 / (hosts * schedule.microbatches_of[group].len()) as f64;
            let mean_rows = (kept_e.iter().sum::<u64>() as f64 * share) as u64;
            let (chunk_rows, holders_e) = (layout.expert_chunk_rows as u64, holders.of_layer(group, 0));
            let (shares, turn) = (speeds.expert_shares(&groups[group]), schedule.turn(step, microbatch));
            let plan = match spills(spec, hosts) {
                true => Plan::in_turns(&kept_e, chunk_rows, holders_e, &shares, mean_rows, turn),
                false => Plan::new(&kept_e, chunk_rows, holders_e, &shares, mean_rows, false),
            };
            groups[group].iter().zip(plan.loads()).for_each(|(&rank, load)| loads[rank as usize] += load);
        }
    }
    *loads.iter().max().unwrap() as f64 * hosts as f64 / loads.iter().sum::<u64>() as f64
}

/// On every number of hosts that the job may get, or may insist on.
fn assert_level(keys: &str) {
    let job = job(keys);
    let is_accepted = |hosts| JobSpec { min_hosts: Some(hosts), ..job.spec.clone() }.check_cost().is_ok();
    for hosts in (2..=130).take_while(|&hosts| is_accepted(hosts)) {
        let load = busiest(&job, hosts);
        assert!(load <= 1.3, "{load} on {hosts} hosts, of {} at most, with {keys}", hosts_max(&job));
    }
}

#[test]
fn jobs_that_once_were_not_level() {
    assert_level("tokens_per_step=131072 model.experts=16");
    assert_level("tokens_per_step=80 model.experts=4 model.top_k=1 parallelism.microbatch_tokens=16");
    assert_level("tokens_per_step=4096 model.experts=4 balance.spill=false");
    assert_level(
        "tokens_per_step=512 model.experts=5 model.top_k=1 balance.spill=false balance.slices=1 balance.count_lag=30",
    );
    assert_level("tokens_per_step=16384 balance.controller=none balance.capacity_factor=0.5");
    assert_level(
        "tokens_per_step=224 model.experts=2 model.top_k=1 parallelism.microbatch_tokens=17 parallelism.expert_parallel_size=1",
    );
}

/// Each partition steers by its own counts, so it does not help that the whole step has enough.
#[test]
fn hosts_spill_if_a_partition_has_too_few_tokens_to_steer_by() {
    let keys = "tokens_per_step=128 model.experts=4 model.top_k=1 balance.spill=false";
    for (partition_tokens, is_forced) in [(32, true), (64, false)] {
        let job = job(&format!("{keys} parallelism.partition_tokens={partition_tokens}"));
        assert_eq!(spills(&job.spec, 4), is_forced, "{partition_tokens}");
    }
}

#[test]
fn random_jobs() {
    let count = std::env::var("TRIMTAB_JOBS").map_or(12, |count| count.parse().unwrap());
    for seed in 0..count {
        let draw = |index: u64, choices: u64| Random::new(seed, "job").bits(index) % choices;
        let pick = |index, choices: &[&'static str]| choices[draw(index, choices.len() as u64) as usize];
        let (tokens, experts) = (16 * (1 + draw(0, 2 << draw(1, 13))), 1 + draw(2, 2 << draw(3, 6)));
        assert_level(&format!(
            "tokens_per_step={tokens} model.experts={experts} model.top_k={} parallelism.microbatch_tokens={} \
             balance.controller={} balance.capacity_factor={} balance.spill={} {}",
            1 + draw(4, experts.min(4)),
            (tokens / (1 + draw(5, 2 << draw(6, 5)))).max(16),
            pick(7, &["steer", "steer", "none"]),
            pick(8, &["1.25", "1.25", "1.0", "0.5", "0.1", "inf"]),
            pick(9, &["true", "true", "true", "false"]),
            pick(
                10,
                &[
                    "seed=1",
                    "seed=1",
                    "parallelism.expert_parallel_size=1",
                    "parallelism.expert_parallel_size=4"
                ]
            ),
        ));
    }
}

#[test]
fn a_new_job_may_not_insist_on_more_hosts_than_it_has_expert_chunks() {
    let refusal = job("tokens_per_step=32 model.experts=4 model.top_k=1 min_hosts=9").spec.check_cost();
    assert!(refusal.unwrap_err().to_string().contains("among 8 hosts at most"));
}

/// With so few experts, a cut that follows the speeds can move a third of a host's load.
#[test]
fn pipelines_on_unequal_hosts_are_level() {
    let job = job("tokens_per_step=12288 model.layers=4 model.experts=6 parallelism.microbatch_tokens=512 \
         parallelism.partition_tokens=1024 parallelism.expert_parallel_size=2 parallelism.pipeline_stages=3 \
         model.hidden=64 model.expert_width=512");
    let (layout, mut with_pipelines) = (job.batch_layout(), 0);
    for seed in 0..100 {
        let mut hosts = HostShape::uniform(6 + seed as usize % 5, 1, 1);
        (0..)
            .zip(&mut hosts)
            .for_each(|(rank, it)| it.threads += (Random::new(seed, "threads").bits(rank) % 3) as u32);
        let placement = Placement::fresh(&job, hosts);
        let (plan, speeds) = (&placement.parallelism, Speeds::of_placement(&placement));
        let holders = Holders::new(&placement, &Chunks::of(&job), &speeds);
        let load =
            |group| LoadModel::of(&job.spec).in_pipelines(plan.pipeline_stages, holders.busiest_load(group));
        let schedule = Schedule::new(&layout, load, &plan.groups, &speeds, 1);
        for (group, ranks) in plan.groups.iter().enumerate() {
            let share = (schedule.microbatches_of[group].len() * placement.hosts.len()) as f64
                / (ranks.len() * layout.microbatches) as f64;
            assert!(share * holders.busiest_load(group) <= 1.251, "seed {seed}: {plan:?}");
        }
        with_pipelines += usize::from(plan.pipeline_stages > 1);
    }
    assert!(with_pipelines >= 20, "{with_pipelines}");
}

/// The busiest host's load in four stages, over steps in which four layers keep these shares.
fn load_over(steps: impl Iterator<Item = [f64; 4]>, has_spare_memory: bool) -> f64 {
    let job = job(
        "model.layers=4 model.expert_width=2048 parallelism.pipeline_stages=4 parallelism.expert_parallel_size=4",
    );
    let mut placement = Placement::fresh(&job, HostShape::uniform(4, 1, 1));
    assert_eq!(placement.parallelism.pipeline_stages, 4);
    if !has_spare_memory {
        placement.hosts.iter_mut().for_each(|host| host.memory_bytes = placement.parallelism.memory_bytes);
    }
    let (chunks, speeds) = (Chunks::of(&job), Speeds::of_placement(&placement));
    let (mut holders, mut loads) = (Holders::new(&placement, &chunks, &speeds), [0.0; 4]);
    for kept in steps {
        for (layer, kept) in kept.into_iter().enumerate() {
            let shares = holders.even_shares(0, layer);
            for (&rank, &share) in holders.hosts_of(0, layer).iter().zip(&shares) {
                loads[rank as usize] += kept * f64::from(share) / f64::from(shares.iter().sum::<u32>());
            }
        }
        holders.note_kept(kept.into());
        if holders.is_outdated(&placement, &chunks, &speeds) {
            holders = holders.recut(&placement, &chunks, &speeds);
            assert!(!holders.is_outdated(&placement, &chunks, &speeds));
        }
    }
    4.0 * loads.into_iter().fold(0.0, f64::max) / loads.iter().sum::<f64>()
}

fn load_after_drops(kept: [f64; 4], has_spare_memory: bool) -> f64 {
    load_over(std::iter::repeat_n(kept, 100), has_spare_memory)
}

#[test]
fn later_steps_make_up_for_cuts_that_lagged_behind_a_collapse() {
    let collapse = |step: i32| {
        let [late, early] = [25, 5].map(|from| 0.7_f64.powi((step - from).max(0)).max(0.08));
        [late, early, early, early]
    };
    let load = load_over((0..100).map(collapse), true);
    assert!(load <= 1.3, "{load}");
}

#[test]
fn a_pipelines_cuts_follow_what_its_layers_keep() {
    for kept in [[1.0, 1.0, 0.1, 0.1], [0.1, 0.1, 0.1, 1.0], [0.1, 1.0, 0.1, 0.1]] {
        assert!(load_after_drops(kept, true) <= 1.25, "{kept:?}");
    }
    assert!(load_after_drops([0.53, 0.39, 0.36, 0.24], false) <= 1.25);
}

#[test]
#[should_panic(expected = "see docs/known-issues.md")]
fn a_pipeline_without_spare_memory_is_level_whatever_its_layers_keep() {
    assert!(load_after_drops([1.0, 1.0, 0.1, 0.1], false) <= 1.3, "see docs/known-issues.md");
}
