//! What a plan needs of a host's memory, and how much speed a job gives up to fit.
//!
//! Memory does not depend on `tokens_per_step`, apart from the drop records and the steward's book: a host holds only the microbatches that
//! are in flight.

use std::collections::BTreeSet;

use trimtab_model::{ChunkSize, ModelDescription, Stage};
use trimtab_numerics::wire::RowFormat;

use super::cost::wire_bytes_per_parameter;
use super::group_shape::{GroupShape, Holding};
use super::owners::StateSizes;
use super::saving::{packed_gradient_bytes, packed_gradient_bytes_max};
use super::stragglers::{LIMITED_TOKEN_SHARE, TOKEN_SHARE_MAX};
use super::whole_layers::{LayerBytes, WAITING_GRADIENTS};
use super::{MemoryPlan, SavePlan, WholeLayers};
use crate::{BatchLayout, Job};

/// A plan's memory has room for the cross-check of one unit in this many.
pub const PLANNED_ONE_IN_MIN: u64 = 32;
/// A plan that spends memory on speed leaves a little room for a wrong estimate. A job that passes its limit all the
/// same starts again with a leaner plan.
pub(super) const PLANNED_SHARE: f64 = 0.95;
/// What a host holds beside its pass may take a third of that room, so that a small share costs no speed.
const UNPLANNED_ONE_IN: u64 = 64;
/// In the steward's book, for one microbatch in one layer: its entries, and in those each expert's rooms and demands.
const BOOK_BYTES_PER_PLACE: u64 = 768;
const BOOK_BYTES_PER_EXPERT: u64 = 24;
/// There too, what the steering of a partition's balance group knows of each expert.
const PROGRESS_BYTES_PER_EXPERT: u64 = 416;
/// The tokens of the fastest of hosts that are meant to be alike, over an even share.
const TOKEN_SHARE_USUAL_MAX: f64 = 1.2;
/// The program, its sockets and its buffers.
const BASE_BYTES: u64 = 48 << 20;
/// Memory that is spent on more activations where no token leaves its machine.
const SPARE_ACTIVATION_BYTES: u64 = 256 << 20;
/// More microbatches in flight than this hide no more waiting, once every thread has enough token chunks.
const IN_FLIGHT_USEFUL: usize = 4;
/// Between machines, a token chunk waits for the slowest host and link about three times as long as it is computed.
const CHUNKS_PER_THREAD_BETWEEN_MACHINES: usize = 4;
/// The tables that say where an assignment went, at its token's host and at its expert's.
const TABLE_BYTES_PER_ASSIGNMENT: u64 = 32;
/// The saver has four shards on their way to a disk, and a large chunk can double a shard's usual 16 MiB.
const SAVE_BUFFER_BYTES: u64 = 128 << 20;
/// A routing round's statistics for one expert, as they are counted and as they are sent.
const STATISTICS_BYTES_PER_EXPERT: u64 = 1024;
/// A drop record takes two or three bytes: as it is collected, once it is encoded, and in its file.
const DROP_RECORD_BYTES: u64 = 8;
/// The interval of the fastest of a pipeline's hosts that are meant to be alike, over an even one.
const STRETCH_USUAL_MAX: f64 = 1.05;
/// The microbatches in flight that a pipeline may have, over those that would just give every host work. With the last,
/// half of the hosts idle.
const PIPELINE_IN_FLIGHT: [f64; 13] = [5.0, 4.4, 3.9, 3.4, 3.0, 2.6, 2.3, 2.0, 1.7, 1.4, 1.0, 0.7, 0.5];
/// Those whose rows a replica of whole layers is working on. Its experts go first, so few wait for them.
const WHOLE_MICROBATCHES_AT_WORK: u64 = 2;
const F32_BYTES: u64 = size_of::<f32>() as u64;
const SUM_BYTES: u64 = size_of::<i32>() as u64;

