//! Where a fork's data goes on.
//!
//! A fork that changes only the mixture or a constant batch gets phases that lead from step 1 to its parent's place in the data.
//! Any other gets that place itself, as a [`Position`].

use std::collections::BTreeSet;
use std::sync::Arc;

use trimtab_data::{DataConfig, Dataset, Packing, Phase, Position};

use crate::data_keys::mixes_conversations;
use crate::{JobError, JobSpec, Rule};

impl JobSpec {
    /// Makes this spec's batches of `data` go on from `step` of its `parent`, which read `old_data`. A fork that
    /// the same request has `made` already keeps its batches, although the release that made it may have chosen others.
    pub(crate) fn take_up_data(
        &mut self,
        parent: &Self,
        made: Option<&Self>,
        step: u64,
        [old_data, data]: [&Arc<Dataset>; 2],
        adopts_rules: bool,
    ) -> Result<(), JobError> {
        let has_new_data = data.digest() != old_data.digest();
        if has_new_data
            && adopts_rules
            && mixes_conversations(data)
            && self.packs_by_default_shares()
            && made.is_none_or(|it| it.follows(Rule::WeighsSequences))
        {
            self.rules.adopt(Rule::WeighsSequences);
        }
        let has_new_sequences = has_new_data || self.model.seq_len != parent.model.seq_len;
        let has_new_batch = self.tokens_per_step != parent.tokens_per_step;
        let has_new_mixture = self.data.mixture != parent.data.mixture;
        let has_new_skips = self.data.skip_steps != parent.data.skip_steps;
        let carries = |spec: &Self| spec.rules.get(Rule::CarriesQuotas);
        let has_new_rounding = carries(self) != carries(parent);
        let has_new_phases = has_new_mixture || has_new_batch || has_new_rounding;
        if !(has_new_sequences || has_new_phases || has_new_skips) {
            return Ok(());
        }
        let predates_carrying = parent.has_many_phases() && carries(parent).is_none();
        let may_carry = adopts_rules
            && (has_new_phases || !predates_carrying)
            && made.is_none_or(|it| carries(it).is_some());
        let rounds_alike = !(predates_carrying && may_carry || parent.has_many_phases() && has_new_rounding);
        if !has_new_sequences && rounds_alike && self.has_plain_batches() && parent.has_plain_batches() {
            let old_batch = has_new_batch.then(|| parent.batch_layout().sequences as u64);
            self.data.mixture = splice(parent.phases(data)?, self.phases(data)?, step, old_batch);
            self.settle_rounding(may_carry);
            return Ok(());
        }

        let skipped_earlier = parent.data.position.as_ref().map_or(0, |position| position.skipped);
        let fork =
            Renumbering { step, skipped: parent.data.skip_steps.batch_of(step) - step, skipped_earlier };
        self.data.skip_steps = self.data.skip_steps.after(step);
        let old_mixture =
            if has_new_mixture { parent.phases(old_data)? } else { parent.data.mixture.clone() };
        let made_mixture = made.map(|made| &made.data.mixture[..]);
        self.data.mixture =
            fork.phases(&old_mixture, &self.data.mixture, made_mixture, |it| &mut it.from_step);
        self.data.mixture.iter_mut().take(1).for_each(|in_force| in_force.sequences_per_step = None);
        let made_ramp = made.map(|made| &made.tokens_per_step.0[..]);
        self.tokens_per_step.0 =
            fork.phases(&parent.tokens_per_step.0, &self.tokens_per_step.0, made_ramp, |it| {
                &mut it.from_step
            });
        self.data.position = Some(Position { step: step as u32, ..Position::default() });
        self.validate()?;
        let (before, after) = (parent.batches(old_data.clone())?, self.batches(data.clone())?);
        let position = before.position_for(&after, step)?;
        self.data.position = made.and_then(|made| made.data.position.clone()).or(Some(position));
        self.settle_rounding(may_carry);
        Ok(())
    }

    fn settle_rounding(&mut self, may_carry: bool) {
        if may_carry && self.has_many_phases() {
            self.rules.adopt(Rule::CarriesQuotas);
        }
        if !self.follows(Rule::CarriesQuotas) {
            self.data.position.iter_mut().for_each(|position| position.remainders.clear());
        }
    }

    /// A fork names the steps at which its `parent` reads the batches to skip, beside those that the parent skips itself.
    pub(crate) fn add_skips_to_those_of(&mut self, parent: &Self, step: u64) -> Result<(), JobError> {
        let all = match self.data.skip_steps.first().filter(|&first| first <= step) {
            None => parent.data.skip_steps.and_steps(&self.data.skip_steps),
            Some(first) => Err(format!(
                "names step {first}, and the fork begins after step {step}; fork an earlier --step, or name only later \
                 steps, since what the parent skips stays skipped"
            )),
        };
        all.map(|all| self.data.skip_steps = all).map_err(|problem| JobError::key("data.skip_steps", problem))
    }

