//! Says which of an earlier release's mistakes a data set that it prepared may have.
//!
//! Invariants:
//! - Only sources of an earlier preparer are in doubt. Most mistakes leave no trace, so each such source is.
//! - Traces are looked for in a bounded sample, from the start of each source that has no preparer. A trace is no proof, so it leads only to a warning.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::manifest::{PREPARER, SourceEntry};
use crate::special_tokens::ANSWER_ROLES;
use crate::{Dataset, SpecialTokens};

const SOURCES_MAX: usize = 32;
const TOKENS_OF_A_SOURCE: u64 = 1 << 15;
/// A larger file could take a server's memory.
const TOKENIZER_BYTES_MAX: usize = 1 << 25;
const BOS_SPELLINGS: [&str; 5] =
    ["<s>", "<bos>", "<|begin_of_text|>", "<|startoftext|>", "<｜begin▁of▁sentence｜>"];

#[derive(Deserialize)]
struct TokenizerFile<'a> {
    #[serde(default)]
    added_tokens: Vec<Added>,
    #[serde(borrow)]
    model: Model<'a>,
}

#[derive(Deserialize)]
struct Added {
    id: u32,
    content: String,
}

#[derive(Deserialize)]
struct Model<'a> {
    #[serde(borrow)]
    vocab: &'a serde_json::value::RawValue,
}

impl Dataset {
    /// What an earlier release may have got wrong in preparing it. It completes "the data set ...".
    pub fn doubt(&self) -> Option<String> {
        let earlier = self.manifest().sources.iter().filter(|it| is_earlier(it));
        // Conversations have every fault of other sources, and more.
        let source = earlier.min_by_key(|it| !it.loss_mask)?;
        let faults = match (source.preparer, source.loss_mask) {
            (None, true) => "conversations with missing text, a loss on the wrong tokens, or a test split",
            (None, false) => "a test split, or other files that are not the corpus",
            (Some(_), true) => "missing or repeated records, missing text, or a loss on the wrong tokens",
            (Some(_), false) => "missing or repeated records, or documents that run into each other",
        };
        let listed = r#"see "Data sets to prepare again" in CHANGELOG.md"#;
        Some(
            self.trace()
                .unwrap_or_else(|| format!("may have {faults} in its source {} ({listed})", source.name)),
        )
    }

    fn trace(&self) -> Option<String> {
        self.manifest().sources.iter().find(|it| it.preparer.is_none())?;
        let json = self.tokenizer_json().ok()?;
        let file: TokenizerFile =
            serde_json::from_slice(json.get(..TOKENIZER_BYTES_MAX).unwrap_or(&json)).ok()?;
        let SpecialTokens { bos_token, chat_template, .. } = self.special_tokens();
        if self.has_loss_mask()
            && self.named_tokens().is_none()
            && bos_token.is_none()
            && chat_template.as_ref().is_some_and(|it| it.contains("bos_token"))
            && let Some(bos) = file.added_tokens.iter().find(|it| BOS_SPELLINGS.contains(&&*it.content))
        {
            return Some(format!("lacks {} where its chat template has bos_token", bos.content));
        }
        let spellings = spellings(file)?;
        let earlier = self.manifest().sources.iter().enumerate().filter(|(_, it)| it.preparer.is_none());
        earlier.take(SOURCES_MAX).find_map(|(number, source)| {
            let mut stored = vec![0; source.tokens.min(TOKENS_OF_A_SOURCE) as usize];
            self.read_array(number, 0, &mut stored).ok()?;
            let vocab = self.vocab() as u32;
            let spell = |run: &[u32]| {
                String::from_iter(run.iter().filter_map(|it| spellings.get(&(it % vocab)).map(|it| &**it)))
            };
            let prompts = stored.split(|it| *it < vocab).filter(|it| !it.is_empty());
            let trace = answer_without_a_loss(&Vec::from_iter(prompts.map(spell)));
            Some(format!(
                "has {} in its source {}",
                trace.or_else(|| misread_file(&spell(&stored)))?,
                source.name
            ))
        })
    }
}

fn is_earlier(source: &SourceEntry) -> bool {
    source.preparer < Some(PREPARER)
}

/// Every common kind of tokenizer spells visible ASCII as itself.
fn spellings(TokenizerFile { added_tokens, model }: TokenizerFile) -> Option<BTreeMap<u32, String>> {
    let mut spellings = match serde_json::from_str::<BTreeMap<String, u32>>(model.vocab.get()) {
        Ok(numbers) => BTreeMap::from_iter(numbers.into_iter().map(|(text, id)| (id, text))),
        Err(_) => {
            let pieces: Vec<(String, f64)> = serde_json::from_str(model.vocab.get()).ok()?;
            (0..).zip(pieces.into_iter().map(|(text, _)| text)).collect()
        }
    };
    spellings.extend(added_tokens.into_iter().map(|it| (it.id, it.content)));
    Some(spellings)
}

/// Takes the texts without a loss. Each ends with the opening of an answer, which shows how the template writes a role.
fn answer_without_a_loss(prompts: &[String]) -> Option<String> {
    let (before, after) = prompts.iter().find_map(|it| around_the_role(it))?;
    // What closes the role may share a token with the answer.
    let closes = |rest: &str| match after {
        "" => rest.starts_with(|it: char| it.is_ascii_punctuation()),
        _ => rest.starts_with(after),
    };
    let has_turn =
        |role: &&str| prompts.iter().any(|it| it.split(&format!("{before}{role}")).skip(1).any(closes));
    let mut roles = ANSWER_ROLES.into_iter().filter(|it| *it != "assistant").chain([
        "Assistant",
        "function_call",
        "tool_call",
    ]);
    let role = roles.find(has_turn)?;
    Some(format!("turns with the role {role:?} and no loss"))
}

/// What stands before and after the role with which `prompt` ends: a tag or a part of one, or else one character.
fn around_the_role(prompt: &str) -> Option<(&str, &str)> {
    let (before, after) = prompt.rsplit_once("assistant")?;
    let is_a_word =
        before.strip_suffix(['Ġ', '▁']).is_some_and(|it| it.ends_with(|it: char| it.is_ascii_alphabetic()));
    let is_of_a_name = |it: char| it.is_ascii_alphabetic() || "|_".contains(it);
    let last = before.char_indices().next_back().filter(|_| !is_a_word)?.0;
    let start = before[..last].trim_end_matches(is_of_a_name).strip_suffix('<').map_or(last, str::len);
    let first = after.chars().next().map_or(0, char::len_utf8);
    let rest = after[first..].trim_start_matches(is_of_a_name).strip_prefix('>');
    Some((&before[start..], &after[..rest.map_or(first, |rest| after.len() - rest.len())]))
}

fn misread_file(text: &str) -> Option<String> {
    let start = String::from_iter(text.chars().take(64));
    // The other two are how byte-level tokenizers spell it in UTF-8 and UTF-16.
    let has_mark = ["\u{feff}", "ï»¿", "ÿþ"].iter().any(|it| start.contains(it));
    let records = start.trim_start_matches(['[', 'Ġ', '▁', 'Ċ']).strip_prefix('{');
    let trace = match () {
        () if start.contains("https://git-lfs.github.com/spec/") => {
            "a pointer of Git LFS in place of its file"
        }
        () if has_mark => "a byte order mark as text",
        () if records.is_some_and(|it| it.trim_start_matches(['Ġ', '▁', 'Ċ']).starts_with('"')) => {
            "records of JSON as text"
        }
        () => return None,
    };
    Some(trace.into())
}
