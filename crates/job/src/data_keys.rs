//! The keys of a job file that binding checks against the data set, or fills in from it.
//!
//! Invariant: a job that was saved without `data.packing` does not get that key, and nor do its forks, so they keep their
//! batches and their fingerprints.

use trimtab_data::{Dataset, Packing, Phase, ROUNDED_PHASES};

use crate::{Job, JobError, JobSpec, Rule};

/// The line of `data.doubt` for one of a job's data sets. One that it was admitted with keeps what it has `inherited`.
pub(crate) fn doubt_about(subject: &str, data: &Dataset, inherited: Option<&str>) -> Option<String> {
    let start = format!("{subject}, and it ");
    match inherited {
        Some(doubts) => doubts.lines().find(|line| line.starts_with(&start)).map(String::from),
        None => data.doubt().map(|doubt| start + &doubt),
    }
}

/// Whether some source's sequences may be out of proportion to its tokens, beside another source.
pub(crate) fn mixes_conversations(data: &Dataset) -> bool {
    data.has_loss_mask() && data.source_names().len() > 1
}

impl JobSpec {
    pub(crate) fn packs_by_default_shares(&self) -> bool {
        self.data.packing == Some(Packing::Whole) && self.data.mixture.is_empty()
    }

    /// The mixture's phases, with the default one written out.
    pub(crate) fn phases(&self, data: &Dataset) -> Result<Vec<Phase>, JobError> {
        let mut phases = self.data.phases(data);
        if self.data.mixture.is_empty() && self.follows(Rule::WeighsSequences) {
            let by_source = self.data.sequences_in_epoch(data, self.model.seq_len)?;
            phases[0].weights =
                by_source.into_iter().map(|(name, count)| (name.into(), count as f64)).collect();
        }
        Ok(phases)
    }

    /// `earlier` is the job that this spec goes on with, if there is one.
    pub(crate) fn bind_data(&mut self, data: &Dataset, earlier: Option<&Job>) -> Result<(), JobError> {
        self.data.check_sources(data)?;
        let digests = earlier.map(|job| self.digests_of_sets_in(&job.spec));
        self.eval.digests.extend(digests.unwrap_or_default());
        let earlier = earlier.filter(|job| job.data_digest == data.digest()).map(|job| &job.spec.data);
        let is_new = self.fork.is_none() && earlier.is_none_or(|saved| saved.packing.is_some());
        if !data.has_loss_mask() {
            // The two packings hold out different conversations, so a fork remembers that its parent wrapped them.
            self.data.packing.take_if(|packing| self.fork.is_none() || *packing == Packing::Whole);
        } else if is_new {
            self.data.packing.get_or_insert(Packing::Whole);
            self.check_mask_shows_prompts(data)?;
        }
        self.data.measure_truncation(data, self.model.seq_len)?;
        if self.data.stop_tokens.is_none() {
            let saved = earlier.and_then(|saved| saved.stop_tokens.clone());
            self.data.stop_tokens = Some(saved.map_or_else(|| data.stop_tokens(), Ok)?);
        }
        let inherited = earlier.map(|saved| saved.doubt.as_deref().unwrap_or_default());
        let of_sets = self.bind_eval_sets(data, inherited)?;
        let doubts = Vec::from_iter(doubt_about("the data set", data, inherited).into_iter().chain(of_sets));
        self.data.doubt = (!doubts.is_empty()).then(|| doubts.join("\n"));
        self.bind_vocabulary(data)?;
        if earlier.is_none() {
            self.check_mask_finds_ends(data)?;
        }
        self.bind_end_of_text(data)
    }

    pub(crate) fn has_many_phases(&self) -> bool {
        let past = self.data.position.as_ref().and_then(|it| it.phases).unwrap_or(0);
        let own = self.data.mixture.len().max(1) + self.tokens_per_step.0.len().saturating_sub(1);
        own > ROUNDED_PHASES.saturating_sub(past).into()
    }

    /// Whether this job, which trains on `data`, wraps conversations or goes on from one that did.
    pub(crate) fn wraps(&self, data: &Dataset) -> bool {
        self.data.packing.map_or(data.has_loss_mask(), |packing| packing == Packing::Wrapped)
    }

