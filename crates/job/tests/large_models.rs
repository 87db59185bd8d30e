//! Plans for the shapes of published models, on machines of 8 cores and 32 GB.

use trimtab_job::placement::*;
use trimtab_job::{Job, JobSpec};

const MEMORY_BYTES: u64 = 25 << 30;
const ERNIE_21B: &str = "layers = 28, dense_layers = 1, dense_width = 12288, hidden = 2560, heads = 20, kv_heads = 4, \
    experts = 64, shared_experts = 2, top_k = 6, expert_width = 1536, vocab = 103424, tie_embeddings = true, seq_len = 4096";
const QWEN3_30B: &str = "layers = 48, hidden = 2048, heads = 32, kv_heads = 4, head_dim = 128, experts = 128, top_k = 8, \
    expert_width = 768, vocab = 151936, seq_len = 4096";
const MIXTRAL: &str = "layers = 32, hidden = 4096, heads = 32, kv_heads = 8, experts = 8, top_k = 2, expert_width = 14336, \
    vocab = 32000, seq_len = 4096";
const GLM_AIR: &str = "layers = 46, dense_layers = 1, dense_width = 10944, hidden = 4096, heads = 96, kv_heads = 8, \
    head_dim = 128, experts = 128, shared_experts = 1, top_k = 8, expert_width = 1408, vocab = 151552, seq_len = 4096";
const LONG_OLMOE: &str = "layers = 16, hidden = 2048, heads = 16, experts = 64, top_k = 8, expert_width = 1024, vocab = 50304, seq_len = 32768";

/// With 32,768 tokens for each of so many hosts.
fn job(model: &str, hosts: usize, keys: &[&str]) -> Job {
    let file =
        format!("steps = 250\ndata.path = 'data'\ntokens_per_step = {}\nmodel = {{ {model} }}", hosts << 15);
    let spec = JobSpec::parse(&file, &Vec::from_iter(keys.iter().map(ToString::to_string))).unwrap();
    Job { spec, vocab: 32_000, data_digest: blake3::hash(b""), upload: None }
}

fn machines(count: usize) -> Vec<HostShape> {
    let host = |host: HostShape| HostShape { rack: host.machine, memory_bytes: MEMORY_BYTES, ..host };
    HostShape::uniform(count, 1, 8).into_iter().map(host).collect()
}

#[test]
fn only_spot_hosts_give_up_speed_to_deliver_their_sums() {
    let (job, stable) = (job(ERNIE_21B, 128, &["parallelism.whole_layers=false"]), machines(128));
    let spot = Vec::from_iter(stable.iter().map(|&host| HostShape { is_spot: true, ..host }));
    let [on_stable, on_spot] = [stable, spot].map(|hosts| Parallelism::choose(&job, &hosts));
    assert!(on_spot.delivery_bytes > 0 && on_spot.memory_bytes <= MEMORY_BYTES, "{on_spot:?}");
    assert!(on_stable.work.seconds(MachineSpeeds::ORDINARY) <= on_spot.work.seconds(MachineSpeeds::ORDINARY));
}

#[test]
fn spot_hosts_get_whole_layers_too() {
    let spot = Vec::from_iter(machines(128).into_iter().map(|host| HostShape { is_spot: true, ..host }));
    assert!(Parallelism::choose(&job(ERNIE_21B, 128, &NEW), &spot).has_whole_layers());
}

#[test]
fn published_shapes_fit_also_after_the_loss_of_a_host() {
    let sizes = [
        (ERNIE_21B, 64),
        (ERNIE_21B, 128),
        (QWEN3_30B, 128),
        (MIXTRAL, 256),
        (GLM_AIR, 512),
        (LONG_OLMOE, 32),
    ];
    for (model, wanted) in sizes {
        for hosts in [wanted, wanted - 1] {
            let job = job(model, wanted, &[]);
            let chosen = Parallelism::candidates(&job, &machines(hosts)).remove(0);
            assert!(!chosen.is_uneven && chosen.excess_bytes == 0, "{model} on {hosts}: {chosen:?}");
            assert!(footprint(&job, hosts).memory.bytes(8) <= MEMORY_BYTES, "{model} on {hosts}");
        }
    }
}

#[test]
fn adapters_of_qwen3_fit_on_eight_machines_and_on_one_of_100_gibibytes() {
    let job = job(
        QWEN3_30B,
        8,
        &[
            "model.family='qwen3_moe'",
            "lora.rank=16",
            "model.seq_len=2048",
            "balance.controller='none'",
            "balance.capacity_factor=inf",
        ],
    );
    for hosts in [machines(8), vec![HostShape { memory_bytes: 100 << 30, threads: 32, ..machines(1)[0] }]] {
        let chosen = Parallelism::candidates(&job, &hosts).remove(0);
        assert!(!chosen.is_uneven && chosen.excess_bytes == 0, "{chosen:?}");
        // The frozen weights alone take 61 GB.
        let (needs, share) = (footprint(&job, hosts.len()), 61_000_000_000 / hosts.len() as u64);
        assert!((share..hosts[0].memory_bytes).contains(&needs.memory.bytes(8)), "{needs:?}");
        assert!((share..5 * share).contains(&needs.disk_bytes), "{needs:?}");
    }
}