    /// An earlier fork may have written the default shares out, which hold only for the data and the length of its `parent`.
    pub(crate) fn forget_default_shares(
        &mut self,
        parent: &Self,
        old_data: &Dataset,
        step: u64,
        made: Option<&Self>,
    ) -> Result<(), JobError> {
        let by_default =
            Self { data: DataConfig { mixture: Vec::new(), ..parent.data.clone() }, ..parent.clone() };
        let sizes = by_default.phases(old_data)?.remove(0).weights;
        let past = self.data.mixture.iter().skip(1).take_while(|next| next.from_step <= step + 1).count();
        if self.data.mixture[past..].iter().all(|phase| phase.weights == sizes)
            && made.is_none_or(|made| made.data.mixture.is_empty())
        {
            self.data.mixture.clear();
        }
        Ok(())
    }

    /// Refuses `data` that cannot follow `old_data`, and forgets what binding had found in that.
    pub(crate) fn change_data(
        &mut self,
        old_data: &Dataset,
        data: &Dataset,
        names_mixture: bool,
    ) -> Result<(), JobError> {
        data.check_tokenizer_is_that_of(old_data, "data.path")?;
        let is_unused = |name: &&str| !old_data.source_names().contains(name) && !self.data.draws_on(name);
        if let Some(name) = data.source_names().into_iter().find(is_unused).filter(|_| !names_mixture) {
            let problem = format!("is the parent's, which gives the new source {name} no share; set it too");
            return Err(JobError::key("data.mixture", problem));
        }
        if self.wraps(old_data) && !data.has_loss_mask() {
            self.data.packing = Some(Packing::Wrapped);
        } else if !old_data.has_loss_mask() && data.has_loss_mask() {
            self.data.packing.get_or_insert(Packing::Whole);
        }
        self.data.stop_tokens = None;
        self.model.end_of_text.take_if(|token| Some(*token) == old_data.end_of_text());
        Ok(())
    }

    /// Whether the mixture's phases alone say what each step has read.
    fn has_plain_batches(&self) -> bool {
        let is_constant = self.tokens_per_step == self.tokens_per_step.largest().into();
        is_constant && self.data.skip_steps.is_empty() && self.data.position.is_none()
    }
}

/// A fork numbers its batches from its `step`, so what it inherits comes earlier by those that its parent has `skipped`.
struct Renumbering {
    step: u64,
    skipped: u64,
    /// By these, the parent's own phases were renumbered.
    skipped_earlier: u64,
}

impl Renumbering {
    /// The phase that is in force after the fork's step, as the first, and then the later ones. A list counts
    /// every batch that was ever skipped, unless it has a later step of the parent's list, and so was made from that.
    fn phases<T: Clone + PartialEq>(
        &self,
        old: &[T],
        new: &[T],
        made: Option<&[T]>,
        from_step: fn(&mut T) -> &mut u64,
    ) -> Vec<T> {
        let split = |phases: &[T], skipped: u64| {
            let (mut in_force, mut later) = (None, Vec::new());
            for mut phase in phases.iter().cloned() {
                let from_step = from_step(&mut phase);
                *from_step = from_step.saturating_sub(skipped);
                if *from_step <= self.step + 1 && later.is_empty() {
                    *from_step = 1;
                    in_force = Some(phase);
                } else {
                    later.push(phase);
                }
            }
            (in_force, later)
        };
        let renumbered = |skipped| {
            let (in_force, later) = split(new, skipped);
            let inherited = split(old, self.skipped).0.filter(|_| !new.is_empty());
            Vec::from_iter(in_force.or(inherited).into_iter().chain(later))
        };
        let starts = |phases: &[T]| BTreeSet::from_iter(phases.iter().map(|it| *from_step(&mut it.clone())));
        let is_renumbered = starts(old).intersection(&starts(new)).any(|&start| start > 1);
        let as_named = renumbered(0);
        if made == Some(&as_named) {
            return as_named;
        }
        renumbered(self.skipped + if is_renumbered { 0 } else { self.skipped_earlier })
    }
}

/// The phases of `old` up to `step`, and those of `new` after it. `old_batch` is given if the batch changes there too.
fn splice(old: Vec<Phase>, new: Vec<Phase>, step: u64, old_batch: Option<u64>) -> Vec<Phase> {
    let (begun, future): (Vec<_>, Vec<_>) = new.into_iter().partition(|phase| phase.from_step <= step + 1);
    let in_force = begun.last().or(old.iter().rfind(|phase| phase.from_step <= step + 1));
    let in_force = in_force.expect("a checked mixture begins at step 1").clone();

    let mut phases: Vec<Phase> = old.into_iter().filter(|phase| phase.from_step <= step).collect();
    phases.iter_mut().for_each(|phase| phase.sequences_per_step = phase.sequences_per_step.or(old_batch));
    // Quotas are rounded within a phase, so one that simply goes on must not be cut in two.
    let goes_on = |last: &Phase| {
        last.sequences_per_step.is_none() && last.weights == in_force.weights && in_force.from_step <= step
    };
    if !phases.last().is_some_and(goes_on) {
        phases.push(Phase { from_step: step + 1, ..in_force });
    }
    phases.extend(future);
    phases
}
