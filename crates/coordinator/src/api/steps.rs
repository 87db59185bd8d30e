//! Reads the records of saved steps: whole, as a choice of fields, or summarised.
//!
//! Invariants:
//! - Each answer begins at the step that was asked for and has no gaps, but may end early.
//! - The work of one call is bounded, however long the job is. Of a sealed file it reads the smallest part that will do.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::value::RawValue;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::Segment;
use trimtab_history::sealed::{self, Index};
use trimtab_history::timeline::Span;
use trimtab_history::{Fields, FormatError};
use trimtab_job::StepRecord;

use crate::api::leader::Leader;
use crate::api::reading::{SavedStep, garbled};
use crate::error::LeaderError;

const READS_AT_ONCE: usize = 32;
const SEALED_FILES_PER_CALL: usize = 256;
/// Each has figures for every expert.
const RECORDS_SUMMARISED_PER_CALL: usize = 1024;

impl Leader {
    /// The records of saved steps from `first` on, in order: `limit` of them, or as many as there are.
    pub async fn steps(
        &self,
        id: &JobId,
        first: u64,
        limit: usize,
    ) -> Result<Vec<Arc<StepRecord>>, LeaderError> {
        let first = first.max(1);
        let (last, recent) = self.recent(id, first, limit)?;
        if last < first || !recent.is_empty() {
            return Ok(recent);
        }
        self.read_history(id, last, |saved| async move {
            let mut entries = Vec::new();
            while let Some(step) = Some(first + entries.len() as u64).filter(|&step| step <= last) {
                entries.extend(saved.records(step, last).await?);
            }
            let parse = |json: &Bytes| Ok(Arc::new(serde_json::from_slice(json)?));
            saved.decode(first, move || entries.iter().map(parse).collect()).await
        })
        .await
    }

    /// Some `fields` of up to `limit` saved steps from `first` on, each as a JSON object.
    pub async fn fields(
        &self,
        id: &JobId,
        first: u64,
        limit: usize,
        fields: &Fields,
    ) -> Result<Vec<Box<RawValue>>, LeaderError> {
        let first = first.max(1);
        let (last, recent) = self.recent(id, first, limit)?;
        if last < first || !recent.is_empty() {
            let select = |record| fields.select(&serde_json::to_vec(record)?);
            return recent
                .iter()
                .map(select)
                .collect::<Result<_, _>>()
                .map_err(|error| garbled(first, error));
        }
        self.read_history(id, last, |saved| async move { saved.fields(first, last, fields.clone()).await })
            .await
    }

    /// Summaries of saved steps from `first` up to `last` at most, none of which has more than `steps_per_span_max`.
    pub async fn spans(
        &self,
        id: &JobId,
        first: u64,
        last: u64,
        steps_per_span_max: u64,
    ) -> Result<Vec<Span>, LeaderError> {
        let (last, recent) = self.recent(id, first, (last + 1).saturating_sub(first) as usize)?;
        if last < first || !recent.is_empty() {
            return Ok(recent.iter().map(|record| Span::of(record)).collect());
        }
        self.read_history(id, last, |saved| async move { saved.spans(first, last, steps_per_span_max).await })
            .await
    }

    /// Whether the records from `step` on can be read without asking the hosts.
    pub fn has_in_memory(&self, id: &JobId, step: u64) -> bool {
        self.term.state().jobs.get(id).is_some_and(|job| job.live.recent.iter().any(|it| it.step == step))
    }

    /// The last saved step among `limit` from `first` on, and their records if those are in memory.
    fn recent(
        &self,
        id: &JobId,
        first: u64,
        limit: usize,
    ) -> Result<(u64, Vec<Arc<StepRecord>>), LeaderError> {
        let last = self.status(id)?.saved_step.min(first.saturating_sub(1).saturating_add(limit as u64));
        let state = self.term.state();
        let from_first = state.jobs[id].live.recent.iter().skip_while(|record| record.step != first);
        Ok((last, from_first.take_while(|record| record.step <= last).cloned().collect()))
    }
}

