//! One pass over a batch on one host: weights come in, the group's microbatches stream through, and gradients go out.

use std::future::pending;
use std::pin::pin;

use futures::future::{OptionFuture, select, try_join, try_join_all, try_join3, try_join4};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, SetOnce};
use trimtab_job::BatchLayout;
use trimtab_job::placement::{
    Bucket, Done, LoadModel, PLANNED_ONE_IN_MIN, SavePlan, Schedule, Speeds, TokenHolders, lane_count,
};
use trimtab_model::ChunkGradient;

use crate::accounting::Accounts;
use crate::batch::{Batch, Microbatch, Reader};
use crate::charges::GivingWay;
use crate::context::Context;
use crate::dealing::{Dealing, Earlier, LastWord};
use crate::exec::Peers;
use crate::lots::{Carried, Inherited, Lot, PassKey, Proof, Share, Survival, deliver, hand_in};
use crate::replicas::{LoadedModel, PackedSum};
use crate::routing::{lead_capacity, leeways};
use crate::sampling::{Sampling, TakenSamples};
use crate::state::Gradients;
use crate::{TrainError, Trainer, cross_check, microbatch};

/// With so many more bytes of tokens, a save that starts after the forward pass still ends within the step.
const TOKEN_OVER_SAVED_BYTES_MIN: f64 = 4.0;

/// What a pass is for.
#[derive(Default)]
pub(crate) struct Purpose {
    /// `None` in an evaluation.
    pub training: Option<PassKey>,
    pub carried: Carried,
    /// With whole layers. The pass adds only what that lacks.
    pub earlier: Earlier,
    /// Which of `eval.sets` is evaluated, if not the job's own data.
    pub set: Option<usize>,
}

/// What one host has at the end of a pass.
struct Outcome {
    accounts: Accounts,
    /// They are incomplete if the pass has been wound up.
    gradients: Gradients,
    /// Its own, by bucket, if the pass can outlive a host.
    sums: Vec<Vec<PackedSum>>,
}

/// Of one bucket: the gradients that a host owns, and its part of the share.
type Reduced = (Vec<(u32, ChunkGradient)>, Vec<PackedSum>);

/// Shares out the microbatches of `step` that are not `done`.
pub(crate) fn schedule(
    context: &Context,
    layout: &BatchLayout,
    speeds: &Speeds,
    step: u64,
    done: &Done,
) -> Schedule {
    let parallelism = &context.placement.parallelism;
    let load = |group| {
        LoadModel::of(&context.job.spec)
            .in_pipelines(parallelism.pipeline_stages, context.holders.busiest_load(group))
    };
    match done.microbatches.is_empty() {
        true => Schedule::new(layout, load, &parallelism.groups, speeds, step),
        false => Schedule::of_rest(layout, load, &parallelism.groups, speeds, done),
    }
}