    /// Wrapped conversations can only be masked at a token, which must not be the one that closes each turn.
    pub(crate) fn check_mask_shows_prompts(&self, data: &Dataset) -> Result<(), JobError> {
        let masks_at_end_of_text = self.model.document_mask && self.model.end_of_text.is_none();
        let may_close_turns = data.special_tokens().eos_token.is_none();
        if self.data.packing == Some(Packing::Wrapped) && masks_at_end_of_text && may_close_turns {
            let problem = "could hide a question from its answer, since `data.packing` is \"wrapped\"; leave out one of \
                           the two, or name a token that ends only whole conversations in model.end_of_text";
            return Err(JobError::key("model.document_mask", problem));
        }
        Ok(())
    }

    fn check_mask_finds_ends(&self, data: &Dataset) -> Result<(), JobError> {
        let masks_at_end_of_text = self.model.document_mask && self.model.end_of_text.is_none();
        let mut sources = data.source_names().into_iter().enumerate();
        match sources.find(|(at, name)| {
            masks_at_end_of_text && data.has_unmarked_ends(*at) && self.data.draws_on(name)
        }) {
            Some((_, name)) => Err(JobError::key(
                "model.document_mask",
                format!(
                    "cannot tell the records of the source {name} apart; end each with the end-of-text token, and prepare it again"
                ),
            )),
            None => Ok(()),
        }
    }

    fn bind_vocabulary(&mut self, data: &Dataset) -> Result<(), JobError> {
        let (rows, vocab) = (self.model.padded_vocab(data.vocab()), data.vocab());
        if rows < vocab {
            let problem = format!(
                "is {rows}, and the data has {vocab} tokens; raise it, or prepare the data with the model's own --tokenizer"
            );
            return Err(JobError::key("model.vocab", problem));
        }
        // No padding has one spelling, and so one fingerprint.
        self.model.vocab.take_if(|rows| *rows == vocab);
        Ok(())
    }

    fn bind_end_of_text(&mut self, data: &Dataset) -> Result<(), JobError> {
        if !self.model.document_mask {
            return Ok(());
        }
        let is_all_packed = self.data.packing == Some(Packing::Whole)
            && (0..data.source_names().len()).all(|source| data.is_chat(source));
        self.model.end_of_text = self.model.end_of_text.or(data.end_of_text());
        match self.model.end_of_text {
            None if !is_all_packed => Err(JobError::key(
                "model.document_mask",
                "needs data with an end-of-text token; prepare the data with one, or name the token in model.end_of_text",
            )),
            Some(token) if token as usize >= data.vocab() => Err(JobError::key(
                "model.end_of_text",
                format!("is {token}: set it below the data's vocabulary, {}", data.vocab()),
            )),
            _ => Ok(()),
        }
    }

    /// The `job_file` of a job's report. It may be submitted again, so it lacks what was found in the data.
    pub fn to_report(&self) -> String {
        let mut spec = self.clone();
        (spec.data.truncated_share, spec.data.stop_tokens, spec.data.doubt) = (None, None, None);
        spec.eval.digests.clear();
        spec.pin_rules();
        spec.sum_up_rules();
        spec.to_toml()
    }

    /// What the job's owner should know about its data.
    pub fn data_warnings(&self) -> impl Iterator<Item = String> {
        self.truncation_warning().into_iter().chain(self.preparation_warnings())
    }

    fn preparation_warnings(&self) -> Vec<String> {
        let warn = |doubt| {
            format!(
                "an earlier release prepared {doubt}; unless you meant that, prepare it again in a new folder"
            )
        };
        self.data.doubt.iter().flat_map(|doubts| doubts.lines()).map(warn).collect()
    }

    fn truncation_warning(&self) -> Option<String> {
        let (percent, seq_len) = ((self.data.truncated_share? * 1000.0).ceil() / 10.0, self.model.seq_len);
        Some(format!(
            "conversations are truncated at `model.seq_len` = {seq_len}, which leaves out up to {percent}% of a \
             source's tokens; raise it to train on them"
        ))
    }
}