impl super::Placement {
    /// The memory in which `rank` may keep what it could compute again. It lies beyond the most that the plan may need,
    /// leaves a quarter of the host's memory to the allocator, and is no more than the estimate.
    pub fn spare_bytes(&self, rank: usize) -> u64 {
        let spare_bytes = (self.hosts[rank].memory_bytes / 4 * 3).saturating_sub(self.most_bytes());
        if self.parallelism.memory.recompute { 0 } else { spare_bytes.min(self.parallelism.memory_bytes) }
    }

    /// What `rank` may hold beside a pass before that must give way.
    pub fn unplanned_bytes(&self, rank: usize) -> u64 {
        let memory_bytes = self.hosts[rank].memory_bytes;
        let used_bytes =
            self.most_bytes().saturating_add(self.spare_bytes(rank) + self.parallelism.delivery_bytes);
        let unused_bytes = ((memory_bytes as f64 * PLANNED_SHARE) as u64).saturating_sub(used_bytes);
        // Whole layers have a budget for all that is left.
        memory_bytes / UNPLANNED_ONE_IN + if self.parallelism.has_whole_layers() { 0 } else { unused_bytes }
    }

    fn most_bytes(&self) -> u64 {
        (self.parallelism.memory_bytes as f64 * TOKEN_SHARE_MAX / TOKEN_SHARE_USUAL_MAX) as u64
    }

    /// The longest interval of a pipeline for which all of these `ranks` have room, over an even one.
    pub(super) fn stretch_max(&self, ranks: &[u32]) -> f64 {
        let least_bytes = ranks.iter().map(|&rank| self.hosts[rank as usize].memory_bytes).min().unwrap_or(0);
        let room = least_bytes as f64 * PLANNED_SHARE / self.parallelism.memory_bytes as f64;
        room.max(LIMITED_TOKEN_SHARE)
    }
}

/// A host begins no further microbatch while the next rank has more of its cross-check's samples than this to compute.
pub fn unsettled_bytes_max(model: &ModelDescription) -> usize {
    (2 * size_of::<i16>() * model.expert.parameters).max(8 << 20)
}

/// The most that the steward of whole layers notes of one pass's routing.
pub fn book_bytes(job: &Job) -> u64 {
    let (model, mut most_bytes) = (job.description(), 0);
    for layout in job.spec.batch_layouts() {
        let (experts, groups) = (model.experts as u64, layout.balance_groups as u64);
        let bias_bytes = layout.rounds as u64 * groups * F32_BYTES * (experts + 2);
        let place_bytes = BOOK_BYTES_PER_PLACE + experts * BOOK_BYTES_PER_EXPERT + bias_bytes;
        // A partition of one microbatch hands on no progress.
        let partitions = if layout.microbatches > layout.partitions { layout.partitions as u64 } else { 0 };
        let progress_bytes = partitions * groups * experts * PROGRESS_BYTES_PER_EXPERT;
        most_bytes = most_bytes.max(layout.microbatches as u64 * place_bytes + progress_bytes);
    }
    model.moe_layers() as u64 * most_bytes
}

/// One host's part of a job.
#[derive(Clone, Copy)]
pub(super) struct Share<'a> {
    pub hosts: usize,
    /// Its group. Cuts move with the hosts' speeds, so it must have room for any of the stages.
    pub shape: &'a GroupShape,
    /// Its group's, in a step.
    pub microbatches: usize,
    pub threads: usize,
    /// Whether its group does.
    pub spans_machines: bool,
}

/// How much more than an even share a fast host gets.
#[derive(Clone, Copy)]
struct Surplus {
    /// Of its stage's tokens.
    tokens: f64,
    /// Of a pipeline's length.
    stretch: f64,
}

/// What the fullest host needs for the chunks that it owns.
struct Owner {
    /// Those that are trained.
    weights: u64,
    /// Their working copies, and the frozen weights.
    copy_bytes: u64,
    /// Their state, and all else that any host has all the time.
    lasting_bytes: u64,
    save_bytes: u64,
    update_bytes: u64,
}