impl Trainer {
    /// Returns this host's accounts, and the complete gradients of the chunks that it owns.
    pub(crate) async fn pass(
        &self,
        peers: Peers,
        layout: BatchLayout,
        read: Reader<'_>,
        Purpose { training, carried, earlier, set }: Purpose,
    ) -> Result<(Accounts, Gradients), TrainError> {
        let (context, parallelism) = (&self.context, &self.context.placement.parallelism);
        let (step, capacity) = training.map_or((self.state.step, u64::MAX), |key| (key.step, key.capacity));
        let sampling = |span| Sampling::new(context, span, training.map(|_| (step, peers.pass())));
        let (samplings, samples): (Vec<_>, _) = context.holders.spans.iter().map(sampling).unzip();
        let schedule = schedule(context, &layout, &self.speeds, step, &carried.done);
        context.spare.set_frugal(context.has_whole_layers() && training.is_some() && self.checks_many(step));
        // An evaluation has no sums, and so has room for all that is charged.
        let way = training.and_then(|_| self.give_way(&earlier.done));
        training.inspect(|_| self.fit_lots(step));
        let in_flight = self.in_flight(training.map(|_| step));
        let lanes = |group: usize| {
            let counts = [schedule.microbatches_of[group].len(), in_flight];
            lane_count(&context.job, &layout, &context.placement, group, counts)
        };
        let turns = schedule.microbatches_of[context.group()].len();
        let kept_key = training.filter(|&key| self.keeps_work(key, &schedule));
        let open = context
            .keeper
            .as_ref()
            .filter(|_| kept_key.is_some() && context.has_whole_layers())
            .map(|it| &it.open);
        let deal = || {
            Dealing::new(
                context,
                (peers.clone(), open.cloned().unwrap_or_default()),
                (step, &layout, in_flight),
                self.standing.clone(),
                earlier,
            )
        };
        let dealing = context.has_whole_layers().then(deal).transpose()?;
        if training.is_some() {
            let layers =
                (0..context.model().moe_layers()).filter_map(|it| context.holders.ep_rank(context.rank, it));
            let visits =
                dealing.as_ref().map_or(turns * layers.count(), |it| it.planned_visits(context, turns));
            context.pool.progress.begin(step, visits, parallelism.pipeline_stages > 1);
        }
        let token_holders = match dealing {
            Some(_) => TokenHolders::all_on(context.rank, &layout, context.model().stages.len()),
            None => TokenHolders::new(&layout, &schedule, &context.holders, &self.speeds, lanes),
        };
        let leeways = leeways(context, &schedule, &token_holders, training.is_some());
        let empty = self.empty_accounts(training.is_some(), set);
        let lot = Lot::new(context, kept_key, self.speculation, turns, empty);
        let model = LoadedModel::empty(context.model().moe_layers());
        let batch = &Batch {
            context,
            peers,
            step,
            is_training: training.is_some(),
            capacity,
            target_share: self.target_share(),
            layout,
            read,
            end_of_text: set
                .map_or(context.job.spec.model.end_of_text, |set| self.eval_sets[set].end_of_text),
            token_holders: &token_holders,
            dealing: dealing.as_ref(),
            visit: None,
            leeways: &leeways,
            schedule: &schedule,
            speeds: &self.speeds,
            controllers: &self.state.controllers,
            model: &model,
            lot: &lot,
            carried: &carried,
            samplings: &samplings,
        };
        let survival =
            open.zip(kept_key).map(|(open, key)| Survival::begin(open, batch.peers.communicator(), key));
        let (survival, inherited) = (survival.as_ref(), Inherited::default());
        let inherit =
            survival.zip(kept_key).map(|(survival, key)| inherited.receive(batch, survival, key).boxed());
        let outcome = tokio::select! {
            biased;
            Some(error) = OptionFuture::from(survival.map(Survival::follow)) => Err(error),
            Some(Err(error)) = OptionFuture::from(batch.dealing.map(|it| it.listen(batch).boxed())) => Err(error),
            Some(error) = OptionFuture::from(inherit) => Err(error),
            never = self.charge_beside_the_save(step), if way.is_some() => never,
            outcome = self.compute(batch, samples, survival, &inherited, way.as_ref()) => outcome,
            error = lot.wind_up(batch) => Err(error),
        };
        let Outcome { accounts, gradients, sums } = match survival.filter(|it| it.has_left()) {
            Some(survival) => return Err(survival.leave().await),
            None => outcome?,
        };
        if let (Some(survival), Some(dealing), Some(key)) = (survival, batch.dealing, kept_key) {
            let LastWord { handed_in, unchecked } = dealing.last_word.get().expect("the pass is complete");
            let checked = cross_check::is_checked(batch).then_some(context.rank);
            let proof = Proof { pass: batch.peers.pass(), unchecked: unchecked.clone(), checked };
            inherited.into_shares(handed_in).for_each(|stripe| self.keep_share(stripe, proof.clone()));
            let (routes, replayed) = dealing.routes_and_replays();
            self.keep_share(
                Share { key, accounts: accounts.clone(), sums, routes, replayed, stripe: None },
                proof,
            );
            if survival.is_wound_up() {
                // A host that is put out meanwhile is not waited for.
                return Err(select(pin!(survival.leave()), pin!(survival.follow())).await.factor_first().0);
            }
        }
        Ok((accounts, gradients))
    }

