//! A chat template: the text of a conversation, and which parts of it the assistant wrote.
//!
//! - The text is what transformers' `apply_chat_template` gives, except that "today" is a fixed date, so that
//!   the data does not depend on when it was prepared.
//! - The assistant's parts are the template's `{% generation %}` blocks, if it has any. Otherwise
//!   [tracers find them](Turns). A template that leaves this unclear is refused.
//! - Where nothing closes an answer, the special token that opens the next turn is part of it.
//! - A generation prompt that the template prints although it is told not to is cut off.
//! - Messages whose text would not all be rendered are [spelled](spellings) in another way, or refused.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use super::account::{Ledger, NO_LEDGER, quoted};
use super::dialogue::{Dialogue, is_answer, message, role};
use super::jinja::{self, Error, Rendered, Template, Value};
use super::records::Conversation;
use super::turns::{Delimiters, Turns, common_bytes};
use super::{spellings, tracers, unread};
use crate::SpecialTokens;
use crate::special_tokens::ANSWER_ROLES;

pub(super) struct ChatTemplate {
    usual: Parsed,
    /// The template for conversations with tools.
    tool_use: Option<Parsed>,
    /// The special tokens, by the names that a template knows them by.
    named_tokens: BTreeMap<String, String>,
    tokens: Delimiters,
    turn_openers: Vec<String>,
}

struct Parsed {
    source: String,
    template: Template,
    /// Whether it ends with the generation prompt even without `add_generation_prompt`, as that of ERNIE 4.5 Thinking does.
    always_prompts: bool,
}

impl Parsed {
    fn new(source: &str, named_tokens: &BTreeMap<String, String>) -> Result<Self, Error> {
        let template = Template::parse(source)?;
        let always_prompts = always_prompts(&template, named_tokens).unwrap_or(false);
        Ok(Self { source: source.into(), template, always_prompts })
    }
}

fn run<'t>(
    template: &'t Template,
    named_tokens: &'t BTreeMap<String, String>,
    messages: &[Value<'t>],
    others: impl IntoIterator<Item = (Cow<'t, str>, Value<'t>)>,
) -> Result<Rendered, Error> {
    let tokens = named_tokens.iter().map(|(name, text)| (name.as_str(), text.as_str().into()));
    let defaults = [
        ("messages", Value::List(messages.into())),
        ("tools", Value::None),
        ("documents", Value::None),
        ("add_generation_prompt", false.into()),
    ];
    template.render(tokens.chain(defaults).map(|(name, value)| (name.into(), value)).chain(others).collect())
}