pub(super) struct MemoryModel<'a> {
    pub job: &'a Job,
    pub model: ModelDescription,
    pub layout: BatchLayout,
    /// Of the chunks that are trained.
    pub state: StateSizes,
    pub frozen: StateSizes,
    pub row_bytes: u64,
    /// By dense stage.
    pub stage_parameters: Vec<u64>,
    pub trained_stage_parameters: Vec<u64>,
    frozen_stage_bytes: Vec<u64>,
    /// How all hosts together save.
    saving: SavePlan,
    /// Whether there must be room to log all that collapsed routers would drop or reroute.
    pub may_collapse: bool,
}

impl<'a> MemoryModel<'a> {
    pub fn new(job: &'a Job) -> Self {
        let model = job.description();
        let [state, frozen] = StateSizes::trained_and_frozen(&job.spec, &model);
        let trained =
            |stage: &Stage| stage.chunks.iter().map(|chunk| chunk.trained_parameters() as u64).sum();
        Self {
            job,
            layout: job.batch_layout(),
            state,
            frozen,
            frozen_stage_bytes: (model.stages.iter())
                .map(|stage| stage.chunks.iter().map(|it| it.frozen_bytes()).sum())
                .collect(),
            trained_stage_parameters: model.stages.iter().map(trained).collect(),
            saving: SavePlan::new(job, 1),
            may_collapse: true,
            row_bytes: RowFormat::new(job.spec.exchange.precision, model.hidden).bytes() as u64,
            stage_parameters: model.stages.iter().map(|stage| stage.parameters() as u64).collect(),
            model,
        }
    }

    /// What the fullest host is expected to use, and the most that it may. `limited_share` is the greatest of
    /// [`Speeds::limited_token_shares`](super::Speeds::limited_token_shares).
    pub fn expected_and_most_bytes(&self, share: Share, plan: MemoryPlan, limited_share: f64) -> [u64; 2] {
        let is_limited = plan.is_short_of_memory() || share.shape.is_pipeline();
        let tokens = if is_limited { limited_share } else { TOKEN_SHARE_MAX };
        let usual = Surplus { tokens: tokens.min(TOKEN_SHARE_USUAL_MAX), stretch: STRETCH_USUAL_MAX };
        [usual, Surplus { tokens, stretch: LIMITED_TOKEN_SHARE }].map(|it| self.bytes(share, plan, it))
    }

    /// The most that a host may use under the leanest plan.
    pub fn least_bytes(&self, share: Share) -> u64 {
        let leanest = *self.plans(share).last().expect("there is always a plan");
        let tokens = if share.shape.is_pipeline() { LIMITED_TOKEN_SHARE } else { TOKEN_SHARE_MAX };
        self.bytes(share, leanest, Surplus { tokens, stretch: LIMITED_TOKEN_SHARE })
    }

    /// They end with the leanest. Those for one stage begin with the fastest.
    pub fn plans(&self, share: Share) -> Vec<MemoryPlan> {
        let (asked, shares_chunks) = (&self.job.spec.parallelism, self.shares_chunks());
        let plan = |(in_flight, recompute, keep_experts_loaded): (usize, bool, bool)| MemoryPlan {
            microbatches_in_flight: asked.microbatches_in_flight.unwrap_or(in_flight),
            recompute: asked.recompute.unwrap_or(recompute),
            keep_experts_loaded,
            // In a pipeline, the next stage waits for the oldest chunk. A second fills that one's serial moments.
            chunks_at_once: match (keep_experts_loaded, recompute) {
                _ if !shares_chunks => usize::MAX,
                (true, _) if !share.shape.is_pipeline() => usize::MAX,
                (false, true) => 1,
                _ => 2,
            },
        };
        let choices =
            if share.shape.is_pipeline() { self.choices_in_pipeline(share) } else { self.choices(share) };
        choices.into_iter().map(plan).collect()
    }

    /// What delivering sums within a step adds: a host's own part and that of the host half way round its group, of two lots.
    pub fn delivery_bytes(&self, shape: &GroupShape) -> u64 {
        let held = |stage: usize| {
            let holding = &shape.holdings[stage % shape.holdings.len()];
            self.trained(holding, holding.experts).0
        };
        let (near, far) = (shape.holdings.len() / 2, shape.holdings.len().div_ceil(2));
        let pairs = (0..shape.holdings.len()).map(|it| held(it) + held(it + near).max(held(it + far)));
        let parameters = pairs.max().filter(|_| shape.size > 1).unwrap_or(0);
        (2.0 * parameters as f64 * packed_gradient_bytes(&self.job.spec)) as u64
    }