    /// Whether earlier generations' work counts in `step`. It does not if the units of all hosts are in doubt, since any loss leaves
    /// some unchecked.
    pub(crate) fn takes_work(&self, step: u64) -> bool {
        self.context.checks.confirm_step != Some(step)
            && self.context.job.spec.checks.one_in >= PLANNED_ONE_IN_MIN
    }

    /// Whether this host keeps its work in a pass for later generations. A group that is cut off takes no samples, so it keeps
    /// nothing that a host on probation has had a part in, if only by its counts.
    fn keeps_work(&self, PassKey { step, capacity, .. }: PassKey, schedule: &Schedule) -> bool {
        let (context, layout) = (&self.context, &self.layout);
        let partitions =
            |group: usize| schedule.microbatches_of[group].iter().map(|&it| layout.partition_of(it));
        let has_a_part = |&rank: &usize| {
            let mut theirs = partitions(context.holders.coordinates[rank].group);
            capacity != u64::MAX
                || context.holders.coordinates[rank].group == context.group()
                || theirs.any(|it| partitions(context.group()).any(|own| own == it))
        };
        self.takes_work(step)
            && (context.has_whole_layers() || !context.checks.ranks_on_probation.iter().any(has_a_part))
    }

    /// Whether far more units are checked than usual, which takes memory.
    fn checks_many(&self, step: u64) -> bool {
        (0..self.context.placement.hosts.len())
            .any(|rank| self.context.checks_one_in(rank, step) < PLANNED_ONE_IN_MIN)
    }

    /// The microbatches that a group works on at once, in a `trained_step` or else in an evaluation.
    fn in_flight(&self, trained_step: Option<u64>) -> usize {
        let planned = self.context.placement.parallelism.memory.microbatches_in_flight;
        // A token chunk that is checked also has a recording, on its own host and on the next.
        if trained_step.is_some_and(|step| self.checks_many(step)) { planned.div_ceil(2) } else { planned }
    }

    async fn compute(
        &self,
        batch: &Batch<'_>,
        samples: Vec<TakenSamples>,
        survival: Option<&Survival<'_>>,
        inherited: &Inherited,
        way: Option<&GivingWay>,
    ) -> Result<Outcome, TrainError> {
        let (Batch { context, peers, model, lot, carried, .. }, replicas) = (batch, &self.replicas);
        let is_forward_busy = self.forward_pass_needs_the_link();

        // Weights go out from their owners, and microbatches start on each layer as soon as it has arrived.
        let [has_weights, has_room] = &[(); 2].map(|()| SetOnce::new());
        let weights = async {
            let owned = |bucket| self.state.working_copies(context, bucket);
            replicas.broadcast(context, peers, owned, model).await?;
            let _ = has_weights.set(());
            if !is_forward_busy {
                self.lull.notify_waiters();
            }
            carried.send_sums(batch);
            Ok(())
        };
        let weights =
            try_join3(carried.adopt(batch, replicas).boxed(), weights, deliver(batch, replicas).boxed());

        let passes: Vec<Semaphore> = context.chunks.buckets().map(|_| Semaphore::new(0)).collect();
        let passed = |bucket: Bucket| {
            passes[bucket.index()].add_permits(1);
            // While the first microbatch turns back, the others are in the last stage, which sends nothing.
            if is_forward_busy && matches!(bucket, Bucket::Experts(_)) {
                self.lull.notify_waiters();
            }
        };
        let microbatches = async {
            match &batch.dealing {
                Some(dealing) => {
                    // The weights travel meanwhile, and with them the last step's save begins.
                    OptionFuture::from(way.map(|way| self.await_room(batch.step, way))).await;
                    let _ = has_room.set(());
                    dealing.run(batch, &passed).boxed().await?
                }
                None => self.stream_microbatches(batch, &passed).await?,
            }
            batch.samplings.iter().for_each(|sampling| sampling.finish());
            lot.end(batch);
            // Those that were given up have not passed every bucket.
            passes.iter().for_each(Semaphore::close);
            Ok(())
        };

        let buckets = context.chunks.buckets().rev().filter(|_| batch.is_training);
        let reduce = |bucket: Bucket| {
            self.reduce(batch, bucket, ([has_weights, has_room], &passes[bucket.index()]), survival)
        };
        let reductions = try_join_all(buckets.map(reduce));
        let own_part = async {
            let (_, (), (), reduced) =
                try_join4(weights, lead_capacity(batch), microbatches, reductions).await?;
            let (gradients, sums): (Vec<_>, _) = reduced.into_iter().rev().unzip();
            self.conclude(batch, gradients.into_iter().flatten().collect(), sums, survival, inherited)
                .boxed()
                .await
        };
        // Meanwhile other hosts compute a sample of this host's units again.
        let cross_checks = lot.unless_cut_off(batch, cross_check::run(batch, samples));
        Ok(try_join(own_part, cross_checks).await?.0)
    }

