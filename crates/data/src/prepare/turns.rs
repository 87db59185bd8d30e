//! Which parts of a conversation's text the assistant wrote, under a template without `{% generation %}` blocks.
//!
//! - A copy of the messages gets [tracers](super::tracers) around its texts. Without them it renders to the same text, so
//!   they show who wrote what, however a template reorders, drops or rewrites earlier turns.
//! - The template's own words lie between two texts. An answer begins there where the generation prompt ends, and ends
//!   where a conversation would that stopped with it.
//! - All that an answer's message wrote is in its parts, and nothing that others wrote. Otherwise it is refused.

use std::ops::Range;

use super::dialogue::{is_answer, message, present, role};
use super::jinja::Value;
use super::tracers::{self, TAG};

/// Gemma's own format keeps these in the answer that has the calls.
const RESULTS_KEY: &str = "tool_responses";
/// Templates compare these, so they get no tracers.
const COMPARED_KEYS: [&str; 4] = ["role", "type", "id", "tool_call_id"];

/// Takes messages, and whether to add the generation prompt.
pub(super) type Render<'a, 't> = &'a dyn Fn(&[Value<'t>], bool) -> Result<String, String>;

/// What the template knows as `bos_token` and `eos_token`. Each is empty if there is no such token.
pub(super) struct Delimiters {
    pub bos: String,
    pub eos: String,
}

impl Delimiters {
    /// Some templates, such as Phi's, close every conversation with the end-of-text token.
    fn without_end<'a>(&self, text: &'a str) -> &'a str {
        text.strip_suffix(&self.eos).unwrap_or(text)
    }
}

pub(super) struct Turns<'a, 't> {
    /// With their tracers, as is `text`.
    messages: Vec<Value<'t>>,
    text: String,
    /// By number.
    tracers: Vec<Tracer>,
    /// Each time that one is printed.
    printed: Vec<Range<usize>>,
    delimiters: &'a Delimiters,
    render: Render<'a, 't>,
}

struct Tracer {
    message: usize,
    key: String,
    /// Where it is first printed. A tool's result may repeat the name of its call.
    place: Option<Range<usize>>,
}