impl SavedStep {
    /// From `first` to `last`, or to the end of the segment.
    async fn records(&self, first: u64, last: u64) -> Result<Vec<Bytes>, LeaderError> {
        self.entries_up_to(&self.manifest().records, first, (last + 1 - first) as usize).await
    }

    /// The sealed segments from the one that holds `first` on, for as long as they `suit`.
    fn sealed_from(&self, first: u64, suit: impl Fn(&Segment) -> bool) -> &[Segment] {
        let segments = &self.manifest().records;
        let segments = &segments[segments.partition_point(|segment| segment.file.step < first)..];
        let suitable = segments.iter().take_while(|segment| segment.index.is_some() && suit(segment));
        &segments[..suitable.take(SEALED_FILES_PER_CALL).count()]
    }

    /// For each of the sealed `segments`, the part that its index leads to. They end before any outdated scalars.
    async fn parts(&self, segments: &[Segment], part: Part<'_>) -> Result<Vec<Bytes>, LeaderError> {
        let read = async |Segment { file, index, .. }: &Segment| {
            let index = self.section(file, index.as_ref().expect("the segment is sealed")).await?;
            let index = Index::decode(&index).map_err(|error| garbled(file.step, error))?;
            match part {
                Part::Scalars(fields) if !index.has_current(fields) => Ok(None),
                Part::Scalars(_) => self.section(file, &index.scalars).await.map(Some),
                Part::Pieces => self.section(file, &index.pieces).await.map(Some),
                Part::Summary => Ok(Some(index.summary)),
            }
        };
        let parts = stream::iter(Vec::from_iter(segments.iter().map(read))).buffered(READS_AT_ONCE);
        Ok(parts.try_collect::<Vec<_>>().await?.into_iter().map_while(|part| part).collect())
    }

    async fn fields(&self, first: u64, last: u64, fields: Fields) -> Result<Vec<Box<RawValue>>, LeaderError> {
        let segments = self.sealed_from(first, |segment| fields.are_scalars() && segment.first_step <= last);
        let tables = self.parts(segments, Part::Scalars(&fields)).await?;
        if tables.is_empty() {
            let records = self.records(first, last).await?;
            return self
                .decode(first, move || records.iter().map(|json| fields.select(json)).collect())
                .await;
        }
        let first_steps = Vec::from_iter(segments.iter().map(|segment| segment.first_step));
        let select = move || {
            let mut selected = Vec::new();
            for (table, first_step) in tables.into_iter().zip(first_steps) {
                let rows = first.saturating_sub(first_step) as usize..(last + 1 - first_step) as usize;
                for json in sealed::scalars(table, rows, &fields)? {
                    selected.push(fields.select(&json)?);
                }
            }
            Ok(selected)
        };
        self.decode(first, select).await
    }

    async fn spans(&self, first: u64, last: u64, steps_per_span_max: u64) -> Result<Vec<Span>, LeaderError> {
        let is_within = |segment: &Segment| first <= segment.first_step && segment.file.step <= last;
        for (part, spans_per_file) in [(Part::Summary, 1), (Part::Pieces, sealed::PIECES as u64)] {
            let is_fine = |segment: &Segment| segment.steps().div_ceil(spans_per_file) <= steps_per_span_max;
            let segments = self.sealed_from(first, |segment| is_within(segment) && is_fine(segment));
            let segments = &segments[..segments.len().min(SEALED_FILES_PER_CALL / spans_per_file as usize)];
            if !segments.is_empty() {
                let parts = self.parts(segments, part).await?;
                let decode =
                    move || Ok(Vec::from_iter(parts.iter().map_while(|it| sealed::spans(it)).flatten()));
                match self.decode(first, decode).await? {
                    spans if spans.is_empty() => break,
                    spans => return Ok(spans),
                }
            }
        }
        let records = self.records(first, last.min(first + RECORDS_SUMMARISED_PER_CALL as u64 - 1)).await?;
        let span = |json: &Bytes| Ok::<_, FormatError>(Span::of(&serde_json::from_slice(json)?));
        self.decode(first, move || records.iter().map(span).collect()).await
    }
}

/// The small parts of a sealed file.
#[derive(Clone, Copy)]
enum Part<'a> {
    Scalars(&'a Fields),
    Pieces,
    Summary,
}