    /// Call it when this host has computed all of its units. One that has to leave hands in its share, and fails.
    async fn conclude(
        &self,
        batch: &Batch<'_>,
        gradients: Gradients,
        mut sums: Vec<Vec<PackedSum>>,
        survival: Option<&Survival<'_>>,
        inherited: &Inherited,
    ) -> Result<Outcome, TrainError> {
        let (&Batch { context, model, lot, dealing, .. }, replicas) = (batch, &self.replicas);
        let is_wound_up = survival.is_some_and(Survival::is_wound_up);
        // Replays may have used a bucket after its sums were taken.
        for (bucket, kept) in context.chunks.buckets().zip(&mut sums).filter(|_| is_wound_up) {
            dealing.inspect(|dealing| dealing.seal(bucket));
            kept.extend(replicas.take_sums(context, model, bucket).await.pack(context).await);
        }
        if is_wound_up || !batch.is_training {
            try_join_all(context.chunks.buckets().map(|bucket| replicas.check(context, model, bucket)))
                .await?;
        }
        let units = dealing.map(Dealing::take_units).unwrap_or_default();
        let accounts = Accounts { units, ..lot.take_accounts(batch) };
        if let Some((survival, dealing)) = survival.zip(dealing) {
            tokio::select! {
                biased;
                _ = dealing.last_word.wait() => {}
                handed_in = hand_in(batch, dealing, &accounts, &sums, inherited) => {
                    handed_in?;
                    return Err(survival.note_left());
                }
            }
        }
        Ok(Outcome { accounts, gradients, sums })
    }

    async fn stream_microbatches(
        &self,
        batch: &Batch<'_>,
        passed: &(dyn Fn(Bucket) + Sync),
    ) -> Result<(), TrainError> {
        let (mine, in_flight) =
            (batch.own_microbatches(), self.in_flight(batch.is_training.then_some(batch.step)));
        // The plan has room for so many of the largest. In a pipeline others may be half as large, and would leave it half empty.
        let is_pipeline = self.context.has_pipelines();
        let window = &Semaphore::new(in_flight.min(mine.len()) * batch.layout.chunks_in(0));
        let admit = |turn: usize| {
            let chunks = batch.layout.chunks_in(if is_pipeline { mine[turn] } else { 0 });
            window.acquire_many(chunks as u32).map(move |room| (turn, room.ok()))
        };
        let run = |(turn, mut room): (usize, Option<_>)| {
            let microbatch = Microbatch { number: mine[turn], turn };
            let passed = move |bucket| {
                batch.lot.note_passed(microbatch, bucket);
                passed(bucket);
            };
            // Without a pipeline those in flight are consecutive, so that no lane has more than its part of them.
            let freed_early = room.take_if(|_| is_pipeline);
            let share = async move { microbatch::run(batch, microbatch, &passed, freed_early).await };
            batch.lot.run(batch, microbatch, share).map_ok(move |()| room)
        };
        let mut finished = stream::iter(0..mine.len()).then(admit).map(run).buffered(usize::MAX).boxed();
        while finished.try_next().await?.is_some() {}
        Ok(())
    }

