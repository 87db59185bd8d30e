//! A chat template: the text of a conversation, and which parts of it the assistant wrote.
//!
//! - The text is what transformers' `apply_chat_template` gives, except that "today" is a fixed date, so that
//!   the data does not depend on when it was prepared.
//! - The assistant's parts are the template's `{% generation %}` blocks, if it has any. Otherwise each runs from
//!   the end of the generation prompt to the end of that turn. A template that leaves this unclear is refused.
//! - Where nothing closes an answer, the special token that opens the next turn is part of it.

use std::collections::BTreeMap;
use std::ops::Range;

use super::jinja::{self, Error, Rendered, Template, Value};
use super::records::{Conversation, TOOLS_FIELD};
use crate::SpecialTokens;
use crate::special_tokens::ANSWER_ROLES;

pub(super) struct ChatTemplate {
    usual: Template,
    /// The template for conversations with tools.
    tool_use: Option<Template>,
    /// The special tokens, by the names that a template knows them by.
    named_tokens: BTreeMap<String, String>,
    tokens: Delimiters,
    turn_openers: Vec<String>,
}

/// What data sets call those who are not the assistant. Any further role is taken for the assistant's where nobody else answers.
const PROMPT_ROLES: [&str; 7] = ["system", "developer", "user", "human", "tool", "function", "ipython"];

/// Whether data sets mean the assistant by this role, or its call of a tool, as in `function_call`.
fn names_the_assistant(role: &str) -> bool {
    let role = role.trim().to_ascii_lowercase();
    let first_word = role.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default();
    ANSWER_ROLES.contains(&&*role)
        || ["assistant", "gpt"].contains(&first_word)
        || matches!(
            role.trim_end_matches('s').replace(['_', '-', ' '], "").as_str(),
            "functioncall" | "toolcall" | "tooluse"
        )
}

/// What the template knows as `bos_token` and `eos_token`. Each is empty if there is no such token.
struct Delimiters {
    bos: String,
    eos: String,
}

impl Delimiters {
    /// Some templates, such as Phi's, close every conversation with the end-of-text token.
    fn without_end<'a>(&self, text: &'a str) -> &'a str {
        text.strip_suffix(&self.eos).unwrap_or(text)
    }
}

impl ChatTemplate {
    pub fn new(source: &str, special_tokens: &SpecialTokens) -> Result<Self, Error> {
        let (bos, eos) = (special_tokens.bos_token.as_deref(), special_tokens.eos_token());
        let delimiters = [("bos_token", bos), ("eos_token", eos)].into_iter();
        let delimiters = delimiters.filter_map(|(name, text)| Some((name.into(), text?.into())));
        Ok(Self {
            usual: Template::parse(source)?,
            tool_use: special_tokens.tool_use_template.as_deref().map(Template::parse).transpose()?,
            named_tokens: delimiters.chain(special_tokens.other_tokens.clone()).collect(),
            turn_openers: special_tokens.turn_openers.iter().map(|token| token.text.clone()).collect(),
            tokens: Delimiters { bos: bos.unwrap_or_default().into(), eos: eos.unwrap_or_default().into() },
        })
    }

