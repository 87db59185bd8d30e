//! The planner's sizes of working memory, against what a layer allocates. It has a process of its own, to count that.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use trimtab_engine_native::NativeEngine;
use trimtab_model::*;
use trimtab_numerics::Path;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

// SAFETY: every call goes to the system's allocator unchanged.
#[allow(unsafe_code, unsafe_op_in_unsafe_fn)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.fetch_add(layout.size(), Relaxed);
        System.alloc(layout)
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        System.dealloc(memory, layout);
    }
}

/// Takes one sequence through the second layer and back, as a host in the middle of a pipeline does.
fn pass_second_layer(job: NativeJob, path: Path) {
    let (engine, tokens) = (NativeEngine::on_path(job, path), job.model.seq_len);
    let stages = [0, 1].map(|it| {
        engine
            .load_stage(
                it,
                &Parameters::exact(&vec![0.01; job.layout().stages[it].parameters()]),
                Directions::Both,
            )
            .unwrap()
    });
    let options = PassOptions {
        unit: 0,
        step: 1,
        training: true,
        recompute: false,
        target_share: 1.0,
        checks_model: false,
    };
    let mut pass = engine.begin_pass(Examples::unmasked(vec![0; tokens], vec![0; tokens]), options);
    let (rows_td, halves_tk) = (vec![1.0; tokens * job.model.hidden], vec![0.5; tokens * job.model.top_k]);
    pass.put_hidden(rows_td.clone()).unwrap();
    pass.forward(&stages, 1).unwrap();
    pass.set_choices(&vec![0; halves_tk.len()], &halves_tk).unwrap();
    pass.add_moe_output(&rows_td).unwrap();
    let moe = MoeGradient { d_inputs_td: &rows_td, d_gates_tk: &halves_tk, aux_e: None, bias_e: None };
    pass.backward(&stages, 1, moe, &mut UnitGradient::discarded()).unwrap();
}

/// For a token chunk, and for a thread.
fn expected_over_held(job: NativeJob, path: Path) -> [f64; 2] {
    trimtab_numerics::free_chunk_rooms();
    let before = LIVE_BYTES.load(Relaxed);
    let on_a_thread = || {
        pass_second_layer(job, path);
        LIVE_BYTES.load(Relaxed)
    };
    let with_thread = std::thread::scope(|scope| scope.spawn(on_a_thread).join().unwrap());
    let after = LIVE_BYTES.load(Relaxed);
    [
        (job.model.seq_len * job.layer_scratch_bytes_per_token(1)) as f64 / (after - before) as f64,
        job.thread_scratch_bytes() as f64 / (with_thread - after) as f64,
    ]
}

#[test]
fn a_token_chunk_and_a_thread_hold_what_the_planner_expects() {
    let plain = ModelConfig { layers: 3, hidden: 512, heads: 4, seq_len: 2048, ..ModelConfig::default() };
    let of_family = |family, layer_type| {
        let layer_types = vec![layer_type; 3];
        let mut model = ModelConfig { family: Some(family), layer_types, ..plain.clone() };
        model.fill_in_family(&|_| false);
        model
    };
    for model in [
        of_family(Family::Qwen3Next, LayerType::LinearAttention),
        of_family(Family::Gemma4, LayerType::SlidingAttention),
        ModelConfig { family: Some(Family::Olmoe), qk_norm: true, seq_len: 4096, ..plain.clone() },
        ModelConfig { hidden: 64, heads: 2, expert_width: 16, seq_len: 8192, ..plain.clone() },
        ModelConfig { kv_heads: Some(1), shared_experts: 3, ..plain.clone() },
        ModelConfig {
            family: Some(Family::DeepseekV3),
            rotary_dim: Some(32),
            kv_lora_rank: Some(128),
            ..plain.clone()
        },
    ] {
        let (precision, backward_factors, head_samples, optimizer) = Default::default();
        let (model, optimizer) = (&model, &optimizer);
        let job = NativeJob {
            lora: None,
            model,
            vocab: 64,
            precision,
            backward_factors,
            logit_factors: Default::default(),
            shortcuts: Default::default(),
            forward_factors: Default::default(),
            head_samples,
            optimizer,
            steps: 1,
            seed: 1,
            logits_per_bias: None,
            rounds_without_bias: false,
        };
        // One plan serves every processor, so it is for the instructions that need the most. Those for bfloat16 pack a head in less.
        let ratios = Vec::from_iter(Path::available().into_iter().map(|path| expected_over_held(job, path)));
        println!("{ratios:?}");
        let is_close = |ratio: f64| (0.85..1.15).contains(&ratio);
        let for_the_largest_thread = ratios.iter().map(|[_, thread]| *thread).fold(f64::INFINITY, f64::min);
        assert!(ratios.iter().all(|[chunk, _]| is_close(*chunk)), "{ratios:?} for {model:?}");
        assert!(is_close(for_the_largest_thread), "{ratios:?} for {model:?}");
    }
}