    /// A bucket's gradients leave when the last microbatch has passed it backward.
    async fn reduce(
        &self,
        batch: &Batch<'_>,
        bucket: Bucket,
        ([has_weights, has_room], passes): ([&SetOnce<()>; 2], &Semaphore),
        survival: Option<&Survival<'_>>,
    ) -> Result<Reduced, TrainError> {
        let (Batch { context, peers, model, lot, .. }, replicas) = (batch, &self.replicas);
        let reserve = async {
            if batch.dealing.is_some_and(|it| it.adds_to(context, bucket)) {
                // Until then the last step's update may have that memory.
                has_weights.wait().await;
                has_room.wait().await;
                replicas.reserve_sums(context, model, bucket).await;
            }
            pending().await
        };
        let reduce = async {
            if replicas.holds_any(bucket) {
                let count = match &batch.dealing {
                    Some(dealing) => tokio::select! {
                        biased;
                        count = dealing.passes(context, bucket) => count,
                        never = reserve.boxed() => never,
                    },
                    None => batch.own_microbatches().len(),
                };
                drop(passes.acquire_many(count as u32).await);
            }
            batch.dealing.iter().for_each(|dealing| dealing.seal(bucket));
            lot.release(batch, replicas, bucket).await;
            let sums = replicas.take_sums(context, model, bucket).await;
            let is_kept = lot.is_kept() || survival.is_some();
            let mut packed = if is_kept { sums.pack(context).await } else { Vec::new() };
            let of_share = if survival.is_some() { std::mem::take(&mut packed) } else { Vec::new() };
            let to_owners = async {
                let gradients = tokio::select! {
                    biased;
                    Some(()) = OptionFuture::from(survival.map(Survival::wound_up)) => Vec::new(),
                    gradients = replicas.reduce(context, peers, sums) => gradients?,
                };
                self.reopen_if_wound_up(batch, bucket, (gradients, of_share), survival).await
            };
            let seal = async {
                replicas.check(context, model, bucket).await.map(|()| lot.seal(batch, bucket, packed))
            };
            Ok(try_join(lot.unless_cut_off(batch, to_owners), seal).await?.0)
        };
        Ok(try_join(reduce, replicas.prepare_check(context, model, bucket)).await?.0)
    }

    /// Until the pass is complete, replays may add to a bucket whose sums have left. New sums would not fit beside its part of the
    /// share, so that becomes its sums again.
    async fn reopen_if_wound_up(
        &self,
        batch: &Batch<'_>,
        bucket: Bucket,
        (gradients, of_share): Reduced,
        survival: Option<&Survival<'_>>,
    ) -> Result<Reduced, TrainError> {
        let Batch { context, model, dealing, .. } = *batch;
        let Some((survival, dealing)) = survival.zip(dealing) else { return Ok((gradients, of_share)) };
        tokio::select! {
            biased;
            _ = dealing.last_word.wait() => return Ok((gradients, of_share)),
            () = survival.wound_up() => drop(gradients),
        }
        if dealing.is_gone(context.rank) || of_share.is_empty() {
            return Ok((Vec::new(), of_share));
        }
        self.replicas.add_sums(context, model, bucket, context.rank, of_share).await?;
        Ok(Reduced::default())
    }

    /// Whether the last step's copies should wait until after the forward pass, and not only for the weights. A save
    /// that is large beside the tokens needs the whole step, and a generation's first is not put off. Nor is a pipeline's,
    /// whose forward passes last all step, and whose head may have a host that no backward pass of experts ever reaches.
    fn forward_pass_needs_the_link(&self) -> bool {
        let Context { job, placement, .. } = &self.context;
        let (plan, token_bytes) =
            (SavePlan::new(job, placement.hosts.len()), placement.parallelism.work.link_token_bytes);
        plan.has_log()
            && !self.context.has_pipelines()
            && token_bytes >= TOKEN_OVER_SAVED_BYTES_MIN * plan.logged_bytes as f64
            && self.peers.pass() > 2
    }
}