/// Whether what follows the template's last loop starts as an answer does, and not only as any turn does.
fn always_prompts(template: &Template, named_tokens: &BTreeMap<String, String>) -> Option<bool> {
    let turns = ["user", "assistant", "user"].map(|role| message(role, "?".into()));
    let [asked, answered, asked_again] =
        [1, 2, 3].map(|count| run(template, named_tokens, &turns[..count], []).ok());
    let (asked, answered, asked_again) = (asked?, answered?, asked_again?);
    let ending = answered.text[answered.end_of_loops..].trim_start();
    let shared_with = |opening: &str| &ending[..common_bytes(ending, opening.trim_start())];
    let with_answer = shared_with(answered.text.strip_prefix(&asked.text[..asked.end_of_loops])?);
    let with_question =
        asked_again.text.strip_prefix(&answered.text[..answered.end_of_loops]).map_or("", shared_with);
    Some(with_answer.get(with_question.len()..)?.chars().filter(|it| it.is_alphabetic()).count() > 1)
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

impl ChatTemplate {
    pub fn new(source: &str, special_tokens: &SpecialTokens) -> Result<Self, Error> {
        let (bos, eos) = (special_tokens.bos_token.as_deref(), special_tokens.eos_token());
        let delimiters = [("bos_token", bos), ("eos_token", eos)].into_iter();
        let delimiters = delimiters.filter_map(|(name, text)| Some((name.into(), text?.into())));
        let named_tokens = delimiters.chain(special_tokens.other_tokens.clone()).collect();
        let parse = |source| Parsed::new(source, &named_tokens);
        Ok(Self {
            usual: parse(source)?,
            tool_use: special_tokens.tool_use_template.as_deref().map(parse).transpose()?,
            named_tokens,
            turn_openers: special_tokens.turn_openers.iter().map(|token| token.text.clone()).collect(),
            tokens: Delimiters { bos: bos.unwrap_or_default().into(), eos: eos.unwrap_or_default().into() },
        })
    }

    /// Whether a second answer is opened after the last one, in a way that cannot be cut off.
    pub fn opens_another_answer(&self) -> bool {
        let json = r#"{"messages": [{"role": "user", "content": "?"}, {"role": "assistant", "content": "The answer"}]}"#;
        let opens = |it: &Rendered| {
            let (before, after) = it.text.rsplit_once("The answer")?;
            let count = |text: &str, word: &str| text.to_lowercase().matches(word).count();
            // A closing tag may name the role too.
            let closings =
                count(after, "/assistant") + count(after, "assistant_end") + count(after, "end_assistant");
            Some(count(before, "assistant") > 0 && count(after, "assistant") > closings)
        };
        let record = jinja::parse_json(json).ok().and_then(|it| Dialogue::of_record(&it, "messages").ok());
        let text = |prompts| record.as_ref().and_then(|it| self.render_some(it, &it.messages, prompts).ok());
        text(false)
            .zip(text(true))
            .is_some_and(|(without, with)| without.text == with.text && opens(&without) == Some(true))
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
            let text = self.render_probe(&json)?.text;
            Some(text.rsplit_once(ANSWER)?.1.trim().to_owned())
        };
        if self.usual.template.has_generation_blocks
            || after_answer(None).is_none_or(|closing| !closing.is_empty())
        {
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
            let Rendered { text, assistant, .. } = self.render_probe(&json)?;
            let block = assistant.last().filter(|_| self.usual.template.has_generation_blocks)?;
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
    pub fn render(
        &self,
        Conversation { json, field, variant }: &Conversation,
        ledger: &Ledger,
    ) -> Result<Rendered, String> {
        let rendered = self.render_record(json, field, ledger);
        let Some((json, problem)) = variant else { return rendered };
        match (rendered, self.render_record(json, field, &NO_LEDGER)) {
            (Ok(one), Ok(other)) if one.text == other.text && one.assistant == other.assistant => Ok(one),
            (Err(refusal), Err(_)) => Err(format!("{refusal}. It also {problem}")),
            _ => Err(problem.clone()),
        }
    }

    /// Whatever it leaves out.
    fn render_probe(&self, json: &str) -> Option<Rendered> {
        let dialogue = Dialogue::of_record(&jinja::parse_json(json).ok()?, "messages").ok()?;
        self.with_mask(&dialogue, self.render_some(&dialogue, &dialogue.messages, false).ok()?).ok()
    }

    fn render_record<'t>(&'t self, json: &str, field: &str, ledger: &Ledger) -> Result<Rendered, String> {
        let mut dialogue = Dialogue::of_record(&jinja::parse_json(json).map_err(refusal)?, field)?;
        unread::check_record(&dialogue, ledger)?;
        let source = &self.template_for(&dialogue).source;
        for message in &mut dialogue.messages {
            if let Some(standard) = spellings::with_standard_role(message, source) {
                *message = standard;
            }
        }
        self.decode_arguments(&mut dialogue);
        if are_schemas(&dialogue.tools) {
            return self.render_whole(&dialogue, ledger);
        }
        // Other tools do no harm if the text is what it should be, as with a template that prints none.
        let decoded = dialogue.tools.as_text().and_then(jinja::parse_json_text).filter(are_schemas);
        let none_and_one = || Vec::from_iter(["[]", "[{}]"].into_iter().flat_map(jinja::parse_json));
        let meant = decoded.map_or_else(none_and_one, |tools| vec![tools]);
        let with_tools = |tools: &Value<'t>| {
            self.render_whole(&Dialogue { tools: tools.clone(), ..dialogue.clone() }, &NO_LEDGER)
        };
        with_tools(&meant[0])?;
        let is_right = |rendered: &Rendered| {
            meant.iter().all(|tools| with_tools(tools).is_ok_and(|it| it.text == rendered.text))
        };
        self.render_whole(&dialogue, ledger).ok().filter(is_right).ok_or_else(|| {
            "has tools that are not a list of objects; if they are JSON text, decode it".into()
        })
    }

    /// Where the template has a form of its own for an object, as Gemma's has, and would print JSON text as it is.
    fn decode_arguments<'t>(&'t self, dialogue: &mut Dialogue<'t>) {
        let Some(both) = spellings::of_encoded_arguments(&dialogue.messages) else { return };
        let texts = both.each_ref().map(|it| self.render_some(dialogue, it, false).map(|it| it.text));
        let ([objects, _], [Ok(of_objects), Ok(of_texts)]) = (both, texts) else { return };
        let is_pythons_form = of_objects.matches("{'").count() > of_texts.matches("{'").count();
        if of_objects != of_texts && !is_pythons_form {
            dialogue.messages = objects;
        }
    }

    /// In the first spelling of which the template leaves nothing out.
    fn render_whole<'t>(&'t self, dialogue: &Dialogue<'t>, ledger: &Ledger) -> Result<Rendered, String> {
        let check = |dialogue: &Dialogue<'t>| {
            tracers::check(dialogue, &|messages| Ok(self.render_some(dialogue, messages, false)?.text))
        };
        let Err(problem) = check(dialogue) else { return self.render_and_account(dialogue, ledger) };
        let others = spellings::others(&dialogue.messages, &self.template_for(dialogue).source);
        let mut others = others.into_iter().map(|messages| Dialogue { messages, ..dialogue.clone() });
        if let Some(other) = others.clone().find(|it| check(it).is_ok() && !self.repeats_a_tag(it, dialogue))
        {
            return self.render_and_account(&other, ledger);
        }
        // What is wrong with a spelling that the template takes says more than that it refuses another.
        let is_taken = |it: &Dialogue<'t>| self.render_some(it, &it.messages, false).is_ok();
        let of_another = (!is_taken(dialogue)).then(|| check(&others.find(is_taken)?).err()).flatten();
        Err(unknown_answer(&dialogue.messages).or(of_another).unwrap_or(problem))
    }

    /// Whether a spelling has put tags into a content although the template prints those itself.
    fn repeats_a_tag<'t>(&'t self, respelled: &Dialogue<'t>, written: &Dialogue<'t>) -> bool {
        let content =
            |it: &Value| it.field("content").and_then(Value::as_text).unwrap_or_default().to_owned();
        let question = message("user", "?".into());
        let text = |messages: &[Value<'t>]| self.render_some(respelled, messages, false).map(|it| it.text);
        respelled.messages.iter().zip(&written.messages).any(|(new, old)| {
            spellings::THOUGHT_TAGS.into_iter().any(|tag| {
                let count = |messages: &[Value<'t>]| text(messages).map_or(0, |it| it.matches(tag).count());
                let in_content = content(new).matches(tag).count();
                in_content > content(old).matches(tag).count()
                    && count(&[question.clone(), new.clone()])
                        > count(std::slice::from_ref(&question)) + in_content
            })
        })
    }

    fn render_and_account<'t>(
        &'t self,
        dialogue: &Dialogue<'t>,
        ledger: &Ledger,
    ) -> Result<Rendered, String> {
        let whole = self.render_some(dialogue, &dialogue.messages, false)?;
        let render = |it: &Dialogue<'t>| self.render_some(it, &it.messages, false).ok();
        unread::check_rendering(dialogue, &whole, &self.template_for(dialogue).source, &render, ledger)?;
        let roles =
            dialogue.messages.iter().map(role).filter(|it| *it != "assistant" && !PROMPT_ROLES.contains(it));
        roles.for_each(|it| ledger.ignore(format!("the role {}, which is taken for a prompt's", quoted(it))));
        self.with_mask(dialogue, whole)
    }

    fn template_for(&self, dialogue: &Dialogue) -> &Parsed {
        self.tool_use.as_ref().filter(|_| !matches!(dialogue.tools, Value::None)).unwrap_or(&self.usual)
    }

    fn render_some<'t>(
        &'t self,
        dialogue: &Dialogue<'t>,
        messages: &[Value<'t>],
        prompts: bool,
    ) -> Result<Rendered, String> {
        let Parsed { template, always_prompts, .. } = self.template_for(dialogue);
        let variables = dialogue.variables.iter().map(|(name, value)| (name.clone().into(), value.clone()));
        let fixed =
            [("tools".into(), dialogue.tools.clone()), ("add_generation_prompt".into(), prompts.into())];
        let mut rendered =
            run(template, &self.named_tokens, messages, variables.chain(fixed)).map_err(refusal)?;
        if *always_prompts && !prompts {
            rendered.text.truncate(rendered.end_of_loops);
            rendered.assistant.retain(|block| block.end <= rendered.end_of_loops);
        }
        Ok(rendered)
    }

    fn with_mask<'t>(&'t self, dialogue: &Dialogue<'t>, mut whole: Rendered) -> Result<Rendered, String> {
        let Dialogue { messages, has_loss, .. } = dialogue;
        let answers = Vec::from_iter((0..messages.len()).filter(|turn| is_answer(&messages[*turn])));
        // Such a turn would be rendered, and silently get no loss, unless the template marks it.
        if let Some(problem) = unknown_answer(messages).filter(|_| whole.assistant.len() <= answers.len()) {
            return Err(problem);
        }
        let text_of = |messages: &[_], prompts| Ok(self.render_some(dialogue, messages, prompts)?.text);
        let turns = || Turns::new(messages, &whole.text, &self.tokens, &text_of);
        let (kept, excluded): (Vec<_>, Vec<_>) = answers.iter().copied().partition(|turn| has_loss[*turn]);
        if !self.template_for(dialogue).template.has_generation_blocks {
            let turns = turns()?;
            for turn in kept {
                whole
                    .assistant
                    .extend(turns.of_answer(turn)?.into_iter().map(|it| self.with_opener(&whole.text, it)));
            }
        } else if whole.assistant.len() == answers.len() {
            let mut answers = answers.iter();
            whole.assistant.retain(|_| answers.next().is_some_and(|turn| has_loss[*turn]));
        } else {
            for turn in excluded {
                let problem = "that is to have no loss; give a --chat-template with one {% generation %} block for each answer";
                let parts =
                    turns().and_then(|it| it.of_answer(turn)).map_err(|_| dialogue.about(turn, problem))?;
                whole
                    .assistant
                    .retain(|block| parts.iter().all(|it| block.end <= it.start || block.start >= it.end));
            }
        }
        Ok(whole)
    }
}

/// The refusal of a message that may be an answer under another role.
fn unknown_answer(messages: &[Value]) -> Option<String> {
    let has_answer = messages.iter().any(is_answer);
    let may_be_an_answer = |role: &&str| {
        let is_of_a_prompt = PROMPT_ROLES.iter().any(|name| role.trim().eq_ignore_ascii_case(name));
        *role != "assistant" && !is_of_a_prompt && (!has_answer || names_the_assistant(role))
    };
    let role = messages.iter().map(role).find(may_be_an_answer)?;
    Some(format!("has a message with the role {role:?}; write \"assistant\""))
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