    /// If nothing closes an answer, as in GLM's template: the turns of a user and of a tool that follow one.
    pub fn after_an_open_answer(&self) -> Vec<String> {
        const ANSWER: &str = "The answer";
        let after_answer = |next: Option<&str>| {
            let next =
                next.map(|role| format!(r#", {{"role": "{role}", "content": "?"}}"#)).unwrap_or_default();
            let json = format!(
                r#"{{"messages": [{{"role": "user", "content": "?"}}, {{"role": "assistant", "content": "{ANSWER}"}}{next}]}}"#
            );
            let text = self.render_record(&json, "messages").ok()?.text;
            Some(text.rsplit_once(ANSWER)?.1.trim().to_owned())
        };
        if self.usual.has_generation_blocks || after_answer(None).is_none_or(|closing| !closing.is_empty()) {
            return Vec::new();
        }
        ["user", "tool"].into_iter().filter_map(|role| after_answer(Some(role))).collect()
    }

    /// If a `{% generation %}` block runs on into the user's turn, as in TRL's templates for GLM: the blocks of an answer
    /// and of a tool call.
    pub fn open_blocks(&self) -> Vec<String> {
        const QUESTION: &str = "The question";
        let block_and_rest = |calls: &str, role: &str| {
            let json = format!(
                r#"{{"messages": [{{"role": "user", "content": "?"}}, {{"role": "assistant", "content": "!"{calls}}}, {{"role": "{role}", "content": "{QUESTION}"}}]}}"#
            );
            let Rendered { text, assistant } = self.render_record(&json, "messages").ok()?;
            let block = assistant.last().filter(|_| self.usual.has_generation_blocks)?;
            Some((text.get(block.clone())?.trim_end().to_owned(), text[block.end..].trim_start().to_owned()))
        };
        let Some(answer) = block_and_rest("", "user").filter(|(_, rest)| rest.starts_with(QUESTION)) else {
            return Vec::new();
        };
        let call = block_and_rest(
            r#", "tool_calls": [{"type": "function", "function": {"name": "f", "arguments": {}}}]"#,
            "tool",
        );
        [answer].into_iter().chain(call).map(|(block, _)| block).collect()
    }

    /// `turn` in `whole`, with the token that opens the next turn if that is what ends it.
    fn with_opener(&self, whole: &str, turn: Range<usize>) -> Range<usize> {
        let rest = whole[turn.end..].trim_start();
        let opener = self.turn_openers.iter().find(|it| !turn.is_empty() && rest.starts_with(it.as_str()));
        turn.start..opener.map_or(turn.end, |it| whole.len() - rest.len() + it.len())
    }

    /// An error completes a sentence that starts with the record's place.
    pub fn render(&self, Conversation { json, field, variant }: &Conversation) -> Result<Rendered, String> {
        let rendered = self.render_record(json, field);
        let Some((json, problem)) = variant else { return rendered };
        match (rendered, self.render_record(json, field)) {
            (Ok(one), Ok(other)) if one.text == other.text && one.assistant == other.assistant => Ok(one),
            (Err(refusal), Err(_)) => Err(format!("{refusal}. It also {problem}")),
            _ => Err(problem.clone()),
        }
    }

    fn render_record(&self, json: &str, field: &str) -> Result<Rendered, String> {
        let record = jinja::parse_json(json).map_err(refusal)?;
        let messages = match record.field(field) {
            Some(Value::List(messages)) => {
                messages.iter().map(normalized).collect::<Result<_, _>>().map_err(refusal)?
            }
            _ => Vec::new(),
        };
        if messages.iter().any(|message| role(message).is_none()) {
            return Err(
                r#"has a message with no role; write each as {"role": "user", "content": "..."}"#.into()
            );
        }
        let tools = record.field(TOOLS_FIELD).unwrap_or(&Value::None);
        let rendered = self.render_messages(&messages, tools);
        // Such a turn would be rendered, and silently get no loss, unless the template marks it.
        let answers = messages.iter().filter(|message| role(message) == Some("assistant")).count();
        let may_be_an_answer = |role: &&str| {
            let is_of_a_prompt = PROMPT_ROLES.iter().any(|name| role.trim().eq_ignore_ascii_case(name));
            *role != "assistant" && !is_of_a_prompt && (answers == 0 || names_the_assistant(role))
        };
        if let Some(role) = messages.iter().filter_map(role).find(may_be_an_answer)
            && rendered.as_ref().is_ok_and(|it| it.assistant.len() <= answers)
        {
            return Err(format!("has a message with the role {role:?}; write \"assistant\""));
        }
        if are_schemas(tools) {
            return rendered;
        }
        // Other tools do no harm if the text is what it should be, as with a template that prints none.
        let decoded = tools.as_text().and_then(|text| jinja::parse_json(text).ok()).filter(are_schemas);
        let none_and_one = || Vec::from_iter(["[]", "[{}]"].into_iter().flat_map(jinja::parse_json));
        let meant = decoded.map_or_else(none_and_one, |tools| vec![tools]);
        let is_right = |rendered: &Rendered| {
            meant
                .iter()
                .all(|tools| self.render_messages(&messages, tools).is_ok_and(|it| it.text == rendered.text))
        };
        rendered.ok().filter(is_right).ok_or_else(|| {
            "has tools that are not a list of objects; if they are JSON text, decode it".into()
        })
    }

    fn render_messages<'t>(&'t self, messages: &[Value<'t>], tools: &Value<'t>) -> Result<Rendered, String> {
        let template =
            self.tool_use.as_ref().filter(|_| !matches!(tools, Value::None)).unwrap_or(&self.usual);
        let render = |messages: &[_], add_generation_prompt: bool| {
            let tokens = self.named_tokens.iter().map(|(name, text)| (name.as_str(), text.as_str().into()));
            let variables = [
                ("messages", Value::List(messages.into())),
                ("tools", tools.clone()),
                ("documents", Value::None),
                ("add_generation_prompt", add_generation_prompt.into()),
            ];
            template.render(tokens.chain(variables).collect()).map_err(refusal)
        };
        let whole = render(messages, false)?;
        if template.has_generation_blocks {
            return Ok(whole);
        }
        let text_of = |messages: &[_], prompts| render(messages, prompts).map(|it| it.text);
        let turns = (0..messages.len()).filter(|turn| role(&messages[*turn]) == Some("assistant"));
        let assistant = turns.map(|turn| find_turn(&whole.text, &messages[..=turn], &self.tokens, &text_of));
        let assistant = assistant.map(|turn| turn.map(|turn| self.with_opener(&whole.text, turn)));
        Ok(Rendered { assistant: assistant.collect::<Result<_, _>>()?, text: whole.text })
    }
}

fn refusal(error: Error) -> String {
    format!("is refused by the chat template ({error}); repair or remove it")
}

fn are_schemas(tools: &Value) -> bool {
    match tools {
        Value::None => true,
        Value::List(tools) => tools.iter().all(|tool| matches!(tool, Value::Map(_))),
        // transformers takes this for no tools.
        Value::Text(text) => text.is_empty(),
        _ => false,
    }
}

/// A message as transformers hands it to a template: without the keys that are null, as Parquet's absent ones are, and
/// with its reasoning under the names that templates read.
fn normalized<'t>(message: &Value<'t>) -> Result<Value<'t>, Error> {
    let Value::Map(pairs) = message else { return Ok(Value::None) };
    let is_present = |value: &&Value| !matches!(value, Value::None);
    let reasoning = ["reasoning_content", "thinking", "reasoning"]
        .into_iter()
        .find_map(|key| message.field(key).filter(is_present));
    let alias = |key: &str| reasoning.map(|text| (key.into(), text.clone()));
    let own = pairs.iter().filter(|(_, value)| is_present(&value)).cloned();
    Value::map(alias("thinking").into_iter().chain(own).chain(alias("reasoning_content")))
}

