//! Conversations as tokens with a loss mask.
//!
//! A conversation is tokenized whole. A token is a target if any of its bytes is the assistant's.

use super::account::Ledger;
use super::files::{InputFile, OnRead};
use super::jinja::Rendered;
use super::layouts::Named;
use super::records::{self, Conversation, Record};
use super::template::ChatTemplate;
use super::tokenizer::{OffsetTokenizer, Tokenizer};
use crate::{DataError, Token};

const REFUSAL_OF_TOOLS: &str = "{{ raise_exception('its tools need the tool_use template, so fetch that by running this once online') }}";

/// A conversation, and the line or row that it came from.
pub(super) struct Located<'a> {
    file: &'a InputFile,
    number: u64,
    conversation: Conversation,
    ledger: &'a Ledger,
}

/// Stop at the first error: what follows it means nothing.
pub(super) fn read<'a>(
    file: &'a InputFile,
    field: Option<Named<'a>>,
    ledger: &'a Ledger,
    on_read: OnRead<'a>,
) -> impl Iterator<Item = Result<Located<'a>, DataError>> + Send {
    records::read(file, field, ledger, on_read).map(move |record| match record? {
        (number, Record::Conversation(conversation)) => Ok(Located { file, number, conversation, ledger }),
        (number, Record::Tokens(_)) => Err(records::refuse(
            file,
            number,
            "has token ids among conversations; give each kind its own --source",
        )),
        (number, Record::Document(_)) => Err(records::refuse(
            file,
            number,
            "is a document among conversations; give each kind its own --source",
        )),
    })
}

/// A template, and the separator that ends each conversation.
pub(super) struct ChatFormat {
    template: ChatTemplate,
    separator: String,
}

impl ChatFormat {
    pub fn new(special_tokens: &crate::SpecialTokens, separator: &str) -> Result<Self, DataError> {
        let refuse = |problem: String| DataError::invalid("--chat-template", problem);
        let source = special_tokens.chat_template.as_ref().ok_or_else(|| {
            refuse(
                "is needed, since a source holds conversations and the tokenizer has no template; name a Jinja \
                 file such as examples/chat_template.jinja, or give --tokenizer the folder of a chat model"
                    .into(),
            )
        })?;
        let template = ChatTemplate::new(source, special_tokens).map_err(|error| {
            refuse(format!(
                "is not valid Jinja, or not such as trimtab renders exactly ({error}); give another"
            ))
        })?;
        if template.opens_another_answer() {
            let problem = "ends with the generation prompt even after an answer; give one that prints it only if add_generation_prompt is true";
            return Err(refuse(problem.into()));
        }
        Ok(Self { template, separator: separator.to_owned() })
    }

    pub fn render(
        &self,
        Located { file, number, conversation, ledger }: &Located,
    ) -> Result<Rendered, DataError> {
        let mut rendered = self
            .template
            .render(conversation, ledger)
            .map_err(|problem| records::refuse(file, *number, problem))?;
        let Rendered { text, assistant, .. } = &mut rendered;
        if !text.ends_with(&self.separator) && !text.trim_end().ends_with(&self.separator) {
            let content_bytes = text.trim_end().len();
            text.push_str(&self.separator);
            // Where a template has no end-of-turn token, this is how the model learns to stop.
            if let Some(last) =
                assistant.last_mut().filter(|last| last.start < last.end && last.end >= content_bytes)
            {
                last.end = text.len();
            }
        }
        Ok(rendered)
    }
}

/// See [`crate::SpecialTokens::turn_openers`].
pub(super) fn turn_openers(tokenizer: &Tokenizer) -> Result<Vec<Token>, DataError> {
    let template = ChatFormat::new(&tokenizer.special_tokens, &tokenizer.separator)?.template;
    let (turns, blocks) = (template.after_an_open_answer(), template.open_blocks());
    if turns.is_empty() && blocks.is_empty() {
        return Ok(Vec::new());
    }
    let file: serde_json::Value = serde_json::from_slice(&tokenizer.json).unwrap_or_default();
    let special = file["added_tokens"].as_array().into_iter().flatten().filter(|it| it["special"] == true);
    let special = Vec::from_iter(special.filter_map(|it| {
        Some(Token { id: it["id"].as_u64()?.try_into().ok()?, text: it["content"].as_str()?.to_owned() })
    }));
    let opener = |turn: &String| {
        special.iter().filter(|it| turn.starts_with(&it.text)).max_by_key(|it| it.text.len()).cloned()
    };
    let last_token = |block: &String| {
        let last = special.iter().filter(|it| block.ends_with(&it.text)).max_by_key(|it| it.text.len());
        // Generation stops at that one anyway.
        last.filter(|it| Some(&*it.text) != tokenizer.special_tokens.eos_token()).cloned()
    };
    let mut openers =
        Vec::from_iter(turns.iter().filter_map(opener).chain(blocks.iter().filter_map(last_token)));
    openers.dedup();
    Ok(openers)
}

pub(super) struct ChatEncoder {
    format: ChatFormat,
    tokenizer: OffsetTokenizer,
}

impl ChatEncoder {
    pub fn new(tokenizer: &Tokenizer, refuses_tools: bool) -> Result<Self, DataError> {
        let mut special_tokens = tokenizer.special_tokens.clone();
        if refuses_tools {
            special_tokens.tool_use_template = Some(REFUSAL_OF_TOOLS.into());
        }
        let format = ChatFormat::new(&special_tokens, &tokenizer.separator)?;
        Ok(Self { format, tokenizer: tokenizer.with_offsets()? })
    }

    /// Each token, and whether it is a target.
    pub fn encode(&self, conversation: &Located) -> Result<Vec<(u32, bool)>, DataError> {
        let Rendered { text, assistant, .. } = self.format.render(conversation)?;
        let mask = |(token, bytes): (u32, std::ops::Range<usize>)| {
            // Some tokenizers trim white space from offsets, which can leave none.
            let end = bytes.end.max(bytes.start + 1);
            (token, assistant.iter().any(|part| part.start.max(bytes.start) < part.end.min(end)))
        };
        let tokens = Vec::from_iter(self.tokenizer.encode(&text)?.into_iter().map(mask));
        conversation.ledger.check_has_a_loss(&tokens);
        Ok(tokens)
    }
}
