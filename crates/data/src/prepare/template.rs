//! A chat template: the text of a conversation, and which parts of it the assistant wrote.
//!
//! - The text is what transformers' `apply_chat_template` gives, except that "today" is a fixed date, so that
//!   the data does not depend on when it was prepared.
//! - The assistant's parts are the template's `{% generation %}` blocks, if it has any. Otherwise each runs from
//!   the end of the generation prompt to the end of that turn. A template that leaves this unclear is refused.

use std::fmt::Write;
use std::ops::Range;

use minijinja::syntax::SyntaxConfig;
use minijinja::{Environment, Error, ErrorKind, Value, context};

use super::python_text::printed_as_in_python;
use super::records::{Conversation, TOOLS_FIELD};
use super::{python_json, python_text};
use crate::SpecialTokens;

const NAME: &str = "chat_template";
/// The template for conversations with tools.
const TOOL_USE_NAME: &str = "tool_use";
/// 1 January 2026.
const TODAY_UNIX_S: i64 = 1_767_225_600;
/// Unicode noncharacters, which are reserved for such use.
const GENERATION_MARKS: [char; 2] = ['\u{fdd0}', '\u{fdd1}'];

pub(super) struct ChatTemplate {
    environment: Environment<'static>,
    /// A conversation is refused if this one cannot render it.
    stricter: Option<Environment<'static>>,
    with_generation_blocks: Vec<&'static str>,
    tokens: Delimiters,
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

/// A conversation's text, and the assistant's byte ranges in it, in order.
pub(super) struct Rendered {
    pub text: String,
    pub assistant: Vec<Range<usize>>,
}

impl ChatTemplate {
    pub fn new(source: &str, special_tokens: &SpecialTokens) -> Result<Self, Error> {
        let mut environment = Environment::new();
        environment.set_syntax(SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?);
        environment.add_function("raise_exception", |message: String| {
            Err::<(), _>(Error::new(ErrorKind::InvalidOperation, message))
        });
        environment.add_function("strftime_now", strftime_now);
        python_text::add_to(&mut environment);
        python_json::add_to(&mut environment);
        let [open, close] = GENERATION_MARKS;
        environment.add_filter("mark_generation", move |text: String| format!("{open}{text}{close}"));
        if let Some(text) = special_tokens.eos_token() {
            environment.add_global("eos_token", text.to_owned());
        }
        if let Some(text) = &special_tokens.bos_token {
            environment.add_global("bos_token", text.clone());
        }
        for (name, text) in &special_tokens.other_tokens {
            environment.add_global(name.clone(), text.clone());
        }
        environment.add_global("documents", ());
        let mut with_generation_blocks = Vec::new();
        let tool_use = special_tokens.tool_use_template.as_deref().unwrap_or(source);
        for (name, source) in [(NAME, source), (TOOL_USE_NAME, tool_use)] {
            // Jinja reads every kind of line end as a newline.
            let source = source.replace("\r\n", "\n").replace('\r', "\n");
            let marked = generation_blocks_as_filters(&source);
            with_generation_blocks.extend((marked != source).then_some(name));
            environment.add_template_owned(name, marked)?;
        }
        let tokens = Delimiters {
            bos: special_tokens.bos_token.clone().unwrap_or_default(),
            eos: special_tokens.eos_token().unwrap_or_default().to_owned(),
        };
        let stricter = python_text::refusing_sums_with_markup(&environment, &[source, tool_use].concat());
        Ok(Self { environment, stricter, with_generation_blocks, tokens })
    }