fn role<'a>(message: &'a Value) -> Option<&'a str> {
    message.field("role")?.as_text()
}

/// Where the last of `messages`, which is the assistant's, lies in the `whole` conversation's text.
fn find_turn<'t>(
    whole: &str,
    messages: &[Value<'t>],
    tokens: &Delimiters,
    render: &impl Fn(&[Value<'t>], bool) -> Result<String, String>,
) -> Result<Range<usize>, String> {
    let unclear = || {
        "has a turn whose text depends on later turns, so the loss mask cannot be worked out; give a \
         --chat-template that marks the assistant's text with {% generation %}"
            .to_owned()
    };
    let user = Value::Map(vec![("role".into(), "user".into()), ("content".into(), "?".into())].into());
    let end = end_of_turn(whole, messages, tokens, &user, render)?.ok_or_else(unclear)?;
    let before = &messages[..messages.len() - 1];
    let prompt = if before.is_empty() {
        opening_prompt(&whole[..end], &user, render).ok_or_else(unclear)?
    } else {
        let earlier = render(before, false)?;
        if !whole.starts_with(tokens.without_end(&earlier)) {
            return Err(unclear());
        }
        render(before, true)?
    };
    let start =
        prompt.chars().zip(whole.chars()).take_while(|(a, b)| a == b).map(|(a, _)| a.len_utf8()).sum();
    Ok(start..end)
}

/// Where the last of `messages` ends in `whole`, or `None` if that is unclear.
fn end_of_turn<'t>(
    whole: &str,
    messages: &[Value<'t>],
    tokens: &Delimiters,
    user: &Value<'t>,
    render: &impl Fn(&[Value<'t>], bool) -> Result<String, String>,
) -> Result<Option<usize>, String> {
    let as_prefix = |text: &str| whole.starts_with(text).then_some(text.len());
    if let Some(end) = as_prefix(&render(messages, false)?) {
        return Ok(Some(end));
    }
    // Some templates write the last turn differently: Qwen3's gives it a thinking block, Phi's follows it with the
    // end-of-text token, and OLMo 3's ends it with that token in place of the usual one. Render this turn as history, by
    // adding a user's turn and cutting that off again.
    let once = render(std::slice::from_ref(user), false)?;
    let twice = render(&[user.clone(), user.clone()], false);
    let users_turn = match &twice {
        Ok(twice) => twice.strip_prefix(&once).or_else(|| twice.strip_prefix(tokens.without_end(&once))),
        // The template insists that roles alternate.
        Err(_) => Some(once.strip_prefix(&tokens.bos).unwrap_or(&once)),
    };
    let extended = render(&[messages, std::slice::from_ref(user)].concat(), false)?;
    Ok(users_turn.and_then(|turn| extended.strip_suffix(turn)).and_then(as_prefix))
}

/// The text before an answer that opens a conversation, given the text up to that answer's end.
fn opening_prompt<'t>(
    text: &str,
    user: &Value<'t>,
    render: &impl Fn(&[Value<'t>], bool) -> Result<String, String>,
) -> Option<String> {
    // Many templates cannot render an empty conversation. Their generation prompt is what they add to another.
    render(&[], true).ok().or_else(|| {
        let [without, with] = [false, true].map(|prompts| render(std::slice::from_ref(user), prompts).ok());
        let prompt = with.as_ref()?.strip_prefix(&without?).filter(|prompt| !prompt.is_empty())?;
        Some(text[..text.find(prompt)? + prompt.len()].to_owned())
    })
}