impl<'a, 't> Turns<'a, 't> {
    /// `whole` is the text of `messages`.
    pub fn new(
        messages: &[Value<'t>],
        whole: &str,
        delimiters: &'a Delimiters,
        render: Render<'a, 't>,
    ) -> Result<Self, String> {
        let tracing = |is_traced: &dyn Fn(usize) -> bool| {
            let turns = Self::tracing(messages, is_traced, delimiters, render)?;
            (turns.without_tracers() == whole).then_some(turns)
        };
        // A template may look at how a text ends, as GLM's does for `/nothink`. Such a message does without tracers.
        let with_some = || {
            let is_harmless = Vec::from_iter((0..messages.len()).map(|at| tracing(&|it| it == at).is_some()));
            tracing(&|it| is_harmless[it])
        };
        tracing(&|_| true).or_else(with_some).or_else(|| tracing(&|_| false)).ok_or_else(unclear)
    }

    fn tracing(
        messages: &[Value<'t>],
        is_traced: &dyn Fn(usize) -> bool,
        delimiters: &'a Delimiters,
        render: Render<'a, 't>,
    ) -> Option<Self> {
        let (mut tracers, mut messages) = (Vec::new(), messages.to_vec());
        for (index, message) in messages.iter_mut().enumerate().filter(|it| is_traced(it.0)) {
            let Value::Map(pairs) = message.clone() else { continue };
            for (key, value) in pairs.iter().filter_map(|(key, value)| Some((key.as_text()?, value))) {
                if key != "name" && !COMPARED_KEYS.contains(&key) {
                    let mut next = || {
                        tracers.push(Tracer { message: index, key: key.into(), place: None });
                        tracers.len() - 1
                    };
                    *message = message.with(key, traced(value, &mut next));
                }
            }
        }
        let (text, mut printed) = (render(&messages, false).ok()?, Vec::new());
        for (number, place) in tracers::find_all(&text) {
            if let Some(tracer) = tracers.get_mut(number) {
                tracer.place.get_or_insert(place.clone());
                printed.push(place);
            }
        }
        Some(Self { messages, text, tracers, printed, delimiters, render })
    }

    fn without_tracers(&self) -> String {
        let starts = [0].into_iter().chain(self.printed.iter().map(|it| it.end));
        let ends = self.printed.iter().map(|it| it.start).chain([self.text.len()]);
        starts.zip(ends).map(|(start, end)| &self.text[start..end]).collect()
    }

    /// The parts of the answer with this index, in the text without tracers.
    pub fn of_answer(&self, index: usize) -> Result<Vec<Range<usize>>, String> {
        let placed = self.tracers.iter().filter_map(|it| Some((it, it.place.clone()?)));
        let (mut own, mut others): (Vec<_>, Vec<_>) =
            placed.partition(|(it, _)| it.message == index && !self.is_result(it));
        own.sort_by_key(|it| it.1.start);
        others.sort_by_key(|it| it.1.start);
        let span = own.first().zip(own.last()).map_or(0..0, |(first, last)| first.1.start..last.1.end);
        let results =
            Vec::from_iter(others.iter().filter(|it| it.0.message == index || span.contains(&it.1.start)));
        let (before, through) = (&self.messages[..index], &self.messages[..=index]);
        let start = self.opening(before, own.first().map(|it| it.1.start))?;
        let calls = own.iter().rfind(|it| it.0.key == "tool_calls").map(|it| it.1.end);
        let last = index + self.messages[index + 1..].iter().take_while(|it| role(it) == "tool").count();
        // A result that is empty, a tag or a number has no tracer.
        let has_text_after_calls = last > index && calls.is_some_and(|it| it < span.end);
        let is_interrupted = || {
            Ok::<_, String>(
                has_text_after_calls && !(self.render)(through, false)?.contains(&self.text[span.clone()]),
            )
        };
        let results_begin = match results.first() {
            Some((_, first)) => Some(first.start),
            None if self.prints_results(through)? || is_interrupted()? => Some(calls.ok_or_else(unclear)?),
            None => None,
        };
        let parts = match results_begin {
            Some(first) => {
                // Gemma prints an answer's calls, then their results, and then its text.
                let late = Vec::from_iter(own.iter().filter(|it| it.1.start >= first));
                let late_keys = Vec::from_iter(late.iter().map(|it| &*it.0.key));
                let of_results = results.iter().filter(|it| it.0.message == index).map(|it| &*it.0.key);
                let mut so_far = self.messages[..=last].to_vec();
                so_far[index] = emptied(&so_far[index], &late_keys);
                let call = emptied(&so_far[index], &Vec::from_iter(of_results.chain([RESULTS_KEY])));
                let call = [before, &[call]].concat();
                // Earlier templates would close the turn there, had the results not come.
                let end = self
                    .closing(&call)
                    .or_else(|_| (self.render)(&call, false).map(|it| self.parting(&it)))?;
                let mut parts = Vec::from_iter(Some(start..end));
                if let Some((_, text)) = late.first() {
                    parts.push(
                        self.opening(&so_far, Some(text.start))?..self.closing(&self.messages[..=last])?,
                    );
                }
                parts
            }
            None => Vec::from_iter(Some(start..self.closing(through)?)),
        };
        let is_within = |(_, place): &(_, Range<usize>)| parts.iter().any(|it| it.contains(&place.start));
        if !own.iter().all(is_within)
            || others.iter().any(is_within)
            || parts.iter().any(|it| it.start > it.end)
            || parts.windows(2).any(|it| it[0].end >= it[1].start)
        {
            return Err(unclear());
        }
        let untraced =
            |at: usize| at - self.printed.iter().take_while(|it| it.end <= at).map(Range::len).sum::<usize>();
        Ok(parts.into_iter().map(|it| untraced(it.start)..untraced(it.end)).collect())
    }

    /// The assistant stops after its calls, so what a further key of its message has there came from a tool.
    fn is_result(&self, tracer: &Tracer) -> bool {
        let follows_a_call = || {
            let mut calls =
                self.tracers.iter().filter(|it| it.message == tracer.message && it.key == "tool_calls");
            calls.any(|call| {
                call.place.as_ref().zip(tracer.place.as_ref()).is_some_and(|(a, b)| a.start < b.start)
            })
        };
        tracer.key == RESULTS_KEY
            || !super::dialogue::is_written_by_its_author(&tracer.key) && follows_a_call()
    }

    fn prints_results(&self, messages: &[Value<'t>]) -> Result<bool, String> {
        let Some((last, before)) = messages.split_last().filter(|it| present(it.0, RESULTS_KEY).is_some())
        else {
            return Ok(false);
        };
        Ok((self.render)(messages, false)?
            != (self.render)(&[before, &[last.without(&[RESULTS_KEY])]].concat(), false)?)
    }

    /// The end of the last tracer that a `part` of the conversation shares with the whole, and what follows it in the part.
    fn anchored<'p>(&self, part: &'p str) -> (usize, &'p str) {
        let (mut is_seen, mut last) = (vec![false; self.tracers.len()], (0, part));
        for (number, place) in tracers::find_all(part) {
            if let Some(in_whole) = self.tracers.get(number).and_then(|it| it.place.as_ref())
                && !std::mem::replace(&mut is_seen[number], true)
            {
                last = (in_whole.end, &part[place.end..]);
            }
        }
        last
    }

    /// Where a `part` of the conversation ends in the whole, if both go on alike from their last text.
    fn end_of(&self, part: &str) -> Option<usize> {
        let (anchor, rest) = self.anchored(part);
        self.text[anchor..].starts_with(rest).then_some(anchor + rest.len())
    }

    /// Where the two go separate ways otherwise. That is never within a tag or a tracer.
    fn parting(&self, part: &str) -> usize {
        let (anchor, rest) = self.anchored(part);
        let next = self.printed.iter().find(|it| it.start >= anchor).map_or(self.text.len(), |it| it.start);
        let words = &self.text[anchor..next];
        let shared = common_bytes(rest, words);
        anchor + TAG.find_iter(words).find(|it| it.range().contains(&shared)).map_or(shared, |it| it.start())
    }

    /// Where the answer to `before` begins, whose first tracer is at `first`.
    fn opening(&self, before: &[Value<'t>], first: Option<usize>) -> Result<usize, String> {
        let prompt = match before.is_empty() {
            true => self.opening_prompt().ok_or_else(unclear)?,
            false => (self.render)(before, true)?,
        };
        if let Some(start) = self.end_of(&prompt).filter(|it| first.is_none_or(|first| *it <= first)) {
            return Ok(start);
        }
        // A prompt may open or close a thought, and the answer not. It then begins where any answer would.
        let plain = (self.render)(&[before, &[message("assistant", "\u{1}".into())]].concat(), false)?;
        let earlier = if before.is_empty() { String::new() } else { (self.render)(before, false)? };
        let follows_a_text =
            self.tracers.iter().any(|it| it.message + 1 == before.len() && it.place.is_some());
        match self.end_of(self.delimiters.without_end(&earlier)) {
            Some(end) => Ok(self.parting(&plain).min(self.parting(&prompt)).max(end)),
            None if follows_a_text => Ok(self.parting(&plain)),
            None => Err(unclear()),
        }
    }

    /// The text before an answer that opens a conversation.
    fn opening_prompt(&self) -> Option<String> {
        // Many templates cannot render an empty conversation. Their generation prompt is what they add to another.
        (self.render)(&[], true).ok().or_else(|| {
            let [without, with] = [false, true].map(|prompts| (self.render)(&[question()], prompts).ok());
            let prompt = with.as_ref()?.strip_prefix(&without?).filter(|prompt| !prompt.is_empty())?;
            Some(self.text[..self.text.find(prompt)? + prompt.len()].to_owned())
        })
    }

    /// Where the last of `messages` ends.
    fn closing(&self, messages: &[Value<'t>]) -> Result<usize, String> {
        let as_last = (self.render)(messages, false)?;
        if let Some(end) = self.end_of(&as_last) {
            return Ok(end);
        }
        if let Some(end) = self.as_history(messages)?.and_then(|it| self.end_of(&it)) {
            return Ok(end);
        }
        // Gemma leaves a turn open if another answer follows.
        let has_text = self.tracers.iter().any(|it| it.message + 1 == messages.len() && it.place.is_some());
        let goes_on = has_text && self.messages.get(messages.len()).is_some_and(is_answer);
        let end = self.parting(&as_last);
        (goes_on && end == self.anchored(&as_last).0).then_some(end).ok_or_else(unclear)
    }

    /// Some templates close the last turn differently: Phi's follows it with the end-of-text token, and those of OLMo 3 and
    /// gpt-oss end it with another token than usual. So this adds a user's turn, and cuts that off again.
    fn as_history(&self, messages: &[Value<'t>]) -> Result<Option<String>, String> {
        let once = (self.render)(&[question()], false)?;
        let twice = (self.render)(&[question(), question()], false);
        let users_turn = match &twice {
            Ok(twice) => {
                twice.strip_prefix(&once).or_else(|| twice.strip_prefix(self.delimiters.without_end(&once)))
            }
            // The template insists that roles alternate.
            Err(_) => Some(once.strip_prefix(&self.delimiters.bos).unwrap_or(&once)),
        };
        let extended = (self.render)(&[messages, &[question()]].concat(), false)?;
        Ok(users_turn.and_then(|turn| extended.strip_suffix(turn)).map(str::to_owned))
    }
}

fn question<'t>() -> Value<'t> {
    message("user", "?".into())
}

fn unclear() -> String {
    "has a turn whose text depends on later turns, so the loss mask cannot be worked out; give a \
     --chat-template that marks the assistant's text with {% generation %}"
        .into()
}

/// With tracers around each of its texts.
fn traced<'t>(value: &Value<'t>, next: &mut dyn FnMut() -> usize) -> Value<'t> {
    match value {
        Value::Text(text) => tracers::around_words(text, next).into(),
        Value::List(items) => Value::List(items.iter().map(|it| traced(it, next)).collect()),
        Value::Map(pairs) => {
            let pairs = pairs.iter().map(|(key, value)| match key.as_text() {
                Some(name) if COMPARED_KEYS.contains(&name) => (key.clone(), value.clone()),
                _ => (key.clone(), traced(value, next)),
            });
            Value::Map(Vec::from_iter(pairs).into())
        }
        _ => value.clone(),
    }
}

/// The message before it got these `keys`.
fn emptied<'t>(message: &Value<'t>, keys: &[&str]) -> Value<'t> {
    let rest = message.without(keys);
    if keys.contains(&"content") { rest.with("content", "".into()) } else { rest }
}

pub(super) fn common_bytes(one: &str, other: &str) -> usize {
    one.chars().zip(other.chars()).take_while(|(a, b)| a == b).map(|(a, _)| a.len_utf8()).sum()
}