    /// An error completes a sentence that starts with the record's place.
    pub fn render(&self, conversation: &Conversation) -> Result<Rendered, String> {
        let record = python_json::parse(&conversation.json).map_err(|error| error.to_string())?;
        let field = |name: &str| record.get_attr(name).ok().filter(|value| !value.is_undefined());
        let messages: Vec<Value> = field(&conversation.field)
            .and_then(|list| Some(list.try_iter().ok()?.map(normalized).collect()))
            .unwrap_or_default();
        if messages.iter().any(|message| role(message).is_none()) {
            return Err(
                r#"has a message with no role; write each as {"role": "user", "content": "..."}"#.into()
            );
        }
        let tools = field(TOOLS_FIELD).unwrap_or(Value::from(()));
        let name = if tools.is_none() { NAME } else { TOOL_USE_NAME };
        let render = |messages: &[Value], add_generation_prompt: bool| {
            let messages = printed_as_in_python(messages.to_vec().into());
            let variables = context! { messages, tools => tools.clone(), add_generation_prompt };
            let render_in =
                |environment: &Environment| environment.get_template(name)?.render(variables.clone());
            let text =
                self.stricter.as_ref().map(render_in).transpose().and_then(|_| render_in(&self.environment));
            text.map_err(|error| format!("is refused by the chat template ({error}); repair or remove it"))
        };
        let text = render(&messages, false)?;
        if self.with_generation_blocks.contains(&name) {
            return Ok(remove_marks(&text));
        }
        let turns = (0..messages.len()).filter(|turn| role(&messages[*turn]).as_deref() == Some("assistant"));
        let assistant = turns.map(|turn| find_turn(&text, &messages[..=turn], &self.tokens, &render));
        Ok(Rendered { assistant: assistant.collect::<Result<_, _>>()?, text })
    }
}

/// A message as transformers hands it to a template: without the keys that are null, as Parquet's absent ones are, and
/// with its reasoning under the names that templates read.
fn normalized(message: Value) -> Value {
    let present = |key: Value| {
        let value = message.get_item(&key).ok()?;
        (!value.is_none() && !value.is_undefined()).then_some((key, value))
    };
    let reasoning =
        ["reasoning_content", "thinking", "reasoning"].into_iter().find_map(|key| present(key.into()));
    let alias = |key: &str| reasoning.as_ref().map(|(_, text)| (Value::from(key), text.clone()));
    let own = message.try_iter().into_iter().flatten().filter_map(present);
    // As in Python, a key that comes twice has its first place and its last value.
    printed_as_in_python(Value::from_pairs(
        alias("thinking").into_iter().chain(own).chain(alias("reasoning_content")),
    ))
}

fn role(message: &Value) -> Option<String> {
    message.get_attr("role").ok()?.as_str().map(str::to_owned)
}

/// Where the last of `messages`, which is the assistant's, lies in the `whole` conversation's text.
fn find_turn(
    whole: &str,
    messages: &[Value],
    tokens: &Delimiters,
    render: &impl Fn(&[Value], bool) -> Result<String, String>,
) -> Result<Range<usize>, String> {
    let unclear = || {
        "has a turn whose text depends on later turns, so the loss mask cannot be worked out; give a \
         --chat-template that marks the assistant's text with {% generation %}"
            .to_owned()
    };
    let user = context! { role => "user", content => "?" };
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
fn end_of_turn(
    whole: &str,
    messages: &[Value],
    tokens: &Delimiters,
    user: &Value,
    render: &impl Fn(&[Value], bool) -> Result<String, String>,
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
fn opening_prompt(
    text: &str,
    user: &Value,
    render: &impl Fn(&[Value], bool) -> Result<String, String>,
) -> Option<String> {
    // Many templates cannot render an empty conversation. Their generation prompt is what they add to another.
    render(&[], true).ok().or_else(|| {
        let [without, with] = [false, true].map(|prompts| render(std::slice::from_ref(user), prompts).ok());
        let prompt = with.as_ref()?.strip_prefix(&without?).filter(|prompt| !prompt.is_empty())?;
        Some(text[..text.find(prompt)? + prompt.len()].to_owned())
    })
}

/// `{% generation %}` is an extension of transformers'. A filter block has the same effect on white space.
fn generation_blocks_as_filters(source: &str) -> String {
    let rewrite = |after_opening: &str| {
        let tag = after_opening.split_once("%}").map(|(tag, _)| tag.trim_matches(['-', '+']).trim());
        match tag {
            Some("generation") => after_opening.replacen("generation", "filter mark_generation", 1),
            Some("endgeneration") => after_opening.replacen("endgeneration", "endfilter", 1),
            _ => after_opening.to_owned(),
        }
    };
    source.split("{%").map(rewrite).collect::<Vec<_>>().join("{%")
}

fn remove_marks(marked: &str) -> Rendered {
    let (mut text, mut assistant, mut start) = (String::with_capacity(marked.len()), Vec::new(), 0);
    for character in marked.chars() {
        match GENERATION_MARKS.iter().position(|mark| *mark == character) {
            Some(0) => start = text.len(),
            Some(_) => assistant.push(start..text.len()),
            None => text.push(character),
        }
    }
    Rendered { text, assistant }
}

fn strftime_now(format: &str) -> Result<String, Error> {
    let (today, mut text) =
        (chrono::DateTime::from_timestamp(TODAY_UNIX_S, 0).unwrap_or_default(), String::new());
    write!(text, "{}", today.format(format))?;
    Ok(text)
}
