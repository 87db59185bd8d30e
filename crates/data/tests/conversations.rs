//! Conversations give the same tokens from any format, and whether they come first or are added with `--from`.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parquet::column::writer::ColumnWriter;
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};
use tempfile::TempDir;
use trimtab_data::prepare::{Recipe, Vocabulary, prepare};
use trimtab_data::{DataError, Dataset};

const ROWS: usize = 40;
const TEMPLATE: &str = "{{ bos_token }}{% for m in messages %}{{ m.role }}:{{ m.content }}\
    {% if m.arguments %}{{ m.arguments | tojson }}{% endif %}{{ pad_token }}{{ eos_token }};{% endfor %}\
    {% if add_generation_prompt %}assistant:{% endif %}";

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn write(&self, name: &str, text: impl ToString) -> PathBuf {
        let path = self.0.path().join(name);
        fs::write(&path, text.to_string()).unwrap();
        path
    }

    fn recipe(&self, name: &str, source: PathBuf, vocabulary: Vocabulary) -> Recipe {
        let chat_template = (name == "chat").then(|| self.write("template.jinja", TEMPLATE));
        Recipe {
            sources: vec![(name.into(), source)],
            vocabulary,
            field: None,
            split: None,
            separator: None,
            chat_template,
        }
    }

    fn prepare(&self, recipe: &Recipe) -> Result<Dataset, DataError> {
        prepare(&tempfile::tempdir_in(&self.0).unwrap().keep(), recipe, &|_| ())
    }

    fn lines(&self, answer: Value) -> PathBuf {
        let record = json!({"messages": [{"role": "user", "content": "?"}, answer]});
        self.write("chat.jsonl", format!("{record}\n").repeat(ROWS))
    }

    fn bytes_of(&self, source: PathBuf) -> Result<String, DataError> {
        let data = self.prepare(&self.recipe("chat", source, Vocabulary::Size(256)))?;
        Ok(fs::read(data.path().join("chat.tokens")).unwrap().escape_ascii().to_string())
    }

    /// A recipe for text alone, with a tokenizer whose own end of a turn is not the separator.
    fn text_with_named_tokens(&self) -> Recipe {
        let text = self.write("text.txt", "some words ".repeat(100));
        let bytes = self.prepare(&self.recipe("text", text.clone(), Vocabulary::Size(256))).unwrap();
        let mut tokenizer: Value = serde_json::from_slice(&bytes.tokenizer_json().unwrap()).unwrap();
        let added = |(id, content)| {
            json!({"id": id, "content": content, "special": true, "single_word": false, "lstrip": false,
                "rstrip": false, "normalized": false})
        };
        tokenizer["added_tokens"] = (256..).zip(["<s>", "<turn>", "<pad>", "<doc>"]).map(added).collect();
        self.write(
            "tokenizer_config.json",
            json!({"bos_token": "<s>", "eos_token": "<turn>", "pad_token": "<pad>"}),
        );
        let vocabulary = Vocabulary::File(self.write("tokenizer.json", tokenizer));
        Recipe { separator: Some("<doc>".into()), ..self.recipe("text", text, vocabulary) }
    }

    fn chat_added_to(&self, old: Dataset) -> Recipe {
        let lines = self.lines(json!({"role": "assistant", "content": "!"}));
        self.recipe("chat", lines, Vocabulary::Dataset(Arc::new(old)))
    }
}