    /// Whether all of a host's threads can work on one token chunk.
    pub fn shares_chunks(&self) -> bool {
        self.job.spec.torch.is_none()
    }

    /// The microbatches in flight, whether to recompute, and whether to keep the experts loaded.
    fn choices(&self, share: Share) -> Vec<(usize, bool, bool)> {
        let in_flight_for =
            |per_host: usize| (per_host * share.shape.size).div_ceil(self.layout.chunks_in(0));
        // A thread is fastest with a token chunk of its own, and a second microbatch gives a host work while the first one's
        // tokens travel.
        let ample = in_flight_for(share.threads).max(2);
        let needed = if self.shares_chunks() { in_flight_for(1).max(2) } else { ample };
        let wanted = if share.spans_machines {
            in_flight_for(CHUNKS_PER_THREAD_BETWEEN_MACHINES * share.threads).max(IN_FLIGHT_USEFUL)
        } else {
            // A host with much state can afford more, and with only one chunk for each thread some threads always wait.
            let spare_bytes = SPARE_ACTIVATION_BYTES.max(self.state.usual_bytes(share.hosts));
            let is_cheap = |&count: &usize| {
                self.activation_bytes(share, &share.shape.holdings[0], count, false, TOKEN_SHARE_MAX)
                    <= spare_bytes
            };
            (ample..=IN_FLIGHT_USEFUL.max(2 * ample)).rfind(is_cheap).unwrap_or(ample)
        };
        // A count is wasted if a smaller one takes the group's microbatches in as many turns.
        let turns = |count: usize| share.microbatches.div_ceil(count);
        let fewer = (needed..wanted.min(share.microbatches.max(needed) + 1)).rev();
        let fewer = fewer.filter(|&count| count == needed || turns(count - 1) > turns(count));
        let stored =
            [wanted].into_iter().chain(fewer).flat_map(|count| [(count, false, true), (count, false, false)]);
        stored.chain([needed, needed.div_ceil(2), 1].map(|count| (count, true, false))).collect()
    }

    fn choices_in_pipeline(&self, Share { shape, microbatches, .. }: Share) -> Vec<(usize, bool, bool)> {
        let Self { model, layout, .. } = self;
        let token_macs = model.dense_macs_per_token
            + (model.top_k * model.moe_layers()) as u64 * model.expert_macs_per_row;
        let macs = (layout.sequences_in(0) * layout.seq_len) as f64 * token_macs as f64;
        let filling = shape.size as f64 * (shape.lone_macs[0] + shape.lone_macs[1]) / macs;
        let count = |factor: f64| ((factor * filling).ceil() as usize).min(microbatches).max(1);
        let mut counts = Vec::from(PIPELINE_IN_FLIGHT.map(count));
        counts.dedup();
        let with =
            |count| [(count, false, true), (count, false, false), (count, true, true), (count, true, false)];
        counts.into_iter().flat_map(with).collect()
    }

    fn bytes(&self, share: Share, plan: MemoryPlan, surplus: Surplus) -> u64 {
        let Owner { weights, copy_bytes, lasting_bytes, save_bytes, update_bytes } =
            self.owner(share.hosts, share.threads);
        // With one stage, an owner holds a replica of each of its chunks.
        let (unheld, unheld_bytes) = if share.shape.is_pipeline() { (weights, copy_bytes) } else { (0, 0) };
        let fullest = share.shape.holdings.iter().map(|holding| {
            let [lasting_bytes, pass_bytes] =
                self.holding_bytes(share, holding, plan, surplus, [unheld, save_bytes]);
            lasting_bytes + pass_bytes.max(update_bytes)
        });
        lasting_bytes + unheld_bytes + fullest.max().unwrap_or(0)
    }