#[test]
fn ernie_is_admitted_to_64_disks_of_24_gigabytes() {
    assert!(footprint(&job(ERNIE_21B, 64, &[]), 64).disk_bytes <= 24_000_000_000);
}

/// As a new job is bound.
const NEW: [&str; 3] = ["rules=64", "numerics.head_samples=256", "numerics.backward_factors='int7'"];

#[test]
fn a_new_job_of_ernie_gets_whole_layers_and_a_model_with_larger_ones_does_not() {
    for (layers, hosts) in [(28, 128), (28, 64), (7, 16)] {
        let job = job(ERNIE_21B, hosts, &[&NEW[..], &[&format!("model.layers={layers}")]].concat());
        assert_eq!(job.batch_layout().chunks_in(0), 1);
        let plan = Parallelism::choose(&job, &machines(hosts));
        assert!(plan.has_whole_layers() && plan.memory.microbatches_in_flight > 2 * hosts, "{plan:?}");
        assert!(plan.memory_bytes <= MEMORY_BYTES, "{plan:?}");
    }
    let job = job(GLM_AIR, 512, &NEW);
    assert!(
        job.batch_layout().chunks_in(0) == 2 && !Parallelism::choose(&job, &machines(512)).has_whole_layers()
    );
}

/// The pairs of a chain are slow, and a host of a wide stage has many peers.
#[test]
fn without_whole_layers_ernie_gets_a_few_wide_stages() {
    for hosts in [64, 128] {
        let job = job(ERNIE_21B, hosts, &["parallelism.whole_layers=false"]);
        let plan = Parallelism::choose(&job, &machines(hosts));
        assert!(plan.pipeline_stages > 1 && plan.groups[0].len() >= 8 * plan.pipeline_stages, "{plan:?}");
    }
}

#[test]
fn whatever_is_admitted_has_a_plan_within_that_memory() {
    for (model, hosts) in
        [ERNIE_21B, MIXTRAL].into_iter().flat_map(|it| [3, 17, 40, 97].map(|hosts| (it, hosts)))
    {
        let job = job(model, hosts, &[]);
        let memory_bytes = footprint(&job, hosts).memory.bytes(8);
        let small =
            Vec::from_iter(machines(hosts).into_iter().map(|host| HostShape { memory_bytes, ..host }));
        let chosen = Parallelism::candidates(&job, &small).remove(0);
        assert!(!chosen.is_uneven && chosen.parallelism.memory_bytes <= memory_bytes, "{hosts}: {chosen:?}");
    }
}

/// The head is more than a third of this model's work, so hosts of its own would leave the others too many experts.
#[test]
fn no_pipeline_breaks_the_load_promise() {
    for asked in [&[][..], &["parallelism.pipeline_stages=16"]] {
        let job = job(ERNIE_21B, 16, &[&["model.layers=4"], asked].concat());
        let placement = Placement::fresh(&job, machines(16));
        let holders = Holders::new(&placement, &Chunks::of(&job), &Speeds::of_placement(&placement));
        assert!(
            (0..placement.parallelism.groups.len()).all(|group| holders.busiest_load(group) <= 1.25),
            "{:?}",
            placement.parallelism
        );
    }
    let deep = job(ERNIE_21B, 64, &["parallelism.pipeline_stages=16"]);
    assert_eq!(Parallelism::choose(&deep, &machines(64)).pipeline_stages, 16);
}

#[test]
fn owners_stay_level_in_bytes_as_hosts_leave_and_join_and_few_chunks_move() {
    for (model, first) in [(ERNIE_21B, 48), (MIXTRAL, 100)] {
        let job = job(model, 16, &["parallelism.pipeline_stages=1"]);
        let chunks = Chunks::of(&job);
        let bytes = |chunk: usize| match chunks.get(chunk as u32) {
            Some(Content::Model(id)) => 4 * chunks.description().size_of(id).state_values as u64,
            _ => 0,
        };
        let total: u64 = (0..chunks.count() as usize).map(bytes).sum();
        let mut before = Placement::fresh(&job, machines(first));
        for hosts in (first - 8..first).rev().chain(first - 7..first + 4) {
            // The last host is the one that leaves, and the first has a copy of everything.
            let last_owner = |chunk: usize| Some(before.owners[chunk]).filter(|&it| (it as usize) < hosts);
            let hint = |chunk| OwnerHint { last_owner: last_owner(chunk as usize), on_disk: vec![0] };
            let after = Placement::new(&job, machines(hosts), hint);
            let (mut owned, mut moved) = (vec![0; hosts], 0);
            for (chunk, &owner) in after.owners.iter().enumerate() {
                owned[owner as usize] += bytes(chunk);
                moved += if last_owner(chunk) == Some(owner) { 0 } else { bytes(chunk) };
            }
            let share = total / hosts as u64 + bytes(0) * 101 / 100;
            assert!(owned.iter().all(|&bytes| bytes <= share), "{owned:?}");
            assert!(moved <= 2 * share, "{moved} of {total} moved for {hosts} hosts");
            before = after;
        }
    }
}