/// Equal rows of two messages. Each column has its values, and the level to which each message defines it.
fn write_parquet(path: &Path, element: &str, columns: &[(&[&str], [i16; 2])]) {
    let schema =
        format!("message m {{ required group messages (LIST) {{ repeated group list {{ {element} }} }} }}");
    let schema = Arc::new(parse_message_type(&schema).unwrap());
    let mut writer = SerializedFileWriter::new(File::create(path).unwrap(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (values, levels) in columns {
        let values = Vec::from_iter(values.repeat(ROWS).into_iter().map(ByteArray::from));
        let mut column = group.next_column().unwrap().unwrap();
        let (levels, repeats) = (levels.repeat(ROWS), [0, 1].repeat(ROWS));
        column.typed::<ByteArrayType>().write_batch(&values, Some(&levels), Some(&repeats)).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
}

fn assert_parquet_is_as_jsonl(element: &str, columns: &[(&[&str], [i16; 2])]) {
    let folder = Folder::new();
    let lines = folder.lines(json!({"role": "assistant", "content": "!", "arguments": {"city": "Oslo"}}));
    let table = folder.write("chat.parquet", "");
    write_parquet(&table, element, columns);
    assert!(folder.bytes_of(table).unwrap() == folder.bytes_of(lines).unwrap(), "{element}");
}

fn message_with(arguments: &str) -> String {
    format!(
        "required group element {{ required binary role (UTF8); required binary content (UTF8); {arguments} }}"
    )
}

const ROLES: (&[&str], [i16; 2]) = (&["user", "assistant"], [1, 1]);
const CONTENTS: (&[&str], [i16; 2]) = (&["?", "!"], [1, 1]);

#[test]
fn a_parquet_struct_does_not_have_the_keys_of_other_rows() {
    let arguments = "optional group arguments { optional binary city (UTF8); optional binary zone (UTF8); }";
    assert_parquet_is_as_jsonl(
        &message_with(arguments),
        &[ROLES, CONTENTS, (&["Oslo"], [1, 3]), (&[], [1, 2])],
    );
}

#[test]
fn parquets_json_type_is_json_at_any_depth() {
    let arguments = message_with("optional binary arguments (JSON);");
    assert_parquet_is_as_jsonl(&arguments, &[ROLES, CONTENTS, (&[r#"{"city":"Oslo"}"#], [1, 2])]);
    let messages = [
        r#"{"role":"user","content":"?"}"#,
        r#"{"role":"assistant","content":"!","arguments":{"city":"Oslo"}}"#,
    ];
    assert_parquet_is_as_jsonl("required binary element (JSON);", &[(&messages, [1, 1])]);
}

#[test]
fn a_value_from_parquet_that_has_no_spelling_is_refused_only_if_it_is_rendered() {
    let folder = Folder::new();
    let plain = folder.bytes_of(folder.lines(json!({"role": "assistant", "content": "!"}))).unwrap();
    let with_member = |name: &str| {
        let (table, member) =
            (folder.write("chat.parquet", ""), format!("optional binary {name} (DECIMAL(2,1));"));
        write_parquet(&table, &message_with(&member), &[ROLES, CONTENTS, (&["\x0f"], [1, 2])]);
        folder.bytes_of(table)
    };
    assert!(with_member("score").unwrap() == plain);
    assert!(with_member("arguments").unwrap_err().to_string().contains("row 1 has a time or a decimal"));
}

#[test]
fn an_answer_whose_role_would_leave_it_without_a_loss_is_refused() {
    let folder = Folder::new();
    let with_role = |role| folder.bytes_of(folder.lines(json!({"role": role, "content": "!"})));
    for role in ["gpt", "model", "Tutor"] {
        let refusal = with_role(role).unwrap_err().to_string();
        assert!(refusal.contains(&format!("line 1 has a message with the role {role:?}")), "{refusal}");
    }
}

#[test]
fn a_call_or_an_answer_under_another_role_is_refused_beside_an_assistant_too() {
    let folder = Folder::new();
    let with_role = |role| {
        let messages = ["user", role, "assistant"].map(|role| json!({"role": role, "content": "!"}));
        folder.bytes_of(
            folder.write("chat.jsonl", format!("{}\n", json!({ "messages": messages })).repeat(ROWS)),
        )
    };
    for role in ["function_call", "tool_calls", "Tool-Use", "agent", "assistant_1"] {
        assert!(with_role(role).unwrap_err().to_string().contains(&format!("the role {role:?}")));
    }
    for role in ["observation", "function_call_output", "function_response", "tool", "context"] {
        with_role(role).unwrap();
    }
}

#[test]
fn the_traces_of_mistakes_are_found_only_in_what_an_earlier_release_prepared() {
    let folder = Folder::new();
    let doubt_if_earlier = |recipe: Recipe| {
        let data = folder.prepare(&recipe).unwrap();
        assert_eq!(data.doubt(), None);
        trace_in(&as_of_an_earlier_release(&data))
    };
    for vocab in [256, 280] {
        let of_text = |text: &str| {
            doubt_if_earlier(folder.recipe(
                "text",
                folder.write("text.txt", text.repeat(50)),
                Vocabulary::Size(vocab),
            ))
        };
        assert_eq!(of_text("Some {\"words\"} of a model: "), None);
        assert!(of_text("[\n  {\n    \"body\": \"words\"}]").unwrap().contains("JSON"));
        assert!(of_text("version https://git-lfs.github.com/spec/v1\n").unwrap().contains("Git LFS"));
        let of_question = |question: &str| {
            let record = json!({"messages": [{"role": "user", "content": question}, {"role": "assistant", "content": "!"}]});
            let source = folder.write("chat.jsonl", format!("{record}\n").repeat(ROWS));
            let template = "{% for m in messages %}<{{ m.role }}>{{ m.content }}{% endfor %}{{ '<assistant>' if add_generation_prompt else '' }}";
            let chat_template = Some(folder.write("roles.jinja", template));
            doubt_if_earlier(Recipe {
                chat_template,
                ..folder.recipe("chat", source, Vocabulary::Size(vocab))
            })
        };
        assert_eq!(of_question("Is gpt a model?"), None);
        assert!(
            of_question("?<gpt>!<user>?")
                .unwrap()
                .contains("the role \"gpt\" and no loss in its source chat")
        );
    }
    let text = folder.text_with_named_tokens();
    assert_eq!(doubt_if_earlier(folder.chat_added_to(folder.prepare(&text).unwrap())), None);
    folder.write("tokenizer_config.json", json!({"eos_token": "<turn>", "pad_token": "<pad>"}));
    assert!(
        doubt_if_earlier(folder.chat_added_to(folder.prepare(&text).unwrap())).unwrap().contains("lacks <s>")
    );
}

#[test]
fn conversations_that_are_added_later_have_the_tokens_of_a_single_command() {
    let folder = Folder::new();
    let text = folder.text_with_named_tokens();
    let chat = folder.chat_added_to(folder.prepare(&text).unwrap());
    let added = folder.prepare(&chat).unwrap();
    let both =
        Recipe { sources: [text.sources, chat.sources].concat(), chat_template: chat.chat_template, ..text };
    let whole = folder.prepare(&both).unwrap();
    assert_eq!(added.special_tokens(), whole.special_tokens());
    assert_eq!(added.digest(), whole.digest());
}

#[test]
fn conversations_are_not_added_to_a_data_set_that_has_lost_their_tokens_names() {
    let folder = Folder::new();
    let old = folder.prepare(&folder.text_with_named_tokens()).unwrap();
    let path = old.path().join("dataset.json");
    let mut manifest: serde_json::Map<String, Value> =
        serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest.remove("named_tokens");
    fs::write(path, json!(manifest).to_string()).unwrap();
    let earlier = Dataset::open(old.path()).unwrap();
    assert_eq!(earlier.digest(), old.digest());
    let refusal = folder.prepare(&folder.chat_added_to(earlier)).unwrap_err().to_string();
    assert!(refusal.contains("does not record its tokenizer's bos_token"), "{refusal}");
}

#[test]
fn a_data_set_with_another_padding_token_is_another_data_set() {
    let folder = Folder::new();
    let (recipe, out) = (folder.text_with_named_tokens(), folder.0.path().join("out"));
    let again = || prepare(&out, &recipe, &|_| ());
    again().and(again()).unwrap();
    folder.write(
        "tokenizer_config.json",
        json!({"bos_token": "<s>", "eos_token": "<turn>", "pad_token": "<doc>"}),
    );
    assert!(again().unwrap_err().to_string().contains("holds a different"));
}

/// `data` without what earlier releases did not record.
fn as_of_an_earlier_release(data: &Dataset) -> Dataset {
    let path = data.path().join("dataset.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest.as_object_mut().unwrap().remove("named_tokens");
    for source in manifest["sources"].as_array_mut().unwrap() {
        source.as_object_mut().unwrap().remove("preparer");
    }
    fs::write(path, manifest.to_string()).unwrap();
    Dataset::open(data.path()).unwrap()
}

/// Every earlier data set is in doubt, but only some show a mistake.
fn trace_in(earlier: &Dataset) -> Option<String> {
    Some(earlier.doubt().unwrap()).filter(|it| !it.starts_with("may have"))
}

#[test]
fn an_earlier_data_set_that_is_prepared_again_gets_its_padding_token() {
    let folder = Folder::new();
    let recipe = folder.text_with_named_tokens();
    let earlier = as_of_an_earlier_release(&folder.prepare(&recipe).unwrap());
    assert_eq!(earlier.tokenizer_config().unwrap()["pad_token"], Value::Null);
    let manifest = earlier.path().join("dataset.json");
    fs::set_permissions(&manifest, PermissionsExt::from_mode(0o640)).unwrap();
    // This needs root.
    let _ = chown(&manifest, Some(1), Some(1));
    let access = || manifest.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    let again = prepare(earlier.path(), &recipe, &|_| ()).unwrap();
    assert_eq!(access(), before);
    for data in [again, Dataset::open(earlier.path()).unwrap()] {
        assert_eq!(data.tokenizer_config().unwrap()["pad_token"], "<pad>");
        assert_eq!(data.digest(), earlier.digest());
    }
}

#[test]
fn a_word_is_taken_for_a_role_only_if_it_is_written_as_the_template_writes_roles() {
    let folder = Folder::new();
    let doubt = |template: &str, question: &str| {
        let record = json!({"messages": [{"role": "user", "content": question}, {"role": "assistant", "content": "!"}]});
        let source = folder.write("chat.jsonl", format!("{record}\n").repeat(ROWS));
        let chat_template = Some(folder.write("roles.jinja", template));
        let recipe = Recipe { chat_template, ..folder.recipe("chat", source, Vocabulary::Size(256)) };
        trace_in(&as_of_an_earlier_release(&folder.prepare(&recipe).unwrap()))
    };
    let words = "|model|size| <b>model: <i>model</i> A model. You are an assistant.";
    for opening in ["<|ROLE|>", "<|im_start|>ROLE:", "<|start_header_id|>ROLE<|end_header_id|>"] {
        let [any, answer, other] = ["{{ m.role }}", "assistant", "gpt"].map(|it| opening.replace("ROLE", it));
        let template = format!(
            "{{% for m in messages %}}{any}{{{{ m.content }}}}{{% endfor %}}{{% if add_generation_prompt %}}{answer}{{% endif %}}"
        );
        assert_eq!(doubt(&template, words), None, "{opening}");
        assert!(doubt(&template, &format!("{words}{other}!")).unwrap().contains("gpt"), "{opening}");
    }
    assert_eq!(doubt("{% for m in messages %}{{ m.content }};{% endfor %}", words), None);
}

#[test]
fn a_template_that_is_given_with_more_text_is_kept() {
    let folder = Folder::new();
    let old = folder.prepare(&folder.text_with_named_tokens()).unwrap();
    let more = folder.recipe(
        "more",
        folder.write("more.txt", "words ".repeat(100)),
        Vocabulary::Dataset(Arc::new(old)),
    );
    let data =
        folder.prepare(&Recipe { chat_template: Some(folder.write("new.jinja", TEMPLATE)), ..more }).unwrap();
    assert_eq!(data.special_tokens().chat_template.as_deref(), Some(TEMPLATE));
}

#[test]
fn a_template_that_is_given_with_more_text_also_replaces_the_one_for_tools() {
    let folder = Folder::new();
    let text = folder.text_with_named_tokens();
    let templates = ["default", "tool_use"].map(|name| json!({"name": name, "template": "old"}));
    folder.write("tokenizer_config.json", json!({ "chat_template": templates }));
    let old = Vocabulary::Dataset(Arc::new(folder.prepare(&Recipe { chat_template: None, ..text }).unwrap()));
    let more = folder.recipe("more", folder.write("more.txt", "words ".repeat(100)), old);
    let chat_template = Some(folder.write("new.jinja", TEMPLATE));
    assert_eq!(
        folder.prepare(&Recipe { chat_template, ..more }).unwrap().special_tokens().tool_use_template,
        None
    );
}

#[test]
fn the_only_special_token_of_an_earlier_data_set_may_also_have_been_its_bos_token() {
    let folder = Folder::new();
    let text = folder.write("text.txt", "some words ".repeat(100));
    let old = folder.prepare(&folder.recipe("text", text, Vocabulary::Size(260))).unwrap().path().to_owned();
    let add_chat = || folder.prepare(&folder.chat_added_to(Dataset::open(&old).unwrap()));
    add_chat().unwrap();
    let mut manifest: serde_json::Map<String, Value> =
        serde_json::from_slice(&fs::read(old.join("dataset.json")).unwrap()).unwrap();
    manifest.remove("named_tokens");
    fs::write(old.join("dataset.json"), json!(manifest).to_string()).unwrap();
    assert!(add_chat().unwrap_err().to_string().contains("does not record its tokenizer's bos_token"));
}

#[test]
fn a_time_in_a_conversation_from_parquet_is_refused() {
    let (folder, message) = (Folder::new(), message_with("required int64 arguments (TIMESTAMP_MILLIS);"));
    let schema =
        format!("message m {{ required group messages (LIST) {{ repeated group list {{ {message} }} }} }}");
    let (path, schema) = (folder.write("chat.parquet", ""), Arc::new(parse_message_type(&schema).unwrap()));
    let mut writer = SerializedFileWriter::new(File::create(&path).unwrap(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    while let Some(mut column) = group.next_column().unwrap() {
        let (levels, repeats) = (Some(&[1][..]), Some(&[0][..]));
        match column.untyped() {
            ColumnWriter::Int64ColumnWriter(day) => day.write_batch(&[0], levels, repeats),
            _ => column.typed::<ByteArrayType>().write_batch(&["assistant".into()], levels, repeats),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    let refusal = folder.bytes_of(path).unwrap_err().to_string();
    assert!(refusal.contains(r#"under "arguments""#), "{refusal}");
}

/// `1e2aad9c` made these very tokens of one part and its unfinished copy in `_temporary`.
#[test]
fn a_job_warns_of_rows_that_an_earlier_release_took_from_a_working_folder() {
    let folder = Folder::new();
    let part = String::from_iter((0..50).map(|it| format!("{}\n", json!({"text": format!("Row {it}")}))));
    let source = folder.write("parts.jsonl", part.repeat(2));
    let data = folder.prepare(&folder.recipe("text", source, Vocabulary::Size(256))).unwrap();
    assert!(as_of_an_earlier_release(&data).doubt().unwrap().contains("not the corpus in its source text"));
}

#[test]
fn a_source_is_in_doubt_until_it_has_been_prepared_again() {
    let folder = Folder::new();
    let text = folder.text_with_named_tokens();
    let new = folder.prepare(&text).unwrap();
    let path = new.path().join("dataset.json");
    let manifest = fs::read_to_string(&path).unwrap();
    fs::write(&path, manifest.replace("\"preparer\"", "\"unknown\"")).unwrap();
    let earlier = Dataset::open(new.path()).unwrap();
    assert_eq!(earlier.digest(), new.digest());
    let extended = folder.prepare(&folder.chat_added_to(earlier)).unwrap();
    assert!(extended.doubt().unwrap().contains("in its source text"));
    assert!(as_of_an_earlier_release(&extended).doubt().unwrap().contains("conversations with missing text"));
    assert_eq!(prepare(new.path(), &text, &|_| ()).unwrap().doubt(), None);
}

#[test]
fn the_tokenizer_of_a_data_set_comes_with_its_special_tokens() {
    let folder = Folder::new();
    let text = folder.text_with_named_tokens();
    let data = folder.prepare(&text).unwrap();
    let of_data = Vocabulary::File(data.path().into());
    let again =
        folder.prepare(&Recipe { vocabulary: of_data.clone(), separator: None, ..text.clone() }).unwrap();
    assert_eq!(again.digest(), data.digest());
    let chat = folder.chat_added_to(data);
    let wanted =
        folder.prepare(&Recipe { vocabulary: text.vocabulary, separator: text.separator, ..chat.clone() });
    assert_eq!(
        folder.prepare(&Recipe { vocabulary: of_data, ..chat }).unwrap().digest(),
        wanted.unwrap().digest()
    );
}