    fn owner(&self, hosts: usize, threads: usize) -> Owner {
        let Self { model, state, job: Job { spec, .. }, .. } = self;
        let (state_bytes, threads) = (state.most_bytes(hosts, 1), threads as u64);
        let weights =
            (state_bytes as f64 / model.expert.state_bytes() as f64 * model.expert.parameters as f64) as u64;
        let logged_bytes = self.saving.logged_bytes / hosts as u64;
        let frozen_bytes = self.frozen.most_bytes(hosts, 1);
        // A chunk is updated twice, from two copies of its gradient, and its last working copy waits for the next broadcast.
        let updated_bytes = threads.min(state.most_experts(hosts, 1)) * state.expert_bytes[0];
        Owner {
            weights,
            copy_bytes: weights * self.copy_bytes() + frozen_bytes,
            lasting_bytes: BASE_BYTES
                + state_bytes
                + spec.logged_per_host(hosts, self.may_collapse) * DROP_RECORD_BYTES
                + spec.history_memory_bytes(hosts),
            save_bytes: (2 * (state_bytes + frozen_bytes)).min(SAVE_BUFFER_BYTES) + logged_bytes,
            update_bytes: 2 * updated_bytes.max(threads * state.largest_other_bytes).min(state_bytes)
                + weights * (SUM_BYTES + self.copy_bytes())
                + logged_bytes,
        }
    }

    /// What whole layers need on so many `hosts`, of which none has more than so many `threads`.
    pub fn whole_layers(&self, hosts: usize, threads: usize, plan: MemoryPlan) -> WholeLayers {
        let (Self { model, layout, row_bytes, .. }, owner) = (self, self.owner(hosts, threads));
        let (chunk_tokens, head) = (self.chunk_tokens(), model.moe_layers());
        let (tokens, hidden) = (chunk_tokens * layout.chunks_in(0) as u64, model.hidden as u64);
        let (asked, one_in) = (self.job.spec.parallelism.recompute, self.job.spec.checks.one_in);
        let kept_bytes_per_token = (model.top_k * self.job.native().kept_bytes_per_row()) as u64;
        let of_layer = |layer: usize| {
            let arranged_bytes = |stage: usize| {
                let is_head_unused = stage == model.head_stage && layer != head;
                model.stages[stage].weights_bytes - u64::from(is_head_unused) * model.head_weights_bytes
            };
            // A stage's working copies with their arrangement, and its sums.
            let dense_bytes = |stage: usize| {
                let trained = self.trained_stage_parameters[stage];
                let weights_bytes = self.frozen_stage_bytes[stage] + arranged_bytes(stage);
                [weights_bytes + trained * self.copy_bytes(), trained * SUM_BYTES]
            };
            let [least_bytes, stored_bytes] = [asked != Some(false), asked == Some(true)]
                .map(|recompute| self.saved_bytes_per_token(&(layer..layer + 1), recompute));
            let stages = BTreeSet::from([layer, if layer == head { model.head_stage } else { layer }]);
            let [weights_bytes, sums_bytes] =
                [0, 1].map(|of| stages.iter().map(|&stage| dense_bytes(stage)[of]).sum::<u64>());
            let [experts, trained, frozen_bytes] = match layer < head {
                true => [
                    1,
                    model.sum_in_expert(layer, |it| it.trained_parameters() as u64),
                    model.sum_in_expert(layer, ChunkSize::frozen_bytes),
                ]
                .map(|each| each * model.experts as u64),
                false => [0; 3],
            };
            let rows_bytes = experts.min(1) * (row_bytes + model.top_k as u64 * TABLE_BYTES_PER_ASSIGNMENT);
            // The host that checks a token chunk has its recording and its activations for as long as the first has those.
            let sample_bytes =
                self.recording_bytes_per_token(&(layer..layer + 1), false) + model.live_bytes_per_token;
            let checking_bytes = chunk_tokens * sample_bytes;
            let at_once = threads.min(plan.chunks_at_once) as u64;
            // A second arrangement of the dense weights checks the first.
            let second_bytes = stages.iter().map(|&it| arranged_bytes(it)).max().unwrap_or(0);
            let chunk_bytes = least_bytes.max(F32_BYTES * hidden) + rows_bytes;
            let routing_bytes = (layout.balance_groups * model.experts) as u64 * STATISTICS_BYTES_PER_EXPERT;
            LayerBytes {
                replica: weights_bytes
                    + sums_bytes
                    + frozen_bytes
                    + trained * (self.copy_bytes() + SUM_BYTES)
                    + checking_bytes,
                loaded: experts * model.expert_weights_bytes,
                checker: weights_bytes + checking_bytes,
                scratch: at_once
                    * (self.scratch_bytes(layer, asked != Some(false)) + F32_BYTES * chunk_tokens * hidden)
                    + second_bytes,
                microbatch: tokens * (chunk_bytes + sample_bytes / one_in) + routing_bytes,
                checked: tokens * (chunk_bytes + sample_bytes) + routing_bytes,
                kept: experts.min(1) * tokens * kept_bytes_per_token,
                stored: tokens * stored_bytes.saturating_sub(least_bytes),
            }
        };
        let layers = Vec::from_iter((0..=head).map(of_layer));
        // The update has the memory of the sums, less the share that they have become. A host has at least the smallest layer's.
        let freed = (SUM_BYTES as f64 - packed_gradient_bytes_max(&self.job.spec))
            / (SUM_BYTES + self.copy_bytes()) as f64;
        let sums_bytes = layers.iter().map(|it| (it.replica as f64 * freed) as u64).min().unwrap_or(0);
        let waiting_bytes = owner.save_bytes + 2 * unsettled_bytes_max(model) as u64;
        let gradients = (WAITING_GRADIENTS + hosts / head).min(layout.microbatches) as u64;
        // The owned gradients arrive while the line drains, and so take over the memory of its activations.
        let pass_bytes = WHOLE_MICROBATCHES_AT_WORK * tokens * self.working_bytes_per_token()
            + gradients * tokens * (F32_BYTES * hidden + row_bytes)
            + waiting_bytes.max(owner.weights * SUM_BYTES / 2);
        WholeLayers {
            // Any host may become the steward.
            host_bytes: owner.lasting_bytes
                + book_bytes(self.job)
                + owner.copy_bytes
                + pass_bytes.max(owner.update_bytes.saturating_sub(sums_bytes)),
            thread_bytes: self.thread_scratch_bytes() + model.expert_weights_bytes,
            postponed_bytes: super::postponed_bytes_wanted(self.job),
            tokens: tokens as usize,
            layers,
        }
    }

