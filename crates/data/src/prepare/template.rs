//! A chat template: the text of a conversation, and which parts of it the assistant wrote.
//!
//! - The text is what transformers' `apply_chat_template` gives, except that "today" is a fixed date, so that
//!   the data does not depend on when it was prepared.
//! - The assistant's parts are the template's `{% generation %}` blocks, if it has any. Otherwise each runs from
//!   the end of the generation prompt to the end of that turn. A template that leaves this unclear is refused.

use std::fmt::Write;
use std::io;
use std::ops::Range;

use minijinja::syntax::SyntaxConfig;
use minijinja::value::Kwargs;
use minijinja::{Environment, Error, ErrorKind, Value, context};
use serde::Serialize;
use serde_json::ser::{Formatter, PrettyFormatter, Serializer};

use super::records::{Conversation, TOOLS_FIELD};
use crate::SpecialTokens;

const NAME: &str = "chat_template";
/// 1 January 2026.
const TODAY_UNIX_S: i64 = 1_767_225_600;
/// Unicode noncharacters, which are reserved for such use.
const GENERATION_MARKS: [char; 2] = ['\u{fdd0}', '\u{fdd1}'];

pub(super) struct ChatTemplate {
    environment: Environment<'static>,
    has_generation_blocks: bool,
    /// Empty if there is no such token.
    end_of_text: String,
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
        environment.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_function("raise_exception", |message: String| {
            Err::<(), _>(Error::new(ErrorKind::InvalidOperation, message))
        });
        environment.add_function("strftime_now", strftime_now);
        // Templates ask this of `tools`, and in Python `None` is not.
        environment.add_test("iterable", |value: Value| !value.is_none() && value.try_iter().is_ok());
        environment.add_filter("tojson", to_json);
        let [open, close] = GENERATION_MARKS;
        environment.add_filter("mark_generation", move |text: String| format!("{open}{text}{close}"));
        if let Some(token) = &special_tokens.end_of_text {
            environment.add_global("eos_token", token.text.clone());
        }
        if let Some(text) = &special_tokens.bos_token {
            environment.add_global("bos_token", text.clone());
        }
        let marked = generation_blocks_as_filters(source);
        let has_generation_blocks = marked != source;
        environment.add_template_owned(NAME, marked)?;
        let end_of_text =
            special_tokens.end_of_text.as_ref().map(|token| token.text.clone()).unwrap_or_default();
        Ok(Self { environment, has_generation_blocks, end_of_text })
    }

    /// An error completes a sentence that starts with the record's place.
    pub fn render(&self, conversation: &Conversation) -> Result<Rendered, String> {
        let record: Value = serde_json::from_str(&conversation.json).map_err(|error| error.to_string())?;
        let field = |name: &str| record.get_attr(name).ok().filter(|value| !value.is_undefined());
        let messages: Vec<Value> = field(&conversation.field)
            .and_then(|list| Some(list.try_iter().ok()?.collect()))
            .unwrap_or_default();
        if messages.iter().any(|message| role(message).is_none()) {
            return Err(
                r#"has a message with no role; write each as {"role": "user", "content": "..."}"#.into()
            );
        }
        let tools = field(TOOLS_FIELD).unwrap_or(Value::from(()));
        let render = |messages: &[Value], add_generation_prompt: bool| {
            let variables =
                context! { messages => messages.to_vec(), tools => tools.clone(), add_generation_prompt };
            let text = self.environment.get_template(NAME).and_then(|template| template.render(variables));
            text.map_err(|error| format!("is refused by the chat template ({error}); repair or remove it"))
        };
        let text = render(&messages, false)?;
        if self.has_generation_blocks {
            return Ok(remove_marks(&text));
        }
        let turns = (0..messages.len()).filter(|turn| role(&messages[*turn]).as_deref() == Some("assistant"));
        let assistant = turns.map(|turn| find_turn(&text, &messages[..=turn], &self.end_of_text, &render));
        Ok(Rendered { assistant: assistant.collect::<Result<_, _>>()?, text })
    }
}

fn role(message: &Value) -> Option<String> {
    message.get_attr("role").ok()?.as_str().map(str::to_owned)
}

/// Where the last of `messages`, which is the assistant's, lies in the `whole` conversation's text.
fn find_turn(
    whole: &str,
    messages: &[Value],
    end_of_text: &str,
    render: &impl Fn(&[Value], bool) -> Result<String, String>,
) -> Result<Range<usize>, String> {
    let unclear = || {
        "has a turn whose text depends on later turns, so the loss mask cannot be worked out; give a \
         --chat-template that marks the assistant's text with {% generation %}"
            .to_owned()
    };
    let before = &messages[..messages.len() - 1];
    // A conversation that the assistant opens has no prompt, and many templates cannot render an empty one.
    if before.is_empty() {
        return Ok(0..0);
    }
    // Some templates, such as Phi's, close every conversation with the end-of-text token.
    let as_prefix = |text: &str| {
        let mut forms = [text, text.strip_suffix(end_of_text).unwrap_or(text)].into_iter();
        forms.find(|form| whole.starts_with(form)).map(str::len)
    };
    as_prefix(&render(before, false)?).ok_or_else(unclear)?;
    let prompt = render(before, true)?;
    let start =
        prompt.chars().zip(whole.chars()).take_while(|(a, b)| a == b).map(|(a, _)| a.len_utf8()).sum();
    if let Some(end) = as_prefix(&render(messages, false)?) {
        return Ok(start..end);
    }
    // Templates of reasoning models, such as Qwen3's, give only the last turn a thinking block. Render this turn as
    // history, by adding a user's turn and cutting that off again.
    let user = context! { role => "user", content => "?" };
    let (once, twice) =
        (render(std::slice::from_ref(&user), false)?, render(&[user.clone(), user.clone()], false)?);
    let extended = render(&[messages, &[user]].concat(), false)?;
    let history = twice.strip_prefix(&once).and_then(|turn| extended.strip_suffix(turn));
    Ok(start..history.and_then(as_prefix).ok_or_else(unclear)?)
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

/// Python's `json.dumps`, which transformers puts in the place of Jinja's filter.
fn to_json(value: &Value, options: Kwargs) -> Result<String, Error> {
    let invalid = |problem: String| Error::new(ErrorKind::InvalidOperation, problem);
    let (indent, ensure_ascii): (Option<usize>, Option<bool>) =
        (options.get("indent")?, options.get("ensure_ascii")?);
    options.assert_all_used()?;
    if ensure_ascii == Some(true) {
        return Err(invalid("tojson(ensure_ascii=True) is not supported".into()));
    }
    let (mut json, spaces) = (Vec::new(), " ".repeat(indent.unwrap_or(0)));
    let written = match indent {
        Some(_) => value.serialize(&mut Serializer::with_formatter(
            &mut json,
            PrettyFormatter::with_indent(spaces.as_bytes()),
        )),
        None => value.serialize(&mut Serializer::with_formatter(&mut json, Spaced)),
    };
    written.map(|()| String::from_utf8_lossy(&json).into_owned()).map_err(|error| invalid(error.to_string()))
}

/// One line, with a space after each comma and colon.
struct Spaced;

impl Formatter for Spaced {
    fn begin_array_value<W: ?Sized + io::Write>(&mut self, writer: &mut W, first: bool) -> io::Result<()> {
        writer.write_all(if first { b"" } else { b", " })
    }

    fn begin_object_key<W: ?Sized + io::Write>(&mut self, writer: &mut W, first: bool) -> io::Result<()> {
        self.begin_array_value(writer, first)
    }

    fn begin_object_value<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(b": ")
    }
}