    /// What a host keeps for its layers all the time, and what a pass adds. It owns `unheld` weights beside its replicas.
    fn holding_bytes(
        &self,
        share: Share,
        holding: &Holding,
        plan: MemoryPlan,
        surplus: Surplus,
        [unheld, save_bytes]: [u64; 2],
    ) -> [u64; 2] {
        let Self { model, layout, .. } = self;
        let (is_pipeline, threads) = (share.shape.is_pipeline(), share.threads as u64);
        let stretched =
            |amount: u64| if is_pipeline { (amount as f64 * surplus.stretch) as u64 } else { amount };
        let stages =
            || holding.stages.iter().map(|&it| (&model.stages[it], self.trained_stage_parameters[it]));
        let (hidden, expert_parameters) = (model.hidden as u64, model.expert.parameters as u64);
        let (dense, experts) =
            (stages().map(|(_, parameters)| parameters).sum::<u64>(), stretched(holding.experts));
        let (held, trained_experts) = self.trained(holding, experts);
        let frozen_expert = ChunkSize::frozen(model.expert.parameters, model.freezes_experts_in_f32);
        let frozen_bytes = holding.stages.iter().map(|&it| self.frozen_stage_bytes[it]).sum::<u64>()
            + (experts - trained_experts) * frozen_expert.bytes();
        let chunk_tokens = self.chunk_tokens();
        let in_flight = plan.microbatches_in_flight.min(share.microbatches);

        let expert_threads = threads.min(experts.max(1));
        let (is_native, stage_bytes) =
            (self.job.spec.torch.is_none(), || stages().map(|it| it.0.weights_bytes));
        let largest_stage_bytes = stage_bytes().max().unwrap_or(0);
        let stages_in_use_bytes = match is_native && !plan.keeps_stages_loaded(is_pipeline) {
            true => threads.min(plan.chunks_at_once as u64) * largest_stage_bytes,
            false => stage_bytes().sum(),
        };
        // The PyTorch engine arranges weights from a copy.
        let copied_bytes = if is_native { 0 } else { F32_BYTES * expert_parameters };
        // One more stage is arranged to check another, or for a unit that is computed again.
        let arranged_bytes = stages_in_use_bytes
            + largest_stage_bytes
            + if plan.keep_experts_loaded { experts * model.expert_weights_bytes } else { 0 }
            + expert_threads * (model.expert_weights_bytes + copied_bytes);
        // A borrowed expert stays from its forward pass to its backward pass, and has sums only in that.
        let borrowed_bytes = holding.experts_borrowed * (in_flight as u64 * self.copy_bytes()) as f64
            + holding.experts_borrowed.min(1.0) * SUM_BYTES as f64;
        let token_share = if holding.width > 1 { surplus.tokens } else { 1.0 };
        let activation_bytes = stretched(
            self.activation_bytes(share, holding, in_flight, plan.recompute, token_share)
                + (borrowed_bytes * expert_parameters as f64) as u64,
        );

        let (head, layers): (Vec<usize>, _) =
            holding.stages.iter().partition(|&&it| it == model.moe_layers());
        let largest_scratch =
            |of: &[usize]| of.iter().map(|&it| self.scratch_bytes(it, plan.recompute)).max().unwrap_or(0);
        let chunk_scratch_bytes =
            largest_scratch(&head) + largest_scratch(&layers) + 4 * chunk_tokens * hidden;
        let scratch_bytes = threads.min(plan.chunks_at_once as u64) * chunk_scratch_bytes
            + threads * self.thread_scratch_bytes();

        // One token chunk that is computed again, and the samples that wait here and at the next rank.
        let recordings =
            holding.tokens.iter().map(|(layers, _)| self.recording_bytes_per_token(layers, plan.recompute));
        let watched_experts =
            (holding.tokens.len() as u64).max(experts / self.job.spec.checks.one_in.max(PLANNED_ONE_IN_MIN));
        let cross_check_bytes = chunk_tokens * (recordings.max().unwrap_or(0) + model.live_bytes_per_token)
            + 2 * unsettled_bytes_max(model) as u64
            + watched_experts * expert_parameters * self.copy_bytes();
        let routers = (in_flight + model.moe_layers()) * layout.balance_groups;
        // In one group of one stage every expert stays with its owner, so none is on the wire.
        let sent = if share.shape.size == share.hosts && !is_pipeline { dense } else { held };
        let wire_bytes = (sent as f64 * wire_bytes_per_parameter(&self.job.spec)) as u64;
        // With several groups, a host keeps its packed sums until the step is committed, in case another group is lost.
        let lot_bytes = match share.shape.size < share.hosts {
            true => (held as f64 * packed_gradient_bytes(&self.job.spec)) as u64,
            false => 0,
        };
        // The last layers' gradients reach their owners while half of a pipeline's microbatches are still in its first.
        let drained_bytes = if is_pipeline { activation_bytes / 2 } else { 0 };
        let ending_bytes = (wire_bytes + unheld * SUM_BYTES).saturating_sub(drained_bytes);
        // Weights travel before there are any gradients, and gradients once the activations are being freed. The save and
        // the cross-check run in between.
        let pass_bytes = arranged_bytes
            + held * SUM_BYTES
            + activation_bytes
            + ending_bytes.max(save_bytes + lot_bytes + cross_check_bytes)
            + (routers * model.experts) as u64 * STATISTICS_BYTES_PER_EXPERT;
        [held * self.copy_bytes() + frozen_bytes + scratch_bytes, pass_bytes]
    }

    /// The weights that get a gradient on a host with so many `experts`, and the experts that are not frozen.
    fn trained(&self, holding: &Holding, experts: u64) -> (u64, u64) {
        let model = &self.model;
        let dense: u64 = holding.stages.iter().map(|&it| self.trained_stage_parameters[it]).sum();
        let trained_experts = match model.frozen_experts.iter().filter(|&&is_frozen| !is_frozen).count() {
            layers if layers == model.moe_layers() => experts,
            layers => experts.min((layers * model.experts.div_ceil(holding.width)) as u64),
        };
        let adapter_parameters = model.expert_adapters.map_or(0, |chunk| chunk.parameters as u64);
        (
            dense + trained_experts * model.expert.parameters as u64 + experts * adapter_parameters,
            trained_experts,
        )
    }

    fn chunk_tokens(&self) -> u64 {
        (self.layout.chunk_sequences * self.layout.seq_len) as u64
    }

    /// For computing a stage on one token chunk.
    fn scratch_bytes(&self, stage: usize, recompute: bool) -> u64 {
        let stage = &self.model.stages[stage];
        let recomputed_bytes = if recompute { stage.activation_bytes_per_token } else { 0 };
        stage.scratch_bytes + self.chunk_tokens() * (stage.scratch_bytes_per_token + recomputed_bytes)
    }

    fn thread_scratch_bytes(&self) -> u64 {
        let (Self { model, layout, .. }, hidden) = (self, self.model.hidden as u64);
        model.thread_scratch_bytes
            + layout.expert_chunk_rows as u64 * (16 * hidden + 2 * model.expert.parameters as u64 / hidden)
            + 8 * (layout.seq_len * model.experts) as u64
    }

    /// Of a token chunk that is checked in these layers.
    fn recording_bytes_per_token(&self, layers: &std::ops::Range<usize>, recompute: bool) -> u64 {
        let routed = layers.end.min(self.model.moe_layers()) - layers.start;
        self.saved_bytes_per_token(layers, recompute) + 16 * (self.model.hidden * routed) as u64
    }

    /// Of a token chunk that is at work in some layer.
    fn working_bytes_per_token(&self) -> u64 {
        self.model.live_bytes_per_token + 3 * self.model.top_k as u64 * self.row_bytes
    }

    /// Of a weight in a working copy.
    fn copy_bytes(&self) -> u64 {
        if self.job.spec.has_exact_weights() { 4 } else { 2 }
    }

    fn saved_bytes_per_token(&self, layers: &std::ops::Range<usize>, recompute: bool) -> u64 {
        let saved = |stage: &Stage| match recompute {
            true => stage.recomputed_activation_bytes_per_token,
            false => stage.activation_bytes_per_token,
        };
        self.model.stages[layers.clone()].iter().map(saved).sum()
    }

    /// `token_share` is the host's tokens over an even share of its stage's. If a pipeline's last stage is its slowest, every
    /// microbatch in flight has activations in every other.
    fn activation_bytes(
        &self,
        share: Share,
        holding: &Holding,
        in_flight: usize,
        recompute: bool,
        token_share: f64,
    ) -> u64 {
        let Self { model, layout, row_bytes, .. } = self;
        let in_group = (in_flight.min(share.microbatches) * layout.chunks_in(0)) as f64;
        let chunks = |part: f64| (in_group * token_share * part).ceil().min(in_group);
        // A chunk that waits before a host's layers has only its hidden states there.
        let saved_bytes = |(layers, part): &(_, f64)| {
            let bytes = self.saved_bytes_per_token(layers, recompute).max(F32_BYTES * model.hidden as u64);
            chunks(*part) * bytes as f64
        };
        // Experts keep their inputs for the backward pass. Their outputs exist for one layer at a time, at both ends.
        let kept_bytes =
            holding.rows * *row_bytes as f64 + holding.assignments * TABLE_BYTES_PER_ASSIGNMENT as f64;
        let bytes = holding.tokens.iter().map(saved_bytes).sum::<f64>()
            + in_group * kept_bytes
            + chunks(1.0 / share.shape.size as f64) * self.working_bytes_per_token() as f64;
        (bytes * (layout.chunk_sequences * layout.seq_len) as f64) as u64
    }
}
